#!/usr/bin/env python3
"""Measures the CPU time and memory of idle servers with 20 replicas each, and the time of a restart."""

import argparse
import socket
import time

from clusters import (
    REPOSITORY,
    add_cluster_arguments,
    read_memory_bytes,
    read_thread_seconds,
    run_bench,
    start_rushkv,
)


def wait_for_redirect(address: str, timeout_s: float) -> None:
    """Returns when the server at `address` answers a request for one of several keys with MOVED."""
    host, port = address.rsplit(":", 1)
    deadline, key_index = time.monotonic() + timeout_s, 0
    while time.monotonic() < deadline:
        key_index += 1
        try:
            with socket.create_connection((host, int(port)), timeout=timeout_s) as connection:
                connection.sendall(f"GET key{key_index}\r\n".encode())
                if connection.recv(100).startswith(b"-MOVED"):
                    return
        except OSError:
            time.sleep(0.002)
    raise TimeoutError(f"{address} sent no redirect within {timeout_s} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    parser.add_argument("--servers", type=int, default=12)
    parser.add_argument("--duration", type=int, default=10)
    parser.add_argument(
        "--workload", default=REPOSITORY / "workloads/flat.json", help="loaded before the restart"
    )
    arguments = parser.parse_args()
    with start_rushkv(
        arguments, ["--servers", arguments.servers, "--partitions", arguments.servers * 20 // 3]
    ) as cluster:
        servers = cluster.servers
        time.sleep(2)
        old_seconds = sum(read_thread_seconds(servers).values())
        time.sleep(arguments.duration)
        core_share = (
            (sum(read_thread_seconds(servers).values()) - old_seconds) / arguments.duration / len(servers)
        )
        resident_bytes = max(read_memory_bytes(server, "VmRSS") for server in servers)
        run_bench(arguments, cluster, ["--workload", arguments.workload, "--preload", "--duration", 0])
        servers[1].stop_process()
        time.sleep(0.5)
        start = time.monotonic()
        servers[1].start_process()
        wait_for_redirect(servers[1].address, 30)
        restart_s = time.monotonic() - start
    print(f"idle: {core_share:.2%} of a core, {resident_bytes / 1e6:.0f} MB resident")
    print(f"restart after the preload: first redirect after {restart_s * 1e3:.0f} ms")


if __name__ == "__main__":
    main()
