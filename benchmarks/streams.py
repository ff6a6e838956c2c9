#!/usr/bin/env python3
"""Measures the cost of an append and of a page by the length of the stream.

For the rate of XADD beside Valkey, run `throughput.py --workload workloads/streams.json`.
"""

import argparse
import random
import time

from clusters import add_cluster_arguments, read_thread_seconds, start_rushkv
from dev_cluster import Cluster
from raw_client import Command, connect_to_primary, encode_pipeline

PAGE_SIZE = 20


def measure_lengths(arguments: argparse.Namespace, cluster: Cluster) -> None:
    """Prints the CPU time of all servers, and the elapsed time, per command."""
    value = "x" * arguments.value_bytes
    connection = connect_to_primary(cluster.address, "{t}")

    def measure_cost(commands: list[Command], depth: int) -> str:
        pipelines = [
            encode_pipeline(commands[start : start + depth]) for start in range(0, len(commands), depth)
        ]
        old_seconds, start = sum(read_thread_seconds(cluster.servers).values()), time.monotonic()
        for pipeline in pipelines:
            assert b"\n-" not in b"\n" + connection.send_to_primary(pipeline)
        elapsed_us = (time.monotonic() - start) / len(commands) * 1e6
        cpu_us = (sum(read_thread_seconds(cluster.servers).values()) - old_seconds) / len(commands) * 1e6
        return f"{cpu_us:.1f} / {elapsed_us:.1f} us"

    for length in [1000, arguments.length]:
        key = f"{{t}}{length}"
        pipeline = encode_pipeline([["XADD", key, "1-*", "text", value]] * 1000)
        for _ in range(length // 1000):
            assert b"\n-" not in b"\n" + connection.send_to_primary(pipeline)
        time.sleep(arguments.pause)
        for depth, count in [(100, 20_000), (1, 2000)] * 3:
            first_id = int(connection.send_commands([["RKV.XLASTID", key]]).split(b"-")[1]) + 1 - length
            starts = [first_id + random.randrange(length - PAGE_SIZE) for _ in range(count)]
            cases: dict[str, list[Command]] = {
                "last page": [["XREVRANGE", key, "+", "-", "COUNT", PAGE_SIZE]] * count,
                "random page": [["XRANGE", key, f"1-{start}", "+", "COUNT", PAGE_SIZE] for start in starts],
                "append and trim": [["XADD", key, "MAXLEN", "~", length, "1-*", "text", value]] * count,
            }
            costs = {name: measure_cost(commands, depth) for name, commands in cases.items()}
            print(f"{length} entries, pipelines of {depth}: {costs}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--value-bytes", type=int, default=100)
    parser.add_argument("--length", type=int, default=10_000_000)
    parser.add_argument(
        "--pause", type=int, default=20, help="seconds for a checkpoint after a stream is filled"
    )
    add_cluster_arguments(parser)
    arguments = parser.parse_args()
    with start_rushkv(arguments, ["--servers=3", "--partitions=1"]) as cluster:
        measure_lengths(arguments, cluster)


if __name__ == "__main__":
    main()
