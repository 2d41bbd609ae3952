//! Charges a file once even if several private scopes hold it, as those of a former shared scope do after the loss of
//! the ledger. They cannot be joined again, because nothing proves that their clients belonged together.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use coldpool_segment::{DomainId, SegmentId};

use super::Segment;
use crate::core::budget::{Budget, Charge, Resource};

/// The domain, the identity in the file's header, and its inode number.
type FileKey = (DomainId, DomainId, SegmentId);

/// For each file, the number of segments that stand for it, and the largest of their sizes.
#[derive(Default)]
pub struct CommonFiles(HashMap<FileKey, (usize, Charge)>);

fn get_file_key(Segment { scope, id, .. }: &Segment) -> Option<FileKey> {
    (scope.is_private() && !scope.is_owned).then_some((scope.domain, scope.identity, *id))
}

impl CommonFiles {
    /// Returns whether the bytes of `segment` are charged here.
    pub fn add_segment(&mut self, segment: &Segment, budget: &mut Budget) -> bool {
        let Some(key) = get_file_key(segment) else { return false };
        let (count, charge) =
            self.0.entry(key).or_insert_with(|| (0, budget.charge(key.0, Resource::Segments, 0)));
        *count += 1;
        budget.resize(charge, charge.get_amount().max(segment.size));
        true
    }

    pub fn remove_segment(&mut self, segment: &Segment, budget: &mut Budget) {
        if let Some(Entry::Occupied(mut entry)) = get_file_key(segment).map(|key| self.0.entry(key)) {
            entry.get_mut().0 -= 1;
            budget.release((entry.get().0 == 0).then(|| entry.remove().1));
        }
    }

    /// The number of scopes that hold the file of `segment`.
    pub fn count_scopes(&self, segment: &Segment) -> usize {
        get_file_key(segment).and_then(|key| self.0.get(&key)).map_or(1, |(count, _)| *count)
    }
}
