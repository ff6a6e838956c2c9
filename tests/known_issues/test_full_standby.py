"""A standby with a full disk."""

import contextlib
import subprocess
import time
import unittest

from connection import Connection
from dev_cluster import DevCluster, run_process, wait_until
from known_issue import known_issue
from standby_pair import attach_standby, build_standby_command
from test_requests import SERVER_OPTIONS
from test_unreserved_memory import execute_until_success


class FullStandbyTest(unittest.TestCase):
    @known_issue("the standby has refused the deletion")
    def test_standby_with_a_full_disk_copies_a_deletion(self) -> None:
        active, standby = (
            self.enterContext(DevCluster(3, 1, [*SERVER_OPTIONS, "--faults"])) for _ in range(2)
        )
        for cluster in (active, standby):
            cluster.wait_until_healthy()
        address = self.enterContext(active.run_proxy()).address
        connection = self.enterContext(contextlib.closing(Connection(address)))
        execute_until_success(connection, "SET", "key", "value")
        attach_standby(active, standby)
        standby.servers[0].set_fault("full-disk")

        def fetch_status() -> str:
            command = build_standby_command("status", active, standby)
            return subprocess.run(command, capture_output=True, text=True, check=False).stdout

        wait_until(lambda: "a member has a full disk" in fetch_status(), "a full standby")
        execute_until_success(connection, "DEL", "key")
        with run_process(build_standby_command("replicate", active, standby)):
            time.sleep(3)
            self.assertIn("lack 0 log entries", fetch_status(), "the standby has refused the deletion")
