//! Describes the partitions of an [`Agent`] as text, as JSON and as metrics.

use std::collections::{BTreeMap, BTreeSet};

use rushkv_metrics::Report;
use rushkv_standby::{Agent, PairState, PairStatus, Side};
use rushkv_types::retention::LogGap;
use rushkv_types::standby::{Activation, ReplicaPosition, Role};
use rushkv_types::{Duration, Instant, PartitionId, WallTime};
use serde_json::{Value, json};

/// The status names at most this many partitions of a state.
const MAX_LISTED_COUNT: usize = 8;
const DIVERGED_ADVICE: &str = "the active side has lost writes in a forced recovery or a rollback, and only the copy may have them; \
    `standby promote --partitions` keeps them, and loses the later writes of the active side";

fn group_partitions(agent: &Agent) -> BTreeMap<PairState, Vec<PartitionId>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    agent
        .iter_partitions()
        .for_each(|(partition, pair, _)| groups.entry(pair.get_state()).or_default().push(partition));
    groups
}

/// Returns whether every partition has a complete copy that follows.
pub fn is_healthy(agent: &Agent) -> bool {
    agent
        .iter_partitions()
        .all(|(_, pair, _)| pair.get_state() == PairState::Following && !pair.is_copy_full())
}

/// Returns the error of some partition whose last call has failed.
pub fn find_error(agent: &Agent) -> Option<String> {
    agent
        .iter_partitions()
        .find_map(|(partition, _, error)| Some(format!("partition {partition}: {}", error?)))
}

/// Returns a line such as "2040 following, 8 seeding".
pub fn summarize_states(agent: &Agent) -> String {
    let counts = group_partitions(agent)
        .into_iter()
        .map(|(state, partitions)| format!("{} {}", partitions.len(), state.get_name()));
    counts.collect::<Vec<_>>().join(", ")
}

fn get_advice(state: PairState) -> Option<&'static str> {
    Some(match state {
        PairState::Following => return None,
        PairState::Seeding | PairState::Switching => "`standby replicate` finishes that",
        PairState::Stranded => {
            "the log of the active side does not continue the copy; `standby attach --replace` copies them again"
        }
        PairState::Superseded => {
            "save the output of `standby lost`, and then run `standby attach --replace` from the promoted cluster"
        }
        PairState::Conflicting => {
            "both sides accept writes; `standby replicate` stops the one that was not promoted last"
        }
        PairState::Unpaired => {
            "run `standby attach`, or `standby promote` if the active side has lost its data"
        }
        PairState::Unreachable => "a primary has not answered",
    })
}

fn is_active(pair: &PairStatus, side: Side) -> bool {
    pair.get_status(side).is_some_and(|status| {
        status.record.as_ref().is_none_or(|record| matches!(record.role, Role::Active(_)))
    })
}

/// Returns the number of partitions that `side` serves.
pub fn count_active_partitions(agent: &Agent, side: Side) -> usize {
    agent.iter_partitions().filter(|(_, pair, _)| is_active(pair, side)).count()
}

/// Returns the addresses of the other cluster that the records of `side` have.
pub fn list_peer_addresses(agent: &Agent, side: Side) -> Vec<String> {
    let records = agent.iter_partitions().filter_map(|(_, pair, _)| pair.get_status(side)?.record.as_ref());
    let addresses: BTreeSet<_> = records.flat_map(|record| &record.peer.addresses).cloned().collect();
    addresses.into_iter().collect()
}

/// Returns the output of `standby status`.
pub fn format_status(agent: &Agent) -> String {
    let describe_side = |(side, option): (Side, &str)| {
        let cluster =
            agent.iter_partitions().find_map(|(_, pair, _)| Some(pair.get_status(side)?.location.cluster));
        let active_count = count_active_partitions(agent, side);
        cluster.map_or(format!("{option}: unreachable"), |cluster| {
            format!("{option}: cluster {cluster} serves {active_count} partitions")
        })
    };
    let mut lines = Vec::from([(Side::First, "--address"), (Side::Second, "--standby")].map(describe_side));
    let missing_count: u64 =
        agent.iter_partitions().filter_map(|(_, pair, _)| pair.count_missing_entries()).sum();
    lines.push(format!(
        "partitions: {}; the copies lack {missing_count} log entries",
        summarize_states(agent)
    ));
    let diverged_partitions: BTreeSet<_> = (agent.iter_partitions())
        .filter_map(|(partition, pair, _)| (pair.find_gap() == Some(LogGap::Diverged)).then_some(partition))
        .collect();
    for (state, partitions) in group_partitions(agent) {
        let (diverged, others): (Vec<_>, _) =
            partitions.into_iter().partition(|id| diverged_partitions.contains(id));
        for (partitions, advice) in [(diverged, Some(DIVERGED_ADVICE)), (others, get_advice(state))] {
            let ids: Vec<_> = partitions.iter().take(MAX_LISTED_COUNT).map(ToString::to_string).collect();
            let suffix = if partitions.len() > ids.len() { ",..." } else { "" };
            let advice = advice.filter(|_| !ids.is_empty());
            lines.extend(
                advice.map(|advice| format!("{} ({}{suffix}): {advice}", state.get_name(), ids.join(","))),
            );
        }
    }
    let full_count = agent.iter_partitions().filter(|(_, pair, _)| pair.is_copy_full()).count();
    lines.extend((full_count > 0).then(|| {
        format!(
            "{full_count} copies store no write, not even a deletion, because a member has a full disk; add space to it, or delete \
             keys on the active side and run `standby attach --replace`"
        )
    }));
    lines.extend(find_error(agent));
    lines.join("\n")
}

/// Returns the output of `standby status --json`.
pub fn build_status_json(agent: &Agent) -> Value {
    let partitions = agent.iter_partitions().map(|(partition, pair, error)| {
        let active_sides = Side::ALL.into_iter().filter(|&side| is_active(pair, side));
        let clusters: Vec<_> = active_sides
            .filter_map(|side| Some(pair.get_status(side)?.location.cluster.to_string()))
            .collect();
        json!({
            "id": partition,
            "state": pair.get_state().get_name(),
            "active_clusters": clusters,
            "missing_entries": pair.count_missing_entries(),
            "error": error,
        })
    });
    json!({"healthy": is_healthy(agent), "partitions": partitions.collect::<Vec<_>>()})
}

/// Returns the last write of the other side that `side` has, for each partition that follows or has been promoted.
pub fn list_positions(agent: &Agent, side: Side) -> BTreeMap<PartitionId, ReplicaPosition> {
    let find_position = |role: &Role| match *role {
        Role::Active(Activation::Promotion(position)) => position,
        _ => role.get_position(),
    };
    let partitions = agent.iter_partitions();
    partitions
        .filter_map(|(partition, pair, _)| {
            Some((partition, find_position(&pair.get_status(side)?.record.as_ref()?.role)?))
        })
        .collect()
}

/// Returns one line for each of `positions`.
pub fn format_positions(positions: &BTreeMap<PartitionId, ReplicaPosition>) -> String {
    let format_time = |time: WallTime| {
        jiff::Timestamp::from_millisecond(time as i64).map_or(time.to_string(), |time| time.to_string())
    };
    let format_line = |(partition, position): (&PartitionId, &ReplicaPosition)| {
        format!(
            "partition {partition} has the writes through version {} at {}\n",
            position.cursor.entry.version,
            format_time(position.time)
        )
    };
    positions.iter().map(format_line).collect()
}

/// The metrics of `standby replicate`.
#[derive(Clone, Default)]
pub struct Metrics {
    partition_counts: BTreeMap<PairState, usize>,
    lag: Duration,
    copied_bytes: u64,
}

impl Metrics {
    pub fn new(agent: &Agent, now: Instant) -> Self {
        let partition_counts = group_partitions(agent)
            .into_iter()
            .map(|(state, partitions)| (state, partitions.len()))
            .collect();
        Self { partition_counts, lag: agent.compute_lag(now), copied_bytes: agent.get_copied_bytes() }
    }

    pub fn build_report(&self) -> Report {
        let mut report = Report::default();
        report.is_ready = self.partition_counts.keys().eq([&PairState::Following]);
        for (state, name) in PairState::NAMES {
            let count = self.partition_counts.get(&state).copied().unwrap_or(0);
            report.add_labeled_gauge(
                "standby_partitions",
                "Partitions by the state of their two sides.",
                &[("state", name)],
                count,
            );
        }
        report.add_duration_gauge(
            "standby_lag",
            "The age of the oldest write that the standby may lack.",
            self.lag,
        );
        report.add_counter(
            "standby_copied_bytes",
            "The pages and writes that this process has stored on the standby.",
            self.copied_bytes,
        );
        report
    }
}
