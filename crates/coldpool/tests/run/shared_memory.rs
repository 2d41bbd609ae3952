//! A stand-in's `memory-backend-memfd` is pooled until a peer can see it. `vhost_user.rs` has QEMU and real peers.

use anyhow::{Context, Result};
use coldpool_linux::kernel::VERSION_VARIABLE;
use coldpool_testbed::expect_failure;
use procfs::process::{MMPermissions, Process, VmFlags};

use crate::pool::{MIB, Pool, TIMEOUT};
use crate::program::{Program, VM_NAME};

const ADD_BACKEND: &str = "open_device; emulate_device; map_backend; fill";
const HOTPLUG: &str = "export vhost_user";

#[test]
fn every_export_shows_the_evicted_pages_to_the_peer_and_has_its_reason() -> Result<()> {
    for (command, expected_reason) in [
        (HOTPLUG, "vhost-user"),
        ("export sendmsg", "another process"),
        ("export duplicate", "another process"),
        ("export mmap", "twice"),
        ("export get_seals", "udmabuf"),
        ("export keep_on_exec", "next program"),
        ("export fallocate", "allocates"),
        // UDMABUF_CREATE, UDMABUF_CREATE_LIST, IOMMU_IOAS_MAP_FILE and VFIO_SET_IOMMU
        ("control_device 1075344706", "udmabuf"),
        ("control_device 1074296131", "udmabuf"),
        ("control_device 15247", "iommufd"),
        ("control_device 15206", "VFIO"),
        ("mlock 3 1", "locked"),
        ("mlockall", "locked"),
        ("mprotect 0 16 3", "properties"),
        ("move_and_grow", "shared memory"),
    ] {
        let check_export = || {
            let (mut pool, mut program) = Program::spawn_evicted(ADD_BACKEND)?;
            program.execute_all(&format!("{command}; verify_peer 0; verify 0 16"))?;
            pool.wait_for_unpooled_reason(VM_NAME, expected_reason)?;
            pool.wait_for_vm(VM_NAME, |vm| {
                vm.usage.statistics.region_bytes == 0 && vm.usage.unpooled_bytes >= 16 * MIB
            })
        };
        check_export().context(command)?;
    }
    Ok(())
}

#[test]
fn an_export_that_the_library_misses_fails_and_loses_nothing() -> Result<()> {
    let (mut pool, mut program) = Program::spawn_evicted(ADD_BACKEND)?;
    for index in 0..32 {
        let path = format!("/proc/{}/fd/{index}", program.process.get_pid());
        if std::fs::read_link(&path).is_ok_and(|target| target.to_string_lossy().contains("memory-backend")) {
            anyhow::bail!("{path} would show zeros for the guest's RAM");
        }
    }
    program.execute_all("export unseen_sendmsg")?;
    assert_eq!(program.execute("verify_peer 0")?, libc::EPERM);
    program.execute_all("verify 0 16; export serial_port")?;
    pool.evict_vm(VM_NAME, 16 * MIB)?;
    program.execute_all("export sendmsg; verify_peer 0")
}

#[test]
fn a_child_that_inherits_the_mapping_shares_it() -> Result<()> {
    for function in ["fork", "_Fork", "clone"] {
        let (_pool, mut program) = Program::spawn_evicted("map_backend inherited; fill")?;
        program.execute_all(&format!("run_child {function}; verify_peer 0"))?;
    }
    let (mut pool, mut program) = Program::spawn_evicted(ADD_BACKEND)?;
    program.execute_all("run_shell; set_size 0; run_child fork")?;
    pool.wait_for_mebibytes(VM_NAME, 16, 0).map(drop)
}

#[test]
fn a_backend_that_may_have_a_peer_or_cannot_be_moved_stays_shared_memory() -> Result<()> {
    let mut pool = Pool::start(512 * MIB)?;
    for (index, (version, commands)) in [
        (None, "export vhost_user; map_backend"),
        (None, "mlockall; map_backend"),
        (None, "map_backend unadvised; export sendmsg; mergeable 0 16"),
        (None, "map_backend unadvised; export mmap; mergeable 0 16"),
        (None, "map_backend unadvised; fill; mergeable 0 16"),
        (None, "map_backend unadvised; ppoll; mergeable 0 16"),
        (Some("6.12.42"), "map_backend"),
    ]
    .into_iter()
    .enumerate()
    {
        let variable = version.map(|version| format!("{VERSION_VARIABLE}={version}"));
        let wrapper: Vec<_> = ["env"].into_iter().chain(variable.as_deref()).collect();
        let mut program = Program::spawn(&pool, &format!("vm-{index}"), &wrapper)?;
        program.execute_all(&format!("{commands}; fill; verify_peer 0")).context(commands)?;
        pool.wait_for_mebibytes(&format!("vm-{index}"), 0, 16)?;
    }
    Ok(())
}

#[test]
fn discards_have_the_effect_that_they_have_on_shared_memory() -> Result<()> {
    // The first program is the reference, since its memory is really shared.
    for option in ["unadvised", "pooled"] {
        let mut pool = Pool::start(256 * MIB)?;
        let mut program = Program::spawn(&pool, VM_NAME, &[])?;
        program.execute_all(&format!("map_backend {option}; fill"))?;
        if option == "pooled" {
            pool.evict_vm(VM_NAME, 16 * MIB)?;
        }
        assert_eq!(program.execute("free_lazily 0 16")?, libc::EINVAL);
        program
            .execute_all("dontneed 0 16; punch_unaligned_hole; verify 1 15; punch_hole 0 3; dontneed 0 3")?;
        program.execute_all(&format!("advise_by_posix 3 1 {}; verify_zeros 0 2", libc::MADV_REMOVE))?;
        if option == "pooled" {
            pool.wait_for_mebibytes(VM_NAME, 16, 0)?;
        }
        program
            .execute_all("export sendmsg; verify_peer 4; punch_hole 4 1; verify_zeros 0 5; verify_peer 5")?;
    }
    Ok(())
}

#[test]
fn the_shared_mapping_is_aligned_and_keeps_its_advice_and_its_numa_policy() -> Result<()> {
    let (_pool, mut program) =
        Program::spawn_evicted(&format!("{ADD_BACKEND}; advise_by_posix 0 16 {}", libc::MADV_DONTDUMP))?;
    program.execute_all(HOTPLUG)?;
    let maps = Process::new(program.process.get_pid().cast_signed())?.smaps()?;
    let maps: Vec<_> =
        maps.iter().filter(|map| format!("{:?}", map.pathname).contains("memory-backend-memfd")).collect();
    let [map] = maps[..] else { anyhow::bail!("expected one mapping: {maps:?}") };
    assert!(map.perms.contains(MMPermissions::SHARED) && map.address.0.is_multiple_of(2 << 20), "{map:?}");
    assert!(map.extension.vm_flags.contains(VmFlags::DC | VmFlags::DD | VmFlags::HG), "{map:?}");
    assert!(!map.extension.vm_flags.intersects(VmFlags::UM | VmFlags::UW), "{map:?}");

    let (_pool, mut program) = Program::spawn_evicted("map_backend; bind_to_first_node 4 8; fill")?;
    program.execute_all(&format!("{HOTPLUG}; verify_peer 0"))?;
    for (offset, mode) in
        [(3, libc::MPOL_DEFAULT), (4, libc::MPOL_BIND), (11, libc::MPOL_BIND), (12, libc::MPOL_DEFAULT)]
    {
        program.execute_all(&format!("check_file_policy {offset} 0 {mode}"))?;
    }
    Ok(())
}

#[test]
fn no_store_and_no_direct_read_is_lost_during_a_conversion() -> Result<()> {
    let pool = Pool::start(1024 * MIB)?;
    let file = tempfile::NamedTempFile::new_in(env!("CARGO_TARGET_TMPDIR"))?;
    for wrapper in [&[][..], &["env", &format!("{VERSION_VARIABLE}=6.12.43")]] {
        for option in ["huge_pages", "base_pages"].repeat(4) {
            let mut program = Program::spawn(&pool, VM_NAME, wrapper)?;
            let start = format!("map_backend {option}; fill; start_load {}", file.path().display());
            program.execute_all(&format!("{start}; {HOTPLUG}; stop_load; verify 0 16; verify_peer 0"))?;
        }
    }
    Ok(())
}

#[test]
fn a_conversion_pauses_a_guest_whose_transfers_leave_no_gap() -> Result<()> {
    let (_pool, mut program) = Program::spawn_evicted(ADD_BACKEND)?;
    program.execute_all(&format!("overlap_pins 9; {HOTPLUG}; await_pins; verify_peer 0"))
}

#[test]
fn a_conversion_waits_for_a_plain_reference() -> Result<()> {
    let (_pool, mut program) = Program::spawn_evicted(ADD_BACKEND)?;
    program.execute_all(&format!("reference_page 5 0 1500; {HOTPLUG}; check_unreferenced; verify_peer 0"))
}

#[test]
fn a_long_term_pin_fails_the_export_and_a_later_one_completes_it() -> Result<()> {
    let (mut pool, mut program) = Program::spawn_evicted(ADD_BACKEND)?;
    program.execute_all("pin_buffer 8 1")?;
    assert_eq!(program.execute(HOTPLUG)?, libc::ENOMEM);
    assert!(program.process.read_log().contains("pin guest RAM"), "{}", program.process.read_log());
    assert_eq!(program.execute("verify_peer 0")?, libc::EPERM);
    pool.wait_for_mebibytes(VM_NAME, 8, 8)?;
    program.execute_all("verify 0 16; clear; read_into_buffer 8 1; verify 8 1; fill; unpin_buffer")?;
    pool.evict_vm(VM_NAME, 8 * MIB)?;
    program.execute_all(&format!("punch_hole 0 10; verify_zeros 0 10; {HOTPLUG}; verify_peer 10"))
}

/// Returns a pool that can overcommit, and a running VM whose backend exceeds its budget.
fn spawn_overcommitted() -> Result<(Pool, Program)> {
    let pool = Pool::start_isolating(96 * MIB)?;
    let mut program = Program::spawn(&pool, VM_NAME, &[])?;
    program.execute_all("set_size 128; map_backend; fill; ppoll")?;
    Ok((pool, program))
}

#[test]
fn a_hotplug_without_capacity_fails_and_leaves_the_vm_pooled_also_in_an_outage() -> Result<()> {
    for case in ["running", "dead", "hung"] {
        let (mut pool, mut program) = spawn_overcommitted()?;
        match case {
            "dead" => pool.service.kill(),
            "hung" => pool.service.pause()?,
            _ => {}
        }
        // More attempts than one device makes, between which the event loop runs.
        for _ in 0..if case == "hung" { 1 } else { 8 } {
            assert_eq!(program.execute(HOTPLUG)?, libc::ENOMEM, "{case}");
            program.execute_all("ppoll")?;
        }
        assert_eq!(program.execute("export get_seals")?, libc::ENOMEM, "{case}");
        assert!(
            program.measure_mebibytes()? < 96 && program.execute("verify_peer 0")? == libc::EPERM,
            "{case}"
        );
        program.execute_all("verify 0 128")?;
    }
    Ok(())
}

#[test]
fn known_issue_an_export_that_cannot_fail_exceeds_the_budget() -> Result<()> {
    for (refusal_count, command) in [(0, "export sendmsg"), (4, HOTPLUG)] {
        let (mut pool, mut program) = spawn_overcommitted()?;
        for _ in 0..refusal_count {
            assert_eq!(program.execute(command)?, libc::ENOMEM);
        }
        program.execute_all(&format!("{command}; verify_peer 0"))?;
        let status = pool.service.wait_for_status(TIMEOUT, |status| status.usage.used_bytes >= 128 * MIB)?;
        expect_failure(
            "exceeds",
            (status.usage.used_bytes <= 96 * MIB).then_some(()).context("the VM exceeds the budget"),
        )?;
    }
    Ok(())
}

#[test]
fn other_vms_have_given_up_the_full_size_when_the_device_is_created() -> Result<()> {
    let mut pool = Pool::start_isolating(320 * MIB)?;
    let mut program = Program::spawn(&pool, VM_NAME, &[])?;
    program.execute_all("set_size 64; map_backend; map_backend; fill; ppoll")?;
    pool.evict_vm(VM_NAME, 64 * MIB)?;
    let mut neighbor = Program::spawn(&pool, "neighbor", &[])?;
    neighbor.execute_all("set_size 256; map_untouched; mergeable 0 256")?;
    coldpool_sim::wait_until(TIMEOUT, "the neighbor to take the memory", || {
        neighbor.execute_all("clear")?;
        Ok(neighbor.measure_mebibytes()? > 320 - 128)
    })?;
    program.execute_all(HOTPLUG)?;
    for _ in 0..2 {
        assert!(neighbor.measure_mebibytes()? <= 320 - 128);
        neighbor.execute_all("clear")?;
    }
    pool.wait_for_mebibytes(VM_NAME, 0, 128)?;
    // The guest's driver starts, and needs no service for that.
    pool.service.kill();
    program.execute_all("export sendmsg; verify_peer 0")
}

#[test]
fn a_vm_that_starts_with_a_device_needs_its_full_size_except_in_an_outage() -> Result<()> {
    for commands in
        ["set_size 128; map_backend; export vhost_user", "set_size 128; map_backend; export sendmsg"]
    {
        let mut pool = Pool::start_isolating(96 * MIB)?;
        let mut program = Program::spawn(&pool, VM_NAME, &[])?;
        assert!(program.execute_all(commands).is_err());
        assert_eq!(program.process.wait_for_exit()?.code(), Some(75), "{}", program.process.read_log());
        pool.allows_unpooled = true;
        Program::spawn(&pool, VM_NAME, &[])?.execute_all(&format!("{commands}; fill; verify_peer 0"))?;
        pool.allows_unpooled = false;
        pool.service.kill();
        Program::spawn(&pool, VM_NAME, &[])?.execute_all(&format!("{commands}; fill; verify_peer 0"))?;
    }
    Ok(())
}

#[test]
fn an_unplugged_backend_is_forgotten() -> Result<()> {
    let (mut pool, mut program) = Program::spawn_evicted(ADD_BACKEND)?;
    program.execute_all(
        "munmap 0 16; map_fixed 0 16; fill; dontneed 0 16; verify_zeros 0 16; map_backend; fill",
    )?;
    pool.evict_vm(VM_NAME, 16 * MIB)?;
    program.execute_all(&format!("{HOTPLUG}; verify_peer 0"))?;
    pool.wait_for_mebibytes(VM_NAME, 0, 16).map(drop)
}
