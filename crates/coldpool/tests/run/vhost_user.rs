//! QEMU with `memory-backend-memfd,share=on`, and `qemu-storage-daemon` and `virtiofsd` as its peers.

use std::io::{Read, Write};
use std::os::unix::net::UnixListener;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use coldpool_sim::{ChildProcess, Launcher, wait_until};
use tempfile::TempDir;

use crate::pool::{MIB, Pool, TIMEOUT};
use crate::qemu::{Guest, GuestSpec, SMALL_GUEST_QUERY};
use crate::startup::check_qemu_status_in;

const BACKEND: &str = "-object memory-backend-memfd,id=ram,size=384M,share=on,host-nodes=0,policy=bind -machine memory-backend=ram";
const PORTS: &str = "-device pcie-root-port,id=first,chassis=1 -device pcie-root-port,id=second,chassis=2";
const DISK_DEVICE: &str = "vhost-user-blk-pci,chardev=disk,bus=first";
const DIRECTORY_DEVICE: &str = "vhost-user-fs-pci,chardev=directory,tag=host,bus=second";
/// Less than a booted small guest has touched.
const TOUCHED_BYTES: usize = 64 * MIB;
const IMAGE_BYTES: u64 = 8 << 20;

fn compute_checksum(path: &Path) -> Result<String> {
    let output = Command::new("md5sum").stdin(fs::File::open(path)?).output()?;
    Ok(String::from_utf8(output.stdout)?.split(' ').next().context("no checksum")?.into())
}

/// A disk and a directory with the same random content.
struct Peers {
    _processes: [ChildProcess; 2],
    directory: TempDir,
    /// Socket paths must be short.
    socket_directory: PathBuf,
    checksum: String,
}

impl Peers {
    fn start(pool: &Pool) -> Result<Self> {
        let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
        let image_path = directory.path().join("image");
        std::io::copy(
            &mut fs::File::open("/dev/urandom")?.take(IMAGE_BYTES),
            &mut fs::File::create(&image_path)?,
        )?;
        fs::copy(&image_path, directory.path().join("direct"))?;
        let (files, sockets) = (directory.path().display(), pool.scratch_directory.path().display());
        let start_peer = |program: &str, name: &str, options: String| {
            let process = Launcher::new(program).spawn_process(options.split(' '), Stdio::null())?;
            wait_until(TIMEOUT, program, || Ok(pool.scratch_directory.path().join(name).exists()))
                .with_context(|| process.read_log())?;
            anyhow::Ok(process)
        };
        let disk_options = format!(
            "--blockdev file,filename={files}/image,node-name=disk,cache.direct=on \
             --export vhost-user-blk,id=disk,node-name=disk,writable=on,addr.type=unix,addr.path={sockets}/disk"
        );
        let directory_options =
            format!("--socket-path={sockets}/directory -o source={files} -o cache=none -o sandbox=chroot");
        let processes = [
            start_peer("qemu-storage-daemon", "disk", disk_options)?,
            start_peer("/usr/lib/qemu/virtiofsd", "directory", directory_options)?,
        ];
        let (checksum, socket_directory) =
            (compute_checksum(&image_path)?, pool.scratch_directory.path().into());
        Ok(Self { _processes: processes, directory, socket_directory, checksum })
    }

    /// Everything but the devices.
    fn build_qemu_options(&self) -> String {
        let sockets = self.socket_directory.display();
        format!(
            "{BACKEND} {PORTS} -chardev socket,id=disk,path={sockets}/disk -chardev socket,id=directory,path={sockets}/directory"
        )
    }

    /// The guest reads through both peers, and each of them reads `/data/records` from the guest's RAM.
    fn check_transfers(&self, guest: &mut Guest, disk_path: &str) -> Result<()> {
        let run_checksum = |guest: &mut Guest, command: &str| {
            anyhow::Ok(guest.run_command(&format!("{command} 2>/dev/null | md5sum | cut -c-32"))?)
        };
        guest.run_command(&format!("until [ -b {disk_path} ]; do sleep 0.2; done"))?;
        guest.run_command(
            "insmod /data/fs/fuse/fuse.ko* && insmod /data/fs/fuse/virtiofs.ko* && mkdir /host",
        )?;
        guest.run_command("until mount -t virtiofs host /host 2>/dev/null; do sleep 0.2; done")?;
        ensure!(run_checksum(guest, &format!("dd if={disk_path} bs=1M iflag=direct"))? == self.checksum);
        ensure!(run_checksum(guest, "cat /host/image")? == self.checksum);
        guest.run_command(&format!(
            "cp /data/records /host/ && dd if=/data/records of={disk_path} bs=1M conv=fsync 2>/dev/null"
        ))?;
        let records_path = self.directory.path().join("records");
        ensure!(run_checksum(guest, "cat /data/records")? == compute_checksum(&records_path)?);
        ensure!(fs::read(self.directory.path().join("image"))?.starts_with(&fs::read(records_path)?));
        Ok(())
    }
}

fn add_device(guest: &mut Guest, device: &str) -> Result<()> {
    let output = guest.run_monitor_command(&format!("device_add {device}"))?;
    ensure!(output.starts_with("\"\"") || output.starts_with(" \"\""), "{output}: {}", guest.read_log());
    Ok(())
}

/// Waits until all RAM is shared memory on its NUMA node, and is charged.
fn check_shared(pool: &mut Pool, guest: &Guest) -> Result<()> {
    pool.wait_for_unpooled_reason(&guest.name, "vhost-user")?;
    pool.wait_for_vm(&guest.name, |vm| vm.usage.unpooled_bytes == 384 * MIB)?;
    pool.service.wait_for_status(TIMEOUT, |status| status.usage.used_bytes >= 384 * MIB)?;
    let maps = fs::read_to_string(format!("/proc/{}/numa_maps", guest.pid))?;
    let lines: Vec<_> = maps.lines().filter(|line| line.contains("memory-backend-memfd")).collect();
    ensure!(lines.len() == 1 && lines[0].contains("bind:0"), "{lines:?}");
    Ok(())
}

#[test]
fn a_guest_that_starts_with_peers_shares_its_ram_from_the_start() -> Result<()> {
    let mut pool = Pool::start_isolating(1024 * MIB)?;
    let peers = Peers::start(&pool)?;
    let options =
        format!("{} -device {DISK_DEVICE} -device {DIRECTORY_DEVICE} -S", peers.build_qemu_options());
    let mut guest = Guest::spawn(&pool, &GuestSpec::new_small("guest", 1, &options))?;
    check_shared(&mut pool, &guest)?;
    pool.service.kill();
    guest.run_monitor_command("cont")?;
    guest.wait_for_workload()?;
    peers.check_transfers(&mut guest, "/dev/vda")
}

/// Another disk reads directly into guest RAM all the while, on a thread that QEMU's global lock does not stop.
fn check_hotplug(devices: [&str; 2], is_service_killed: bool) -> Result<()> {
    let mut pool = Pool::start_isolating(1024 * MIB)?;
    let peers = Peers::start(&pool)?;
    let options = format!(
        "{} -sandbox on,resourcecontrol=deny -object iothread,id=io -device virtio-blk-pci,drive=direct,iothread=io \
         -drive if=none,id=direct,format=raw,cache=none,aio=native,file={}/direct",
        peers.build_qemu_options(),
        peers.directory.path().display()
    );
    let mut guest = Guest::boot(&pool, &GuestSpec::new_small("guest", 1, &options))?;
    let expected_checksum = guest.run_command(SMALL_GUEST_QUERY)?;
    guest.run_command(
        " (until [ -e /stop ]; do dd if=/dev/vda bs=1M iflag=direct | md5sum | cut -c-32 >>/checksums; done; touch /stopped) \
         >/dev/null 2>&1 & true",
    )?;
    pool.evict_vm("guest", TOUCHED_BYTES)?;
    if is_service_killed {
        pool.service.kill();
    }
    devices.iter().try_for_each(|device| add_device(&mut guest, device))?;
    peers.check_transfers(&mut guest, "/dev/vdb")?;
    guest.run_command("touch /stop; until [ -e /stopped ]; do sleep 0.1; done")?;
    assert_eq!(guest.run_command("sort -u /checksums | xargs")?, peers.checksum);
    assert_eq!(guest.run_command(SMALL_GUEST_QUERY)?, expected_checksum);
    if is_service_killed {
        pool.service.restart()?;
    }
    check_shared(&mut pool, &guest)
}

#[test]
fn an_evicted_guest_gets_a_disk_beside_direct_io() -> Result<()> {
    check_hotplug([DISK_DEVICE, DIRECTORY_DEVICE], false)
}

#[test]
fn an_evicted_guest_gets_a_directory_beside_direct_io_with_the_service_dead() -> Result<()> {
    check_hotplug([DIRECTORY_DEVICE, DISK_DEVICE], true)
}

#[test]
fn a_hotplug_without_capacity_fails_cleanly_and_succeeds_later() -> Result<()> {
    let mut pool = Pool::start_isolating(640 * MIB)?;
    let peers = Peers::start(&pool)?;
    let mut guest = Guest::boot(&pool, &GuestSpec::new_small("guest", 1, &peers.build_qemu_options()))?;
    let expected_checksum = guest.run_command(SMALL_GUEST_QUERY)?;
    pool.evict_vm("guest", TOUCHED_BYTES)?;
    pool.allows_unpooled = true;
    let mut neighbor = crate::program::Program::spawn(&pool, "neighbor", &[])?;
    neighbor.execute_all("set_size 320; map_shared; mergeable 0 320")?;
    pool.wait_for_mebibytes("neighbor", 0, 320)?;
    for device in [DISK_DEVICE, DIRECTORY_DEVICE].repeat(2) {
        let error = add_device(&mut guest, device).expect_err(device).to_string();
        assert!(error.contains("vhost_backend_init failed") && error.contains("budget"), "{error}");
    }
    pool.wait_for_vm("guest", |vm| {
        vm.usage.unpooled_bytes == 0 && vm.usage.statistics.region_bytes >= 384 * MIB
    })?;
    drop(neighbor);
    pool.service.wait_for_status(TIMEOUT, |status| status.usage.unpooled_bytes == 0)?;
    [DIRECTORY_DEVICE, DISK_DEVICE].iter().try_for_each(|device| add_device(&mut guest, device))?;
    peers.check_transfers(&mut guest, "/dev/vda")?;
    assert_eq!(guest.run_command(SMALL_GUEST_QUERY)?, expected_checksum);
    check_shared(&mut pool, &guest)
}

#[test]
fn qemu_beyond_the_budget_starts_only_without_a_peer_or_during_an_outage() -> Result<()> {
    for (device, is_service_killed, expected_status) in [
        ("virtio-rng-pci", false, 0),
        (DISK_DEVICE, false, 75),
        (DIRECTORY_DEVICE, false, 75),
        (DISK_DEVICE, true, 0),
    ] {
        let mut pool = Pool::start_isolating(320 * MIB)?;
        let peers = Peers::start(&pool)?;
        if is_service_killed {
            pool.service.kill();
        }
        let options = format!("-M q35 -m 384M {} -device {device}", peers.build_qemu_options());
        check_qemu_status_in(&pool, &options, "info status", expected_status)?;
    }
    Ok(())
}

/// QEMU would reconnect for ever after a refusal of the first backend, and exit after one of the second.
#[test]
fn a_backend_whose_failure_qemu_does_not_survive_is_never_refused() -> Result<()> {
    for command in
        ["netdev_add vhost-user,id=new,chardev=peer", "object_add cryptodev-vhost-user,id=new,chardev=peer"]
    {
        let mut pool = Pool::start_isolating(320 * MIB)?;
        let socket_path = pool.scratch_directory.path().join("peer");
        let listener = UnixListener::bind(&socket_path)?;
        // It serves one connection, and its only feature is an empty set of protocol features.
        thread::spawn(move || {
            let (mut stream, mut header) = (listener.accept()?.0, [0; 12]);
            drop(listener);
            while stream.read_exact(&mut header).is_ok() {
                stream.read_exact(&mut vec![0; header[8].into()])?;
                if let request @ (1 | 15) = u32::from(header[0]) {
                    let features = if request == 1 { 1 << 30 } else { 0 };
                    stream.write_all([request, 5, 8, features, 0].map(u32::to_ne_bytes).as_flattened())?;
                }
            }
            anyhow::Ok(())
        });
        let options = format!("{BACKEND} -S -chardev socket,id=peer,path={}", socket_path.display());
        let mut guest = Guest::spawn(&pool, &GuestSpec::new_small("guest", 1, &options))?;
        guest.run_monitor_command(command)?;
        pool.wait_for_unpooled_reason("guest", "vhost-user")?;
        guest.wait_for_monitor_output("info status", "paused")?;
    }
    Ok(())
}

#[test]
fn an_evicted_guest_balloons_and_migrates_by_precopy_and_postcopy_and_then_gets_peers() -> Result<()> {
    let mut pool = Pool::start_isolating(2048 * MIB)?;
    let peers = Peers::start(&pool)?;
    let create_spec = |name, options: &str| {
        GuestSpec::new_small(name, 1, &format!("{options} -device virtio-balloon-pci,free-page-reporting=on"))
    };
    let mut source = Guest::boot(&pool, &create_spec("first", &format!("{BACKEND} {PORTS}")))?;
    let expected_checksum = source.run_command(SMALL_GUEST_QUERY)?;
    source.run_command("head -c 48000000 /dev/zero | tr '\\0' x >/dev/shm/f")?;
    let get_touched_bytes = |vm: &coldpool_operator::VmStatus| {
        vm.usage.statistics.evicted_bytes + vm.usage.statistics.resident_bytes
    };
    let touched_bytes = get_touched_bytes(&pool.evict_vm("first", TOUCHED_BYTES)?);
    source.run_command("rm /dev/shm/f")?;
    pool.wait_for_vm("first", |vm| get_touched_bytes(vm) < touched_bytes - 16 * MIB)?;

    for (name, options) in
        [("precopy", format!("{BACKEND} {PORTS}")), ("postcopy", peers.build_qemu_options())]
    {
        let mut destination = Guest::spawn(&pool, &create_spec(name, &format!("{options} -incoming defer")))?;
        if name == "postcopy" {
            source.run_monitor_command("migrate_set_parameter max-bandwidth 1M")?;
            for guest in [&mut source, &mut destination] {
                guest.run_monitor_command("migrate_set_capability postcopy-ram on")?;
            }
        }
        source.start_migration(&pool, &mut destination)?;
        if name == "postcopy" {
            source.run_monitor_command("migrate_start_postcopy")?;
        }
        source.wait_for_monitor_output("info migrate", "status: completed")?;
        assert_eq!(source.run_monitor_command("info migrate")?.contains("postcopy ram:"), name == "postcopy");
        assert_eq!(destination.run_command(SMALL_GUEST_QUERY)?, expected_checksum);
        pool.wait_for_vm(name, |vm| vm.usage.statistics.region_bytes >= 384 * MIB)?;
        pool.evict_vm(name, TOUCHED_BYTES)?;
        source = destination;
    }
    [DISK_DEVICE, DIRECTORY_DEVICE].iter().try_for_each(|device| add_device(&mut source, device))?;
    peers.check_transfers(&mut source, "/dev/vda")?;
    assert_eq!(source.run_command(SMALL_GUEST_QUERY)?, expected_checksum);
    Ok(())
}
