//! The part of the kernel that matters to the core: files that live until their last reference is dropped.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;

use coldpool_segment::{DomainId, EncodingSet, Fingerprint, PAGE_SIZE, SegmentId};
use coldpool_service::core::SegmentInfo;

/// The stored size of every page.
pub const STORED_PAGE_BYTES: usize = 2048;

#[derive(Default)]
pub struct Kernel {
    last_inode: Cell<u64>,
    pub file_bytes: Cell<usize>,
    /// The part of `file_bytes` that counts against an allowance, or will.
    pub owned_file_bytes: Cell<usize>,
    pub deleted_files: RefCell<Vec<SegmentId>>,
}

pub struct File {
    pub id: SegmentId,
    pub identity: DomainId,
    /// A page is nothing but its fingerprint here.
    pub pages: Arc<Vec<Fingerprint>>,
    pub size: usize,
    pub is_recompressed: bool,
    pub encodings: Cell<EncodingSet>,
    is_owned: Cell<bool>,
    /// The trust domain of its first holder.
    pub tenant: Cell<Option<usize>>,
    kernel: Rc<Kernel>,
}

impl Kernel {
    pub fn create_file(
        self: &Rc<Self>,
        identity: DomainId,
        pages: Vec<Fingerprint>,
        is_recompressed: bool,
    ) -> Rc<File> {
        let page_count = pages.iter().filter(|page| **page != Fingerprint::UNUSED).count();
        let size = (page_count * STORED_PAGE_BYTES).next_multiple_of(PAGE_SIZE);
        self.last_inode.update(|inode| inode + 1);
        self.file_bytes.update(|bytes| bytes + size);
        let (id, pages, kernel) = (SegmentId(self.last_inode.get()), Arc::new(pages), self.clone());
        Rc::new(File {
            id,
            identity,
            pages,
            size,
            is_recompressed,
            encodings: Cell::new(EncodingSet::REQUIRED),
            is_owned: Cell::new(false),
            tenant: Cell::new(None),
            kernel,
        })
    }
}

impl File {
    pub fn mark_owned(&self) {
        if !self.is_owned.replace(true) {
            self.kernel.owned_file_bytes.update(|bytes| bytes + self.size);
        }
    }

    pub fn describe(&self) -> SegmentInfo {
        let (id, size, is_recompressed) = (self.id, self.size, self.is_recompressed);
        SegmentInfo {
            id,
            size,
            encodings: self.encodings.get(),
            is_recompressed,
            fingerprints: self.pages.clone(),
            base_ids: Vec::new(),
            base_savings: Vec::new(),
        }
    }
}

impl Drop for File {
    fn drop(&mut self) {
        self.kernel.file_bytes.update(|bytes| bytes - self.size);
        self.kernel.owned_file_bytes.update(|bytes| bytes - self.size * usize::from(self.is_owned.get()));
        self.kernel.deleted_files.borrow_mut().push(self.id);
    }
}
