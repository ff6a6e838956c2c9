#!/usr/bin/env python3
"""Measures a surge to three times the capacity, or a user at ten times its limit, on each client path."""

import argparse
import itertools
import json
import os
import tempfile
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from clusters import REPOSITORY, add_cluster_arguments, run_bench, start_rushkv
from dev_cluster import Cluster, Node, run_credentials

PATH_OPTIONS: dict[str, list[object]] = {
    # Identical reads in the client's queue would share a request, and raise the goodput.
    "native": ["--no-sharing"],
    "direct": ["--stock"],
    "direct-unbounded": ["--stock", "--pipeline", 1_000_000],
    "direct-200": ["--stock", "--connections", 200],
    "proxy": ["--stock", "--connections", 200],
}
SERVER_COUNT = 3
SURGE_SECONDS = 5
# The commands per second of the limited user on each server.
USER_LIMIT = 2_500
LIGHT_RATE = 1_000

Result = dict[str, Any]


@dataclass
class Target:
    """One client path to a preloaded cluster."""

    arguments: argparse.Namespace
    node: Cluster | Node
    directory: Path
    path: str

    def run_load(self, rate: float, *options: object, user: str = "service") -> Result:
        options = (*options, "--credentials", self.directory / "secrets/clients" / user)
        # A light client has few connections.
        options += tuple(PATH_OPTIONS[self.path][: 1 if rate == LIGHT_RATE else None])
        workload = self.directory / "workload.json"
        return run_bench(self.arguments, self.node, ["--workload", workload, "--rate", int(rate), *options])


def write_workload(path: Path, is_write_only: bool) -> None:
    """Writes the mix of peak.json with a tenth of its keys."""
    workload = json.loads((REPOSITORY / "workloads/peak.json").read_text())
    for service in workload["services"]:
        service["key_count"] //= 10
        if is_write_only:
            service["operations"] |= {"read": 0, "read_page": 0, "write": 100, "write_batch": 0}
    path.write_text(json.dumps(workload))


@contextmanager
def start_targets(arguments: argparse.Namespace) -> Iterator[Sequence[Target]]:
    with tempfile.TemporaryDirectory() as name:
        directory, secrets = Path(name), Path(name, "secrets")
        os.environ["RUSHKV"] = arguments.binary
        run_credentials("create", secrets, "--plaintext")
        run_credentials("add-user", secrets, "service", "--role=read-write")
        limit_option = f"--max-commands-per-second={USER_LIMIT}"
        run_credentials("add-user", secrets, "limited", "--role=read-write", limit_option)
        options = ["--servers", SERVER_COUNT, "--partitions", 24, "--memory", "1GiB"]
        cluster = start_rushkv(arguments, options, directory / "data")
        cluster.is_secure = True
        proxy_options = ["--plaintext", f"--threads={arguments.proxy_threads}"]
        with cluster, cluster.run_proxy(*proxy_options, cpus=arguments.proxy_cpus) as proxy:
            write_workload(directory / "workload.json", arguments.write_only)
            Target(arguments, cluster, directory, "native").run_load(1, "--preload", "--duration", 0)
            yield [
                Target(arguments, proxy if path == "proxy" else cluster, directory, path)
                for path in arguments.paths
            ]
            print(cluster.fetch_status()["counters"], f"load average {os.getloadavg()[0]:.0f}")


def count_failures(result: Result) -> int:
    return int(result["reads"]["failed_count"] + result["writes"]["failed_count"])


def format_result(result: Result) -> str:
    reads, writes = (result[kind]["admitted_p99_ms"] for kind in ["reads", "writes"])
    return f"{reads:.1f}/{writes:.1f} ms, {count_failures(result)} failed"


def read_trace(path: Path) -> list[list[float]]:
    return [list(map(float, line.split())) for line in path.read_text().splitlines()]


def print_timeline(name: str, rows: list[list[float]], start_time: float, result: Result) -> None:
    """Prints the longest latency of each 200 ms from `start_time` on, including that of refusals."""
    groups = itertools.groupby(rows, lambda row: (row[0] - start_time) // 0.2)
    latencies_ms = [f"{max(max(row[4:]) for row in group):.0f}" for index, group in groups if index >= -1]
    print(
        f"  {name} (p99 of the generator's lag {result['scheduling_lag']['p99_ms']:.0f} ms):", *latencies_ms
    )


def measure_surge(target: Target) -> None:
    closed_loop = ["--warmup", 1, "--duration", SURGE_SECONDS, "--threads", 4, "--max-waiting", 8192]
    capacity = target.run_load(2_000_000, *closed_loop)["achieved_ops_per_s"]
    start_time, thread_count = int(time.time()) + 2, target.arguments.surge_threads
    warm_start = ["--start-at", start_time, "--warmup", 3, "--duration"]
    loads: dict[str, tuple[float, list[object]]] = {
        "steady": (0.3 * capacity, [*warm_start, SURGE_SECONDS + 2]),
        "surge": (
            2.7 * capacity,
            ["--start-at", start_time + 3, "--duration", SURGE_SECONDS, "--threads", thread_count],
        ),
        "light": (LIGHT_RATE, [*warm_start, SURGE_SECONDS]),
    }
    with ThreadPoolExecutor() as pool:
        futures = [
            pool.submit(target.run_load, rate, "--seed", seed, "--trace", target.directory / name, *options)
            for seed, (name, (rate, options)) in enumerate(loads.items(), 2)
        ]
    steady, surge, light = (future.result() for future in futures)
    for name, future in zip(loads, futures, strict=True):
        if target.arguments.timeline:
            print_timeline(name, read_trace(target.directory / name), start_time + 3, future.result())
    rows = read_trace(target.directory / "steady")
    surge_rows = [row for row in rows if 0 <= row[0] - start_time - 3 < SURGE_SECONDS]
    later_rows = [row for row in rows if row[0] >= start_time + 4 + SURGE_SECONDS]
    goodput = (surge_rows[-1][1] - surge_rows[0][1]) / SURGE_SECONDS + surge["achieved_ops_per_s"]
    print(
        f"{target.path}: capacity {capacity:.0f} ops/s, goodput {goodput / capacity:.0%};"
        f" admitted p99 of reads/writes: steady {format_result(steady)}; surge {format_result(surge)}"
        f"; light {format_result(light)};"
        f" 1 s later at most {max(max(row[4:]) for row in later_rows):.0f} ms,"
        f" {later_rows[-1][2] - later_rows[0][2]:.0f} failed",
        flush=True,
    )


def measure_limit(target: Target) -> None:
    """Alternates a limited user between 0.8 and 10 times its limit, beside a user without one."""
    for factor in [0.8, 10] * 3:
        timing = ["--start-at", int(time.time()) + 2, "--warmup", 1, "--duration", 3]
        with ThreadPoolExecutor() as pool:
            rate = factor * USER_LIMIT * SERVER_COUNT
            limited = pool.submit(target.run_load, rate, "--seed", 2, *timing, user="limited")
            other = target.run_load(20_000, "--seed", 3, *timing)
        print(
            f"{target.path} at {factor} times the limit: {limited.result()['achieved_ops_per_s']:.0f} ops/s,"
            f" {format_result(limited.result())}; other user {format_result(other)},"
            f" p50 {other['reads']['p50_ms']:.2f}/{other['writes']['p50_ms']:.2f} ms",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    parser.set_defaults(server_cpus="0-2", load_cpus="4-13")
    parser.add_argument("case", choices=["surge", "limit"])
    parser.add_argument("--proxy-cpus", default="3")
    parser.add_argument("--proxy-threads", type=int, default=1)
    parser.add_argument("--surge-threads", type=int, default=6, help="of the load generator")
    parser.add_argument("--paths", nargs="+", choices=PATH_OPTIONS, default=list(PATH_OPTIONS))
    parser.add_argument("--write-only", action="store_true")
    parser.add_argument("--timeline", action="store_true")
    arguments = parser.parse_args()
    with start_targets(arguments) as targets:
        for target in targets:
            (measure_surge if arguments.case == "surge" else measure_limit)(target)


if __name__ == "__main__":
    main()
