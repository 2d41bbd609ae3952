//! The stand-in VM and its handle, on which other tests rely. No service is involved.

use std::time::Duration;

use coldpool_sim::{
    AccessPattern, Command, ContentSource, Launcher, PAGE_SIZE, SyntheticContent, VmError, VmHandle, VmSpec,
    Workload, WorkloadReport, measure_memory, wait_until,
};

const VM_BYTES: usize = 32 << 20;
const TIMEOUT: Duration = Duration::from_secs(60);

fn spawn_vm() -> VmHandle {
    let spec = VmSpec::new("vm", VM_BYTES, ContentSource::Synthetic(SyntheticContent::new(1)));
    VmHandle::spawn(&Launcher::new(env!("CARGO_BIN_EXE_coldpool")), &spec).unwrap()
}

#[test]
fn the_kernel_counts_filled_pages_and_not_discarded_ones() {
    let mut vm = spawn_vm();
    let pids = [vm.get_pid()];
    let baseline = measure_memory(&pids).unwrap();
    let measure_mebibytes = || measure_memory(&pids).unwrap().subtract(&baseline).anonymous_bytes >> 20;
    vm.fill().unwrap();
    assert_eq!(measure_mebibytes(), VM_BYTES >> 20);
    vm.execute::<()>(&Command::Discard { pages: vm.get_all_pages() }).unwrap();
    assert_eq!(measure_mebibytes(), 0);
}

#[test]
fn an_open_loop_workload_records_every_access_while_the_floor_handler_serves_faults() {
    let mut vm = spawn_vm();
    vm.execute::<()>(&Command::AttachFloorHandler).unwrap();
    let workload = Workload {
        rate_per_second: Some(5000.0),
        write_fraction: 0.3,
        discard_fraction: 0.1,
        thread_count: 3,
        ..Workload::new(vm.get_all_pages(), AccessPattern::Zipf { exponent: 1.0 })
    };
    vm.execute::<()>(&Command::StartWorkload(workload)).unwrap();
    assert_eq!(vm.verify_all().unwrap(), VM_BYTES / PAGE_SIZE);
    wait_until(TIMEOUT, "accesses", || Ok(vm.execute::<u64>(&Command::GetAccessCount)? >= 1000)).unwrap();
    let report: WorkloadReport = vm.execute(&Command::FinishWorkloads).unwrap();
    let counts = [report.read_count, report.write_count, report.discard_count];
    assert!(counts.iter().all(|count| *count > 0), "{counts:?}");
    assert_eq!(report.arrival_latency.get_sample_count(), counts.iter().sum::<u64>());
    assert!(report.arrival_latency.get_maximum() >= report.access_latency.get_maximum());
}

#[test]
fn a_paused_vm_times_out_and_a_killed_vm_reports_its_exit() {
    let mut vm = spawn_vm();
    vm.pause().unwrap();
    let process = procfs::process::Process::new(vm.get_pid().cast_signed()).unwrap();
    wait_until(TIMEOUT, "the stop", || Ok(process.stat()?.state == 'T')).unwrap();
    vm.send_command(&Command::GetAccessCount).unwrap();
    let error = vm.receive_reply::<u64>(Duration::from_millis(50)).unwrap_err();
    assert!(matches!(error.downcast_ref(), Some(VmError::Timeout(_))), "{error:#}");
    vm.resume().unwrap();
    assert_eq!(vm.receive_reply::<u64>(TIMEOUT).unwrap(), 0);
    vm.kill();
    let error = vm.verify_all().unwrap_err();
    assert!(matches!(error.downcast_ref(), Some(VmError::Exited { .. })), "{error:#}");
}
