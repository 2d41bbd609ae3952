//! A client sends descriptors whose `close` blocks: lingering sockets, and files of a FUSE server that it controls.

use std::fs::{self, File};
use std::io::Write;
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::os::fd::OwnedFd;
use std::os::unix::fs::PermissionsExt;
use std::sync::mpsc;
use std::thread;

use coldpool_protocol::{ClientMessage, ServiceMessage, encode_message};
use coldpool_segment::EncodingSet;
use coldpool_testbed::{ServiceProcess, ServiceSpec, expect_failure, wait_until};
use procfs::process::Process;
use rustix::io::ioctl_fionread;
use rustix::mount::MountPropagationFlags;
use rustix::process::{Pid, Signal, kill_process};
use rustix::thread::UnshareFlags;

use crate::domains::connect_as;
use crate::faulty_clients::start_unprivileged_service;
use crate::support::*;

const FAULTY_UID: u32 = 61_001;

/// Returns a socket whose last `close` blocks for as long as `listener` is open.
fn create_lingering_socket(listener: &TcpListener) -> Result<OwnedFd> {
    let mut stream = TcpStream::connect(listener.local_addr()?)?;
    stream.set_nonblocking(true)?;
    while stream.write(&[0; 1 << 16]).is_ok() {}
    rustix::net::sockopt::set_socket_linger(&stream, Some(TIMEOUT * 10))?;
    Ok(stream.into())
}

/// Sends `packets` on a new connection, and waits for its end. The last one carries `file_count` memfds and a
/// lingering socket, of which the service gets the last reference.
fn send_lingering_socket(
    host: &mut Host,
    listener: &TcpListener,
    packets: &[&[u8]],
    file_count: usize,
) -> Result<()> {
    let client = MockClient::connect(&host.socket_path)?;
    let mut descriptors = (0..file_count).map(|_| create_sealed_file(&[])).collect::<Result<Vec<_>>>()?;
    descriptors.push(create_lingering_socket(listener)?);
    host.service.get_process().pause_and_wait()?;
    let (last_packet, earlier_packets) = packets.split_last().unwrap();
    earlier_packets.iter().try_for_each(|packet| client.peer.get_socket().send_packet(packet, &[]))?;
    client.peer.get_socket().send_packet(last_packet, &descriptors)?;
    drop(descriptors);
    host.service.resume()?;
    while client.peer.receive_message()?.is_some() {}
    Ok(())
}

/// Isolated, because a concurrent `fork` could be the last to close a socket.
#[test]
fn lingering_sockets_stop_no_vm_of_any_domain() {
    run_isolated(|| {
        let (mut host, listener) = (Host::start()?, TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?);
        let [publish, segments] = [create_publish(&[0; PAGE_SIZE], 0), ClientMessage::Segments]
            .map(|message| encode_message(&message));
        let cases: [(&[&[u8]], usize); 7] = [
            (&[&publish], 0),
            (&[&segments], 0),
            (&[b""], 0),
            (&[b"malformed"], 0),
            (&[b"malformed", b"never read"], 0),
            (&[&segments], 200),
            (&[b"malformed"], 200),
        ];
        for (packets, file_count) in cases {
            send_lingering_socket(&mut host, &listener, packets, file_count)?;
            host.check_bystanders()?;
            report_progress();
        }
        host.check_recovery()
    });
}

/// The kernel closes the socket within `recvmsg`, on the event loop.
#[test]
fn lingering_socket_beyond_the_descriptor_limit_does_not_stop_the_service() {
    run_isolated(|| {
        let mut host = Host::with_service(start_unprivileged_service(61_009, 200)?)?;
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        send_lingering_socket(&mut host, &listener, &[b"malformed"], 200)?;
        host.check_recovery()
    });
}

/// A file system whose root is a regular file. It passes on the flushes of one process and its children
/// instead of answering them.
struct HeldFlushes {
    pid: u32,
    sender: mpsc::Sender<fuser::ReplyEmpty>,
}

impl fuser::Filesystem for HeldFlushes {
    fn flush(
        &self,
        request: &fuser::Request,
        _: fuser::INodeNo,
        _: fuser::FileHandle,
        _: fuser::LockOwner,
        reply: fuser::ReplyEmpty,
    ) {
        let status = Process::new(request.pid().cast_signed()).and_then(|process| process.status());
        match status.is_ok_and(|status| [status.tgid, status.ppid].contains(&self.pid.cast_signed())) {
            true => drop(self.sender.send(reply)),
            false => reply.ok(),
        }
    }
}

/// Runs `body` while the service waits in the `close` of a FUSE file from a client of [`FAULTY_UID`].
fn run_during_flush<T>(host: &mut Host, body: impl FnOnce(&mut Host) -> Result<T>) -> Result<T> {
    let (mount_point, (sender, receiver)) = (tempfile::NamedTempFile::new()?, mpsc::channel());
    let file_system = HeldFlushes { pid: host.service.get_process().get_pid(), sender };
    let mount = || {
        // SAFETY: the new namespace belongs to this thread and affects no descriptor.
        unsafe { rustix::thread::unshare_unsafe(UnshareFlags::NEWNS) }?;
        rustix::mount::mount_change("/", MountPropagationFlags::PRIVATE | MountPropagationFlags::REC)?;
        let session = fuser::spawn_mount(file_system, &mount_point, &fuser::Config::default())?;
        anyhow::Ok((session, File::open(&mount_point)?))
    };
    let (_session, file) = thread::scope(|scope| scope.spawn(mount).join().unwrap())?;
    let mut descriptors = (0..200).map(|_| create_sealed_file(&[])).collect::<Result<Vec<_>>>()?;
    // Whichever is closed first, the other is still open during its flush.
    descriptors.insert(0, file.try_clone()?.into());
    descriptors.push(file.into());
    let client = connect_as(&host.socket_path, FAULTY_UID, FAULTY_UID)?;
    client.peer.get_socket().send_packet(b"malformed", &{ descriptors })?;
    let reply = receiver.recv_timeout(TIMEOUT)?;
    let result = body(host);
    // That answers this flush and the later ones.
    drop((receiver, reply));
    result
}

fn start_host_with_faulty_user() -> Result<Host> {
    let domains = format!("[{{name = '{DOMAIN}', users = [{FAULTY_UID}]}}, {{name = '{OTHER_DOMAIN}'}}]");
    let spec = ServiceSpec::from_config(&format!("budget = '1G'\ndomain = {domains}"));
    let service = ServiceProcess::start(&create_launcher(), spec)?;
    fs::set_permissions(service.get_runtime_directory(), PermissionsExt::from_mode(0o755))?;
    Host::with_service(service)
}

#[test]
fn flush_that_blocks_stops_no_other_user_and_its_own_only_until_it_ends() -> Result<()> {
    let mut host = start_host_with_faulty_user()?;
    let mut client = connect_as(&host.socket_path, FAULTY_UID, FAULTY_UID)?;
    client
        .peer
        .receive_until(|message, _| matches!(message, ServiceMessage::SetEvictionMode(_)).then_some(()))?;
    run_during_flush(&mut host, |host| {
        client.peer.send_message(&create_hello(EncodingSet::SUPPORTED, None))?;
        host.check_bystanders()?;
        // The service takes no more descriptors from that user, and so no message.
        assert_eq!(ioctl_fionread(client.peer.get_socket())?, 0);
        Ok(())
    })?;
    receive_refusal(&client.peer)?;
    drop(client);
    host.check_recovery()
}

/// Sends `signal` to the service, waits for its exit, and returns the children that it had.
fn stop_service(host: &mut Host, signal: Signal, should_kill_children: bool) -> Result<Vec<Process>> {
    let pid = host.service.get_process().get_pid().cast_signed();
    let is_child = |process: &Process| process.stat().is_ok_and(|stat| stat.ppid == pid);
    let children: Vec<_> = procfs::process::all_processes()?.flatten().filter(is_child).collect();
    for child in children.iter().filter(|_| should_kill_children) {
        kill_process(Pid::from_raw(child.pid).unwrap(), Signal::KILL)?;
    }
    host.service.get_process().send_signal(signal)?;
    wait_until(TIMEOUT, "the exit", || Ok(host.service.get_process().poll_exit()?.is_some()))?;
    Ok(children)
}

#[test]
fn flush_that_blocks_keeps_neither_a_service_from_restarting_nor_its_segments_alive() -> Result<()> {
    for signal in [Signal::KILL, Signal::TERM] {
        run_during_flush(&mut start_host_with_faulty_user()?, |host| {
            let mut children = stop_service(host, signal, false)?;
            wait_until(TIMEOUT, "all children but the blocked one to exit", || {
                children.retain(|child| child.status().is_ok_and(|status| status.vmsize.is_some()));
                Ok(children.len() == 1)
            })?;
            let files = (children[0].maps()?, list_descriptors(children[0].pid.cast_unsigned())?);
            assert!(!format!("{files:?}").contains("coldpool-segment"), "{files:#?}");
            host.service.restart()?;
            host.service.wait_for_recovery(2, TIMEOUT)?;
            host.check_bystanders()
        })?;
    }
    Ok(())
}

#[test]
fn known_issue_flush_that_blocks_keeps_the_lock_of_a_service_that_is_killed_with_its_children() -> Result<()>
{
    let result = run_during_flush(&mut start_host_with_faulty_user()?, |host| {
        stop_service(host, Signal::KILL, true)?;
        Ok(host.service.restart())
    })?;
    expect_failure("already running", result)
}
