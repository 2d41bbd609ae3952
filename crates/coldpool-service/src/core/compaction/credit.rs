//! Bounds the pages that compaction encodes for one scope.
//!
//! Each published page pays for one encoding. A page that is settled uses that itself. One that dies before, or that
//! equals another, leaves it to the dense records that must be encoded again to free the dead ones they refer to.
//! A scope that shrinks may also encode one page for each that it lacks of its largest size, since it may never
//! publish again. Under churn, compaction therefore encodes at most one page per page published.

use coldpool_segment::PAGE_SIZE;

use super::Histories;
use crate::core::Context;
use crate::core::registry::ScopeKey;
use crate::core::store::Origin;

/// A scope has not shrunk while garbage that comes and goes can explain its loss, which is up to this fraction.
const MIN_LOSS_DIVISOR: usize = 5;

#[derive(Default)]
pub struct EncodingCredit {
    published_count: usize,
    encoded_count: usize,
    peak_page_count: usize,
}

impl EncodingCredit {
    /// Counts the new segments of `scope`, and returns how many of its pages may be encoded again now.
    pub fn update_balance(&mut self, scope: ScopeKey, histories: &mut Histories, context: &Context) -> usize {
        let (mut stored_count, mut unsettled_count, mut copy_count) = (0, 0, 0);
        for (key, segment) in context.store.iterate_segments(scope) {
            let (history, page_count) = (histories.entry(key).or_default(), segment.estimate_page_count());
            let is_new = !std::mem::replace(&mut history.is_counted, true);
            self.published_count +=
                if is_new && segment.origin != Origin::Compaction { page_count } else { 0 };
            stored_count += page_count;
            unsettled_count += if segment.is_fast() && !history.has_no_size_gain { page_count } else { 0 };
            copy_count += if history.is_claimed { page_count } else { 0 };
        }
        // The sources and the outputs of a round have the same pages.
        // Garbage that awaits its round is no part of the scope's size.
        let page_count = (stored_count - copy_count).min(get_max_page_count(scope, context));
        self.peak_page_count = self.peak_page_count.max(page_count);
        let lost_count = self.peak_page_count.saturating_sub(stored_count);
        let has_shrunk = lost_count > self.peak_page_count / MIN_LOSS_DIVISOR;
        (self.published_count + if has_shrunk { lost_count } else { 0 })
            .saturating_sub(self.encoded_count + unsettled_count)
    }

    pub fn record_encodings(&mut self, page_count: usize) {
        self.encoded_count += page_count;
    }
}

/// An isolated VM has no more live pages than its regions.
fn get_max_page_count(scope: ScopeKey, context: &Context) -> usize {
    let ScopeKey::Private(owner) = scope else { return usize::MAX };
    let report = context.registry.get_clients().get(&owner).and_then(|client| client.report.as_ref());
    let region_bytes = report.map(|report| report.statistics.region_bytes).filter(|bytes| *bytes > 0);
    region_bytes.map_or(usize::MAX, |bytes| bytes / PAGE_SIZE)
}
