//! The status agrees with the kernel after QEMU has read all guest RAM, most of which is untouched.

use anyhow::{Context, Result};
use coldpool_linux::kernel::VERSION_VARIABLE;
use coldpool_sim::wait_until;

use crate::pool::{MIB, Pool, TIMEOUT};
use crate::qemu::{Guest, GuestSpec, SMALL_GUEST_QUERY, measure_resident_bytes};

/// Waits until the status is within 3% of the kernel's resident bytes, and returns those.
fn wait_for_agreement(pool: &mut Pool, guest: &Guest) -> Result<usize> {
    let (mut reported_bytes, mut measured_bytes) = (0, 0);
    let result = wait_until(TIMEOUT, "the status to agree with the kernel", || {
        reported_bytes = pool.wait_for_vm(&guest.name, |_| true)?.usage.statistics.resident_bytes;
        measured_bytes = measure_resident_bytes(guest.pid)?;
        Ok(reported_bytes.abs_diff(measured_bytes) <= measured_bytes * 3 / 100)
    });
    let summary = format!("{} reports {reported_bytes} resident bytes, and has {measured_bytes}", guest.name);
    println!("{summary}");
    result.context(summary).map(|()| measured_bytes)
}

/// Evicts the paused `guest`, and checks that only the RAM that this frees counts as evicted.
fn check_status(pool: &mut Pool, guest: &Guest) -> Result<()> {
    let resident_bytes = wait_for_agreement(pool, guest)?;
    assert!(resident_bytes < 512 * MIB);
    let evicted_bytes = pool.evict_vm(&guest.name, 64 * MIB)?.usage.statistics.evicted_bytes;
    let freed_bytes = resident_bytes - wait_for_agreement(pool, guest)?;
    println!("{} reports {evicted_bytes} evicted bytes, and has freed {freed_bytes}", guest.name);
    assert!(evicted_bytes.abs_diff(freed_bytes) <= freed_bytes * 3 / 100);
    Ok(())
}

/// Returns the source and the destination, both paused.
fn migrate_guest(pool: &Pool, mut source: Guest) -> Result<[Guest; 2]> {
    let spec = GuestSpec::new_small("destination", 1, "-m 1G -S -incoming defer");
    let mut destination = Guest::spawn(pool, &spec)?;
    source.start_migration(pool, &mut destination)?;
    let mut guests = [source, destination];
    for guest in &mut guests {
        guest.wait_for_monitor_output("info migrate", "status: completed")?;
    }
    Ok(guests)
}

#[test]
fn the_status_agrees_with_the_kernel_after_a_save() -> Result<()> {
    let mut pool = Pool::start(2048 * MIB)?;
    let mut guest = Guest::boot(&pool, &GuestSpec::new_small("guest", 1, "-m 1G"))?;
    guest.run_monitor_command("migrate -d exec:cat>/dev/null")?;
    guest.wait_for_monitor_output("info migrate", "status: completed")?;
    check_status(&mut pool, &guest)
}

#[test]
fn the_status_agrees_with_the_kernel_at_both_ends_of_a_migration() -> Result<()> {
    let mut pool = Pool::start(4096 * MIB)?;
    let mut source = Guest::boot(&pool, &GuestSpec::new_small("source", 1, "-m 1G"))?;
    let expected_checksum = source.run_command(SMALL_GUEST_QUERY)?;
    let [source, mut destination] = migrate_guest(&pool, source)?;
    check_status(&mut pool, &source)?;
    check_status(&mut pool, &destination)?;
    destination.run_monitor_command("cont")?;
    assert_eq!(destination.run_command(SMALL_GUEST_QUERY)?, expected_checksum);
    Ok(())
}

/// On Debian 13 every probe splits its huge page, and the kernel then frees the pages of zeros.
#[test]
fn the_status_agrees_with_the_kernel_once_probes_have_split_a_migrated_guest() -> Result<()> {
    let mut pool = Pool::start(4096 * MIB)?;
    pool.service.spec.extra_arguments.push("--mode=observe".into());
    pool.service.restart()?;
    pool.launcher.environment.push((VERSION_VARIABLE.into(), "6.12.124".into()));
    let source = Guest::boot(&pool, &GuestSpec::new_small("source", 1, "-m 1G"))?;
    pool.idle_threshold = "4s";
    let [_, destination] = migrate_guest(&pool, source)?;
    pool.wait_for_vm("destination", |vm| vm.usage.statistics.observed_cold_bytes >= 128 * MIB)?;
    assert!(wait_for_agreement(&mut pool, &destination)? > 64 * MIB);
    Ok(())
}
