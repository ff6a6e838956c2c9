"""A `rushkv dev --faults` cluster with a proxy."""

import contextlib
import json
import os
import re
import tempfile
from collections import Counter
from pathlib import Path
from typing import Any
from unittest.mock import patch

from dev_cluster import DevCluster, Node, fetch_metrics
from machine import build_library
from recorder import get_time

EVENT_PATTERN = re.compile(
    r'events_total{event="(\w+)"}|(backup_reads|proxy_(?:hedges|backup_replies|declines|shared_reads))_total'
)


class Cluster(DevCluster):
    def start_nodes(self, stack: contextlib.ExitStack) -> None:
        library_path = build_library(Path(stack.enter_context(tempfile.TemporaryDirectory())))
        stack.enter_context(patch.dict(os.environ, LD_PRELOAD=str(library_path)))
        self.options = [*self.options, "--faults"]
        super().start_nodes(stack)
        self.nodes = self.servers + self.managers
        host, port = self.servers[-1].metrics_address.split(":")
        metrics_address = f"{host}:{int(port) + 1}"
        # The checker takes the duration of each request of the proxy for that of an outage.
        proxy_options = (f"--metrics-listen={metrics_address}", "--reply-timeout=15000")
        self.proxy_node = stack.enter_context(self.run_proxy(*proxy_options))
        self.proxy, self.proxy_node.metrics_address = self.proxy_node.address, metrics_address
        host, port = self.managers[0].address.split(":")
        self.spare_manager_address = f"{host}:{int(port) + 8}"
        # The latest sample of each event counter, by the pid of its process and its name.
        self.event_counts: dict[tuple[int, str], int] = {}

    def fetch_partitions(self) -> list[dict[str, Any]]:
        return list(self.fetch_status()["partitions"])

    def find_leader(self) -> Node:
        managers = self.fetch_status()["managers"]
        return self.find_node(next(each["address"] for each in managers if each["state"] == "leader"))

    def list_members(self, partition: dict[str, Any]) -> list[Node]:
        """Returns the primary, and then the backups."""
        return [self.find_node(address) for address in (partition["primary"], *partition["backups"])]

    def is_healthy(self) -> bool:
        for node in self.nodes:
            assert not node.has_exited(), f"{node.name} exited by itself"
        result = self.try_admin("status", "--json")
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
            arguments = ("recover", "--partitions", ",".join(ids))
            if match := re.search(r"--plan (\w+)", self.try_admin(*arguments).stdout):
                self.try_admin(*arguments, "--accept-data-loss", "--plan", match[1])

    def verify_members(self) -> None:
        """Waits for three members in every partition, and compares their digests."""
        self.wait_until_healthy()
        self.run_admin("verify")
        self.wait_until_healthy()
        self.sample_events([*self.servers, self.proxy_node])

    def sample_events(self, nodes: list[Node]) -> None:
        for node in nodes:
            for series, count in fetch_metrics([node]).items():
                if match := EVENT_PATTERN.fullmatch(series):
                    self.event_counts[node.pid, match[1] or match[2]] = int(count)

    def count_events(self) -> Counter[str]:
        """Returns lower bounds, because a killed server loses the events since its last sample."""
        counts = Counter[str]()
        for (_, name), count in self.event_counts.items():
            counts[name] += count
        return counts
