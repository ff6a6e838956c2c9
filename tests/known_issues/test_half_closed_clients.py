"""Writes of a client that has ended its input, which follow a later write at the same proxy."""

import contextlib
import socket
import time
import unittest
from typing import Any

from connection import Command, Connection, ErrorReply
from dev_cluster import DevCluster
from known_issue import known_issue
from test_requests import SERVER_OPTIONS
from test_unreserved_memory import execute_until_success

OVERWRITE_MESSAGE = "the closed client has overwritten a later write"
SLOW_READ: Command = ("EVAL_RO", "for index = 1, 3e5 do tostring(index + 0.5) end", 1, "{key}:other")
# The proxy parses nothing behind a `DBSIZE` until the earlier requests have finished.
PARSING_DELAY: list[Command] = [SLOW_READ, ("DBSIZE",)] * 4


class HalfClosedClientTest(unittest.TestCase):
    def setUp(self) -> None:
        cluster = self.enterContext(DevCluster(3, 1, SERVER_OPTIONS))
        cluster.wait_until_healthy()
        address = self.enterContext(cluster.run_proxy("--threads=1", "--reply-timeout=15000")).address
        self.earlier, self.later = (
            self.enterContext(contextlib.closing(Connection(address))) for _ in range(2)
        )
        execute_until_success(self.later, "SET", "key", "initial")

    def execute_in_order(self, earlier_commands: list[Command], later_commands: list[Command]) -> Any:
        """Sends `later_commands` after the end of the earlier input. Returns the final value of `key`.

        It returns `initial` if one of `later_commands` has failed.
        """
        self.earlier.send_commands(earlier_commands)
        self.earlier.socket.shutdown(socket.SHUT_WR)
        time.sleep(0.06)
        replies = self.later.execute_pipeline(later_commands)
        with contextlib.suppress(ConnectionError):
            self.earlier.reader.read()
        if any(isinstance(reply, ErrorReply) for reply in replies):
            return b"initial"
        return self.later.execute_command("GET", "key")

    def test_write_does_not_follow_a_later_flush(self) -> None:
        value = self.execute_in_order([*[SLOW_READ] * 4, ("SET", "key", "earlier")], [("FLUSHALL",)])
        self.assertNotEqual(value, b"earlier", OVERWRITE_MESSAGE)

    def test_write_does_not_follow_the_later_end_of_an_open_transaction(self) -> None:
        self.later.execute_pipeline([("MULTI",), ("SET", "key", "later")])
        value = self.execute_in_order([*PARSING_DELAY, ("SET", "key", "earlier")], [("EXEC",)])
        self.assertNotEqual(value, b"earlier", OVERWRITE_MESSAGE)

    def test_watched_transaction_does_not_follow_a_later_write(self) -> None:
        self.earlier.execute_command("WATCH", "{key}:watched")
        commands: list[Command] = [*[SLOW_READ] * 4, ("MULTI",), ("SET", "key", "earlier"), ("EXEC",)]
        value = self.execute_in_order(commands, [("SET", "key", "later")])
        self.assertNotEqual(value, b"earlier", OVERWRITE_MESSAGE)

    @known_issue(OVERWRITE_MESSAGE, depends_on_race=True)
    def test_write_does_not_follow_a_later_one_behind_writes_of_many_other_keys(self) -> None:
        deletions = [("DEL", *range(start, start + 2_000)) for start in range(0, 200_000, 2_000)]
        value = self.execute_in_order(
            [*PARSING_DELAY * 4, ("SET", "key", "earlier")], [("SET", "key", "later"), *deletions]
        )
        self.assertNotEqual(value, b"earlier", OVERWRITE_MESSAGE)

    @known_issue(OVERWRITE_MESSAGE, depends_on_race=True)
    def test_write_does_not_follow_a_later_one_if_backpressure_hides_the_close(self) -> None:
        # It exceeds the receive window of the proxy, which keeps the end of the input in the kernel of the client.
        padding = [("SET", "{key}:padding", "x" * 1_000)] * 4_000
        value = self.execute_in_order(
            [*PARSING_DELAY * 2, ("SET", "key", "earlier"), ("DBSIZE",), *padding], [("SET", "key", "later")]
        )
        self.assertNotEqual(value, b"earlier", OVERWRITE_MESSAGE)
