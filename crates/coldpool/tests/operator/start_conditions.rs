//! A transient fault during a start has no lasting effect on running VMs.

use std::fs;

use anyhow::Result;
use coldpool_sim::{ServiceProcess, ServiceSpec, wait_until};

use crate::service_faults::create_namespace_launcher;
use crate::socket_access::{MEMBER, start_member_vm};
use crate::support::{TIMEOUT, evict_vm, run_against, start_service_from_config, start_vm};

#[test]
fn start_with_a_file_that_lacks_its_domains_removes_none_of_them() -> Result<()> {
    let mut service = start_service_from_config("budget = '1G'\n[[domain]]\nname = 'a'")?;
    let vm = start_vm(&service, "a", "vm")?;
    let complete_spec = std::mem::replace(&mut service.spec, ServiceSpec::from_config("budget = '1G'"));
    let error = service.restart().expect_err("the service started");
    assert!(error.to_string().contains("no [[domain]] table"), "{error}");

    service.spec = complete_spec;
    service.restart()?;
    service.wait_for_recovery(1, TIMEOUT)?;
    evict_vm(&service, &vm);
    service.spec = ServiceSpec::from_config("budget = '1G'\ndomain = []");
    service.restart()
}

#[test]
fn user_whose_lookup_fails_at_the_start_joins_once_it_succeeds() -> Result<()> {
    let accounts = tempfile::NamedTempFile::new()?;
    let add_account = || fs::write(&accounts, format!("tenant:x:{MEMBER}:{MEMBER}::/:/bin/false\n"));
    add_account()?;
    let launcher = create_namespace_launcher(&format!("mount --bind {:?} /etc/passwd", accounts.path()));
    let spec = ServiceSpec::from_config("budget = '1G'\ndomain = [{name = 'a', users = ['tenant']}]");
    let mut service = ServiceProcess::start(&launcher, spec)?;
    let vm = start_member_vm(&service)?;

    fs::write(&accounts, "")?;
    service.restart()?;
    wait_until(TIMEOUT, "the log", || Ok(service.read_log().contains("\"tenant\" does not exist")))?;
    // The running VM is treated like that of a removed user.
    service.wait_for_recovery(1, TIMEOUT)?;
    run_against(&service, &["evict", "vm"]).assert_failure("may not join");
    assert!(start_member_vm(&service).is_err());
    add_account()?;
    wait_until(TIMEOUT, "the lookup", || Ok(service.read_log().contains("allowing an account")))?;
    evict_vm(&service, &vm);
    start_member_vm(&service).map(drop)
}

#[test]
fn directory_that_a_removed_domain_has_left_prevents_no_start() -> Result<()> {
    let mut service = start_service_from_config("budget = '1G'\ndomain = [{name = 'a'}]")?;
    fs::write(service.get_socket_path("a").with_file_name("note"), "")?;
    service.spec = ServiceSpec::from_config("budget = '1G'");
    service.restart()?;
    let _vm = start_vm(&service, "default", "vm")?;
    service.restart()?;
    service.wait_for_recovery(1, TIMEOUT).map(drop)
}
