"""Workloads that strain a small `--memory`."""

import contextlib
import os
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from connection import Connection, ErrorReply
from dev_cluster import DevCluster, Node, wait_until
from known_issue import known_issue

MEMORY_MIB = 256


def read_peak_mib(server: Node) -> int:
    lines = Path(f"/proc/{server.pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) >> 10 for line in lines if line.startswith("VmHWM"))


class MemoryTest(unittest.TestCase):
    def start_cluster(self, server_count: int, partition_count: int) -> DevCluster:
        options = [f"--server-option={bound}-eviction-timeout=1000" for bound in ("min", "max")]
        options.append(f"--server-option=memory={MEMORY_MIB}MiB")
        cluster = self.enterContext(DevCluster(server_count, partition_count, options))
        cluster.wait_until_healthy()
        self.proxy_address = self.enterContext(cluster.run_proxy()).address
        return cluster

    def execute_command(self, *arguments: Any) -> Any:
        """Repeats the command until its reply is no error."""
        connection, replies = Connection(self.proxy_address), []

        def attempt_command() -> bool:
            replies.append(connection.execute_command(*arguments))
            return not isinstance(replies[-1], ErrorReply)

        try:
            wait_until(attempt_command, f"the success of {arguments[0]}")
        finally:
            connection.close()
        return replies[-1]

    def assert_memory_limit(self, servers: list[Node]) -> None:
        peak_mib = max(map(read_peak_mib, servers))
        print(f"the peak resident size is {peak_mib} MiB")
        self.assertLessEqual(peak_mib, MEMORY_MIB, "the peak resident size exceeds --memory")

    def test_deletion_of_many_small_hashes_adds_little_memory(self) -> None:
        cluster, keys = self.start_cluster(3, 16), [f"profile:{index:0100}" for index in range(500_000)]
        fields = [part for index in range(8) for part in (f"field{index}", "v")]

        def execute_for_keys(name: str, *arguments: str) -> set[Any]:
            with contextlib.closing(Connection(self.proxy_address)) as connection:
                batches = (keys[start : start + 1000] for start in range(0, len(keys), 1000))
                pipelines = ([(name, key, *arguments) for key in batch] for batch in batches)
                replies = {reply for commands in pipelines for reply in connection.execute_pipeline(commands)}
            wait_until(lambda: cluster.try_admin("verify").returncode == 0, "a checkpoint on each server")
            return replies

        self.assertEqual(execute_for_keys("HSET", *fields), {8})
        self.assertEqual(execute_for_keys("DEL"), {1})
        peak_mib = max(map(read_peak_mib, cluster.servers))
        print(f"the peak resident size is {peak_mib} MiB")
        self.assertLessEqual(peak_mib, MEMORY_MIB * 1.15)

    def test_writes_of_30_mb_stay_within_the_limit(self) -> None:
        cluster, value = self.start_cluster(3, 1), os.urandom(7_500_000)
        for _ in range(8):
            self.execute_command("MSET", *[part for index in range(4) for part in (f"{{t}}{index}", value)])
        self.assert_memory_limit(cluster.servers)

    def test_transaction_with_a_large_reply_and_large_writes_stays_within_the_limit(self) -> None:
        cluster = self.start_cluster(3, 1)
        self.execute_command("SETRANGE", "{a}", 8_000_000, "x")
        writes = [("SETRANGE", f"{{a}}{index}", 8_000_000, "x") for index in range(6)]
        with contextlib.closing(Connection(self.proxy_address)) as connection:
            replies = connection.execute_pipeline([("MULTI",), *[("GET", "{a}")] * 8, *writes, ("EXEC",)])
        self.assertIsInstance(replies[-1], ErrorReply)
        self.assertEqual(self.execute_command("EXISTS", "{a}0"), 0)
        wait_until(lambda: cluster.try_admin("verify").returncode == 0, "a checkpoint on each server")
        self.assert_memory_limit(cluster.servers)

    @known_issue("exceeds --memory|UNCERTAIN|TIMEDOUT|TRYAGAIN", depends_on_race=True)
    def test_concurrent_restores_stay_within_the_limit(self) -> None:
        cluster = self.start_cluster(3, 32)
        for start in range(0, 600_000, 50_000):
            self.execute_command("SADD", "source", *range(start, start + 50_000))
        payload = self.execute_command("DUMP", "source")

        def restore_key(key: int) -> Any:
            # Retries would sustain the overload on a slow machine, so that no attempt succeeds.
            with contextlib.closing(Connection(self.proxy_address)) as connection:
                return connection.execute_command("RESTORE", key, 0, payload, "REPLACE")

        with ThreadPoolExecutor(24) as executor:
            errors = set(executor.map(restore_key, range(24))) - {b"OK"}
        print(f"the errors of RESTORE are {errors}")
        self.assert_memory_limit(cluster.servers)
        self.assertFalse(errors, f"RESTORE failed with {errors}")

    def test_repairs_after_the_loss_of_two_servers_stay_within_the_limit(self) -> None:
        cluster, value = self.start_cluster(4, 32), os.urandom(1_000_000)
        with ThreadPoolExecutor(4) as executor:
            list(executor.map(lambda key: self.execute_command("SET", key, value), range(900)))
        # After an eviction during the writes, the two servers could be the only members of a partition.
        cluster.wait_until_healthy()
        for server in cluster.servers[2:]:
            server.stop_process()

        def has_two_copies() -> bool:
            return all(
                partition["full_copy_count"] == 2 for partition in cluster.fetch_status()["partitions"]
            )

        wait_until(has_two_copies, "two full copies of each partition")
        self.assert_memory_limit(cluster.servers[:2])

    def test_collection_with_a_long_name_stays_within_the_limit(self) -> None:
        cluster, name = self.start_cluster(3, 1), os.urandom(17_000)
        for start in range(0, 8_000, 1_000):
            self.execute_command("SADD", name, *range(start, start + 1_000))
        wait_until(lambda: cluster.try_admin("verify").returncode == 0, "a checkpoint on each server")
        for server in cluster.servers:
            server.stop_process()
        for server in cluster.servers:
            server.start_process()
        with ThreadPoolExecutor(32) as executor:
            list(
                executor.map(
                    lambda member: self.execute_command("SISMEMBER", name, member), range(0, 8_000, 16)
                )
            )
        self.assert_memory_limit(cluster.servers)
