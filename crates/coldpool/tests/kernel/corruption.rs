//! A segment or base that goes bad after its commit stops only the VM that reads the bad block.

use std::fs;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

use coldpool_client::{ClientOptions, FailureAction};
use coldpool_operator::{BaseState, HostStatus, OperatorRequest};
use coldpool_protocol::paths::get_domain_socket_path;
use coldpool_segment::HEADER_SIZE;
use coldpool_service::{Config, DomainConfig, ServiceHandle};
use coldpool_sim::{Command, PageClass, ServiceProcess, ServiceSpec, VmHandle, wait_until};

use crate::spill_failures::run_with_disk;
use crate::spill_reservations::has_blocked_log_write;
use crate::support::*;

const PAGE_COUNT: usize = 64;

/// Seals forbid changing a segment, so this replaces the process's own descriptor with a changed copy.
fn replace_segment(change: impl FnOnce(&mut Vec<u8>)) -> Result<()> {
    let [(number, _)] = list_segments(std::process::id())?[..] else { anyhow::bail!("expected one segment") };
    replace_file(number, change)
}

fn replace_file(number: i32, change: impl FnOnce(&mut Vec<u8>)) -> Result<()> {
    let mut bytes = fs::read(format!("/proc/self/fd/{number}"))?;
    change(&mut bytes);
    // SAFETY: the number stays open, and its owner only reads from it.
    assert_eq!(unsafe { libc::dup2(create_sealed_file(&bytes)?.as_raw_fd(), number) }, number);
    Ok(())
}

fn corrupt_first_block() -> Result<()> {
    replace_segment(|bytes| bytes[HEADER_SIZE + 100] ^= 1)
}

/// Damages the first page behind each of the process's descriptors of a base.
fn corrupt_bases() -> Result<()> {
    let offset = size_of::<coldpool_segment::BaseHeader>() + 100;
    let mut bases = list_descriptors(std::process::id())?;
    bases.retain(|(_, target)| target.contains("coldpool-base"));
    assert!(!bases.is_empty(), "the process holds no base");
    bases.into_iter().try_for_each(|(number, _)| replace_file(number, |bytes| bytes[offset] ^= 1))
}

/// Runs the service in this process, so that its descriptors can be replaced. Returns the path of its socket too.
fn start_local_service(directory: &Path, bases: Vec<PathBuf>) -> Result<(ServiceHandle, PathBuf)> {
    let config =
        Config { bases, ..Config::new(directory, 1024 * MIB, vec![DomainConfig::new(DOMAIN.parse()?)]) };
    Ok((spawn_service_thread(config)?, get_domain_socket_path(directory, &DOMAIN.parse()?)))
}

fn wait_for_local_status(service: &ServiceHandle, is_expected: impl Fn(HostStatus) -> bool) -> Result<()> {
    wait_until(TIMEOUT / 2, "the expected status", || {
        service.execute(OperatorRequest::GetStatus).map(&is_expected).map_err(anyhow::Error::msg)
    })
}

/// Reads every page in the way that a VMM does, where `SIGBUS` has its default action.
fn read_all_pages(vm: &LocalVm) -> Result<()> {
    // SAFETY: restoring the default action removes only the runtime's stack overflow message.
    unsafe { libc::signal(libc::SIGBUS, libc::SIG_DFL) };
    println!("\nregion: {:#x}", vm.get_region().start);
    vm.verify_all()
}

#[track_caller]
fn assert_first_page_is_reported(outcome: &Outcome, signal: i32, cause: &str) {
    let message = outcome.assert_stopped_by(signal);
    let address = outcome.get_log().lines().find_map(|line| line.strip_prefix("region: "));
    let address = address.unwrap_or_else(|| panic!("the VM stopped early: {}", outcome.get_log()));
    assert!(message.contains(address) && message.contains(cause), "{message}");
}

#[test]
fn corrupt_block_stops_its_reader_and_no_other_holder_of_the_segment() -> Result<()> {
    run_if_child(|socket_path| {
        let vm = LocalVm::connect(Path::new(socket_path), PAGE_COUNT)?;
        vm.evict_all()?;
        println!("segment: {}", list_segments(std::process::id())?[0].1);
        corrupt_first_block()?;
        vm.verify_pages(16..PAGE_COUNT)?;
        read_all_pages(&vm)
    });
    let mut service = start_service()?;
    let socket_path = service.get_socket_path(DOMAIN);
    let mut other_vm = spawn_evicted_vm(&socket_path, 1, PAGE_COUNT)?;
    let segments = list_segments(other_vm.get_pid())?;

    let outcome = spawn_child(&socket_path.to_string_lossy());
    assert_first_page_is_reported(&outcome, libc::SIGBUS, "checksum");
    assert!(
        outcome.get_log().contains(&format!("segment: {}\n", segments[0].1)),
        "the VMs shared no segment"
    );

    // The service's own copy is intact, so the report must not stop it from sharing the segment.
    service.wait_for_status(TIMEOUT, |status| status.usage.client_count == 1)?;
    let mut later_vm = spawn_evicted_vm(&socket_path, 1, PAGE_COUNT)?;
    assert_eq!(list_segments(later_vm.get_pid())?[0].1, segments[0].1);
    assert_eq!([other_vm.verify_all()?, later_vm.verify_all()?], [PAGE_COUNT; 2]);
    Ok(())
}

#[test]
fn damaged_base_page_stops_only_its_reader_and_a_restart_does_not_adopt_that_copy() {
    let outcome = observe_isolated(|| {
        let (directory, mut service) = (tempfile::tempdir()?, start_service()?);
        let (base_path, socket_path) = (directory.path().join("base"), service.get_socket_path(DOMAIN));
        coldpool_sim::build_base(&service.launcher, 0, 0..PAGE_COUNT, &base_path)?;
        service.spec.add_bases(std::slice::from_ref(&base_path));
        service.restart()?;
        service.wait_for_bases()?;
        let vm = LocalVm::connect(&socket_path, PAGE_COUNT)?;
        let share_page = |index| vm.guest.write_page(index, coldpool_sim::PageClass::Shared).map(drop);
        vm.get_all_pages().try_for_each(share_page)?;
        vm.evict_all()?;

        corrupt_bases()?;
        service.restart()?;
        wait_until(TIMEOUT, "the verification", || {
            Ok(service.read_log().contains("copy of a base is unusable"))
        })?;
        service.wait_for_bases()?;
        let mut other_vm = spawn_evicted_vm(&service.get_socket_path(OTHER_DOMAIN), 1, PAGE_COUNT)?;
        let rewrite = Command::Rewrite { pages: 0..PAGE_COUNT, class: coldpool_sim::PageClass::Shared };
        other_vm.execute::<()>(&rewrite)?;
        assert_eq!([other_vm.evict_all(TIMEOUT)?, other_vm.verify_all()?], [PAGE_COUNT; 2]);
        vm.verify_pages(1..PAGE_COUNT)?;
        drop((other_vm, service, directory));
        read_all_pages(&vm)
    });
    assert_first_page_is_reported(&outcome, libc::SIGBUS, "is missing or damaged");
}

#[test]
fn running_service_replaces_a_damaged_base() {
    run_isolated(|| {
        let directory = tempfile::tempdir_in("/dev/shm")?;
        let base_path = directory.path().join("base");
        coldpool_sim::build_base(&create_launcher(), 0, 0..PAGE_COUNT, &base_path)?;
        let (service, socket_path) = start_local_service(directory.path(), vec![base_path])?;
        let wait_for_states = |states: &[BaseState]| {
            wait_for_local_status(&service, |status| status.bases.iter().map(|base| &base.state).eq(states))
        };
        wait_for_states(&[BaseState::Loaded])?;
        let vm = LocalVm::connect(&socket_path, PAGE_COUNT)?;
        vm.guest.write_page(0, coldpool_sim::PageClass::Shared)?;
        vm.evict_all()?;
        // A paused holder keeps the damaged copy in the status.
        let mut other_vm = spawn_evicted_vm(&socket_path, 2, PAGE_COUNT)?;
        other_vm.execute::<()>(&Command::Rewrite { pages: 1..2, class: coldpool_sim::PageClass::Shared })?;
        other_vm.evict_all(TIMEOUT)?;
        other_vm.pause()?;
        corrupt_bases()?;
        assert!(vm.write_first_page_to_pipe().is_err());
        wait_for_states(&[BaseState::Loaded, BaseState::Retired])?;
        Ok(vm.client.discard_region(vm.get_region())?)
    });
}

#[test]
fn segment_that_compaction_finds_corrupt_is_left_out_of_later_rounds() {
    run_isolated(|| {
        let directory = tempfile::tempdir_in("/dev/shm")?;
        let (service, socket_path) = start_local_service(directory.path(), Vec::new())?;
        let mut first_vm = spawn_evicted_vm(&socket_path, 1, PAGE_COUNT)?;
        corrupt_first_block()?;
        let mut second_vm = spawn_evicted_vm(&socket_path, 2, 16 * PAGE_COUNT)?;
        service.execute(OperatorRequest::Compact).map_err(anyhow::Error::msg)?;
        wait_for_local_status(&service, |status| status.compaction.requested_bytes == 0)?;
        let status = service.execute(OperatorRequest::GetStatus).map_err(anyhow::Error::msg)?;
        assert!(
            (1..=PAGE_COUNT * PAGE_SIZE).contains(&status.compaction.skipped_bytes),
            "{:?}",
            status.compaction
        );
        first_vm.verify_all().and(second_vm.verify_all()).map(drop)
    });
}

#[test]
fn service_stops_offering_a_reported_segment_with_a_damaged_header() {
    run_isolated(|| {
        let directory = tempfile::tempdir_in("/dev/shm")?;
        let (_service, socket_path) = start_local_service(directory.path(), Vec::new())?;
        let guest = create_filled_guest(&create_vm_spec(1, PAGE_COUNT))?;
        let bytes = read_memory(guest.get_addresses(0..PAGE_COUNT));
        let mut client = MockClient::connect(&socket_path)?;
        let segment = client.publish_bytes(&bytes)?.segments[0];
        // The service closes its duplicate for the delivery after it has sent that.
        wait_until(TIMEOUT, "one descriptor", || Ok(list_segments(std::process::id())?.len() == 1))?;
        replace_segment(|bytes| bytes[0] ^= 1)?;
        client.peer.send_message(&coldpool_protocol::ClientMessage::SuspectSegment { segment })?;
        wait_until(TIMEOUT / 2, "another segment", || Ok(client.publish_bytes(&bytes)?.segments != [segment]))
    });
}

#[test]
fn segment_that_cannot_be_read_stops_the_vm() {
    let outcome = observe_isolated(|| {
        let vm = LocalVm::start_evicted(PAGE_COUNT)?;
        replace_segment(|bytes| bytes.truncate(HEADER_SIZE))?;
        read_all_pages(&vm)
    });
    assert_first_page_is_reported(&outcome, libc::SIGBUS, "cannot read");
}

/// Incompressible pages give two segments the same layout, and each block a valid checksum.
#[test]
fn valid_segment_with_other_content_fails_the_clients_own_checksum() {
    let outcome = observe_isolated(|| {
        let (_service, vm) = LocalVm::start(PAGE_COUNT)?;
        let evict_random_pages = || {
            vm.get_all_pages().try_for_each(|index| {
                vm.guest.write_page(index, coldpool_sim::PageClass::Random).map(drop)
            })?;
            vm.evict_all()
        };
        evict_random_pages()?;
        let stale_bytes = fs::read(format!("/proc/self/fd/{}", list_segments(std::process::id())?[0].0))?;
        evict_random_pages()?;
        // A readahead worker can keep the first segment open for a moment.
        wait_until(TIMEOUT, "one segment", || Ok(list_segments(std::process::id())?.len() == 1))?;
        replace_segment(|bytes| *bytes = stale_bytes)?;
        read_all_pages(&vm)
    });
    assert_first_page_is_reported(&outcome, libc::SIGBUS, "client's checksum");
}

#[test]
fn terminating_failure_action_kills_the_process() {
    let outcome = observe_isolated(|| {
        let service = start_service()?;
        let options = ClientOptions {
            failure_action: FailureAction::TerminateProcess,
            ..create_options(&service.get_socket_path(DOMAIN))
        };
        let vm = LocalVm::attach(options, create_filled_guest(&create_vm_spec(1, PAGE_COUNT))?)?;
        vm.evict_all()?;
        drop(service);
        corrupt_first_block()?;
        read_all_pages(&vm)
    });
    assert_first_page_is_reported(&outcome, libc::SIGKILL, "checksum");
}

#[test]
fn corrupt_block_that_a_segment_release_finds_stops_the_vm_only_at_its_access() {
    let outcome = observe_isolated(|| {
        let mut service = start_service()?;
        service.spec.domains.clear();
        service.restart()?;
        let options = ClientOptions {
            failure_action: FailureAction::TerminateProcess,
            ..create_options(&service.get_socket_path("default"))
        };
        let page_count = 256 * PAGE_COUNT;
        let vm = LocalVm::attach(options, create_filled_guest(&create_vm_spec(1, page_count))?)?;
        let write_page = |index| vm.guest.write_page(index, coldpool_sim::PageClass::Random).map(drop);
        vm.get_all_pages().try_for_each(write_page)?;
        vm.evict_pages(0..PAGE_COUNT)?;
        corrupt_first_block()?;
        vm.evict_pages(PAGE_COUNT..page_count)?;
        drop(service);
        // Every segment gets some garbage, and the first one the most.
        vm.guest.discard_pages(1..PAGE_COUNT)?;
        (PAGE_COUNT..page_count).step_by(8).try_for_each(write_page)?;
        wait_until(TIMEOUT, "a lost page", || Ok(vm.client.get_statistics().poisoned_page_count > 0))?;
        vm.verify_pages(1..page_count)?;
        read_all_pages(&vm)
    });
    assert_first_page_is_reported(&outcome, libc::SIGKILL, "checksum");
}

#[test]
fn service_is_notified_of_an_unrestorable_page_before_it_stops_the_vm() -> Result<()> {
    run_if_child(|argument| {
        let (signal, socket_path) = argument.split_once(' ').unwrap();
        let mut options = create_options(Path::new(socket_path));
        if signal.parse() == Ok(libc::SIGKILL) {
            options.failure_action = FailureAction::TerminateProcess;
        }
        let vm = LocalVm::attach(options, create_filled_guest(&create_vm_spec(1, PAGE_COUNT))?)?;
        vm.evict_all()?;
        corrupt_first_block()?;
        read_all_pages(&vm)
    });
    for signal in [libc::SIGBUS, libc::SIGKILL] {
        let mut service = start_service()?;
        let outcome = spawn_child(&format!("{signal} {}", service.get_socket_path(DOMAIN).display()));
        assert_first_page_is_reported(&outcome, signal, "checksum");
        let status = service.wait_for_status(TIMEOUT, |status| status.usage.client_count == 0)?;
        assert_eq!(status.usage.statistics.poisoned_page_count, 1, "signal {signal}");
    }
    Ok(())
}

#[test]
fn other_pages_return_while_the_line_about_a_lost_page_waits_for_a_frozen_log() -> Result<()> {
    run_with_disk(|disk| {
        let vm = LocalVm::start_evicted(PAGE_COUNT)?;
        corrupt_first_block()?;
        let (log_path, original_log) = (disk.get_path().join("log"), rustix::io::dup(std::io::stderr())?);
        rustix::stdio::dup2_stderr(fs::File::create(&log_path)?)?;
        disk.freeze()?;
        std::thread::scope(|scope| {
            let restore = scope.spawn(|| vm.client.restore_range(vm.guest.get_addresses(0..1)));
            let result = wait_until(TIMEOUT, "the write of the line", has_blocked_log_write).and_then(|()| {
                let reads = scope.spawn(|| vm.verify_pages(16..PAGE_COUNT).unwrap());
                wait_until(TIMEOUT, "the guest's reads", || Ok(reads.is_finished()))
            });
            rustix::stdio::dup2_stderr(original_log)?;
            disk.thaw()?;
            assert_eq!(restore.join().unwrap().unwrap_err().get_errno(), libc::EIO);
            result
        })?;
        assert!(fs::read_to_string(&log_path)?.contains("cannot restore the page"));
        assert_eq!(vm.write_first_page_to_pipe().unwrap_err().raw_os_error(), Some(libc::EFAULT));
        Ok(vm.client.discard_region(vm.get_region())?)
    })
}

#[test]
fn unrestorable_page_fails_system_calls_and_unregistration_until_it_is_discarded() {
    run_isolated(|| {
        let vm = LocalVm::start_evicted(PAGE_COUNT)?;
        corrupt_first_block()?;
        assert_eq!(vm.write_first_page_to_pipe().unwrap_err().raw_os_error(), Some(libc::EFAULT));
        assert_eq!(vm.client.unregister_region(vm.get_region()).unwrap_err().get_errno(), libc::EIO);
        assert_eq!(vm.client.get_regions(), [vm.get_region()]);
        vm.guest.discard_pages(0..8)?;
        vm.verify_all()?;
        Ok(vm.client.unregister_region(vm.get_region())?)
    });
}

#[test]
fn segment_with_a_damaged_block_that_is_copied_whole_does_not_keep_the_garbage_of_others() {
    run_isolated(|| {
        const VM_PAGE_COUNT: usize = 1024;
        let directory = tempfile::tempdir_in("/dev/shm")?;
        let (service, socket_path) = start_local_service(directory.path(), Vec::new())?;
        let mut vm = VmHandle::spawn(&create_launcher(), &create_vm_spec(1, VM_PAGE_COUNT))?;
        vm.attach(socket_path)?;
        vm.execute::<()>(&Command::Rewrite { pages: vm.get_all_pages(), class: PageClass::Random })?;
        for start in vm.get_all_pages().step_by(256) {
            vm.execute::<usize>(&Command::Evict { pages: start..start + 256, timeout: TIMEOUT })?;
            if start == 0 {
                corrupt_first_block()?;
            }
        }
        // The first blocks of each stay whole.
        let discard_pages = |start| vm.execute::<()>(&Command::Discard { pages: start + 32..start + 256 });
        (0..VM_PAGE_COUNT).step_by(256).try_for_each(discard_pages)?;
        wait_for_local_status(&service, |status| status.usage.object_bytes < 2 * MIB)?;
        vm.verify_all().map(drop)
    });
}

#[test]
fn segments_are_not_marked_corrupt_while_their_retired_base_is_being_verified() {
    run_isolated(|| {
        const HASH_READ_BYTES: u32 = 64 << 10;
        let directory = tempfile::tempdir()?;
        let base_path = directory.path().join("base");
        coldpool_sim::build_base(&create_launcher(), 0, 0..PAGE_COUNT, &base_path)?;
        let text = format!("budget = '1G'\nbases = [{base_path:?}]");
        let mut service = ServiceProcess::start(&create_launcher(), ServiceSpec::from_config(&text))?;
        service.wait_for_bases()?;
        let mut vm = VmHandle::spawn(&create_launcher(), &create_vm_spec(1, PAGE_COUNT))?;
        vm.attach(service.get_socket_path("default"))?;
        vm.execute::<()>(&Command::Rewrite { pages: vm.get_all_pages(), class: PageClass::Shared })?;
        vm.evict_all(TIMEOUT)?;
        service.kill();

        let gate = ReadGate::with_argument(libc::SYS_pread64, 2, HASH_READ_BYTES)?;
        let domain = DomainConfig { isolate_vms: true, ..DomainConfig::new("default".parse()?) };
        let config = Config::new(service.get_runtime_directory(), 1024 * MIB, vec![domain]);
        let next_service = spawn_service_thread(config)?;
        wait_for_local_status(&next_service, |status| status.compaction.finished_round_count > 0)?;
        let hashed_bytes = base_path.metadata()?.len() - size_of::<coldpool_segment::BaseHeader>() as u64;
        for _ in 0..hashed_bytes / u64::from(HASH_READ_BYTES) {
            gate.release_read(gate.wait_for_read()?)?;
        }
        wait_for_local_status(&next_service, |status| status.base_bytes == 0)?;
        vm.verify_all().map(drop)
    });
}
