"""Starts, commands and ends the service and the stand-in VMs."""

import argparse
import json
import subprocess
import time
from pathlib import Path
from typing import Any

from counters import read_used_bytes

MIB = 1 << 20
GIB = 1 << 30
PAGE_SIZE = 4096
START_TIMEOUT_SECONDS = 120
# Its multiples spread the VMs evenly over the corpus.
INVERSE_GOLDEN_RATIO = 0.6180339887
Process = subprocess.Popen[bytes]


class Host:
    def __init__(
        self,
        arguments: argparse.Namespace,
        work_directory: Path,
        runtime_directory: Path,
    ) -> None:
        self.arguments = arguments
        self.work_directory = work_directory
        self.runtime_directory = runtime_directory
        self.coldpool: Path = arguments.binary_directory.resolve() / "coldpool"
        self.budget_bytes = int(
            arguments.vms * arguments.vm_mib * MIB / arguments.overcommit
        )
        self.service: Process | None = None
        self.vms: list[Process] = []
        # The machine's memory with empty VMs and no service.
        self.empty_bytes = 0

    def build_bases(self) -> list[str]:
        corpus, paths = self.arguments.corpus, []
        for image in sorted(corpus.glob("images/*/rootfs.ext4")):
            paths.append(str(self.work_directory / f"{image.parent.name}.base"))
            golden = corpus / "golden" / f"{image.parent.name}-1.ram"
            command = [str(self.coldpool), "base", "build", "--output", paths[-1]]
            subprocess.run(
                [*command, image, golden], check=True, stdout=subprocess.DEVNULL
            )
        return paths

    def write_configuration(self) -> None:
        (self.work_directory / "spill").mkdir()
        # spill_thin, because the disk of a test machine cannot reserve what a real host's does.
        (self.work_directory / "coldpool.toml").write_text(
            f"budget = '{self.budget_bytes}'\n"
            f"runtime_dir = '{self.runtime_directory}'\n"
            f"spill_dir = '{self.work_directory}/spill'\n"
            "spill_thin = true\n"
            "settle_after = '24h'\n"
            f"bases = {self.build_bases()}\n"
        )

    def build_vm_program(self) -> Path:
        source, program = (
            Path(__file__).resolve().with_name("vm.c"),
            self.work_directory / "vm",
        )
        library_directory = self.coldpool.parent
        options = [
            f"-I{source.parents[2] / 'include'}",
            f"-L{library_directory}",
            f"-Wl,-rpath,{library_directory}",
        ]
        libraries = ["-lcoldpool", "-lm", "-pthread"]
        subprocess.run(
            ["cc", "-O2", str(source), "-o", str(program), *options, *libraries],
            check=True,
        )
        return program

    def start_vms(self) -> None:
        arguments, program = self.arguments, self.build_vm_program()
        pages = arguments.corpus / "pages.bin"
        if not pages.exists():
            dumps = sorted(arguments.corpus.glob("*.ram"))
            subprocess.run(
                [program, "--pack", pages.with_suffix(".part"), *dumps], check=True
            )
            pages.with_suffix(".part").rename(pages)
        socket = self.runtime_directory / "domains/default/pool.sock"
        for index in range(arguments.vms):
            command = [
                program,
                "plain" if arguments.plain else socket,
                f"vm{index}",
                pages,
                int(
                    index * INVERSE_GOLDEN_RATIO % 1 * pages.stat().st_size / PAGE_SIZE
                ),
                arguments.vm_mib * MIB // PAGE_SIZE,
                arguments.vcpus,
            ]
            self.vms.append(
                subprocess.Popen(
                    list(map(str, command)),
                    stdin=subprocess.PIPE,
                    stdout=subprocess.PIPE,
                )
            )
        for vm in self.vms:
            read_reply(vm)
        self.empty_bytes = read_used_bytes()

    def run_command(self, *command: str) -> subprocess.CompletedProcess[bytes]:
        return subprocess.run(
            [self.coldpool, *command, "--runtime-dir", self.runtime_directory],
            capture_output=True,
            check=False,
        )

    def get_status(self) -> dict[str, Any]:
        """Returns an empty dictionary if no service answers."""
        return dict(json.loads(self.run_command("status", "--json").stdout or "{}"))

    def start_service(self, client_count: int) -> None:
        """Returns once `client_count` clients are connected."""
        configuration = self.work_directory / "coldpool.toml"
        self.service = subprocess.Popen(
            [self.coldpool, "serve", "--config", configuration, "--log-level", "warn"]
        )
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while True:
            status = self.get_status()
            if status.get("client_count", -1) >= client_count and not status.get(
                "is_recovering"
            ):
                return
            if time.monotonic() > deadline or self.service.poll() is not None:
                raise SystemExit("FAIL: the service did not start")
            time.sleep(0.05)

    def restart_service(self) -> None:
        assert self.service
        self.service.kill()
        self.service.wait()
        self.start_service(len(self.vms))

    def stop(self) -> None:
        processes = [*self.vms, *filter(None, [self.service])]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()


def send_command(vm: Process, command: str) -> None:
    assert vm.stdin
    vm.stdin.write(f"{command}\n".encode())
    vm.stdin.flush()


def read_reply(vm: Process) -> dict[str, Any]:
    assert vm.stdout
    if not (line := vm.stdout.readline()):
        raise SystemExit(f"FAIL: a VM ended with status {vm.wait()}")
    return dict(json.loads(line))
