//! The pre-trained models, and their expansion into tables for tabled asymmetric numeral systems (tANS).
//!
//! A model maps each context to one of a few symbol distributions. A page selects one model for each
//! kind of symbol, so it stores no table and its decoder builds none. The build script includes this file.

use std::iter::zip;

use zerocopy::little_endian::U16;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

/// The first three families code literals.
pub const TEXT_FAMILY: usize = 0;
pub const BINARY_FAMILY: usize = 1;
pub const DIFFERENCE_FAMILY: usize = 2;
pub const TOKEN_FAMILY: usize = 3;
pub const LENGTH_FAMILY: usize = 4;
pub const OFFSET_FAMILY: usize = 5;
pub const FAMILY_COUNT: usize = 6;
pub const MODELS_PER_FAMILY: usize = 32;
pub const LITERAL_TABLES: usize = 8;
pub const SEQUENCE_TABLES: usize = 4;
/// A context is a class times 256, plus a byte.
pub const CLASS_COUNT: usize = 16;
pub const CONTEXT_COUNT: usize = CLASS_COUNT * 256;
pub const LITERAL_STATE_BITS: u32 = 9;
pub const SEQUENCE_STATE_BITS: u32 = 8;
pub const LITERAL_STATES: usize = 1 << LITERAL_STATE_BITS;
pub const SEQUENCE_STATES: usize = 1 << SEQUENCE_STATE_BITS;
/// Stands for any symbol without a state of its own. That symbol follows in 8 bits.
pub const ESCAPE: usize = 256;
/// Prices are in this fraction of a bit.
pub const PRICE_SCALE: u32 = 12;

/// Returns the numbers of tables that the models of `family` use, and of states in each.
pub const fn get_table_shape(family: usize) -> (usize, usize) {
    if family < TOKEN_FAMILY { (LITERAL_TABLES, LITERAL_STATES) } else { (SEQUENCE_TABLES, SEQUENCE_STATES) }
}

/// The content of `models.bin`. It is part of the segment format, so other models need a new kind of record.
pub type TrainedModels = [[TrainedModel; MODELS_PER_FAMILY]; FAMILY_COUNT];
pub type EncodingFamilies = [EncodingFamily; FAMILY_COUNT];

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct TrainedModel {
    pub table_of_context: [u8; CONTEXT_COUNT],
    /// The states of each symbol and of [`ESCAPE`], which has at least one. Their sum is the family's number
    /// of states, or zero in a table that the family does not use.
    pub state_counts: [[U16; ESCAPE + 1]; LITERAL_TABLES],
    /// The mean price of each symbol in each class of contexts. Only the encoder uses it.
    pub class_prices: [[u8; 256]; CLASS_COUNT],
}

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct DecodingModel<const ENTRY_COUNT: usize> {
    pub table_of_context: [u8; CONTEXT_COUNT],
    /// For each state of each table: the number of bits to read, the symbol, and in little-endian order twice the
    /// state to which those bits are added, plus 1 for [`ESCAPE`].
    pub entries: [[u8; 4]; ENTRY_COUNT],
}

pub type LiteralModel = DecodingModel<{ LITERAL_TABLES * LITERAL_STATES }>;
pub type SequenceModel = DecodingModel<{ SEQUENCE_TABLES * SEQUENCE_STATES }>;

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C, align(64))]
pub struct DecodingModels {
    pub literals: [[LiteralModel; MODELS_PER_FAMILY]; TOKEN_FAMILY],
    pub sequences: [[SequenceModel; MODELS_PER_FAMILY]; FAMILY_COUNT - TOKEN_FAMILY],
}

/// How a symbol changes the encoder's state, which is the decoder's plus the number of states.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Transition {
    /// `(state + bit_count_bias) >> 10` low bits of the state are written.
    pub bit_count_bias: u16,
    /// The other bits plus this, modulo their length, index the next states. Bit 15 marks an escape.
    pub index_bias: u16,
}

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct EncodingModel {
    pub table_of_context: [u8; CONTEXT_COUNT],
    pub prices: [[u8; 256]; LITERAL_TABLES],
    pub transitions: [[Transition; 256]; LITERAL_TABLES],
    /// The tables are adjacent.
    pub next_states: [u16; LITERAL_STATES * LITERAL_TABLES],
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C, align(64))]
pub struct EncodingFamily {
    /// The models' class prices, transposed so that one vector has a symbol's price in all models.
    pub class_prices: [[[u8; MODELS_PER_FAMILY]; 256]; CLASS_COUNT],
    pub models: [EncodingModel; MODELS_PER_FAMILY],
}

impl DecodingModels {
    pub fn set_models(&mut self, models: &TrainedModels) {
        let (literal_models, sequence_models) = models.split_at(TOKEN_FAMILY);
        zip(self.literals.as_flattened_mut(), literal_models.as_flattened())
            .for_each(DecodingModel::set_model);
        zip(self.sequences.as_flattened_mut(), sequence_models.as_flattened())
            .for_each(DecodingModel::set_model);
    }
}

impl<const ENTRY_COUNT: usize> DecodingModel<ENTRY_COUNT> {
    fn set_model((output, model): (&mut Self, &TrainedModel)) {
        output.table_of_context = model.table_of_context;
        let mut entries = output.entries.iter_mut();
        for counts in model.state_counts.map(|counts| counts.map(U16::get)) {
            let states = assign_states(&counts);
            for (&(symbol, rank), entry) in zip(&states, &mut entries) {
                let value = u32::from(counts[symbol] + rank);
                let bit_count = states.len().ilog2() - value.ilog2();
                let base = (value << bit_count) - states.len() as u32;
                *entry = (base << 17 | (symbol as u32) << 8 | bit_count).to_le_bytes();
            }
        }
    }
}

impl EncodingModel {
    fn set_table(&mut self, table: usize, counts: &[u16; ESCAPE + 1]) {
        let states = assign_states(counts);
        let Some(state_bits) = states.len().checked_ilog2() else { return };
        let mut end = (table * states.len()) as u16;
        let starts = counts.map(|count| {
            end += count;
            end - count
        });
        for (state, &(symbol, rank)) in states.iter().enumerate() {
            self.next_states[usize::from(starts[symbol] + rank)] = (states.len() + state) as u16;
        }
        for symbol in 0..256 {
            let is_escape = counts[symbol] == 0;
            let coded_symbol = if is_escape { ESCAPE } else { symbol };
            let count = counts[coded_symbol];
            let max_bit_count = state_bits - count.ilog2();
            self.transitions[table][symbol] = Transition {
                bit_count_bias: ((max_bit_count << 10) as u16).wrapping_sub(count << max_bit_count),
                index_bias: starts[coded_symbol].wrapping_sub(count) & 0x7fff | u16::from(is_escape) << 15,
            };
            let bits = (states.len() as f64 / f64::from(count)).log2() + if is_escape { 8.0 } else { 0.0 };
            self.prices[table][symbol] = (bits * f64::from(PRICE_SCALE)).round() as u8;
        }
    }
}

impl EncodingFamily {
    pub fn set_models(&mut self, models: &[TrainedModel; MODELS_PER_FAMILY]) {
        for (index, (output, model)) in zip(&mut self.models, models).enumerate() {
            output.table_of_context = model.table_of_context;
            for (table, counts) in model.state_counts.iter().enumerate() {
                output.set_table(table, &counts.map(U16::get));
            }
            for (prices, price) in
                zip(self.class_prices.as_flattened_mut(), model.class_prices.as_flattened())
            {
                prices[index] = *price;
            }
        }
    }
}

/// Returns the symbol of each state, with the state's rank among that symbol's. Each symbol's states are evenly spaced.
fn assign_states(counts: &[u16; ESCAPE + 1]) -> Vec<(usize, u16)> {
    let mut states: Vec<_> =
        (0..=ESCAPE).flat_map(|symbol| (0..counts[symbol]).map(move |rank| (symbol, rank))).collect();
    states.sort_by_key(|&(symbol, rank)| ((2 * u32::from(rank) + 1) << 20) / u32::from(counts[symbol]));
    states
}
