//! Finds out which cluster the configured addresses mean. The server that answers first may belong to another one.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use rushkv_types::ClusterId;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};

use super::{ClientConfig, Connection};
use crate::settings::MAX_TIMEOUT;

/// How long the other servers may take after the first answer.
const AGREEMENT_TIMEOUT: Duration = Duration::from_millis(250);

impl ClientConfig {
    /// Pins the cluster of most configured addresses, or else the one that all answering servers name. Fails if they
    /// disagree. Does nothing if a cluster is pinned, or if no server names one.
    pub async fn discover_cluster(&self) -> io::Result<()> {
        if self.settings.cluster.get_cluster().is_some() {
            return Ok(());
        }
        let (config, mut attempts) = (Arc::new(self.clone()), JoinSet::new());
        for address in BTreeSet::from_iter(self.settings.addresses.iter().cloned()) {
            let config = config.clone();
            attempts.spawn(async move {
                let (_, cluster) = Connection::open_unchecked(&address, &config).await.ok()?;
                Some((address, cluster))
            });
        }
        let (majority_count, mut deadline) =
            (attempts.len() / 2 + 1, Instant::now() + self.settings.connection_timeout.min(MAX_TIMEOUT) * 4);
        let mut votes: BTreeMap<ClusterId, Vec<String>> = BTreeMap::new();
        while let Ok(Some(answer)) = timeout_at(deadline, attempts.join_next()).await {
            let Some((address, cluster)) = answer? else { continue };
            deadline = deadline.min(Instant::now() + AGREEMENT_TIMEOUT);
            let Some(cluster) = cluster else { continue };
            votes.entry(cluster).or_default().push(address);
            if votes[&cluster].len() >= majority_count {
                votes.retain(|other, _| *other == cluster);
                break;
            }
        }
        if votes.len() > 1 {
            let describe = |(cluster, addresses): (ClusterId, Vec<String>)| {
                format!("{cluster} at {}", addresses.join(", "))
            };
            let clusters: Vec<_> = votes.into_iter().map(describe).collect();
            return Err(io::Error::other(format!(
                "the addresses belong to different clusters: {}; correct --address, or pass --cluster",
                clusters.join(" and ")
            )));
        }
        votes
            .into_keys()
            .try_for_each(|cluster| self.settings.cluster.check_cluster(Some(cluster)))
            .map_err(io::Error::other)
    }
}
