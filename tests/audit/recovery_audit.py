#!/usr/bin/env python3
"""Audits the change feed, restores to a point in time, and switchovers. Exits 1 on a violation.

The clusters have TLS and users, and their servers are killed and frozen under load. It needs the environment of tests/audit/run.
"""

import argparse
import contextlib
import datetime
import functools
import json
import random
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import checker
from connection import Connection
from dev_cluster import DevCluster, Node, run_credentials, run_process, wait_until
from recorder import Client, Recorder, get_time
from typed_history import FEATURES, MAX_SHORT_TTL_SECONDS, TypedHistory

REPOSITORY = Path(__file__).resolve().parents[2]
FAULTS = ["kill", "freeze"] * 3 + ["kill all"]
WRITER_COUNT = 6
HASH_KEYS = [f"user:{index}" for index in range(96)]
# The user `inbox` may read only these keys, and the partial restore selects them.
KEY_PREFIX = "{user:1"
SECOND_CLUSTER_PORT_OFFSET = 15
MINIO_PORT_OFFSET = 31


def print_event(text: str) -> None:
    print(f"{get_time():.3f} {text}", flush=True)


@contextlib.contextmanager
def run_clients(steps: list[tuple[Client, Callable[[Client], object]]]) -> Iterator[None]:
    """Repeats each step with its client in a thread, until the context ends."""
    is_stopping = threading.Event()

    def repeat_step(client: Client, step: Callable[[Client], object]) -> None:
        with contextlib.closing(client):
            while not is_stopping.is_set():
                step(client)

    with ThreadPoolExecutor(len(steps)) as executor:
        futures = [executor.submit(repeat_step, *each) for each in steps]
        try:
            yield
        finally:
            is_stopping.set()
        for future in futures:
            future.result()


def build_standby_command(clusters: list[DevCluster], action: str, active_index: int) -> list[str]:
    active, standby = clusters[active_index], clusters[1 - active_index]
    command = [active.executable, "standby", action, f"--address={active.address}"]
    return [*command, f"--standby={standby.address}", f"--credentials={active.secrets}/clients/admin"]


def try_standby_command(clusters: list[DevCluster], action: str, active_index: int) -> bool:
    command = build_standby_command(clusters, action, active_index)
    result = subprocess.run(command, check=False, capture_output=True, text=True)
    if result.returncode and action != "status":
        print_event(f"{action} has failed: {result.stderr.strip()}")
    return result.returncode == 0


class TwoClusterClient(Client):
    """Often discards the route of a partition, so that it keeps trying both clusters and would notice two active sides."""

    def classify_replies(self, partition: int, replies: list[Any]) -> tuple[checker.Outcome, Any]:
        result = super().classify_replies(partition, replies)
        if self.random.random() < 0.2:
            del self.routes[partition]
        return result


class FeedConsumer:
    """Runs `rushkv changes`, which appends to one file across restarts."""

    def __init__(self, cluster: DevCluster, user: str, *options: str) -> None:
        self.path = cluster.directory.with_suffix(f".{user}.jsonl")
        self.command = [cluster.executable, "changes", f"--address={cluster.address}", "--from-start"]
        self.command += [f"--credentials={cluster.secrets}/clients/{user}", f"--cursor={self.path}.cursor"]
        self.command += options
        self.has_crashed = False
        self.start_process()

    def start_process(self) -> None:
        with self.path.open("a") as output:
            self.process = subprocess.Popen(self.command, stdout=output)

    def stop_process(self) -> None:
        self.process.terminate()
        assert self.process.wait() in (0, -signal.SIGTERM), f"{self.command} has failed"

    def kill_process(self) -> None:
        self.process.kill()
        assert self.process.wait() == -signal.SIGKILL, f"{self.command} has failed"
        self.has_crashed = True

    def read_lines(self) -> list[str]:
        """Omits repeated events only after a crash, which permits them."""
        lines = self.path.read_text().splitlines()
        return list(dict.fromkeys(lines)) if self.has_crashed else lines

    def check_events(self, history: TypedHistory, has_been_standby: bool = False) -> Iterator[str]:
        def has_last_writes() -> bool:
            write_count = sum('}sequence"' in line for line in self.read_lines())
            return write_count >= sum(map(len, history.writes.values()))

        with contextlib.suppress(TimeoutError):
            wait_until(has_last_writes, "the last events", 20)
        self.stop_process()
        lines = self.read_lines()
        print_event(f"{self.path.name} has {len(lines)} events")
        yield from history.check_feed(lines, has_been_standby)


class RecoveryAudit:
    def __init__(self, arguments: argparse.Namespace, stack: contextlib.ExitStack) -> None:
        self.arguments, self.stack, self.random = arguments, stack, random.Random(arguments.seed)
        self.directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=arguments.directory)))
        self.history = TypedHistory(HASH_KEYS)
        secrets = self.directory / "secrets"
        run_credentials("create", secrets)
        run_credentials("add-user", secrets, "inbox", "--role=read-only", f"--key-prefix={KEY_PREFIX}")
        Connection.password = (secrets / "clients/default/password").read_text().strip()
        Connection.tls_context = ssl.create_default_context(cafile=secrets / "node/ca.pem")
        self.minio: Node | None = None
        self.archive_options = (
            self.start_minio() if arguments.minio else [f"archive={self.directory}/archive"]
        )
        (self.directory / "archive").mkdir()

    def start_minio(self) -> list[str]:
        port, root = self.arguments.base_port + MINIO_PORT_OFFSET, self.directory / "minio"
        (root / "data/backups").mkdir(parents=True)
        command = ["env", "MINIO_ROOT_USER=rushkv", "MINIO_ROOT_PASSWORD=test-secret", "MINIO_UPDATE=off"]
        command += ["MINIO_BROWSER=off", "MINIO_CI_CD=on", self.arguments.minio, "server", "--quiet"]
        command += [f"--address=127.0.0.1:{port}", f"--certs-dir={root}/certificates", f"{root}/data"]
        self.minio = Node({"pid": self.stack.enter_context(run_process(command)).pid, "address": ""})

        def is_listening() -> bool:
            with socket.socket() as probe:
                return probe.connect_ex(("127.0.0.1", port)) == 0

        wait_until(is_listening, "the start of MinIO")
        keys = "access-key-id = 'rushkv'\nsecret-access-key = 'test-secret'\nregion = 'us-east-1'"
        (root / "bucket.toml").write_text(f"{keys}\nendpoint = 'http://127.0.0.1:{port}'")
        return ["archive=s3://backups/rushkv", f"archive-credentials={root}/bucket.toml"]

    def start_cluster(self, index: int, server_count: int, partition_count: int) -> DevCluster:
        options = ["--memory=256MiB", "--managers=1"]
        cluster = DevCluster(
            server_count=server_count,
            partition_count=partition_count,
            options=options + [f"--server-option={each}" for each in self.archive_options],
            is_secure=True,
            data_directory=self.directory / f"cluster-{index}",
            base_port=self.arguments.base_port + index * SECOND_CLUSTER_PORT_OFFSET,
        )
        return self.stack.enter_context(cluster)

    def start_consumer(self, cluster: DevCluster, user: str, *options: str) -> FeedConsumer:
        consumer = FeedConsumer(cluster, user, *options)
        self.stack.callback(lambda: consumer.process.kill())
        return consumer

    def create_client(self, kind: str, addresses: str) -> Client:
        return Client(kind, addresses.split(","), 30 if kind == "proxy" else 1, self.random.random())

    def list_writers(self, proxy_address: str) -> list[tuple[Client, Callable[[Client], object]]]:
        def write_hash_key(hash_keys: list[str], client: Client) -> None:
            self.history.record_write(client, hash_keys[int(len(hash_keys) * client.random.random() ** 2)])

        steps = [
            functools.partial(write_hash_key, HASH_KEYS[each::WRITER_COUNT]) for each in range(WRITER_COUNT)
        ]
        return [(self.create_client("proxy", proxy_address), step) for step in steps]

    def run_background_load(self, cluster: DevCluster) -> contextlib.AbstractContextManager[object]:
        command = [cluster.executable, "bench", f"--address={cluster.address}", "--duration=3600", "--json"]
        command += [f"--credentials={cluster.secrets}/clients/default", f"--rate={self.arguments.rate}"]
        return run_process([*command, f"--workload={REPOSITORY}/workloads/writes.json", "--trace=/dev/null"])

    @contextlib.contextmanager
    def keep_random_fault(self, cluster: DevCluster) -> Iterator[None]:
        server, fault = self.random.choice(cluster.servers), self.random.choice(FAULTS)
        print_event(f"{fault} {server.address}")
        with contextlib.ExitStack() as stack:
            if fault == "kill all":
                for each in cluster.servers:
                    each.send_signal(signal.SIGSTOP)
            for each in cluster.servers if fault == "kill all" else [server]:
                stack.enter_context(each.keep_frozen() if fault == "freeze" else each.keep_stopped())
            if self.minio and self.random.random() < 0.3:
                print_event("freeze MinIO")
                stack.enter_context(self.minio.keep_frozen())
            yield
            time.sleep(self.random.uniform(0.2, 2))
        cluster.wait_until_healthy()

    def run_archive_command(self, cluster: DevCluster, *arguments: str) -> str:
        options = [f"--{each}" for each in self.archive_options]
        return cluster.run_admin("archive", *arguments, *options).strip()

    def wait_for_archive(self, cluster: DevCluster, seeding_count: int = 0) -> int:
        """Waits until the archive covers the present, and all short TTLs have expired. Each seeding is a gap.

        Returns the start of the last restorable range, in milliseconds.
        """
        end_ms = 1000 * (get_time() + MAX_SHORT_TTL_SECONDS + 0.1)
        ranges: list[list[int]] = []

        def is_covered() -> bool:
            result = cluster.try_admin(
                "archive", "status", "--json", *(f"--{each}" for each in self.archive_options)
            )
            ranges[:] = json.loads(result.stdout)["ranges"] if result.stdout else []
            assert len(ranges) <= 1 + seeding_count, f"the archive has a gap: {ranges}"
            return bool(ranges and ranges[-1][1] > end_ms)

        wait_until(is_covered, "a complete archive")
        return ranges[-1][0]

    def restore_keys(self, cluster: DevCluster, restore_time: float, *options: str) -> None:
        text = datetime.datetime.fromtimestamp(restore_time, datetime.UTC).isoformat(timespec="milliseconds")
        options = (*options, f"--time={text}", "--apply", f"--scratch-dir={self.directory}")
        print_event(self.run_archive_command(cluster, "restore", *options))

    def check_states(self, proxy_address: str, restore_times: dict[str, float]) -> Iterator[str]:
        with contextlib.closing(self.create_client("proxy", proxy_address)) as client:
            for hash_key, restore_time in restore_times.items():
                yield from self.history.check_restore(client, hash_key, restore_time)

    def record_faults(self, cluster: DevCluster, consumer: FeedConsumer) -> list[float]:
        """Injects faults, and drains a server last. Returns a time within each fault, and one after it."""
        times = []
        for index in range(self.arguments.fault_count):
            time.sleep(1)
            with self.keep_random_fault(cluster):
                times.append(get_time() + self.random.uniform(-0.02, 0.15))
                if index % 3 == 2:
                    consumer.stop_process()
                    consumer.start_process()
            times.append(get_time())
        print_event(f"drain {cluster.servers[0].address}")
        times.append(get_time() + 0.3)
        cluster.run_admin("drain", cluster.servers[0].address)
        time.sleep(2)
        return [*times, get_time()]

    def audit_restores(self) -> Iterator[str]:
        source, target = self.start_cluster(0, 4, 16), self.start_cluster(1, 3, 8)
        proxy, target_proxy = (self.stack.enter_context(each.run_proxy()) for each in (source, target))
        source.run_admin("changes", "enable")
        consumer = self.start_consumer(source, "default", "--prefix={user:")
        restricted_consumer = self.start_consumer(source, "inbox")
        with self.run_background_load(source), run_clients(self.list_writers(proxy.address)):
            # The first writes reach the archive through its snapshots.
            time.sleep(5)
            source.run_admin("archive", "enable", "--interval=2s")
            self.wait_for_archive(source)
            times = self.record_faults(source, consumer)
        self.wait_for_archive(source)
        yield from consumer.check_events(self.history)
        selected_keys = [each for each in HASH_KEYS if f"{{{each}".startswith(KEY_PREFIX)]
        restricted_history = TypedHistory([])
        restricted_history.writes = {each: self.history.writes[each] for each in selected_keys}
        yield from restricted_consumer.check_events(restricted_history)
        for restore_time in self.random.sample(times, self.arguments.restore_count):
            self.restore_keys(target, restore_time)
            yield from self.check_states(target_proxy.address, dict.fromkeys(HASH_KEYS, restore_time))
        restore_times = dict.fromkeys(HASH_KEYS, get_time())
        with self.run_background_load(source):
            for option, hash_keys in (
                (f"--prefix={KEY_PREFIX}", selected_keys),
                ("--hash-key=user:2", ["user:2"]),
            ):
                restore_time = self.random.choice(times)
                with ThreadPoolExecutor(1) as executor:
                    restore = executor.submit(self.restore_keys, source, restore_time, option)
                    time.sleep(self.random.uniform(0, 1))
                    with source.servers[1].keep_frozen():
                        time.sleep(1)
                    restore.result()
                restore_times |= dict.fromkeys(hash_keys, restore_time)
                yield from self.check_states(proxy.address, restore_times)
        # The timeout kills the first command, and the second resumes its restore.
        source.admin_timeout_seconds = self.random.uniform(1, 4)
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.restore_keys(source, times[0])
        source.admin_timeout_seconds = None
        self.restore_keys(source, times[0])
        yield from self.check_states(proxy.address, dict.fromkeys(HASH_KEYS, times[0]))

    def switch_repeatedly(self, clusters: list[DevCluster]) -> None:
        """Runs each switchover beside a fault of a server, and kills `replicate` or the command during some."""
        build_command = functools.partial(build_standby_command, clusters)
        try_command = functools.partial(try_standby_command, clusters)
        for index in range(self.arguments.fault_count):
            with run_process(build_command("replicate", 0)) as agent:
                wait_until(functools.partial(try_command, "status", index % 2), "a following standby")
                time.sleep(1)
                print_event(f"switch from cluster {index % 2}")
                with run_process(build_command("switch", index % 2)) as command:
                    time.sleep(self.random.uniform(0, 0.3))
                    with self.keep_random_fault(self.random.choice(clusters)):
                        if victim := self.random.choice((agent, command, None)):
                            victim.kill()
                    command.wait()
                wait_until(functools.partial(try_command, "switch", index % 2), "a switchover")
        self.stack.enter_context(run_process(build_command("replicate", 0)))

    def audit_switchovers(self) -> Iterator[str]:
        clusters = [self.start_cluster(0, 4, 16), self.start_cluster(1, 3, 16)]
        proxy = self.stack.enter_context(clusters[0].run_proxy("--reply-timeout=15000"))
        for cluster in clusters:
            cluster.run_admin("changes", "enable")
        clusters[1].run_admin("archive", "enable", "--interval=2s")
        assert try_standby_command(clusters, "attach", 0)
        consumer = self.start_consumer(clusters[0], "default", "--prefix={user:")
        recorder = Recorder(16, self.arguments.seed)

        def send_request(client: Client) -> None:
            if client.kind == "readonly" and client.random.random() < 0.7:
                recorder.read_latest_write(client)
            else:
                recorder.send_small_request(client)

        addresses = [server.address for cluster in clusters for server in cluster.servers]
        clients = [self.create_client("proxy", proxy.address) for _ in range(3)]
        kinds = ("cluster", "cluster", "readonly")
        clients += [TwoClusterClient(kind, addresses, 1, self.random.random()) for kind in kinds]
        steps = self.list_writers(proxy.address) + [(client, send_request) for client in clients]
        with self.run_background_load(clusters[0]), run_clients(steps):
            time.sleep(3)
            with run_process(build_standby_command(clusters, "replicate", 0)):
                wait_until(lambda: try_standby_command(clusters, "status", 0), "a following standby")
                range_start = self.wait_for_archive(clusters[1], seeding_count=1)
            self.switch_repeatedly(clusters)
            restore_time = get_time()
            time.sleep(1)
        recorder.read_final_logs(proxy.address)
        print_event(str(Counter((each.client, each.outcome) for each in recorder.history.operations)))
        yield from checker.check_history(recorder.history)
        last_range_start = self.wait_for_archive(clusters[1], seeding_count=1)
        assert last_range_start <= range_start, f"the archive has a gap before {last_range_start}"
        yield from self.check_states(proxy.address, dict.fromkeys(HASH_KEYS, get_time()))
        yield from consumer.check_events(self.history, has_been_standby=True)
        self.restore_keys(clusters[self.arguments.fault_count % 2], restore_time)
        yield from self.check_states(proxy.address, dict.fromkeys(HASH_KEYS, restore_time))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("subject", choices=["restores", "switchovers"], help="both include the change feed")
    parser.add_argument("--base-port", type=int, default=9000)
    parser.add_argument("--directory", help="the parent of the data directories")
    parser.add_argument("--minio", help="the executable of MinIO [default: the archive is a directory]")
    parser.add_argument("--fault-count", type=int, default=8)
    parser.add_argument("--restore-count", type=int, default=4, help="the restores into a second cluster")
    parser.add_argument("--rate", type=int, default=3000, help="the unrecorded writes per second")
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    with contextlib.ExitStack() as stack:
        audit = RecoveryAudit(arguments, stack)
        violations = list(
            audit.audit_restores() if arguments.subject == "restores" else audit.audit_switchovers()
        )
        print_event(
            f"{sum(map(len, audit.history.writes.values()))} writes; compared {audit.history.feature_counts}"
        )
        assert audit.history.feature_counts.keys() == FEATURES, "the compared keys lack a feature"
    checker.print_violations(violations)
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
