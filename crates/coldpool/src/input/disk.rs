//! Finds the pages of a disk image as a guest's page cache holds them: aligned to the start of each partition.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, ensure};
use gptman::GPT;
use mbrman::MBR;

use super::PageFile;

const MBR_SECTOR_SIZE: u32 = 512;
const QCOW2_BACKING_FILE_OFFSET: Range<usize> = 8..16;
/// The low byte of `incompatible_features`, which version 2 lacks.
const QCOW2_FEATURES_OFFSET: usize = 79;
const QCOW2_EXTERNAL_DATA_FILE: u8 = 1 << 2;

pub fn open_raw_disk(path: &Path, file: File) -> anyhow::Result<PageFile> {
    let mut byte_ranges = find_partitions(&file);
    if byte_ranges.is_empty() {
        byte_ranges.push(0..file.metadata()?.len());
    }
    PageFile::new(path, file, byte_ranges)
}

fn find_partitions(mut file: &File) -> Vec<Range<u64>> {
    if let Ok(table) = GPT::find_from(&mut file) {
        let get_offset = |sector: u64| sector.saturating_mul(table.sector_size);
        let partitions = table.iter().map(|(_, entry)| entry).filter(|entry| entry.is_used());
        partitions
            .map(|entry| get_offset(entry.starting_lba)..get_offset(entry.ending_lba.saturating_add(1)))
            .collect()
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
    let raw_file = tempfile::tempfile_in(scratch_directory)
        .with_context(|| format!("cannot create a temporary file in {}", scratch_directory.display()))?;
    let output = Command::new("qemu-img")
        .args(["convert", "-f", "qcow2", "-O", "raw", "/dev/stdin", "/dev/stdout"])
        .stdin(file)
        .stdout(raw_file.try_clone()?)
        .output()
        .context("cannot run qemu-img, which reads qcow2 images; Debian's package is qemu-utils")?;
    ensure!(output.status.success(), "qemu-img failed: {}", String::from_utf8_lossy(&output.stderr).trim());
    open_raw_disk(path, raw_file)
}
