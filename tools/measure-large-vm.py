"""Times the eviction and the restore of one large isolated VM with real pages, through the C API.

This process is the VM. It fills its RAM from a file of non-zero pages, evicts it, unregisters it, which restores
every page, and compares a checksum. It needs root.
"""

import argparse
import ctypes
import mmap
import subprocess
import tempfile
import time
import zlib
from collections.abc import Callable
from pathlib import Path

MIB, GIB, PAGE_SIZE = 1 << 20, 1 << 30, 4096
EVICTION_TIMEOUT_MS = 600_000


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "binary_directory", type=Path, help="holds coldpool and libcoldpool.so"
    )
    parser.add_argument(
        "pages", type=Path, help="a file of pages, at least as large as the VM"
    )
    parser.add_argument("--vm-mib", type=int, default=4096)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument(
        "--settle",
        action="store_true",
        help="run `coldpool compact` before each restore",
    )
    parser.add_argument(
        "--small-pages", action="store_true", help="do not ask for huge pages"
    )
    return parser.parse_args()


def read_cpu_seconds(service_pid: int) -> list[float]:
    """Returns the CPU time of the service, of this process, and of its control thread."""
    service_ticks = (
        Path(f"/proc/{service_pid}/stat").read_text().rsplit(")", 1)[1].split()[11:13]
    )
    control_s = 0.0
    for task in Path("/proc/self/task").iterdir():
        try:
            if (task / "comm").read_text() == "coldpool-ctl\n":
                control_s = int((task / "schedstat").read_text().split()[0]) / 1e9
        except OSError:
            continue
    return [sum(map(int, service_ticks)) / 100, time.process_time(), control_s]


def measure_call(
    name: str, size_bytes: int, service_pid: int, call: Callable[[], int], expected: int
) -> None:
    start_cpu_s, start_time = read_cpu_seconds(service_pid), time.monotonic()
    result = call()
    elapsed_s, size_gib = time.monotonic() - start_time, size_bytes / GIB
    costs = [
        (end - start) / size_gib
        for start, end in zip(start_cpu_s, read_cpu_seconds(service_pid))
    ]
    if result != expected:
        raise SystemExit(f"{name} returned {result} instead of {expected}")
    print(
        f"{name}: {size_gib / elapsed_s:.2f} GiB/s; CPU s/GiB: service {costs[0]:.2f},",
        f"VM {costs[1]:.2f}, of which control thread {costs[2]:.2f}",
        flush=True,
    )


def run_round(
    options: argparse.Namespace, runtime_directory: Path, service_pid: int
) -> None:
    size_bytes = options.vm_mib * MIB
    library = ctypes.CDLL(str(options.binary_directory.resolve() / "libcoldpool.so"))
    memory = mmap.mmap(-1, size_bytes, mmap.MAP_PRIVATE)
    memory.madvise(mmap.MADV_NOHUGEPAGE if options.small_pages else mmap.MADV_HUGEPAGE)
    with options.pages.open("rb") as file:
        if file.readinto(memory) != size_bytes:
            raise SystemExit(f"{options.pages} is smaller than {size_bytes} bytes")
    checksum, client = zlib.crc32(memory), ctypes.c_void_p()
    region = (
        ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(memory))),
        ctypes.c_size_t(size_bytes),
    )
    socket_path = bytes(runtime_directory / "domains/default/pool.sock")
    if error := (
        library.coldpool_connect(socket_path, b"large", ctypes.byref(client))
        or library.coldpool_register_region(client, *region)
    ):
        raise SystemExit(f"joining the pool failed with {error}")
    measure_call(
        "evict",
        size_bytes,
        service_pid,
        lambda: library.coldpool_evict_range(client, *region, EVICTION_TIMEOUT_MS),
        size_bytes // PAGE_SIZE,
    )
    if options.settle:
        command = [
            options.binary_directory / "coldpool",
            "compact",
            "--runtime-dir",
            runtime_directory,
        ]
        measure_call(
            "settle",
            size_bytes,
            service_pid,
            lambda: subprocess.call(command, stdout=subprocess.DEVNULL),
            0,
        )
    measure_call(
        "restore",
        size_bytes,
        service_pid,
        lambda: library.coldpool_unregister_region(client, *region),
        0,
    )
    library.coldpool_close(client)
    if zlib.crc32(memory) != checksum:
        raise SystemExit("the restored memory differs from the original")


def main() -> None:
    options = parse_arguments()
    with tempfile.TemporaryDirectory() as directory:
        runtime_directory, config_path = (
            Path(directory, "run"),
            Path(directory, "config.toml"),
        )
        config_path.write_text(
            f'budget = "{3 * options.vm_mib}MiB"\nruntime_dir = "{runtime_directory}"\nsettle_after = "1h"\n'
            '[[domain]]\nname = "default"\nisolate_vms = true\n'
        )
        with subprocess.Popen(
            [options.binary_directory / "coldpool", "serve", "--config", config_path]
        ) as service:
            try:
                while not (runtime_directory / "domains/default/pool.sock").exists():
                    if service.poll() is not None:
                        raise SystemExit(
                            f"the service exited with status {service.returncode}"
                        )
                    time.sleep(0.05)
                for _ in range(options.rounds):
                    run_round(options, runtime_directory, service.pid)
            finally:
                service.terminate()


if __name__ == "__main__":
    main()
