#!/usr/bin/env python3
"""Measures traffic other than `peak.json`: the latency at a fixed rate, then the goodput under overload."""

import argparse
import tempfile
from pathlib import Path
from subprocess import DEVNULL, check_call
from typing import NamedTuple

from clusters import (
    REPOSITORY,
    add_cluster_arguments,
    add_tuning_argument,
    format_percentiles,
    list_tuning_options,
    read_cpu_seconds,
    run_bench,
    start_rushkv,
)


class Pattern(NamedTuple):
    workload: str
    rate: int
    overload_rate: int
    bench_options: str = ""
    partition_count: int = 2048
    has_tls: bool = False


PATTERNS = {
    "flat": Pattern("flat", 400_000, 2_000_000),
    "skewed": Pattern("skewed", 400_000, 3_000_000),
    "write-heavy": Pattern("write-heavy", 200_000, 1_500_000),
    "large-values": Pattern("large-values", 10_000, 100_000),
    "large-pages": Pattern("large-pages", 30_000, 300_000),
    "unpipelined": Pattern("peak", 100_000, 1_000_000, "--stock --pipeline 1 --connections 1000"),
    "connections": Pattern("peak", 100_000, 1_000_000, "--stock --pipeline 1 --connections 10000"),
    "hot-key": Pattern("hot-key", 300_000, 4_000_000),
    "hot-partition": Pattern("writes", 100_000, 1_000_000, partition_count=1),
    "plaintext": Pattern("peak", 400_000, 2_500_000),
    "tls": Pattern("peak", 400_000, 2_500_000, has_tls=True),
}
# With this bound on unfinished requests, the overload phase behaves like a closed loop.
OVERLOAD_OPTIONS = ["--threads", 6, "--max-waiting", 20_000]


def measure_pattern(arguments: argparse.Namespace, pattern: Pattern, credentials: Path) -> str:
    options: list[object] = ["--partitions", pattern.partition_count, "--memory", "4GiB"]
    common: list[object] = ["--workload", REPOSITORY / f"workloads/{pattern.workload}.json"]
    if pattern.has_tls:
        check_call([arguments.binary, "credentials", "create", credentials], stdout=DEVNULL)
        options += ["--credentials", credentials]
        common += ["--credentials", credentials / "clients/default"]
    with start_rushkv(arguments, [*options, *list_tuning_options(arguments)]) as cluster:
        run_bench(arguments, cluster, [*common, "--preload", "--duration", 0])
        common += ["--preloaded", "--warmup", arguments.warmup, *pattern.bench_options.split()]
        initial_cpu_seconds = read_cpu_seconds(cluster.nodes)
        load = ["--rate", pattern.rate, "--duration", arguments.duration, "--threads", 4]
        result = run_bench(arguments, cluster, [*common, *load])
        cpu_seconds = read_cpu_seconds(cluster.nodes) - initial_cpu_seconds
        overload = ["--rate", pattern.overload_rate, "--duration", arguments.overload_duration, "--seed", 2]
        goodput = run_bench(arguments, cluster, [*common, *overload, *OVERLOAD_OPTIONS])["achieved_ops_per_s"]
    core_count = cpu_seconds / (arguments.warmup + arguments.duration)
    return f"{format_percentiles(result)}, {core_count:.1f} cores, overload {goodput / 1000:.0f}k"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    add_tuning_argument(parser)
    parser.add_argument("patterns", nargs="+", choices=PATTERNS, metavar="PATTERN", help=" ".join(PATTERNS))
    parser.add_argument("--warmup", type=int, default=1, help="unmeasured seconds before each phase")
    parser.add_argument("--duration", type=int, default=5, help="measured seconds at the fixed rate")
    parser.add_argument("--overload-duration", type=int, default=2, help="measured seconds of overload")
    arguments = parser.parse_args()
    for name in arguments.patterns:
        with tempfile.TemporaryDirectory() as directory:
            print(name, measure_pattern(arguments, PATTERNS[name], Path(directory, "secrets")), flush=True)


if __name__ == "__main__":
    main()
