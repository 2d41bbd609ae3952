#!/usr/bin/env python3
"""Replays a recorded wake-up in a stand-in VM: this process, with the recorded guest's RAM, evicted and recompressed.

Usage: replay.py GUEST_DIRECTORY BUILD_DIRECTORY
GUEST_DIRECTORY is a pooled guest's part of the output of `run.py --record-faults`. BUILD_DIRECTORY is as for run.py,
with `libcoldpool.so` added. The stand-in does not compute between accesses, so prefetching has less time than in a guest.
"""

import ctypes
import mmap
import resource
import sys
import tempfile
import time
from pathlib import Path

from evaluate_prefetch import STEP_NAMES, read_trace
from guest import (
    PAGE_SIZE,
    RAM_BYTES,
    TIMEOUT_SECONDS,
    BenchmarkError,
    Guest,
    sum_kib_fields,
)


def read_counters() -> list[float]:
    usage = resource.getrusage(resource.RUSAGE_THREAD)
    resident_mib = sum_kib_fields("/proc/self/status", "RssAnon") >> 20
    return [
        time.monotonic(),
        time.process_time(),
        usage.ru_minflt + usage.ru_majflt,
        resident_mib,
    ]


def replay_trace(ram: mmap.mmap, trace: list[int]) -> str:
    before = read_counters()
    for page_index in trace:
        ram[page_index * PAGE_SIZE]
    increases = [end - start for start, end in zip(before, read_counters())]
    return "{:.2f} s, {:.2f} CPU-s, {} faults, {} MiB".format(*increases)


def main() -> None:
    guest_directory, build_directory = (
        Path(argument).resolve() for argument in sys.argv[1:]
    )
    library = ctypes.CDLL(str(build_directory / "libcoldpool.so"))

    def call_library(name: str, *arguments: object) -> None:
        if (result := getattr(library, name)(*arguments)) < 0:
            raise BenchmarkError(f"{name} returned {result}")

    content = (guest_directory / "guest.ram").read_bytes()
    ram = mmap.mmap(-1, RAM_BYTES, flags=mmap.MAP_PRIVATE)
    ram.write(content)
    region = ctypes.byref(ctypes.c_char.from_buffer(ram)), ctypes.c_size_t(RAM_BYTES)
    client = ctypes.c_void_p()
    with tempfile.TemporaryDirectory(dir="/var/tmp") as directory:
        guest = Guest("replay", 0, build_directory, Path(directory))
        guest.directory.mkdir()
        with guest.cleanup:
            socket_path = guest.start_service(build_directory, Path(directory) / "run")
            call_library(
                "coldpool_connect", bytes(socket_path), b"replay", ctypes.byref(client)
            )
            call_library("coldpool_register_region", client, *region)
            call_library(
                "coldpool_evict_range", client, *region, TIMEOUT_SECONDS * 1000
            )
            guest.run_coldpool("compact")
            for name in STEP_NAMES:
                print(
                    f"{build_directory.name} {name}: {replay_trace(ram, read_trace(guest_directory / f'{name}-0.faults'))}"
                )
            if ram[:] != content:
                raise BenchmarkError("the restored RAM differs from guest.ram")
            call_library("coldpool_close", client)


if __name__ == "__main__":
    main()
