#!/usr/bin/env python3
"""Fills the disks of three servers, restarts one, deletes the data, and times the return of the space.

Each server gets its own tmpfs, so run it as root, in a private mount namespace: `unshare -m full_disk.py`.
"""

import argparse
import os
import shutil
import subprocess
import tempfile
import time
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path

from clusters import add_cluster_arguments, start_rushkv, wait_until
from dev_cluster import DevCluster
from raw_client import Connection, encode_pipeline

VALUE_BYTES = 20_000


def execute_command(connection: Connection, *arguments: object) -> str:
    return connection.send_to_primary(encode_pipeline([arguments])).decode().strip()


def fill_disk(directory: Path) -> None:
    """Uses up all free space, as another program would."""
    with suppress(OSError), (directory / "other-data").open("wb", buffering=0) as file:
        while True:
            file.write(bytes(4096))


def measure_full_disk(cluster: DevCluster) -> None:
    client, key_count, server = Connection(cluster.address), 0, cluster.servers[1]
    while (reply := execute_command(client, b"SET", b"%d" % key_count, os.urandom(VALUE_BYTES))) == "+OK":
        key_count += 1
    print(f"after {key_count * VALUE_BYTES >> 20} MiB: {reply}")
    time.sleep(2)
    status = cluster.fetch_status()
    print(f"healthy: {status['healthy']}; warnings: {status['warnings']}")

    with server.keep_stopped():
        time.sleep(1)
        fill_disk(server.directory)
    start_time = time.monotonic()
    wait_until(lambda: server.has_exited() or cluster.fetch_status()["healthy"], "restart")
    exit_code = server.process and server.process.poll()
    print(f"restart with no free byte: exit code {exit_code} after {time.monotonic() - start_time:.1f} s")

    client = Connection(cluster.address)
    deleted_count = sum(execute_command(client, b"DEL", b"%d" % index) == ":1" for index in range(key_count))
    print(f"deleted {deleted_count} of {key_count} keys")
    start_time = time.monotonic()
    for node in cluster.servers:
        tables = node.directory / "engine"
        while sum(path.stat().st_size for path in tables.glob("*.sst")) > key_count * VALUE_BYTES / 10:
            time.sleep(0.5)
    print(f"nine tenths of the tables are gone after {time.monotonic() - start_time:.0f} s")
    wait_until(lambda: execute_command(client, b"SET", b"key", b"value") == "+OK", "accepted write")
    used_mib = shutil.disk_usage(cluster.servers[0].directory).used >> 20
    print(f"writes work after {time.monotonic() - start_time:.0f} s, with {used_mib} MiB in use")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    parser.add_argument("--disk-size", default="600m", help="the size of each tmpfs")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, ExitStack() as stack:
        for index in range(3):
            path = Path(directory, f"server-{index}")
            path.mkdir()
            subprocess.run(
                ["mount", "-t", "tmpfs", "-o", f"size={arguments.disk_size}", "tmpfs", path], check=True
            )
            stack.callback(partial(subprocess.run, ["umount", "--lazy", str(path)], check=True))
        options = ["--servers", 3, "--partitions", 16]
        measure_full_disk(stack.enter_context(start_rushkv(arguments, options, Path(directory))))


if __name__ == "__main__":
    main()
