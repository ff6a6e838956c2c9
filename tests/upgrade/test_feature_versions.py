"""Clients and popped items across a change of the feature version."""

import contextlib
import subprocess
import time
import unittest

from connection import Connection
from dev_cluster import TIMEOUT_SECONDS, DevCluster, run_process, wait_until
from known_issue import known_issue
from test_standby import CURRENT, PREVIOUS, build_command, run_standby, upgrade_cluster
from undelivered_pops import LARGE_ITEM, QUEUE, abort_pop, count_copies, start_pop


class FeatureVersionTest(unittest.TestCase):
    def start_previous_cluster(self) -> DevCluster:
        return self.enterContext(DevCluster(3, 1, executable=PREVIOUS))

    def connect_proxy(self, cluster: DevCluster) -> Connection:
        address = self.enterContext(cluster.run_proxy("--reply-timeout=15000")).address
        return self.enterContext(contextlib.closing(Connection(address)))

    def start_pair(self) -> tuple[DevCluster, DevCluster]:
        """Returns a finalized active cluster, and its standby of the previous release. An agent runs."""
        active, standby = self.start_previous_cluster(), self.start_previous_cluster()
        for cluster in (active, standby):
            cluster.run_admin("changes", "enable")
        run_standby(PREVIOUS, active, standby, "attach")
        upgrade_cluster(active)
        active.finalize_upgrade()
        self.enterContext(run_process(build_command(CURRENT, active, standby, "replicate")))
        run_standby(CURRENT, active, standby, "status")
        return active, standby

    def test_older_standby_is_refused_and_serves_a_running_proxy_after_its_promotion(self) -> None:
        active, standby = self.start_pair()
        connection = self.connect_proxy(active)
        self.assertEqual(connection.execute_command("SET", "key", 1), b"OK")
        for name in ("attach", "switch"):
            command = build_command(CURRENT, active, standby, name)
            result = subprocess.run(
                command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS, check=False
            )
            self.assertIn("the cluster at --standby has feature version", result.stderr)
            self.assertNotEqual(result.returncode, 0)

        run_standby(CURRENT, active, standby, "promote --accept-data-loss")
        run_standby(CURRENT, active, standby, "lost")
        self.assertEqual(connection.execute_command("RPUSH", QUEUE, "item"), 1)
        self.assertEqual(self.connect_proxy(standby).execute_command("LLEN", QUEUE), 1)
        # The first pop can fail, which the next test shows.
        wait_until(
            lambda: connection.execute_command("BLPOP", QUEUE, 1) == [QUEUE.encode(), b"item"], "a pop"
        )

    @known_issue("the pop is refused")
    def test_first_pop_after_the_promotion_of_an_older_standby_succeeds(self) -> None:
        active, standby = self.start_pair()
        connection = self.connect_proxy(active)
        self.assertIsNone(connection.execute_command("BLPOP", QUEUE, "0.1"))
        run_standby(CURRENT, active, standby, "promote --accept-data-loss")
        run_standby(CURRENT, active, standby, "lost")
        reply = connection.execute_command("BLPOP", QUEUE, "0.1")
        self.assertNotIn("unknown command", str(reply), "the pop is refused")

    @known_issue("0 != 1 : the item is hidden")
    def test_promoted_older_standby_shows_the_item_of_an_undelivered_pop(self) -> None:
        active, standby = self.start_pair()
        self.assertEqual(self.connect_proxy(active).execute_command("RPUSH", QUEUE, LARGE_ITEM), 1)
        abort_pop(start_pop(active.fetch_primary("queue").address))
        time.sleep(2)
        run_standby(CURRENT, active, standby, "promote --accept-data-loss")
        self.assertEqual(count_copies(self.connect_proxy(standby)), 1, "the item is hidden")

    def test_pop_that_has_blocked_before_the_finalization_writes_a_receipt(self) -> None:
        cluster = self.start_previous_cluster()
        upgrade_cluster(cluster)
        connection = self.connect_proxy(cluster)
        consumer = self.enterContext(start_pop(cluster.fetch_primary("queue").address))
        cluster.finalize_upgrade()
        time.sleep(3)
        self.assertEqual(connection.execute_command("RPUSH", QUEUE, LARGE_ITEM), 1)
        abort_pop(consumer)
        self.assertEqual(count_copies(connection), 1, "the item is lost")
