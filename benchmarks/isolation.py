#!/usr/bin/env python3
"""Measures how one heavy client delays the small requests of others, and whether it changes the map.

Separate processes send INCR to the heavy client's partition, and to other partitions of all servers.
"""

import argparse
import multiprocessing
import os
import resource
import time
from collections.abc import Callable
from multiprocessing.connection import Connection as Pipe

from clusters import add_cluster_arguments, start_rushkv
from dev_cluster import DevCluster
from raw_client import Command, Connection, connect_to_primary, encode_pipeline

PARTITION_COUNT = 12
# These hash tags are in other partitions than {t}.
OTHER_TAGS = "bcd"


def run_probe(address: str, tags: str, pipe: Pipe) -> None:
    """Answers each message with the slowest INCR since the last one, in seconds."""
    clients = [
        (connect_to_primary(address, f"{{{tag}}}"), encode_pipeline([["INCR", f"{{{tag}}}counter"]]))
        for tag in tags
    ]
    slowest_s = 0.0
    while True:
        for client, pipeline in clients:
            start_time = time.monotonic()
            client.send_to_primary(pipeline)
            slowest_s = max(slowest_s, time.monotonic() - start_time)
        if pipe.poll(0.002):
            pipe.recv()
            pipe.send(slowest_s)
            slowest_s = 0.0


def check_reply(reply: bytes, expected_reply: bytes) -> None:
    if reply != expected_reply:
        print(f"  the reply is {reply[:100]!r}; expected {expected_reply[:100]!r}")


def prepare_mset(address: str, value_bytes: int) -> Callable[[], None]:
    key_count = (31 << 20) // (value_bytes + 32)
    pairs = [part for index in range(key_count) for part in (f"{{t}}{index}", "x" * value_bytes)]
    client, pipeline = connect_to_primary(address, "{t}"), encode_pipeline([["MSET", *pairs]])
    return lambda: check_reply(client.send_to_primary(pipeline), b"+OK\r\n")


def prepare_value_stream(address: str) -> Callable[[], None]:
    client, value = connect_to_primary(address, "{t}"), "x" * (8 << 20)
    write, read = encode_pipeline([["SET", "{t}value", value]]), encode_pipeline([["GET", "{t}value"]])
    expected_reply = f"${len(value)}\r\n{value}\r\n".encode()

    def run_stream() -> None:
        for _ in range(20):
            check_reply(client.send_to_primary(write), b"+OK\r\n")
            check_reply(client.send_to_primary(read), expected_reply)

    return run_stream


def prepare_stalled_readers(address: str) -> Callable[[], None]:
    client = connect_to_primary(address, "{t}")
    check_reply(client.send_to_primary(encode_pipeline([["SET", "{t}page", "x" * 100_000]])), b"+OK\r\n")
    pipeline = encode_pipeline([["GET", "{t}page"]] * 200)

    def run_readers() -> None:
        connections = [Connection(client.address) for _ in range(2000)]
        for connection in connections:
            connection.socket.sendall(pipeline)
        time.sleep(3)

    return run_readers


def prepare_deletion(proxy_address: str) -> Callable[[], None]:
    command: Command = ["DEL", *(f"{index:x}" for index in range(1_500_000))]
    connection, pipeline = Connection(proxy_address), encode_pipeline([command])
    return lambda: check_reply(connection.send_pipeline(pipeline), b":0\r\n")


def measure_case(cluster: DevCluster, proxy_address: str, case: str) -> None:
    run_case = {
        "mset-large": lambda: prepare_mset(cluster.address, 1 << 20),
        "mset-small": lambda: prepare_mset(cluster.address, 100),
        "stream": lambda: prepare_value_stream(cluster.address),
        "readers": lambda: prepare_stalled_readers(cluster.address),
        "delete": lambda: prepare_deletion(proxy_address),
    }[case]()
    address, pipes, probes = proxy_address if case == "delete" else cluster.address, [], []
    for tags in ["t", OTHER_TAGS]:
        pipe, probe_pipe = multiprocessing.Pipe()
        pipes.append(pipe)
        probes.append(
            multiprocessing.Process(target=run_probe, args=(address, tags, probe_pipe), daemon=True)
        )
        probes[-1].start()

    def take_slowest_times() -> list[float]:
        time.sleep(0.5)
        for pipe in pipes:
            pipe.send(None)
        return [pipe.recv() for pipe in pipes]

    take_slowest_times()
    old_counters, start_time = cluster.fetch_status()["counters"], time.monotonic()
    run_case()
    duration_s, (same_s, other_s) = time.monotonic() - start_time, take_slowest_times()
    counters = cluster.fetch_status()["counters"]
    changes = {
        name: count - old_counters[name] for name, count in counters.items() if count > old_counters[name]
    }
    print(
        f"{case}: {duration_s:.2f} s; slowest INCR {same_s * 1000:.0f} ms in its partition,"
        f" {other_s * 1000:.0f} ms in others; {changes}; load average {os.getloadavg()[0]:.0f}",
        flush=True,
    )
    for probe in probes:
        probe.terminate()


def main() -> None:
    cases = ["mset-large", "mset-small", "stream", "readers", "delete"]
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    parser.add_argument("--cases", nargs="+", choices=cases, default=cases)
    arguments = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    options = ["--servers", 3, "--partitions", PARTITION_COUNT, "--memory", "1GiB"]
    for case in arguments.cases:
        with (
            start_rushkv(arguments, options) as cluster,
            cluster.run_proxy(cpus=arguments.load_cpus) as proxy,
        ):
            measure_case(cluster, proxy.address, case)


if __name__ == "__main__":
    main()
