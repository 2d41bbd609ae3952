//! Extensions of protocol 1. A VM keeps its client through upgrades and rollbacks of the service, so each side
//! sends an extension's messages only if both have its capability.
//!
//! The client announces its capabilities in the upper half of `Hello.encodings`, which release 0.1.0 ignores.
//! A service with capabilities answers with `HandshakeResponse`, and release 0.1.0 with `LegacyHandshakeResponse`.

use coldpool_segment::EncodingSet;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Capabilities(u16);

impl Capabilities {
    pub const NONE: Self = Self(0);
    /// `HandshakeResponse`, `ExtendedReport`, `SetPolicy`, `ReclaimUncovered`, and spill files on request.
    pub const EXTENDED_CONTROL: Self = Self(1);
    /// An isolated client counts its segments against its own allowance, and frees them without the service.
    pub const OWNED_SEGMENTS: Self = Self(1 << 1);
    /// `AdmissionPending`.
    pub const ADMISSION_PROGRESS: Self = Self(1 << 2);
    /// `ReclaimRestored`.
    pub const RESTORED_RECLAIM: Self = Self(1 << 3);
    /// `Incompressible`.
    pub const INCOMPRESSIBLE_NOTICE: Self = Self(1 << 4);
    /// `AdmitUnpooled`.
    pub const UNPOOLED_ADMISSION: Self = Self(1 << 5);
    /// The client can hold `MAX_HELD_SEGMENTS` segments.
    pub const WIDE_SEGMENT_SLOTS: Self = Self(1 << 9);
    /// Not a capability, and never negotiated: an exit helper watches the VM, and takes memory outside its allowance.
    pub const HAS_EXIT_HELPER: Self = Self(1 << 14);
    /// Not a capability, and never negotiated: the VM runs with unpooled memory, which only a connection can report.
    pub const HAS_UNPOOLED_MEMORY: Self = Self(1 << 15);
    /// What this build's service implements.
    pub const ALL: Self = Self::EXTENDED_CONTROL
        .union(Self::WIDE_SEGMENT_SLOTS)
        .union(Self::OWNED_SEGMENTS)
        .union(Self::ADMISSION_PROGRESS)
        .union(Self::RESTORED_RECLAIM)
        .union(Self::INCOMPRESSIBLE_NOTICE)
        .union(Self::UNPOOLED_ADMISSION);

    pub const fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub fn intersect(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }

    pub fn contains(self, other: Self) -> bool {
        self.intersect(other) == other
    }

    /// Returns the value of `Hello.encodings` that announces `encodings` and these capabilities.
    pub fn announce_with(self, encodings: EncodingSet) -> EncodingSet {
        EncodingSet(encodings.0 | u32::from(self.0) << u16::BITS)
    }

    /// Extracts the capabilities from `Hello.encodings`.
    pub fn from_announcement(encodings: EncodingSet) -> Self {
        Self((encodings.0 >> u16::BITS) as u16)
    }
}
