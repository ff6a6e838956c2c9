"""Runs `rushkv dev` and other subcommands for the test suites. $RUSHKV is the path of the executable."""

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
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any, Self

# `rushkv dev` uses one run of ports at each of these offsets from its base port.
PORT_OFFSETS = (0, 300, 600, 900, 909)
# The limit on waits for conditions that a correct cluster reaches, however loaded the machine is.
TIMEOUT_SECONDS = 90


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


def wait_until(condition: Callable[[], object], description: str) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{TIMEOUT_SECONDS} s passed without {description}")
        time.sleep(0.05)


@contextlib.contextmanager
def run_subcommand(*arguments: str) -> Iterator[str]:
    """Runs `rushkv` for the duration of the context, and yields its first line of output."""
    with subprocess.Popen([os.environ["RUSHKV"], *arguments], stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout is not None
            yield process.stdout.readline()
        finally:
            process.terminate()


class DevCluster(contextlib.ExitStack):
    """A cluster in a temporary directory. It runs from `__enter__` to `__exit__`."""

    def __init__(
        self,
        server_count: int = 3,
        partition_count: int = 32,
        is_secure: bool = False,
        options: Sequence[str] = (),
    ) -> None:
        super().__init__()
        self.server_count, self.partition_count, self.is_secure = server_count, partition_count, is_secure
        self.options = options

    def __enter__(self) -> Self:
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory(prefix="rushkv-test-")))
        self.secrets = self.directory / "secrets"
        if self.is_secure:
            command = [os.environ["RUSHKV"], "credentials", "create", str(self.secrets)]
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        self.start_nodes(find_base_port(self.server_count))
        return self

    def start_nodes(self, base_port: int) -> None:
        options = [f"--servers={self.server_count}", f"--partitions={self.partition_count}"]
        options += [f"--base-port={base_port}", f"--data-dir={self.directory}/data"]
        if self.is_secure:
            options.append(f"--credentials={self.secrets}")
        nodes = json.loads(self.enter_context(run_subcommand("dev", "--json", *options, *self.options)))[
            "nodes"
        ]
        self.servers = {node["address"]: node for node in nodes if node["role"] == "server"}
        self.managers = {node["address"]: node for node in nodes if node["role"] == "manager"}
        self.address = ",".join(self.servers)

    def run_admin(self, *arguments: str) -> str:
        command = [os.environ["RUSHKV"], "admin", f"--address={self.address}", *arguments]
        if self.is_secure:
            command.append(f"--credentials={self.secrets}/clients/admin")
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout

    def fetch_status(self) -> Any:
        return json.loads(self.run_admin("status", "--json"))

    def wait_until_healthy(self) -> None:
        def is_healthy() -> bool:
            status = self.fetch_status()
            return bool(status["healthy"]) and all(server["state"] == "up" for server in status["servers"])

        wait_until(is_healthy, "a healthy cluster")

    def stop_server(self, address: str, stop_signal: signal.Signals) -> None:
        """Sends `stop_signal` to a server, and waits for its exit."""
        descriptor = os.pidfd_open(self.servers[address]["pid"])
        signal.pidfd_send_signal(descriptor, stop_signal)
        has_exited = select.select([descriptor], [], [], TIMEOUT_SECONDS)[0]
        os.close(descriptor)
        assert has_exited, f"{address} is still running {TIMEOUT_SECONDS} s after {stop_signal.name}"

    def start_server(self, address: str) -> None:
        node = self.servers[address]
        process = self.enter_context(subprocess.Popen(node["command"], stderr=subprocess.DEVNULL))
        self.callback(process.kill)
        node["pid"] = process.pid

    @contextlib.contextmanager
    def kill_server(self, address: str) -> Iterator[None]:
        """Keeps a server dead for the duration of the context."""
        self.stop_server(address, signal.SIGKILL)
        try:
            yield
        finally:
            self.start_server(address)

    @contextlib.contextmanager
    def freeze_server(self, address: str) -> Iterator[None]:
        """Keeps a server frozen, with its sockets open, for the duration of the context."""
        os.kill(self.servers[address]["pid"], signal.SIGSTOP)
        try:
            yield
        finally:
            os.kill(self.servers[address]["pid"], signal.SIGCONT)
