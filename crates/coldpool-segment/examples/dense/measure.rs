//! Encodes each guest as an isolated VM, and decodes it in order and at random.

use std::fs::File;
use std::hint::black_box;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use coldpool_segment::{
    Base, BaseId, Header, MAX_DECODED_RECORDS, PAGE_SIZE, PageReader, SegmentSource, read_base_ids,
};
use rayon::prelude::*;
use rustix::time::{ClockId, clock_gettime};

use crate::store::{Guest, Limits, encode_guest, open_bases};

const MIB: f64 = (1 << 20) as f64;
/// The net ratio charges each VM this much for its client, and its share of one base.
const CLIENT_MIB: f64 = 4.0;
const VMS_PER_BASE: f64 = 25.0;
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
    // A client does not map its bases.
    let load_base =
        |path: &PathBuf| anyhow::Ok(Arc::new(Base::open_file(path)?.load_into_memory()?) as Arc<Base>);
    let client_bases = options.bases.iter().map(load_base).collect::<anyhow::Result<Vec<_>>>()?;
    let measurements = options
        .guests
        .par_iter()
        .with_max_len(1)
        .map(|path| measure_guest(path, [&bases, &client_bases], options));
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

fn measure_guest(
    path: &Path,
    [bases, client_bases]: [&[Arc<Base>]; 2],
    options: &Options,
) -> anyhow::Result<Measurement> {
    let guest = Guest::read(File::open(path).with_context(|| path.display().to_string())?, bases)?;
    let mut measurement = Measurement { nonzero_count: guest.nonzero_count, ..Measurement::default() };
    let start_time = get_cpu_time();
    let stored = encode_guest(&guest, bases, &options.limits, |_| ())?;
    measurement.encoding_time = get_cpu_time() - start_time;
    measurement.stored_bytes =
        stored.segments.iter().map(|(_, header)| header.get_size().next_multiple_of(PAGE_SIZE)).sum();

    let segments = stored.segments.into_iter().map(|(file, header)| {
        Ok(Segment { base_ids: read_base_ids(&file, &header)?, file, header, bases: client_bases })
    });
    let segments = segments.collect::<io::Result<Vec<_>>>()?;
    let pages: Vec<_> = (guest.pages.iter().zip(stored.locations))
        .filter_map(|(page, (position, index))| Some((page.get_own_bytes()?, &segments[position], index)))
        .collect();
    ensure!(!pages.is_empty(), "{} has no page to encode", path.display());
    measurement.encoded_count = pages.len();
    let (mut reader, start_time) = (PageReader::new()?, get_cpu_time());
    for &(page, segment, index) in &pages {
        ensure!(
            reader.read_page(segment, &segment.header, index)? == page,
            "a page of {} differs",
            path.display()
        );
    }
    measurement.in_order_time = get_cpu_time() - start_time;
    measurement.in_order_decode_count = reader.get_decoded_count();

    let mut cache_filler = vec![0_u8; 4 << 20];
    for fault_index in 0..FAULTS_PER_GUEST {
        let (page, segment, index) = pages[fault_index * 2_654_435_761 % pages.len()];
        // Evicts the L1 and L2 caches.
        black_box(&mut cache_filler).iter_mut().step_by(64).for_each(|byte| *byte = byte.wrapping_add(1));
        let (start_count, start_time) = (reader.get_decoded_count(), Instant::now());
        let decoded_page = reader.read_page(segment, &segment.header, index)?;
        measurement.fault_times.push(start_time.elapsed());
        ensure!(decoded_page == page && reader.get_decoded_count() - start_count <= MAX_DECODED_RECORDS);
        measurement.fault_decode_count += reader.get_decoded_count() - start_count;
    }
    Ok(measurement)
}

fn get_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is positive")
}

/// A segment as a client holds it.
struct Segment<'a> {
    file: File,
    header: Header,
    base_ids: Vec<BaseId>,
    bases: &'a [Arc<Base>],
}

impl SegmentSource for Segment<'_> {
    fn read_bytes(&self, offset: usize, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_bytes(offset, buffer)
    }

    fn find_base(&self, id: BaseId) -> Option<&Base> {
        self.bases.iter().map(Arc::as_ref).find(|base| base.get_id() == id)
    }

    fn get_base_id(&self, _: &Header, position: usize) -> Option<BaseId> {
        self.base_ids.get(position).copied()
    }
}
