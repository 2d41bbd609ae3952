//! A vhost-net worker that outlasts the other threads of its VM.

use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Command;

use anyhow::{Result, ensure};

use crate::exit_helper::build_filter_wrapper;
use crate::pool::{LineChannel, MIB, Pool};

#[test]
#[ignore = "needs /dev/vhost-net, and a failure can leave a process that cannot exit; run tools/check-vhost-net"]
fn killed_vm_sends_no_zeros_and_exits() -> Result<()> {
    let mut pool = Pool::start(256 * MIB)?;
    let path = pool.scratch_directory.path().join("vhost_net");
    ensure!(
        Command::new("cc")
            .args(["-Wall", "-Werror", "tests/run/vhost_net.c", "-o"])
            .arg(&path)
            .status()?
            .success()
    );
    // The numbers decide whether the kernel closes the device before or after the userfaultfd.
    let cases = [
        [libc::SIGKILL, 5],
        [libc::SIGKILL, 900],
        [libc::SIGTERM, 5],
        [libc::SIGTERM, 900],
        [libc::SIGABRT, 5],
        [libc::SIGUSR1, 5],
    ];
    for (index, case) in cases.repeat(4).into_iter().enumerate() {
        let (vm_name, (stream, input)) = (format!("vm{index}"), UnixStream::pair()?);
        let has_filter = index / cases.len() % 2 == 1;
        pool.launcher.wrapper =
            if has_filter { build_filter_wrapper(libc::SYS_process_mrelease) } else { Vec::new() };
        let mut arguments = pool.build_run_arguments(&vm_name);
        arguments.push(path.clone().into());
        arguments.extend(case.map(|number| number.to_string().into()));
        let mut process = pool.launcher.spawn_process(arguments, OwnedFd::from(input).into())?;
        pool.evict_vm(&vm_name, 8 * MIB)?;
        let frame_count = LineChannel::new(stream)?.exchange_lines("", "zeros=")?;
        ensure!(frame_count == "0", "{frame_count} frames have zeros with the arguments {case:?}");
        process.wait_for_exit()?;
    }
    Ok(())
}
