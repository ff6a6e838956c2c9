"""Runs libraries that need scripts or lists: before a failover, after it, and after the loss of all scripts.

All keys have the hash key `app`, so one primary has them. Each round continues the state of the previous one.
"""

# mypy: allow-untyped-calls, allow-untyped-decorators, allow-subclassing-any

import functools
import subprocess
import threading
import unittest
from collections.abc import Callable
from typing import Any

import limits
from dev_cluster import DevCluster, Node, wait_until
from huey import Huey  # type: ignore[import-untyped]
from huey.storage import RedisStorage  # type: ignore[import-untyped]
from redis import Redis
from redis.backoff import ConstantBackoff
from redis.cluster import ClusterNode, RedisCluster
from redis.retry import Retry

TTL_SECONDS = 600
JOBS_PER_ROUND = 50
WORKER_COUNT = 3


def connect_server(address: str, **options: Any) -> Any:
    host, port = address.split(":")
    return Redis(host, int(port), **options)


class LibraryTest(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(DevCluster(server_count=4))

    def start_lock(self, client: Any) -> Callable[[int], None]:
        lock = client.lock("{app}:lock", timeout=TTL_SECONDS)
        self.assertTrue(lock.acquire(blocking=False))

        def run_round(_: int) -> None:
            self.assertFalse(client.lock("{app}:lock").acquire(blocking=False))
            self.assertTrue(lock.extend(TTL_SECONDS) and lock.reacquire())
            lock.release()
            self.assertTrue(lock.acquire(blocking=False))

        return run_round

    def start_limits(self, url: str, **options: Any) -> Callable[[int], None]:
        storage: Any = limits.storage.storage_from_string(url, key_prefix="{app}", **options)
        limiters = [strategy(storage) for strategy in limits.strategies.STRATEGIES.values()]
        limit = limits.RateLimitItemPerYear(2)

        def run_round(round_count: int) -> None:
            for limiter in limiters:
                name = type(limiter).__name__
                self.assertEqual(limiter.hit(limit, name), round_count <= 2, name)
                self.assertEqual(
                    limiter.get_window_stats(limit, name).remaining, max(2 - round_count, 0), name
                )

        return run_round

    def start_job_queue(self, connect_client: Callable[..., Any]) -> Callable[[int], None]:
        """Starts huey workers, which stay blocked in BRPOP between the rounds."""
        # With the default `socket_timeout`, redis-py disconnects a blocked worker every 5 s, which loses a pop in flight.
        client = connect_client(socket_timeout=None)

        class Storage(RedisStorage):
            redis_client = staticmethod(lambda connection_pool: client)

        queue = Huey("{app}", storage_class=Storage, clean_name=False, read_timeout=0)
        executed_jobs = []

        @queue.task()
        def square_number(number: int) -> int:
            executed_jobs.append(number)
            return number * number

        def run_worker() -> None:
            while task := queue.dequeue():
                queue.execute(task)
                if task.args == (-1,):
                    return

        workers = [threading.Thread(target=run_worker, daemon=True) for _ in range(WORKER_COUNT)]
        for worker in workers:
            worker.start()
            self.addCleanup(worker.join, 10)
        for _ in workers:
            self.addCleanup(square_number, -1)

        def run_round(round_count: int) -> None:
            numbers = range((round_count - 1) * JOBS_PER_ROUND, round_count * JOBS_PER_ROUND)
            results = [square_number(number) for number in numbers]
            self.assertEqual(
                [result.get(blocking=True, timeout=90) for result in results], [n * n for n in numbers]
            )
            self.assertEqual(sorted(executed_jobs), list(range(numbers.stop)))
            self.assertTrue(all(worker.is_alive() for worker in workers))

        return run_round

    def start_node_libraries(self, mode: str, addresses: str) -> Callable[[int], None]:
        command = ["node", "libraries.mjs", mode, addresses]
        process = self.enterContext(
            subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        )
        self.addCleanup(process.kill)

        def run_round(_: int) -> None:
            assert process.stdin is not None and process.stdout is not None
            print(file=process.stdin, flush=True)
            self.assertEqual(process.stdout.readline(), "done\n")

        return run_round

    def check_rounds(self, rounds: list[Callable[[int], None]], script_caches: list[Node]) -> None:
        def run_rounds(round_count: int) -> None:
            for run_round in rounds:
                run_round(round_count)

        run_rounds(1)
        primary = self.cluster.fetch_primary("app")
        with primary.keep_stopped():
            wait_until(lambda: self.cluster.fetch_primary("app") != primary, "a failover")
            run_rounds(2)
        self.cluster.wait_until_healthy()
        for node in script_caches:
            with connect_server(node.address) as connection:
                connection.script_flush()
        run_rounds(3)

    def check_kill_and_freeze(self, script_name: str, proxy_count: int) -> None:
        proxies = [
            self.enterContext(self.cluster.run_proxy("--reply-timeout=15000")) for _ in range(proxy_count)
        ]
        process = self.enterContext(
            subprocess.Popen(
                ["node", script_name, *(proxy.address for proxy in proxies)],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                text=True,
            )
        )
        self.addCleanup(process.kill)
        assert process.stdin is not None and process.stdout is not None
        for keep_fault in [Node.keep_stopped, Node.keep_frozen]:
            self.cluster.wait_until_healthy()
            primary = self.cluster.fetch_primary("app")
            print(file=process.stdin, flush=True)
            self.assertEqual(process.stdout.readline(), "running\n")
            with keep_fault(primary):
                print(file=process.stdin, flush=True)
                self.assertEqual(process.stdout.readline(), "done\n")

    def test_bullmq_loses_no_job_in_a_kill_and_a_freeze(self) -> None:
        self.check_kill_and_freeze("bullmq.mjs", proxy_count=1)

    def test_socket_io_broadcasts_resume_after_a_kill_and_a_freeze(self) -> None:
        self.check_kill_and_freeze("socket_io.mjs", proxy_count=2)

    def test_cluster_clients(self) -> None:
        seeds = [server.address.split(":") for server in self.cluster.servers]
        retry = Retry(ConstantBackoff(0.1), 100)

        def connect_client(**options: Any) -> RedisCluster:
            startup_nodes = [ClusterNode(host, int(port)) for host, port in seeds]
            return RedisCluster(startup_nodes=startup_nodes, retry=retry, **options)

        rounds = [
            self.start_lock(connect_client()),
            self.start_limits(f"redis+cluster://{self.cluster.address}", retry=retry),
            self.start_job_queue(connect_client),
            self.start_node_libraries("cluster", self.cluster.address),
        ]
        self.check_rounds(rounds, self.cluster.servers)

    def test_standalone_clients_through_the_proxy(self) -> None:
        proxy = self.enterContext(self.cluster.run_proxy("--reply-timeout=15000"))
        connect_client = functools.partial(connect_server, proxy.address)
        rounds = [
            self.start_lock(connect_client()),
            self.start_limits(f"redis://{proxy.address}"),
            self.start_job_queue(connect_client),
            self.start_node_libraries("standalone", proxy.address),
        ]
        self.check_rounds(rounds, [*self.cluster.servers, proxy])


if __name__ == "__main__":
    unittest.main()
