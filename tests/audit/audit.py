"""Records clients while nodes fail, and checks the record against the promises. Exits 1 on a violation.

With --dev-option server-option=lease-period=40, the servers use leases, and the episode stop-both-clocks is unsafe.
The episodes upgrade-one, upgrade-rolling and upgrade-killed move nodes from $RUSHKV to $RUSHKV_UPGRADE.
"""

import argparse
import contextlib
import dataclasses
import itertools
import json
import shutil
import sys
import tempfile
import traceback
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import backup_faults
import lease_faults
import log_replica_faults
import manager_faults
from checker import check_history, print_violations
from cluster import Cluster
from connection import Connection
from dev_cluster import find_base_port, wait_until
from faults import FaultInjector
from recorder import (
    CONSTANT_KEYS,
    Client,
    Recorder,
    build_constant_value,
    get_time,
    load_constants,
    load_large_collections,
)

EPISODES = (
    "many,restart-all,log-replica,wipe-two,lease-end,stale-backup,few,replace-managers,long,unannounced-commit,"
    "stop-monotonic-clock,isolated-pair,many,suspend,rebuild-managers,deposed-manager,drain,two-lost,few+bulk,"
    "drift-clocks,restart-all,log-replica+burst,many,no-managers,"
    "swap+burst,damage-tables,many+burst,idle,restart-all+burst,drain+burst,"
    "undecided+pipelines,copy,many+pipelines,undecided,restart-all+pipelines,"
    "log-replica-restart,many+queue,swap+queue,long+queue"
)
TARGETED_EPISODES: dict[str, Callable[[FaultInjector], None]] = {
    "lease-end": lease_faults.freeze_near_lease_end,
    "drift-clocks": lambda injector: lease_faults.drift_clocks(injector, ("monotonic",), -10),
    "stop-monotonic-clock": lambda injector: lease_faults.stop_clocks(injector, ("monotonic",)),
    "stop-both-clocks": lambda injector: lease_faults.stop_clocks(injector, ("monotonic", "wall")),
    "suspend": lease_faults.suspend_cluster,
    "stale-backup": backup_faults.evict_backup,
    "unannounced-commit": backup_faults.hide_commit,
    "isolated-pair": backup_faults.isolate_two_members,
    "deposed-manager": backup_faults.isolate_member_with_manager,
    "two-lost": log_replica_faults.lose_two_members,
    "log-replica": log_replica_faults.lose_primary_of_log_replica,
    "log-replica-restart": log_replica_faults.restart_beside_log_replica,
    "replace-managers": manager_faults.replace_managers,
    "rebuild-managers": manager_faults.rebuild_managers,
}
# These episodes are short trials, which run several times before the members are compared.
TRIAL_COUNTS = {"stale-backup": 4, "unannounced-commit": 4, "deposed-manager": 2}
# Events that an audit must count, with the least duration in seconds from which that applies.
REQUIRED_EVENTS = {
    "backup_reads": 0,
    "server_backup_read_confirmed_by_manager": 120,
    "proxy_hedges": 120,
    "proxy_backup_replies": 120,
    "proxy_shared_reads": 120,
}


class Audit:
    def __init__(self, cluster: Cluster, recorder: Recorder, seed: int, backup_directory: Path) -> None:
        self.cluster, self.recorder, self.history = cluster, recorder, recorder.history
        self.injector = FaultInjector(cluster, recorder, seed)
        self.proxy = Connection(cluster.proxy)
        self.client = Client("proxy", [cluster.proxy], 60, seed)
        self.backup_directory = backup_directory
        self.backup_interval = (0.0, 0.0)

    def load_initial_data(self) -> None:
        load_constants(self.proxy, CONSTANT_KEYS)
        load_large_collections(self.proxy)

    def create_backup(self) -> None:
        print(f"{get_time():.3f} phase: backup", flush=True)
        start = get_time()
        self.cluster.run_admin("backup", self.backup_directory, "--max-rate=30MiB")
        self.backup_interval = (start, get_time())

    def run_faults(self, duration_seconds: float, episodes: list[str]) -> None:
        end_time = get_time() + duration_seconds
        for episode in itertools.takewhile(lambda _: get_time() < end_time, itertools.cycle(episodes)):
            kind, _, self.recorder.extra_load = episode.partition("+")
            print(f"{get_time():.3f} episode: {episode}", flush=True)
            if kind in TARGETED_EPISODES:
                for _ in range(TRIAL_COUNTS.get(kind, 1)):
                    TARGETED_EPISODES[kind](self.injector)
            else:
                self.injector.run_episode(kind)
            self.cluster.verify_members()
        with ThreadPoolExecutor(1) as executor:
            backup = executor.submit(self.create_backup)
            self.injector.run_schedules({self.cluster.servers[0]: [(0.5, "kill", 0.5)]})
            backup.result()
        self.cluster.verify_members()

    def count_readable_constants(self) -> int:
        """Returns the number of replies, from primaries and backups, that find a constant key."""
        commands = [("READONLY",), *(("EXISTS", key) for key in CONSTANT_KEYS)]
        with contextlib.ExitStack() as stack:
            connections = [
                stack.enter_context(contextlib.closing(Connection(each.address)))
                for each in self.cluster.servers
            ]
            return sum(connection.execute_pipeline(commands).count(1) for connection in connections)

    def check_flush(self) -> None:
        def is_key_count_exact() -> bool:  # DBSIZE counts expired keys until the sweep has deleted them.
            keys = self.proxy.execute_command("KEYS", "*")
            return bool(self.proxy.execute_command("DBSIZE") == len(keys) == len(set(keys)))

        wait_until(is_key_count_exact, "DBSIZE equal to the number of KEYS")
        assert self.cluster.try_admin("restore", str(self.backup_directory)).returncode != 0, (
            "restore accepted a cluster that has keys"
        )
        assert self.count_readable_constants() > 0
        assert self.proxy.execute_command("FLUSHALL") == b"OK"
        assert self.count_readable_constants() == 0, "a member has a key after FLUSHALL"
        self.injector.restart_all_nodes(has_disk_faults=False)
        self.cluster.verify_members()
        replies = self.proxy.execute_pipeline([("DBSIZE",), ("KEYS", "*")])
        assert replies == [0, []], f"DBSIZE is {replies[0]} after FLUSHALL and a restart"

    def check_restore(self) -> None:
        """Records the restored state of each hash key as a read that lasted as long as the backup."""
        with ThreadPoolExecutor(1) as executor:
            restore = executor.submit(self.cluster.run_admin, "restore", self.backup_directory)
            self.injector.run_schedules({self.cluster.servers[1]: [(0.4, "kill", 0.3)]})
            restore.result()
        for hash_key in self.history.final_logs:
            operation = self.recorder.record_operation(self.client, hash_key)
            assert operation.outcome == "ok", operation
            operation.start, operation.end = self.backup_interval
            operation.client, operation.version = "backup", None
        for key in CONSTANT_KEYS:
            assert self.proxy.execute_command("GET", key) == build_constant_value(key), (
                f"restored {key} differs"
            )

    def run_phases(self, duration_seconds: float, episodes: list[str]) -> None:
        self.load_initial_data()
        self.recorder.start_clients([server.address for server in self.cluster.servers], self.cluster.proxy)
        try:
            self.run_faults(duration_seconds, episodes)
        except (AssertionError, TimeoutError) as error:
            self.recorder.violations.append(f"healing: {error}\n{self.cluster.try_admin('status').stdout}")
        self.recorder.stop_clients()
        print(f"{get_time():.3f} phase: final reads", flush=True)
        self.recorder.read_final_logs(self.cluster.proxy)
        if not self.recorder.violations:
            self.check_flush()
            print(f"{get_time():.3f} phase: restore", flush=True)
            self.check_restore()

    def print_summary(self) -> None:
        print("faults:", dict(sorted(self.injector.fault_counts.items())))
        print("situations:", dict(sorted(self.injector.situation_counts.items())))
        print("events:", dict(sorted(self.cluster.count_events().items())))
        self.recorder.print_summary()


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--duration", type=float, default=10, help="seconds in which fault episodes start")
    parser.add_argument(
        "--seed", type=int, default=1, help="determines the faults, but not their interleaving"
    )
    parser.add_argument(
        "--episodes",
        default=EPISODES,
        help="kinds of episodes, repeated; +bulk, +burst, +pipelines or +queue adds load to one",
    )
    parser.add_argument("--servers", type=int, default=5, help="number of servers")
    parser.add_argument("--managers", type=int, default=5, help="number of managers")
    parser.add_argument("--partitions", type=int, default=32, help="number of partitions, a power of two")
    parser.add_argument("--memory", default="128MiB", help="memory of each server")
    parser.add_argument(
        "--dev-option", action="append", default=[], help="for `rushkv dev`, such as server-option=io-uring"
    )
    parser.add_argument("--base-port", type=int, help="first port, instead of a free one")
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    sys.setswitchinterval(0.0005)  # With the default, the client threads delay each fault by up to 0.1 s.
    directory = Path(tempfile.mkdtemp(prefix="rushkv-audit-"))
    print(f"Data, logs and the history stay in {directory} after a failure", flush=True)
    options = [f"--managers={arguments.managers}", f"--memory={arguments.memory}"]
    options += [f"--{option}" for option in arguments.dev_option]
    base_port = arguments.base_port or find_base_port(max(arguments.servers, arguments.managers))
    recorder = Recorder(arguments.partitions, arguments.seed)
    with Cluster(
        arguments.servers,
        arguments.partitions,
        options,
        data_directory=directory / "cluster",
        base_port=base_port,
    ) as cluster:
        audit = Audit(cluster, recorder, arguments.seed, directory / "backup")
        try:
            audit.run_phases(arguments.duration, arguments.episodes.split(","))
        except Exception:  # noqa: BLE001 - The history is checked after any failure.
            recorder.violations.append(f"aborted: {traceback.format_exc()}")
    audit.print_summary()
    violations, event_counts = recorder.violations, cluster.count_events()
    violations += [
        f"coverage: no event {name}"
        for name, min_duration in REQUIRED_EVENTS.items()
        if arguments.duration >= min_duration and not event_counts[name]
    ]
    if all(operation.hash_key in recorder.history.final_logs for operation in recorder.history.operations):
        violations += check_history(recorder.history)
    for log in directory.glob("cluster/*.log"):
        violations += [
            f"panic: {log.name}: {line}" for line in log.read_text().splitlines() if "panicked" in line
        ]
    print_violations(violations)
    if violations:
        (directory / "history.json").write_text(json.dumps(dataclasses.asdict(recorder.history)))
    else:
        shutil.rmtree(directory)
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
