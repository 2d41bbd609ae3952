//! Reads the access traces of real guests.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use coldpool_policy::CHUNK_PAGES;
use coldpool_workload::{Oracle, TICK_SECONDS};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::vm::Step;
use crate::page_savings::compute_page_savings;

/// A trace has no order within a step. So many adjacent pages count as a scan.
const MIN_SCAN_PAGES: usize = 64;

/// The chunks that the guest ever accessed. With huge pages, those are its populated memory.
pub struct RecordedTrace {
    pub page_count: usize,
    /// The index in the guest's RAM of each chunk.
    used_chunks: Vec<usize>,
    /// The accessed pages of each recorded step, ascending.
    steps: Vec<Vec<u32>>,
    steps_per_tick: usize,
}

impl RecordedTrace {
    pub fn read(path: &Path) -> Result<Self> {
        let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        Self::parse(&bytes).with_context(|| format!("invalid trace {}", path.display()))
    }

    pub(super) fn parse(bytes: &[u8]) -> Result<Self> {
        let (page_count, step_ms, bitmaps) = split_header(bytes)
            .context("expected the first line `coldpool-trace 1 pages=COUNT step_ms=MS`")?;
        let tick = Duration::from_secs_f64(TICK_SECONDS);
        let tick_ms = usize::try_from(tick.as_millis())?;
        ensure!(tick_ms.is_multiple_of(step_ms), "step_ms={step_ms} does not divide {tick_ms}");
        ensure!(
            page_count > 0 && page_count.is_multiple_of(CHUNK_PAGES) && u32::try_from(page_count).is_ok(),
            "pages={page_count} is not a positive multiple of {CHUNK_PAGES} below 2^32"
        );
        // A recording that was stopped ends in an incomplete bitmap.
        let bitmaps = bitmaps.chunks_exact(page_count / 8);
        let get_chunk =
            |bitmap: &'_ [u8], index: usize| bitmap[index * CHUNK_PAGES / 8..][..CHUNK_PAGES / 8].to_vec();
        let used_chunks: Vec<_> = (0..page_count / CHUNK_PAGES)
            .filter(|index| {
                bitmaps.clone().any(|bitmap| get_chunk(bitmap, *index).iter().any(|byte| *byte != 0))
            })
            .collect();
        ensure!(!used_chunks.is_empty(), "it has no access");
        let list_pages = |bitmap: &[u8]| {
            let bytes = used_chunks.iter().flat_map(|index| get_chunk(bitmap, *index));
            let bits = bytes.flat_map(|byte| (0..8).map(move |bit| byte >> bit & 1 == 1));
            (0..).zip(bits).filter_map(|(page, is_accessed)| is_accessed.then_some(page)).collect()
        };
        Ok(Self {
            page_count: used_chunks.len() * CHUNK_PAGES,
            steps: bitmaps.map(list_pages).collect(),
            steps_per_tick: tick_ms / step_ms,
            used_chunks,
        })
    }

    /// Returns the bytes that the oracle saves after each tick, if the pages have the contents of the dump at `ram_path`.
    pub fn compute_oracle_savings(&self, ram_path: &Path) -> Result<Vec<f64>> {
        let describe_error = || format!("cannot read {}", ram_path.display());
        let file = File::open(ram_path).with_context(describe_error)?;
        let page_savings = compute_page_savings(self.page_count.try_into()?, |index, page| {
            let (chunk_index, offset) = (index as usize / CHUNK_PAGES, index as usize % CHUNK_PAGES);
            let position = (self.used_chunks[chunk_index] * CHUNK_PAGES + offset) * page.len();
            file.read_exact_at(page, position as u64).with_context(describe_error)
        })?;
        let mut oracle = Oracle::new(page_savings);
        let ticks = self.steps.chunks_exact(self.steps_per_tick);
        Ok(ticks
            .map(|steps| oracle.record_tick(steps.iter().flatten().copied()).saved_bytes as f64)
            .collect())
    }

    /// Yields one step per tick. A page that every recorded step of a tick lists gets `hot_rate` accesses per second.
    pub fn generate_steps(&self, hot_rate: f64) -> impl Iterator<Item = Step> {
        let mut generator = SmallRng::seed_from_u64(0);
        self.steps.chunks_exact(self.steps_per_tick).map(move |steps| {
            let (mut accesses, mut step_counts) = (Vec::new(), vec![0; self.page_count]);
            for (step_index, pages) in steps.iter().enumerate() {
                for run in pages.chunk_by(|page, next| page + 1 == *next) {
                    let scan_start = generator.random_range(0.0..0.9);
                    for (index, &page) in run.iter().enumerate() {
                        let share = match run.len() {
                            MIN_SCAN_PAGES.. => scan_start + 0.1 * index as f32 / run.len() as f32,
                            _ => generator.random(),
                        };
                        accesses.push((page, (step_index as f32 + share) / steps.len() as f32));
                        step_counts[page as usize] += 1;
                    }
                }
            }
            let get_rate = |count: usize| if count == steps.len() { hot_rate } else { 0.0 };
            let page_rates = Some(step_counts.into_iter().map(get_rate).collect());
            Step { duration: Duration::from_secs_f64(TICK_SECONDS), accesses, page_rates }
        })
    }
}

fn split_header(bytes: &[u8]) -> Option<(usize, usize, &[u8])> {
    let (line, rest) = bytes.split_at(bytes.iter().position(|byte| *byte == b'\n')?);
    let fields = str::from_utf8(line).ok()?.strip_prefix("coldpool-trace 1 pages=")?;
    let (page_count, step_ms) = fields.split_once(" step_ms=")?;
    Some((page_count.parse().ok()?, step_ms.parse().ok()?, &rest[1..]))
}
