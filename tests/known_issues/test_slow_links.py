"""Repairs over links that the writes of clients saturate."""

import contextlib
import os
import re
import signal
import socket
import tempfile
import threading
import time
import unittest
from unittest.mock import patch

from connection import Command, Connection, ErrorReply
from dev_cluster import DevCluster, fetch_metrics, run_process, wait_until
from known_issue import known_issue

LINK_BYTES_PER_SECOND = 4e6


class SlowLinkTest(unittest.TestCase):
    is_rate_limited = False

    def start_relay(self, address: str) -> str:
        """Returns an address whose connections are forwarded to `address`."""
        listener = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        host, port = address.rsplit(":", 1)

        def accept_connections() -> None:
            while listener.fileno() >= 0:
                with contextlib.suppress(OSError):
                    sockets = listener.accept()[0], socket.create_connection((host, int(port)))
                    for pair in (sockets, sockets[::-1]):
                        threading.Thread(target=self.forward_bytes, args=pair, daemon=True).start()

        threading.Thread(target=accept_connections, daemon=True).start()
        return f"127.0.0.1:{listener.getsockname()[1]}"

    def delay_data(self, data: bytes) -> None:
        """A test replaces it to hold chosen data in the relay."""

    def start_relayed_cluster(self, *options: str) -> DevCluster:
        """Returns a cluster of one partition whose clients are routed through relays."""
        cluster = self.enterContext(DevCluster(3, 1, list(options)))
        for server in cluster.servers:
            with server.keep_stopped(signal.SIGTERM):
                server.command.append(f"--advertise={self.start_relay(server.address)}")
            time.sleep(1)
            cluster.wait_until_healthy()
        return cluster

    def forward_bytes(self, source: socket.socket, destination: socket.socket) -> None:
        with contextlib.suppress(OSError), source, destination:
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 18):
                self.delay_data(data)
                destination.sendall(data)
                if self.is_rate_limited:
                    time.sleep(len(data) / LINK_BYTES_PER_SECOND)

    @known_issue("the uncertain write has overwritten a later one")
    def test_uncertain_once_request_of_a_proxy_does_not_pass_a_write_of_another_proxy(self) -> None:
        cluster, release = self.start_relayed_cluster(), threading.Event()
        self.addCleanup(release.set)
        addresses = [self.enterContext(cluster.run_proxy()).address for _ in range(2)]
        first, second = (self.enterContext(contextlib.closing(Connection(each))) for each in addresses)
        wait_until(lambda: first.execute_command("SET", "key", "initial") == b"OK", "the first write")
        self.enterContext(
            patch.object(self, "delay_data", lambda data: b"RKV.ONCE" in data and release.wait())
        )
        first.send_commands([("RKV.ONCE", "key", "id", "SET", "key", "earlier")])
        time.sleep(0.1)
        first.send_commands([("SET", "other", 1)])
        first.read_reply()
        wait_until(lambda: second.execute_command("SET", "key", "later") == b"OK", "the later write")
        release.set()
        time.sleep(1)
        value = second.execute_command("GET", "key")
        self.assertNotEqual(value, b"earlier", "the uncertain write has overwritten a later one")

    def test_restore_succeeds_if_a_renewal_precedes_the_reply_of_its_last_transaction(self) -> None:
        archive = "--archive=" + self.enterContext(tempfile.TemporaryDirectory(prefix="rushkv-"))
        cluster = self.start_relayed_cluster(f"--server-option={archive.removeprefix('--')}")
        wait_until(
            lambda: cluster.try_admin("archive", "enable", "--interval=200ms").returncode == 0,
            "an enabled archive",
        )
        restore = ["archive", "restore", archive, "--hash-key=key"]
        wait_until(lambda: cluster.try_admin(*restore).returncode == 0, "a restorable archive")

        def delay_reply(data: bytes) -> None:
            # This is the reply of a transaction that has deleted something. Renewals are 500 ms apart.
            if re.search(rb"\*\d\r\n:1\r\n", data):
                time.sleep(1)

        self.enterContext(patch.object(self, "delay_data", delay_reply))
        result = cluster.try_admin(*restore, "--apply")
        self.assertEqual(result.returncode, 0, result.stderr)

    @known_issue("the write of the failed restore has changed the result", depends_on_race=True)
    def test_delayed_write_of_a_failed_restore_does_not_follow_the_next_restore(self) -> None:
        cluster, is_held, release = self.start_relayed_cluster(), threading.Event(), threading.Event()
        self.addCleanup(release.set)
        directory = self.enterContext(tempfile.TemporaryDirectory(prefix="rushkv-"))
        address = self.enterContext(cluster.run_proxy()).address
        connection = self.enterContext(contextlib.closing(Connection(address)))

        def execute_write(*arguments: str) -> None:
            wait_until(lambda: connection.execute_command(*arguments) == b"OK", "a successful write")

        for value in ("earlier", "later"):
            execute_write("SET", "key", value)
            cluster.run_admin("backup", f"{directory}/{value}")

        def delay_write(data: bytes) -> None:
            if b"earlier" in data:
                is_held.set()
                release.wait()

        self.enterContext(patch.object(self, "delay_data", delay_write))
        execute_write("FLUSHALL")
        command = [cluster.executable, "admin", f"--address={cluster.address}", "restore"]
        process = self.enterContext(run_process([*command, f"{directory}/earlier"]))
        self.addCleanup(process.kill)
        wait_until(is_held.is_set, "the write of the first restore")
        process.send_signal(signal.SIGSTOP)
        execute_write("FLUSHALL")
        cluster.run_admin("restore", f"{directory}/later")
        release.set()
        time.sleep(1)
        result = connection.execute_command("GET", "key")
        self.assertNotEqual(result, b"earlier", "the write of the failed restore has changed the result")

    def check_uncertain_large_writes(self, write_count: int, *last_commands: Command) -> None:
        """Holds a pipeline of `write_count` large writes and `last_commands` in the relay while another proxy writes their key."""
        cluster, release = self.start_relayed_cluster(), threading.Event()
        self.addCleanup(release.set)
        addresses = [self.enterContext(cluster.run_proxy()).address for _ in range(2)]
        first, second = (self.enterContext(contextlib.closing(Connection(each))) for each in addresses)
        wait_until(lambda: first.execute_command("SET", "key", "initial") == b"OK", "the first write")
        self.enterContext(
            patch.object(self, "delay_data", lambda data: b"earlier" in data and release.wait())
        )
        writes = [("SET", key, "earlier" * 50_000) for key in ("other", "key")[-write_count:]]
        first.execute_pipeline([*writes, *last_commands])
        wait_until(lambda: second.execute_command("SET", "key", "later") == b"OK", "the later write")
        release.set()
        time.sleep(1)
        size = second.execute_command("STRLEN", "key")
        self.assertNotEqual(size, 350_000, "the uncertain write has overwritten a later one")

    def test_uncertain_large_write_of_a_proxy_does_not_pass_a_write_of_another_proxy(self) -> None:
        self.check_uncertain_large_writes(1)

    def test_uncertain_large_write_before_a_wait_does_not_pass_a_write_of_another_proxy(self) -> None:
        self.check_uncertain_large_writes(1, ("WAIT", 1, 100))

    @known_issue("the uncertain write has overwritten a later one", depends_on_race=True)
    def test_uncertain_write_behind_a_large_one_does_not_pass_a_write_of_another_proxy(self) -> None:
        self.check_uncertain_large_writes(2)

    @known_issue("has passed the error")
    def test_write_of_a_remote_client_of_the_proxy_fails_behind_an_unread_error(self) -> None:
        cluster = self.enterContext(DevCluster(3, 1))
        cluster.wait_until_healthy()
        # Like a remote kernel, the relay accepts replies that the client has not read.
        address = self.start_relay(self.enterContext(cluster.run_proxy()).address)
        connection = self.enterContext(contextlib.closing(Connection(address)))
        wait_until(lambda: connection.execute_command("SET", "key", "initial") == b"OK", "the first write")
        with contextlib.ExitStack() as stack:
            for server in cluster.servers:
                stack.enter_context(server.keep_frozen())
            time.sleep(0.1)
            connection.send_commands([("SET", "key", "first")])
            time.sleep(3)
        cluster.wait_until_healthy()
        connection.send_commands([("SET", "key", "second")])
        self.assertIsInstance(connection.read_reply(), ErrorReply)
        self.assertIn("an earlier command", str(connection.read_reply()), "the write has passed the error")

    @known_issue("copies start again|primaries change|writes fail", depends_on_race=True)
    def test_saturated_links_cause_no_failover_aborted_copy_or_failed_write(self) -> None:
        cluster = self.enterContext(DevCluster(4, 16, ["--server-option=memory=256MiB"]))
        for server in cluster.servers[:2]:
            with server.keep_stopped(signal.SIGTERM):
                server.command.append(f"--peer-advertise={self.start_relay(server.peer_address)}")
            time.sleep(1)
            cluster.wait_until_healthy()
        proxy_address, value = self.enterContext(cluster.run_proxy()).address, os.urandom(100_000)
        with contextlib.closing(Connection(proxy_address)) as connection:
            for key in range(2_400):
                connection.execute_command("SET", key, value)
        self.is_rate_limited = True
        for server in cluster.servers[2:]:
            server.stop_process()
        end_time = time.monotonic() + 25

        def count_events(event_name: str) -> float:
            metrics = fetch_metrics(cluster.servers[:2])
            return sum(count for name, count in metrics.items() if event_name in name)

        def write_values(key: int) -> None:
            with contextlib.suppress(OSError), contextlib.closing(Connection(proxy_address)) as connection:
                while time.monotonic() < end_time:
                    replies.append(connection.execute_command("SET", key, value))

        replies: list[object] = []
        aborted_count = count_events("replication_copy_aborted")
        for key in range(128):
            threading.Thread(target=write_values, args=(key,), daemon=True).start()
        # The failovers from the two stopped servers do not count.
        time.sleep(5)
        failover_count = count_events("replication_failover_proposed")
        while time.monotonic() < end_time:
            time.sleep(1)
            self.assertLess(count_events("replication_copy_aborted") - aborted_count, 8, "copies start again")
            self.assertLess(
                count_events("replication_failover_proposed") - failover_count, 4, "primaries change"
            )
            self.assertEqual([reply for reply in replies if reply != b"OK"], [], "writes fail")
