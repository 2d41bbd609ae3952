//! Which VMs get and keep a base, and what `doctor` says of one.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use coldpool_operator::{HostStatus, OperatorRequest};
use coldpool_protocol::{ClientStatistics, RefusalReason};
use coldpool_sim::{
    Command, ContentMix, ContentSource, Launcher, PageClass, ServiceProcess, SyntheticContent, VmHandle,
    VmSpec, get_cpu_time, wait_until,
};
use coldpool_testbed::{PAGE_SIZE, build_base};
use tempfile::TempDir;

use crate::support::*;

fn build_image_base(size_bytes: usize) -> Result<(TempDir, PathBuf)> {
    let directory = tempfile::tempdir()?;
    let path = directory.path().join("image.base");
    build_base(&Launcher::new(PROGRAM), 1, 0..size_bytes / PAGE_SIZE, &path)?;
    Ok((directory, path))
}

fn start_service_with_base(size_bytes: usize) -> Result<(ServiceProcess, TempDir)> {
    let (directory, path) = build_image_base(size_bytes)?;
    let mut service = start_service(&[&format!("--base={}", path.display())])?;
    service.wait_for_bases()?;
    Ok((service, directory))
}

/// Returns a VM of domain `a`, all of whose pages are in the base.
fn start_image_vm(service: &ServiceProcess) -> Result<VmHandle> {
    let content = SyntheticContent {
        image_seed: 1,
        mix: ContentMix::only(PageClass::Shared),
        ..SyntheticContent::new(1)
    };
    start_vm_with_spec(service, "a", &VmSpec::new("image-vm", VM_BYTES, ContentSource::Synthetic(content)))
}

fn has_base(vm: &VmHandle) -> Result<bool> {
    let mut targets =
        fs::read_dir(format!("/proc/{}/fd", vm.get_pid()))?.flat_map(|entry| entry?.path().read_link());
    Ok(targets.any(|target| target.to_string_lossy().contains("coldpool-base")))
}

#[test]
fn domain_that_drops_a_base_gets_it_no_more_while_another_domain_keeps_it() -> Result<()> {
    let (_directory, path) = build_image_base(VM_BYTES)?;
    for isolate_vms in [false, true] {
        let text = format!(
            "budget = '1G'\nbases = [{path:?}]\n[[domain]]\nname = 'b'\n[[domain]]\nname = 'a'\nisolate_vms = {isolate_vms}"
        );
        let mut service = start_service_from_config(&text)?;
        service.wait_for_bases()?;
        let mut earlier_vm = start_image_vm(&service)?;
        evict_vm(&service, &earlier_vm);
        assert!(has_base(&earlier_vm)?);

        // The paused VM keeps the segments that use the base.
        earlier_vm.pause()?;
        service.reload_config(&format!("{text}\nbases = []"))?;
        wait_until(TIMEOUT, "the reload", || Ok(service.read_log().contains("reloaded")))?;
        let mut later_vm = start_image_vm(&service)?;
        evict_vm(&service, &later_vm);
        assert!(!has_base(&later_vm)?);
        earlier_vm.resume()?;
        wait_until(TIMEOUT, "the release of the base", || Ok(!has_base(&earlier_vm)?))?;
        earlier_vm.verify_all()?;
        later_vm.verify_all()?;
    }
    Ok(())
}

#[test]
fn doctor_fails_for_a_damaged_base() -> Result<()> {
    let (_directory, path) = build_image_base(VM_BYTES)?;
    fs::File::options().write(true).open(&path)?.set_len(4096)?;
    let service = start_service_from_config(&format!("budget = '1G'\nbases = [{path:?}]"))?;
    run_against(&service, &["doctor"]).assert_failure("image.base is skipped");
    let config_option = format!("--config={}/coldpool.toml", service.get_runtime_directory().display());
    run_coldpool(["doctor", &config_option]).assert_failure("FAIL  bases: cannot use base");
    Ok(())
}

fn count_rejected_deliveries(vm: &mut VmHandle) -> Result<u64> {
    Ok(vm.execute::<ClientStatistics>(&Command::GetStatistics)?.rejected_delivery_count)
}

#[test]
fn base_whose_ledger_record_could_not_be_written_is_sent_later() -> Result<()> {
    let (mut service, _directory) = start_service_with_base(VM_BYTES)?;
    let (mut vm, ledger) = (start_image_vm(&service)?, service.get_runtime_directory().join("ledger"));
    let client_id =
        u128::from_str_radix(&fs::read_dir(&ledger)?.next().unwrap()?.file_name().to_string_lossy(), 16)?;
    // Opening this link fails, and the record takes its place once it is gone.
    let record_path = ledger.join(format!("{:032x}", !client_id));
    std::os::unix::fs::symlink(&record_path, &record_path)?;
    vm.send_command(&Command::Evict { pages: vm.get_all_pages(), timeout: TIMEOUT })?;
    service
        .wait_for_status(TIMEOUT, |status| status.usage.refusals.contains_key(&RefusalReason::Internal))?;
    fs::remove_file(record_path)?;
    // The eviction may have ended with its connection.
    let _ = vm.receive_reply::<usize>(2 * TIMEOUT);
    service.wait_for_recovery(1, TIMEOUT)?;
    vm.evict_all(TIMEOUT)?;
    assert_eq!((count_rejected_deliveries(&mut vm)?, has_base(&vm)?), (0, true));
    vm.verify_all().map(drop)
}

#[test]
fn base_that_is_removed_during_a_round_comes_with_its_outputs() -> Result<()> {
    let (_directory, path) = build_image_base(128 * MIB)?;
    let text = "budget = '2G'\nencoder_threads = 1";
    let mut service = start_service_from_config(text)?;
    let content = ContentSource::Synthetic(SyntheticContent { image_seed: 1, ..SyntheticContent::new(1) });
    let mut vm = start_vm_with_spec(&service, "default", &VmSpec::new("vm", 128 * MIB, content))?;
    evict_vm(&service, &vm);
    service.reload_config(&format!("{text}\nbases = [{path:?}]"))?;
    service.wait_for_status(TIMEOUT, |status| !status.bases.is_empty())?;
    service.wait_for_bases()?;
    service.send_request(&OperatorRequest::Compact)?;
    let process = procfs::process::Process::new(service.get_process().get_pid().cast_signed())?;
    wait_until(TIMEOUT, "the rewrite", || {
        let is_rewriting =
            process.tasks()?.flat_map(|task| task?.stat()).any(|stat| stat.comm == "coldpool-round");
        Ok(is_rewriting || service.get_status()?.compaction.requested_bytes == 0)
    })?;
    service.reload_config(text)?;
    // Two dense rewrites on one thread take about 10 s of CPU time, so a busy machine may need longer than the timeout.
    let pids = [process.pid.cast_unsigned()];
    let is_released =
        |status: &HostStatus| status.base_bytes == 0 && status.compaction.active_round_count == 0;
    let measure_worker_time = || -> Result<Duration> {
        let event_loop_time = Duration::from_nanos(process.task_main_thread()?.schedstat()?.sum_exec_runtime);
        Ok(get_cpu_time(&pids)?.saturating_sub(event_loop_time))
    };
    let mut cpu_time = measure_worker_time()?;
    while let Err(error) = service.wait_for_status(TIMEOUT, is_released) {
        let earlier_time = std::mem::replace(&mut cpu_time, measure_worker_time()?);
        ensure!(cpu_time > earlier_time + Duration::from_secs(1) && cpu_time < TIMEOUT, error);
    }
    assert_eq!(count_rejected_deliveries(&mut vm)?, 0);
    vm.verify_all().map(drop)
}

#[test]
fn restarted_service_shares_no_segment_before_its_base_is_verified() -> Result<()> {
    let (mut service, _directory) = start_service_with_base(384 * MIB)?;
    let (holder, mut vm) = (start_image_vm(&service)?, start_image_vm(&service)?);
    evict_vm(&service, &holder);
    service.restart()?;
    service.wait_for_recovery(2, TIMEOUT)?;
    assert_eq!(vm.evict_all(TIMEOUT)?, vm.get_page_count());
    assert_eq!(count_rejected_deliveries(&mut vm)?, 0);
    vm.verify_all().map(drop)
}

#[test]
fn base_record_does_not_have_the_name_of_its_vm() -> Result<()> {
    let (service, _directory) = start_service_with_base(VM_BYTES)?;
    let vm = start_image_vm(&service)?;
    evict_vm(&service, &vm);
    let records = fs::read_dir(service.get_runtime_directory().join("ledger"))?
        .flat_map(|entry| fs::read(entry?.path()));
    let mut has_name: Vec<_> =
        records.map(|bytes| String::from_utf8_lossy(&bytes).contains("image-vm")).collect();
    has_name.sort_unstable();
    assert_eq!(has_name, [false, true]);
    Ok(())
}

#[test]
fn base_that_is_configured_again_reuses_its_retired_copy() -> Result<()> {
    let (_directory, path) = build_image_base(VM_BYTES)?;
    let text = "budget = '1G'\ndomain = [{name = 'a'}]";
    let mut service = start_service_from_config(&format!("{text}\nbases = [{path:?}]"))?;
    service.wait_for_bases()?;
    let (mut vm, base_bytes) = (start_image_vm(&service)?, service.get_status()?.base_bytes);
    evict_vm(&service, &vm);
    vm.pause_and_wait()?;
    for paths in [Vec::new(), vec![path]] {
        service.reload_config(&format!("{text}\nbases = {paths:?}"))?;
        service.wait_for_status(TIMEOUT, |status| {
            status.bases.first().is_some_and(|base| base.path.is_none() == paths.is_empty())
        })?;
    }
    service.wait_for_bases()?;
    assert_eq!(service.get_status()?.base_bytes, base_bytes);
    vm.resume()?;
    vm.verify_all().map(drop)
}

#[test]
fn compact_succeeds_directly_after_a_restart_for_an_isolated_vm_that_uses_a_base() -> Result<()> {
    let (_directory, path) = build_image_base(VM_BYTES)?;
    let text = format!("budget = '1G'\nbases = [{path:?}]\ndomain = [{{name = 'a', isolate_vms = true}}]");
    let mut service = start_service_from_config(&text)?;
    service.wait_for_bases()?;
    let mut vm = start_image_vm(&service)?;
    evict_vm(&service, &vm);
    service.restart()?;
    service.wait_for_recovery(1, TIMEOUT)?;
    service.compact(TIMEOUT)?;
    // On a saturated machine, a round can also skip the segments of a VM that answers late.
    assert!(!service.read_log().contains("ended early"), "{}", service.read_log());
    vm.verify_all().map(drop)
}
