"""Checks a recorded history against the promises.

Every write appends a unique token to the log of its hash key, and updates the other keys of that hash key
in the same transaction. The final log therefore is the order of the writes, and each reply gives an index
in that order. Linearizability needs no search: the indexes must agree with real time.
"""

import bisect
import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from typing import Literal

MAX_OUTAGE_SECONDS = 10
MAX_PRINTED_VIOLATION_COUNT = 10

Outcome = Literal["ok", "refused", "unknown"]


@dataclass(slots=True)
class Operation:
    """One attempt. The attempts of one RKV.ONCE request share a token."""

    hash_key: str
    partition: int
    client: str
    is_write: bool
    start: float
    end: float
    outcome: Outcome
    token: str = ""
    # The number of writes that each key reflects. The first entry is the length of the log.
    write_counts: list[int] = field(default_factory=list)
    # The token of the latest write, according to each key that stores it.
    latest_tokens: list[str] = field(default_factory=list)
    version: int | None = None
    error: str = ""
    # The id of the pipeline, if any. The history lists the operations of a pipeline in request order.
    pipeline: str = ""
    # Whether it is a long request by the definition of docs/design/storage.md.
    is_long: bool = False


@dataclass(slots=True)
class ExpiryRead:
    """A read of a key whose only creation was acknowledged before `start`."""

    key: str
    # The expiry time, or None if later commands change it.
    deadline: float | None
    start: float
    end: float
    is_present: bool


@dataclass
class History:
    operations: list[Operation] = field(default_factory=list)
    # Pushes (`is_write`) and pops of job lists, each of which has one producer. A pop's token is its item.
    list_operations: list[Operation] = field(default_factory=list, kw_only=True)
    # Writes of constant values, of which only the availability is checked.
    bulk_writes: list[Operation] = field(default_factory=list, kw_only=True)
    expiry_reads: list[ExpiryRead] = field(default_factory=list)
    final_logs: dict[str, list[str]] = field(default_factory=dict)
    # Disjoint intervals in which several nodes were faulty, so that partitions were allowed to stop.
    multiple_fault_intervals: list[tuple[float, float]] = field(default_factory=list)
    # By partition, disjoint intervals in which its log replica may have been half full, so that long writes could wait.
    log_replica_intervals: dict[int, list[tuple[float, float]]] = field(default_factory=dict)
    expiry_tolerance_seconds: float = 0.05


def find_inversions(ranked: list[tuple[int, Operation]]) -> Iterator[tuple[Operation, Operation]]:
    """Yields pairs in which the first was answered before the second started, but has the higher rank."""
    answered = sorted((each for each in ranked if each[1].outcome == "ok"), key=lambda each: each[1].end)
    end_times = [operation.end for _, operation in answered]
    maxima = answered[:1]
    for entry in answered[1:]:
        maxima.append(entry if entry[0] > maxima[-1][0] else maxima[-1])
    for rank, operation in ranked:
        earlier_count = bisect.bisect_left(end_times, operation.start)
        if earlier_count and maxima[earlier_count - 1][0] > rank:
            yield maxima[earlier_count - 1][1], operation


def check_log(operations: list[Operation], log: list[str]) -> Iterator[str]:
    indexes = {token: index for index, token in enumerate(log, 1)}
    yield from (
        f"exactly-once: {token} is applied {count} times"
        for token, count in Counter(log).items()
        if count > 1
    )
    attempts = defaultdict(list)
    for operation in operations:
        if operation.is_write and operation.outcome != "refused":
            attempts[operation.token].append(operation)
    yield from (
        f"refusal: {token} is applied, but was refused or never sent"
        for token in log
        if token not in attempts
    )

    ranked = []
    for token, sent in attempts.items():
        if token in indexes:
            # A write takes effect between the start of its first attempt and its first acknowledgement.
            first = min(sent, key=lambda each: each.start)
            end = min((each.end for each in sent if each.outcome == "ok"), default=math.inf)
            ranked.append(
                (
                    2 * indexes[token],
                    Operation(
                        first.hash_key, first.partition, first.client, True, first.start, end, "ok", token
                    ),
                )
            )
    versions = set()
    pipeline_ranks: dict[str, int] = {}
    for operation in (each for each in operations if each.outcome == "ok"):
        count = operation.write_counts[0]
        if len(set(operation.write_counts)) > 1 or len(set(operation.latest_tokens)) > 1:
            yield f"atomicity: the keys disagree in {operation}"
        if operation.is_write:
            if indexes.get(operation.token) != count:
                yield f"durability: the final index is {indexes.get(operation.token)} for {operation}"
        elif count > len(log) or any(
            token != (log[count - 1] if count else "") for token in operation.latest_tokens
        ):
            yield f"linearizability: the final log lacks the state read by {operation}"
        else:
            ranked.append((2 * count + 1, operation))
        if operation.pipeline:
            rank = 2 * count + (not operation.is_write)
            if rank < pipeline_ranks.get(operation.pipeline, 0):
                yield f"order: {operation} took effect before an earlier command of its pipeline"
            pipeline_ranks[operation.pipeline] = rank
        if operation.version is not None:
            versions.add((count, operation.version))
    for earlier, later in find_inversions(ranked):
        yield f"linearizability: {later} is ordered before {earlier}"
    for lower, higher in itertools.pairwise(sorted(versions)):
        if lower[0] == higher[0] or lower[1] >= higher[1]:
            yield f"order: {operations[0].hash_key} has the (index, version) pairs {lower} and {higher}"


def check_partition_versions(operations: Iterable[Operation]) -> Iterator[str]:
    partitions = defaultdict(list)
    for operation in operations:
        if operation.is_write and operation.version is not None:
            partitions[operation.partition].append((operation.version, operation))
    for partition, ranked in partitions.items():
        for version, count in Counter(version for version, _ in ranked).items():
            if count > 1:
                yield f"order: {count} writes of partition {partition} have version {version}"
        for earlier, later in find_inversions(ranked):
            yield f"order: {later} has a lower version than {earlier}"


def check_job_list(operations: list[Operation]) -> Iterator[str]:
    """Requires a list that has been emptied. Each pop with an unknown outcome may have taken one item."""
    pushes = {each.token: each for each in operations if each.is_write and each.outcome != "refused"}
    pops = [each for each in operations if not each.is_write and each.token]
    pop_counts = Counter(each.token for each in pops)
    for token, count in pop_counts.items():
        if token not in pushes:
            yield f"refusal: {token} is popped, but its push was refused or never sent"
        elif count > 1:
            yield f"exactly-once: {token} is popped {count} times"
    indexes = {token: index for index, token in enumerate(pushes) if pushes[token].outcome == "ok"}
    missing_tokens = indexes.keys() - pop_counts.keys()
    if len(missing_tokens) > sum(not each.is_write and each.outcome == "unknown" for each in operations):
        yield f"durability: no pop returned {[pushes[token] for token in sorted(missing_tokens)[:3]]}"
    for earlier, later in find_inversions(
        [(indexes[each.token], each) for each in pops if each.token in indexes]
    ):
        yield f"order: {later} popped an older item than {earlier}"


def check_expiry(reads: Iterable[ExpiryRead], tolerance_seconds: float) -> Iterator[str]:
    absent_since: dict[str, float] = {}
    for read in sorted(reads, key=lambda each: each.end):
        if not read.is_present:
            absent_since.setdefault(read.key, read.end)
            if read.deadline is not None and read.end < read.deadline - tolerance_seconds:
                yield f"expiry: absent before the deadline: {read}"
        elif read.start > absent_since.get(read.key, math.inf):
            yield f"expiry: present after it was absent: {read}"
        elif read.deadline is not None and read.start > read.deadline + tolerance_seconds:
            yield f"expiry: present after the deadline: {read}"


def compute_outage(operation: Operation, history: History) -> float:
    """Returns the duration of `operation` outside the intervals in which it was allowed to wait."""
    intervals = history.multiple_fault_intervals
    if operation.is_write and operation.is_long:
        intervals = intervals + history.log_replica_intervals.get(operation.partition, [])
    overlaps = (min(end, operation.end) - max(start, operation.start) for start, end in intervals)
    return operation.end - operation.start - sum(overlap for overlap in overlaps if overlap > 0)


def check_availability(history: History) -> Iterator[str]:
    """The proxy retries for 15 s, so each of its requests measures the outage of one partition."""
    for operation in (each for each in history.operations + history.bulk_writes if each.client == "proxy"):
        if operation.end - operation.start <= MAX_OUTAGE_SECONDS:
            if operation.outcome != "ok":
                yield f"availability: the proxy failed {operation}"
        elif (outage := compute_outage(operation, history)) > MAX_OUTAGE_SECONDS:
            yield f"availability: an outage of {outage:.1f} s in {operation}"


def check_history(history: History) -> list[str]:
    """Returns the violations. Each starts with the name of its promise and a colon."""
    by_hash_key = defaultdict(list)
    for operation in history.operations:
        by_hash_key[operation.hash_key].append(operation)
    by_list_key = defaultdict(list)
    for operation in history.list_operations:
        by_list_key[operation.hash_key].append(operation)
    return [
        *(each for operations in by_list_key.values() for each in check_job_list(operations)),
        *(
            each
            for key, operations in by_hash_key.items()
            for each in check_log(operations, history.final_logs[key])
        ),
        *check_partition_versions(history.operations),
        *check_expiry(history.expiry_reads, history.expiry_tolerance_seconds),
        *check_availability(history),
    ]


def print_violations(violations: list[str]) -> None:
    """Prints the first violations of each promise, and then the counts."""
    counts = Counter[str]()
    for violation in violations:
        counts[promise := violation.split(":")[0]] += 1
        if counts[promise] <= MAX_PRINTED_VIOLATION_COUNT:
            print(violation)
    print(f"violations: {len(violations)}", *(f"({name}: {count})" for name, count in counts.items()))
