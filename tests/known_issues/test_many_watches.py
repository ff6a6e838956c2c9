"""A transaction with as many watched keys as a request permits."""

import contextlib
import unittest
from pathlib import Path

from connection import Connection
from dev_cluster import DevCluster
from known_issue import known_issue
from test_requests import SERVER_OPTIONS

KEY_COUNT = 650_000
MAX_CPU_MILLISECONDS = 30


def read_cpu_milliseconds(pid: int) -> float:
    """Returns the CPU time of the main thread of `pid`, which runs the event loop."""
    return int(Path(f"/proc/{pid}/task/{pid}/schedstat").read_text().split()[0]) / 1e6


class ManyWatchesTest(unittest.TestCase):
    @known_issue("holds the event loop", depends_on_race=True)
    def test_exec_of_many_watched_keys_does_not_hold_the_event_loop(self) -> None:
        cluster = self.enterContext(DevCluster(3, 1, [*SERVER_OPTIONS, "--server-option=memory=1GiB"]))
        cluster.wait_until_healthy()
        primary = cluster.fetch_primary("a")
        connection = self.enterContext(contextlib.closing(Connection(primary.address)))
        connection.execute_command("WATCH", *[f"{{a}}{index}" for index in range(KEY_COUNT)])
        connection.execute_pipeline([("MULTI",), ("SET", "{a}", 1)])
        start_milliseconds = read_cpu_milliseconds(primary.pid)
        connection.execute_command("EXEC")
        cpu_milliseconds = read_cpu_milliseconds(primary.pid) - start_milliseconds
        self.assertLess(cpu_milliseconds, MAX_CPU_MILLISECONDS, "EXEC holds the event loop")
