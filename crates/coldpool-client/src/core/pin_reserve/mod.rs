//! Resolves the deadlock of parallel direct I/O at the allowance.
//!
//! A transfer pins each page of its buffer and then faults on the next, so unfinished transfers can pin every
//! resident page. Faults therefore leave a reserve free. When no page can be spilled, one thread at a time owns the
//! reserve, until it has released its pins. Spilling then refills the reserve for the next thread. While
//! it cannot, the threads that still pin the reserve's pages go first, since they need the least to finish.

mod owner_queue;
mod ownership;
mod pinned_pages;

pub use self::ownership::PinReserve;
