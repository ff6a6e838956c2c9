#!/usr/bin/env python3
"""Measures the small requests of a partition in which many clients write large objects without a pause.

All clients use a proxy, so each latency includes the retries of its native client.
"""

import argparse
import itertools
import statistics
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from clusters import add_cluster_arguments, start_rushkv
from dev_cluster import fetch_metrics
from large_collections import build_message
from raw_client import Connection, encode_pipeline

SMALL_REQUEST_PAUSE_S = 0.02
FILL_BATCH_SIZE = 500

# The latency of a request in seconds, and whether its reply was the expected one.
Sample = tuple[float, bool]


def run_client(
    end_time: float, address: str, build_request: Callable[[], tuple[bytes, bytes]], pause_s: float
) -> list[Sample]:
    """`build_request` returns a pipeline and its expected reply."""
    connection, samples = Connection(address), list[Sample]()
    while (start_time := time.monotonic()) < end_time:
        pipeline, expected_reply = build_request()
        reply = connection.send_pipeline(pipeline)
        if reply != expected_reply and not reply.startswith((b"-TRYAGAIN", b"-TIMEDOUT", b"-UNCERTAIN")):
            raise RuntimeError(f"the reply is {reply[:100]!r}; expected {expected_reply!r}")
        samples.append((time.monotonic() - start_time, reply == expected_reply))
        time.sleep(pause_s)
    return samples


def format_samples(samples: list[Sample]) -> str:
    latencies = [latency for latency, _ in samples]
    success_count = sum(is_expected for _, is_expected in samples)
    return (
        f"{success_count} succeeded, {len(samples) - success_count} failed,"
        f" median {statistics.median(latencies):.2f} s, slowest {max(latencies):.2f} s"
    )


def fill_source(connection: Connection, size: int) -> None:
    for start in range(0, size, FILL_BATCH_SIZE):
        members = map(build_message, range(start, min(start + FILL_BATCH_SIZE, size)))
        connection.send_commands([["ZADD", "{t}source", *itertools.chain.from_iterable(members)]])


def measure_queue(arguments: argparse.Namespace, writer_proxy: str, other_proxy: str) -> None:
    size_reply = b":%d\r\n" % arguments.size
    large_write = (encode_pipeline([["ZUNIONSTORE", "{t}union", 1, "{t}source"]]), size_reply)
    if arguments.value_bytes:
        large_write = (encode_pipeline([["SET", "{t}value", "x" * arguments.value_bytes]]), b"+OK\r\n")
    small_read, key_indexes = (encode_pipeline([["ZCARD", "{t}source"]]), size_reply), itertools.count()
    small_requests = {
        "reads": lambda: small_read,
        "writes": lambda: (encode_pipeline([["SET", f"{{t}}small{next(key_indexes)}", 1]]), b"+OK\r\n"),
    }
    start_time = time.monotonic()
    with ThreadPoolExecutor(arguments.writers + 4) as executor:
        run_until_end = partial(run_client, start_time + arguments.duration)
        clients = {
            "large writes": [
                executor.submit(run_until_end, writer_proxy, lambda: large_write, 0)
                for _ in range(arguments.writers)
            ]
        }
        for proxy_name, address in [("their proxy", writer_proxy), ("another proxy", other_proxy)]:
            for kind, build_request in small_requests.items():
                clients[f"small {kind}, {proxy_name}"] = [
                    executor.submit(run_until_end, address, build_request, SMALL_REQUEST_PAUSE_S)
                ]
    print(f"elapsed: {time.monotonic() - start_time:.1f} s")
    for name, futures in clients.items():
        print(f"{name}: {format_samples([sample for future in futures for sample in future.result()])}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    parser.add_argument("--size", type=int, default=200_000, help="members of each ZUNIONSTORE")
    parser.add_argument("--value-bytes", type=int, help="write strings of this size instead")
    parser.add_argument("--writers", type=int, default=8)
    parser.add_argument("--duration", type=int, default=20, help="seconds")
    parser.add_argument("--memory", default="1GiB")
    arguments = parser.parse_args()
    with (
        start_rushkv(arguments, ["--servers", 3, "--partitions", 1, "--memory", arguments.memory]) as cluster,
        cluster.run_proxy(cpus=arguments.load_cpus) as writer_proxy,
        cluster.run_proxy(cpus=arguments.load_cpus) as other_proxy,
    ):
        fill_source(Connection(writer_proxy.address), arguments.size)
        revision = fetch_metrics(cluster.servers[:1])["map_revision"]
        measure_queue(arguments, writer_proxy.address, other_proxy.address)
        print(f"{fetch_metrics(cluster.servers[:1])['map_revision'] - revision:.0f} map changes")


if __name__ == "__main__":
    main()
