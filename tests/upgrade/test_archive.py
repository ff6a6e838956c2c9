"""Restores from the archive of a cluster that still runs the previous release."""

import datetime
import json
import os
import subprocess
import tempfile
import time
import unittest

from dev_cluster import DevCluster, run_process, wait_until
from known_issue import known_issue
from load import connect_proxy

CURRENT, PREVIOUS = os.environ["RUSHKV"], os.environ["RUSHKV_PREVIOUS"]
PRUNING_TIMEOUT_SECONDS = 30


class ArchiveTest(unittest.TestCase):
    def setUp(self) -> None:
        """Prepares the command that restores a time before the key `later`."""
        self.directory = self.enterContext(tempfile.TemporaryDirectory(prefix="rushkv-test-"))
        self.archive = f"--archive={self.directory}/archive"
        options = [f"--server-option={self.archive.removeprefix('--')}"]
        self.cluster = self.enterContext(DevCluster(3, 1, options, executable=PREVIOUS))
        self.client = self.enterContext(connect_proxy(self.enterContext(self.cluster.run_proxy()).address))
        self.cluster.executable = CURRENT
        self.cluster.run_admin("archive", "enable", "--interval=200ms")
        self.client.set("large", "v" * (4 << 20))
        end_ms = 1000 * time.time() + 100
        wait_until(lambda: any(end > end_ms for _, end in self.fetch_ranges()), "a complete archive")
        self.time_ms = self.fetch_ranges()[-1][1]
        time.sleep(0.1)
        self.client.set("later", "value")
        text = datetime.datetime.fromtimestamp(self.time_ms / 1000, datetime.UTC).isoformat()
        command = [CURRENT, "admin", f"--address={self.cluster.address}", "archive", "restore", self.archive]
        self.command = [*command, f"--time={text}", "--apply", f"--scratch-dir={self.directory}"]

    def fetch_ranges(self) -> list[list[int]]:
        output = self.cluster.try_admin("archive", "status", self.archive, "--json").stdout
        return list(json.loads(output)["ranges"]) if output else []

    def test_restore_refuses_a_time_that_the_previous_release_deletes_soon(self) -> None:
        self.cluster.run_admin("archive", "enable", "--retention=30m")
        result = subprocess.run(self.command, capture_output=True, text=True, check=False)
        self.assertIn("nothing was restored: servers of release 0.4.0", result.stderr)
        self.assertTrue(self.client.exists("later"))

    def test_archive_that_was_disabled_before_the_finalization_needs_its_retention(self) -> None:
        self.cluster.run_admin("archive", "enable", "--retention=30d")
        self.cluster.run_admin("archive", "disable")
        self.assertIn("pass --retention", self.cluster.try_admin("archive", "enable").stderr)
        self.assertIsNone(self.cluster.fetch_status()["retention"]["archive"])
        self.cluster.run_admin("archive", "enable", "--retention=30d")

    @known_issue("the retention is reset")
    def test_archive_keeps_its_retention_while_it_and_the_feed_are_disabled_before_the_finalization(
        self,
    ) -> None:
        self.cluster.run_admin("archive", "enable", "--retention=30d")
        expected_policy = self.cluster.fetch_status()["retention"]["archive"]
        self.cluster.run_admin("archive", "disable")
        self.cluster.run_admin("changes", "disable")
        self.cluster.run_admin("archive", "enable")
        self.assertEqual(
            self.cluster.fetch_status()["retention"]["archive"], expected_policy, "the retention is reset"
        )

    @known_issue("not less than or equal to", depends_on_race=True)
    def test_known_issue_previous_release_ignores_the_pin_of_a_restore(self) -> None:
        with run_process([*self.command, "--max-rate=64KiB"]) as process:
            wait_until(lambda: not self.client.exists("later"), "the deletions of the restore")
            process.kill()
        self.cluster.run_admin("archive", "enable", "--retention=2s")
        # The primary has scheduled its next pruning by the former retention.
        primary = self.cluster.fetch_primary("large")
        primary.stop_process()
        primary.start_process()
        self.cluster.wait_until_healthy()
        deadline = time.monotonic() + PRUNING_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            self.client.incr("counter")
            # A backup forces the checkpoint that the next snapshot needs.
            with tempfile.TemporaryDirectory(dir=self.directory) as backup_directory:
                self.cluster.run_admin("backup", backup_directory)
            self.assertLessEqual(self.fetch_ranges()[0][0], self.time_ms)
            time.sleep(0.5)
