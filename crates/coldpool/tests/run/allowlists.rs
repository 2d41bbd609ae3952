//! A stand-in makes the calls of Firecracker and Cloud Hypervisor, under a filter that is tighter than theirs.
//! `tools/check-microvm` runs the real ones.

use std::os::unix::process::ExitStatusExt;
use std::process::Stdio;

use anyhow::Result;
use coldpool_operator::OperatorRequest;
use coldpool_protocol::VmCommand;
use coldpool_sim::{Launcher, wait_until};
use procfs::process::Process;

use crate::pool::{MIB, Pool, TIMEOUT};
use crate::program::{Program, VM_NAME};

const OPEN_KVM: &str = "open_device; emulate_device";
const KVM_RUN: &str = "control_with_value 900 44672 0";

/// Starts the program with the file name `name` as its first argument.
fn spawn_as(pool: &Pool, name: &str) -> Result<Program> {
    let mut program = Program::spawn(pool, VM_NAME, &["bash", "-c", &format!("exec -a {name} \"$0\"")])?;
    program.execute_all(OPEN_KVM).map(|()| program)
}

/// Returns the numbers of seccomp filters of the library's threads.
fn count_library_filters(program: &Program) -> Result<Vec<String>> {
    let tasks = Process::new(program.process.get_pid().cast_signed())?.tasks()?.flatten();
    let read_count = |task: procfs::process::Task| {
        let status = std::fs::read_to_string(format!("/proc/{}/task/{}/status", task.pid, task.tid)).ok()?;
        let count = status.lines().find_map(|line| line.strip_prefix("Seccomp_filters:"))?;
        status.starts_with("Name:\tcoldpool").then(|| count.trim().to_owned())
    };
    let mut counts: Vec<_> = tasks.filter_map(read_count).collect();
    counts.dedup();
    Ok(counts)
}

#[test]
fn a_confined_vmm_is_pooled_and_keeps_its_pages_through_every_call() -> Result<()> {
    let file = tempfile::NamedTempFile::new_in(env!("CARGO_TARGET_TMPDIR"))?;
    for (name, start) in [
        ("firecracker", "map_untouched; add_slot 0 16; confine_thread seccomp"),
        ("firecracker-v1.20", "confine_thread seccomp; map_untouched; add_slot 0 16"),
        (
            "cloud-hypervisor",
            "confine_thread seccomp; map_untouched; hugepage 0 16; add_slot 0 16; mergeable 0 16",
        ),
        ("other", "confine_thread prctl; map_untouched; mergeable 0 16"),
    ] {
        let mut pool = Pool::start_isolating(256 * MIB)?;
        let mut program = spawn_as(&pool, name)?;
        program.execute_all(&format!("{start}; fill; {KVM_RUN}; add_slot 0 16 1"))?;
        pool.evict_vm(VM_NAME, 16 * MIB)?;
        // One filter emulates the device.
        assert_eq!(count_library_filters(&program)?, ["2"], "{name}");
        pool.service.kill();
        program
            .execute_all("check_resident 0 16; verify 0 8; dontneed 8 1; verify_zeros 8 1; hugepage 0 16")?;
        program.execute_all(&format!(
            "open_direct {}; mprotect 9 1 0; mprotect 9 1 3; verify 9 1",
            file.path().display()
        ))?;
        program.execute_all("map_fixed 10 1; verify_zeros 10 1; munmap 11 1; verify 12 4")?;
        pool.service.restart()?;
        pool.wait_for_mebibytes(VM_NAME, 14, 0)?;
        pool.evict_vm(VM_NAME, 13 * MIB)?;
        // VFIO_SET_IOMMU
        program.execute_all("control_device 15206; verify 0 8")?;
        pool.wait_for_unpooled_reason(VM_NAME, "VFIO")?;
    }
    Ok(())
}

#[test]
fn the_programs_filter_still_judges_its_calls_on_pooled_memory() -> Result<()> {
    for command in ["mprotect 0 16 1", "dontfork 0 16"] {
        let (_pool, mut program) =
            Program::spawn_evicted("confine_thread seccomp; map_private; mergeable 0 16")?;
        assert!(program.execute(command).is_err(), "{command}");
        assert_eq!(program.process.wait_for_exit()?.signal(), Some(libc::SIGSYS), "{command}");
    }
    Ok(())
}

#[test]
fn a_confined_vmm_that_does_not_fit_ends_with_status_75() -> Result<()> {
    let pool = Pool::start(96 * MIB)?;
    for sizes in [&[128][..], &[48, 48]] {
        let mut program = spawn_as(&pool, "firecracker")?;
        let slots: Vec<_> =
            sizes.iter().map(|size| format!("set_size {size}; map_untouched; add_slot 0 {size}")).collect();
        assert!(program.execute_all(&format!("confine_thread seccomp; {}", slots.join(";"))).is_err());
        assert_eq!(program.process.wait_for_exit()?.code(), Some(75), "{}", program.process.read_log());
    }
    Ok(())
}

#[test]
fn only_ram_slots_count_and_only_in_those_vmms() -> Result<()> {
    let mut pool = Pool::start(256 * MIB)?;
    let mut other_program = spawn_as(&pool, "qemu-system-x86_64")?;
    other_program.execute_all("map_untouched; add_slot 0 16")?;
    assert_eq!(pool.service.get_status()?.usage.client_count, 0);
    let mut program = spawn_as(&pool, "firecracker")?;
    program.execute_all(
        "map_untouched; add_slot 0 16; map_device_file; add_slot 0 16; map_untouched; add_slot 0 16 2",
    )?;
    program.execute_all("set_size 4; map_shared_untouched; add_slot 0 4")?;
    pool.wait_for_mebibytes(VM_NAME, 16, 4).map(drop)
}

/// A new system call of the client fails here until `allowlist.rs` has it.
#[test]
fn the_librarys_allowlist_has_every_call_of_an_overcommitted_vm() -> Result<()> {
    let mut pool = Pool::start_isolating(64 * MIB)?;
    pool.idle_threshold = "1s";
    let mut program = spawn_as(&pool, "firecracker")?;
    let (pid, trace_path) = (program.process.get_pid(), pool.scratch_directory.path().join("trace"));
    let options = format!("-f -Z -o {} -p {pid}", trace_path.display());
    let mut tracer = Launcher::new("strace").spawn_process(options.split(' '), Stdio::null())?;
    wait_until(TIMEOUT, "the tracer", || Ok(tracer.read_log().contains("attached")))?;
    program.execute_all(
        "confine_thread seccomp; set_size 64; map_untouched; hugepage 4 60; add_slot 0 64; set_size 8; fill; fill_randomly 8 56",
    )?;
    pool.wait_for_vm(VM_NAME, |vm| vm.usage.statistics.spilled_bytes > 0)?;
    pool.service.kill();
    program.execute_all("verify 0 8; fill_randomly 8 8 1; dontneed 8 56")?;
    pool.service.restart()?;
    pool.wait_for_vm(VM_NAME, |vm| vm.usage.statistics.resident_bytes < MIB)?;
    program.execute_all("munmap 8 56")?;
    pool.service.send_request(&OperatorRequest::CommandVm { pid, command: VmCommand::Restore })?;
    pool.wait_for_vm(VM_NAME, |vm| !vm.is_command_pending)?;
    program.execute_all("verify 0 8")?;
    drop(program);
    tracer.wait_for_exit()?;
    let trace = std::fs::read_to_string(trace_path)?;
    let denied_calls: Vec<_> = trace.lines().filter(|line| line.contains("ENOSYS")).collect();
    // Those two have fallbacks, which the filter can judge or which the exit helper serves.
    let unexpected_calls: Vec<_> =
        denied_calls.iter().filter(|line| !line.contains("clone3") && !line.contains("open_tree")).collect();
    assert!(!denied_calls.is_empty() && unexpected_calls.is_empty(), "{unexpected_calls:#?}");
    Ok(())
}
