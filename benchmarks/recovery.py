#!/usr/bin/env python3
"""Measures the costs of the change feed and of a snapshot of the continuous backup, and the lag of the archive.

`feed` alternates between no retained log, a retained log, and a consumer of all keys. `snapshot` alternates between an archive that
is disabled and one that takes its first snapshots. `lag` kills and freezes servers under load.
"""

import argparse
import contextlib
import json
import shutil
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from clusters import (
    REPOSITORY,
    add_cluster_arguments,
    format_percentiles,
    read_thread_seconds,
    run_bench,
    start_rushkv,
)
from dev_cluster import DevCluster, run_process


def run_load(arguments: argparse.Namespace, cluster: DevCluster, *options: object) -> dict[str, Any]:
    options = (f"--workload={arguments.workload}", f"--threads={arguments.threads}", *options)
    return run_bench(arguments, cluster, [f"--rate={arguments.rate}", *options])


def measure_load(arguments: argparse.Namespace, cluster: DevCluster, label: str) -> None:
    start_seconds = read_thread_seconds(cluster.servers)
    result = run_load(arguments, cluster, f"--duration={arguments.duration}")
    operation_count = result["achieved_ops_per_s"] * arguments.duration
    costs = {
        name: (seconds - start_seconds.get(name, 0)) * 1e6 / operation_count
        for name, seconds in read_thread_seconds(cluster.servers).items()
    }
    details = ", ".join(f"{name} {cost:.2f}" for name, cost in sorted(costs.items()) if cost >= 0.02)
    print(f"{label}: {format_percentiles(result)}; {sum(costs.values()):.2f} µs per operation ({details})")


def fetch_archive_status(cluster: DevCluster, archive: Path) -> Any:
    result = cluster.try_admin("archive", "status", "--json", f"--archive={archive}")
    return json.loads(result.stdout) if result.stdout else {"ranges": [], "size_bytes": 0}


def measure_feed(arguments: argparse.Namespace, cluster: DevCluster, _archive: Path) -> None:
    for _ in range(arguments.repeats):
        measure_load(arguments, cluster, "off")
        cluster.run_admin("changes", "enable")
        measure_load(arguments, cluster, "retained")
        with run_process([arguments.binary, "changes", f"--address={cluster.address}"], arguments.load_cpus):
            measure_load(arguments, cluster, "consumed")
        cluster.run_admin("changes", "disable")


def measure_snapshot(arguments: argparse.Namespace, cluster: DevCluster, archive: Path) -> None:
    cluster.run_admin("changes", "enable")
    for _ in range(arguments.repeats):
        measure_load(arguments, cluster, "off")
        cluster.run_admin("archive", "enable")
        measure_load(arguments, cluster, "snapshot")
        cluster.run_admin("archive", "disable")
        status = fetch_archive_status(cluster, archive)
        print(f"archived {status['size_bytes'] / 1e6:.0f} MB; complete: {bool(status['ranges'])}")
        for path in archive.iterdir():
            shutil.rmtree(path, ignore_errors=True)


def measure_lag(arguments: argparse.Namespace, cluster: DevCluster, archive: Path) -> None:
    def sample_max_lag(duration_seconds: float) -> float:
        end_time, lags = time.monotonic() + duration_seconds, []
        while time.monotonic() < end_time:
            ranges = fetch_archive_status(cluster, archive)["ranges"]
            assert len(ranges) == 1, f"the archive has the ranges {ranges}"
            lags.append(time.time() - ranges[0][1] / 1000)
            time.sleep(0.1)
        return float(max(lags))

    cluster.run_admin("archive", "enable")
    while not fetch_archive_status(cluster, archive)["ranges"]:
        time.sleep(0.5)
    with ThreadPoolExecutor(1) as executor:
        load = executor.submit(run_load, arguments, cluster, f"--duration={12 + 28 * arguments.repeats}")
        print(f"without a fault: at most {sample_max_lag(12):.1f} s")
        for index in range(2 * arguments.repeats):
            server = cluster.servers[index % len(cluster.servers)]
            with server.keep_frozen() if index % 2 else server.keep_stopped():
                lag = sample_max_lag(7)
            print(f"{'freeze' if index % 2 else 'kill'} of 7 s: at most {max(lag, sample_max_lag(7)):.1f} s")
        print(f"load: {format_percentiles(load.result())}")


def main() -> None:
    subjects = {"feed": measure_feed, "snapshot": measure_snapshot, "lag": measure_lag}
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    parser.add_argument("subject", choices=subjects)
    parser.add_argument("--directory", help="the parent of the data directories")
    parser.add_argument("--archive-directory", help="the parent of the archive [default: --directory]")
    parser.add_argument("--workload", default=str(REPOSITORY / "workloads/peak.json"))
    parser.add_argument("--servers", type=int, default=6)
    parser.add_argument("--partitions", type=int, default=64)
    parser.add_argument("--rate", type=int, default=400_000)
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--duration", type=int, default=8)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    with contextlib.ExitStack() as stack:
        directory, archive = (
            Path(stack.enter_context(tempfile.TemporaryDirectory(dir=parent)))
            for parent in (arguments.directory, arguments.archive_directory or arguments.directory)
        )
        options = [f"--servers={arguments.servers}", f"--partitions={arguments.partitions}"]
        options.append(f"--server-option=archive={archive}")
        cluster = stack.enter_context(start_rushkv(arguments, options, directory / "cluster"))
        run_load(arguments, cluster, "--preload", "--duration=5")
        subjects[arguments.subject](arguments, cluster, archive)


if __name__ == "__main__":
    main()
