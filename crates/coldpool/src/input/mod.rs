//! The files that `estimate` and `base build` read, as sequences of pages.

mod disk;
mod dump;
mod format;
mod page_file;
mod public;

pub use dump::open_dump;
pub use page_file::PageFile;
pub use public::PublicInput;
