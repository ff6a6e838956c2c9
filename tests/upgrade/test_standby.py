"""Upgrades a pair of clusters that the previous release has attached, switched over and promoted."""

import json
import os
import signal
import subprocess
import unittest

from dev_cluster import TIMEOUT_SECONDS, DevCluster, wait_until
from load import connect_proxy

CURRENT, PREVIOUS = os.environ["RUSHKV"], os.environ["RUSHKV_PREVIOUS"]
KEYS = [f"counter:{index}" for index in range(32)]
# It is read and uploaded in parts.
LARGE_VALUE_BYTES = 5_000_000


def build_command(executable: str, active: DevCluster, standby: DevCluster, line: str) -> list[str]:
    first, second = (",".join(server.address for server in each.servers) for each in (active, standby))
    return [executable, "standby", f"--address={first}", f"--standby={second}", *line.split()]


def run_standby(executable: str, active: DevCluster, standby: DevCluster, line: str) -> str:
    """Repeats a command until it succeeds, and returns its output."""
    results: list[subprocess.CompletedProcess[str]] = []

    def try_command() -> bool:
        command = build_command(executable, active, standby, line)
        results.append(
            subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS, check=False)
        )
        return results[-1].returncode == 0

    wait_until(try_command, f"a successful `standby {line}`")
    return results[-1].stdout


def upgrade_cluster(cluster: DevCluster) -> None:
    cluster.executable = CURRENT
    for node in cluster.managers + cluster.servers:
        node.command[0] = CURRENT
        node.stop_process(signal.SIGTERM)
        node.start_process()
        wait_until(node.is_ready, f"a ready {node.name}")
        cluster.wait_until_healthy()


class StandbyUpgradeTest(unittest.TestCase):
    def setUp(self) -> None:
        self.east = self.enterContext(DevCluster(3, 4, executable=PREVIOUS))
        self.west = self.enterContext(DevCluster(3, 4, executable=PREVIOUS))
        for cluster in (self.east, self.west):
            cluster.run_admin("changes", "enable")
        run_standby(PREVIOUS, self.east, self.west, "attach")
        self.write_count = 0

    def start_agent(self, executable: str) -> subprocess.Popen[bytes]:
        command = build_command(executable, self.east, self.west, "replicate")
        agent = self.enterContext(subprocess.Popen(command, stderr=subprocess.DEVNULL))
        self.addCleanup(agent.kill)
        return agent

    def write_keys(self, cluster: DevCluster) -> None:
        """Requires all earlier writes on the active `cluster`, and adds one to each key."""
        self.write_count += 1
        with cluster.run_proxy("--reply-timeout=15000") as proxy, connect_proxy(proxy.address) as client:
            self.assertEqual([client.incr(key) for key in KEYS], [self.write_count] * len(KEYS))
            previous_length = client.strlen("large")
            self.assertEqual(
                previous_length, (self.write_count > 1) * (LARGE_VALUE_BYTES + self.write_count - 1)
            )
            client.set("large", os.urandom(LARGE_VALUE_BYTES + self.write_count))

    def switch_sides(self, executable: str, active: DevCluster, standby: DevCluster) -> None:
        agent = self.start_agent(executable)
        run_standby(executable, active, standby, "status")
        self.write_keys(active)
        run_standby(executable, active, standby, "switch")
        agent.kill()
        agent.wait()

    def test_pair_keeps_working_through_an_upgrade_of_each_side(self) -> None:
        east, west = self.east, self.west
        self.switch_sides(PREVIOUS, east, west)
        upgrade_cluster(east)
        for executable in (PREVIOUS, CURRENT):
            self.switch_sides(executable, west, east)
            self.switch_sides(executable, east, west)

        # The previous release has stored the activation after which these writes are lost.
        self.write_keys(west)
        upgrade_cluster(west)
        run_standby(CURRENT, west, east, "promote --accept-data-loss")
        self.write_count -= 1
        self.start_agent(CURRENT)
        events = map(json.loads, run_standby(CURRENT, west, east, "lost").splitlines())
        self.assertEqual({event["key"] for event in events}, {*KEYS, "large"})

        for cluster in (east, west):
            cluster.finalize_upgrade()
        run_standby(CURRENT, east, west, "attach --replace")
        self.switch_sides(CURRENT, east, west)
        self.write_keys(west)
