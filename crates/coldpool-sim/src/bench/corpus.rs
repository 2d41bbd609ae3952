//! Derives fleets and reference figures from the dumps.

use std::collections::HashSet;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Result, ensure};
use coldpool_segment::{PAGE_SIZE, Page};
use coldpool_sim::{ContentSource, VmSpec};
use tempfile::NamedTempFile;
use twox_hash::XxHash3_128;

/// One page in this many decides whether a slice is dense.
const SAMPLE_STRIDE_PAGES: usize = 97;

fn get_dump_path(spec: &VmSpec) -> &Path {
    spec.content.get_dump_path().expect("the corpus consists of dumps")
}

fn read_non_zero_page(file: &File, offset: usize) -> Result<Option<Page>> {
    let mut page = [0; PAGE_SIZE];
    file.read_exact_at(&mut page, offset as u64)?;
    Ok((page != [0; PAGE_SIZE]).then_some(page))
}

/// Returns `vm_count` VMs: one per dump, then slices that are at least 80% non-zero, repeated as needed.
/// The large VMs come first, because a skewed load needs most pages from them.
pub fn extend_with_slices(dump_specs: &[VmSpec], vm_count: usize, slice_bytes: usize) -> Result<Vec<VmSpec>> {
    let mut slices = Vec::new();
    for spec in dump_specs {
        let path = get_dump_path(spec);
        let file = File::open(path)?;
        for start in (0..spec.size_bytes / slice_bytes).map(|slice_index| slice_index * slice_bytes) {
            let offsets = (start..start + slice_bytes).step_by(SAMPLE_STRIDE_PAGES * PAGE_SIZE);
            let samples =
                offsets.map(|offset| read_non_zero_page(&file, offset)).collect::<Result<Vec<_>>>()?;
            if samples.iter().flatten().count() * 5 >= samples.len() * 4 {
                slices.push(ContentSource::Dump { path: path.into(), offset_bytes: start as u64 });
            }
        }
    }
    ensure!(!slices.is_empty(), "no slice of {slice_bytes} bytes of the dumps is 80% non-zero");
    let slice_specs = slices.into_iter().cycle().enumerate();
    let slice_specs =
        slice_specs.map(|(index, content)| VmSpec::new(format!("slice-{index}"), slice_bytes, content));
    Ok(dump_specs.iter().cloned().chain(slice_specs).take(vm_count).collect())
}

/// Returns one VM that holds all dumps in sequence, and the sparse temporary file with its content.
pub fn concatenate_dumps(dump_specs: &[VmSpec]) -> Result<(VmSpec, NamedTempFile)> {
    let (output, mut size_bytes) = (NamedTempFile::new_in("/dev/shm")?, 0);
    for spec in dump_specs {
        let file = File::open(get_dump_path(spec))?;
        for offset in (0..spec.size_bytes).step_by(PAGE_SIZE) {
            if let Some(page) = read_non_zero_page(&file, offset)? {
                output.as_file().write_all_at(&page, (size_bytes + offset) as u64)?;
            }
        }
        size_bytes += spec.size_bytes;
    }
    output.as_file().set_len(size_bytes as u64)?;
    let content = ContentSource::Dump { path: output.path().into(), offset_bytes: 0 };
    Ok((VmSpec::new("large", size_bytes, content), output))
}

/// Returns the payload of ideal deduplication followed by zstd level 1 on single pages.
pub fn compute_zstd_payload_bytes(dump_specs: &[VmSpec]) -> Result<usize> {
    let mut compressor = zstd::bulk::Compressor::new(1)?;
    let mut hashes = HashSet::new();
    let mut payload_bytes = 0;
    for spec in dump_specs {
        let file = File::open(get_dump_path(spec))?;
        for offset in (0..spec.size_bytes).step_by(PAGE_SIZE) {
            if let Some(page) = read_non_zero_page(&file, offset)?
                && hashes.insert(XxHash3_128::oneshot(&page))
            {
                payload_bytes += compressor.compress(&page)?.len().min(PAGE_SIZE);
            }
        }
    }
    Ok(payload_bytes)
}
