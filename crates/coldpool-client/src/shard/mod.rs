//! The state of the pages behind one userfaultfd.

pub mod page_table;
