//! A VM that is killed while its spill disk hangs.

use anyhow::Result;
use coldpool_sim::loop_disk::LoopDisk;
use coldpool_sim::{ServiceSpec, wait_until};
use procfs::process::{Process, Task};
use rustix::process::Signal;

use crate::pool::{MIB, PROGRAM_PATH, Pool, TIMEOUT};
use crate::program::{Program, VM_NAME};

#[test]
fn killed_vm_returns_its_memory_while_its_spill_disk_hangs() -> Result<()> {
    let disk = LoopDisk::create("ext4")?;
    let spill_directory = Some(disk.root.get_spill_directory());
    let mut spec = ServiceSpec { spill_directory, ..ServiceSpec::new(96 * MIB, &["test"]) };
    spec.extra_arguments.push("--spill-free-floor=0B".into());
    let mut pool = Pool::start_with(PROGRAM_PATH.as_ref(), spec)?;
    let mut program = Program::spawn(&pool, VM_NAME, &[])?;
    program.execute_all("set_size 128; map_untouched; mergeable 0 128")?;
    pool.wait_for_mebibytes(VM_NAME, 128, 0)?;
    pool.service.kill();
    let process = Process::new(program.process.get_pid().cast_signed())?;
    let is_blocked = |task: &Task| {
        let function = std::fs::read_to_string(format!("/proc/{}/task/{}/wchan", task.pid, task.tid));
        task.stat().is_ok_and(|stat| stat.comm == "coldpool-spill")
            && function.is_ok_and(|function| ["percpu_", "write"].iter().any(|part| function.contains(part)))
    };
    let get_anonymous_kib =
        |task: &Task| anyhow::Ok(task.status()?.rssanon.expect("the thread has not exited"));
    disk.root.freeze()?;
    let mut kill_spilling_vm = || {
        program.send_command("fill")?;
        let mut spill_thread = None;
        wait_until(TIMEOUT, "a blocked write", || {
            spill_thread = process.tasks()?.flatten().find(is_blocked);
            Ok(spill_thread.as_ref().map(get_anonymous_kib).transpose()?.is_some_and(|kib| kib > 2048))
        })?;
        let spill_thread = spill_thread.expect("the wait has found the thread");
        program.process.send_signal(Signal::KILL)?;
        wait_until(TIMEOUT, "the release of the memory", || Ok(get_anonymous_kib(&spill_thread)? < 512))
    };
    let result = kill_spilling_vm();
    disk.root.thaw().and(result)
}
