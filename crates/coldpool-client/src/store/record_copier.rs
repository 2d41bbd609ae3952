//! Packs the pages of a segment into spill slots. A record is copied as it is, with those that it refers to, unless they
//! exceed a slot. `journal/disk-tier.md` compares that with encoding every page anew.

use std::io;

use coldpool_segment::{FastCodec, FastEncoder, PAGE_SIZE, PageIndex, PageReader, RecordKind, Reference};

use super::packed_slot::{RecordClosure, SlotPacker};
use super::segment_table::{ChecksumKey, SegmentError, ValidatedSegment};

pub struct RecordCopier {
    key: ChecksumKey,
    reader: PageReader,
    compressor: FastEncoder,
    closure: RecordClosure,
    pub packer: SlotPacker,
}

impl RecordCopier {
    pub fn new(key: ChecksumKey) -> io::Result<Self> {
        Ok(Self {
            key,
            reader: PageReader::new()?,
            compressor: FastEncoder::map(FastCodec::Zstd)?,
            closure: RecordClosure::new()?,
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
        self.closure.clear();
        if self.copy_closure(segment, index).is_none() {
            let page = segment.read_verified_page(&mut self.reader, index, self.key, checksum)?;
            self.closure.clear();
            if self
                .closure
                .add_record(index, &self.compressor.encode_page(page), segment.get_origin())
                .is_none()
            {
                self.packer.add_page(address, page);
                return Ok(());
            }
        }
        self.packer.add_records(address, checksum, index, &self.closure);
        Ok(())
    }

    /// Returns `None` if the page must be encoded anew. References lead to lower indexes, and each record takes room, so
    /// the recursion ends.
    fn copy_closure(&mut self, segment: &ValidatedSegment, index: PageIndex) -> Option<()> {
        if self.closure.contains(index) {
            return Some(());
        }
        let record = segment.read_record(&mut self.reader, index)?;
        // Two records of more than half a slot never share one, so such a record of LZ4 is worth the time of zstd.
        if record.kind == RecordKind::Lz4 && record.payload.len() >= PAGE_SIZE / 2 {
            return None;
        }
        self.closure.add_record(index, &record, segment.get_origin())?;
        record.references.clone().into_iter().try_for_each(|reference| match reference {
            Reference::Segment(index) => self.copy_closure(segment, index),
            Reference::Base(_) => Some(()),
        })
    }
}

#[cfg(test)]
mod tests {
    use coldpool_segment::{BaseCodec, Page};
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::store::packed_slot::PackedSlot;
    use crate::test_support::create_segment;
    use crate::test_support::segment::{TIERS, Tier, build_base, open_base};

    /// Families of similar pages, from nearly empty to incompressible. Every fourth page is in `base_pages`.
    fn generate_pages(base_pages: &mut Vec<Page>) -> Vec<Page> {
        let (mut random, mut pages) = (SmallRng::seed_from_u64(1), Vec::new());
        for random_length in [8, 300, 1500, 2500, 3900, PAGE_SIZE] {
            let mut page = [0; PAGE_SIZE];
            random.fill_bytes(&mut page[..random_length]);
            for index in 0..40 {
                random.fill_bytes(&mut page[index % 8 * (random_length / 8)..][..random_length / 8]);
                base_pages.extend((index % 4 == 3).then_some(page));
                pages.push(page);
            }
        }
        pages
    }

    #[test]
    fn every_page_decodes_from_its_slot_alone_and_slots_are_shared() {
        let (key, mut base_pages) = (ChecksumKey(1), Vec::new());
        let pages = generate_pages(&mut base_pages);
        let base = open_base(&build_base(BaseCodec::Zstd, &base_pages)).unwrap();
        for (tier, bases) in TIERS.iter().flat_map(|tier| [(*tier, vec![]), (*tier, vec![base.clone()])]) {
            let (segment, mut copier) =
                (create_segment(tier, &bases, &pages), RecordCopier::new(key).unwrap());
            let (mut slot_count, mut checked_count, mut decoded_count) = (0, 0, 0);
            for (index, page) in pages.iter().enumerate() {
                copier
                    .copy_page(&segment, PageIndex::from_usize(index), index, key.compute_checksum(page))
                    .unwrap();
                if !copier.packer.is_full() && index + 1 < pages.len() {
                    continue;
                }
                for (slot, content) in copier.packer.drain_slots() {
                    slot_count += 1;
                    for address in &slot.addresses {
                        let (mut reader, expected) = (PageReader::new().unwrap(), &pages[*address]);
                        let actual = match slot.is_packed() {
                            true => PackedSlot { content, origin: segment.get_origin() }
                                .read_page(&mut reader, *address),
                            false => Some((content, key.compute_checksum(content))),
                        };
                        assert!(
                            actual == Some((expected, key.compute_checksum(expected))),
                            "{tier:?}, page {address}"
                        );
                        (checked_count, decoded_count) =
                            (checked_count + 1, decoded_count + reader.get_decoded_count());
                    }
                }
            }
            assert_eq!(checked_count, pages.len());
            assert!(slot_count < pages.len() * 2 / 3, "{tier:?}: {slot_count} slots");
            assert!(tier != Tier::Dense || decoded_count > pages.len(), "no slot has a reference");
        }
    }
}
