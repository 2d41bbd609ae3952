//! `coldpool estimate`.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;
use coldpool_sim::PAGE_SIZE;

use crate::support::{MIB, Outcome, PROGRAM, evict_vm, run_command, start_service, start_vm_from_file};

pub fn run_estimate(paths: &[PathBuf], arguments: &[&str]) -> Outcome {
    run_command(Command::new(PROGRAM).arg("estimate").args(arguments).args(paths))
}

pub fn write_dump(directory: &Path, name: &str, parts: &[&[u8]]) -> Result<PathBuf> {
    let path = directory.join(name);
    fs::write(&path, parts.concat())?;
    Ok(path)
}

pub fn generate_random_bytes(byte_count: usize) -> Result<Vec<u8>> {
    let mut bytes = vec![0; byte_count];
    std::io::Read::read_exact(&mut fs::File::open("/dev/urandom")?, &mut bytes)?;
    Ok(bytes)
}

#[track_caller]
fn assert_near(actual: &serde_json::Value, expected: usize, tolerance: f64) {
    let error = actual.as_f64().unwrap() / expected as f64 - 1.0;
    assert!(error.abs() <= tolerance, "{actual} is not within {tolerance} of {expected}");
}

#[test]
fn incompressible_guests_save_only_what_one_domain_shares() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let (shared, zeros) = (generate_random_bytes(6 * MIB)?, vec![0; 8 * MIB]);
    let paths = [
        write_dump(directory.path(), "a", &[&shared, &generate_random_bytes(2 * MIB)?, &zeros])?,
        write_dump(directory.path(), "b", &[&zeros, &generate_random_bytes(2 * MIB)?, &shared])?,
    ];

    let report = run_estimate(&paths, &["--json", "--budget=8G", "--cold=50%"]).parse_json();

    assert_eq!([&report["guest_bytes"], &report["non_zero_bytes"]], [32 * MIB, 16 * MIB]);
    assert_eq!(report["without_pool"]["vm_count"], 1024);
    for (layout, unique_bytes) in [("one_domain", 10 * MIB), ("domain_per_guest", 16 * MIB)] {
        assert_eq!(report[layout]["unique_bytes"], unique_bytes);
        for stage in ["first_pass", "settled"].map(|stage| &report[layout][stage]) {
            assert_near(&stage["stored_bytes"], unique_bytes, 0.02);
            let [bytes_per_vm, vm_count] =
                ["bytes_per_vm", "vm_count"].map(|key| stage[key].as_u64().unwrap());
            // Half of a guest's 8 MiB stays resident; the rest of its 16 MiB and its buffers need spill space.
            assert!(bytes_per_vm > (4 * MIB + unique_bytes / 4) as u64 && bytes_per_vm * vm_count <= 8 << 30);
            let spill_bytes_per_vm = stage["spill_bytes"].as_u64().unwrap() / vm_count;
            assert!((12 << 20..15 << 20).contains(&spill_bytes_per_vm), "{spill_bytes_per_vm}");
        }
    }
    assert!(run_estimate(&paths, &[]).assert_success().contains("one domain each, settled"));
    Ok(())
}

#[test]
fn the_estimate_matches_what_the_service_stores() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let mut program = fs::read(PROGRAM)?;
    program.resize(16 * MIB + PAGE_SIZE, 0);
    // Two overlapping ranges of this program's code and data, without its ELF header.
    let parts = [&program[PAGE_SIZE..][..12 * MIB], &program[PAGE_SIZE + 4 * MIB..]];
    let paths =
        [write_dump(directory.path(), "a", &parts[..1])?, write_dump(directory.path(), "b", &parts[1..])?];
    let report = run_estimate(&paths, &["--json"]).parse_json();

    let mut service = start_service(&[])?;
    let mut vms = Vec::new();
    for path in paths {
        let vm = start_vm_from_file(&service, path, 12 * MIB)?;
        evict_vm(&service, &vm);
        vms.push(vm);
    }
    let first_pass_bytes = service.get_status()?.compaction.published_bytes;
    assert_near(&report["one_domain"]["first_pass"]["stored_bytes"], first_pass_bytes, 0.05);
    let recompressed_bytes = service.compact(crate::support::TIMEOUT)?.usage.object_bytes;
    assert_near(&report["one_domain"]["settled"]["stored_bytes"], recompressed_bytes, 0.05);
    Ok(())
}

/// Runs `monitor_commands` in `directory` on a stopped QEMU guest, which has `qemu_arguments`.
pub fn run_monitor_commands(directory: &Path, qemu_arguments: &str, monitor_commands: &str) -> Result<()> {
    let script_path = write_dump(directory, "monitor", &[monitor_commands.as_bytes(), b"\nquit\n"])?;
    let mut command = Command::new("qemu-system-x86_64");
    command.args("-S -nodefaults -display none -monitor stdio".split(' ')).args(qemu_arguments.split(' '));
    run_command(command.current_dir(directory).stdin(fs::File::open(script_path)?)).assert_success();
    Ok(())
}

#[test]
fn the_elf_dump_of_a_guest_includes_its_ram_above_4_gib() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let content_path = write_dump(directory.path(), "content", &[&generate_random_bytes(8 * MIB)?])?;
    let qemu_arguments = "-machine q35,max-ram-below-4g=32M -m 64M \
        -device loader,file=content,addr=0x100100000,force-raw=on";
    run_monitor_commands(directory.path(), qemu_arguments, "dump-guest-memory guest.elf")?;
    let dump_path = directory.path().join("guest.elf");

    let report = run_estimate(&[dump_path.clone(), content_path], &["--json"]).parse_json();

    // The firmware adds less than 1 MiB. The two files share pages only if those of the dump are aligned.
    assert_near(&report["guest_bytes"], 72 * MIB, 0.01);
    assert_near(&report["non_zero_bytes"], 16 * MIB, 0.06);
    assert_near(&report["one_domain"]["unique_bytes"], 8 * MIB, 0.06);

    fs::File::options().write(true).open(&dump_path)?.set_len(48 * MIB as u64)?;
    run_estimate(&[dump_path], &[]).assert_failure("truncated");
    Ok(())
}

#[test]
fn other_outputs_of_qemu_are_refused() -> Result<()> {
    let directory = tempfile::tempdir()?;
    run_monitor_commands(directory.path(), "-m 16M", "dump-guest-memory -z kdump\nmigrate exec:cat>stream")?;
    for (name, expected) in [("kdump", "a kdump-compressed dump"), ("stream", "a QEMU migration stream")] {
        run_estimate(&[directory.path().join(name)], &[]).assert_failure(expected);
    }
    Ok(())
}

#[test]
fn a_file_that_would_give_a_wrong_estimate_is_refused() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let write_file = |name, parts: &[&[u8]]| write_dump(directory.path(), name, parts);
    let valid_path = write_file("valid", &[&generate_random_bytes(PAGE_SIZE)?])?;
    for (paths, expected) in [
        (vec![write_file("odd", &[&[1; 5000]])?], "odd: the size of 5000 bytes"),
        (vec![write_file("empty", &[])?], "empty: the size of 0 bytes"),
        (vec![write_file("core", &[b"\x7fELF", &[1; PAGE_SIZE - 4]])?], "core: invalid ELF header"),
        (vec![PROGRAM.into()], "not a core file"),
        (vec![write_file("qcow2", &[b"QFI\xfb", &[1; PAGE_SIZE - 4]])?], "a qcow2 disk image"),
        (vec![write_file("mbr", &[&[0; 510], b"\x55\xaa", &[1; PAGE_SIZE - 512]])?], "a disk image"),
        (vec![write_file("ext4", &[&[0; 1080], b"\x53\xef", &[1; PAGE_SIZE - 1082]])?], "a disk image"),
        (vec![write_file("saved", &[b"LibvirtQemudSave", &[1; PAGE_SIZE - 16]])?], "without --memory-only"),
        (vec![write_file("zst", &[b"\x28\xb5\x2f\xfd", &[1; PAGE_SIZE - 4]])?], "compressed with zstd"),
        (vec![write_file("zeros", &[&[0; PAGE_SIZE]])?], "only zeros"),
        (vec![directory.path().to_owned()], "not a regular file"),
        (vec![directory.path().join("absent")], "absent: No such file"),
        (vec![valid_path.clone(), valid_path], "given twice"),
    ] {
        run_estimate(&paths, &[]).assert_failure(expected);
    }
    Ok(())
}
