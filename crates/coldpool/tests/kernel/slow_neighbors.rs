//! A VM that fits is admitted although the VMs that must make room for it are slow.

use std::thread;
use std::time::Duration;

use coldpool_testbed::{PageClass, wait_until};

use crate::support::*;

#[test]
fn admission_waits_for_a_vm_whose_reclaim_has_stalled() -> Result<()> {
    let mut host = ConfiguredHost::start(HostConfig::new(96))?;
    let mut slow_vm = host.start_filled_vm(DOMAIN, 1, 48, PageClass::Random)?;
    slow_vm.pause()?;
    host.reload_config(|config| config.budget_mib = 48)?;
    host.service.wait_for_status(TIMEOUT, |status| status.admissible_bytes == 0)?;
    thread::scope(|scope| {
        let admission = scope.spawn(|| host.attach_vm(OTHER_DOMAIN, 2, 16));
        wait_until(TIMEOUT, "the new VM to connect", || {
            Ok(admission.is_finished()
                || !get_domain_status(&host.service.get_status()?, OTHER_DOMAIN).vms.is_empty())
        })?;
        // A refusal that does not wait arrives meanwhile.
        thread::sleep(Duration::from_millis(500));
        slow_vm.resume()?;
        admission.join().expect("the thread does not panic").map(drop)
    })
}
