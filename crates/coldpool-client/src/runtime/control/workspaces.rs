//! The buffers with which threads encode and validate a batch.
//!
//! Unmapping them interrupts every running thread, so those of a large VM last as long as its bulk workers, whose
//! charge covers them.

use std::io;

use coldpool_linux::mapping::MappedArray;
use coldpool_linux::sync::Mutex;
use coldpool_segment::{DraftEncoder, Page, PageReader};

/// Pages that are copied or compared in one hold of the lock.
pub const STEP_PAGES: usize = 32;

pub struct Workspace {
    /// [`STEP_PAGES`] of them.
    pub pages: MappedArray<Page>,
    pub encoder: Option<DraftEncoder>,
    pub reader: Option<PageReader>,
}

/// The workspaces that no thread is using.
#[derive(Default)]
pub struct Workspaces(Mutex<Vec<Workspace>>);

impl Workspaces {
    /// Calls `work` with a spare workspace or a new one, and keeps that.
    pub fn use_workspace<T>(&self, work: impl FnOnce(&mut Workspace) -> io::Result<T>) -> io::Result<T> {
        let spare_workspace = self.0.lock().pop();
        let mut workspace = match spare_workspace {
            Some(workspace) => workspace,
            None => Workspace { pages: MappedArray::new(STEP_PAGES)?, encoder: None, reader: None },
        };
        let result = work(&mut workspace);
        self.0.lock().push(workspace);
        result
    }

    pub fn iterate_encoders(&mut self) -> impl Iterator<Item = &mut DraftEncoder> {
        self.0.get_mut().iter_mut().filter_map(|workspace| workspace.encoder.as_mut())
    }

    /// Frees all but those for `worker_count` bulk workers and their caller. A thread that works alone keeps none.
    pub fn trim_to_workers(&mut self, worker_count: usize) {
        self.0.get_mut().truncate(worker_count + worker_count.min(1));
    }
}
