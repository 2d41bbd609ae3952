//! The figures of the last day's peak, in `capacity`, `top` and the metrics.

use std::time::Duration;

use anyhow::Result;
use coldpool_sim::{AccessPattern, Command, ServiceProcess, Workload, WorkloadReport};

use crate::metrics::{ENDPOINT_OPTION, scrape_metrics};
use crate::support::{MIB, TIMEOUT, VM_BYTES, run_against, start_service, start_vm};
use crate::terminal::Terminal;

fn get_capacity(service: &ServiceProcess) -> serde_json::Value {
    run_against(service, &["capacity", "--json", "--vms", "--vm-size=64MiB"]).parse_json()
}

#[test]
fn peak_is_shown_after_the_guest_has_gone_idle_and_the_service_has_restarted() -> Result<()> {
    let mut service = start_service(&[ENDPOINT_OPTION, "--metrics-detailed"])?;
    let mut vm = start_vm(&service, "a", "guest-1")?;
    assert!(get_capacity(&service)["spare_vm_count"].is_null(), "a VM that has just started is no peak");

    vm.execute::<()>(&Command::StartWorkload(Workload::new(vm.get_all_pages(), AccessPattern::Uniform)))?;
    vm.execute::<()>(&Command::SetIdleThreshold(Some(Duration::from_millis(200))))?;
    service.wait_for_status(TIMEOUT, |status| status.load.peak_working_set_bytes > Some(VM_BYTES / 2))?;
    vm.execute::<WorkloadReport>(&Command::FinishWorkloads)?;
    service.wait_for_status(TIMEOUT, |status| status.working_set_bytes < VM_BYTES / 8)?;
    service.restart()?;
    service.wait_for_recovery(1, TIMEOUT)?;

    let capacity = get_capacity(&service);
    for load in [&capacity, &capacity["vms"][0]] {
        assert!(load["working_set_bytes"].as_u64() < Some(VM_BYTES as u64 / 8), "{capacity}");
        assert!(load["peak_working_set_bytes"].as_u64() > Some(VM_BYTES as u64 / 2), "{capacity}");
        assert!(load["peak_stall_share"].as_f64() > Some(0.0), "{capacity}");
    }
    // The budget is 1 GiB, and each VM has some overhead.
    let vm_count = capacity["spare_vm_count"].as_u64().unwrap();
    assert!((4..1024 / 64).contains(&vm_count), "{capacity}");
    assert!(capacity["spare_guest_bytes"].as_u64() >= Some(vm_count * 64 * MIB as u64), "{capacity}");
    let text = run_against(&service, &["capacity", "--vm-size=64MiB"]).assert_success();
    assert!(text.starts_with("admissible_bytes ") && text.contains("\nspare_vm_count "), "{text}");

    let samples = scrape_metrics(&service)?;
    let vm_series =
        format!(r#"coldpool_vm_peak_working_set_bytes{{domain="a",vm="guest-1",pid="{}"}}"#, vm.get_pid());
    for series in ["coldpool_host_peak_working_set_bytes", &vm_series] {
        assert_eq!(Some(samples[series]), capacity["peak_working_set_bytes"].as_f64());
    }
    assert!(samples["coldpool_host_spare_guest_bytes"] > 0.0);

    let terminal = Terminal::start(&service, "top --vm-size 64MiB", 24)?;
    terminal.wait_for_screen(|screen| screen.contains("more VMs of 64.0 MiB at the peak"))?;
    terminal.send_key("p");
    terminal.wait_for_screen(|screen| screen.contains("PEAK-WSS") && screen.contains("guest-1"))?;
    vm.verify_all().map(drop)
}
