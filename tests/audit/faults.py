"""A `rushkv dev --faults` cluster with a proxy, and overlapping faults on its nodes."""

import contextlib
import glob
import json
import os
import random
import re
import select
import shutil
import signal
import subprocess
import threading
import time
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from checker import MAX_OUTAGE_SECONDS
from dev_cluster import TIMEOUT_SECONDS, run_subcommand, wait_until
from recorder import Recorder, get_time

# The last key expires within 3 s, and a server is idle 3 s after its last read or entry.
IDLE_SECONDS = 7
DISK_FAULTS = ("wipe", "roll-back", "damage-log")
# Faults after which a server is still a member, and therefore needs no manager.
RESUMABLE_FAULTS = (
    "freeze",
    "stall-disk",
    "stall-disk",
    "block *",
    "block-send *",
    "block-receive *",
    "cut-link",
)
TRANSIENT_FAULTS = (
    "kill",
    "kill",
    "terminate",
    "freeze",
    "freeze",
    "stall-disk",
    "delay-disk 40",
    "block *",
    "block-send *",
    "block-receive *",
    "cut-link",
)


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
        self.pidfd = os.pidfd_open(description["pid"])
        self.process: subprocess.Popen[bytes] | None = None
        self.start_count = 0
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
        options = [*options, f"--data-dir={directory}", f"--base-port={base_port}"]
        nodes = json.loads(self.enter_context(run_subcommand("dev", "--json", "--faults", *options)))["nodes"]
        self.servers = [Node(node) for node in nodes if node["role"] == "server"]
        self.managers = [Node(node) for node in nodes if node["role"] == "manager"]
        self.nodes = self.servers + self.managers
        for node in self.nodes:
            self.callback(node.kill_process)
        self.address_option = "--address=" + ",".join(server.address for server in self.servers)
        self.proxy = f"127.0.0.1:{base_port + 200}"
        self.enter_context(run_subcommand("proxy", f"--listen={self.proxy}", self.address_option))

    def run_admin(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        command = [os.environ["RUSHKV"], "admin", self.address_option, *arguments]
        return subprocess.run(command, check=False, capture_output=True, text=True, timeout=300)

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


class FaultInjector:
    """An episode starts in a healthy cluster. A random one changes one server disk and one manager disk."""

    def __init__(self, cluster: Cluster, recorder: Recorder, seed: int) -> None:
        self.cluster, self.recorder, self.history = cluster, recorder, recorder.history
        self.random = random.Random(seed)
        self.fault_counts = Counter[str]()

    def log_fault(self, node: Node, fault: str, seconds: float) -> None:
        print(f"{get_time():.3f} {node.name}: {fault} for {seconds:.2f} s", flush=True)
        self.fault_counts[f"{node.name.split('-')[0]} {fault.split(' 127.')[0]}"] += 1

    def inject_faults(self, node: Node, schedule: list[tuple[float, str, float]]) -> None:
        for delay, fault, seconds in schedule:
            time.sleep(delay)
            if fault == "roll-back" and not node.directory.with_suffix(".old").exists():
                fault = "kill"
            self.log_fault(node, fault, seconds)
            if fault in ("kill", "kill-during-copy", "terminate", *DISK_FAULTS):
                node.send_signal(signal.SIGTERM if fault == "terminate" else signal.SIGKILL)
                node.wait_for_exit()
                if node.directory.exists():  # A process can be killed before it has created the directory.
                    node.change_disk(fault)
                time.sleep(seconds)
                node.start_process()
            elif fault == "freeze":
                node.send_signal(signal.SIGSTOP)
                time.sleep(seconds)
                node.send_signal(signal.SIGCONT)
            else:
                node.directory.with_suffix(".faults").write_text(fault + "\n")
                time.sleep(seconds)
                node.directory.with_suffix(".faults").write_text("")

    def draw_fault(self, node: Node, faults: tuple[str, ...], max_delay: float) -> tuple[float, str, float]:
        fault = self.random.choice(faults)
        if fault == "cut-link":
            fault = (
                "block "
                + self.random.choice([each for each in self.cluster.servers if each != node]).peer_address
            )
        return self.random.uniform(0, max_delay), fault, 0.04 * 60 ** self.random.random()

    def run_schedules(self, schedules: dict[Node, list[tuple[float, str, float]]]) -> None:
        start = get_time()
        with ThreadPoolExecutor(len(schedules)) as executor:
            list(executor.map(self.inject_faults, schedules, schedules.values()))
        if len(schedules) > 1:
            self.history.multiple_fault_intervals.append((start, get_time()))

    def restart_all_nodes(self, has_disk_faults: bool) -> None:
        schedules = {node: [self.draw_fault(node, ("kill",), 0)] for node in self.cluster.nodes}
        if has_disk_faults:
            for node in (self.random.choice(self.cluster.servers), self.random.choice(self.cluster.managers)):
                schedules[node] = [self.draw_fault(node, DISK_FAULTS, 0)]
        self.run_schedules(schedules)

    def wipe_two_servers(self) -> list[Node]:
        """Wipes them only if every partition has a member elsewhere, which is the limit of durability."""
        start, nodes = get_time(), self.random.sample(self.cluster.servers, 2)
        for node in nodes:
            node.kill_process()
        time.sleep(1)  # Lets the managers decide the last proposals of the killed servers.
        addresses = {node.address for node in nodes}
        partitions = json.loads(self.cluster.run_admin("status", "--json").stdout)["partitions"]
        has_survivors = all({each["primary"], *each["backups"]} - addresses for each in partitions)
        for node in nodes:
            fault = "wipe" if has_survivors else "kill"
            self.log_fault(node, fault, 1)
            node.change_disk(fault)
            node.start_process()
        self.history.multiple_fault_intervals.append((start, get_time()))
        return nodes

    def interrupt_copies(self) -> None:
        """Wipes two servers, and repeatedly kills any server while one of the two is importing a snapshot."""
        receivers = self.wipe_two_servers()

        def list_imports() -> set[str]:
            paths = (path for node in receivers for path in glob.glob(f"{node.directory}/engine/*"))
            return {path for path in paths if re.search(r"(import\.\d+|\.sst)$", path)}

        for _ in range(4):
            earlier_imports, deadline = list_imports(), get_time() + 3
            while not list_imports() - earlier_imports:
                if get_time() > deadline:
                    return
                time.sleep(0.002)
            node = self.random.choice(self.cluster.servers)
            start = get_time()
            self.inject_faults(node, [(0, "kill-during-copy", self.random.uniform(0, 0.5))])
            self.history.multiple_fault_intervals.append((start, get_time()))

    def kill_managers_during_change(self) -> None:
        """Kills all managers during role swaps, handovers or failovers. Every partition must resume."""
        node, is_drain = self.random.choice(self.cluster.servers), self.random.random() < 0.4
        schedules = {}
        if is_drain:
            assert self.cluster.run_admin("drain", node.address, "--no-wait").returncode == 0
            self.log_fault(node, "drain", 0)
        else:
            fault = self.draw_fault(node, RESUMABLE_FAULTS, 0)[1]
            schedules[node] = [(0.1, fault, self.random.uniform(0.2, 0.7))]
        # Slow syncs keep proposals in flight, and leave them in the logs of only some managers.
        slow_seconds = self.random.uniform(0.15, 0.6)
        for manager in self.cluster.managers:
            schedules[manager] = [
                (0, f"delay-disk {self.random.choice((20, 40, 80))}", slow_seconds),
                (self.random.uniform(0, 0.01), "kill", MAX_OUTAGE_SECONDS + 2),
            ]
        self.run_schedules(schedules)
        self.history.multiple_fault_intervals.pop()
        if is_drain:
            self.cancel_drain(node)

    def upgrade_nodes(self, count: int) -> None:
        """Upgrades the next `count` nodes as docs/operations.md describes."""
        nodes = self.cluster.managers + self.cluster.servers
        for node in [each for each in nodes if each.command[0] != os.environ["RUSHKV_UPGRADE"]][:count]:
            node.upgrade_executable()
            self.run_schedules({node: [(0, "terminate", 0)]})
            wait_until(node.is_ready, f"a ready {node.name}")
            wait_until(self.cluster.is_healthy, "a healthy cluster")

    def cancel_drain(self, node: Node) -> None:
        wait_until(
            lambda: self.cluster.run_admin("drain", node.address, "--cancel").returncode == 0,
            "a cancelled drain",
        )

    def drain_server(self) -> None:
        """Moves the replicas of one server while another fails, and then moves them back."""
        drained, faulty = self.random.sample(self.cluster.servers, 2)
        if self.cluster.run_admin("drain", drained.address, "--no-wait").returncode == 0:
            self.log_fault(drained, "drain", 0)
        self.run_schedules({faulty: [self.draw_fault(faulty, TRANSIENT_FAULTS, 1) for _ in range(3)]})
        self.cancel_drain(drained)

    def swap_roles(self) -> None:
        """Starts and cancels drains. Each comparison logs an entry, which abandons a fragmented write."""
        for node in self.random.sample(self.cluster.servers, 3):
            if self.cluster.run_admin("drain", node.address, "--no-wait").returncode == 0:
                self.log_fault(node, "drain", 0)
            self.cluster.run_admin("verify")
            assert self.cluster.run_admin("drain", node.address, "--cancel").returncode == 0
            self.run_schedules({node: [self.draw_fault(node, ("terminate",), 0.5)]})
            wait_until(self.cluster.is_healthy, "a healthy cluster")

    def repair_damaged_tables(self) -> None:
        """Restarts a server with damaged tables as a supervisor does, while another one fails."""
        start, (damaged, faulty) = get_time(), self.random.sample(self.cluster.servers, 2)
        self.log_fault(damaged, "damage-tables", 0)
        damaged.damage_tables()
        with ThreadPoolExecutor(2) as executor:
            executor.submit(self.cluster.run_admin, "verify")  # Reads every table.
            schedule = [self.draw_fault(faulty, TRANSIENT_FAULTS, 1) for _ in range(3)]
            faults = executor.submit(self.inject_faults, faulty, schedule)
            faults.add_done_callback(
                lambda _: self.history.multiple_fault_intervals.append((start, get_time()))
            )
            for marker in ("damaged", "released"):
                damaged.wait_for_marker(marker)
                damaged.start_process()
            faults.result()

    def isolate_idle_server(self) -> None:
        """Pauses the clients until the servers have doubled their leases, and resumes them during a split."""
        self.recorder.is_running.clear()
        time.sleep(IDLE_SECONDS)
        threading.Timer(0.03, self.recorder.is_running.set).start()
        self.run_schedules({self.random.choice(self.cluster.servers): [(0, "block *", 1)]})

    def run_episode(self, kind: str) -> None:
        print(f"{get_time():.3f} episode: {kind}", flush=True)
        servers, managers = self.cluster.servers, self.cluster.managers
        if kind == "restart-all":
            self.restart_all_nodes(has_disk_faults=True)
        elif kind == "wipe-two":
            self.wipe_two_servers()
        elif kind == "copy":
            self.interrupt_copies()
        elif kind == "undecided":
            self.kill_managers_during_change()
        elif kind in ("upgrade-one", "upgrade-rolling"):
            self.upgrade_nodes(1 if kind == "upgrade-one" else len(self.cluster.nodes))
        elif kind == "upgrade-killed":
            for node in self.cluster.nodes:
                node.upgrade_executable()
            self.restart_all_nodes(has_disk_faults=False)
        elif kind == "drain":
            self.drain_server()
        elif kind == "swap":
            self.swap_roles()
        elif kind == "damage-tables":
            self.repair_damaged_tables()
        elif kind == "idle":
            self.isolate_idle_server()
        elif kind == "no-managers":  # Healthy partitions must keep serving.
            self.run_schedules({node: [(0, "kill", MAX_OUTAGE_SECONDS + 2)] for node in managers})
            self.history.multiple_fault_intervals.pop()
        elif kind == "long":  # Outlasts the permitted outage, so that only a reconfiguration can end it.
            node = self.random.choice(servers)
            fault = self.draw_fault(node, TRANSIENT_FAULTS + DISK_FAULTS, 0)[1]
            self.run_schedules({node: [(0, fault, MAX_OUTAGE_SECONDS + 2)]})
        else:
            schedules = {}
            for role_nodes, minimum in ((servers, 2), (managers, 0)):
                count = self.random.randint(minimum, len(role_nodes) if kind == "many" else 2)
                for index, node in enumerate(self.random.sample(role_nodes, count)):
                    schedules[node] = [self.draw_fault(node, TRANSIENT_FAULTS, 1) for _ in range(3)]
                    if index == 0:
                        schedules[node][self.random.randrange(3)] = self.draw_fault(node, DISK_FAULTS, 1)
            self.run_schedules(schedules)
