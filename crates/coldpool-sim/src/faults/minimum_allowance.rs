//! One VM under a quota that leaves it little more than its minimum allowance. Memory that it cannot spill, an
//! unanswered request or pinned pages, must not stop it while the service is down.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use coldpool_protocol::footprint::Footprint;
use serde::Serialize;
use serde::de::IgnoredAny;

use super::host::{Environment, HANG_TIMEOUT, Host, create_vm_spec, describe_threads};
use super::monitor::MemoryReport;
use crate::host_memory::list_named_memfds;
use crate::{Command, PAGE_SIZE, PageClass, VmHandle, wait_until};

/// The size of a credit grows with the budget.
const BUDGET_BYTES: usize = 16 << 30;
/// Allowance above the minimum, which a request can take.
const SPARE_BYTES: usize = 1 << 20;
const STEP_PAGES: usize = (4 << 20) / PAGE_SIZE;
const STORED_STEP_PAGES: usize = 128;
const REQUEST_COUNT: usize = 32;
const REQUEST_PAGES: usize = (1 << 20) / PAGE_SIZE;
/// For this long after it has grown, a VM keeps memory for faults and sends smaller requests.
const GROWTH_DURATION: Duration = Duration::from_millis(1100);
const EVICTION_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Debug, Serialize)]
pub struct MinimumAllowanceReport {
    pub quota_bytes: usize,
    pub unanswered_request_bytes: u64,
    pub memory: MemoryReport,
}

pub fn run_minimum_allowance(
    environment: &Environment,
    vm_size_bytes: usize,
) -> Result<MinimumAllowanceReport> {
    let minimum_bytes =
        Footprint::new(vm_size_bytes, environment.isolates_vms).get_needs(usize::MAX / 2).minimum_bytes;
    let quota_bytes = minimum_bytes + SPARE_BYTES;
    let mut host = Host::start(environment, BUDGET_BYTES, true)?;
    let domain = format!("[[domain]]\nname = 'default'\nisolate_vms = {}\n", environment.isolates_vms);
    host.service.spec.config_text =
        Some(host.format_config(host.service.spec.budget_bytes, &domain, quota_bytes));
    host.restart_service()?;
    host.wait_for_recovery()?;
    let mut vm = host.spawn_vm(create_vm_spec(0, vm_size_bytes), 0)?;
    host.monitor.apply_quota(vm.get_pid(), quota_bytes);
    vm.attach(host.service.get_socket_path("default"))?;

    let unanswered_request_bytes = pause_with_request(&mut host, &mut vm, environment.isolates_vms)?;
    run_steps(&mut vm, |pages| Command::Rewrite { pages, class: PageClass::Random })
        .context("P2 is violated beside an unanswered request")?;
    host.kill_service();
    let (directory, pages) = (environment.disk_directory.clone(), 0..REQUEST_COUNT * REQUEST_PAGES);
    run_command(&mut vm, &Command::RunDirectIo { directory, pages, request_count: REQUEST_COUNT })
        .context("P2 is violated during direct I/O")?;
    run_steps(&mut vm, |pages| Command::Verify { pages })?;
    host.monitor.measure_bytes();
    Ok(MinimumAllowanceReport { quota_bytes, unanswered_request_bytes, memory: host.monitor.get_report()? })
}

/// Pauses the service between a credit and its answer, and returns the size of the request.
fn pause_with_request(host: &mut Host, vm: &mut VmHandle, isolates_vms: bool) -> Result<u64> {
    let (pid, mut request) = (vm.get_pid(), None);
    let find_request = || anyhow::Ok(list_named_memfds(pid, "coldpool-request")?.pop());
    let mut stored_count = 0;
    wait_until(HANG_TIMEOUT, "an unanswered request", || {
        host.service.resume()?;
        // An isolated VM sends requests only once its segments need the dense codec.
        if isolates_vms {
            let pages = STEP_PAGES + stored_count..STEP_PAGES + stored_count + STORED_STEP_PAGES;
            stored_count += STORED_STEP_PAGES;
            run_command(vm, &Command::Rewrite { pages: pages.clone(), class: PageClass::Private })?;
            run_command(vm, &Command::Evict { pages, timeout: EVICTION_TIMEOUT })?;
        }
        // The request has the size of the credit, however few pages are resident. This order starts no readahead.
        for index in (0..128).rev() {
            run_command(vm, &Command::Rewrite { pages: index..index + 1, class: PageClass::Private })?;
        }
        thread::sleep(GROWTH_DURATION);
        vm.send_command(&Command::Evict { pages: vm.get_all_pages(), timeout: EVICTION_TIMEOUT })?;
        let deadline = Instant::now() + EVICTION_TIMEOUT;
        while find_request()?.is_none() && Instant::now() < deadline {}
        host.service.pause()?;
        let evicted_count: usize = vm.receive_reply(HANG_TIMEOUT)?;
        request = find_request()?.filter(|_| evicted_count == 0);
        Ok(request.is_some())
    })?;
    Ok(request.and_then(|request| request.path.metadata().ok()).map_or(0, |metadata| metadata.len()))
}

/// Runs a command on all pages, with a timeout for each step.
fn run_steps(vm: &mut VmHandle, create_command: fn(std::ops::Range<usize>) -> Command) -> Result<()> {
    let page_count = vm.get_page_count();
    (0..page_count)
        .step_by(STEP_PAGES)
        .try_for_each(|start| run_command(vm, &create_command(start..page_count.min(start + STEP_PAGES))))
}

fn run_command(vm: &mut VmHandle, command: &Command) -> Result<()> {
    vm.send_command(command)?;
    let result = vm.receive_reply::<IgnoredAny>(HANG_TIMEOUT).map(drop);
    result.with_context(|| format!("{command:?}\n{}{}", vm.read_log(), describe_threads(vm.get_pid())))
}
