//! Asks for the admission of regions that were added without one, so that they count toward the host's limits.
//! The regions stay whatever the result.

use std::time::{Duration, Instant};

use super::connection::Connection;
use crate::runtime::shared::Shared;

/// Each attempt that fails counts as a refusal in the service.
const RETRY_DELAY: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum LateAdmission {
    #[default]
    Unneeded,
    Due,
    Requested {
        is_retry: bool,
    },
    Refused {
        retry_time: Instant,
    },
}

impl LateAdmission {
    /// Whether the service has yet to give its first result.
    pub fn is_undecided(self) -> bool {
        matches!(self, Self::Due | Self::Requested { is_retry: false })
    }

    pub fn get_deadline(self, connection: Option<&Connection>) -> Option<Instant> {
        let Self::Refused { retry_time } = self else { return None };
        connection.is_some_and(|connection| !connection.is_awaiting_admission_result).then_some(retry_time)
    }

    pub fn send_request_if_due(&mut self, shared: &Shared, connection: Option<&mut Connection>) {
        let is_retry = matches!(*self, Self::Refused { retry_time } if retry_time <= Instant::now());
        if (*self == Self::Due || is_retry)
            && let Some(connection) = connection.filter(|connection| !connection.is_awaiting_admission_result)
        {
            *self = Self::Requested { is_retry };
            let needs = shared.lock().core.get_needs();
            connection.request_admission(needs);
        }
    }

    /// Ignores the result on a registration's own request.
    pub fn handle_admission_result(&mut self, is_admitted: bool) {
        match self {
            Self::Requested { .. } if is_admitted => *self = Self::Unneeded,
            Self::Requested { .. } => *self = Self::Refused { retry_time: Instant::now() + RETRY_DELAY },
            _ => {}
        }
    }

    /// The next connection repeats an unanswered request.
    pub fn reset_connection(&mut self) {
        if *self != Self::Unneeded {
            *self = Self::Due;
        }
    }
}
