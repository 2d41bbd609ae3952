//! `coldpool doctor --vm` names the manual's row for a running VM, and says whether it is pooled.

use std::process::{Command, Stdio};

use anyhow::Result;
use coldpool_sim::{Launcher, wait_until};

use crate::pool::{MIB, PROGRAM_PATH, Pool, TIMEOUT};
use crate::program::{Program, VM_NAME};
use crate::qemu::{Guest, GuestSpec};

/// Returns the lines about the VM.
fn run_doctor(pool: &Pool, selector: &str) -> Result<String> {
    let mut doctor = Command::new(PROGRAM_PATH);
    doctor.args(["doctor", "--vm", selector, "--runtime-dir"]).arg(pool.service.get_runtime_directory());
    let output = String::from_utf8(doctor.output()?.stdout)?;
    Ok(output.lines().skip_while(|line| !line.contains("  VM: ")).collect::<Vec<_>>().join("\n"))
}

#[test]
fn each_backend_of_qemu_gets_its_row_and_its_present_state() -> Result<()> {
    let mut pool = Pool::start(2048 * MIB)?;
    let memfd = "-machine memory-backend=ram -object memory-backend-memfd,id=ram,size=384M";
    for (name, options, expected_texts) in [
        ("private", "", ["ok ", "`memory-backend-ram`", "pools: Yes", "is pooled"]),
        ("memfd", memfd, ["ok ", "`memory-backend-memfd`", "Until it has a peer", "is pooled"]),
        (
            "unmerged",
            &format!("{memfd},merge=off"),
            ["warn", "`memory-backend-memfd`", "`merge` on", "of its"],
        ),
        ("file", "-mem-path /var/tmp", ["warn", "A file", "pools: No", "backed by a file"]),
        ("locked", "-overcommit mem-lock=on", ["warn", "mem-lock=on", "pools: No", "locked in RAM"]),
    ] {
        let mut guest = Guest::spawn(&pool, &GuestSpec::new_small(name, 1, &format!("-S {options}")))?;
        guest.wait_for_monitor_output("info status", "paused")?;
        pool.wait_for_vm(name, |vm| {
            vm.unpooled_reason.as_ref().is_none_or(|reason| !reason.contains("pending"))
        })?;
        let output = run_doctor(&pool, name)?;
        assert!(expected_texts.iter().all(|text| output.contains(text)), "{name}: {output}");
    }
    Ok(())
}

#[test]
fn a_vm_outside_the_pool_is_found_by_its_pid() -> Result<()> {
    let pool = Pool::start(256 * MIB)?;
    let options = "-S -display none -nodefaults -m 256M -machine memory-backend=ram -object memory-backend-memfd,id=ram,size=256M";
    let process = Launcher::new("qemu-system-x86_64").spawn_process(options.split(' '), Stdio::null())?;
    let mut output = String::new();
    wait_until(TIMEOUT, "QEMU's RAM", || {
        output = run_doctor(&pool, &process.get_pid().to_string())?;
        Ok(output.contains("Until it has a peer"))
    })?;
    assert!(
        output.starts_with("warn") && output.contains("remedy: Start it through `coldpool run`"),
        "{output}"
    );
    assert!(run_doctor(&pool, "absent")?.starts_with("FAIL"));
    Ok(())
}

#[test]
fn the_other_vmms_get_their_rows() -> Result<()> {
    for (name, memory, expected_text) in [
        ("firecracker", "map_untouched", "Firecracker; The default; pools: Yes"),
        ("cloud-hypervisor", "map_shared_untouched", "Cloud Hypervisor; `shared=on`"),
        ("other", "map_untouched", "Another program"),
    ] {
        let pool = Pool::start(512 * MIB)?;
        let mut program = Program::spawn(&pool, VM_NAME, &["bash", "-c", &format!("exec -a {name} \"$0\"")])?;
        program.execute_all(&format!("set_size 256; {memory}; mergeable 0 256"))?;
        let output = run_doctor(&pool, VM_NAME)?;
        assert!(output.contains(expected_text), "{output}");
    }
    Ok(())
}
