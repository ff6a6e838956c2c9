"""Overlapping faults on the nodes of a cluster."""

import contextlib
import glob
import os
import random
import re
import signal
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from checker import MAX_OUTAGE_SECONDS
from cluster import Cluster
from dev_cluster import TIMEOUT_SECONDS, Node, wait_until
from disk_faults import change_disk, damage_tables, get_old_directory
from recorder import Recorder, get_time

# The last key expires within 3 s, and a server is idle 2 s after its last read or entry.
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


class FaultInjector:
    """An episode starts in a healthy cluster. A random one changes one server disk and one manager disk."""

    def __init__(self, cluster: Cluster, recorder: Recorder, seed: int) -> None:
        self.cluster, self.recorder, self.history = cluster, recorder, recorder.history
        self.random = random.Random(seed)
        self.fault_counts = Counter[str]()
        # How often the targeted episodes have reached the situation that they aim at.
        self.situation_counts = Counter[str]()

    def log_fault(self, node: Node, fault: str, seconds: float) -> None:
        duration = f" for {seconds:.2f} s" if seconds else ""
        print(f"{get_time():.3f} {node.name}: {', '.join(fault.splitlines())}{duration}", flush=True)
        self.fault_counts[f"{node.name.split('-')[0]} {fault.split(' 127.')[0]}"] += 1

    @contextlib.contextmanager
    def apply_fault(self, node: Node, fault: str, seconds: float = 0) -> Iterator[None]:
        """Keeps `node` faulty for the duration of the context. `seconds` is only logged."""
        if fault == "roll-back" and not get_old_directory(node).exists():
            fault = "kill"
        self.log_fault(node, fault, seconds)
        with contextlib.ExitStack() as stack:
            stack.callback(setattr, node, "is_faulty", node.is_faulty)
            node.is_faulty = True
            if fault in ("kill", "kill-during-copy", "terminate", *DISK_FAULTS):
                stack.enter_context(
                    node.keep_stopped(signal.SIGTERM if fault == "terminate" else signal.SIGKILL)
                )
                if node.directory.exists():  # A process can be killed before it has created the directory.
                    change_disk(node, fault)
            else:
                stack.enter_context(node.keep_frozen() if fault == "freeze" else node.keep_fault(fault))
            yield

    @contextlib.contextmanager
    def isolate_nodes(self, nodes: list[Node], verb: str = "block") -> Iterator[None]:
        """Applies `verb` to the links from `nodes` to all other nodes. They still reach each other and clients."""
        rules = [f"{verb} {each.peer_address}" for each in self.cluster.nodes if each not in nodes]
        with contextlib.ExitStack() as stack:
            for node in nodes:
                stack.enter_context(self.apply_fault(node, "\n".join(rules)))
            yield

    def inject_faults(self, node: Node, schedule: list[tuple[float, str, float]]) -> None:
        for delay, fault, seconds in schedule:
            time.sleep(delay)
            with self.apply_fault(node, fault, seconds):
                time.sleep(seconds)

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
            node.kill_if_running()
        time.sleep(1)  # Lets the managers decide the last proposals of the killed servers.
        addresses = {node.address for node in nodes}
        partitions = self.cluster.fetch_partitions()
        has_survivors = all({each["primary"], *each["backups"]} - addresses for each in partitions)
        for node in nodes:
            fault = "wipe" if has_survivors else "kill"
            self.log_fault(node, fault, 1)
            change_disk(node, fault)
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
            self.cluster.run_admin("drain", node.address, "--no-wait")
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
        """Upgrades the next `count` nodes as docs/operations/procedures.md describes."""
        nodes = self.cluster.managers + self.cluster.servers
        for node in [each for each in nodes if each.command[0] != os.environ["RUSHKV_UPGRADE"]][:count]:
            node.command[0] = os.environ["RUSHKV_UPGRADE"]
            self.run_schedules({node: [(0, "terminate", 0)]})
            wait_until(node.is_ready, f"a ready {node.name}")
            self.cluster.wait_until_healthy()

    def cancel_drain(self, node: Node) -> None:
        wait_until(
            lambda: self.cluster.try_admin("drain", node.address, "--cancel").returncode == 0,
            "a cancelled drain",
        )

    def drain_server(self) -> None:
        """Moves the replicas of one server while another fails, and then moves them back."""
        drained, faulty = self.random.sample(self.cluster.servers, 2)
        if self.cluster.try_admin("drain", drained.address, "--no-wait").returncode == 0:
            self.log_fault(drained, "drain", 0)
        self.run_schedules({faulty: [self.draw_fault(faulty, TRANSIENT_FAULTS, 1) for _ in range(3)]})
        self.cancel_drain(drained)

    def swap_roles(self) -> None:
        """Starts and cancels drains. Each comparison logs an entry, which abandons a fragmented write."""
        for node in self.random.sample(self.cluster.servers, 3):
            if self.cluster.try_admin("drain", node.address, "--no-wait").returncode == 0:
                self.log_fault(node, "drain", 0)
            self.cluster.try_admin("verify")
            self.cluster.run_admin("drain", node.address, "--cancel")
            self.run_schedules({node: [self.draw_fault(node, ("terminate",), 0.5)]})
            self.cluster.wait_until_healthy()

    def repair_damaged_tables(self) -> None:
        """Restarts a server with damaged tables as a supervisor does, while another one fails."""
        start, (damaged, faulty) = get_time(), self.random.sample(self.cluster.servers, 2)
        self.log_fault(damaged, "damage-tables", 0)
        damage_tables(damaged)
        with ThreadPoolExecutor(2) as executor:
            executor.submit(self.cluster.try_admin, "verify")  # Reads every table.
            schedule = [self.draw_fault(faulty, TRANSIENT_FAULTS, 1) for _ in range(3)]
            faults = executor.submit(self.inject_faults, faulty, schedule)
            faults.add_done_callback(
                lambda _: self.history.multiple_fault_intervals.append((start, get_time()))
            )
            for marker in ("damaged", "released"):
                assert damaged.has_exited(TIMEOUT_SECONDS), f"{damaged.name} has not exited"
                damaged.wait_for_exit()
                assert (damaged.directory / "log" / marker).exists(), (
                    f"{damaged.name} left no marker {marker}"
                )
                damaged.start_process()
            faults.result()

    def isolate_idle_server(self) -> None:
        """Pauses the clients until the servers exchange no frames, and resumes them during a split."""
        self.recorder.is_running.clear()
        time.sleep(IDLE_SECONDS)
        threading.Timer(0.03, self.recorder.is_running.set).start()
        self.run_schedules({self.random.choice(self.cluster.servers): [(0, "block *", 1)]})

    def run_episode(self, kind: str) -> None:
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
                node.command[0] = os.environ["RUSHKV_UPGRADE"]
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
            assert kind in ("few", "many"), f"unknown episode {kind}"
            schedules = {}
            for role_nodes, minimum in ((servers, 2), (managers, 0)):
                count = self.random.randint(minimum, len(role_nodes) if kind == "many" else 2)
                for index, node in enumerate(self.random.sample(role_nodes, count)):
                    schedules[node] = [self.draw_fault(node, TRANSIENT_FAULTS, 1) for _ in range(3)]
                    if index == 0:
                        schedules[node][self.random.randrange(3)] = self.draw_fault(node, DISK_FAULTS, 1)
            self.run_schedules(schedules)
