#!/usr/bin/env python3
"""Runs the traffic for which scripts/build_optimized optimizes the executable. $RUSHKV is the instrumented one."""

import argparse
import contextlib
import os
import signal

from clusters import REPOSITORY, run_bench
from dev_cluster import EXIT_TIMEOUT_SECONDS, DevCluster, Node, wait_until

LOAD_OPTIONS = ["--preloaded", "--rate", 150_000, "--max-waiting", 2_048, "--duration", 3]
# Instrumented servers are slow, and failovers would replace the traffic in the profile.
TIMEOUT_OPTIONS = ["--server-option=min-eviction-timeout=1500", "--server-option=max-eviction-timeout=2000"]


def stop_server(server: Node) -> None:
    """Makes `server` exit by itself, which writes its profile. The second signal skips the handover."""

    def request_exit() -> bool:
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(server.pidfd, signal.SIGTERM)
        return server.has_exited()

    wait_until(request_exit, f"exit of {server.name}", timeout_seconds=EXIT_TIMEOUT_SECONDS)


def run_workload(name: str, memory: str, is_secure: bool) -> None:
    arguments = argparse.Namespace(binary=os.environ["RUSHKV"], bench_binary=None, load_cpus=None)
    options = [f"--memory={memory}", *TIMEOUT_OPTIONS]
    with DevCluster(partition_count=256, options=options, is_secure=is_secure) as cluster:
        workload: list[object] = ["--workload", REPOSITORY / f"workloads/{name}.json"]
        workload += [f"--credentials={cluster.secrets}/clients/admin"] if is_secure else []
        run_bench(arguments, cluster, [*workload, "--preload", "--duration", 0])
        run_bench(arguments, cluster, [*workload, *LOAD_OPTIONS, "--seed", 2])
        run_bench(arguments, cluster, [*workload, *LOAD_OPTIONS, "--seed", 3, "--stock"])
        with cluster.run_proxy() as proxy:
            run_bench(arguments, proxy, [*workload, *LOAD_OPTIONS, "--seed", 4, "--stock"])
        print("Stopping the servers, which report an incomplete handover.", flush=True)
        for server in cluster.servers:
            stop_server(server)


def main() -> None:
    argparse.ArgumentParser(description=__doc__).parse_args()
    run_workload("peak", memory="2GiB", is_secure=False)
    # This one adds cache misses and TLS.
    run_workload("timelines", memory="256MiB", is_secure=True)


if __name__ == "__main__":
    main()
