"""What the health loop of docs/operations.md does not detect."""

import time
import unittest

from dev_cluster import DevCluster
from known_issue import known_issue


class HealthLoopTest(unittest.TestCase):
    @known_issue
    def test_idle_cluster_is_not_healthy_while_a_server_reaches_no_other(self) -> None:
        cluster = self.enterContext(DevCluster(partition_count=1, options=["--faults"]))
        separated, *others = cluster.servers
        time.sleep(5)  # The servers stop probing each other.
        separated.set_fault("\n".join(f"block {server.peer_address}" for server in others))
        time.sleep(2)
        self.assertFalse(cluster.is_healthy())
