//! Reloading, stopping and the notifications to the service manager.

use std::os::unix::net::UnixDatagram;

use anyhow::Result;
use coldpool_operator::HostStatus;
use coldpool_sim::{Launcher, ServiceProcess, ServiceSpec, wait_until};
use rustix::process::Signal;

use crate::support::{MIB, PROGRAM, TIMEOUT, evict_vm, find_vm, run_against, start_service, start_vm};

const INITIAL_CONFIG: &str = "budget = '1G'\ndomain = [{name = 'a'}, {name = 'b'}]";

fn start_configured_service(launcher: &Launcher) -> Result<ServiceProcess> {
    ServiceProcess::start(launcher, ServiceSpec::from_config(INITIAL_CONFIG))
}

fn list_active_domains(status: &HostStatus) -> Vec<&str> {
    status.domains.iter().filter(|domain| !domain.is_removed).map(|domain| domain.name.as_str()).collect()
}

#[test]
fn a_reload_changes_domains_and_the_budget_without_disturbing_vms() -> Result<()> {
    let mut service = start_configured_service(&Launcher::new(PROGRAM))?;
    let mut vms = vec![start_vm(&service, "a", "kept")?, start_vm(&service, "b", "removed")?];
    vms.iter().for_each(|vm| evict_vm(&service, vm));
    let evicted_bytes = service.get_status()?.usage.statistics.evicted_bytes;

    service.reload_config("budget = '768M'\ndomain = [{name = 'a'}, {name = 'c'}]")?;
    let status = service.wait_for_status(TIMEOUT, |status| status.budget_bytes == 768 * MIB)?;

    assert_eq!(list_active_domains(&status), ["a", "c"]);
    assert_eq!(status.usage.statistics.evicted_bytes, evicted_bytes);
    assert!(find_vm(&status, &vms[0]).is_some_and(|vm| vm.is_connected));
    assert!(start_vm(&service, "b", "too-late").is_err());
    vms.push(start_vm(&service, "c", "new")?);
    evict_vm(&service, &vms[2]);
    vms.iter_mut().try_for_each(|vm| vm.verify_all().map(drop))
}

#[test]
fn evict_fails_with_the_refusal_and_the_status_counts_it_for_the_vm() -> Result<()> {
    let mut service = start_configured_service(&Launcher::new(PROGRAM))?;
    let mut vm = start_vm(&service, "b", "vm")?;
    service.reload_config("budget = '1G'\ndomain = [{name = 'a'}]")?;
    service.wait_for_status(TIMEOUT, |status| list_active_domains(status) == ["a"])?;

    run_against(&service, &["evict", "vm"]).assert_failure("domain was removed");

    assert_eq!(find_vm(&service.get_status()?, &vm).unwrap().usage.refused_request_count, 1);
    assert!(service.read_log().contains("domain was removed"));
    vm.verify_all().map(drop)
}

#[test]
fn a_failed_reload_keeps_the_old_configuration() -> Result<()> {
    let mut service = start_configured_service(&Launcher::new(PROGRAM))?;
    for (text, expected_cause) in [
        ("budget = '2G'\ndomain = [{name = 'c'}", "TOML parse error"),
        ("budget = '2G'\ndomain = [{name = 'c', users = ['no-such-user']}]", "does not exist"),
        ("budget = '2G'\nmetrics_address = '127.0.0.1:0'\ndomain = [{name = 'c'}]", "needs a restart"),
        ("budget = '2G'", "no [[domain]] table"),
        ("budget = '200T'\ndomain = [{name = 'c'}]", "exceeds the host's"),
    ] {
        service.reload_config(text)?;
        wait_until(TIMEOUT, expected_cause, || Ok(service.read_log().contains(expected_cause)))?;
        let status = service.get_status()?;
        assert_eq!((status.budget_bytes, list_active_domains(&status)), (1024 * MIB, vec!["a", "b"]));
    }
    service.reload_config("budget = '2G'\ndomain = [{name = 'c'}]")?;
    service.wait_for_status(TIMEOUT, |status| list_active_domains(status) == ["c"]).map(drop)
}

#[test]
fn a_mode_override_survives_a_reload_and_a_restart() -> Result<()> {
    let mut service = start_configured_service(&Launcher::new(PROGRAM))?;
    assert_eq!(run_against(&service, &["mode", "off"]).assert_success(), "off\n");
    service.reload_config("budget = '2G'\nmode = 'observe'\ndomain = [{name = 'a'}]")?;
    service.wait_for_status(TIMEOUT, |status| status.budget_bytes == 2048 * MIB)?;
    assert_eq!(run_against(&service, &["mode"]).assert_success(), "off\n");
    service.restart()?;
    assert_eq!(run_against(&service, &["mode"]).assert_success(), "off\n");
    assert_eq!(run_against(&service, &["mode", "configured"]).assert_success(), "observe\n");
    Ok(())
}

#[test]
fn sigterm_stops_the_service_with_status_0_and_vms_keep_their_pages() -> Result<()> {
    let mut service = start_service(&[])?;
    let mut vm = start_vm(&service, "a", "vm")?;
    evict_vm(&service, &vm);
    service.get_process().send_signal(Signal::TERM)?;
    wait_until(TIMEOUT, "the exit", || Ok(service.get_process().poll_exit()?.is_some()))?;
    assert_eq!(service.get_process().wait_for_exit()?.code(), Some(0), "{}", service.read_log());
    vm.verify_all()?;

    service.restart()?;
    service.wait_for_status(TIMEOUT, |status| status.usage.client_count == 1).map(drop)
}

#[test]
fn the_service_manager_is_notified_of_readiness_reloads_and_the_stop() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let socket_path = directory.path().join("notify");
    let socket = UnixDatagram::bind(&socket_path)?;
    socket.set_read_timeout(Some(TIMEOUT))?;
    let receive_notification = || {
        let mut buffer = [0; 256];
        let length = socket.recv(&mut buffer)?;
        anyhow::Ok(String::from_utf8_lossy(&buffer[..length]).trim_end().to_owned())
    };
    let mut launcher = Launcher::new(PROGRAM);
    launcher.environment.push(("NOTIFY_SOCKET".into(), socket_path.display().to_string()));

    let mut service = start_configured_service(&launcher)?;
    assert_eq!(receive_notification()?, "READY=1");
    service.reload_config("invalid")?;
    assert_eq!(receive_notification()?, "STATUS=the last reload failed; see the log");
    service.get_process().send_signal(Signal::TERM)?;
    assert_eq!(receive_notification()?, "STOPPING=1");
    Ok(())
}

#[test]
fn a_second_service_on_one_runtime_directory_fails_and_leaves_the_first_working() -> Result<()> {
    let service = start_service(&[])?;
    let directory = service.get_runtime_directory().display().to_string();
    run_against(&service, &["serve", "--budget=1G", "--domain=a"]).assert_failure(&directory);
    evict_vm(&service, &start_vm(&service, "a", "vm")?);
    Ok(())
}
