"""Doctors the record of a passing run, to show that the check of each promise can fail."""

import signal
from collections.abc import Iterator
from dataclasses import replace

from checker import CHECKS, STALL_LIMIT_NS
from record import ACCESS, READ, WRITE, Event, Record


def doctor_record(record: Record) -> Iterator[tuple[str, str, Record]]:
    """Yields the violated promise, a description and the doctored record."""
    exited = next(e for e in record.select_events("vm_exited") if e.value == 0)
    vm, now_ns = exited.vm, exited.time_ns
    accesses = list(record.iterate_accesses(vm))
    first_digests = {a[2]: a[1] for a in reversed(accesses) if a[3] == WRITE}
    last_digests = {a[2]: a[1] for a in accesses}
    unit = next(
        u for u, d in last_digests.items() if d and first_digests[u] not in (0, d)
    )

    def add_read(time_ns: int, digest: int) -> Record:
        data = record.accesses[vm] + ACCESS.pack(time_ns, digest, unit, READ, 0)
        return replace(record, accesses={**record.accesses, vm: data})

    def add_events(*events: Event) -> Record:
        return replace(record, events=[*record.events, *events])

    yield "P1", "a read of zeros", add_read(now_ns, 0)
    yield "P1", "a stale read", add_read(now_ns, first_digests[unit])
    yield "P2", "a late read", add_read(now_ns + 3 * STALL_LIMIT_NS, last_digests[unit])

    started = Event(now_ns, "vm_started", "other", text="other domain")
    held = replace(record.select_events("segment_held")[0], vm="other")
    yield "P3", "a segment in two domains", add_events(started, held)
    yield "P3", "plaintext on disk", add_events(Event(now_ns, "spill_scanned", vm, 1))

    stopped = Event(now_ns, "vm_exited", "other", -signal.SIGBUS, "coldpool: 0x1000")
    damaged = Event(now_ns, "spill_damaged", "other")
    yield "P4", "a stop without damage", add_events(stopped)
    yield (
        "P4",
        "a stop without a message",
        add_events(damaged, replace(stopped, text="")),
    )

    budget = record.select_events("budget")[0].value
    yield "P5", "a byte too many", add_events(Event(now_ns, "memory", value=budget + 1))
    yield "P5", "a leaked byte", add_events(Event(now_ns, "leaked", value=1))


def run_self_test(record: Record) -> bool:
    """Returns whether every doctored record was reported."""
    has_passed = True
    for promise, description, doctored in doctor_record(record):
        violation = next(CHECKS[promise](doctored), None)
        print(f"self-test, {description}: {promise}: {violation or 'NOT REPORTED'}")
        has_passed &= violation is not None
    return has_passed
