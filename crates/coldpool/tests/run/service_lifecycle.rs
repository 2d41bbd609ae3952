//! Programs that start without the service, lose their path to it, or all go idle at once.

use std::fs;

use anyhow::Result;
use coldpool_sim::{ServiceSpec, get_cpu_time, measure_peak, wait_until};
use procfs::process::Process;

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
fn a_program_is_pooled_although_the_service_restarts_before_it_answers() -> Result<()> {
    let mut pool = Pool::start(256 * MIB)?;
    pool.service.get_process().pause_and_wait()?;
    let mut program = Program::spawn(&pool, VM_NAME, &[])?;
    program.execute_all("map_private")?;
    program.send_command("mergeable 0 16")?;
    let process = Process::new(program.process.get_pid().cast_signed())?;
    wait_until(TIMEOUT, "the client", || {
        Ok(process.tasks()?.flat_map(|task| task?.stat()).any(|stat| stat.comm.starts_with("coldpool")))
    })?;
    pool.service.restart()?;
    assert_eq!(program.receive_errno("mergeable 0 16")?, 0);
    pool.evict_vm(VM_NAME, 16 * MIB)?;
    program.execute_all("verify 0 16")
}

#[test]
fn overlapping_starts_do_not_both_get_the_capacity_for_one_vm() -> Result<()> {
    let mut pool = Pool::start(96 * MIB)?;
    let mut programs = [Program::spawn(&pool, "first", &[])?, Program::spawn(&pool, "second", &[])?];
    programs
        .iter_mut()
        .try_for_each(|program| program.execute_all("set_size 48; map_private; dontneed 0 48"))?;
    programs.iter().try_for_each(|program| program.send_command("mergeable 0 48"))?;
    let results = programs.each_mut().map(|program| program.receive_errno("mergeable 0 48"));
    let advised_bytes = 48 * MIB * results.iter().flatten().count();
    // A program whose verdict is late starts all the same, but is not pooled.
    for (program, _) in programs.iter_mut().zip(results).filter(|(_, result)| result.is_err()) {
        assert_eq!(program.process.wait_for_exit()?.code(), Some(75));
    }
    let status = pool.service.wait_for_status(TIMEOUT, |status| {
        status.usage.statistics.region_bytes > 0
            && status.usage.statistics.region_bytes + status.usage.unpooled_bytes == advised_bytes
    })?;
    assert_eq!(status.usage.statistics.region_bytes, 48 * MIB);
    Ok(())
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
fn twenty_clones_share_one_encoder_thread_and_one_opts_out() -> Result<()> {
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

    let service = Process::new(pool.service.get_pid().unwrap().cast_signed())?;
    let count_encoders = || {
        Ok(service
            .tasks()?
            .flat_map(|task| task?.stat())
            .filter(|stat| stat.comm == "coldpool-encode")
            .count())
    };
    let (_, encoder_count) = measure_peak(count_encoders, || {
        programs[1..].iter_mut().try_for_each(|program| program.execute_all("mergeable 0 16"))?;
        pool.service.wait_for_status(TIMEOUT, |status| status.usage.statistics.evicted_bytes == 19 * 16 * MIB)
    })?;
    assert_eq!(encoder_count, 1);
    // The option would cap nothing if the event loop did the work.
    let event_loop_nanoseconds = service.task_main_thread()?.schedstat()?.sum_exec_runtime;
    let share =
        event_loop_nanoseconds as f64 / get_cpu_time(&[service.pid.cast_unsigned()])?.as_nanos() as f64;
    assert!(share < 1.0 / 3.0, "the event loop used {share:.2} of the service's CPU time");
    assert_eq!(pool.wait_for_mebibytes("clone-0", 0, 16)?.usage.statistics.evicted_bytes, 0);
    programs.iter_mut().try_for_each(|program| program.execute_all("verify 0 16"))
}

#[test]
fn known_issue_vm_that_starts_during_an_outage_exceeds_the_budget() -> Result<()> {
    let mut pool = Pool::start_with_spill_directory(96 * MIB)?;
    pool.service.kill();
    let mut program = Program::spawn(&pool, VM_NAME, &[])?;
    program.execute_all("set_size 128; map_untouched; mergeable 0 128; fill")?;
    let outage_mebibytes = program.measure_mebibytes()?;
    pool.service.restart()?;
    pool.wait_for_mebibytes(VM_NAME, 128, 0)?;
    coldpool_testbed::wait_until(TIMEOUT, "the excess to leave RAM", || {
        Ok(program.measure_mebibytes()? < 96)
    })?;
    program.execute_all("verify 0 128")?;
    let result =
        if outage_mebibytes < 96 { Ok(()) } else { Err(anyhow::anyhow!("the VM exceeds the budget")) };
    coldpool_testbed::expect_failure("the VM exceeds the budget", result)
}
