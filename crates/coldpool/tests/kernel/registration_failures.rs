//! A registration gets the answer to its own request, whatever has failed before it.

use std::thread;

use coldpool_client::{Client, Error};
use coldpool_linux::mapping::Mapping;
use coldpool_protocol::{ClientMessage, RefusalReason, ServiceMessage, VmCommand};
use coldpool_testbed::wait_until;

use crate::support::*;

#[test]
fn registration_does_not_take_the_verdict_of_one_that_timed_out() {
    run_isolated(|| {
        let (mut service, vm) = MockService::start(16)?;
        let (small, large) = (Mapping::new(MIB)?, Mapping::new(256 * MIB)?);
        assert!(matches!(vm.register_region(small.get_addresses()), Err(Error::NotConnected)));
        service.receive_admission_request()?;
        thread::scope(|scope| {
            let registration = scope.spawn(|| vm.register_region(large.get_addresses()));
            let mut has_request = false;
            wait_until(TIMEOUT, "the second registration", || {
                service.peer.send_message(&ServiceMessage::Command(VmCommand::Resume))?;
                service.peer.receive_until(|message, _| {
                    has_request |= matches!(message, ClientMessage::Admit { .. });
                    let ClientMessage::Report(report) = message else { return None };
                    Some(report.needs.demand_bytes > large.get_addresses().len())
                })
            })?;
            service.peer.send_message(&ServiceMessage::Admitted)?;
            if !has_request {
                service.receive_admission_request()?;
            }
            let refusal = RefusalReason::Budget.with_detail("the budget is full");
            service.peer.send_message(&ServiceMessage::AdmissionRefused(refusal))?;
            let result = registration.join().unwrap();
            assert!(matches!(result, Err(Error::Refused(_))), "{result:?}");
            Ok(())
        })
    });
}

#[test]
fn client_that_cannot_start_a_spill_thread_spills_and_restores() {
    run_isolated(|| {
        let (mut service, _spill_directory) = start_spilling_service(128 * MIB)?;
        service.pause()?;
        let client = Client::start(create_options(&service.get_socket_path(DOMAIN)))?;
        for number in [libc::SYS_clone, libc::SYS_clone3] {
            filter_system_call(number, fail_with(libc::EAGAIN))?;
        }
        service.resume()?;
        let vm = LocalVm {
            client,
            guest: coldpool_testbed::Guest::new(&create_vm_spec(1, 160 * MIB / PAGE_SIZE))?,
        };
        vm.register_region(vm.get_region())?;
        service.kill();
        vm.get_all_pages().try_for_each(|index| vm.guest.fill_page(index).map(drop))?;
        assert!(vm.client.get_statistics().spilled_bytes >= 32 * MIB);
        // Each read from the disk first tries to start a disk worker.
        vm.get_all_pages().step_by(17).try_for_each(|index| vm.verify_pages(index..index + 1))
    });
}
