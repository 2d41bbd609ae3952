//! What a client announces in its `Hello`. A VM keeps its client through upgrades and rollbacks of the service, so each
//! side sends the messages of a capability only if both have it.

use coldpool_segment::EncodingSet;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Capabilities(u16);

impl Capabilities {
    pub const NONE: Self = Self(0);
    /// Every message that names no capability: the protocol of release 0.3.0. Each side refuses a peer that lacks it.
    pub const BASELINE: Self = Self(0b1_1111);
    /// `AdmitUnpooled`.
    pub const UNPOOLED_ADMISSION: Self = Self(1 << 5);
    /// The client can hold `MAX_HELD_SEGMENTS` segments.
    pub const WIDE_SEGMENT_SLOTS: Self = Self(1 << 9);
    /// `RequestWriteCredit`, `WriteCredit` and `SegmentWritten`.
    pub const WRITTEN_SEGMENTS: Self = Self(1 << 10);
    /// `SetDefaultMaxStall`, `SetMaxStall` and `PolicyReport`.
    pub const MAX_STALL: Self = Self(1 << 12);
    /// The client can move the records of its owned segments to its spill file, so its minimum omits them. `SpillReport`.
    pub const RECORD_SPILLING: Self = Self(1 << 13);
    /// Not a capability, and never negotiated: an exit helper watches the VM, and takes memory outside its allowance.
    pub const HAS_EXIT_HELPER: Self = Self(1 << 14);
    /// Not a capability, and never negotiated: the VM runs with unpooled memory, which only a connection can report.
    pub const HAS_UNPOOLED_MEMORY: Self = Self(1 << 15);
    /// What this build's service implements.
    pub const ALL: Self = Self::BASELINE
        .union(Self::WIDE_SEGMENT_SLOTS)
        .union(Self::UNPOOLED_ADMISSION)
        .union(Self::MAX_STALL)
        .union(Self::RECORD_SPILLING)
        .union(Self::WRITTEN_SEGMENTS);

    pub const fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub fn intersect(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }

    pub fn contains(self, other: Self) -> bool {
        self.intersect(other) == other
    }
}

/// On the wire, one `u32` with the capabilities in its upper half.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "u32", into = "u32")]
pub struct Announcement {
    /// Those that the client decodes. Only the first 16 can be announced.
    pub encodings: EncodingSet,
    pub capabilities: Capabilities,
}

impl From<u32> for Announcement {
    fn from(bits: u32) -> Self {
        Self { encodings: EncodingSet(bits & 0xffff), capabilities: Capabilities((bits >> u16::BITS) as u16) }
    }
}

impl From<Announcement> for u32 {
    fn from(Announcement { encodings, capabilities }: Announcement) -> Self {
        encodings.0 & 0xffff | Self::from(capabilities.0) << u16::BITS
    }
}
