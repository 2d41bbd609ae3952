"""The scenario of tools/check-kvm-guest, which runs inside the emulated host.

Every step waits for a state and never for a time, so the emulator's speed decides nothing.
"""

import ctypes
import fcntl
import json
import os
import re
import socket
import subprocess
import sys
import termios
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

COLDPOOL, INITRAMFS = sys.argv[1:]
MIB = 1 << 20
PAGE_SIZE = 4096
MADV_PAGEOUT = 21
RAM_BYTES = 160 * MIB
STOPPED_PATTERN = r"stopped: 2 vCPUs, \d+ pages verified\n"
KERNEL_ARGUMENTS = "console=ttyS0 quiet no_timer_check mitigations=off cryptomgr.notests oops=panic panic=-1"
# QEMU_VM_COMMAND, MIG_CMD_POSTCOPY_RAM_DISCARD, a length, a version and the RAM block's name.
DISCARD_COMMAND_PATTERN = re.compile(rb"\x08\x00\x06..\x00\x06pc\.ram\x00", re.DOTALL)
# Turns a hang into a failure. No passing step waits this long.
TIMEOUT_SECONDS = 300
TRACING_DIRECTORY = Path("/sys/kernel/tracing")
START_TIME = time.monotonic()


class CheckError(Exception):
    pass


def require(condition: bool, message: str) -> None:
    if not condition:
        raise CheckError(message)


def print_step(description: str) -> None:
    print(f"[{time.monotonic() - START_TIME:4.0f} s] {description}", flush=True)


def wait_until(description: str, predicate: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not predicate():
        require(
            time.monotonic() < deadline,
            f"timeout after {TIMEOUT_SECONDS} s: {description}",
        )
        time.sleep(0.5)


def run_coldpool(*arguments: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run(
        [COLDPOOL, *arguments], capture_output=True, text=True, check=False
    )


def get_vm_status(pid: int) -> dict[str, Any]:
    """Returns the status of a connected VM, or an empty one while the service does not have it."""
    status = json.loads(run_coldpool("status", "--json").stdout or '{"domains": []}')
    vms = (vm for domain in status["domains"] for vm in domain["vms"])
    return next((vm for vm in vms if vm["pid"] == pid and vm["is_connected"]), {})


class Service:
    def start(self) -> None:
        self.process = subprocess.Popen(
            [
                COLDPOOL,
                "serve",
                "--budget",
                "1GiB",
                "--domain",
                "default",
                "--log-level",
                "warn",
            ]
        )
        wait_until(
            "the service answers", lambda: run_coldpool("status").returncode == 0
        )

    def kill(self) -> None:
        require(
            self.process.poll() is None,
            f"the service exited with status {self.process.returncode}",
        )
        self.process.kill()
        self.process.wait()


class Monitor:
    """A QMP connection."""

    def __init__(self, connection: socket.socket) -> None:
        connection.settimeout(TIMEOUT_SECONDS)
        self.stream = connection.makefile("rw")
        self.execute("qmp_capabilities")

    def execute(self, command: str, **arguments: object) -> Any:
        arguments = {name.replace("_", "-"): value for name, value in arguments.items()}
        print(
            json.dumps({"execute": command, "arguments": arguments}),
            file=self.stream,
            flush=True,
        )
        for message in map(json.loads, self.stream):
            require("error" not in message, f"{command} failed: {message}")
            if "return" in message:
                return message["return"]
        raise CheckError(f"QEMU exited during {command}")


class VmProcess:
    """A VMM whose standard streams are the console of the guest of guest_init.c."""

    def __init__(self, name: str, arguments: list[str], descriptors: list[int]) -> None:
        self.name = name
        self.console_path = Path(f"/run/{name}.console")
        # Cloud Hypervisor reads only a terminal.
        self.input_descriptor, terminal = os.openpty()
        with self.console_path.open("wb") as console:
            self.process = subprocess.Popen(
                [COLDPOOL, *arguments],
                stdin=terminal,
                stdout=console,
                pass_fds=descriptors,
            )
        os.close(terminal)

    def read_console(self) -> str:
        return self.console_path.read_text(errors="replace")

    def wait_until(self, description: str, predicate: Callable[[], object]) -> None:
        def poll() -> object:
            require(
                self.process.poll() is None,
                f"{self.name} exited with status {self.process.returncode}",
            )
            return predicate()

        wait_until(description, poll)

    def wait_for_line(self, pattern: str, offset: int = 0) -> None:
        self.wait_until(
            f"the guest prints {pattern!r}",
            lambda: re.search(pattern, self.read_console()[offset:]),
        )

    def send_command(self, command: str, response_pattern: str) -> None:
        offset = len(self.read_console())
        os.write(self.input_descriptor, f"{command}\n".encode())
        self.wait_for_line(response_pattern, offset)

    def start_sweeping(self) -> None:
        self.send_command("r", "running\n")

    def stop_sweeping(self) -> None:
        """Returns once the guest has verified every page again."""
        self.send_command("s", STOPPED_PATTERN)

    def verify_memory(self) -> None:
        self.send_command("rs", STOPPED_PATTERN)

    def wait_for_status(self, field: str, minimum: int) -> None:
        self.wait_until(
            f"{field} of {self.name} reaches {minimum}",
            lambda: get_vm_status(self.process.pid).get(field, -1) >= minimum,
        )


class Vm(VmProcess):
    """A pooled QEMU process with the guest of guest_init.c."""

    def __init__(
        self, name: str, *, idle_threshold: str = "0s", is_incoming: bool = False
    ) -> None:
        connection, qemu_connection = socket.socketpair()
        # Before Linux 6.13, a VM that is offered SVM is not pooled.
        command = f"""
            run --socket /run/coldpool/domains/default/pool.sock --idle-threshold {idle_threshold} --
            qemu-system-x86_64 -name {name} -nodefaults -display none -no-reboot -accel kvm -cpu host,svm=off
            -smp 2,sockets=2 -m {RAM_BYTES}B
            -chardev socket,id=monitor,fd={qemu_connection.fileno()} -mon monitor,mode=control
            -serial stdio -kernel /boot/vmlinux -initrd {INITRAMFS} {"-incoming defer" if is_incoming else ""}
        """.split()
        command += [
            "-append",
            KERNEL_ARGUMENTS,
        ]
        with qemu_connection:
            super().__init__(name, command, [qemu_connection.fileno()])
        self.monitor = Monitor(connection)

    def get_ram_address(self) -> int:
        text = self.monitor.execute("human-monitor-command", command_line="gpa2hva 0")
        return int(text.split()[-1], 16)

    def get_present_page_count(self) -> int:
        """Asks the kernel how many pages of guest RAM are mapped."""
        with open(f"/proc/{self.process.pid}/pagemap", "rb") as pagemap:
            pagemap.seek(self.get_ram_address() // PAGE_SIZE * 8)
            entries = memoryview(pagemap.read(RAM_BYTES // PAGE_SIZE * 8)).cast("Q")
        return sum(entry >> 63 for entry in entries)

    def swap_out_memory(self) -> None:
        vector = (ctypes.c_size_t * 2)(self.get_ram_address(), RAM_BYTES)
        pidfd = os.pidfd_open(self.process.pid)
        result = ctypes.CDLL(None).process_madvise(pidfd, vector, 1, MADV_PAGEOUT, 0)
        require(result == RAM_BYTES, f"process_madvise returned {result}")

    def request_eviction(self) -> subprocess.CompletedProcess[str]:
        return run_coldpool("evict", "--timeout", f"{TIMEOUT_SECONDS}s", self.name)

    def evict_memory(self) -> None:
        """Evicts every page. The guest is paused meanwhile, so that none returns before they are counted."""
        self.wait_for_status("region_bytes", RAM_BYTES)
        self.monitor.execute("stop")
        result = self.request_eviction()
        page_count = self.get_present_page_count()
        require(
            result.returncode == 0 and page_count == 0,
            f"{page_count} pages are still in RAM: {result}",
        )
        self.monitor.execute("cont")

    @contextmanager
    def evict_repeatedly(self) -> Iterator[None]:
        """An eviction may be incomplete, since it races the guest, a migration or the service's death."""
        is_finished = threading.Event()

        def evict() -> None:
            while not is_finished.wait(1):
                self.request_eviction()

        thread = threading.Thread(target=evict, daemon=True)
        thread.start()
        yield
        is_finished.set()
        thread.join()

    def get_migration(self) -> Any:
        migration = self.monitor.execute("query-migrate")
        require(
            migration["status"] not in ("failed", "postcopy-paused"),
            f"the migration failed: {migration}",
        )
        return migration

    def wait_for_migration(self) -> None:
        self.wait_until(
            "the migration completes",
            lambda: self.get_migration()["status"] == "completed",
        )


class Relay:
    """Starts a migration and meters its stream, so that the scenario decides how far it gets."""

    def __init__(self, source: Vm, destination: Vm) -> None:
        path = f"/run/{destination.name}.migration"
        destination.monitor.execute("migrate-incoming", uri=f"unix:{path}")
        self.destination = socket.socket(socket.AF_UNIX)
        self.destination.connect(path)
        with socket.create_server(f"{path}-relay", family=socket.AF_UNIX) as listener:
            source.monitor.execute("migrate", uri=f"unix:{path}-relay")
            self.source = listener.accept()[0]
        subprocess.Popen(
            "cat", stdin=self.destination.fileno(), stdout=self.source.fileno()
        )

    def receive_bytes(self, byte_count: int) -> bytes:
        data = self.source.recv(byte_count, socket.MSG_WAITALL)
        require(len(data) == byte_count, "the migration stream ended early")
        return data

    def forward_bytes(self, byte_count: int) -> None:
        self.destination.sendall(self.receive_bytes(byte_count))

    def forward_discards_slowly(self) -> None:
        """Postcopy starts by discarding the dirty pages. In a large guest that takes seconds, and races the client."""
        data = b""
        while not (discard := DISCARD_COMMAND_PATTERN.search(data)):
            data += self.receive_bytes(PAGE_SIZE)
        data += self.receive_bytes(4 * PAGE_SIZE)
        self.destination.sendall(data[: discard.start()])
        for offset in range(discard.start(), len(data), 64):
            self.destination.sendall(data[offset : offset + 64])
            # Bytes that queued up would be executed in one burst.
            while True:
                time.sleep(0.02)
                if not any(fcntl.ioctl(self.destination, termios.TIOCOUTQ, bytes(4))):
                    break

    def forward_remainder(self) -> None:
        subprocess.Popen(
            "cat", stdin=self.source.fileno(), stdout=self.destination.fileno()
        )


def check_dead_service(vm: Vm, service: Service) -> None:
    print_step("eviction, then verification with the service killed")
    vm.evict_memory()
    service.kill()
    vm.verify_memory()
    service.start()


def check_dying_service(vm: Vm, service: Service) -> None:
    print_step("verification while evictions run and the service is killed")
    vm.evict_memory()
    vm.start_sweeping()
    with vm.evict_repeatedly():
        vm.wait_for_status(
            "refault_count", get_vm_status(vm.process.pid).get("refault_count", 0) + 500
        )
        service.kill()
    vm.stop_sweeping()


def migrate_guest(source: Vm, name: str, *, is_postcopy: bool) -> Vm:
    print_step(
        f"{name}: migration of an evicted guest that verifies and rewrites its pages"
    )
    destination = Vm(name, is_incoming=True)
    for vm in source, destination:
        vm.monitor.execute(
            "migrate-set-capabilities",
            capabilities=[{"capability": "postcopy-ram", "state": is_postcopy}],
        )
    # Not one page fits this downtime, so precopy cannot complete. The slow postcopy leaves pages for the guest to request.
    source.monitor.execute(
        "migrate-set-parameters",
        downtime_limit=1,
        avail_switchover_bandwidth=MIB,
        max_postcopy_bandwidth=MIB,
    )
    source.evict_memory()
    relay = Relay(source, destination)
    relay.forward_bytes(MIB)
    # Writes are logged by now, so this leaves several MiB of scattered pages for the second pass.
    source.verify_memory()
    source.start_sweeping()
    with source.evict_repeatedly():
        while source.get_migration()["ram"]["dirty-sync-count"] < 2:
            relay.forward_bytes(MIB)
    if is_postcopy:
        # With one CPU, the client's threads overlap QEMU's discards only if they wait for the disk.
        destination.swap_out_memory()
        source.monitor.execute("migrate-start-postcopy")
        relay.forward_discards_slowly()
    else:
        source.monitor.execute(
            "migrate-set-parameters", downtime_limit=TIMEOUT_SECONDS * 1000
        )
    relay.forward_remainder()
    for vm in destination, source:
        vm.wait_for_migration()
    request_count = source.get_migration()["ram"]["postcopy-requests"]
    print_step(f"{name}: completed with {request_count} page requests")
    require(
        is_postcopy == (request_count > 0),
        f"{request_count} page requests contradict is_postcopy={is_postcopy}",
    )
    source.process.kill()
    source.process.wait()
    destination.stop_sweeping()
    return destination


def check_guest() -> None:
    require(
        Path("/mnt/parameters").exists(),
        "this formats /dev/vdb, so it runs only in the emulated host",
    )
    (TRACING_DIRECTORY / "events/kvm/kvm_async_pf_not_present/enable").write_text("1")
    require(
        Path("/sys/module/kvm_amd/parameters/npt").read_text() == "Y\n",
        "kvm_amd runs without nested paging",
    )
    subprocess.run("mkswap --quiet /dev/vdb && swapon /dev/vdb", shell=True, check=True)
    service = Service()
    service.start()
    print_step("boot")
    # Probes for idle pages would slow the boot severalfold.
    run_coldpool("mode", "off").check_returncode()
    vm = Vm("first", idle_threshold="2s")
    vm.wait_for_line(STOPPED_PATTERN)
    print_step("idle eviction")
    run_coldpool("mode", "on").check_returncode()
    vm.wait_for_status("evicted_bytes", 32 * MIB)
    vm.verify_memory()
    check_dead_service(vm, service)
    vm = migrate_guest(vm, "precopy", is_postcopy=False)
    vm = migrate_guest(vm, "postcopy", is_postcopy=True)
    check_dying_service(vm, service)
    async_fault_count = (
        (TRACING_DIRECTORY / "trace").read_text().count("kvm_async_pf_not_present")
    )
    require(async_fault_count > 0, "KVM delivered no asynchronous page fault")
    print_step(
        f"PASS on Linux {os.uname().release}: {vm.read_console().splitlines()[-1]}, {async_fault_count} asynchronous faults"
    )


def main() -> None:
    try:
        check_guest()
    except Exception:
        for path in Path("/run").glob("*.console"):
            print(f"--- {path.name}\n{path.read_text(errors='replace')[-4000:]}")
        print(run_coldpool("status").stdout, flush=True)
        raise


if __name__ == "__main__":
    main()
