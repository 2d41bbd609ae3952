"""Keeps the host full, and injects a seeded sequence of faults and operator commands."""

import itertools
import mmap
import os
import random
import signal
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager

from host import Host, Vm
from observer import open_spill_files, scan_spill_files
from record import MIB

FAULT_DURATION_S = 7
Fault = Callable[[], AbstractContextManager[None]]


class Driver:
    def __init__(self, host: Host, seed: int, vm_mib: int, max_vms: int | None) -> None:
        self.host = host
        self.random = random.Random(seed)
        self.vm_mib = vm_mib
        self.max_vms = max_vms
        self.vm_indexes = itertools.count()

    def start_vms(self) -> None:
        """Starts VMs until the service refuses one or `max_vms` run, at most 64."""
        for index in itertools.islice(self.vm_indexes, 64):
            if len(self.host.vms) == self.max_vms:
                return
            domain = self.random.choice(["default", "default", "first", "second"])
            interface = self.random.choice(["api", "run", "qemu"])
            seed = self.random.getrandbits(63)
            if not self.host.start_vm(
                f"vm{index}", domain, interface, self.vm_mib, seed
            ):
                return

    def choose_vm(self) -> Vm | None:
        """Returns None if every VM has exited. The next round starts new ones."""
        vms = list(self.host.vms)
        return self.random.choice(vms) if vms else None

    @contextmanager
    def stop_service(self, signal_number: int) -> Iterator[None]:
        self.host.service.send_signal(signal_number)
        self.host.service.wait(60)
        yield
        self.host.start_service()

    @contextmanager
    def pause_service(self) -> Iterator[None]:
        self.host.service.send_signal(signal.SIGSTOP)
        yield
        self.host.service.send_signal(signal.SIGCONT)

    @contextmanager
    def pause_vm(self) -> Iterator[None]:
        if (vm := self.choose_vm()) is None:
            yield
            return
        self.host.append_event("vm_paused", vm.name)
        vm.process.send_signal(signal.SIGSTOP)
        yield
        vm.process.send_signal(signal.SIGCONT)
        self.host.append_event("vm_resumed", vm.name)

    @contextmanager
    def kill_vm(self) -> Iterator[None]:
        if vm := self.choose_vm():
            self.host.kill_vm(vm)
        yield

    def damage_spill_file(self) -> None:
        """Overwrites the first page of each MiB of one VM's spill file."""
        if (vm := self.choose_vm()) is None:
            return
        for descriptor in open_spill_files(self.host, vm):
            self.host.append_event("spill_damaged", vm.name)
            with mmap.mmap(-1, mmap.PAGESIZE) as page:
                page.write(self.random.randbytes(mmap.PAGESIZE))
                for offset in range(0, os.fstat(descriptor).st_size, MIB):
                    os.pwrite(descriptor, page, offset)

    def run_operator_command(self) -> None:
        """A command may fail or time out on a full host, so its result is only recorded."""
        if (vm := self.choose_vm()) is None:
            return
        target = [vm.name, "--timeout=2s"]
        arguments = self.random.choice(
            [
                ["evict", *target],
                ["restore", *target],
                ["resume", *target],
                ["set", *target, f"--idle-threshold={self.random.randrange(4)}s"],
                ["set", *target, f"--min-resident={self.random.choice([0, 16])}MiB"],
                ["compact", "--timeout=2s"],
                ["reload"],
            ]
        )
        result = self.host.run_command(*arguments)
        text = f"{' '.join(arguments)}: {result.stdout}{result.stderr}"
        self.host.append_event("command", value=result.returncode, text=text)

    def generate_faults(
        self, faults: dict[str, Fault]
    ) -> Iterator[AbstractContextManager[None]]:
        """Yields every fault once, in a random order, and repeats that."""
        while True:
            for name in self.random.sample(list(faults), len(faults)):
                self.host.append_event("fault", text=name)
                yield faults[name]()

    def run_faults(self, duration_s: float) -> None:
        """Each round overlaps a fault of the service with one of a VM or the disk."""
        service_faults = self.generate_faults(
            {
                "kill_service": lambda: self.stop_service(signal.SIGKILL),
                "terminate_service": lambda: self.stop_service(signal.SIGTERM),
                "pause_service": self.pause_service,
            }
        )
        other_faults = self.generate_faults(
            {
                "kill_vm": self.kill_vm,
                "pause_vm": self.pause_vm,
                "fill_disk": self.host.disk.fill_disk,
                "freeze_disk": self.host.disk.freeze_disk,
            }
        )
        deadline = time.monotonic() + duration_s
        while time.monotonic() < deadline and self.host.service.poll() is None:
            self.start_vms()
            for _ in range(3):
                self.run_operator_command()
            self.host.record_status()
            for vm in list(self.host.vms):
                scan_spill_files(self.host, vm)
            if self.random.random() < 0.4:
                self.damage_spill_file()
            with next(other_faults):
                time.sleep(self.random.uniform(0, 3))
                if self.host.service.poll() is not None:
                    break
                with next(service_faults):
                    time.sleep(FAULT_DURATION_S)
        if (exit_status := self.host.service.poll()) is not None:
            self.host.append_event("service_exited", value=exit_status)
