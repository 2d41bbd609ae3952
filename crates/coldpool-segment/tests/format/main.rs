//! Tests of the segment format: round trips, damaged input, and files written by earlier releases.

mod bases;
mod golden;
mod properties;
mod records;
mod support;
