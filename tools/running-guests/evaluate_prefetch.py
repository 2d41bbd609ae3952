#!/usr/bin/env python3
"""Counts the faults that prefetch policies leave, and the pages that they restore in vain, on recorded wake-ups.

Usage: evaluate_prefetch.py GUEST_DIRECTORY CYCLE_INDEX
GUEST_DIRECTORY is a pooled guest's part of the output of `run.py --record-faults`. Prefetching takes no time here.
"""

import bisect
import sys
import zlib
from collections import Counter
from collections.abc import Callable, Iterable
from pathlib import Path

from guest import PAGE_COUNT
from report import print_table

STEP_NAMES = ["read_random_keys", "scan_table"]
CHUNK_PAGES = 512

# Returns the pages to restore with the one that has faulted.
Policy = Callable[[int], Iterable[int]]


def read_trace(path: Path) -> list[int]:
    return list(map(int, path.read_text().split()))


def read_residency(path: Path) -> bytes:
    return zlib.decompress(path.read_bytes())


def get_aligned_window(page: int, size: int) -> range:
    return range(page - page % size, page - page % size + size)


def create_window_policy(size: int) -> Policy:
    return lambda page: get_aligned_window(page, size)


def create_block_policy(cold_pages: list[int], size: int) -> Policy:
    """Blocks of consecutive cold pages, as eviction writes them. Settling rearranges them by similarity."""
    return lambda page: (
        cold_pages[index]
        for index in get_aligned_window(bisect.bisect_left(cold_pages, page), size)
        if index < len(cold_pages)
    )


def create_threshold_policy(size: int, fault_threshold: int) -> Policy:
    fault_counts: Counter[int] = Counter()

    def list_pages(page: int) -> Iterable[int]:
        fault_counts[page // size] += 1
        return (
            get_aligned_window(page, size)
            if fault_counts[page // size] >= fault_threshold
            else []
        )

    return list_pages


def create_cohort_policy(guest_directory: Path, cycle_index: int) -> Policy:
    """The pages of the chunk that left RAM between the same two samples, for the last time before the wake-up."""
    last_resident_indexes = [-1] * PAGE_COUNT
    wake_time = (
        (guest_directory / f"{STEP_NAMES[0]}-{cycle_index}.residency").stat().st_mtime
    )
    samples = [
        path
        for path in sorted(guest_directory.glob("[0-9]*.residency"))
        if path.stat().st_mtime < wake_time
    ]
    for index, residency in enumerate(map(read_residency, samples)):
        last_resident_indexes = [
            index if is_resident else last
            for is_resident, last in zip(residency, last_resident_indexes)
        ]
    return lambda page: (
        other
        for other in get_aligned_window(page, CHUNK_PAGES)
        if last_resident_indexes[other] == last_resident_indexes[page]
    )


def create_history_policy(earlier_trace: list[int], size: int) -> Policy:
    """The next `size` pages of an earlier wake-up, from where it touched the page."""
    positions = {page: position for position, page in enumerate(earlier_trace)}
    return lambda page: (
        earlier_trace[positions[page] :][:size] if page in positions else []
    )


def simulate_policy(policy: Policy, trace: list[int], cold_pages: list[int]) -> str:
    absent_pages, fault_count = set(cold_pages), 0
    for page in trace:
        if page in absent_pages:
            fault_count += 1
            absent_pages.difference_update([page, *policy(page)])
    unused_count = len(set(cold_pages) - absent_pages - set(trace))
    return f"{fault_count:,} | {unused_count:,}"


def evaluate_step(
    guest_directory: Path, step_name: str, cycle_index: int
) -> dict[str, str]:
    trace = read_trace(guest_directory / f"{step_name}-{cycle_index}.faults")
    residency = read_residency(guest_directory / f"{step_name}-{cycle_index}.residency")
    cold_pages = [page for page, is_resident in enumerate(residency) if not is_resident]
    policies = {"None": create_window_policy(1)}
    for size in [8, 16]:
        policies[f"Block of {size}"] = create_block_policy(cold_pages, size)
    for size in [4, 16, 64, 128, 512]:
        policies[f"Window of {size}"] = create_window_policy(size)
    for size, threshold in [
        (16, 2),
        (32, 2),
        (64, 2),
        (128, 2),
        (128, 4),
        (512, 4),
        (512, 8),
        (512, 16),
    ]:
        policies[f"Window of {size} at its fault {threshold}"] = (
            create_threshold_policy(size, threshold)
        )
    policies["Went cold together"] = create_cohort_policy(guest_directory, cycle_index)
    if cycle_index > 0:
        earlier_trace = read_trace(
            guest_directory / f"{step_name}-{cycle_index - 1}.faults"
        )
        policies["Earlier wake-up, next 128"] = create_history_policy(
            earlier_trace, 128
        )
        policies["Earlier wake-up, all"] = create_history_policy(
            earlier_trace, PAGE_COUNT
        )
    return {
        name: simulate_policy(policy, trace, cold_pages)
        for name, policy in policies.items()
    }


def main() -> None:
    results = [
        evaluate_step(Path(sys.argv[1]), name, int(sys.argv[2])) for name in STEP_NAMES
    ]
    header = [
        "Policy",
        "Key reads: faults",
        "Pages in vain",
        "Scan: faults",
        "Pages in vain",
    ]
    print_table(
        "Prefetch policies",
        header,
        [[name, *(result[name] for result in results)] for name in results[0]],
    )


if __name__ == "__main__":
    main()
