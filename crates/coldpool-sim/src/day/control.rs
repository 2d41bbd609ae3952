//! The references of a scenario: its run on plain memory, and the oracle on the same pages and accesses.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use coldpool_sim::page_savings::compute_page_savings;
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
