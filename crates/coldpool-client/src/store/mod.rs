//! The content of the pages that are not in RAM: segments, bases and spill slots, and how a page is loaded from them.

mod backing;
pub mod base_table;
pub mod copy_cache;
pub mod descriptor_limit;
pub mod loader;
pub mod packed_slot;
pub mod record_copier;
pub mod segment_table;
pub mod spill_file;

pub use self::backing::Store;
