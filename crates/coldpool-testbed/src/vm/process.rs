//! The main loop of a stand-in VM process.

use std::iter::Sum;
use std::ops::Range;
use std::path::PathBuf;
use std::{mem, thread};

use anyhow::Context;
use coldpool_client::{Client, ClientOptions};
use coldpool_linux::userfaultfd::FaultScope;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rustix::thread::{CpuSet, sched_setaffinity};

use super::channel::{Reply, encode_reply, serve_commands};
use super::floor_handler::spawn_floor_handler;
use crate::disk_image::{DiskImage, run_parallel_requests};
use crate::workload::{WorkloadThread, find_absent_pages, split_range};
use crate::{Command, Guest, PageClass, VmError, VmSpec};

/// Runs a stand-in VM until its parent closes the socket on standard input.
pub fn run_vm_process() -> anyhow::Result<()> {
    serve_commands(create_vm_process, VmProcess::execute)
}

fn create_vm_process(spec: VmSpec) -> anyhow::Result<VmProcess> {
    if let Some(cpu) = spec.pinned_cpu {
        let mut cpus = CpuSet::new();
        cpus.set(cpu);
        sched_setaffinity(None, &cpus).with_context(|| format!("cannot pin the VM to CPU {cpu}"))?;
    }
    let guest =
        Guest::new(&spec).with_context(|| format!("cannot create a guest from {:?}", spec.content))?;
    Ok(VmProcess {
        guest: Box::leak(Box::new(guest)),
        spec,
        client: None,
        idle_client: None,
        workload_threads: Vec::new(),
    })
}

struct VmProcess {
    spec: VmSpec,
    guest: &'static Guest,
    client: Option<Client>,
    /// Connected, and without a region.
    idle_client: Option<Client>,
    workload_threads: Vec<WorkloadThread>,
}

impl VmProcess {
    fn execute(&mut self, command: Command) -> Reply {
        let guest = self.guest;
        match command {
            Command::Attach { socket_path } => encode_reply(self.attach(socket_path)?),
            Command::Connect { socket_path } => {
                self.idle_client = Some(self.connect_client(socket_path)?);
                encode_reply(())
            }
            Command::Detach => encode_reply(self.detach()?),
            Command::Fill { pages } => {
                encode_reply(self.sum_over_pages(pages, |index| guest.fill_page(index))?)
            }
            Command::Rewrite { pages, class } => {
                self.sum_over_pages(pages, |index| guest.write_page(index, class).map(|_| 0))?;
                encode_reply(())
            }
            Command::RewriteAbsentPages { page_count, seed } => {
                let mut indexes = find_absent_pages(guest, 0..self.spec.get_page_count())?;
                indexes.shuffle(&mut SmallRng::seed_from_u64(seed));
                for index in indexes.into_iter().take(page_count) {
                    self.get_client()?.restore_range(guest.memory.get_addresses(index..index + 1))?;
                    guest.write_page(index, PageClass::Private)?;
                }
                encode_reply(())
            }
            Command::Discard { pages } => encode_reply(guest.discard_pages(pages)?),
            Command::DiscardResidentPages => {
                let page_count = self.spec.get_page_count();
                let mut start = 0;
                for end in find_absent_pages(guest, 0..page_count)?.into_iter().chain([page_count]) {
                    if start < end {
                        guest.discard_pages(start..end)?;
                    }
                    start = end + 1;
                }
                encode_reply(())
            }
            Command::Verify { pages } => {
                encode_reply(self.sum_over_pages(pages, |index| guest.verify_page(index).map(|_| 1_usize))?)
            }
            Command::Evict { pages, timeout } => {
                encode_reply(self.get_client()?.evict_range(guest.memory.get_addresses(pages), timeout)?)
            }
            Command::Restore { pages } => {
                encode_reply(self.get_client()?.restore_range(guest.memory.get_addresses(pages))?)
            }
            Command::SetIdleThreshold(threshold) => {
                encode_reply(self.get_client()?.set_idle_threshold(threshold)?)
            }
            Command::GetStatistics => encode_reply(self.get_client()?.get_statistics()),
            Command::GetKeptBytes => encode_reply(self.get_client()?.get_kept_bytes()),
            Command::StartWorkload(workload) => {
                self.workload_threads.extend(WorkloadThread::spawn_all(guest, &workload)?);
                encode_reply(())
            }
            Command::Pin { pages } => encode_reply(guest.memory.pin_pages(pages)?),
            Command::RunDirectIo { directory, pages, request_count } => {
                let image = DiskImage::create(&directory, pages.end)?;
                let result = run_parallel_requests(request_count, |index| {
                    let part = split_range(&pages, index, request_count);
                    Ok(image.copy_pages(&guest.memory, part.clone(), part.clone(), part.start)?)
                });
                encode_reply(result.map_err(VmError::from_message)?)
            }
            Command::RunRecordedLoad(load) => {
                while self.attach(load.socket_path.clone()).is_err() {
                    thread::sleep(crate::recorded_load::ATTACH_RETRY_INTERVAL);
                }
                encode_reply(load.run(guest, self.get_client()?).map_err(VmError::from_message)?)
            }
            Command::GetAccessCount => {
                encode_reply(self.workload_threads.iter().map(WorkloadThread::get_access_count).sum::<u64>())
            }
            Command::TimeSequentialRead => encode_reply(guest.time_sequential_read()),
            Command::TimeSequentialTouch => encode_reply(guest.time_sequential_touch()),
            Command::AttachFloorHandler => encode_reply(spawn_floor_handler(&guest.memory)?),
            Command::MarkMergeable => encode_reply(guest.memory.mark_mergeable()?),
            Command::FinishWorkloads => {
                encode_reply(WorkloadThread::finish_all(mem::take(&mut self.workload_threads))?)
            }
        }
    }

    fn get_client(&self) -> Result<&Client, VmError> {
        self.client.as_ref().ok_or_else(|| VmError::from_message("the VM is not attached"))
    }

    fn connect_client(&self, socket_path: PathBuf) -> Result<Client, VmError> {
        let vm_name = self.spec.name.parse().map_err(VmError::from_message)?;
        let mut options = ClientOptions::new(socket_path, vm_name);
        // A stand-in VM never gives a released region to another userfaultfd.
        options.preserves_holes = false;
        if self.spec.uses_user_mode_faults {
            options.fault_scope = FaultScope::UserModeOnly;
        }
        Ok(Client::connect(options)?)
    }

    fn attach(&mut self, socket_path: PathBuf) -> Result<(), VmError> {
        let client = self.idle_client.take().map_or_else(|| self.connect_client(socket_path), Ok)?;
        self.guest.memory.register_with_client(&client)?;
        self.client = Some(client);
        Ok(())
    }

    fn detach(&mut self) -> Result<(), VmError> {
        self.client.take().map_or(Ok(()), Client::close).map_err(|(client, error)| {
            self.client = Some(client);
            error.into()
        })
    }

    /// Divides `pages` among the guest threads, each of which visits its part in order.
    fn sum_over_pages<T: Sum + Send>(
        &self,
        pages: Range<usize>,
        visit_page: impl Fn(usize) -> Result<T, VmError> + Sync,
    ) -> Result<T, VmError> {
        let thread_count = self.spec.guest_thread_count;
        thread::scope(|scope| {
            let threads: Vec<_> = (0..thread_count)
                .map(|thread_index| split_range(&pages, thread_index, thread_count))
                .map(|part| scope.spawn(|| part.map(&visit_page).sum::<Result<T, VmError>>()))
                .collect();
            threads.into_iter().map(|thread| thread.join().expect("a panic aborts the process")).sum()
        })
    }
}
