//! The number of pages in each state that the allowance or a policy depends on.

use crate::page_state::PageState;

/// Disjoint sets of page states.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum PageClass {
    Resident,
    Kept,
    Staged,
    StagedKept,
    ZeroMapped,
    Discarding,
    Evicted,
    Filled,
    Spilled,
}

impl PageClass {
    pub(super) const ALL: [Self; 9] = [
        Self::Resident,
        Self::Kept,
        Self::Staged,
        Self::StagedKept,
        Self::ZeroMapped,
        Self::Discarding,
        Self::Evicted,
        Self::Filled,
        Self::Spilled,
    ];

    /// Returns `None` for a page that has neither memory nor stored content.
    pub(super) fn from_state(state: PageState) -> Option<Self> {
        Some(match state {
            PageState::Resident => Self::Resident,
            PageState::Kept(_) => Self::Kept,
            PageState::Staged | PageState::Publishing(_) => Self::Staged,
            PageState::StagedKept(_) => Self::StagedKept,
            PageState::ZeroMapped { .. } => Self::ZeroMapped,
            PageState::Discarding { .. } => Self::Discarding,
            PageState::Evicted { .. } => Self::Evicted,
            PageState::Filled(_) => Self::Filled,
            PageState::Spilled(_) => Self::Spilled,
            PageState::Unpopulated | PageState::Zeroed | PageState::Poisoned => return None,
        })
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct PageCounts {
    pub charged: usize,
    pub staged: usize,
    /// Charged pages with a stored copy.
    pub kept: usize,
    pub zero_mapped: usize,
    /// Charged pages in other states that a split replaced with the shared zero page, as of the last scan.
    pub split_zero: usize,
    pub discarding: usize,
    pub evicted: usize,
    pub filled: usize,
    pub spilled: usize,
}

impl PageCounts {
    /// Adds `delta` pages in `state`.
    pub fn add_pages(&mut self, state: PageState, delta: isize) {
        if let Some(class) = PageClass::from_state(state) {
            self.add_class(class, delta);
        }
    }

    /// The pages that have memory or stored content.
    pub fn count_used(&self) -> usize {
        self.charged + self.evicted + self.filled + self.spilled
    }

    pub(super) fn add_class(&mut self, class: PageClass, delta: isize) {
        let add = |count: &mut usize| *count = count.strict_add_signed(delta);
        match class {
            PageClass::Evicted => return add(&mut self.evicted),
            PageClass::Filled => return add(&mut self.filled),
            PageClass::Spilled => return add(&mut self.spilled),
            PageClass::Resident => {}
            PageClass::Kept => add(&mut self.kept),
            PageClass::Staged => add(&mut self.staged),
            PageClass::StagedKept => [&mut self.staged, &mut self.kept].into_iter().for_each(add),
            PageClass::ZeroMapped => add(&mut self.zero_mapped),
            PageClass::Discarding => add(&mut self.discarding),
        }
        add(&mut self.charged);
    }
}
