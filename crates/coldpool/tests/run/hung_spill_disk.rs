//! A VM that is killed while its spill disk hangs.

use anyhow::Result;
use coldpool_sim::loop_disk::LoopDisk;
use coldpool_sim::{ServiceSpec, wait_until};
use procfs::process::Process;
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
    let find_spill_thread = || -> Result<_> {
        let mut tasks = process.tasks()?.flatten();
        Ok(tasks.find(|task| task.stat().is_ok_and(|stat| stat.comm == "coldpool-spill")))
    };
    let spill_thread = find_spill_thread()?.expect("the VM has a spill file");
    let wait_channel_path = format!("/proc/{}/task/{}/wchan", process.pid, spill_thread.tid);
    let get_anonymous_kib = || anyhow::Ok(spill_thread.status()?.rssanon.expect("the thread has not exited"));
    disk.root.freeze()?;
    let mut kill_spilling_vm = || {
        program.send_command("fill")?;
        wait_until(TIMEOUT, "a blocked write", || {
            let function = std::fs::read_to_string(&wait_channel_path)?;
            Ok(["percpu_", "write"].iter().any(|part| function.contains(part)) && get_anonymous_kib()? > 2048)
        })?;
        program.process.send_signal(Signal::KILL)?;
        wait_until(TIMEOUT, "the release of the memory", || Ok(get_anonymous_kib()? < 512))
    };
    let result = kill_spilling_vm();
    disk.root.thaw().and(result)
}
