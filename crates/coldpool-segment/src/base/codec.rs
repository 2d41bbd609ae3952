//! How the pages of a base are compressed. `journal/public-bases.md` has the size and speed of each codec.

use lz4::block::CompressionMode;
use zstd::zstd_safe::CCtx;

use crate::codec::Decompressor;
use crate::{PAGE_SIZE, Page};

/// For both codecs. LZ4 has no higher level, and zstd's save 1% for three times the build time.
const COMPRESSION_LEVEL: i32 = 12;

/// The values are part of the base format.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum BaseCodec {
    /// One zstd frame per page. A base is a fifth smaller than with LZ4, but evictions take up to a fifth longer.
    Zstd = 0,
    /// One LZ4 block per page.
    Lz4 = 1,
}

impl BaseCodec {
    pub const ALL: [Self; 2] = [Self::Zstd, Self::Lz4];

    pub(super) fn from_code(code: u8) -> Option<Self> {
        Self::ALL.into_iter().find(|codec| *codec as u8 == code)
    }

    /// Returns `page` itself unless it compresses to fewer bytes.
    pub(super) fn compress_page(self, context: &mut CCtx<'_>, page: &Page) -> Vec<u8> {
        let mut buffer = [0; PAGE_SIZE - 1];
        // Both fail when their output does not fit in `buffer`.
        let length = match self {
            Self::Zstd => context.compress(&mut buffer[..], page, COMPRESSION_LEVEL).ok(),
            Self::Lz4 => {
                let mode = CompressionMode::HIGHCOMPRESSION(COMPRESSION_LEVEL);
                lz4::block::compress_to_buffer(page, Some(mode), false, &mut buffer).ok()
            }
        };
        length.map_or(&page[..], |length| &buffer[..length]).to_vec()
    }

    /// Returns false if `bytes` do not decode to one page.
    pub(super) fn decompress_page(self, context: &mut Decompressor, bytes: &[u8], page: &mut Page) -> bool {
        let length = match self {
            _ if bytes.len() == PAGE_SIZE => {
                page.copy_from_slice(bytes);
                return true;
            }
            Self::Zstd => context.decompress(page, bytes),
            Self::Lz4 => lz4::block::decompress_to_buffer(bytes, PAGE_SIZE.try_into().ok(), page).ok(),
        };
        length == Some(PAGE_SIZE)
    }
}
