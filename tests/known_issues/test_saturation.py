"""Large or saturated clusters, in which servers lose their roles or requests miss the 10 s."""

import os
import signal
import subprocess
import time
import unittest
from pathlib import Path

from connection import Connection
from dev_cluster import DevCluster, fetch_metrics, run_process
from known_issue import known_issue

WORKLOAD_PATH = Path(__file__).resolve().parents[2] / "workloads/flat.json"


def count_changes(cluster: DevCluster) -> int:
    counters = cluster.fetch_status()["counters"]
    return int(counters["failovers"] + counters["evictions"])


def build_load_command(cluster: DevCluster, rate: int) -> list[object]:
    options = [f"--address={cluster.address}", f"--workload={WORKLOAD_PATH}", f"--rate={rate}"]
    return [cluster.executable, "bench", *options, "--duration=60", "--threads=1"]


class SaturationTest(unittest.TestCase):
    @known_issue("keeps its primaries", depends_on_race=True)
    def test_balancer_moves_primaries_off_a_saturated_server(self) -> None:
        options = [f"--server-option={bound}-eviction-timeout=1000" for bound in ("min", "max")]
        cluster = self.enterContext(DevCluster(server_count=4, options=options))
        cluster.wait_until_healthy()
        slow_server, end_time = cluster.servers[0], time.monotonic() + 15
        with run_process(build_load_command(cluster, 20_000)):
            while time.monotonic() < end_time:
                with slow_server.keep_frozen():
                    time.sleep(0.05)
                time.sleep(0.001)
            primaries = [partition["primary"] for partition in cluster.fetch_status()["partitions"]]
        self.assertLess(
            primaries.count(slow_server.address), len(primaries) // 8, "the slow server keeps its primaries"
        )

    @known_issue("sent whole maps", depends_on_race=True)
    def test_restarted_servers_do_not_each_get_the_whole_map_from_the_leader(self) -> None:
        cluster = self.enterContext(DevCluster(server_count=6, partition_count=4096))
        for node in cluster.nodes:
            node.stop_process()
        for node in cluster.nodes:
            node.start_process()
        time.sleep(1)
        cluster.wait_until_healthy()
        metrics = fetch_metrics(cluster.managers)
        sent_bytes = sum(value for name, value in metrics.items() if name.startswith("peer_sent_bytes"))
        # A configuration names three members and three targets by ids of 8 bytes.
        self.assertLess(
            sent_bytes, cluster.server_count * cluster.partition_count * 48, "the managers sent whole maps"
        )

    @known_issue("lost a role", depends_on_race=True)
    def test_server_that_waits_for_a_core_keeps_its_roles(self) -> None:
        cluster = self.enterContext(DevCluster(server_count=4))
        cluster.wait_until_healthy()
        server, cpu = cluster.servers[0], str(max(os.sched_getaffinity(0)))
        with server.keep_stopped(signal.SIGTERM):
            server.cpus = cpu
        time.sleep(1)
        cluster.wait_until_healthy()
        change_count = count_changes(cluster)
        with run_process(build_load_command(cluster, 5_000)):
            command = ["taskset", "-c", cpu, "timeout", "3", "sh", "-c", "while :; do :; done"]
            for process in [subprocess.Popen(command) for _ in range(48)]:
                process.wait()
        self.assertEqual(count_changes(cluster), change_count, "a server lost a role")

    @known_issue("lost a role", depends_on_race=True)
    def test_large_requests_and_replies_change_no_member(self) -> None:
        cluster = self.enterContext(DevCluster(partition_count=1))
        cluster.wait_until_healthy()
        connection = Connection(self.enterContext(cluster.run_proxy()).address)
        self.addCleanup(connection.close)
        change_count, value = count_changes(cluster), os.urandom(7_000_000)
        keys = [f"{{tag}}{index}" for index in range(8)]
        with run_process(build_load_command(cluster, 1_000)):
            for index in range(12):
                connection.execute_command(
                    "MSET", *[part for key in keys[index % 2 :: 2] for part in (key, value)]
                )
                connection.execute_command("MGET", *keys)
        self.assertEqual(count_changes(cluster), change_count, "a server lost a role")

    @known_issue("lost a role", depends_on_race=True)
    def test_transaction_with_a_large_reply_and_large_writes_changes_no_member(self) -> None:
        cluster = self.enterContext(DevCluster(partition_count=1, options=["--server-option=memory=1GiB"]))
        cluster.wait_until_healthy()
        connection = Connection(self.enterContext(cluster.run_proxy()).address)
        self.addCleanup(connection.close)
        connection.execute_command("SETRANGE", "{a}", 8_000_000, "x")
        writes = [("SETRANGE", f"{{a}}{index}", 8_000_000, "x") for index in range(6)]
        change_count = count_changes(cluster)
        with run_process(build_load_command(cluster, 1_000)):
            for _ in range(3):
                connection.execute_pipeline([("MULTI",), *[("GET", "{a}")] * 8, *writes, ("EXEC",)])
                self.assertEqual(count_changes(cluster), change_count, "a server lost a role")

    @known_issue("lost a role", depends_on_race=True)
    def test_transaction_of_the_most_commands_changes_no_member(self) -> None:
        cluster = self.enterContext(DevCluster(partition_count=1))
        cluster.wait_until_healthy()
        connection = Connection(cluster.fetch_primary("a").address)
        self.addCleanup(connection.close)
        change_count = count_changes(cluster)
        with run_process(build_load_command(cluster, 1_000)):
            connection.execute_command("MULTI")
            for start in range(0, 100_000, 10_000):
                connection.execute_pipeline([("GET", f"{{a}}{start + index}") for index in range(10_000)])
            connection.execute_command("EXEC")
        self.assertEqual(count_changes(cluster), change_count, "a server lost a role")
