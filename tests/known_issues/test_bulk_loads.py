"""Bulk loads that outlast the timeout of their library."""

import contextlib
import unittest

from connection import Connection, ErrorReply
from dev_cluster import DevCluster
from known_issue import known_issue


class BulkLoadTest(unittest.TestCase):
    @known_issue("the pipeline has continued after its timeout", depends_on_race=True)
    def test_pipeline_of_go_redis_with_large_values_ends_at_its_timeout(self) -> None:
        cluster = self.enterContext(DevCluster(3, 1, ["--faults"]))
        cluster.wait_until_healthy()
        connection = self.enterContext(contextlib.closing(Connection(cluster.fetch_primary("key").address)))
        connection.execute_command("CLIENT", "SETINFO", "LIB-NAME", "go-redis")
        for server in cluster.servers:
            self.enterContext(server.keep_fault("delay-disk 100"))
        value = b"x" * 100_000
        replies = connection.execute_pipeline([("SET", index % 100, value) for index in range(3_000)])
        error_flags = [isinstance(reply, ErrorReply) for reply in replies]
        self.assertTrue(error_flags == sorted(error_flags), "the pipeline has continued after its timeout")
