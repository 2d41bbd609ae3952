//! Decides whether two stored pages are equal. A copied record or block is recognized without decoding it.

use std::io;

use arrayvec::ArrayVec;

use super::{PageReader, ReadError, SegmentSource, get_base};
use crate::{
    Header, MAX_DECODED_RECORDS, MAX_REFERENCES, PageIndex, RecordKind, Reference, SegmentFormat, SegmentId,
};

/// The pairs of records that are remembered, so that a record is read once and not once for each that refers to it.
const MATCH_COUNT: usize = 1024;

/// A page of the source segment and one of the target segment.
type Pair = (Reference, Reference);

/// Two intact records with the same kind and payload.
#[derive(Clone)]
struct Match {
    segments: [SegmentId; 2],
    indexes: [PageIndex; 2],
    /// The pages whose equality the match depends on.
    references: ArrayVec<Pair, MAX_REFERENCES>,
}

pub struct PageComparator {
    readers: [PageReader; 2],
    /// Direct-mapped by the target's index.
    matches: Vec<Option<Match>>,
}

impl PageComparator {
    pub fn new() -> io::Result<Self> {
        Ok(Self { readers: [PageReader::new()?, PageReader::new()?], matches: vec![None; MATCH_COUNT] })
    }

    /// Whether reading the target has the same result as reading the source. Comparing in the order of the
    /// target's indexes is fastest.
    pub fn are_pages_equal<S: SegmentSource + ?Sized>(
        &mut self,
        segments: [(&S, &Header); 2],
        indexes: [PageIndex; 2],
    ) -> Result<bool, ReadError> {
        let [(source, source_header), (target, target_header)] = segments;
        let is_copy = match segments.map(|(_, header)| header.get_format()) {
            [SegmentFormat::Records, SegmentFormat::Records] => self.is_copied_record(segments, indexes)?,
            [SegmentFormat::Blocks, SegmentFormat::Blocks] => {
                let [source_reader, target_reader] = &mut self.readers;
                source_reader.read_encoded_page(source, source_header, indexes[0])?
                    == target_reader.read_encoded_page(target, target_header, indexes[1])?
            }
            _ => false,
        };
        let [source_reader, target_reader] = &mut self.readers;
        Ok(is_copy
            || source_reader.read_page(source, source_header, indexes[0])?
                == target_reader.read_page(target, target_header, indexes[1])?)
    }

    /// The number of records and base pages that the comparisons have decoded.
    pub fn get_decoded_count(&self) -> usize {
        self.readers.iter().map(PageReader::get_decoded_count).sum()
    }

    /// Whether the two records and all that they depend on match, and a reader accepts that many records.
    fn is_copied_record<S: SegmentSource + ?Sized>(
        &mut self,
        segments: [(&S, &Header); 2],
        indexes: [PageIndex; 2],
    ) -> Result<bool, ReadError> {
        let mut pairs = ArrayVec::<Pair, MAX_DECODED_RECORDS>::new();
        pairs.push((Reference::Segment(indexes[0]), Reference::Segment(indexes[1])));
        let mut position = 0;
        while let Some(pair) = pairs.get(position) {
            position += 1;
            // `find_match` has compared the base pages.
            let (Reference::Segment(source_index), Reference::Segment(target_index)) = *pair else {
                continue;
            };
            let Some(Match { references, .. }) = self.find_match(segments, [source_index, target_index])?
            else {
                return Ok(false);
            };
            for pair in references {
                if !pairs.contains(pair) && pairs.try_push(*pair).is_err() {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    fn find_match<S: SegmentSource + ?Sized>(
        &mut self,
        [(source, source_header), (target, target_header)]: [(&S, &Header); 2],
        indexes: [PageIndex; 2],
    ) -> Result<Option<&Match>, ReadError> {
        let (segments, entry) = (
            [source_header.get_id(), target_header.get_id()],
            &mut self.matches[indexes[1].to_usize() % MATCH_COUNT],
        );
        if entry.as_ref().is_some_and(|entry| (entry.segments, entry.indexes) == (segments, indexes)) {
            return Ok(entry.as_ref());
        }
        let [source_reader, target_reader] = &mut self.readers;
        let first = source_reader.read_record(source, source_header, indexes[0])?;
        let second = target_reader.read_record(target, target_header, indexes[1])?;
        if (first.kind, first.references.len(), first.payload)
            != (second.kind, second.references.len(), second.payload)
        {
            return Ok(None);
        }
        let is_dense = first.kind == RecordKind::Dense;
        let mut references: ArrayVec<Pair, _> = first.references.into_iter().zip(second.references).collect();
        for pair in &references {
            match *pair {
                (Reference::Segment(_), Reference::Segment(_)) => {}
                (first, Reference::Base(location)) if first == Reference::Base(location) => {
                    // Each segment may have its own copy of the base.
                    if !std::ptr::addr_eq(get_base(source, location)?, get_base(target, location)?) {
                        source_reader.records.verify_base_page(source, location)?;
                        target_reader.records.verify_base_page(target, location)?;
                    }
                }
                _ => return Ok(None),
            }
        }
        references.retain(|_| is_dense);
        Ok(Some(entry.insert(Match { segments, indexes, references })))
    }
}
