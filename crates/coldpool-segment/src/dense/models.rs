//! The built-in models, and the choice among them.

use zerocopy::{Immutable, IntoBytes, transmute_ref};

use super::bytes::build_array;
use super::tables::*;

#[derive(IntoBytes, Immutable)]
#[repr(C, align(64))]
struct DecodingBytes([u8; size_of::<DecodingModels>()]);

#[derive(IntoBytes, Immutable)]
#[repr(C, align(64))]
struct EncodingBytes([u8; size_of::<EncodingFamilies>()]);

static DECODING_BYTES: DecodingBytes = DecodingBytes(*include_bytes!(concat!(env!("OUT_DIR"), "/decoding")));
static ENCODING_BYTES: EncodingBytes = EncodingBytes(*include_bytes!(concat!(env!("OUT_DIR"), "/encoding")));

#[inline(always)]
pub fn get_decoding_models() -> &'static DecodingModels {
    transmute_ref!(&DECODING_BYTES)
}

#[inline(always)]
pub fn get_encoding_families() -> &'static EncodingFamilies {
    transmute_ref!(&ENCODING_BYTES)
}

/// A context and a symbol.
pub type Sample = (u16, u8);
/// The prices of this many samples add up in 16 bits.
pub const MAX_SAMPLES: usize = 256;

impl EncodingFamily {
    /// Returns the model with the lowest class prices for at most [`MAX_SAMPLES`] samples.
    #[inline(always)]
    pub fn select_model(&self, count: usize, get_sample: impl Fn(usize) -> Sample) -> usize {
        let mut sums = [0_u16; MODELS_PER_FAMILY];
        for index in 0..count {
            let (context, symbol) = get_sample(index);
            let prices = &self.class_prices[usize::from(context >> 8) % CLASS_COUNT][usize::from(symbol)];
            sums = build_array(|index| sums[index].wrapping_add(prices[index].into()));
        }
        let ranks: [u32; MODELS_PER_FAMILY] = build_array(|index| u32::from(sums[index]) << 8 | index as u32);
        ranks.iter().copied().fold(u32::MAX, u32::min) as usize % MODELS_PER_FAMILY
    }
}

impl EncodingModel {
    #[inline(always)]
    pub fn get_table(&self, context: u16) -> usize {
        usize::from(self.table_of_context[usize::from(context) % CONTEXT_COUNT]) % LITERAL_TABLES
    }

    /// In units of [`PRICE_SCALE`].
    #[inline(always)]
    pub fn compute_price(&self, count: usize, get_sample: impl Fn(usize) -> Sample) -> usize {
        let mut price = 0;
        for index in 0..count {
            let (context, symbol) = get_sample(index);
            price += usize::from(self.prices[self.get_table(context)][usize::from(symbol)]);
        }
        price
    }
}
