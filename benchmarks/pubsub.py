#!/usr/bin/env python3
"""Measures sharded pub/sub beside Valkey Cluster, and the pause of the deliveries when a server fails.

The load is `cargo build --release --example pubsub_load`. The proxy runs on the cores of the servers.
"""

import argparse
import contextlib
import itertools
import os
import subprocess
import time
from collections.abc import Sequence
from pathlib import Path

from clusters import (
    REPOSITORY,
    add_cluster_arguments,
    add_tuning_argument,
    read_cpu_seconds,
    start_rushkv,
    start_valkey,
)
from dev_cluster import Cluster, Node, build_command
from raw_client import connect_to_primary

PRIMARY_COUNT = 3
FAULT_DELAY_SECONDS = 3


def spread_channels(cluster: Cluster, channel_count: int) -> tuple[list[str], list[str]]:
    """Returns the addresses of the primaries, and channels whose primaries repeat that order."""
    channels_by_address: dict[str, list[str]] = {}
    for number in range(10 * channel_count):
        address = connect_to_primary(cluster.address, f"room{number}").address
        channels_by_address.setdefault(address, []).append(f"room{number}")
    channels = itertools.chain.from_iterable(zip(*channels_by_address.values(), strict=False))
    return list(channels_by_address), list(channels)[:channel_count]


def run_load(
    arguments: argparse.Namespace,
    addresses: Sequence[str],
    channels: Sequence[str],
    delivery_rate: int,
    fault: contextlib.AbstractContextManager[None],
) -> str:
    command = [arguments.load_binary, "--addresses", ",".join(addresses), "--channels", ",".join(channels)]
    command += ["--subscribers", arguments.subscribers, "--rate", delivery_rate / arguments.subscribers]
    command += ["--seconds", arguments.duration, "--threads", arguments.load_threads]
    command = build_command(command, arguments.load_cpus)
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        assert process.stdout is not None
        process.stdout.readline()
        time.sleep(FAULT_DELAY_SECONDS)
        with fault:
            return process.stdout.read().strip()


def read_steal_seconds() -> float:
    """Returns the time for which the hypervisor has withheld the cores of this process, per core."""
    names = {f"cpu{index}" for index in os.sched_getaffinity(0)}
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    return sum(int(row[8]) for row in rows if row[0] in names) / os.sysconf("SC_CLK_TCK") / len(names)


def measure_rates(
    arguments: argparse.Namespace, name: str, nodes: list[Node], addresses: list[str], channels: list[str]
) -> None:
    for rate in arguments.rates:
        old_seconds, old_steal_seconds = read_cpu_seconds(nodes), read_steal_seconds()
        result = run_load(arguments, addresses, channels, rate, contextlib.nullcontext())
        # The load also runs for one second of warm-up.
        core_count = (read_cpu_seconds(nodes) - old_seconds) / (arguments.duration + 1)
        steal_share = (read_steal_seconds() - old_steal_seconds) / (arguments.duration + 1)
        print(f"{name}: {result}, {core_count:.1f} cores, {steal_share:.1%} steal time", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=["rates", "faults"])
    parser.add_argument("--load-binary", default=str(REPOSITORY / "target/release/examples/pubsub_load"))
    parser.add_argument("--load-threads", type=int, default=3)
    parser.add_argument("--proxy-threads", type=int, default=3)
    parser.add_argument("--channels", type=int, default=6)
    parser.add_argument("--subscribers", type=int, default=20, help="per channel")
    parser.add_argument("--rates", type=int, nargs="+", default=[500_000, 2_000_000], help="deliveries/s")
    parser.add_argument("--duration", type=int, default=4, help="seconds per load")
    add_cluster_arguments(parser)
    add_tuning_argument(parser)
    arguments = parser.parse_args()
    with (
        start_rushkv(arguments, [f"--servers={PRIMARY_COUNT}", "--partitions=24"]) as cluster,
        cluster.run_proxy(f"--threads={arguments.proxy_threads}", cpus=arguments.server_cpus) as proxy,
    ):
        addresses, channels = spread_channels(cluster, arguments.channels)
        if arguments.case == "faults":
            for keep_fault in [Node.keep_stopped, Node.keep_frozen] * 3:
                cluster.wait_until_healthy()
                fault = keep_fault(cluster.fetch_primary(channels[0]))
                result = run_load(arguments, [proxy.address], channels, arguments.rates[0], fault)
                print(f"{keep_fault.__name__}: {result}", flush=True)
            return
        measure_rates(arguments, "RushKV, direct", cluster.nodes, addresses, channels)
        proxy_addresses = [proxy.address] * PRIMARY_COUNT
        measure_rates(arguments, "RushKV, proxy", [*cluster.nodes, proxy], proxy_addresses, channels)
    with start_valkey(arguments, PRIMARY_COUNT, is_durable=False) as valkey:
        measure_rates(arguments, "Valkey", valkey.nodes, *spread_channels(valkey, arguments.channels))


if __name__ == "__main__":
    main()
