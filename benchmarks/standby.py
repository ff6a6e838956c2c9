#!/usr/bin/env python3
"""Measures the lag of a standby, the pause of a switchover and the duration of a promotion.

Both clusters run on this machine with TLS. The standby's servers advertise a relay that delays each direction by half of the round
trip. The load and the agent are beside the first cluster.
"""

import argparse
import asyncio
import contextlib
import datetime
import json
import multiprocessing
import os
import re
import subprocess
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from clusters import REPOSITORY, format_latency, read_thread_seconds
from dev_cluster import DevCluster, Node, fetch_metrics, run_process, wait_until

STANDBY_PORT_OFFSET = 20
RELAY_PORT_OFFSET = 40
METRICS_PORT_OFFSET = 80


def run_relay(port: int, target_port: int, delay_seconds: float) -> None:
    async def forward_bytes(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        loop = asyncio.get_running_loop()
        with contextlib.suppress(OSError):
            while data := await reader.read(1 << 20):
                loop.call_later(delay_seconds, writer.write, data)
        loop.call_later(delay_seconds, writer.close)

    async def relay_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        # The handshake of TCP takes a round trip too.
        await asyncio.sleep(2 * delay_seconds)
        try:
            target_reader, target_writer = await asyncio.open_connection(
                "127.0.0.1", target_port, limit=1 << 20
            )
        except OSError:
            return writer.close()
        await asyncio.gather(forward_bytes(reader, target_writer), forward_bytes(target_reader, writer))

    async def serve_connections() -> None:
        await (await asyncio.start_server(relay_connection, "127.0.0.1", port, limit=1 << 20)).serve_forever()

    asyncio.run(serve_connections())


def add_relays(cluster: DevCluster, round_trip_ms: float, stack: contextlib.ExitStack) -> str:
    """Restarts each server behind a relay, and returns their addresses."""
    addresses = []
    for server in cluster.servers:
        port = int(server.address.split(":")[1])
        relay = multiprocessing.Process(
            target=run_relay, args=(port + RELAY_PORT_OFFSET, port, round_trip_ms / 2000)
        )
        relay.start()
        stack.callback(relay.terminate)
        addresses.append(f"127.0.0.1:{port + RELAY_PORT_OFFSET}")
        server.command.append(f"--advertise={addresses[-1]}")
        server.stop_process()
        server.start_process()
        wait_until(server.is_ready, "a restart")
        wait_until(lambda: cluster.fetch_status()["healthy"], "a healthy cluster")
    return ",".join(addresses)


class Pair:
    """Both clusters, and the commands for them."""

    def __init__(self, arguments: argparse.Namespace, stack: contextlib.ExitStack) -> None:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=arguments.directory)))
        self.arguments = arguments
        self.clusters = [
            stack.enter_context(
                DevCluster(
                    partition_count=arguments.partitions,
                    options=["--memory=1GiB", "--server-option=min-eviction-timeout=120"],
                    is_secure=True,
                    data_directory=directory / f"cluster-{index}",
                    base_port=arguments.base_port + index * STANDBY_PORT_OFFSET,
                    executable=arguments.binary,
                )
            )
            for index in range(2)
        ]
        for cluster in self.clusters:
            cluster.run_admin("changes", "enable", f"--max-size={arguments.max_log_size}")
        self.addresses = [
            self.clusters[0].address,
            add_relays(self.clusters[1], arguments.round_trip_ms, stack),
        ]
        self.credentials = f"--credentials={self.clusters[0].secrets}/clients/admin"

    def build_command(self, *arguments: object, active_index: int = 0) -> list[str]:
        addresses = [
            f"--address={self.addresses[active_index]}",
            f"--standby={self.addresses[1 - active_index]}",
        ]
        return [self.arguments.binary, "standby", *addresses, self.credentials, *map(str, arguments)]

    def time_command(self, *arguments: object, active_index: int = 0) -> tuple[float, str]:
        start = time.monotonic()
        output = subprocess.check_output(self.build_command(*arguments, active_index=active_index), text=True)
        return time.monotonic() - start, output

    def start_load(self, rate: int, duration: int, *options: str) -> subprocess.Popen[str]:
        command = [
            self.arguments.binary,
            "bench",
            f"--address={self.addresses[0]}",
            self.credentials,
            "--json",
        ]
        command += [
            f"--workload={self.arguments.workload}",
            f"--rate={rate}",
            f"--duration={duration}",
            f"--threads={1 + rate // 60_000}",
            *options,
        ]
        return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)


def read_result(load: subprocess.Popen[str]) -> Any:
    return json.loads(load.communicate()[0].splitlines()[-1])


def measure_lag(pair: Pair, agent: Node) -> None:
    groups: Sequence[Sequence[Node]] = [pair.clusters[0].servers, pair.clusters[1].servers, [agent]]
    start_seconds = [read_thread_seconds(nodes) for nodes in groups]
    load, lags = pair.start_load(pair.arguments.rate, pair.arguments.duration), []
    while load.poll() is None:
        time.sleep(0.25)
        lags.append(round(fetch_metrics([agent])["standby_lag_seconds"] * 1000))
    lags.sort()
    percentiles = " / ".join(str(lags[len(lags) * percent // 100]) for percent in (50, 90, 99))
    print(f"lag of the worst partition, p50 / p90 / p99: {percentiles} ms")
    print(f"load: {format_latency(read_result(load))}")
    for side, nodes, start in zip(("active side", "standby", "agent"), groups, start_seconds, strict=True):
        cores = {
            name: round((seconds - start[name]) / pair.arguments.duration, 2)
            for name, seconds in read_thread_seconds(nodes).items()
        }
        print(f"cores of the {side}:", {name: count for name, count in cores.items() if count})


def measure_switchovers(pair: Pair) -> None:
    for active_index in range(2):
        load = pair.start_load(pair.arguments.switch_rate, 3 + pair.arguments.partitions // 100, "--warmup=2")
        time.sleep(3)
        seconds, _ = pair.time_command("switch", active_index=active_index)
        print(
            f"switchover from cluster {active_index} in {seconds:.1f} s; load: {format_latency(read_result(load))}"
        )


def measure_promotion(pair: Pair) -> None:
    with pair.start_load(pair.arguments.rate, 60) as load:
        time.sleep(3)
        killed_at = time.time()
        pair.clusters[0].kill_nodes()
        load.terminate()
    seconds, output = pair.time_command("promote", "--accept-data-loss")
    times = [datetime.datetime.fromisoformat(text).timestamp() for text in re.findall(r" at (\S+Z)", output)]
    losses = sorted(round((killed_at - each) * 1000) for each in times)
    print(
        f"promotion in {seconds:.1f} s; the last writes precede the failure by {losses[0]} to {losses[-1]} ms"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default=str(REPOSITORY / "target/release/rushkv"))
    parser.add_argument("--base-port", type=int, default=9000)
    parser.add_argument("--directory", help="the parent of the data directories")
    parser.add_argument("--workload", default=str(REPOSITORY / "workloads/writes.json"))
    parser.add_argument("--partitions", type=int, default=64)
    parser.add_argument("--round-trip-ms", type=float, default=80)
    parser.add_argument("--rate", type=int, default=150_000)
    parser.add_argument("--switch-rate", type=int, default=20_000, help="the rate during the switchovers")
    parser.add_argument("--max-log-size", default="512MiB", help="the retained log of each partition")
    parser.add_argument("--duration", type=int, default=20)
    arguments = parser.parse_args()
    os.environ["RUSHKV"] = arguments.binary
    with contextlib.ExitStack() as stack:
        pair = Pair(arguments, stack)
        read_result(pair.start_load(arguments.rate, 0, "--preload"))
        print(f"load without a standby: {format_latency(read_result(pair.start_load(arguments.rate, 5)))}")
        pair.time_command("attach")
        metrics_address = f"127.0.0.1:{arguments.base_port + METRICS_PORT_OFFSET}"
        servers = [*pair.clusters[0].servers, *pair.clusters[1].servers]
        start_seconds = sum(read_thread_seconds(servers).values())
        start = time.monotonic()
        process = stack.enter_context(
            run_process(pair.build_command("replicate", f"--metrics-listen={metrics_address}"))
        )
        agent = Node({"pid": process.pid, "address": "", "metrics_address": metrics_address})
        wait_until(agent.is_ready, "the seeding", 600)
        megabytes = fetch_metrics([agent])["standby_copied_bytes_total"] / 1e6
        cpu_seconds = sum(read_thread_seconds([*servers, agent]).values()) - start_seconds
        print(f"seeded {megabytes:.0f} MB in {time.monotonic() - start:.1f} s and {cpu_seconds:.1f} CPU-s")
        measure_lag(pair, agent)
        measure_switchovers(pair)
        measure_promotion(pair)


if __name__ == "__main__":
    main()
