"""The record of a run: events of the driver and the observer, and accesses of each VM."""

import json
import struct
import time
from collections.abc import Iterator
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Literal

MIB = 1 << 20

# guest.c has the same definitions. The fields are time_ns, digest, unit, operation and thread.
ACCESS = struct.Struct("=QQIHH")
READ, WRITE = range(2)
PLAINTEXT_MARKER = b"guest plaintext"

Kind = Literal[
    "budget",  # value: bytes
    "fault",  # text: name of the fault or action
    "command",  # value: exit status; text: arguments and output
    "service_exited",  # Without a signal of the driver. value: exit status
    "vm_started",  # text: trust domain
    "vm_refused",
    "vm_killed",
    "vm_exited",  # value: exit status; text: standard error
    "vm_paused",
    "vm_resumed",
    "disk_frozen",
    "disk_thawed",
    "spill_damaged",
    "spill_scanned",  # value: number of plaintext markers
    "records_spilled",  # value: spilled_record_bytes of the status
    "segment_held",  # value: inode number
    "leaked",  # value: bytes of segments and allowances 15 s after the last VM's exit
    "memory",  # value: bytes that the kernel counts, less the guest programs' own
]


@dataclass(frozen=True)
class Event:
    time_ns: int
    kind: Kind
    vm: str = ""
    value: int = 0
    text: str = ""


@dataclass(frozen=True)
class Record:
    events: list[Event]
    accesses: dict[str, bytes]

    def select_events(self, kind: Kind, vm: str | None = None) -> list[Event]:
        return [e for e in self.events if e.kind == kind and vm in (None, e.vm)]

    def iterate_accesses(self, vm: str) -> Iterator[tuple[int, ...]]:
        # SIGKILL can truncate the last access.
        data = self.accesses[vm]
        return ACCESS.iter_unpack(data[: len(data) - len(data) % ACCESS.size])


def append_event(
    directory: Path, kind: Kind, vm: str = "", value: int = 0, text: str = ""
) -> None:
    event = Event(time.monotonic_ns(), kind, vm, value, text)
    with (directory / "events.jsonl").open("a") as file:
        file.write(json.dumps(asdict(event)) + "\n")


def load_record(directory: Path) -> Record:
    lines = (directory / "events.jsonl").read_text().splitlines()
    events = [Event(**json.loads(line)) for line in lines]
    vms = [event.vm for event in events if event.kind == "vm_started"]
    return Record(
        events, {vm: (directory / f"{vm}.accesses").read_bytes() for vm in vms}
    )
