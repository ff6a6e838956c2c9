#!/usr/bin/env python3
"""Measures a write that is logged in fragments, and the small writes of another partition beside it."""

import argparse
import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from clusters import add_cluster_arguments, start_rushkv
from dev_cluster import fetch_metrics
from large_collections import Benchmark, build_message
from raw_client import Connection

SETTLING_TIME_S = 6


def find_neighbor_key(connection: Connection, slots_per_partition: int) -> str:
    """Returns a key of the same server as `{t}`, in another partition."""

    def get_partition(key: str) -> int:
        return int(connection.send_commands([["CLUSTER", "KEYSLOT", key]])[1:]) // slots_per_partition

    keys = (f"small{index}" for index in itertools.count())
    local_keys = (key for key in keys if connection.send_commands([["SET", key, 0]]) == b"+OK\r\n")
    return next(key for key in local_keys if get_partition(key) != get_partition("{t}"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    parser.add_argument("--size", type=int, default=500_000)
    parser.add_argument("--sync-delays-ms", type=int, nargs="+", default=[0, 20, 100])
    arguments = parser.parse_args()
    options = ["--servers", 3, "--partitions", 16, "--memory", "2GiB", "--faults"]
    with start_rushkv(arguments, options) as cluster, ThreadPoolExecutor() as executor:
        benchmark = Benchmark(cluster)
        benchmark.probe.terminate()
        benchmark.fill_collection("ZADD", "{t}source", arguments.size, build_message)
        for delay_ms in arguments.sync_delays_ms:
            for server in benchmark.servers:
                server.set_fault(f"delay-disk {delay_ms}")
            # A sudden change of the latency can move primaries, until all servers have measured it.
            end_time = time.monotonic() + (SETTLING_TIME_S if delay_ms else 0.5)
            while time.monotonic() < end_time:
                benchmark.connect_to_primary()
                benchmark.probe.terminate()
                benchmark.connection.send_commands([["SET", "{t}small", 1]])
            connection = Connection(benchmark.address)
            key = find_neighbor_key(connection, 1024)
            revision = fetch_metrics(benchmark.servers[:1])["map_revision"]
            command = ["ZUNIONSTORE", "{t}union", 1, "{t}source"]
            reply, times = executor.submit(benchmark.connection.send_commands, [command]), [time.monotonic()]
            while len(times) < 2 or not reply.done():
                connection.send_commands([["SET", key, 1]])
                times.append(time.monotonic())
            slowest_ms = max(end - start for start, end in itertools.pairwise(times)) * 1e3
            change_count = fetch_metrics(benchmark.servers[:1])["map_revision"] - revision
            print(
                f"sync delay {delay_ms} ms: {reply.result()[:60]!r} in {times[-1] - times[0]:.2f} s,",
                f"slowest SET {slowest_ms:.1f} ms, {change_count:.0f} map changes",
                flush=True,
            )


if __name__ == "__main__":
    main()
