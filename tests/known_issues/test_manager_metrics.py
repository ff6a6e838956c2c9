"""What the metrics of the managers do not detect."""

import unittest

from dev_cluster import DevCluster, fetch_metrics, wait_until
from known_issue import known_issue


class ManagerMetricsTest(unittest.TestCase):
    @known_issue
    def test_stalled_disk_is_counted_without_a_status_request(self) -> None:
        cluster = self.enterContext(DevCluster(partition_count=1, options=["--faults", "--managers=3"]))
        cluster.wait_until_healthy()
        leader_address = cluster.fetch_status()["manager_leader"]
        follower = next(manager for manager in cluster.managers if manager.address != leader_address)
        with follower.keep_fault("stall-disk"):
            wait_until(
                lambda: fetch_metrics(cluster.managers)["cluster_down_managers"] == 1,
                "a stalled manager in cluster_down_managers",
                timeout_seconds=10,
            )
