//! Net host memory for the evicted corpus, after the first pass and once recompressed.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use coldpool_sim::plot::Chart;
use coldpool_sim::{Testbed, measure_memory};
use procfs::{Current, Meminfo};

use super::report::{Section, record};
use super::{Environment, GIB, MIB, OPERATION_TIMEOUT, convert_to_bytes};

#[derive(Clone, Copy, PartialEq)]
pub enum Stage {
    FirstPass,
    Recompressed,
}

#[derive(Clone, Copy, Default)]
pub struct StageTimes {
    pub wall_time: Duration,
    /// Of the service and the VM processes.
    pub cpu_time: Duration,
}

impl Stage {
    pub const ALL: [Self; 2] = [Self::FirstPass, Self::Recompressed];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::FirstPass => "first pass",
            Self::Recompressed => "settled",
        }
    }

    /// Brings the pool to this stage from the one before it.
    pub fn enter_stage(self, testbed: &mut Testbed) -> Result<StageTimes> {
        let (start_cpu_time, start) = (testbed.get_cpu_time()?, Instant::now());
        match self {
            Self::FirstPass => {
                testbed.fleet.evict_all(OPERATION_TIMEOUT)?;
                ensure!(start.elapsed() < OPERATION_TIMEOUT, "eviction timed out");
            }
            Self::Recompressed => drop(testbed.service.compact(OPERATION_TIMEOUT)?),
        }
        Ok(StageTimes { wall_time: start.elapsed(), cpu_time: testbed.get_cpu_time()? - start_cpu_time })
    }
}

/// Sums the lines of `/proc/meminfo` that the pool adds to. Other programs' changes are included.
fn read_machine_memory_bytes() -> Result<f64> {
    let memory = Meminfo::current()?;
    let sizes =
        [memory.anon_pages, memory.shmem, memory.page_tables, memory.kernel_stack, memory.s_unreclaim];
    Ok(sizes.iter().flatten().sum::<u64>() as f64)
}

pub fn measure(environment: &Environment) -> Result<Section> {
    let (mut ratio_records, mut memory_records, mut bars) = (Vec::new(), Vec::new(), Vec::new());
    for &sharing in environment.list_sharing_setups() {
        let mut testbed = environment.start_corpus_testbed(sharing)?;
        let base_bytes = environment.get_base_bytes(sharing)? as f64;
        let uncharged_bytes = environment.get_uncharged_base_bytes(sharing)? as f64;
        let machine_baseline_bytes =
            read_machine_memory_bytes()? - testbed.measure_memory()?.get_total_bytes() as f64;
        let fill_report = testbed.fleet.fill_all()?;
        let non_zero_bytes = convert_to_bytes(fill_report.non_zero_page_count);
        testbed.attach_all()?;
        for stage in Stage::ALL {
            let times = stage.enter_stage(&mut testbed)?;
            let usage = testbed.measure_memory_when_stable()?;
            let machine_bytes = read_machine_memory_bytes()? - machine_baseline_bytes;
            let service_bytes = measure_memory(testbed.service.get_pid().as_slice())?.anonymous_bytes;
            let host_bytes = usage.get_total_bytes() as f64;
            let ratio = non_zero_bytes / (host_bytes - uncharged_bytes);
            bars.push((format!("{}, {}", sharing.get_name(), stage.get_name()), ratio));
            ratio_records.push(record! {
                "Sharing" => sharing.get_name(),
                "Stage" => stage.get_name(),
                "Non-zero pages, MiB" => non_zero_bytes / MIB,
                "Host memory, MiB" => host_bytes / MIB,
                "Net ratio" => ratio,
                "With whole bases" => non_zero_bytes / host_bytes,
                "The same by /proc/meminfo" => non_zero_bytes / machine_bytes,
                "Wall time, s" => times.wall_time.as_secs_f64(),
                "CPU time, s per GiB" => times.cpu_time.as_secs_f64() / (non_zero_bytes / GIB),
            });
            memory_records.push(record! {
                "Sharing" => sharing.get_name(),
                "Stage" => stage.get_name(),
                "Segments, MiB" => (usage.memfd_bytes as f64 - base_bytes) / MIB,
                "Bases, MiB" => base_bytes / MIB,
                "Service, MiB" => service_bytes as f64 / MIB,
                "Clients, MiB" => (usage.anonymous_bytes as f64 - service_bytes as f64) / MIB,
                "Page tables, MiB" => usage.page_table_bytes as f64 / MIB,
                "Kernel objects, MiB" => usage.kernel_estimate_bytes as f64 / MIB,
                "Service and clients, B per page" => usage.anonymous_bytes as f64 / fill_report.written_page_count as f64,
            });
        }
        testbed.service.kill();
        testbed.fleet.verify_all()?;
    }
    let chart = Chart::Bars {
        title: "Net ratio".into(),
        value_label: "non-zero guest bytes per byte of host memory".into(),
        bars,
    };
    Ok(Section { tables: vec![ratio_records, memory_records], charts: vec![chart] })
}
