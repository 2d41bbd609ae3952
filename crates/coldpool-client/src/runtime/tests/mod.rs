//! States and orders of events that a running client rarely reaches, on real memory and without threads.

mod memory_limit;
mod pages;
