//! Runs the service and the VMs in simulated time, with seeded delays, and checks the budget after every step.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use coldpool_operator::HostStatus;
use coldpool_protocol::{Capabilities, ClientId, ClientMessage, RefusalReason, ServiceMessage, SpillPolicy};
use coldpool_segment::{CompressionProfile, DomainId, Fingerprint};
use coldpool_service::core::*;
use coldpool_service::{Config, DomainConfig, SpillConfig};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::kernel::{Kernel, STORED_PAGE_BYTES};
use crate::service::Service;
use crate::vm::{PAGE_COUNT, Packet, Page, REGION_BYTES, Vm};

/// The first domain isolates its VMs, and the second has a quota.
const DOMAIN_COUNT: usize = 4;
const DISK: SpillDiskStatus = SpillDiskStatus {
    policy: SpillPolicy { free_floor_bytes: 0, is_thin: false },
    free_bytes: 1 << 44,
    device: 1,
};
const MEMORY: ProcessMemory =
    ProcessMemory { claim_limit_bytes: 4 * REGION_BYTES, resident_bytes: 0, data_bytes: 0, is_hidden: false };

enum Task {
    /// It is dropped if the service has been restarted since.
    Event(u32, Event),
    Message(ConnectionKey, Packet<ClientMessage>),
    Rewrite(u32, Box<Rewrite>),
    /// The VM reads its socket, or connects.
    RunVm(usize),
}

pub struct Host {
    pub random: SmallRng,
    pub config: Config,
    pub kernel: Rc<Kernel>,
    pub service: Option<Service>,
    pub vms: Vec<Vm>,
    pub ledger: BTreeMap<u128, Record>,
    pub event_count: usize,
    /// What a rewrite takes beyond a random delay.
    pub fast_rewrite_duration: Duration,
    pub dense_rewrite_duration: Duration,
    now: Duration,
    start_time: Duration,
    start_count: u32,
    tasks: BTreeMap<(Duration, u64), Task>,
    last_key: u64,
    /// The sum of the VMs' own allowances and unpooled memory.
    allowance_bytes: usize,
    /// What events that the service cannot refuse have put beyond the budget, until that is reclaimed.
    excused_bytes: usize,
    /// The identities of the isolated VMs that count their segments.
    owner_identities: BTreeSet<DomainId>,
    /// The pages of the `Publish` that the core is handling.
    request: Vec<Fingerprint>,
}

impl Host {
    /// The guests total twice the budget.
    pub fn new(seed: u64, vm_count: usize) -> Self {
        let budget_bytes = vm_count * REGION_BYTES / 2;
        let build_domain = |index: usize| DomainConfig {
            isolate_vms: index == 0,
            quota_bytes: (index == 1).then_some(budget_bytes / 10),
            ..DomainConfig::new(format!("domain-{index}").parse().unwrap())
        };
        let config = Config {
            spill: Some(SpillConfig::new("/")),
            encoder_thread_count: 8.try_into().unwrap(),
            settle_after: Duration::from_secs(20),
            ..Config::new("/", budget_bytes, (0..DOMAIN_COUNT).map(build_domain).collect())
        };
        let mut host = Self {
            random: SmallRng::seed_from_u64(seed),
            config,
            kernel: Rc::default(),
            service: None,
            vms: (0..vm_count).map(|_| Vm::default()).collect(),
            ledger: BTreeMap::new(),
            event_count: 0,
            fast_rewrite_duration: Duration::ZERO,
            dense_rewrite_duration: Duration::ZERO,
            now: Duration::ZERO,
            start_time: Duration::ZERO,
            start_count: 0,
            tasks: BTreeMap::new(),
            last_key: 0,
            allowance_bytes: 0,
            excused_bytes: 0,
            owner_identities: BTreeSet::new(),
            request: Vec::new(),
        };
        host.start_service();
        host
    }

    fn allocate_key(&mut self) -> u64 {
        self.last_key += 1;
        self.last_key
    }

    fn schedule(&mut self, max_delay_us: u64, task: Task) {
        let duration = match &task {
            Task::Rewrite(_, rewrite) if rewrite.profile == CompressionProfile::Dense => {
                self.dense_rewrite_duration
            }
            Task::Rewrite(..) => self.fast_rewrite_duration,
            _ => Duration::ZERO,
        };
        let key = (
            self.now + duration + Duration::from_micros(self.random.random_range(0..=max_delay_us)),
            self.allocate_key(),
        );
        self.tasks.insert(key, task);
    }

    /// Half of all contents are common to all VMs.
    pub fn generate_content(&mut self) -> Fingerprint {
        match self.random.random() {
            true => zerocopy::transmute!(self.random.random_range(1..500_u64)),
            false => self.generate_unique_content(),
        }
    }

    pub fn generate_unique_content(&mut self) -> Fingerprint {
        zerocopy::transmute!(self.random.random::<u64>() | 1)
    }

    /// Seven VMs in ten are isolated, and one in five has the client of release 0.3.0.
    pub fn start_vm(&mut self, index: usize) {
        let domain_index = self.random.random_range(0..10_usize).saturating_sub(6);
        self.vms[index] = Vm {
            tenant: if domain_index == 0 {
                DOMAIN_COUNT + usize::try_from(self.allocate_key()).unwrap()
            } else {
                domain_index
            },
            domain_index,
            capabilities: if self.random.random_ratio(1, 5) {
                Capabilities::BASELINE
            } else {
                Capabilities::ALL
            },
            is_running: true,
            pages: (0..PAGE_COUNT)
                .map(|_| Page { content: self.generate_content(), location: None })
                .collect(),
            ..Vm::default()
        };
        self.schedule(200_000, Task::RunVm(index));
    }

    pub fn kill_vm(&mut self, index: usize) {
        self.disconnect_vm(index);
        self.update_vm(index, |vm| *vm = Vm::default());
    }

    pub fn disconnect_vm(&mut self, index: usize) {
        if let Some(connection) = self.vms[index].connection {
            self.schedule(
                1000,
                Task::Event(self.start_count, Event::Disconnected { connection, refusal: None }),
            );
        }
        self.update_vm(index, Vm::close_connection);
        self.schedule(200_000, Task::RunVm(index));
    }

    pub fn set_paused(&mut self, index: usize, is_paused: bool) {
        self.vms[index].is_paused = is_paused;
        self.schedule(0, Task::RunVm(index));
    }

    /// Runs `update`, and sends what it has queued.
    pub fn update_vm(&mut self, index: usize, update: impl FnOnce(&mut Vm)) {
        let vm = &mut self.vms[index];
        self.allowance_bytes -= vm.allowance.get_bytes() + vm.unpooled_bytes;
        update(vm);
        self.allowance_bytes += vm.allowance.get_bytes() + vm.unpooled_bytes;
        assert!(
            vm.footprint.region_bytes == 0
                || vm.allowance.has_pending_region()
                || vm.allowance.is_covered(&vm.footprint)
        );
        if let Some(connection) = vm.connection {
            // One delay for all, which keeps them in order.
            for packet in std::mem::take(&mut vm.outbox) {
                let key = (self.now + Duration::from_micros(200), self.allocate_key());
                self.tasks.insert(key, Task::Message(connection, packet));
            }
        }
    }

    pub fn kill_service(&mut self) {
        self.service = None;
        (0..self.vms.len()).for_each(|index| self.disconnect_vm(index));
    }

    fn is_record_locked(&self, id: ClientId, pid: u32) -> bool {
        self.vms[pid as usize - 1].membership.is_some_and(|(own_id, _)| own_id == id)
    }

    pub fn start_service(&mut self) {
        let records = std::mem::take(&mut self.ledger).into_iter();
        self.ledger =
            records.filter(|(id, record)| self.is_record_locked(ClientId(*id), record.pid)).collect();
        let describe_process = |vm: &Vm| EarlierProcess {
            client_count: 1,
            unknown_client_count: 1,
            estimate: Some((DomainId(vm.domain_index as u128), 2 * REGION_BYTES)),
        };
        let inheritance = Inheritance {
            records: self.ledger.iter().map(|(id, record)| (ClientId(*id), record.clone())).collect(),
            processes: (1..)
                .zip(&self.vms)
                .filter(|(_, vm)| vm.membership.is_some())
                .map(|(pid, vm)| (pid, describe_process(vm)))
                .collect(),
            ..Inheritance::default()
        };
        self.service = Some(Service::new(Core::new(self.build_setup(), inheritance, 1)));
        (self.start_time, self.start_count) = (self.now, self.start_count + 1);
    }

    fn build_setup(&self) -> Setup {
        let identities = (0..DOMAIN_COUNT as u128).map(DomainId).collect();
        Setup {
            config: self.config.clone(),
            identities,
            spill_status: Some(Ok(DISK)),
            descriptor_limit: 100_000,
            bases: BTreeMap::new(),
        }
    }

    pub fn lower_budget(&mut self, budget_bytes: usize) {
        self.excused_bytes += std::mem::replace(&mut self.config.budget_bytes, budget_bytes) - budget_bytes;
        self.dispatch(Event::Reconfigured(Box::new(self.build_setup())));
    }

    pub fn add_unpooled_memory(&mut self, index: usize, bytes: usize) {
        self.excused_bytes += bytes;
        self.update_vm(index, |vm| vm.unpooled_bytes += bytes);
        self.update_vm(index, Vm::send_report);
    }

    pub fn get_status(&self) -> HostStatus {
        let mut builder = StatusBuilder::default();
        while !self.service.as_ref().unwrap().core.extend_status(&mut builder) {}
        builder.finish()
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end_time = self.now + duration;
        loop {
            let core_time = self
                .service
                .as_ref()
                .and_then(|service| service.core.get_deadline())
                .map(|time| time + self.start_time);
            let task_time = self.tasks.first_key_value().map(|((time, _), _)| *time);
            // Like a real event loop, the core takes events in batches.
            let Some(time) = core_time.into_iter().chain(task_time).min().filter(|time| *time < end_time)
            else {
                break;
            };
            let turn_end = time.max(self.now) + Duration::from_micros(100);
            while let Some(entry) = self.tasks.first_entry().filter(|entry| entry.key().0 <= turn_end) {
                self.now = self.now.max(entry.key().0);
                let task = entry.remove();
                self.run_task(task);
                self.check_budget();
            }
            self.now = turn_end;
            let actions =
                self.service.as_mut().map(|service| service.core.advance(turn_end - self.start_time));
            self.execute_actions(actions.unwrap_or_default());
            for id in self.kernel.deleted_files.take() {
                let key = self.service.as_mut().and_then(|service| service.watches.remove(&id));
                key.into_iter().for_each(|key| self.dispatch(Event::SegmentDeleted(key)));
            }
        }
        self.now = self.now.max(end_time);
    }

    /// What the VMs could use if all woke up with the service dead. The service's own memory is left out.
    fn get_reachable_bytes(&self) -> usize {
        self.allowance_bytes + self.kernel.file_bytes.get() - self.kernel.owned_file_bytes.get()
    }

    fn check_budget(&self) {
        let bytes = self.get_reachable_bytes();
        assert!(
            bytes <= self.config.budget_bytes + self.excused_bytes,
            "P5 is violated at {:?}: {bytes} bytes",
            self.now
        );
    }

    /// On a settled host every deficit is reclaimed, and no VM keeps a part of compaction's reserve.
    pub fn check_working_reserve(&mut self) {
        let bytes = self.get_reachable_bytes()
            + self.get_status().service_bytes
            + self.config.get_working_reserve_bytes();
        assert!(bytes <= self.config.budget_bytes, "P5 is violated on a settled host: {bytes} bytes");
        self.excused_bytes = 0;
    }

    fn run_task(&mut self, task: Task) {
        match task {
            Task::Event(start_count, event) if start_count == self.start_count => self.dispatch(event),
            Task::Rewrite(start_count, rewrite) if start_count == self.start_count => {
                let Some((event, file)) =
                    self.service.as_mut().map(|service| service.run_rewrite(*rewrite, &self.kernel))
                else {
                    return;
                };
                file.filter(|file| self.owner_identities.contains(&file.identity))
                    .inspect(|file| file.mark_owned());
                self.dispatch(event);
            }
            Task::Message(connection, packet) => self.receive_message(connection, packet),
            Task::RunVm(index) => self.run_vm(index),
            _ => {}
        }
    }

    fn run_vm(&mut self, index: usize) {
        let vm = &self.vms[index];
        match vm.connection {
            _ if !vm.is_running || vm.is_paused => {}
            Some(_) if vm.inbox.is_empty() => {}
            Some(connection) => {
                let kernel = self.kernel.clone();
                self.update_vm(index, |vm| {
                    std::mem::take(&mut vm.inbox)
                        .into_iter()
                        .for_each(|packet| vm.handle_message(packet, &kernel))
                });
                let vm = &self.vms[index];
                self.owner_identities.extend(
                    vm.footprint.owned_segment_bytes.and(vm.membership).map(|(_, identity)| identity),
                );
                self.dispatch(Event::OutputRead(connection));
            }
            None if self.service.is_none() => self.schedule(400_000, Task::RunVm(index)),
            None => {
                let (domain, connection) =
                    (DomainId(vm.domain_index as u128), ConnectionKey(self.allocate_key()));
                let peer = Peer {
                    pid: u32::try_from(index).unwrap() + 1,
                    uid: 0,
                    groups: Vec::new(),
                    is_privileged: true,
                    is_former_member: false,
                };
                let fresh_id = ClientId(self.random.random());
                self.service.as_mut().unwrap().connections.insert(connection, index);
                self.dispatch(Event::Connected { connection, domain, peer, fresh_id });
                self.update_vm(index, |vm| {
                    let hello = vm.build_hello();
                    (vm.connection, vm.outbox) = (Some(connection), vec![(hello, Vec::new())]);
                });
            }
        }
    }

    fn receive_message(&mut self, connection: ConnectionKey, (message, files): Packet<ClientMessage>) {
        let Some(service) =
            self.service.as_mut().filter(|service| service.connections.contains_key(&connection))
        else {
            return;
        };
        let inspection = match &message {
            ClientMessage::Hello { .. } | ClientMessage::Admit { .. } => {
                let region_bytes =
                    self.vms[service.connections[&connection]].region_bytes.unwrap_or(REGION_BYTES);
                Inspection::Process(ProcessMemory { claim_limit_bytes: 4 * region_bytes, ..MEMORY })
            }
            ClientMessage::Publish { fingerprints, .. } => {
                self.request.clone_from(fingerprints);
                Inspection::Request
            }
            ClientMessage::Segments => {
                let keys: BTreeMap<_, _> = service.fetches.remove(&connection).unwrap().into_iter().collect();
                let new_files: Vec<_> =
                    files.into_iter().filter(|file| !service.files.contains_key(&keys[&file.id])).collect();
                let files = new_files
                    .into_iter()
                    .map(|file| (keys[&file.id], service.insert_file(keys[&file.id], file)))
                    .collect();
                Inspection::Segments { files, has_lost_descriptors: false }
            }
            _ => Inspection::None,
        };
        self.dispatch(Event::Message { connection, message, inspection });
    }

    fn dispatch(&mut self, event: Event) {
        self.event_count += 1;
        let actions =
            self.service.as_mut().map(|service| service.core.handle_event(event, self.now - self.start_time));
        self.execute_actions(actions.unwrap_or_default());
    }

    fn execute_actions(&mut self, actions: Vec<Action>) {
        let events: Vec<_> = actions.into_iter().filter_map(|action| self.execute_action(action)).collect();
        events.into_iter().for_each(|event| self.dispatch(event));
    }

    fn send_packet(&mut self, connection: ConnectionKey, packet: Packet<ServiceMessage>) -> Option<()> {
        let index = *self.service.as_ref()?.connections.get(&connection).expect("the connection is open");
        let vm = Some(&mut self.vms[index]).filter(|vm| vm.connection == Some(connection))?;
        vm.inbox.push_back(packet);
        self.schedule(2000, Task::RunVm(index));
        Some(())
    }

    fn execute_action(&mut self, action: Action) -> Option<Event> {
        let service = self.service.as_mut()?;
        let (max_delay_us, event) = match action {
            Action::WriteRecord { id, record, .. } => return self.ledger.insert(id.0, record).and(None),
            Action::Send { connection, message, attachments } => {
                let get_file = |attachment| {
                    if let Attachment::Segment(key) = attachment {
                        Some(service.files[&key].clone())
                    } else {
                        None
                    }
                };
                let files = attachments.into_iter().filter_map(get_file).collect();
                // The record's lock travels with the message, so it is held from now on.
                if let ServiceMessage::HandshakeResponse { client_id, domain_id, .. } = message
                    && let Some(vm) = Some(&mut self.vms[service.connections[&connection]])
                        .filter(|vm| vm.connection == Some(connection))
                {
                    vm.membership.get_or_insert((client_id, domain_id));
                }
                return self.send_packet(connection, (message, files)).and(None);
            }
            Action::Fetch { connection, segments, .. } => {
                let message =
                    ServiceMessage::FetchSegments { segments: segments.iter().map(|(id, _)| *id).collect() };
                assert!(service.fetches.insert(connection, segments).is_none(), "a fetch is unanswered");
                return self.send_packet(connection, (message, Vec::new())).and(None);
            }
            Action::Disconnect { connection, refusal } => {
                assert!(
                    refusal.as_ref().is_none_or(|refusal| refusal.reason == RefusalReason::Budget),
                    "{refusal:?}"
                );
                let index = service.connections.remove(&connection).unwrap();
                if self.vms[index].connection == Some(connection) || refusal.is_some() {
                    self.disconnect_vm(index);
                }
                return Some(Event::SocketClosed(connection));
            }
            Action::CheckClient { client, id, pid } => {
                return (!self.is_record_locked(id, pid))
                    .then(|| self.ledger.remove(&id.0))
                    .map(|_| Event::ClientExited(client));
            }
            Action::CheckProcess(pid) => {
                return self.vms[pid as usize - 1].membership.is_none().then_some(Event::ProcessExited(pid));
            }
            Action::MeasureProcess { client, pid } => {
                let memory =
                    ProcessMemory { resident_bytes: self.vms[pid as usize - 1].unpooled_bytes, ..MEMORY };
                return Some(Event::ProcessMeasured { client, memory });
            }
            Action::CheckSpillDisk { connection, .. } => {
                (5000, Event::SpillDiskChecked { connection, result: Ok(DISK) })
            }
            Action::Encode(RequestEncoding {
                segment,
                identity,
                first_block_index,
                pages,
                should_seal,
                ..
            }) => {
                service.encode_pages(
                    segment,
                    identity,
                    first_block_index,
                    pages.iter().map(|(index, _)| self.request[*index]),
                );
                let event = Event::Encoded {
                    segment,
                    first_block_index,
                    stored_bytes: pages.len() * STORED_PAGE_BYTES,
                };
                if should_seal {
                    return self.execute_action(Action::Seal(segment)).or(Some(event));
                }
                (2000, event)
            }
            Action::Seal(segment) => {
                let (identity, pages) = service.open_segments.remove(&segment).unwrap();
                let file = self.kernel.create_file(identity, pages, false);
                if self.owner_identities.contains(&identity) {
                    file.mark_owned();
                }
                (1000, Event::Sealed { segment, result: Ok(service.insert_file(segment, file)) })
            }
            Action::CloseSegment(segment) => {
                let earlier_key = service.watches.insert(service.files.remove(&segment).unwrap().id, segment);
                self.schedule(1000, Task::Event(self.start_count, Event::SegmentClosed(segment)));
                return earlier_key.filter(|key| *key != segment).map(Event::SegmentDeleted);
            }
            Action::UpdateIndex(job) => (3000, Event::IndexUpdated(job.apply_changes())),
            Action::FindDuplicates(search) => {
                (2000, Event::DuplicatesFound { round: search.round, sources: search.find_duplicates() })
            }
            Action::Rewrite(rewrite) => {
                self.schedule(5000, Task::Rewrite(self.start_count, rewrite));
                return None;
            }
            _ => return None,
        };
        self.schedule(max_delay_us, Task::Event(self.start_count, event));
        None
    }
}
