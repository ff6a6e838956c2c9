"""Overloads a partition through the proxy, and checks that no write that was shed is applied."""

import time
import unittest
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing

from checker import check_log
from cluster import Cluster
from connection import Connection
from recorder import Client, Recorder, fetch_log, load_large_collections

HASH_KEY = "collection-renamed"
REQUEST_INTERVAL_SECONDS = 0.03
MAX_REQUEST_COUNT = 800
MIN_SHED_COUNT = 10


class OverloadTest(unittest.TestCase):
    def test_shed_writes_are_not_applied(self) -> None:
        cluster = self.enterContext(Cluster(3, 1))
        proxy, recorder = self.enterContext(closing(Connection(cluster.proxy))), Recorder(1, 0)
        operations = recorder.history.operations
        load_large_collections(proxy)
        # Each large write needs several log syncs, so this limits their rate on any machine.
        for server in cluster.servers:
            server.set_fault("delay-disk 10")

        def send_request(token: str) -> None:
            with closing(Client("proxy", [cluster.proxy], 60, 0)) as client:
                recorder.record_operation(client, HASH_KEY, token)

        def count_shed_writes() -> int:
            return sum(each.outcome == "refused" and "overloaded" in each.error for each in operations)

        with ThreadPoolExecutor(MAX_REQUEST_COUNT) as executor:
            writes: list[Future[None]] = []
            while len(writes) < MAX_REQUEST_COUNT and count_shed_writes() < MIN_SHED_COUNT:
                writes.append(executor.submit(send_request, recorder.create_token()))
                time.sleep(REQUEST_INTERVAL_SECONDS)
            for write in writes:
                write.result()
        self.assertGreaterEqual(count_shed_writes(), MIN_SHED_COUNT)
        send_request("")  # Reads all keys.
        self.assertEqual(list(check_log(operations, fetch_log(proxy, HASH_KEY))), [])
