#!/usr/bin/env python3
"""Measures what servers with given cores serve to unpipelined TLS connections, and prints one line per rate.

Each of `--core-sets` runs one server, and a set may be repeated. With `--partitions 1`, the server on the first set
is the only primary.
"""

import argparse
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from clusters import (
    REPOSITORY,
    add_cluster_arguments,
    format_percentiles,
    read_thread_seconds,
    run_bench,
    start_rushkv,
    wait_until,
)
from dev_cluster import DevCluster, fetch_metrics


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    parser.set_defaults(server_cpus="12", load_cpus="13-31")
    parser.add_argument("--core-sets", nargs="+", default=["0-3", "4-7", "8-11"], metavar="CPUS")
    parser.add_argument("--partitions", type=int, default=60)
    parser.add_argument("--connections", type=int, default=3000, help="of all servers together")
    parser.add_argument("--workload", default=str(REPOSITORY / "workloads/peak.json"))
    parser.add_argument("--rates", nargs="+", type=int, default=[1_500_000], help="operations per second")
    parser.add_argument("--duration", type=int, default=5, help="measured seconds per rate")
    parser.add_argument("--threads", type=int, default=18, help="of the load generator")
    parser.add_argument("--dev-options", default="", help="more options for `rushkv dev`")
    return parser.parse_args()


def assign_cores(cluster: DevCluster, core_sets: list[str]) -> None:
    """Restarts each server on the first set, from which it takes its number of threads, and then moves it."""
    for server in cluster.servers:
        server.stop_process(signal.SIGTERM)
        server.cpus = core_sets[0]
        server.start_process()
        wait_until(server.is_ready, f"restart of {server.name}")
        cluster.wait_until_healthy()
    wait_until(lambda: not fetch_metrics(cluster.managers)["cluster_pending_moves"], "balanced primaries")
    servers = sorted(cluster.servers, key=lambda server: -fetch_metrics([server])["primaries"])
    for server, cpus in zip(servers, core_sets, strict=True):
        command = ["taskset", "--all-tasks", "--pid", "--cpu-list", cpus, str(server.pid)]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


def measure_rate(arguments: argparse.Namespace, cluster: DevCluster, options: list[object]) -> str:
    primaries = [server for server in cluster.servers if fetch_metrics([server])["primaries"]]
    options += ["--stock", "--pipeline", 1, "--connections", arguments.connections, "--max-waiting", 2048]
    options += ["--threads", arguments.threads, "--warmup", 1, "--duration", arguments.duration]
    start_time, initial_seconds = time.monotonic(), read_thread_seconds(primaries)
    result = run_bench(arguments, cluster, options)
    server_seconds = (time.monotonic() - start_time) * len(primaries)
    shares = {
        name: (seconds - initial_seconds[name]) / server_seconds
        for name, seconds in sorted(read_thread_seconds(primaries).items())
    }
    cores = ", ".join(f"{name} {share:.2f}" for name, share in shares.items() if share >= 0.01)
    rate = result["achieved_ops_per_s"] / len(primaries)
    return f"{format_percentiles(result)}; per primary {rate:.0f} ops/s, cores: {cores}"


def main() -> None:
    arguments = parse_arguments()
    with tempfile.TemporaryDirectory() as directory:
        credentials = Path(directory, "secrets")
        subprocess.check_output([arguments.binary, "credentials", "create", credentials])
        options = ["--servers", len(arguments.core_sets), "--partitions", arguments.partitions]
        options += ["--memory", "4GiB", *arguments.dev_options.split()]
        common = ["--workload", arguments.workload, "--credentials", credentials / "clients/default"]
        cluster = start_rushkv(arguments, options, Path(directory, "data"))
        cluster.is_secure = True
        with cluster:
            assign_cores(cluster, arguments.core_sets)
            run_bench(arguments, cluster, [*common, "--preload", "--duration", 0])
            for rate in arguments.rates:
                print(measure_rate(arguments, cluster, [*common, "--preloaded", "--rate", rate]), flush=True)


if __name__ == "__main__":
    main()
