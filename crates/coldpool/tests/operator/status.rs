//! `coldpool status`.

use anyhow::Result;
use bytesize::ByteSize;
use coldpool_sim::{Command, PageClass};

use crate::support::{MIB, TIMEOUT, evict_vm, run_against, start_service, start_vm};

/// Returns the cells of the table row that starts with `name`.
fn find_row<'a>(text: &'a str, name: &str) -> Vec<&'a str> {
    let mut rows = text.lines().map(|line| line.split("  ").map(str::trim).filter(|cell| !cell.is_empty()));
    let row = rows.find(|cells| cells.clone().next() == Some(name));
    row.unwrap_or_else(|| panic!("no row {name:?} in\n{text}")).collect()
}

#[test]
fn the_json_has_the_fixed_integer_fields() -> Result<()> {
    let service = start_service(&[])?;
    let vm = start_vm(&service, "a", "vm")?;
    evict_vm(&service, &vm);
    let status = run_against(&service, &["status", "--json"]).parse_json();
    let get_field = |name: &str| status[name].as_u64().unwrap_or_else(|| panic!("{name} is not an integer"));
    assert_eq!(get_field("budget_bytes"), 1024 * MIB as u64);
    assert_eq!(["client_count", "spilled_bytes", "refused_request_count"].map(get_field), [1, 0, 0]);
    assert!((1..get_field("evicted_bytes")).contains(&get_field("object_bytes")));
    assert!((get_field("object_bytes")..get_field("budget_bytes")).contains(&get_field("used_bytes")));
    Ok(())
}

#[test]
fn the_table_shows_the_values_of_the_model() -> Result<()> {
    let mut service = start_service(&[])?;
    let (evicted_vm, mut active_vm) =
        (start_vm(&service, "a", "idle vm")?, start_vm(&service, "b", "active")?);
    evict_vm(&service, &evicted_vm);
    evict_vm(&service, &active_vm);
    // Pages that are only read keep their stored copies, and pages of zeros count as evicted again.
    active_vm
        .execute::<()>(&Command::Rewrite { pages: active_vm.get_all_pages(), class: PageClass::Private })?;
    let status = service.wait_for_status(TIMEOUT, |status| {
        let usage = &status.domains[1].usage;
        usage.statistics.evicted_bytes == 0 && usage.object_bytes == 0
    })?;

    let text = run_against(&service, &["status"]).assert_success();

    let usage = &status.domains[0].usage;
    let (evicted_bytes, stored_bytes) = (usage.statistics.evicted_bytes, usage.object_bytes);
    let sizes = [0, evicted_bytes, stored_bytes, 0, evicted_bytes - stored_bytes];
    let sizes = sizes.map(|byte_count| ByteSize(byte_count as u64).to_string());
    assert_eq!(find_row(&text, "idle vm")[1], evicted_vm.get_pid().to_string());
    assert_eq!(find_row(&text, "idle vm")[2..7], sizes);
    assert_eq!(find_row(&text, "a")[1..6], sizes);
    let active_row = find_row(&text, "active");
    assert_eq!(active_row[7], status.usage.statistics.refault_count.to_string());
    assert!(active_row[8].ends_with('s') && active_row[9].ends_with('s'), "{text}");
    let stall_seconds = status.domains[1].usage.extended_statistics.stall_microseconds as f64 / 1e6;
    assert_eq!(active_row[10], format!("{stall_seconds:.2}s"));

    let text = run_against(&service, &["status", "--interval=100ms"]).assert_success();
    assert_eq!(
        find_row(&text, "active")[7..11],
        ["0", "-", "-", "0.0%"],
        "earlier faults are not part of the rate"
    );
    Ok(())
}

#[test]
fn a_stopped_or_dead_service_makes_it_fail() -> Result<()> {
    let mut service = start_service(&[])?;
    service.pause()?;
    run_against(&service, &["status"]).assert_failure("does not answer: timed out");
    service.resume()?;
    run_against(&service, &["status"]).assert_success();
    service.kill();
    run_against(&service, &["status", "--json"]).assert_failure("does not answer");
    Ok(())
}
