//! Encodes each guest as an isolated VM, and decodes it in order and at random.

use std::fs::File;
use std::hint::black_box;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use coldpool_segment::dense::{
    BasePageReader, MAX_DECODED_RECORDS, MAX_REFERENCES, PayloadDecoder, Reference,
};
use coldpool_segment::{Base, PAGE_SIZE, Page, PageIndex, RecordKind};
use rayon::prelude::*;
use rustix::time::{ClockId, clock_gettime};
use zstd::zstd_safe::DCtx;

use crate::store::{Guest, Limits, StoredRecord, encode_guest, open_bases};

const MIB: f64 = (1 << 20) as f64;
/// The net ratio charges each VM this much for its client, and its share of one base.
const CLIENT_MIB: f64 = 4.0;
const VMS_PER_BASE: f64 = 25.0;
const CACHE_PAGES: usize = 64;
const FAULTS_PER_GUEST: usize = 1000;

#[derive(clap::Args)]
pub struct Options {
    #[arg(long = "base")]
    bases: Vec<PathBuf>,
    #[command(flatten)]
    limits: Limits,
    /// Dumps of guest RAM.
    #[arg(required = true)]
    guests: Vec<PathBuf>,
}

#[derive(Default)]
struct Measurement {
    nonzero_count: usize,
    stored_bytes: usize,
    encoded_count: usize,
    encoding_time: Duration,
    in_order_time: Duration,
    in_order_decode_count: usize,
    fault_times: Vec<Duration>,
    fault_decode_count: usize,
}

pub fn measure_guests(options: &Options) -> anyhow::Result<()> {
    let bases = open_bases(&options.bases)?;
    let measurements =
        options.guests.par_iter().with_max_len(1).map(|path| measure_guest(path, &bases, options));
    let measurements = measurements.collect::<anyhow::Result<Vec<_>>>()?;
    let base_mib = bases.iter().map(|base| base.get_header().get_size() as f64 / MIB).sum::<f64>();
    let overhead_mib = CLIENT_MIB + base_mib / bases.len().max(1) as f64 / VMS_PER_BASE;
    println!(
        "{:24} {:>8} {:>8} {:>6} | {:>9} {:>7} | {:>8} {:>7} | {:>7} {:>6} {:>7}",
        "guest",
        "MiB",
        "stored",
        "net",
        "CPU-s/GiB",
        "µs/page",
        "in order",
        "decodes",
        "cold µs",
        "p99",
        "decodes"
    );
    for (path, measurement) in options.guests.iter().zip(&measurements) {
        print_row(&path.file_stem().unwrap_or_default().to_string_lossy(), &[measurement], overhead_mib);
    }
    print_row("all", &measurements.iter().collect::<Vec<_>>(), overhead_mib);
    Ok(())
}

/// Times per page are per encoded page: one that is distinct and in no base.
fn print_row(name: &str, measurements: &[&Measurement], overhead_mib: f64) {
    let sum = |get_value: fn(&Measurement) -> f64| measurements.iter().copied().map(get_value).sum::<f64>();
    let input_mib = sum(|guest| (guest.nonzero_count * PAGE_SIZE) as f64) / MIB;
    let stored_mib = sum(|guest| guest.stored_bytes as f64) / MIB;
    let encoded_count = sum(|guest| guest.encoded_count as f64);
    let encoding_seconds = sum(|guest| guest.encoding_time.as_secs_f64());
    let mut fault_times: Vec<_> = measurements.iter().flat_map(|guest| &guest.fault_times).collect();
    fault_times.sort();
    // The slowest 0.2% are preemptions.
    let typical_times = &fault_times[..fault_times.len() * 998 / 1000];
    println!(
        "{name:24} {input_mib:8.1} {stored_mib:8.2} {:6.3} | {:9.2} {:7.1} | {:8.2} {:7.2} | {:7.1} {:6.1} {:7.2}",
        input_mib / (stored_mib + overhead_mib * measurements.len() as f64),
        encoding_seconds / input_mib * 1024.0,
        encoding_seconds * 1e6 / encoded_count,
        sum(|guest| guest.in_order_time.as_secs_f64()) * 1e6 / encoded_count,
        sum(|guest| guest.in_order_decode_count as f64) / encoded_count,
        typical_times.iter().copied().sum::<Duration>().as_secs_f64() * 1e6 / typical_times.len() as f64,
        fault_times[fault_times.len() * 99 / 100].as_secs_f64() * 1e6,
        sum(|guest| guest.fault_decode_count as f64) / fault_times.len() as f64,
    );
}

fn measure_guest(path: &Path, bases: &[Arc<Base>], options: &Options) -> anyhow::Result<Measurement> {
    let guest = Guest::read(File::open(path).with_context(|| path.display().to_string())?, bases)?;
    let mut measurement = Measurement { nonzero_count: guest.nonzero_count, ..Measurement::default() };
    let start_time = get_cpu_time();
    let (records, stored_bytes) = encode_guest(&guest, bases, &options.limits, |_| ());
    measurement.encoding_time = get_cpu_time() - start_time;
    measurement.stored_bytes = stored_bytes;

    let pages: Vec<_> =
        guest.pages.iter().enumerate().filter_map(|(index, page)| Some((index, &**page.as_ref()?))).collect();
    ensure!(!pages.is_empty(), "{} has no page to encode", path.display());
    measurement.encoded_count = pages.len();
    let mut reader = Reader::new(&guest, &records, bases)?;
    let start_time = get_cpu_time();
    for &(index, page) in &pages {
        ensure!(reader.read_page(index) == Some(page), "page {index} of {} differs", path.display());
    }
    measurement.in_order_time = get_cpu_time() - start_time;
    measurement.in_order_decode_count = std::mem::take(&mut reader.decode_count);

    let mut cache_filler = vec![0_u8; 4 << 20];
    for fault_index in 0..FAULTS_PER_GUEST {
        let (index, page) = pages[fault_index * 2_654_435_761 % pages.len()];
        // Evicts the L1 and L2 caches.
        black_box(&mut cache_filler).iter_mut().step_by(64).for_each(|byte| *byte = byte.wrapping_add(1));
        reader.cached_references.fill(None);
        let start_time = Instant::now();
        let decoded_page = reader.read_page(index).context("a record is malformed")?;
        measurement.fault_times.push(start_time.elapsed());
        ensure!(decoded_page == page && reader.decode_count <= MAX_DECODED_RECORDS);
        measurement.fault_decode_count += std::mem::take(&mut reader.decode_count);
    }
    Ok(measurement)
}

fn get_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is positive")
}

/// Decodes records through a cache of the least recently used pages.
struct Reader<'a> {
    guest: &'a Guest,
    records: &'a [StoredRecord],
    bases: &'a [Arc<Base>],
    decoder: PayloadDecoder,
    zstd_decoder: DCtx<'static>,
    base_reader: BasePageReader,
    cached_pages: Vec<Page>,
    cached_references: [Option<Reference>; CACHE_PAGES],
    use_times: [usize; CACHE_PAGES],
    time: usize,
    decode_count: usize,
}

impl<'a> Reader<'a> {
    fn new(guest: &'a Guest, records: &'a [StoredRecord], bases: &'a [Arc<Base>]) -> anyhow::Result<Self> {
        Ok(Self {
            guest,
            records,
            bases,
            decoder: PayloadDecoder::new()?,
            zstd_decoder: DCtx::create(),
            base_reader: BasePageReader::default(),
            cached_pages: vec![[0; PAGE_SIZE]; CACHE_PAGES],
            cached_references: [None; _],
            use_times: [0; _],
            time: 0,
            decode_count: 0,
        })
    }

    fn read_page(&mut self, index: usize) -> Option<&Page> {
        self.load_page(Reference::Segment(PageIndex::from_usize(index))).map(|slot| &self.cached_pages[slot])
    }

    /// Returns the slot of the cache that holds the page.
    fn load_page(&mut self, reference: Reference) -> Option<usize> {
        let cached_slot = self.cached_references.iter().position(|cached| *cached == Some(reference));
        let slot = cached_slot.or_else(|| self.decode_page(reference))?;
        self.time += 1;
        self.use_times[slot] = self.time;
        Some(slot)
    }

    fn decode_page(&mut self, reference: Reference) -> Option<usize> {
        let mut page = [0; PAGE_SIZE];
        match reference {
            Reference::Base(location) => {
                let base = self.bases.iter().find(|base| base.get_id() == location.base)?;
                self.base_reader.read_page(base, location.page, &mut page).then_some(())?;
            }
            Reference::Segment(index) => {
                let (record, mut slots) = (&self.records[index.to_usize()], [0; MAX_REFERENCES]);
                for (slot, reference) in slots.iter_mut().zip(&record.references) {
                    *slot = self.load_page(*reference)?;
                }
                match record.kind {
                    RecordKind::Dense => {
                        let pages = slots.map(|slot| &self.cached_pages[slot]);
                        self.decoder.decode(&record.payload, &pages[..record.references.len()], &mut page)?;
                    }
                    RecordKind::Zstd => {
                        _ = self.zstd_decoder.decompress(&mut page[..], &record.payload).ok()?
                    }
                    _ => page = **self.guest.pages[index.to_usize()].as_ref()?,
                }
            }
        }
        let slot = (0..CACHE_PAGES).min_by_key(|slot| self.use_times[*slot])?;
        (self.cached_references[slot], self.cached_pages[slot]) = (Some(reference), page);
        self.decode_count += 1;
        Some(slot)
    }
}
