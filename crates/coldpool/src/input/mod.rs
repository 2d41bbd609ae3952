//! The files that `estimate` and `base build` read, as sequences of pages.

mod dump;
mod format;
mod page_file;

pub use dump::open_dump;
pub use page_file::PageFile;
