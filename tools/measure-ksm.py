#!/usr/bin/env python3
"""Merges the non-zero pages of raw RAM dumps with KSM, swaps them to zram with zstd, and prints the net ratio after each.

Needs root and cgroup v2, and leaves swap, zram and KSM changed. Sizes do not depend on speed, so use an emulated host:
    tools/emulated-host/run --cpus 1 --memory-mib 12288 --timeout 3600 tools/measure-ksm.py --allow-machine-wide-changes corpus/*.ram
"""

import argparse
import contextlib
import mmap
import os
import subprocess
import time
from pathlib import Path

MIB = 1 << 20
KSM_DIRECTORY = Path("/sys/kernel/mm/ksm")
CGROUP_DIRECTORY = Path("/sys/fs/cgroup")
SCAN_COUNT = 3
PAGE_TABLE_ENTRY_BYTES = 8
ZRAM_ENTRY_BYTES = 16
# KSM keeps one for each page in RAM that it has scanned.
RMAP_ITEM_BYTES = 64


def load_dump(path: Path) -> mmap.mmap:
    """Returns a mergeable mapping that has only the non-zero pages of the dump."""
    flags = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS
    mapping = mmap.mmap(-1, path.stat().st_size, flags=flags)
    mapping.madvise(mmap.MADV_NOHUGEPAGE)
    zero_page = bytes(mmap.PAGESIZE)
    with path.open("rb", buffering=MIB) as file:
        while page := file.read(mmap.PAGESIZE):
            if page != zero_page:
                mapping.write(page)
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    mapping.madvise(mmap.MADV_MERGEABLE)
    return mapping


def read_ksm_counter(name: str) -> int:
    return int((KSM_DIRECTORY / name).read_text())


def run_ksm_scans() -> None:
    last_scan = read_ksm_counter("full_scans") + SCAN_COUNT
    for name, value in ("pages_to_scan", 10_000), ("sleep_millisecs", 1), ("run", 1):
        (KSM_DIRECTORY / name).write_text(str(value))
    while read_ksm_counter("full_scans") < last_scan:
        time.sleep(1)
    (KSM_DIRECTORY / "run").write_text("0")


def enable_zram_swap(size: int) -> Path:
    """Returns the device's mm_stat."""
    subprocess.run(["modprobe", "zram"], check=True)
    command = ["zramctl", "--find", "--algorithm", "zstd", "--size", str(size)]
    device = Path(subprocess.check_output(command, text=True).strip())
    subprocess.run(["mkswap", "--quiet", device], check=True)
    subprocess.run(["swapon", "--priority", "32767", device], check=True)
    return Path("/sys/block") / device.name / "mm_stat"


def enter_new_cgroup() -> Path:
    (CGROUP_DIRECTORY / "cgroup.subtree_control").write_text("+memory")
    cgroup = CGROUP_DIRECTORY / f"measure-ksm-{os.getpid()}"
    cgroup.mkdir()
    (cgroup / "cgroup.procs").write_text(str(os.getpid()))
    return cgroup


def read_anonymous_bytes(cgroup: Path) -> int:
    """Counts each physical page once, also if it is in the swap cache."""
    lines = (cgroup / "memory.stat").read_text().splitlines()
    counters = {name: int(value) for name, value in map(str.split, lines)}
    return counters["active_anon"] + counters["inactive_anon"]


def print_ratio(name: str, input_bytes: int, host_bytes: int) -> None:
    print(
        f"{name}: {input_bytes / MIB:.0f} MiB of non-zero pages in {host_bytes / MIB:.0f} MiB,"
        f" net ratio {input_bytes / host_bytes:.2f}",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--allow-machine-wide-changes", action="store_true", required=True
    )
    parser.add_argument("dumps", type=Path, nargs="+")
    dump_paths: list[Path] = parser.parse_args().dumps

    cgroup = enter_new_cgroup()
    mappings = [load_dump(path) for path in dump_paths]
    input_bytes = sum(mapping.tell() for mapping in mappings)
    page_count = input_bytes // mmap.PAGESIZE
    page_table_bytes = page_count * PAGE_TABLE_ENTRY_BYTES

    run_ksm_scans()
    host_bytes = read_anonymous_bytes(cgroup) + page_count * RMAP_ITEM_BYTES
    print_ratio("KSM", input_bytes, host_bytes + page_table_bytes)

    statistics_path = enable_zram_swap(input_bytes + 64 * MIB)
    # The kernel reports that it has reclaimed less than was asked for.
    with contextlib.suppress(BlockingIOError):
        (cgroup / "memory.reclaim").write_text(str(2 * input_bytes))
    stored_bytes, _, allocated_bytes, *_ = map(int, statistics_path.read_text().split())
    remaining_bytes = read_anonymous_bytes(cgroup)
    print(f"{stored_bytes / MIB:.0f} MiB swapped, {remaining_bytes / MIB:.0f} MiB not")
    host_bytes = allocated_bytes + stored_bytes // mmap.PAGESIZE * ZRAM_ENTRY_BYTES
    print_ratio(
        "KSM and zram", input_bytes, host_bytes + remaining_bytes + page_table_bytes
    )


if __name__ == "__main__":
    main()
