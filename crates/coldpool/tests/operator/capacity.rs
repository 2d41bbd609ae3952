//! `coldpool capacity`, against what the service then admits.

use anyhow::Result;
use coldpool_sim::{PAGE_SIZE, ServiceProcess, VmError, VmHandle};
use rustix::io::Errno;

use crate::support::{
    MIB, TIMEOUT, VM_BYTES, evict_vm, run_against, spawn_vm, start_packaged_service, start_service,
    start_service_from_config, start_vm,
};

const BUDGET_BYTES: usize = 512 * MIB;
const SMALL_BUDGET: (&str, &str) = ("budget = \"75%\"", "budget = \"512M\"");
const PACKAGED_FLOOR: &str = "spill_free_floor = \"10%\"";
/// Makes a test independent of how full the machine's disk is.
const NO_FLOOR: (&str, &str) = (PACKAGED_FLOOR, "spill_free_floor = 0");

fn get_capacity_field(service: &ServiceProcess, name: &str) -> usize {
    let capacity = run_against(service, &["capacity", "--json"]).parse_json();
    capacity[name].as_u64().unwrap_or_else(|| panic!("{capacity} lacks {name}")).try_into().unwrap()
}

/// Returns the VM if the service admits it, after checking that `--vm-size` said so.
fn attach_as_predicted(service: &mut ServiceProcess, size_bytes: usize) -> Result<Option<VmHandle>> {
    let client_count = service.get_status()?.usage.client_count;
    let prediction = run_against(service, &["capacity", &format!("--vm-size={size_bytes}B")]);
    let mut vm = spawn_vm("candidate", size_bytes)?;
    let Err(error) = vm.attach(service.get_socket_path("default")) else {
        prediction.assert_success();
        return Ok(Some(vm));
    };
    let expected_errno = Errno::NOMEM.raw_os_error();
    assert!(
        matches!(error.downcast_ref(), Some(VmError::Client { errno, .. }) if *errno == expected_errno),
        "{error:#}"
    );
    assert_eq!(prediction.exit_code, Some(1), "{prediction:?} although {error:#}");
    drop(vm);
    service.wait_for_status(TIMEOUT, |status| {
        status.domains.iter().map(|domain| domain.vms.len()).sum::<usize>() == client_count
    })?;
    Ok(None)
}

/// Checks the limit to the page, beside a resident and an evicted VM, and returns the guests' total size at the limit.
fn fill_to_the_exact_limit(service: &mut ServiceProcess) -> Result<usize> {
    let mut vms = [start_vm(service, "default", "resident")?, start_vm(service, "default", "evicted")?];
    evict_vm(service, &vms[1]);
    let admissible_bytes = get_capacity_field(service, "admissible_bytes");

    assert!(attach_as_predicted(service, admissible_bytes + PAGE_SIZE)?.is_none());
    assert_eq!(
        get_capacity_field(service, "admissible_bytes"),
        admissible_bytes,
        "the refusal changed the capacity"
    );
    let _largest_vm =
        attach_as_predicted(service, admissible_bytes)?.expect("the admissible size was refused");

    assert!(attach_as_predicted(service, MIB)?.is_none());
    vms.iter_mut().try_for_each(|vm| vm.verify_all().map(drop))?;
    Ok(2 * VM_BYTES + admissible_bytes)
}

#[test]
fn without_a_disk_the_budget_is_the_exact_limit() -> Result<()> {
    for domain in ["", "[[domain]]\nname = 'default'\nisolate_vms = false"] {
        let guest_bytes =
            fill_to_the_exact_limit(&mut start_service_from_config(&format!("budget = '512M'\n{domain}"))?)?;
        assert!((BUDGET_BYTES * 3 / 4..BUDGET_BYTES).contains(&guest_bytes), "{guest_bytes}");
    }
    Ok(())
}

#[test]
fn a_quota_is_the_exact_limit() -> Result<()> {
    let config = "budget = '2G'\n[[domain]]\nname = 'default'\nisolate_vms = true\nquota = '512M'";
    let guest_bytes = fill_to_the_exact_limit(&mut start_service_from_config(config)?)?;
    assert!((BUDGET_BYTES * 3 / 4..BUDGET_BYTES).contains(&guest_bytes), "{guest_bytes}");
    Ok(())
}

#[test]
fn the_package_admits_exactly_twice_the_budget() -> Result<()> {
    let (mut service, _spill_directory) = start_packaged_service(&[SMALL_BUDGET, NO_FLOOR])?;
    assert_eq!(fill_to_the_exact_limit(&mut service)?, 2 * BUDGET_BYTES);
    Ok(())
}

#[test]
fn a_disk_at_its_floor_admits_no_more_than_the_budget() -> Result<()> {
    let full_floor = (PACKAGED_FLOOR, "spill_free_floor = \"100%\"");
    let (mut service, _spill_directory) = start_packaged_service(&[SMALL_BUDGET, full_floor])?;
    assert!(fill_to_the_exact_limit(&mut service)? < BUDGET_BYTES);
    Ok(())
}

#[test]
fn available_bytes_follows_the_memory_that_guests_use() -> Result<()> {
    let (mut service, _spill_directory) = start_packaged_service(&[SMALL_BUDGET, NO_FLOOR])?;
    let mut vm = spawn_vm("vm", 256 * MIB)?;
    vm.attach(service.get_socket_path("default"))?;
    assert!(
        get_capacity_field(&service, "available_bytes") > BUDGET_BYTES * 7 / 8,
        "untouched memory takes no RAM"
    );

    let filled_bytes = vm.fill()?.written_page_count * PAGE_SIZE;
    service.wait_for_status(TIMEOUT, |status| status.usage.statistics.resident_bytes >= filled_bytes)?;
    assert!(get_capacity_field(&service, "available_bytes") < BUDGET_BYTES - filled_bytes);

    evict_vm(&service, &vm);
    service.wait_for_status(TIMEOUT, |status| status.available_bytes > BUDGET_BYTES - filled_bytes).map(drop)
}

#[test]
fn each_domain_has_its_own_answer() -> Result<()> {
    let service =
        start_service_from_config("budget = '1G'\ndomain = [{name = 'a', quota = '256M'}, {name = 'b'}]")?;
    let check_domain = |option| run_against(&service, &["capacity", "--vm-size=512M", option]);
    check_domain("--domain=a").assert_failure("a VM of 512.0 MiB would not be admitted");
    assert!(check_domain("--domain=b").assert_success().starts_with("admissible_bytes "));
    check_domain("--domain=c").assert_failure("no domain has the name c");
    Ok(())
}

#[test]
fn a_size_without_a_unit_or_a_dead_service_is_never_a_yes() -> Result<()> {
    let mut service = start_service(&[])?;
    run_against(&service, &["capacity", "--vm-size=2048"]).assert_failure("has no unit");
    run_against(&service, &["capacity", "--vm-size=0"]).assert_failure("must be above 0");
    service.kill();
    run_against(&service, &["capacity", "--vm-size=1M"]).assert_failure("does not answer");
    Ok(())
}
