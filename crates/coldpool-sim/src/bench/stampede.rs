//! Fault latency of 1,000 VMs at 200,000 faults/s.

use anyhow::Result;

use super::Environment;
use super::corpus::extend_with_slices;
use super::fault_load::{FaultLoad, Handler};
use super::latency::ZIPF_EXPONENT;
use super::report::{Section, record};

const VM_COUNT: usize = 1000;
const FAULTS_PER_SECOND: f64 = 200_000.0;
const SLICE_BYTES: usize = 24 << 20;

pub fn measure(environment: &Environment) -> Result<Section> {
    let specs = extend_with_slices(&environment.dump_specs, super::env_list("N", &[VM_COUNT])[0], super::env_list("MB", &[24])[0] << 20)?;
    let mut load = FaultLoad::prepare(environment, specs, &[], super::env_list("F", &[200000])[0] as f64)?;
    let mut records = Vec::new();
    for (distribution, zipf_exponent) in [("uniform", 0.0), ("Zipf", ZIPF_EXPONENT)] {
        for (handler, knob) in [(Handler::Floor, 0)].into_iter().chain(super::env_list("K", &[0]).into_iter().map(|k| (Handler::Coldpool, k))) {
 if zipf_exponent > 0.0 && std::env::var("NOZIPF").is_ok() { continue; } super::set_knob(knob);
            let (record, _) = load.run(handler, zipf_exponent, |_| Ok(super::hook(format!("{distribution}-{}{knob}", handler.get_name()))))?;
            records.push([record! { "K" => knob, "Load over VMs" => distribution }, record].concat());
        }
    }
    load.finish()?;
    Ok(records.into())
}
