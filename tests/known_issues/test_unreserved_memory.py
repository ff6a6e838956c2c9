"""Buffers that would exceed the `--memory` of a server or a proxy without a reservation."""

import contextlib
import json
import os
import subprocess
import tempfile
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from connection import Connection, ErrorReply
from dev_cluster import DevCluster, Node, compute_partition, run_process, wait_until
from known_issue import known_issue
from standby_pair import attach_standby, build_standby_command
from test_memory import read_peak_mib
from test_requests import SERVER_OPTIONS

MEMORY_MIB = 256


def list_partition_keys(partition_count: int) -> list[str]:
    """Returns one key of each partition."""
    keys = map(str, range(100 * partition_count))
    return list({compute_partition(key.encode(), partition_count): key for key in keys}.values())


def execute_until_success(connection: Connection, *arguments: Any) -> None:
    """Repeats an idempotent command while a busy machine fails it."""
    wait_until(
        lambda: not isinstance(connection.execute_command(*arguments), ErrorReply),
        f"the success of {arguments[0]}",
    )


def read_file_size(path: Path) -> int:
    """Returns 0 for a temporary file that has been renamed."""
    with contextlib.suppress(FileNotFoundError):
        return path.stat().st_size
    return 0


class UnreservedMemoryTest(unittest.TestCase):
    def start_cluster(self, partition_count: int, *options: str, memory_mib: int = MEMORY_MIB) -> DevCluster:
        all_options = [*SERVER_OPTIONS, f"--server-option=memory={memory_mib}MiB", *options]
        cluster = self.enterContext(DevCluster(3, partition_count, all_options))
        cluster.wait_until_healthy()
        return cluster

    def connect_proxy(self, cluster: DevCluster) -> Connection:
        proxy = self.enterContext(cluster.run_proxy("--reply-timeout=15000"))
        return self.enterContext(contextlib.closing(Connection(proxy.address)))

    def assert_peak_within(self, nodes: list[Node], limit_mib: int, duration_seconds: float) -> None:
        """Requires the peak resident size of each node to be within the limit for `duration_seconds`."""
        end_time = time.monotonic() + duration_seconds
        while (peak_mib := max(map(read_peak_mib, nodes))) <= limit_mib and time.monotonic() < end_time:
            time.sleep(0.2)
        print(f"the peak resident size is {peak_mib} MiB")
        self.assertLessEqual(peak_mib, limit_mib, "the peak resident size exceeds the limit")

    def test_concurrent_listings_stay_within_the_limit_of_the_proxy(self) -> None:
        cluster = self.start_cluster(16)
        writer = self.connect_proxy(cluster)
        source = "for index = 1, 100 do redis.call('SET', KEYS[1] .. index .. string.rep('k', 1000), 1) end"
        for tag in range(200):
            execute_until_success(writer, "EVAL", source, 1, f"{{{tag}}}")
        proxy = self.enterContext(cluster.run_proxy("--threads=1"))

        def list_keys(_: int) -> None:
            # The proxy may close a connection whose reply exceeds the remaining memory.
            with contextlib.closing(Connection(proxy.address)) as connection, contextlib.suppress(OSError):
                connection.execute_command("KEYS", "*")

        with ThreadPoolExecutor(32) as executor:
            list(executor.map(list_keys, range(32)))
        # The allocator and the rest of the process get as much as the buffers.
        self.assert_peak_within([proxy], 2 * 256, 0)

    def test_concurrent_writes_of_many_partitions_stay_within_the_limit(self) -> None:
        cluster = self.start_cluster(48)
        proxy = self.enterContext(cluster.run_proxy("--reply-timeout=15000"))

        def write_value(key: str) -> None:
            with contextlib.closing(Connection(proxy.address)) as connection:
                execute_until_success(connection, "SETRANGE", key, 6_999_999, "x")

        with ThreadPoolExecutor(48) as executor:
            list(executor.map(write_value, list_partition_keys(48)))
        self.assert_peak_within(cluster.servers, MEMORY_MIB, 2)

    @known_issue("exceeds the limit", depends_on_race=True)
    def test_concurrent_writes_of_14_mb_stay_within_the_smallest_limit(self) -> None:
        cluster = self.start_cluster(16, memory_mib=128)
        proxy, value = self.enterContext(cluster.run_proxy()), os.urandom(7_000_000)

        def write_values(key: str) -> None:
            with contextlib.closing(Connection(proxy.address)) as connection, contextlib.suppress(OSError):
                connection.execute_command("MSET", f"{{{key}}}a", value, f"{{{key}}}b", value)

        with ThreadPoolExecutor(16) as executor:
            list(executor.map(write_values, list_partition_keys(16)))
        self.assert_peak_within(cluster.servers, 128, 2)

    @known_issue("exceeds the limit", depends_on_race=True)
    def test_concurrent_reads_of_large_collections_stay_within_the_limit(self) -> None:
        cluster, keys = self.start_cluster(12), list_partition_keys(12)
        writer = self.connect_proxy(cluster)
        source = (
            "for index = 1, 200 do redis.call('HSET', KEYS[1], ARGV[1] + index, string.rep('x', 10000)) end"
        )
        for key in keys:
            for first_field in range(0, 2_000, 200):
                execute_until_success(writer, "EVAL", source, 1, key, first_field)
        addresses = {key: cluster.fetch_primary(key).address for key in keys}

        def read_hash(key: str) -> None:
            with contextlib.closing(Connection(addresses[key])) as connection, contextlib.suppress(OSError):
                connection.execute_command("HGETALL", key)

        with ThreadPoolExecutor(96) as executor:
            list(executor.map(read_hash, keys * 8))
        self.assert_peak_within(cluster.servers, MEMORY_MIB, 0)

    def test_group_reads_a_backlog_without_count_within_the_limit(self) -> None:
        cluster = self.start_cluster(1)
        connection = self.connect_proxy(cluster)
        source = "for index = 1, 20000 do redis.pcall('XADD', KEYS[1], ARGV[1] .. '-' .. index, 'a', '') end"
        for batch_number in range(1, 46):
            execute_until_success(connection, "EVAL", source, 1, "events", batch_number)
        connection.execute_command("XGROUP", "CREATE", "events", "workers", 0)
        connection.execute_command("XREADGROUP", "GROUP", "workers", "worker", "STREAMS", "events", ">")
        self.assert_peak_within(cluster.servers, MEMORY_MIB, 0)

    def test_mass_deletion_on_a_full_disk_stays_within_the_limit(self) -> None:
        cluster = self.start_cluster(4, "--faults", memory_mib=192)
        connection = self.connect_proxy(cluster)
        prefixes = [f"{{{tag}}}{'x' * 100}" for tag in range(300)]

        def execute_for_keys(call: str) -> None:
            for prefix in prefixes:
                source = f"for index = 1, 1000 do redis.call({call}) end"
                execute_until_success(connection, "EVAL", source, 1, prefix)

        execute_for_keys("'HSET', KEYS[1] .. index, 'a', 1, 'b', 2")
        wait_until(lambda: cluster.try_admin("verify").returncode == 0, "a checkpoint on each server")
        for server in cluster.servers:
            server.set_fault("full-disk")
        time.sleep(1)
        for prefix in prefixes:
            execute_until_success(connection, "DEL", *(f"{prefix}{index}" for index in range(1, 1001)))
        cluster.try_admin("verify")
        self.assert_peak_within(cluster.servers, 192, 10)

    @known_issue("exceeds the limit", depends_on_race=True)
    def test_uploads_of_large_writes_to_a_failing_archive_stay_within_the_limit(self) -> None:
        parent = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="rushkv-")))
        (link := parent / "archive").symlink_to(directory := tempfile.mkdtemp(dir=parent))
        cluster = self.start_cluster(24, f"--server-option=archive={link}")
        connection = self.connect_proxy(cluster)
        wait_until(lambda: cluster.try_admin("archive", "enable").returncode == 0, "an enabled archive")
        wait_until(lambda: len(list(link.rglob("snapshots/*"))) >= 24, "the first snapshots")
        (parent / "broken").symlink_to(os.devnull)
        (parent / "broken").replace(link)
        for key in list_partition_keys(24):
            pairs = [part for index in range(3) for part in (f"{{{key}}}{index}", bytes(7 << 20))]
            execute_until_success(connection, "MSET", *pairs)
        self.assert_peak_within(cluster.servers, MEMORY_MIB, 15)
        (parent / "repaired").symlink_to(directory)
        (parent / "repaired").replace(link)

        def count_uploaded_partitions() -> int:
            # An object with 21 MiB of zeros has about 800 bytes, and one without a write under 100.
            return len({path.parent for path in link.rglob("log/*") if read_file_size(path) > 500})

        wait_until(lambda: count_uploaded_partitions() == 24, "the upload of each write")

    def test_backlog_of_a_standby_stays_within_the_limit(self) -> None:
        active, standby = (self.start_cluster(64) for _ in range(2))
        attach_standby(active, standby)
        connection = self.connect_proxy(active)
        for key in list_partition_keys(64):
            execute_until_success(connection, "SETRANGE", key, 7_999_999, "x")
        with run_process(build_standby_command("replicate", active, standby)):
            self.assert_peak_within(active.servers + standby.servers, MEMORY_MIB, 15)

            def has_copied_backlog() -> bool:
                command = [*build_standby_command("status", active, standby), "--json"]
                output = subprocess.run(command, capture_output=True, check=False).stdout
                return bool(output) and all(
                    each["missing_entries"] == 0 for each in json.loads(output)["partitions"]
                )

            wait_until(has_copied_backlog, "a standby without a backlog", 300)
