//! The messages between a stand-in VM and its parent: one [`VmSpec`], then commands, each with one reply.

use std::fmt::Display;
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use coldpool_segment::PAGE_SIZE;
use serde::{Deserialize, Serialize};

use crate::{ContentSource, PageClass, PageState, Workload};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VmSpec {
    pub name: String,
    pub size_bytes: usize,
    pub content: ContentSource,
    /// Threads that share the pages of a fill, rewrite or verification.
    pub guest_thread_count: usize,
    pub uses_huge_pages: bool,
    /// Confines the whole process, the client's threads included, to one CPU.
    pub pinned_cpu: Option<usize>,
    /// Works without privileges, but system calls on evicted pages fail with `EFAULT`.
    pub uses_user_mode_faults: bool,
}

impl VmSpec {
    pub fn new(name: impl Into<String>, size_bytes: usize, content: ContentSource) -> Self {
        Self {
            name: name.into(),
            size_bytes,
            content,
            guest_thread_count: 2,
            uses_huge_pages: false,
            pinned_cpu: None,
            uses_user_mode_faults: false,
        }
    }

    pub fn get_page_count(&self) -> usize {
        self.size_bytes.div_ceil(PAGE_SIZE)
    }
}

/// `pages` are page indexes. The reply is `()` unless the variant names another type.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// Connects a client and registers all guest memory.
    Attach {
        socket_path: PathBuf,
    },
    /// Connects the client that the next `Attach` uses.
    Connect {
        socket_path: PathBuf,
    },
    /// Restores all pages and closes the client.
    Detach,
    /// Writes the content source. Reply: [`crate::FillReport`].
    Fill {
        pages: Range<usize>,
    },
    /// Writes a new version of each page, and checks the one that it replaces.
    Rewrite {
        pages: Range<usize>,
        class: PageClass,
    },
    /// Rewrites `page_count` absent pages, chosen at random. Each is restored first, so that no fault prefetches others.
    RewriteAbsentPages {
        page_count: usize,
        seed: u64,
    },
    /// Drops the pages with `MADV_DONTNEED`.
    Discard {
        pages: Range<usize>,
    },
    /// Discards every page that is in RAM, so that only the evicted ones keep their content.
    DiscardResidentPages,
    /// Reads and checks every byte. Reply: the page count, as `usize`.
    Verify {
        pages: Range<usize>,
    },
    /// Reply: the number of pages that left RAM, as `usize`.
    Evict {
        pages: Range<usize>,
        timeout: Duration,
    },
    Restore {
        pages: Range<usize>,
    },
    SetIdleThreshold(Option<Duration>),
    /// Reply: [`coldpool_protocol::ClientStatistics`].
    GetStatistics,
    /// Reply: the resident memory that also has a stored copy, as `usize`.
    GetKeptBytes,
    /// Starts guest threads that keep running during later commands.
    StartWorkload(Workload),
    /// Reply: the accesses of the running workloads so far, as `u64`.
    GetAccessCount,
    /// Waits for the workloads that end by themselves and stops the others. Reply: [`crate::WorkloadReport`].
    FinishWorkloads,
    /// Pins the pages for the rest of the VM's life.
    Pin {
        pages: Range<usize>,
    },
    /// Writes the pages to a file in `directory` and reads them back, in parallel requests with `O_DIRECT`.
    RunDirectIo {
        directory: PathBuf,
        pages: Range<usize>,
        request_count: usize,
    },
    /// Attaches once the service admits the VM, and replies when the load has ended. It bypasses the shadow model.
    RunRecordedLoad(crate::recorded_load::RecordedLoad),
    /// Reads every written page in order, in one thread; a later `Verify` checks them. Reply: `Duration`.
    TimeSequentialRead,
    /// Causes a write fault on every page in order, in one thread. Reply: `Duration`.
    TimeSequentialTouch,
    /// Instead of a client, starts a handler that copies a page of zeros: the floor of fault latency.
    AttachFloorHandler,
    /// Offers the guest's pages to KSM.
    MarkMergeable,
}

#[derive(Clone, Debug, thiserror::Error, Serialize, Deserialize)]
pub enum VmError {
    #[error("page {page_index} differs from {state:?} at offset {offset} (is_all_zero: {is_all_zero})")]
    WrongBytes { page_index: usize, offset: usize, state: PageState, is_all_zero: bool },
    #[error("{message}")]
    Client { errno: i32, message: String },
    #[error("the process exited ({status}): {log}")]
    Exited { status: String, log: String },
    #[error("no reply within {0:?}")]
    Timeout(Duration),
    #[error("{0}")]
    Other(String),
}

impl VmError {
    pub fn from_message(message: impl Display) -> Self {
        Self::Other(message.to_string())
    }
}

impl From<io::Error> for VmError {
    fn from(error: io::Error) -> Self {
        Self::from_message(error)
    }
}

impl From<coldpool_client::Error> for VmError {
    fn from(error: coldpool_client::Error) -> Self {
        Self::Client { errno: error.get_errno(), message: error.to_string() }
    }
}
