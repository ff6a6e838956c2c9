"""Summarizes one fleet run as Markdown tables, and optionally plots it.

Usage: report.py TIMELINE_CSV MARKERS_FILE SAMPLE_LOG... [--plot SVG_FILE]

TIMELINE_CSV comes from `rushkv bench merge --timeline`, and each SAMPLE_LOG from `sample.py`. A line
`UNIX_SECONDS text` in MARKERS_FILE starts a phase, which lasts until the next line.
"""

import argparse
import csv
import html
import json
import math
from collections import defaultdict
from pathlib import Path

Row = dict[str, float]
Marker = tuple[float, str]

PLOT_WIDTH, PLOT_LEFT, PLOT_TOP, PANEL_HEIGHT = 900, 70, 130, 200
PLOT_SERIES = {"write_outage_ms": "#e69f00", "read_outage_ms": "#d55e00", "read_p99_ms": "#0072b2"}
EVENT_COLUMNS = ["eviction", "failover", "handover", "role_swap"]


def summarize_phase(label: str, intervals: list[Row], samples: list[Row]) -> dict[str, str]:
    """Returns the table cells of one phase."""
    totals: Row = defaultdict(float)
    manager_cores = 0.0
    for sample in samples:
        manager_cores = max(manager_cores, sample.get("manager_cores", 0))
        for name, value in sample.items():
            totals[name] += value
    duration = len({sample["time"] for sample in samples}) or 1
    cells = {
        "Phase": label,
        "Ops/s": f"{sum(row['ops_per_s'] for row in intervals) / len(intervals):,.0f}",
        "Read outage, ms": f"{max(row['read_outage_ms'] for row in intervals):,.0f}",
        "Write outage, ms": f"{max(row['write_outage_ms'] for row in intervals):,.0f}",
        "Server cores": f"{totals['server_cores'] / duration:.1f}",
        "Peak manager cores": f"{manager_cores:.2f}",
    }
    for event in EVENT_COLUMNS:
        cells[f"Proposed {event.replace('_', ' ')}s"] = f"{totals[f'replication_{event}_proposed']:,.0f}"
    return cells


def print_table(intervals: list[Row], markers: list[Marker], samples: list[Row]) -> None:
    """Prints one row per phase. An interval belongs to the phase in which it ends."""
    step = intervals[1]["time"] - intervals[0]["time"]
    end_times = [time for time, _ in markers[1:]] + [intervals[-1]["time"] + step]
    rows = [
        summarize_phase(
            label,
            [row for row in intervals if start < row["time"] + step <= end],
            [row for row in samples if start < row["time"] <= end],
        )
        for (start, label), end in zip(markers, end_times, strict=True)
    ]
    for cells in [list(rows[0]), ["---"] * len(rows[0]), *(list(row.values()) for row in rows)]:
        print(f"| {' | '.join(cells)} |")


def render_plot(intervals: list[Row], markers: list[Marker]) -> str:
    """Returns an SVG image of `PLOT_SERIES` over time, on a logarithmic axis from 1 ms to 10 s."""
    start, end, bottom = intervals[0]["time"], intervals[-1]["time"], PLOT_TOP + PANEL_HEIGHT

    def scale_time(time: float) -> str:
        return f"{PLOT_LEFT + (time - start) / (end - start) * (PLOT_WIDTH - PLOT_LEFT - 50):.1f}"

    def scale_value(milliseconds: float) -> int:
        return round(bottom - math.log10(max(milliseconds, 1)) / 4 * PANEL_HEIGHT)

    parts = [
        (
            f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {PLOT_WIDTH} {bottom + 50}" '
            'font-family="sans-serif" font-size="12"><rect width="100%" height="100%" fill="white"/>'
        )
    ]
    for value in (1, 10, 100, 1000, 10_000):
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


def run_report() -> None:
    """Runs the command line."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("timeline", type=Path)
    parser.add_argument("markers", type=Path)
    parser.add_argument("samples", type=Path, nargs="+")
    parser.add_argument("--plot", type=Path)
    arguments = parser.parse_args()
    intervals = [
        {name: float(value) for name, value in row.items()} | {"time": int(row["time_ms"]) / 1000}
        for row in csv.DictReader(arguments.timeline.read_text().splitlines())
    ]
    marker_fields = [line.split(" ", 1) for line in arguments.markers.read_text().splitlines()]
    markers = [(intervals[0]["time"], "No fault")] + [(float(time), label) for time, label in marker_fields]
    samples = [json.loads(line) for path in arguments.samples for line in path.read_text().splitlines()]
    print_table(intervals, markers, samples)
    if arguments.plot:
        arguments.plot.write_text(render_plot(intervals, markers))


if __name__ == "__main__":
    run_report()
