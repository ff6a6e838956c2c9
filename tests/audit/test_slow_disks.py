"""Checks promises whose races need slow or stalled syncs."""

import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from cluster import Cluster
from connection import Connection
from dev_cluster import Node, wait_until
from recorder import LARGE_MEMBER_COUNT, load_large_collections

MIN_WORKING_SERVER_COUNT = 3


class SlowDiskTest(unittest.TestCase):
    def open_connection(self, address: str) -> Connection:
        return self.enterContext(closing(Connection(address)))

    def inject_fault(self, nodes: list[Node], fault: str) -> None:
        for node in nodes:
            node.set_fault(fault)
        time.sleep(0.3)  # Nodes poll the file.

    def test_concurrent_drains_leave_three_working_servers(self) -> None:
        cluster = self.enterContext(Cluster(5, 1))
        self.inject_fault(cluster.managers, "delay-disk 80")

        def try_drain(node: Node) -> bool:
            return cluster.try_admin("drain", node.address, "--no-wait").returncode == 0

        with ThreadPoolExecutor(len(cluster.servers)) as executor:
            accepted_count = sum(executor.map(try_drain, cluster.servers))
        self.assertEqual(accepted_count, len(cluster.servers) - MIN_WORKING_SERVER_COUNT)

    def test_long_reads_do_not_wait_for_write_capacity(self) -> None:
        # These clients follow no redirect, so a short pause must not change the primary.
        options = [f"--server-option={bound}-eviction-timeout=5000" for bound in ("min", "max")]
        cluster = self.enterContext(Cluster(3, 1, options))
        load_large_collections(self.open_connection(cluster.proxy))
        primary = cluster.fetch_primary("padding")
        self.inject_fault([each for each in cluster.servers if each is not primary], "stall-disk")

        def try_fill_write_window() -> bool:
            self.open_connection(primary.address).send_commands([("SET", "padding", bytes(100_000))] * 20)
            cluster.sample_events([primary])
            return cluster.count_events()["replication_write_backpressure"] > 0

        wait_until(try_fill_write_window, "write backpressure")
        readers, start = [self.open_connection(primary.address) for _ in range(4)], time.monotonic()
        for reader in readers:
            reader.send_commands([("ZINTERCARD", 1, "{collection-0}ones")])
        self.assertEqual([reader.read_reply() for reader in readers], [LARGE_MEMBER_COUNT] * len(readers))
        self.assertLess(time.monotonic() - start, 2, "the reads waited for the writes' hold timeout of 4 s")
