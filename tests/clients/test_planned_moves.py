"""Runs stock Redis Cluster clients with many writes in flight while their primary changes as planned.

Each program appends ascending numbers to a list until its input ends, and then prints the list and its errors.
"""

# mypy: allow-untyped-calls

import contextlib
import itertools
import json
import signal
import subprocess
import threading
import unittest
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from dev_cluster import DevCluster, fetch_metrics, wait_until
from known_issue import known_issue
from redis import RedisError
from redis.cluster import RedisCluster

PROGRAMS = {
    "glide": ["node", "node/glide-order.mjs"],
    "ioredis": ["node", "node/ioredis-order.mjs"],
    "node-redis": ["node", "node/node-redis-order.mjs"],
    "redis-rs": ["../../.tools/redis-rs/debug/redis-rs-test"],
}
PIPELINE_LENGTH = 50


@dataclass
class Result:
    numbers: list[int]
    errors: list[str]

    def count_faults(self) -> dict[str, int]:
        counts = {
            "duplicates": len(self.numbers) - len(set(self.numbers)),
            "inversions": sum(first > second for first, second in itertools.pairwise(self.numbers)),
            "gaps": max(self.numbers) + 1 - len(set(self.numbers)),
            "errors": len(self.errors),
        }
        return {name: count for name, count in counts.items() if count}


class PlannedMoveTest(unittest.TestCase):
    def setUp(self) -> None:
        # With the default timeouts, a loaded machine causes failovers, which are not planned.
        options = [f"--server-option={bound}-eviction-timeout=60000" for bound in ("min", "max")]
        self.cluster = self.enterContext(DevCluster(server_count=4, is_secure=True, options=options))
        self.credentials = self.cluster.secrets / "clients/default"
        self.results: dict[str, Result] = {}

    def connect_redis_py(self) -> RedisCluster:
        host, port = self.cluster.servers[0].address.split(":")
        password = (self.credentials / "password").read_text().strip()
        authority = str(self.credentials / "ca.pem")
        client = RedisCluster(host, int(port), password=password, ssl=True, ssl_ca_certs=authority)
        self.enterContext(client)
        return client

    def run_redis_py(self, reads_other_keys: bool, is_stopped: threading.Event) -> Result:
        client, key, errors = self.connect_redis_py(), "{numbers}:redis-py", []
        for first_number in itertools.count(step=PIPELINE_LENGTH):
            pipeline = client.pipeline()
            for number in range(first_number, first_number + PIPELINE_LENGTH):
                pipeline.rpush(key, number)
            try:
                pipeline.execute()
                if reads_other_keys:
                    client.get(f"absent:{first_number}")
            except RedisError as error:
                errors.append(str(error))
            if is_stopped.wait(0.002):
                break
        return Result(list(map(int, client.execute_command("LRANGE", key, 0, -1))), errors)

    @contextlib.contextmanager
    def run_writers(self, reads_other_keys: bool) -> Iterator[Callable[[], None]]:
        """Runs every library, and sets `results`. Yields a function that waits for further writes of each."""
        arguments = [self.cluster.address, str(self.credentials), "reads" if reads_other_keys else "writes"]
        processes = {}
        for name, program in PROGRAMS.items():
            command = [*program, *arguments]
            processes[name] = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            self.enterContext(processes[name])
            self.addCleanup(processes[name].kill)

        def wait_for_writes() -> None:
            client = self.connect_redis_py()
            keys = [f"{{numbers}}:{name}" for name in [*PROGRAMS, "redis-py"]]
            targets = {key: client.execute_command("LLEN", key) + 300 for key in keys}
            wait_until(
                lambda: all(client.execute_command("LLEN", key) >= targets[key] for key in keys),
                "writes of every library",
            )

        is_stopped = threading.Event()
        with ThreadPoolExecutor() as executor:
            future = executor.submit(self.run_redis_py, reads_other_keys, is_stopped)
            try:
                wait_for_writes()
                yield wait_for_writes
            finally:
                is_stopped.set()
        self.results["redis-py"] = future.result()
        for name, process in processes.items():
            self.results[name] = Result(**json.loads(process.communicate()[0].splitlines()[-1]))
        for name, result in self.results.items():
            summary = (
                f"{len(result.numbers)} writes, {result.count_faults()} {sorted(set(result.errors))[:2]}"
            )
            print(f"{self._testMethodName}: {name}: {summary}")

    def collect_faults(self, *kinds: str) -> dict[str, int]:
        return {
            f"{kind} of {name}": count
            for name, result in self.results.items()
            for kind, count in result.count_faults().items()
            if kind in kinds
        }

    def drain_primary(self) -> None:
        address = self.cluster.fetch_primary("numbers").address
        self.cluster.run_admin("drain", address)
        self.cluster.run_admin("drain", "--cancel", address)

    def restart_primary(self) -> None:
        primary = self.cluster.fetch_primary("numbers")
        primary.stop_process(signal.SIGTERM)
        primary.start_process()
        self.cluster.wait_until_healthy()

    def test_drains_duplicate_and_reorder_no_write(self) -> None:
        with self.run_writers(reads_other_keys=True) as wait_for_writes:
            for _ in range(2):
                self.drain_primary()
                wait_for_writes()
            self.cluster.run_admin("balance", "pause")

            def are_writes_direct() -> bool:
                initial_count = self.count_forwarded_requests()
                wait_for_writes()
                return self.count_forwarded_requests() == initial_count

            self.assertGreater(self.count_forwarded_requests(), 0)
            wait_until(are_writes_direct, "a slot map with the new primary in every library")
        self.assertEqual(self.collect_faults("duplicates", "inversions", "gaps", "errors"), {})

    def count_forwarded_requests(self) -> float:
        return fetch_metrics(self.cluster.servers)['events_total{event="server_request_forwarded"}']

    def test_graceful_stop_duplicates_no_write(self) -> None:
        with self.run_writers(reads_other_keys=True) as wait_for_writes:
            self.restart_primary()
            wait_for_writes()
        self.assertEqual(self.collect_faults("duplicates"), {})

    @known_issue("inversions", depends_on_race=True)
    def test_graceful_stop_reorders_no_write_of_a_client_with_one_slot(self) -> None:
        with self.run_writers(reads_other_keys=False) as wait_for_writes:
            self.restart_primary()
            wait_for_writes()
        self.assertEqual(self.collect_faults("inversions"), {})


if __name__ == "__main__":
    unittest.main()
