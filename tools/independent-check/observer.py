"""Records what the kernel shows of the processes: memory, segments, spill files and exits."""

import mmap
import os
import stat
import threading
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from host import Host, Vm
from record import MIB, PLAINTEXT_MARKER

# The budget does not cover the stacks, buffers and libraries of guest.c itself.
GUEST_PROGRAM_BYTES = MIB // 2


def list_open_files(vm: Vm) -> Iterator[tuple[str, os.stat_result, int]]:
    """Yields each file's name, status and an O_PATH descriptor, valid until the next one."""
    with suppress(FileNotFoundError, ProcessLookupError, PermissionError):
        for path in Path(f"/proc/{vm.process.pid}/fd").iterdir():
            with suppress(FileNotFoundError):
                descriptor = os.open(path, os.O_PATH)
                try:
                    # fstat fails with ENOENT on a /proc file whose task has exited.
                    status = os.fstat(descriptor)
                    yield os.readlink(f"/proc/self/fd/{descriptor}"), status, descriptor
                finally:
                    os.close(descriptor)


def open_spill_files(host: Host, vm: Vm) -> Iterator[int]:
    """Yields a descriptor for direct I/O on each spill file of the VM."""
    for _, status, path_descriptor in list_open_files(vm):
        if (
            stat.S_ISREG(status.st_mode)
            and status.st_dev == host.disk.mount_path.stat().st_dev
        ):
            descriptor = os.open(
                f"/proc/self/fd/{path_descriptor}", os.O_RDWR | os.O_DIRECT
            )
            try:
                yield descriptor
            finally:
                os.close(descriptor)


def scan_spill_files(host: Host, vm: Vm) -> None:
    for descriptor in open_spill_files(host, vm):
        with mmap.mmap(-1, 4 * MIB) as buffer:
            os.preadv(descriptor, [buffer], 0)
            content = buffer.read()
        if any(content):
            host.append_event("spill_scanned", vm.name, content.count(PLAINTEXT_MARKER))


def measure_memory(host: Host) -> int:
    """Returns the anonymous and shared memory of the cgroup, less that of the guest programs."""
    lines = (host.cgroup / "memory.stat").read_text().splitlines()
    values = {name: int(value) for name, value in map(str.split, lines)}
    return values["rss"] + values["shmem"] - len(host.vms) * GUEST_PROGRAM_BYTES


def observe_host(host: Host, stop_event: threading.Event) -> None:
    held_segments: set[tuple[str, int]] = set()
    sample_count = 0
    while not stop_event.wait(0.05):
        host.append_event("memory", value=measure_memory(host))
        host.reap_vms()
        sample_count += 1
        if sample_count % 10:
            continue
        for vm in list(host.vms):
            for name, status, _ in list_open_files(vm):
                is_segment = (
                    name.startswith("/memfd:") and stat.S_IMODE(status.st_mode) == 0o400
                )
                if is_segment and (vm.name, status.st_ino) not in held_segments:
                    held_segments.add((vm.name, status.st_ino))
                    host.append_event("segment_held", vm.name, status.st_ino)
