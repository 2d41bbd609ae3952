//! Tests of the client and the service on the running kernel. They need root.

#![allow(unsafe_code)]

mod invalid_deliveries;
mod pledges;
#[expect(dead_code, reason = "the tests that need a running service use the rest")]
mod support;
