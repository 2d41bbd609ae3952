//! Programs that start without the service, lose their path to it, or all go idle at once.

use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::Result;
use coldpool_sim::{ServiceSpec, get_cpu_time};

use crate::pool::{MIB, PROGRAM_PATH, Pool, TIMEOUT};
use crate::program::{Program, VM_NAME};

#[test]
fn a_program_that_starts_before_the_service_attaches_later() -> Result<()> {
    let mut pool = Pool::start(256 * MIB)?;
    pool.service.kill();
    fs::remove_dir_all(pool.service.get_runtime_directory().join("domains"))?;
    pool.idle_threshold = "200ms";
    let mut program = Program::spawn(&pool, VM_NAME, &[])?;
    program.execute_all("map_private; mergeable 0 16; verify 0 16")?;
    pool.service.restart()?;
    pool.wait_for_mebibytes(VM_NAME, 16, 0)?;
    pool.wait_for_vm(VM_NAME, |vm| vm.usage.statistics.evicted_bytes == 16 * MIB)?;
    program.execute_all("verify 0 16")
}

#[test]
fn a_program_starts_while_the_service_is_paused() -> Result<()> {
    let mut pool = Pool::start(256 * MIB)?;
    pool.service.pause()?;
    let mut program = Program::spawn(&pool, VM_NAME, &[])?;
    program.execute_all("map_private; mergeable 0 16; verify 0 16")?;
    pool.service.resume()?;
    pool.evict_vm(VM_NAME, 16 * MIB)?;
    program.execute_all("verify 0 16")
}

#[test]
fn a_chrooted_program_reconnects_and_keeps_its_working_directory() -> Result<()> {
    for restriction in ["", "; forbid_unshare"] {
        let (mut pool, mut program) = Program::spawn_evicted("map_private; mergeable 0 16")?;
        program.execute_all(&format!("chroot {}{restriction}", pool.scratch_directory.path().display()))?;
        pool.service.restart()?;
        program.execute_all("verify 0 16")?;
        pool.evict_vm(VM_NAME, 16 * MIB)?;
        program.execute_all("access program; verify 0 16")?;
    }
    Ok(())
}

#[test]
fn kept_directory_descriptors_do_not_lead_out_of_a_chroot() -> Result<()> {
    let (_pool, program) = Program::spawn_evicted("map_private; mergeable 0 16")?;
    let descriptors = fs::read_dir(format!("/proc/{}/fd", program.process.get_pid()))?;
    let directories: Vec<_> =
        descriptors.flatten().map(|entry| entry.path()).filter(|path| path.is_dir()).collect();
    assert!(!directories.is_empty());
    for directory in directories {
        assert!(!directory.join("../../../../../../etc").exists(), "{:?}", fs::read_link(directory));
    }
    Ok(())
}

#[test]
fn twenty_clones_stay_under_the_cpu_cap_and_one_opts_out() -> Result<()> {
    let mut spec = ServiceSpec::new(2048 * MIB, &["test"]);
    spec.extra_arguments.push("--encoder-threads=1".into());
    let mut pool = Pool::start_with(PROGRAM_PATH.as_ref(), spec)?;
    pool.idle_threshold = "500ms";
    let mut programs = Vec::new();
    for index in 0..20 {
        programs.push(Program::spawn(&pool, &format!("clone-{index}"), &[])?);
        // Distinct content, so that every page needs the encoder.
        programs[index].execute_all(&format!("set_seed {index}; map_private"))?;
    }
    programs[0].execute_all("mergeable 0 16; unmergeable 0 16")?;
    programs[1..].iter_mut().try_for_each(|program| program.execute_all("mergeable 0 16"))?;

    let service_pids = [pool.service.get_pid().unwrap()];
    let deadline = Instant::now() + TIMEOUT;
    while pool.service.get_status()?.usage.statistics.evicted_bytes < 19 * 16 * MIB {
        let (start, start_cpu_time) = (Instant::now(), get_cpu_time(&service_pids)?);
        thread::sleep(Duration::from_millis(250));
        let core_count = (get_cpu_time(&service_pids)? - start_cpu_time).div_duration_f64(start.elapsed());
        // One encoder, the thread that serves the sockets, and the granularity of the clock.
        assert!(core_count < 1.5, "the service used {core_count:.2} cores");
        assert!(start < deadline, "the clones were not evicted");
    }
    assert_eq!(pool.wait_for_mebibytes("clone-0", 0, 16)?.usage.statistics.evicted_bytes, 0);
    programs.iter_mut().try_for_each(|program| program.execute_all("verify 0 16"))
}
