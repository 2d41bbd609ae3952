#!/usr/bin/env python3
"""Runs QEMU guests that serve Zipf traffic and periodic jobs, pooled and unpooled side by side.

Each request rate gets one unpooled control and one guest per build. After reading all its data once, a guest repeats
a cycle: traffic, an idle period, and a wake-up of random key reads and a table scan. Every value read is verified.
Needs root, QEMU, and 1.3 GiB of RAM per guest. All measurements go to OUTPUT_DIRECTORY/events.jsonl, which report.py prints.
"""

import argparse
import json
import tempfile
import threading
import time
import zlib
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, as_completed
from contextlib import ExitStack, contextmanager
from pathlib import Path

from guest import Guest
from report import CONTROL_NAME, print_report

SAMPLE_SECONDS = 10


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("image_directory", type=Path, help="the output of build-image")
    add("output_directory", type=Path, help="a new directory on disk")
    add(
        "builds",
        type=Path,
        nargs="*",
        help="directories with a `coldpool` and its commit's packaging/coldpool.toml",
    )
    add(
        "--rates",
        type=float,
        nargs="+",
        default=[0, 5, 100],
        help="requests per second (default: %(default)s)",
    )
    add("--cycles", type=int, default=1, help="(default: %(default)s)")
    add("--traffic-seconds", type=int, default=5400, help="(default: %(default)s)")
    add("--idle-seconds", type=int, default=3600, help="(default: %(default)s)")
    add(
        "--job-seconds",
        type=int,
        default=900,
        help="interval of the periodic job (default: %(default)s)",
    )
    add(
        "--evict",
        action="store_true",
        help="run `evict` and `compact` before each idle period, so a short one will do",
    )
    add(
        "--record-faults",
        action="store_true",
        help="save each wake-up's faults, the residency and the RAM; needs perf",
    )
    add(
        "--record-accesses",
        action="store_true",
        help="save each control's accesses.trace and RAM for `coldpool-sim policy`; this distorts its memory and speed",
    )
    return parser.parse_args()


class Benchmark:
    def __init__(self, options: argparse.Namespace, guests: list[Guest]) -> None:
        self.options = options
        self.guests = guests
        self.start_time = time.monotonic()
        self.log_lock = threading.Lock()

    def run_on_all_guests(self, step: Callable[[Guest], object]) -> None:
        """Raises the first error at once. The other steps then end with their guests."""
        executor = ThreadPoolExecutor(len(self.guests))
        futures = [executor.submit(step, guest) for guest in self.guests]
        executor.shutdown(wait=False)
        for future in as_completed(futures):
            future.result()

    def log_event(self, guest: Guest, kind: str, **values: object) -> None:
        event = {
            "guest": guest.name,
            "kind": kind,
            "time": round(time.monotonic() - self.start_time),
            **values,
        }
        with (
            self.log_lock,
            (self.options.output_directory / "events.jsonl").open("a") as log,
        ):
            print(json.dumps(event), file=log)

    def sample_memory(self, guest: Guest) -> None:
        compaction = (
            json.loads(guest.run_coldpool("status", "--json"))["compaction"]
            if guest.build_directory
            else {}
        )
        self.log_event(guest, "memory", **guest.measure_memory(), **compaction)
        self.save_residency(guest, f"{time.monotonic() - self.start_time:06.0f}")

    def save_residency(self, guest: Guest, name: str) -> None:
        if self.options.record_faults and guest.build_directory:
            (guest.directory / f"{name}.residency").write_bytes(
                zlib.compress(guest.read_residency())
            )

    @contextmanager
    def measure_step(self, guest: Guest, kind: str) -> Iterator[dict[str, object]]:
        """Logs the increase of the guest's counters, and what the caller adds to the dictionary."""
        values: dict[str, object] = {}
        before = guest.read_counters()
        yield values
        values.update(
            {
                name: value - before[name]
                for name, value in guest.read_counters().items()
            }
        )
        self.log_event(guest, kind, **values)

    def run_phase(self, kind: str, seconds: int) -> None:
        def run_guest(guest: Guest) -> None:
            rate = guest.rate if kind == "traffic" else 0
            deadline = time.monotonic() + seconds
            while (interval := min(SAMPLE_SECONDS, deadline - time.monotonic())) > 0:
                with self.measure_step(guest, kind) as values:
                    if rate:
                        values["request_microseconds"] = guest.call_agent(
                            "serve_traffic", rate=rate, seconds=interval
                        )
                    else:
                        time.sleep(interval)
                self.sample_memory(guest)

        self.run_on_all_guests(run_guest)

    def wake_guest(self, guest: Guest, cycle_index: int) -> None:
        for method in ["read_random_keys", "scan_table"]:
            name = f"{method}-{cycle_index}"
            with ExitStack() as stack:
                if self.options.record_faults and guest.build_directory:
                    stack.enter_context(
                        guest.record_faults(guest.directory / f"{name}.faults")
                    )
                self.save_residency(guest, name)
                with self.measure_step(guest, method):
                    guest.call_agent(method)
        self.save_residency(guest, f"awake-{cycle_index}")
        self.sample_memory(guest)

    def run(self, runtime_directory: Path) -> None:
        options = self.options

        def prepare_guest(guest: Guest) -> None:
            guest.start(
                options.image_directory.resolve(),
                runtime_directory / guest.name,
                options.record_accesses and not guest.build_directory,
            )
            guest.call_agent("verify_stores")
            guest.call_agent("start_periodic_job", interval_seconds=options.job_seconds)

        def evict_guest(guest: Guest) -> None:
            if options.evict and guest.build_directory:
                guest.run_coldpool("evict", guest.name)
                guest.run_coldpool("compact")

        self.run_on_all_guests(prepare_guest)
        self.start_time = time.monotonic()
        for cycle_index in range(options.cycles):
            self.run_phase("traffic", options.traffic_seconds)
            self.run_on_all_guests(evict_guest)
            self.run_phase("idle", options.idle_seconds)
            # One at a time, so that the wake-ups do not compete for cores.
            for guest in self.guests:
                self.wake_guest(guest, cycle_index)
        self.run_on_all_guests(lambda guest: guest.call_agent("verify_stores"))
        for guest in self.guests:
            is_pooled = guest.build_directory is not None
            if options.record_faults if is_pooled else options.record_accesses:
                guest.save_ram(guest.directory / "guest.ram")


def main() -> None:
    options = parse_arguments()
    options.output_directory = options.output_directory.resolve()
    options.output_directory.mkdir(parents=True)
    builds = {CONTROL_NAME: None} | {
        path.name: path for path in map(Path.resolve, options.builds)
    }
    guests = [
        Guest(f"{name}-{rate:g}", rate, path, options.output_directory)
        for rate in options.rates
        for name, path in builds.items()
    ]
    with (
        tempfile.TemporaryDirectory(dir="/dev/shm") as runtime_directory,
        ExitStack() as stack,
    ):
        for guest in guests:
            stack.enter_context(guest.cleanup)
        Benchmark(options, guests).run(Path(runtime_directory))
    print_report(options.output_directory)
    print("Every value was read back and verified.")


if __name__ == "__main__":
    main()
