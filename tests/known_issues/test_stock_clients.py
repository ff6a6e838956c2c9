"""What a stock client does by itself, and no server can prevent. tests/clients shows the reordering of ioredis."""

# mypy: allow-untyped-calls

import contextlib
import time
import unittest
from concurrent.futures import ThreadPoolExecutor

from dev_cluster import DevCluster
from known_issue import known_issue
from redis.backoff import ConstantBackoff
from redis.cluster import ClusterNode, RedisCluster
from redis.retry import Retry


def connect_client(cluster: DevCluster) -> RedisCluster:
    """Returns a client with the settings of docs/clients.md."""
    seeds = [server.address.split(":") for server in cluster.servers]
    return RedisCluster(
        startup_nodes=[ClusterNode(host, int(port)) for host, port in seeds],
        socket_timeout=1,
        socket_connect_timeout=1,
        retry=Retry(ConstantBackoff(0.1), 10),
    )


class StockClientTest(unittest.TestCase):
    @known_issue
    def test_write_that_the_library_sends_again_is_applied_once(self) -> None:
        cluster = self.enterContext(DevCluster(partition_count=1))
        client, primary = self.enterContext(connect_client(cluster)), cluster.fetch_primary("counter")
        client.set("counter", 0)
        with ThreadPoolExecutor() as executor, contextlib.ExitStack() as stack:
            for server in cluster.servers:
                if server is not primary:
                    stack.enter_context(server.keep_frozen())
            increment = executor.submit(client.incr, "counter")
            time.sleep(1.5)  # The socket timeout expires while the write is in the primary's log.
        self.assertEqual(increment.result(), 1)

    @known_issue
    def test_client_does_not_read_from_another_cluster_at_the_same_address(self) -> None:
        with DevCluster(partition_count=1) as cluster:
            client = self.enterContext(connect_client(cluster))
            client.set("owner", "first")
        with DevCluster(partition_count=1, base_port=cluster.base_port) as other_cluster:
            self.enterContext(connect_client(other_cluster)).set("owner", "second")
            self.assertNotEqual(client.get("owner"), b"second")
