"""Opens the data directories, the users file and the backup that a release has written."""

import json
import os
import signal
import subprocess
import tarfile
import tempfile
import time
import unittest
from pathlib import Path
from typing import Any
from unittest.mock import patch

from dev_cluster import DevCluster
from fixture import FixtureCluster, lock_ports, read_contents
from redis import RedisCluster
from redis.exceptions import NoPermissionError

SOURCE_DIRECTORY = Path(__file__).parent
LATEST_FEATURE_VERSION = 2


class StoredDataTest(unittest.TestCase):
    release = "e7d3e26"
    feature_version = 0
    max_start_count = 2

    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="rushkv-test-")))
        with tarfile.open(SOURCE_DIRECTORY / f"{self.release}.tar.xz") as archive:
            archive.extraction_filter = getattr(tarfile, "data_filter", None)
            archive.extractall(self.directory)
        self.expected = json.loads((self.directory / "expected.json").read_text())
        # `RKV.ONCE` records and TTLs expire, so the nodes run with the wall clock of the fixture's creation.
        library_path = self.directory / "wall_clock_offset.so"
        offset_option = f"-DOFFSET_SECONDS={self.expected['time_seconds'] - int(time.time())}"
        source_path = SOURCE_DIRECTORY / "wall_clock_offset.c"
        subprocess.run(["cc", "-shared", "-fPIC", offset_option, source_path, "-o", library_path], check=True)
        self.enterContext(patch.dict(os.environ, LD_PRELOAD=str(library_path)))

    def assert_contents(self, client: Any, expected_contents: Any, field_names: list[str]) -> None:
        contents = read_contents(client)
        self.assertEqual(sorted(contents), sorted(expected_contents))
        for key, expected in expected_contents.items():
            different_fields = [name for name in field_names if contents[key][name] != expected[name]]
            self.assertEqual(different_fields, [], key)

    def test_killed_cluster_opens(self) -> None:
        self.enterContext(lock_ports())
        # Each start reads whatever the previous one has migrated or written. The second one finalizes the upgrade.
        for start_count in range(1, self.max_start_count + 1):
            with FixtureCluster(self.directory) as cluster:
                cluster.wait_until_healthy()
                expected_version = LATEST_FEATURE_VERSION if start_count == 3 else self.feature_version
                self.assertEqual(cluster.fetch_status()["feature_version"], expected_version)
                if start_count == 2:
                    cluster.finalize_upgrade()
                cluster.run_admin("verify")
                client = cluster.connect_client()
                for command in self.expected["once_commands"]:
                    self.assertEqual(client.execute_command(*command), 1, command)
                self.assertEqual(client.incr("added"), start_count)
                client.delete("added")
                self.assert_contents(
                    client, self.expected["contents"], ["type", "value", "expires_at", "version"]
                )
                client.set("added", start_count)

                reader = cluster.connect_client("reader")
                self.assertEqual(reader.get("table:0"), b"1")
                self.assertRaises(NoPermissionError, reader.get, "log:0")
                self.assertRaises(NoPermissionError, reader.incr, "table:0")
                for node in cluster.servers:
                    node.send_signal(signal.SIGKILL)

    def test_backup_restores(self) -> None:
        cluster = self.enterContext(DevCluster())
        cluster.run_admin("restore", str(self.directory / "backup"))
        host, port = cluster.servers[0].address.split(":")
        with RedisCluster(host, int(port), protocol=2) as client:
            self.assert_contents(client, self.expected["backup_contents"], ["type", "value", "expires_at"])


class StoredListsTest(StoredDataTest):
    """This release added lists, tiered tables, catalog 3 and manager state 2."""

    release = "5d6e683"


class StoredVersionZeroTest(StoredDataTest):
    """Release 0.3.0 added catalog 4 and manager state 3, and defines feature version 0."""

    release = "bdb8bec"
    max_start_count = 3

    def test_import_of_a_stream_writes_nothing_before_the_finalization(self) -> None:
        self.enterContext(lock_ports())
        cluster = self.enterContext(FixtureCluster(self.directory))
        cluster.wait_until_healthy()
        client = cluster.connect_client()
        for key in set(client.scan_iter(count=1000)):
            client.delete(key)
        path = SOURCE_DIRECTORY / "../../crates/base/rushkv-rdb/tests/files/valkey-9.rdb"
        options = [f"--address={cluster.address}", f"--credentials={cluster.secrets}/clients/admin"]
        command = [cluster.executable, "import", str(path), "--skip-unsupported", *options]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        self.assertRegex(result.stderr, "(?s)nothing was imported.*upgrade finalize")
        self.assertEqual(list(client.scan_iter(count=1000)), [])


class StoredVersionOneTest(StoredDataTest):
    """Release 0.4.0 added streams, expiring fields, catalog 5 and manager state 4."""

    release = "b4d1120"
    feature_version = 1
    max_start_count = 3


if __name__ == "__main__":
    unittest.main()
