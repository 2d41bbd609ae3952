//! The service and its running VMs agree on the spill settings after a reload or a restart.

use coldpool_operator::OperatorRequest;
use coldpool_protocol::{ClientId, ClientMessage, PreviousState, ServiceMessage, SpillPolicy};
use coldpool_segment::{DomainId, EncodingSet};
use coldpool_testbed::{Command, PageClass, ServiceProcess, ServiceSpec, VmHandle, wait_until};

use crate::support::*;

fn format_config(disk: &LoopDisk, floor_mib: usize) -> String {
    format!(
        "budget = '256M'\nspill_dir = {:?}\nspill_free_floor = '{floor_mib}M'",
        disk.root.get_spill_directory()
    )
}

fn start_service_on(disk: &LoopDisk, floor_mib: usize) -> Result<ServiceProcess> {
    ServiceProcess::start(&create_launcher(), ServiceSpec::from_config(&format_config(disk, floor_mib)))
}

/// Connects like a client that has a spill file, and returns the policy of the handshake.
fn reconnect_peer(service: &ServiceProcess, id: u128) -> Result<(Peer<ServiceMessage>, SpillPolicy)> {
    let mut peer = connect_peer(&service.get_socket_path("default"))?;
    let state = PreviousState {
        client_id: ClientId(id),
        domain_id: DomainId(1),
        allowance_bytes: 0,
        segments: Vec::new(),
    };
    peer.send_message(&create_hello(EncodingSet::SUPPORTED, Some(state)))?;
    let policy = peer.receive_until(|message, _| match message {
        ServiceMessage::HandshakeResponse { spill_policy, .. } => spill_policy,
        _ => None,
    })?;
    Ok((peer, policy))
}

fn wait_for_file(peer: &Peer<ServiceMessage>, disk: &LoopDisk, floor_mib: usize) -> Result<()> {
    let device = rustix::fs::stat(disk.root.get_spill_directory())?.st_dev;
    peer.receive_until(|message, files| {
        let has_floor = matches!(message, ServiceMessage::SpillFile(Ok(policy)) if policy.free_floor_bytes == floor_mib * MIB);
        (has_floor && rustix::fs::fstat(&files[0]).unwrap().st_dev == device).then_some(())
    })
}

#[test]
fn running_vm_gets_a_new_floor_and_a_new_directory() -> Result<()> {
    let disks = [LoopDisk::create("ext4")?, LoopDisk::create("ext4")?];
    let mut service = start_service_on(&disks[0], 100)?;
    let (peer, _) = reconnect_peer(&service, 1)?;
    for disk in &disks {
        service.reload_config(&format_config(disk, 200))?;
        wait_for_file(&peer, disk, 200)?;
    }
    Ok(())
}

#[test]
fn floor_holds_after_a_start_with_a_hung_disk() -> Result<()> {
    let disk = LoopDisk::create("ext4")?;
    disk.root.freeze()?;
    let service = start_service_on(&disk, 100)?;
    let result = reconnect_peer(&service, 1);
    disk.root.thaw()?;
    let (peer, policy) = result?;
    assert!(policy.free_floor_bytes >= 100 * MIB, "{policy:?}");
    wait_for_file(&peer, &disk, 100)
}

#[test]
fn reservations_count_as_capacity_directly_after_a_restart() -> Result<()> {
    let disk = LoopDisk::create("ext4")?;
    let mut service = start_service_on(&disk, 1)?;
    let mut vm = VmHandle::spawn(&create_launcher(), &create_vm_spec(1, 850 * MIB / PAGE_SIZE))?;
    vm.attach(service.get_socket_path("default"))?;
    for _ in 0..3 {
        service.restart()?;
        let status = service
            .wait_for_status(TIMEOUT, |status| status.usage.statistics.spill_reserved_bytes > 512 * MIB)?;
        assert!(status.admissible_bytes >= 16 * MIB, "{} bytes are admissible", status.admissible_bytes);
    }
    Ok(())
}

#[test]
fn reservation_of_a_paused_vm_counts_as_capacity_after_a_restart() -> Result<()> {
    let disk = LoopDisk::create("ext4")?;
    let mut service = start_service_on(&disk, 1)?;
    let socket_path = service.get_socket_path("default");
    let attach_vm = |seed, size_mib: usize| -> Result<VmHandle> {
        let mut vm = VmHandle::spawn(&create_launcher(), &create_vm_spec(seed, size_mib * MIB / PAGE_SIZE))?;
        vm.attach(&socket_path).map(|_| vm)
    };
    let _running_vm = attach_vm(1, 200)?;
    let mut paused_vm = attach_vm(2, 600)?;
    service.wait_for_status(TIMEOUT, |status| status.usage.statistics.spill_reserved_bytes > 480 * MIB)?;
    paused_vm.pause()?;
    for _ in 0..2 {
        service.restart()?;
        service.wait_for_status(TIMEOUT, |status| {
            !status.is_recovering && status.admissible_bytes >= 16 * MIB
        })?;
    }
    attach_vm(3, 16).map(drop)
}

#[test]
fn every_request_that_times_out_gets_a_file_once_the_disk_answers() -> Result<()> {
    let disk = LoopDisk::create("ext4")?;
    let service = start_service_on(&disk, 100)?;
    let mut peers = (1..5).map(|id| Ok(reconnect_peer(&service, id)?.0)).collect::<Result<Vec<_>>>()?;
    disk.root.freeze()?;
    peers.iter_mut().try_for_each(|peer| peer.send_message(&ClientMessage::RequestSpillFile))?;
    for peer in &mut peers {
        // A file from before the freeze can answer the request.
        while peer.receive_until(|message, _| match message {
            ServiceMessage::SpillFile(answer) => Some(answer.is_ok()),
            _ => None,
        })? {
            peer.send_message(&ClientMessage::RequestSpillFile)?;
        }
    }
    disk.root.thaw()?;
    peers.iter().try_for_each(|peer| wait_for_file(peer, &disk, 100))
}

#[test]
fn request_that_hangs_during_a_reload_gets_a_file_of_the_new_directory() -> Result<()> {
    let disks = [LoopDisk::create("ext4")?, LoopDisk::create("ext4")?];
    let mut service = start_service_on(&disks[0], 100)?;
    let (mut peer, _) = reconnect_peer(&service, 1)?;
    wait_for_file(&peer, &disks[0], 100)?;
    disks[0].root.freeze()?;
    peer.send_message(&ClientMessage::RequestSpillFile)?;
    service.reload_config(&format_config(&disks[1], 100))?;
    wait_for_file(&peer, &disks[1], 100)
}

/// Freezes the disks of a VM one after the other, and gives it a new directory each time.
#[test]
fn vm_whose_spill_write_hangs_moves_to_a_new_directory() -> Result<()> {
    // Declared before the disks, whose destructors must thaw them before theirs wait.
    let (mut service, mut vm);
    let disks = [LoopDisk::create("ext4")?, LoopDisk::create("ext4")?, LoopDisk::create("ext4")?];
    let format_small_config = |disk| format_config(disk, 1).replace("256M", "48M");
    service =
        ServiceProcess::start(&create_launcher(), ServiceSpec::from_config(&format_small_config(&disks[0])))?;
    vm = VmHandle::spawn(&create_launcher(), &create_vm_spec(1, 64 * MIB / PAGE_SIZE))?;
    vm.attach(service.get_socket_path("default"))?;
    let rewrite = Command::Rewrite { pages: vm.get_all_pages(), class: PageClass::Random };
    for (old_disk, new_disk) in disks.iter().zip(&disks[1..]) {
        old_disk.root.freeze()?;
        vm.send_command(&rewrite)?;
        service.wait_for_status(TIMEOUT, |status| status.domains[0].vms[0].memory_wait_reason.is_some())?;
        service.reload_config(&format_small_config(new_disk))?;
        service.wait_for_status(TIMEOUT, |status| status.spill_error.is_none())?;
        vm.receive_reply::<()>(2 * TIMEOUT)?;
        service.wait_for_status(TIMEOUT, |status| status.domains[0].vms[0].memory_wait_reason.is_none())?;
    }

    // The abandoned calls now fail or complete, which must affect neither the new file nor any page.
    disks[0].root.shut_down()?;
    disks[..2].iter().try_for_each(|disk| disk.root.thaw())?;
    let process = procfs::process::Process::new(vm.get_pid().cast_signed())?;
    wait_until(TIMEOUT, "the exit of the abandoned threads and of the idle one", || {
        let statuses = process.tasks()?.flatten().flat_map(|task| task.stat());
        Ok(statuses.filter(|status| status.comm == "coldpool-spill").count() == 0)
    })?;
    service.kill();
    vm.verify_all().map(drop)
}

#[test]
fn reload_fails_if_the_disk_cannot_cover_the_lower_budget_or_quota() -> Result<()> {
    let disk = LoopDisk::create("ext4")?;
    let space = rustix::fs::statvfs(disk.root.get_spill_directory())?;
    let free_mib = usize::try_from(space.f_bavail * space.f_frsize)? / MIB;
    // The floor leaves 32 MiB of the disk.
    let mut service = start_service_on(&disk, free_mib - 32)?;
    let mut vm = VmHandle::spawn(&create_launcher(), &create_vm_spec(1, 160 * MIB / PAGE_SIZE))?;
    vm.attach(service.get_socket_path("default"))?;
    service.wait_for_status(TIMEOUT, |status| status.usage.statistics.region_bytes > 0)?;
    let mut reload_config = |text: String| {
        service.write_config(&text)?;
        service.send_request(&OperatorRequest::Reload).map(drop)
    };
    let text = format_config(&disk, free_mib - 32);
    for (text, limit) in [
        (text.replace("256M", "96M"), "budget"),
        (text + "\ndomain = [{name = 'default', quota = '96M'}]", "quota"),
    ] {
        let error = reload_config(text).expect_err("the reload has succeeded");
        assert!(format!("{error:#}").contains(&format!("cannot lower the {limit}")), "{error:#}");
    }
    reload_config(format_config(&disk, 1).replace("256M", "96M"))?;
    service.wait_for_status(TIMEOUT, |status| status.committed_bytes <= 96 * MIB).map(drop)
}

#[test]
fn reload_that_lowers_the_budget_counts_the_reservations_only_within_their_file_system() -> Result<()> {
    let disks = [LoopDisk::create("ext4")?, LoopDisk::create("ext4")?];
    let format_moved_config = |disk: &LoopDisk| -> Result<String> {
        let directory = disk.root.get_spill_directory().join("moved");
        std::fs::create_dir(&directory)?;
        let space = rustix::fs::statvfs(&directory)?;
        // The floor leaves 64 MiB of the disk.
        let floor_bytes = usize::try_from(space.f_bavail * space.f_frsize)? - 64 * MIB;
        Ok(format!("budget = '240M'\nspill_dir = {directory:?}\nspill_free_floor = {floor_bytes}"))
    };
    let mut service = start_service_on(&disks[0], 1)?;
    let mut vm = VmHandle::spawn(&create_launcher(), &create_vm_spec(1, 384 * MIB / PAGE_SIZE))?;
    vm.attach(service.get_socket_path("default"))?;
    service.wait_for_status(TIMEOUT, |status| status.usage.statistics.spill_reserved_bytes > 128 * MIB)?;

    service.write_config(&format_moved_config(&disks[1])?)?;
    let error = service.send_request(&OperatorRequest::Reload).expect_err("the reload has succeeded");
    assert!(format!("{error:#}").contains("cannot lower the budget"), "{error:#}");
    service.write_config(&format_moved_config(&disks[0])?)?;
    service.send_request(&OperatorRequest::Reload)?;
    service.wait_for_status(TIMEOUT, |status| status.committed_bytes <= 240 * MIB).map(drop)
}

#[test]
fn vm_that_moves_back_to_a_disk_reuses_its_file_there() -> Result<()> {
    let disks = [LoopDisk::create("ext4")?, LoopDisk::create("ext4")?];
    let format_small_config = |index: usize| format_config(&disks[index % 2], 1).replace("256M", "48M");
    let mut service =
        ServiceProcess::start(&create_launcher(), ServiceSpec::from_config(&format_small_config(0)))?;
    let mut vm = VmHandle::spawn(&create_launcher(), &create_vm_spec(1, 64 * MIB / PAGE_SIZE))?;
    vm.attach(service.get_socket_path("default"))?;
    vm.execute::<()>(&Command::Rewrite { pages: vm.get_all_pages(), class: PageClass::Random })?;
    let pid = vm.get_pid();
    // Returns the number of the VM's files on a disk, and the time of their latest change.
    let inspect_files = |index: usize| -> Result<_> {
        let device = rustix::fs::stat(disks[index % 2].root.get_spill_directory())?.st_dev;
        let descriptors = list_descriptors(pid)?.into_iter();
        let files = descriptors.flat_map(|(number, _)| rustix::fs::stat(format!("/proc/{pid}/fd/{number}")));
        let files: Vec<_> = files.filter(|file| file.st_dev == device && file.st_blocks > 0).collect();
        Ok((files.len(), files.iter().map(|file| (file.st_mtime, file.st_mtime_nsec)).max()))
    };
    for index in 1..4 {
        let (_, earlier_time) = inspect_files(index)?;
        service.reload_config(&format_small_config(index))?;
        wait_until(TIMEOUT, "the move", || Ok(inspect_files(index)?.1 > earlier_time))?;
        // Some pages go to each file, and most stay in the first.
        let pages = index * 512..(index + 1) * 512;
        vm.execute::<()>(&Command::Rewrite { pages, class: PageClass::Random })?;
        wait_until(TIMEOUT, "a single file", || Ok(inspect_files(index)?.0 == 1))?;
    }
    vm.verify_all().map(drop)
}
