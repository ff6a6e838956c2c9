"""Episodes in which a partition loses two members, and cannot complete a copy."""

import contextlib
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from checker import MAX_OUTAGE_SECONDS
from dev_cluster import Node
from faults import DISK_FAULTS, FaultInjector
from machine import Machine
from manager_faults import erase_managers, recover_managers
from recorder import IMPORTED_HASH_KEY, Client, get_time

LOSS_FAULTS = ("kill", "kill", "freeze", "block *")
# A long write has up to 1 MiB. With the least --memory, the log replicas of a server are half full at 3.75 MiB.
FITTING_WRITE_COUNT = 3


@dataclass
class Loss:
    """Each stack ends a fault when it is closed."""

    member_faults: list[contextlib.ExitStack]
    import_stall: contextlib.ExitStack
    # False if an earlier eviction has left some partition with only the two lost members.
    has_survivors: bool


@contextlib.contextmanager
def start_loss(injector: FaultInjector) -> Iterator[Loss]:
    """Makes two members of the partition of IMPORTED_HASH_KEY fail, together or in sequence."""
    cluster, partition = injector.cluster, injector.recorder.get_partition(IMPORTED_HASH_KEY)
    nodes = injector.random.sample(cluster.list_members(cluster.fetch_partitions()[partition]), 2)
    with contextlib.ExitStack() as first, contextlib.ExitStack() as second, contextlib.ExitStack() as stall:
        for server in cluster.servers:
            Machine(server).set_imports_stalled(True)
            stall.callback(Machine(server).set_imports_stalled, False)
        first.enter_context(injector.apply_fault(nodes[0], injector.random.choice(LOSS_FAULTS)))
        time.sleep(
            injector.random.choice((0, injector.random.uniform(0, 0.1), injector.random.uniform(0, 2)))
        )
        second.enter_context(injector.apply_fault(nodes[1], injector.random.choice(LOSS_FAULTS)))
        time.sleep(0.2)  # Lets the managers decide the last proposals of the lost servers.
        has_survivors = all(
            set(cluster.list_members(each)) - set(nodes) for each in cluster.fetch_partitions()
        )
        yield Loss([first, second], stall, has_survivors)


def end_faults(injector: FaultInjector, faults: list[contextlib.ExitStack]) -> None:
    """Ends `faults` in random order, within about 2 s."""
    for stack in injector.random.sample(faults, len(faults)):
        time.sleep(injector.random.uniform(0, 3.2 / len(faults)))
        stack.close()


def write_to_imported_partition(injector: FaultInjector) -> float:
    """Records writes and reads of a new hash key, and returns their duration."""
    recorder, start = injector.recorder, get_time()
    hash_key = recorder.create_hash_key(recorder.get_partition(IMPORTED_HASH_KEY))
    with contextlib.closing(Client("proxy", [injector.cluster.proxy], 60, 0)) as client:
        for _ in range(3):
            recorder.record_operation(client, hash_key, recorder.create_token())
            recorder.record_operation(client, hash_key)
    return get_time() - start


def find_primary_and_log_replica(injector: FaultInjector) -> list[Node]:
    """Returns an empty list if the partition has no log replica."""
    status = injector.cluster.fetch_partitions()[injector.recorder.get_partition(IMPORTED_HASH_KEY)]
    members = injector.cluster.list_members(status)
    log_replicas = [
        each for each in members if f"{each.address} has only the log" in status.get("problem", "")
    ]
    return [members[0], log_replicas[0]] if log_replicas else []


def fill_log_replica(injector: FaultInjector, end_time: float) -> None:
    """Writes values of 1 MiB to the partition of IMPORTED_HASH_KEY until `end_time`."""
    recorder = injector.recorder
    hash_key = recorder.create_hash_key(recorder.get_partition(IMPORTED_HASH_KEY), "value")
    with contextlib.closing(Client("proxy", [injector.cluster.proxy], 60, 0)) as client:
        while get_time() < end_time:
            operation = recorder.record_operation(client, hash_key, recorder.create_token())
            injector.situation_counts["long write held by a log replica"] += (
                operation.end - operation.start > MAX_OUTAGE_SECONDS / 2
            )


def lose_two_members(injector: FaultInjector) -> None:
    """The loss outlasts the permitted outage and counts as outage time, so only a log replica can end it."""
    start, partitions = get_time(), set[int]()
    with ThreadPoolExecutor(1) as executor, start_loss(injector) as loss:
        end_time = get_time() + MAX_OUTAGE_SECONDS + 2
        writer = executor.submit(fill_log_replica, injector, end_time if loss.has_survivors else 0)
        while loss.has_survivors and get_time() < end_time:
            write_to_imported_partition(injector)
            statuses = injector.cluster.fetch_partitions()
            partitions |= {each["id"] for each in statuses if "has only the log" in each.get("problem", "")}
            time.sleep(0.2)
        injector.situation_counts["log replica for 12 s"] += bool(find_primary_and_log_replica(injector))
        end_time = get_time()
    writer.result()
    long_writes = [each for each in injector.history.operations if each.is_write and each.is_long]
    reply_times = sorted(
        each.end for each in long_writes if each.partition in partitions and each.end > start
    )
    if len(reply_times) >= FITTING_WRITE_COUNT:
        interval = (reply_times[FITTING_WRITE_COUNT - 1], end_time)
        for partition in partitions:
            injector.history.log_replica_intervals.setdefault(partition, []).append(interval)
    if not loss.has_survivors:
        injector.history.multiple_fault_intervals.append((start, get_time()))


def lose_primary_of_log_replica(injector: FaultInjector) -> None:
    """Makes the only full copy fail after it has committed writes with a log replica."""
    random, start = injector.random, get_time()
    with start_loss(injector) as loss, contextlib.ExitStack() as primary_fault:
        if loss.has_survivors:
            write_to_imported_partition(injector)
        if members := loss.has_survivors and find_primary_and_log_replica(injector):
            fault = random.choice((*LOSS_FAULTS, *DISK_FAULTS))
            injector.situation_counts[f"{fault} of the primary of a log replica"] += 1
            primary_fault.enter_context(injector.apply_fault(members[0], fault))
            if fault not in DISK_FAULTS and random.random() < 0.4:
                injector.situation_counts["restart of that log replica"] += 1
                injector.inject_faults(members[1], [(random.uniform(0, 1), "kill", random.uniform(0, 0.5))])
            elif random.random() < 0.6:
                resume_with_former_members(injector, loss)
            end_faults(injector, [*loss.member_faults, loss.import_stall, primary_fault])
    injector.history.multiple_fault_intervals.append((start, get_time()))
    injector.cluster.wait_until_healthy()


def resume_with_former_members(injector: FaultInjector, loss: Loss) -> None:
    """Requires that the log replica and the former members serve while the primary stays away."""
    time.sleep(injector.random.uniform(0, 1))
    for stack in loss.member_faults:
        stack.close()
    seconds = write_to_imported_partition(injector)
    assert seconds < MAX_OUTAGE_SECONDS, f"a log replica and the former members served after {seconds:.1f} s"
    injector.situation_counts["handover from a log replica to a former member"] += 1


def restart_beside_log_replica(injector: FaultInjector) -> None:
    """Kills the remaining servers, or some of them and the managers' state, while a log replica has unique writes."""
    cluster, random, start = injector.cluster, injector.random, get_time()
    needs_rebuild = random.random() < 0.5
    with start_loss(injector) as loss:
        if loss.has_survivors:
            write_to_imported_partition(injector)
        members = find_primary_and_log_replica(injector)
        injector.situation_counts[f"{'rebuild' if needs_rebuild else 'restart'} beside a log replica"] += (
            bool(members)
        )
        if needs_rebuild:
            erase_managers(injector)
            nodes = random.sample(members, random.randint(0, len(members)))
        else:
            nodes = [node for node in cluster.nodes if not node.is_faulty]
        with contextlib.ExitStack() as kills:
            faults = [kills.enter_context(contextlib.ExitStack()) for _ in nodes] + loss.member_faults
            for node, stack in zip(nodes, faults, strict=False):
                stack.enter_context(injector.apply_fault(node, "kill"))
            end_faults(injector, faults)
        if needs_rebuild:
            recover_managers(cluster)
    injector.history.multiple_fault_intervals.append((start, get_time()))
