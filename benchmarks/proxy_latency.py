#!/usr/bin/env python3
"""Measures the latency of unpipelined stock clients, directly and through `rushkv proxy`."""

import argparse
import socket
from dataclasses import replace

from clusters import (
    REPOSITORY,
    add_cluster_arguments,
    format_percentiles,
    run_bench,
    run_process,
    start_rushkv,
    wait_until,
)

PROXY_PORT_OFFSET = 99


def is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    parser.add_argument("--workload", default=REPOSITORY / "workloads/peak.json")
    parser.add_argument("--rates", type=int, nargs="+", default=[5_000, 50_000], help="operations per second")
    parser.add_argument("--duration", type=int, default=5)
    arguments = parser.parse_args()
    workload, port = ["--workload", arguments.workload], arguments.base_port + PROXY_PORT_OFFSET
    with start_rushkv(arguments, ["--memory", "4GiB"]) as cluster:
        proxy = replace(cluster, address=f"127.0.0.1:{port}")
        command = [arguments.binary, "proxy", "--listen", proxy.address, "--address", cluster.address]
        # The proxy runs on the application's cores, as a sidecar does.
        with run_process(command, arguments.load_cpus):
            wait_until(lambda: is_listening(port), "proxy")
            run_bench(arguments, cluster, [*workload, "--preload", "--duration", 0])
            for rate in arguments.rates:
                options = [*workload, "--preloaded", "--rate", rate, "--duration", arguments.duration]
                options += ["--stock", "--pipeline", 1, "--connections", 240, "--batch-interval", 0]
                for seed, (name, endpoint) in enumerate([("direct", cluster), ("proxy", proxy)], rate):
                    result = run_bench(arguments, endpoint, [*options, "--seed", seed])
                    lag = f"generator lag p99 {result['scheduling_lag']['p99_ms']:.2f}"
                    print(name, format_percentiles(result), lag, flush=True)


if __name__ == "__main__":
    main()
