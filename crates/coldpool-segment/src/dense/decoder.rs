//! Decodes a payload. `docs/dense-payload.md` specifies it.

use std::io;

use coldpool_linux::mapping::MappedArray;
use multiversion::multiversion;
use zerocopy::{FromBytes, IntoBytes};

use super::MAX_REFERENCES;
use super::bytes::{build_array, get_array, load_into_cache, load_u64};
use super::filters::{self, Conversion, Predictor};
use super::models::get_decoding_models;
use super::symbols::*;
use super::tables::*;
use crate::{PAGE_SIZE, Page};

#[derive(FromBytes)]
#[repr(C)]
struct Buffers {
    window: Window,
    payload: [u8; PAGE_SIZE + 8],
    streams: Streams,
}

/// The decoded symbols. A page of text uses a fifth of each array.
#[derive(FromBytes)]
#[repr(C)]
struct Streams {
    classes: LiteralClasses,
    literals: [u8; PAGE_SIZE + 32],
    /// Both have a length that is a power of two, so that an index needs only a mask.
    sequences: [Sequence; MAX_SEQUENCES.next_power_of_two()],
    new_matches: [NewMatch; MAX_SEQUENCES.next_power_of_two()],
}

/// Decodes untrusted payloads without allocating. It touches about 48 KiB of its buffers, and at most 80.
pub struct PayloadDecoder {
    buffers: MappedArray<Buffers>,
}

impl PayloadDecoder {
    pub fn new() -> io::Result<Self> {
        Ok(Self { buffers: MappedArray::new(1)? })
    }

    /// Returns `None` if `payload` is malformed. `references` are the pages that it was encoded with, in that order.
    pub fn decode(&mut self, payload: &[u8], references: &[&Page], page: &mut Page) -> Option<()> {
        if references.len() > MAX_REFERENCES || payload.len() > PAGE_SIZE {
            return None;
        }
        let Buffers { window, payload: bytes, streams } = self.buffers.first_mut()?;
        bytes[..payload.len()].copy_from_slice(payload);
        let mut reader = BitReader { bytes, position: payload.first()?.trailing_zeros() as usize + 1 };

        let conversion_code = reader.read_bits(2);
        let read_conversion = |reader: &mut BitReader| match conversion_code {
            0 => Some(Conversion::None),
            1 => Some(Conversion::Calls),
            2 => Some(Conversion::Pointers { address: (reader.read_bits(20) << 12) as u32 }),
            _ => None,
        };
        let conversion = read_conversion(&mut reader)?;
        for (reference, number) in references.iter().zip(1..) {
            let copy = window.get_page_mut(number);
            *copy = **reference;
            read_conversion(&mut reader)?.apply(copy);
        }
        let predictor = match reader.read_bits(1) {
            0 => None,
            _ if reader.read_bits(1) == 0 => Some(Predictor::EarlierWord { stride: reader.read_bits(5) + 1 }),
            _ => Some(references.first().map(|_| Predictor::Reference)?),
        };
        if predictor.is_some() {
            // The zeros are about to overwrite the end of the first reference.
            *page = *window.get_page_mut(1);
        }
        let reference_count = if predictor.is_some() { 0 } else { references.len() };
        window.set_reference_count(reference_count);
        decode_page(&mut reader, streams, window, reference_count, payload.len())?;
        match predictor {
            None => *page = *window.get_page_mut(0),
            Some(predictor) => filters::revert_predictor(predictor, window.get_page_mut(0), page),
        }
        conversion.revert(page);
        // Bits beyond the payload are left from an earlier one, so a page that depends on them must be refused.
        (reader.position == 8 * payload.len()).then_some(())
    }
}

#[derive(Clone, Copy)]
struct BitReader<'a> {
    bytes: &'a [u8; PAGE_SIZE + 8],
    /// In bits.
    position: usize,
}

impl BitReader<'_> {
    /// Returns at least the next 57 bits.
    #[inline(always)]
    fn peek_bits(&self) -> u64 {
        load_u64(self.bytes, self.position / 8 % PAGE_SIZE) >> (self.position % 8)
    }

    #[inline(always)]
    fn read_bits(&mut self, count: u8) -> usize {
        self.take_bits(&mut self.peek_bits(), count)
    }

    /// `bits` come from [`Self::peek_bits`], and have `count` left.
    #[inline(always)]
    fn take_bits(&mut self, bits: &mut u64, count: u8) -> usize {
        let value = *bits & !u64::MAX.wrapping_shl(count.into());
        *bits = bits.wrapping_shr(count.into());
        self.position += usize::from(count);
        value as usize
    }

    /// Takes at most [`LITERAL_STATE_BITS`] of `bits`, or replaces them.
    #[inline(always)]
    fn take_symbol<const N: usize>(
        &mut self,
        bits: &mut u64,
        model: &DecodingModel<N>,
        context: usize,
        state: &mut usize,
    ) -> u8 {
        let table = usize::from(model.table_of_context[context % CONTEXT_COUNT]);
        let state_count = if N == LITERAL_TABLES * LITERAL_STATES { LITERAL_STATES } else { SEQUENCE_STATES };
        let entry = u32::from_le_bytes(model.entries[(table * state_count + *state) % N]);
        *state = (entry >> 17) as usize + self.take_bits(bits, entry as u8);
        if entry & (ESCAPE as u32) << 8 != 0 {
            std::hint::cold_path();
            let symbol = self.read_bits(8) as u8;
            *bits = self.peek_bits();
            return symbol;
        }
        (entry >> 8) as u8
    }

    /// Reads the index of one of `models`. For more than a few symbols, it loads that model into the cache, because
    /// their misses could not overlap. That halves the time of a fault.
    #[inline(always)]
    fn read_model<'a, const N: usize>(
        &mut self,
        models: &'a [DecodingModel<N>; MODELS_PER_FAMILY],
        symbol_count: usize,
    ) -> &'a DecodingModel<N> {
        let model = &models[self.read_bits(MODELS_PER_FAMILY.ilog2() as u8) % MODELS_PER_FAMILY];
        if symbol_count >= N / 32 {
            load_into_cache(model.as_bytes());
        }
        model
    }
}

/// Fills the page of `window`. Each kind of symbol has its own loop, so that none has an unpredictable branch.
fn decode_page(
    reader: &mut BitReader<'_>,
    streams: &mut Streams,
    window: &mut Window,
    reference_count: usize,
    payload_length: usize,
) -> Option<()> {
    let (mut state, sequence_count, literal_count, new_count) =
        decode_sequences(reader, streams, payload_length / 5)?;
    if new_count > 0 {
        state = decode_offsets(reader, streams.new_matches.get_mut(..new_count)?, state, reference_count)?;
    }
    let family = reader.read_bits(2);
    let mut literal_states = 0;
    if literal_count > 0 {
        literal_states = match family {
            TEXT_FAMILY => decode_literals::<TEXT_FAMILY>(reader, streams, family, literal_count),
            BINARY_FAMILY | DIFFERENCE_FAMILY => {
                decode_literals::<BINARY_FAMILY>(reader, streams, family, literal_count)
            }
            _ => return None,
        };
    }
    if family == DIFFERENCE_FAMILY {
        execute_sequences::<true>(streams, sequence_count, window, reference_count);
    } else {
        execute_sequences::<false>(streams, sequence_count, window, reference_count);
    }
    (state | literal_states == 0).then_some(())
}

/// Decodes the tokens and lengths. Returns the state, and the numbers of sequences, literals and new offsets.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"))]
fn decode_sequences(
    source: &mut BitReader<'_>,
    streams: &mut Streams,
    expected_count: usize,
) -> Option<(usize, usize, usize, usize)> {
    let mut reader = *source;
    let token_model = reader.read_model(&get_decoding_models().sequences[0], expected_count);
    let length_model =
        reader.read_model(&get_decoding_models().sequences[LENGTH_FAMILY - TOKEN_FAMILY], expected_count);
    let mut state = reader.read_bits(SEQUENCE_STATE_BITS as u8);
    let (mut position, mut alignment, mut token, mut length_symbol) = (0, 0, 0, 0);
    let (mut sequence_count, mut literal_count, mut new_count) = (0, 0, 0);
    while position < PAGE_SIZE {
        let bits = &mut reader.peek_bits();
        token = reader.take_symbol(
            bits,
            token_model,
            get_token_context(alignment, token, length_symbol),
            &mut state,
        );
        let mut run_length = usize::from(token % 64);
        if run_length >= DIRECT_RUNS {
            std::hint::cold_path();
            let bucket = RUN_BUCKETS[usize::from(token)];
            run_length = bucket.base as u16 as usize + reader.take_bits(bits, bucket.extra_bit_count);
        }
        streams.classes.set_run(literal_count, position, run_length);
        (position, alignment, literal_count) =
            (position + run_length, alignment + run_length, literal_count + run_length);
        let sequence = &mut streams.sequences[sequence_count % MAX_SEQUENCES.next_power_of_two()];
        sequence_count += 1;
        if position >= PAGE_SIZE {
            *sequence = Sequence { run_length: run_length as u16, ..Sequence::default() };
            break;
        }
        let context = get_length_context(alignment, token, length_symbol);
        length_symbol = reader.take_symbol(bits, length_model, context, &mut state);
        alignment += usize::from(length_symbol);
        let bucket = LENGTH_BUCKETS[usize::from(length_symbol)];
        let length = bucket.base as u16 as usize + 8 * reader.take_bits(bits, bucket.extra_bit_count);
        let length = length.min(PAGE_SIZE - position);
        let (run_length, match_length, kind) = (run_length as u16, length as u16, token / 64);
        *sequence = Sequence { run_length, match_length, kind: kind.into(), offset: 0 };
        streams.new_matches[new_count % MAX_SEQUENCES.next_power_of_two()] =
            NewMatch { position: position as u16, length: match_length, run_length, offset: 0 };
        new_count += usize::from(usize::from(kind) == NEW_OFFSET_KIND);
        position += length;
    }
    *source = reader;
    (position == PAGE_SIZE).then_some((state, sequence_count, literal_count, new_count))
}

/// Sets the offsets of `matches`, and returns the state.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"))]
fn decode_offsets(
    source: &mut BitReader<'_>,
    matches: &mut [NewMatch],
    mut state: usize,
    reference_count: usize,
) -> Option<usize> {
    let (mut reader, mut contexts) = (*source, OffsetContexts::new(reference_count));
    let model =
        reader.read_model(&get_decoding_models().sequences[OFFSET_FAMILY - TOKEN_FAMILY], matches.len());
    for new_match in matches {
        let (bits, position) = (&mut reader.peek_bits(), usize::from(new_match.position));
        let context = contexts.get_context(position, new_match.length.into(), new_match.run_length.into());
        let bucket = OFFSET_BUCKETS[usize::from(reader.take_symbol(bits, model, context, &mut state))];
        let offset =
            contexts.resolve_offset(position, bucket, reader.take_bits(bits, bucket.extra_bit_count));
        if offset.wrapping_sub(1) >= position + reference_count * PAGE_SIZE {
            return None;
        }
        contexts.record_offset(position, offset, bucket);
        new_match.offset = offset as u16;
    }
    *source = reader;
    Some(state)
}

/// `CONTEXT_FAMILY` has the same contexts as `family`. Returns the union of the bits of the final states.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"))]
fn decode_literals<const CONTEXT_FAMILY: usize>(
    source: &mut BitReader<'_>,
    streams: &mut Streams,
    family: usize,
    count: usize,
) -> usize {
    let mut reader = *source;
    let model = reader.read_model(&get_decoding_models().literals[family], count);
    let lane_length = get_lane_length(count);
    // The state and the two previous symbols of each lane.
    let mut lanes = [(0, 0, 0); LANE_COUNT];
    for (state, ..) in &mut lanes[if lane_length > 0 { 0 } else { LANE_COUNT - 1 }..] {
        *state = reader.read_bits(LITERAL_STATE_BITS as u8);
    }
    let [mut first, mut second, mut third, mut fourth] = lanes;
    for index in 0..lane_length {
        let bits = &mut reader.peek_bits();
        decode_literal::<CONTEXT_FAMILY>(&mut reader, bits, model, &mut first, streams, index);
        decode_literal::<CONTEXT_FAMILY>(&mut reader, bits, model, &mut second, streams, index + lane_length);
        decode_literal::<CONTEXT_FAMILY>(
            &mut reader,
            bits,
            model,
            &mut third,
            streams,
            index + 2 * lane_length,
        );
        decode_literal::<CONTEXT_FAMILY>(
            &mut reader,
            bits,
            model,
            &mut fourth,
            streams,
            index + 3 * lane_length,
        );
    }
    for index in LANE_COUNT * lane_length..count {
        let bits = &mut reader.peek_bits();
        decode_literal::<CONTEXT_FAMILY>(&mut reader, bits, model, &mut fourth, streams, index);
    }
    *source = reader;
    first.0 | second.0 | third.0 | fourth.0
}

#[inline(always)]
fn decode_literal<const CONTEXT_FAMILY: usize>(
    reader: &mut BitReader<'_>,
    bits: &mut u64,
    model: &LiteralModel,
    (state, previous, second_previous): &mut (usize, u8, u8),
    streams: &mut Streams,
    index: usize,
) {
    let context = get_literal_context(
        CONTEXT_FAMILY,
        streams.classes.0[index % PAGE_SIZE],
        *previous,
        *second_previous,
    );
    (*second_previous, *previous) = (*previous, reader.take_symbol(bits, model, context, state));
    streams.literals[index % PAGE_SIZE] = *previous;
}

/// With `IS_DIFFERENCE`, each literal is added to the byte at the latest offset.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"))]
fn execute_sequences<const IS_DIFFERENCE: bool>(
    streams: &Streams,
    count: usize,
    window: &mut Window,
    reference_count: usize,
) {
    let mut recent_offsets = RecentOffsets::new(reference_count);
    let (mut index, mut literal_index, mut new_index) = (PAGE_START, 0, 0);
    for sequence in streams.sequences.iter().take(count) {
        let (run_end, offset) = (index + usize::from(sequence.run_length), recent_offsets.0[0]);
        loop {
            let mut bytes: [u8; 32] = *get_array(&streams.literals, literal_index % PAGE_SIZE);
            let mut step = (run_end - index).min(32);
            if IS_DIFFERENCE {
                let predicted_bytes = window.get_bytes::<32>(index - offset);
                bytes = build_array(|lane| bytes[lane].wrapping_add(predicted_bytes[lane]));
                step = step.min(offset);
            }
            window.set_bytes(index, bytes);
            (index, literal_index) = (index + step, literal_index + step);
            if index == run_end {
                break;
            }
        }
        let kind = usize::from(sequence.kind);
        let new_offset = streams.new_matches[new_index % MAX_SEQUENCES.next_power_of_two()].offset;
        let offset = recent_offsets.select_offset(kind, new_offset.into());
        new_index += usize::from(kind == NEW_OFFSET_KIND);
        recent_offsets.record_offset(kind, offset);
        copy_match(window, index, offset, sequence.match_length.into());
        index += usize::from(sequence.match_length);
    }
}

/// Overwrites up to 31 bytes after the match.
#[inline(always)]
fn copy_match(window: &mut Window, mut index: usize, mut offset: usize, length: usize) {
    let end = index + length;
    loop {
        window.set_bytes::<32>(index, *window.get_bytes(index - offset));
        index += offset.min(32);
        if index >= end {
            return;
        }
        // Only `offset` bytes were right, so twice as many now repeat.
        offset <<= usize::from(offset < 32);
    }
}
