//! `systemctl reload` reports what the service did.

use std::fs;
use std::process::Command;

use anyhow::{Context, Result};
use coldpool_sim::ServiceProcess;

use crate::support::{MIB, Outcome, PROGRAM, get_packaging_path, run_command, start_service_from_config};

fn list_unit_values(key: &str) -> Result<Vec<String>> {
    let unit = fs::read_to_string(get_packaging_path("coldpool.service"))?;
    Ok(unit.lines().filter_map(|line| Some(line.strip_prefix(key)?.strip_prefix('=')?.to_owned())).collect())
}

/// Writes the configuration `text`, and runs the unit's `ExecReload=` commands as systemd does.
fn reload_unit(service: &ServiceProcess, text: &str) -> Result<Outcome> {
    let config_path = service.get_runtime_directory().join("coldpool.toml");
    fs::write(&config_path, format!("runtime_dir = {:?}\n{text}", service.get_runtime_directory()))?;
    let script = list_unit_values("ExecReload")?.join(" && ").replace("/usr/bin/coldpool", PROGRAM);
    let script = script.replace("/etc/coldpool/coldpool.toml", &config_path.to_string_lossy());
    let pid = service.get_pid().context("the service runs")?;
    Ok(run_command(Command::new("sh").args(["-c", &script]).env("MAINPID", pid.to_string())))
}

#[test]
fn reload_of_the_unit_succeeds_only_if_the_service_has_applied_the_file() -> Result<()> {
    let mut service = start_service_from_config("budget = '1G'\ndomain = [{name = 'a'}]")?;
    let long_name = "b".repeat(100);
    for (text, expected_cause) in [
        ("metrics_address = '127.0.0.1:0'\ndomain = [{name = 'a'}]", "needs a restart"),
        ("", "no [[domain]] table"),
        (&format!("domain = [{{name = 'a'}}, {{name = '{long_name}'}}]"), "107 bytes"),
        ("spill_dir = '/proc'\ndomain = [{name = 'a'}]", "cannot use spill directory /proc"),
    ] {
        reload_unit(&service, &format!("budget = '2G'\n{text}"))?.assert_failure(expected_cause);
        assert_eq!(service.get_status()?.budget_bytes, 1024 * MIB);
    }
    let valid_text = "budget = '512M'\ndomain = [{name = 'a'}]";
    reload_unit(&service, valid_text)?.assert_success();
    assert_eq!(service.get_status()?.budget_bytes, 512 * MIB);
    service.pause()?;
    reload_unit(&service, valid_text)?.assert_failure("does not answer");
    Ok(())
}

#[test]
fn unit_neither_touches_the_spill_directory_nor_waits_for_it() -> Result<()> {
    for key in ["StateDirectory", "ReadWritePaths", "RequiresMountsFor"] {
        assert!(list_unit_values(key)?.is_empty(), "the unit has {key}=");
    }
    assert_eq!([list_unit_values("KillMode")?, list_unit_values("ProtectSystem")?], [["process"], ["full"]]);
    Ok(())
}

#[test]
fn unit_starts_after_the_mount_of_its_disk() -> Result<()> {
    assert!(list_unit_values("After")?.join(" ").contains("var-lib-coldpool.mount"));
    Ok(())
}
