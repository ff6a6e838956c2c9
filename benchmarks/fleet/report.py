"""Checks and summarizes one fleet run, and optionally plots it.

Usage: report.py RUSHKV MARKERS_FILE OUTPUT_DIRECTORY... [--plot SVG_FILE]

MARKERS_FILE comes from `machine print-plan`. Each line starts a trial, which lasts until the next line. Each
OUTPUT_DIRECTORY is that of one machine. The exit status is 1 after a failed request, a wrong reply or a violation.
"""

import argparse
import csv
import gzip
import html
import json
import math
import statistics
import subprocess
import sys
import tempfile
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

from floor import print_percentiles

Row = dict[str, float]
Marker = tuple[float, str]

PLOT_WIDTH, PLOT_LEFT, PLOT_TOP, PANEL_HEIGHT = 900, 70, 130, 200
PLOT_SERIES = {"write_outage_ms": "#e69f00", "read_outage_ms": "#d55e00", "read_p99_ms": "#0072b2"}
# The measured clock offsets must stay below this bound.
CLOCK_ERROR_SECONDS = 0.05
COST_NAMES = ["packets", "log_write", "turn", "server_cores", "machine_cores"]
TRIAL_COLUMNS = [
    "Fault",
    "Trials",
    "Outage, ms: median",
    "Worst",
    "Read p99 of the median interval",
    "Write p99",
    "Failed",
    "Copies",
    "Peak manager cores",
]


def merge_results(rushkv: Path, paths: list[Path]) -> tuple[dict[str, Any], list[Row]]:
    """Returns the report of `rushkv bench merge` for the compressed results at `paths`, and its timeline."""
    if not paths:
        sys.exit("the output directories contain no results to merge")
    with tempfile.TemporaryDirectory() as directory:
        files = [Path(directory, f"{index}.json") for index in range(len(paths))]
        for path, file in zip(paths, files, strict=True):
            file.write_bytes(gzip.decompress(path.read_bytes()))
        timeline = Path(directory, "timeline.csv")
        options = [
            "--json",
            f"--timeline={timeline}",
            f"--clock-error={CLOCK_ERROR_SECONDS}",
            "--expiry-tolerance=0.2",
        ]
        result = subprocess.run(
            [rushkv, "bench", "merge", *options, *files], stdout=subprocess.PIPE, check=False
        )
        if not result.stdout:
            sys.exit(f"cannot merge {len(paths)} results such as {paths[0]}")
        report = json.loads(result.stdout.splitlines()[-1]) | {"has_passed": result.returncode == 0}
        return report, [
            {name: float(value) for name, value in row.items()} | {"time": int(row["time_ms"]) / 1000}
            for row in csv.DictReader(timeline.read_text().splitlines())
        ]


def read_report(rushkv: Path, path: Path) -> Any:
    """Returns the report of the one compressed result at `path`."""
    command: list[str | Path] = [rushkv, "bench", "merge", "--json", "/dev/stdin"]
    result = subprocess.run(
        command, input=gzip.decompress(path.read_bytes()), capture_output=True, check=False
    )
    return json.loads(result.stdout)


def print_load(name: str, report: dict[str, Any], samples: list[Row]) -> bool:
    """Prints the figures of one load, and returns whether every request succeeded and passed the checks."""
    start = report["start_time_ms"] / 1000
    totals: Counter[str] = Counter()
    sample_count = 0
    for sample in samples:
        if start + 1 <= sample["time"] <= start + report["duration_s"] and "server_cores" in sample:
            totals.update(sample)
            sample_count += 1
    print(f"{name}: {report['achieved_ops_per_s']:,.0f} ops/s for {report['duration_s']:.0f} s")
    for kind in ("reads", "writes"):
        figures = report[kind]
        print(
            f"  {kind}: p50 {figures['p50_ms']:.1f}, p99 {figures['p99_ms']:.1f}, p99.9 {figures['p999_ms']:.1f}, "
            f"max {figures['max_ms']:.0f} ms; of {figures['count']:,}, {figures['over_5ms_count']:,} over 5 ms "
            f"and {figures['failed_count']:,} failed"
        )
    costs = (f"{name} {totals[name] / max(sample_count, 1):,.2f}" for name in COST_NAMES)
    print(f"  per second and server machine: {', '.join(costs)}")
    proposals = (
        f"{kind} {totals[f'replication_{kind}_proposed']}" for kind in ("failover", "eviction", "handover")
    )
    print(f"  proposals: {', '.join(proposals)}; clients: {report.get('client_counts')}")
    print(
        f"  wrong replies: {report['wrong_count']}; errors: {report['errors']}; history: {report['history']}"
    )
    return bool(report["has_passed"]) and not report["errors"]


def print_typical_ratios(rushkv: Path, directories: list[Path]) -> None:
    """Prints the median, over the load machines, of each p99 and of its ratio to the floor of the same machine.

    A saturated load machine takes fewer samples of the floor, but sends its full share of the requests.
    """
    results = [
        (read_report(rushkv, path), json.loads(path.with_name("floor.json").read_text()))
        for directory in directories
        for path in directory.glob("quiet.json.gz")
    ]
    for kind, floor_name in (("reads", "replicated_read"), ("writes", "replicated_write")):
        pairs = [(report[kind]["p99_ms"], floor[floor_name]["p99_ms"]) for report, floor in results]
        latency_ms = statistics.median(latency for latency, _ in pairs)
        ratio = statistics.median(latency / floor for latency, floor in pairs)
        print(f"{kind} of the median load machine: p99 {latency_ms:.1f} ms, {ratio:.2f} times its floor")


def print_trials(intervals: list[Row], markers: list[Marker], samples: list[Row]) -> None:
    """Prints one Markdown row per label. An interval belongs to the trial in which it ends."""
    step = intervals[1]["time"] - intervals[0]["time"]
    end_times = [time for time, _ in markers[1:]] + [intervals[-1]["time"] + step]
    trials: dict[str, list[list[Row]]] = defaultdict(list)
    label_samples: dict[str, list[Row]] = defaultdict(list)
    for (start, label), end in zip(markers, end_times, strict=True):
        trials[label].append([row for row in intervals if start < row["time"] + step <= end])
        label_samples[label] += [row for row in samples if start < row["time"] <= end]
    print(f"\n| {' | '.join(TRIAL_COLUMNS)} |\n{'|---' * len(TRIAL_COLUMNS)}|")
    for label, trial_rows in trials.items():
        outages = [
            max(max(row["read_outage_ms"], row["write_outage_ms"]) for row in rows) for rows in trial_rows
        ]
        all_rows = [row for rows in trial_rows for row in rows]
        copy_totals = [row["cluster_copy"] for row in label_samples[label] if "cluster_copy" in row]
        counts = [
            len(trial_rows),
            statistics.median(outages),
            max(outages),
            *(statistics.median(row[f"{kind}_p99_ms"] for row in all_rows) for kind in ("read", "write")),
            sum(row["failed_count"] for row in all_rows),
            max(copy_totals, default=0) - min(copy_totals, default=0),
        ]
        cores = max(row.get("manager_cores", 0) for row in label_samples[label])
        print(f"| {label} | {' | '.join(f'{count:,.0f}' for count in counts)} | {cores:.2f} |")


def render_plot(intervals: list[Row], markers: list[Marker]) -> str:
    """Returns an SVG image of `PLOT_SERIES` over time, on a logarithmic axis from 1 ms to 100 s."""
    start, end, bottom = intervals[0]["time"], intervals[-1]["time"], PLOT_TOP + PANEL_HEIGHT

    def scale_time(time: float) -> str:
        return f"{PLOT_LEFT + (time - start) / (end - start) * (PLOT_WIDTH - PLOT_LEFT - 50):.1f}"

    def scale_value(milliseconds: float) -> int:
        return round(bottom - math.log10(max(milliseconds, 1)) / 5 * PANEL_HEIGHT)

    parts = [
        (
            f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {PLOT_WIDTH} {bottom + 50}" '
            'font-family="sans-serif" font-size="12"><rect width="100%" height="100%" fill="white"/>'
        )
    ]
    for value in (1, 10, 100, 1000, 10_000, 100_000):
        y = scale_value(value)
        parts.append(f'<path d="M{PLOT_LEFT} {y}H{scale_time(end)}" stroke="#ddd"/>')
        parts.append(f'<text x="{PLOT_LEFT - 6}" y="{y + 4}" text-anchor="end">{value:,} ms</text>')
    for seconds in range(0, int(end - start) + 1, 60):
        parts.append(f'<text x="{scale_time(start + seconds)}" y="{bottom + 16}">{seconds} s</text>')
    for time, label in markers:
        x = scale_time(time)
        parts.append(f'<path d="M{x} {PLOT_TOP}V{bottom}" stroke="#999" stroke-dasharray="3"/>')
        parts.append(
            f'<text transform="translate({x} {PLOT_TOP - 4}) rotate(-55)">{html.escape(label)}</text>'
        )
    for index, (name, color) in enumerate(PLOT_SERIES.items()):
        points = " ".join(f"{scale_time(row['time'])},{scale_value(row[name])}" for row in intervals)
        parts.append(f'<polyline points="{points}" fill="none" stroke="{color}"/>')
        legend = name.removesuffix("_ms").replace("_", " ")
        parts.append(f'<text x="{PLOT_LEFT + index * 120}" y="{bottom + 40}" fill="{color}">{legend}</text>')
    return "\n".join([*parts, "</svg>\n"])


def read_samples(path: Path) -> list[Row]:
    """Returns the lines of `sample.py` at `path`, except any that a power loss has cut short."""
    return [
        json.loads(line) for line in path.read_text().splitlines() if line.count("{") == line.count("}") == 1
    ]


def run_report() -> None:
    """Runs the command line."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rushkv", type=Path)
    parser.add_argument("markers", type=Path)
    parser.add_argument("directories", type=Path, nargs="+")
    parser.add_argument("--plot", type=Path)
    arguments = parser.parse_args()

    def find_files(name: str) -> list[Path]:
        return [path for directory in arguments.directories for path in directory.glob(name)]

    samples = [sample for path in find_files("sample.log") for sample in read_samples(path)]
    has_passed = print_load("quiet", merge_results(arguments.rushkv, find_files("quiet.json.gz"))[0], samples)
    print_percentiles([str(path) for path in find_files("floor.json")])
    print_typical_ratios(arguments.rushkv, arguments.directories)
    marker_fields = [line.split("\t") for line in arguments.markers.read_text().splitlines()]
    if marker_fields:
        report, intervals = merge_results(arguments.rushkv, find_files("faults.json.gz"))
        has_passed &= print_load("faults", report, samples)
        if large_paths := find_files("large.json.gz"):
            has_passed &= print_load(
                "large partition", merge_results(arguments.rushkv, large_paths)[0], samples
            )
        markers = sorted((float(fields[0]), fields[1]) for fields in marker_fields)
        print_trials(intervals, markers, samples)
        if arguments.plot:
            first_times = {label: time for time, label in reversed(markers)}
            arguments.plot.write_text(
                render_plot(intervals, [(time, label) for label, time in first_times.items()])
            )
    sys.exit(0 if has_passed else 1)


if __name__ == "__main__":
    run_report()
