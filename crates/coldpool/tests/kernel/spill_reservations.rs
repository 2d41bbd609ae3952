//! Reserved spill space is allocated, and stays usable across errors, new settings and a freeze.

use std::fs::File;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::Mutex;
use std::thread;
use std::time::{Duration, Instant};

use coldpool_linux::spill_directory::create_spill_file;
use coldpool_protocol::{ServiceMessage, SpillPolicy};
use coldpool_testbed::{Guest, ServiceProcess, ServiceSpec, VmHandle, wait_until};
use rustix::fs::{IFlags, ioctl_getflags, ioctl_setflags};
use rustix::process::{Resource, Rlimit, setrlimit};

use crate::explicit_restores::has_thread;
use crate::spill_failures::{
    block_spill_thread, needs_full_size, receive_report_with, run_with_disk, write_and_verify,
};
use crate::support::*;

const VM_BYTES: usize = 32 * MIB;
const GRANT_DELAY: Duration = Duration::from_secs(3);
/// The client writes through a mapping only after this long, unless it sees a write that holds off the freeze.
const MAPPED_WRITE_DELAY: Duration = Duration::from_secs(10);
const THICK: SpillPolicy = SpillPolicy { free_floor_bytes: 0, is_thin: false };
const THIN: SpillPolicy = SpillPolicy { free_floor_bytes: 0, is_thin: true };
/// No test disk has this much space.
const BELOW_FLOOR: SpillPolicy = SpillPolicy { free_floor_bytes: 2048 * MIB, is_thin: false };

/// Sends the VM a new file on `disk`, and returns a descriptor of it.
fn offer_file(service: &mut MockService, disk: &DiskRoot, policy: SpillPolicy) -> Result<File> {
    let file = create_spill_file(&disk.get_spill_directory())?;
    send_file(service, &file, policy).map(|()| file)
}

fn send_file(service: &mut MockService, file: &File, policy: SpillPolicy) -> Result<()> {
    service.peer.send_with_descriptors(&ServiceMessage::SpillFile(Ok(policy)), vec![file.try_clone()?.into()])
}

/// Returns an untouched VM at its minimum allowance, with its spill file.
fn start_covered_vm(disk: &DiskRoot, policy: SpillPolicy) -> Result<(MockService, LocalVm, File)> {
    start_vm_of_size(disk, policy, VM_BYTES)
}

fn start_vm_of_size(
    disk: &DiskRoot,
    policy: SpillPolicy,
    bytes: usize,
) -> Result<(MockService, LocalVm, File)> {
    let guest = Guest::new(&create_vm_spec(1, bytes / PAGE_SIZE))?;
    let (mut service, vm) = MockService::start_with_guest(guest, None, MockService::admit_region)?;
    let file = offer_file(&mut service, disk, policy)?;
    service.reclaim_allowance(1024 * MIB, true)?;
    Ok((service, vm, file))
}

fn get_allocated_bytes(file: &File) -> Result<usize> {
    Ok((file.metadata()?.blocks() * 512).try_into()?)
}

fn wait_for_allocation(vm: &LocalVm, file: &File) -> Result<()> {
    wait_until(TIMEOUT, "the allocation of the reservation", || {
        let reserved_bytes = vm.client.get_statistics().spill_reserved_bytes;
        Ok((VM_BYTES / 2..=get_allocated_bytes(file)?).contains(&reserved_bytes))
    })
}

#[test]
fn transient_write_error_keeps_the_reservation_on_a_disk_below_its_floor() -> Result<()> {
    run_with_disk(|disk| {
        let (mut service, vm, file) = start_covered_vm(disk, THICK)?;
        let flags = ioctl_getflags(&file)?;
        ioctl_setflags(&file, flags | IFlags::IMMUTABLE)?;
        thread::scope(|scope| {
            let writes = scope.spawn(|| write_and_verify(&vm));
            receive_report_with(&service, needs_full_size)?;
            offer_file(&mut service, disk, BELOW_FLOOR)?;
            ioctl_setflags(&file, flags)?;
            writes.join().unwrap()
        })
    })
}

#[test]
fn file_that_keeps_failing_is_replaced_with_its_reservation_on_a_disk_below_its_floor() -> Result<()> {
    run_with_disk(|disk| {
        let (mut service, vm, file) = start_covered_vm(disk, THICK)?;
        ioctl_setflags(&file, ioctl_getflags(&file)? | IFlags::IMMUTABLE)?;
        thread::scope(|scope| {
            let writes = scope.spawn(|| write_and_verify(&vm));
            receive_report_with(&service, needs_full_size)?;
            offer_file(&mut service, disk, BELOW_FLOOR)?;
            writes.join().unwrap()
        })
    })
}

#[test]
fn idle_vm_gives_up_uncovered_allowance_after_its_disk_fails_below_the_floor() -> Result<()> {
    run_with_disk(|disk| {
        let (mut service, _vm, _file) = start_covered_vm(disk, BELOW_FLOOR)?;
        disk.shut_down()?;
        wait_until(TIMEOUT, "the return of the allowance", || {
            service.peer.send_message(&ServiceMessage::ReclaimUncovered { bytes: VM_BYTES })?;
            Ok(service.receive_reclaim_answer()?.returned_bytes > VM_BYTES / 2)
        })
    })
}

#[test]
fn end_of_thin_mode_allocates_the_whole_reservation() -> Result<()> {
    run_with_disk(|disk| {
        let (mut service, vm, file) = start_covered_vm(disk, THIN)?;
        assert_eq!(get_allocated_bytes(&file)?, 0);
        offer_file(&mut service, disk, THICK)?;
        wait_for_allocation(&vm, &file)?;
        let _filler = disk.fill()?;
        drop(service);
        write_and_verify(&vm)
    })
}

#[test]
fn end_of_thin_mode_on_a_full_disk_reports_no_reservation_and_asks_for_memory() -> Result<()> {
    run_with_disk(|disk| {
        let (mut service, _vm, _file) = start_covered_vm(disk, THIN)?;
        offer_file(&mut service, disk, BELOW_FLOOR)?;
        receive_report_with(&service, |report| {
            needs_full_size(report) && report.statistics.spill_reserved_bytes == 0
        })
    })
}

#[test]
fn vm_with_spilled_pages_moves_to_another_disk_and_then_closes_the_first_file() -> Result<()> {
    run_with_disk(|disk| {
        let (mut service, vm, first_file) = start_covered_vm(disk, THICK)?;
        vm.rewrite_pages(vm.get_all_pages())?;
        let second_file = create_spill_file(env!("CARGO_TARGET_TMPDIR").as_ref())?;
        send_file(&mut service, &second_file, THICK)?;
        wait_for_allocation(&vm, &second_file)?;
        drop(service);
        let first_target = std::fs::read_link(format!("/proc/self/fd/{}", first_file.as_raw_fd()))?;
        drop(first_file);
        wait_until(TIMEOUT, "the close of the first file", || {
            vm.verify_all()?;
            Ok(list_descriptors(std::process::id())?.iter().all(|(_, target)| first_target != *target))
        })?;
        write_and_verify(&vm)
    })
}

/// Moves a VM with spilled pages to a second disk, whose file then rejects writes, and back under `policy`.
fn check_move_back(policy: SpillPolicy, waits_for_failure: bool) -> Result<()> {
    run_with_disk(|disk| {
        let second_disk = LoopDisk::create("ext4")?;
        let (mut service, vm, _first_file) = start_covered_vm(disk, THICK)?;
        vm.rewrite_pages(vm.get_all_pages())?;
        let second_file = offer_file(&mut service, &second_disk.root, THICK)?;
        wait_for_allocation(&vm, &second_file)?;
        ioctl_setflags(&second_file, ioctl_getflags(&second_file)? | IFlags::IMMUTABLE)?;
        thread::scope(|scope| {
            let start_writes = || scope.spawn(|| vm.rewrite_pages(vm.get_all_pages()));
            let writes = waits_for_failure.then(start_writes);
            if waits_for_failure {
                receive_report_with(&service, needs_full_size)?;
            }
            let offered_file = offer_file(&mut service, disk, policy)?;
            // The client has received the file once it answers a later message.
            service.reclaim_allowance(0, false)?;
            writes.unwrap_or_else(start_writes).join().unwrap()?;
            assert_eq!(get_allocated_bytes(&offered_file)?, 0, "the VM has a second file on its first disk");
            write_and_verify(&vm)
        })
    })
}

#[test]
fn vm_moves_back_to_its_reservation_on_a_disk_below_its_floor() -> Result<()> {
    check_move_back(BELOW_FLOOR, false)
}

#[test]
fn vm_moves_back_to_its_reservation_after_the_second_disk_has_failed() -> Result<()> {
    check_move_back(THICK, true)
}

#[test]
fn vm_moves_back_to_its_earlier_file_in_thin_mode() -> Result<()> {
    check_move_back(THIN, false)
}

fn offer_full_directory(service: &mut MockService) -> Result<()> {
    let file = create_spill_file(env!("CARGO_TARGET_TMPDIR").as_ref())?;
    let target = std::fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd()))?;
    send_file(service, &file, SpillPolicy { free_floor_bytes: 1 << 46, is_thin: false })?;
    drop(file);
    // The client has received the file once it answers a later message.
    service.reclaim_allowance(0, false)?;
    wait_until(TIMEOUT, "the close of the offered file", || {
        Ok(list_descriptors(std::process::id())?.iter().all(|(_, other)| target != *other))
    })
}

#[test]
fn vm_whose_disk_stalls_keeps_its_reservation_if_the_new_directory_has_no_room() -> Result<()> {
    run_with_disk(|disk| {
        let (mut service, vm, _file) = start_covered_vm(disk, THICK)?;
        disk.freeze()?;
        thread::scope(|scope| {
            let writes = scope.spawn(|| write_and_verify(&vm));
            receive_report_with(&service, needs_full_size)?;
            // The first goes to the thread that replaces the hung one, and the second to its retry.
            let result = (0..2).try_for_each(|_| offer_full_directory(&mut service));
            disk.thaw().and(result).unwrap();
            writes.join().unwrap()
        })
    })
}

#[test]
fn read_that_hangs_on_the_old_disk_leaves_the_new_one_usable() -> Result<()> {
    run_with_disk(|disk| {
        let (mut service, vm, first_file) = start_covered_vm(disk, THICK)?;
        vm.rewrite_pages(vm.get_all_pages())?;
        let create_second_file = || create_spill_file(env!("CARGO_TARGET_TMPDIR").as_ref());
        let second_file = create_second_file()?;
        send_file(&mut service, &second_file, THICK)?;
        wait_for_allocation(&vm, &second_file)?;
        let first_target = std::fs::read_link(format!("/proc/self/fd/{}", first_file.as_raw_fd()))?;
        drop(first_file);
        let mut descriptors = list_descriptors(std::process::id())?.into_iter();
        let _gate = ReadGate::new(descriptors.find(|(_, target)| first_target == *target).unwrap().0)?;
        // An idle client looks at its disk call only when something wakes it.
        let wait_for_failure = |service: &mut MockService, has_failed: bool| {
            wait_until(TIMEOUT, "the report of the disk's state", || {
                Ok(needs_full_size(&service.reclaim_allowance(0, false)?) == has_failed)
            })
        };

        // The pages begin to return, and the client asks for another file when that read times out.
        service.peer.send_message(&ServiceMessage::Grant { bytes: 2 * VM_BYTES })?;
        wait_for_failure(&mut service, true)?;
        send_file(&mut service, &create_second_file()?, THICK)?;
        wait_for_failure(&mut service, false).unwrap();
        Ok(vm.client.discard_region(vm.get_region())?)
    })
}

#[test]
fn thin_space_beyond_the_file_size_limit_covers_nothing() -> Result<()> {
    run_with_disk(|disk| {
        setrlimit(Resource::Fsize, Rlimit { current: Some(MIB as u64), maximum: None })?;
        let (service, vm, _file) = start_covered_vm(disk, THIN)?;
        assert!(vm.client.get_statistics().spill_reserved_bytes <= MIB);
        drop(service);
        write_and_verify(&vm)
    })
}

/// Checks that `doctor` reports `expected_error` for a file system that `mount_script` mounts on `disk`.
fn check_directory_error(mount_script: &str, expected_error: &str) -> Result<()> {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
    let script =
        format!(r#"mkdir disk && {mount_script} && exec "$0" doctor --runtime-dir "$PWD" --spill-dir disk"#);
    let arguments = ["--mount", "sh", "-c", &script, env!("CARGO_BIN_EXE_coldpool")];
    let output = std::process::Command::new("unshare").args(arguments).current_dir(&directory).output()?;
    assert!(String::from_utf8_lossy(&output.stdout).contains(expected_error), "{output:?}");
    Ok(())
}

#[test]
fn directory_whose_direct_writes_are_buffered_is_refused() -> Result<()> {
    let script = "/sbin/mkfs.ext4 -q image 16M && mount -o loop,data=journal image disk";
    check_directory_error(script, "cannot bypass the page cache")
}

#[test]
fn directory_with_blocks_larger_than_a_page_is_refused() -> Result<()> {
    let script =
        "truncate -s 320M image && /sbin/mkfs.xfs -q -b size=16384 image && mount -o loop image disk";
    check_directory_error(script, "block size of 16384 bytes")
}

#[test]
fn btrfs_backs_no_overcommit_without_spill_thin() -> Result<()> {
    let disk = LoopDisk::create("btrfs")?;
    for is_thin in [false, true] {
        let config = format!(
            "budget = \"64MiB\"\nspill_dir = {:?}\nspill_free_floor = \"0B\"\nspill_thin = {is_thin}\n",
            disk.root.get_spill_directory()
        );
        let mut service = ServiceProcess::start(&create_launcher(), ServiceSpec::from_config(&config))?;
        service.wait_for_status(TIMEOUT, |status| match &status.spill_error {
            Some(error) => !is_thin && error.contains("spill_thin"),
            None => is_thin,
        })?;
        let mut vm = VmHandle::spawn(&create_launcher(), &create_vm_spec(1, 96 * MIB / PAGE_SIZE))?;
        let result = vm.attach(service.get_socket_path("default"));
        assert_eq!(result.is_ok(), is_thin, "{result:?}");
    }
    Ok(())
}

/// Release 0.2.0 hands out such files.
#[test]
fn reservation_on_btrfs_covers_rewrites_on_a_full_disk() -> Result<()> {
    run_if_child(|locator| {
        let disk = DiskRoot::open(locator)?;
        let (service, vm, _file) = start_vm_of_size(&disk, THICK, 72 * MIB)?;
        drop(service);
        vm.rewrite_pages(vm.get_all_pages())?;
        let _filler = disk.fill()?;
        vm.rewrite_pages(vm.get_all_pages())?;
        write_and_verify(&vm)
    });
    let disk = LoopDisk::create("btrfs")?;
    spawn_child(&disk.root.get_locator()).assert_success();
    Ok(())
}

fn write_region(vm: &LocalVm, file: &impl AsRawFd) -> isize {
    // SAFETY: the call only reads guest memory.
    unsafe { libc::write(file.as_raw_fd(), vm.get_region().start as _, vm.get_region().len()) }
}

/// Lets a VM read `source` as `uid` while its spill disk is frozen completely, and grants it memory after `grant_delay`.
/// The parent thaws the disk, because the VM's process can be unable to take its mmap lock.
fn check_late_grant(
    grant_delay: Duration,
    uid: libc::uid_t,
    open_source: fn(&DiskRoot) -> Result<File>,
) -> Result<()> {
    run_if_child(|argument| {
        let (marker_path, locator) = argument.split_once(' ').unwrap();
        let disk = DiskRoot::open(locator)?;
        let ((mut service, vm, _file), source) = (start_covered_vm(&disk, THICK)?, open_source(&disk)?);
        let marker = File::create(marker_path)?;
        disk.freeze()?;
        // SAFETY: the call accesses no memory of the caller.
        assert_eq!(unsafe { libc::setuid(uid) }, 0);
        let start_time = Instant::now();
        thread::scope(|scope| {
            let transfer = scope.spawn(|| {
                // SAFETY: the call writes only guest memory, which holds no Rust value.
                let length = unsafe { libc::read(source.as_raw_fd(), vm.get_region().start as _, VM_BYTES) };
                coldpool_linux::mapping::Mapping::new(PAGE_SIZE)?;
                let has_mapped_write = has_spill_mapping()?;
                marker.set_len(length.cast_unsigned() as u64)?;
                anyhow::Ok(has_mapped_write)
            });
            wait_until(TIMEOUT, "the thread for a freeze", || has_thread("coldpool-freeze"))?;
            marker.set_len(1)?;
            thread::sleep(grant_delay);
            let has_early_write = has_spill_mapping()? && start_time.elapsed() < MAPPED_WRITE_DELAY;
            // If a write through a mapping holds the mmap lock, this waits for the thaw, and no grant is sent.
            coldpool_linux::mapping::Mapping::new(PAGE_SIZE)?;
            service.peer.send_message(&ServiceMessage::Grant { bytes: 2 * VM_BYTES })?;
            let is_early_grant = start_time.elapsed() + GRANT_DELAY < MAPPED_WRITE_DELAY;
            let has_mapped_write = transfer.join().unwrap()?;
            anyhow::ensure!(
                !(is_early_grant && has_mapped_write),
                "the grant did not prevent a mapped write"
            );
            anyhow::ensure!(!has_early_write, "a mapped write began within {MAPPED_WRITE_DELAY:?}");
            Ok(())
        })
    });
    let (disk, marker) = (LoopDisk::create("ext4")?, tempfile::NamedTempFile::new()?);
    let has_length = |length| Ok(marker.as_file().metadata()?.len() >= length as u64);
    thread::scope(|scope| {
        let observer = scope.spawn(|| {
            let _ = wait_until(TIMEOUT / 2, "the stall", || has_length(1));
            let result = wait_until(TIMEOUT, "the transfer", || has_length(VM_BYTES));
            disk.root.thaw().and(result)
        });
        spawn_child(&format!("{} {}", marker.path().display(), disk.root.get_locator())).assert_success();
        observer.join().unwrap()
    })
}

fn create_image(directory: impl AsRef<Path>) -> Result<File> {
    let image = tempfile::tempfile_in(directory)?;
    Ok(image.write_all_at(&generate_bytes(3, VM_BYTES), 0).map(|()| image)?)
}

#[test]
fn grant_ends_the_wait_of_a_transfer_beside_a_frozen_spill_disk() -> Result<()> {
    check_late_grant(GRANT_DELAY, 0, |_| Ok(File::open("/dev/urandom")?))
}

/// After a change of uid, `/proc` hides the system call of a faulting thread.
#[test]
fn grant_ends_the_wait_of_an_unidentified_call_beside_a_frozen_spill_disk() -> Result<()> {
    check_late_grant(GRANT_DELAY, 65534, |_| create_image(env!("CARGO_TARGET_TMPDIR")))
}

#[test]
fn grant_ends_the_wait_of_a_read_from_the_frozen_spill_disk() -> Result<()> {
    check_late_grant(GRANT_DELAY, 0, |disk| create_image(disk.get_spill_directory()))
}

#[test]
fn grant_ends_the_wait_of_an_unidentified_read_from_the_frozen_spill_disk() -> Result<()> {
    check_late_grant(GRANT_DELAY, 65534, |disk| create_image(disk.get_spill_directory()))
}

#[test]
fn grant_ends_the_wait_of_a_read_from_the_frozen_spill_disk_after_a_mapped_write_has_begun() -> Result<()> {
    let open_image = |disk: &DiskRoot| create_image(disk.get_spill_directory());
    check_late_grant(Duration::from_secs(16), 0, open_image)
}

fn has_spill_mapping() -> Result<bool> {
    Ok(std::fs::read_to_string("/proc/self/maps")?.contains("/spill/#"))
}

/// Only such a write lets a freeze complete that waits for the transfer.
#[test]
fn mapped_write_begins_although_a_move_from_the_frozen_disk_has_failed() -> Result<()> {
    run_with_disk(|disk| {
        let ((mut service, vm, _file), image) =
            (start_covered_vm(disk, THICK)?, create_image(disk.get_spill_directory())?);
        disk.freeze()?;
        thread::scope(|scope| {
            // SAFETY: the call writes only guest memory, which holds no Rust value.
            let transfer = scope
                .spawn(|| unsafe { libc::read(image.as_raw_fd(), vm.get_region().start as _, VM_BYTES) });
            let result = receive_report_with(&service, needs_full_size)
                .and_then(|()| offer_full_directory(&mut service))
                .and_then(|()| wait_until(TIMEOUT, "a mapped write", has_spill_mapping));
            disk.thaw()?;
            assert_eq!(transfer.join().unwrap(), VM_BYTES.cast_signed());
            result
        })?;
        assert!(read_memory(vm.get_region()) == generate_bytes(3, VM_BYTES));
        Ok(vm.client.discard_region(vm.get_region())?)
    })
}

/// The store that has waited for the thaw then gets `SIGBUS`.
#[test]
fn disk_that_fails_during_a_mapped_write_does_not_stop_the_vm() -> Result<()> {
    run_with_disk(|disk| {
        let ((mut service, vm, _file), image) =
            (start_covered_vm(disk, THICK)?, create_image(disk.get_spill_directory())?);
        disk.freeze()?;
        thread::scope(|scope| {
            // SAFETY: the call writes only guest memory, which holds no Rust value.
            let transfer = scope
                .spawn(|| unsafe { libc::read(image.as_raw_fd(), vm.get_region().start as _, VM_BYTES) });
            let result =
                wait_until(TIMEOUT, "a mapped write", has_spill_mapping).and_then(|()| disk.shut_down());
            disk.thaw()?;
            wait_until(TIMEOUT, "the end of the mapped write", || Ok(!has_spill_mapping()?))?;
            service.peer.send_message(&ServiceMessage::Grant { bytes: 2 * VM_BYTES })?;
            let length = transfer.join().unwrap().cast_unsigned();
            assert!(read_memory(vm.get_region())[..length] == generate_bytes(3, VM_BYTES)[..length]);
            result
        })?;
        Ok(vm.client.discard_region(vm.get_region())?)
    })
}

/// Whether a thread of this process sleeps in a `write` to standard error.
pub fn has_blocked_log_write() -> Result<bool> {
    let prefix = format!("{} 0x2 ", libc::SYS_write);
    let read_call = |task: std::fs::DirEntry| std::fs::read_to_string(task.path().join("syscall")).ok();
    Ok(std::fs::read_dir("/proc/self/task")?
        .flatten()
        .filter_map(read_call)
        .any(|call| call.starts_with(&prefix)))
}

#[test]
fn grant_ends_the_wait_of_a_vm_whose_log_is_on_the_frozen_spill_disk() -> Result<()> {
    run_with_disk(|disk| {
        let (mut service, vm, _file) = start_covered_vm(disk, THICK)?;
        let (log_path, original_log) = (disk.get_path().join("log"), rustix::io::dup(std::io::stderr())?);
        rustix::stdio::dup2_stderr(File::create(&log_path)?)?;
        disk.freeze()?;
        let content = generate_bytes(3, VM_BYTES);
        thread::scope(|scope| {
            let writes = scope.spawn(|| write_memory(vm.get_region().start, &content));
            let result = wait_until(TIMEOUT, "the report of the wait", has_blocked_log_write)
                .and_then(|()| service.peer.send_message(&ServiceMessage::Grant { bytes: 2 * VM_BYTES }))
                .and_then(|()| wait_until(TIMEOUT, "the guest's writes", || Ok(writes.is_finished())));
            rustix::stdio::dup2_stderr(original_log)?;
            disk.thaw().and(result)
        })?;
        wait_until(TIMEOUT, "the line in the log", || {
            Ok(std::fs::read_to_string(&log_path)?.contains("waits for memory"))
        })?;
        assert!(read_memory(vm.get_region()) == content);
        Ok(vm.client.discard_region(vm.get_region())?)
    })
}

#[test]
fn close_returns_beside_a_frozen_spill_disk() -> Result<()> {
    run_with_disk(|disk| {
        let (mut service, vm, _file) = start_covered_vm(disk, THICK)?;
        block_spill_thread(disk, &mut service, &vm)?;
        let LocalVm { client, guest } = vm;
        let close = thread::spawn(move || {
            client
                .discard_region(guest.get_addresses(0..guest.get_page_count()))
                .and_then(|()| client.close().map_err(|(_, error)| error))
        });
        let result = wait_until(TIMEOUT / 2, "the close", || Ok(close.is_finished()));
        disk.thaw()?;
        result.and(Ok(close.join().unwrap()?))
    })
}

#[test]
fn freeze_completes_while_a_write_to_the_spill_file_system_faults() -> Result<()> {
    check_freeze_during_write(|duplicate| Ok(Some(duplicate)), |_| Ok(()))
}

/// `/proc` no longer leads from the call to its file.
#[test]
fn freeze_completes_while_a_write_through_a_closed_descriptor_faults() -> Result<()> {
    check_freeze_during_write(|_| Ok(None), |_| Ok(()))
}

fn reuse_descriptor(mut descriptor: OwnedFd) -> Result<Option<OwnedFd>> {
    rustix::io::dup2(File::open("/dev/null")?, &mut descriptor)?;
    Ok(Some(descriptor))
}

/// `/proc` leads from the call to another file.
#[test]
fn freeze_completes_while_a_write_through_a_reused_descriptor_faults() -> Result<()> {
    check_freeze_during_write(reuse_descriptor, |_| Ok(()))
}

/// Another thread would wait for [`MAPPED_WRITE_DELAY`] again, and so would each one after it on a slow host.
#[test]
fn thread_for_mapped_writes_outlasts_a_pause_between_faults() -> Result<()> {
    check_freeze_during_write(reuse_descriptor, |half_time| {
        let had_thread = has_thread("coldpool-freeze")?;
        thread::sleep(Duration::from_secs(2));
        // The second half of the write has needed mapped writes.
        let has_ended_early =
            had_thread && !has_thread("coldpool-freeze")? && half_time.elapsed() < MAPPED_WRITE_DELAY;
        anyhow::ensure!(!has_ended_early, "the thread has ended within 2 s of its last write");
        Ok(())
    })
}

/// The number of cache flushes that the device of `file` has completed.
fn count_disk_flushes(file: &File) -> Result<usize> {
    let device = file.metadata()?.dev();
    let path = format!("/sys/dev/block/{}:{}/stat", rustix::fs::major(device), rustix::fs::minor(device));
    Ok(std::fs::read_to_string(path)?.split_whitespace().nth(15).unwrap().parse()?)
}

/// `change_descriptor` gets the descriptor of the running write. `check_frozen` runs before the thaw, and gets
/// the last time at which less than half was seen written.
fn check_freeze_during_write(
    change_descriptor: fn(OwnedFd) -> Result<Option<OwnedFd>>,
    check_frozen: fn(Instant) -> Result<()>,
) -> Result<()> {
    run_with_disk(|disk| {
        let (mut service, vm, _file) = start_covered_vm(disk, THICK)?;
        let (region, image) = (vm.get_region(), tempfile::tempfile_in(disk.get_spill_directory())?);
        let content = generate_bytes(3, region.len());
        write_memory(region.start, &content);
        let (initial_flush_count, half_time) = (count_disk_flushes(&image)?, Mutex::new(Instant::now()));
        thread::scope(|scope| {
            let duplicate = image.try_clone()?;
            let (number, vm) = (duplicate.as_raw_fd(), &vm);
            let write = scope.spawn(move || write_region(vm, &number));
            wait_until(TIMEOUT, "the start of the write", || Ok(image.metadata()?.len() > 0))?;
            let _duplicate = change_descriptor(duplicate.into())?;
            let freeze = scope.spawn(|| {
                disk.freeze().and_then(|()| {
                    let time = *half_time.lock().unwrap();
                    check_frozen(time).and(disk.thaw())
                })
            });
            let result = wait_until(TIMEOUT, "the freeze", || {
                let now = Instant::now();
                if image.metadata()?.len() < VM_BYTES as u64 / 2 {
                    *half_time.lock().unwrap() = now;
                }
                Ok(freeze.is_finished())
            });
            // After a failure, only memory lets the process exit.
            service.peer.send_message(&ServiceMessage::Grant { bytes: 2 * VM_BYTES })?;
            assert_eq!(write.join().unwrap(), region.len().cast_signed());
            freeze.join().unwrap().and(result)
        })?;
        // The write spills over 200 batches, and a flush for each made the freeze of a busy guest take minutes.
        let flush_count = count_disk_flushes(&image)? - initial_flush_count;
        assert!(flush_count < 100, "{flush_count} flushes");
        assert!(std::fs::read(format!("/proc/self/fd/{}", image.as_raw_fd()))? == content);
        assert!(read_memory(region.clone()) == content);
        Ok(vm.client.discard_region(region)?)
    })
}

/// Fails if a write without any descriptor on `disk` stops advancing and holds off a freeze.
fn check_freeze_after_last_close(disk: &DiskRoot) -> Result<()> {
    let (mut service, vm, file) = start_covered_vm(disk, THICK)?;
    drop(file);
    let (vm, path) = (&vm, disk.get_path().join("image"));
    write_memory(vm.get_region().start, &generate_bytes(3, VM_BYTES));
    let image = File::create(&path)?;
    let (number, get_length) = (image.as_raw_fd(), || anyhow::Ok(path.metadata()?.len()));
    let is_stalled = thread::scope(|scope| {
        let write = scope.spawn(move || write_region(vm, &number));
        wait_until(TIMEOUT, "the start of the write", || Ok(get_length()? > 0))?;
        let _descriptor = reuse_descriptor(image.into())?;
        let freeze = scope.spawn(|| disk.freeze().and_then(|()| disk.thaw()));
        let (mut length, mut change_time) = (0, Instant::now());
        let result = wait_until(TIMEOUT, "the freeze or a stall", || {
            let current_length = get_length()?;
            if current_length != std::mem::replace(&mut length, current_length) {
                change_time = Instant::now();
            }
            Ok(freeze.is_finished() || change_time.elapsed() > MAPPED_WRITE_DELAY * 3 / 2)
        });
        let is_stalled = !write.is_finished() && vm.client.is_waiting_for_memory();
        service.peer.send_message(&ServiceMessage::Grant { bytes: 2 * VM_BYTES })?;
        assert_eq!(write.join().unwrap(), VM_BYTES.cast_signed());
        freeze.join().unwrap().and(result).map(|()| is_stalled)
    })?;
    std::fs::remove_file(&path)?;
    vm.client.discard_region(vm.get_region())?;
    anyhow::ensure!(!is_stalled, "only a grant completed the freeze");
    Ok(())
}

#[test]
fn known_issue_freeze_waits_for_a_write_whose_only_descriptor_was_closed() -> Result<()> {
    run_with_disk(|disk| {
        // An attempt shows nothing if its write ends before the freeze begins.
        let result = (0..5).try_for_each(|_| check_freeze_after_last_close(disk));
        coldpool_testbed::expect_failure("only a grant completed the freeze", result)
    })
}

#[test]
fn pages_return_from_a_disk_that_rejects_writes() -> Result<()> {
    run_with_disk(|disk| {
        let (mut service, vm, file) = start_covered_vm(disk, THICK)?;
        let page_count = vm.guest.get_page_count();
        vm.rewrite_pages(0..page_count * 3 / 4)?;
        ioctl_setflags(&file, ioctl_getflags(&file)? | IFlags::IMMUTABLE)?;
        thread::scope(|scope| {
            let writes = scope.spawn(|| vm.rewrite_pages(page_count * 3 / 4..page_count));
            receive_report_with(&service, |report| {
                needs_full_size(report) && report.statistics.spilled_bytes > 0
            })?;
            service.peer.send_message(&ServiceMessage::Grant { bytes: 2 * VM_BYTES })?;
            writes.join().unwrap()
        })?;
        wait_until(TIMEOUT, "the return of the pages", || Ok(vm.client.get_statistics().spilled_bytes == 0))?;
        vm.verify_all()
    })
}
