"""Popped items that are lost, doubled or needlessly stored as dead letters."""

import contextlib
import signal
import socket
import ssl
import struct
import tempfile
import time
import unittest
from datetime import UTC, datetime
from pathlib import Path
from unittest.mock import patch

from connection import Connection
from dev_cluster import DevCluster, wait_until
from known_issue import known_issue
from undelivered_pops import LARGE_ITEM, QUEUE, abort_pop, count_copies, start_pop

# A busy machine causes no failover.
SERVER_OPTIONS = [f"--server-option={bound}-eviction-timeout=2000" for bound in ("min", "max")]
TCP_FIN_WAIT1 = "04"


def has_ended_output(server_port: int, client_port: int) -> bool:
    """Returns whether the server of a local connection has ended its output, which the client has not acknowledged."""
    rows = (line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:])
    expected = f"{server_port:04X}", f"{client_port:04X}", TCP_FIN_WAIT1
    return any((row[1][-4:], row[2][-4:], row[3]) == expected for row in rows)


class PopReceiptTest(unittest.TestCase):
    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="rushkv-")))

    def start_cluster(self, *options: str) -> tuple[DevCluster, Connection]:
        """Returns a cluster and a connection to its proxy."""
        cluster = self.enterContext(DevCluster(3, 1, [*SERVER_OPTIONS, *options]))
        cluster.wait_until_healthy()
        address = self.enterContext(cluster.run_proxy("--reply-timeout=15000")).address
        return cluster, self.enterContext(contextlib.closing(Connection(address)))

    def test_pop_before_quit_over_tls_leaves_no_dead_letter(self) -> None:
        cluster = self.enterContext(DevCluster(3, 1, SERVER_OPTIONS, is_secure=True))
        address = self.enterContext(cluster.run_proxy("--reply-timeout=15000")).address
        context = ssl.create_default_context(cafile=cluster.secrets / "node/ca.pem")
        context.check_hostname = False
        password = (cluster.secrets / "clients/default/password").read_text().strip()
        self.enterContext(patch.multiple(Connection, tls_context=context, password=password))
        connection = self.enterContext(contextlib.closing(Connection(address)))
        self.assertEqual(connection.execute_command("RPUSH", QUEUE, *range(10)), 10)
        for _ in range(10):
            with contextlib.closing(Connection(address)) as consumer:
                self.assertIsInstance(consumer.execute_pipeline([("BLPOP", QUEUE, 0), ("QUIT",)])[0], list)
        self.assertEqual(count_copies(connection), 0, "delivered items are dead letters")

    def test_stopping_proxy_ends_its_output_before_the_acknowledgment_of_a_pop(self) -> None:
        """A worker sends that acknowledgment with its next request, which would get no reply."""
        cluster, connection = self.start_cluster()
        proxy = self.enterContext(cluster.run_proxy("--reply-timeout=15000"))
        # It fits into the send buffer of the proxy, but not into the receive buffer of `start_pop`.
        item = b"x" * 10_000
        self.assertEqual(connection.execute_command("RPUSH", QUEUE, item), 1)
        with start_pop(proxy.address) as consumer, consumer.makefile("rb") as reader:
            self.assertEqual(consumer.recv(1), b"*")
            ports = consumer.getpeername()[1], consumer.getsockname()[1]
            proxy.send_signal(signal.SIGTERM)
            # A wait for the acknowledgment would last 8 s.
            wait_until(lambda: has_ended_output(*ports), "the end of the output", timeout_seconds=7)
            self.assertTrue(reader.read().endswith(item + b"\r\n"), "the reply is incomplete")
        proxy.wait_for_exit()

    def test_undelivered_item_of_a_conditional_pop_is_kept(self) -> None:
        cluster, connection = self.start_cluster()
        self.assertEqual(connection.execute_command("RPUSH", QUEUE, LARGE_ITEM), 1)
        abort_pop(start_pop(cluster.fetch_primary("queue").address, "RKV.IFVERSION", f"{QUEUE}:paused", "0"))
        self.assertEqual(count_copies(connection), 1, "the item is lost")

    def test_backup_has_the_item_of_an_undelivered_pop(self) -> None:
        (source, connection), (target, target_connection) = self.start_cluster(), self.start_cluster()
        self.assertEqual(connection.execute_command("RPUSH", QUEUE, LARGE_ITEM), 1)
        abort_pop(start_pop(source.fetch_primary("queue").address))
        source.run_admin("backup", self.directory / "backup")
        target.run_admin("restore", self.directory / "backup")
        self.assertEqual(count_copies(target_connection), 1, "the item is lost")

    def test_backup_has_no_item_of_a_deleted_queue(self) -> None:
        (source, connection), (target, target_connection) = self.start_cluster(), self.start_cluster()
        self.assertEqual(connection.execute_command("RPUSH", QUEUE, LARGE_ITEM), 1)
        abort_pop(start_pop(source.fetch_primary("queue").address))
        connection.execute_command("DEL", QUEUE, f"{QUEUE}:rkv-undelivered")
        source.run_admin("backup", self.directory / "backup")
        target.run_admin("restore", self.directory / "backup")
        self.assertEqual(target_connection.execute_command("DBSIZE"), 0)

    def start_archived_cluster(self) -> tuple[DevCluster, Connection]:
        """Like `start_cluster`, with an item in the queue."""
        cluster, connection = self.start_cluster(f"--server-option=archive={self.directory}")
        wait_until(
            lambda: cluster.try_admin("archive", "enable", "--interval=1s").returncode == 0,
            "an enabled archive",
        )
        wait_until(lambda: list(self.directory.rglob("snapshots/*")), "the first snapshot")
        self.assertEqual(connection.execute_command("RPUSH", QUEUE, LARGE_ITEM), 1)
        return cluster, connection

    def wait_for_archive(self, cluster: DevCluster) -> list[str]:
        """Returns the arguments of `admin` that restore the queue to a time after all earlier writes."""
        time.sleep(2)
        restored_time = datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
        restore = [
            "archive",
            "restore",
            f"--archive={self.directory}",
            f"--time={restored_time}",
            # Without a hash tag, it selects the queue in a restore of all slots.
            "--prefix={q",
        ]
        wait_until(lambda: cluster.try_admin(*restore).returncode == 0, "a restorable time")
        return restore

    @known_issue("the item is lost", depends_on_race=True)
    def test_archive_has_the_item_of_an_undelivered_pop(self) -> None:
        (source, _), (target, connection) = self.start_archived_cluster(), self.start_cluster()
        abort_pop(start_pop(source.fetch_primary("queue").address))
        target.run_admin(*self.wait_for_archive(source), "--apply")
        self.assertEqual(connection.execute_command("DBSIZE"), 1, "the item is lost")

    def test_restore_in_place_cancels_the_receipt_of_an_empty_queue(self) -> None:
        cluster, connection = self.start_archived_cluster()
        restore = self.wait_for_archive(cluster)
        abort_pop(start_pop(cluster.fetch_primary("queue").address))
        cluster.run_admin(*restore, "--apply")
        self.assertEqual(count_copies(connection), 1, "the item is doubled")

    def test_client_that_closes_while_its_second_pop_waits_leaves_no_dead_letter(self) -> None:
        cluster, connection = self.start_cluster()
        address = cluster.fetch_primary("queue").address
        for _ in range(10):
            with contextlib.closing(Connection(address)) as consumer:
                self.assertEqual(consumer.execute_command("RPUSH", QUEUE, "item"), 1)
                consumer.socket.sendall(f"BLPOP {QUEUE} 0\r\n".encode() * 2)
                self.assertIsInstance(consumer.read_reply(), list)
            # The second pop must not take the next item.
            time.sleep(0.2)
        self.assertEqual(count_copies(connection), 0, "delivered items are dead letters")

    @known_issue("delivered items are dead letters", depends_on_race=True)
    def test_client_that_resets_its_connection_after_the_reply_leaves_no_dead_letter(self) -> None:
        cluster, connection = self.start_cluster()
        address = cluster.fetch_primary("queue").address
        for _ in range(10):
            with contextlib.closing(Connection(address)) as consumer:
                consumer.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                self.assertEqual(consumer.execute_command("RPUSH", QUEUE, "item"), 1)
                self.assertIsInstance(consumer.execute_command("BLPOP", QUEUE, 0), list)
        self.assertEqual(count_copies(connection), 0, "delivered items are dead letters")
