"""Starts and stops the service and the VM processes, in one memory cgroup."""

import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from disk import SpillDisk
from record import MIB, append_event

# The packaged settings, with two more domains, whose VMs share pages.
CONFIGURATION = """
budget = "{budget_mib}MiB"
runtime_dir = "{runtime_directory}"
spill_dir = "{spill_directory}"
spill_free_floor = "10%"
max_overcommit = 2
domain = [
    {{name = "default", isolate_vms = true}},
    {{name = "first", isolate_vms = false}},
    {{name = "second", isolate_vms = false}},
]
"""
# `coldpool run` recognizes QEMU by its name, and then discards pages in the calling thread.
QEMU_PROGRAM_NAME = "qemu-system-guest"


def wait_until(predicate: Callable[[], object], timeout_s: float) -> bool:
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.05)
    return True


@dataclass(frozen=True)
class Vm:
    name: str
    process: subprocess.Popen[bytes]


class Host:
    """Registers the removal of everything that it creates with `cleanup`."""

    def __init__(
        self,
        binary_directory: Path,
        directory: Path,
        budget_mib: int,
        cleanup: ExitStack,
    ) -> None:
        self.directory = directory
        self.program = binary_directory / "coldpool"
        self.append_event = partial(append_event, directory)
        self.vms: list[Vm] = []
        self.processes: list[subprocess.Popen[bytes]] = []
        self.build_guest(binary_directory)

        self.runtime_directory = Path(tempfile.mkdtemp(prefix="check-", dir="/dev/shm"))
        cleanup.callback(shutil.rmtree, self.runtime_directory)
        self.disk = SpillDisk(directory, 3 * budget_mib * MIB)
        cleanup.callback(self.disk.remove_disk)
        lines = Path("/proc/self/cgroup").read_text().splitlines()
        parent = dict(line.split(":", 2)[1:] for line in lines)["memory"]
        self.cgroup = Path(f"/sys/fs/cgroup/memory{parent}/{directory.name}")
        self.cgroup.mkdir()
        cleanup.callback(self.remove_cgroup)
        (self.cgroup / "memory.limit_in_bytes").write_text(str(4 * budget_mib * MIB))

        configuration = CONFIGURATION.format(
            budget_mib=budget_mib,
            runtime_directory=self.runtime_directory,
            spill_directory=self.disk.mount_path,
        )
        (directory / "coldpool.toml").write_text(configuration)
        self.append_event("budget", value=budget_mib * MIB)
        self.start_service()

    def build_guest(self, binary_directory: Path) -> None:
        source_directory = Path(__file__).resolve().parent
        command = ["cc", "-O2", "-Wall", "-Wextra", "-Werror", "-pthread"]
        command += [
            f"-I{source_directory}/../../include",
            f"{source_directory}/guest.c",
        ]
        command += [f"-L{binary_directory}", f"-Wl,-rpath,{binary_directory}"]
        command += ["-lcoldpool", "-o", f"{self.directory}/guest"]
        subprocess.run(command, check=True)
        os.link(self.directory / "guest", self.directory / QEMU_PROGRAM_NAME)

    def remove_cgroup(self) -> None:
        for process in self.processes:
            process.kill()
        wait_until(lambda: not (self.cgroup / "tasks").read_text(), 30)
        self.cgroup.rmdir()

    def spawn_process(self, name: str, *command: object) -> subprocess.Popen[bytes]:
        script = 'echo 0 >"$0/cgroup.procs" && ulimit -c 0 && exec "$@"'
        arguments = ["sh", "-c", script, *map(str, [self.cgroup, *command])]
        with (self.directory / f"{name}.log").open("a") as log:
            self.processes.append(subprocess.Popen(arguments, stdout=log, stderr=log))
        return self.processes[-1]

    def run_command(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        command = [
            str(self.program),
            *arguments,
            f"--runtime-dir={self.runtime_directory}",
        ]
        return subprocess.run(
            command, capture_output=True, text=True, check=False, timeout=120
        )

    def is_service_ready(self) -> bool:
        result = self.run_command("status", "--json")
        return result.returncode == 0 and not json.loads(result.stdout)["is_recovering"]

    def record_status(self) -> None:
        result = self.run_command("status", "--json")
        if result.returncode == 0:
            status = json.loads(result.stdout)
            spilled_bytes = status.get("spilled_record_bytes", 0)
            self.append_event("records_spilled", value=spilled_bytes)

    def measure_leaked_bytes(self) -> int:
        """Returns what the service still counts for VMs. Call it after all have exited."""
        status = json.loads(self.run_command("status", "--json").stdout)
        names = ["object_bytes", "allowance_bytes", "unknown_client_bytes"]
        return sum(int(status[name]) for name in names)

    def record_leaks(self) -> None:
        if self.service.poll() is None:
            wait_until(lambda: not self.measure_leaked_bytes(), 15)
            self.append_event("leaked", value=self.measure_leaked_bytes())

    def start_service(self) -> None:
        path = self.directory / "coldpool.toml"
        self.service = self.spawn_process(
            "service", self.program, "serve", "--config", path
        )
        if not wait_until(self.is_service_ready, 60):
            raise TimeoutError("the service was not ready after 60 s")

    def start_vm(
        self, name: str, domain: str, interface: str, size_mib: int, seed: int
    ) -> bool:
        """Returns whether the VM was admitted. `interface` is "api", "run" or "qemu"."""
        socket_path = self.runtime_directory / "domains" / domain / "pool.sock"
        accesses_path = self.directory / f"{name}.accesses"
        accesses_path.touch()
        program = self.directory / (
            QEMU_PROGRAM_NAME if interface == "qemu" else "guest"
        )
        command: list[object] = [program, interface, socket_path, name]
        command += [size_mib, seed, accesses_path, self.directory / f"{name}.img"]
        if interface != "api":
            options = [
                f"--socket={socket_path}",
                f"--name={name}",
                "--idle-threshold=2s",
            ]
            command = [self.program, "run", *options, "--", *command]
        process = self.spawn_process(name, *command)
        wait_until(
            lambda: accesses_path.stat().st_size or process.poll() is not None, 40
        )
        if process.poll() == os.EX_TEMPFAIL:
            self.append_event("vm_refused", name)
            return False
        self.append_event(
            "vm_started", name, text=name if domain == "default" else domain
        )
        self.vms.append(Vm(name, process))
        return True

    def kill_vm(self, vm: Vm) -> None:
        if vm.process.poll() is None:
            self.append_event("vm_killed", vm.name)
            vm.process.kill()

    def reap_vms(self) -> None:
        for vm in list(self.vms):
            if (exit_status := vm.process.poll()) is not None:
                log = (self.directory / f"{vm.name}.log").read_text(errors="replace")
                self.append_event("vm_exited", vm.name, exit_status, log)
                self.vms.remove(vm)

    def stop_vms(self) -> None:
        """Has each VM read all of its memory and exit."""
        for vm in list(self.vms):
            vm.process.send_signal(signal.SIGTERM)
        if not wait_until(lambda: not self.vms, 120):
            for vm in list(self.vms):
                self.kill_vm(vm)
            wait_until(lambda: not self.vms, 30)
