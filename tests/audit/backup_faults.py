"""Episodes that read from a backup as soon as a write that it may not know has been acknowledged."""

import contextlib
import time
from concurrent.futures import Future, ThreadPoolExecutor

from checker import MAX_OUTAGE_SECONDS, Operation
from dev_cluster import Node
from faults import FaultInjector
from lease_faults import BLOCK_DELAY_SECONDS, READ_SECONDS
from recorder import Client, get_time


class BackupReadProbe(contextlib.ExitStack):
    """Picks a partition, and makes each of its members cache a new hash key."""

    def __init__(self, injector: FaultInjector, prefix: str = "probe") -> None:
        super().__init__()
        cluster, self.injector, self.recorder = injector.cluster, injector, injector.recorder
        cluster.wait_until_healthy()
        self.status = injector.random.choice(cluster.fetch_partitions())
        self.members = cluster.list_members(self.status)
        self.hash_key = self.recorder.create_hash_key(self.status["id"], prefix)
        self.proxy = self.create_client("proxy", cluster.proxy)
        self.readers = [self.create_client("readonly", member.address) for member in self.members]
        self.executor = self.enter_context(ThreadPoolExecutor(len(self.readers) + 1))
        self.record_write(self.proxy)
        for read in self.start_reads():
            read.result()

    def create_client(self, kind: str, address: str) -> Client:
        return self.enter_context(contextlib.closing(Client(kind, [address], 60, 0)))

    def record_write(self, client: Client) -> Operation:
        return self.recorder.record_operation(client, self.hash_key, self.recorder.create_token())

    def start_reads(self) -> list[Future[Operation]]:
        """Starts a read at each former member, and gives them the time to answer."""
        reads = [
            self.executor.submit(self.recorder.record_operation, each, self.hash_key) for each in self.readers
        ]
        time.sleep(READ_SECONDS)
        return reads

    def read_after_write(self, situation: str, nodes: list[Node]) -> None:
        """Counts `situation` if the write succeeds, and no node of `nodes` answers the next read at once."""
        time.sleep(BLOCK_DELAY_SECONDS)
        write, reads = self.record_write(self.proxy), dict(zip(self.members, self.start_reads(), strict=True))
        self.injector.situation_counts[situation] += write.outcome == "ok" and not any(
            reads[node].done() and reads[node].result().outcome == "ok" for node in nodes
        )


def evict_backup(injector: FaultInjector) -> None:
    """A backup misses a write. It reaches nobody, or only the managers, or resumes with the read in its socket."""
    with BackupReadProbe(injector, injector.random.choice(("probe", "probe", "value"))) as probe:
        backup, link_fault = (
            injector.random.choice(probe.members[1:]),
            f"block {probe.members[0].peer_address}",
        )
        fault = injector.random.choice(("block *", "block-receive *", "freeze", "stall-disk", link_fault))
        with injector.apply_fault(backup, fault):
            probe.read_after_write("read held or refused by an evicted backup", [backup])


def hide_commit(injector: FaultInjector) -> None:
    """The primary syncs a write after its backups, and acknowledges it when it can no longer tell them."""
    with BackupReadProbe(injector) as probe:
        primary = probe.members[0]
        writer = probe.create_client("fixed", primary.address)
        probe.record_write(writer)
        with injector.apply_fault(primary, "stall-disk"):
            time.sleep(BLOCK_DELAY_SECONDS)
            write = probe.executor.submit(probe.record_write, writer)
            time.sleep(0.003)
            for rules in ("stall-disk\nblock *", "block *"):
                primary.set_fault(rules)
                time.sleep(BLOCK_DELAY_SECONDS)
            with contextlib.suppress(TimeoutError):
                is_acknowledged = write.result(READ_SECONDS).outcome == "ok"
                injector.situation_counts["read of an unannounced commit"] += is_acknowledged
            probe.start_reads()


def isolate_two_members(injector: FaultInjector, min_seconds: float = MAX_OUTAGE_SECONDS + 2) -> None:
    """A primary and a backup can send, but hear only each other. The whole split counts as outage time."""
    with BackupReadProbe(injector) as probe:
        start, pair = get_time(), [probe.members[0], injector.random.choice(probe.members[1:])]
        with injector.isolate_nodes(pair, "block-receive"):
            probe.read_after_write("read held or refused by two former members", pair)
            time.sleep(max(0, start + min_seconds - get_time()))


def isolate_member_with_manager(injector: FaultInjector) -> None:
    """A member reaches only the managers' leader, which reaches no other manager and must confirm no read."""
    cluster = injector.cluster
    with BackupReadProbe(injector) as probe:
        member = injector.random.choice(probe.members)
        with injector.isolate_nodes([member, cluster.find_leader()]):
            probe.read_after_write("read held or refused beside a deposed manager", [member])
