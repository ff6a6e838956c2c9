#!/usr/bin/env python3
"""Measures the clients' latency during a drain, a join, a failover and a repair of partitions of 1.5 GB."""

import argparse
import json
import time
from concurrent.futures import ThreadPoolExecutor

from clusters import REPOSITORY, add_cluster_arguments, run_bench, start_rushkv
from dev_cluster import DevCluster
from outages import compute_p99_ms

PARTITION_COUNT = 2
# The keys of peak.json are multiplied by this, and 18% of its requests are writes: 2,000 per second and partition.
KEY_FACTOR = 4.6
RATE = 22_000
STEADY_S = 20
FAILOVER_S = 2


def wait_for_moves(cluster: DevCluster) -> None:
    """Returns once the planner has had time to start its moves, and they have finished."""
    time.sleep(3)
    while (status := cluster.fetch_status())["pending_moves"] or any(
        partition["full_copy_count"] < 3 for partition in status["partitions"]
    ):
        time.sleep(0.5)


def run_phases(cluster: DevCluster) -> list[tuple[str, float, float]]:
    """Returns the name, the start time and the end time of each phase."""
    time.sleep(2)
    times = [("steady", time.time())]
    time.sleep(STEADY_S)
    victim = cluster.fetch_status()["partitions"][0]["backups"][0]
    for name, options in [("drain", []), ("join", ["--cancel"])]:
        times.append((name, time.time()))
        cluster.run_admin("drain", *options, victim)
        wait_for_moves(cluster)
    victim = cluster.fetch_status()["partitions"][0]["primary"]
    times.append(("failover", time.time()))
    cluster.find_node(victim).stop_process()
    time.sleep(FAILOVER_S)
    times.append(("after the failover", time.time()))
    time.sleep(FAILOVER_S)
    times.append(("repair", time.time()))
    cluster.run_admin("remove", victim)
    wait_for_moves(cluster)
    end_times = [start_time for _, start_time in times[1:]] + [time.time()]
    return [
        (name, start_time, end_time) for (name, start_time), end_time in zip(times, end_times, strict=True)
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    parser.add_argument(
        "--duration", type=int, default=170, help="seconds of load; it must outlast all phases"
    )
    arguments = parser.parse_args()
    workload = json.loads((REPOSITORY / "workloads/peak.json").read_text())
    for service in workload["services"]:
        service["key_count"] = int(service["key_count"] * KEY_FACTOR)
    options = ["--servers", 4, "--partitions", PARTITION_COUNT]
    with start_rushkv(arguments, options) as cluster, ThreadPoolExecutor() as executor:
        workload_path, output_path = cluster.directory / "workload.json", cluster.directory / "output.json"
        workload_path.write_text(json.dumps(workload))
        run_bench(arguments, cluster, ["--workload", workload_path, "--preload", "--duration", 0])
        options = ["--workload", workload_path, "--preloaded", "--rate", RATE, "--output", output_path]
        load = executor.submit(run_bench, arguments, cluster, [*options, "--duration", arguments.duration])
        phases = run_phases(cluster)
        result, measurement = load.result(), json.loads(output_path.read_text())["measurement"]
    for name, start_time, end_time in phases:
        read_ms, write_ms = (compute_p99_ms(measurement, index, start_time, end_time) for index in range(2))
        print(f"{name}: {end_time - start_time:.0f} s, read and write p99 {read_ms:.1f} / {write_ms:.1f} ms")
    print(f"{result['reads']['failed_count'] + result['writes']['failed_count']} requests failed")


if __name__ == "__main__":
    main()
