//! A host whose VMs use all of the budget makes room for a base that is small beside it.

use coldpool_operator::{BaseState, OperatorRequest};
use coldpool_testbed::{PageClass, build_base};

use crate::support::*;

#[test]
fn vms_of_a_full_host_spill_for_a_small_base_and_not_for_a_large_one() -> Result<()> {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
    let [small_path, large_path] = ["small", "large"].map(|name| directory.path().join(name));
    build_base(&create_launcher(), 1, 0..12 * MIB / PAGE_SIZE, &small_path)?;
    build_base(&create_launcher(), 2, 0..64 * MIB / PAGE_SIZE, &large_path)?;
    let mut host = ConfiguredHost::start(HostConfig::new(128))?;
    let mut vm = host.start_filled_vm(DOMAIN, 1, 144, PageClass::Random)?;
    host.service.wait_for_status(TIMEOUT, |status| status.available_bytes < 4 * MIB)?;

    host.reload_config(|config| config.bases = vec![large_path])?;
    let error = host.service.send_request(&OperatorRequest::Reload).unwrap_err();
    assert!(format!("{error:#}").contains("cannot add the bases"), "{error:#}");

    host.reload_config(|config| config.bases = vec![small_path])?;
    host.service.send_request(&OperatorRequest::Reload)?;
    host.service.wait_for_status(TIMEOUT, |status| {
        status.bases.iter().any(|base| base.state == BaseState::Loaded)
            && status.committed_bytes <= status.budget_bytes
    })?;
    vm.verify_all().map(drop)
}
