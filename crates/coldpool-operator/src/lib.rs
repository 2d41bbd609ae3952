//! What the coldpool service exchanges with its operator. No VM process links this crate.

#![forbid(unsafe_code)]

mod request;
mod status;

pub use request::*;
pub use status::*;
