//! The stall objective of a VM.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Below this, a single probe would use up minutes of the objective.
const MIN_SHARE: f64 = 0.0001;

/// The share of its vCPUs' time that pooling may cost a VM.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "f64")]
pub struct MaxStall(f64);

#[derive(Debug, thiserror::Error)]
#[error("a max_stall of {}% is outside the range of 0.01% to 100%", .0 * 100.0)]
pub struct MaxStallError(f64);

impl MaxStall {
    pub fn get_share(self) -> f64 {
        self.0
    }
}

impl TryFrom<f64> for MaxStall {
    type Error = MaxStallError;

    fn try_from(share: f64) -> Result<Self, MaxStallError> {
        if (MIN_SHARE..=1.0).contains(&share) { Ok(Self(share)) } else { Err(MaxStallError(share)) }
    }
}

/// Writes a percentage with at most four decimals.
impl fmt::Display for MaxStall {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}%", (self.0 * 1e6).round() / 1e4)
    }
}
