"""Merges the `rushkv bench floor --json` outputs of several machines, and prints their percentiles.

Usage: floor.py FILE...
"""

import json
import sys
from pathlib import Path
from typing import Any

QUANTILES = {"p50": 0.5, "p99": 0.99, "p99.9": 0.999}


def compute_quantile(buckets: list[tuple[int, int]], quantile: float) -> float:
    """Returns the latency in milliseconds at `quantile` of `buckets`, which hold (microseconds, count)."""
    remaining_count = quantile * sum(count for _, count in buckets)
    for microseconds, count in sorted(buckets):
        remaining_count -= count
        if remaining_count <= 0:
            return microseconds / 1000
    raise ValueError("the histograms are empty")


def read_histograms(path: str) -> dict[str, Any]:
    """Returns the histograms in the file at `path`, or exits with the reason for which it has none."""
    try:
        text = Path(path).read_text()
    except (OSError, UnicodeDecodeError) as error:
        sys.exit(f"cannot read {path}: {error}")
    if not text.strip():
        sys.exit(f"{path} is empty: `rushkv bench floor` was stopped, or is still running")
    try:
        report = json.loads(text)
        histograms, sample_count = dict(report["histograms"]), report["sample_count"]
    except (ValueError, KeyError, TypeError):
        sys.exit(f"{path} is not a result of `rushkv bench floor --json`; it begins with {text[:200]!r}")
    if sample_count == 0:
        sys.exit(f"{path} has no samples: `rushkv bench floor` needs a --duration above 0")
    return histograms


def print_percentiles(paths: list[str]) -> None:
    """Prints one line for each histogram that the files at `paths` contain."""
    reports = [read_histograms(path) for path in paths]
    for name in reports[0]:
        buckets = [bucket for report in reports for bucket in report[name]["buckets"]]
        figures = (f"{label} {compute_quantile(buckets, value):.2f} ms" for label, value in QUANTILES.items())
        print(f"{name}: {', '.join(figures)}")


if __name__ == "__main__":
    if len(sys.argv) < 2:
        sys.exit(f"no FILE was given\n{__doc__}")
    print_percentiles(sys.argv[1:])
