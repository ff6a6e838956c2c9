"""Restores from an archive, and clusters that start from disk images."""

import contextlib
import datetime
import json
import shutil
import signal
import tempfile
import time
import unittest
from collections.abc import Iterator
from pathlib import Path

from connection import Connection, ErrorReply
from dev_cluster import DevCluster, run_process, wait_until
from known_issue import known_issue
from test_requests import SERVER_OPTIONS
from test_unreserved_memory import execute_until_success, list_partition_keys


@contextlib.contextmanager
def keep_cluster_stopped(cluster: DevCluster) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        # The managers stop first, so that they evict no server.
        for node in cluster.managers + cluster.servers:
            stack.enter_context(node.keep_stopped())
        yield
    cluster.wait_until_healthy()


def save_disks(cluster: DevCluster, image_directory: Path) -> None:
    for node in cluster.nodes:
        shutil.copytree(node.directory, image_directory / node.name)


def replace_disks(cluster: DevCluster, image_directory: Path) -> None:
    for node in cluster.nodes:
        shutil.rmtree(node.directory)
        shutil.move(image_directory / node.name, node.directory)


class ClusterTestCase(unittest.TestCase):
    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="rushkv-")))

    def start_cluster(self, partition_count: int, *options: str) -> DevCluster:
        cluster = self.enterContext(DevCluster(3, partition_count, [*SERVER_OPTIONS, *options]))
        cluster.wait_until_healthy()
        return cluster

    def connect_proxy(self, cluster: DevCluster) -> Connection:
        proxy = self.enterContext(cluster.run_proxy())
        return self.enterContext(contextlib.closing(Connection(proxy.address)))


class ArchiveTest(ClusterTestCase):
    def setUp(self) -> None:
        super().setUp()
        self.archive_directory = self.directory / "archive"
        self.archive_option = f"--archive={self.archive_directory}"
        self.source = self.start_cluster(1, f"--server-option=archive={self.archive_directory}")
        wait_until(
            lambda: self.source.try_admin("archive", "enable", "--interval=200ms").returncode == 0,
            "an enabled archive",
        )

    def write_archived_value(self, value: str) -> list[str]:
        """Sets `key` until the archive has it. Returns the arguments of `admin` that restore that time."""
        with self.source.run_proxy() as proxy, contextlib.closing(Connection(proxy.address)) as connection:
            execute_until_success(connection, "SET", "key", value)
        min_time_ms, end_times_ms = 1000 * time.time() + 100, [0]

        def is_archived() -> bool:
            output = self.source.try_admin("archive", "status", self.archive_option, "--json").stdout
            end_times_ms.extend(end for _, end in (json.loads(output)["ranges"] if output else []))
            return max(end_times_ms) > min_time_ms

        wait_until(is_archived, "the upload of the write")
        text = datetime.datetime.fromtimestamp(max(end_times_ms) / 1000, datetime.UTC).isoformat()
        options = [self.archive_option, f"--time={text}", f"--scratch-dir={self.directory}"]
        return ["archive", "restore", "--apply", *options]

    @known_issue("the archive has the write of the copy", depends_on_race=True)
    def test_cluster_from_disk_images_does_not_write_to_the_archive_of_the_original(self) -> None:
        self.write_archived_value("image")
        with keep_cluster_stopped(self.source):
            save_disks(self.source, self.directory / "images")
        self.write_archived_value("original")
        with keep_cluster_stopped(self.source):
            replace_disks(self.source, self.directory / "images")
        connection, target = self.connect_proxy(self.source), self.start_cluster(1)
        execute_until_success(connection, "SET", "key", "copy")
        time.sleep(2)
        options = [self.archive_option, "--history=last", f"--scratch-dir={self.directory}"]
        target.try_admin("archive", "restore", "--apply", *options)
        value = self.connect_proxy(target).execute_command("GET", "key")
        self.assertNotEqual(value, b"copy", "the archive has the write of the copy")

    @known_issue("may have been executed before a restore")
    def test_restore_of_a_prefix_from_another_cluster_does_not_refuse_requests_of_other_keys(self) -> None:
        arguments, target = self.write_archived_value("value"), self.start_cluster(1)
        wait_until(lambda: target.try_admin(*arguments, "--prefix=key").returncode == 0, "a complete restore")
        reply = self.connect_proxy(target).execute_command("RKV.ONCE", "other", "id", "INCR", "other")
        self.assertNotIn("before a restore", str(reply))

    def test_status_reports_an_abandoned_restore(self) -> None:
        # At this rate, the restore of the value takes a minute.
        arguments = [*self.write_archived_value("v" * (4 << 20)), "--max-rate=64KiB"]
        command = [self.source.executable, "admin", f"--address={self.source.address}", *arguments]

        def has_pin() -> bool:
            return any(self.archive_directory.glob("progress/pin.*"))

        def abandon_restore() -> bool:
            with run_process(command) as process:
                wait_until(lambda: has_pin() or process.poll() is not None, "the pin of the restore")
                process.kill()
            return has_pin()

        wait_until(abandon_restore, "an abandoned restore")
        self.source.run_admin("archive", "disable")
        self.source.run_admin("archive", "enable", "--retention=2s")
        connection = self.connect_proxy(self.source)

        def reports_restore() -> bool:
            execute_until_success(connection, "INCR", "counter")
            # This forces the checkpoint that the next snapshot needs. Only that lets older objects expire.
            self.source.try_admin("verify")
            return "an unfinished restore suspends the pruning" in self.source.try_admin("status").stdout

        wait_until(reports_restore, "a warning of the restore")
        for pin in self.archive_directory.glob("progress/pin.*"):
            pin.unlink()
        wait_until(lambda: not reports_restore(), "the end of the warning")


class RollbackTest(ClusterTestCase):
    def test_proxy_serves_after_a_rollback_of_the_whole_cluster(self) -> None:
        cluster, keys = self.start_cluster(6), list_partition_keys(6)
        with keep_cluster_stopped(cluster):
            save_disks(cluster, self.directory / "images")
        for server in cluster.servers[:2]:
            server.stop_process(signal.SIGTERM)
            server.start_process()
            wait_until(server.is_ready, "a restarted server")
            cluster.wait_until_healthy()
        old_connection = self.connect_proxy(cluster)
        for key in keys:
            execute_until_success(old_connection, "SET", key, "abandoned")
        with keep_cluster_stopped(cluster):
            replace_disks(cluster, self.directory / "images")
        new_connection = self.connect_proxy(cluster)
        for key in keys:
            execute_until_success(new_connection, "SET", key, "new")
        # The first attempt may only reconnect.
        for _ in range(2):
            replies = old_connection.execute_pipeline([("SET", key, "old") for key in keys])
        errors = [reply for reply in replies if isinstance(reply, ErrorReply)]
        self.assertEqual(errors, [], "the proxy has kept its old routes")
