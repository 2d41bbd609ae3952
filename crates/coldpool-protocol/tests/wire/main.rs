//! Tests of the wire format: damaged packets, real sockets, and packets written by earlier releases.

mod channel;
mod golden;
mod invariants;
mod properties;
