//! The fast tier: records that cost little to encode and depend on no other record.

use std::io;

use serde::{Deserialize, Serialize};

use crate::byte_buffer::ByteBuffer;
use crate::codec::{Compressor, Decompressor};
use crate::{PAGE_SIZE, Page, Record, RecordKind};

/// A page that LZ4 leaves this large is tried with zstd, whose entropy coder halves hexadecimal text, for example.
const MAX_LZ4_BYTES: usize = PAGE_SIZE / 8 * 7;
/// LZ4 checks no bounds if its worst case fits.
const OUTPUT_BYTES: usize = PAGE_SIZE + 64;

/// How eviction encodes pages, from the fastest to the smallest. `journal/page-records.md` has the size and time of each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum FastCodec {
    Lz4,
    /// For pages that have no room for the larger records of LZ4.
    Zstd,
    /// For a host that is running out of room for segments: the dense codec, with references within a few hundred
    /// pages. The caller drives a [`crate::DenseEncoder`] for it, and a [`FastEncoder`] uses zstd.
    Dense,
}

pub struct FastEncoder {
    codec: FastCodec,
    compressor: Compressor,
    buffer: ByteBuffer,
}

impl FastEncoder {
    pub fn new(codec: FastCodec) -> Self {
        let [workspace, buffer] =
            [Compressor::get_workspace_bytes(), OUTPUT_BYTES].map(|bytes| ByteBuffer::Heap(vec![0; bytes]));
        Self { codec, compressor: Compressor::new(workspace), buffer }
    }

    /// Like [`Self::new`], but no core dump includes the bytes of a page.
    pub fn map(codec: FastCodec) -> io::Result<Self> {
        let [workspace, buffer] =
            [Compressor::get_workspace_bytes(), OUTPUT_BYTES].map(|bytes| ByteBuffer::map(bytes, bytes));
        Ok(Self { codec, compressor: Compressor::new(workspace?), buffer: buffer? })
    }

    pub fn set_codec(&mut self, codec: FastCodec) {
        self.codec = codec;
    }

    pub fn encode_page<'a>(&'a mut self, page: &'a Page) -> Record<'a> {
        if self.codec == FastCodec::Lz4
            && let Ok(length @ ..MAX_LZ4_BYTES) =
                lz4::block::compress_to_buffer(page, None, false, &mut self.buffer)
        {
            return Record::new(RecordKind::Lz4, &self.buffer[..length]);
        }
        if self.codec == FastCodec::Lz4 && is_random(page) {
            return Record::new(RecordKind::Raw, page);
        }
        match self.compressor.compress(&mut self.buffer, page) {
            Some(length) => Record::new(RecordKind::Zstd, &self.buffer[..length]).or_raw(page),
            None => Record::new(RecordKind::Raw, page),
        }
    }
}

/// Whether a sample of 256 bytes has about the 162 distinct values of random ones. An entropy coder then gains nothing.
fn is_random(page: &Page) -> bool {
    let mut is_seen = [false; 256];
    (0..256).for_each(|index| is_seen[usize::from(page[index * 16 + index % 16])] = true);
    is_seen.into_iter().filter(|is_seen| *is_seen).count() > 145
}

/// Returns `None` if `record` is not of the fast tier, or does not decode to one page.
pub(crate) fn decode_fast_record(
    record: &Record<'_>,
    decompressor: &mut Decompressor,
    page: &mut Page,
) -> Option<()> {
    let length = match record.kind {
        RecordKind::Raw => {
            record.payload.try_into().ok().map(|payload: &Page| *page = *payload).map(|()| PAGE_SIZE)
        }
        RecordKind::Lz4 => {
            lz4::block::decompress_to_buffer(record.payload, PAGE_SIZE.try_into().ok(), page).ok()
        }
        RecordKind::Zstd => decompressor.decompress(page, record.payload),
        RecordKind::BasePage | RecordKind::Dense => None,
    };
    (length? == PAGE_SIZE).then_some(())
}
