#!/usr/bin/env python3
"""Prints what the nodes were doing during the longest requests, and the phases of each change of primary.

RUSHKV_LOG=info,rushkv_replication=debug,rushkv_runtime::delays=debug \\
    benchmarks/outages.py role-swap --log-directory logs && benchmarks/explain_delays.py logs
"""

import argparse
import re
from collections import Counter, defaultdict
from datetime import datetime
from pathlib import Path
from typing import NamedTuple

from fault_harness import Sample

LINE_PATTERN = re.compile(r"(\S+)Z DEBUG \S+ (delay|proposing|prepared|appointed|reconciled) (.*)")
PRIMARY_CHANGES = ("RoleSwap", "Handover", "Failover")


class Event(NamedTuple):
    time: float
    node: str
    kind: str
    fields: dict[str, str]


def read_events(log_directory: Path) -> list[Event]:
    events = []
    for path in log_directory.glob("*.log"):
        node = path.stem[0] + path.stem.split("-")[1]
        for match in filter(None, map(LINE_PATTERN.match, path.read_text().splitlines())):
            time = datetime.fromisoformat(match[1] + "+00:00").timestamp()
            fields = dict(re.findall(r'(\w+)="?(\w+)', match[3]))
            events.append(Event(time, node, str(fields.get("reason", match[2])), fields))
    return sorted(events, key=lambda event: event.time)


def print_phases(events: list[Event]) -> None:
    """Prints the percentiles of the time from a proposal to the appointment, and to the reconciliation."""
    proposals: dict[str, Event] = {}
    durations = defaultdict(list)
    for event in events:
        if event.kind in PRIMARY_CHANGES:
            proposals[event.fields["partition"]] = event
        elif event.kind in ("appointed", "reconciled") and event.fields["partition"] in proposals:
            proposal = proposals[event.fields["partition"]]
            durations[proposal.kind, event.kind].append(1000 * (event.time - proposal.time))
    for (reason, phase), values in sorted(durations.items()):
        percentiles = (sorted(values)[int(len(values) * quantile)] for quantile in (0.5, 0.99, 0.999999))
        print(reason, phase, len(values), "p50/p99/max", "/".join(f"{value:.1f}" for value in percentiles))


def get_delay_ms(event: Event) -> float:
    duration, running, runnable = (
        int(event.fields[f"{name}_us"]) for name in ("duration", "running", "runnable")
    )
    return max(duration, running + runnable) / 1000


def format_delay(event: Event) -> str:
    """Returns the node, the thread, and the milliseconds in total, on a core and in a run queue."""
    running_ms, runnable_ms = (int(event.fields[name]) / 1000 for name in ("running_us", "runnable_us"))
    return f"{event.node}:{event.fields['name']} {get_delay_ms(event):.0f}/{running_ms:.0f}/{runnable_ms:.0f}"


def print_longest_requests(events: list[Event], samples: list[Sample], request_count: int) -> None:
    """Prints the longest requests that are a second apart, each with the events that it overlapped."""
    for _ in range(request_count):
        if not samples:
            return
        sample = max(samples, key=lambda sample: max(sample.read_ms, sample.write_ms))
        samples = [other for other in samples if abs(other.time - sample.time) > 1]
        start_time = sample.time - max(sample.read_ms, sample.write_ms) / 1000 - 0.005
        overlapping = [event for event in events if start_time < event.time < sample.time + 0.002]
        delays = sorted((event for event in overlapping if event.kind == "delay"), key=get_delay_ms)
        counts = Counter(event.kind for event in overlapping if event.kind not in ("appointed", "reconciled"))
        details = [f"{count} {kind}" for kind, count in counts.items()] + [*map(format_delay, delays[:-4:-1])]
        print(f"R {sample.read_ms:.0f} W {sample.write_ms:.0f}:", ", ".join(details))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("log_directory", type=Path)
    parser.add_argument("--requests", type=int, default=10, help="the number of requests to explain")
    parser.add_argument(
        "--max-ms", type=float, default=1e9, help="ignores longer requests and the 0.5 s around them"
    )
    arguments = parser.parse_args()
    lines = (arguments.log_directory / "trace").read_text().split("\n")[:-1]
    samples = [Sample(*map(float, line.split())) for line in lines]
    outages = {
        int(sample.time * 2) for sample in samples if max(sample.read_ms, sample.write_ms) > arguments.max_ms
    }
    outages |= {index + offset for index in outages for offset in (-1, 1)}
    # The first seconds of the load open connections and fill caches.
    samples = [
        sample
        for sample in samples
        if sample.time > samples[0].time + 3 and int(sample.time * 2) not in outages
    ]
    events = [event for event in read_events(arguments.log_directory) if event.time > samples[0].time]
    print_phases(events)
    print_longest_requests(events, samples, arguments.requests)


if __name__ == "__main__":
    main()
