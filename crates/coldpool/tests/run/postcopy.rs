//! A guest that rewrites its memory without pause arrives by postcopy migration.

use std::fs;
use std::process::Command;

use anyhow::{Result, ensure};
use coldpool_sim::wait_until;

use crate::pool::{MIB, Pool, TIMEOUT};
use crate::qemu::{Guest, GuestSpec};

/// Waits for two more passes of `rewriting_guest.S`, so that it has checked every page.
fn check_pages(guest: &Guest) -> Result<()> {
    let pass_count = guest.read_console()?.matches('.').count();
    wait_until(TIMEOUT, "two passes", || {
        let console = guest.read_console()?;
        let error_count = console.matches('X').count();
        ensure!(error_count == 0, "{} found {error_count} wrong pages", guest.name);
        Ok(console.matches('.').count() >= pass_count + 2)
    })
}

#[test]
fn a_guest_that_checks_its_pages_as_it_rewrites_them_survives_postcopy() -> Result<()> {
    let mut pool = Pool::start(2048 * MIB)?;
    let image_directory = pool.scratch_directory.path().to_owned();
    let flags = ["-m32", "-nostdlib", "-static", "-Wl,-n,-Ttext=0x100000,--build-id=none"];
    let mut compiler = Command::new("cc");
    compiler.args(flags).args(["tests/run/rewriting_guest.S", "-o"]).arg(image_directory.join("vmlinuz"));
    ensure!(compiler.status()?.success());
    fs::write(image_directory.join("initrd.img"), "unused")?;
    let create_spec = |name: &str, options: &str| GuestSpec {
        name: name.into(),
        image_directory: image_directory.clone(),
        kernel_arguments: String::new(),
        qemu_options: format!("-m 384M {options}"),
    };

    let mut source = Guest::spawn(&pool, &create_spec("first", ""))?;
    check_pages(&source)?;
    for name in ["second", "third", "fourth"] {
        let mut destination = Guest::spawn(&pool, &create_spec(name, "-incoming defer"))?;
        for guest in [&mut source, &mut destination] {
            guest.run_monitor_command("migrate_set_capability postcopy-ram on")?;
        }
        // Precopy then never converges, and the switch discards every second page of the destination.
        source.run_monitor_command("migrate_set_parameter downtime-limit 1")?;
        source.start_migration(&pool, &mut destination)?;
        pool.wait_for_vm(name, |vm| vm.usage.statistics.resident_bytes > 352 * MIB)?;
        // The first eviction races precopy, which brings pages back. The second finds it nearly stopped.
        pool.evict_vm(name, 0)?;
        source.run_monitor_command("migrate_set_parameter max-bandwidth 1M")?;
        pool.evict_vm(name, 64 * MIB)?;
        source.run_monitor_command("migrate_set_parameter max-bandwidth 128M")?;
        source.run_monitor_command("migrate_start_postcopy")?;
        source.wait_for_monitor_output("info migrate", "status: completed")?;
        assert!(source.run_monitor_command("info migrate")?.contains("postcopy ram:"));
        check_pages(&destination)?;
        pool.wait_for_vm(name, |vm| vm.usage.statistics.region_bytes >= 384 * MIB)?;
        source = destination;
    }
    Ok(())
}
