//! Writes the bit stream of a payload.

use multiversion::multiversion;

use super::models::{Sample, get_encoding_families};
use super::streams::{Streams, select_literal_model, select_sequence_model};
use super::symbols::{LANE_COUNT, Symbol, get_lane_length};
use super::tables::*;
use crate::PAGE_SIZE;

/// Holds any payload: no byte of a page takes more than 48 bits.
pub const OUTPUT_BYTES: usize = 8 * PAGE_SIZE;

/// Returns the payload, or `None` if its literals alone are too large. Each field of `header` is a value and its
/// number of bits.
pub fn write_streams<'a>(
    header: &[(usize, u32)],
    streams: &Streams,
    output: &'a mut [u8; OUTPUT_BYTES + 8],
) -> Option<&'a [u8]> {
    let (family, literal_model) = select_literal_model(streams)?;
    let mut writer = BitWriter { output, start: OUTPUT_BYTES, bits: 0, bit_count: 0 };
    writer = match family {
        TEXT_FAMILY => write_literals::<TEXT_FAMILY>(writer, streams, literal_model),
        BINARY_FAMILY => write_literals::<BINARY_FAMILY>(writer, streams, literal_model),
        _ => write_literals::<DIFFERENCE_FAMILY>(writer, streams, literal_model),
    };
    writer = write_sequences(writer, streams);
    // A set bit marks the end of the padding.
    for &(value, count) in header.iter().rev().chain([&(1, 1)]) {
        writer.flush_bits();
        writer.write_bits(value, count);
    }
    writer.write_bits(0, writer.bit_count.wrapping_neg() % 8);
    writer.flush_bits();
    let start = writer.start;
    Some(&writer.output[start + 8..])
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
    // A local copy stays in registers.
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
