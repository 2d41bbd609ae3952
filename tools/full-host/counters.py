"""Reads the kernel's figures for the machine and for single processes."""

import contextlib
import os
from pathlib import Path

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


def read_used_bytes() -> int:
    """Returns the machine's memory that the kernel cannot reclaim without swap."""
    lines = Path("/proc/meminfo").read_text().splitlines()
    fields = dict(line.split()[:2] for line in lines)
    names = ("AnonPages", "Shmem", "PageTables", "KernelStack", "SUnreclaim")
    return 1024 * sum(int(fields[f"{name}:"]) for name in names)


def read_machine_seconds() -> dict[str, float]:
    """Returns the time by state, summed over the cores that this process may use."""
    cpus = {f"cpu{index}" for index in os.sched_getaffinity(0)}
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    user, nice, system, idle, disk, irq, softirq, steal = (
        sum(int(row[column]) for row in rows if row[0] in cpus) / TICKS_PER_SECOND
        for column in range(1, 9)
    )
    return {
        "user": user + nice,
        "kernel": system + irq + softirq,
        "disk": disk,
        "idle": idle,
        "steal": steal,
    }


def read_process_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / TICKS_PER_SECOND


def read_written_bytes(pid: int) -> int:
    lines = Path(f"/proc/{pid}/io").read_text().splitlines()
    return int(dict(line.split(": ") for line in lines)["write_bytes"])


def read_thread_states(pid: int) -> list[tuple[str, str]]:
    """Returns the name and the state letter of each thread."""
    states = []
    for thread_id in os.listdir(f"/proc/{pid}/task"):
        # The thread may have exited since it was listed.
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            text = Path(f"/proc/{pid}/task/{thread_id}/stat").read_text()
            prefix, _, fields = text.rpartition(") ")
            states.append((prefix.partition("(")[2], fields[0]))
    return states
