"""Runs the main job on one host through the C API, and prints where the time goes in each phase.

The VMs are isolated and filled with non-zero pages of real guests. They are evicted in waves, settled,
faulted at random, faulted across a restart of the service, woken up, and read completely. Every page
that is read is checked. The defaults are 300 VMs and 150 GiB in a budget of 107 GiB, and need root
and an otherwise idle machine with 128 GiB, because memory and idle time are the machine's.
The run fails if a storm leaves over 1% of the pages in RAM, if settling skips over 1% of the pool,
or if the machine's memory exceeds the budget.
"""

import argparse
import json
import os
import resource
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from phase import VM_STATES, Row, run_phase
from vm_host import GIB, MIB, PAGE_SIZE, Host

MAX_SKEWED_VM_COUNT = 200
ZIPF_EXPONENT = 0.8
COLUMNS = {
    "half, 90%, last s": ["half_s", "p90_s", "last_s"],
    "cores user, kernel, disk, idle, steal %": [
        f"{name}_percent" for name in ("user", "kernel", "disk", "idle", "steal")
    ],
    "vCPUs running, queued, blocked %": [
        "running_percent",
        "queued_percent",
        "blocked_percent",
    ],
    "VMs in guest, client, D, asleep %": [f"{name}_vm_percent" for name in VM_STATES],
    "service, client, guest CPU-s": ["service_cpu_s", "client_cpu_s", "guest_cpu_s"],
    "CPU of last 10% / mean": ["last_cpu_ratio"],
    "used, peak, written GiB": ["used_gib", "peak_gib", "written_gib"],
    "p50, p99, max, arrival p99 us": [
        "access_p50_us",
        "access_p99_us",
        "access_max_us",
        "arrival_p99_us",
    ],
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument(
        "binary_directory", type=Path, help="has coldpool and libcoldpool.so"
    )
    parser.add_argument(
        "corpus", type=Path, help="from tools/mixed-corpus/build; gains pages.bin"
    )
    parser.add_argument("--vms", type=int, default=300)
    parser.add_argument("--vm-mib", type=int, default=512)
    parser.add_argument("--vcpus", type=int, default=2)
    parser.add_argument(
        "--waves", type=int, default=2, help="fills and evictions of each VM"
    )
    parser.add_argument(
        "--overcommit", type=float, default=1.4, help="all VMs over the budget"
    )
    parser.add_argument(
        "--rates",
        default="20000,200000",
        help="reads/s; the first is Zipf over at most 200 VMs, the others are uniform",
    )
    parser.add_argument(
        "--wake-share", type=float, default=0.4, help="of each VM's memory"
    )
    parser.add_argument("--skip", default="", help="any of settle,restart,wake,read")
    parser.add_argument(
        "--plain", action="store_true", help="no pool: the floor of each phase"
    )
    parser.add_argument(
        "--perf", type=Path, help="directory for a profile of each phase"
    )
    parser.add_argument("--json", type=Path, help="file for all figures")
    return parser.parse_args()


class Job:
    def __init__(self, host: Host) -> None:
        self.host = host
        self.arguments = host.arguments
        self.rows: dict[str, Row] = {}
        self.failures: list[str] = []

    def start_profiler(self, name: str) -> subprocess.Popen[bytes]:
        cpus = ",".join(map(str, os.sched_getaffinity(0)))
        path = self.arguments.perf / f"{name}.data"
        return subprocess.Popen(
            ["perf", "record", "-q", "-F", "49", "-C", cpus, "-o", path]
        )

    def record_phase(
        self, name: str, commands: list[str], action: Callable[[], None] | None = None
    ) -> Row:
        profiler = self.start_profiler(name) if self.arguments.perf else None
        try:
            row = self.rows[name] = run_phase(self.host, commands, action)
        finally:
            if profiler:
                profiler.send_signal(signal.SIGINT)
                profiler.wait()
        cells = (
            ",".join(f"{round(row[key], 1):g}" for key in keys if key in row)
            for keys in COLUMNS.values()
        )
        print(name, *cells, sep="|", flush=True)
        budget_bytes = self.host.budget_bytes
        # The tolerance is for the machine's other processes.
        if self.host.service and row["peak_gib"] * GIB > budget_bytes * 1.01 + 64 * MIB:
            self.failures.append(
                f"{name}: the peak exceeds the budget of {budget_bytes} bytes"
            )
        return row

    def record_load(
        self,
        name: str,
        rate: int,
        is_skewed: bool,
        action: Callable[[], None] | None = None,
    ) -> None:
        vm_count = len(self.host.vms)
        weights = [1.0] * vm_count
        if is_skewed:
            ranks = range(1, min(MAX_SKEWED_VM_COUNT, vm_count) + 1)
            weights = [rank**-ZIPF_EXPONENT for rank in ranks]
        start_time, seconds = time.monotonic() + 1, 8 if action else 4
        commands = [
            f"load {rate * w / sum(weights)} {start_time} {seconds}" for w in weights
        ]
        self.record_phase(name, commands, action)

    def restart_under_load(self) -> None:
        time.sleep(1)
        self.host.restart_service()

    def compact(self) -> None:
        if (result := self.host.run_command("compact")).returncode:
            message, status = (
                f"compact: {result.stderr.decode().strip()}",
                self.host.get_status(),
            )
            print(message, flush=True)
            # Release 0.3.0 can skip a few MiB on a healthy host, and must be measurable too.
            skipped_bytes = status.get("compaction", {}).get("skipped_bytes", 0)
            if not 0 < skipped_bytes <= 0.01 * status.get("object_bytes", 0):
                self.failures.append(message)

    def run(self) -> None:
        arguments, vm_count = self.arguments, len(self.host.vms)
        skipped_phases = set(arguments.skip.split(","))
        if arguments.plain:
            skipped_phases |= {"settle", "restart"}
        else:
            self.host.start_service(0)
        print("phase", *COLUMNS, sep="|")
        self.record_phase("attach", ["attach"] * vm_count)
        wave_pages = arguments.vm_mib * MIB // PAGE_SIZE // arguments.waves
        for wave in range(1, arguments.waves + 1):
            pages = f"{(wave - 1) * wave_pages} {wave_pages}"
            self.record_phase(f"fill-{wave}", [f"fill {pages}"] * vm_count)
            row = self.record_phase(f"storm-{wave}", [f"evict {pages}"] * vm_count)
            expected_gib = wave * wave_pages * PAGE_SIZE * vm_count / GIB
            if not arguments.plain and row["evicted_gib"] < 0.99 * expected_gib:
                self.failures.append(
                    f"storm-{wave}: less than 99% of the pages were evicted"
                )
        if "settle" not in skipped_phases:
            self.record_phase("settle", [], self.compact)
        rates = [int(rate) for rate in arguments.rates.split(",") if rate]
        for index, rate in enumerate(rates):
            self.record_load(f"faults-{rate}", rate, is_skewed=index == 0)
        if rates and "restart" not in skipped_phases:
            self.record_load(
                "restart", rates[0], is_skewed=True, action=self.restart_under_load
            )
        if "wake" not in skipped_phases:
            self.record_phase("wake", [f"wake {arguments.wake_share}"] * vm_count)
        if "read" not in skipped_phases:
            self.record_phase("read", ["read"] * vm_count)


def main() -> None:
    arguments = parse_arguments()
    descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with (
        tempfile.TemporaryDirectory() as work_directory,
        tempfile.TemporaryDirectory(dir="/dev/shm") as runtime_directory,
    ):
        job = Job(Host(arguments, Path(work_directory), Path(runtime_directory)))
        try:
            job.host.write_configuration()
            job.host.start_vms()
            job.run()
        finally:
            job.host.stop()
            if arguments.json:
                arguments.json.write_text(json.dumps(job.rows, indent=1))
    if job.failures:
        raise SystemExit(f"FAIL: {'; '.join(job.failures)}")
    total_seconds = sum(row["last_s"] for row in job.rows.values())
    print(
        f"PASS: every page that was read is correct; {total_seconds:.1f} s in all phases"
    )


if __name__ == "__main__":
    main()
