//! Prints the writes that a promotion has lost, from the change feed of the former side.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, BufWriter};

use anyhow::{Context, ensure};
use rushkv_client::{ChangeFeed, ClientConfig, FeedCursor, FeedError, FeedOptions};
use rushkv_standby::{Agent, PairState, Side};
use rushkv_types::retention::{LogCursor, LogGap};

use super::status::summarize_states;
use crate::changes::write_lines;

/// Prints the writes of the first side after the positions at which the second was promoted. `config` is that of the first.
pub async fn print_lost_writes(inspection: &Agent, config: ClientConfig) -> anyhow::Result<()> {
    let is_final = |state| !matches!(state, PairState::Conflicting | PairState::Unreachable);
    ensure!(
        inspection.iter_partitions().all(|(_, pair, _)| is_final(pair.get_state())),
        "the partitions are {}; `standby replicate` must reach the former cluster and stop it first",
        summarize_states(inspection)
    );
    let (mut starts, mut ends, mut cluster) = (BTreeMap::new(), Vec::new(), None);
    // The causes for which the output is not exact, and the time of the last write that the promoted side has.
    let (mut problems, mut copied_times) = (BTreeMap::new(), BTreeMap::new());
    for (partition, pair, _) in
        inspection.iter_partitions().filter(|(_, pair, _)| pair.get_state() == PairState::Superseded)
    {
        ensure!(
            pair.find_source() == Some(Side::Second),
            "--standby must name the promoted cluster, and --address the former one"
        );
        let status = pair.get_status(Side::First).expect("a superseded side has answered");
        let position = pair.find_lost_position(Side::First);
        if position.is_none() {
            problems.insert(
                partition,
                "has no record of its last copied write, so all retained writes are printed".to_owned(),
            );
        }
        // A forced recovery ends the cursors of consumers. Here it suffices that the log still has the entry.
        let recovery_epoch = status.cursor.recovery_epoch;
        starts.insert(partition, position.map(|position| LogCursor { recovery_epoch, ..position.cursor }));
        copied_times.insert(partition, position.map_or(0, |position| position.time));
        ends.push((partition, status.cursor.entry.version));
        cluster = Some(status.location.cluster.to_string());
    }
    let cursor = FeedCursor {
        cluster: cluster.context("no partition is superseded")?,
        partitions: starts.clone().into_iter().collect(),
    };
    let partitions = Some(cursor.partitions.keys().copied().collect());
    let mut feed =
        ChangeFeed::open(config, FeedOptions { partitions, cursor: Some(cursor), ..FeedOptions::default() })
            .await?;
    let (mut output, mut diverged_partitions) = (BufWriter::new(io::stdout().lock()), BTreeSet::new());
    while !ends.is_empty() {
        let mut events = match feed.receive_events().await {
            Err(FeedError::Gap { partition, gap }) => {
                problems.insert(partition, format!("has a gap: {gap}"));
                diverged_partitions.extend((gap == LogGap::Diverged).then_some(partition));
                feed.skip_gap(partition);
                continue;
            }
            result => result?,
        };
        // A diverged log is read from its start, which both sides have.
        events.retain(|event| {
            !diverged_partitions.contains(&event.partition) || event.time_ms > copied_times[&event.partition]
        });
        write_lines(&mut output, &events).context("cannot write to standard output")?;
        let cursors = feed.get_cursor().partitions;
        // A cursor that has not moved may be in a lost part of the log. The log has at least the entry that superseded it.
        ends.retain(|(partition, end)| {
            let cursor = cursors[partition]
                .filter(|cursor| Some(cursor.entry) != starts[partition].map(|start| start.entry));
            cursor.is_none_or(|cursor| cursor.entry.version < *end)
        });
    }
    let lines: Vec<_> =
        problems.iter().map(|(partition, cause)| format!("partition {partition} {cause}")).collect();
    ensure!(lines.is_empty(), "the output has all available writes, but is not exact:\n{}", lines.join("\n"));
    Ok(())
}
