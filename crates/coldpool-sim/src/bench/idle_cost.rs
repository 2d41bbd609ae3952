//! The fixed memory cost of an attached VM, in its own process and in the service.

use anyhow::Result;
use coldpool_sim::{Command, ContentSource, MemoryUsage, PageClass, SyntheticContent, VmSpec};

use super::report::{Record, Section, record};
use super::{Environment, KIB, OPERATION_TIMEOUT};

const VM_COUNT: usize = 100;
const VM_BYTES: usize = 256 << 20;
/// Enough to use every buffer of the client once.
const EVICTED_PAGE_COUNT: usize = 4096;

pub fn measure(environment: &Environment) -> Result<Section> {
    let content = ContentSource::Synthetic(SyntheticContent::new(0));
    let specs = (0..VM_COUNT).map(|index| VmSpec::new(format!("idle-{index}"), VM_BYTES, content.clone()));
    let mut testbed = environment.start_testbed(specs.collect(), 1)?;
    let service_usage = testbed.measure_memory()?;
    testbed.attach_all()?;
    let mut records =
        vec![describe_cost("attached", &testbed.measure_memory_when_stable()?.subtract(&service_usage))];

    let pages = 0..EVICTED_PAGE_COUNT;
    let fleet = &mut testbed.fleet;
    fleet.execute_all::<()>(|_, _| Command::Rewrite { pages: pages.clone(), class: PageClass::Shared })?;
    fleet.evict_all(OPERATION_TIMEOUT)?;
    fleet.execute_all::<usize>(|_, _| Command::Verify { pages: pages.clone() })?;
    fleet.execute_all::<()>(|_, _| Command::Discard { pages: pages.clone() })?;
    let usage = testbed.measure_memory_when_stable()?.subtract(&service_usage);
    records.push(describe_cost("after evicting, restoring and discarding 16 MiB", &usage));
    Ok(records.into())
}

fn describe_cost(state: &str, usage: &MemoryUsage) -> Record {
    let divide = |bytes: usize| bytes as f64 / KIB / VM_COUNT as f64;
    record! {
        "State" => state,
        "Total, KiB" => divide(usage.get_total_bytes()),
        "Anonymous" => divide(usage.anonymous_bytes),
        "Page tables" => divide(usage.page_table_bytes),
        "Memfds and ledger" => divide(usage.memfd_bytes),
        "Kernel objects" => divide(usage.kernel_estimate_bytes),
    }
}
