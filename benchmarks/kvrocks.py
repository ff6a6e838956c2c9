"""Starts a temporary Kvrocks cluster on this machine. It needs `kvrocks` and `valkey-cli` on PATH."""

import argparse
import re
import tempfile
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from clusters import call_valkey, wait_until
from dev_cluster import Cluster, Node, run_process

SLOT_COUNT = 16_384
COPY_COUNT = 3
# A worker blocks during each sync, and only concurrent writes share one.
WORKER_COUNT = 32
# The block cache and the write buffers take about 1 GiB per process. Replication is asynchronous.
SETTINGS = {
    "bind": "127.0.0.1",
    "cluster-enabled": "yes",
    "workers": WORKER_COUNT,
    "rocksdb.block_cache_size": 640,
    "rocksdb.block_cache_type": "hcc",
    "rocksdb.write_buffer_size": 64,
    "rocksdb.max_write_buffer_number": 3,
    "rocksdb.compression": "lz4",
}


def format_node_id(port: int) -> str:
    return f"{port:040}"


def format_topology(ports: range) -> str:
    """Returns the argument of CLUSTERX SETNODES. Each primary in `ports` is followed by its replicas."""
    primary_count = len(ports) // COPY_COUNT
    lines = []
    for index, port in enumerate(ports):
        shard, rank = divmod(index, COPY_COUNT)
        first_slot, end_slot = (SLOT_COUNT * bound // primary_count for bound in (shard, shard + 1))
        role = f"slave {format_node_id(port - rank)}" if rank else f"master - {first_slot}-{end_slot - 1}"
        lines.append(f"{format_node_id(port)} 127.0.0.1 {port} {role}")
    return "\n".join(lines)


def expect_ok(port: int, *command: str) -> None:
    reply = call_valkey(port, *command).strip()
    if reply != "OK":
        raise RuntimeError(f"{command[:3]} on port {port} returned {reply!r}, expected OK")


def are_replicas_current(ports: range) -> bool:
    """Returns whether every replica in `ports` is connected and has the offset of its primary."""
    for port in ports[::COPY_COUNT]:
        replication = call_valkey(port, "INFO", "replication")
        offsets = re.findall(r"offset[=:](\d+)", replication)
        if len(offsets) != COPY_COUNT or len(set(offsets)) != 1:
            return False
    return True


@contextmanager
def run_kvrocks(
    arguments: argparse.Namespace, ports: range, directory: Path, is_synced: bool
) -> Iterator[Cluster]:
    """Runs a process on each of `ports`. `directory` may hold the data of an earlier run."""
    settings = {**SETTINGS, "rocksdb.write_options.sync": "yes" if is_synced else "no"}
    options = [part for name, value in settings.items() for part in (f"--{name}", value)]
    with ExitStack() as stack:
        nodes = []
        for port in ports:
            command = ["kvrocks", "--port", port, "--dir", directory / str(port), *options]
            process = stack.enter_context(run_process(command, arguments.server_cpus))
            nodes.append(Node({"pid": process.pid, "address": f"127.0.0.1:{port}"}))
        wait_until(lambda: all("PONG" in call_valkey(port, "PING") for port in ports), "answer from Kvrocks")
        for port in ports:
            expect_ok(port, "CLUSTERX", "SETNODEID", format_node_id(port))
            expect_ok(port, "CLUSTERX", "SETNODES", format_topology(ports), "1")
        wait_until(lambda: are_replicas_current(ports), "Kvrocks cluster with current replicas")
        yield Cluster(nodes=nodes)


@contextmanager
def start_kvrocks(
    arguments: argparse.Namespace, process_count: int, preload: Callable[[Cluster], None]
) -> Iterator[Cluster]:
    """Runs a cluster that syncs each write. `preload` runs without syncs, and turning them on needs a restart."""
    if process_count % COPY_COUNT:
        raise ValueError(f"process_count is {process_count}, expected a multiple of {COPY_COUNT}")
    ports = range(arguments.base_port, arguments.base_port + process_count)
    with tempfile.TemporaryDirectory() as directory:
        with run_kvrocks(arguments, ports, Path(directory), is_synced=False) as cluster:
            preload(cluster)
            wait_until(lambda: are_replicas_current(ports), "Kvrocks replicas with the preloaded keys")
        with run_kvrocks(arguments, ports, Path(directory), is_synced=True) as cluster:
            yield cluster
