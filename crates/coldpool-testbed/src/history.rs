//! The record that a VM streams to the harness: what it wrote, discarded and read, and when.
//!
//! A VM only reports. It does not know what a read should return, so it cannot hide a wrong result.

use std::io::{BufRead, Write};
use std::ops::Range;
use std::time::Duration;

use coldpool_protocol::ClientStatistics;
use coldpool_segment::Page;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

/// The digest must not be the product's fingerprint, for which the workload writes collisions.
const DIGEST_SEED: u64 = 0x6869_7374_6f72_7921;

/// Identifies the content of a page. The first word is kept apart, so that the checker can follow a
/// store to that word alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageDigest {
    #[serde(with = "postcard::fixint::le")]
    pub first_word: u64,
    #[serde(with = "postcard::fixint::le")]
    pub remainder_hash: u64,
}

impl PageDigest {
    pub fn compute(page: &Page) -> Self {
        let (first_word, remainder) = page.split_first_chunk().expect("a page is longer than a word");
        Self {
            first_word: u64::from_ne_bytes(*first_word),
            remainder_hash: twox_hash::XxHash3_64::oneshot_with_seed(DIGEST_SEED, remainder),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Operation {
    /// The bytes that the loads returned, one digest per page.
    Read(Vec<PageDigest>),
    /// The bytes that were stored, one digest per page.
    Write(Vec<PageDigest>),
    /// `word` was stored at the start of each page.
    WriteFirstWord { word: u64, page_count: usize },
    /// `MADV_DONTNEED`.
    Discard { page_count: usize },
    /// An eviction or a restore returned. Neither may change any content.
    ClientCall(Box<ClientStatistics>),
    /// A region outside the recorded pages was plugged in and removed again.
    Unplug { was_unpooled: bool },
}

/// One finished operation. Two events on one page appear in the order in which they took effect.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Event {
    pub thread_index: usize,
    /// From [`get_monotonic_time`].
    pub time: Range<Duration>,
    pub first_page: usize,
    pub operation: Operation,
}

impl Event {
    pub fn write_to(&self, output: &mut impl Write) -> anyhow::Result<()> {
        Ok(output.write_all(&postcard::to_stdvec(self)?)?)
    }

    /// Returns `None` at the end of the stream, which a killed VM leaves in the middle of an event.
    pub fn read_from(input: &mut impl BufRead) -> anyhow::Result<Option<Self>> {
        match postcard::from_io((input, &mut [0; 0])) {
            Ok((event, _)) => Ok(Some(event)),
            Err(postcard::Error::DeserializeUnexpectedEnd) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }
}

/// A clock that all processes share.
pub fn get_monotonic_time() -> Duration {
    clock_gettime(ClockId::Monotonic).try_into().expect("the monotonic clock is not negative")
}
