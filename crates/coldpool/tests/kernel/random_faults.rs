//! Random messages, reloads, restarts, failed writes, descriptor limits and damage do not end the service.
//!
//! The clients follow the protocol far enough to reach publication, recovery and compaction, with arbitrary values.
//! A build for tests also panics on an overflow. `COLDPOOL_TEST_SEED` and `COLDPOOL_TEST_STEP_COUNT` select other runs.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;
use std::{env, thread};

use anyhow::ensure;
use coldpool_linux::socket::{MAX_PACKET_DESCRIPTORS, PacketSocket};
use coldpool_operator::OperatorRequest;
use coldpool_protocol::*;
use coldpool_segment::{DomainId, EncodingSet, Fingerprint, SegmentId};
use coldpool_testbed::{PageClass, ServiceProcess, ServiceSpec, SyntheticContent, build_base};
use procfs::process::{MMapPath, Process};
use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};

use crate::support::*;

const CLIENT_COUNT: usize = 6;
const DISTINCT_PAGE_COUNT: usize = 600;

struct Random(u64);

impl Random {
    fn draw_below(&mut self, limit: usize) -> usize {
        self.0 += 1;
        usize::try_from(twox_hash::XxHash3_64::oneshot(&self.0.to_le_bytes())).unwrap() % limit
    }

    /// Returns true once in `count` calls.
    fn draw_chance(&mut self, count: usize) -> bool {
        self.draw_below(count) == 0
    }

    fn draw_item<T: Copy>(&mut self, items: &[T]) -> T {
        items[self.draw_below(items.len())]
    }

    fn draw_size(&mut self) -> usize {
        match self.draw_chance(6) {
            true => self.draw_item(&[0, 1, PAGE_SIZE, 1 << 32, 1 << 48, usize::MAX / 2 + 1, usize::MAX]),
            false => self.draw_below(24 * MIB),
        }
    }

    fn draw_needs(&mut self) -> MemoryNeeds {
        let (minimum_bytes, used_bytes, demand_bytes) =
            (self.draw_size() / 4, self.draw_size(), self.draw_size());
        MemoryNeeds { minimum_bytes, used_bytes, demand_bytes, is_under_pressure: self.draw_chance(2) }
    }
}

#[derive(Default)]
struct RandomClient {
    socket: Option<PacketSocket>,
    identity: Option<(ClientId, DomainId)>,
    records: [Option<OwnedFd>; 2],
    allowance_bytes: usize,
    segments: BTreeMap<SegmentId, OwnedFd>,
    bases: BTreeMap<SegmentId, OwnedFd>,
    is_publishing: bool,
    round: u64,
    delivery_count: usize,
    relocation_count: usize,
}

fn duplicate_files<'a>(files: impl Iterator<Item = &'a OwnedFd>) -> Vec<OwnedFd> {
    files.take(MAX_PACKET_DESCRIPTORS).map(|file| file.try_clone().unwrap()).collect()
}

impl RandomClient {
    /// The service may close the connection at any time.
    fn send_message(&self, message: ClientMessage, files: &[OwnedFd]) {
        self.socket.iter().for_each(|socket| drop(socket.send_packet(&encode_message(&message), files)));
    }

    fn connect_socket(&mut self, path: &Path, random: &mut Random) {
        self.socket = PacketSocket::connect(path).ok();
        let invented_ids =
            (0..random.draw_item(&[0, 0, 0, 3, 200])).map(|_| SegmentId(random.draw_size() as u64));
        let ids: Vec<_> = self.segments.keys().copied().chain(invented_ids).collect();
        let previous_state = self.identity.map(|(client_id, domain_id)| PreviousState {
            client_id: if random.draw_chance(16) { ClientId(!client_id.0) } else { client_id },
            domain_id: if random.draw_chance(16) {
                DomainId(random.draw_below(2) as u128)
            } else {
                domain_id
            },
            allowance_bytes: if random.draw_chance(4) { random.draw_size() } else { self.allowance_bytes },
            segments: ids.iter().map(|id| HeldSegment { id: *id, size: random.draw_size() / 64 }).collect(),
        });
        let capabilities = random.draw_item(&[
            Capabilities::NONE,
            Capabilities::BASELINE,
            Capabilities::BASELINE,
            Capabilities::ALL,
            Capabilities::ALL,
            Capabilities::ALL,
        ]);
        let encodings =
            random.draw_item(&[EncodingSet::REQUIRED, EncodingSet::SUPPORTED, EncodingSet::SUPPORTED]);
        self.send_message(create_hello_with(Announcement { encodings, capabilities }, previous_state), &[]);
        self.is_publishing = false;
        self.send_message(ClientMessage::Bases, &duplicate_files(self.bases.values()));
        self.send_report(0, false, random);
    }

    fn draw_segment(&self, random: &mut Random) -> SegmentId {
        let ids: Vec<_> =
            self.segments.keys().chain(self.bases.keys()).copied().chain([SegmentId(0)]).collect();
        random.draw_item(&ids)
    }

    fn send_report(&mut self, returned_bytes: usize, answers_reclaim: bool, random: &mut Random) {
        self.allowance_bytes = self.allowance_bytes.saturating_sub(returned_bytes);
        let [region_bytes, resident_bytes, spilled_bytes, spill_reserved_bytes, count] =
            [(); 5].map(|()| random.draw_size());
        let report = Box::new(Report {
            needs: random.draw_needs(),
            returned_bytes,
            answers_reclaim,
            dropped_references: vec![(self.draw_segment(random), count)],
            unpooled_bytes: if random.draw_chance(30) { random.draw_size() } else { 0 },
            finished_command_count: count as u64,
            is_drained: random.draw_chance(8),
            statistics: ClientStatistics {
                region_bytes,
                resident_bytes,
                spilled_bytes,
                spill_reserved_bytes,
                refault_count: count as u64,
                ..Default::default()
            },
            is_blocked: random.draw_chance(4),
            is_spill_failed: random.draw_chance(4),
            owned_segment_bytes: random.draw_size(),
            policy: VmPolicy {
                idle_threshold_ms: None,
                min_resident_bytes: random.draw_chance(4).then_some(count),
            },
            ..Default::default()
        });
        self.send_message(ClientMessage::Report(report), &[]);
    }

    fn send_request(&mut self, max_page_count: usize, pages: &[u8], random: &mut Random) -> Result<()> {
        let page_count = 1 + random.draw_below(max_page_count.min(100));
        let bytes = &pages[random.draw_below(DISTINCT_PAGE_COUNT - page_count) * PAGE_SIZE..]
            [..page_count * PAGE_SIZE];
        let mut fingerprints: Vec<_> = bytes.as_chunks().0.iter().map(Fingerprint::compute).collect();
        if random.draw_chance(8) {
            fingerprints[page_count / 2..]
                .fill(random.draw_item(&[Fingerprint::UNUSED, Fingerprint::compute(&[1; PAGE_SIZE])]));
        }
        let segment_reservation_bytes =
            if random.draw_chance(4) { random.draw_size().min(self.allowance_bytes) } else { 0 };
        self.allowance_bytes -= segment_reservation_bytes;
        let message = ClientMessage::Publish {
            fingerprints,
            segment_reservation_bytes,
            may_deduplicate: !random.draw_chance(4),
        };
        self.send_message(message, &[create_sealed_file(bytes)?]);
        Ok(())
    }

    fn answer_messages(&mut self, pages: &[u8], random: &mut Random) -> Result<()> {
        let mut buffer = vec![0; MAX_MESSAGE_SIZE];
        while let Some(Ok(packet)) = self.socket.as_ref().map(|socket| socket.receive_packet(&mut buffer)) {
            match decode_packet(&buffer, packet.length) {
                Ok(message) => self.answer_message(message, packet.descriptors, pages, random)?,
                Err(_) => self.socket = None,
            }
        }
        Ok(())
    }

    fn answer_message(
        &mut self,
        message: ServiceMessage,
        mut files: Vec<OwnedFd>,
        pages: &[u8],
        random: &mut Random,
    ) -> Result<()> {
        match message {
            ServiceMessage::HandshakeResponse { client_id, domain_id, .. } => {
                (self.identity, self.records[0]) = (Some((client_id, domain_id)), files.pop());
            }
            ServiceMessage::Base { id, .. } => {
                self.records[1] = Some(files.remove(0));
                self.bases.extend(files.pop().map(|file| (id, file)));
            }
            ServiceMessage::Segments => {
                self.segments.extend(
                    files.into_iter().map(|file| (SegmentId(rustix::fs::fstat(&file).unwrap().st_ino), file)),
                );
            }
            ServiceMessage::Grant { bytes } => {
                self.allowance_bytes = self.allowance_bytes.saturating_add(bytes)
            }
            ServiceMessage::Refused(_) => self.is_publishing = false,
            ServiceMessage::Credit { page_count, .. } => self.send_request(page_count, pages, random)?,
            ServiceMessage::Published { .. } => {
                (self.delivery_count, self.is_publishing) = (self.delivery_count + 1, false);
                self.send_message(ClientMessage::ReturnCredit, &[]);
            }
            ServiceMessage::Reclaim { bytes, .. }
            | ServiceMessage::ReclaimUncovered { bytes }
            | ServiceMessage::ReclaimByCompression { bytes }
            | ServiceMessage::ReclaimSharedRecords { bytes }
            | ServiceMessage::ReclaimRestored { bytes } => {
                let returned_bytes =
                    random.draw_item(&[0, bytes / 2, bytes, bytes]).min(self.allowance_bytes);
                self.send_report(returned_bytes, true, random);
            }
            ServiceMessage::FetchSegments { mut segments } => {
                segments.push(self.draw_segment(random));
                self.send_message(
                    ClientMessage::Segments,
                    &duplicate_files(segments.iter().filter_map(|id| self.segments.get(id))),
                );
            }
            ServiceMessage::LivenessQuery { round, segments } => {
                self.round = round.0;
                for segment in segments {
                    let bitmap =
                        vec![random.draw_item(&[0, 0x01, 0x55, 0xff]); random.draw_item(&[0, 3, 20_000])];
                    self.send_message(ClientMessage::LivePages { round, segment, bitmap }, &[]);
                }
            }
            ServiceMessage::Relocate { source, .. } => {
                self.relocation_count += 1;
                self.release_segment(source, random);
            }
            ServiceMessage::EndRelocation { round } => {
                self.send_message(ClientMessage::RelocationFinished { round }, &[])
            }
            _ => {}
        }
        Ok(())
    }

    fn release_segment(&mut self, id: SegmentId, random: &mut Random) {
        self.send_message(ClientMessage::Release { segments: vec![id] }, &[]);
        if !random.draw_chance(8) {
            drop((self.segments.remove(&id), self.bases.remove(&id)));
        }
    }

    fn send_random_message(&mut self, random: &mut Random) {
        let (segment, round) = (self.draw_segment(random), RoundId(self.round + random.draw_below(2) as u64));
        let message = match random.draw_below(24) {
            0..8 if std::mem::replace(&mut self.is_publishing, true) && !random.draw_chance(50) => return,
            0..8 => ClientMessage::RequestCredit { page_count: random.draw_size() },
            8..12 => return self.send_report(0, random.draw_chance(4), random),
            12 => return self.release_segment(segment, random),
            14 => ClientMessage::AdmitUnpooled {
                needs: random.draw_needs(),
                request: coldpool_protocol::UnpooledRequest {
                    bytes: random.draw_size(),
                    is_temporary: random.draw_chance(2),
                },
            },
            13 => ClientMessage::Admit { needs: random.draw_needs() },
            15 => ClientMessage::SuspectSegment { segment },
            16 => ClientMessage::LivePages { round, segment, bitmap: vec![0xff; 9] },
            17 => ClientMessage::RelocationFinished { round },
            18 => ClientMessage::ReturnCredit,
            19 => ClientMessage::RequestSpillFile,
            21 => ClientMessage::SpillReport(SpillReport {
                record_bytes: random.draw_size(),
                used_bytes: random.draw_size(),
            }),
            20 => {
                return self.send_message(
                    ClientMessage::Bases,
                    &duplicate_files(self.bases.values().chain(self.segments.values())),
                );
            }
            _ => return,
        };
        self.send_message(message, &[]);
    }
}

fn draw_config(directory: &Path, random: &mut Random) -> String {
    let mut lines =
        vec![format!("budget = '{}M'\nsettle_after = '100ms'", random.draw_item(&[24, 96, 512, 512]))];
    lines.push(format!("bases = [{:?}]", directory.join(random.draw_item(&["base-1", "base-2"]))));
    lines
        .extend((!random.draw_chance(3)).then(|| format!("spill_dir = {directory:?}\nspill_free_floor = 0")));
    for (name, isolates_vms) in [(DOMAIN, false), (OTHER_DOMAIN, true)] {
        let name = if random.draw_chance(12) { format!("{name}-renamed") } else { name.to_owned() };
        lines.push(format!(
            "[[domain]]\nname = '{name}'\nisolate_vms = {}",
            isolates_vms != random.draw_chance(8)
        ));
        lines.extend(
            random
                .draw_chance(4)
                .then(|| random.draw_item(&["quota = '1B'", "quota = '50%'", "bases = []"]).to_owned()),
        );
    }
    lines.join("\n")
}

/// Changes the service's view of a segment's fingerprints, as an undetected memory error would. The service must be
/// paused, because it could reuse an address.
fn damage_fingerprints(pid: u32, random: &mut Random) -> Result<()> {
    let is_segment = |path: &MMapPath| matches!(path, MMapPath::Path(path) if path.to_string_lossy().contains("coldpool-segment"));
    let maps = Process::new(pid.cast_signed())?.maps()?.into_iter().filter(|map| is_segment(&map.pathname));
    let memory = File::options().write(true).open(format!("/proc/{pid}/mem"))?;
    for (start, end) in maps.map(|map| map.address).collect::<Vec<_>>().into_iter().take(2) {
        let offset = random.draw_below(usize::try_from(end - start)? - 256) as u64;
        memory.write_all_at(&[random.draw_item(&[0, 0x5a]); 256], start + offset)?;
    }
    Ok(())
}

fn set_soft_limit(service: &ServiceProcess, resource: Resource, limit: Option<u64>) -> Result<()> {
    let (pid, maximum) =
        (Pid::from_raw(service.get_pid().unwrap().cast_signed()), getrlimit(resource).maximum);
    Ok(prlimit(pid, resource, Rlimit { current: limit.or(maximum), maximum }).map(drop)?)
}

fn assert_service_runs(service: &mut ServiceProcess) -> Result<()> {
    [Resource::Nofile, Resource::Fsize]
        .into_iter()
        .for_each(|resource| drop(set_soft_limit(service, resource, None)));
    service.wait_for_status(TIMEOUT, |_| true).map(drop)
}

fn disturb_service(service: &mut ServiceProcess, directory: &Path, random: &mut Random) -> Result<()> {
    assert_service_runs(service)?;
    match random.draw_below(12) {
        0 => set_soft_limit(service, Resource::Nofile, Some(8 + random.draw_below(60) as u64))?,
        1 => set_soft_limit(service, Resource::Fsize, Some(random.draw_item(&[0, 20_000])))?,
        2 | 3 => {
            service.reload_config(&draw_config(directory, random))?;
            set_soft_limit(
                service,
                Resource::Nofile,
                random.draw_chance(3).then(|| random.draw_below(60) as u64),
            )?;
        }
        4 => {
            service.kill();
            if random.draw_chance(3) {
                fs::remove_dir_all(service.get_runtime_directory().join("ledger"))?;
            }
            service.restart()?;
        }
        5 => {
            let pid = service.get_process().get_pid();
            service.get_process().pause_and_wait()?;
            damage_fingerprints(pid, random)?;
            service.resume()?;
        }
        _ => drop(service.send_request(&OperatorRequest::Compact)),
    }
    Ok(())
}

/// Isolated, because the service bounds claims by the size of this process.
#[test]
fn random_messages_and_faults_do_not_end_the_service() {
    run_isolated(|| {
        let read_setting = |name, default| env::var(name).map_or(Ok(default), |text| text.parse::<u64>());
        let mut random = Random(read_setting("COLDPOOL_TEST_SEED", 0)? << 32);
        let (directory, _address_space) =
            (tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?, map_address_space()?);
        let mut pages = vec![0; DISTINCT_PAGE_COUNT * PAGE_SIZE];
        for (index, page) in pages.as_chunks_mut().0.iter_mut().enumerate() {
            SyntheticContent { image_seed: 1, ..SyntheticContent::new(0) }.generate_page(
                index,
                PageClass::Shared,
                0,
                page,
            );
        }
        for (name, range) in [("base-1", 0..200), ("base-2", 100..300)] {
            build_base(&create_launcher(), 1, range, &directory.path().join(name))?;
        }
        let spec = ServiceSpec::from_config(&format!(
            "budget = '512M'\ndomain = [{{name = '{DOMAIN}', isolate_vms = false}}, {{name = '{OTHER_DOMAIN}', isolate_vms = true}}]"
        ));
        let mut service = ServiceProcess::start(&create_launcher(), spec)?;
        let mut clients: [RandomClient; CLIENT_COUNT] = Default::default();
        for step in 1..=read_setting("COLDPOOL_TEST_STEP_COUNT", 6000)? {
            let index = random.draw_below(CLIENT_COUNT);
            let client = &mut clients[index];
            client.answer_messages(&pages, &mut random)?;
            if random.draw_chance(150) {
                let RandomClient { delivery_count, relocation_count, .. } = *client;
                *client = RandomClient { delivery_count, relocation_count, ..RandomClient::default() };
            } else if client.socket.is_none() || random.draw_chance(100) {
                client
                    .connect_socket(&service.get_socket_path([DOMAIN, OTHER_DOMAIN][index % 2]), &mut random);
            } else {
                client.send_random_message(&mut random);
            }
            if step % 200 == 0 {
                disturb_service(&mut service, directory.path(), &mut random)?;
                report_progress();
            }
            thread::sleep(Duration::from_micros(500));
        }
        let delivery_count = clients.iter().map(|client| client.delivery_count).sum::<usize>();
        let relocation_count: usize = clients.iter().map(|client| client.relocation_count).sum();
        eprintln!("deliveries {delivery_count} relocations {relocation_count}");
        ensure!(delivery_count > 0, "no request reached the encoder");
        assert_service_runs(&mut service)
    });
}
