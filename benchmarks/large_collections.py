#!/usr/bin/env python3
"""Measures appends, page reads and whole-collection commands on a million members, and mass expiry.

A separate process sends PING to the server that owns the keys. Its slowest reply bounds the longest turn.
"""

import argparse
import itertools
import multiprocessing
import time
from collections.abc import Callable, Iterable
from functools import partial
from multiprocessing.connection import Connection as Pipe

from clusters import add_cluster_arguments, read_thread_seconds, start_rushkv, wait_until
from dev_cluster import Cluster, fetch_metrics
from raw_client import Command, Connection, connect_to_primary, encode_pipeline


def run_probe(address: str, pipe: Pipe) -> None:
    """Sends PING every millisecond. Answers each message with the slowest round trip since the last one."""
    connection, slowest_s = Connection(address), 0.0
    while True:
        start = time.monotonic()
        connection.send_commands([["PING"]])
        slowest_s = max(slowest_s, time.monotonic() - start)
        if pipe.poll(0.001):
            pipe.recv()
            pipe.send(slowest_s)
            slowest_s = 0.0


class Benchmark:
    """All keys have the hash tag `{t}`."""

    def __init__(self, cluster: Cluster) -> None:
        self.servers = cluster.servers
        self.address = cluster.address
        self.connect_to_primary()

    def connect_to_primary(self) -> None:
        """Follows redirects, and starts a probe of the primary."""
        self.connection = connect_to_primary(self.address, "{t}")
        self.address = self.connection.address
        self.pipe, probe_pipe = multiprocessing.Pipe()
        self.probe = multiprocessing.Process(target=run_probe, args=(self.address, probe_pipe), daemon=True)
        self.probe.start()

    def run_commands(self, commands: Iterable[Command], batch_size: int) -> None:
        """Runs `commands` in pipelines of `batch_size`, and fails on an error reply."""
        iterator = iter(commands)
        while batch := list(itertools.islice(iterator, batch_size)):
            self.run_pipeline(encode_pipeline(batch))

    def run_pipeline(self, pipeline: bytes) -> None:
        replies = self.connection.send_pipeline(pipeline)
        if (offset := (b"\n" + replies).find(b"\n-")) >= 0:
            raise RuntimeError(f"{pipeline[:50]!r} failed: {replies[offset : offset + 100]!r}")

    def read_cpu_seconds(self) -> float:
        return sum(read_thread_seconds(self.servers).values())

    def is_idle(self) -> bool:
        """Returns whether the servers use less than a third of a core, so that no checkpoint is running."""
        old_seconds = self.read_cpu_seconds()
        time.sleep(0.3)
        return self.read_cpu_seconds() - old_seconds < 0.1

    def fill_collection(self, name: str, key: str, size: int, build_member: Callable[[int], Command]) -> None:
        batches = (range(start, min(start + 100, size)) for start in range(0, size, 100))
        commands = (
            [name, key, *itertools.chain.from_iterable(map(build_member, batch))] for batch in batches
        )
        self.run_commands(commands, 50)

    def take_slowest_ping_ms(self) -> float:
        self.pipe.send(None)
        return float(self.pipe.recv()) * 1e3

    def measure_cost(self, commands: list[Command]) -> str:
        """Returns the CPU time of all servers and the elapsed time per command, in pipelines of 100."""
        pipelines = [encode_pipeline(commands[start : start + 100]) for start in range(0, len(commands), 100)]
        wait_until(self.is_idle, "idle servers")
        old_seconds, start = self.read_cpu_seconds(), time.monotonic()
        for pipeline in pipelines:
            self.run_pipeline(pipeline)
        elapsed_us = (time.monotonic() - start) / len(commands) * 1e6
        cpu_us = (self.read_cpu_seconds() - old_seconds) / len(commands) * 1e6
        return f"{cpu_us:.1f} / {elapsed_us:.1f}"

    def report_stall(self, label: str, action: Callable[[], object]) -> None:
        old_revision = fetch_metrics(self.servers[:1])["map_revision"]
        self.take_slowest_ping_ms()
        start = time.monotonic()
        result = action()
        elapsed_ms = (time.monotonic() - start) * 1e3
        time.sleep(0.3)
        change_count = fetch_metrics(self.servers[:1])["map_revision"] - old_revision
        error = f", {result[:70]!r}" if isinstance(result, bytes) and result.startswith(b"-") else ""
        stall = f"slowest PING {self.take_slowest_ping_ms():.1f} ms, {change_count:.0f} map changes"
        print(f"{label}: {elapsed_ms:.0f} ms, {stall}{error}", flush=True)
        if change_count or error:
            self.probe.terminate()
            time.sleep(2)
            self.connect_to_primary()


def build_message(index: int) -> Command:
    return [index, f"message-{index:024}"]


def measure_inbox(benchmark: Benchmark, size: int, round_count: int) -> None:
    key = f"{{t}}inbox{size}"
    benchmark.fill_collection("ZADD", key, size, build_message)
    write_costs, read_costs = [], []
    for start in range(size, size + 10_000 * round_count, 10_000):
        commands: list[Command] = []
        for index in range(start, start + 10_000):
            commands += [["ZADD", key, *build_message(index)], ["ZREMRANGEBYRANK", key, 0, 0]]
        write_costs.append(benchmark.measure_cost(commands))
        read_costs.append(benchmark.measure_cost([["ZREVRANGE", key, 0, 19]] * 20_000))
    print(f"inbox of {size}, CPU / elapsed microseconds per command, by round")
    print("  append and trim:", ", ".join(write_costs))
    print("  newest page:", ", ".join(read_costs), flush=True)


def measure_expiry(benchmark: Benchmark, key_count: int) -> None:
    old_count = fetch_metrics(benchmark.servers)["keys"]
    benchmark.run_commands((["SET", f"{{t}}{index}", "v", "EX", 2] for index in range(key_count)), 1000)

    def has_expired() -> bool:
        return fetch_metrics(benchmark.servers)["keys"] <= old_count

    # The sweep reads only stored headers, so it starts after the next checkpoint.
    benchmark.report_stall(f"expiry of {key_count} keys", lambda: wait_until(has_expired, "expiry"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    parser.add_argument("--memory", default="2GiB")
    parser.add_argument("--size", type=int, default=1_000_000)
    parser.add_argument("--rounds", type=int, default=5, help="the rounds of 10,000 appends and trims")
    parser.add_argument("--expiring-keys", type=int, default=200_000)
    arguments = parser.parse_args()
    size, inbox = arguments.size, f"{{t}}inbox{arguments.size}"
    with start_rushkv(
        arguments, ["--servers", 3, "--partitions", 6, "--memory", arguments.memory]
    ) as cluster:
        benchmark = Benchmark(cluster)
        for inbox_size in [30, size]:
            measure_inbox(benchmark, inbox_size, arguments.rounds)
        benchmark.fill_collection("HSET", "{t}hash", size, lambda index: [index, "value"])
        benchmark.fill_collection("SADD", "{t}set", size, lambda index: [index])
        benchmark.run_commands([["SADD", "{t}long", "a" * 20_000]], 1)
        commands: list[Command] = [
            ["ZCARD", inbox],
            ["ZRANK", inbox, build_message(size // 2)[1]],
            ["ZCOUNT", inbox, 1, "+inf"],
            ["HGETALL", "{t}hash"],
            ["SINTERCARD", 2, "{t}set", "{t}set"],
            ["SUNION", "{t}set", "{t}long"],
            ["SSCAN", "{t}long", 0, "MATCH", "*" + "a" * 10_000 + "b"],
            ["RENAME", "{t}hash", "{t}renamed"],
            ["SUNIONSTORE", "{t}union", "{t}set"],
            ["ZREMRANGEBYRANK", inbox, 0, size // 4],
            ["DEL", inbox],
        ]
        for command in commands:
            benchmark.report_stall(str(command[0]), partial(benchmark.connection.send_commands, [command]))
        if arguments.expiring_keys:
            measure_expiry(benchmark, arguments.expiring_keys)
        benchmark.probe.terminate()


if __name__ == "__main__":
    main()
