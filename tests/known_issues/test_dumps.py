"""Values that `DUMP` refuses."""

import contextlib
import unittest

from connection import Connection
from dev_cluster import DevCluster
from known_issue import known_issue
from test_requests import SERVER_OPTIONS
from test_unreserved_memory import execute_until_success


class DumpTest(unittest.TestCase):
    @known_issue("the stream cannot be dumped: a field or value has exactly")
    def test_stream_with_a_value_of_16378_bytes_can_be_dumped(self) -> None:
        cluster = self.enterContext(DevCluster(3, 1, SERVER_OPTIONS))
        cluster.wait_until_healthy()
        proxy = self.enterContext(cluster.run_proxy())
        connection = self.enterContext(contextlib.closing(Connection(proxy.address)))
        execute_until_success(connection, "XADD", "events", "*", "field", "x" * 16_378)
        self.assertNotIn("cannot be dumped", str(connection.execute_command("DUMP", "events")))
