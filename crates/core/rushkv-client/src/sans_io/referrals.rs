//! Follows partitions to a standby cluster, and back.
//!
//! An inactive partition refuses each call with a [`Referral`]. The servers alone ensure that only one side executes calls, and the
//! exactly-once records move with the data, so the client only has to find that side. Epochs of different clusters are not comparable.
//! So each partition uses the routes of one cluster, and those that other clusters push are kept for a later referral.

use std::collections::BTreeMap;

use rushkv_resp::native::Route;
use rushkv_types::standby::{Location, Referral};
use rushkv_types::{ClusterId, Duration, Epoch, FeatureVersion, Instant};

use super::calls::CallIndex;
use super::members::KnownBackups;
use super::{ClientCore, ServerIndex};
use crate::ReferralPolicy;

/// For this long after a referral, the new side is about to become active, so the calls that it refuses are repeated soon.
const ACTIVATION_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_ACTIVATION_BACKOFF_EXPONENT: u32 = 4;

/// What the client knows about a partition in a cluster that it does not use for it.
#[derive(Default)]
struct StandbyRoute {
    epoch: Epoch,
    server: ServerIndex,
    backups: KnownBackups,
}

/// It is empty until the first routes arrive.
#[derive(Default)]
pub(super) struct Referrals {
    /// The highest active feature version that a server of each cluster has reported.
    feature_versions: BTreeMap<ClusterId, FeatureVersion>,
    routes: BTreeMap<(ClusterId, usize), StandbyRoute>,
    /// The cluster of each partition, with the generation and the time of its referral.
    assignments: Vec<(ClusterId, u64, Instant)>,
    /// The number of partitions of each cluster that has any.
    partition_counts: BTreeMap<ClusterId, usize>,
}

impl super::Link {
    /// Returns whether the server may belong to an element of [`ClientCore::list_used_clusters`].
    pub fn may_belong_to(&self, cluster: Option<ClusterId>) -> bool {
        self.cluster.zip(cluster).is_none_or(|(own_cluster, cluster)| own_cluster == cluster)
    }
}

impl<Token> ClientCore<Token> {
    /// Returns the clusters from which the client needs routes. `None` stands for any, until the first routes arrive.
    pub(super) fn list_used_clusters(&self) -> smallvec::SmallVec<[Option<ClusterId>; 2]> {
        let clusters = self.referrals.partition_counts.keys().copied().map(Some);
        clusters.chain(self.referrals.assignments.is_empty().then_some(None)).collect()
    }

    /// Records that `sender` has reported `version` as active in its cluster.
    pub(super) fn record_feature_version(&mut self, sender: ServerIndex, version: FeatureVersion) {
        if let Some(cluster) = self.links[sender as usize].cluster {
            let known_version = self.referrals.feature_versions.entry(cluster).or_insert(version);
            *known_version = version.max(*known_version);
            self.update_feature_version();
        }
    }

    /// Selects the lowest feature version of the clusters in use. The previous one stays until one of them has reported.
    fn update_feature_version(&mut self) {
        let Referrals { feature_versions, partition_counts, .. } = &self.referrals;
        let versions = (feature_versions.iter())
            .filter(|(cluster, _)| partition_counts.is_empty() || partition_counts.contains_key(cluster));
        self.feature_version = versions.map(|(_, &version)| version).min().unwrap_or(self.feature_version);
    }

    /// Returns the entry for what `sender` reports about a partition, unless the partition uses the cluster of `sender`.
    #[inline]
    fn find_standby_route(
        &mut self,
        sender: ServerIndex,
        partition_index: usize,
    ) -> Option<&mut StandbyRoute> {
        let (used_cluster, ..) = *self.referrals.assignments.get(partition_index)?;
        let cluster = self.links[sender as usize].cluster.filter(|&cluster| cluster != used_cluster)?;
        Some(self.referrals.routes.entry((cluster, partition_index)).or_default())
    }

    /// Returns the backups of a partition in the cluster of `sender`, unless there is no such partition.
    pub(super) fn find_backups(
        &mut self,
        sender: ServerIndex,
        partition_index: usize,
    ) -> Option<&mut KnownBackups> {
        if self.find_standby_route(sender, partition_index).is_none() {
            return self.backups.get_mut(partition_index);
        }
        Some(&mut self.find_standby_route(sender, partition_index)?.backups)
    }

    /// Returns the index of a server that `sender` has named.
    pub(super) fn intern_named_server(&mut self, sender: ServerIndex, address: &str) -> ServerIndex {
        let (server, cluster) = (self.intern_server(address), self.links[sender as usize].cluster);
        let link = &mut self.links[server as usize];
        // A connection has shown the cluster of its server.
        if link.state == super::LinkState::Disconnected {
            link.cluster = cluster;
        }
        server
    }

    /// Keeps a `route` from `sender` for later, and returns true, unless its partition uses the cluster of `sender`.
    #[inline]
    pub(super) fn keep_standby_route(&mut self, sender: ServerIndex, route: Route<'_>) -> bool {
        let partition_index = route.partition.to_index();
        let Some(known) = self.find_standby_route(sender, partition_index) else { return false };
        if route.epoch > known.epoch {
            let server = self.intern_named_server(sender, route.address);
            let known =
                self.find_standby_route(sender, partition_index).expect("the entry has just been created");
            (known.epoch, known.server) = (route.epoch, server);
        }
        true
    }

    /// Starts all partitions in the cluster of the `sender` of the first routes.
    pub(super) fn assign_partitions(&mut self, sender: ServerIndex) {
        if let Some(cluster) = self.links[sender as usize].cluster.filter(|_| !self.partitions.is_empty()) {
            self.referrals.assignments = vec![(cluster, 0, Instant::ZERO); self.partitions.len()];
            self.referrals.partition_counts.insert(cluster, self.partitions.len());
            self.update_feature_version();
        }
    }

    /// Returns whether the latest refusal is a referral that ends its call.
    pub(super) fn is_referral_final(&self) -> bool {
        self.settings.referral_policy == ReferralPolicy::Fail
            && Referral::parse_error(&self.last_obstacle).is_some()
    }

    /// Moves the partition of the call `index` to another cluster, if the error that `sender` has just given it names one.
    #[cold]
    pub(super) fn follow_referral(&mut self, now: Instant, sender: ServerIndex, index: CallIndex) {
        if self.settings.referral_policy != ReferralPolicy::Follow {
            return;
        }
        let partition_index = self.get_partition_index(self.calls.get_call(index).slot);
        let Some((Referral { generation, location: Location { cluster, addresses } }, sender_cluster)) =
            Referral::parse_error(&self.last_obstacle).zip(self.links[sender as usize].cluster)
        else {
            return;
        };

        let (old_cluster, old_generation, referred_at) = self.referrals.assignments[partition_index];
        // During a switchover, each side refers to the other. The one that is about to be active names an earlier generation.
        if generation <= old_generation || old_cluster != sender_cluster || cluster == old_cluster {
            if now - referred_at < ACTIVATION_TIMEOUT {
                *self.get_next_retry_time(index) = None;
                let call = self.calls.get_call_mut(index);
                call.retry_count = call.retry_count.min(MAX_ACTIVATION_BACKOFF_EXPONENT);
            }
            return;
        }
        self.settings.cluster.accept_cluster(cluster);
        self.referrals.assignments[partition_index] = (cluster, generation, now);
        *self.referrals.partition_counts.entry(cluster).or_default() += 1;
        self.referrals.partition_counts.entry(old_cluster).and_modify(|count| *count -= 1);

        let servers: Vec<_> = addresses.iter().map(|address| self.intern_server(address)).collect();
        for &server in &servers {
            let link = &mut self.links[server as usize];
            (link.cluster, link.is_seed) = (Some(cluster), true);
        }
        // The primary in the referral is that of the first epoch, or else the cluster has a later route.
        let known = self.referrals.routes.remove(&(cluster, partition_index)).unwrap_or_default();
        let (epoch, server) =
            if known.epoch > Epoch::NONE { (known.epoch, known.server) } else { (Epoch::FIRST, servers[0]) };
        self.backups.resize(self.partitions.len(), KnownBackups::default());
        let (state, backups) = (
            &self.partitions[partition_index],
            std::mem::replace(&mut self.backups[partition_index], known.backups),
        );
        let old_route = StandbyRoute { epoch: state.epoch, server: state.server, backups };
        self.referrals.routes.insert((old_cluster, partition_index), old_route);
        self.set_route(partition_index, epoch, server);
        // Without a subscription, the routes of a cluster would become outdated.
        if self.referrals.partition_counts[&old_cluster] == 0 {
            self.referrals.partition_counts.remove(&old_cluster);
            self.referrals.routes.retain(|&(cluster, _), _| cluster != old_cluster);
        }
        self.update_feature_version();
        // The next tick subscribes to the cluster.
        self.next_tick_at = Instant::ZERO;
    }
}
