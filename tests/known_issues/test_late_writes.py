"""Uncertain or abandoned writes that take effect after a later command of another process."""

import contextlib
import socket
import time
import unittest

from connection import Connection, ErrorReply
from dev_cluster import DevCluster, wait_until
from known_issue import known_issue
from test_requests import SERVER_OPTIONS


class LateWriteTest(unittest.TestCase):
    def setUp(self) -> None:
        cluster = self.enterContext(DevCluster(3, 1, [*SERVER_OPTIONS, "--server-option=memory=1GiB"]))
        cluster.wait_until_healthy()
        self.cluster = cluster
        self.proxy = self.enterContext(cluster.run_proxy())
        self.primary_address = cluster.fetch_primary("key").address
        addresses = self.proxy.address, self.primary_address
        self.proxied, self.direct = (
            self.enterContext(contextlib.closing(Connection(each))) for each in addresses
        )
        wait_until(lambda: self.proxied.execute_command("SET", "key", "initial") == b"OK", "the first write")

    def check_writes_that_wait_for_memory(
        self, commands: list[tuple[str, str, str]], step_count: int = 12
    ) -> None:
        """Sends `commands` at the fourth step of the slow uploads that hold the client buffers, and closes after the last."""
        with contextlib.ExitStack() as stack:
            uploads = [
                stack.enter_context(contextlib.closing(Connection(self.primary_address))) for _ in range(12)
            ]
            for upload in uploads:
                upload.socket.sendall(b"*3\r\n$3\r\nSET\r\n$6\r\nupload\r\n$8000000\r\n")
            earlier = Connection(self.primary_address)
            for step in range(step_count):
                if step == 3:
                    earlier.send_commands(commands)
                # An upload that does not advance would be closed.
                for upload in uploads:
                    upload.socket.sendall(b"x" * 4096)
                time.sleep(0.2)
            earlier.close()
            wait_until(lambda: self.direct.execute_command("SET", "key", "later") == b"OK", "the later write")
        time.sleep(2)
        self.assertEqual(
            self.direct.execute_command("STRLEN", "key"),
            len("later"),
            "the closed client has overwritten a later write",
        )

    def test_write_that_has_waited_for_memory_does_not_start_after_its_client_has_closed(self) -> None:
        self.check_writes_that_wait_for_memory([("SET", "key", "o" * 2_000_000)])

    def test_write_that_has_waited_briefly_for_memory_does_not_follow_a_later_one(self) -> None:
        self.check_writes_that_wait_for_memory([("SET", "key", "o" * 2_000_000)], step_count=4)

    @known_issue("the closed client has overwritten a later write", depends_on_race=True)
    def test_pipeline_that_has_waited_for_memory_does_not_start_after_its_client_has_closed(self) -> None:
        self.check_writes_that_wait_for_memory(
            [("SET", key, "o" * 1_400_000) for key in ("key", "{key}:next")]
        )

    @known_issue("the closed client has overwritten a later write")
    def test_write_of_a_closed_client_of_the_proxy_does_not_follow_a_write_at_a_server(self) -> None:
        with self.proxy.keep_frozen():
            time.sleep(0.1)
            self.proxied.send_commands([("SET", "key", "earlier")])
            self.proxied.close()
            time.sleep(0.1)
            is_acknowledged = self.direct.execute_command("SET", "key", "later") == b"OK"
        time.sleep(1)
        value = self.direct.execute_command("GET", "key")
        self.assertFalse(
            is_acknowledged and value == b"earlier", "the closed client has overwritten a later write"
        )

    @known_issue("the closed client has overwritten a later write", depends_on_race=True)
    def test_write_of_a_closed_client_of_the_proxy_does_not_follow_that_of_a_half_closed_one(self) -> None:
        for _ in range(8):
            earlier, later = (
                self.enterContext(contextlib.closing(Connection(self.proxy.address))) for _ in range(2)
            )
            for connection in (earlier, later):
                connection.execute_command("GET", "key")
            with self.proxy.keep_frozen():
                time.sleep(0.02)
                earlier.send_commands([("SET", "key", "earlier")])
                earlier.close()
                time.sleep(0.1)
                later.send_commands([("SET", "key", "later")])
                later.socket.shutdown(socket.SHUT_WR)
                time.sleep(0.1)
            is_acknowledged = later.read_reply() == b"OK"
            time.sleep(0.2)
            value = self.direct.execute_command("GET", "key")
            self.assertFalse(
                is_acknowledged and value == b"earlier", "the closed client has overwritten a later write"
            )

    def test_read_does_not_pass_an_uncertain_script_that_is_running(self) -> None:
        self.check_read_during_uncertain_script(self.direct)

    @known_issue("the uncertain script has taken effect after a read", depends_on_race=True)
    def test_hedged_read_does_not_pass_an_uncertain_script_that_is_running(self) -> None:
        address = self.enterContext(self.cluster.run_proxy()).address
        reader = self.enterContext(contextlib.closing(Connection(address)))
        # Hedges need a budget, and connections to the backups.
        for _ in range(200):
            reader.execute_command("GET", "key")
        self.check_read_during_uncertain_script(reader)

    def check_read_during_uncertain_script(self, reader: Connection) -> None:
        loop = "for index = 1, ARGV[1] do tostring(index + 0.5) end"
        start_time = time.monotonic()
        self.direct.execute_command("EVAL_RO", loop, 1, "key", 300_000)
        # The script ends between the reply timeout of 1.5 s and the limit of 4 s.
        iteration_count = int(300_000 * 2.5 / (time.monotonic() - start_time))
        source = f"{loop} return redis.call('SET', KEYS[1], 'script')"
        reply = self.proxied.execute_command("EVAL", source, 1, "key", iteration_count)
        first_value = reader.execute_command("GET", "key")
        time.sleep(3)
        values = first_value, self.direct.execute_command("GET", "key")
        self.assertFalse(
            isinstance(reply, ErrorReply) and values == (b"initial", b"script"),
            "the uncertain script has taken effect after a read",
        )
