"""The replies of the proxy after its reply timeout, and their guarantees."""

import contextlib
import select
import socket
import time
import unittest

from connection import Command, Connection, ErrorReply, encode_command
from dev_cluster import DevCluster
from known_issue import known_issue
from test_requests import SERVER_OPTIONS
from test_unreserved_memory import execute_until_success


class ProxyTimeoutTest(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(DevCluster(3, 1, SERVER_OPTIONS))
        self.cluster.wait_until_healthy()
        self.proxied = self.open_connection(self.enterContext(self.cluster.run_proxy()).address)
        execute_until_success(self.proxied, "SET", "key", "initial")

    def open_connection(self, address: str) -> Connection:
        return self.enterContext(contextlib.closing(Connection(address)))

    def freeze_servers(self) -> None:
        for server in self.cluster.servers:
            self.enterContext(server.keep_frozen())
        time.sleep(0.1)

    @known_issue("the write has no reply", depends_on_race=True)
    def test_write_with_many_arguments_behind_slow_uploads_ends_at_the_reply_timeout(self) -> None:
        address = "{}:{}".format(*self.proxied.socket.getpeername())
        # These hold over a quarter of the budget.
        for _ in range(5):
            self.open_connection(address).socket.sendall(encode_command(("ECHO", bytes(8 << 20)))[:7_000_000])
        request = encode_command(("RPUSH", "queue", *["x" * 10_000] * 30))
        for uploader in [self.open_connection(address) for _ in range(200)]:
            uploader.socket.sendall(request[:150_000])
        time.sleep(0.2)
        self.proxied.socket.sendall(request)
        # go-redis repeats a request after 3 s, which is twice the reply timeout.
        self.assertTrue(select.select([self.proxied.socket], [], [], 3)[0], "the write has no reply")

    def test_read_at_a_server_does_not_pass_a_large_uncertain_transaction(self) -> None:
        direct = self.open_connection(self.cluster.fetch_primary("key").address)
        loop = "for index = 1, ARGV[1] do tostring(index + 0.5) end"
        start_time = time.monotonic()
        direct.execute_command("EVAL_RO", loop, 1, "key", 300_000)
        # The script ends between the reply timeout of 1.5 s and the limit of 4 s.
        iteration_count = int(300_000 * 2.5 / (time.monotonic() - start_time))
        commands: list[Command] = [
            ("MULTI",),
            ("SET", "{key}:large", bytes(4 << 20)),
            ("EVAL", loop, 1, "key", iteration_count),
            ("SET", "key", "transaction"),
            ("EXEC",),
        ]
        reply = self.proxied.execute_pipeline(commands)[-1]
        first_value = direct.execute_command("GET", "key")
        time.sleep(3)
        values = first_value, direct.execute_command("GET", "key")
        self.assertFalse(
            isinstance(reply, ErrorReply) and values == (b"initial", b"transaction"),
            "the uncertain transaction has taken effect after a read",
        )

    @known_issue("the error is incomplete")
    def test_client_that_peeks_gets_the_complete_error(self) -> None:
        self.freeze_servers()
        self.proxied.send_commands([("SET", "key", "value")])
        self.proxied.socket.recv(1, socket.MSG_PEEK)
        time.sleep(2)
        self.assertIn(b"\r\n", self.proxied.socket.recv(1_000, socket.MSG_PEEK), "the error is incomplete")
