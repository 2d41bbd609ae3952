//! The state machine of one guest page. It performs no I/O, so tests can enumerate its interleavings.
//!
//! ```text
//!                Install            Stage           Publish              Commit
//! Unpopulated ----------> Resident ------> Staged --------> Publishing ---------> Evicted
//!                            ^               | Fill, Spill       |                   |
//!                            |               +--> Filled, Spilled|                   |
//!                            +------------- Install -------------+-------------------+
//! ```
//!
//! In a shortage, `SpillRecord` takes a page from `Evicted` to `Spilled`.
//!
//! A stored page that may only be read comes back as `Kept`, and leaves again without a request:
//!
//! ```text
//!                   Keep         Stage               Revert
//! Evicted, Filled -------> Kept -------> StagedKept --------> Evicted, Filled
//! ```

use coldpool_segment::{MAX_SEGMENT_PAGES, PageIndex};

/// Identifies one stay of one page in one batch. It is never reused, so a page that came back, changed
/// and was staged again cannot be committed with its earlier content.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Ticket(pub u64);

/// Index into the client's segment table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SegmentSlot(pub u16);

/// A page of a held segment. Its content never changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SegmentLocation {
    pub slot: SegmentSlot,
    pub page: PageIndex,
}

/// A slot of the spill file, with the counter that makes its nonce unique.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SpillLocation {
    pub slot: u32,
    pub generation: u32,
    /// The slot holds the records of one or more pages, and not the content of one.
    pub is_packed: bool,
}

/// The content that a page had when it came back. The guest may have written the page since.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum StoredCopy {
    Segment { location: SegmentLocation, checksum: u32 },
    Pattern([u8; 4]),
}

/// What the guest is about to do with a page.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Access {
    #[default]
    Read,
    Write,
    /// KVM resolves an asynchronous page fault as a write, even if the guest only reads.
    ReadOrWrite,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum PageState {
    /// Absent; reads as zeros.
    Unpopulated,
    /// Mapped in the region, unless a discard that was reported earlier has dropped it since.
    Resident,
    /// The shared zero page was mapped. It is charged, because a write copies it without an event.
    ZeroMapped {
        /// The page was `Filled`: without the client it would occupy RAM.
        was_filled: bool,
    },
    /// Moved to the staging area; still in RAM.
    Staged,
    /// Like `Resident`, with a stored copy.
    Kept(StoredCopy),
    /// Like `Staged`, with a stored copy.
    StagedKept(StoredCopy),
    /// Staged, and copied into a request.
    Publishing(Ticket),
    /// Held by a segment. `checksum` is the client's own, keyed checksum of the content.
    Evicted {
        location: SegmentLocation,
        checksum: u32,
    },
    /// Absent; repeats these four bytes.
    Filled([u8; 4]),
    /// Absent; reads as zeros and counts as restored. Unlike `Unpopulated`, the program knows it as mapped.
    Zeroed,
    Spilled(SpillLocation),
    /// Discarded by the guest, but the kernel may not have dropped it yet. Staging it would let the old
    /// content survive the discard.
    Discarding {
        /// No discard has covered the page since the present grace period began.
        is_in_grace_period: bool,
    },
    /// Could not be restored; an access raises `SIGBUS`.
    Poisoned,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Transition {
    /// The content that [`PageState::plan_fault`] prescribes was mapped into the region.
    Install,
    /// Like `Install`, for an access that may be a read.
    Keep,
    /// The staged content equals the stored copy, byte for byte.
    Revert,
    /// The stored copy is stale, damaged or not worth its memory.
    Forget,
    /// The shared zero page was mapped into the region, or found there.
    MapZeros,
    /// The page was moved to the staging area, and is still the shared zero page.
    UnmapZeros,
    /// The kernel reported no page at the address.
    FindAbsent,
    /// The page was moved to the staging area.
    Stage,
    /// The staged content was copied into a request.
    Publish(Ticket),
    /// The request failed, or its answer did not match.
    Abort(Ticket),
    /// `location` decodes to the bytes that were copied under `ticket`.
    Commit {
        ticket: Ticket,
        location: SegmentLocation,
        checksum: u32,
    },
    /// The staged content repeats this pattern.
    Fill([u8; 4]),
    /// An explicit restore passed the page. It needs no stored copy, and zeros need no RAM.
    Restore,
    /// The staged content was written to the spill file.
    Spill(SpillLocation),
    /// The record at `from` was written to the spill file.
    SpillRecord {
        from: SegmentLocation,
        to: SpillLocation,
    },
    /// `to` decodes to the same bytes as `from`.
    Relocate {
        from: SegmentLocation,
        to: SegmentLocation,
    },
    /// A discard event was read. The kernel drops a mapped page at some later time.
    Discard,
    /// The client is about to wait for every `madvise` call in progress.
    BeginGracePeriod,
    /// Those calls have returned, so a page that is still mapped was written since, or only freed lazily.
    EndGracePeriod,
    Poison,
}

/// How to resolve a fault. The event may be stale, so the page may turn out to be present.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum FaultAction {
    /// Map zeros, unless the page is present.
    InstallZeros,
    InstallPattern([u8; 4]),
    /// Move the page back from the staging area.
    Unstage,
    Decode {
        location: SegmentLocation,
        checksum: u32,
    },
    ReadSpill(SpillLocation),
    Poison,
}

impl PageState {
    /// Returns the next state, or `None` if `transition` does not apply and must have no effect.
    pub fn apply_transition(self, transition: Transition) -> Option<Self> {
        use PageState::*;
        Some(match (self, transition) {
            (Poisoned, Transition::Install | Transition::Keep) => return None,
            (StagedKept(copy), Transition::Install) => Kept(copy),
            (Evicted { location, checksum }, Transition::Keep) => {
                Kept(StoredCopy::Segment { location, checksum })
            }
            (Filled(pattern), Transition::Keep) => Kept(StoredCopy::Pattern(pattern)),
            (_, Transition::Install | Transition::Keep) => Resident,
            (Kept(copy), Transition::Stage) => StagedKept(copy),
            (StagedKept(StoredCopy::Segment { location, checksum }), Transition::Revert) => {
                Evicted { location, checksum }
            }
            (StagedKept(StoredCopy::Pattern(pattern)), Transition::Revert) => Filled(pattern),
            (Kept(_), Transition::Forget | Transition::Restore) => Resident,
            (StagedKept(_), Transition::Forget) => Staged,
            (Filled([0, 0, 0, 0]), Transition::MapZeros) => ZeroMapped { was_filled: true },
            (Unpopulated | Zeroed | Resident | Kept(_) | Discarding { .. }, Transition::MapZeros) => {
                ZeroMapped { was_filled: false }
            }
            (ZeroMapped { was_filled: true }, Transition::UnmapZeros) => Filled([0; 4]),
            (ZeroMapped { was_filled: false }, Transition::UnmapZeros) => Zeroed,
            (Resident | Kept(_) | ZeroMapped { .. } | Discarding { .. }, Transition::FindAbsent) => {
                Unpopulated
            }
            (Resident | ZeroMapped { .. }, Transition::Stage) => Staged,
            (Staged | StagedKept(_), Transition::Publish(ticket)) => Publishing(ticket),
            (Publishing(current), Transition::Abort(ticket)) if current == ticket => Staged,
            (Publishing(current), Transition::Commit { ticket, location, checksum }) if current == ticket => {
                Evicted { location, checksum }
            }
            (Staged | StagedKept(_) | Publishing(_), Transition::Fill(pattern)) => Filled(pattern),
            (Filled([0, 0, 0, 0]), Transition::Restore) => Zeroed,
            (ZeroMapped { .. }, Transition::Restore) => ZeroMapped { was_filled: false },
            (Staged | Publishing(_), Transition::Spill(location)) => Spilled(location),
            (Evicted { location, .. }, Transition::SpillRecord { from, to }) if location == from => {
                Spilled(to)
            }
            (_, Transition::Relocate { from, to }) if self.get_segment_location() == Some(from) => {
                let mut state = self;
                *state.get_segment_location_mut()? = to;
                state
            }
            (Resident | Kept(_) | ZeroMapped { .. } | Discarding { .. }, Transition::Discard) => {
                Discarding { is_in_grace_period: false }
            }
            (_, Transition::Discard) => Unpopulated,
            (Discarding { .. }, Transition::BeginGracePeriod) => Discarding { is_in_grace_period: true },
            (Discarding { is_in_grace_period: true }, Transition::EndGracePeriod) => Resident,
            (_, Transition::Poison) => Poisoned,
            _ => return None,
        })
    }

    pub fn plan_fault(self) -> FaultAction {
        match self {
            Self::Unpopulated
            | Self::Zeroed
            | Self::Resident
            | Self::Kept(_)
            | Self::ZeroMapped { .. }
            | Self::Discarding { .. } => FaultAction::InstallZeros,
            Self::Staged | Self::StagedKept(_) | Self::Publishing(_) => FaultAction::Unstage,
            Self::Evicted { location, checksum } => FaultAction::Decode { location, checksum },
            Self::Filled(pattern) => FaultAction::InstallPattern(pattern),
            Self::Spilled(location) => FaultAction::ReadSpill(location),
            Self::Poisoned => FaultAction::Poison,
        }
    }

    pub fn can_stage(self) -> bool {
        self.apply_transition(Transition::Stage).is_some()
    }

    /// The page occupies the staging area.
    pub fn is_staged(self) -> bool {
        matches!(self, Self::Staged | Self::StagedKept(_) | Self::Publishing(_))
    }

    /// The page is staged, and in no batch.
    pub fn is_probed(self) -> bool {
        matches!(self, Self::Staged | Self::StagedKept(_))
    }

    /// The page of a segment that this state keeps alive.
    pub fn get_segment_location(mut self) -> Option<SegmentLocation> {
        self.get_segment_location_mut().copied()
    }

    fn get_segment_location_mut(&mut self) -> Option<&mut SegmentLocation> {
        match self {
            Self::Evicted { location, .. }
            | Self::Kept(StoredCopy::Segment { location, .. })
            | Self::StagedKept(StoredCopy::Segment { location, .. }) => Some(location),
            _ => None,
        }
    }

    /// The page counts against the allowance.
    pub fn is_charged(self) -> bool {
        self.is_staged()
            || matches!(
                self,
                Self::Resident | Self::Kept(_) | Self::ZeroMapped { .. } | Self::Discarding { .. }
            )
    }

    pub fn is_zero_mapped(self) -> bool {
        matches!(self, Self::ZeroMapped { .. })
    }

    /// The client unmapped the page, and its content is zeros.
    pub fn is_unmapped_zeros(self) -> bool {
        matches!(self, Self::Zeroed | Self::Filled([0, 0, 0, 0]))
    }

    /// The page has content that is not in RAM.
    pub fn is_stored(self) -> bool {
        matches!(self, Self::Evicted { .. } | Self::Filled(_) | Self::Spilled(_))
    }

    /// The page is stored, and its content is not known to be zeros.
    pub fn needs_loading(self) -> bool {
        self.is_stored() && !self.is_unmapped_zeros()
    }

    /// The page would lose content if its region stopped being managed.
    pub fn needs_restore(self) -> bool {
        self.is_staged() || self.needs_loading()
    }
}

/// Limit on the slots of a spill file, from the width of its field in a packed state.
pub const MAX_SPILL_SLOTS: usize = 1 << 28;

const PAGE_INDEX_BITS: u32 = MAX_SEGMENT_PAGES.ilog2();
/// Limit on the slots of the segment table. A slot shares that field with a page index.
pub const MAX_SEGMENT_SLOTS: usize = MAX_SPILL_SLOTS >> PAGE_INDEX_BITS;

/// A state packs into 64 bits: a 4-bit tag, a 28-bit field and a 32-bit field. Zero is `Unpopulated`, so
/// the untouched part of a page table needs no memory.
impl PageState {
    pub fn pack(self) -> u64 {
        let pack_copy = |tag: u64, copy| match copy {
            StoredCopy::Segment { location, checksum } => {
                (tag, u32::from(location.slot.0) << PAGE_INDEX_BITS | location.page.0, checksum)
            }
            StoredCopy::Pattern(pattern) => (tag + 1, 0, u32::from_ne_bytes(pattern)),
        };
        let (tag, middle, low): (u64, u32, u32) = match self {
            Self::Unpopulated => (0, 0, 0),
            Self::Resident => (1, 0, 0),
            Self::Staged => (2, 0, 0),
            Self::Publishing(ticket) => return 3 << 60 | ticket.0,
            Self::Evicted { location, checksum } => pack_copy(4, StoredCopy::Segment { location, checksum }),
            Self::Filled(pattern) => pack_copy(4, StoredCopy::Pattern(pattern)),
            Self::Kept(copy) => pack_copy(12, copy),
            Self::StagedKept(copy) => pack_copy(14, copy),
            Self::Spilled(location) => {
                (if location.is_packed { 11 } else { 6 }, location.slot, location.generation)
            }
            Self::Discarding { is_in_grace_period } => (7, 0, is_in_grace_period.into()),
            Self::Zeroed => (8, 0, 0),
            Self::Poisoned => (9, 0, 0),
            Self::ZeroMapped { was_filled } => (10, 0, was_filled.into()),
        };
        tag << 60 | u64::from(middle) << 32 | u64::from(low)
    }

    #[expect(clippy::cast_possible_truncation, reason = "the casts select bit fields")]
    pub fn unpack(bits: u64) -> Self {
        let payload = bits & (u64::MAX >> 4);
        let (middle, low) = ((payload >> 32) as u32, payload as u32);
        let slot = SegmentSlot((middle >> PAGE_INDEX_BITS) as u16);
        let location = SegmentLocation { slot, page: PageIndex(middle % (1 << PAGE_INDEX_BITS)) };
        match bits >> 60 {
            0 => Self::Unpopulated,
            1 => Self::Resident,
            2 => Self::Staged,
            3 => Self::Publishing(Ticket(payload)),
            4 => Self::Evicted { location, checksum: low },
            5 => Self::Filled(low.to_ne_bytes()),
            tag @ (6 | 11) => {
                Self::Spilled(SpillLocation { slot: middle, generation: low, is_packed: tag == 11 })
            }
            7 => Self::Discarding { is_in_grace_period: low != 0 },
            8 => Self::Zeroed,
            10 => Self::ZeroMapped { was_filled: low != 0 },
            12 => Self::Kept(StoredCopy::Segment { location, checksum: low }),
            13 => Self::Kept(StoredCopy::Pattern(low.to_ne_bytes())),
            14 => Self::StagedKept(StoredCopy::Segment { location, checksum: low }),
            15 => Self::StagedKept(StoredCopy::Pattern(low.to_ne_bytes())),
            _ => Self::Poisoned,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn packing_preserves_the_extreme_value_of_every_field() {
        let location = SegmentLocation {
            slot: SegmentSlot(u16::try_from(MAX_SEGMENT_SLOTS - 1).unwrap()),
            page: PageIndex::from_usize(MAX_SEGMENT_PAGES - 1),
        };
        let spill_slot = u32::try_from(MAX_SPILL_SLOTS - 1).unwrap();
        for state in [
            PageState::Unpopulated,
            PageState::Resident,
            PageState::ZeroMapped { was_filled: true },
            PageState::Staged,
            PageState::Kept(StoredCopy::Segment { location, checksum: u32::MAX }),
            PageState::Kept(StoredCopy::Pattern([0xff, 0, 1, 0x80])),
            PageState::StagedKept(StoredCopy::Segment { location, checksum: u32::MAX }),
            PageState::StagedKept(StoredCopy::Pattern([0xff, 0, 1, 0x80])),
            PageState::Publishing(Ticket(u64::MAX >> 4)),
            PageState::Evicted { location, checksum: u32::MAX },
            PageState::Filled([0xff, 0, 1, 0x80]),
            PageState::Spilled(SpillLocation { slot: spill_slot, generation: u32::MAX, is_packed: false }),
            PageState::Spilled(SpillLocation { slot: spill_slot, generation: u32::MAX, is_packed: true }),
            PageState::Discarding { is_in_grace_period: true },
            PageState::Zeroed,
            PageState::Poisoned,
        ] {
            assert_eq!(PageState::unpack(state.pack()), state);
        }
        assert_eq!(PageState::Unpopulated.pack(), 0);
    }
}
