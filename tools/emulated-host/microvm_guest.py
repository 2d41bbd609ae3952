"""The scenario of tools/check-microvm, which runs inside the emulated host."""

import http.client
import json
import lzma
import socket
import stat
import subprocess
from pathlib import Path
from typing import Any

from kvm_guest import (
    INITRAMFS,
    KERNEL_ARGUMENTS,
    MIB,
    STOPPED_PATTERN,
    TIMEOUT_SECONDS,
    Service,
    VmProcess,
    get_vm_status,
    print_step,
    require,
    run_coldpool,
    wait_until,
)

RAM_MIB = 192
BALLOON_MIB = 48
INITRAMFS_PATH = Path("/run/guest.cpio")
SNAPSHOT_DIRECTORY = Path("/tmp/snapshot")


def add_modules_to_initramfs() -> None:
    """Appends an archive with the drivers of the balloon, named as guest_init.c expects."""
    command = [
        "modprobe",
        "--all",
        "--show-depends",
        "virtio_mmio",
        "virtio_pci",
        "virtio_balloon",
    ]
    lines = subprocess.check_output(command, text=True).splitlines()
    paths = dict.fromkeys(
        line.split()[1] for line in lines if line.startswith("insmod")
    )
    files = {
        f"{index}.ko": lzma.decompress(Path(path).read_bytes())
        for index, path in enumerate(paths)
    }
    archive = Path(INITRAMFS).read_bytes()
    for name, content in {**files, "TRAILER!!!": b""}.items():
        fields = [
            0,
            stat.S_IFREG,
            0,
            0,
            1,
            0,
            len(content),
            0,
            0,
            0,
            0,
            len(name) + 1,
            0,
        ]
        header = "070701" + "".join(f"{field:08x}" for field in fields) + name + "\0"
        for part in header.encode(), content:
            archive += part + bytes(-len(part) % 4)
    INITRAMFS_PATH.write_bytes(archive)


class Microvm(VmProcess):
    """A pooled VMM with an HTTP interface."""

    def __init__(self, name: str, command: str) -> None:
        self.socket_path = Path(f"/run/{name}.sock")
        arguments = (
            f"run --name {name} --idle-threshold 0s -- {command} {self.socket_path}"
        )
        super().__init__(name, arguments.split(), [])
        self.wait_until("the VMM listens", self.socket_path.exists)

    def send_request(self, method: str, path: str, **fields: object) -> Any:
        connection = http.client.HTTPConnection("localhost")
        connection.sock = socket.socket(socket.AF_UNIX)
        connection.sock.settimeout(TIMEOUT_SECONDS)
        connection.sock.connect(str(self.socket_path))
        connection.request(method, path, json.dumps(fields) if fields else None)
        response = connection.getresponse()
        body = response.read()
        connection.close()
        require(response.status < 300, f"{path} failed: {body!r}")
        return json.loads(body or "null")

    def boot_guest(self) -> None:
        raise NotImplementedError

    def set_paused(self, is_paused: bool) -> None:
        raise NotImplementedError

    def resize_balloon(self, mebibytes: int) -> None:
        raise NotImplementedError

    def save_snapshot(self) -> None:
        raise NotImplementedError

    def load_snapshot(self) -> None:
        raise NotImplementedError

    def check_filters(self) -> None:
        """The VMM's filters are on, and the library's threads have one filter, which is not one of them."""
        counts: dict[str, int] = {}
        for task in Path(f"/proc/{self.process.pid}/task").iterdir():
            try:
                lines = (task / "status").read_text().splitlines()
            except OSError:
                continue
            fields = dict(line.split(":", 1) for line in lines)
            counts[fields["Name"].strip()] = int(fields["Seccomp_filters"])
        own_counts = {
            count for name, count in counts.items() if name.startswith("coldpool")
        }
        vcpu_counts = [count for name, count in counts.items() if "vcpu" in name]
        require(own_counts == {1} and min(vcpu_counts) > 0, f"filters: {counts}")

    def measure_anonymous_mib(self) -> int:
        status = Path(f"/proc/{self.process.pid}/status").read_text()
        return int(status.split("RssAnon:")[1].split()[0]) // 1024

    def pause_and_evict(self) -> None:
        self.wait_for_status("region_bytes", RAM_MIB * MIB)
        self.set_paused(True)
        result = run_coldpool("evict", "--timeout", f"{TIMEOUT_SECONDS}s", self.name)
        require(result.returncode == 0, f"evict failed: {result.stderr}")
        status, mebibytes = (
            get_vm_status(self.process.pid),
            self.measure_anonymous_mib(),
        )
        evicted_mib = status["evicted_bytes"] // MIB
        print_step(
            f"{self.name}: {evicted_mib} MiB evicted, {mebibytes} MiB of anonymous memory left"
        )
        require(
            evicted_mib >= 48 and mebibytes < 24, f"too little was evicted: {status}"
        )


class Firecracker(Microvm):
    def __init__(self, name: str) -> None:
        super().__init__(
            name,
            "./firecracker --seccomp-filter firecracker.bpf --level Warning --api-sock",
        )

    def boot_guest(self) -> None:
        self.send_request("PUT", "/machine-config", vcpu_count=2, mem_size_mib=RAM_MIB)
        self.send_request(
            "PUT",
            "/boot-source",
            kernel_image_path="/boot/vmlinux",
            initrd_path=str(INITRAMFS_PATH),
            boot_args=KERNEL_ARGUMENTS,
        )
        self.send_request(
            "PUT",
            "/balloon",
            amount_mib=0,
            deflate_on_oom=False,
            stats_polling_interval_s=5,
        )
        self.send_request("PUT", "/actions", action_type="InstanceStart")

    def set_paused(self, is_paused: bool) -> None:
        self.send_request("PATCH", "/vm", state="Paused" if is_paused else "Resumed")

    def resize_balloon(self, mebibytes: int) -> None:
        self.send_request("PATCH", "/balloon", amount_mib=mebibytes)
        self.wait_until(
            "the balloon has its size",
            lambda: (
                self.send_request("GET", "/balloon/statistics")["actual_mib"]
                == mebibytes
            ),
        )

    def save_snapshot(self) -> None:
        # Without dirty tracking, a diff snapshot has the pages that `mincore` reports.
        self.send_request(
            "PUT",
            "/snapshot/create",
            snapshot_type="Diff",
            snapshot_path=f"{SNAPSHOT_DIRECTORY}/state",
            mem_file_path=f"{SNAPSHOT_DIRECTORY}/memory",
        )

    def load_snapshot(self) -> None:
        backend = {
            "backend_type": "File",
            "backend_path": f"{SNAPSHOT_DIRECTORY}/memory",
        }
        self.send_request(
            "PUT",
            "/snapshot/load",
            snapshot_path=f"{SNAPSHOT_DIRECTORY}/state",
            mem_backend=backend,
        )


class CloudHypervisor(Microvm):
    def __init__(self, name: str) -> None:
        super().__init__(name, "./cloud-hypervisor --api-socket")

    def boot_guest(self) -> None:
        self.send_request(
            "PUT",
            "/api/v1/vm.create",
            cpus={"boot_vcpus": 2, "max_vcpus": 2},
            memory={"size": RAM_MIB * MIB},
            payload={
                "kernel": "/boot/vmlinux",
                "initramfs": str(INITRAMFS_PATH),
                "cmdline": KERNEL_ARGUMENTS,
            },
            balloon={"size": 0},
            serial={"mode": "Tty"},
            console={"mode": "Off"},
        )
        self.send_request("PUT", "/api/v1/vm.boot")

    def set_paused(self, is_paused: bool) -> None:
        self.send_request(
            "PUT", "/api/v1/vm.pause" if is_paused else "/api/v1/vm.resume"
        )

    def resize_balloon(self, mebibytes: int) -> None:
        self.send_request("PUT", "/api/v1/vm.resize", desired_balloon=mebibytes * MIB)
        self.wait_until(
            "the balloon has its size",
            lambda: (
                self.send_request("GET", "/api/v1/vm.info")["memory_actual_size"]
                == (RAM_MIB - mebibytes) * MIB
            ),
        )

    def save_snapshot(self) -> None:
        self.send_request(
            "PUT", "/api/v1/vm.snapshot", destination_url=f"file://{SNAPSHOT_DIRECTORY}"
        )

    def load_snapshot(self) -> None:
        self.send_request(
            "PUT", "/api/v1/vm.restore", source_url=f"file://{SNAPSHOT_DIRECTORY}"
        )


def check_vmm(
    service: Service, name: str, vmm: type[Firecracker | CloudHypervisor]
) -> None:
    vm = vmm(name)
    vm.boot_guest()
    vm.wait_for_line(STOPPED_PATTERN)
    vm.pause_and_evict()
    vm.check_filters()
    service.kill()
    vm.set_paused(False)
    vm.verify_memory()
    print_step(f"{name}: verified with the service dead")
    service.start()

    vm.pause_and_evict()
    vm.set_paused(False)
    vm.start_sweeping()
    for mebibytes in BALLOON_MIB, 0:
        vm.resize_balloon(mebibytes)
    vm.stop_sweeping()
    print_step(f"{name}: verified beside the balloon")

    vm.pause_and_evict()
    SNAPSHOT_DIRECTORY.mkdir()
    vm.save_snapshot()
    vm.check_filters()
    vm.process.kill()
    copy = vmm(f"{name}-copy")
    copy.load_snapshot()
    copy.set_paused(False)
    copy.verify_memory()
    wait_until("the copy joins", lambda: get_vm_status(copy.process.pid))
    reason = get_vm_status(copy.process.pid).get("unpooled_reason")
    print_step(
        f"{name}: verified from a snapshot of the evicted guest; {reason or 'the copy is pooled'}"
    )
    copy.process.kill()
    SNAPSHOT_DIRECTORY.rename(f"{SNAPSHOT_DIRECTORY}-{name}")


def main() -> None:
    # Before Linux 6.13, a VM that is offered SVM is not pooled.
    subprocess.run(["modprobe", "--remove", "kvm_amd"], check=True)
    subprocess.run(["modprobe", "kvm_amd", "nested=0"], check=True)
    add_modules_to_initramfs()
    service = Service()
    service.start()
    try:
        if Path("firecracker").exists():
            check_vmm(service, "firecracker", Firecracker)
        if Path("cloud-hypervisor").exists():
            check_vmm(service, "cloud-hypervisor", CloudHypervisor)
    except Exception:
        for path in Path("/run").glob("*.console"):
            print(
                f"--- {path.name}\n{path.read_text(errors='replace')[-4000:]}",
                flush=True,
            )
        raise


if __name__ == "__main__":
    main()
