//! The kernel poisons a page of a segment, or keeps one from being sealed.

use coldpool_operator::OperatorRequest;
use coldpool_protocol::paths::get_domain_socket_path;
use coldpool_service::{Config, DomainConfig};
use coldpool_testbed::{Command, PageClass, VmHandle};
use rustix::mm::Advice;

use crate::support::*;

#[test]
#[ignore = "takes a page of the machine out of use; run it through tools/emulated-host/run"]
fn service_restarts_beside_a_poisoned_fingerprint_table() -> Result<()> {
    assert!(is_emulated_host(), "COLDPOOL_TEST_EMULATED_HOST is not set");
    let mut service = start_service()?;
    let socket_path = service.get_socket_path(DOMAIN);
    let vm = spawn_evicted_vm(&socket_path, 1, 256)?;
    let descriptor = list_segments(vm.get_pid())?[0].0;
    let file = std::fs::File::open(format!("/proc/{}/fd/{descriptor}", vm.get_pid()))?;
    let segment = coldpool_linux::memfd::SealedFile::verify(file.into())?;
    service.kill();
    // The table ends with the file.
    let tail = segment.map_tail((segment.get_size() - 1) / PAGE_SIZE * PAGE_SIZE)?;
    let address = tail.as_ptr().addr();
    advise_memory(address..address + PAGE_SIZE, Advice::LinuxHwPoison)?;
    drop(tail);

    service.restart()?;
    service.wait_for_recovery(1, TIMEOUT)?;
    spawn_evicted_vm(&socket_path, 1, 256)?.verify_all().map(drop)
}

/// The kernel gives `EBUSY` while reclaim holds a page of the file.
#[test]
fn segment_that_cannot_be_sealed_costs_only_its_batch() {
    run_isolated(|| {
        let (directory, domain) = (tempfile::tempdir_in("/dev/shm")?, DomainConfig::new(DOMAIN.parse()?));
        let socket_path = get_domain_socket_path(directory.path(), &domain.name);
        // The VM starts first, so that only the service has the filter.
        let mut vm = VmHandle::spawn(&create_launcher(), &create_vm_spec(1, 256))?;
        filter_request(libc::SYS_fcntl, libc::F_ADD_SEALS.try_into()?, fail_with(libc::EBUSY))?;
        let service = spawn_service_thread(Config::new(directory.path(), 1024 * MIB, vec![domain]))?;
        vm.attach(socket_path)?;
        vm.execute::<()>(&Command::Rewrite { pages: vm.get_all_pages(), class: PageClass::Private })?;

        assert_eq!(vm.evict_all(TIMEOUT)?, 0);
        let status = service.execute(OperatorRequest::GetStatus).map_err(anyhow::Error::msg)?;
        let refusal = status.domains[0].vms[0].eviction_refusal.clone();
        assert!(refusal.as_ref().is_some_and(|text| text.contains("busy")), "{refusal:?}");
        assert_eq!(status.usage.object_bytes, 0);
        vm.verify_all().map(drop)
    });
}
