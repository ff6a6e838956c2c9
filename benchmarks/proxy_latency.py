#!/usr/bin/env python3
"""Measures the latency of unpipelined stock clients, directly and through `rushkv proxy`."""

import argparse

from clusters import REPOSITORY, add_cluster_arguments, format_percentiles, run_bench, start_rushkv
from dev_cluster import Cluster, Node


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    parser.add_argument("--workload", default=REPOSITORY / "workloads/peak.json")
    parser.add_argument("--rates", type=int, nargs="+", default=[5_000, 50_000], help="operations per second")
    parser.add_argument("--duration", type=int, default=5)
    arguments = parser.parse_args()
    workload = ["--workload", arguments.workload]
    # The proxy runs on the application's cores, as a sidecar does.
    with (
        start_rushkv(arguments, ["--memory", "4GiB"]) as cluster,
        cluster.run_proxy(cpus=arguments.load_cpus) as proxy,
    ):
        run_bench(arguments, cluster, [*workload, "--preload", "--duration", 0])
        endpoints: dict[str, Cluster | Node] = {"direct": cluster, "proxy": proxy}
        for rate in arguments.rates:
            options = [*workload, "--preloaded", "--rate", rate, "--duration", arguments.duration]
            options += ["--stock", "--pipeline", 1, "--connections", 240, "--batch-interval", 0]
            for seed, (name, endpoint) in enumerate(endpoints.items(), rate):
                result = run_bench(arguments, endpoint, [*options, "--seed", seed])
                lag = f"generator lag p99 {result['scheduling_lag']['p99_ms']:.2f}"
                print(name, format_percentiles(result), lag, flush=True)


if __name__ == "__main__":
    main()
