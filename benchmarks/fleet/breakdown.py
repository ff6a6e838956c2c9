"""Prints where the time of one fleet run went: by phase, by machine, and by what requests waited for.

Usage: breakdown.py RUSHKV MARKERS_FILE OUTPUT_DIRECTORY...

The arguments are those of report.py. Each OUTPUT_DIRECTORY must have the name of its host.
"""

import argparse
import gzip
import json
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any, NamedTuple

from report import Row, merge_results, read_samples

LISTED_MACHINE_COUNT = 4
LATENCY_CLASSES = ["to_5ms", "to_50ms", "longer"]
RESTART_LABELS = ["Restart of all", "Power loss of all"]
# An outage belongs to a fault if it starts in this range of seconds around the fault.
FAULT_RANGE = (-0.1, 1.0)
USE_NAMES = [
    "machine_cores",
    "server_cores",
    "server_kernel_cores",
    "bench_cores",
    "steal_cores",
    "iowait_cores",
    "idle_cores",
    "turn_duration_seconds",
    "runnable_seconds",
    "log_write_seconds",
    "stall_seconds",
    "packets",
    "sent_bytes",
    "reads",
    "writes",
]


class Outage(NamedTuple):
    start_time: float
    end_time: float
    partition: int
    client_host: str


def format_quantiles(values: Iterable[float]) -> str:
    """Returns the median, the 90th percentile and the maximum of `values`."""
    ordered = sorted(values) or [0]
    return " / ".join(f"{ordered[int(share * (len(ordered) - 1))]:,.2f}" for share in (0.5, 0.9, 1))


def compute_means(samples: dict[str, list[Row]], start_time: float, end_time: float) -> dict[str, Row]:
    """Returns the mean per second of each value of each host in the period."""
    means = {}
    for host, rows in samples.items():
        totals: dict[str, float] = defaultdict(float)
        selected = [row for row in rows if start_time + 1 <= row["time"] <= end_time]
        for row in selected:
            for name, value in row.items():
                totals[name] += value / (int(end_time) - int(start_time))
        if selected:
            means[host] = totals
    return means


def describe_machine(row: Row) -> str:
    return ", ".join(f"{name} {row[name]:,.2f}" for name in USE_NAMES if row.get(name))


def print_machine_use(means: dict[str, Row]) -> None:
    """Prints the mean and the spread of each value, for server machines and for load machines."""
    for role in ("server", "bench"):
        rows = [row for row in means.values() if row.get(f"{role}_cores")]
        print(f"  {len(rows)} {role} machines, per second: mean (median / 90% / maximum)")
        for name in USE_NAMES:
            if any(values := [row.get(name, 0) for row in rows]):
                print(f"    {name}: {statistics.mean(values):,.3f} ({format_quantiles(values)})")


def print_waits(means: dict[str, Row]) -> None:
    """Prints the mean waits inside the servers, and the servers with the most time in requests over 50 ms."""
    totals: Counter[str] = Counter()
    for row in means.values():
        totals.update({name: value for name, value in row.items() if ":" in name})
    for kind in ("read", "write"):
        kind_count = sum(totals[f"{kind}:{name}:count"] for name in LATENCY_CLASSES)
        for prefix in (f"{kind}:{name}:" for name in LATENCY_CLASSES):
            if count := totals.pop(f"{prefix}count", 0):
                waits = (
                    f"{name.removeprefix(prefix)} {seconds / count * 1000:.2f}"
                    for name, seconds in totals.most_common()
                    if name.startswith(prefix)
                )
                print(f"  {prefix} {count / kind_count:.2%}, mean ms: {', '.join(waits)}")
    slow_counts = Counter(
        {
            host: row.get("read:longer:count", 0) + row.get("write:longer:count", 0)
            for host, row in means.items()
        }
    )
    for host, count in slow_counts.most_common(LISTED_MACHINE_COUNT):
        if count:
            print(
                f"  {count / slow_counts.total():.0%} of those over 50 ms: {host}: {describe_machine(means[host])}"
            )
    for host in sorted(means, key=lambda host: -means[host].get("reads", 0) - means[host].get("writes", 0))[
        :2
    ]:
        print(f"  most requests: {host}: {describe_machine(means[host])}")


def print_preload(directories: Sequence[Path], samples: dict[str, list[Row]]) -> None:
    periods = {
        directory.name: json.loads(path.read_text())
        for directory in directories
        for path in directory.glob("preload.json")
    }
    if not periods:
        return
    hosts = sorted(periods, key=lambda host: periods[host][1])
    print(
        f"preload: load machines finished after {format_quantiles(end - start for start, end in periods.values())} s"
    )
    means = compute_means(samples, *periods[hosts[int(0.9 * (len(hosts) - 1))]])
    print_machine_use(means)
    print_waits(means)
    for host in hosts[-LISTED_MACHINE_COUNT:]:
        print(f"  among the last: {host}: {describe_machine(means[host])}")


def print_load(rushkv: Path, paths: list[Path], samples: dict[str, list[Row]]) -> None:
    report = merge_results(rushkv, paths)[0]
    rates = f"{report['achieved_ops_per_s']:,.0f} of {report['offered_ops_per_s']:,.0f} ops/s"
    print(f"\n{paths[0].name}: {rates} from {len(paths)} machines; wrong replies: {report['wrong_count']}")
    for kind in ("reads", "writes", "scheduling_lag"):
        names = ("p50_ms", "p99_ms", "admitted_p99_ms", "failed_count")
        print(
            f"  {kind}: {', '.join(f'{name} {report[kind][name]:,.1f}' for name in names if name in report[kind])}"
        )
    start_time = report["start_time_ms"] / 1000
    means = compute_means(samples, start_time, start_time + report["duration_s"])
    print_machine_use(means)
    print_waits(means)


def read_outages(path: Path) -> list[Outage]:
    measurement = json.loads(gzip.decompress(path.read_bytes()))["measurement"]
    outages = []
    for outage in measurement["long_outages"]:
        start_time = measurement["start_time"] / 1000 + outage["start_s"]
        end_time = start_time + outage["duration_ms"] / 1000
        outages.append(Outage(start_time, end_time, outage["partition"], path.parent.name))
    return outages


def print_single_faults(markers: list[list[str]], outages: list[Outage], partitions: list[Any]) -> None:
    """Prints the longest outage that any client saw in each partition of the victim of each fault."""
    members = [{address.split(":")[0] for address in [row["primary"], *row["backups"]]} for row in partitions]
    for time_text, label, host, _ in markers:
        if len(host.split()) != 1:
            continue
        delays: dict[int, list[float]] = {index: [] for index, hosts in enumerate(members) if host in hosts}
        for outage in outages:
            if (
                FAULT_RANGE[0] <= outage.start_time - float(time_text) < FAULT_RANGE[1]
                and outage.partition in delays
            ):
                delays[outage.partition].append((outage.end_time - outage.start_time) * 1000)
        longest = format_quantiles(max(values, default=0) for values in delays.values())
        print(
            f"{label} of {host}: longest wait of any client, over its {len(delays)} partitions: {longest} ms"
        )


def print_restart(
    label: str, fault_time: float, outages: list[Outage], samples: dict[str, list[Row]]
) -> None:
    """Prints when each partition first served, and when each client had its last reply to a delayed request."""
    partition_times: dict[int, float] = {}
    client_times: dict[str, float] = defaultdict(float)
    for outage in outages:
        delay = outage.end_time - fault_time
        if outage.start_time < fault_time + 1 < outage.end_time:
            partition_times[outage.partition] = min(delay, partition_times.get(outage.partition, delay))
            client_times[outage.client_host] = max(delay, client_times[outage.client_host])
    print(f"\n{label}: partitions served after {format_quantiles(partition_times.values())} s")
    print(f"  clients were served everywhere after {format_quantiles(client_times.values())} s")
    if client_times:
        print_machine_use(
            compute_means(samples, fault_time + 1, fault_time + statistics.median(client_times.values()) + 1)
        )


def run_breakdown() -> None:
    """Runs the command line."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rushkv", type=Path)
    parser.add_argument("markers", type=Path)
    parser.add_argument("directories", type=Path, nargs="+")
    arguments = parser.parse_args()

    def find_files(name: str) -> list[Path]:
        return [path for directory in arguments.directories for path in directory.glob(name)]

    samples = {path.parent.name: read_samples(path) for path in find_files("sample.log")}
    print_preload(arguments.directories, samples)
    for name in ["quiet.json.gz", *sorted({path.name for path in find_files("stress-*.json.gz")})]:
        print_load(arguments.rushkv, find_files(name), samples)
    outages = [outage for path in find_files("faults.json.gz") for outage in read_outages(path)]
    markers = [line.split("\t") for line in arguments.markers.read_text().splitlines()]
    print("\nOutages under 100 ms count as 0.")
    for path in find_files("status.json")[:1]:
        print_single_faults(markers, outages, json.loads(path.read_text())["partitions"])
    for time_text, label, *_ in markers:
        if label in RESTART_LABELS:
            print_restart(label, float(time_text), outages, samples)


if __name__ == "__main__":
    run_breakdown()
