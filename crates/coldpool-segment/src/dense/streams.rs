//! Converts a page's sequences into symbols, and selects their models.

use multiversion::multiversion;
use zerocopy::IntoBytes;

use super::bytes::{build_array, get_array, load_into_cache};
use super::models::{Sample, get_encoding_families};
use super::symbols::*;
use super::tables::*;
use crate::PAGE_SIZE;

/// A model is selected by this many of its symbols.
const LITERAL_SAMPLES: usize = 128;
const SEQUENCE_SAMPLES: usize = 128;
/// The symbols of a page.
pub struct Streams {
    /// Two zeros, then the literals. The second array has their differences from the bytes at the latest offset.
    literals: [[u8; 2 + PAGE_SIZE + 32]; 2],
    classes: LiteralClasses,
    /// For each family, the context of each literal.
    contexts: [[u16; PAGE_SIZE]; TOKEN_FAMILY],
    pub literal_count: usize,
    pub tokens: Vec<Symbol>,
    pub lengths: Vec<Symbol>,
    new_matches: [NewMatch; MAX_SEQUENCES],
    pub offsets: Vec<Symbol>,
}

impl Streams {
    pub fn new() -> Box<Self> {
        Box::new(Self {
            literals: [[0; _]; _],
            classes: LiteralClasses([0; _]),
            contexts: [[0; _]; _],
            literal_count: 0,
            tokens: Vec::with_capacity(MAX_SEQUENCES),
            lengths: Vec::with_capacity(MAX_SEQUENCES),
            new_matches: [NewMatch::default(); _],
            offsets: Vec::with_capacity(MAX_SEQUENCES),
        })
    }

    #[inline(always)]
    pub fn get_literal(&self, family: usize, index: usize) -> Sample {
        let symbols = &self.literals[usize::from(family == DIFFERENCE_FAMILY)];
        (self.contexts[family][index % PAGE_SIZE], symbols[2 + index % PAGE_SIZE])
    }

    #[inline(always)]
    fn set_contexts(&mut self, family: usize) {
        let (symbols, contexts) =
            (&self.literals[usize::from(family == DIFFERENCE_FAMILY)], &mut self.contexts[family]);
        for (group, contexts) in
            contexts.as_chunks_mut::<32>().0.iter_mut().enumerate().take(self.literal_count.div_ceil(32))
        {
            let (classes, symbols) =
                (get_array::<32, _>(&self.classes.0, 32 * group), get_array::<33, _>(symbols, 32 * group));
            *contexts = build_array(|lane| {
                get_literal_context(family, classes[lane], symbols[lane + 1], symbols[lane]) as u16
            });
        }
        let lane_length = get_lane_length(self.literal_count);
        for start in (1..LANE_COUNT).map(|lane| lane * lane_length).filter(|start| *start > 0) {
            contexts[start] = get_literal_context(family, self.classes.0[start], 0, 0) as u16;
            contexts[start + 1] =
                get_literal_context(family, self.classes.0[start + 1], symbols[2 + start], 0) as u16;
        }
    }

    pub fn get_symbols(&self, family: usize) -> &[Symbol] {
        [&self.tokens, &self.lengths, &self.offsets][family - TOKEN_FAMILY]
    }
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"))]
pub fn convert_to_symbols(
    window: &Window,
    sequences: &[Sequence],
    reference_count: usize,
    streams: &mut Streams,
) {
    let (mut position, mut literal_count, mut new_count) = (0, 0, 0);
    let (mut token, mut previous_length, mut latest_offset) =
        (0, 0, RecentOffsets::new(reference_count).0[0]);
    streams.tokens.resize(sequences.len(), Symbol::default());
    streams.lengths.resize(sequences.len(), Symbol::default());
    for ((sequence, token_symbol), length_symbol) in
        sequences.iter().zip(&mut streams.tokens).zip(&mut streams.lengths)
    {
        let (run_length, length): (usize, usize) = (sequence.run_length.into(), sequence.match_length.into());
        *token_symbol = make_token_symbol(
            get_token_context(position, token, previous_length),
            run_length,
            sequence.kind.into(),
        );
        token = token_symbol.value;
        streams.classes.set_run(literal_count, position, run_length);
        let mut copied_count = 0;
        loop {
            let (index, target) =
                (PAGE_START + position + copied_count, 2 + (literal_count + copied_count) % PAGE_SIZE);
            let (bytes, predicted_bytes) =
                (window.get_bytes::<32>(index), window.get_bytes::<32>(index - latest_offset));
            let differences: [u8; 32] = build_array(|lane| bytes[lane].wrapping_sub(predicted_bytes[lane]));
            streams.literals[0][target..target + 32].copy_from_slice(bytes);
            streams.literals[1][target..target + 32].copy_from_slice(&differences);
            copied_count += 32;
            if copied_count >= run_length {
                break;
            }
        }
        (position, literal_count) = (position + run_length, literal_count + run_length);
        if length == 0 {
            break;
        }
        *length_symbol =
            make_length_symbol(get_length_context(position, token, previous_length), position, length);
        let Sequence { run_length, match_length, kind, offset } = *sequence;
        streams.new_matches[new_count] =
            NewMatch { position: position as u16, length: match_length, run_length, offset };
        new_count += usize::from(usize::from(kind) == NEW_OFFSET_KIND);
        (position, previous_length, latest_offset) = (position + length, length_symbol.value, offset.into());
    }
    streams
        .lengths
        .truncate(sequences.len() - usize::from(sequences.last().is_some_and(|last| last.match_length == 0)));
    streams.literal_count = literal_count;
    streams.set_contexts(TEXT_FAMILY);
    streams.set_contexts(BINARY_FAMILY);
    streams.set_contexts(DIFFERENCE_FAMILY);
    let mut contexts = OffsetContexts::new(reference_count);
    streams.offsets.resize(new_count, Symbol::default());
    for (symbol, new_match) in streams.offsets.iter_mut().zip(&streams.new_matches) {
        let NewMatch { position, length, run_length, offset } = *new_match;
        *symbol = contexts.make_symbol(position.into(), offset.into(), length.into(), run_length.into());
    }
}

/// Returns a family and its model, or `None` if the literals alone are too large.
#[multiversion(targets(
    "x86_64+avx512bw+avx512dq+avx512vl+bmi1+bmi2+lzcnt+popcnt",
    "x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"
))]
pub fn select_literal_model(streams: &Streams) -> Option<(usize, usize)> {
    // An odd step does not resonate with aligned fields.
    let step = streams.literal_count.div_ceil(LITERAL_SAMPLES) | 1;
    let (count, mut best) = (streams.literal_count.div_ceil(step), (usize::MAX, 0, 0));
    for (family, models) in get_encoding_families()[..TOKEN_FAMILY].iter().enumerate() {
        let get_sample = |index| streams.get_literal(family, index * step);
        let model = models.select_model(count, get_sample);
        best = best.min((models.models[model].compute_price(count, get_sample), family, model));
    }
    let (price, family, model) = best;
    (price * step <= PAGE_SIZE * 8 * PRICE_SCALE as usize).then_some((family, model))
}

#[multiversion(targets(
    "x86_64+avx512bw+avx512dq+avx512vl+bmi1+bmi2+lzcnt+popcnt",
    "x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"
))]
pub fn select_sequence_model(streams: &Streams, family: usize) -> usize {
    let symbols = streams.get_symbols(family);
    let step = symbols.len().div_ceil(SEQUENCE_SAMPLES).max(1);
    let get_sample = |index: usize| (symbols[index * step].context, symbols[index * step].value);
    let index = get_encoding_families()[family].select_model(symbols.len().div_ceil(step), get_sample);
    if symbols.len() >= 32 {
        load_into_cache(
            get_encoding_families()[family].models[index].next_states[..SEQUENCE_TABLES * SEQUENCE_STATES]
                .as_bytes(),
        );
    }
    index
}
