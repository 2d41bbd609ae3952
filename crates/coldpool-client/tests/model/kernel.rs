//! The kernel's side of one page: its two page table entries, and the threads that wait on it.

use crate::guest::Content;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Frame {
    pub content: Content,
    /// Under `MADV_FREE` and not written since: reclaim may drop it at any time, wherever it is mapped.
    pub is_reclaimable: bool,
}

impl Frame {
    pub fn new(content: Content) -> Self {
        Self { content, is_reclaimable: false }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Entry {
    #[default]
    Missing,
    Mapped(Frame),
    PoisonMarker,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Advice {
    DontNeed,
    Free,
}

/// The progress of one `madvise` call.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Discard {
    #[default]
    Idle,
    Unread(Advice),
    /// The event was read. The advice takes effect at any later time.
    Released(Advice),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Kernel {
    pub entry: Entry,
    pub staging: Option<Frame>,
    pub discard: Discard,
    /// Waiting threads whose fault the handler has not read. Waking a thread withdraws its message.
    pub unread_waiter_count: u8,
    pub read_waiter_count: u8,
}

impl Kernel {
    /// `UFFDIO_COPY`, `UFFDIO_ZEROPAGE`, `UFFDIO_MOVE` or `UFFDIO_POISON`. Returns false for `EEXIST`.
    pub fn fill_entry(&mut self, entry: Entry) -> bool {
        let is_missing = self.entry == Entry::Missing;
        if is_missing {
            self.entry = entry;
            self.wake_waiters();
        }
        is_missing
    }

    pub fn wake_waiters(&mut self) {
        (self.unread_waiter_count, self.read_waiter_count) = (0, 0);
    }

    pub fn apply_advice(&mut self, advice: Advice) {
        self.entry = match (advice, self.entry) {
            (Advice::Free, Entry::Mapped(frame)) => Entry::Mapped(Frame { is_reclaimable: true, ..frame }),
            _ => Entry::Missing,
        };
    }

    pub fn reclaim_frames(&mut self) {
        self.staging.take_if(|frame| frame.is_reclaimable);
        if matches!(self.entry, Entry::Mapped(Frame { is_reclaimable: true, .. })) {
            self.entry = Entry::Missing;
        }
    }

    pub fn uses_memory(&self) -> bool {
        matches!(self.entry, Entry::Mapped(_)) || self.staging.is_some()
    }
}
