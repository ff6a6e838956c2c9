"""Prints the output of sample_server.py as a table with one row per interval.

Usage: report_server.py SAMPLE_FILE INTERVAL_SECONDS [START_TIME [END_TIME]]
"""

import json
import sys
from collections import Counter
from itertools import pairwise
from pathlib import Path

Sample = dict[str, float]


def format_latency(increments: Counter[str], kind: str) -> str:
    """Returns the bucket bound in milliseconds that covers the p99 of `kind`, and the percentage over 5 ms."""
    total_count = increments[f"{kind}:+Inf"]
    if not total_count:
        return "-"
    bounds = [
        name.split(":")[1]
        for name, count in increments.items()
        if name.startswith(f"{kind}:") and count >= 0.99 * total_count
    ]
    return (
        f"{min(map(float, bounds)) * 1000:g} ({100 - 100 * increments[f'{kind}:0.005'] / total_count:.2f}%)"
    )


def format_row(samples: list[Sample], start_time: float) -> str:
    """Summarizes consecutive `samples`. A counter that falls, as in a restart, adds nothing."""
    increments: Counter[str] = Counter()
    for old_sample, new_sample in pairwise(samples):
        increments += Counter(new_sample) - Counter(old_sample)
    first, last = samples[0], samples[-1]
    duration = last["time"] - first["time"]
    cells = [
        f"{last['time'] - start_time:.0f}",
        f"{last['engine_bytes'] / 1e9:.2f}",
        f"{(last['engine_bytes'] - first['engine_bytes']) / 1e6 / duration:.0f}",
        f"{increments['written_bytes'] / 1e6 / duration:.0f}",
        f"{max(sample['engine_sorted_runs'] for sample in samples):.0f}",
        f"{last['resident_bytes'] / 2**20:.0f}",
        f"{last['keys'] / 1e6:.2f}",
        f"{increments['swept_keys_total'] / duration:.0f}",
        f"{increments['cpu'] / duration:.2f}",
        f"{(increments['read:+Inf'] + increments['write:+Inf']) / duration:.0f}",
        format_latency(increments, "read"),
        format_latency(increments, "write"),
    ]
    return " | ".join(cells)


def print_report(path: str, interval_s: str, start_time: str = "0", end_time: str = "inf") -> None:
    samples: list[Sample] = [json.loads(line) for line in Path(path).read_text().splitlines()]
    samples = [sample for sample in samples if float(start_time) <= sample["time"] <= float(end_time)]
    print(
        "s | GB | growth MB/s | written MB/s | runs | MiB | M keys | swept/s | cores | ops/s | read p99 | write p99"
    )
    for index in range(0, len(samples) - 1, int(interval_s)):
        print(format_row(samples[index : index + int(interval_s) + 1], samples[0]["time"]))


if __name__ == "__main__":
    print_report(*sys.argv[1:])
