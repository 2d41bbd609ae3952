//! Encodes a page against given references. `docs/dense-payload.md` specifies the payload.

use arrayvec::ArrayVec;
use multiversion::multiversion;
use zerocopy::IntoBytes;

use super::MAX_REFERENCES;
use super::bytes::{build_array, get_array, load_into_cache};
use super::filters::{self, Conversion, Predictor};
use super::models::{Sample, get_encoding_families};
use super::parser::Parser;
use super::symbols::*;
use super::tables::*;
use crate::{PAGE_SIZE, Page};

/// A longer payload saves too little to be worth its decoding time.
const MAX_PAYLOAD_BYTES: usize = PAGE_SIZE * 97 / 100;
/// A model is selected by this many of its symbols.
const LITERAL_SAMPLES: usize = 128;
const SEQUENCE_SAMPLES: usize = 64;
/// Holds any payload: no byte of a page takes more than 48 bits.
const OUTPUT_BYTES: usize = 8 * PAGE_SIZE;

/// The symbols of a page.
struct Streams {
    /// Two zeros, then the literals. The second array has their differences from the bytes at the latest offset.
    literals: [[u8; 2 + PAGE_SIZE + 32]; 2],
    classes: LiteralClasses,
    /// For each family, the context of each literal.
    contexts: [[u16; PAGE_SIZE]; TOKEN_FAMILY],
    literal_count: usize,
    tokens: Vec<Symbol>,
    lengths: Vec<Symbol>,
    new_matches: [NewMatch; MAX_SEQUENCES],
    offsets: Vec<Symbol>,
}

impl Streams {
    #[inline(always)]
    fn get_literal(&self, family: usize, index: usize) -> Sample {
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

    fn get_symbols(&self, family: usize) -> &[Symbol] {
        [&self.tokens, &self.lengths, &self.offsets][family - TOKEN_FAMILY]
    }
}

struct Filters {
    /// That of the page, then those of its references.
    conversions: ArrayVec<Conversion, { MAX_REFERENCES + 1 }>,
    predictor: Option<Predictor>,
}

/// Has no state between pages, and does not allocate after its creation.
pub struct PayloadEncoder {
    window: Box<Window>,
    parser: Box<Parser>,
    sequences: Vec<Sequence>,
    streams: Box<Streams>,
    output: Box<[u8; OUTPUT_BYTES + 8]>,
}

impl Default for PayloadEncoder {
    fn default() -> Self {
        Self::new()
    }
}

impl PayloadEncoder {
    pub const MEMORY_BYTES: usize = size_of::<(Window, Parser, Streams)>()
        + MAX_SEQUENCES * size_of::<(Sequence, [Symbol; 3])>()
        + OUTPUT_BYTES
        + 8;

    pub fn new() -> Self {
        Self {
            window: Box::new(Window([0; _])),
            parser: Parser::new(),
            sequences: Vec::with_capacity(MAX_SEQUENCES),
            streams: Box::new(Streams {
                literals: [[0; _]; _],
                classes: LiteralClasses([0; _]),
                contexts: [[0; _]; _],
                literal_count: 0,
                tokens: Vec::with_capacity(MAX_SEQUENCES),
                lengths: Vec::with_capacity(MAX_SEQUENCES),
                new_matches: [NewMatch::default(); _],
                offsets: Vec::with_capacity(MAX_SEQUENCES),
            }),
            output: Box::new([0; _]),
        }
    }

    /// Appends the payload of `page`. Returns false, with `payload` unchanged, if the page is to be stored raw.
    ///
    /// # Panics
    /// If there are more than [`MAX_REFERENCES`] `references`.
    pub fn encode(&mut self, page: &Page, references: &[&Page], payload: &mut Vec<u8>) -> bool {
        let filters = self.parse_page(page, references);
        self.write_payload(&filters, references.len(), payload)
    }

    /// Like [`Self::encode`], but leaves out the last references if the payload needs none of them. Returns the
    /// number of references that it keeps.
    pub(super) fn encode_with_fewer_references(
        &mut self,
        page: &Page,
        references: &[&Page],
        payload: &mut Vec<u8>,
    ) -> Option<usize> {
        let filters = self.parse_page(page, references);
        let reference_count = match filters.predictor {
            Some(predictor) => usize::from(predictor == Predictor::Reference),
            None => count_used_references(&self.sequences, references.len()),
        };
        self.write_payload(&filters, reference_count, payload).then_some(reference_count)
    }

    /// Fills the window and the sequences.
    fn parse_page(&mut self, page: &Page, references: &[&Page]) -> Filters {
        let (conversion, has_words) = filters::select_conversion(page);
        let mut conversions = ArrayVec::new();
        for (number, source) in [page].iter().chain(references).enumerate() {
            let mut conversion = conversion;
            if let Conversion::Pointers { address } = &mut conversion
                && number > 0
            {
                *address = filters::guess_address(source).unwrap_or(*address);
            }
            let copy = self.window.get_page_mut(number);
            *copy = **source;
            conversion.apply(copy);
            conversions.push(conversion);
        }
        let (filtered_page, reference) = self.window.split_first_pages();
        let reference = references.first().map(|_| reference);
        let predictor = has_words.then(|| filters::apply_predictor(filtered_page, reference)).flatten();
        let reference_count = if predictor.is_some() { 0 } else { references.len() };
        self.window.set_reference_count(reference_count);
        self.parser.parse_page(&self.window, reference_count, &mut self.sequences);
        Filters { conversions, predictor }
    }

    fn write_payload(&mut self, filters: &Filters, reference_count: usize, payload: &mut Vec<u8>) -> bool {
        // Each field of the header is a value and its number of bits.
        let mut header = ArrayVec::<(usize, u32), { MAX_REFERENCES + 3 }>::new();
        header.push(match filters.conversions[0] {
            Conversion::None => (0, 2),
            Conversion::Calls => (1, 2),
            Conversion::Pointers { .. } => (2, 2),
        });
        for conversion in &filters.conversions[..=reference_count] {
            if let Conversion::Pointers { address } = conversion {
                header.push((*address as usize >> 12, 20));
            }
        }
        header.push(match filters.predictor {
            None => (0, 1),
            Some(Predictor::Reference) => (0b11, 2),
            Some(Predictor::EarlierWord { stride }) => ((stride - 1) << 2 | 0b01, 7),
        });
        let reference_count = if filters.predictor.is_some() { 0 } else { reference_count };
        convert_to_symbols(&self.window, &self.sequences, reference_count, &mut self.streams);
        let Some((family, literal_model)) = select_literal_model(&self.streams) else { return false };
        let mut writer = BitWriter { output: &mut self.output, start: OUTPUT_BYTES, bits: 0, bit_count: 0 };
        writer = match family {
            TEXT_FAMILY => write_literals::<TEXT_FAMILY>(writer, &self.streams, literal_model),
            BINARY_FAMILY => write_literals::<BINARY_FAMILY>(writer, &self.streams, literal_model),
            _ => write_literals::<DIFFERENCE_FAMILY>(writer, &self.streams, literal_model),
        };
        writer = write_sequences(writer, &self.streams);
        // A set bit marks the end of the padding.
        for &(value, count) in header.iter().rev().chain([&(1, 1)]) {
            writer.flush_bits();
            writer.write_bits(value, count);
        }
        writer.write_bits(0, writer.bit_count.wrapping_neg() % 8);
        writer.flush_bits();
        let start = writer.start;
        let bytes = &self.output[start + 8..];
        if bytes.len() <= MAX_PAYLOAD_BYTES {
            payload.extend_from_slice(bytes);
        }
        bytes.len() <= MAX_PAYLOAD_BYTES
    }

    /// Returns the symbols of the last page in each family of models, for training.
    pub fn get_last_samples(&self) -> [Vec<Sample>; FAMILY_COUNT] {
        std::array::from_fn(|family| match family {
            TOKEN_FAMILY.. => {
                self.streams.get_symbols(family).iter().map(|symbol| (symbol.context, symbol.value)).collect()
            }
            _ => {
                (0..self.streams.literal_count).map(|index| self.streams.get_literal(family, index)).collect()
            }
        })
    }

    /// Estimates the time to decode the last page, in nanoseconds.
    pub(super) fn estimate_decoding_time(&self) -> usize {
        2000 + 2 * self.streams.literal_count + 20 * self.sequences.len()
    }
}

/// Keeps the first reference in any case, because the initial offsets and the first differences depend on it.
fn count_used_references(sequences: &[Sequence], reference_count: usize) -> usize {
    let (mut position, mut used_count) = (0, 1);
    for sequence in sequences.iter().take_while(|_| reference_count > 1) {
        position += usize::from(sequence.run_length);
        // The differences of the next literals are taken at this offset too, but from later positions.
        used_count = used_count
            .max((usize::from(sequence.offset) + PAGE_SIZE - 1).saturating_sub(position) / PAGE_SIZE);
        position += usize::from(sequence.match_length);
    }
    used_count.min(reference_count)
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"))]
fn convert_to_symbols(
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
fn select_literal_model(streams: &Streams) -> Option<(usize, usize)> {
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
fn select_sequence_model(streams: &Streams, family: usize) -> usize {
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

/// Writes backwards, so that the decoder reads forwards.
struct BitWriter<'a> {
    output: &'a mut [u8; OUTPUT_BYTES + 8],
    /// The complete bytes start 8 bytes after this index.
    start: usize,
    bits: u64,
    bit_count: u32,
}

impl BitWriter<'_> {
    #[inline(always)]
    fn write_bits(&mut self, value: usize, count: u32) {
        (self.bits, self.bit_count) = (self.bits << count | value as u64, self.bit_count + count);
    }

    /// Makes room for 56 bits.
    #[inline(always)]
    fn flush_bits(&mut self) {
        let word = self.bits.wrapping_shl(self.bit_count.wrapping_neg());
        self.output[self.start..self.start + 8].copy_from_slice(&word.to_le_bytes());
        self.start -= self.bit_count as usize / 8;
        self.bit_count %= 8;
    }

    /// Needs room for [`LITERAL_STATE_BITS`].
    #[inline(always)]
    fn write_symbol(&mut self, model: &EncodingModel, (context, symbol): Sample, state: &mut usize) {
        let transition = model.transitions[model.get_table(context)][usize::from(symbol)];
        if transition.index_bias >> 15 != 0 {
            std::hint::cold_path();
            self.write_bits(symbol.into(), 8);
            self.flush_bits();
        }
        let count = u32::from((*state as u16).wrapping_add(transition.bit_count_bias)) >> 10;
        self.write_bits(*state & ((1 << count) - 1), count);
        let index = (*state >> count) + usize::from(transition.index_bias);
        *state = model.next_states[index % model.next_states.len()].into();
    }

    #[inline(always)]
    fn write_with_extra_bits(&mut self, model: &EncodingModel, symbol: &Symbol, state: &mut usize) {
        self.write_bits(symbol.extra_bits.into(), symbol.extra_bit_count.into());
        self.write_symbol(model, (symbol.context, symbol.value), state);
    }
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"))]
fn write_literals<'a, const FAMILY: usize>(
    writer: BitWriter<'a>,
    streams: &Streams,
    model_index: usize,
) -> BitWriter<'a> {
    let mut writer = BitWriter { ..writer };
    let (model, count) = (&get_encoding_families()[FAMILY].models[model_index], streams.literal_count);
    let lane_length = get_lane_length(count);
    let [mut first, mut second, mut third, mut fourth] = [LITERAL_STATES; LANE_COUNT];
    for index in (LANE_COUNT * lane_length..count).rev() {
        writer.write_symbol(model, streams.get_literal(FAMILY, index), &mut fourth);
        writer.flush_bits();
    }
    for index in (0..lane_length).rev() {
        writer.write_symbol(model, streams.get_literal(FAMILY, index + 3 * lane_length), &mut fourth);
        writer.write_symbol(model, streams.get_literal(FAMILY, index + 2 * lane_length), &mut third);
        writer.write_symbol(model, streams.get_literal(FAMILY, index + lane_length), &mut second);
        writer.write_symbol(model, streams.get_literal(FAMILY, index), &mut first);
        writer.flush_bits();
    }
    if count > 0 {
        for state in &[fourth, third, second, first][..if lane_length > 0 { LANE_COUNT } else { 1 }] {
            writer.write_bits(state - LITERAL_STATES, LITERAL_STATE_BITS);
        }
        writer.write_bits(model_index, MODELS_PER_FAMILY.ilog2());
    }
    writer.write_bits(FAMILY, 2);
    writer.flush_bits();
    writer
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"))]
fn write_sequences<'a>(writer: BitWriter<'a>, streams: &Streams) -> BitWriter<'a> {
    let [(token_index, token_model), (length_index, length_model), (offset_index, offset_model)] =
        [TOKEN_FAMILY, LENGTH_FAMILY, OFFSET_FAMILY].map(|family| {
            let index = select_sequence_model(streams, family);
            (index, &get_encoding_families()[family].models[index])
        });
    let mut writer = BitWriter { ..writer };
    let mut state = SEQUENCE_STATES;
    for symbol in streams.offsets.iter().rev() {
        writer.write_with_extra_bits(offset_model, symbol, &mut state);
        writer.flush_bits();
    }
    if !streams.offsets.is_empty() {
        writer.write_bits(offset_index, MODELS_PER_FAMILY.ilog2());
    }
    for (index, token) in streams.tokens.iter().enumerate().rev() {
        if let Some(length) = streams.lengths.get(index) {
            writer.write_with_extra_bits(length_model, length, &mut state);
        }
        writer.write_with_extra_bits(token_model, token, &mut state);
        writer.flush_bits();
    }
    writer.write_bits(state - SEQUENCE_STATES, SEQUENCE_STATE_BITS);
    writer.write_bits(length_index, MODELS_PER_FAMILY.ilog2());
    writer.write_bits(token_index, MODELS_PER_FAMILY.ilog2());
    writer
}
