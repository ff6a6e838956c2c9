#!/usr/bin/env python3
"""Measures the goodput of workloads under overload through the native client, stock connections and the proxy."""

import argparse
import time
from pathlib import Path

from clusters import REPOSITORY, add_cluster_arguments, read_cpu_seconds, run_bench, start_rushkv

# With this bound on unfinished requests, the load behaves like a closed loop.
OVERLOAD_OPTIONS = ["--rate", 2_000_000, "--max-waiting", 2_048]


def measure_workload(arguments: argparse.Namespace, workload: Path) -> str:
    options = ["--servers", arguments.servers, "--memory", "4GiB"]
    with (
        start_rushkv(arguments, options) as cluster,
        cluster.run_proxy(cpus=arguments.proxy_cpus) as proxy,
    ):
        run_bench(arguments, cluster, ["--workload", workload, "--preload", "--duration", 0])
        load = ["--workload", workload, "--preloaded", *OVERLOAD_OPTIONS, "--threads", arguments.threads]
        load += ["--warmup", 1, "--duration", arguments.duration]
        stock = ["--stock", "--connections", arguments.threads * arguments.servers]
        paths = {"native": ["--no-sharing"], "stock": stock, "proxy": stock}
        parts = []
        for name, path_options in paths.items():
            target = proxy if name == "proxy" else cluster
            start_time, start_cpu_seconds = time.monotonic(), read_cpu_seconds([proxy])
            result = run_bench(arguments, target, [*load, *path_options, "--seed", time.time_ns()])
            parts.append(f"{name} {result['achieved_ops_per_s'] / 1000:.0f}k")
        core_count = (read_cpu_seconds([proxy]) - start_cpu_seconds) / (time.monotonic() - start_time)
    return f"{', '.join(parts)} on {core_count:.1f} cores"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    parser.add_argument("workloads", nargs="+", metavar="WORKLOAD", help="names of files in workloads/")
    parser.add_argument("--servers", type=int, default=6)
    parser.add_argument("--threads", type=int, default=6, help="threads of the load generator")
    parser.add_argument("--proxy-cpus", default="16-21", help="the cores of the proxy")
    parser.add_argument("--duration", type=int, default=2, help="measured seconds for each path")
    arguments = parser.parse_args()
    for name in arguments.workloads:
        print(f"{name}:", measure_workload(arguments, REPOSITORY / f"workloads/{name}.json"), flush=True)


if __name__ == "__main__":
    main()
