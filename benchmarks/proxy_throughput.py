#!/usr/bin/env python3
"""Measures `rushkv proxy`: pipelines against direct connections, the rate of one thread, and outages."""

import argparse
import os
import socket
import statistics
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from clusters import (
    REPOSITORY,
    add_cluster_arguments,
    format_percentiles,
    read_cpu_seconds,
    run_bench,
    start_rushkv,
    wait_until,
)
from dev_cluster import DevCluster, Node, compute_partition
from raw_client import encode_bulk, encode_command

SMALL_VALUE, LARGE_VALUE, OK = b"v" * 32, b"v" * 100_000, b"+OK\r\n"

# A key, the encoded commands on it, and their expected replies.
Step = tuple[bytes, bytes, bytes]


def build_set(key: bytes, value: bytes) -> Step:
    return key, encode_command(b"SET", key, value), OK


def build_get(key: bytes, value: bytes, is_first: bool) -> Step:
    return build_set(key, value) if is_first else (key, encode_command(b"GET", key), encode_bulk(value))


def build_set_and_expire(prefix: bytes, index: int) -> Step:
    key, command, reply = build_set(b"%b%d" % (prefix, index), SMALL_VALUE)
    return key, command + encode_command(b"EXPIRE", key, b"600"), reply + b":1\r\n"


def build_increment(key: bytes, index: int) -> Step:
    return key, encode_command(b"INCR", key), b":%d\r\n" % (index + 1)


def build_increment_and_get(key: bytes, index: int) -> Step:
    _, command, reply = build_increment(key, index)
    return key, command + encode_command(b"GET", key), reply + encode_bulk(b"%d" % (index + 1))


def build_transaction(key: bytes, index: int) -> Step:
    _, commands, replies = build_increment_and_get(key, index)
    commands = encode_command(b"MULTI") + commands + encode_command(b"EXEC")
    return key, commands, OK + b"+QUEUED\r\n" * 2 + b"*2\r\n" + replies


def build_insertion(key: bytes, index: int) -> Step:
    return key, encode_command(b"ZADD", key, b"%d" % index, b"member:%d" % index), b":1\r\n"


# The number of steps, and the function that builds one from an unused key prefix and its index.
PIPELINES: dict[str, tuple[int, Callable[[bytes, int], Step]]] = {
    "set+expire 2k keys": (2_000, build_set_and_expire),
    "set+expire 100k keys": (100_000, build_set_and_expire),
    "set 200k keys": (200_000, lambda key, index: build_set(b"%b%d" % (key, index), SMALL_VALUE)),
    "get 1k keys": (200_000, lambda key, n: build_get(b"%b%d" % (key, n % 1000), SMALL_VALUE, n < 1000)),
    "set 65MB 1 key": (950_000, lambda key, _: build_set(key, SMALL_VALUE)),
    "get 1 key": (500_000, lambda key, index: build_get(key, SMALL_VALUE, index == 0)),
    "incr+get 1 key": (100_000, build_increment_and_get),
    "multi 1 key": (50_000, build_transaction),
    "zadd 1 key": (100_000, build_insertion),
    "set 100kB 1 key": (500, lambda key, _: build_set(key, LARGE_VALUE)),
    "get 100kB 1 key": (1_000, lambda key, index: build_get(key, LARGE_VALUE, index == 0)),
}


def exchange_bytes(address: str, request: bytes, expected: bytes, timeout_s: float) -> float:
    """Returns the seconds that the pipeline takes. After `timeout_s`, extrapolates from the replies so far."""
    host, port = address.split(":")
    replies, size = bytearray(len(expected)), 0
    with socket.create_connection((host, int(port))) as stream, ThreadPoolExecutor(1) as executor:
        start_time = time.monotonic()
        executor.submit(stream.sendall, request)
        while size < len(expected) and time.monotonic() < start_time + timeout_s:
            size += stream.recv_into(memoryview(replies)[size:])
        seconds = time.monotonic() - start_time
        stream.shutdown(socket.SHUT_RDWR)
    if replies[:size] != expected[:size]:
        raise RuntimeError(f"{address} sent an unexpected reply")
    return seconds * len(expected) / size


def time_pipeline(name: str, routes: list[str], timeout_s: float) -> float:
    """Sends the pipeline on one connection per address in `routes`, which has one for each partition."""
    step_count, build_step = PIPELINES[name]
    prefix = os.urandom(4).hex().encode()
    steps: dict[str, list[Step]] = defaultdict(list)
    for step in (build_step(prefix, index) for index in range(step_count)):
        steps[routes[compute_partition(step[0], len(routes))]].append(step)
    requests = [b"".join(step[1] for step in each) for each in steps.values()]
    replies = [b"".join(step[2] for step in each) for each in steps.values()]
    with ThreadPoolExecutor(len(steps)) as executor:
        return max(executor.map(exchange_bytes, steps, requests, replies, [timeout_s] * len(steps)))


def measure_pipelines(arguments: argparse.Namespace, cluster: DevCluster, proxy: Node) -> None:
    routes = [partition["primary"] for partition in cluster.fetch_status()["partitions"]]
    # The first requests wait for the proxy's connections to the servers.
    time_pipeline(next(iter(PIPELINES)), [proxy.address], arguments.timeout)
    for name in arguments.pipelines:
        trials = [
            [time_pipeline(name, each, arguments.timeout) for each in (routes, [proxy.address])]
            for _ in range(arguments.trials)
        ]
        direct_ms, proxy_ms = (statistics.median(each) * 1000 for each in zip(*trials, strict=True))
        print(f"{name}: direct {direct_ms:.0f} ms, proxy {proxy_ms:.0f} ms, {proxy_ms / direct_ms:.2f}x")


def measure_rates(arguments: argparse.Namespace, cluster: DevCluster, proxy: Node) -> None:
    workload = ["--workload", arguments.workload]
    run_bench(arguments, cluster, [*workload, "--preload", "--duration", 0])
    time.sleep(arguments.pause)
    for rate in arguments.rates:
        options = [*workload, "--preloaded", "--stock", "--rate", rate, "--warmup", 1]
        options += ["--duration", arguments.duration, "--connections", arguments.connections]
        result = run_bench(arguments, cluster, [*options, "--seed", time.time_ns()])
        print("direct:", format_percentiles(result))
        cpu_seconds, start_time = read_cpu_seconds([proxy]), time.monotonic()
        result = run_bench(arguments, proxy, [*options, "--seed", time.time_ns()])
        core_count = (read_cpu_seconds([proxy]) - cpu_seconds) / (time.monotonic() - start_time)
        print(f"one thread, {core_count:.2f} cores:", format_percentiles(result))


def measure_outages(arguments: argparse.Namespace, cluster: DevCluster, proxy: Node) -> None:
    """Freezes a server while a native client and a client of the proxy run at the same time."""
    options = ["--workload", arguments.workload, "--rate", 50_000, "--warmup", 1, "--duration", 2]
    for server in cluster.servers[1 : 1 + arguments.trials]:
        wait_until(lambda: bool(cluster.fetch_status()["healthy"]), "healthy cluster")
        with ThreadPoolExecutor() as executor:
            loads = [
                executor.submit(run_bench, arguments, cluster, options),
                executor.submit(run_bench, arguments, proxy, [*options, "--stock", "--connections", 16]),
            ]
            time.sleep(1.8)
            with server.keep_frozen():
                results = [load.result() for load in loads]
        native_ms, proxy_ms = (max(each["reads"]["max_ms"], each["writes"]["max_ms"]) for each in results)
        print(f"longest request in a freeze: native {native_ms:.0f} ms, proxy {proxy_ms:.0f} ms")


MEASUREMENTS = {"pipelines": measure_pipelines, "rates": measure_rates, "outages": measure_outages}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    parser.add_argument("measurements", nargs="+", choices=MEASUREMENTS)
    parser.add_argument("--proxy-cpu", default="16", help="the core of the proxy")
    parser.add_argument("--pipelines", nargs="+", choices=PIPELINES, default=list(PIPELINES))
    parser.add_argument("--trials", type=int, default=3)
    parser.add_argument("--timeout", type=float, default=5, help="seconds after which a time is extrapolated")
    parser.add_argument("--workload", default=REPOSITORY / "workloads/peak.json")
    parser.add_argument(
        "--rates", type=int, nargs="+", default=[200_000, 300_000], help="operations per second"
    )
    parser.add_argument("--duration", type=int, default=5, help="seconds for each rate")
    parser.add_argument("--connections", type=int, default=24, help="connections for each rate")
    parser.add_argument(
        "--pause", type=int, default=10, help="seconds between the preload and the first rate"
    )
    arguments = parser.parse_args()
    with start_rushkv(arguments, ["--memory", "4GiB"]) as cluster:
        # A pipeline that is sent directly follows no redirects.
        cluster.run_admin("balance", "pause")
        for name in arguments.measurements:
            with cluster.run_proxy("--threads=1", cpus=arguments.proxy_cpu) as proxy:
                MEASUREMENTS[name](arguments, cluster, proxy)


if __name__ == "__main__":
    main()
