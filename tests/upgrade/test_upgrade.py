"""Upgrades, rolls back, upgrades and finalizes a cluster of the previous release under validated load."""

import contextlib
import os
import signal
import subprocess
import tempfile
import time
import unittest
from pathlib import Path

from commands import check_commands, write_fixed_keys
from dev_cluster import TIMEOUT_SECONDS, DevCluster, Node, wait_until
from load import BenchLoad, ProxyLoad, connect_proxy
from redis import RedisCluster

CURRENT, PREVIOUS = os.environ["RUSHKV"], os.environ["RUSHKV_PREVIOUS"]
# Enough steps for a write to every counter, and thus to most partitions.
STEPS_PER_RESTART = 64


class UpgradeTest(unittest.TestCase):
    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="rushkv-test-")))
        self.cluster = self.enterContext(DevCluster(4, 16, executable=PREVIOUS))
        self.proxy_loads = []
        self.proxy_clients = {}
        for name, executable in (("previous", PREVIOUS), ("current", CURRENT)):
            self.cluster.executable = executable
            # A stall of a busy machine must not fail a request.
            address = self.enterContext(self.cluster.run_proxy("--reply-timeout=15000")).address
            self.proxy_loads.append(ProxyLoad(name, address))
            self.addCleanup(self.proxy_loads[-1].client.close)
            self.proxy_clients[name] = self.enterContext(connect_proxy(address))
        write_fixed_keys(self.proxy_clients["previous"])

    def check_service(self) -> None:
        for name, client in self.proxy_clients.items():
            check_commands(client, name)
        host, port = self.cluster.servers[0].address.split(":")
        with RedisCluster(host, int(port), protocol=2) as client:
            check_commands(client, "direct")
        for load in self.proxy_loads:
            load.wait_for_steps(STEPS_PER_RESTART)

    def restart_nodes(
        self, nodes: list[Node], executable: str, number: signal.Signals = signal.SIGTERM
    ) -> None:
        """Follows the procedure in docs/operations/procedures.md."""
        for node in nodes:
            node.command[0] = executable
            node.stop_process(number)
            node.start_process()
            wait_until(node.is_ready, f"a ready {node.name}")
            self.cluster.wait_until_healthy()
            self.check_service()

    def assert_versions(self, active_version: int, max_version: int) -> None:
        def has_versions() -> bool:
            status = self.cluster.fetch_status()
            self.assertEqual(status["feature_version"], active_version)
            nodes = status["managers"] + status["servers"]
            return all(node.get("max_feature_version") == max_version for node in nodes)

        wait_until(has_versions, f"nodes that support feature version {max_version}")

    def assert_finalization_refused(self, expected_text: str) -> None:
        def is_refused() -> bool:
            result = self.cluster.try_admin("upgrade", "finalize")
            self.assertNotEqual(result.returncode, 0, result.stdout)
            return expected_text in result.stderr

        # A leader that has just been elected gives another reason.
        wait_until(is_refused, f"a refusal with {expected_text!r}")

    def assert_previous_release_exits(self, node: Node, data_directory: Path, expected_text: str) -> None:
        arguments = [
            argument.replace(str(node.directory), str(data_directory)) for argument in node.command[1:]
        ]
        result = subprocess.run(
            [PREVIOUS, *arguments], capture_output=True, text=True, timeout=TIMEOUT_SECONDS, check=False
        )
        self.assertNotEqual(result.returncode, 0)
        self.assertIn(expected_text, result.stderr)

    def assert_backup_restores_in_previous_release(self, step_counts: list[int]) -> None:
        with DevCluster(executable=PREVIOUS, partition_count=4) as cluster, cluster.run_proxy() as proxy:
            cluster.run_admin("restore", self.directory / "backup")
            with connect_proxy(proxy.address) as client:
                for load, step_count in zip(self.proxy_loads, step_counts, strict=True):
                    load.check_writes(client, step_count)

    def assert_previous_release_refused(self) -> None:
        manager, server = self.cluster.managers[0], self.cluster.servers[0]
        expected_text = "has feature version 2, but this release supports at most version 1"
        with manager.keep_stopped():
            self.assert_previous_release_exits(manager, manager.directory, expected_text)
        with server.keep_stopped():
            self.assert_previous_release_exits(server, server.directory, expected_text)
            self.assert_previous_release_exits(server, self.directory / "empty", expected_text)

    def test_upgrade_rollback_upgrade_and_finalization(self) -> None:
        cluster, (*servers, last_server) = self.cluster, self.cluster.servers
        bench_load = BenchLoad([PREVIOUS, CURRENT], cluster.address, self.directory)
        with contextlib.ExitStack() as stack:
            for load in (*self.proxy_loads, bench_load):
                stack.enter_context(load)
            self.assert_finalization_refused("upgrade all managers")
            self.restart_nodes(cluster.managers + servers, CURRENT)
            self.assert_finalization_refused(
                f"do not support feature version 2: server {last_server.address}"
            )
            self.restart_nodes([last_server], CURRENT)
            self.assert_versions(1, 2)
            backup_step_counts = [load.step_count for load in self.proxy_loads]
            cluster.run_admin("backup", self.directory / "backup")

            # After SIGKILL, the previous release replays the log that this one has written.
            self.restart_nodes([last_server], PREVIOUS, signal.SIGKILL)
            self.restart_nodes(servers + cluster.managers, PREVIOUS)
            cluster.run_admin("verify")

            self.restart_nodes(cluster.servers + cluster.managers, CURRENT)
            self.assert_versions(1, 2)
            start_time = time.monotonic()
            cluster.finalize_upgrade()
            print(f"The finalization took {time.monotonic() - start_time:.1f} s.")
            self.assert_versions(2, 2)
            self.check_service()
            bench_load.wait_for_steps(1)
        longest_request_ms = max(load.longest_request_ms for load in (*self.proxy_loads, bench_load))
        print(f"The longest request took {longest_request_ms:.0f} ms.")

        self.assert_previous_release_refused()
        cluster.wait_until_healthy()
        cluster.run_admin("verify")
        for load in self.proxy_loads:
            load.check_writes(load.client, load.step_count)
        self.assert_backup_restores_in_previous_release(backup_step_counts)
