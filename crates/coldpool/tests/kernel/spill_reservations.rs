//! Reserved spill space is allocated, and stays usable across errors, new settings and a freeze.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::thread;

use coldpool_linux::spill_directory::create_spill_file;
use coldpool_protocol::{ServiceMessage, SpillPolicy};
use coldpool_testbed::{Guest, ServiceProcess, ServiceSpec, VmHandle, wait_until};
use rustix::fs::{IFlags, ioctl_getflags, ioctl_setflags};

use crate::spill_failures::{needs_full_size, receive_report_with, run_with_disk, write_and_verify};
use crate::support::*;

const VM_BYTES: usize = 32 * MIB;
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

#[test]
fn freeze_completes_while_a_write_to_the_spill_file_system_faults() -> Result<()> {
    run_with_disk(|disk| {
        let (mut service, vm, _file) = start_covered_vm(disk, THICK)?;
        let (region, image) = (vm.get_region(), tempfile::tempfile_in(disk.get_spill_directory())?);
        let content = generate_bytes(3, region.len());
        write_memory(region.start, &content);
        thread::scope(|scope| {
            // SAFETY: the call only reads guest memory.
            let write = scope
                .spawn(|| unsafe { libc::pwrite(image.as_raw_fd(), region.start as _, region.len(), 0) });
            wait_until(TIMEOUT, "the start of the write", || Ok(image.metadata()?.len() > 0))?;
            let freeze = scope.spawn(|| disk.freeze().and_then(|()| disk.thaw()));
            let result = wait_until(TIMEOUT, "the freeze", || Ok(freeze.is_finished()));
            // After a failure, only memory lets the process exit.
            service.peer.send_message(&ServiceMessage::Grant { bytes: 2 * VM_BYTES })?;
            assert_eq!(write.join().unwrap(), region.len().cast_signed());
            freeze.join().unwrap().and(result)
        })?;
        assert!(std::fs::read(format!("/proc/self/fd/{}", image.as_raw_fd()))? == content);
        assert!(read_memory(region.clone()) == content);
        Ok(vm.client.discard_region(region)?)
    })
}
