//! Decodes the records of version 2, each after the pages that it refers to.

use std::io;

use arrayvec::ArrayVec;
use coldpool_linux::mapping::MappedArray;

use super::fetching::{RecordBuffer, RecordFetcher};
use super::{ReadError, SegmentSource, StoredPage, get_base};
use crate::codec::Decompressor;
use crate::dense::PayloadDecoder;
use crate::fast::decode_fast_record;
use crate::{
    BaseLocation, Header, MAX_DECODED_RECORDS, MAX_REFERENCES, Page, PageIndex, Record, RecordKind,
    Reference, SegmentId,
};

/// One read uses at most [`MAX_DECODED_RECORDS`] slots, so it never evicts a page that it needs.
const CACHE_SLOTS: usize = 2 * MAX_DECODED_RECORDS;

/// The pages that a read with an empty cache decodes. Cached pages keep theirs, so that whether a page is within
/// the bound does not depend on the cache: what a client has validated, it can also read in a fault.
type Closure = ArrayVec<Reference, MAX_DECODED_RECORDS>;

/// Decoded pages that others may refer to. The least recently used one is replaced.
struct PageCache {
    keys: [Option<(SegmentId, Reference)>; CACHE_SLOTS],
    use_times: [u64; CACHE_SLOTS],
    clock: u64,
    closures: Vec<Closure>,
    pages: MappedArray<Page>,
}

impl PageCache {
    fn find_slot(&mut self, key: (SegmentId, Reference)) -> Option<usize> {
        let slot = self.keys.iter().position(|other| *other == Some(key))?;
        Some(self.touch_slot(slot))
    }

    /// Returns a slot without a key.
    fn evict_slot(&mut self) -> usize {
        let slot = (0..CACHE_SLOTS).min_by_key(|slot| self.use_times[*slot]).expect("the cache has slots");
        self.keys[slot] = None;
        self.touch_slot(slot)
    }

    fn touch_slot(&mut self, slot: usize) -> usize {
        self.clock += 1;
        self.use_times[slot] = self.clock;
        slot
    }
}

pub struct RecordReader {
    fetcher: RecordFetcher,
    decoder: PayloadDecoder,
    cache: PageCache,
    /// One for each level of references.
    record_buffers: MappedArray<RecordBuffer>,
    /// The stored bytes of a base page, and a page that is not cached.
    page_buffers: MappedArray<Page>,
    pub decoded_count: usize,
}

/// The state of one read.
struct Decoding<'a, S: ?Sized> {
    source: &'a S,
    header: &'a Header,
    /// The page that the caller wants.
    index: PageIndex,
    fetcher: &'a mut RecordFetcher,
    decoder: &'a mut PayloadDecoder,
    decompressor: &'a mut Decompressor,
    cache: &'a mut PageCache,
    base_buffer: &'a mut Page,
    /// The pages that this read has decoded or found in the cache.
    visited_pages: Closure,
    decoded_count: &'a mut usize,
}

impl RecordReader {
    pub fn new() -> io::Result<Self> {
        Ok(Self {
            fetcher: RecordFetcher::new()?,
            decoder: PayloadDecoder::new()?,
            cache: PageCache {
                keys: [None; _],
                use_times: [0; _],
                clock: 0,
                closures: vec![Closure::new(); CACHE_SLOTS],
                pages: MappedArray::new(CACHE_SLOTS)?,
            },
            record_buffers: MappedArray::new(MAX_DECODED_RECORDS)?,
            page_buffers: MappedArray::new(2)?,
            decoded_count: 0,
        })
    }

    pub fn read_record(
        &mut self,
        StoredPage { source, header, index }: StoredPage<'_, impl SegmentSource + ?Sized>,
    ) -> Result<Record<'_>, ReadError> {
        self.fetcher.record_access(header, index);
        self.fetcher.fetch_record(source, header, index, &mut self.record_buffers[0])
    }

    /// Verifies the checksum of a base page without decoding it.
    pub fn verify_base_page(
        &mut self,
        source: &(impl SegmentSource + ?Sized),
        location: BaseLocation,
    ) -> Result<(), ReadError> {
        get_base(source, location)?.read_encoded_page(location.page, &mut self.page_buffers[0])?;
        Ok(())
    }

    pub fn read_page(
        &mut self,
        source: &(impl SegmentSource + ?Sized),
        header: &Header,
        reference: Reference,
        decompressor: &mut Decompressor,
    ) -> Result<&Page, ReadError> {
        let [base_buffer, page] = &mut *self.page_buffers else { unreachable!("two pages were mapped") };
        let (Reference::Segment(index) | Reference::Base(BaseLocation { page: index, .. })) = reference;
        let mut decoding = Decoding {
            source,
            header,
            index,
            fetcher: &mut self.fetcher,
            decoder: &mut self.decoder,
            decompressor,
            cache: &mut self.cache,
            base_buffer,
            visited_pages: Closure::new(),
            decoded_count: &mut self.decoded_count,
        };
        if matches!(reference, Reference::Segment(_)) {
            decoding.fetcher.record_access(header, index);
        }
        // Nothing refers to the pages of the fast tier, so they share one buffer, which stays in the CPU's cache.
        if reference == Reference::Segment(index) && !header.has_references() {
            let record = decoding.fetcher.fetch_record(source, header, index, &mut self.record_buffers[0])?;
            if record.kind != RecordKind::Dense {
                *decoding.decoded_count += 1;
                decode_plain_record(
                    source,
                    index,
                    &record,
                    decoding.decompressor,
                    decoding.base_buffer,
                    page,
                )?;
                return Ok(page);
            }
        }
        let slot = decoding.load_page(reference, &mut self.record_buffers)?;
        Ok(&self.cache.pages[slot])
    }
}

impl<S: SegmentSource + ?Sized> Decoding<'_, S> {
    /// Returns the slot of the cache that has the page.
    fn load_page(&mut self, reference: Reference, buffers: &mut [RecordBuffer]) -> Result<usize, ReadError> {
        let (key, depth_error) = ((self.header.get_id(), reference), ReadError::Depth(self.index));
        if !self.visited_pages.contains(&reference) && self.visited_pages.try_push(reference).is_err() {
            return Err(depth_error);
        }
        if let Some(slot) = self.cache.find_slot(key) {
            return Ok(slot);
        }
        let (buffer, buffers) = buffers.split_first_mut().ok_or(depth_error)?;
        let (index, record) = match reference {
            Reference::Segment(index) => {
                (index, self.fetcher.fetch_record(self.source, self.header, index, buffer)?)
            }
            Reference::Base(location) => (location.page, Record::from_base_page(location)),
        };
        let (mut closure, mut slots) =
            (Closure::from_iter([reference]), ArrayVec::<_, MAX_REFERENCES>::new());
        for other in record.references.iter().filter(|_| record.kind == RecordKind::Dense) {
            let slot = self.load_page(*other, buffers)?;
            slots.push(slot);
            for member in &self.cache.closures[slot] {
                if !closure.contains(member) {
                    closure.try_push(*member).map_err(|_| ReadError::Depth(self.index))?;
                }
            }
        }
        let slot = self.cache.evict_slot();
        let (before, rest) = self.cache.pages.split_at_mut(slot);
        let (page, after) = rest.split_first_mut().expect("the slot exists");
        *self.decoded_count += 1;
        if record.kind == RecordKind::Dense {
            let get_page = |other: &usize| before.get(*other).unwrap_or_else(|| &after[other - slot - 1]);
            let pages: ArrayVec<_, MAX_REFERENCES> = slots.iter().map(get_page).collect();
            self.decoder.decode(record.payload, &pages, page).ok_or(ReadError::Record(index))?;
        } else {
            decode_plain_record(self.source, index, &record, self.decompressor, self.base_buffer, page)?;
        }
        (self.cache.keys[slot], self.cache.closures[slot]) = (Some(key), closure);
        Ok(slot)
    }
}

/// Decodes a record that is not dense.
fn decode_plain_record(
    source: &(impl SegmentSource + ?Sized),
    index: PageIndex,
    record: &Record<'_>,
    decompressor: &mut Decompressor,
    base_buffer: &mut Page,
    page: &mut Page,
) -> Result<(), ReadError> {
    match record.references[..] {
        [Reference::Base(location)] => {
            Ok(get_base(source, location)?.read_page(location.page, decompressor, base_buffer, page)?)
        }
        _ => decode_fast_record(record, decompressor, page).ok_or(ReadError::Record(index)),
    }
}
