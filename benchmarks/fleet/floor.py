"""Merges the `rushkv bench floor --json` outputs of several machines, and prints their percentiles.

Usage: floor.py FILE...
"""

import json
import sys
from pathlib import Path

QUANTILES = {"p50": 0.5, "p99": 0.99, "p99.9": 0.999}


def compute_quantile(buckets: list[tuple[int, int]], quantile: float) -> float:
    """Returns the latency in milliseconds at `quantile` of `buckets`, which hold (microseconds, count)."""
    remaining_count = quantile * sum(count for _, count in buckets)
    for microseconds, count in sorted(buckets):
        remaining_count -= count
        if remaining_count <= 0:
            return microseconds / 1000
    raise ValueError("the histograms are empty")


def print_percentiles(paths: list[str]) -> None:
    """Prints one line for each histogram that the files at `paths` contain."""
    reports = [json.loads(Path(path).read_text())["histograms"] for path in paths]
    for name in reports[0]:
        buckets = [bucket for report in reports for bucket in report[name]["buckets"]]
        figures = (f"{label} {compute_quantile(buckets, value):.2f} ms" for label, value in QUANTILES.items())
        print(f"{name}: {', '.join(figures)}")


if __name__ == "__main__":
    print_percentiles(sys.argv[1:])
