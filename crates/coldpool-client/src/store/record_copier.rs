//! Turns the pages of a segment into records that decode by themselves, and packs them into spill slots.

use std::io;

use coldpool_segment::{FastCodec, FastEncoder, PAGE_SIZE, PageIndex, PageReader, Record, RecordKind};

use super::packed_slot::{SlotPacker, is_packable};
use super::segment_table::{ChecksumKey, SegmentError, ValidatedSegment};

pub struct RecordCopier {
    key: ChecksumKey,
    reader: PageReader,
    compressor: FastEncoder,
    pub packer: SlotPacker,
}

impl RecordCopier {
    pub fn new(key: ChecksumKey) -> io::Result<Self> {
        Ok(Self {
            key,
            reader: PageReader::new()?,
            compressor: FastEncoder::map(FastCodec::Zstd)?,
            packer: SlotPacker::new()?,
        })
    }

    /// Adds page `index` of `segment`, the guest page at `address`, to the packer, which must not be full.
    pub fn copy_page(
        &mut self,
        segment: &ValidatedSegment,
        index: PageIndex,
        address: usize,
        checksum: u32,
    ) -> Result<(), SegmentError> {
        // Two records of more than half a slot never share one, so such a record of LZ4 is worth the time of zstd.
        let is_final = |record: &Record<'_>| {
            is_packable(record) && (record.kind == RecordKind::Zstd || record.payload.len() < PAGE_SIZE / 2)
        };
        if let Some(record) = segment.read_record(&mut self.reader, index).filter(is_final) {
            self.packer.add_record(address, checksum, &record);
            return Ok(());
        }
        let page = segment.read_verified_page(&mut self.reader, index, self.key, checksum)?;
        match self.compressor.encode_page(page) {
            record if is_packable(&record) => self.packer.add_record(address, checksum, &record),
            _ => self.packer.add_page(address, page),
        }
        Ok(())
    }
}
