#!/usr/bin/env python3
"""Runs a workload at each of several rates on RushKV, Valkey or Kvrocks, and prints one line per rate.

Valkey needs `valkey-server` and `valkey-cli` on PATH. `valkey-durable` syncs each write on three disks.
Kvrocks needs `kvrocks` and `valkey-cli`. It syncs each write, but does not wait for its two replicas.
"""

import argparse
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager
from functools import partial

from clusters import (
    REPOSITORY,
    add_cluster_arguments,
    add_tuning_argument,
    list_tuning_options,
    read_cpu_seconds,
    run_bench,
    start_rushkv,
    start_valkey,
)
from dev_cluster import Cluster, DevCluster
from kvrocks import start_kvrocks

PROTOCOL_OPTIONS = {
    "rushkv": [],
    "valkey-volatile": ["--stock"],
    "valkey-durable": ["--stock", "--waitaof"],
    "kvrocks": ["--stock"],
}
# With fewer connections, a WAITAOF of durable Valkey can wait for up to 1 s, and workers of Kvrocks are idle.
CONNECTION_COUNTS = {"valkey-durable": 96, "kvrocks": 256}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    add_tuning_argument(parser)
    parser.add_argument("--system", choices=PROTOCOL_OPTIONS, default="rushkv")
    parser.add_argument(
        "--servers", type=int, default=6, help="RushKV or Kvrocks servers, or Valkey primaries"
    )
    parser.add_argument("--memory", default="4GiB", help="the memory of each RushKV server")
    parser.add_argument("--workload", default=str(REPOSITORY / "workloads/peak.json"))
    parser.add_argument("--background-workload", help="runs unmeasured beside each rate, at its own")
    parser.add_argument(
        "--rates", nargs="+", default=["850000"], metavar="RATE[:SECONDS]", help="operations per second"
    )
    parser.add_argument("--duration", type=int, default=60, help="measured seconds of a rate without its own")
    parser.add_argument("--warmup", type=int, default=5, help="unmeasured seconds per rate")
    parser.add_argument("--dev-options", default="", help="more options for `rushkv dev`")
    parser.add_argument("--bench-options", default="", help="more options for `rushkv bench`")
    return parser.parse_args()


def start_cluster(arguments: argparse.Namespace) -> AbstractContextManager[Cluster]:
    if arguments.system != "rushkv":
        return start_valkey(arguments, arguments.servers, is_durable=arguments.system == "valkey-durable")
    options = ["--servers", arguments.servers, "--memory", arguments.memory, *arguments.dev_options.split()]
    return start_rushkv(arguments, options + list_tuning_options(arguments))


def preload_keys(arguments: argparse.Namespace, cluster: Cluster) -> None:
    options = ["--workload", arguments.workload, "--preload", "--rate", 1000, "--duration", 1]
    start_time = time.monotonic()
    run_bench(arguments, cluster, options + PROTOCOL_OPTIONS[arguments.system][:1])
    print(
        f"The preload took {time.monotonic() - start_time:.0f} s. Latencies are p50/p99/p99.9 in milliseconds."
    )


@contextmanager
def start_preloaded_cluster(arguments: argparse.Namespace) -> Iterator[Cluster]:
    if arguments.system == "kvrocks":
        with start_kvrocks(arguments, arguments.servers, partial(preload_keys, arguments)) as cluster:
            yield cluster
    else:
        with start_cluster(arguments) as cluster:
            preload_keys(arguments, cluster)
            yield cluster


def measure_rate(arguments: argparse.Namespace, cluster: Cluster, rate: int, duration_s: int) -> str:
    options = ["--workload", arguments.workload, "--preloaded", "--rate", rate, "--seed", rate + duration_s]
    options += ["--warmup", arguments.warmup, "--duration", duration_s]
    options += [*PROTOCOL_OPTIONS[arguments.system], *arguments.bench_options.split()]
    if arguments.system in CONNECTION_COUNTS and "--connections" not in options:
        options += ["--connections", CONNECTION_COUNTS[arguments.system]]
    start_time, start_cpu_seconds = time.monotonic(), read_cpu_seconds(cluster.nodes)
    with ThreadPoolExecutor() as executor:
        measured_run = executor.submit(run_bench, arguments, cluster, options)
        if arguments.background_workload:
            total_s = arguments.warmup + duration_s
            run_bench(
                arguments, cluster, ["--workload", arguments.background_workload, "--duration", total_s]
            )
        result = measured_run.result()
    core_count = (read_cpu_seconds(cluster.nodes) - start_cpu_seconds) / (time.monotonic() - start_time)
    line = f"{arguments.system} {result['achieved_ops_per_s']:.0f}/{rate} ops/s, {core_count:.1f} cores"
    for kind in ("reads", "writes"):
        line += ", {kind} {p50_ms:.2f}/{p99_ms:.2f}/{p999_ms:.1f}".format(kind=kind, **result[kind])
    line += f", lag p99 {result['scheduling_lag']['p99_ms']:.2f}"
    line += "".join(f", {count} {name}" for name, count in result.get("client_counts", {}).items() if count)
    if isinstance(cluster, DevCluster):
        counters = cluster.fetch_status()["counters"]
        line += ", {evictions} evictions, {failovers} failovers, {role_swaps} swaps".format(**counters)
    return line


def main() -> None:
    arguments = parse_arguments()
    with start_preloaded_cluster(arguments) as cluster:
        for step in arguments.rates:
            rate, _, duration = step.partition(":")
            print(
                measure_rate(arguments, cluster, int(rate), int(duration or arguments.duration)), flush=True
            )


if __name__ == "__main__":
    main()
