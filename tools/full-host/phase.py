"""Runs one phase on all VMs, and measures where its time goes."""

import random
import selectors
import statistics
import time
from collections import Counter
from collections.abc import Callable
from typing import Any

from counters import (
    read_machine_seconds,
    read_process_seconds,
    read_thread_states,
    read_used_bytes,
    read_written_bytes,
)
from vm_host import GIB, Host, read_reply, send_command

BUCKETS_PER_OCTAVE = 8
PHASE_TIMEOUT_SECONDS = 1000
SAMPLE_INTERVAL_SECONDS = 0.05
VM_STATES = ("guest", "client", "uninterruptible", "asleep")
Reply = dict[str, Any]
Row = dict[str, float]


def compute_percentile(replies: list[Reply], histogram_name: str, share: float) -> int:
    """Returns the upper bound of the bucket, in microseconds."""
    counts = [
        sum(column) for column in zip(*(reply[histogram_name] for reply in replies))
    ]
    remaining_count = share * sum(counts)
    for bucket, count in enumerate(counts):
        if (remaining_count := remaining_count - count) <= 0:
            return round(float(2 ** (bucket / BUCKETS_PER_OCTAVE)))
    raise ValueError(f"share {share} exceeds 1")


def classify_vm(pid: int) -> str:
    """Returns what the VM waits for. One that is `asleep` waits for the service or for a timer."""
    threads = read_thread_states(pid)
    if ("vcpu", "R") in threads:
        return "guest"
    states = {state for name, state in threads if name != "vcpu"}
    return (
        "client" if "R" in states else "uninterruptible" if "D" in states else "asleep"
    )


def convert_to_percent(values: dict[str, float], suffix: str) -> Row:
    total = sum(values.values()) or 1
    return {
        f"{name}_{suffix}": round(100 * value / total) for name, value in values.items()
    }


def summarize_replies(replies: list[Reply]) -> Row:
    """`replies` are in the order in which the VMs finished."""

    def sum_field(name: str) -> float:
        return float(sum(reply.get(name, 0) for reply in replies))

    running, queued = sum_field("guest_cpu_seconds"), sum_field("guest_queue_seconds")
    row = {
        "guest_cpu_s": running,
        "client_cpu_s": sum_field("process_seconds") - running,
    }
    blocked = max(0, sum_field("guest_wall_seconds") - running - queued)
    row |= convert_to_percent(
        {"running": running, "queued": queued, "blocked": blocked}, "percent"
    )
    cpu_times = [reply["process_seconds"] for reply in replies]
    if any(cpu_times):
        last_cpu_times = cpu_times[len(cpu_times) * 9 // 10 :]
        row["last_cpu_ratio"] = statistics.mean(last_cpu_times) / statistics.mean(
            cpu_times
        )
    for name in ("access", "arrival"):
        if count := sum(sum(reply.get(name, [])) for reply in replies):
            row["access_count"] = count
            for label, share in (("p50", 0.5), ("p99", 0.99), ("max", 1)):
                row[f"{name}_{label}_us"] = compute_percentile(replies, name, share)
    return row


def run_phase(
    host: Host, commands: list[str], action: Callable[[], None] | None
) -> Row:
    """Sends `commands[i]` to VM i and runs `action` meanwhile. States are sampled until 90% have finished."""
    service = host.service
    service_start_seconds = read_process_seconds(service.pid) if service else 0
    vm_start_seconds = {vm: read_process_seconds(vm.pid) for vm in host.vms}
    initial_written_bytes = sum(read_written_bytes(vm.pid) for vm in host.vms)
    machine_start, start_time = read_machine_seconds(), time.monotonic()
    selector = selectors.DefaultSelector()
    for vm, command in zip(host.vms, commands):
        send_command(vm, command)
        assert vm.stdout
        selector.register(vm.stdout, selectors.EVENT_READ, vm)
    if action:
        action()
    action_seconds = time.monotonic() - start_time

    replies: list[Reply] = []
    vm_states: Counter[str] = Counter()
    machine_end, peak_bytes = None, 0
    while pending_keys := list(selector.get_map().values()):
        if time.monotonic() - start_time > PHASE_TIMEOUT_SECONDS:
            raise SystemExit(
                f"FAIL: {len(pending_keys)} VMs did not finish in {PHASE_TIMEOUT_SECONDS} s"
            )
        if not machine_end:
            vm_states[classify_vm(random.choice(pending_keys).data.pid)] += 1
        for key, _ in selector.select(SAMPLE_INTERVAL_SECONDS):
            replies.append(read_reply(key.data) | {"vm": key.data})
            selector.unregister(key.fileobj)
        peak_bytes = max(peak_bytes, read_used_bytes())
        if not machine_end and len(replies) >= 0.9 * len(commands):
            machine_end = read_machine_seconds()
    machine_end = machine_end or read_machine_seconds()

    vm_seconds = {
        vm: read_process_seconds(vm.pid) - start
        for vm, start in vm_start_seconds.items()
    }
    replies.sort(key=lambda reply: reply["end_time"])
    for reply in replies:
        reply["process_seconds"] = vm_seconds.pop(reply["vm"])
    times = [reply["end_time"] - start_time for reply in replies] or [action_seconds]
    row = {
        "half_s": times[len(times) // 2],
        "p90_s": times[len(times) * 9 // 10],
        "last_s": times[-1],
    }
    machine_seconds = {
        name: value - machine_start[name] for name, value in machine_end.items()
    }
    row |= convert_to_percent(machine_seconds, "percent")
    row |= convert_to_percent(
        {name: vm_states[name] for name in VM_STATES}, "vm_percent"
    )
    row |= summarize_replies(replies)
    row["client_cpu_s"] += sum(vm_seconds.values())
    if host.service:
        row["service_cpu_s"] = read_process_seconds(host.service.pid) - (
            service_start_seconds if host.service is service else 0
        )
        row["evicted_gib"] = host.get_status().get("evicted_bytes", 0) / GIB
    used_bytes = read_used_bytes()
    written_bytes = (
        sum(read_written_bytes(vm.pid) for vm in host.vms) - initial_written_bytes
    )
    return row | {
        "used_gib": (used_bytes - host.empty_bytes) / GIB,
        "peak_gib": (max(peak_bytes, used_bytes) - host.empty_bytes) / GIB,
        "written_gib": written_bytes / GIB,
    }
