"""One QEMU guest of the running-guests benchmark, its service, and what the kernel reports about both."""

import json
import os
import re
import socket
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

PAGE_SIZE = 4096
RAM_BYTES = 1 << 30
PAGE_COUNT = RAM_BYTES // PAGE_SIZE
# A guest is charged this share of a base: a host has 300 VMs of a dozen images.
VMS_PER_BASE = 25
# Turns a hang into a failure. It is added to the duration that a step asks for.
TIMEOUT_SECONDS = 1200
# Maps the last byte of a pagemap entry to its "present" bit.
PRESENT_BIT_TABLE = bytes(value >> 7 for value in range(256))


class BenchmarkError(Exception):
    pass


def sum_kib_fields(path: str, *names: str) -> int:
    """Returns the sum in bytes of the lines "NAME: N kB" of a file in /proc."""
    return 1024 * sum(
        map(
            int,
            re.findall(
                rf"^(?:{'|'.join(names)}):\s+(\d+) kB",
                Path(path).read_text(),
                re.MULTILINE,
            ),
        )
    )


def read_stat_fields(directory: Path) -> list[str]:
    """Returns the fields of a `stat` file, at the indexes by which proc(5) numbers them."""
    return ["", "", "", *(directory / "stat").read_text().rpartition(")")[2].split()]


class Guest:
    """Is pooled if it has a `build_directory`. It then has a service of its own, so every cost has one owner."""

    def __init__(
        self,
        name: str,
        rate: float,
        build_directory: Path | None,
        output_directory: Path,
    ) -> None:
        self.name = name
        self.rate = rate
        self.build_directory = build_directory
        self.directory = output_directory / name
        self.processes: list[subprocess.Popen[str]] = []
        self.cleanup = ExitStack()

    def start_process(
        self, command: list[str], log_name: str, **options: Any
    ) -> subprocess.Popen[str]:
        with (self.directory / log_name).open("w") as log:
            process = self.cleanup.enter_context(
                subprocess.Popen(command, stderr=log, text=True, **options)
            )
        self.cleanup.callback(process.kill)
        self.processes.append(process)
        return process

    def start_service(self, build_directory: Path, runtime_directory: Path) -> Path:
        """Returns the path of the domain's socket."""
        self.program = str(build_directory / "coldpool")
        self.runtime_directory = runtime_directory
        configuration = (build_directory / "coldpool.toml").read_text()
        configuration = configuration.replace("/var/lib/coldpool", str(self.directory))
        configuration_path = self.directory / "coldpool.toml"
        configuration_path.write_text(
            f'runtime_dir = "{runtime_directory}"\n{configuration}'
        )
        service = self.start_process(
            [self.program, "serve", "--config", str(configuration_path)], "service.log"
        )
        socket_path = runtime_directory / "domains/default/pool.sock"
        while not socket_path.exists():
            if service.poll() is not None:
                raise BenchmarkError(
                    f"the service exited; see {self.directory}/service.log"
                )
            time.sleep(0.1)
        return socket_path

    def build_access_recorder(self) -> list[str]:
        """Returns the launcher that records the guest's accesses to accesses.trace."""
        library_path = self.directory / "access_recorder.so"
        source_path = Path(__file__).with_name("access_recorder.c")
        subprocess.run(
            ["cc", "-O2", "-shared", "-fPIC", "-o", library_path, source_path],
            check=True,
        )
        return [
            "env",
            f"LD_PRELOAD={library_path}",
            f"ACCESS_TRACE_PATH={self.directory}/accesses.trace",
        ]

    def start(
        self, image_directory: Path, runtime_directory: Path, records_accesses: bool
    ) -> None:
        self.directory.mkdir(parents=True)
        launcher = self.build_access_recorder() if records_accesses else []
        if self.build_directory:
            socket_path = self.start_service(self.build_directory, runtime_directory)
            launcher = [self.program, "run", "--socket", str(socket_path), "--"]
        connection, qemu_connection = socket.socketpair()
        self.connection = self.cleanup.enter_context(connection)
        self.replies = connection.makefile()
        base_image = image_directory / "images/debian12"
        command = f"""
            qemu-system-x86_64 -name {self.name},debug-threads=on -accel tcg,thread=multi,tb-size=128 -cpu max -machine q35
            -m {RAM_BYTES}B -display none -vga none -nic none -monitor stdio -device virtio-rng-pci
            -chardev socket,id=agent,fd={qemu_connection.fileno()}
        """.split()
        command += [
            "-serial",
            f"file:{self.directory}/console.log",
            "-serial",
            f"file:{self.directory}/workload.log",
        ]
        command += [
            "-serial",
            "chardev:agent",
            "-kernel",
            f"{base_image}/vmlinuz",
            "-initrd",
            f"{base_image}/initrd.img",
        ]
        command += [
            "-drive",
            f"file={image_directory}/debian12-server.qcow2,if=virtio,snapshot=on",
        ]
        command += [
            "-append",
            "root=/dev/vda rw console=ttyS0 quiet no_timer_check systemd.default_timeout_start_sec=600",
        ]
        if records_accesses:
            command += f"-machine memory-backend=ram -object memory-backend-memfd,id=ram,size={RAM_BYTES}".split()
        with qemu_connection:
            self.qemu = self.start_process(
                launcher + command,
                "qemu.log",
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                pass_fds=[qemu_connection.fileno()],
            )
        self.receive_result(0)
        self.ram_address = self.find_ram_address()
        threads = Path(f"/proc/{self.qemu.pid}/task").iterdir()
        self.vcpu_directory = next(
            path for path in threads if (path / "comm").read_text() == "CPU 0/TCG\n"
        )

    def find_ram_address(self) -> int:
        assert self.qemu.stdin and self.qemu.stdout
        print("gpa2hva 0", file=self.qemu.stdin, flush=True)
        return next(
            int(line.split()[-1], 16)
            for line in self.qemu.stdout
            if line.startswith("Host virtual address")
        )

    def save_ram(self, path: Path) -> None:
        print(
            f'stop\npmemsave 0 {RAM_BYTES} "{path}"\ncont',
            file=self.qemu.stdin,
            flush=True,
        )
        self.find_ram_address()  # The monitor runs its commands in order.

    def receive_result(self, expected_seconds: float) -> Any:
        self.connection.settimeout(expected_seconds + TIMEOUT_SECONDS)
        reply = json.loads(self.replies.readline() or '{"error": "QEMU exited"}')
        if "error" in reply:
            raise BenchmarkError(f"{self.name}: {reply['error']}")
        return reply["result"]

    def call_agent(self, method: str, **arguments: float) -> Any:
        self.connection.sendall(
            json.dumps({"method": method, **arguments}).encode() + b"\n"
        )
        return self.receive_result(arguments.get("seconds", 0))

    def run_coldpool(self, *arguments: str) -> str:
        command = [
            self.program,
            *arguments,
            "--runtime-dir",
            str(self.runtime_directory),
        ]
        return subprocess.run(
            command, stdout=subprocess.PIPE, text=True, check=True
        ).stdout

    def read_residency(self) -> bytes:
        """Returns one byte per guest page: 1 if it is mapped, or else 0."""
        with open(f"/proc/{self.qemu.pid}/pagemap", "rb", buffering=0) as pagemap:
            entries = os.pread(
                pagemap.fileno(), PAGE_COUNT * 8, self.ram_address // PAGE_SIZE * 8
            )
        return entries[7::8].translate(PRESENT_BIT_TABLE)

    def measure_memfd_bytes(self, name_prefix: str = "") -> int:
        sizes = {}
        for process in self.processes:
            for path in Path(f"/proc/{process.pid}/fd").iterdir():
                try:
                    if os.readlink(path).startswith(f"/memfd:{name_prefix}"):
                        status = path.stat()
                        sizes[status.st_ino] = status.st_blocks * 512
                except FileNotFoundError:
                    continue  # The descriptor was closed after the listing.
        return sum(sizes.values())

    def measure_memory(self) -> dict[str, int]:
        """`host_bytes` is the anonymous memory, page tables and memfds of QEMU and the service together."""
        base_bytes = self.measure_memfd_bytes("coldpool-base")
        memfd_bytes = (
            self.measure_memfd_bytes() - base_bytes + base_bytes // VMS_PER_BASE
        )
        own_bytes = sum(
            sum_kib_fields(f"/proc/{process.pid}/status", "RssAnon", "VmPTE")
            for process in self.processes
        )
        resident_bytes = huge_bytes = 0
        smaps = Path(f"/proc/{self.qemu.pid}/smaps").read_text()
        pattern = r"^([0-9a-f]+)-.*?^Rss: +(\d+).*?^AnonHugePages: +(\d+)"
        for start, resident_kib, huge_kib in re.findall(
            pattern, smaps, re.MULTILINE | re.DOTALL
        ):
            if 0 <= int(start, 16) - self.ram_address < RAM_BYTES:
                resident_bytes += int(resident_kib) * 1024
                huge_bytes += int(huge_kib) * 1024
        return {
            "host_bytes": own_bytes + memfd_bytes,
            "resident_bytes": resident_bytes,
            "huge_bytes": huge_bytes,
            "memfd_bytes": memfd_bytes,
        }

    def read_counters(self) -> dict[str, float]:
        """`run_queue_seconds` is the time for which the vCPU was runnable and the host had no core for it."""
        stats = [
            read_stat_fields(Path(f"/proc/{process.pid}")) for process in self.processes
        ]
        vcpu_stat = read_stat_fields(self.vcpu_directory)
        return {
            "seconds": time.monotonic(),
            "cpu_seconds": sum(int(stat[14]) + int(stat[15]) for stat in stats)
            / os.sysconf("SC_CLK_TCK"),
            "run_queue_seconds": int(
                (self.vcpu_directory / "schedstat").read_text().split()[1]
            )
            / 1e9,
            "fault_count": int(vcpu_stat[10]) + int(vcpu_stat[12]),
        }

    @contextmanager
    def record_faults(self, path: Path) -> Iterator[None]:
        """Writes the index of each guest page on which the vCPU faults to `path`, one per line and in order."""
        data_path = path.with_suffix(".perf")
        command = [
            "perf",
            "record",
            "--quiet",
            "--no-buildid",
            "--event=page-faults",
            "--count=1",
            "--data",
        ]
        command += [
            f"--tid={self.vcpu_directory.name}",
            f"--output={data_path}",
            "--",
            "sh",
            "-c",
            "echo; cat",
        ]
        with subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE
        ) as perf:
            assert perf.stdout
            perf.stdout.readline()  # perf starts the shell once it records.
            yield
            perf.communicate()
        addresses = subprocess.check_output(
            ["perf", "script", f"--input={data_path}", "--fields=addr"]
        ).split()
        indexes = (
            (int(address, 16) - self.ram_address) // PAGE_SIZE for address in addresses
        )
        path.write_text(
            "".join(f"{index}\n" for index in indexes if 0 <= index < PAGE_COUNT)
        )
        data_path.unlink()
