//! Idle guests free host memory, and notice nothing when the service is killed, upgraded and rolled back.

use std::fs::{self, File};
use std::io::Read;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{env, thread};

use anyhow::{Context, Result, ensure};
use coldpool_operator::{HostStatus, OperatorRequest, VmStatus};
use coldpool_protocol::EvictionMode;
use coldpool_segment::PAGE_SIZE;
use coldpool_sim::{MemoryUsage, ServiceSpec, measure_memory};

use crate::pool::{MIB, PROGRAM_PATH, Pool, TIMEOUT};
use crate::qemu::{Guest, GuestSpec, SMALL_GUEST_QUERY, measure_resident_bytes};
use crate::segments::count_pages;

const IDLE_TIMEOUT: Duration = Duration::from_secs(900);
/// Size of the random data that all guests load around each restart, and that must be stored once.
const PROBE_MEBIBYTES: usize = 32;
const PROBE_PAGE_COUNT: usize = PROBE_MEBIBYTES * MIB / PAGE_SIZE;

struct Rollout {
    pool: Pool,
    guests: Vec<Guest>,
    /// For each guest, commands whose output must never change.
    queries: Vec<Vec<&'static str>>,
    /// The content of each guest's probe device: one probe for each restart.
    probes: Vec<u8>,
    start: Instant,
}

impl Rollout {
    /// Boots the guests with eviction off, so that their memory can be measured before it.
    fn boot(
        program: &Path,
        idle_threshold: &'static str,
        specs: Vec<(GuestSpec, Vec<&'static str>)>,
    ) -> Result<Self> {
        let mut service_spec = ServiceSpec::new(specs.len() * 2048 * MIB, &["test"]);
        service_spec.extra_arguments.push("--mode=off".into());
        let mut pool = Pool::start_with(program, service_spec)?;
        pool.service.spec.extra_arguments.clear();
        pool.idle_threshold = idle_threshold;
        let probe_path = pool.scratch_directory.path().join("probe.raw");
        let mut probes = vec![0; 2 * PROBE_MEBIBYTES * MIB];
        File::open("/dev/urandom")?.read_exact(&mut probes)?;
        fs::write(&probe_path, &probes)?;

        let mut rollout =
            Self { pool, guests: Vec::new(), queries: Vec::new(), probes, start: Instant::now() };
        for (mut spec, queries) in specs {
            spec.qemu_options +=
                &format!(" -drive file={},format=raw,if=virtio,readonly=on", probe_path.display());
            rollout.guests.push(Guest::spawn(&rollout.pool, &spec)?);
            rollout.queries.push(queries);
        }
        rollout.guests.iter().try_for_each(Guest::wait_for_workload)?;
        Ok(rollout)
    }

    fn run_queries(&mut self) -> Result<Vec<Vec<String>>> {
        thread::scope(|scope| {
            let spawn_queries = |(guest, queries): (_, _)| {
                let (guest, queries): (&mut Guest, &Vec<&str>) = (guest, queries);
                scope.spawn(move || queries.iter().map(|query| guest.run_command(query)).collect())
            };
            let threads: Vec<_> = self.guests.iter_mut().zip(&self.queries).map(spawn_queries).collect();
            threads.into_iter().map(|thread| thread.join().unwrap()).collect()
        })
    }

    /// Measures the whole QEMU processes, the service and the segments.
    fn measure_memory(&self) -> Result<MemoryUsage> {
        let pids: Vec<_> =
            self.guests.iter().map(|guest| guest.pid).chain(self.pool.service.get_pid()).collect();
        measure_memory(&pids)
    }

    fn print_memory(&self, stage: &str) -> Result<MemoryUsage> {
        let usage = self.measure_memory()?;
        let (seconds, total, segments) =
            (self.start.elapsed().as_secs(), usage.get_total_bytes(), usage.memfd_bytes);
        println!("{seconds:5} s {:6} MiB, of which memfds {:5} MiB: {stage}", total / MIB, segments / MIB);
        Ok(usage)
    }

    /// Waits until idle detection alone has brought host memory to `limit_bytes` and it has stopped falling.
    fn wait_for_idle_eviction(&self, limit_bytes: usize, interval: Duration) -> Result<()> {
        let start = Instant::now();
        let mut previous_bytes = self.measure_memory()?.get_total_bytes();
        loop {
            thread::sleep(interval);
            let total_bytes = self.measure_memory()?.get_total_bytes();
            if total_bytes <= limit_bytes && total_bytes >= previous_bytes - previous_bytes / 50 {
                return self.print_memory("idle").map(drop);
            }
            ensure!(
                start.elapsed() < IDLE_TIMEOUT,
                "host memory is {total_bytes} bytes, above {limit_bytes}"
            );
            previous_bytes = total_bytes;
        }
    }

    /// Evicts every page, checks that the first `holder_count` guests hold a probe, and counts its stored pages.
    fn count_probe_copies(&mut self, probe_index: usize, holder_count: usize, stage: &str) -> Result<usize> {
        for guest in &self.guests {
            self.pool.evict_vm(&guest.name, PROBE_MEBIBYTES * MIB)?;
        }
        self.pool.service.compact(IDLE_TIMEOUT)?;
        self.print_memory(stage)?;
        let pages = &self.probes.as_chunks().0[probe_index * PROBE_PAGE_COUNT..][..PROBE_PAGE_COUNT];
        let pids: Vec<_> = self.guests[..holder_count].iter().map(|guest| guest.pid).collect();
        let counts = count_pages(&mut self.pool, &pids, pages)?;
        println!("the probe has {PROBE_PAGE_COUNT} pages, and segments store {}", counts.stored);
        assert_eq!(counts.held, vec![PROBE_PAGE_COUNT; holder_count], "{stage}");
        Ok(counts.stored)
    }

    fn check_rollout(
        &mut self,
        probe_device: &str,
        programs: [PathBuf; 2],
        interval: Duration,
    ) -> Result<()> {
        let expected_answers = self.run_queries()?;
        println!("answers: {expected_answers:#?}");
        let limit_bytes = self.print_memory("booted, eviction off")?.get_total_bytes() / 2;
        self.pool.service.send_request(&OperatorRequest::SetEvictionMode(Some(EvictionMode::On)))?;
        self.wait_for_idle_eviction(limit_bytes, interval)?;

        for (index, program) in programs.into_iter().enumerate() {
            let load_probe = format!(
                "dd if={probe_device} of=/dev/shm/probe-{index} bs={PROBE_MEBIBYTES}M count=1 skip={index} \
                 iflag=direct 2>/dev/null && md5sum </dev/shm/probe-{index}"
            );
            let expected_checksum = self.guests[0].run_command(&load_probe)?;
            self.count_probe_copies(index, 1, "one guest loaded the probe, all evicted")?;

            self.pool.service.kill();
            assert_eq!(self.run_queries()?, expected_answers);
            self.print_memory("service killed, answers unchanged")?;

            println!("starting {}", program.display());
            self.pool.service.launcher.program = program;
            self.pool.service.restart()?;
            let guest_count = self.guests.len();
            let is_recovered =
                |status: &HostStatus| status.usage.client_count == guest_count && !status.is_recovering;
            self.pool.service.wait_for_status(TIMEOUT, is_recovered)?;
            for guest in &mut self.guests[1..] {
                assert_eq!(guest.run_command(&load_probe)?, expected_checksum);
            }
            self.wait_for_idle_eviction(limit_bytes + (index + 1) * PROBE_MEBIBYTES * MIB, interval)?;
            let count = self.count_probe_copies(
                index,
                guest_count,
                "the other guests loaded the probe, all evicted",
            )?;
            // A service that did not find the old segments stores a whole copy. A publication that overlaps a
            // compaction round can leave a few pages twice.
            assert!(count < PROBE_PAGE_COUNT * 3 / 2, "the probe was stored again");
            for guest in &mut self.guests {
                assert_eq!(guest.run_command(&format!("md5sum </dev/shm/probe-{index}"))?, expected_checksum);
            }
        }
        assert_eq!(self.run_queries()?, expected_answers);
        let statistics = self.pool.service.get_status()?.usage.statistics;
        assert_eq!((statistics.poisoned_page_count, statistics.rejected_delivery_count), (0, 0));
        self.print_memory("answers unchanged").map(drop)
    }
}

/// The older and the newer build that `tools/check-guests` names, or else this build twice.
fn get_programs() -> [PathBuf; 2] {
    ["COLDPOOL_OLDER_PROGRAM", "COLDPOOL_NEWER_PROGRAM"]
        .map(|name| env::var_os(name).map_or(PROGRAM_PATH.into(), PathBuf::from))
}

#[test]
fn three_small_guests_survive_two_replacements_of_the_service() -> Result<()> {
    let [older_program, newer_program] = get_programs();
    let specs = (1..=3)
        .map(|seed| (GuestSpec::new_small(&format!("guest-{seed}"), seed, ""), vec![SMALL_GUEST_QUERY]));
    let mut rollout = Rollout::boot(&older_program, "1s", specs.collect())?;
    rollout.check_rollout("/dev/vda", [newer_program, older_program], Duration::from_secs(2))
}

/// The guests hold more incompressible data than the budget. The last one starts after the upgrade, with the newer client.
#[test]
#[ignore = "needs two builds; run tools/check-guests"]
fn three_small_guests_on_a_full_host_survive_an_upgrade_and_a_rollback() -> Result<()> {
    const BUDGET_BYTES: usize = 384 * MIB;
    const QUERY: &str = "md5sum </dev/shm/data";
    let [older_program, newer_program] = get_programs();
    let spill_directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
    let spec = ServiceSpec::new(BUDGET_BYTES, &["test"]);
    let mut pool = Pool::start_with(
        &older_program,
        ServiceSpec { spill_directory: Some(spill_directory.path().into()), ..spec },
    )?;
    let start_guest = |pool: &Pool, seed| {
        let mut guest = Guest::boot(pool, &GuestSpec::new_small(&format!("guest-{seed}"), seed, ""))?;
        let answer =
            guest.run_command(&format!("head -c {} /dev/urandom >/dev/shm/data && {QUERY}", 128 * MIB))?;
        anyhow::Ok((guest, answer))
    };
    let mut guests = vec![start_guest(&pool, 1)?, start_guest(&pool, 2)?];
    let check_guests = |guests: &mut Vec<(Guest, String)>| {
        for (guest, expected_answer) in guests.iter_mut() {
            ensure!(guest.run_command(QUERY)? == *expected_answer, "the data of {} has changed", guest.name);
        }
        let resident_bytes =
            guests.iter().map(|(guest, _)| measure_resident_bytes(guest.pid)).sum::<Result<usize>>()?;
        ensure!(resident_bytes <= BUDGET_BYTES, "{resident_bytes} bytes of guest RAM are resident");
        Ok(())
    };
    for program in [&newer_program, &older_program, &newer_program] {
        pool.service.kill();
        check_guests(&mut guests)?;
        pool.service.launcher.program = program.clone();
        pool.service.restart()?;
        pool.service.wait_for_recovery(guests.len(), TIMEOUT)?;
        if guests.len() < 3 {
            pool.launcher.program = newer_program.clone();
            guests.push(start_guest(&pool, 3)?);
        }
        check_guests(&mut guests)?;
        let status = pool.service.get_status()?;
        println!("{}: {} MiB spilled", program.display(), status.usage.statistics.spilled_bytes / MIB);
        assert!(status.usage.statistics.spilled_bytes > 0, "the host is not full");
        let is_charged =
            |vm: &VmStatus| vm.usage.allowance_bytes >= vm.usage.statistics.resident_bytes.max(1);
        assert!(status.domains[0].vms.iter().all(|vm| vm.is_connected && is_charged(vm)), "{status:?}");
    }
    Ok(())
}

#[test]
#[ignore = "needs the corpus image and two builds; run tools/check-guests"]
fn six_debian_guests_survive_an_upgrade_and_a_rollback() -> Result<()> {
    const FILES: &str =
        "set -o pipefail; find /usr/bin /var/lib/dpkg /var/www /var/tmp -type f | sort | xargs cat | md5sum";
    const REDIS: &str =
        "set -o pipefail; seq -f user:%.0f 0 119999 | xargs redis-cli mget | grep token | cksum";
    const POSTGRESQL: &str = "runuser -u postgres -- psql -Atc \
                              'select count(*), sum(amount), sum(hashtext(token || body)) from orders'";
    let image_directory =
        PathBuf::from(env::var_os("COLDPOOL_GUEST_IMAGE").context("COLDPOOL_GUEST_IMAGE is not set")?);
    let [older_program, newer_program] = get_programs();
    let roles = [("web", vec![FILES, REDIS]), ("database", vec![FILES, POSTGRESQL]), ("java", vec![FILES])];
    let specs = roles.into_iter().cycle().zip(1..=6).map(|((role, queries), seed)| {
        let spec = GuestSpec {
            name: format!("{role}-{seed}"),
            kernel_arguments: format!("root=/dev/vda rw systemd.debug_shell=ttyS1 role={role} seed={seed}"),
            qemu_options: format!(
                "-m 1G -drive file={}/rootfs.ext4,format=raw,if=virtio,snapshot=on",
                image_directory.display()
            ),
            image_directory: image_directory.clone(),
        };
        (spec, queries)
    });
    let mut rollout = Rollout::boot(&older_program, "10s", specs.collect())?;
    rollout.check_rollout("/dev/vdb", [newer_program, older_program], Duration::from_secs(15))
}
