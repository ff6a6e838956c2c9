"""What a stock client does by itself, and no server can prevent. tests/clients shows the reordering of ioredis."""

# mypy: allow-untyped-calls

import contextlib
import unittest
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from typing import Any

from dev_cluster import DevCluster, wait_until
from known_issue import known_issue
from redis.backoff import ConstantBackoff
from redis.cluster import ClusterNode, RedisCluster
from redis.exceptions import RedisClusterException, RedisError
from redis.retry import Retry

CLIENT_ERRORS = (RedisError, RedisClusterException)


def retry_request(send_request: Callable[[], Any]) -> Any:
    """Repeats an idempotent request until it succeeds, and returns its reply."""
    replies: list[Any] = []

    def attempt_request() -> bool:
        with contextlib.suppress(*CLIENT_ERRORS):
            replies.append(send_request())
        return bool(replies)

    wait_until(attempt_request, "a successful request")
    return replies[0]


def connect_client(cluster: DevCluster) -> RedisCluster:
    """Returns a client with the settings of docs/guide/clients.md."""
    seeds = [server.address.split(":") for server in cluster.servers]
    return RedisCluster(
        startup_nodes=[ClusterNode(host, int(port)) for host, port in seeds],
        socket_timeout=1,
        socket_connect_timeout=1,
        retry=Retry(ConstantBackoff(0.1), 10),
    )


class StockClientTest(unittest.TestCase):
    def test_outage_beyond_the_default_timeout_of_the_library_applies_a_write_once(self) -> None:
        cluster = self.enterContext(DevCluster(partition_count=1))
        primary = cluster.fetch_primary("counter")
        host, port = primary.address.split(":")
        client = self.enterContext(RedisCluster(host, int(port)))
        retry_request(lambda: client.set("counter", 0))
        with ThreadPoolExecutor() as executor, contextlib.ExitStack() as stack:
            for server in cluster.servers:
                if server is not primary:
                    stack.enter_context(server.keep_frozen())
            increment = executor.submit(client.incr, "counter")
            # The library would send the write again after 5 s.
            wait([increment], timeout=7)
        with contextlib.suppress(*CLIENT_ERRORS):
            increment.result()
        counter = int(retry_request(lambda: client.get("counter")))
        self.assertLessEqual(counter, 1, "the increment was applied repeatedly")

    @known_issue("from the other cluster")
    def test_client_does_not_read_from_another_cluster_at_the_same_address(self) -> None:
        with DevCluster(partition_count=1) as cluster:
            client = self.enterContext(connect_client(cluster))
            retry_request(lambda: client.set("owner", "first"))
        with DevCluster(partition_count=1, base_port=cluster.base_port) as other_cluster:
            other_client = self.enterContext(connect_client(other_cluster))
            retry_request(lambda: other_client.set("owner", "second"))
            self.assertNotEqual(
                retry_request(lambda: client.get("owner")), b"second", "the value is from the other cluster"
            )
