"""Runs the episodes that aim at reads at backups once, without other load."""

import unittest

from backup_faults import evict_backup, hide_commit, isolate_member_with_manager, isolate_two_members
from checker import check_history
from cluster import Cluster
from faults import FaultInjector
from recorder import Recorder


class BackupReadTest(unittest.TestCase):
    def test_member_that_may_lack_a_write_answers_no_stale_read(self) -> None:
        cluster, recorder = self.enterContext(Cluster(4, 1, ["--managers=3"])), Recorder(1, 0)
        injector = FaultInjector(cluster, recorder, 0)
        evict_backup(injector)
        hide_commit(injector)
        isolate_member_with_manager(injector)
        isolate_two_members(injector, 0)
        cluster.verify_members()
        recorder.read_final_logs(cluster.proxy)
        self.assertEqual(check_history(recorder.history), [])
        self.assertGreater(cluster.count_events()["backup_reads"], 0)
