#!/usr/bin/env python3
"""Runs steps on a cluster whose data outlasts it, and prints where the CPU time and the waiting time of each step went.

A step is `preload`, `restart`, `sleep:SECONDS` or `RATE:SECONDS`. The last may end with `:freeze`, which stops one server for
1.5 s, or with `:replace`, which kills it and starts it without its data. For each kind of thread, the second line has the time on
a core, the part of that in the kernel, and the time in a run queue: microseconds per operation, or else seconds.

    benchmarks/large_data.py --directory /var/tmp/peak-10x preload 300000:10 500000:10 restart 800000:10
"""

import argparse
import os
import shutil
import time
from collections import defaultdict
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import groupby
from pathlib import Path

from clusters import (
    REPOSITORY,
    add_cluster_arguments,
    format_percentiles,
    read_memory_bytes,
    run_bench,
    start_rushkv,
)
from dev_cluster import DevCluster, Node, fetch_metrics
from fault_harness import is_replicated

# Threads that use less of a core are not printed.
MIN_CORE_SHARE = 0.03
FAULT_DELAY_SECONDS = 3


def inject_fault(server: Node, fault: str) -> None:
    time.sleep(FAULT_DELAY_SECONDS)
    if fault == "freeze":
        with server.keep_frozen():
            time.sleep(1.5)
    else:
        assert fault == "replace", f"unknown fault {fault}; expected freeze or replace"
        with server.keep_stopped():
            shutil.rmtree(server.directory)


def read_thread_times(servers: Sequence[Node]) -> defaultdict[tuple[str, int], float]:
    """Returns the seconds on a core (0), in the kernel (1) and in a run queue (2), by thread name."""
    seconds: defaultdict[tuple[str, int], float] = defaultdict(float)
    for server in servers:
        for task in Path(f"/proc/{server.pid}/task").iterdir():
            try:
                name, fields = (task / "stat").read_text().split("(", 1)[1].rsplit(") ", 1)
                running_ns, waiting_ns, _ = map(int, (task / "schedstat").read_text().split())
            except OSError:  # The thread has exited.
                continue
            name = "loop" if task.name == str(server.pid) else name.rstrip("-0123456789")
            seconds[name, 0] += running_ns / 1e9
            seconds[name, 1] += int(fields.split()[12]) / os.sysconf("SC_CLK_TCK")
            seconds[name, 2] += waiting_ns / 1e9
    return seconds


def count_read_bytes(servers: Sequence[Node]) -> int:
    counters = (Path(f"/proc/{server.pid}/io").read_text().split() for server in servers)
    return sum(int(fields[fields.index("read_bytes:") + 1]) for fields in counters)


def compute_slow_write_share(old_metrics: dict[str, float], metrics: dict[str, float]) -> float:
    names = ['log_write_seconds_bucket{le="0.002"}', "log_write_seconds_count"]
    fast_count, total_count = (metrics[name] - old_metrics[name] for name in names)
    return 1 - fast_count / total_count if total_count > 0 else 0


def run_step(arguments: argparse.Namespace, cluster: DevCluster, step: str) -> tuple[str, float]:
    """Returns the summary of `step`, and its number of operations."""
    name, duration, fault, *_ = [*step.split(":"), "", ""]
    if name == "sleep":
        time.sleep(float(duration))
        return step, 0
    if name == "preload":
        run_bench(arguments, cluster, ["--workload", arguments.workload, "--preload", "--duration", 0])
        return step, 0
    options = ["--workload", arguments.workload, "--preloaded", "--rate", name, "--duration", duration]
    with ThreadPoolExecutor() as executor:
        run = executor.submit(run_bench, arguments, cluster, [*options, "--seed", time.time_ns() % 1_000_000])
        if fault:
            inject_fault(cluster.servers[-1], fault)
        result = run.result()
    longest_ms = max(result[kind]["max_ms"] for kind in ("reads", "writes"))
    summary = f"{step} {format_percentiles(result)} max {longest_ms:.0f}"
    if shed_count := result.get("client_counts", {}).get("shed_calls"):
        summary += f" ({shed_count} shed)"
    return summary, result["achieved_ops_per_s"] * int(duration)


def measure_step(arguments: argparse.Namespace, cluster: DevCluster, step: str) -> None:
    servers, old_counters = cluster.servers, cluster.fetch_status()["counters"]
    old_times, old_metrics = read_thread_times(servers), fetch_metrics(servers)
    start_time, old_read_bytes = time.monotonic(), count_read_bytes(servers)
    summary, operation_count = run_step(arguments, cluster, step)
    duration, read_bytes = time.monotonic() - start_time, count_read_bytes(servers) - old_read_bytes
    times, metrics = read_thread_times(servers), fetch_metrics(servers)
    parts = [summary]
    if operation_count:
        miss_count = metrics["cache_misses_total"] - old_metrics["cache_misses_total"]
        parts.append(f"miss {miss_count / operation_count:.0%}")
    else:
        parts.append(f"{duration:.0f} s")
    status = cluster.fetch_status()
    parts += ["repairing"] * (not is_replicated(status))
    changes = {name: status["counters"][name] - old_counters[name] for name in ("evictions", "failovers")}
    held_name = 'events_total{event="replication_write_backpressure"}'
    changes["held"] = int(metrics[held_name] - old_metrics[held_name])
    parts += [f"{count} {name}" for name, count in changes.items() if count]
    parts.append(f"log writes over 2 ms {compute_slow_write_share(old_metrics, metrics):.1%}")
    runs, debt, size = (
        metrics[name] / len(servers)
        for name in ("engine_sorted_runs", "compaction_debt_bytes", "engine_bytes")
    )
    parts.append(f"runs {runs:.0f}, debt {debt / 1e9:.2f}/{size / 1e9:.1f} GB")
    parts += [f"read {read_bytes / duration / 1e6:.0f} MB/s"] * (read_bytes > 1e7)
    parts.append(f"{max(read_memory_bytes(server, 'VmHWM') for server in servers) >> 20} MiB")
    scale, costs = 1e6 / operation_count if operation_count else 1, []
    for name in sorted({name for name, _ in times}):
        seconds = [times[name, index] - old_times[name, index] for index in range(3)]
        if seconds[0] >= MIN_CORE_SHARE * duration:
            costs.append(f"{name} " + "/".join(f"{value * scale:.1f}" for value in seconds))
    print(", ".join(parts), ", ".join(costs), sep="\n  ", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add_cluster_arguments(parser)
    parser.add_argument("--directory", type=Path, required=True, help="the data of the cluster")
    parser.add_argument("--servers", type=int, default=6)
    parser.add_argument("--memory", default="1GiB")
    parser.add_argument("--workload", default=REPOSITORY / "workloads/peak-10x.json")
    parser.add_argument("--dev-options", default="", help="more options for `rushkv dev`")
    parser.add_argument("steps", nargs="+")
    arguments = parser.parse_args()
    options = ["--servers", arguments.servers, "--memory", arguments.memory, *arguments.dev_options.split()]
    for is_restart, steps in groupby(arguments.steps, lambda step: step == "restart"):
        if not is_restart:
            with start_rushkv(arguments, options, arguments.directory) as cluster:
                for step in steps:
                    measure_step(arguments, cluster, step)


if __name__ == "__main__":
    main()
