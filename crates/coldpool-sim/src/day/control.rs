//! The references of a scenario: its run on plain memory, and the oracle on the same pages and accesses.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use coldpool_segment::{PAGE_SIZE, Page};
use coldpool_workload::{GuestModel, Oracle, OracleSample};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::Scenario;
use super::recording::{Recording, record_day};

#[derive(Serialize, Deserialize)]
pub struct Control {
    pub scenario: Scenario,
    pub plain: Recording,
    /// By VM, and then by sample. The refaults are those of the sample's last tick.
    pub oracle_samples: Vec<Vec<OracleSample>>,
}

impl Control {
    /// Returns `None` if there is no file.
    pub fn load(scenario: &Scenario, path: Option<&Path>) -> Result<Option<Self>> {
        let Some(path) = path.filter(|path| path.exists()) else { return Ok(None) };
        let control: Self = serde_json::from_slice(&fs::read(path)?)
            .with_context(|| format!("{} is not a control of this benchmark", path.display()))?;
        ensure!(
            control.scenario == *scenario,
            "{} is the control of another scenario: {:?}",
            path.display(),
            control.scenario
        );
        Ok(Some(control))
    }

    pub fn load_or_record(scenario: &Scenario, path: Option<&Path>) -> Result<Self> {
        if let Some(control) = Self::load(scenario, path)? {
            return Ok(control);
        }
        eprintln!("computing the oracle");
        let guests = scenario.layout.generate_guests();
        let oracle_samples = guests
            .par_iter()
            .enumerate()
            .map(|(index, guest)| run_oracle(scenario, index, guest))
            .collect::<Result<_>>()?;
        eprintln!("replaying the day on plain memory");
        let control = Self { scenario: scenario.clone(), plain: record_day(scenario, None)?, oracle_samples };
        if let Some(path) = path {
            fs::write(path, serde_json::to_vec(&control)?)
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        Ok(control)
    }
}

fn run_oracle(scenario: &Scenario, index: usize, guest: &GuestModel) -> Result<Vec<OracleSample>> {
    let reader = scenario.create_vm_spec(index, guest).source.open()?;
    let mut oracle =
        Oracle::new(compute_page_savings(guest.page_count, |index, page| reader.read_page(index, page))?);
    let samples = scenario.schedule.create_trace(guest).map(|tick| oracle.record_tick(tick.iterate_pages()));
    let stride = scenario.ticks_per_sample as usize;
    Ok(samples.skip(stride - 1).step_by(stride).collect())
}

/// Returns what zstd at its default level saves on each page alone. Storing the result has no overhead.
pub fn compute_page_savings(
    page_count: u32,
    read_page: impl Fn(u32, &mut Page) -> Result<()> + Sync,
) -> Result<Vec<u16>> {
    let create_compressor = || zstd::bulk::Compressor::new(0).expect("the default level is valid");
    let savings = (0..page_count).into_par_iter().map_init(create_compressor, |compressor, page_index| {
        let mut page = [0; PAGE_SIZE];
        read_page(page_index, &mut page)?;
        Ok(u16::try_from(PAGE_SIZE.saturating_sub(compressor.compress(&page)?.len()))?)
    });
    savings.collect()
}

#[cfg(test)]
mod tests {
    use coldpool_sim::{PageClass, SyntheticContent};

    use super::*;
    use crate::guest_host::PageSource;

    #[test]
    fn a_random_page_saves_nothing_and_a_constant_one_almost_all() {
        let (file, mut random_page) = (tempfile::NamedTempFile::new().unwrap(), [0; PAGE_SIZE]);
        SyntheticContent::new(1).generate_page(0, PageClass::Random, 0, &mut random_page);
        fs::write(&file, [random_page, [7; PAGE_SIZE]].concat()).unwrap();
        let reader = PageSource { path: Some(file.path().into()), seed: 0 }.open().unwrap();
        let savings = compute_page_savings(2, |index, page| reader.read_page(index, page)).unwrap();
        assert!(matches!(savings[..], [0, 4_064..4_096]), "{savings:?}");
    }
}
