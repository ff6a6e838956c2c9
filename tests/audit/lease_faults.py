"""Episodes of pauses and clock faults. Most read from a former primary once its successor has acknowledged a write."""

import contextlib
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor, wait

from checker import ExpiryRead, Operation
from dev_cluster import Node
from faults import FaultInjector
from machine import Machine
from recorder import Client, get_time

MAX_PROBE_COUNT = 4
FREEZE_COUNT = 8
# A node polls its fault file every 10 ms.
BLOCK_DELAY_SECONDS = 0.012
# The time in which a thread sends a read, or a server that has a valid lease answers it.
READ_SECONDS = 0.1
SUSPENSION_SECONDS = 1.5
# Longer than the 2 s for which a server disputes a jump of the wall clocks.
TTL_SECONDS = 2.6


class StaleReadProbe(contextlib.ExitStack):
    """Picks a primary, and makes it renew the leases of some of its partitions."""

    def __init__(self, injector: FaultInjector) -> None:
        super().__init__()
        cluster, self.injector, self.recorder = injector.cluster, injector, injector.recorder
        cluster.wait_until_healthy()
        partitions = cluster.fetch_partitions()
        self.primary: Node = cluster.list_members(injector.random.choice(partitions))[0]
        self.targets = [
            (
                self.recorder.create_hash_key(partition["id"]),
                self.enter_context(contextlib.closing(Client("proxy", [cluster.proxy], 60, 0))),
                self.enter_context(contextlib.closing(Client("fixed", [self.primary.address], 60, 0))),
            )
            for partition in [each for each in partitions if each["primary"] == self.primary.address][
                :MAX_PROBE_COUNT
            ]
        ]
        self.executor = self.enter_context(ThreadPoolExecutor(2 * len(self.targets)))
        self.writes: list[Future[Operation]] = []
        self.reads: list[Future[Operation]] = []
        for hash_key, writer, reader in self.targets:
            self.recorder.record_operation(writer, hash_key, self.recorder.create_token())
            self.recorder.record_operation(reader, hash_key)

    def start_requests(self) -> None:
        """Starts a write through the proxy, and after its reply a read at the primary, in each partition."""

        def read_after_write(write: Future[Operation], reader: Client) -> Operation:
            return self.recorder.record_operation(reader, write.result().hash_key)

        for hash_key, writer, reader in self.targets:
            token = self.recorder.create_token()
            self.writes.append(self.executor.submit(self.recorder.record_operation, writer, hash_key, token))
            self.reads.append(self.executor.submit(read_after_write, self.writes[-1], reader))

    def wait_for_writes(self) -> None:
        wait(self.writes)
        time.sleep(READ_SECONDS)

    @contextlib.contextmanager
    def isolate_primary(self, fault: str = "block *") -> Iterator[None]:
        with self.injector.apply_fault(self.primary, fault):
            time.sleep(BLOCK_DELAY_SECONDS)
            yield
            self.wait_for_writes()
            end = get_time()
        self.injector.situation_counts["read held or refused by a former primary"] += sum(
            read.result().outcome != "ok" or read.result().end > end for read in self.reads
        )


def freeze_near_lease_end(injector: FaultInjector) -> None:
    """Freezes primaries for about the length of a lease. Most cannot learn of their replacement."""
    for _ in range(FREEZE_COUNT):
        fault = injector.random.choice(("block *", "block *", "block-receive *", "block-send *", ""))
        seconds = injector.random.uniform(0.02, 0.1)
        with (
            StaleReadProbe(injector) as probe,
            probe.isolate_primary(fault) if fault else contextlib.nullcontext(),
        ):
            probe.start_requests()
            injector.inject_faults(probe.primary, [(0, "freeze", seconds)])


def stop_clocks(injector: FaultInjector, clock_names: tuple[str, ...]) -> None:
    """Pauses a primary as a hypervisor may. It resumes with reads in its sockets, and receives no frame."""
    with StaleReadProbe(injector) as probe:
        machine = Machine(probe.primary)
        with probe.isolate_primary(), injector.apply_fault(probe.primary, "freeze"):
            injector.log_fault(probe.primary, f"stop {' and '.join(clock_names)} clock", 0)
            with machine.drift_clocks(clock_names, -100):
                probe.start_requests()
                probe.wait_for_writes()
        machine.correct_wall_clock()


def drift_clocks(injector: FaultInjector, clock_names: tuple[str, ...], primary_drift_percent: int) -> None:
    """Isolates a primary whose clocks are slow, while the monotonic clocks of the other servers are 10% fast."""
    with StaleReadProbe(injector) as probe, contextlib.ExitStack() as stack:
        for server in (each for each in injector.cluster.servers if each is not probe.primary):
            stack.enter_context(Machine(server).drift_clocks(("monotonic",), 10))
        stack.callback(Machine(probe.primary).correct_wall_clock)
        injector.log_fault(probe.primary, "drift", 0)
        with probe.isolate_primary(), Machine(probe.primary).drift_clocks(clock_names, primary_drift_percent):
            probe.start_requests()
            probe.wait_for_writes()


def suspend_cluster(injector: FaultInjector) -> None:
    """Pauses all nodes and their monotonic clocks, as a suspended host does. Later TTLs must not end early."""
    recorder, start = injector.recorder, get_time()
    with contextlib.ExitStack() as stack:
        for node in injector.cluster.nodes:
            stack.enter_context(injector.apply_fault(node, "freeze"))
        for node in injector.cluster.nodes:
            stack.enter_context(Machine(node).drift_clocks(("monotonic",), -100))
        time.sleep(SUSPENSION_SECONDS)
    injector.history.multiple_fault_intervals.append((start, get_time()))
    with contextlib.closing(Client("proxy", [injector.cluster.proxy], 60, 0)) as client:
        deadlines = {}
        for _ in range(5):
            key, start = f"expiring:{recorder.create_token()}", get_time()
            if client.execute_request(0, [("SET", key, 1, "PX", int(TTL_SECONDS * 1000))])[0] == "ok":
                deadlines[key] = (start + TTL_SECONDS, get_time() + TTL_SECONDS)
            time.sleep(0.02)
        end_time = get_time() + TTL_SECONDS + 0.2
        while get_time() < end_time:
            for key, (earliest, latest) in deadlines.items():
                start, (outcome, count) = get_time(), client.execute_request(0, [("EXISTS", key)])
                if outcome == "ok":
                    read = ExpiryRead(key, latest if count else earliest, start, get_time(), bool(count))
                    injector.history.expiry_reads.append(read)
            time.sleep(0.05)
