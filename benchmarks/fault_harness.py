"""Injects faults into a cluster under load, and reads what the native client saw from `bench --trace`."""

import argparse
import shutil
import signal
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple

from clusters import wait_until
from dev_cluster import DevCluster, Node, run_process

Status = dict[str, Any]

# A request that takes longer counts as delayed.
DELAY_THRESHOLD_MS = 10
# A trial continues while requests take longer, so that its backlog does not count toward the next one.
BACKLOG_THRESHOLD_MS = 100


class Sample(NamedTuple):
    """One line of the trace. The counts are totals; the latencies are maxima since the previous line."""

    time: float
    succeeded_count: float
    failed_count: float
    slow_count: float
    read_ms: float
    write_ms: float


def summarize_samples(samples: Sequence[Sample]) -> dict[str, float]:
    """Returns the longest read and write, the longest stall, and the slow and failed requests.

    The longest request is a lower bound of the outage, because a partition may receive its first request
    after the outage has begun. A stall is a period in which some request of any partition is delayed at
    every moment. It bounds the outage from above, and includes the time to work off the backlog.
    """
    stalls = list_stalls(samples)
    return {
        "read_ms": max(sample.read_ms for sample in samples),
        "write_ms": max(sample.write_ms for sample in samples),
        "stall_ms": max((end - start for start, end in stalls), default=0) * 1000,
        "over_5ms": samples[-1].slow_count - samples[0].slow_count,
        "failed": samples[-1].failed_count - samples[0].failed_count,
    }


def list_stalls(samples: Sequence[Sample]) -> list[tuple[float, float]]:
    """Returns the union of the lifetimes of all delayed requests, as (start, end) pairs."""
    stalls: list[tuple[float, float]] = []
    for sample in samples:
        latency_ms = max(sample.read_ms, sample.write_ms)
        if latency_ms > DELAY_THRESHOLD_MS:
            start = sample.time - latency_ms / 1000
            while stalls and stalls[-1][1] >= start:
                start = min(start, stalls.pop()[0])
            stalls.append((start, sample.time))
    return stalls


def is_replicated(status: Status) -> bool:
    return all(len(partition["backups"]) >= 2 for partition in status["partitions"])


@dataclass
class Harness:
    """A cluster with fault files."""

    arguments: argparse.Namespace
    cluster: DevCluster
    victim_count: int = 0

    def select_victim(self) -> Node:
        """Returns each server in turn, so that the trials do not look like one flapping server."""
        self.victim_count += 1
        return self.cluster.servers[self.victim_count % len(self.cluster.servers)]

    def fetch_status(self) -> Status:
        status: Status = self.cluster.fetch_status()
        return status

    def run_admin(self, *arguments: object) -> None:
        self.cluster.run_admin(*arguments)

    def wait_for_status(self, condition: Callable[[Status], bool], description: str) -> float:
        """Returns the seconds until `condition` held."""
        start_time = time.monotonic()
        wait_until(lambda: condition(self.fetch_status()), description)
        return time.monotonic() - start_time

    def wait_until_healthy(self) -> float:
        return self.wait_for_status(lambda status: status["healthy"], "healthy cluster")

    def wait_until_balanced(self) -> float:
        def is_balanced(status: Status) -> bool:
            has_idle_server = any(server["primary_count"] == 0 for server in status["servers"])
            is_sparse = len(status["partitions"]) < len(status["servers"])
            return status["healthy"] and status["pending_moves"] == 0 and (is_sparse or not has_idle_server)

        return self.wait_for_status(is_balanced, "balanced cluster")

    @contextmanager
    def pause_balancer(self) -> Iterator[None]:
        self.run_admin("balance", "pause")
        yield
        self.run_admin("balance", "resume")

    @contextmanager
    def freeze_node(self, node: Node) -> Iterator[None]:
        node.is_faulty = True
        with node.keep_frozen():
            yield
        node.is_faulty = False

    @contextmanager
    def stop_nodes(self, nodes: Sequence[Node], number: signal.Signals = signal.SIGKILL) -> Iterator[None]:
        """Stops the nodes at the same time, and starts them again at the end of the block."""
        for node in nodes:
            node.is_faulty = True
            node.send_signal(number)
        for node in nodes:
            node.wait_for_exit()
        yield
        for node in nodes:
            node.start_process()
        if any(node.role == "manager" for node in nodes):
            time.sleep(2)
        self.wait_for_status(is_replicated, "readmission of the restarted nodes")
        self.wait_until_healthy()
        for node in nodes:
            node.is_faulty = False

    @contextmanager
    def generate_load(self) -> Iterator[None]:
        """Runs the workload at `--rate` during the block, after a warm-up."""
        arguments, trace_path = self.arguments, self.cluster.directory / "trace"
        command = [arguments.bench_binary or arguments.binary, "bench", "--address", self.cluster.address]
        command += ["--workload", arguments.workload, "--rate", arguments.rate, "--duration", 86_400]
        thread_count = max(2, arguments.rate // 100_000)
        command += ["--seed", time.time_ns(), "--threads", thread_count, "--trace", trace_path]
        with run_process([*command, *arguments.bench_options.split()], arguments.load_cpus) as process:
            time.sleep(arguments.warmup)
            yield
            if process.poll() is not None:
                raise RuntimeError(f"rushkv bench exited with status {process.returncode}")

    def copy_logs(self, output_directory: Path) -> None:
        output_directory.mkdir(parents=True, exist_ok=True)
        for path in [*self.cluster.directory.glob("*.log"), *self.cluster.directory.glob("trace")]:
            shutil.copy(path, output_directory)

    def read_samples(self, start_time: float) -> list[Sample]:
        """Returns the trace of `generate_load` from the Unix time `start_time` on."""
        samples = []
        for line in reversed((self.cluster.directory / "trace").read_text().split("\n")[:-1]):
            samples.append(Sample(*map(float, line.split())))
            if samples[-1].time < start_time:
                break
        return samples[::-1]

    def has_no_backlog(self) -> bool:
        samples = self.read_samples(time.time() - 0.1)
        return all(max(sample.read_ms, sample.write_ms) < BACKLOG_THRESHOLD_MS for sample in samples)

    @contextmanager
    def observe_cluster(self) -> Iterator[dict[str, float]]:
        """Yields figures, to which it adds the clients' view of the block and the reconfigurations in it."""
        figures: dict[str, float] = {}
        initial_counters = self.fetch_status()["counters"]
        start_time = time.time()
        yield figures
        time.sleep(0.3)
        wait_until(self.has_no_backlog, "end of the client's backlog")
        samples = self.read_samples(start_time)
        counters = self.fetch_status()["counters"]
        changes = {name: count - initial_counters[name] for name, count in counters.items()}
        own_figures = figures.copy()
        figures.clear()
        figures.update(summarize_samples(samples) | own_figures | changes)
