//! Spill space counts only while it is usable, and a VM that cannot spill waits for memory instead of dying.

use std::fs::File;
use std::os::fd::AsFd;
use std::time::{Duration, Instant};
use std::{process, thread};

use coldpool_client::Error;
use coldpool_linux::spill_directory::create_spill_file;
use coldpool_protocol::{ClientMessage, Report, ServiceMessage};
use coldpool_testbed::{
    Command, Guest, PageClass, ServiceProcess, ServiceSpec, VmHandle, get_cpu_time, wait_until,
};

use crate::support::*;

const PAGE_COUNT: usize = 16384;
const VM_BYTES: usize = PAGE_COUNT * PAGE_SIZE;

/// The client recognizes the device by its name alone, so a regular file stands in for it.
fn open_unpinned_device() -> Result<File> {
    Ok(File::create(tempfile::tempdir()?.path().join("vhost-scsi"))?)
}

/// Starts untouched VMs whose total size exceeds a budget of four VMs, so that none has its full size by default.
fn start_idle_vms(service: &ServiceProcess) -> Result<Vec<VmHandle>> {
    let start_vm = |seed| {
        let mut vm = VmHandle::spawn(&create_launcher(), &create_vm_spec(seed, PAGE_COUNT))?;
        vm.attach(service.get_socket_path(DOMAIN))?;
        Ok(vm)
    };
    (10..18).map(start_vm).collect()
}

fn attach_untouched_vm(service: &ServiceProcess, page_count: usize) -> Result<LocalVm> {
    LocalVm::attach(
        create_options(&service.get_socket_path(DOMAIN)),
        Guest::new(&create_vm_spec(1, page_count))?,
    )
}

pub fn write_and_verify(vm: &LocalVm) -> Result<()> {
    vm.rewrite_pages(vm.get_all_pages())?;
    vm.verify_all()?;
    Ok(vm.client.discard_region(vm.get_region())?)
}

#[test]
fn vm_with_unpinned_direct_io_keeps_its_full_size_or_is_refused() {
    run_isolated(|| {
        let (mut service, _spill_directory) = start_spilling_service(4 * VM_BYTES)?;
        let _device = open_unpinned_device()?;
        let error = attach_untouched_vm(&service, 5 * PAGE_COUNT).err().expect("the VM exceeds the budget");
        assert_eq!(error.downcast::<Error>()?.get_errno(), libc::ENOMEM);
        let vm = attach_untouched_vm(&service, PAGE_COUNT)?;
        let _idle_vms = start_idle_vms(&service)?;
        service.kill();
        write_and_verify(&vm)
    });
}

#[test]
fn vm_that_opens_unpinned_direct_io_later_waits_for_grants() {
    run_isolated(|| {
        let (mut service, _spill_directory) = start_spilling_service(4 * VM_BYTES)?;
        let _idle_vms = start_idle_vms(&service)?;
        let vm = attach_untouched_vm(&service, 2 * PAGE_COUNT)?;
        service.kill();
        let _device = open_unpinned_device()?;
        thread::scope(|scope| {
            let writes = scope.spawn(|| write_and_verify(&vm));
            wait_until(TIMEOUT, "a fault at the allowance", || Ok(vm.client.is_waiting_for_memory()))?;
            assert_eq!(vm.client.get_statistics().spilled_bytes, 0);
            service.restart()?;
            writes.join().unwrap()
        })
    });
}

#[test]
fn descriptor_that_prevents_spilling_is_admitted_only_with_the_full_size() {
    run_isolated(|| {
        for (vm_count, is_admitted) in [(2, true), (5, false)] {
            let (mut service, _spill_directory) = start_spilling_service(4 * VM_BYTES)?;
            let _idle_vms = start_idle_vms(&service)?;
            let vm = attach_untouched_vm(&service, vm_count * PAGE_COUNT)?;
            vm.client.admit_descriptor(File::open("/dev/null")?.as_fd(), Duration::ZERO)?;
            let device = open_unpinned_device()?;
            let timeout = if is_admitted { TIMEOUT } else { Duration::from_millis(50) };
            let result = vm.client.admit_descriptor(device.as_fd(), timeout);
            assert_eq!(result.is_ok(), is_admitted, "{result:?}");
            let _kept_device = result.ok().map(|()| device);
            service.kill();
            write_and_verify(&vm)?;
        }
        Ok(())
    });
}

/// Returns an untouched VM whose spill file on `disk` covers all but its minimum allowance.
fn start_vm_at_minimum(disk: &DiskRoot) -> Result<(MockService, LocalVm)> {
    let guest = Guest::new(&create_vm_spec(1, PAGE_COUNT))?;
    let (mut service, vm) = MockService::start_with_guest(
        guest,
        Some(create_spill_file(&disk.get_spill_directory())?),
        MockService::admit_region,
    )?;
    let report = service.reclaim_allowance(1024 * MIB, true)?;
    assert!(report.needs.minimum_bytes < VM_BYTES / 4, "{report:?}");
    Ok((service, vm))
}

pub fn receive_report_with(service: &MockService, is_expected: impl Fn(&Report) -> bool) -> Result<()> {
    service.peer.receive_until(|message, _| match message {
        ClientMessage::Report(report) => is_expected(&report).then_some(()),
        _ => None,
    })
}

pub fn needs_full_size(report: &Report) -> bool {
    report.needs.minimum_bytes == report.needs.demand_bytes
}

/// Calls `body` in a child process, with a new disk.
pub fn run_with_disk(body: impl FnOnce(&DiskRoot) -> Result<()>) -> Result<()> {
    run_if_child(|locator| body(&DiskRoot::open(locator)?));
    let disk = LoopDisk::create("ext4")?;
    spawn_child(&disk.root.get_locator()).assert_success();
    Ok(())
}

#[test]
fn faults_wait_for_a_grant_when_the_disk_has_failed() -> Result<()> {
    run_with_disk(|disk| {
        let (mut service, vm) = start_vm_at_minimum(disk)?;
        disk.shut_down()?;
        thread::scope(|scope| {
            let writes = scope.spawn(|| write_and_verify(&vm));
            receive_report_with(&service, needs_full_size)?;
            service.peer.send_message(&ServiceMessage::Grant { bytes: 2 * VM_BYTES })?;
            writes.join().unwrap()
        })
    })
}

/// Freezes `disk`, and rewrites all pages with a grant that comes once the spill thread's call has timed out.
pub fn block_spill_thread(disk: &DiskRoot, service: &mut MockService, vm: &LocalVm) -> Result<()> {
    disk.freeze()?;
    thread::scope(|scope| {
        let writes = scope.spawn(|| vm.rewrite_pages(vm.get_all_pages()));
        receive_report_with(service, needs_full_size)?;
        service.peer.send_message(&ServiceMessage::Grant { bytes: 2 * VM_BYTES })?;
        writes.join().unwrap()
    })
}

#[test]
fn hung_disk_blocks_neither_grants_nor_faults_and_counts_again_when_it_answers() -> Result<()> {
    run_with_disk(|disk| {
        let (mut service, vm) = start_vm_at_minimum(disk)?;
        block_spill_thread(disk, &mut service, &vm)?;
        vm.verify_all()?;
        disk.thaw()?;
        receive_report_with(&service, |report| !needs_full_size(report))?;
        service.reclaim_allowance(1024 * MIB, true)?;
        assert!(vm.client.get_statistics().spilled_bytes > VM_BYTES / 2);
        write_and_verify(&vm)
    })
}

/// Nothing is on the disk, and the budget has capacity for the VM that grows, but the idle ones hold that allowance.
/// Returns the service, that VM and the idle ones.
fn start_host(disk: &DiskRoot) -> Result<(ServiceProcess, VmHandle, Vec<VmHandle>)> {
    let spill_directory = disk.get_spill_directory();
    let config = format!(
        "budget = \"{}B\"\nspill_dir = {spill_directory:?}\nspill_free_floor = \"0B\"\n[[domain]]\nname = \"{DOMAIN}\"\nisolate_vms = false",
        6 * VM_BYTES
    );
    let service = ServiceProcess::start(&create_launcher(), ServiceSpec::from_config(&config))?;
    let mut vm = VmHandle::spawn(&create_launcher(), &create_vm_spec(1, 3 * PAGE_COUNT))?;
    vm.attach(service.get_socket_path(DOMAIN))?;
    let idle_vms = start_idle_vms(&service)?;
    Ok((service, vm, idle_vms))
}

fn measure_rewrite(vm: &mut VmHandle) -> Result<Duration> {
    let start_time = Instant::now();
    for start in vm.get_all_pages().step_by(1024) {
        vm.send_command(&Command::Rewrite { pages: start..start + 1024, class: PageClass::Random })?;
        vm.receive_reply::<()>(TIMEOUT / 2)?;
    }
    Ok(start_time.elapsed())
}

/// The order defeats readahead, for which a VM that is short of allowance has no memory either.
fn estimate_scattered_rewrite(vm: &mut VmHandle) -> Result<Duration> {
    const SAMPLE_DIVISOR: u32 = 32;
    let (start_time, page_count) = (Instant::now(), vm.get_page_count());
    let sample = (0..page_count / SAMPLE_DIVISOR as usize).map(|index| index * 1021 % page_count);
    // A round trip per page would inflate the estimate.
    for indexes in sample.collect::<Vec<_>>().chunks(64) {
        for &index in indexes {
            vm.send_command(&Command::Rewrite { pages: index..index + 1, class: PageClass::Random })?;
        }
        indexes.iter().try_for_each(|_| vm.receive_reply::<()>(TIMEOUT))?;
    }
    Ok(start_time.elapsed() * SAMPLE_DIVISOR)
}

fn check_host_survives(damage_disk: fn(&DiskRoot) -> Result<()>) -> Result<()> {
    let disk = LoopDisk::create("ext4")?;
    let (service, mut vm, mut idle_vms) = start_host(&disk.root)?;
    let mut run_guests = || {
        damage_disk(&disk.root)?;
        let start_cpu_time = get_cpu_time(&[vm.get_pid()])?;
        let duration = measure_rewrite(&mut vm)?;
        let cpu_time = get_cpu_time(&[vm.get_pid()])?.saturating_sub(start_cpu_time);
        anyhow::ensure!(cpu_time <= TIMEOUT / 2 || is_emulated_host(), "{cpu_time:?} of CPU time");
        // Grants must not wait for the disk. A slow machine is compared with itself.
        if duration > TIMEOUT / 2 {
            anyhow::ensure!(duration <= cpu_time + TIMEOUT / 2, "{duration:?} for {cpu_time:?} of CPU time");
            let healthy_disk = LoopDisk::create("ext4")?;
            let healthy_duration = estimate_scattered_rewrite(&mut start_host(&healthy_disk.root)?.1)?;
            anyhow::ensure!(duration <= 2 * healthy_duration, "{duration:?} against {healthy_duration:?}");
        }
        service.get_status()?;
        vm.verify_all()?;
        let rewrite = Command::Rewrite { pages: 0..1024, class: PageClass::Random };
        idle_vms.iter_mut().try_for_each(|vm| vm.execute::<()>(&rewrite))?;
        let mut second_service = ServiceProcess::start(&create_launcher(), service.spec.clone())?;
        let result = second_service.wait_for_status(TIMEOUT / 2, |status| status.spill_error.is_some());
        let _ = disk.root.thaw();
        result.map(drop)
    };
    let result = run_guests();
    let _ = disk.root.thaw();
    result
}

#[test]
fn failed_disk_harms_no_vm_without_pages_on_it_and_a_service_still_starts() -> Result<()> {
    check_host_survives(DiskRoot::shut_down)
}

#[test]
fn hung_disk_harms_no_vm_without_pages_on_it_and_a_service_still_starts() -> Result<()> {
    check_host_survives(DiskRoot::freeze)
}

#[test]
fn evict_command_fails_and_names_the_cause_if_pages_stay() {
    run_isolated(|| {
        let (service, vm) = LocalVm::start(64)?;
        let run_evict = || {
            let mut command = process::Command::new(env!("CARGO_BIN_EXE_coldpool"));
            let output = command
                .args(["evict", "test", "--runtime-dir"])
                .arg(service.get_runtime_directory())
                .output()?;
            anyhow::Ok((output.status.success(), String::from_utf8(output.stderr)?))
        };
        let device = open_unpinned_device()?;
        let (is_success, text) = run_evict()?;
        assert!(!is_success && text.contains("direct I/O"), "{text}");
        drop(device);

        let ring = io_uring::IoUring::new(1)?;
        crate::pinned_pages::register_buffer(&ring, vm.guest.get_addresses(10..13))?;
        let (is_success, text) = run_evict()?;
        assert!(!is_success && text.contains("12288 bytes, which are pinned"), "{text}");
        assert_eq!(count_populated_pages(vm.get_region())?, 3);
        ring.submitter().unregister_buffers()?;
        assert_eq!(run_evict()?, (true, String::new()));
        vm.verify_all()
    });
}

#[test]
fn idle_vm_reports_its_lower_minimum_once_a_full_disk_has_space_again() -> Result<()> {
    run_with_disk(|disk| {
        let spill_file = Some(create_spill_file(&disk.get_spill_directory())?);
        let (mut service, _vm) =
            MockService::start_with_admission(PAGE_COUNT, spill_file, MockService::admit_region)?;
        let filler = disk.fill()?;
        let report = service.reclaim_allowance(1024 * MIB, true)?;
        // The client may have reserved a few MiB before its first grant.
        let (needs, reserved_bytes) = (report.needs, report.statistics.spill_reserved_bytes);
        assert!(
            needs.minimum_bytes + reserved_bytes >= needs.demand_bytes && reserved_bytes < 8 * MIB,
            "{report:?}"
        );
        drop(filler);
        receive_report_with(&service, |report| report.needs.minimum_bytes < needs.demand_bytes / 2)
    })
}

#[test]
fn doctor_fails_for_a_spill_directory_on_a_file_system_that_does_not_pin_pages() -> Result<()> {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
    let script = r#"mkdir lower upper work merged &&
        mount -t overlay -o lowerdir=lower,upperdir=upper,workdir=work overlay merged &&
        exec "$0" doctor --runtime-dir "$PWD" --spill-dir merged"#;
    let output = process::Command::new("unshare")
        .args(["--mount", "sh", "-c", script, env!("CARGO_BIN_EXE_coldpool")])
        .current_dir(&directory)
        .output()?;
    let text = String::from_utf8(output.stdout)?;
    assert!(text.contains("FAIL  spill directory") && text.contains("is not ext4, XFS"), "{text}");
    assert!(!output.status.success());
    Ok(())
}
