//! The leader's soft state about servers: heartbeats, reports and recent faults. A new leader starts empty.

use std::collections::BTreeMap;
use std::sync::Arc;

use rushkv_placement::Availability;
use rushkv_types::control::{Heartbeat, LogDetails, LogSuffix, ReplicaPosition, StoreReport};
use rushkv_types::extension::Extensions;
use rushkv_types::server_details::{ArchiveReport, PendingReturnCount, ServerDetails, UsersDigest};
use rushkv_types::starvation::{CpuDeficit, CpuUsage};
use rushkv_types::superseded::{SalvagedReplicas, SupersededReplica, SupersededReplicas};
use rushkv_types::{ClusterMap, Duration, EntryId, Instant, Member, PartitionId, StoreId};

use crate::ManagerSettings;
use crate::accusations::Accusations;
use crate::broken_links::{BrokenLinks, LinkView};
use crate::leader::HEARTBEAT_WINDOW;
use crate::link_checks::LinkChecks;
use crate::load::LoadTable;
use crate::outliers::{MIN_BUSY_PERCENT, Outliers, StoreSample};

/// Reports that follow the previous one sooner than this are not load samples.
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(700);
/// Reports are not load samples for this long after a twelfth of the stores were saturated.
const SATURATION_HOLD_PERIOD: Duration = Duration::from_secs(2);
/// A longer saturation may be the result of imbalance, so reports count again.
const MAX_SATURATION_PERIOD: Duration = Duration::from_secs(45);
/// A new leader needs the reports of all stores, and these need its tolerated wait, before it can compare them.
const MIN_OUTLIER_OBSERVATION: Duration = Duration::from_secs(3);
/// A recovery with data loss ignores the log of a stopped server, so a short absence timeout must not declare it stopped.
const MIN_STOPPED_SILENCE: Duration = Duration::from_secs(1);
/// Faults within this time of the previous one count as the same fault.
const FAULT_MERGE_WINDOW: Duration = Duration::from_secs(1);
/// A fault lengthens the stability period only if the store has been stable for less than this. On machines that stall, each
/// has a failover every few minutes.
const RELAPSE_WINDOW: Duration = Duration::from_secs(20);
/// One fault is forgotten for each period of this length without a fault.
const FAULT_DECAY_PERIOD: Duration = Duration::from_secs(120);
/// Limits the stability period to 128 times its base.
const MAX_FAULT_COUNT: u32 = 8;

/// What the leader has heard from the current incarnation of one store.
#[derive(Clone, Default)]
struct StoreActivity {
    incarnation: u64,
    /// The latest heartbeat of any incarnation, or of a process that has not registered yet.
    process_heard_at: Option<Instant>,
    /// The latest request for the release of the damaged store.
    quarantine_heard_at: Option<Instant>,
    /// The first and the latest message of an unregistered process that advertises the store's address.
    unregistered_period: Option<(Instant, Instant)>,
    /// The sender's clock at the latest heartbeat, and at the latest report.
    heartbeat_sent_at: Instant,
    report_sent_at: Instant,
    /// Absent until the first heartbeat to this leader.
    heard_at: Option<Instant>,
    /// The last time at which the store was up and fit, or was assumed to be.
    working_at: Instant,
    stable_at: Instant,
    fault_at: Instant,
    fault_count: u32,
    /// A map revision that the store lacks, and the time since which the leader has been sending it.
    missing_revision: Option<(u64, Instant)>,
    is_unfit: bool,
    /// Some primary of the store has no working backup.
    is_blocked: bool,
    report: Arc<StoreReport>,
    superseded: Arc<[SupersededReplica]>,
    return_count: Option<u32>,
    salvaged: Arc<SalvagedReplicas>,
    backup_read_rate: u32,
    details: Arc<ServerDetails>,
    archive_report: Option<Arc<ArchiveReport>>,
    users_digest: Option<UsersDigest>,
    cpu_deficit: CpuDeficit,
    cpu_usage: CpuUsage,
    has_clock_disagreement: bool,
    /// Sorted by partition.
    positions: Arc<[ReplicaPosition]>,
    log_details: Arc<LogDetails>,
    log_suffixes: Arc<BTreeMap<PartitionId, LogSuffix>>,
    positions_revision: u64,
    unsynced_partitions: Arc<[PartitionId]>,
}

impl StoreActivity {
    /// Records what accompanies a report that covers a whole interval.
    fn record_load(&mut self, backup_read_rate: u32, extensions: &Extensions) {
        self.backup_read_rate = backup_read_rate;
        self.details = Arc::new(extensions.get().ok().flatten().unwrap_or_default());
        self.archive_report = extensions.get().ok().flatten().map(Arc::new);
        self.users_digest = extensions.get().ok().flatten();
        // A server of 0.3.0 reports only whether it has had a backlog.
        let busy_percent = if self.report.is_saturated { 100 } else { 0 };
        self.cpu_usage =
            extensions.get().ok().flatten().unwrap_or(CpuUsage { busy_percent, ..CpuUsage::default() });
    }

    /// Records what a report says about the data that only this store has.
    fn record_kept_data(&mut self, extensions: &Extensions) {
        if let Ok(superseded) = extensions.get::<SupersededReplicas>() {
            update_shared_slice(&mut self.superseded, superseded.unwrap_or_default().0);
        }
        if let Ok(count) = extensions.get::<PendingReturnCount>() {
            self.return_count = Some(count.unwrap_or_default().0);
        }
    }

    fn is_saturated(&self) -> bool {
        self.cpu_usage.busy_percent >= MIN_BUSY_PERCENT
    }

    fn count_recent_faults(&self, now: Instant) -> u32 {
        let forgotten_count = (now - self.fault_at).as_secs() / FAULT_DECAY_PERIOD.as_secs();
        self.fault_count.saturating_sub(forgotten_count as u32)
    }
}

/// Replaces `shared` unless it equals `value`. Most heartbeats repeat the previous one, and each allocation is a cache miss.
fn update_shared_value<T: PartialEq>(shared: &mut Arc<T>, value: T) {
    if **shared != value {
        *shared = Arc::new(value);
    }
}

/// Replaces `shared` unless both it and `values` are empty.
fn update_shared_slice<T>(shared: &mut Arc<[T]>, values: Vec<T>) {
    if !shared.is_empty() || !values.is_empty() {
        *shared = values.into();
    }
}

/// One store, as a background job sees it.
#[derive(Clone)]
pub struct StoreView {
    pub availability: Availability,
    /// The current incarnation has sent a heartbeat within the absence timeout.
    pub is_up: bool,
    /// How long the store has not been both up and fit.
    pub absence: Duration,
    /// How much longer the store must work until it is [`Availability::Stable`].
    pub stable_in: Duration,
    /// See [`Heartbeat::positions_revision`]. It is 0 for a process that has not registered, and absent if none runs.
    pub positions_revision: Option<u64>,
    /// See [`Heartbeat::unsynced_partitions`]. It is empty unless the store is up.
    pub unsynced_partitions: Arc<[PartitionId]>,
    /// The store reports a disk problem or a shutdown, or receives nothing.
    pub is_unfit: bool,
    /// The store has a damaged table, and its process waits for the release.
    pub is_quarantined: bool,
    pub report: Arc<StoreReport>,
    /// The superseded replicas in the latest report.
    pub superseded: Arc<[SupersededReplica]>,
    /// The [`PendingReturnCount`] of the latest report, if this leader has one.
    pub return_count: Option<u32>,
    /// The positions whose replicas lack slots.
    pub salvaged: Arc<SalvagedReplicas>,
    /// See [`Heartbeat::backup_read_rate`]. It is 0 unless the store is up.
    pub backup_read_rate: u32,
    /// It is empty unless the store is up.
    pub details: Arc<ServerDetails>,
    /// It is absent unless the store is up.
    pub archive_report: Option<Arc<ArchiveReport>>,
    /// It is absent unless the store is up.
    pub users_digest: Option<UsersDigest>,
    /// See [`Heartbeat::has_clock_disagreement`]. It is false unless the store is up.
    pub has_clock_disagreement: bool,
    positions: Arc<[ReplicaPosition]>,
    pub log_details: Arc<LogDetails>,
    /// See [`Heartbeat::log_suffixes`].
    pub log_suffixes: Arc<BTreeMap<PartitionId, LogSuffix>>,
}

impl StoreView {
    /// Returns the log position that the store reports for `partition`, if the store is fit to use it.
    pub fn find_position(&self, partition: PartitionId) -> Option<&ReplicaPosition> {
        self.find_reported_position(partition).filter(|_| !self.is_unfit)
    }

    /// Returns the log position that the store reports for `partition`, fit or not.
    pub fn find_reported_position(&self, partition: PartitionId) -> Option<&ReplicaPosition> {
        let index = self.positions.binary_search_by_key(&partition, |position| position.partition).ok()?;
        self.is_up.then(|| &self.positions[index])
    }

    /// Returns the entry that precedes the log of the store's log replica of `partition`.
    pub fn find_log_base(&self, partition: PartitionId) -> Option<EntryId> {
        self.log_details.log_bases.iter().find(|(other, _)| *other == partition).map(|(_, base)| *base)
    }
}

/// The activity of all registered stores.
pub struct Liveness {
    stores: BTreeMap<StoreId, StoreActivity>,
    pub loads: LoadTable,
    pub outliers: Outliers,
    saturated_since: Instant,
    pub accusations: Accusations,
    broken_links: BrokenLinks,
    pub link_checks: LinkChecks,
    saturated_until: Instant,
    /// No store counts as lost before this time.
    replacement_start: Instant,
    /// The time since which this leader has been listening without interruption.
    listening_since: Instant,
    absence_timeout: Duration,
    replacement_timeout: Duration,
    stability_period: Duration,
}

impl Liveness {
    /// Starts to listen at `now`.
    pub fn new(settings: &ManagerSettings, now: Instant) -> Self {
        Self {
            stores: BTreeMap::new(),
            loads: LoadTable::default(),
            outliers: Outliers::default(),
            saturated_since: Instant::ZERO,
            accusations: Accusations::default(),
            broken_links: BrokenLinks::default(),
            link_checks: LinkChecks::new(now.0),
            saturated_until: Instant::ZERO,
            replacement_start: Instant::ZERO,
            listening_since: now,
            absence_timeout: settings.absence_timeout,
            replacement_timeout: settings.replacement_timeout,
            stability_period: settings.stability_period,
        }
    }

    /// Returns how long this leader has been listening without interruption.
    pub fn get_listening_duration(&self, now: Instant) -> Duration {
        now - self.listening_since
    }

    /// Records that this manager was frozen for `gap`, so the servers' silence proves nothing.
    pub fn excuse_silence(&mut self, gap: Duration, now: Instant) {
        self.listening_since = now;
        for activity in self.stores.values_mut() {
            activity.working_at = now.min(activity.working_at + gap);
        }
    }

    /// Restarts the replacement timeout of every store. The servers of a failed zone do not return at one
    /// instant, and the last ones must not be replaced as soon as they are too few to be a mass failure.
    pub fn postpone_replacements(&mut self, now: Instant) {
        self.replacement_start = now + self.replacement_timeout;
    }

    /// Records that a process runs on `store`, registered or not.
    pub fn record_process(&mut self, store: StoreId, now: Instant) {
        self.get_activity(store).process_heard_at = Some(now);
    }

    /// Records that the process of `store` asks for its release. It sends no heartbeats.
    pub fn record_quarantine(&mut self, store: StoreId, now: Instant) {
        self.get_activity(store).quarantine_heard_at = Some(now);
    }

    /// Records a heartbeat of the latest incarnation of a store. Returns whether it may call for a recovery or a repair.
    pub fn record_heartbeat(
        &mut self,
        map: &ClusterMap,
        sender: Member,
        heartbeat: Heartbeat,
        now: Instant,
    ) -> bool {
        let (absence_timeout, stability_period) = (self.absence_timeout, self.stability_period);
        let activity = self.get_activity(sender.store);
        if activity.incarnation != sender.incarnation {
            activity.incarnation = sender.incarnation;
            (activity.heartbeat_sent_at, activity.report_sent_at) = (Instant::ZERO, Instant::ZERO);
            (activity.report, activity.cpu_usage) = Default::default();
            activity.stable_at = activity.stable_at.max(now + stability_period);
        } else if heartbeat.sent_at < activity.heartbeat_sent_at {
            return false;
        }
        let is_fault =
            heartbeat.is_unfit || activity.heard_at.is_some() && now - activity.working_at >= absence_timeout;
        activity.heartbeat_sent_at = heartbeat.sent_at;
        activity.heard_at = Some(now);
        activity.is_unfit = heartbeat.is_unfit;
        activity.has_clock_disagreement = heartbeat.has_clock_disagreement;
        if !heartbeat.is_unfit {
            activity.working_at = now;
        }
        let mut positions = heartbeat.positions;
        positions.sort_by_key(|position| position.partition);
        let mut is_urgent = !positions.is_empty();
        update_shared_slice(&mut activity.positions, positions);
        activity.cpu_deficit = heartbeat.extensions.get().ok().flatten().unwrap_or_default();
        is_urgent |= activity.cpu_deficit >= CpuDeficit::STARVED && !activity.report.primaries.is_empty();
        update_shared_value(&mut activity.log_details, heartbeat.log_details);
        update_shared_value(&mut activity.log_suffixes, heartbeat.log_suffixes.into_iter().collect());
        if let Ok(salvaged) = heartbeat.extensions.get() {
            update_shared_value(&mut activity.salvaged, salvaged.unwrap_or_default());
        }
        activity.positions_revision = heartbeat.positions_revision;
        update_shared_slice(&mut activity.unsynced_partitions, heartbeat.unsynced_partitions);
        if let Some(mut report) = heartbeat.report {
            report.primaries.sort_by_key(|primary| primary.partition);
            activity.is_blocked = report.primaries.iter().any(|primary| !primary.failed_stores.is_empty());
            is_urgent |= activity.is_blocked;
            let is_full_interval = heartbeat.sent_at - activity.report_sent_at >= MIN_SAMPLE_INTERVAL;
            let report = Arc::new(report);
            activity.report_sent_at = heartbeat.sent_at;
            activity.report = report.clone();
            activity.record_kept_data(&heartbeat.extensions);
            if is_full_interval {
                activity.record_load(heartbeat.backup_read_rate, &heartbeat.extensions);
            }
            let is_saturated = activity.is_saturated();
            let is_sample = !self.detect_saturation(is_saturated, now) && is_full_interval;
            for primary in &report.primaries {
                if map
                    .partitions
                    .get(primary.partition.to_index())
                    .is_some_and(|current| current.primary == sender)
                {
                    self.loads.record_report(primary, is_sample);
                    if is_full_interval {
                        self.loads.record_recent_rate(primary);
                    }
                    self.accusations.record_report(primary, now);
                }
            }
        }
        if is_fault {
            self.record_fault(sender.store, now);
        }
        self.record_unreachable_learners(map, sender, heartbeat.unreachable_learners, now);
        self.link_checks.record_report(sender.store, heartbeat.link_report);
        is_urgent
    }

    fn record_unreachable_learners(
        &mut self,
        map: &ClusterMap,
        primary: Member,
        mut stores: Vec<StoreId>,
        now: Instant,
    ) {
        // A store that the manager does not hear either is absent, which has its own timeout.
        stores.retain(|&store| {
            map.get_current_member(store).is_some_and(|member| self.is_working(member, now))
        });
        let is_target = |store| {
            let mut configurations = map.partitions.iter();
            configurations.any(|configuration| {
                configuration.primary == primary && configuration.targets.contains(&store)
            })
        };
        self.broken_links.record_report(primary.store, &stores, is_target, now);
    }

    /// Returns the links between servers that do not work.
    pub fn build_link_view(&mut self, now: Instant) -> LinkView {
        self.broken_links.build_view(self.replacement_timeout.max(self.absence_timeout), now)
    }

    /// Returns the largest number of primaries for each store that lacks CPU time.
    pub fn update_primary_limits(&mut self, now: Instant) -> BTreeMap<StoreId, usize> {
        let stores = self
            .stores
            .iter()
            .filter(|(_, activity)| activity.heard_at.is_some_and(|time| now - time < self.absence_timeout));
        self.outliers.postpone_detection(self.listening_since + MIN_OUTLIER_OBSERVATION);
        let samples = stores.map(|(&store, activity)| {
            let member = Member { store, incarnation: activity.incarnation };
            let StoreActivity { ref report, backup_read_rate, cpu_usage, cpu_deficit, .. } = *activity;
            let is_shedding = !activity.details.shed_rates.is_empty();
            StoreSample::new(member, report, backup_read_rate, cpu_usage, cpu_deficit, is_shedding)
        });
        let limits = self.outliers.update_limits(&samples.collect::<Vec<_>>(), now);
        // The planner must know which partitions are hot, although a saturation suspends the estimates.
        let reports =
            limits.keys().filter_map(|store| self.stores.get(store)).filter(|store| store.is_saturated());
        reports
            .flat_map(|store| &store.report.primaries)
            .for_each(|primary| self.loads.publish_report(primary));
        limits
    }

    /// Returns whether the cluster is overloaded. The rates then show capacities, not the demand. Only the
    /// slowest stores may be saturated, because the clients' requests accumulate there.
    fn detect_saturation(&mut self, is_reporter_saturated: bool, now: Instant) -> bool {
        if is_reporter_saturated && now + SATURATION_HOLD_PERIOD / 2 >= self.saturated_until {
            let stores = self.stores.values().filter(|store| now - store.working_at < self.absence_timeout);
            if 12 * stores.clone().filter(|store| store.is_saturated()).count() >= stores.count() {
                if now >= self.saturated_until {
                    self.saturated_since = now;
                }
                self.saturated_until = now + SATURATION_HOLD_PERIOD;
                // The samples from just before the saturation show its onset.
                if now - self.saturated_since < MAX_SATURATION_PERIOD {
                    self.loads.discard_samples(now);
                }
            }
        }
        now < self.saturated_until && now - self.saturated_since < MAX_SATURATION_PERIOD
    }

    /// Records the map revision in a heartbeat, and returns whether the store evidently receives nothing.
    /// Such a store cannot take over or be appointed, however regular its heartbeats are.
    pub fn detect_receive_failure(
        &mut self,
        map: &ClusterMap,
        store: StoreId,
        revision: u64,
        now: Instant,
    ) -> bool {
        let (absence_timeout, listening_since) = (self.absence_timeout, self.listening_since);
        let missing_revision = &mut self.get_activity(store).missing_revision;
        if missing_revision.is_none_or(|(expected, _)| revision >= expected) {
            *missing_revision = (revision < map.revision).then_some((map.revision, now));
        }
        missing_revision.is_some_and(|(_, since)| now - since.max(listening_since) >= absence_timeout)
    }

    /// Delays the time at which `store` receives primaries again, for longer after each recent fault.
    pub fn record_fault(&mut self, store: StoreId, now: Instant) {
        let stability_period = self.stability_period;
        let activity = self.get_activity(store);
        if activity.fault_count == 0 || now - activity.fault_at >= FAULT_MERGE_WINDOW {
            let is_relapse = now - activity.stable_at < RELAPSE_WINDOW;
            activity.fault_count =
                (activity.count_recent_faults(now) + u32::from(is_relapse)).clamp(1, MAX_FAULT_COUNT);
        }
        activity.fault_at = now;
        activity.stable_at = now + stability_period * (1 << (activity.fault_count - 1));
    }

    /// Restarts the current stability period of `store`. An eviction does not lengthen the period: on a noisy
    /// network every server is evicted now and then, and the balancer would have no stable server left.
    pub fn record_eviction(&mut self, store: StoreId, now: Instant) {
        let stability_period = self.stability_period;
        let activity = self.get_activity(store);
        let exponent = activity.count_recent_faults(now).saturating_sub(1);
        activity.stable_at = activity.stable_at.max(now + stability_period * (1 << exponent));
    }

    /// Returns how long ago `store` sent a heartbeat, or how long the leader has listened if it sent none.
    pub fn get_silence(&self, store: StoreId, now: Instant) -> Duration {
        let heard_at = self.stores.get(&store).and_then(|activity| activity.heard_at);
        now - heard_at.unwrap_or(Instant::ZERO).max(self.listening_since)
    }

    /// Returns whether a store of `map` counts as working only because of a heartbeat that arrived before `time`.
    pub fn has_heartbeat_before(&self, map: &ClusterMap, time: Instant, now: Instant) -> bool {
        self.stores.iter().any(|(store, activity)| {
            activity.heard_at.is_some_and(|heard_at| heard_at < time && now - heard_at < self.absence_timeout)
                && map.get_current_member(*store).is_some()
        })
    }

    /// Returns whether every running store of `map` has finished the link check `check_id`, or is overdue. If the
    /// check `has_timed_out`, the remaining stores become overdue.
    pub fn poll_link_check(
        &mut self,
        map: &ClusterMap,
        check_id: u64,
        has_timed_out: bool,
        now: Instant,
    ) -> bool {
        let mut stores = map.stores.keys().copied().filter(|store| {
            let silence = self.get_silence(*store, now);
            let is_pending = match self.find_heartbeat_time(*store) {
                Some(_) => silence < self.absence_timeout && self.link_checks.is_pending(*store, check_id),
                None => silence < HEARTBEAT_WINDOW,
            };
            is_pending
                && map.get_current_member(*store).is_some()
                && !self.link_checks.results.overdue_stores.contains(store)
        });
        if !has_timed_out {
            return stores.next().is_none();
        }
        let stores: Vec<_> = stores.collect();
        self.link_checks.results.overdue_stores.extend(stores);
        true
    }

    /// Returns whether `store` has missed a heartbeat, is unfit, or cannot reach its backups. An idle pair of servers
    /// would not notice that by itself.
    pub fn is_suspect(&self, store: StoreId, now: Instant) -> bool {
        self.get_silence(store, now) >= HEARTBEAT_WINDOW
            || self.stores.get(&store).is_some_and(|activity| activity.is_unfit || activity.is_blocked)
    }

    /// Returns whether `store` has sent a heartbeat or has registered within `period`.
    pub fn is_recently_active(&self, store: StoreId, period: Duration, now: Instant) -> bool {
        self.get_silence(store, now) < period
            || self.stores.get(&store).is_some_and(|activity| now - activity.working_at < period)
    }

    /// Records a message of an unregistered process at the address of `store`, and returns the time of its first.
    pub fn record_unregistered_process(&mut self, store: StoreId, now: Instant) -> Instant {
        let absence_timeout = self.absence_timeout;
        let activity = self.get_activity(store);
        let period = activity.unregistered_period.filter(|(_, latest)| now - *latest < absence_timeout);
        let appeared_at = period.map_or(now, |(first, _)| first);
        activity.unregistered_period = Some((appeared_at, now));
        appeared_at
    }

    /// Returns the time of the latest heartbeat of the registered process of `store`.
    pub fn find_heartbeat_time(&self, store: StoreId) -> Option<Instant> {
        self.stores.get(&store)?.heard_at
    }

    /// Returns whether `member` is fit and has sent a heartbeat within the absence timeout.
    pub fn is_working(&self, member: Member, now: Instant) -> bool {
        self.stores.get(&member.store).is_some_and(|activity| {
            activity.incarnation == member.incarnation
                && !activity.is_unfit
                && activity.heard_at.is_some_and(|time| now - time < self.absence_timeout)
        })
    }

    /// Returns a view of every store in `map`.
    pub fn build_views(&mut self, map: &ClusterMap, now: Instant) -> BTreeMap<StoreId, StoreView> {
        let (absence_timeout, replacement_timeout) = (self.absence_timeout, self.replacement_timeout);
        let can_replace = now >= self.replacement_start;
        let views = map.stores.iter().map(|(&store, record)| {
            let activity = self.get_activity(store);
            let is_latest = activity.incarnation == record.member.incarnation;
            let is_up = is_latest && activity.heard_at.is_some_and(|time| now - time < absence_timeout);
            let is_recent = |time| now - time < absence_timeout.max(MIN_STOPPED_SILENCE);
            let is_running = activity.process_heard_at.is_some_and(is_recent);
            let absence = now - activity.working_at;
            let availability = if can_replace && absence >= replacement_timeout.max(absence_timeout) {
                Availability::Lost
            } else if absence >= absence_timeout {
                Availability::Absent
            } else if is_up && now >= activity.stable_at {
                Availability::Stable
            } else {
                Availability::Unstable
            };
            let (report, positions) = (activity.report.clone(), activity.positions.clone());
            (
                store,
                StoreView {
                    availability,
                    is_up,
                    absence,
                    stable_in: activity.stable_at - now,
                    positions_revision: is_running.then_some(if is_up {
                        activity.positions_revision
                    } else {
                        0
                    }),
                    unsynced_partitions: if is_up {
                        activity.unsynced_partitions.clone()
                    } else {
                        Arc::default()
                    },
                    is_unfit: activity.is_unfit,
                    is_quarantined: activity.quarantine_heard_at.is_some_and(is_recent),
                    backup_read_rate: if is_up { activity.backup_read_rate } else { 0 },
                    details: if is_up { activity.details.clone() } else { Arc::default() },
                    archive_report: activity.archive_report.clone().filter(|_| is_up),
                    users_digest: activity.users_digest.filter(|_| is_up),
                    has_clock_disagreement: is_up && activity.has_clock_disagreement,
                    report,
                    superseded: activity.superseded.clone(),
                    return_count: activity.return_count,
                    salvaged: activity.salvaged.clone(),
                    positions,
                    log_details: activity.log_details.clone(),
                    log_suffixes: activity.log_suffixes.clone(),
                },
            )
        });
        views.collect()
    }

    /// Counts a registration as a sign of life, so that a new store is never absent before its heartbeat.
    pub fn record_registration(&mut self, store: StoreId, now: Instant) {
        let absence_timeout = self.absence_timeout;
        let activity = self.get_activity(store);
        let was_absent = activity.heard_at.is_some() && now - activity.working_at >= absence_timeout;
        (activity.working_at, activity.unregistered_period) = (now, None);
        if was_absent {
            self.record_fault(store, now);
        }
    }

    fn get_activity(&mut self, store: StoreId) -> &mut StoreActivity {
        let working_at = self.listening_since;
        self.stores.entry(store).or_insert_with(|| StoreActivity { working_at, ..StoreActivity::default() })
    }
}
