"""Checks promises whose races need slow or stalled syncs."""

import json
import tempfile
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

from cluster import Cluster, Node
from connection import Connection
from dev_cluster import find_base_port, wait_until
from recorder import LARGE_MEMBER_COUNT, load_large_collections

MIN_WORKING_SERVER_COUNT = 3


class SlowDiskTest(unittest.TestCase):
    def start_cluster(self, server_count: int) -> Cluster:
        directory = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="rushkv-audit-")))
        options = [f"--servers={server_count}", "--partitions=1"]
        return self.enterContext(Cluster(directory, find_base_port(server_count), options))

    def open_connection(self, address: str) -> Connection:
        return self.enterContext(closing(Connection(address)))

    def inject_fault(self, nodes: list[Node], fault: str) -> None:
        for node in nodes:
            node.directory.with_suffix(".faults").write_text(fault + "\n")
        time.sleep(0.3)  # Nodes poll the file.

    def test_concurrent_drains_leave_three_working_servers(self) -> None:
        cluster = self.start_cluster(5)
        self.inject_fault(cluster.managers, "delay-disk 80")

        def try_drain(node: Node) -> bool:
            return cluster.run_admin("drain", node.address, "--no-wait").returncode == 0

        with ThreadPoolExecutor(len(cluster.servers)) as executor:
            accepted_count = sum(executor.map(try_drain, cluster.servers))
        self.assertEqual(accepted_count, len(cluster.servers) - MIN_WORKING_SERVER_COUNT)

    def test_long_reads_do_not_wait_for_write_capacity(self) -> None:
        cluster = self.start_cluster(3)
        load_large_collections(self.open_connection(cluster.proxy))
        address = json.loads(cluster.run_admin("status", "--json").stdout)["partitions"][0]["primary"]
        primary = next(each for each in cluster.servers if each.address == address)
        self.inject_fault([each for each in cluster.servers if each is not primary], "stall-disk")

        def try_fill_write_window() -> bool:
            self.open_connection(address).send_commands([("SET", "padding", bytes(100_000))] * 20)
            primary.sample_events()
            return cluster.count_events()["replication_write_backpressure"] > 0

        wait_until(try_fill_write_window, "write backpressure")
        readers, start = [self.open_connection(address) for _ in range(4)], time.monotonic()
        for reader in readers:
            reader.send_commands([("ZCOUNT", "{collection-0}ones", 0, 2)])
        self.assertEqual([reader.read_reply() for reader in readers], [LARGE_MEMBER_COUNT] * len(readers))
        self.assertLess(time.monotonic() - start, 2, "the reads waited for the writes' hold timeout of 4 s")
