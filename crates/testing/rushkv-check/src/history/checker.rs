//! Checks a whole history, and explains what is wrong with it.

use std::collections::BTreeMap;
use std::fmt::{self, Write};

use rushkv_types::{Duration, PartitionId, Version, get_hash_key, get_partition};
use serde::Serialize;

use super::command::Command;
use super::model::Expected;
use super::record::{History, Operation, Outcome, Reply, Timestamp};
use super::scans::{derive_observations, find_page};
use super::search::{Search, Verdict};
use super::state::{Call, State};

/// Servers keep time in whole milliseconds, both when they set a deadline and when they test it.
const TIME_RESOLUTION: Duration = Duration::from_millis(2);
const MAX_VIOLATIONS: usize = 20;
const MAX_CONTEXT_WRITES: usize = 7;
const MAX_CONTEXT_READS: usize = 3;
const MAX_CONTEXT_FAILED_WRITES: usize = 7;
const MAX_LINE_CHARACTERS: usize = 400;

/// The assumptions under which a history is checked.
#[derive(Clone, Debug)]
pub struct CheckSettings {
    /// The cluster's partition count. Versions are compared within a partition.
    pub partition_count: u32,
    /// The largest difference between the clocks of two recorders. Zero if they share a clock.
    pub clock_error: Duration,
    /// How much earlier or later than its TTL a key may expire: the largest difference between the wall
    /// clocks of two servers, plus their drift over the longest TTL.
    pub expiry_tolerance: Duration,
    /// The search of one hash key is inconclusive after this many steps, plus 100 for each operation.
    pub max_search_steps: u64,
}

impl Default for CheckSettings {
    fn default() -> Self {
        Self {
            partition_count: 2048,
            clock_error: Duration::ZERO,
            expiry_tolerance: Duration::ZERO,
            max_search_steps: 5_000_000,
        }
    }
}

/// The kind of a [`Violation`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ViolationKind {
    /// A lost, repeated, torn or stale operation, a wrong reply, or a wrong expiry (P1, P2 or P4).
    NotLinearizable,
    /// Two writes of one partition have the same version (P3).
    DuplicateVersion,
    /// A write has a lower version than one that completed before it began (P3).
    VersionOrder,
    /// The search reached its step limit, so the history is not known to be correct.
    Inconclusive,
}

/// One reason why a history does not pass.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Violation {
    /// The rule that was broken.
    pub kind: ViolationKind,
    /// The partition concerned.
    pub partition: PartitionId,
    /// The completion time of the operation that revealed the violation.
    pub time: Timestamp,
    /// A counterexample of a few lines.
    pub description: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?} in partition {}: {}", self.kind, self.partition, self.description)
    }
}

/// The result of [`check_history`]. The history passes only if `violations` is empty.
#[derive(Clone, Debug, Default, Serialize)]
pub struct CheckReport {
    /// The earliest violations, at most 20.
    pub violations: Vec<Violation>,
    /// The number of operations with a reply.
    pub completed_count: u64,
    /// The number of operations that were refused.
    pub failed_count: u64,
    /// The number of operations with an unknown outcome.
    pub uncertain_count: u64,
    /// The number of hash keys searched.
    pub hash_key_count: u64,
    /// The number of model transitions evaluated.
    pub step_count: u64,
}

/// Checks that each hash key of `history` is linearizable, and that the versions of each partition are
/// unique and agree with real time.
pub fn check_history(history: &History, settings: &CheckSettings) -> CheckReport {
    let mut report = CheckReport::default();
    let mut writes = Vec::new();
    for operation in &history.operations {
        match operation.outcome {
            Outcome::Completed { .. } => report.completed_count += 1,
            Outcome::Failed => report.failed_count += 1,
            Outcome::Uncertain => report.uncertain_count += 1,
        }
        if let Some(version) = operation.get_write_version() {
            writes.push((settings.get_partition(operation), version, operation));
        }
    }
    writes.sort_by_key(|&(partition, version, _)| (partition, version));
    for partition_writes in writes.chunk_by(|first, second| first.0 == second.0) {
        report.violations.extend(check_versions(partition_writes, settings));
    }
    let observations = derive_observations(history, settings.partition_count);
    let mut operations_by_hash_key: BTreeMap<&[u8], Vec<&Operation>> = BTreeMap::new();
    for operation in history.operations.iter().filter(|other| find_page(other).is_none()).chain(&observations)
    {
        let hash_key = get_hash_key(operation.request.get_first_key().as_bytes());
        operations_by_hash_key.entry(hash_key).or_default().push(operation);
    }
    for operations in operations_by_hash_key.values() {
        report.hash_key_count += 1;
        let violation = check_hash_key(operations, settings, &mut report.step_count);
        report.violations.extend(violation);
    }
    report.violations.sort_by_key(|violation| violation.time);
    report.violations.truncate(MAX_VIOLATIONS);
    report
}

impl CheckSettings {
    fn get_partition(&self, operation: &Operation) -> PartitionId {
        get_partition(operation.request.compute_slot(), self.partition_count)
    }
}

/// Returns the first violation among the `writes` of one partition, which are sorted by version.
fn check_versions(
    writes: &[(PartitionId, Version, &Operation)],
    settings: &CheckSettings,
) -> Option<Violation> {
    let mut latest_invoked = writes[0].2;
    for pair in writes.windows(2) {
        let [(_, previous_version, previous), (partition, version, operation)] = [pair[0], pair[1]];
        let completed_at = operation.completed_at.saturating_add(settings.clock_error.as_nanos() as u64);
        let (kind, summary, other) = if version == previous_version {
            (ViolationKind::DuplicateVersion, "two writes have the same version", previous)
        } else if completed_at < latest_invoked.invoked_at {
            (ViolationKind::VersionOrder, "a later write has a lower version", latest_invoked)
        } else {
            latest_invoked = std::cmp::max_by_key(latest_invoked, operation, |write| write.invoked_at);
            continue;
        };
        let description = format!("{summary}\n  {}\n  {}", format_line(operation), format_line(other));
        return Some(Violation {
            kind,
            partition,
            time: operation.completed_at.max(other.completed_at),
            description,
        });
    }
    None
}

fn check_hash_key(
    operations: &[&Operation],
    settings: &CheckSettings,
    step_count: &mut u64,
) -> Option<Violation> {
    let clock_error = settings.clock_error.as_nanos() as u64;
    let mut calls: Vec<_> =
        operations.iter().filter_map(|operation| Call::parse_operation(operation, clock_error)).collect();
    remove_unused_watches(&mut calls);
    calls.sort_by_key(|call| (call.time.latest, call.reply.is_none()));
    let expiry_tolerance =
        (settings.expiry_tolerance + settings.clock_error + TIME_RESOLUTION).as_nanos() as u64;
    let mut search = Search::new(&calls, expiry_tolerance);
    let verdict = search.find_linearization(settings.max_search_steps + 100 * calls.len() as u64);
    *step_count += search.step_count;
    let (kind, time, description) = match verdict {
        Verdict::Linearizable => return None,
        Verdict::Impossible { call_index, state, expected } => (
            ViolationKind::NotLinearizable,
            calls[call_index].operation.completed_at,
            describe_counterexample(operations, &calls, &calls[call_index], &state, &expected),
        ),
        Verdict::Inconclusive => {
            let uncertain_count = calls.iter().filter(|call| call.reply.is_none()).count();
            let description = format!(
                "no verdict after {} steps on the hash key of {} ({} operations, {uncertain_count} uncertain)",
                search.step_count,
                operations[0].request.get_first_key(),
                calls.len(),
            );
            (ViolationKind::Inconclusive, operations[operations.len() - 1].completed_at, description)
        }
    };
    Some(Violation { kind, partition: settings.get_partition(operations[0]), time, description })
}

/// Removes each `WATCH` command whose transaction cannot have committed. It would only enlarge the search.
fn remove_unused_watches(calls: &mut Vec<Call<'_>>) {
    let used_watches: Vec<_> = (calls.iter())
        .filter(|call| call.operation.request.is_transaction() && call.reply != Some(&Reply::Null))
        .filter_map(|call| call.operation.request.get_connection_watch())
        .collect();
    calls.retain(|Call { operation: Operation { request, .. }, .. }| {
        request.is_transaction()
            || request.get_connection_watch().is_none_or(|watch| used_watches.contains(&watch))
    });
}

/// Shows the call that cannot be linearized, a state that leads up to it, and the nearest related calls.
/// Failed writes are no calls, but one that was applied may be the cause, so they are taken from `operations`.
fn describe_counterexample(
    operations: &[&Operation],
    calls: &[Call<'_>],
    failing: &Call<'_>,
    state: &State<'_>,
    expected: &[Expected],
) -> String {
    let mut text = format!("no valid order explains\n  {}", format_line(failing.operation));
    let mut append_line = |line: String| {
        let _ = write!(text, "\n{line}");
    };
    let alternatives: Vec<_> = expected.iter().map(Expected::to_string).collect();
    append_line(format!("the longest valid order expects {}, with", format_line(alternatives.join(" or "))));
    for key in &failing.keys {
        append_line(match state.objects.get(key) {
            None => format!("  {key} absent"),
            Some(object) => format!("  {key} = {}", format_line(format_args!("{object:?}"))),
        });
    }
    let is_related = |operation: &&Operation| {
        let commands = operation.request.get_commands().iter().map(|text| Command::parse_text(text));
        !std::ptr::eq(*operation, failing.operation)
            && operation.invoked_at <= failing.time.latest
            && commands.flat_map(|command| command.list_keys()).any(|key| failing.keys.contains(&key))
    };
    let mut related: Vec<_> = calls.iter().map(|call| call.operation).filter(is_related).collect();
    related.sort_by_key(|operation| operation.completed_at);
    let (writes, reads): (Vec<_>, Vec<_>) =
        related.into_iter().partition(|operation| operation.request.is_write());
    let is_failed_write =
        |operation: &&Operation| operation.outcome == Outcome::Failed && operation.request.is_write();
    let mut failed_writes: Vec<_> =
        operations.iter().copied().filter(is_failed_write).filter(is_related).collect();
    failed_writes.sort_by_key(|operation| operation.completed_at);
    let sections = [
        ("writes", writes, MAX_CONTEXT_WRITES),
        ("failed writes", failed_writes, MAX_CONTEXT_FAILED_WRITES),
        ("reads", reads, MAX_CONTEXT_READS),
    ];
    for (name, operations, max_count) in sections.into_iter().filter(|section| !section.1.is_empty()) {
        append_line(format!("the latest {name} of these keys:"));
        for operation in &operations[operations.len().saturating_sub(max_count)..] {
            append_line(format!("  {}", format_line(operation)));
        }
    }
    text
}

fn format_line(value: impl fmt::Display) -> String {
    let line = value.to_string();
    match line.char_indices().nth(MAX_LINE_CHARACTERS) {
        Some((index, _)) => format!("{}...", &line[..index]),
        None => line,
    }
}
