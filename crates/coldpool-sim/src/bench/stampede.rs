//! Fault latency of 1,000 VMs at 200,000 faults/s.

use anyhow::Result;

use super::Environment;
use super::corpus::extend_with_slices;
use super::fault_load::{FaultLoad, Handler, describe_runs};
use super::latency::ZIPF_EXPONENT;
use super::report::{Section, record};

const VM_COUNT: usize = 1000;
const FAULTS_PER_SECOND: f64 = 200_000.0;
const SLICE_BYTES: usize = 24 << 20;

pub fn measure(environment: &Environment) -> Result<Section> {
    let divisor: usize = std::env::var("COLDPOOL_DIVISOR").map_or(Ok(1), |text| text.parse())?;
    let specs = extend_with_slices(&environment.dump_specs, VM_COUNT / divisor, SLICE_BYTES)?;
    let mut load = FaultLoad::prepare(environment, specs, &[], FAULTS_PER_SECOND / divisor as f64)?;
    if super::fault_load::run_variants(|handler| {
        let uniform = load.run(handler, 0.0, |_| Ok(()))?.summarize();
        let zipf = load.run(handler, ZIPF_EXPONENT, |_| Ok(()))?.summarize();
        load.testbed.fleet.map_concurrently(32, |_, vm| vm.evict_all(super::OPERATION_TIMEOUT))?;
        Ok(format!("{uniform} | {zipf}"))
    })? {
        anyhow::bail!("the variants have run");
    }
    let mut records = Vec::new();
    for (distribution, zipf_exponent) in [("uniform", 0.0), ("Zipf", ZIPF_EXPONENT)] {
        let mut run_load = |handler| load.run(handler, zipf_exponent, |_| Ok(()));
        let columns = describe_runs(&run_load(Handler::Floor)?, &run_load(Handler::Coldpool)?);
        records.push([record! { "Load over VMs" => distribution }, columns].concat());
    }
    load.finish()?;
    Ok(records.into())
}
