//! Prints the writes that a promotion has lost, from the change feed of the former side.

use std::io::{self, BufWriter};

use anyhow::{Context, ensure};
use rushkv_client::{ChangeFeed, ClientConfig, FeedCursor, FeedOptions};
use rushkv_standby::{Agent, PairState, Side};

use super::status::{list_positions, summarize_states};
use crate::changes::write_lines;

/// Prints the writes of the first side after the positions at which the second was promoted. `config` is that of the first.
pub async fn print_lost_writes(inspection: &Agent, config: ClientConfig) -> anyhow::Result<()> {
    let is_final = |state| !matches!(state, PairState::Conflicting | PairState::Unreachable);
    ensure!(
        inspection.iter_partitions().all(|(_, pair, _)| is_final(pair.get_state())),
        "the partitions are {}; `standby replicate` must reach the former cluster and stop it first",
        summarize_states(inspection)
    );
    let (positions, mut starts, mut ends) =
        (list_positions(inspection, Side::Second), Vec::new(), Vec::new());
    let mut cluster = None;
    for (partition, pair, _) in
        inspection.iter_partitions().filter(|(_, pair, _)| pair.get_state() == PairState::Superseded)
    {
        ensure!(
            pair.find_source() == Some(Side::Second),
            "--standby must name the promoted cluster, and --address the former one"
        );
        let status = pair.get_status(Side::First).expect("a superseded side has answered");
        let position = positions
            .get(&partition)
            .with_context(|| format!("partition {partition} was not following at its promotion"))?;
        starts.push((partition, Some(position.cursor)));
        ends.push((partition, status.cursor.entry.version));
        cluster = Some(status.location.cluster.to_string());
    }
    let cursor = FeedCursor {
        cluster: cluster.context("no partition is superseded")?,
        partitions: starts.into_iter().collect(),
    };
    let partitions = Some(cursor.partitions.keys().copied().collect());
    let mut feed =
        ChangeFeed::open(config, FeedOptions { partitions, cursor: Some(cursor), ..FeedOptions::default() })
            .await?;
    let mut output = BufWriter::new(io::stdout().lock());
    while !ends.is_empty() {
        write_lines(&mut output, &feed.receive_events().await?).context("cannot write to standard output")?;
        let cursors = feed.get_cursor().partitions;
        ends.retain(|(partition, end)| cursors[partition].is_none_or(|cursor| cursor.entry.version < *end));
    }
    Ok(())
}
