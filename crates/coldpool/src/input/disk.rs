//! Finds the pages of a disk image as a guest's page cache holds them: aligned to the start of each partition.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::{Command, Output, Stdio};

use anyhow::{Context, ensure};
use gptman::GPTHeader;
use mbrman::MBR;
use serde::Deserialize;

use super::PageFile;

const MBR_SECTOR_SIZE: u32 = 512;
const MAX_GPT_ENTRY_COUNT: u32 = 1 << 16;
const QCOW2_BACKING_FILE_OFFSET: Range<usize> = 8..16;
/// The low byte of `incompatible_features`, which version 2 lacks.
const QCOW2_FEATURES_OFFSET: usize = 79;
const QCOW2_EXTERNAL_DATA_FILE: u8 = 1 << 2;
/// `qemu-img check` found unused clusters, which harm no data.
const LEAK_EXIT_CODE: i32 = 3;
const TRUNCATION_ERROR: &str = "the image is truncated or damaged";

/// An entry of `qemu-img map`.
#[derive(Deserialize)]
struct ImageExtent {
    data: bool,
    offset: Option<u64>,
    length: u64,
}

pub fn open_raw_disk(path: &Path, file: File) -> anyhow::Result<PageFile> {
    let mut byte_ranges = find_partitions(&file);
    if byte_ranges.is_empty() {
        byte_ranges.push(0..file.metadata()?.len());
    }
    PageFile::new(path, file, byte_ranges)
}

/// Unlike `GPT::read_from`, this neither panics nor exhausts the memory on a malformed table.
fn find_gpt_partitions(
    mut file: &File,
    sector_size: u64,
    header_position: SeekFrom,
) -> Option<Vec<Range<u64>>> {
    file.seek(header_position).ok()?;
    let sector_count = file.metadata().ok()?.len() / sector_size;
    let header = GPTHeader::read_from(&mut file).ok().filter(|header| {
        header.number_of_partition_entries <= MAX_GPT_ENTRY_COUNT
            && header.size_of_partition_entry == 128
            && header.partition_entry_lba < sector_count
    })?;
    let get_offset = |sector: u64| sector.saturating_mul(sector_size);
    let partitions =
        header.read_partitions(&mut file, sector_size).ok()?.into_iter().filter(|entry| entry.is_used());
    Some(
        partitions
            .map(|entry| get_offset(entry.starting_lba)..get_offset(entry.ending_lba.saturating_add(1)))
            .collect(),
    )
}

fn find_partitions(mut file: &File) -> Vec<Range<u64>> {
    // The header is in the second sector, and its backup in the last.
    let find_table = |sector_size: u32| {
        let positions = [SeekFrom::Start(sector_size.into()), SeekFrom::End(-i64::from(sector_size))];
        positions.into_iter().find_map(|position| find_gpt_partitions(file, sector_size.into(), position))
    };
    if let Some(partitions) = [512, 4096].into_iter().find_map(find_table) {
        partitions
    } else if let Ok(table) = MBR::read_from(&mut file, MBR_SECTOR_SIZE) {
        let get_bytes = |sector_count: u32| u64::from(sector_count) * u64::from(MBR_SECTOR_SIZE);
        let partitions =
            table.iter().map(|(_, entry)| entry).filter(|entry| entry.is_used() && !entry.is_extended());
        partitions
            .map(|entry| {
                get_bytes(entry.starting_lba)..get_bytes(entry.starting_lba) + get_bytes(entry.sectors)
            })
            .collect()
    } else {
        Vec::new()
    }
}

/// Converts the image to a sparse, unnamed file in `scratch_directory`.
pub fn open_qcow2_disk(path: &Path, file: File, scratch_directory: &Path) -> anyhow::Result<PageFile> {
    let mut header = [0; QCOW2_FEATURES_OFFSET + 1];
    file.read_exact_at(&mut header, 0).context("cannot read the qcow2 header")?;
    let has_data_file = header[7] >= 3 && header[QCOW2_FEATURES_OFFSET] & QCOW2_EXTERNAL_DATA_FILE != 0;
    // A downloaded image could name any file of this host, and every VM can read what enters a base.
    ensure!(
        header[QCOW2_BACKING_FILE_OFFSET] == [0; 8] && !has_data_file,
        "the image has a backing file or an external data file; if that is public too, \
         merge them with `qemu-img convert`"
    );
    let create_file = || {
        tempfile::tempfile_in(scratch_directory)
            .with_context(|| format!("cannot create a temporary file in {}", scratch_directory.display()))
    };
    let has_compressed_clusters = check_qcow2_completeness(&file).context(TRUNCATION_ERROR)?;
    let raw_file = create_file()?;
    run_qemu_img("convert", &file, &["-O", "raw", "/dev/stdout"], raw_file.try_clone()?.into())?;
    if has_compressed_clusters {
        // The tables have the end of such a cluster only in sectors, and zlib decodes the zeros beyond the end of the file.
        // A complete image has the same content whatever follows it.
        let (mut padded_file, mut file) = (create_file()?, &file);
        file.rewind()?;
        io::copy(&mut file.chain(&[0xff; 4096][..]), &mut padded_file).context("cannot copy the image")?;
        run_qemu_img(
            "compare",
            &padded_file,
            &["-q", "-F", "raw", "/dev/stdout"],
            raw_file.try_clone()?.into(),
        )
        .context(TRUNCATION_ERROR)?;
    }
    open_raw_disk(path, raw_file)
}

/// `qemu-img convert` reads the tables and clusters beyond the end of the file as zeros. Returns whether the
/// image has compressed clusters, whose ends this cannot check.
fn check_qcow2_completeness(file: &File) -> anyhow::Result<bool> {
    run_qemu_img("check", file, &[], Stdio::null())?;
    // That check accepts a last cluster that is incomplete.
    let extents: Vec<ImageExtent> =
        serde_json::from_slice(&run_qemu_img("map", file, &["--output=json"], Stdio::piped())?)?;
    let ends =
        extents.iter().filter(|extent| extent.data).filter_map(|extent| Some(extent.offset? + extent.length));
    let (size, end) = (file.metadata()?.len(), ends.max().unwrap_or(0));
    ensure!(end <= size, "it has {size} bytes, but its tables imply {end}");
    Ok(extents.iter().any(|extent| extent.data && extent.offset.is_none()))
}

fn run_qemu_img(
    subcommand: &str,
    image: &File,
    arguments: &[&str],
    output: Stdio,
) -> anyhow::Result<Vec<u8>> {
    let Output { status, stdout, stderr } = Command::new("qemu-img")
        .args([subcommand, "-f", "qcow2", "/dev/stdin"])
        .args(arguments)
        .stdin(image.try_clone()?)
        .stdout(output)
        .output()
        .context("cannot run qemu-img, which reads qcow2 images; Debian's package is qemu-utils")?;
    let errors = String::from_utf8_lossy(&stderr);
    ensure!(
        matches!(status.code(), Some(0 | LEAK_EXIT_CODE)),
        "qemu-img failed: {}",
        errors.lines().next().map_or(status.to_string(), str::to_owned)
    );
    Ok(stdout)
}
