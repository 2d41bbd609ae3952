//! The OpenMetrics endpoint.

mod exposition;
mod http;

pub use http::{MetricsSettings, start_endpoint};
