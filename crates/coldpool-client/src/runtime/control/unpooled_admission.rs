//! Asks for RAM for guest memory that is outside the pool, or about to leave it.

use std::collections::VecDeque;
use std::sync::mpsc::SyncSender;
use std::time::Instant;

use coldpool_protocol::{Refusal, UnpooledRequest};

use crate::error::Error;

pub type Reply = SyncSender<Result<(), Error>>;

#[derive(Default)]
pub struct UnpooledAdmission {
    pub queue: VecDeque<(UnpooledRequest, Reply)>,
    /// The caller whose request the service has.
    pub reply: Option<Reply>,
    /// When the allowance for an expected release stops being a minimum.
    pub release_deadline: Option<Instant>,
}

impl UnpooledAdmission {
    /// Ignores the result on a region.
    pub fn handle_admission_result(&mut self, result: &Result<(), Refusal>) {
        if let Some(reply) = self.reply.take() {
            let _ = reply.send(result.clone().map_err(Error::from));
        }
    }
}
