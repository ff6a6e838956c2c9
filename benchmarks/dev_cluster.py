"""Runs `rushkv dev` and controls its nodes, for the benchmarks and for the test suites in tests/."""

import binascii
import contextlib
import functools
import json
import os
import select
import signal
import socket
import subprocess
import tempfile
import time
import urllib.error
import urllib.request
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Self

# `rushkv dev` uses one run of ports at each of these offsets from its base port.
PORT_OFFSETS = (0, 150, 300, 600, 900, 909)
# The limit on waits for conditions that a correct cluster reaches, however loaded the machine is.
TIMEOUT_SECONDS = 90
EXIT_TIMEOUT_SECONDS = 60
SLOT_COUNT = 16_384


def compute_partition(hash_key: bytes, partition_count: int) -> int:
    return binascii.crc_hqx(hash_key, 0) % SLOT_COUNT * partition_count // SLOT_COUNT


def is_port_free(port: int) -> bool:
    with socket.socket() as listener, contextlib.suppress(OSError):
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)  # Accepts ports in TIME_WAIT.
        listener.bind(("127.0.0.1", port))
        return True
    return False


@functools.cache
def reserve_base_port(port: int) -> socket.socket | None:
    """Keeps concurrent suites off `port` until this process exits, also while its nodes are down."""
    reservation = socket.socket(socket.AF_UNIX)
    try:
        reservation.bind(f"\0rushkv-base-port-{port}")
    except OSError:
        reservation.close()
        return None
    return reservation


def find_base_port(server_count: int) -> int:
    offsets = [offset + index for offset in PORT_OFFSETS for index in range(max(server_count, 3))]
    ports = (start + offset for start in (11000, 12000) for offset in range(0, 90, 15))
    return next(
        port
        for port in ports
        if reserve_base_port(port) and all(is_port_free(port + each) for each in offsets)
    )


def wait_until(
    condition: Callable[[], object], description: str, timeout_seconds: float = TIMEOUT_SECONDS
) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{timeout_seconds} s passed without {description}")
        time.sleep(0.05)


def build_command(arguments: Sequence[object], cpus: str | None) -> list[str]:
    """Returns a command line that runs on `cpus`, a list in the syntax of `taskset`."""
    return [*(["taskset", "-c", cpus] if cpus else []), *map(str, arguments)]


@contextlib.contextmanager
def run_process(
    arguments: Sequence[object], cpus: str | None = None, stdout: int = subprocess.DEVNULL
) -> Iterator[subprocess.Popen[str]]:
    with subprocess.Popen(build_command(arguments, cpus), stdout=stdout, text=True) as process:
        try:
            yield process
        finally:
            process.terminate()


@contextlib.contextmanager
def run_service(arguments: Sequence[object], cpus: str | None = None) -> Iterator[tuple[int, str]]:
    """Runs a subcommand that prints one line when it serves. Yields its pid and that line."""
    with run_process(arguments, cpus, subprocess.PIPE) as process:
        line = process.stdout and process.stdout.readline()
        assert line, f"{arguments} exited with status {process.wait()}"
        yield process.pid, line


def run_credentials(*arguments: object) -> None:
    command = [os.environ["RUSHKV"], "credentials", *map(str, arguments)]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


class Node:
    """A running process. `description` has at least the `pid` and the `address` of an entry of cluster.json."""

    def __init__(self, description: dict[str, Any]) -> None:
        self.pid: int = description["pid"]
        self.address: str = description["address"]
        self.name: str = description.get("name", self.address)
        self.role: str = description.get("role", "server")
        self.peer_address: str = description.get("peer_address", "")
        self.metrics_address: str = description.get("metrics_address", "")
        self.command: list[str] = description.get("command", [])
        self.directory = Path(description.get("data_dir", ""))
        self.log_path = Path(description.get("log_file", ""))
        self.fault_path = Path(description.get("fault_file", ""))
        # The cores on which `start_process` runs the node.
        self.cpus: str | None = None
        # While a caller sets this, `rushkv admin` is not given the node's address.
        self.is_faulty = False
        self.process: subprocess.Popen[bytes] | None = None
        # Unlike a pid, a pidfd never comes to denote another process.
        self.pidfd = os.pidfd_open(self.pid)

    def __del__(self) -> None:
        with contextlib.suppress(AttributeError):
            os.close(self.pidfd)

    def has_exited(self, timeout_seconds: float = 0) -> bool:
        """Returns whether every thread has exited, and so released its files and ports."""
        poller = select.poll()
        poller.register(self.pidfd, select.POLLIN)
        return bool(poller.poll(timeout_seconds * 1000))

    def send_signal(self, number: signal.Signals) -> None:
        assert not self.has_exited(), f"{self.name} exited by itself"
        signal.pidfd_send_signal(self.pidfd, number)

    def wait_for_exit(self) -> None:
        assert self.has_exited(EXIT_TIMEOUT_SECONDS), f"{self.name} runs after {EXIT_TIMEOUT_SECONDS} s"
        if self.process:
            self.process.wait()

    def stop_process(self, number: signal.Signals = signal.SIGKILL) -> None:
        self.send_signal(number)
        self.wait_for_exit()

    def kill_if_running(self) -> None:
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(self.pidfd, signal.SIGKILL)
        self.wait_for_exit()

    def start_process(self) -> None:
        with self.log_path.open("ab") as log:
            self.process = subprocess.Popen(build_command(self.command, self.cpus), stdout=log, stderr=log)
        old_pidfd, self.pid, self.pidfd = self.pidfd, self.process.pid, os.pidfd_open(self.process.pid)
        os.close(old_pidfd)

    def set_fault(self, rule: str) -> None:
        """Replaces the node's disk and link faults. The cluster needs the option `--faults`."""
        self.fault_path.write_text(rule and rule + "\n")

    @contextlib.contextmanager
    def keep_stopped(self, number: signal.Signals = signal.SIGKILL) -> Iterator[None]:
        self.stop_process(number)
        try:
            yield
        finally:
            self.start_process()

    @contextlib.contextmanager
    def keep_frozen(self) -> Iterator[None]:
        self.send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            self.send_signal(signal.SIGCONT)

    @contextlib.contextmanager
    def keep_fault(self, rule: str) -> Iterator[None]:
        self.set_fault(rule)
        try:
            yield
        finally:
            self.set_fault("")

    def fetch_path(self, path: str) -> tuple[int, str]:
        """Returns the HTTP status and the body of a monitoring endpoint."""
        try:
            with urllib.request.urlopen(f"http://{self.metrics_address}{path}", timeout=60) as response:
                return response.status, response.read().decode()
        except urllib.error.HTTPError as error:
            error.close()
            return error.code, ""

    def is_ready(self) -> bool:
        with contextlib.suppress(OSError):
            return self.fetch_path("/ready")[0] == 200
        return False


def fetch_metrics(nodes: Sequence[Node]) -> dict[str, float]:
    """Returns the sum of each Prometheus series over `nodes`, without the `rushkv_` prefix. The default is 0."""
    totals: defaultdict[str, float] = defaultdict(float)
    for line in (line for node in nodes for line in node.fetch_path("/metrics")[1].splitlines()):
        if line.startswith("rushkv_"):
            series, value = line.removeprefix("rushkv_").rsplit(" ", 1)
            totals[series] += float(value)
    return totals


@dataclass(kw_only=True)
class Cluster:
    """The processes of RushKV or of another system."""

    nodes: list[Node] = field(default_factory=list)

    @property
    def servers(self) -> list[Node]:
        return [node for node in self.nodes if node.role == "server"]

    @property
    def managers(self) -> list[Node]:
        return [node for node in self.nodes if node.role == "manager"]

    @property
    def address(self) -> str:
        """The value of `--address`."""
        return ",".join(server.address for server in self.servers)

    def find_node(self, address: str) -> Node:
        return next(node for node in self.nodes if node.address == address)


@dataclass
class DevCluster(Cluster):
    """`rushkv dev`. It runs from `__enter__` to `__exit__`."""

    # With 0, `options` or the default of `rushkv dev` determines a count.
    server_count: int = 3
    partition_count: int = 32
    options: Sequence[object] = ()
    # Uses the credentials in `secrets`, and creates them if they are missing.
    is_secure: bool = False
    # By default a temporary directory. It may hold the data of an earlier run.
    data_directory: Path | None = None
    # By default a free port.
    base_port: int | None = None
    executable: str = field(default_factory=lambda: os.environ["RUSHKV"])
    cpus: str | None = None
    admin_timeout_seconds: float | None = 300

    def __enter__(self) -> Self:
        with contextlib.ExitStack() as stack:
            self.start_nodes(stack)
            self.stack = stack.pop_all()
        return self

    def __exit__(self, *_: object) -> None:
        self.stack.close()

    def start_nodes(self, stack: contextlib.ExitStack) -> None:
        temporary_directory = stack.enter_context(tempfile.TemporaryDirectory(prefix="rushkv-"))
        self.directory = self.data_directory or Path(temporary_directory, "data")
        self.secrets = self.directory.with_name("secrets")
        self.base_port = self.base_port or find_base_port(self.server_count)
        command = [self.executable, "dev", "--json", *self.options]
        command += [f"--data-dir={self.directory}", f"--base-port={self.base_port}"]
        counts = {"servers": self.server_count, "partitions": self.partition_count}
        command += [f"--{name}={count}" for name, count in counts.items() if count]
        if self.is_secure:
            if not self.secrets.exists():
                run_credentials("create", self.secrets)
            command.append(f"--credentials={self.secrets}")
        # It runs after the exit of `rushkv dev`, which ends only the processes that it has started.
        stack.callback(self.kill_nodes)
        _, line = stack.enter_context(run_service(command, self.cpus))
        self.nodes = list(map(Node, json.loads(line)["nodes"]))
        if self.cpus:
            # With `--pin-loops`, these are the cores that no event loop of a server has reserved.
            shared_cpus = ",".join(map(str, os.sched_getaffinity(self.managers[0].pid)))
            for node in self.nodes:
                node.cpus = shared_cpus

    def kill_nodes(self) -> None:
        for node in self.nodes:
            node.kill_if_running()

    @contextlib.contextmanager
    def run_proxy(self, *options: object, cpus: str | None = None) -> Iterator[Node]:
        command = [self.executable, "proxy", "--listen=127.0.0.1:0", f"--address={self.address}", *options]
        command += [f"--credentials={self.secrets}/node"] if self.is_secure else []
        with run_service(command, cpus) as (pid, line):
            yield Node({"address": line.split()[-1], "pid": pid})

    def try_admin(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        addresses = ",".join(server.address for server in self.servers)
        command = [self.executable, "admin", f"--address={addresses}", *map(str, arguments)]
        command += [f"--credentials={self.secrets}/clients/admin"] if self.is_secure else []
        return subprocess.run(
            command, check=False, capture_output=True, text=True, timeout=self.admin_timeout_seconds
        )

    def run_admin(self, *arguments: object) -> str:
        result = self.try_admin(*arguments)
        assert result.returncode == 0, (
            f"admin {arguments} failed: {result.stdout[-2000:]}{result.stderr[-2000:]}"
        )
        return result.stdout

    def fetch_status(self) -> Any:
        """Returns the status as soon as a manager leads."""
        results: list[subprocess.CompletedProcess[str]] = []

        def try_fetch_status() -> bool:
            results.append(self.try_admin("status", "--json"))
            return results[-1].returncode == 0

        wait_until(try_fetch_status, "a reply to admin status")
        return json.loads(results[-1].stdout)

    def finalize_upgrade(self) -> None:
        """Repeats the command while it is refused because a node is late with its heartbeat."""

        def try_finalization() -> bool:
            result = self.try_admin("upgrade", "finalize")
            assert "do not support" not in result.stderr, result.stderr
            return result.returncode == 0

        wait_until(try_finalization, "a finalization")

    def fetch_primary(self, hash_key: str) -> Node:
        partitions = self.fetch_status()["partitions"]
        return self.find_node(partitions[compute_partition(hash_key.encode(), len(partitions))]["primary"])

    def is_healthy(self) -> bool:
        status = self.fetch_status()
        return bool(status["healthy"]) and all(server["state"] == "up" for server in status["servers"])

    def wait_until_healthy(self) -> None:
        wait_until(self.is_healthy, "a healthy cluster")
