//! `coldpool-sim benchmark-vm`: the process of one VM.

use std::ops::Range;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use coldpool_sim::{VmError, encode_reply, serve_commands};
use coldpool_workload::{GuestModel, RequestModel};
use serde::{Deserialize, Serialize};

use super::c_api::LibraryClient;
use super::checked_memory::CheckedMemory;
use super::replay::{Schedule, replay_trace};
use super::{PageSource, REPLY_TIMEOUT};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VmSpec {
    pub name: String,
    pub page_count: u32,
    pub has_huge_pages: bool,
    pub source: PageSource,
}

/// How the VM gives its untouched memory to the pool.
#[derive(Serialize, Deserialize)]
pub enum Attachment {
    Plain,
    /// `MADV_MERGEABLE`, under `coldpool run`.
    Advice,
    Library {
        library_path: PathBuf,
        socket_path: PathBuf,
        idle_threshold: Duration,
    },
}

/// The reply is `()` unless the variant names another type.
#[derive(Clone, Serialize, Deserialize)]
pub enum VmCommand {
    Fill,
    /// Reads and checks every byte.
    Verify,
    /// Calls `coldpool_evict_range` on all memory.
    Evict,
    /// Reply: [`super::replay::ReplayReport`].
    Replay {
        model: GuestModel,
        schedule: Schedule,
    },
    /// Reads and checks every byte of the request's pages, in one thread. Reply: `Duration`.
    ServeRequest {
        model: RequestModel,
        request_index: u64,
    },
}

struct Vm {
    spec: VmSpec,
    memory: CheckedMemory,
    client: Option<LibraryClient>,
}

pub fn run_benchmark_vm() -> Result<()> {
    serve_commands(Vm::create, |vm, command| {
        vm.execute(command).map_err(|error| VmError::from_message(format!("{error:#}")))
    })
}

impl Vm {
    fn create((spec, attachment): (VmSpec, Attachment)) -> Result<Self> {
        let memory = CheckedMemory::new(spec.page_count, spec.has_huge_pages)?;
        let client = match attachment {
            Attachment::Plain => None,
            Attachment::Advice => memory.memory.mark_mergeable().map(|()| None)?,
            Attachment::Library { library_path, socket_path, idle_threshold } => {
                let page_count = spec.page_count as usize;
                let client = LibraryClient::attach(
                    &library_path,
                    &socket_path,
                    &spec.name,
                    &memory.memory,
                    page_count,
                )?;
                client.set_idle_threshold(idle_threshold)?;
                Some(client)
            }
        };
        Ok(Self { spec, memory, client })
    }

    fn execute(&mut self, command: VmCommand) -> Result<serde_json::Value> {
        Ok(match command {
            VmCommand::Fill => encode_reply(self.memory.fill_pages(&self.spec.source)?),
            VmCommand::Verify => encode_reply(self.check_pages(0..self.spec.page_count)?),
            VmCommand::Evict => encode_reply(
                self.client.as_ref().context("the VM has no client")?.evict_region(REPLY_TIMEOUT)?,
            ),
            VmCommand::Replay { model, schedule } => {
                encode_reply(replay_trace(&self.memory, &model, &schedule)?)
            }
            VmCommand::ServeRequest { model, request_index } => {
                let runs = model.draw_runs(self.spec.source.seed, self.spec.page_count, request_index);
                let start = Instant::now();
                runs.into_iter().try_for_each(|run| self.check_pages(run))?;
                encode_reply(start.elapsed())
            }
        }?)
    }

    fn check_pages(&self, mut pages: Range<u32>) -> Result<()> {
        pages.try_for_each(|page| self.memory.check_page(page))
    }
}
