"""Runs the watched transactions of stock libraries, directly and through the proxy.

The programs accept `watch KEY`, which watches and prints the key, `get KEY`, and `exec KEY`, which overwrites
the key in a transaction and prints `committed`, `aborted` or an error.
"""

import contextlib
import subprocess
import unittest
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from dev_cluster import DevCluster, Node, run_service, wait_until
from redis import Redis, RedisError
from redis.client import Pipeline
from redis.cluster import RedisCluster
from test_clients import PROGRAMS, execute_request

IOREDIS_PROGRAM = ["node", "node/ioredis-watch.mjs"]


class LostWatchTest(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(DevCluster(is_secure=True))
        self.credentials = self.cluster.secrets / "clients/default"

    def set_key(self, key: str, value: int) -> None:
        def try_set_key() -> bool:
            host, port = self.cluster.fetch_primary(key).address.split(":")
            password = (self.credentials / "password").read_text().strip()
            authority = str(self.credentials / "ca.pem")
            with (
                Redis(host, int(port), password=password, ssl=True, ssl_ca_certs=authority) as client,
                contextlib.suppress(RedisError),
            ):
                return bool(client.set(key, value))
            return False

        wait_until(try_set_key, f"a successful SET of {key}")

    def start_watch(
        self, key: str, program: list[str], address: str, *options: str
    ) -> "subprocess.Popen[str]":
        command = [*program, address, str(self.credentials), *options]
        process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.enterContext(process)
        self.addCleanup(process.kill)
        assert process.stdout is not None
        self.assertEqual(process.stdout.readline(), "ready\n")
        self.set_key(key, 0)
        wait_until(lambda: execute_request(process, f"watch {key}") == "0", "a successful WATCH")
        self.set_key(key, 100)
        return process

    def assert_transaction_fails(self, process: "subprocess.Popen[str]", key: str) -> None:
        def read_key() -> str:
            reply = ""

            def try_read_key() -> bool:
                nonlocal reply
                reply = execute_request(process, f"get {key}")
                return reply.isdigit()

            wait_until(try_read_key, "a successful GET")
            return reply

        read_key()  # The library reconnects.
        self.assertNotEqual(execute_request(process, f"exec {key}"), "committed")
        self.assertEqual(read_key(), "100", "the update was lost")

    def test_libraries_lose_no_update_at_a_restart_of_all_servers(self) -> None:
        programs = {"ioredis": IOREDIS_PROGRAM, "redis-rs": PROGRAMS["redis-rs"]}
        processes = {key: self.start_watch(key, programs[key], self.cluster.address) for key in programs}
        with contextlib.ExitStack() as stack:
            for server in self.cluster.servers:
                stack.enter_context(server.keep_stopped())
        self.cluster.wait_until_healthy()
        for key, process in processes.items():
            with self.subTest(key):
                self.assert_transaction_fails(process, key)

    @contextlib.contextmanager
    def run_proxy_at(self, address: str) -> Iterator[None]:
        options = [f"--address={self.cluster.address}", f"--credentials={self.cluster.secrets}/node"]
        with run_service([self.cluster.executable, "proxy", f"--listen={address}", *options]) as (pid, _):
            yield
            Node({"address": address, "pid": pid}).stop_process()

    def test_ioredis_loses_no_update_at_a_restart_of_the_proxy(self) -> None:
        # The last port of the cluster's own range has no node, and no other process can take it in between.
        address = f"127.0.0.1:{(self.cluster.base_port or 0) + 9}"
        with self.run_proxy_at(address):
            process = self.start_watch("counter", IOREDIS_PROGRAM, address, "standalone")
        with self.run_proxy_at(address):
            self.assert_transaction_fails(process, "counter")


class ContentionTest(unittest.TestCase):
    THREAD_COUNT = 8
    INCREMENT_COUNT = 50

    def increment_counters(self, address: str, key: str) -> None:
        """Alternates a loop of `WATCH` and a plain transaction in the same slot, on connections of every age."""

        def increment_counter(pipeline: Pipeline) -> None:
            value = int(pipeline.get(key) or 0)
            pipeline.multi()
            pipeline.set(key, value + 1)

        with Redis.from_url(f"redis://{address}") as client:
            for index in range(self.INCREMENT_COUNT):
                client.transaction(increment_counter, key)
                client.pipeline().incr(f"{{{key}}}:plain").execute()
                if index % 10 == 0:
                    client.connection_pool.disconnect()

    def test_contended_transactions_of_redis_py_get_no_error(self) -> None:
        options = [f"--server-option={bound}-eviction-timeout=60000" for bound in ("min", "max")]
        cluster = self.enterContext(DevCluster(options=options))
        cluster.run_admin("balance", "pause")
        proxy = self.enterContext(cluster.run_proxy())
        addresses = [proxy.address, cluster.fetch_primary("counter").address] * (self.THREAD_COUNT // 2)
        with ThreadPoolExecutor(self.THREAD_COUNT) as executor:
            list(executor.map(lambda address: self.increment_counters(address, "counter"), addresses))
        with RedisCluster.from_url(f"redis://{cluster.servers[0].address}") as client:
            expected = b"%d" % (self.THREAD_COUNT * self.INCREMENT_COUNT)
            self.assertEqual(client.mget("counter", "{counter}:plain"), [expected, expected])


if __name__ == "__main__":
    unittest.main()
