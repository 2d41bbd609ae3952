//! A memory error that the kernel has detected in a segment.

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
