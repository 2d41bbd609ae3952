//! What the encoder and the decoder must agree on: the window, the symbols of a sequence, and all contexts.
//!
//! A sequence is a run of literals, then a match. Its symbols are a token with the run's length and the kind of
//! offset, the match length, the offset unless it is a recent one, and the literals.

use std::hint::select_unpredictable;

use zerocopy::FromBytes;

use super::MAX_REFERENCES;
use super::bytes::{build_array, get_array};
use super::tables::TEXT_FAMILY;
use crate::{PAGE_SIZE, Page};

/// The index of the page's first byte in its [`Window`].
pub const PAGE_START: usize = 8 * PAGE_SIZE;
pub const MIN_MATCH_LENGTH: usize = 2;
/// The kinds 0 to 2 are the most recent offsets.
pub const NEW_OFFSET_KIND: usize = 3;
pub const MAX_SEQUENCES: usize = PAGE_SIZE / MIN_MATCH_LENGTH + 1;
pub const LANE_COUNT: usize = 4;

/// A page, preceded by its references in reverse order, preceded by 64 zeros. Any 16-bit index is in bounds.
#[derive(FromBytes)]
#[repr(C)]
pub struct Window(pub [u8; (1 << 16) + 64]);

impl Window {
    /// Number 0 is the page, and 1 is its first reference.
    pub fn get_page_mut(&mut self, number: usize) -> &mut Page {
        &mut self.0.as_chunks_mut().0[PAGE_START / PAGE_SIZE - number]
    }

    /// Returns the page and its first reference.
    pub fn split_first_pages(&mut self) -> (&mut Page, &Page) {
        let (references, pages) = self.0.as_chunks_mut().0.split_at_mut(PAGE_START / PAGE_SIZE);
        (&mut pages[0], &references[PAGE_START / PAGE_SIZE - 1])
    }

    pub fn set_reference_count(&mut self, reference_count: usize) {
        const { assert!(MAX_REFERENCES < PAGE_START / PAGE_SIZE) };
        self.get_page_mut(reference_count + 1)[PAGE_SIZE - 64..].fill(0);
    }

    #[inline(always)]
    pub fn get_bytes<const N: usize>(&self, index: usize) -> &[u8; N] {
        get_array(&self.0, index & 0xffff)
    }

    #[inline(always)]
    pub fn set_bytes<const N: usize>(&mut self, index: usize, bytes: [u8; N]) {
        self.0[index & 0xffff..][..N].copy_from_slice(&bytes);
    }
}

/// A symbol with its context and the extra bits that follow it.
#[derive(Clone, Copy, Default)]
pub struct Symbol {
    pub context: u16,
    pub value: u8,
    pub extra_bit_count: u8,
    pub extra_bits: u16,
}

/// The numbers that a symbol stands for: `base + (extra bits << shift)`, plus one of [`OffsetContexts::origins`] for an offset.
#[derive(Clone, Copy)]
#[repr(align(8))]
pub struct Bucket {
    pub base: i16,
    pub extra_bit_count: u8,
    pub shift: u8,
    origin: u8,
    /// The group of an offset's symbol, as a context of the next one.
    class: u8,
}

impl Bucket {
    /// A number beyond any page, for the unused symbols.
    const UNUSED: Self = Self::new(2 * PAGE_SIZE, 0);

    const fn new(base: usize, extra_bit_count: usize) -> Self {
        Self {
            base: base as i16,
            extra_bit_count: extra_bit_count as u8,
            shift: 0,
            origin: ZERO_ORIGIN as u8,
            class: 0,
        }
    }
}

/// Numbers below `1 << direct_bits` have a symbol each. Above, each power of two has `1 << mantissa_bits` symbols.
#[derive(Clone, Copy)]
struct Code {
    direct_bits: usize,
    mantissa_bits: usize,
}

impl Code {
    /// Returns the symbol of `number` and the count of its extra bits.
    #[inline(always)]
    fn split_number(self, number: usize) -> (usize, usize) {
        let log = (number | 1 << self.direct_bits).ilog2() as usize;
        let bit_count = log - self.mantissa_bits;
        let symbol = (1 << self.direct_bits)
            + ((log - self.direct_bits) << self.mantissa_bits)
            + (number >> bit_count)
            - (1 << self.mantissa_bits);
        select_unpredictable(number < 1 << self.direct_bits, (number, 0), (symbol, bit_count))
    }

    const fn get_bucket(self, symbol: usize) -> Bucket {
        let Some(excess) = symbol.checked_sub(1 << self.direct_bits) else { return Bucket::new(symbol, 0) };
        let bit_count = self.direct_bits + (excess >> self.mantissa_bits) - self.mantissa_bits;
        Bucket::new(((1 << self.mantissa_bits) + excess % (1 << self.mantissa_bits)) << bit_count, bit_count)
    }
}

/// A token is the kind of offset times 64, plus a symbol of this code.
const RUN_CODE: Code = Code { direct_bits: 4, mantissa_bits: 1 };
pub const DIRECT_RUNS: usize = 1 << RUN_CODE.direct_bits;
const RUN_SYMBOLS: usize = DIRECT_RUNS + 2 * (12 - RUN_CODE.direct_bits) + 1;
/// The symbol of a length is its remainder modulo 8, plus 8 times the symbol of its quotient in this code. So
/// the alignment of the next position, which is part of the next context, does not wait for the extra bits.
const LENGTH_CODE: Code = Code { direct_bits: 2, mantissa_bits: 0 };
const LENGTH_SYMBOLS: usize = 88;
const PAGE_OFFSET_CODE: Code = Code { direct_bits: 4, mantissa_bits: 2 };
const CHANGE_CODE: Code = Code { direct_bits: 1, mantissa_bits: 0 };
const MAX_CHANGE: usize = 255;

/// The offset symbols start with the multiples of 8 within the page. These are the first symbols of the other groups.
const UNALIGNED_OFFSETS: usize = 36;
/// Two for each reference: any position in it, and one at a multiple of 8.
const REFERENCE_OFFSETS: usize = 84;
/// For the page and each reference: no change of its last offset, 8 increases, and 8 decreases.
const CHANGED_OFFSETS: usize = 98;
const CHANGE_SYMBOLS: usize = 17;

/// Origins 0 to 7 are the last offsets into the page and into each reference.
const ZERO_ORIGIN: usize = 9;
const POSITION_ORIGIN: usize = 10;
const ALIGNED_POSITION_ORIGIN: usize = 11;

/// Builds the buckets of all 256 symbols in a constant.
macro_rules! build_buckets {
    (|$symbol:ident| $bucket:expr) => {{
        let (mut buckets, mut $symbol) = ([Bucket::UNUSED; 256], 0);
        while $symbol < 256 {
            buckets[$symbol] = $bucket;
            $symbol += 1;
        }
        buckets
    }};
}

pub static RUN_BUCKETS: [Bucket; 256] = build_buckets!(|symbol| if symbol % 64 < RUN_SYMBOLS {
    RUN_CODE.get_bucket(symbol % 64)
} else {
    Bucket::UNUSED
});
/// A match that is longer than the rest of the page ends with the page.
pub static LENGTH_BUCKETS: [Bucket; 256] =
    build_buckets!(|symbol| if symbol >= MIN_MATCH_LENGTH && symbol < LENGTH_SYMBOLS {
        let bucket = LENGTH_CODE.get_bucket(symbol / 8);
        Bucket { base: 8 * bucket.base + symbol as i16 % 8, shift: 3, ..bucket }
    } else {
        Bucket::UNUSED
    });
pub static OFFSET_BUCKETS: [Bucket; 256] = build_buckets!(|symbol| get_offset_bucket(symbol));

const fn get_offset_bucket(symbol: usize) -> Bucket {
    if symbol < UNALIGNED_OFFSETS {
        let bucket = PAGE_OFFSET_CODE.get_bucket(symbol);
        Bucket { base: 8 * bucket.base, shift: 3, class: 0, ..bucket }
    } else if symbol < REFERENCE_OFFSETS {
        Bucket { class: 1, ..PAGE_OFFSET_CODE.get_bucket(symbol - UNALIGNED_OFFSETS) }
    } else if symbol < CHANGED_OFFSETS {
        let base = (symbol - REFERENCE_OFFSETS) / 2 * PAGE_SIZE;
        if symbol.is_multiple_of(2) {
            Bucket { origin: POSITION_ORIGIN as u8, class: 2, ..Bucket::new(base, 12) }
        } else {
            Bucket { origin: ALIGNED_POSITION_ORIGIN as u8, shift: 3, class: 2, ..Bucket::new(base, 9) }
        }
    } else if symbol < CHANGED_OFFSETS + 8 * CHANGE_SYMBOLS {
        let (origin, change) =
            ((symbol - CHANGED_OFFSETS) / CHANGE_SYMBOLS, (symbol - CHANGED_OFFSETS) % CHANGE_SYMBOLS);
        let bucket = CHANGE_CODE.get_bucket(if change > 8 { change - 8 } else { change });
        let base = if change > 8 { 1 - 2 * bucket.base } else { bucket.base };
        Bucket { base, origin: origin as u8, class: 3, ..bucket }
    } else {
        Bucket::new(0, 0)
    }
}

/// The three most recent distinct offsets, the latest first.
#[derive(Clone, Copy)]
pub struct RecentOffsets(pub [usize; 3]);

impl RecentOffsets {
    pub fn new(reference_count: usize) -> Self {
        Self([if reference_count > 0 { PAGE_SIZE } else { 16 }, 8, 1])
    }

    #[inline(always)]
    pub fn find_kind(&self, offset: usize) -> usize {
        let (first, second, third) = (self.0[0] != offset, self.0[1] != offset, self.0[2] != offset);
        usize::from(first) + usize::from(first & second) + usize::from(first & second & third)
    }

    #[inline(always)]
    pub fn select_offset(&self, kind: usize, new_offset: usize) -> usize {
        let [first, second, third] = self.0;
        let (even, odd) = select_unpredictable(kind < 2, (first, second), (third, new_offset));
        select_unpredictable(kind.is_multiple_of(2), even, odd)
    }

    #[inline(always)]
    pub fn record_offset(&mut self, kind: usize, offset: usize) {
        let [first, second, third] = self.0;
        self.0 = [
            offset,
            select_unpredictable(kind > 0, first, second),
            select_unpredictable(kind > 1, second, third),
        ];
    }
}

#[derive(Clone, Copy, Default, FromBytes)]
#[repr(C, align(8))]
pub struct Sequence {
    pub run_length: u16,
    /// Zero if the literals end the page.
    pub match_length: u16,
    pub kind: u16,
    pub offset: u16,
}

/// A match with a new offset. Its position counts from [`PAGE_START`].
#[derive(Clone, Copy, Default, FromBytes)]
#[repr(C, align(8))]
pub struct NewMatch {
    pub position: u16,
    pub length: u16,
    pub run_length: u16,
    pub offset: u16,
}

/// Both symbols are those of the previous sequence, or zero.
#[inline(always)]
pub fn get_token_context(position: usize, token: u8, length_symbol: u8) -> usize {
    (position & 7) << 8
        | (usize::from(token & 128) << 4 | usize::from(token & 64) << 1 | usize::from(length_symbol & 127))
}

/// `position` is the start of the match.
#[inline(always)]
pub fn get_length_context(position: usize, token: u8, previous_length_symbol: u8) -> usize {
    (position & 7) << 8 | (usize::from(previous_length_symbol >= 12) << 11 | usize::from(token))
}

#[inline(always)]
fn get_length_class(length: usize) -> usize {
    usize::from(length >= 5) + usize::from(length >= 9) + usize::from(length >= 32)
}

#[inline(always)]
pub fn make_token_symbol(context: usize, run_length: usize, kind: usize) -> Symbol {
    let (symbol, bit_count) = RUN_CODE.split_number(run_length);
    make_symbol(context, 64 * kind + symbol, bit_count, run_length)
}

#[inline(always)]
pub fn make_length_symbol(context: usize, position: usize, length: usize) -> Symbol {
    let (symbol, bit_count) = LENGTH_CODE.split_number(length / 8);
    let (symbol, bit_count) =
        if position + length == PAGE_SIZE { (0, 0) } else { (8 * symbol + length % 8, bit_count) };
    make_symbol(context, symbol, bit_count, length / 8)
}

/// What the earlier new offsets of a page contribute to the coding of the next one.
pub struct OffsetContexts {
    origins: [u16; 16],
    reference_class: usize,
    previous_class: usize,
}

impl OffsetContexts {
    #[inline(always)]
    pub fn new(reference_count: usize) -> Self {
        let origins = build_array(|number| if number < 8 { (number * PAGE_SIZE) as u16 } else { 0 });
        Self { origins, reference_class: reference_count.min(3), previous_class: 0 }
    }

    #[inline(always)]
    pub fn get_context(&self, position: usize, length: usize, run_length: usize) -> usize {
        let class = self.reference_class << 2 | position >> 10;
        let flags = usize::from(position.is_multiple_of(8)) << 1 | usize::from(run_length == 0);
        class << 8 | flags << 4 | get_length_class(length) << 2 | self.previous_class
    }

    /// The result of a malformed symbol can be any number.
    #[inline(always)]
    pub fn resolve_offset(&mut self, position: usize, bucket: Bucket, extra_bits: usize) -> usize {
        self.origins[POSITION_ORIGIN] = position as u16 + 1;
        self.origins[ALIGNED_POSITION_ORIGIN] = (position as u16 | 7) + 1;
        let origin = usize::from(self.origins[usize::from(bucket.origin) % 16]);
        (origin + (extra_bits << (bucket.shift % 4))).wrapping_add_signed(bucket.base.into())
    }

    /// `offset` leads from `position` into the page or a reference.
    #[inline(always)]
    pub fn record_offset(&mut self, position: usize, offset: usize, bucket: Bucket) {
        self.origins[get_page_number(position, offset) % 8] = offset as u16;
        self.previous_class = bucket.class.into();
    }

    #[inline(always)]
    pub fn make_symbol(
        &mut self,
        position: usize,
        offset: usize,
        length: usize,
        run_length: usize,
    ) -> Symbol {
        let (number, is_aligned) = (get_page_number(position, offset), offset.is_multiple_of(8));
        let shift = 3 * usize::from(is_aligned);
        let origin = usize::from(self.origins[number % 16]);
        let change = offset.abs_diff(origin);
        // Within the page, a change pays only if it is far smaller than the offset.
        let max_change = if number == 0 { offset >> shift >> 5 } else { MAX_CHANGE };
        let (symbol, bit_count, bits) = if change <= max_change {
            let (symbol, bit_count) = CHANGE_CODE.split_number(change);
            let (symbol, bits) = if offset < origin { (symbol + 8, !change) } else { (symbol, change) };
            (CHANGED_OFFSETS + number * CHANGE_SYMBOLS + symbol, bit_count, bits)
        } else if number == 0 {
            let (symbol, bit_count) = PAGE_OFFSET_CODE.split_number(offset >> shift);
            (symbol + if is_aligned { 0 } else { UNALIGNED_OFFSETS }, bit_count, offset >> shift)
        } else {
            let symbol = REFERENCE_OFFSETS + 2 * (number - 1) + usize::from(is_aligned);
            (symbol, 12 - shift, (offset - position - 1) >> shift)
        };
        let symbol = make_symbol(self.get_context(position, length, run_length), symbol, bit_count, bits);
        self.record_offset(position, offset, OFFSET_BUCKETS[usize::from(symbol.value)]);
        symbol
    }
}

/// The page of the window in which a match starts, numbered as for [`Window::get_page_mut`].
#[inline(always)]
pub fn get_page_number(position: usize, offset: usize) -> usize {
    (offset + PAGE_SIZE - 1 - position) / PAGE_SIZE
}

#[inline(always)]
fn make_symbol(context: usize, value: usize, bit_count: usize, bits: usize) -> Symbol {
    let extra_bits = (bits & ((1 << bit_count) - 1)) as u16;
    Symbol { context: context as u16, value: value as u8, extra_bit_count: bit_count as u8, extra_bits }
}

/// For each literal, its position modulo 8, plus 8 for the first of a run.
#[derive(FromBytes)]
pub struct LiteralClasses(pub [u8; PAGE_SIZE + 32]);

impl LiteralClasses {
    /// `first` is the number of earlier literals. Overwrites up to 32 classes after the run.
    #[inline(always)]
    pub fn set_run(&mut self, first: usize, position: usize, length: usize) {
        const PATTERN: [u8; 40] = {
            let (mut pattern, mut index) = ([0; 40], 0);
            while index < 40 {
                pattern[index] = index as u8 % 8;
                index += 1;
            }
            pattern
        };
        let mut index = first;
        loop {
            self.0[index % PAGE_SIZE..][..32].copy_from_slice(&PATTERN[position % 8..][..32]);
            index += 32;
            if length <= 32 || index >= first + length {
                break;
            }
        }
        self.0[first % PAGE_SIZE] = position as u8 & 7 | 8;
    }
}

/// The previous symbols are those of the same lane, or zero.
#[inline(always)]
pub fn get_literal_context(family: usize, class: u8, previous: u8, second_previous: u8) -> usize {
    let class = if family == TEXT_FAMILY { class & 8 | second_previous >> 5 } else { class };
    usize::from(class) << 8 | usize::from(previous)
}

/// Many literals form [`LANE_COUNT`] ranges of this length, which are decoded in turns, each with its own state.
/// The last lane also has the remainder.
#[inline(always)]
pub fn get_lane_length(literal_count: usize) -> usize {
    if literal_count >= 96 { literal_count / LANE_COUNT } else { 0 }
}
