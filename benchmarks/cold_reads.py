#!/usr/bin/env python3
"""Measures flat access to data that is several times `--memory`, and cached reads beside it.

The servers bypass the page cache unless `--page-cache` is given, so every load reads the device.
"""

import argparse
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from clusters import (
    REPOSITORY,
    add_cluster_arguments,
    fetch_metrics,
    format_latency,
    read_memory_bytes,
    read_thread_seconds,
    run_bench,
    start_rushkv,
)

SERVER_COUNT = 3


def count_engine_reads(servers: list[dict[str, Any]]) -> int:
    """Returns the number of read system calls that the load threads of `servers` have made."""
    tasks = [task for server in servers for task in Path(f"/proc/{server['pid']}/task").iterdir()]
    counters = [
        (task / "io").read_text().split() for task in tasks if (task / "comm").read_text() == "read\n"
    ]
    return sum(int(fields[fields.index("syscr:") + 1]) for fields in counters)


def take_peak_mebibytes(servers: list[dict[str, Any]]) -> int:
    """Returns the highest resident size of `servers` since the previous call."""
    peak_bytes = max(read_memory_bytes(server, "VmHWM") for server in servers)
    for server in servers:
        Path(f"/proc/{server['pid']}/clear_refs").write_text("5")
    return peak_bytes >> 20


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    parser.add_argument("--memory", default="128MiB")
    parser.add_argument("--workload", default=REPOSITORY / "workloads/cold.json")
    parser.add_argument("--rate", type=int, default=10_000, help="operations per second and server")
    parser.add_argument("--duration", type=int, default=60)
    parser.add_argument("--page-cache", action="store_true")
    arguments = parser.parse_args()
    options = ["--servers", SERVER_COUNT, "--partitions", 60, "--memory", arguments.memory]
    options += [] if arguments.page_cache else ["--server-option", "direct-io"]
    cold = ["--workload", arguments.workload]
    cached = ["--workload", REPOSITORY / "workloads/cached-reads.json"]
    with start_rushkv(arguments, options) as cluster, ThreadPoolExecutor() as executor:
        servers = cluster.list_servers()
        for workload in [cold, cached]:
            run_bench(arguments, cluster, [*workload, "--preload", "--duration", 0])
        run_bench(arguments, cluster, [*cold, "--preloaded", "--rate", 5_000, "--duration", 3])
        preload_peak = take_peak_mebibytes(servers)
        alone = run_bench(arguments, cluster, [*cached, "--preloaded", "--warmup", 1, "--duration", 3])
        old_seconds, old_metrics = read_thread_seconds(servers), fetch_metrics(servers)
        old_read_count = count_engine_reads(servers)
        timing = ["--preloaded", "--duration", arguments.duration]
        beside = executor.submit(run_bench, arguments, cluster, [*cached, *timing])
        result = run_bench(arguments, cluster, [*cold, *timing, "--rate", SERVER_COUNT * arguments.rate])
        lines = [f"flat access: {format_latency(result)}", f"cached reads alone: {format_latency(alone)}"]
        lines.append(f"cached reads beside it: {format_latency(beside.result())}")
        seconds, metrics = read_thread_seconds(servers), fetch_metrics(servers)
        miss_count = metrics["cache_misses_total"] - old_metrics["cache_misses_total"]
        costs = {name: (seconds[name] - old_seconds[name]) / miss_count * 1e6 for name in sorted(seconds)}
        stored_bytes = sum(path.stat().st_size for path in cluster.directory.glob("server-0/engine/*.sst"))
        reads_per_miss = (count_engine_reads(servers) - old_read_count) / miss_count
        peak = take_peak_mebibytes(servers)
    print(*lines, sep="\n")
    summary = ", ".join(f"{name} {cost:.1f}" for name, cost in costs.items() if cost >= 0.1)
    print(f"{miss_count:.0f} misses; per miss: {reads_per_miss:.2f} file reads, CPU microseconds {summary}")
    print(
        f"per server: {stored_bytes >> 20} MiB of tables; peak resident {peak} MiB, preload {preload_peak} MiB"
    )


if __name__ == "__main__":
    main()
