#!/usr/bin/env python3
"""Measures XADD beside Valkey with three synced copies, and the cost of an append and a page by the length of the stream.

All keys have the hash tag `{t}`, so one primary serves them. Valkey's clients send WAITAOF after each pipeline.
"""

import argparse
import csv
import random
import subprocess
import time
from collections.abc import Sequence

from clusters import (
    add_cluster_arguments,
    add_tuning_argument,
    read_thread_seconds,
    start_rushkv,
    start_valkey,
)
from dev_cluster import Cluster, build_command
from raw_client import Command, connect_to_primary, encode_pipeline

VALUE = "x" * 100
PAGE_SIZE = 20


def run_load(arguments: argparse.Namespace, address: str, options: Sequence[object]) -> tuple[float, float]:
    """Returns the commands per second and the p99 in milliseconds that valkey-benchmark reports."""
    host, port = address.split(":")
    command = build_command(
        ["valkey-benchmark", "-h", host, "-p", port, "--csv", *options], arguments.load_cpus
    )
    output = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    row = list(csv.DictReader(output.splitlines()))[-1]
    return float(row["rps"]), float(row["p99_latency_ms"])


def measure_rates(arguments: argparse.Namespace, cluster: Cluster, is_valkey: bool) -> None:
    address = connect_to_primary(cluster.address, "{t}").address
    for client_count, depth in [(16, 1), (128, 1), (512, 1), (16, 16), (64, 16), (32, 64)]:
        sequence: list[object] = [depth, "XADD", "{t}__rand_int__", "*", "text", VALUE]
        sequence += [";", "WAITAOF", 1, 2, 0] if is_valkey else []
        length = depth + is_valkey
        options = [
            "-c",
            client_count,
            "-P",
            length,
            "-r",
            1000,
            "--duration",
            arguments.duration,
            "--",
            *sequence,
        ]
        rate, p99_ms = run_load(arguments, address, options)
        name = "Valkey" if is_valkey else "RushKV"
        print(
            f"{name} {client_count} x {depth}: {rate * depth / length:.0f} XADD/s, p99 {p99_ms:.2f} ms",
            flush=True,
        )


def measure_lengths(arguments: argparse.Namespace, cluster: Cluster) -> None:
    """Prints the CPU time of all servers, and the elapsed time, per command in pipelines of 100."""
    connection = connect_to_primary(cluster.address, "{t}")

    def measure_cost(commands: list[Command]) -> str:
        pipelines = [encode_pipeline(commands[start : start + 100]) for start in range(0, len(commands), 100)]
        old_seconds, start = sum(read_thread_seconds(cluster.servers).values()), time.monotonic()
        for pipeline in pipelines:
            assert b"\n-" not in b"\n" + connection.send_to_primary(pipeline)
        elapsed_us = (time.monotonic() - start) / len(commands) * 1e6
        cpu_us = (sum(read_thread_seconds(cluster.servers).values()) - old_seconds) / len(commands) * 1e6
        return f"{cpu_us:.1f} / {elapsed_us:.1f} us"

    for length in [1000, arguments.length]:
        key = f"{{t}}{length}"
        pipeline = encode_pipeline([["XADD", key, "1-*", "text", VALUE]] * 1000)
        for _ in range(length // 1000):
            assert b"\n-" not in b"\n" + connection.send_to_primary(pipeline)
        time.sleep(arguments.pause)
        for _ in range(3):
            first_id = int(connection.send_commands([["RKV.XLASTID", key]]).split(b"-")[1]) + 1 - length
            starts = [first_id + random.randrange(length - PAGE_SIZE) for _ in range(20_000)]
            cases: dict[str, list[Command]] = {
                "last page": [["XREVRANGE", key, "+", "-", "COUNT", PAGE_SIZE]] * 20_000,
                "random page": [["XRANGE", key, f"1-{start}", "+", "COUNT", PAGE_SIZE] for start in starts],
                "append and trim": [["XADD", key, "MAXLEN", "~", length, "1-*", "text", VALUE]] * 20_000,
            }
            print(length, {name: measure_cost(commands) for name, commands in cases.items()}, flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=["rates", "lengths"])
    parser.add_argument("--duration", type=int, default=2, help="seconds per rate")
    parser.add_argument("--length", type=int, default=10_000_000)
    parser.add_argument(
        "--pause", type=int, default=20, help="seconds for a checkpoint after a stream is filled"
    )
    add_cluster_arguments(parser)
    add_tuning_argument(parser)
    arguments = parser.parse_args()
    with start_rushkv(arguments, ["--servers=3", "--partitions=1"]) as cluster:
        if arguments.case == "lengths":
            return measure_lengths(arguments, cluster)
        measure_rates(arguments, cluster, is_valkey=False)
    with start_valkey(arguments, 3, is_durable=True) as valkey:
        measure_rates(arguments, valkey, is_valkey=True)


if __name__ == "__main__":
    main()
