"""Replays a record against the five promises of docs/guarantees.md."""

import os
import signal
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator

from record import MIB, READ, Kind, Record

SECOND_NS = 10**9
# Shorter than each outage of the service, so an access that waits for the service exceeds it.
STALL_LIMIT_NS = 5 * SECOND_NS
# A VM tries a failed disk again every 5 s.
DISK_RETRY_NS = 5 * SECOND_NS


def check_reads(record: Record) -> Iterator[str]:
    for vm in record.accesses:
        expected_digests: dict[int, int] = {}
        for time_ns, digest, unit, operation, _ in record.iterate_accesses(vm):
            if operation != READ:
                expected_digests[unit] = digest
            elif digest != (expected := expected_digests.get(unit, 0)):
                yield f"{vm} read {digest:#x}, not {expected:#x}, from unit {unit} at {time_ns}"


def list_intervals(
    record: Record, start_kind: Kind, end_kind: Kind, vm: str
) -> list[tuple[int, int]]:
    starts = record.select_events(start_kind, vm)
    ends = record.select_events(end_kind, vm)
    return [(a.time_ns, b.time_ns) for a, b in zip(starts, ends, strict=True)]


def measure_stalls(record: Record) -> Iterator[tuple[int, str, int]]:
    """Yields duration_ns, VM and end time of each gap above 0.1 s in a thread's accesses.

    The duration excludes pauses of the VM and freezes of the spill disk.
    """
    freezes = list_intervals(record, "disk_frozen", "disk_thawed", "")
    for started in record.select_events("vm_started"):
        vm = started.vm
        excluded = [(start, end + DISK_RETRY_NS) for start, end in freezes]
        excluded += list_intervals(record, "vm_paused", "vm_resumed", vm)
        ends = record.select_events("vm_killed", vm)
        ends += record.select_events("vm_exited", vm)
        times: defaultdict[int, set[int]] = defaultdict(set)
        for time_ns, _, _, _, thread in record.iterate_accesses(vm):
            times[thread].add(time_ns)
        for thread_times in times.values() or [set()]:
            # A thread of a VM that exited with status 0 has finished its work.
            if ends[0].kind == "vm_killed" or ends[0].value != 0:
                thread_times.add(ends[0].time_ns)
            previous_ns = started.time_ns
            for time_ns in sorted(thread_times):
                if time_ns - previous_ns > SECOND_NS // 10:
                    duration_ns = subtract_intervals(previous_ns, time_ns, excluded)
                    yield duration_ns, vm, time_ns
                previous_ns = time_ns


def subtract_intervals(start: int, end: int, intervals: list[tuple[int, int]]) -> int:
    """Returns the length of the part of start..end that no interval covers."""
    length = 0
    for interval_start, interval_end in sorted(intervals):
        length += max(0, min(interval_start, end) - start)
        start = max(start, interval_end)
    return length + max(0, end - start)


def check_progress(record: Record) -> Iterator[str]:
    for duration_ns, vm, time_ns in measure_stalls(record):
        if duration_ns > STALL_LIMIT_NS:
            yield f"{vm} stalled for {duration_ns / SECOND_NS:.1f} s, until {time_ns}"


def check_isolation(record: Record) -> Iterator[str]:
    domains = {event.vm: event.text for event in record.select_events("vm_started")}
    holders: defaultdict[int, set[str]] = defaultdict(set)
    for event in record.select_events("segment_held"):
        holders[event.value].add(domains[event.vm])
    for inode, holder_domains in holders.items():
        if len(holder_domains) > 1:
            yield f"the trust domains {sorted(holder_domains)} held segment {inode}"
    for event in record.select_events("spill_scanned"):
        if event.value:
            yield f"the spill file of {event.vm} has {event.value} plaintext markers"


def check_exits(record: Record) -> Iterator[str]:
    for event in record.select_events("service_exited"):
        yield f"the service exited with status {event.value}"
    for event in record.select_events("vm_exited"):
        was_killed = bool(record.select_events("vm_killed", event.vm))
        if event.value == 0 or (was_killed and event.value == -signal.SIGKILL):
            continue
        description = f"{event.vm} exited with status {event.value}"
        if not record.select_events("spill_damaged", event.vm):
            yield f"{description} without damage of its own: {event.text!r}"
        elif event.value not in (-signal.SIGBUS, -signal.SIGKILL, os.EX_IOERR):
            yield f"{description}, not by SIGBUS, SIGKILL or EFAULT: {event.text!r}"
        elif not any(
            line.startswith("coldpool:") and "0x" in line
            for line in event.text.splitlines()
        ):
            yield f"{description} and reported no address: {event.text!r}"


def check_memory(record: Record) -> Iterator[str]:
    budget = record.select_events("budget")[0].value
    for event in record.select_events("memory"):
        if event.value > budget:
            yield f"{event.value / MIB:.1f} MiB exceed the budget of {budget // MIB} at {event.time_ns}"
    for event in record.select_events("leaked"):
        if event.value:
            yield f"the service counts {event.value} bytes after all VMs have exited"


CHECKS: dict[str, Callable[[Record], Iterator[str]]] = {
    "P1": check_reads,
    "P2": check_progress,
    "P3": check_isolation,
    "P4": check_exits,
    "P5": check_memory,
}


def summarize_record(record: Record) -> dict[str, float]:
    """Returns figures that show how much the run has tested."""
    counts: Counter[str] = Counter(event.kind for event in record.events)
    peak_bytes = max(event.value for event in record.select_events("memory"))
    longest_stall_ns = max((stall[0] for stall in measure_stalls(record)), default=0)
    return {
        "reads": sum(
            access[3] == READ
            for vm in record.accesses
            for access in record.iterate_accesses(vm)
        ),
        "longest_stall_s": round(longest_stall_ns / SECOND_NS, 1),
        "peak_budget_share": round(
            peak_bytes / record.select_events("budget")[0].value, 3
        ),
        "peak_spilled_record_mib": max(
            (event.value // MIB for event in record.select_events("records_spilled")),
            default=0,
        ),
        "vm_stopped": sum(
            event.value != 0 and not record.select_events("vm_killed", event.vm)
            for event in record.select_events("vm_exited")
        ),
        **counts,
        **Counter(event.text for event in record.select_events("fault")),
    }
