#!/usr/bin/env python3
"""Measures the peak resident memory of three servers whose data exceeds `--memory`, phase by phase."""

import argparse
import signal
import threading
import time
from pathlib import Path

from clusters import (
    REPOSITORY,
    add_cluster_arguments,
    format_latency,
    read_memory_bytes,
    run_bench,
    start_rushkv,
)
from dev_cluster import Cluster, fetch_metrics


def summarize_phase(cluster: Cluster, phase: str, detail: str) -> str:
    """Describes the peak since the previous call, and resets it."""
    servers = cluster.servers
    peaks = [read_memory_bytes(server, "VmHWM") >> 20 for server in servers]
    residents = [read_memory_bytes(server, "VmRSS") >> 20 for server in servers]
    caches = [int(fetch_metrics([server])["cache_bytes"]) >> 20 for server in servers]
    for server in servers:
        Path(f"/proc/{server.pid}/clear_refs").write_text("5")
    return f"{phase}: MiB at the peak {peaks}, at the end {residents}, in the cache {caches}; {detail}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    parser.add_argument("--memory", default="128MiB")
    parser.add_argument("--partitions", type=int, default=60, help="with 1, one server caches all data")
    parser.add_argument("--workload", default=REPOSITORY / "workloads/flat.json")
    parser.add_argument("--duration", type=int, default=20, help="the seconds of each phase")
    arguments = parser.parse_args()
    workload = ["--workload", arguments.workload]
    with start_rushkv(
        arguments, ["--servers", 3, "--partitions", arguments.partitions, "--memory", arguments.memory]
    ) as cluster:
        start = time.monotonic()
        run_bench(arguments, cluster, [*workload, "--preload", "--duration", 0])
        lines = [summarize_phase(cluster, "preload", f"{time.monotonic() - start:.1f} s")]
        for phase, rate in [("load", 30_000), ("overload", 600_000), ("freeze and catch-up", 60_000)]:
            if phase == "freeze and catch-up":
                cluster.servers[2].send_signal(signal.SIGSTOP)
                threading.Timer(
                    arguments.duration * 0.6, cluster.servers[2].send_signal, [signal.SIGCONT]
                ).start()
            options = ["--preloaded", "--rate", rate, "--duration", arguments.duration, "--max-waiting=50000"]
            result = run_bench(arguments, cluster, [*workload, *options])
            lines.append(summarize_phase(cluster, phase, format_latency(result)))
    print(f"--memory {arguments.memory}", *lines, sep="\n")


if __name__ == "__main__":
    main()
