#!/usr/bin/env python3
"""Prints the measurements of run.py as Markdown tables, also while it runs. Usage: report.py OUTPUT_DIRECTORY"""

import json
import statistics
import sys
from collections import defaultdict
from pathlib import Path
from typing import Any

CONTROL_NAME = "control"
MIB = 1 << 20
# Memory rises and falls with the periodic job, so it is averaged over that job's default interval.
INTERVAL_SECONDS = 900

Event = dict[str, Any]
# The events of each guest by their kind, in the order of time.
Events = dict[str, dict[str, list[Event]]]


def print_table(title: str, header: list[str], rows: list[list[str]]) -> None:
    print(f"{title}\n")
    for row in [header, ["---"] * len(header), *rows]:
        print(f"| {' | '.join(row)} |")
    print()


def get_sample_at(samples: list[Event], time: float) -> Event:
    return min(samples, key=lambda sample: abs(sample["time"] - time))


def compute_mean_bytes(samples: list[Event], end_time: float) -> float:
    """Returns the mean of `host_bytes` in the interval that ends at `end_time`."""
    return statistics.fmean(
        sample["host_bytes"]
        for sample in samples
        if end_time - INTERVAL_SECONDS < sample["time"] <= end_time
    )


def print_memory(events: Events) -> None:
    end_time = min(kinds["memory"][-1]["time"] for kinds in events.values())
    times = range(INTERVAL_SECONDS, end_time + 1, INTERVAL_SECONDS) or [end_time]
    rows = [
        [
            name,
            *(
                f"{compute_mean_bytes(kinds['memory'], time) / MIB:.0f}"
                for time in times
            ),
        ]
        for name, kinds in events.items()
    ]
    print_table(
        "Mean host RAM of QEMU and the service in MiB, up to minute",
        ["Guest", *(f"{time / 60:.0f}" for time in times)],
        rows,
    )


def format_traffic_row(name: str, events: Events) -> list[str]:
    steps = events[name]["traffic"]
    sample = get_sample_at(events[name]["memory"], steps[-1]["time"])
    control_samples = events[f"{CONTROL_NAME}-{name.rpartition('-')[2]}"]["memory"]
    control_bytes, own_bytes = (
        compute_mean_bytes(samples, sample["time"])
        for samples in [control_samples, events[name]["memory"]]
    )
    touched_bytes = get_sample_at(control_samples, sample["time"])["resident_bytes"]
    durations = [
        duration / 1000
        for step in steps
        for duration in step.get("request_microseconds", [])
    ]
    percentiles = statistics.quantiles(durations, n=100) if len(durations) > 1 else None
    seconds = sum(step["seconds"] for step in steps)
    published_bytes = sample.get("published_bytes")
    return [
        name,
        f"{(control_bytes - own_bytes) / touched_bytes:.0%}",
        f"{sample['huge_bytes'] / sample['resident_bytes']:.0%}",
        f"{percentiles[49]:.1f} / {percentiles[98]:.1f}" if percentiles else "",
        f"{sum(step['cpu_seconds'] for step in steps) / seconds:.1%}",
        f"{sum(step['fault_count'] for step in steps) / seconds:.0f}",
        f"{sample['rewritten_bytes'] / MIB:.0f} / {published_bytes / MIB:.0f} = {sample['rewritten_bytes'] / published_bytes:.1f}"
        if published_bytes
        else "",
    ]


def print_wake_ups(events: Events, kind: str, title: str) -> None:
    columns = {
        "Seconds": "{seconds:.2f}",
        "Of them, vCPU waiting for a core": "{run_queue_seconds:.2f}",
        "CPU seconds": "{cpu_seconds:.2f}",
        "vCPU faults": "{fault_count}",
    }
    rows = [
        [
            name,
            *(
                ", ".join(template.format(**step) for step in kinds[kind])
                for template in columns.values()
            ),
        ]
        for name, kinds in events.items()
        if kinds[kind]
    ]
    print_table(f"{title} after each idle period", ["Guest", *columns], rows)


def print_report(output_directory: Path) -> None:
    events: Events = defaultdict(lambda: defaultdict(list))
    for event in map(
        json.loads, (output_directory / "events.jsonl").read_text().splitlines()
    ):
        events[event["guest"]][event["kind"]].append(event)
    events = dict(
        sorted(
            events.items(),
            key=lambda item: (float(item[0].rpartition("-")[2]), item[0]),
        )
    )
    print_memory(events)
    print_table(
        "Under traffic. The saving is that of its last interval",
        [
            "Guest",
            "Guest RAM saved",
            "Huge pages",
            "Request p50 / p99, ms",
            "CPU",
            "vCPU faults/s",
            "MiB rewritten / published",
        ],
        [
            format_traffic_row(name, events)
            for name, kinds in events.items()
            if kinds["traffic"]
        ],
    )
    print_wake_ups(events, "read_random_keys", "Random key reads")
    print_wake_ups(events, "scan_table", "Table scan")


if __name__ == "__main__":
    print_report(Path(sys.argv[1]))
