#!/usr/bin/env python3
"""Kills, delays and overlaps restores, hides and deletes their objects, and kills a feed consumer, at random times. Exits 1 on a violation.

A restore that exits 0 must equal the recorded history. It needs the environment of tests/audit/run.
"""

import argparse
import contextlib
import datetime
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import checker
from dev_cluster import DevCluster
from recorder import get_time
from recovery_audit import HASH_KEYS, RecoveryAudit, print_event, run_clients

DISTURBANCES = ["kill", "freeze", "overlap", "hide", "kill server"]
CONSUMER_KILL_COUNT = 6


class InterruptionAudit(RecoveryAudit):
    # The duration of a restore without a disturbance. Each disturbance starts at a random fraction of it.
    restore_seconds = 0.0

    def record_writes(self, source: DevCluster) -> tuple[list[float], list[str]]:
        """Returns the time of each kill of the consumer, and the violations of the feed."""
        proxy = self.stack.enter_context(source.run_proxy())
        source.run_admin("changes", "enable")
        source.run_admin("archive", "enable", "--interval=1s")
        consumer = self.start_consumer(source, "default")
        times = []
        with run_clients(self.list_writers(proxy.address)):
            self.wait_for_archive(source)
            for _ in range(CONSUMER_KILL_COUNT):
                time.sleep(self.random.uniform(0, 1.5))
                times.append(get_time())
                consumer.kill_process()
                consumer.start_process()
        self.wait_for_archive(source)
        return times, list(consumer.check_events(self.history))

    def start_restore(self, cluster: DevCluster, restore_time: float) -> subprocess.Popen[bytes]:
        text = datetime.datetime.fromtimestamp(restore_time, datetime.UTC).isoformat(timespec="milliseconds")
        command = [cluster.executable, "admin", f"--address={cluster.address}"]
        command += [f"--credentials={cluster.secrets}/clients/admin", "archive", "restore", "--apply"]
        command += [f"--time={text}", f"--scratch-dir={self.directory}", f"--{self.archive_options[0]}"]
        process = self.stack.enter_context(subprocess.Popen(command, stdout=subprocess.DEVNULL))
        self.stack.callback(process.kill)
        return process

    def remove_random_objects(self, count: int) -> dict[Path, Path]:
        """Moves objects out of the archive. Returns the new path of each."""
        paths = sorted(each for each in (self.directory / "archive").rglob("*") if each.is_file())
        moved_paths = {}
        for index, path in enumerate(self.random.sample(paths, count)):
            with contextlib.suppress(FileNotFoundError):
                moved_paths[path] = path.rename(self.directory / f"object-{index}")
        return moved_paths

    def disturb_restore(self, cluster: DevCluster, restore_time: float, disturbance: str) -> bool:
        """Returns whether the last command to end has exited 0."""
        process = self.start_restore(cluster, restore_time)
        delay_seconds = self.random.uniform(0, self.restore_seconds)
        print_event(f"{disturbance} after {delay_seconds:.2f} s")
        time.sleep(delay_seconds)
        if disturbance == "kill":
            process.kill()
        elif disturbance == "freeze":
            # The second command takes over, and the first one then continues with its outdated view.
            process.send_signal(signal.SIGSTOP)
            status = self.start_restore(cluster, restore_time).wait()
            process.send_signal(signal.SIGCONT)
            return 0 in (process.wait(), status)
        elif disturbance == "overlap":
            status = self.start_restore(cluster, restore_time).wait()
            return 0 in (process.wait(), status)
        elif disturbance == "hide":
            moved_paths = self.remove_random_objects(10)
            process.wait()
            for path, moved_path in moved_paths.items():
                moved_path.rename(path)
        else:
            with self.keep_random_fault(cluster):
                pass
        return process.wait() == 0

    def audit_interruptions(self) -> Iterator[str]:
        source, target = self.start_cluster(0, 3, 8), self.start_cluster(1, 3, 4)
        times, violations = self.record_writes(source)
        yield from violations
        proxy = self.stack.enter_context(target.run_proxy())
        start_time = get_time()
        self.restore_keys(target, times[-1])
        self.restore_seconds = get_time() - start_time
        for _ in range(self.arguments.round_count):
            restore_time = self.random.choice(times)
            expected_times = dict.fromkeys(HASH_KEYS, restore_time)
            for disturbance in self.random.sample(DISTURBANCES, 2):
                if self.disturb_restore(target, restore_time, disturbance):
                    yield from self.check_states(proxy.address, expected_times)
            self.restore_keys(target, restore_time)
            yield from self.check_states(proxy.address, expected_times)
        print_event("delete objects")
        self.remove_random_objects(3)
        if self.start_restore(target, times[0]).wait() == 0:
            yield from self.check_states(proxy.address, dict.fromkeys(HASH_KEYS, times[0]))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--base-port", type=int, default=9000)
    parser.add_argument("--directory", help="the parent of the data directories")
    parser.add_argument("--round-count", type=int, default=10, help="each disturbs one restore twice")
    parser.add_argument("--seed", type=int, default=1)
    parser.set_defaults(minio=None)
    with contextlib.ExitStack() as stack:
        violations = list(InterruptionAudit(parser.parse_args(), stack).audit_interruptions())
    checker.print_violations(violations)
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
