//! Admission counts the memory that the service is about to free.

use std::time::Instant;

use coldpool_sim::{Command, PageClass, ServiceProcess, ServiceSpec, VmHandle};

use crate::support::*;

const SEGMENT_BYTES: usize = 96 * MIB;
const BUDGET_BYTES: usize = 512 * MIB;

/// Closing the segments takes a few milliseconds, during which the request arrives.
#[test]
fn replacement_of_an_exited_vm_waits_for_its_segments_to_close() -> Result<()> {
    for quota_bytes in [BUDGET_BYTES, BUDGET_BYTES / 2] {
        let config_text = Some(format!(
            "budget = \"{BUDGET_BYTES}B\"\n[[domain]]\nname = \"{DOMAIN}\"\nquota = \"{quota_bytes}B\"\n"
        ));
        let spec = ServiceSpec { config_text, ..ServiceSpec::new(BUDGET_BYTES, &[DOMAIN]) };
        let service = ServiceProcess::start(&create_launcher(), spec)?;
        let socket_path = service.get_socket_path(DOMAIN);
        let mut replacement = MockClient::connect(&socket_path)?;
        let free_bytes = (BUDGET_BYTES - service.get_status()?.committed_bytes).min(quota_bytes);

        let page_count = SEGMENT_BYTES / PAGE_SIZE;
        let mut vm = VmHandle::spawn(&create_launcher(), &create_vm_spec(1, page_count))?;
        vm.execute::<()>(&Command::Rewrite { pages: 0..page_count, class: PageClass::Random })?;
        vm.attach(&socket_path)?;
        assert_eq!(vm.evict_all(TIMEOUT)?, page_count);
        assert!(service.get_status()?.usage.object_bytes >= SEGMENT_BYTES);
        drop(vm);
        // `wait_for_status` sleeps between its requests, and would miss the close.
        let deadline = Instant::now() + TIMEOUT;
        while service.get_status()?.domains[0].segment_count > 0 {
            assert!(Instant::now() < deadline, "the segments were not released");
        }

        replacement.request_admission(create_needs(free_bytes - SEGMENT_BYTES / 8))?;
    }
    Ok(())
}
