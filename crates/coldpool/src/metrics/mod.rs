//! The OpenMetrics endpoint.

mod exposition;
mod http;

pub use http::start_endpoint;
