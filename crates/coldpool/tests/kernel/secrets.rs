//! A core dump includes the registers of every thread, so those of an idle one must hold no secret.

use std::collections::HashSet;
use std::fs::File;
use std::os::unix::fs::FileExt;

use coldpool_testbed::{VmHandle, wait_until};
use procfs::process::{Process, VmFlags};

use crate::support::*;

/// The 16-byte vector registers of a thread of another process.
fn read_vector_registers(thread_id: i32) -> Result<Vec<u8>> {
    let mut registers = vec![0_u8; 1024];
    let mut buffer = libc::iovec { iov_base: registers.as_mut_ptr().cast(), iov_len: registers.len() };
    // SAFETY: the calls write only `buffer` and the bytes that it describes.
    let is_read = unsafe {
        libc::ptrace(libc::PTRACE_SEIZE, thread_id, 0_usize, 0_usize) == 0
            && libc::ptrace(libc::PTRACE_INTERRUPT, thread_id, 0_usize, 0_usize) == 0
            && libc::waitpid(thread_id, std::ptr::null_mut(), libc::__WALL) == thread_id
            && libc::ptrace(libc::PTRACE_GETREGSET, thread_id, i64::from(libc::NT_PRFPREG), &raw mut buffer)
                == 0
            && libc::ptrace(libc::PTRACE_DETACH, thread_id, 0_usize, 0_usize) == 0
    };
    anyhow::ensure!(is_read, std::io::Error::last_os_error());
    Ok(registers)
}

/// The random-looking blocks of the mappings that core dumps exclude.
fn list_secret_blocks(process: &Process) -> Result<HashSet<[u8; 16]>> {
    let (memory, mut blocks) = (File::open(format!("/proc/{}/mem", process.pid))?, HashSet::new());
    for map in process.smaps()? {
        if map.extension.vm_flags & (VmFlags::DD | VmFlags::WR | VmFlags::UM) == VmFlags::DD | VmFlags::WR {
            let mut bytes = vec![0; (map.address.1 - map.address.0).try_into()?];
            memory.read_exact_at(&mut bytes, map.address.0)?;
            blocks.extend(bytes.as_chunks().0.iter().filter(|block: &&[u8; 16]| !block.contains(&0)));
        }
    }
    Ok(blocks)
}

#[test]
fn registers_of_idle_threads_hold_no_key_and_no_guest_bytes() -> Result<()> {
    let (mut service, _spill_directory) = start_spilling_service(40 * MIB)?;
    let mut vm = VmHandle::spawn(&create_launcher(), &create_vm_spec(1, 40 * MIB / PAGE_SIZE))?;
    vm.attach(service.get_socket_path(DOMAIN))?;
    service.kill();
    vm.fill()?;
    let process = Process::new(vm.get_pid().cast_signed())?;
    // The client unmaps idle buffers, which would fail their read.
    vm.pause_and_wait()?;
    let secret_blocks = list_secret_blocks(&process)?;
    vm.resume()?;
    assert!(secret_blocks.len() >= 8, "the key schedule was not found");
    let is_secret = |register: &[u8; 16]| secret_blocks.contains(register);
    wait_until(TIMEOUT / 4, "registers without a secret", || {
        let registers = process.tasks()?.map(|task| read_vector_registers(task?.tid));
        // A worker that exits meanwhile fails the sample, and only a complete one counts.
        let registers = registers.collect::<Result<Vec<_>>>();
        Ok(registers.is_ok_and(|registers| !registers.concat().as_chunks().0.iter().any(is_secret)))
    })
}
