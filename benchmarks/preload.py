#!/usr/bin/env python3
"""Measures a bulk load: its time, its CPU time by thread, the long turns and the configuration changes."""

import argparse
import time

from clusters import REPOSITORY, add_cluster_arguments, read_thread_seconds, run_bench, start_rushkv
from dev_cluster import fetch_metrics


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    parser.add_argument("--servers", type=int, default=6)
    parser.add_argument("--partitions", type=int, default=2048)
    parser.add_argument("--memory", default="2GiB")
    parser.add_argument("--workload", default=REPOSITORY / "workloads/peak.json")
    arguments = parser.parse_args()
    options = [f"--{name}={getattr(arguments, name)}" for name in ("servers", "partitions", "memory")]
    with start_rushkv(arguments, options) as cluster:
        servers, start = cluster.servers, time.monotonic()
        old_revision = fetch_metrics(servers[:1])["map_revision"]
        run_bench(arguments, cluster, ["--workload", arguments.workload, "--preload", "--duration", 0])
        elapsed_s, seconds, metrics = (
            time.monotonic() - start,
            read_thread_seconds(servers),
            fetch_metrics(servers),
        )
        change_count = fetch_metrics(servers[:1])["map_revision"] - old_revision
    print(f"{elapsed_s:.1f} s, {change_count:.0f} map changes")
    print(
        "CPU seconds:",
        ", ".join(f"{name} {value:.2f}" for name, value in sorted(seconds.items()) if value > 0.01),
    )
    for bound in ["0.005", "0.02"]:
        short_count = metrics[f'turn_duration_seconds_bucket{{le="{bound}"}}']
        print(f"turns over {bound} s: {metrics['turn_duration_seconds_count'] - short_count:.0f}")


if __name__ == "__main__":
    main()
