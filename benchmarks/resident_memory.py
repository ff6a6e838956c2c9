#!/usr/bin/env python3
"""Measures the peak resident memory of servers whose data exceeds `--memory`, phase by phase."""

import os
import signal
import threading
from pathlib import Path

from local_cluster import MEBIBYTE, Cluster, create_parser, format_latency, start_cluster


def summarize_phase(cluster: Cluster, phase: str, detail: str) -> str:
    """Describes the peak since the previous call, and resets it."""
    peaks = [server.read_status_bytes("VmHWM") // MEBIBYTE for server in cluster.servers]
    residents = [server.read_status_bytes("VmRSS") // MEBIBYTE for server in cluster.servers]
    caches = [int(server.fetch_metrics()["cache_bytes"]) // MEBIBYTE for server in cluster.servers]
    for server in cluster.servers:
        Path(f"/proc/{server.pid}/clear_refs").write_text("5")
    return f"{phase}: MiB at the peak {peaks}, at the end {residents}, in the cache {caches}; {detail}"


def freeze_process(pid: int, duration_s: float) -> None:
    """Stops the process, and resumes it after `duration_s`."""
    os.kill(pid, signal.SIGSTOP)
    threading.Timer(duration_s, os.kill, [pid, signal.SIGCONT]).start()


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--memory", default="128MiB")
    parser.add_argument("--workload", default="flat")
    parser.add_argument("--duration", type=int, default=10)
    arguments = parser.parse_args()
    with start_cluster(arguments, f"--servers 3 --partitions 60 --memory {arguments.memory}") as cluster:
        cluster.run_bench(arguments.workload, "--preload --duration 0")
        lines = [summarize_phase(cluster, "preload", "")]
        for phase, rate in [("load", 30_000), ("overload", 600_000), ("catch-up", 60_000)]:
            if phase == "catch-up":
                freeze_process(cluster.servers[2].pid, arguments.duration * 0.6)
            options = f"--preloaded --rate {rate} --duration {arguments.duration} --max-waiting 50000"
            report = cluster.run_bench(arguments.workload, options)
            lines.append(summarize_phase(cluster, phase, format_latency(report)))
    print(f"--memory {arguments.memory}", *lines, sep="\n")


if __name__ == "__main__":
    main()
