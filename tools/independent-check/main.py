"""Runs VM processes on a full host under faults, and checks their record against the promises.

Needs root, a C compiler, loop devices, the memory controller of cgroup v1, and TMPDIR on ext4 or XFS.
The exit status is 1 after a violation and 2 if the check could not run. The record is then kept.
"""

import argparse
import itertools
import os
import shutil
import signal
import sys
import tempfile
import threading
import traceback
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from checker import CHECKS, summarize_record
from driver import Driver
from host import Host
from observer import observe_host
from record import load_record
from self_test import run_self_test


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="run", description=__doc__)
    add = parser.add_argument
    add("binary_directory", type=Path, help="has coldpool and its two libraries")
    add("--seed", type=int, default=1, help="selects faults and accesses, not timing")
    add("--duration-s", type=int, default=60, help="time after which no round starts")
    add("--budget-mib", type=int, default=256, help="the guests total twice as much")
    add("--vm-mib", type=int, default=64, help="size of each guest")
    add("--max-vms", type=int, help="leaves free memory, which prefetching needs")
    add("--self-test", action="store_true", help="also check doctored records")
    return parser.parse_args()


def run_load(arguments: argparse.Namespace, directory: Path) -> None:
    with ExitStack() as cleanup:
        binary_directory = arguments.binary_directory.resolve()
        host = Host(binary_directory, directory, arguments.budget_mib, cleanup)
        stop_event = threading.Event()
        executor = cleanup.enter_context(ThreadPoolExecutor())
        observer = executor.submit(observe_host, host, stop_event)
        cleanup.callback(stop_event.set)
        driver = Driver(host, arguments.seed, arguments.vm_mib, arguments.max_vms)
        driver.run_faults(arguments.duration_s)
        host.stop_vms()
        host.record_leaks()
    observer.result()


def check_record(directory: Path, arguments: argparse.Namespace) -> bool:
    record = load_record(directory)
    summary = summarize_record(record)
    print(" ".join(f"{name}={value}" for name, value in summary.items()))
    has_passed = True
    for promise, check in CHECKS.items():
        violations = list(check(record))
        print(f"{promise}: {len(violations)} violations")
        for violation in itertools.islice(violations, 5):
            print(f"    {violation}")
        has_passed &= not violations
    if not has_passed:
        return False
    full_host_names = [] if arguments.max_vms else ["spill_scanned", "vm_refused"]
    for name in ["reads", "segment_held", *full_host_names]:
        if not summary.get(name):
            raise RuntimeError(f"the run tested too little: {name} is 0")
    return not arguments.self_test or run_self_test(record)


def main() -> int:
    arguments = parse_arguments()
    for signal_number in (signal.SIGTERM, signal.SIGALRM):
        signal.signal(signal_number, signal.default_int_handler)
    signal.alarm(arguments.duration_s + 600)
    parent = os.environ.get("TMPDIR", "/var/tmp")
    directory = Path(tempfile.mkdtemp(prefix="independent-check-", dir=parent))
    try:
        run_load(arguments, directory)
        has_passed = check_record(directory, arguments)
    except BaseException as error:
        traceback.print_exc()
        print(f"ERROR: see {directory}")
        raise SystemExit(2) from error
    if not has_passed:
        print(f"FAIL: see {directory}")
        return 1
    shutil.rmtree(directory)
    print("PASS")
    return 0


if __name__ == "__main__":
    sys.exit(main())
