//! QEMU's start-up options and memory features, each with a real guest.

use std::fs;
use std::process::Command;

use anyhow::Result;
use coldpool_operator::VmStatus;
use coldpool_sim::{measure_memory, wait_until};

use crate::pool::{MIB, PROGRAM_PATH, Pool, TIMEOUT};
use crate::qemu::{Guest, GuestSpec, SMALL_GUEST_QUERY};

const BUDGET_BYTES: usize = 2048 * MIB;
/// Less than a booted small guest has touched.
const TOUCHED_BYTES: usize = 64 * MIB;
const WRITE_LARGE_FILE: &str =
    "for _ in 1 2 3 4; do cat /data/fs/*/*.ko*; done | head -c 64000000 >/dev/shm/f";

fn get_touched_bytes(vm: &VmStatus) -> usize {
    vm.usage.statistics.evicted_bytes + vm.usage.statistics.resident_bytes
}

/// Evicts the guest, reads its files with the service dead, and evicts it again after a restart.
fn check_service_restart(pool: &mut Pool, guest: &mut Guest) -> Result<()> {
    let expected_checksum = guest.run_command(SMALL_GUEST_QUERY)?;
    for _ in 0..2 {
        let resident_bytes = measure_memory(&[guest.pid])?.anonymous_bytes;
        pool.evict_vm(&guest.name, TOUCHED_BYTES)?;
        assert!(measure_memory(&[guest.pid])?.anonymous_bytes < resident_bytes - 8 * MIB);
        pool.service.kill();
        assert_eq!(guest.run_command(SMALL_GUEST_QUERY)?, expected_checksum);
        pool.service.restart()?;
    }
    assert_eq!(
        pool.wait_for_vm(&guest.name, |vm| vm.usage.statistics.region_bytes > 0)?.unpooled_reason,
        None
    );
    Ok(())
}

#[test]
fn every_sandbox_option_is_tolerated() -> Result<()> {
    let mut pool = Pool::start(BUDGET_BYTES)?;
    let options = "-sandbox on,obsolete=deny,elevateprivileges=deny,spawn=deny,resourcecontrol=deny";
    let mut guest = Guest::boot(&pool, &GuestSpec::new_small("guest", 1, options))?;
    check_service_restart(&mut pool, &mut guest)
}

#[test]
fn a_guest_reconnects_after_chroot_and_a_change_of_uid() -> Result<()> {
    // QEMU cannot daemonize under spawn=deny, which also forbids `unshare`.
    for options in ["-daemonize", "-sandbox on,obsolete=deny,spawn=deny,resourcecontrol=deny"] {
        let mut pool = Pool::start_for_nobody(BUDGET_BYTES)?;
        let root_directory = pool.scratch_directory.path().join("root");
        fs::create_dir(&root_directory)?;
        let options = format!("{options} -runas nobody -chroot {}", root_directory.display());
        let mut guest = Guest::boot(&pool, &GuestSpec::new_small("guest", 1, &options))?;
        assert_eq!(fs::read_link(format!("/proc/{}/root", guest.pid))?, root_directory);
        check_service_restart(&mut pool, &mut guest)?;
        assert_eq!(fs::read_link(format!("/proc/{}/cwd", guest.pid))?, root_directory);
    }
    Ok(())
}

#[test]
fn the_balloon_takes_evicted_pages_while_the_guest_reads() -> Result<()> {
    let mut pool = Pool::start(BUDGET_BYTES)?;
    let mut guest =
        Guest::boot(&pool, &GuestSpec::new_small("guest", 1, "-smp 2 -device virtio-balloon-pci"))?;
    let expected_checksum = guest.run_command(SMALL_GUEST_QUERY)?;
    guest.run_command(&format!("{WRITE_LARGE_FILE}; rm /dev/shm/f"))?;
    let touched_bytes = get_touched_bytes(&pool.evict_vm("guest", TOUCHED_BYTES)?);
    guest.run_monitor_command("balloon 192")?;
    assert_eq!(guest.run_command(SMALL_GUEST_QUERY)?, expected_checksum);
    guest.wait_for_monitor_output("info balloon", "actual=192")?;
    assert!(get_touched_bytes(&pool.evict_vm("guest", 0)?) < touched_bytes - 16 * MIB);
    guest.run_monitor_command("balloon 384")?;
    guest.wait_for_monitor_output("info balloon", "actual=384")?;
    assert_eq!(guest.run_command(SMALL_GUEST_QUERY)?, expected_checksum);
    Ok(())
}

#[test]
fn an_evicted_guest_migrates_by_precopy_and_by_postcopy() -> Result<()> {
    let mut pool = Pool::start(BUDGET_BYTES)?;
    let mut source = Guest::boot(&pool, &GuestSpec::new_small("first", 1, ""))?;
    let expected_checksum = source.run_command(SMALL_GUEST_QUERY)?;
    for (name, is_postcopy) in [("precopy", false), ("postcopy", true)] {
        pool.evict_vm(&source.name, TOUCHED_BYTES)?;
        let mut destination = Guest::spawn(&pool, &GuestSpec::new_small(name, 1, "-incoming defer"))?;
        if is_postcopy {
            source.run_monitor_command("migrate_set_capability postcopy-ram on")?;
            source.run_monitor_command("migrate_set_parameter max-bandwidth 4M")?;
            destination.run_monitor_command("migrate_set_capability postcopy-ram on")?;
        }
        source.start_migration(&pool, &mut destination)?;
        if is_postcopy {
            // The destination has evicted pages when QEMU's own userfaultfd takes over.
            pool.wait_for_vm(name, |vm| vm.usage.statistics.resident_bytes > 4 * MIB)?;
            pool.evict_vm(name, MIB)?;
            source.run_monitor_command("migrate_start_postcopy")?;
        }
        source.wait_for_monitor_output("info migrate", "status: completed")?;
        assert_eq!(source.run_monitor_command("info migrate")?.contains("postcopy ram:"), is_postcopy);
        assert_eq!(destination.run_command(SMALL_GUEST_QUERY)?, expected_checksum);
        source = destination;
    }
    pool.wait_for_vm("postcopy", |vm| vm.unpooled_reason.is_none())?;
    check_service_restart(&mut pool, &mut source)
}

#[test]
fn shared_file_backed_or_locked_guest_ram_is_charged_with_its_reason() -> Result<()> {
    let mut pool = Pool::start(BUDGET_BYTES)?;
    for (name, options, expected_reason) in [
        (
            "shared",
            "-S -object memory-backend-file,id=ram,size=384M,share=on,mem-path=/dev/shm -machine memory-backend=ram",
            "shared memory",
        ),
        ("file", "-S -mem-path /var/tmp", "file"),
        ("locked", "-S -overcommit mem-lock=on", "locked"),
    ] {
        let _guest = Guest::spawn(&pool, &GuestSpec::new_small(name, 1, options))?;
        pool.wait_for_unpooled_reason(name, expected_reason)?;
        pool.wait_for_vm(name, |vm| vm.usage.unpooled_bytes >= 384 * MIB)?;
    }
    Ok(())
}

#[test]
fn a_guest_opts_out_at_start_or_while_it_runs() -> Result<()> {
    let mut pool = Pool::start(BUDGET_BYTES)?;
    let mut absent = Guest::spawn(&pool, &GuestSpec::new_small("absent", 1, "-S -machine mem-merge=off"))?;
    absent.wait_for_monitor_output("info status", "paused")?;
    assert_eq!(pool.service.get_status()?.usage.client_count, 0);

    let mut guest = Guest::boot(&pool, &GuestSpec::new_small("guest", 1, ""))?;
    let expected_checksum = guest.run_command(SMALL_GUEST_QUERY)?;
    pool.evict_vm("guest", TOUCHED_BYTES)?;
    guest.run_monitor_command("qom-set /objects/pc.ram merge false")?;
    pool.wait_for_unpooled_reason("guest", "opted out")?;
    wait_until(TIMEOUT, "the pages", || Ok(measure_memory(&[guest.pid])?.anonymous_bytes > TOUCHED_BYTES))?;
    assert_eq!(guest.run_command(SMALL_GUEST_QUERY)?, expected_checksum);
    Ok(())
}

/// Starts a guest of 384 MiB under a budget of 256 MiB, and checks how its refusal is reported.
fn check_single_refusal(qemu_options: &str, min_unpooled_bytes: usize) -> Result<()> {
    let mut pool = Pool::start(256 * MIB)?;
    pool.allows_unpooled = true;
    let mut guest = Guest::spawn(&pool, &GuestSpec::new_small("guest", 1, qemu_options))?;
    guest.wait_for_monitor_output("info status", "paused")?;
    let is_refused = |vm: &VmStatus| {
        vm.usage.unpooled_bytes >= min_unpooled_bytes
            && vm.unpooled_reason.as_ref().is_some_and(|text| text.contains("budget"))
    };
    let reason = pool.wait_for_vm("guest", is_refused)?.unpooled_reason.unwrap();
    assert_eq!(reason.matches("has no capacity").count(), 1, "{reason}");
    assert_eq!(guest.read_log().matches("not pooled").count(), 1, "{}", guest.read_log());

    let mut evict = Command::new(PROGRAM_PATH);
    evict.args(["evict", "guest", "--runtime-dir"]).arg(pool.service.get_runtime_directory());
    let summary = String::from_utf8(evict.output()?.stdout)?;
    assert!(summary.contains("MiB unpooled"), "{summary}");
    Ok(())
}

#[test]
fn a_guest_beyond_the_budget_reports_one_reason_for_all_its_ram_blocks() -> Result<()> {
    // Unpooled memory is charged as it becomes resident. Only then are the ROMs refused too.
    check_single_refusal("-S -mem-prealloc", 400 * MIB + 1)
}

#[test]
fn an_untouched_guest_beyond_the_budget_reports_its_reason() -> Result<()> {
    check_single_refusal("-S", 384 * MIB)
}

#[test]
fn free_page_reporting_and_virtio_mem_take_evicted_pages() -> Result<()> {
    let mut pool = Pool::start(BUDGET_BYTES)?;
    let options = "-m maxmem=512M -device virtio-balloon-pci,free-page-reporting=on \
                   -object memory-backend-ram,id=extra,size=128M -device virtio-mem-pci,id=plug,memdev=extra";
    let mut spec = GuestSpec::new_small("guest", 1, options);
    spec.kernel_arguments += " memhp_default_state=online_movable";
    let mut guest = Guest::boot(&pool, &spec)?;
    let expected_checksum = guest.run_command(SMALL_GUEST_QUERY)?;
    let resize_memory = |guest: &mut Guest, byte_count: usize| {
        guest.run_monitor_command(&format!("qom-set plug requested-size {byte_count}"))?;
        guest.wait_for_monitor_output("qom-get plug size", &format!("\"{byte_count}\\r"))
    };
    resize_memory(&mut guest, 128 * MIB)?;
    // Movable memory is allocated first, so the file lies in the memory that is unplugged below.
    let file_checksum = guest.run_command(&format!("{WRITE_LARGE_FILE}; md5sum </dev/shm/f"))?;
    pool.evict_vm("guest", TOUCHED_BYTES)?;
    resize_memory(&mut guest, 0)?;
    assert_eq!(guest.run_command("md5sum </dev/shm/f")?, file_checksum);

    let touched_bytes = get_touched_bytes(&pool.evict_vm("guest", TOUCHED_BYTES)?);
    guest.run_command("rm /dev/shm/f")?;
    pool.wait_for_vm("guest", |vm| get_touched_bytes(vm) < touched_bytes - 16 * MIB)?;
    assert_eq!(guest.run_command(SMALL_GUEST_QUERY)?, expected_checksum);
    Ok(())
}

#[test]
fn a_background_snapshot_of_an_evicted_guest_is_complete() -> Result<()> {
    let mut pool = Pool::start(BUDGET_BYTES)?;
    let mut guest = Guest::boot(&pool, &GuestSpec::new_small("guest", 1, ""))?;
    let expected_checksum = guest.run_command(SMALL_GUEST_QUERY)?;
    // The snapshot is consistent only if QEMU can write-protect the pages that were evicted.
    guest.run_command("while cp /data/records /dev/shm/f; do rm /dev/shm/f; done >/dev/null 2>&1 & true")?;
    guest.run_monitor_command("migrate_set_capability background-snapshot on")?;
    pool.wait_for_vm("guest", |vm| vm.unpooled_reason.is_none())?;
    pool.evict_vm("guest", TOUCHED_BYTES)?;
    let mut copy = Guest::spawn(&pool, &GuestSpec::new_small("copy", 1, "-incoming defer"))?;
    guest.start_migration(&pool, &mut copy)?;
    guest.wait_for_monitor_output("info migrate", "status: completed")?;
    assert_eq!(copy.run_command(SMALL_GUEST_QUERY)?, expected_checksum);
    pool.wait_for_vm("guest", |vm| vm.unpooled_reason.is_none())?;
    pool.evict_vm("guest", TOUCHED_BYTES)?;
    assert_eq!(guest.run_command(SMALL_GUEST_QUERY)?, expected_checksum);
    Ok(())
}
