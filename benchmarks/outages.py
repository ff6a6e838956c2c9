#!/usr/bin/env python3
"""Injects faults into a cluster under load, and prints the worst figures of each scenario's trials.

benchmarks/README.md defines the scenarios and the figures.
"""

import argparse
import json
import os
import random
import signal
import statistics
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

from clusters import (
    REPOSITORY,
    add_cluster_arguments,
    add_tuning_argument,
    list_tuning_options,
    read_memory_bytes,
    run_bench,
    start_rushkv,
)
from dev_cluster import Node, compute_partition
from fault_harness import Harness, Status, is_replicated, list_stalls
from raw_client import Connection, encode_pipeline

Figures = dict[str, float]

# Twelve servers then hold one replica each, so a drain copies exactly one partition.
LARGE_CLUSTER_PARTITIONS = 4
LARGE_PARTITION_BYTES = 1_500_000_000
LARGE_HASH_TAG = b"large"
LARGE_PARTITION = compute_partition(LARGE_HASH_TAG, LARGE_CLUSTER_PARTITIONS)
FILLER_VALUE_BYTES = 1000
# The approximate size of a stored key with its header.
FILLER_KEY_BYTES = 30
FILLER_BATCH_SIZE = 2000
BALANCE_PERIOD_S = 30
# The compactions that follow the fill would otherwise inflate the latency before the first copy.
FILL_SETTLING_S = 15
# For these figures, the lowest value is the worst.
MINIMIZED_FIGURES = {"successors", "mb_per_s", "goodput_percent", "peak_ops_per_s"}


def remove_primaries(harness: Harness, victim: Node) -> None:
    """Leaves `victim` with backups only. The balancer must be paused."""
    with harness.freeze_node(victim):
        time.sleep(0.5)
    harness.wait_until_healthy()


@contextmanager
def observe_backup(harness: Harness) -> Iterator[Node]:
    with harness.pause_balancer():
        victim = harness.select_victim()
        remove_primaries(harness, victim)
        time.sleep(1)
        yield victim


def measure_backup_freeze(harness: Harness) -> Figures:
    with observe_backup(harness) as victim, harness.observe_cluster() as figures:
        with harness.freeze_node(victim):
            time.sleep(3)
        figures["rejoin_s"] = harness.wait_for_status(is_replicated, "readmission")
    return figures


def measure_backup_disk_stall(harness: Harness) -> Figures:
    with observe_backup(harness) as victim, harness.observe_cluster() as figures:
        with victim.keep_fault("stall-disk"):
            time.sleep(3)
        figures["rejoin_s"] = harness.wait_for_status(is_replicated, "readmission")
    return figures


def count_successors(before: Status, after: Status, victim: Node) -> int:
    pairs = zip(before["partitions"], after["partitions"], strict=True)
    return len({new["primary"] for old, new in pairs if old["primary"] == victim.address})


def measure_primary_freeze(harness: Harness) -> Figures:
    victim, before = harness.select_victim(), harness.fetch_status()
    with harness.observe_cluster() as figures:
        with harness.freeze_node(victim):
            time.sleep(1.5)
            figures["successors"] = count_successors(before, harness.fetch_status(), victim)
        figures["rejoin_s"] = harness.wait_for_status(is_replicated, "readmission")
    return figures


def measure_untouched_reads(harness: Harness) -> Figures:
    """A primary freezes, while a second client reads keys that nobody writes."""
    workload = REPOSITORY / "workloads/untouched.json"
    run_load(harness, 1000, 0, "--preload", workload=workload)
    with ThreadPoolExecutor() as executor:
        probe = executor.submit(run_load, harness, 5000, 1, "--preloaded", "--warmup", 2, workload=workload)
        time.sleep(2.2)
        figures = measure_primary_freeze(harness)
    return figures | {"untouched_read_ms": probe.result()["reads"]["max_ms"]}


def measure_pauses(harness: Harness, is_rotating: bool) -> Figures:
    """One server in ten pauses for 20 to 100 ms of every second. A second load of `--rate` gives the percentiles."""
    victim_count, duration_s = max(1, len(harness.cluster.servers) // 10), harness.arguments.duration or 20
    victims: list[Node] = []
    with ThreadPoolExecutor() as executor, harness.observe_cluster() as figures:
        probe = executor.submit(run_load, harness, harness.arguments.rate, duration_s, "--warmup", 2)
        time.sleep(2)
        for _ in range(duration_s):
            if is_rotating or not victims:
                victims = [harness.select_victim() for _ in range(victim_count)]
            for victim in victims:
                pause_s = random.uniform(0.02, 0.1)
                with harness.freeze_node(victim):
                    time.sleep(pause_s)
                time.sleep(1 / victim_count - pause_s)
        reads = probe.result()["reads"]
    return figures | {"read_p99_ms": reads["p99_ms"], "read_p999_ms": reads["p999_ms"]}


def measure_primary_kill(harness: Harness) -> Figures:
    victim, before = harness.select_victim(), harness.fetch_status()
    with harness.observe_cluster() as figures, harness.stop_nodes([victim]):
        time.sleep(1.5)
        figures["successors"] = count_successors(before, harness.fetch_status(), victim)
    return figures


def measure_primary_disk_stall(harness: Harness) -> Figures:
    with harness.observe_cluster() as figures:
        with harness.select_victim().keep_fault("stall-disk"):
            time.sleep(1.5)
        figures["rejoin_s"] = harness.wait_for_status(is_replicated, "readmission")
    return figures


def measure_role_swaps(harness: Harness) -> Figures:
    """One server has lost all its primaries, and the balancer returns its share."""
    with harness.pause_balancer():
        remove_primaries(harness, harness.select_victim())
        time.sleep(4.5)
    with harness.observe_cluster() as figures:
        figures["settle_s"] = harness.wait_until_balanced()
    return figures


def measure_drain(harness: Harness) -> Figures:
    victim = harness.select_victim()
    with harness.observe_cluster() as figures:
        start_time = time.monotonic()
        harness.run_admin("drain", victim.address)
        figures["drain_s"] = time.monotonic() - start_time
    harness.run_admin("drain", "--cancel", victim.address)
    harness.wait_until_balanced()
    return figures


def measure_join(harness: Harness) -> Figures:
    """An emptied server joins again."""
    victim = harness.select_victim()
    harness.run_admin("drain", victim.address)
    with harness.observe_cluster() as figures:
        harness.run_admin("drain", "--cancel", victim.address)
        figures["settle_s"] = harness.wait_until_balanced()
    figures["minimum_copies"] = 3 * len(harness.fetch_status()["partitions"]) // harness.arguments.servers
    return figures


def measure_restart(harness: Harness) -> Figures:
    """One step of a rolling restart."""
    with harness.observe_cluster() as figures, harness.stop_nodes([harness.select_victim()], signal.SIGTERM):
        pass
    return figures


def measure_manager_outage(harness: Harness) -> Figures:
    with harness.observe_cluster() as figures, harness.stop_nodes(harness.cluster.managers):
        time.sleep(harness.arguments.duration or 60)
    return figures


def wait_for_log_line(node: Node, text: str) -> None:
    """Returns within a millisecond after `node` has logged `text`. A round of swaps is shorter than a status poll."""
    deadline = time.monotonic() + BALANCE_PERIOD_S
    with node.log_path.open() as log:
        log.seek(0, os.SEEK_END)
        while text not in log.read():
            if time.monotonic() > deadline:
                raise TimeoutError(f"{node.name} did not log {text!r} within {BALANCE_PERIOD_S} s")
            time.sleep(0.0002)


def measure_manager_outage_in_swaps(harness: Harness) -> Figures:
    """All managers die right after one swap, while the balancer returns the primaries of one server."""
    with harness.pause_balancer():
        remove_primaries(harness, harness.select_victim())
        time.sleep(4.5)
    with harness.observe_cluster() as figures:
        wait_for_log_line(
            harness.cluster.find_node(harness.fetch_status()["manager_leader"]), "role swap from"
        )
        with harness.stop_nodes(harness.cluster.managers):
            time.sleep(harness.arguments.duration or 6)
        harness.wait_until_balanced()
    return figures


def measure_leader_and_server_kill(harness: Harness) -> Figures:
    harness.wait_for_status(
        lambda status: all(manager["state"] in ("leader", "follower") for manager in status["managers"]),
        "complete manager group",
    )
    victims = [harness.cluster.find_node(harness.fetch_status()["manager_leader"]), harness.select_victim()]
    with harness.observe_cluster() as figures, harness.stop_nodes(victims):
        time.sleep(1.5)
    return figures


def measure_no_fault(harness: Harness) -> Figures:
    """The control for the planned changes: about as long as one of their trials."""
    with harness.observe_cluster() as figures:
        time.sleep(2)
    return figures


def compute_busiest_percent(statuses: list[Status]) -> float:
    """Returns the mean rate of the busiest server in `statuses`, relative to its lower bound."""

    def sum_rates(kind: str) -> list[int]:
        histories = zip(*(status[kind] for status in statuses), strict=True)
        return [sum(sample["operation_rate"] for sample in history) for history in histories]

    rates = sum_rates("servers")
    return float(100 * max(rates) / max(statistics.mean(rates), *sum_rates("partitions")))


def measure_steady_load(harness: Harness) -> Figures:
    """No fault, once the balancer has had `BALANCE_PERIOD_S` to follow the load."""
    time.sleep(BALANCE_PERIOD_S)
    harness.wait_until_balanced()
    statuses = []
    with harness.observe_cluster() as figures:
        for _ in range(0, harness.arguments.duration or 600, 5):
            time.sleep(5)
            statuses.append(harness.fetch_status())
    return figures | {
        "busiest_percent": max(compute_busiest_percent([status]) for status in statuses),
        "sustained_busiest_percent": compute_busiest_percent(statuses),
    }


def measure_flapping_server(harness: Harness) -> Figures:
    """A server freezes for 0.3 s of every second."""
    victim, start_time = harness.select_victim(), time.time()
    with harness.observe_cluster() as figures:
        for _ in range(harness.arguments.duration or 30):
            with harness.freeze_node(victim):
                time.sleep(0.3)
            time.sleep(0.7)
    return figures | count_long_stalls(harness, start_time)


def measure_slow_server(harness: Harness) -> Figures:
    """Each log write of a server takes 50 ms longer."""
    start_time = time.time()
    with harness.observe_cluster() as figures, harness.select_victim().keep_fault("delay-disk 50"):
        time.sleep(harness.arguments.duration or 30)
    return figures | count_long_stalls(harness, start_time)


def count_long_stalls(harness: Harness, start_time: float) -> Figures:
    durations = [end - start for start, end in list_stalls(harness.read_samples(start_time))]
    long_durations = [duration for duration in durations if duration > 0.025]
    return {"stalls": len(long_durations), "total_stall_s": sum(long_durations)}


def measure_zone_loss(harness: Harness) -> Figures:
    """One of three zones is down for longer than the replacement timeout."""
    servers = harness.cluster.servers
    for index, server in enumerate(servers):
        if "--zone" not in server.command:
            with harness.stop_nodes([server], signal.SIGTERM):
                server.command += ["--zone", f"zone-{index % 3}"]
    time.sleep(5)
    harness.wait_until_balanced()
    with harness.observe_cluster() as figures, harness.stop_nodes(servers[::3]):
        time.sleep(harness.arguments.duration or 70)
    return figures


def run_load(
    harness: Harness, rate: int, duration_s: int, *options: object, workload: Path | None = None
) -> dict[str, Any]:
    options += (
        "--workload",
        workload or harness.arguments.workload,
        "--rate",
        rate,
        "--duration",
        duration_s,
    )
    options += (*harness.arguments.bench_options.split(),)
    return run_bench(harness.arguments, harness.cluster, [*options, "--seed", time.time_ns()])


def measure_overload(harness: Harness) -> Figures:
    """Finds the peak rate, then offers three times as much. The `--rate` load continues throughout."""
    base_rate, added_rate = harness.arguments.rate, 2 * harness.arguments.rate
    while run_load(harness, added_rate, 2)["achieved_ops_per_s"] > 0.7 * added_rate:
        added_rate *= 2
    # A burst of 2 s does not pay for its checkpoints and compactions.
    peak_rate = base_rate + run_load(harness, added_rate, 8)["achieved_ops_per_s"]
    duration_s = harness.arguments.duration or 30
    with harness.observe_cluster() as figures:
        start_time = time.time()
        result = run_load(harness, int(3 * peak_rate) - base_rate, duration_s)
        # A generator with too few cores sends its last request late.
        lag_s = result["scheduling_lag"]["max_ms"] / 1000
        end_time = result["start_time_ms"] / 1000 + duration_s + lag_s
        time.sleep(4)
    samples = harness.read_samples(start_time)
    loaded = [sample for sample in samples if sample.time <= end_time]
    base_goodput = (loaded[-1].succeeded_count - loaded[0].succeeded_count) / (end_time - start_time)
    overlapping_ends = [end for start, end in list_stalls(samples) if start < end_time]
    return figures | {
        "peak_ops_per_s": peak_rate,
        "goodput_percent": 100 * (result["achieved_ops_per_s"] + base_goodput) / peak_rate,
        "recovery_s": max([end_time, *overlapping_ends]) - end_time,
        "generator_lag_s": lag_s,
        "memory_mib": max(read_memory_bytes(node, "VmHWM") for node in harness.cluster.servers) / 2**20,
    }


def encode_filler_batch(batch_index: int) -> bytes:
    words = [b"MSET"]
    for index in range(FILLER_BATCH_SIZE):
        words += [b"{%b}%d:%d" % (LARGE_HASH_TAG, batch_index, index), os.urandom(FILLER_VALUE_BYTES)]
    return encode_pipeline([words])


def fill_large_partition(harness: Harness) -> None:
    """Writes incompressible values, with one hash tag, to the primary of `LARGE_PARTITION`."""
    missing_bytes = (
        LARGE_PARTITION_BYTES - harness.fetch_status()["partitions"][LARGE_PARTITION]["size_bytes"]
    )
    connection = Connection(harness.cluster.address)
    for batch_index in range(missing_bytes // (FILLER_BATCH_SIZE * (FILLER_VALUE_BYTES + FILLER_KEY_BYTES))):
        while connection.send_to_primary(encode_filler_batch(batch_index)) != b"+OK\r\n":
            time.sleep(0.01)


def list_large_members(harness: Harness) -> list[Node]:
    partition = harness.fetch_status()["partitions"][LARGE_PARTITION]
    return [harness.cluster.find_node(address) for address in [partition["primary"], *partition["backups"]]]


def measure_two_member_kill(harness: Harness) -> Figures:
    victims = list_large_members(harness)[:2]
    with harness.observe_cluster() as figures:
        figures["size_mb"] = harness.fetch_status()["partitions"][LARGE_PARTITION]["size_bytes"] / 1e6
        start_time = time.monotonic()
        with harness.stop_nodes(victims):
            time.sleep(2)
            harness.wait_for_status(
                lambda status: status["partitions"][LARGE_PARTITION]["full_copy_count"] >= 2,
                "second full copy",
            )
            figures["repair_s"] = time.monotonic() - start_time
    return figures


def compute_p99_ms(measurement: dict[str, Any], kind_index: int, start_time: float, end_time: float) -> float:
    """Returns the 99th percentile of the reads (0) or writes (1) of a period in a `bench --output` file."""
    counts: Counter[int] = Counter()
    for index, interval in enumerate(measurement["timeline"]):
        if start_time <= (measurement["start_time"] + index * measurement["interval_ms"]) / 1000 < end_time:
            counts.update(dict(interval["latencies"][kind_index]["buckets"]))
    remaining_count = counts.total() / 100
    for microseconds in sorted(counts, reverse=True):
        remaining_count -= counts[microseconds]
        if remaining_count < 0:
            return microseconds / 1000
    raise ValueError(f"no request between {start_time} and {end_time}")


def measure_copy(harness: Harness) -> Figures:
    """Drains a backup of the large partition. The percentiles cover at most `--duration` of the copy."""
    victim, output_path = list_large_members(harness)[-1], harness.cluster.directory / "copy.json"
    baseline_s, duration_s = 10, harness.arguments.duration or 15
    with ThreadPoolExecutor() as executor, harness.observe_cluster() as figures:
        probe_rate = harness.arguments.rate // 10
        probe = executor.submit(
            run_load, harness, probe_rate, baseline_s + duration_s, "--output", output_path
        )
        time.sleep(baseline_s)
        size_bytes = harness.fetch_status()["partitions"][LARGE_PARTITION]["size_bytes"]
        start_time = time.time()
        harness.run_admin("drain", victim.address)
        # An eviction of the victim ends the drain before the copy.
        harness.wait_for_status(
            lambda status: len(status["partitions"][LARGE_PARTITION]["backups"]) >= 2, "new member"
        )
        end_time = time.time()
        probe.result()
    harness.run_admin("drain", "--cancel", victim.address)
    measurement = json.loads(output_path.read_text())["measurement"]
    for kind_index, kind in enumerate(["read", "write"]):
        p99_ms = compute_p99_ms(measurement, kind_index, start_time, end_time)
        figures[f"{kind}_p99_ms"] = p99_ms
        # The first requests of the probe wait for their connections, and would inflate the baseline.
        baseline_ms = compute_p99_ms(measurement, kind_index, start_time - baseline_s + 1, start_time)
        figures[f"{kind}_p99_ratio"] = p99_ms / baseline_ms
    return figures | {"mb_per_s": size_bytes / 1e6 / (end_time - start_time)}


class Scenario(NamedTuple):
    measure_trial: Callable[[Harness], Figures]
    default_trial_count: int
    has_large_partition: bool = False


SCENARIOS = {
    "backup-freeze": Scenario(measure_backup_freeze, 20),
    "backup-disk-stall": Scenario(measure_backup_disk_stall, 20),
    "primary-freeze": Scenario(measure_primary_freeze, 20),
    "untouched-reads": Scenario(measure_untouched_reads, 20),
    "pausing-server": Scenario(partial(measure_pauses, is_rotating=False), 3),
    "rotating-pauses": Scenario(partial(measure_pauses, is_rotating=True), 3),
    "primary-kill": Scenario(measure_primary_kill, 20),
    "primary-disk-stall": Scenario(measure_primary_disk_stall, 20),
    "no-fault": Scenario(measure_no_fault, 20),
    "role-swap": Scenario(measure_role_swaps, 20),
    "drain": Scenario(measure_drain, 10),
    "rolling-restart": Scenario(measure_restart, 20),
    "managers-down": Scenario(measure_manager_outage, 1),
    "managers-down-in-swaps": Scenario(measure_manager_outage_in_swaps, 10),
    "leader-and-server-kill": Scenario(measure_leader_and_server_kill, 20),
    "two-members-kill": Scenario(measure_two_member_kill, 3, has_large_partition=True),
    "copy": Scenario(measure_copy, 5, has_large_partition=True),
    "join": Scenario(measure_join, 3),
    "overload": Scenario(measure_overload, 1),
    "steady": Scenario(measure_steady_load, 1),
    "flapping-server": Scenario(measure_flapping_server, 1),
    "slow-server": Scenario(measure_slow_server, 1),
    "zone-loss": Scenario(measure_zone_loss, 1),
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    add_tuning_argument(parser)
    parser.set_defaults(server_cpus="0-23", load_cpus="24-29", tuning="none")
    parser.add_argument(
        "scenarios", nargs="+", choices=SCENARIOS, metavar="SCENARIO", help=" ".join(SCENARIOS)
    )
    parser.add_argument("--servers", type=int, default=12)
    parser.add_argument("--workload", default=str(REPOSITORY / "workloads/peak.json"))
    parser.add_argument("--rate", type=int, default=100_000, help="operations per second")
    parser.add_argument("--trials", type=int, help="trials per scenario [default: 20, or fewer long ones]")
    parser.add_argument("--duration", type=int, help="seconds of a long fault [default: by scenario]")
    parser.add_argument("--pause", type=int, default=0, help="seconds before each trial")
    parser.add_argument("--warmup", type=int, default=3, help="seconds of load before the first trial")
    parser.add_argument("--log-directory", type=Path, help="receives the nodes' logs and the trace")
    parser.add_argument("--dev-options", default="", help="more options for `rushkv dev`")
    parser.add_argument("--bench-options", default="", help="more options for `rushkv bench`")
    return parser.parse_args()


def format_figures(figures: Figures) -> str:
    return " ".join(
        f"{name}={value:.{0 if value >= 20 or value % 1 == 0 else 2}f}" for name, value in figures.items()
    )


def format_result(name: str, trials: list[Figures]) -> str:
    columns = {figure: [trial[figure] for trial in trials] for figure in trials[0]}
    worst = {
        figure: (min if figure in MINIMIZED_FIGURES else max)(values) for figure, values in columns.items()
    }
    medians = {
        figure: statistics.median(values) for figure, values in columns.items() if figure.endswith("ms")
    }
    return f"{name}, worst of {len(trials)}: {format_figures(worst)}; median: {format_figures(medians)}"


@contextmanager
def prepare_cluster(arguments: argparse.Namespace, has_large_partition: bool) -> Iterator[Harness]:
    options = ["--servers", arguments.servers, "--faults", *arguments.dev_options.split()]
    options += list_tuning_options(arguments)
    options += ["--partitions", LARGE_CLUSTER_PARTITIONS] if has_large_partition else []
    with start_rushkv(arguments, options) as cluster, ExitStack() as stack:
        harness = Harness(arguments, cluster)
        if arguments.log_directory:
            stack.callback(harness.copy_logs, arguments.log_directory)
        run_load(harness, 1000, 1, "--preload")
        if has_large_partition:
            # Otherwise it copies other replicas between and during the trials.
            harness.run_admin("balance", "pause")
            fill_large_partition(harness)
            time.sleep(FILL_SETTLING_S)
        print("preload:", format_figures(harness.fetch_status()["counters"]), file=sys.stderr)
        with harness.generate_load():
            yield harness
            harness.wait_until_healthy()
            start_time = time.monotonic()
            harness.run_admin("verify")
            print(f"all members agree; verified in {time.monotonic() - start_time:.1f} s", file=sys.stderr)


def run_scenario(harness: Harness, name: str) -> str:
    scenario, trials = SCENARIOS[name], []
    for index in range(harness.arguments.trials or scenario.default_trial_count):
        time.sleep(harness.arguments.pause)
        harness.wait_until_healthy()
        trials.append(scenario.measure_trial(harness))
        print(f"{name} {index + 1}: {format_figures(trials[-1])}", file=sys.stderr)
    return format_result(name, trials)


def main() -> None:
    arguments = parse_arguments()
    for is_large in (False, True):
        names = [name for name in arguments.scenarios if SCENARIOS[name].has_large_partition == is_large]
        if names:
            with prepare_cluster(arguments, is_large) as harness:
                for name in names:
                    print(run_scenario(harness, name), flush=True)


if __name__ == "__main__":
    main()
