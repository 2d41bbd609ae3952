//! Counts the stored copies of known pages, from the segments that the VM processes have open.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use anyhow::Result;
use coldpool_segment::{DomainId, Fingerprint, Page, SegmentId, read_header};
use coldpool_sim::wait_until;
use zerocopy::IntoBytes;

use crate::pool::{Pool, TIMEOUT};

pub struct PageCounts {
    /// Copies in all segments together.
    pub stored: usize,
    /// For each process, the distinct pages in its segments.
    pub held: Vec<usize>,
}

/// Counts `pages` at a time when no compaction round holds second copies.
pub fn count_pages(pool: &mut Pool, pids: &[u32], pages: &[Page]) -> Result<PageCounts> {
    let identity = fs::read_to_string(pool.service.get_socket_path("test").with_file_name("identity"))?;
    let domain_id = DomainId(u128::from_str_radix(identity.trim(), 16)?);
    let fingerprints: HashSet<_> = pages.iter().map(Fingerprint::compute).collect();
    let mut counts = PageCounts { stored: 0, held: Vec::new() };
    wait_until(TIMEOUT, "a pause between compaction rounds", || {
        let round_count = pool.service.get_status()?.compaction.finished_round_count;
        let (mut copy_counts, mut held) = (HashMap::new(), Vec::new());
        for pid in pids {
            let mut held_pages = HashSet::new();
            for entry in fs::read_dir(format!("/proc/{pid}/fd"))? {
                if let Some((id, mut copies)) = read_fingerprints(&entry?.path(), domain_id) {
                    copies.retain(|fingerprint| fingerprints.contains(fingerprint));
                    copy_counts.insert(id, copies.len());
                    held_pages.extend(copies);
                }
            }
            held.push(held_pages.len());
        }
        counts = PageCounts { stored: copy_counts.values().sum(), held };
        let compaction = pool.service.get_status()?.compaction;
        Ok((compaction.active_round_count, compaction.finished_round_count) == (0, round_count))
    })?;
    Ok(counts)
}

/// Returns `None` for a descriptor that is not a segment, or has been closed.
fn read_fingerprints(path: &Path, domain_id: DomainId) -> Option<(SegmentId, Vec<Fingerprint>)> {
    fs::read_link(path).ok().filter(|target| target.to_string_lossy().contains("memfd:coldpool-segment"))?;
    let file = File::open(path).ok()?;
    let metadata = file.metadata().ok()?;
    let id = SegmentId(metadata.ino());
    let header = read_header(&file, metadata.len().try_into().ok()?, id, domain_id).ok()?;
    let mut fingerprints = vec![Fingerprint::UNUSED; header.get_index_count()];
    file.read_exact_at(fingerprints.as_mut_bytes(), header.get_fingerprint_range().start as u64).ok()?;
    Some((id, fingerprints))
}
