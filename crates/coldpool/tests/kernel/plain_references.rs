//! Transfers that hold plain references instead of pins, as NFS and kernel TLS do.
//!
//! `vmsplice` stands in for them: the pipe sees a later store only if the guest still has the referenced frame.

use std::fs::File;
use std::io::{self, PipeReader, Read};
use std::os::fd::AsRawFd;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::{env, fs, thread};

use coldpool_sim::{Guest, wait_until};
use tempfile::NamedTempFile;

use crate::pinned_pages::{DEVICES, STATFS_LOCK, mount_fuse_file, open_direct, replace_device_list};
use crate::support::*;

const REFERENCED_PAGE: usize = 37;

fn open_unpinned_device() -> Result<File> {
    Ok(File::create(tempfile::tempdir()?.path().join("vhost-scsi"))?)
}

fn reference_page(guest: &Guest) -> Result<PipeReader> {
    let (reader, writer) = io::pipe()?;
    let address = guest.get_addresses(REFERENCED_PAGE..REFERENCED_PAGE + 1).start;
    let page = libc::iovec { iov_base: address as _, iov_len: PAGE_SIZE };
    // SAFETY: the call only takes a reference to the guest's page.
    assert_eq!(unsafe { libc::vmsplice(writer.as_raw_fd(), &page, 1, 0) }, PAGE_SIZE.cast_signed());
    Ok(reader)
}

fn assert_frame_is_kept(guest: &Guest, mut pipe: PipeReader) -> Result<()> {
    let (expected_bytes, mut bytes) = (generate_bytes(1, PAGE_SIZE), vec![0; PAGE_SIZE]);
    write_memory(guest.get_addresses(REFERENCED_PAGE..REFERENCED_PAGE + 1).start, &expected_bytes);
    pipe.read_exact(&mut bytes)?;
    anyhow::ensure!(bytes == expected_bytes, "the referenced frame is no longer the guest's page");
    Ok(())
}

#[test]
fn page_is_not_evicted_while_a_transfer_outlives_its_descriptor() {
    run_isolated(|| {
        for has_stored_copy in [false, true] {
            let (_service, vm) = LocalVm::start(64)?;
            if has_stored_copy {
                vm.evict_all()?;
                vm.verify_all()?;
            }
            let (device, pipe) = (open_unpinned_device()?, reference_page(&vm.guest)?);
            assert_eq!(vm.evict_pages(0..64)?, 0);
            drop(device);
            wait_until(TIMEOUT, "the eviction of the other pages", || {
                vm.evict_pages(0..64)?;
                Ok(count_populated_pages(vm.get_region())? <= 1)
            })?;
            assert_frame_is_kept(&vm.guest, pipe)?;
            vm.verify_pages(0..REFERENCED_PAGE)?;
        }
        Ok(())
    });
}

#[test]
fn page_is_not_spilled_while_a_transfer_outlives_its_descriptor() {
    run_isolated(|| {
        let (mut service, vm, _spill_file) = MockService::start_with_spill_file(64 * MIB / PAGE_SIZE)?;
        let (device, pipe) = (open_unpinned_device()?, reference_page(&vm.guest)?);
        vm.client.admit_descriptor(std::os::fd::AsFd::as_fd(&device), TIMEOUT)?;
        drop(device);
        wait_until(TIMEOUT, "spilling", || {
            service.reclaim_allowance(1024 * MIB, true)?;
            Ok(vm.client.get_statistics().spilled_bytes >= 32 * MIB)
        })?;
        assert_frame_is_kept(&vm.guest, pipe)
    });
}

#[test]
fn run_remembers_a_descriptor_that_was_closed_before_any_scan() {
    run_if_child(|socket_path| {
        let program = env!("CARGO_BIN_EXE_coldpool");
        if env::var_os("IS_UNDER_RUN").is_none() {
            let mut command = Command::new(program);
            command.args(["run", "--idle-threshold", "100ms", "--socket", socket_path, "--"]);
            return Err(command.args(env::args_os()).env("IS_UNDER_RUN", "1").exec().into());
        }
        let guest = create_filled_guest(&create_vm_spec(1, 512))?;
        let (device, pipe) = (open_unpinned_device()?, reference_page(&guest)?);
        drop(device);
        let ram = guest.get_addresses(0..512);
        // SAFETY: the advice does not change the content of memory.
        assert_eq!(unsafe { libc::madvise(ram.start as _, ram.len(), libc::MADV_MERGEABLE) }, 0);
        wait_until(TIMEOUT, "an eviction", || {
            let mappings = list_userfaultfd_mappings()?;
            let page_count = mappings.iter().cloned().map(count_populated_pages).sum::<Result<usize>>()?;
            Ok(!list_segments(std::process::id())?.is_empty() && page_count <= 256)
        })?;
        assert_frame_is_kept(&guest, pipe)
    });
    let service = start_service().unwrap();
    spawn_child(service.get_socket_path(DOMAIN).to_str().unwrap()).assert_success();
}

#[test]
fn api_keeps_the_page_of_a_device_that_was_closed_before_any_scan() {
    run_isolated(|| {
        let device_list = replace_device_list()?;
        let (_service, vm) = LocalVm::start(64)?;
        fs::write(&device_list, DEVICES)?;
        let (device, pipe) = (open_unpinned_device()?, reference_page(&vm.guest)?);
        drop(device);
        wait_until(TIMEOUT, "the eviction of the other pages", || {
            vm.evict_pages(0..64)?;
            Ok(count_populated_pages(vm.get_region())? <= 1)
        })?;
        assert_frame_is_kept(&vm.guest, pipe)
    });
}

#[test]
fn scan_finds_a_descriptor_after_the_main_thread_has_exited() {
    extern "C" fn exit_thread(_: libc::c_int) {
        // SAFETY: the main thread only waits for the test, which ends the process itself.
        unsafe { libc::syscall(libc::SYS_exit, 0) };
    }
    run_isolated(|| {
        let (_service, vm) = LocalVm::start(64)?;
        // SAFETY: the handler is async-signal-safe.
        unsafe {
            libc::signal(libc::SIGUSR1, exit_thread as *const () as usize);
            libc::syscall(libc::SYS_tgkill, libc::getpid(), libc::getpid(), libc::SIGUSR1);
        }
        wait_until(TIMEOUT, "the exit", || Ok(fs::read_dir("/proc/self/fd")?.count() == 0))?;
        let _device = open_unpinned_device()?;
        assert_eq!(vm.evict_pages(0..64)?, 0);
        Ok(())
    });
}

/// The parent serves the mount, and resumes the server once the child has written a marker file.
#[test]
fn hung_file_server_blocks_no_call_and_no_fault() -> Result<()> {
    run_if_child(|argument| {
        let (file_path, marker_path) = argument.split_once(' ').unwrap();
        let (_service, vm) = LocalVm::start(4096)?;
        vm.evict_all()?;
        let _file = open_direct(Path::new(file_path))?;
        vm.rewrite_pages(0..64)?;
        assert_eq!(vm.evict_pages(0..64)?, 0);
        vm.verify_all()?;
        Ok(fs::write(marker_path, "done")?)
    });
    let (mount_point, marker) = (NamedTempFile::new()?, NamedTempFile::new()?);
    let (_session, file) = mount_fuse_file(mount_point.path(), true)?;
    let argument =
        format!("/proc/{}/fd/{} {}", std::process::id(), file.as_raw_fd(), marker.path().display());
    let barrier = std::sync::Barrier::new(2);
    thread::scope(|scope| {
        let pause = scope.spawn(|| {
            let _guard = STATFS_LOCK.lock();
            barrier.wait();
            wait_until(TIMEOUT, "the VM's calls", || Ok(marker.as_file().metadata()?.len() > 0))
        });
        barrier.wait();
        spawn_child(&argument).assert_success();
        pause.join().unwrap()
    })
}
