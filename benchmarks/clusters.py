"""Starts temporary RushKV and Valkey clusters on this machine, and runs `rushkv bench` against them."""

import argparse
import json
import os
import subprocess
import tempfile
from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path
from typing import Any

import dev_cluster
from dev_cluster import Cluster, DevCluster, Node, build_command, run_process

REPOSITORY = Path(__file__).resolve().parent.parent

wait_until = partial(dev_cluster.wait_until, timeout_seconds=120)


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


def start_rushkv(
    arguments: argparse.Namespace, options: Sequence[object], directory: Path | None = None
) -> DevCluster:
    """Returns a context that runs `rushkv dev` with `options`, in `directory` or in a temporary one."""
    return DevCluster(
        server_count=0,
        partition_count=0,
        options=options,
        data_directory=directory,
        base_port=arguments.base_port,
        executable=arguments.binary,
        cpus=arguments.server_cpus,
        admin_timeout_seconds=None,
    )


def call_valkey(port: int, *command: str) -> str:
    return subprocess.run(
        ["valkey-cli", "-p", str(port), *command], capture_output=True, text=True, check=False
    ).stdout


def pin_valkey_primaries(nodes: Sequence[Node], ports: range, primary_count: int) -> None:
    """Gives the main thread of each primary its own core, and all replicas the remaining cores."""
    cpus = sorted(os.sched_getaffinity(nodes[0].pid))
    primary_cpus = iter(cpus[:primary_count])
    for node, port in zip(nodes, ports, strict=True):
        is_primary = "role:master" in call_valkey(port, "INFO", "replication")
        os.sched_setaffinity(node.pid, [next(primary_cpus)] if is_primary else cpus[primary_count:])


@contextmanager
def start_valkey(arguments: argparse.Namespace, primary_count: int, is_durable: bool) -> Iterator[Cluster]:
    """Runs a Valkey cluster in which each of `primary_count` primaries has two replicas."""
    ports = range(arguments.base_port, arguments.base_port + 3 * primary_count)
    options = ["--cluster-enabled", "yes", "--bind", "127.0.0.1", "--save", ""]
    options += ["--repl-diskless-sync-delay", "0", "--client-output-buffer-limit", "replica 0 0 0"]
    if is_durable:
        options += ["--appendonly", "yes", "--appendfsync", "always", "--auto-aof-rewrite-percentage", "0"]
    with tempfile.TemporaryDirectory() as directory, ExitStack() as stack:
        nodes = []
        for port in ports:
            node_directory = Path(directory, str(port))
            node_directory.mkdir()
            command = ["valkey-server", "--port", port, "--cluster-port", port + 500, "--dir", node_directory]
            process = stack.enter_context(run_process([*command, *options], arguments.server_cpus))
            nodes.append(Node({"pid": process.pid, "address": f"127.0.0.1:{port}"}))
        wait_until(lambda: all("PONG" in call_valkey(port, "PING") for port in ports), "answer from Valkey")
        addresses = [node.address for node in nodes]
        call_valkey(ports[0], "--cluster", "create", *addresses, "--cluster-replicas", "2", "--cluster-yes")

        def is_ready() -> bool:
            replication = "".join(call_valkey(port, "INFO", "replication") for port in ports)
            is_up = all("cluster_state:ok" in call_valkey(port, "CLUSTER", "INFO") for port in ports)
            return is_up and replication.count("state=online") == 2 * primary_count

        wait_until(is_ready, "Valkey cluster with all replicas")
        if arguments.tuning in ("pinned", "both"):
            pin_valkey_primaries(nodes, ports, primary_count)
        yield Cluster(nodes=nodes)


def run_bench(
    arguments: argparse.Namespace, cluster: Cluster | Node, options: Sequence[object]
) -> dict[str, Any]:
    """Runs `rushkv bench` with `options` and returns its JSON result, which is empty if it only preloads."""
    command = [arguments.bench_binary or arguments.binary, "bench", "--address", cluster.address, "--json"]
    command = build_command([*command, *options], arguments.load_cpus)
    process = subprocess.run(command, capture_output=True, text=True, check=False)
    if process.returncode != 0:
        raise RuntimeError(f"rushkv bench failed: {process.stdout[-1000:]}{process.stderr[-1000:]}")
    result: dict[str, Any] = json.loads(process.stdout.splitlines()[-1]) if process.stdout else {}
    return result


def read_cpu_seconds(nodes: Sequence[Node]) -> float:
    """Returns the CPU time that the processes have used."""
    fields = [Path(f"/proc/{node.pid}/stat").read_text().rsplit(")")[-1].split() for node in nodes]
    return sum(int(field[11]) + int(field[12]) for field in fields) / os.sysconf("SC_CLK_TCK")


def read_memory_bytes(node: Node, field: str) -> int:
    """Returns a memory field of a process, such as VmRSS, or VmHWM for its peak."""
    lines = Path(f"/proc/{node.pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) << 10 for line in lines if line.startswith(field + ":"))


def read_thread_seconds(nodes: Sequence[Node], is_waiting: bool = False) -> dict[str, float]:
    """Returns the CPU time of the threads of `nodes`, by thread name, or their time in the run queue."""
    seconds: defaultdict[str, float] = defaultdict(float)
    for node in nodes:
        for task in Path(f"/proc/{node.pid}/task").iterdir():
            seconds[(task / "comm").read_text().strip()] += (
                int((task / "schedstat").read_text().split()[is_waiting]) / 1e9
            )
    return seconds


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
