//! The exit helper in pid namespaces, under seccomp filters, after an `execve` and at its limit of clients.

use std::os::fd::{AsFd, OwnedFd};
use std::process::Stdio;
use std::{fs, io, thread};

use anyhow::{Result, ensure};
use coldpool_linux::socket::PacketSocket;
use coldpool_testbed::{Launcher, wait_until};
use procfs::process::Process;
use rustix::net::{AddressFamily, SocketFlags, SocketType, socketpair};
use rustix::process::{Pid, Signal, kill_process};

use crate::kernel_accesses::{has_descriptor_with, read_remote_word};
use crate::pool::{MIB, PROGRAM_PATH, Pool, TIMEOUT};
use crate::program::{Program, VM_NAME};

/// Returns a command that executes its remaining arguments under a filter that kills a process for `system_call`.
pub fn build_filter_wrapper(system_call: libc::c_long) -> Vec<std::ffi::OsString> {
    let script = format!(
        "import ctypes, os, struct, sys
instructions = [(0x20, 0, 0, 0), (0x15, 0, 1, {system_call}), (6, 0, 0, {}), (6, 0, 0, {})]
code = ctypes.create_string_buffer(b''.join(struct.pack('HBBI', *fields) for fields in instructions))
assert ctypes.CDLL(None).prctl({}, 2, struct.pack('HP', 4, ctypes.addressof(code)), 0, 0) == 0
os.execvp(sys.argv[1], sys.argv[1:])",
        libc::SECCOMP_RET_KILL_PROCESS,
        libc::SECCOMP_RET_ALLOW,
        libc::PR_SET_SECCOMP
    );
    ["python3", "-c", &script].map(Into::into).into()
}

/// Returns the program and its pid.
fn spawn_evicted_program(pool: &mut Pool, wrapper: &[&str]) -> Result<(Program, i32)> {
    let mut program = Program::spawn(pool, VM_NAME, wrapper)?;
    program.execute_all("map_arena; mergeable 0 16")?;
    let pid = pool.evict_vm(VM_NAME, 16 * MIB)?.pid.cast_signed();
    Ok((program, pid))
}

/// Makes the program execute `command` while another process reads one of its evicted pages.
fn check_remote_read(pool: &mut Pool, wrapper: &[&str], command: &str) -> Result<()> {
    let (mut program, pid) = spawn_evicted_program(pool, wrapper)?;
    program.execute_all("stall_fault_reads")?;
    let reader = thread::spawn(move || read_remote_word(pid));
    wait_until(TIMEOUT, "the read to fault", || has_descriptor_with(pid, "pending:\t1"))?;
    program.send_command(command)?;
    wait_until(TIMEOUT, "the end of the read", || Ok(reader.is_finished()))?;
    let word = reader.join().unwrap();
    ensure!(word.is_none(), "the read succeeded with {word:?}");
    Ok(())
}

#[test]
fn a_remote_read_fails_after_the_exit_of_a_vm_whose_supervisor_is_process_1() -> Result<()> {
    for wrapper in [&["unshare", "--pid", "--kill-child", "--mount-proc"][..], &["unshare", "--pid"]] {
        let mut pool = Pool::start(256 * MIB)?;
        pool.launcher.wrapper = wrapper.iter().map(Into::into).collect();
        let script = "\"$0\" && read line";
        check_remote_read(&mut pool, &["sh", "-c", script], "exit")?;
    }
    Ok(())
}

#[test]
fn a_remote_read_that_outlasts_an_execve_fails() -> Result<()> {
    check_remote_read(&mut Pool::start(256 * MIB)?, &[], "execute_cat")
}

#[test]
fn exit_helper_survives_a_filter_that_kills_for_process_mrelease() -> Result<()> {
    let mut pool = Pool::start(256 * MIB)?;
    pool.launcher.wrapper = build_filter_wrapper(libc::SYS_process_mrelease);
    check_remote_read(&mut pool, &[], "execute_cat")
}

#[test]
fn children_of_the_program_start_in_the_pid_namespace_that_preceded_run() -> Result<()> {
    let mut pool = Pool::start(256 * MIB)?;
    pool.launcher.wrapper = ["unshare", "--pid", "--kill-child"].map(Into::into).into();
    let (_program, pid) = spawn_evicted_program(&mut pool, &[])?;
    let namespace_path = format!("/proc/{pid}/ns/pid");
    let namespace = fs::read_link(&namespace_path)?;
    for (wrapper, script) in [
        (vec!["unshare".into(), "--pid".into()], "sh -c 'test $$ = 1' && test -e /proc/self/fd/101".into()),
        (
            vec!["nsenter".into(), "--no-fork".into(), format!("--pid={namespace_path}").into()],
            format!("test $(readlink /proc/self/ns/pid) = '{}' -a -e /proc/self/fd/101", namespace.display()),
        ),
    ] {
        pool.launcher.wrapper = wrapper;
        let arguments =
            pool.build_run_arguments("shell").into_iter().chain(["sh", "-c", &script].map(Into::into));
        let mut process = pool.launcher.spawn_process(arguments, Stdio::null())?;
        ensure!(process.wait_for_exit()?.success(), "{script}: {}", process.read_log());
    }
    Ok(())
}

#[test]
fn exit_helper_watches_its_clients_in_one_thread_and_refuses_those_beyond_its_limit() -> Result<()> {
    const MAX_CLIENT_COUNT: i64 = 512;
    let (socket, helper_socket) =
        socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
    let mut launcher = Launcher::new(PROGRAM_PATH);
    launcher.wrapper = ["prlimit", "--nofile=4096"].map(Into::into).into();
    let helper = launcher.spawn_process(["exit-helper"], helper_socket.into())?;
    let (socket, (open_reader, _open_writer)) = (PacketSocket::from(socket), io::pipe()?);
    // The helper waits for input on the second and the third descriptor, and closes all of a client that it refuses.
    let send_client = |first: OwnedFd| {
        let clone_reader = || open_reader.as_fd().try_clone_to_owned();
        socket.send_packet(&[0], &[first, clone_reader()?, clone_reader()?, clone_reader()?])?;
        wait_until(TIMEOUT, "the helper to receive a client", || Ok(!socket.has_unread_output()?))
    };
    for _ in 0..MAX_CLIENT_COUNT {
        send_client(open_reader.try_clone()?.into())?;
    }
    let (extra_reader, extra_writer) = io::pipe()?;
    send_client(extra_writer.into())?;
    rustix::io::ioctl_fionbio(&extra_reader, true)?;
    wait_until(
        TIMEOUT,
        "the refusal of a client",
        || Ok(rustix::io::read(&extra_reader, &mut [0]) == Ok(0)),
    )?;
    assert_eq!(Process::new(helper.get_pid().cast_signed())?.stat()?.num_threads, 1);
    Ok(())
}

#[test]
fn the_budget_counts_the_helper_of_a_vm_also_while_that_is_paused_after_a_restart() -> Result<()> {
    const MIN_HELPER_BYTES: usize = 700 << 10;
    let mut pool = Pool::start(256 * MIB)?;
    let charged_bytes = pool.service.get_status()?.service_bytes + MIN_HELPER_BYTES;
    let mut program = Program::spawn(&pool, VM_NAME, &[])?;
    program.execute_all("map_arena; mergeable 0 16")?;
    let pid = pool.wait_for_vm(VM_NAME, |vm| vm.usage.statistics.region_bytes > 0)?.pid;
    assert!(pool.service.get_status()?.service_bytes >= charged_bytes);

    let pid = Pid::from_raw(pid.cast_signed()).unwrap();
    kill_process(pid, Signal::STOP)?;
    pool.service.restart()?;
    assert!(pool.service.get_status()?.service_bytes >= charged_bytes);
    kill_process(pid, Signal::KILL)?;
    pool.service.wait_for_status(TIMEOUT, |status| status.service_bytes < charged_bytes).map(drop)
}
