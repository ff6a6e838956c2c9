"""Starts temporary RushKV and Valkey clusters on this machine, and runs `rushkv bench` against them."""

import argparse
import json
import os
import subprocess
import tempfile
import time
import urllib.request
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parent.parent
STARTUP_TIMEOUT_S = 120


@dataclass
class Cluster:
    """A running cluster. Each of `nodes` has at least the `pid` and the `address` of one process."""

    address: str
    directory: Path
    nodes: list[dict[str, Any]]

    def list_servers(self) -> list[dict[str, Any]]:
        """Returns the nodes of a RushKV cluster that are not managers."""
        return [node for node in self.nodes if node["role"] == "server"]

    def read_cpu_seconds(self) -> float:
        """Returns the CPU time that all processes have used."""
        fields = [
            Path(f"/proc/{node['pid']}/stat").read_text().rsplit(")")[-1].split() for node in self.nodes
        ]
        return sum(int(field[11]) + int(field[12]) for field in fields) / os.sysconf("SC_CLK_TCK")


def add_cluster_arguments(parser: argparse.ArgumentParser) -> None:
    """Adds the options that the functions of this module read."""
    parser.add_argument("--binary", default=str(REPOSITORY / "target/release/rushkv"))
    parser.add_argument("--bench-binary", help="the executable that generates the load [default: --binary]")
    parser.add_argument("--base-port", type=int, default=9000)
    parser.add_argument("--server-cpus", default="0-8", help="the cores of all servers and managers")
    parser.add_argument("--load-cpus", default="9-15", help="the cores of the load generator")


def add_tuning_argument(parser: argparse.ArgumentParser) -> None:
    """Adds the option that `list_tuning_options` and `start_valkey` read."""
    parser.add_argument(
        "--tuning",
        choices=["none", "pinned", "io-uring", "both"],
        default="none",
        help="whether each event loop has its own core, and whether RushKV requires io_uring",
    )


def list_tuning_options(arguments: argparse.Namespace) -> list[str]:
    """Returns the options of `rushkv dev` that `--tuning` selects."""
    options = ["--pin-loops"] if arguments.tuning in ("pinned", "both") else []
    return options + (["--server-option", "io-uring"] if arguments.tuning in ("io-uring", "both") else [])


def wait_until(condition: Callable[[], bool], description: str) -> None:
    deadline = time.monotonic() + STARTUP_TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"no {description} after {STARTUP_TIMEOUT_S} s")
        time.sleep(0.05)


@contextmanager
def run_process(command: Sequence[object], cpus: str) -> Iterator[subprocess.Popen[bytes]]:
    with subprocess.Popen(["taskset", "-c", cpus, *map(str, command)], stdout=subprocess.DEVNULL) as process:
        try:
            yield process
        finally:
            process.terminate()


@contextmanager
def start_rushkv(arguments: argparse.Namespace, options: Sequence[object]) -> Iterator[Cluster]:
    """Runs `rushkv dev` with `options` in a temporary directory."""
    with (
        tempfile.TemporaryDirectory() as directory,
        run_rushkv(arguments, options, Path(directory)) as cluster,
    ):
        yield cluster


@contextmanager
def run_rushkv(
    arguments: argparse.Namespace, options: Sequence[object], directory: Path
) -> Iterator[Cluster]:
    """Runs `rushkv dev` with `options` in `directory`, which may hold the data of an earlier run."""
    description = directory / "cluster.json"
    description.unlink(missing_ok=True)
    command = [arguments.binary, "dev", "--data-dir", directory, "--base-port", arguments.base_port]
    with run_process([*command, *options], arguments.server_cpus):
        wait_until(description.exists, "cluster.json")
        nodes = json.loads(description.read_text())["nodes"]
        yield Cluster(f"127.0.0.1:{arguments.base_port}", directory, nodes)


def call_valkey(port: int, *command: str) -> str:
    return subprocess.run(
        ["valkey-cli", "-p", str(port), *command], capture_output=True, text=True, check=False
    ).stdout


def pin_valkey_primaries(nodes: Sequence[dict[str, Any]], ports: range, primary_count: int) -> None:
    """Gives the main thread of each primary its own core, and all replicas the remaining cores."""
    cpus = sorted(os.sched_getaffinity(nodes[0]["pid"]))
    primary_cpus = iter(cpus[:primary_count])
    for node, port in zip(nodes, ports, strict=True):
        is_primary = "role:master" in call_valkey(port, "INFO", "replication")
        os.sched_setaffinity(node["pid"], [next(primary_cpus)] if is_primary else cpus[primary_count:])


@contextmanager
def start_valkey(arguments: argparse.Namespace, primary_count: int, is_durable: bool) -> Iterator[Cluster]:
    """Runs a Valkey cluster in which each of `primary_count` primaries has two replicas."""
    ports = range(arguments.base_port, arguments.base_port + 3 * primary_count)
    options = [
        "--cluster-enabled",
        "yes",
        "--bind",
        "127.0.0.1",
        "--save",
        "",
        "--repl-diskless-sync-delay",
        "0",
    ]
    options += ["--client-output-buffer-limit", "replica 0 0 0"]
    if is_durable:
        options += ["--appendonly", "yes", "--appendfsync", "always", "--auto-aof-rewrite-percentage", "0"]
    with tempfile.TemporaryDirectory() as directory, ExitStack() as stack:
        nodes: list[dict[str, Any]] = []
        for port in ports:
            node_directory = Path(directory, str(port))
            node_directory.mkdir()
            command = ["valkey-server", "--port", port, "--cluster-port", port + 500, "--dir", node_directory]
            process = stack.enter_context(run_process([*command, *options], arguments.server_cpus))
            nodes.append({"pid": process.pid, "address": f"127.0.0.1:{port}"})
        wait_until(lambda: all("PONG" in call_valkey(port, "PING") for port in ports), "answer from Valkey")
        addresses = [node["address"] for node in nodes]
        call_valkey(ports[0], "--cluster", "create", *addresses, "--cluster-replicas", "2", "--cluster-yes")

        def is_ready() -> bool:
            replication = "".join(call_valkey(port, "INFO", "replication") for port in ports)
            is_up = all("cluster_state:ok" in call_valkey(port, "CLUSTER", "INFO") for port in ports)
            return is_up and replication.count("state=online") == 2 * primary_count

        wait_until(is_ready, "Valkey cluster with all replicas")
        if arguments.tuning in ("pinned", "both"):
            pin_valkey_primaries(nodes, ports, primary_count)
        yield Cluster(addresses[0], Path(directory), nodes)


def run_bench(arguments: argparse.Namespace, cluster: Cluster, options: Sequence[object]) -> dict[str, Any]:
    """Runs `rushkv bench` with `options` and returns its JSON result, which is empty if it only preloads."""
    command = [arguments.bench_binary or arguments.binary, "bench", "--address", cluster.address, "--json"]
    process = subprocess.run(
        ["taskset", "-c", arguments.load_cpus, *command, *map(str, options)],
        capture_output=True,
        text=True,
        check=False,
    )
    if process.returncode != 0:
        raise RuntimeError(f"rushkv bench failed: {process.stdout[-1000:]}{process.stderr[-1000:]}")
    result: dict[str, Any] = json.loads(process.stdout.splitlines()[-1]) if process.stdout else {}
    return result


def fetch_status(arguments: argparse.Namespace, cluster: Cluster) -> dict[str, Any]:
    """Returns the result of `rushkv admin status`."""
    command = [arguments.binary, "admin", "--address", cluster.address, "status", "--json"]
    status: dict[str, Any] = json.loads(subprocess.check_output(command).splitlines()[-1])
    return status


def read_memory_bytes(node: dict[str, Any], field: str) -> int:
    """Returns a memory field of a process, such as VmRSS, or VmHWM for its peak."""
    lines = Path(f"/proc/{node['pid']}/status").read_text().splitlines()
    return next(int(line.split()[1]) << 10 for line in lines if line.startswith(field + ":"))


def read_thread_seconds(nodes: Sequence[dict[str, Any]], is_waiting: bool = False) -> dict[str, float]:
    """Returns the CPU time of the threads of `nodes`, by thread name, or their time in the run queue."""
    seconds: defaultdict[str, float] = defaultdict(float)
    for node in nodes:
        for task in Path(f"/proc/{node['pid']}/task").iterdir():
            seconds[(task / "comm").read_text().strip()] += (
                int((task / "schedstat").read_text().split()[is_waiting]) / 1e9
            )
    return seconds


def fetch_metrics(nodes: Sequence[dict[str, Any]]) -> dict[str, float]:
    """Returns the sum of each Prometheus sample over `nodes`, without the `rushkv_` prefix."""
    totals: defaultdict[str, float] = defaultdict(float)
    for node in nodes:
        with urllib.request.urlopen(f"http://{node['metrics_address']}/metrics") as response:
            for line in response.read().decode().splitlines():
                if not line.startswith("#"):
                    name, value = line.removeprefix("rushkv_").rsplit(" ", 1)
                    totals[name] += float(value)
    return totals


def format_latency(result: dict[str, Any]) -> str:
    """Summarizes a result of `run_bench`."""
    parts = [f"{result['achieved_ops_per_s']:.0f} ops/s"]
    for kind in ["reads", "writes"]:
        if result[kind]["count"]:
            percentiles = " / ".join(f"{result[kind][name]:.2f}" for name in ["p50_ms", "p99_ms", "max_ms"])
            parts.append(f"{kind} p50 / p99 / max {percentiles} ms, {result[kind]['failed_count']} failed")
    return "; ".join(parts)


def format_percentiles(result: dict[str, Any]) -> str:
    """Returns the rate of a `run_bench` result, and p50/p99/p99.9 of reads and writes in milliseconds."""
    parts = [f"{result['achieved_ops_per_s'] / 1000:.0f}k"]
    for kind in ["reads", "writes"]:
        if result[kind]["count"]:
            parts.append("{} {p50_ms:.2f}/{p99_ms:.2f}/{p999_ms:.1f}".format(kind[0].upper(), **result[kind]))
    if failed_count := result["reads"]["failed_count"] + result["writes"]["failed_count"]:
        parts.append(f"{failed_count} failed")
    return " ".join(parts)
