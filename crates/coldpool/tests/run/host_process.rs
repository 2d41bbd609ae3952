//! The program's streams, threads, environment, signals and privileges stay its own.

use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, chown};
use std::process::{Command, Stdio};

use anyhow::Result;
use procfs::process::Process;

use crate::pool::{MIB, Pool};
use crate::program::{ADVISE, Program, VM_NAME};

#[test]
fn the_number_of_a_closed_standard_error_stays_free() -> Result<()> {
    let (mut pool, mut program) = Program::spawn_evicted(&format!("close_standard_error; {ADVISE}"))?;
    pool.service.pause()?;
    program.execute_all("reopen_standard_error; verify 0 16")
}

#[test]
fn the_process_exits_with_the_last_thread_of_the_program() -> Result<()> {
    let (_pool, mut program) = Program::spawn_evicted(ADVISE)?;
    assert!(format!("{:#}", program.execute("exit_thread").unwrap_err()).contains("the peer exited"));
    assert!(program.process.wait_for_exit()?.success());
    Ok(())
}

#[test]
fn a_pending_cancellation_does_not_end_a_thread_inside_the_library() -> Result<()> {
    let (_pool, mut program) = Program::spawn_evicted(ADVISE)?;
    for offset in [0, 2, 4, 6, 8, 10] {
        program.execute_all(&format!("cancel_and_protect {offset} 1"))?;
    }
    program.execute_all("verify 0 16")
}

#[test]
fn a_program_that_clears_its_environment_is_pooled() -> Result<()> {
    let (_pool, program) = Program::spawn_evicted(&format!("clearenv; {ADVISE}"))?;
    assert!(!program.has_mapping_flag(" mg")?);
    Ok(())
}

#[test]
fn a_program_that_changes_its_uid_first_is_pooled_or_else_charged() -> Result<()> {
    let mut pool = Pool::start_for_nobody(256 * MIB)?;
    let mut program = Program::spawn(&pool, VM_NAME, &[])?;
    program.execute_all(&format!("drop_privileges; {ADVISE}"))?;
    pool.evict_vm(VM_NAME, 16 * MIB)?;
    program.execute_all("verify 0 16")?;

    let mut program = Program::spawn(&pool, "closed", &[])?;
    program.execute_all(&format!("closefrom; drop_privileges; {ADVISE}"))?;
    pool.wait_for_unpooled_reason("closed", "PR_SET_DUMPABLE")?;
    pool.wait_for_mebibytes("closed", 0, 16).map(drop)
}

#[test]
fn the_program_inherits_the_disposition_of_sigpipe() -> Result<()> {
    let mut pool = Pool::start(256 * MIB)?;
    for (option, is_ignored) in [("--ignore-signal=PIPE", true), ("--default-signal=PIPE", false)] {
        pool.launcher.wrapper = vec!["env".into(), option.into()];
        let mut program = Program::spawn(&pool, VM_NAME, &[])?;
        program.execute_all("set_seed 0")?;
        let ignored_signals = Process::new(program.process.get_pid().cast_signed())?.status()?.sigign;
        assert_eq!(ignored_signals >> (libc::SIGPIPE - 1) & 1 == 1, is_ignored);
    }
    Ok(())
}

#[test]
fn a_program_that_would_ignore_the_library_needs_allow_unpooled() -> Result<()> {
    let mut pool = Pool::start(256 * MIB)?;
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
    let program_path = directory.path().join("true");
    // A descriptor for writing in this process could reach another test's child, and make the file busy.
    assert!(Command::new("cp").arg("/bin/true").arg(&program_path).status()?.success());
    chown(&program_path, None, Some(65534))?;
    fs::set_permissions(&program_path, Permissions::from_mode(0o2755))?;
    for allows_unpooled in [false, true] {
        pool.allows_unpooled = allows_unpooled;
        let arguments = pool.build_run_arguments(VM_NAME).into_iter().chain([program_path.clone().into()]);
        let mut process = pool.launcher.spawn_process(arguments, Stdio::null())?;
        assert_eq!(process.wait_for_exit()?.success(), allows_unpooled);
        assert!(process.read_log().contains("ignores LD_PRELOAD"), "{}", process.read_log());
    }
    Ok(())
}

#[test]
fn a_program_with_large_thread_local_variables_is_pooled() -> Result<()> {
    let mut pool = Pool::start_with_spill_directory(256 * MIB)?;
    let [source_path, library_path] =
        ["large.c", "large.so"].map(|name| pool.scratch_directory.path().join(name));
    fs::write(&source_path, "_Thread_local char large_variable[2 << 20];")?;
    assert!(
        Command::new("cc").args(["-shared", "-o"]).args([&library_path, &source_path]).status()?.success()
    );
    pool.launcher.environment.push(("LD_PRELOAD".into(), library_path.display().to_string()));
    let mut program = Program::spawn(&pool, VM_NAME, &[])?;
    program.execute_all(ADVISE)?;
    pool.evict_vm(VM_NAME, 16 * MIB).map(drop)
}

#[test]
fn a_file_size_limit_and_the_descriptors_of_a_script_are_left_to_the_program() -> Result<()> {
    let mut pool = Pool::start(256 * MIB)?;
    pool.launcher.wrapper = vec!["prlimit".into(), "--fsize=65536:".into()];
    let script = ["bash", "-c", "exec 101</dev/null; readlink /proc/self/fd/101; ulimit -f"].map(Into::into);
    let arguments = pool.build_run_arguments(VM_NAME).into_iter().chain(script);
    let mut process = pool.launcher.spawn_process(arguments, Stdio::null())?;
    process.wait_for_exit()?;
    assert_eq!(process.read_log(), "/dev/null\n64\n");
    Ok(())
}

#[test]
#[cfg(target_arch = "x86_64")]
fn a_helper_that_cannot_load_the_library_starts_without_an_error() -> Result<()> {
    let (_pool, mut program) = Program::spawn_evicted(ADVISE)?;
    for function in ["execl", "execlp", "execle", "posix_spawnp"] {
        program.execute_all(&format!("run_helper_with {function}"))?;
        assert_eq!(program.process.read_log(), "", "{function}");
    }
    Ok(())
}

#[test]
fn changes_of_ids_are_refused_after_the_program_has_dropped_its_capabilities() -> Result<()> {
    let (_pool, mut program) = Program::spawn_evicted(ADVISE)?;
    assert_eq!(program.execute("set_group_without_capabilities")?, libc::EPERM);
    program.execute_all("verify 0 16")
}

#[test]
fn known_issue_setgid_fails_with_a_capability_that_was_kept_across_setuid() -> Result<()> {
    let (mut pool, mut program) = Program::spawn_evicted(ADVISE)?;
    let result = program.execute_all("set_group_with_kept_capability");
    coldpool_testbed::expect_failure(&format!("failed with errno {}:", libc::EPERM), result)?;
    program.execute_all("verify 0 16; munmap 15 1")?;
    pool.wait_for_mebibytes(VM_NAME, 15, 0).map(drop)
}

#[test]
fn a_shell_that_cannot_load_the_library_starts_without_an_error() -> Result<()> {
    let pool = Pool::start(256 * MIB)?;
    for command in ["run_shell", "run_shell_with_pipe"] {
        let mut program = Program::spawn(&pool, VM_NAME, &[])?;
        program.execute_all(&format!("closefrom; {command}"))?;
        assert_eq!(program.process.read_log(), "", "{command}");
    }
    Ok(())
}
