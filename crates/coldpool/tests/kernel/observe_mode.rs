//! In the mode `observe`, no page leaves RAM.

use coldpool_client::Error;
use coldpool_operator::OperatorRequest;
use coldpool_protocol::{EvictionMode, ServiceMessage};
use coldpool_testbed::{Guest, wait_until};

use crate::support::*;

const OBSERVE: OperatorRequest = OperatorRequest::SetEvictionMode(Some(EvictionMode::Observe));

#[test]
fn pages_that_were_only_read_stay_resident() {
    run_isolated(|| {
        let (mut service, vm) = MockService::start(64 * MIB / PAGE_SIZE)?;
        evict_with(&vm, vm.get_all_pages(), || service.serve_pages(vm.guest.get_page_count()))?;
        service.peer.send_message(&ServiceMessage::SetEvictionMode(EvictionMode::Observe))?;
        wait_until(TIMEOUT, "the new mode", || Ok(vm.client.get_eviction_mode() == EvictionMode::Observe))?;
        vm.verify_all()?;
        assert_eq!(vm.client.get_statistics().evicted_bytes, 0);
        assert_eq!(vm.client.evict_range(vm.get_region(), TIMEOUT / 200)?, 0);
        Ok(())
    });
}

#[test]
fn vm_is_not_admitted_into_memory_that_only_spilling_could_free() {
    run_isolated(|| {
        let (service, _spill_directory) = start_spilling_service(96 * MIB)?;
        service.send_request(&OBSERVE)?;
        let attach_vm = || {
            let guest = Guest::new(&create_vm_spec(1, 56 * MIB / PAGE_SIZE))?;
            LocalVm::attach(create_options(&service.get_socket_path(DOMAIN)), guest)
        };
        let vm = attach_vm()?;
        assert!(attach_vm().err().expect("the VM was admitted").downcast::<Error>()?.is_out_of_capacity());
        vm.rewrite_pages(vm.get_all_pages())?;
        assert_eq!(vm.client.get_statistics().spilled_bytes, 0);
        service.send_request(&OperatorRequest::SetEvictionMode(None))?;
        wait_until(TIMEOUT, "an admission in the mode `on`", || Ok(attach_vm().is_ok()))
    });
}
