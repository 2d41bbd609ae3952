//! A client that stalls, floods or lies must not stop or damage any other VM.

use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process;
use std::sync::{Arc, Barrier};

use coldpool_linux::memfd::create_memfd;
use coldpool_linux::socket::MAX_PACKET_DESCRIPTORS;
use coldpool_operator::OperatorRequest;
use coldpool_protocol::paths::get_domain_socket_path;
use coldpool_protocol::*;
use coldpool_segment::{DomainId, EncodingSet, SegmentId};
use coldpool_service::{Config, DomainConfig};
use coldpool_sim::{Command, PageClass, ServiceProcess, VmHandle, wait_until};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{FlockOperation, SealFlags};
use rustix::io::ioctl_fionread;
use rustix::net::{self, AddressFamily, SocketAddrUnix, SocketFlags, SocketType};

use crate::support::*;

/// Restarts a service without privileges, under which the kernel limits its descriptors in flight.
pub fn start_unprivileged_service(uid: u32, descriptor_limit: usize) -> Result<ServiceProcess> {
    let mut service = start_service()?;
    service.kill();
    let status = process::Command::new("chown")
        .args(["-R", &uid.to_string()])
        .arg(service.get_runtime_directory())
        .status()?;
    assert!(status.success());
    let wrapper =
        format!("prlimit --nofile={descriptor_limit} setpriv --reuid={uid} --regid={uid} --clear-groups");
    service.launcher.wrapper = wrapper.split(' ').map(Into::into).collect();
    service.restart()?;
    Ok(service)
}

/// Sends without waiting or reading. The service may close the connection at any time.
fn send_without_reading(client: &MockClient, message: &ClientMessage, descriptors: &[OwnedFd]) -> bool {
    client.peer.get_socket().send_packet(&encode_message(message), descriptors).is_ok()
}

/// Publishes one page and leaves the answers unread. Returns false once the service has closed its end.
fn publish_without_reading(host: &Host, client: &MockClient, seed: usize) -> Result<bool> {
    let socket = client.peer.get_socket();
    let send_and_await_answer = |message, descriptors: &[OwnedFd]| -> Result<bool> {
        let unread_bytes = ioctl_fionread(socket)?;
        let is_closed =
            || poll(&mut [PollFd::new(socket, PollFlags::RDHUP)], Some(&Default::default())) == Ok(1);
        send_without_reading(client, message, descriptors);
        wait_until(TIMEOUT, "an answer", || Ok(is_closed() || ioctl_fionread(socket)? > unread_bytes))?;
        // The status comes after every packet of that answer.
        host.service.get_status()?;
        Ok(!is_closed())
    };
    let bytes = generate_bytes(seed, PAGE_SIZE);
    Ok(send_and_await_answer(&ClientMessage::RequestCredit { page_count: 1 }, &[])?
        && send_and_await_answer(&create_publish(&bytes, 0), &[create_sealed_file(&bytes)?])?)
}

#[test]
fn clients_that_stall_at_each_step_of_publication_block_nobody() -> Result<()> {
    let mut host = Host::start()?;
    let _idle_peer = connect_peer(&host.socket_path)?;
    let mut clients = Vec::new();
    // Together they would hold several times the working reserve.
    for index in 0..12 {
        let mut client = MockClient::connect(&host.socket_path)?;
        if index % 3 == 0 {
            client.peer.send_message(&ClientMessage::RequestCredit { page_count: MAX_BATCH_PAGES })?;
        } else {
            let page_count = client.request_credit(MAX_BATCH_PAGES)?;
            if index % 3 == 1 {
                client
                    .send_request(create_sealed_file(&generate_bytes(index, page_count * PAGE_SIZE))?, 0)?;
            }
        }
        clients.push(client);
    }
    host.check_bystanders()?;
    drop(clients);
    host.check_recovery()
}

#[test]
fn client_that_never_reads_cannot_use_up_the_descriptors_in_flight() -> Result<()> {
    let mut host = Host::with_service(start_unprivileged_service(61_003, 128)?)?;
    let client = MockClient::connect(&host.socket_path)?;
    let mut publication_count = 0;
    while publish_without_reading(&host, &client, publication_count)? {
        publication_count += 1;
    }
    assert!(publication_count > 1);
    host.check_bystanders()?;
    drop(client);
    host.check_recovery()
}

/// The kernel counts an unread descriptor against the service even after the service closes its end.
#[test]
fn client_that_leaves_many_connections_unread_cannot_stop_another_domain() -> Result<()> {
    let mut host = Host::with_service(start_unprivileged_service(61_004, 256)?)?;
    let mut peers = Vec::new();
    for _ in 0..400 {
        let peer = connect_peer(&host.socket_path)?;
        for packet in [&encode_message(&create_hello(EncodingSet::SUPPORTED, None))[..], b"malformed"] {
            let _ = peer.get_socket().send_packet(packet, &[]);
            std::thread::sleep(std::time::Duration::from_micros(500));
        }
        peers.push(peer);
    }
    host.check_domain(OTHER_DOMAIN)?;
    drop(peers);
    host.check_recovery()
}

#[test]
fn client_that_holds_many_connections_cannot_stop_another_domain() -> Result<()> {
    let mut host = Host::with_service(start_unprivileged_service(61_005, 256)?)?;
    let peers = (0..400).map(|_| connect_peer(&host.socket_path)).collect::<Result<Vec<_>>>()?;
    host.check_domain(OTHER_DOMAIN)?;
    drop(peers);
    host.check_recovery()
}

#[test]
fn flood_of_messages_and_descriptors_blocks_nobody_and_leaks_nothing() -> Result<()> {
    let mut host = Host::with_service(start_unprivileged_service(61_006, 256)?)?;
    let descriptors =
        (0..MAX_PACKET_DESCRIPTORS).map(|_| create_sealed_file(&[1])).collect::<Result<Vec<_>>>()?;
    let socket_path = host.socket_path.clone();
    let flood = || {
        for message in [ClientMessage::Report(Box::default()), ClientMessage::Segments] {
            let client = MockClient::connect(&socket_path)?;
            (0..1000).for_each(|_| _ = send_without_reading(&client, &message, &descriptors));
        }
        let client = MockClient::connect(&socket_path)?;
        for _ in 0..1000 {
            send_without_reading(&client, &ClientMessage::Report(Box::default()), &[]);
            send_without_reading(&client, &ClientMessage::Admit { needs: create_needs(MIB) }, &[]);
            send_without_reading(&client, &ClientMessage::SuspectSegment { segment: SegmentId(1) }, &[]);
        }
        Ok(())
    };
    run_with_background_loops(&[&flood], || (0..3).try_for_each(|_| host.check_bystanders()))?;
    let service_bytes =
        read_proc_size(&format!("/proc/{}/status", host.service.get_pid().unwrap()), "RssAnon")?;
    assert!(service_bytes < 64 * MIB, "the service uses {service_bytes} bytes");
    host.check_recovery()
}

#[test]
fn client_that_rewrites_its_request_during_the_encoding_misleads_no_other_vm() -> Result<()> {
    let mut host = Host::start()?;
    let guest = create_filled_guest(&create_vm_spec(2, BYSTANDER_PAGE_COUNT))?;
    let contents = [read_memory(guest.get_addresses(0..BYSTANDER_PAGE_COUNT)), generate_bytes(1, MIB)];
    let request = create_memfd("request")?;
    request.set_len(MIB as u64)?;
    rustix::fs::fcntl_add_seals(&request, SealFlags::SHRINK | SealFlags::GROW)?;
    let rewrite = || contents.iter().try_for_each(|bytes| Ok(request.write_all_at(bytes, 0)?));
    let socket_path = host.socket_path.clone();
    // The fingerprints are those of the pages that the other VMs publish at the same time.
    let publish = || {
        let mut client = MockClient::connect(&socket_path)?;
        client.request_credit(BYSTANDER_PAGE_COUNT)?;
        client
            .peer
            .send_with_descriptors(&create_publish(&contents[0], 0), vec![request.try_clone()?.into()])?;
        client.receive_delivery().map(drop)
    };
    run_with_background_loops(&[&rewrite, &publish], || {
        (0..10).try_for_each(|_| {
            spawn_evicted_vm(&socket_path, 2, BYSTANDER_PAGE_COUNT)?.verify_all().map(drop)
        })?;
        host.check_bystanders()
    })?;
    host.check_recovery()
}

#[test]
fn extreme_values_neither_crash_the_service_nor_free_the_budget() -> Result<()> {
    let mut host = Host::start()?;
    let _address_space = map_address_space()?;
    for value in [usize::MAX, usize::MAX / 2, 0] {
        let segment = SegmentId(list_segments(host.bystanders[0].get_pid())?[0].1);
        let needs =
            MemoryNeeds { minimum_bytes: 0, used_bytes: value, demand_bytes: value, is_under_pressure: true };
        let statistics = ClientStatistics {
            region_bytes: value,
            resident_bytes: value,
            evicted_bytes: value,
            ..Default::default()
        };
        let report = Report {
            needs,
            returned_bytes: value,
            answers_reclaim: true,
            dropped_references: vec![(segment, value); 3],
            finished_command_count: value as u64,
            statistics,
            ..Report::default()
        };
        let messages = [
            ClientMessage::Report(Box::new(Report { returned_bytes: 0, ..report.clone() })),
            ClientMessage::Report(Box::new(report)),
            ClientMessage::Admit { needs: create_needs(value) },
            ClientMessage::RequestCredit { page_count: value },
            ClientMessage::Release { segments: vec![segment; 3] },
            ClientMessage::SuspectSegment { segment },
            ClientMessage::LivePages { round: RoundId(value as u64), segment, bitmap: vec![0xff; 40_000] },
            ClientMessage::RelocationFinished { round: RoundId(value as u64) },
            ClientMessage::ReturnCredit,
        ];
        let mut clients = Vec::new();
        for message in messages {
            let mut client = MockClient::connect(&host.socket_path)?;
            client.peer.send_message(&message)?;
            clients.push(client);
        }
        let mut reserving_client = MockClient::connect(&host.socket_path)?;
        reserving_client.request_credit(1)?;
        reserving_client.send_request(create_sealed_file(&generate_bytes(1, PAGE_SIZE))?, value)?;
        let _ = reserving_client.receive_delivery();
        host.check_bystanders()?;
    }
    host.check_recovery()
}

fn admit_client(socket_path: &Path, needs: MemoryNeeds) -> Result<MockClient> {
    let mut client = MockClient::connect(socket_path)?;
    client.request_admission(needs)?;
    Ok(client)
}

#[test]
fn client_that_answers_each_reclaim_with_one_byte_cannot_block_an_admission() -> Result<()> {
    let (mut service, _spill_directory) = start_spilling_service(128 * MIB)?;
    let socket_path = service.get_socket_path(DOMAIN);
    let needs = MemoryNeeds { demand_bytes: 128 * MIB, ..create_needs(MIB) };
    let spawn_holder = |max_returned_bytes: usize| {
        let MockClient { mut peer, .. } = admit_client(&socket_path, needs)?;
        peer.send_message(&ClientMessage::Report(Box::new(Report { needs, ..Report::default() })))?;
        let mut answer_reclaim = move || {
            let returned_bytes = peer.receive_until(|message, _| match message {
                ServiceMessage::Reclaim { bytes, .. } => Some(bytes.min(max_returned_bytes)),
                _ => None,
            })?;
            let report = Report { needs, returned_bytes, answers_reclaim: true, ..Report::default() };
            peer.send_message(&ClientMessage::Report(Box::new(report)))
        };
        std::thread::spawn(move || while answer_reclaim().is_ok() {});
        anyhow::Ok(())
    };
    spawn_holder(usize::MAX)?;
    spawn_holder(1)?;
    service.wait_for_status(TIMEOUT, |status| {
        get_domain_status(status, DOMAIN).vms.iter().all(|vm| vm.usage.allowance_bytes > 32 * MIB)
    })?;
    // Fits only if the first holder also gives up what the second was asked for.
    admit_client(&socket_path, create_needs(48 * MIB)).map(drop)
}

#[test]
fn paused_vm_that_could_use_the_whole_budget_leaves_capacity_for_a_new_one() -> Result<()> {
    let (mut service, _spill_directory) = start_spilling_service(128 * MIB)?;
    let mut paused_vm = VmHandle::spawn(&create_launcher(), &create_vm_spec(1, 256 * MIB / PAGE_SIZE))?;
    paused_vm.attach(service.get_socket_path(DOMAIN))?;
    service.wait_for_status(TIMEOUT, |status| status.usage.allowance_bytes > 64 * MIB)?;
    paused_vm.pause()?;
    spawn_evicted_vm(&service.get_socket_path(OTHER_DOMAIN), 2, BYSTANDER_PAGE_COUNT)?.verify_all().map(drop)
}

#[test]
fn invented_minimum_cannot_make_another_vm_spill() -> Result<()> {
    let (service, _spill_directory) = start_spilling_service(128 * MIB)?;
    let mut vm = spawn_evicted_vm(&service.get_socket_path(OTHER_DOMAIN), 1, 48 * MIB / PAGE_SIZE)?;
    vm.execute::<()>(&Command::Rewrite { pages: vm.get_all_pages(), class: PageClass::Private })?;
    // An eviction ends with a report.
    vm.execute::<usize>(&Command::Evict { pages: 0..1, timeout: TIMEOUT })?;
    let _address_space = map_address_space()?;
    let error = admit_client(&service.get_socket_path(DOMAIN), create_needs(90 * MIB)).err().unwrap();
    assert_eq!(error.downcast::<Refusal>()?.reason, RefusalReason::Budget);
    assert_eq!(vm.execute::<ClientStatistics>(&Command::GetStatistics)?.spilled_bytes, 0);
    Ok(())
}

/// Connects clients that claim all the memory they can without an admission.
fn claim_memory(socket_path: &Path) -> Result<Vec<MockClient>> {
    let _address_space = map_address_space()?;
    let mut client = MockClient::connect(socket_path)?;
    let report = Report { unpooled_bytes: usize::MAX, ..Report::default() };
    client.peer.send_message(&ClientMessage::Report(Box::new(report)))?;
    let claim_state = |(index, domain_id): (u64, DomainId)| {
        let segments =
            [usize::MAX, 1 << 40].map(|size| HeldSegment { id: SegmentId(index + size as u64 % 2), size });
        let client_id = ClientId(index.into());
        let state =
            PreviousState { client_id, domain_id, allowance_bytes: usize::MAX, segments: segments.into() };
        MockClient::connect_with(socket_path, &create_hello(EncodingSet::SUPPORTED, Some(state)))
    };
    let domain_ids = [client.domain_id].into_iter().chain((1..8).map(DomainId));
    (0..).step_by(2).zip(domain_ids).map(claim_state).chain([Ok(client)]).collect()
}

#[test]
fn invented_memory_use_is_charged_only_as_far_as_it_is_resident() {
    run_isolated(|| {
        let mut host = Host::start()?;
        let clients = claim_memory(&host.socket_path)?;
        host.check_bystanders()?;
        let initial_bytes = host.service.get_status()?.committed_bytes;
        assert!(initial_bytes < 128 * MIB, "{initial_bytes} bytes are committed");
        let _resident_memory = std::hint::black_box(vec![1_u8; 256 * MIB]);
        host.service.wait_for_status(TIMEOUT, |status| status.committed_bytes > 256 * MIB)?;
        drop(clients);
        host.check_recovery()
    });
}

#[test]
fn invented_memory_use_is_confined_to_the_quota() {
    run_isolated(|| {
        let directory = tempfile::tempdir_in("/dev/shm")?;
        let domains = vec![
            DomainConfig { quota_bytes: Some(256 * MIB), ..DomainConfig::new(DOMAIN.parse()?) },
            DomainConfig::new(OTHER_DOMAIN.parse()?),
        ];
        let [socket_path, other_socket_path] =
            [0, 1].map(|index| get_domain_socket_path(directory.path(), &domains[index].name));
        // The threads make this process pass for eight clients of an earlier service.
        let barrier = Arc::new(Barrier::new(9));
        for barrier in std::iter::repeat_n(barrier.clone(), 8) {
            let builder = std::thread::Builder::new().name(MARKER_THREAD_PREFIX.into());
            builder.spawn(move || (barrier.wait(), barrier.wait()))?;
        }
        barrier.wait();
        spawn_service_thread(Config::new(directory.path(), 1024 * MIB, domains))?;
        let _clients = claim_memory(&socket_path)?;
        spawn_evicted_vm(&other_socket_path, BYSTANDER_SEED, BYSTANDER_PAGE_COUNT)?.verify_all().map(drop)
    });
}

/// As after the loss of the ledger, for a client that knows the socket under another path.
#[test]
fn client_that_ran_before_the_service_keeps_its_allowance_once() {
    run_isolated(|| {
        let (_other_service, _vm) = LocalVm::start(1)?;
        let (service, _address_space) = (start_service()?, map_address_space()?);
        let socket_path = service.get_socket_path(DOMAIN);
        let domain_id = MockClient::connect(&socket_path)?.domain_id;
        let claim_allowance = |id| {
            let state = PreviousState {
                client_id: ClientId(id),
                domain_id,
                allowance_bytes: 400 * MIB,
                segments: Vec::new(),
            };
            MockClient::connect_with(&socket_path, &create_hello(EncodingSet::SUPPORTED, Some(state)))
        };
        let _clients = [claim_allowance(1)?, claim_allowance(2)?];
        assert_eq!(service.get_status()?.usage.allowance_bytes, 400 * MIB);
        Ok(())
    });
}

#[test]
fn repeated_bad_connections_write_a_bounded_log() {
    run_isolated(|| {
        let mut service = start_service()?;
        for _ in 0..1024 {
            let client = MockClient::connect(&service.get_socket_path(DOMAIN))?;
            client.peer.get_socket().send_packet(b"malformed", &[])?;
            receive_refusal(&client.peer)?;
        }
        let _client = MockClient::connect(&service.get_socket_path(OTHER_DOMAIN))?;
        service.wait_for_status(TIMEOUT, |status| status.usage.refused_request_count == 1024)?;
        wait_until(TIMEOUT, "the last line", || Ok(service.read_log().matches(OTHER_DOMAIN).count() == 2))?;
        let log = service.read_log();
        let count_lines =
            |texts: &[&str]| log.lines().filter(|line| texts.iter().all(|text| line.contains(text))).count();
        assert_eq!(count_lines(&["protocol version"]), 11, "{log}");
        assert!(
            (1..=1000).contains(&count_lines(&["a VM", DOMAIN])) && count_lines(&["omitting"]) > 0,
            "{log}"
        );
        assert_eq!(count_lines(&["a VM connected", OTHER_DOMAIN]), 1, "{log}");
        Ok(())
    });
}

#[test]
fn client_that_abandons_its_requests_cannot_fill_the_queue_of_the_workers() -> Result<()> {
    let mut service = start_service()?;
    // A larger budget permits larger requests.
    service.spec.budget_bytes = 2560 * MIB;
    service.spec.extra_arguments.push("--encoder-threads=1".into());
    service.restart()?;
    let socket_path = service.get_socket_path(DOMAIN);
    let page_count = MockClient::connect(&socket_path)?.request_credit(MAX_BATCH_PAGES)?;
    let request = create_sealed_file(&generate_bytes(1, page_count * PAGE_SIZE))?;
    for _ in 0..100 {
        let mut client = MockClient::connect(&socket_path)?;
        assert_eq!(client.request_credit(page_count)?, page_count);
        client.send_request(request.try_clone()?, 0)?;
    }
    let descriptors = list_descriptors(service.get_pid().unwrap())?;
    let request_count = descriptors.iter().filter(|(_, target)| target.contains("memfd:test")).count();
    assert!(request_count <= 2, "the service holds {request_count} requests");
    Ok(())
}

#[test]
fn client_that_never_releases_segments_cannot_stop_another_domain() -> Result<()> {
    let mut host = Host::with_service(start_unprivileged_service(61_007, 256)?)?;
    let mut client = MockClient::connect(&host.socket_path)?;
    let error = (0..).find_map(|seed| client.publish_bytes(&generate_bytes(seed, PAGE_SIZE)).err()).unwrap();
    assert_eq!(error.downcast::<Refusal>()?.reason, RefusalReason::Descriptors);
    host.check_domain(OTHER_DOMAIN)?;
    drop(client);
    host.check_recovery()
}

/// Returns a socket that a process of its own has connected.
fn connect_from_child(socket_path: &Path) -> Result<OwnedFd> {
    let socket = net::socket_with(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
    let (child_socket, address) = (socket.try_clone()?, SocketAddrUnix::new(socket_path)?);
    let mut command = process::Command::new("true");
    // SAFETY: `connect` is async-signal-safe.
    unsafe { command.pre_exec(move || Ok(net::connect(&child_socket, &address)?)) };
    assert!(command.status()?.success());
    Ok(socket)
}

#[test]
fn many_processes_of_one_domain_cannot_take_every_connection() {
    run_isolated(|| {
        let mut host = Host::with_service(start_unprivileged_service(61_008, 256)?)?;
        let sockets = (0..200).map(|_| connect_from_child(&host.socket_path)).collect::<Result<Vec<_>>>()?;
        host.service.wait_for_status(TIMEOUT, |status| status.usage.refused_request_count > 0)?;
        host.check_domain(OTHER_DOMAIN)?;
        drop(sockets);
        host.check_recovery()
    });
}

#[test]
fn holder_that_locks_and_lies_about_a_shared_segment_cannot_take_it_from_others() -> Result<()> {
    let mut host = Host::start()?;
    let guest = create_filled_guest(&create_vm_spec(BYSTANDER_SEED, BYSTANDER_PAGE_COUNT))?;
    let mut client = MockClient::connect(&host.socket_path)?;
    let delivery = client.publish_bytes(&read_memory(guest.get_addresses(0..64)))?;
    let (segment, file) = (delivery.segments[0], delivery.files[0].get_file());
    assert_eq!(segment.0, list_segments(host.bystanders[0].get_pid())?[0].1);
    let _ = rustix::fs::flock(file, FlockOperation::NonBlockingLockExclusive);
    let report = Report { dropped_references: vec![(segment, usize::MAX)], ..Report::default() };
    client.peer.send_message(&ClientMessage::Report(Box::new(report)))?;
    client.peer.send_message(&ClientMessage::SuspectSegment { segment })?;

    host.service.send_request(&OperatorRequest::Compact)?;
    let round = client.peer.receive_until(|message, _| match message {
        ServiceMessage::LivenessQuery { round, .. } => Some(round),
        _ => None,
    })?;
    client.peer.send_message(&ClientMessage::LivePages { round, segment, bitmap: vec![0xff; 20_000] })?;
    // The client never finishes its relocation.
    host.check_bystanders()?;
    drop((client, delivery));
    host.check_recovery()
}

/// A restarted service rebuilds its index from what clients hand it.
#[test]
fn forged_segment_in_the_index_costs_a_retry_and_no_wrong_byte() -> Result<()> {
    let mut service = start_service()?;
    let socket_path = service.get_socket_path(DOMAIN);
    let first_connection = MockClient::connect(&socket_path)?;
    let guest = create_filled_guest(&create_vm_spec(1, 64))?;
    let real_bytes = read_memory(guest.get_addresses(0..64));
    let mut draft = SegmentDraft::with_domain(
        generate_bytes(1, real_bytes.len()).as_chunks().0,
        first_connection.domain_id,
    )?;
    let fingerprints: Vec<_> =
        real_bytes.as_chunks().0.iter().map(coldpool_segment::Fingerprint::compute).collect();
    let fingerprint_bytes = zerocopy::IntoBytes::as_bytes(&fingerprints[..]);
    draft.bytes.splice(draft.bytes.len() - fingerprint_bytes.len().., fingerprint_bytes.iter().copied());
    let segments = vec![HeldSegment { id: draft.id, size: draft.bytes.len() }];
    let state = PreviousState {
        client_id: first_connection.client_id,
        domain_id: first_connection.domain_id,
        allowance_bytes: 0,
        segments,
    };

    service.restart()?;
    let mut forger =
        MockClient::connect_with(&socket_path, &create_hello(EncodingSet::SUPPORTED, Some(state)))?;
    forger
        .peer
        .receive_until(|message, _| matches!(message, ServiceMessage::FetchSegments { .. }).then_some(()))?;
    let descriptors = vec![create_memfd("unsealed")?.into(), draft.write_file()?];
    forger.peer.send_with_descriptors(&ClientMessage::Segments, descriptors)?;
    service.wait_for_status(TIMEOUT, |status| !status.is_recovering)?;

    let mut vm = spawn_evicted_vm(&socket_path, 1, 64)?;
    let statistics: ClientStatistics = vm.execute(&Command::GetStatistics)?;
    assert_eq!(statistics.rejected_delivery_count, 1, "the forged segment was never offered");
    vm.verify_all().map(drop)
}

#[test]
fn client_that_rewrites_its_request_under_false_fingerprints_leaves_the_index_true() -> Result<()> {
    let service = start_service()?;
    let socket_path = service.get_socket_path(DOMAIN);
    let real_bytes = read_memory(create_filled_guest(&create_vm_spec(1, 64))?.get_addresses(0..64));
    let mut request = coldpool_linux::shared_buffer::SharedBuffer::new("request", real_bytes.len())?;
    let mut client = MockClient::connect(&socket_path)?;
    assert_eq!(client.request_credit(64)?, 64);
    client
        .peer
        .send_with_descriptors(&create_publish(&real_bytes, 0), vec![request.duplicate_descriptor()?])?;
    let delivery = std::thread::scope(|scope| {
        let receiver = scope.spawn(|| client.receive_delivery());
        for seed in (2..).take_while(|_| !receiver.is_finished()) {
            request.copy_from_slice(&generate_bytes(seed, real_bytes.len()));
        }
        receiver.join().unwrap()
    })?;
    assert_eq!(delivery.files.len(), 1);

    let mut vm = spawn_evicted_vm(&socket_path, 1, 64)?;
    let statistics: ClientStatistics = vm.execute(&Command::GetStatistics)?;
    assert_eq!(statistics.rejected_delivery_count, 0, "the index has a false fingerprint");
    vm.verify_all().map(drop)
}
