"""Injects faults into a cluster under load, and reads what the native client saw from `bench --trace`."""

import argparse
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any, NamedTuple

from clusters import Cluster, fetch_status, run_process, wait_until

Node = dict[str, Any]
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


def is_running(pid: int) -> bool:
    """Returns whether any thread remains. The last one releases the lock of the data directory."""
    try:
        status = Path(f"/proc/{pid}/status").read_text()
        return "State:\tZ" not in status or "Threads:\t1\n" not in status
    except OSError:
        return False


def is_replicated(status: Status) -> bool:
    return all(len(partition["backups"]) >= 2 for partition in status["partitions"])


@dataclass
class Harness:
    """A cluster with fault files. `stack` ends the processes that the harness starts."""

    arguments: argparse.Namespace
    cluster: Cluster
    stack: ExitStack
    unavailable_names: set[str] = field(default_factory=set)
    victim_count: int = 0
    shared_cpus: str = field(init=False)

    def __post_init__(self) -> None:
        # With `--pin-loops`, these are the cores that no event loop of a server has reserved.
        self.shared_cpus = ",".join(map(str, os.sched_getaffinity(self.list_nodes("manager")[0]["pid"])))

    def list_nodes(self, role: str) -> list[Node]:
        return [node for node in self.cluster.nodes if node["role"] == role]

    def find_node(self, address: str) -> Node:
        return next(node for node in self.cluster.nodes if node["address"] == address)

    def select_victim(self) -> Node:
        """Returns each server in turn, so that the trials do not look like one flapping server."""
        self.victim_count += 1
        servers = self.list_nodes("server")
        return servers[self.victim_count % len(servers)]

    def get_reachable_cluster(self) -> Cluster:
        servers = (node for node in self.list_nodes("server") if node["name"] not in self.unavailable_names)
        return replace(self.cluster, address=next(servers)["address"])

    def fetch_status(self) -> Status:
        return fetch_status(self.arguments, self.get_reachable_cluster())

    def run_admin(self, *command: object) -> None:
        prefix = [self.arguments.binary, "admin", "--address", self.get_reachable_cluster().address]
        process = subprocess.run([*prefix, *map(str, command)], capture_output=True, text=True, check=False)
        if process.returncode != 0:
            raise RuntimeError(f"admin {command} failed: {process.stdout[-500:]}{process.stderr[-500:]}")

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
        self.unavailable_names.add(node["name"])
        os.kill(node["pid"], signal.SIGSTOP)
        try:
            yield
        finally:
            os.kill(node["pid"], signal.SIGCONT)
            self.unavailable_names.remove(node["name"])

    @contextmanager
    def inject_fault(self, node: Node, line: str) -> Iterator[None]:
        """Keeps `line` in the node's fault file."""
        Path(node["fault_file"]).write_text(line)
        yield
        Path(node["fault_file"]).write_text("")

    @contextmanager
    def stop_nodes(self, nodes: Sequence[Node], signal_number: int = signal.SIGKILL) -> Iterator[None]:
        """Stops the nodes, and starts them again at the end of the block."""
        for node in nodes:
            self.unavailable_names.add(node["name"])
            os.kill(node["pid"], signal_number)
        wait_until(lambda: not any(is_running(node["pid"]) for node in nodes), "exit of the stopped nodes")
        yield
        for node in nodes:
            command = ["taskset", "-c", self.shared_cpus, *node["command"]]
            with Path(node["log_file"]).open("ab") as log:
                process = self.stack.enter_context(subprocess.Popen(command, stdout=log, stderr=log))
            self.stack.callback(process.kill)
            node["pid"] = process.pid
        if any(node["role"] == "manager" for node in nodes):
            time.sleep(2)
        self.wait_for_status(is_replicated, "readmission of the restarted nodes")
        self.wait_until_healthy()
        self.unavailable_names -= {node["name"] for node in nodes}

    @contextmanager
    def generate_load(self) -> Iterator[None]:
        """Runs the workload at `--rate` during the block, after a warm-up."""
        arguments, trace_path = self.arguments, self.cluster.directory / "trace"
        command = [arguments.bench_binary or arguments.binary, "bench", "--address", self.cluster.address]
        command += ["--workload", arguments.workload, "--rate", arguments.rate, "--duration", 86_400]
        thread_count = max(2, arguments.rate // 100_000)
        command += ["--seed", time.time_ns(), "--threads", thread_count, "--trace", trace_path]
        with run_process(command, arguments.load_cpus) as process:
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
