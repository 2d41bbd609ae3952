//! Trains the models: k-means over pages selects each model's pages, and k-means over contexts its tables.

use std::array;
use std::fs::{self, File};
use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use coldpool_segment::dense::training::*;
use coldpool_segment::{Base, PAGE_SIZE};
use multiversion::multiversion;
use rayon::prelude::*;
use zerocopy::{FromZeros, IntoBytes};

use crate::generated::generate_pages;
use crate::store::{Guest, GuestPage, Limits, encode_guest, open_bases};

/// Four times as many pages gain nothing.
const PAGES_PER_INPUT: usize = 15_000;
const GENERATED_PAGES: usize = 4000;
const ROUND_COUNT: usize = 8;
/// The weight, in samples, that a context gives to its class and to the contexts with its byte.
const PRIOR_SAMPLES: f32 = 12.0;
/// Every distribution is mixed with this much of the uniform one, for data unlike the training pages.
const UNIFORM_SHARE: f32 = 0.015;

#[derive(clap::Args)]
pub struct Options {
    /// The file to write.
    #[arg(long)]
    output: PathBuf,
    /// Bases for the dumps, which supply references as they do for a VM.
    #[arg(long = "base")]
    bases: Vec<PathBuf>,
    #[command(flatten)]
    limits: Limits,
    /// Public data only: dumps of RAM whose names end in `.ram`, disk images, and directories of files.
    #[arg(required = true)]
    inputs: Vec<PathBuf>,
}

type Histogram = [f32; 256];

struct TrainingPage {
    samples: [Vec<Sample>; FAMILY_COUNT],
    /// The family and index of the literal model, and of the models of the three other streams.
    models: [(usize, usize); 4],
}

pub fn train_models(options: &Options) -> anyhow::Result<()> {
    let bases = open_bases(&options.bases)?;
    let inputs =
        options.inputs.par_iter().with_max_len(1).map(|path| collect_pages(path, &bases, &options.limits));
    let mut pages: Vec<_> = inputs.collect::<anyhow::Result<Vec<_>>>()?.into_iter().flatten().collect();
    pages.extend(sample_pages(
        &Guest::read(&generate_pages()[..], &[])?,
        &[],
        &options.limits,
        GENERATED_PAGES,
    )?);
    let page_count = pages.len();
    // Neighbouring pages are similar, so ranges of pages are a useful first assignment.
    for (index, page) in pages.iter_mut().enumerate() {
        let model = index * MODELS_PER_FAMILY * TOKEN_FAMILY / page_count;
        page.models = [model % TOKEN_FAMILY, TOKEN_FAMILY, LENGTH_FAMILY, OFFSET_FAMILY]
            .map(|family| (family, model / TOKEN_FAMILY));
    }
    let mut models = TrainedModels::new_box_zeroed().expect("the models fit in memory");
    let mut families = EncodingFamilies::new_box_zeroed().expect("the tables fit in memory");
    for round in 0..ROUND_COUNT {
        models.as_flattened_mut().par_iter_mut().enumerate().for_each(|(number, model)| {
            let (family, index) = (number / MODELS_PER_FAMILY, number % MODELS_PER_FAMILY);
            let pages = pages.iter().filter(|page| page.models.contains(&(family, index)));
            fit_model(model, get_table_shape(family), pages.flat_map(|page| &page.samples[family]));
        });
        families.iter_mut().zip(models.iter()).for_each(|(family, models)| family.set_models(models));
        let prices = pages.par_iter_mut().map(|page| assign_models(page, &families));
        let prices: Vec<_> = prices.collect();
        let sizes = [0, 1, 2, 3].map(|part| {
            prices.iter().map(|price| price[part]).sum::<usize>() / 8 / PRICE_SCALE as usize / page_count
        });
        eprintln!(
            "round {round}: {page_count} pages with {sizes:?} bytes of literals, tokens, lengths and offsets"
        );
    }
    Ok(fs::write(&options.output, models.as_bytes())?)
}

/// Encodes the pages of `path`, and returns a sample of their symbols.
fn collect_pages(path: &Path, bases: &[Arc<Base>], limits: &Limits) -> anyhow::Result<Vec<TrainingPage>> {
    let is_dump = path.extension().is_some_and(|extension| extension == "ram");
    let bases = if is_dump { bases } else { &[] };
    let mut guest = if path.is_dir() {
        Guest::read(&read_files(path)?[..], bases)?
    } else {
        Guest::read(File::open(path)?, bases)?
    };
    if !is_dump && !path.is_dir() {
        guest.pages = guest.pages.chunks(64).step_by(4).flatten().cloned().collect();
    }
    sample_pages(&guest, bases, limits, PAGES_PER_INPUT)
}

fn sample_pages(
    guest: &Guest,
    bases: &[Arc<Base>],
    limits: &Limits,
    max_count: usize,
) -> anyhow::Result<Vec<TrainingPage>> {
    let (mut pages, mut count) = (Vec::new(), 0_usize);
    let interval = guest.pages.iter().filter_map(GuestPage::get_own_bytes).count().div_ceil(max_count).max(1);
    encode_guest(guest, bases, limits, |encoder| {
        count += 1;
        if count.is_multiple_of(interval) {
            pages.push(TrainingPage { samples: encoder.get_last_samples(), models: Default::default() });
        }
    })?;
    Ok(pages)
}

/// Returns the start of some of the files in `directory`, each padded to whole pages.
fn read_files(directory: &Path) -> anyhow::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    let entries =
        walkdir::WalkDir::new(directory).sort_by_file_name().into_iter().collect::<Result<Vec<_>, _>>()?;
    let files: Vec<_> = entries.iter().filter(|entry| entry.file_type().is_file()).collect();
    for entry in files.chunks(4).step_by(4).flatten() {
        File::open(entry.path())?.take(1 << 20).read_to_end(&mut bytes)?;
        bytes.resize(bytes.len().next_multiple_of(PAGE_SIZE), 0);
    }
    Ok(bytes)
}

/// Selects the models of `page`, and returns the prices of its four streams.
fn assign_models(page: &mut TrainingPage, families: &EncodingFamilies) -> [usize; 4] {
    let select_in_family = |family: usize| {
        let step = page.samples[family].len().div_ceil(MAX_SAMPLES) | 1;
        let (count, get_sample) =
            (page.samples[family].len().div_ceil(step), |index| page.samples[family][index * step]);
        let model = families[family].select_model(count, get_sample);
        (families[family].models[model].compute_price(count, get_sample) * step, (family, model))
    };
    let choices = [
        (0..TOKEN_FAMILY).map(select_in_family).min().expect("there is a family"),
        select_in_family(TOKEN_FAMILY),
        select_in_family(LENGTH_FAMILY),
        select_in_family(OFFSET_FAMILY),
    ];
    page.models = choices.map(|(_, model)| model);
    choices.map(|(price, _)| price)
}

fn fit_model<'a>(
    model: &mut TrainedModel,
    (table_count, state_count): (usize, usize),
    samples: impl Iterator<Item = &'a Sample>,
) {
    let mut histograms = vec![[0.0; 256]; CONTEXT_COUNT];
    samples.for_each(|&(context, symbol)| histograms[usize::from(context)][usize::from(symbol)] += 1.0);
    let class_histograms: [Histogram; CLASS_COUNT] =
        array::from_fn(|class| sum_histograms(&histograms[class << 8..][..256]));
    model.class_prices = class_histograms
        .map(|histogram| compute_prices(&histogram).map(|bits| (bits.min(15.0) * PRICE_SCALE as f32) as u8));
    // A rare context follows those with the same byte, and those of its class.
    let byte_histograms: Vec<_> =
        (0..256).map(|byte| sum_histograms(histograms[byte..].iter().step_by(256))).collect();
    let smooth_histogram = |(context, histogram): (usize, &Histogram)| -> Histogram {
        let (by_byte, by_class) = (&byte_histograms[context % 256], &class_histograms[context / 256]);
        // A symbol that never occurs in the class is probably impossible there.
        let by_byte: Histogram =
            array::from_fn(|symbol| if by_class[symbol] > 0.0 { by_byte[symbol] } else { 0.0 });
        let (byte_weight, class_weight) =
            (PRIOR_SAMPLES / (get_total(&by_byte) + 32.0), PRIOR_SAMPLES / (get_total(by_class) + 1.0));
        array::from_fn(|symbol| {
            histogram[symbol] + byte_weight * by_byte[symbol] + class_weight * by_class[symbol]
        })
    };
    let smoothed: Vec<_> = histograms.iter().enumerate().map(smooth_histogram).collect();
    cluster_contexts(&smoothed, table_count, &mut model.table_of_context);
    let sums = sum_clusters(&smoothed, &model.table_of_context);
    for (counts, histogram) in model.state_counts.iter_mut().zip(&sums).take(table_count) {
        *counts = allocate_states(histogram, state_count).map(Into::into);
    }
}

/// Starts with one table, and gives each new one the context that is served worst.
#[multiversion(targets = "simd")]
fn cluster_contexts(
    histograms: &[Histogram],
    table_count: usize,
    table_of_context: &mut [u8; CONTEXT_COUNT],
) {
    let compute_own_cost = |histogram: &Histogram| {
        if get_total(histogram) < 64.0 {
            f32::INFINITY
        } else {
            compute_cost(histogram, &compute_prices(histogram))
        }
    };
    let own_costs: Vec<_> = histograms.iter().map(compute_own_cost).collect();
    table_of_context.fill(0);
    for round in 1..table_count + 4 {
        let prices = sum_clusters(histograms, table_of_context).map(|histogram| compute_prices(&histogram));
        let mut worst = (0.0, 0);
        for (context, histogram) in histograms.iter().enumerate() {
            let mut best_cost = f32::INFINITY;
            for (prices, table) in prices.iter().take(round.min(table_count)).zip(0..) {
                let cost = compute_cost(histogram, prices);
                if cost < best_cost {
                    (best_cost, table_of_context[context]) = (cost, table);
                }
            }
            if best_cost - own_costs[context] > worst.0 {
                worst = (best_cost - own_costs[context], context);
            }
        }
        if round < table_count {
            table_of_context[worst.1] = round as u8;
        }
    }
}

/// Gives each further state to the symbol that gains the most. Rare symbols share the escape.
fn allocate_states(histogram: &Histogram, state_count: usize) -> [u16; ESCAPE + 1] {
    let total = get_total(histogram);
    let mut weights = [0.0; ESCAPE + 1];
    weights[ESCAPE] = 1e-6;
    for (symbol, count) in histogram.iter().enumerate() {
        let count = count + total * UNIFORM_SHARE / 256.0;
        weights[if count * (state_count as f32) <= 0.25 * total { ESCAPE } else { symbol }] += count;
    }
    assert!(weights.iter().filter(|weight| **weight > 0.0).count() <= state_count);
    let mut counts = weights.map(|weight| u16::from(weight > 0.0));
    for _ in usize::from(counts.iter().sum::<u16>())..state_count {
        let get_gain = |symbol: &usize| (weights[*symbol] / (f32::from(counts[*symbol]) + 0.5)).to_bits();
        counts[(0..=ESCAPE).max_by_key(get_gain).expect("there is a symbol")] += 1;
    }
    counts
}

#[inline(always)]
fn sum_clusters(histograms: &[Histogram], table_of_context: &[u8]) -> [Histogram; LITERAL_TABLES] {
    let mut sums = [[0.0; 256]; LITERAL_TABLES];
    for (histogram, table) in histograms.iter().zip(table_of_context) {
        sums[usize::from(*table)].iter_mut().zip(histogram).for_each(|(sum, count)| *sum += count);
    }
    sums
}

fn sum_histograms<'a>(histograms: impl IntoIterator<Item = &'a Histogram>) -> Histogram {
    histograms
        .into_iter()
        .fold([0.0; 256], |sum, histogram| array::from_fn(|symbol| sum[symbol] + histogram[symbol]))
}

/// In bits.
fn compute_prices(histogram: &Histogram) -> Histogram {
    let total = get_total(histogram) + 64.0;
    histogram.map(|count| (total / (count + 0.25)).log2())
}

/// Sums in 32 lanes, which vectorizes with the same result for any vector width.
#[inline(always)]
fn compute_cost(histogram: &Histogram, prices: &Histogram) -> f32 {
    let mut sums = [0.0; 32];
    for (counts, prices) in histogram.as_chunks::<32>().0.iter().zip(prices.as_chunks::<32>().0) {
        sums = array::from_fn(|lane| sums[lane] + counts[lane] * prices[lane]);
    }
    let sums: [f32; 8] =
        array::from_fn(|lane| (sums[lane] + sums[lane + 8]) + (sums[lane + 16] + sums[lane + 24]));
    sums.iter().sum()
}

#[inline(always)]
fn get_total(histogram: &Histogram) -> f32 {
    compute_cost(histogram, &[1.0; 256])
}
