"""A `rushkv dev --faults` cluster with a proxy."""

import contextlib
import json
import os
import random
import re
import select
import shutil
import signal
import subprocess
import tempfile
import urllib.request
from collections import Counter
from pathlib import Path
from typing import Any
from unittest.mock import patch

from dev_cluster import TIMEOUT_SECONDS, run_subcommand, wait_until
from machine import Machine, build_library
from recorder import get_time


class Node:
    def __init__(self, description: dict[str, Any]) -> None:
        self.name: str = description["name"]
        self.address: str = description["address"]
        self.metrics_address: str = description["metrics_address"]
        self.command: list[str] = description["command"]
        self.directory = Path(description["data_dir"])
        option = "--peer-listen" if description["role"] == "server" else "--listen"
        arguments = [part for argument in self.command for part in argument.split("=", 1)]
        self.peer_address = arguments[arguments.index(option) + 1]
        self.machine = Machine(self.directory.with_suffix(".faults"))
        self.pidfd = os.pidfd_open(description["pid"])
        self.process: subprocess.Popen[bytes] | None = None
        self.start_count = 0
        self.is_faulty = False
        # The latest sample of each event counter, by the start count of its process and its name.
        self.event_counts: dict[tuple[int, str], int] = {}

    def has_exited(self, timeout_seconds: float = 0) -> bool:
        return bool(select.select([self.pidfd], [], [], timeout_seconds)[0])

    def send_signal(self, number: signal.Signals) -> None:
        assert not self.has_exited(), f"{self.name} exited by itself"
        signal.pidfd_send_signal(self.pidfd, number)

    def wait_for_exit(self) -> None:
        assert self.has_exited(60), f"{self.name} is still running 60 s after a signal"
        if self.process:
            self.process.wait()

    def start_process(self) -> None:
        with self.directory.with_suffix(".log").open("ab") as log:
            self.process = subprocess.Popen(self.command, stdout=log, stderr=log)
        os.close(self.pidfd)
        self.pidfd = os.pidfd_open(self.process.pid)
        self.start_count += 1

    def upgrade_executable(self) -> None:
        """Makes the next start use $RUSHKV_UPGRADE."""
        self.command[0] = os.environ["RUSHKV_UPGRADE"]

    def sample_events(self) -> None:
        with urllib.request.urlopen(f"http://{self.metrics_address}/metrics", timeout=60) as response:
            for name, count in re.findall(r'events_total{event="(\w+)"} (\d+)', response.read().decode()):
                self.event_counts[self.start_count, name] = int(count)

    def is_ready(self) -> bool:
        with contextlib.suppress(OSError), urllib.request.urlopen(f"http://{self.metrics_address}/ready"):
            return True
        return False

    def damage_tables(self) -> None:
        """Overwrites a part of every table of a running server, which may delete them meanwhile."""
        for path in self.directory.glob("engine/*.sst"):
            with contextlib.suppress(FileNotFoundError), path.open("r+b") as table:
                for offset in range(1 << 10, os.fstat(table.fileno()).st_size // 2, 256 << 10):
                    os.pwrite(table.fileno(), b"\xa5" * 64, offset)

    def wait_for_marker(self, name: str) -> None:
        assert self.has_exited(TIMEOUT_SECONDS), f"{self.name} has not exited with the marker {name}"
        self.wait_for_exit()
        assert (self.directory / "log" / name).exists(), f"{self.name} exited without the marker {name}"

    def kill_process(self) -> None:
        if not self.has_exited():
            self.send_signal(signal.SIGKILL)
        self.wait_for_exit()

    def change_disk(self, fault: str) -> None:
        """Applies a disk fault to a stopped node. Other faults keep a copy for a later roll-back."""
        old_directory = self.directory.with_suffix(".old")
        if fault == "wipe":
            shutil.rmtree(self.directory)
        elif fault == "damage-log":
            for path in self.directory.rglob("log-*"):
                if content := bytearray(path.read_bytes()):
                    content[random.Random(path.name).randrange(min(len(content), 1 << 18))] ^= 0xFF
                    path.write_bytes(content)
        elif fault == "roll-back" and old_directory.exists():
            shutil.rmtree(self.directory)
            old_directory.rename(self.directory)
        elif not old_directory.exists():
            shutil.copytree(self.directory, old_directory)


class Cluster(contextlib.ExitStack):
    def __init__(self, directory: Path, base_port: int, options: list[str]) -> None:
        super().__init__()
        library_path = build_library(Path(self.enter_context(tempfile.TemporaryDirectory())))
        self.enter_context(patch.dict(os.environ, LD_PRELOAD=str(library_path)))
        options = [*options, f"--data-dir={directory}", f"--base-port={base_port}"]
        nodes = json.loads(self.enter_context(run_subcommand("dev", "--json", "--faults", *options)))["nodes"]
        self.servers = [Node(node) for node in nodes if node["role"] == "server"]
        self.managers = [Node(node) for node in nodes if node["role"] == "manager"]
        self.nodes = self.servers + self.managers
        for node in self.nodes:
            self.callback(node.kill_process)
        self.address_option = "--address=" + ",".join(server.address for server in self.servers)
        self.proxy = f"127.0.0.1:{base_port + 200}"
        self.spare_manager_address = f"127.0.0.1:{base_port + 908}"
        self.enter_context(run_subcommand("proxy", f"--listen={self.proxy}", self.address_option))

    def run_admin(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        """Omits the faulty servers, because one that is cut off from the managers cannot forward a request."""
        addresses = ",".join(server.address for server in self.servers if not server.is_faulty)
        command = [os.environ["RUSHKV"], "admin", f"--address={addresses}", *arguments]
        return subprocess.run(command, check=False, capture_output=True, text=True, timeout=300)

    def fetch_partitions(self) -> list[dict[str, Any]]:
        """Returns the status of each partition, as soon as a manager leads."""
        results: list[subprocess.CompletedProcess[str]] = []

        def try_fetch_status() -> bool:
            results.append(self.run_admin("status", "--json"))
            return results[-1].returncode == 0

        wait_until(try_fetch_status, "a reply to admin status")
        return list(json.loads(results[-1].stdout)["partitions"])

    def list_members(self, partition: dict[str, Any]) -> list[Node]:
        """Returns the primary, and then the backups."""
        servers = {server.address: server for server in self.servers}
        return [servers[address] for address in (partition["primary"], *partition["backups"])]

    def is_healthy(self) -> bool:
        for node in self.nodes:
            assert not node.has_exited(), f"{node.name} exited by itself"
        result = self.run_admin("status", "--json")
        if result.returncode != 0:
            return False
        status = json.loads(result.stdout)
        self.accept_single_logs(status["partitions"])
        voter_count = sum(manager["state"] in ("leader", "follower") for manager in status["managers"])
        return bool(status["healthy"]) and voter_count == len(self.managers)

    def accept_single_logs(self, partitions: list[dict[str, Any]]) -> None:
        """Takes the operator's step where all other logs are gone or damaged. The history must show no loss."""
        pattern = re.compile(r"down: no second log confirms .*; restore a member's disk")
        ids = [str(each["id"]) for each in partitions if pattern.match(each.get("problem", ""))]
        if ids:
            print(f"{get_time():.3f} operator: accepting single logs of {len(ids)} partitions", flush=True)
            self.run_admin("recover", "--accept-data-loss", "--partitions", ",".join(ids))

    def verify_members(self) -> None:
        """Waits for three members in every partition, and compares their digests."""
        wait_until(self.is_healthy, "a healthy cluster")
        result = self.run_admin("verify")
        assert result.returncode == 0, f"admin verify failed: {result.stdout}{result.stderr}"
        wait_until(self.is_healthy, "a healthy cluster")
        for server in self.servers:
            server.sample_events()

    def count_events(self) -> Counter[str]:
        """Returns lower bounds, because a killed server loses the events since its last sample."""
        counts = Counter[str]()
        for server in self.servers:
            for (_, name), count in server.event_counts.items():
                counts[name] += count
        return counts
