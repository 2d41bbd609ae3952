//! Tests of the segment format: round trips, damaged input, and files written by earlier releases.

mod bases;
mod drafts;
mod golden;
mod properties;
mod records;
mod support;
