//! Copies the live records of a segment into another, together with the dead records that they refer to.
//!
//! A dead record on which only one record depends is dropped. That one is encoded again, against the references of
//! both, so no page comes to depend on more records than before.

use std::collections::HashMap;

use arrayvec::ArrayVec;

use crate::dense::PayloadEncoder;
use crate::{
    Fingerprint, Header, MAX_DECODED_RECORDS, MAX_REFERENCES, Page, PageIndex, PageReader, ReadError, Record,
    Reference, References, SegmentSource,
};

/// Two records that lost their reference would each store what they share with it.
const MIN_DEPENDENT_COUNT: u8 = 2;

/// Which of a segment's dead records a copy keeps.
#[derive(Default)]
pub struct Retention {
    /// Empty if the copy drops no record that another refers to.
    is_dropped: Vec<bool>,
    /// The size and the number of the dead records that the copy keeps.
    pub retained_bytes: usize,
    pub retained_count: usize,
    /// The dead records that it drops although another refers to them. It encodes at most that many records again.
    pub dropped_count: usize,
}

impl Retention {
    /// `sizes` comes from [`crate::read_page_sizes`]. A damaged record is left for the copy to report.
    pub fn plan(
        source: &(impl SegmentSource + ?Sized),
        header: &Header,
        sizes: &[u16],
        is_live: impl Fn(usize) -> bool,
    ) -> Self {
        let is_dead = |index: usize| sizes[index] > 0 && !is_live(index);
        let Some(first_index) = (0..sizes.len()).find(|index| is_dead(*index)) else {
            return Self::default();
        };
        let mut reader = PageReader::default();
        let mut read_dead_references = |index| -> ArrayVec<PageIndex, MAX_REFERENCES> {
            let record = reader.read_record(source, header, PageIndex::from_usize(index));
            let references = record.into_iter().flat_map(|record| record.references);
            references.filter_map(get_page_index).filter(|page| is_dead(page.to_usize())).collect()
        };
        let references: Vec<_> = (first_index..sizes.len()).map(&mut read_dead_references).collect();
        let (mut retention, mut dependent_counts) = (Self::default(), vec![0_u8; sizes.len()]);
        retention.is_dropped = vec![false; sizes.len()];
        for (index, references) in (first_index..sizes.len()).zip(references).rev() {
            if is_dead(index) {
                match dependent_counts[index] {
                    0 => continue,
                    1..MIN_DEPENDENT_COUNT => {
                        retention.is_dropped[index] = true;
                        retention.dropped_count += 1;
                    }
                    _ => {
                        retention.retained_bytes += usize::from(sizes[index]);
                        retention.retained_count += 1;
                    }
                }
            }
            for page in references {
                dependent_counts[page.to_usize()] = dependent_counts[page.to_usize()].saturating_add(1);
            }
        }
        retention
    }

    /// Makes the copy keep every record that another refers to, so that it encodes none.
    pub fn keep_all_references(&mut self, sizes: &[u16]) {
        let dropped =
            std::mem::take(&mut self.is_dropped).into_iter().zip(sizes).filter(|(is_dropped, _)| *is_dropped);
        self.retained_bytes += dropped.map(|(_, size)| usize::from(*size)).sum::<usize>();
        self.retained_count += std::mem::take(&mut self.dropped_count);
    }

    fn is_dropped(&self, reference: Reference) -> bool {
        get_page_index(reference).is_some_and(|page| self.is_dropped.get(page.to_usize()) == Some(&true))
    }
}

fn get_page_index(reference: Reference) -> Option<PageIndex> {
    match reference {
        Reference::Segment(page) => Some(page),
        Reference::Base(_) => None,
    }
}

/// The segment that records are copied from.
pub struct CopySource<'a, S: ?Sized> {
    pub source: &'a S,
    pub header: &'a Header,
    pub retention: &'a Retention,
}

/// Copies from one segment into one other, in ascending order of the source's indexes.
#[derive(Default)]
pub struct RecordCopier {
    reader: PageReader,
    /// Created for the first record that loses a reference.
    encoder: Option<PayloadEncoder>,
    /// The new index of each record that has been copied.
    indexes: HashMap<PageIndex, PageIndex>,
    encoded_count: usize,
}

impl RecordCopier {
    /// Must be called whenever the source or the target changes.
    pub fn reset(&mut self) {
        self.indexes.clear();
    }

    /// The number of records that were encoded again.
    pub fn get_encoded_count(&self) -> usize {
        self.encoded_count
    }

    /// Passes the record of page `index` to `append`, which returns its new index, after the records that it
    /// refers to and that the target lacks.
    pub fn copy_record<S: SegmentSource + ?Sized, E: From<ReadError>>(
        &mut self,
        source: &CopySource<'_, S>,
        (index, fingerprint): (PageIndex, Fingerprint),
        append: &mut impl FnMut(&Record<'_>, Fingerprint) -> Result<PageIndex, E>,
    ) -> Result<PageIndex, E> {
        self.copy_with_depth(source, (index, fingerprint), MAX_DECODED_RECORDS, append)
    }

    fn copy_with_depth<S: SegmentSource + ?Sized, E: From<ReadError>>(
        &mut self,
        source: &CopySource<'_, S>,
        (index, fingerprint): (PageIndex, Fingerprint),
        max_depth: usize,
        append: &mut impl FnMut(&Record<'_>, Fingerprint) -> Result<PageIndex, E>,
    ) -> Result<PageIndex, E> {
        let max_depth = max_depth.checked_sub(1).ok_or(ReadError::Depth(index))?;
        let record = self.reader.read_record(source.source, source.header, index)?;
        let new_index = if let Some(references) = translate_references(&record.references, &self.indexes) {
            append(&Record { references, ..record }, fingerprint)?
        } else {
            let (old_references, mut references) = (record.references, References::new());
            self.replace_dropped_references(source, &old_references, max_depth, &mut references)?;
            for page in references.iter().copied().filter_map(get_page_index) {
                if !self.indexes.contains_key(&page) {
                    self.copy_with_depth(source, (page, Fingerprint::UNUSED), max_depth, append)?;
                }
            }
            let new_references =
                translate_references(&references, &self.indexes).expect("they were just copied");
            if references == old_references {
                let record = self.reader.read_record(source.source, source.header, index)?;
                append(&Record { references: new_references, ..record }, fingerprint)?
            } else {
                let mut read_page =
                    |reference| self.reader.read_reference(source.source, source.header, reference).copied();
                let page = read_page(Reference::Segment(index))?;
                let pages = references.into_iter().map(read_page).collect::<Result<Vec<Page>, _>>()?;
                let mut payload = Vec::new();
                self.encoded_count += 1;
                let encoder = self.encoder.get_or_insert_with(PayloadEncoder::new);
                let is_encoded = encoder.encode(&page, &pages.iter().collect::<Vec<_>>(), &mut payload);
                append(
                    &Record::from_dense_payload(&page, is_encoded.then_some(new_references), &payload),
                    fingerprint,
                )?
            }
        };
        self.indexes.insert(index, new_index);
        Ok(new_index)
    }

    /// Appends `references` to `output` as far as they fit, with a dropped record's own references in its place.
    fn replace_dropped_references<S: SegmentSource + ?Sized>(
        &mut self,
        source: &CopySource<'_, S>,
        references: &[Reference],
        max_depth: usize,
        output: &mut References,
    ) -> Result<(), ReadError> {
        for &reference in references {
            match reference {
                Reference::Segment(page) if source.retention.is_dropped(reference) => {
                    let max_depth = max_depth.checked_sub(1).ok_or(ReadError::Depth(page))?;
                    let references = self.reader.read_record(source.source, source.header, page)?.references;
                    self.replace_dropped_references(source, &references, max_depth, output)?;
                }
                _ if output.contains(&reference) => {}
                _ => _ = output.try_push(reference),
            }
        }
        Ok(())
    }
}

/// Returns `None` if one of `references` has no new index.
fn translate_references(
    references: &[Reference],
    indexes: &HashMap<PageIndex, PageIndex>,
) -> Option<References> {
    let translate = |reference: &Reference| match reference {
        Reference::Segment(page) => indexes.get(page).copied().map(Reference::Segment),
        Reference::Base(_) => Some(*reference),
    };
    references.iter().map(translate).collect()
}
