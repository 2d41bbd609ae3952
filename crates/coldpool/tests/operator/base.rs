//! `coldpool base`, and `coldpool estimate --base`.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, symlink};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;
use coldpool_segment::PAGE_SIZE;
use gptman::{GPT, GPTPartitionEntry};
use mbrman::{BOOT_INACTIVE, CHS, MBR, MBRPartitionEntry};

use crate::estimate::{generate_random_bytes, run_estimate, run_monitor_commands, write_dump};
use crate::support::{MIB, Outcome, PROGRAM, run_command};

const SECTOR_SIZE: u32 = 512;
/// Not a multiple of the page size.
const PARTITION_SECTOR: u32 = 63;

pub fn run_base(directory: &Path, arguments: &str) -> Outcome {
    run_command(Command::new(PROGRAM).current_dir(directory).arg("base").args(arguments.split(' ')))
}

pub fn run_qemu_img(directory: &Path, arguments: &str) {
    run_command(Command::new("qemu-img").current_dir(directory).args(arguments.split(' '))).assert_success();
}

/// Builds a base from `input`, and returns what an isolated guest with the RAM `content` then stores.
fn measure_stored_bytes(directory: &Path, input: &str, content: &[u8]) -> Result<usize> {
    run_base(directory, &format!("build --output image.base {input}")).assert_success();
    let (base_path, dump_path) = (directory.join("image.base"), write_dump(directory, "guest", &[content])?);
    let report = run_estimate(&[dump_path], &["--json", "--base", base_path.to_str().unwrap()]).parse_json();
    assert_eq!(report["base_bytes"], base_path.metadata()?.len());
    Ok(serde_json::from_value(report["domain_per_guest"]["first_pass"]["stored_bytes"].clone())?)
}

/// Creates a sparse disk that has `content` at [`PARTITION_SECTOR`], and returns it with the content's sector count.
fn create_disk(path: PathBuf, content: &[u8]) -> Result<(File, u32)> {
    let file = File::create_new(path)?;
    file.set_len(64 * MIB as u64)?;
    file.write_all_at(content, (PARTITION_SECTOR * SECTOR_SIZE).into())?;
    Ok((file, u32::try_from(content.len())? / SECTOR_SIZE))
}

pub fn write_gpt_disk(path: PathBuf, content: &[u8]) -> Result<()> {
    let (mut file, sector_count) = create_disk(path, content)?;
    let mut table = GPT::new_from(&mut file, SECTOR_SIZE.into(), [1; 16])?;
    table[1] = GPTPartitionEntry {
        partition_type_guid: [2; 16],
        unique_partition_guid: [3; 16],
        starting_lba: PARTITION_SECTOR.into(),
        ending_lba: (PARTITION_SECTOR + sector_count - 1).into(),
        ..GPTPartitionEntry::empty()
    };
    table.write_into(&mut file)?;
    Ok(GPT::write_protective_mbr_into(&mut file, SECTOR_SIZE.into())?)
}

fn write_mbr_disk(path: PathBuf, content: &[u8]) -> Result<()> {
    let (mut file, sectors) = create_disk(path, content)?;
    let mut table = MBR::new_from(&mut file, SECTOR_SIZE, [1; 4])?;
    table[1] = MBRPartitionEntry {
        boot: BOOT_INACTIVE,
        first_chs: CHS::empty(),
        sys: 0x83,
        last_chs: CHS::empty(),
        starting_lba: PARTITION_SECTOR,
        sectors,
    };
    Ok(table.write_into(&mut file)?)
}

#[test]
fn each_kind_of_input_yields_the_pages_that_a_guest_has_in_ram() -> Result<()> {
    let temporary_directory = tempfile::tempdir()?;
    let (directory, content) = (temporary_directory.path(), generate_random_bytes(4 * MIB)?);
    write_dump(directory, "raw.ram", &[&content])?;
    let qemu_arguments = "-m 16M -device loader,file=raw.ram,addr=0x200000,force-raw=on";
    run_monitor_commands(directory, qemu_arguments, "dump-guest-memory golden.elf")?;
    write_gpt_disk(directory.join("gpt.raw"), &content)?;
    write_mbr_disk(directory.join("mbr.raw"), &content)?;
    run_qemu_img(directory, "convert -c -O qcow2 gpt.raw gpt.qcow2");

    for input in ["raw.ram", "golden.elf", "gpt.raw", "mbr.raw", "gpt.qcow2"] {
        let stored_bytes = measure_stored_bytes(directory, input, &content)?;
        assert!(stored_bytes < content.len() / 100, "{input}: {stored_bytes} bytes");
    }
    assert!(measure_stored_bytes(directory, "raw.ram", &generate_random_bytes(MIB)?)? > MIB);
    Ok(())
}

#[test]
fn a_directory_yields_its_files_padded_to_pages_and_not_the_targets_of_links() -> Result<()> {
    let temporary_directory = tempfile::tempdir()?;
    let directory = temporary_directory.path();
    fs::create_dir_all(directory.join("root/usr"))?;
    let mut page_cache = Vec::new();
    for index in 0..100 {
        let content = generate_random_bytes(PAGE_SIZE + 3000)?;
        write_dump(directory, &format!("root/usr/{index}"), &[&content])?;
        page_cache.extend([content, vec![0; PAGE_SIZE - 3000]].concat());
    }
    write_dump(directory, "root/empty", &[])?;
    symlink(write_dump(directory, "secret", &[&generate_random_bytes(MIB)?])?, directory.join("root/link"))?;

    assert_eq!(measure_stored_bytes(directory, "root", &page_cache)?, PAGE_SIZE);
    assert_eq!(run_base(directory, "info --json image.base").parse_json()["page_count"], 200);
    Ok(())
}

#[test]
fn equal_content_gives_equal_bases() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let content = &fs::read(PROGRAM)?[PAGE_SIZE..][..2 * MIB];
    write_dump(directory.path(), "once", &[content])?;
    write_dump(directory.path(), "twice", &[content, &[0; MIB], content])?;

    let summary = run_base(directory.path(), "build --output first once").assert_success();
    run_base(directory.path(), "build --output second twice once").assert_success();

    assert!(fs::read(directory.path().join("first"))? == fs::read(directory.path().join("second"))?);
    assert_eq!(run_base(directory.path(), "info second").assert_success(), summary);
    Ok(())
}

#[test]
fn a_failed_build_names_its_cause_and_changes_no_file() -> Result<()> {
    let temporary_directory = tempfile::tempdir()?;
    let (directory, content) = (temporary_directory.path(), generate_random_bytes(MIB)?);
    write_dump(directory, "ram", &[&content])?;
    write_dump(directory, "zeros", &[&[0; PAGE_SIZE]])?;
    write_dump(directory, "image.xz", &[b"\xfd7zXZ\0", &content])?;
    write_dump(directory, "broken.qcow2", &[b"QFI\xfb", &[0; 100]])?;
    write_mbr_disk(directory.join("short.raw"), &content)?;
    File::options().write(true).open(directory.join("short.raw"))?.set_len(MIB as u64)?;
    run_qemu_img(directory, "create -f qcow2 -F raw -b ram overlay.qcow2");
    run_qemu_img(directory, "create -f qcow2 -o data_file=data external.qcow2 1M");
    run_base(directory, "build --output base ram").assert_success();
    let read_files = || -> Result<std::collections::BTreeMap<_, _>> {
        fs::read_dir(directory)?
            .flatten()
            .map(|entry| Ok((entry.file_name(), fs::read(entry.path())?)))
            .collect()
    };
    let expected_files = read_files()?;

    for (arguments, expected) in [
        ("base ram absent", "absent: No such file"),
        ("base zeros", "only zeros"),
        ("base image.xz", "compressed with xz"),
        ("base broken.qcow2", "qemu-img failed"),
        ("base short.raw", "short.raw: truncated"),
        ("base overlay.qcow2", "backing file"),
        ("base external.qcow2", "external data file"),
        ("base base", "this is a base"),
        ("base /dev/null", "not a regular file"),
        ("ram zeros", "ram exists and is not a base"),
        ("absent/base ram", "cannot write absent/base"),
    ] {
        run_base(directory, &format!("build --output {arguments}")).assert_failure(expected);
    }
    assert!(read_files()? == expected_files);
    Ok(())
}

#[test]
fn a_truncated_or_damaged_base_is_refused() -> Result<()> {
    let temporary_directory = tempfile::tempdir()?;
    let directory = temporary_directory.path();
    let dump_paths = [write_dump(directory, "ram", &[&generate_random_bytes(MIB)?])?];
    run_base(directory, "build --output base ram").assert_success();
    let mut bytes = fs::read(directory.join("base"))?;
    write_dump(directory, "short", &[&bytes[..MIB]])?;
    bytes[MIB / 2] ^= 1;
    write_dump(directory, "damaged", &[&bytes])?;

    for (name, expected) in
        [("short", "truncated"), ("damaged", "does not match its digest"), ("ram", "not a base")]
    {
        run_base(directory, &format!("info {name}")).assert_failure(expected);
        run_estimate(&dump_paths, &["--base", directory.join(name).to_str().unwrap()])
            .assert_failure(expected);
    }
    Ok(())
}
