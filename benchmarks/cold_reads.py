#!/usr/bin/env python3
"""Measures flat access to data that is several times `--memory`, and cached reads beside it.

The servers bypass the page cache unless `--page-cache` is given, so every load reads the device. All three
share that device. With `--partitions 1`, one of them serves all requests, as if it had the device to itself.

This measures 16 GB per server for 30 minutes, and needs about 80 GB of disk:

    benchmarks/cold_reads.py --workload workloads/peak-25x.json --memory 4GiB --rate 28333 \\
        --warmup 60 --duration 1800 --server-cpus 0-11 --load-cpus 12-15
"""

import argparse
import os
import shutil
import tempfile
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from clusters import (
    REPOSITORY,
    add_cluster_arguments,
    add_tuning_argument,
    format_latency,
    list_tuning_options,
    read_memory_bytes,
    read_thread_seconds,
    run_bench,
    start_rushkv,
)
from dev_cluster import DevCluster, Node, fetch_metrics

SERVER_COUNT = 3
DEBT_SAMPLE_COUNT = 20
CACHED_WORKLOAD = ["--workload", REPOSITORY / "workloads/cached-reads.json"]


def count_device_bytes(servers: list[Node]) -> int:
    """Returns the bytes that the event loops and the load threads of `servers` have read from the device."""
    tasks = [
        task
        for server in servers
        for task in Path(f"/proc/{server.pid}/task").iterdir()
        if task.name == str(server.pid) or (task / "comm").read_text() == "read\n"
    ]
    counters = [(task / "io").read_text().split() for task in tasks]
    return sum(int(fields[fields.index("read_bytes:") + 1]) for fields in counters)


def read_peak_mebibytes(cluster: DevCluster) -> int:
    return max(read_memory_bytes(server, "VmHWM") for server in cluster.servers) >> 20


def preload_data(arguments: argparse.Namespace, options: list[object], directory: Path) -> None:
    with start_rushkv(arguments, options, directory) as cluster:
        for workload in [["--workload", arguments.workload], CACHED_WORKLOAD]:
            run_bench(arguments, cluster, [*workload, "--preload", "--duration", 0])
        print(f"preload: peak resident {read_peak_mebibytes(cluster)} MiB", flush=True)


def measure_reads(arguments: argparse.Namespace, cluster: DevCluster) -> None:
    servers = cluster.servers
    rate = arguments.rate * min(SERVER_COUNT, arguments.partitions)
    cold, cached = ["--workload", arguments.workload, "--preloaded"], [*CACHED_WORKLOAD, "--preloaded"]
    run_bench(arguments, cluster, [*cold, "--rate", rate // 2, "--duration", arguments.warmup, "--seed", 0])
    alone = run_bench(arguments, cluster, [*cached, "--warmup", 1, "--duration", 2])
    old_seconds, old_metrics = read_thread_seconds(servers), fetch_metrics(servers)
    old_byte_count = count_device_bytes(servers)
    with ThreadPoolExecutor() as executor:
        beside = executor.submit(run_bench, arguments, cluster, [*cached, "--duration", arguments.duration])
        options = [*cold, "--duration", arguments.duration, "--rate", rate]
        measured_run, debts = executor.submit(run_bench, arguments, cluster, options), []
        while wait([measured_run], arguments.duration / DEBT_SAMPLE_COUNT).not_done:
            debts.append(int(fetch_metrics(servers)["compaction_debt_bytes"] / SERVER_COUNT) >> 20)
        result = measured_run.result()
    seconds, metrics = read_thread_seconds(servers), fetch_metrics(servers)
    miss_count = metrics["cache_misses_total"] - old_metrics["cache_misses_total"]
    kilobytes_per_miss = (count_device_bytes(servers) - old_byte_count) / miss_count / 1000
    costs = {name: (seconds[name] - old_seconds[name]) / miss_count * 1e6 for name in sorted(seconds)}
    summary = ", ".join(f"{name} {cost:.0f}" for name, cost in costs.items() if cost >= 1)
    stored_bytes = sum(path.stat().st_size for path in cluster.directory.glob("server-0/engine/*.sst"))
    print(f"flat access: {format_latency(result)}")
    print(f"cached reads alone: {format_latency(alone)}")
    print(f"cached reads beside it: {format_latency(beside.result())}")
    print(f"{miss_count:.0f} misses; per miss: {kilobytes_per_miss:.1f} kB read, CPU microseconds {summary}")
    print(f"compaction debt per server over time, in MiB: {debts}")
    print(f"per server: {stored_bytes >> 20} MiB of tables, peak resident {read_peak_mebibytes(cluster)} MiB")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    add_tuning_argument(parser)
    parser.add_argument("--memory", default="128MiB")
    parser.add_argument("--partitions", type=int, default=60)
    parser.add_argument("--workload", default=REPOSITORY / "workloads/cold.json")
    parser.add_argument("--rate", type=int, default=10_000, help="operations per second and primary server")
    parser.add_argument("--duration", type=int, default=60, help="with 0, only the template is created")
    parser.add_argument("--warmup", type=int, default=4, help="seconds at half the rate")
    parser.add_argument("--page-cache", action="store_true")
    parser.add_argument(
        "--template", type=Path, help="a directory that keeps the preloaded data for later runs"
    )
    arguments = parser.parse_args()
    options: list[object] = ["--servers", SERVER_COUNT, "--partitions", arguments.partitions]
    options += ["--memory", arguments.memory]
    options += [] if arguments.page_cache else ["--server-option", "direct-io"]
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = Path(temporary_directory, "cluster")
        template = arguments.template or directory
        if not template.exists():
            preload_data(arguments, options, template)
        if arguments.duration == 0:
            return
        if template != directory:
            shutil.copytree(template, directory)
            os.sync()
        with start_rushkv(arguments, [*options, *list_tuning_options(arguments)], directory) as cluster:
            measure_reads(arguments, cluster)


if __name__ == "__main__":
    main()
