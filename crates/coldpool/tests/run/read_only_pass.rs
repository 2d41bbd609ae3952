//! QEMU reads all RAM of a cold guest, and the guest stays cold.

use std::fs;
use std::process::Command;

use anyhow::{Result, ensure};
use coldpool_sim::measure_peak;

use crate::pool::{MIB, Pool};
use crate::qemu::{Guest, GuestSpec, SMALL_GUEST_QUERY, measure_resident_bytes};

const DATA_BYTES: usize = 384 * MIB;

/// Calls `run_pass` on a paused and evicted guest, with the service running and then with the service dead.
fn check_pass(run_pass: impl Fn(&mut Guest) -> Result<()>) -> Result<()> {
    let mut pool = Pool::start_with_spill_directory(2048 * MIB)?;
    // The default. Without idle tracking, the pages that a slow pass leaves in RAM count as hot after 16 s.
    pool.idle_threshold = "120s";
    let disk_path = pool.scratch_directory.path().join("snapshots.qcow2");
    let status = Command::new("qemu-img").args(["create", "-qf", "qcow2"]).arg(&disk_path).arg("1M").status();
    ensure!(status?.success(), "qemu-img failed to create {}", disk_path.display());
    // QEMU loads the data into RAM, because an emulated CPU takes minutes to write as much.
    let data_path = pool.scratch_directory.path().join("data");
    fs::write(&data_path, (0..DATA_BYTES / 8).flat_map(usize::to_le_bytes).collect::<Vec<_>>())?;
    let options = format!(
        "-m 1G -drive if=none,file={} -device loader,addr=0x10000000,force-raw=on,file={}",
        disk_path.display(),
        data_path.display()
    );
    let mut guest = Guest::boot(&pool, &GuestSpec::new_small("guest", 1, &options))?;
    guest.run_monitor_command("migrate_set_parameter max-bandwidth 10G")?;
    let (pid, expected_checksum) = (guest.pid, guest.run_command(SMALL_GUEST_QUERY)?);
    for is_service_dead in [false, true] {
        guest.run_monitor_command("stop")?;
        let cold_bytes = pool.evict_vm("guest", DATA_BYTES)?.usage.statistics.evicted_bytes;
        let mut published_bytes = pool.service.get_status()?.compaction.published_bytes;
        if is_service_dead {
            pool.service.kill();
            published_bytes = 0;
        }
        let ((), peak_bytes) = measure_peak(|| measure_resident_bytes(pid), || run_pass(&mut guest))?;
        // The lower bound shows that QEMU has read the guest's RAM.
        let expected_bytes = 4 * MIB..=cold_bytes / 10;
        assert!(expected_bytes.contains(&peak_bytes), "{peak_bytes} of {cold_bytes} cold bytes came back");
        if is_service_dead {
            pool.service.restart()?;
        }
        // The pages that the pass has left in RAM need no publication either.
        assert_eq!(pool.evict_vm("guest", DATA_BYTES)?.usage.statistics.spilled_bytes, 0);
        let status = pool.service.get_status()?;
        assert_eq!(status.compaction.published_bytes, published_bytes);
        guest.run_monitor_command("cont")?;
    }
    assert_eq!(guest.run_command(SMALL_GUEST_QUERY)?, expected_checksum);
    Ok(())
}

#[test]
fn migration_brings_back_at_most_a_tenth_and_publishes_nothing() -> Result<()> {
    check_pass(|guest| {
        guest.run_monitor_command("migrate -d exec:cat>/dev/null")?;
        guest.wait_for_monitor_output("info migrate", "status: completed")
    })
}

#[test]
fn savevm_brings_back_at_most_a_tenth_and_publishes_nothing() -> Result<()> {
    check_pass(|guest| {
        guest.run_monitor_command("savevm cold")?;
        guest.wait_for_monitor_output("info snapshots", "cold")
    })
}

#[test]
fn dump_brings_back_at_most_a_tenth_and_publishes_nothing() -> Result<()> {
    check_pass(|guest| {
        // A write to /dev/null would not read its buffer.
        let file = tempfile::NamedTempFile::new_in(env!("CARGO_TARGET_TMPDIR"))?;
        guest.run_monitor_command(&format!("dump-guest-memory {}", file.path().display()))?;
        assert!(file.as_file().metadata()?.len() >= 1 << 30);
        Ok(())
    })
}
