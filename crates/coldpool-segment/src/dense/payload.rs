//! The payload of a dense record: a header with the page's filters, then one zstd frame with the references as its prefix.

use std::io;

use coldpool_linux::mapping::MappedArray;
use zstd::zstd_safe::{self, CCtx, CParameter, DCtx, DParameter, FrameFormat};

use super::MAX_REFERENCES;
use super::filters::{self, Conversion, MAX_STRIDE, Predictor};
use crate::{PAGE_SIZE, Page};

/// A longer payload saves too little to be worth its decoding time.
const MAX_PAYLOAD_BYTES: usize = PAGE_SIZE * 97 / 100;

pub struct PayloadEncoder {
    context: CCtx<'static>,
    /// The converted references, then the filtered page.
    window: Vec<Page>,
}

impl Default for PayloadEncoder {
    fn default() -> Self {
        Self::new()
    }
}

impl PayloadEncoder {
    pub const MEMORY_BYTES: usize = 512 << 10;

    pub fn new() -> Self {
        use CParameter::*;
        let mut context = CCtx::create();
        for parameter in [
            Format(FrameFormat::Magicless),
            ContentSizeFlag(false),
            CompressionLevel(6),
            MinMatch(4),
            Strategy(zstd_safe::Strategy::ZSTD_lazy),
            SearchLog(3),
            UseRowMatchFinder(zstd_safe::ParamSwitch::Disable),
        ] {
            context.set_parameter(parameter).expect("the zstd parameters are constants in their range");
        }
        Self { context, window: vec![[0; PAGE_SIZE]; MAX_REFERENCES + 1] }
    }

    /// Appends the payload of `page`. Returns false, with `payload` unchanged, if the page is to be stored raw.
    ///
    /// # Panics
    /// If there are more than [`MAX_REFERENCES`] `references`.
    pub fn encode(&mut self, page: &Page, references: &[&Page], payload: &mut Vec<u8>) -> bool {
        let start = payload.len();
        let (conversion, has_words) = filters::select_conversion(page);
        payload.push(match conversion {
            Conversion::None => 0,
            Conversion::Calls => 1,
            Conversion::Pointers { .. } => 2,
        });
        let window = &mut self.window[..=references.len()];
        for (source, copy) in [page].iter().chain(references).zip(window.iter_mut().rev()) {
            let mut conversion = conversion;
            if let Conversion::Pointers { address } = &mut conversion {
                *address = filters::guess_address(source).unwrap_or(*address);
                payload.extend(&address.to_le_bytes()[1..]);
            }
            *copy = **source;
            conversion.apply(copy);
        }
        let (filtered_page, prefix) = window.split_last_mut().expect("the window includes the page");
        let predictor = has_words.then(|| filters::apply_predictor(filtered_page, prefix.last())).flatten();
        payload[start] |= match predictor {
            None => 0,
            Some(Predictor::Reference) => 1,
            Some(Predictor::EarlierWord { stride }) => stride as u8 + 1,
        } << 2;
        let prefix = if predictor.is_some() { &[] } else { prefix.as_flattened() };
        let frame_start = payload.len();
        payload.resize(start + MAX_PAYLOAD_BYTES, 0);
        let _ = self.context.reset(zstd_safe::ResetDirective::SessionOnly);
        let length =
            compress_with_prefix(&mut self.context, prefix, filtered_page, &mut payload[frame_start..]);
        payload.truncate(length.map_or(start, |length| frame_start + length));
        length.is_some()
    }
}

/// Returns `None` if the frame does not fit in `frame`.
#[allow(unsafe_code)]
fn compress_with_prefix(
    context: &mut CCtx<'static>,
    prefix: &[u8],
    page: &Page,
    frame: &mut [u8],
) -> Option<usize> {
    // SAFETY: only the lifetime changes. zstd reads a prefix only for the next frame, which ends within this call.
    let prefix = unsafe { std::slice::from_raw_parts(prefix.as_ptr(), prefix.len()) };
    context.ref_prefix(prefix).ok()?;
    context.compress2(frame, page).ok()
}

/// Decodes untrusted payloads without allocating.
pub struct PayloadDecoder {
    context: DCtx<'static>,
    window: MappedArray<Page>,
}

impl PayloadDecoder {
    pub fn new() -> io::Result<Self> {
        let mut context = DCtx::try_create().ok_or(io::ErrorKind::OutOfMemory)?;
        context
            .set_parameter(DParameter::Format(FrameFormat::Magicless))
            .map_err(|_| io::ErrorKind::Unsupported)?;
        Ok(Self { context, window: MappedArray::new(MAX_REFERENCES + 2)? })
    }

    /// Returns `None` if `payload` is malformed. `references` are the pages that it was encoded with, in that order.
    pub fn decode(&mut self, mut payload: &[u8], references: &[&Page], page: &mut Page) -> Option<()> {
        let tag = *payload.split_off_first()?;
        let mut read_conversion = || match tag & 3 {
            0 => Some(Conversion::None),
            1 => Some(Conversion::Calls),
            2 => payload.split_off(..3).map(|bytes| Conversion::Pointers {
                address: u32::from_le_bytes([0, bytes[0], bytes[1], bytes[2]]),
            }),
            _ => None,
        };
        let conversion = read_conversion()?;
        // The first page stays zero, so that zstd never finds the magic number of a dictionary.
        let (filtered_page, prefix) = self.window.get_mut(..=references.len() + 1)?.split_last_mut()?;
        for (reference, copy) in references.iter().zip(prefix.iter_mut().rev()) {
            *copy = **reference;
            read_conversion()?.apply(copy);
        }
        let (predictor, reference) = match usize::from(tag >> 2) {
            0 => (None, None),
            1 => (Some(Predictor::Reference), Some(prefix.last()?)),
            code => (Some(Predictor::EarlierWord { stride: (code - 1).min(MAX_STRIDE) }), None),
        };
        let dictionary = if predictor.is_some() { &[] } else { prefix.as_flattened() };
        let length = self.context.decompress_using_dict(&mut filtered_page[..], payload, dictionary).ok()?;
        match predictor {
            None => *page = *filtered_page,
            Some(predictor) => {
                filters::revert_predictor(predictor, filtered_page, reference.unwrap_or(filtered_page), page);
            }
        }
        conversion.revert(page);
        (length == PAGE_SIZE).then_some(())
    }
}
