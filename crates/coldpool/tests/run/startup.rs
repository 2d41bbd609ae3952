//! A VM starts only if all of its memory backends fit.

use std::process::Stdio;
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result};
use coldpool_linux::socket::PacketListener;
use coldpool_protocol::{Capabilities, Channel, ClientId, RefusalReason, ServiceMessage};
use coldpool_segment::DomainId;
use coldpool_sim::{Launcher, wait_until};
use coldpool_testbed::expect_failure;

use crate::pool::{MIB, PROGRAM_PATH, Pool, TIMEOUT};
use crate::program::{Program, VM_NAME};

const HOTPLUG: &str = "object_add memory-backend-ram,id=new,size=256M,merge=on";
const ADD_BACKEND: &str = "set_size 32; map_untouched; mergeable 0 32";

#[test]
fn a_guest_whose_second_backend_does_not_fit_ends_with_status_75() -> Result<()> {
    for preallocation in ["off", "on"] {
        let pool = Pool::start(96 * MIB)?;
        let nodes = ["first", "second"].map(|id| {
            format!(
                "-object memory-backend-ram,id={id},size=64M,prealloc={preallocation} -numa node,memdev={id}"
            )
        });
        let options =
            format!("qemu-system-x86_64 -accel tcg -display none -nic none -m 128M {}", nodes.join(" "));
        let arguments =
            pool.build_run_arguments(VM_NAME).into_iter().chain(options.split(' ').map(Into::into));
        let mut process = pool.launcher.spawn_process(arguments, Stdio::null())?;
        wait_until(TIMEOUT, "QEMU to exit", || Ok(process.poll_exit()?.is_some()))?;
        assert_eq!(process.wait_for_exit()?.code(), Some(75), "{}", process.read_log());
    }
    Ok(())
}

#[test]
fn a_refusal_ends_a_vm_only_until_its_memory_has_held_data() -> Result<()> {
    for (commands, has_started) in [
        ("preallocate", false),
        ("set_size 1; map_shared; clear; mergeable 0 1; sleep 2", false),
        ("set_size 1; map_shared; clear; mergeable 0 1; fill; reclaim; sleep 2", true),
        ("fill", true),
        ("fill; munmap 0 32", true),
        ("fill; dontneed 0 32", true),
        ("ppoll", true),
    ] {
        let mut pool = Pool::start(128 * MIB)?;
        let mut program = Program::spawn(&pool, VM_NAME, &[])?;
        program.execute_all(&format!("{ADD_BACKEND}; {ADD_BACKEND}; {commands}"))?;
        pool.evict_vm(VM_NAME, 0)?;
        let result = program.execute_all("set_size 128; map_untouched; mergeable 0 128");
        assert_eq!(result.is_ok(), has_started, "{commands}");
        if has_started {
            pool.wait_for_unpooled_reason(VM_NAME, "budget")?;
        } else {
            assert_eq!(program.process.wait_for_exit()?.code(), Some(75));
        }
    }
    Ok(())
}

#[test]
fn a_guest_with_a_used_preallocated_file_does_not_skip_admission() -> Result<()> {
    let file = tempfile::NamedTempFile::new()?;
    fs::write(&file, vec![1; 2 * MIB])?;
    let backend = format!(
        "memory-backend-file,id=file,size=2M,share=on,prealloc=on,mem-path={}",
        file.path().display()
    );
    check_qemu_status(&format!("-m 256M -object {backend}"), "info status", 75)
}

#[test]
fn a_refused_hotplug_does_not_end_a_guest_whose_only_ram_is_a_file() -> Result<()> {
    check_qemu_status("-M none,memory-backend=ram -object memory-backend-memfd,id=ram,size=16M", HOTPLUG, 0)
}

#[test]
fn a_refused_first_advice_ends_qemu_only_before_its_machine_runs() -> Result<()> {
    let options = "-M pc,mem-merge=off -m 256M";
    check_qemu_status(options, HOTPLUG, 0)?;
    check_qemu_status(options, "qom-set /objects/pc.ram merge true", 0)?;
    check_qemu_status("-m 256M -preconfig", "exit_preconfig", 75)?;
    check_qemu_status("-m 256M -drive if=none,driver=null-co,latency-ns=1000000", "info status", 75)
}

/// Runs QEMU with `options` in a budget of 96 MiB, and gives its monitor `command`.
fn check_qemu_status(options: &str, command: &str, expected_status: i32) -> Result<()> {
    check_qemu_status_in(&Pool::start(96 * MIB)?, options, command, expected_status)
}

pub fn check_qemu_status_in(pool: &Pool, options: &str, command: &str, expected_status: i32) -> Result<()> {
    let (monitor_input, mut commands) = std::io::pipe()?;
    std::io::Write::write_all(&mut commands, format!("{command}\nquit\n").as_bytes())?;
    let options =
        format!("qemu-system-x86_64 -accel tcg -display none -nodefaults -S -monitor stdio {options}");
    let arguments = pool.build_run_arguments(VM_NAME).into_iter().chain(options.split(' ').map(Into::into));
    let mut process = pool.launcher.spawn_process(arguments, monitor_input.into())?;
    wait_until(TIMEOUT, "QEMU to exit", || Ok(process.poll_exit()?.is_some()))?;
    let status = process.wait_for_exit()?.code();
    anyhow::ensure!(status == Some(expected_status), "{options}: status {status:?}: {}", process.read_log());
    Ok(())
}

#[test]
fn a_vm_waits_for_more_than_2_s_for_a_service_that_announces_its_verdict() -> Result<()> {
    let mut pool = Pool::start(96 * MIB)?;
    pool.service.kill();
    let socket_path = pool.service.get_socket_path("test");
    fs::remove_file(&socket_path)?;
    let (listener, mut socket) = (PacketListener::bind(&socket_path)?, None);
    let mut program = Program::spawn(&pool, VM_NAME, &[])?;
    let vm_thread = thread::spawn(move || {
        assert!(program.execute_all(ADD_BACKEND).is_err(), "the VM started");
        program.process.wait_for_exit()
    });
    wait_until(TIMEOUT, "the VM to connect", || {
        socket = listener.accept().ok();
        Ok(socket.is_some())
    })?;
    let mut channel = Channel::new(socket.context("no connection")?);
    let response = ServiceMessage::HandshakeResponse {
        client_id: ClientId(1),
        domain_id: DomainId(1),
        capabilities: Capabilities::BASELINE,
        is_isolated: false,
        spill_policy: None,
    };
    channel.enqueue(&response, vec![tempfile::tempfile()?.into()]);
    for _ in 0..60 {
        channel.enqueue(&ServiceMessage::AdmissionPending, Vec::new());
        channel.flush()?;
        thread::sleep(Duration::from_millis(50));
    }
    channel.enqueue(&ServiceMessage::AdmissionRefused(RefusalReason::Budget.with_detail("full")), Vec::new());
    channel.flush()?;
    assert_eq!(vm_thread.join().unwrap()?.code(), Some(75));
    Ok(())
}

#[test]
fn a_full_runtime_directory_admits_no_vm() -> Result<()> {
    // Only the script's own tmpfs is filled, and its pid namespace ends the service.
    const SCRIPT: &str = r#"
        mount -t tmpfs -o size=1m runtime "$1" || exit
        "$0" serve --runtime-dir "$1" --budget 256MiB &
        until "$0" capacity --runtime-dir "$1" --vm-size 64MiB; do sleep 0.1; done
        head -c 2M /dev/zero >"$1/filler"
        "$0" capacity --runtime-dir "$1" --vm-size 64MiB; echo "capacity: $?"
        "$0" doctor --runtime-dir "$1"
        echo quit | "$0" run --socket "$1/domains/default/pool.sock" -- \
            qemu-system-x86_64 -accel tcg -m 64M -display none -nic none -monitor stdio; echo "run: $?"
    "#;
    let directory = tempfile::tempdir()?;
    let options = ["--pid", "--kill-child", "--mount-proc", "sh", "-c", SCRIPT, PROGRAM_PATH];
    let arguments = options.into_iter().chain(directory.path().to_str());
    let mut process = Launcher::new("unshare").spawn_process(arguments, Stdio::null())?;
    wait_until(TIMEOUT, "the script", || Ok(process.poll_exit()?.is_some()))?;
    let log = process.read_log();
    assert!(["capacity: 1", "no VM can join", "run: 75"].iter().all(|text| log.contains(text)), "{log}");
    Ok(())
}

#[test]
fn the_largest_admissible_vm_starts_although_its_firmware_does_not_fit() -> Result<()> {
    let mut pool = Pool::start(128 * MIB)?;
    let mebibytes = pool.service.get_status()?.admissible_bytes / MIB;
    let mut program = Program::spawn(&pool, VM_NAME, &[])?;
    for size in [mebibytes, 4] {
        program.execute_all(&format!("set_size {size}; map_untouched; mergeable 0 {size}"))?;
    }
    pool.wait_for_mebibytes(VM_NAME, mebibytes, 4).map(drop)
}

#[test]
fn a_hotplug_does_not_wait_for_a_hung_service_although_all_ram_holds_zeros() -> Result<()> {
    for commands in [
        "map_private; mergeable 0 16; clear",
        "map_untouched; mergeable 0 16; sleep 11",
        "set_size 272; map_untouched; mergeable 0 272; clear",
    ] {
        let mut pool = Pool::start(512 * MIB)?;
        let mut program = Program::spawn(&pool, VM_NAME, &[])?;
        program.execute_all(commands)?;
        pool.service.pause()?;
        program.execute_all(ADD_BACKEND)?;
        // A wait ends with a warning.
        assert_eq!(program.process.read_log(), "", "{commands}");
    }
    Ok(())
}

#[test]
#[cfg(target_arch = "x86_64")]
fn only_a_poll_of_qemu_itself_ends_its_start() -> Result<()> {
    const SOURCE: &str = "#define _GNU_SOURCE\n#include <poll.h>\n\
                          int poll_once(void) { return ppoll(0, 0, &(struct timespec){0}, 0); }";
    const SCRIPT: &str = r#"cp "$0" "${0%/*}/qemu-system-test" && exec "${0%/*}/qemu-system-test""#;
    for (command, has_started) in [("ppoll_in_library", false), ("ppoll", true)] {
        let pool = Pool::start(96 * MIB)?;
        let [source_path, library_path] =
            ["poll.c", "poll.so"].map(|name| pool.scratch_directory.path().join(name));
        fs::write(&source_path, SOURCE)?;
        let mut compiler = std::process::Command::new("cc");
        assert!(compiler.args(["-shared", "-o"]).args([&library_path, &source_path]).status()?.success());
        let mut program = Program::spawn(&pool, VM_NAME, &["sh", "-c", SCRIPT])?;
        program.execute_all(&format!("{ADD_BACKEND}; {command} {}", library_path.display()))?;
        let result = program.execute_all("set_size 128; map_untouched; mergeable 0 128");
        assert_eq!(result.is_ok(), has_started, "{command}");
        if !has_started {
            assert_eq!(program.process.wait_for_exit()?.code(), Some(75));
        }
    }
    Ok(())
}

#[test]
fn known_issue_a_used_file_lets_another_program_skip_admission() -> Result<()> {
    let pool = Pool::start(96 * MIB)?;
    let mut program = Program::spawn(&pool, VM_NAME, &[])?;
    program.execute_all("set_size 1; map_shared; mergeable 0 1; set_size 128; map_untouched")?;
    let result = match program.execute("mergeable 0 128") {
        Ok(0) => Err(anyhow::anyhow!("the VM started")),
        Ok(errno) => Err(anyhow::anyhow!("the advice failed with errno {errno}")),
        Err(_) => {
            assert_eq!(program.process.wait_for_exit()?.code(), Some(75));
            Ok(())
        }
    };
    expect_failure("the VM started", result)
}

#[test]
fn a_refused_first_advice_does_not_end_a_guest_after_preconfig() -> Result<()> {
    check_qemu_status("-M pc,mem-merge=off -preconfig", &format!("exit_preconfig\n{HOTPLUG}"), 0)
}
