"""Loses two members of a partition whose copy cannot complete, and then the third."""

import unittest
from contextlib import closing

from checker import check_history
from cluster import Cluster
from connection import Connection
from faults import FaultInjector
from log_replica_faults import (
    find_primary_and_log_replica,
    resume_with_former_members,
    start_loss,
    write_to_imported_partition,
)
from recorder import IMPORTED_KEYS, Recorder, load_constants

MAX_TRIAL_COUNT = 10


class LogReplicaTest(unittest.TestCase):
    def test_writes_on_a_log_replica_survive_the_loss_of_the_primary_and_its_disk(self) -> None:
        # With more memory, the primary would retain its whole log, and a new member would need no snapshot.
        cluster = self.enterContext(Cluster(4, 1, ["--memory=128MiB"]))
        recorder = Recorder(1, 0)
        injector = FaultInjector(cluster, recorder, 0)
        load_constants(self.enterContext(closing(Connection(cluster.proxy))), IMPORTED_KEYS)

        def try_lose_three_members() -> bool:
            cluster.wait_until_healthy()
            with start_loss(injector) as loss:
                if loss.has_survivors:
                    write_to_imported_partition(injector)
                    members = find_primary_and_log_replica(injector)
                    self.assertTrue(members, "the partition serves without a log replica")
                    with injector.apply_fault(members[0], "wipe"):
                        resume_with_former_members(injector, loss)
                return loss.has_survivors

        self.assertTrue(any(try_lose_three_members() for _ in range(MAX_TRIAL_COUNT)))
        cluster.verify_members()
        recorder.read_final_logs(cluster.proxy)
        self.assertEqual(check_history(recorder.history), [])
