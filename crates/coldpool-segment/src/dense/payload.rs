//! Encodes a page against given references. `docs/dense-payload.md` specifies the payload.

use arrayvec::ArrayVec;

use super::MAX_REFERENCES;
use super::filters::{self, Conversion, Predictor};
use super::models::Sample;
use super::parser::Parser;
use super::streams::{Streams, convert_to_symbols};
use super::symbols::{MAX_SEQUENCES, Sequence, Symbol, Window};
use super::tables::{FAMILY_COUNT, TOKEN_FAMILY};
use super::writer::{OUTPUT_BYTES, write_streams};
use crate::{PAGE_SIZE, Page};

/// A longer payload saves too little to be worth its decoding time.
const MAX_PAYLOAD_BYTES: usize = PAGE_SIZE * 97 / 100;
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
            streams: Streams::new(),
            output: Box::new([0; _]),
        }
    }

    /// Appends the payload of `page`. Returns false, with `payload` unchanged, if the page is to be stored raw.
    ///
    /// # Panics
    /// If there are more than [`MAX_REFERENCES`] `references`.
    pub fn encode(&mut self, page: &Page, references: &[&Page], payload: &mut Vec<u8>) -> bool {
        let filters = self.parse_page(page, filters::select_conversion(page), references);
        self.write_payload(&filters, references.len(), payload)
    }

    /// Like [`Self::encode`], but leaves out the last references if the payload needs none of them. Returns the
    /// number of references that it keeps. `conversion` comes from [`filters::select_conversion`].
    pub(super) fn encode_with_fewer_references(
        &mut self,
        page: &Page,
        conversion: (Conversion, bool),
        references: &[&Page],
        payload: &mut Vec<u8>,
    ) -> Option<usize> {
        let filters = self.parse_page(page, conversion, references);
        let reference_count = match filters.predictor {
            Some(predictor) => usize::from(predictor == Predictor::Reference),
            None => count_used_references(&self.sequences, references.len()),
        };
        self.write_payload(&filters, reference_count, payload).then_some(reference_count)
    }

    /// Fills the window and the sequences.
    fn parse_page(
        &mut self,
        page: &Page,
        (conversion, has_words): (Conversion, bool),
        references: &[&Page],
    ) -> Filters {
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
        let Some(bytes) = write_streams(&header, &self.streams, &mut self.output) else { return false };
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
