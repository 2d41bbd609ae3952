//! The OpenMetrics endpoint, and the alert rules and the dashboard that query it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{self, Write};
use std::net::TcpStream;
use std::process::{Command, Stdio};

use anyhow::{Context, Result};
use coldpool_sim::{ServiceProcess, VmHandle, wait_until};

use crate::support::{
    MIB, TIMEOUT, evict_vm, get_packaging_path, get_repository_path, run_against, run_command, start_service,
    start_service_from_config, start_vm,
};

pub const ENDPOINT_OPTION: &str = "--metrics-address=127.0.0.1:0";

fn connect_to_endpoint(service: &ServiceProcess) -> Result<TcpStream> {
    let find_address =
        || Some(service.read_log().split_once("http://")?.1.split_once("/metrics")?.0.to_owned());
    wait_until(TIMEOUT, "the address in the log", || Ok(find_address().is_some()))?;
    let stream = TcpStream::connect(find_address().context("the log has shrunk")?)?;
    stream.set_read_timeout(Some(TIMEOUT))?;
    Ok(stream)
}

fn send_http_request(service: &ServiceProcess, path: &str) -> Result<String> {
    let mut stream = connect_to_endpoint(service)?;
    write!(stream, "GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n")?;
    Ok(io::read_to_string(stream)?)
}

/// Maps each series, with its labels, to its value.
pub fn scrape_metrics(service: &ServiceProcess) -> Result<BTreeMap<String, f64>> {
    let response = send_http_request(service, "/metrics")?;
    let (head, body) = response.split_once("\r\n\r\n").context("the response has no body")?;
    assert!(head.starts_with("HTTP/1.1 200") && head.contains("application/openmetrics-text"), "{head}");
    assert!(body.ends_with("# EOF\n"));
    let mut samples = BTreeMap::new();
    for line in body.lines().filter(|line| !line.starts_with('#')) {
        let (series, value) = line.rsplit_once(' ').context("a sample has no value")?;
        assert!(samples.insert(series.replace("{}", ""), value.parse()?).is_none(), "{series} is repeated");
    }
    Ok(samples)
}

#[test]
fn metrics_agree_with_the_status_and_escape_repeated_vm_names() -> Result<()> {
    let mut service = start_service(&[ENDPOINT_OPTION])?;
    let name = r#"a"} 1 \ ü"#;
    let mut vms = [start_vm(&service, "a", name)?, start_vm(&service, "a", name)?];
    vms.iter().for_each(|vm| evict_vm(&service, vm));
    let evicted_bytes = service.get_status()?.usage.statistics.evicted_bytes / 2;
    let (pages, class) = (vms[1].get_all_pages(), coldpool_sim::PageClass::Private);
    vms[1].execute::<()>(&coldpool_sim::Command::Rewrite { pages, class })?;
    let status =
        service.wait_for_status(TIMEOUT, |status| status.usage.statistics.evicted_bytes == evicted_bytes)?;

    let samples = scrape_metrics(&service)?;

    for (vm, expected) in vms.iter().zip([evicted_bytes, 0]) {
        let series =
            format!(r#"coldpool_vm_evicted_bytes{{domain="a",vm="a\"}} 1 \\ ü",pid="{}"}}"#, vm.get_pid());
        assert_eq!(samples[&series], expected as f64);
    }
    let refault_count = status.usage.statistics.refault_count as f64;
    assert!(refault_count > 0.0);
    assert_eq!(samples["coldpool_host_budget_bytes"], (1024 * MIB) as f64);
    assert_eq!(samples[r#"coldpool_domain_evicted_bytes{domain="a"}"#], evicted_bytes as f64);
    assert_eq!(samples[r#"coldpool_host_refault_latency_seconds_bucket{le="+Inf"}"#], refault_count);
    assert_eq!(samples["coldpool_host_refaults_total"], refault_count);

    vms[1].kill();
    service.wait_for_status(TIMEOUT, |status| status.usage.client_count == 1)?;
    assert_eq!(scrape_metrics(&service)?["coldpool_host_refaults_total"], refault_count, "a counter fell");
    Ok(())
}

#[test]
fn three_hundred_vms_need_under_3000_series_and_every_metric_is_available_on_request() -> Result<()> {
    let mut service = start_service(&[ENDPOINT_OPTION])?;
    let empty_series_count = scrape_metrics(&service)?.len();
    let _vms = [start_vm(&service, "a", "first")?, start_vm(&service, "a", "second")?];
    let samples = scrape_metrics(&service)?;
    let series_per_vm = (samples.len() - empty_series_count) / 2;
    assert!(
        empty_series_count + 300 * series_per_vm < 3000,
        "{empty_series_count} and {series_per_vm} per VM"
    );
    assert_eq!(
        samples.keys().filter(|series| series.starts_with("coldpool_vm_stall_seconds_total")).count(),
        2
    );

    service.spec.extra_arguments.push("--metrics-detailed".into());
    service.restart()?;
    service.wait_for_status(TIMEOUT, |status| status.usage.unreported_client_count == 0)?;
    let samples = scrape_metrics(&service)?;
    let list_metrics = |prefix: &str| -> BTreeSet<_> {
        samples.keys().filter_map(|series| series.strip_prefix(prefix)?.split('{').next()).collect()
    };
    let (domain_metrics, vm_metrics) = (list_metrics("coldpool_domain_"), list_metrics("coldpool_vm_"));
    let mut missing_metrics = domain_metrics.difference(&vm_metrics);
    let is_domain_only = |name: &&str| {
        ["refault_latency", "refusals", "admissible"].iter().any(|prefix| name.starts_with(prefix))
    };
    assert_eq!(missing_metrics.find(|name| !is_domain_only(name)), None);
    Ok(())
}

#[test]
fn documentation_has_the_number_of_series() -> Result<()> {
    let count_series = |arguments: &[&str], prefix| -> Result<usize> {
        let mut service = start_service(&[&[ENDPOINT_OPTION], arguments].concat())?;
        let _vm = start_vm(&service, "a", "vm")?;
        service.wait_for_status(TIMEOUT, |status| status.usage.unreported_client_count == 0)?;
        let is_counted = |series: &&String| series.starts_with(prefix) && !series.contains(r#"domain="b""#);
        Ok(scrape_metrics(&service)?.keys().filter(is_counted).count())
    };
    let text = fs::read_to_string(get_repository_path("docs/operations.md"))?;
    for expected_cells in [
        format!("`coldpool_host_*` | | {} |", count_series(&[], "coldpool_host_")?),
        format!("`domain` | {} each |", count_series(&[], "coldpool_domain_")?),
        format!(
            "| {} each, or {} with",
            count_series(&[], "coldpool_vm_")?,
            count_series(&["--metrics-detailed"], "coldpool_vm_")?
        ),
    ] {
        assert!(text.contains(&expected_cells), "operations.md lacks {expected_cells:?}");
    }
    Ok(())
}

#[test]
fn an_unsent_or_malformed_request_does_not_stop_the_endpoint() -> Result<()> {
    let service = start_service(&[ENDPOINT_OPTION])?;
    let _idle_stream = connect_to_endpoint(&service)?;
    connect_to_endpoint(&service)?.write_all(b"\0\xff not HTTP\r\n\r\n")?;
    connect_to_endpoint(&service)?.write_all(format!("GET /{}", "a".repeat(20_000)).as_bytes())?;
    assert!(send_http_request(&service, "/other")?.starts_with("HTTP/1.1 404"));
    assert_eq!(scrape_metrics(&service)?["coldpool_host_clients"], 0.0);
    Ok(())
}

#[test]
fn idle_and_slow_connections_do_not_delay_a_scrape() -> Result<()> {
    let service = start_service(&[ENDPOINT_OPTION])?;
    // With a timeout of 2 s for each in turn, they would outlast the timeout of the scrape.
    let mut streams = (0..64).map(|_| connect_to_endpoint(&service)).collect::<Result<Vec<_>>>()?;
    streams.iter_mut().step_by(2).for_each(|stream| drop(stream.write_all(b"GET /met")));
    assert_eq!(scrape_metrics(&service)?["coldpool_host_clients"], 0.0);
    Ok(())
}

#[test]
fn response_that_exceeds_the_socket_buffers_arrives_whole_beside_one_that_is_not_read() -> Result<()> {
    let domains: Vec<_> = (0..1500).map(|index| format!("--domain={index:040}")).collect();
    let arguments: Vec<_> = domains.iter().map(String::as_str).chain([ENDPOINT_OPTION]).collect();
    let service = start_service(&arguments)?;
    let mut unread_stream = connect_to_endpoint(&service)?;
    unread_stream.write_all(b"GET /metrics HTTP/1.1\r\n\r\n")?;
    assert!(scrape_metrics(&service)?.len() > 50 * domains.len());
    Ok(())
}

#[test]
fn the_alerts_and_the_dashboard_name_only_metrics_that_exist() -> Result<()> {
    let service = start_service(&[ENDPOINT_OPTION])?;
    let _vm = start_vm(&service, "a", "vm")?;
    let samples = scrape_metrics(&service)?;
    let exported_names: BTreeSet<_> = samples.keys().filter_map(|series| series.split('{').next()).collect();
    for file_name in ["monitoring/alerts.yml", "monitoring/dashboard.json"] {
        let text = fs::read_to_string(get_packaging_path(file_name))?;
        let words = text.split(|character: char| !character.is_alphanumeric() && character != '_');
        let names: BTreeSet<_> = words.filter(|word| word.starts_with("coldpool_")).collect();
        let unknown_names: Vec<_> = names.difference(&exported_names).collect();
        assert!(!names.is_empty() && unknown_names.is_empty(), "{file_name} names {unknown_names:?}");
    }
    Ok(())
}

#[test]
#[ignore = "needs promtool; .ci/run installs it and runs this test"]
fn promtool_accepts_the_alerts_and_the_queries_of_the_dashboard() -> Result<()> {
    let dashboard = fs::read_to_string(get_packaging_path("monitoring/dashboard.json"))?;
    let dashboard: serde_json::Value = serde_json::from_str(&dashboard.replace("$__rate_interval", "5m"))?;
    let panels = dashboard["panels"].as_array().context("the dashboard has no panels")?;
    let targets = panels.iter().flat_map(|panel| panel["targets"].as_array().unwrap());
    let create_rule =
        |target: &serde_json::Value| serde_json::json!({"record": "query", "expr": target["expr"]});
    let rules: Vec<_> = targets.map(create_rule).collect();
    let rule_file = tempfile::NamedTempFile::new()?;
    serde_json::to_writer(
        &rule_file,
        &serde_json::json!({"groups": [{"name": "dashboard", "rules": rules}]}),
    )?;

    let mut command = Command::new("promtool");
    command.args(["check", "rules", "--lint=none"]).arg(rule_file.path());
    run_command(command.arg(get_packaging_path("monitoring/alerts.yml"))).assert_success();
    Ok(())
}

#[test]
fn first_report_after_a_restart_is_no_burst_of_faults() -> Result<()> {
    let mut service = start_service(&[ENDPOINT_OPTION])?;
    let mut vm = start_vm(&service, "a", "vm")?;
    evict_vm(&service, &vm);
    vm.verify_all()?;
    vm.pause()?;
    service.restart()?;
    let has_counter = |service: &ServiceProcess| {
        anyhow::Ok(
            scrape_metrics(service)?.keys().any(|series| series.starts_with("coldpool_vm_refaults_total")),
        )
    };
    assert!(!has_counter(&service)?);

    let option = format!("--runtime-dir={}", service.get_runtime_directory().display());
    let mut command = service.launcher.spawn_process(["status", "--interval=2s", &option], Stdio::null())?;
    // Any timing must give the same result, but this one puts the report into the interval.
    std::thread::sleep(TIMEOUT / 120);
    vm.resume()?;
    assert!(command.wait_for_exit()?.success());
    let table = command.read_log();
    assert!(table.split_whitespace().all(|cell| !cell.ends_with('%') || cell == "0.0%"), "{table}");
    wait_until(TIMEOUT, "the counter", || has_counter(&service))
}

#[test]
fn host_and_domain_counters_start_at_zero_after_a_restart_and_then_count_only_new_faults() -> Result<()> {
    let mut service = start_service(&[ENDPOINT_OPTION])?;
    let mut vm = start_vm(&service, "a", "vm")?;
    let cause_faults = |service: &ServiceProcess, vm: &mut VmHandle| {
        evict_vm(service, vm);
        vm.verify_all()?;
        // A command ends with a report.
        evict_vm(service, vm);
        anyhow::Ok(service.get_status()?.usage.statistics.refault_count)
    };
    let assert_counters = |service: &ServiceProcess, expected: u64| {
        let samples = scrape_metrics(service).unwrap();
        for series in [
            "coldpool_host_refaults_total",
            "coldpool_host_refault_latency_seconds_count",
            r#"coldpool_domain_refaults_total{domain="a"}"#,
        ] {
            assert_eq!(samples[series], expected as f64, "{series}");
        }
        assert_eq!(samples["coldpool_host_stall_seconds_total"] > 0.0, expected > 0);
    };
    let earlier_count = cause_faults(&service, &mut vm)?;
    assert_counters(&service, earlier_count);
    vm.pause()?;
    service.restart()?;
    assert_counters(&service, 0);
    vm.resume()?;
    service.wait_for_status(TIMEOUT, |status| status.usage.statistics.refault_count == earlier_count)?;
    assert_counters(&service, 0);

    let new_count = cause_faults(&service, &mut vm)? - earlier_count;
    assert!(new_count > 0);
    drop(vm);
    service.wait_for_status(TIMEOUT, |status| status.domains[0].vms.is_empty())?;
    assert_counters(&service, new_count);
    Ok(())
}

#[test]
fn domain_counters_do_not_fall_when_the_last_vm_of_a_removed_predecessor_exits() -> Result<()> {
    let format_config =
        |name| format!("budget = '1G'\nmetrics_address = '127.0.0.1:0'\ndomain = [{{name = '{name}'}}]");
    let mut service = start_service_from_config(&format_config("a"))?;
    let mut vm = start_vm(&service, "a", "vm")?;
    evict_vm(&service, &vm);
    vm.verify_all()?;
    evict_vm(&service, &vm);
    for name in ["b", "a"] {
        service.write_config(&format_config(name))?;
        run_against(&service, &["reload"]).assert_success();
    }
    let series = r#"coldpool_domain_refaults_total{domain="a"}"#;
    let earlier_count = scrape_metrics(&service)?[series];
    drop(vm);
    service.wait_for_status(TIMEOUT, |status| status.domains.len() == 1)?;
    assert!(earlier_count > 0.0 && scrape_metrics(&service)?[series] >= earlier_count);
    Ok(())
}
