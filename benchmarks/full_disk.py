#!/usr/bin/env python3
"""Fills the disks of three servers, restarts one, deletes the data, and times the return of the space.

Each server gets its own tmpfs, so run it as root, in a private mount namespace: `unshare -m full_disk.py`.
"""

import argparse
import os
import shutil
import signal
import socket
import subprocess
import tempfile
import time
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path

from clusters import Cluster, add_cluster_arguments, fetch_status, run_process, run_rushkv, wait_until

VALUE_BYTES = 20_000


class Client:
    """Sends one command at a time, and follows redirects."""

    def __init__(self, address: str) -> None:
        self.address = address

    def execute_command(self, *arguments: bytes) -> str:
        request = b"*%d\r\n" % len(arguments) + b"".join(b"$%d\r\n%s\r\n" % (len(a), a) for a in arguments)
        while True:
            host, port = self.address.rsplit(":", 1)
            with socket.create_connection((host, int(port))) as connection:
                connection.sendall(request)
                reply = connection.makefile("rb").readline().decode().strip()
            if not reply.startswith("-MOVED"):
                return reply
            self.address = reply.rsplit(" ", 1)[1]


def fill_disk(directory: Path) -> None:
    """Uses up all free space, as another program would."""
    with suppress(OSError), (directory / "other-data").open("wb", buffering=0) as file:
        while True:
            file.write(bytes(4096))


def measure_full_disk(arguments: argparse.Namespace, cluster: Cluster, stack: ExitStack) -> None:
    client, key_count, server = Client(cluster.address), 0, cluster.list_servers()[1]
    directory = Path(server["data_dir"])
    while (reply := client.execute_command(b"SET", b"%d" % key_count, os.urandom(VALUE_BYTES))) == "+OK":
        key_count += 1
    print(f"after {key_count * VALUE_BYTES >> 20} MiB: {reply}")
    time.sleep(2)
    status = fetch_status(arguments, cluster)
    print(f"healthy: {status['healthy']}; warnings: {status['warnings']}")

    os.kill(server["pid"], signal.SIGKILL)
    time.sleep(1)
    fill_disk(directory)
    start_time = time.monotonic()
    process = stack.enter_context(run_process(server["command"], arguments.server_cpus))
    wait_until(lambda: process.poll() is not None or fetch_status(arguments, cluster)["healthy"], "restart")
    print(
        f"restart with no free byte: exit code {process.poll()} after {time.monotonic() - start_time:.1f} s"
    )

    client = Client(cluster.address)
    deleted_count = sum(client.execute_command(b"DEL", b"%d" % index) == ":1" for index in range(key_count))
    print(f"deleted {deleted_count} of {key_count} keys")
    start_time = time.monotonic()
    for node in cluster.list_servers():
        tables = Path(node["data_dir"], "engine")
        while sum(path.stat().st_size for path in tables.glob("*.sst")) > key_count * VALUE_BYTES / 10:
            time.sleep(0.5)
    print(f"nine tenths of the tables are gone after {time.monotonic() - start_time:.0f} s")
    wait_until(lambda: client.execute_command(b"SET", b"key", b"value") == "+OK", "accepted write")
    used_mib = shutil.disk_usage(cluster.list_servers()[0]["data_dir"]).used >> 20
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
        measure_full_disk(
            arguments, stack.enter_context(run_rushkv(arguments, options, Path(directory))), stack
        )


if __name__ == "__main__":
    main()
