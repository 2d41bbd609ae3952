//! What a VM has held is available to its replacement as soon as it has exited.

use crate::support::*;

#[test]
fn replacement_of_a_disconnected_vm_is_admitted_directly_after_its_exit() -> Result<()> {
    let mut host = ConfiguredHost::start(HostConfig { max_overcommit: Some(1), ..HostConfig::new(256) })?;
    let mut vm = host.attach_vm(DOMAIN, 0, 200)?;
    for seed in 1..5 {
        vm.pause()?;
        host.service.restart()?;
        host.service.wait_for_status(TIMEOUT, |status| !status.is_recovering)?;
        let spec = create_vm_spec(seed, 200 * MIB / PAGE_SIZE);
        vm = coldpool_testbed::VmHandle::spawn(&create_launcher(), &spec)?;
        vm.attach(host.service.get_socket_path(DOMAIN))?;
    }
    Ok(())
}
