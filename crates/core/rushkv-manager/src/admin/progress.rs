//! Tells learners that catch up from those that are stuck. This is soft state of one leader.

use std::collections::{BTreeMap, BTreeSet};

use rushkv_types::control::PrimaryReport;
use rushkv_types::{ClusterMap, Duration, Instant, Member, PartitionId, StoreId};

/// A learner is stuck after this time without progress.
pub const PROGRESS_TIMEOUT: Duration = Duration::from_secs(30);

struct Learner {
    member: Member,
    /// The most bytes that an attempt to copy the partition has sent.
    max_sent_bytes: u64,
    /// One restart, such as after a link outage, resets `max_sent_bytes`. A copy that keeps restarting makes no progress.
    has_restarted: bool,
    progress_at: Instant,
}

/// The progress of each working target that is no full member.
#[derive(Default)]
pub struct LearnerProgress {
    learners: BTreeMap<PartitionId, Vec<Learner>>,
    /// The latest progress of any copy from or to each store. Other copies of that store wait for it.
    store_progress_times: BTreeMap<StoreId, Instant>,
}

impl LearnerProgress {
    /// Records the `report` of `sender`. `is_working` says whether a store is up and fit.
    pub fn record_report(
        &mut self,
        (map, sender): (&ClusterMap, Member),
        report: &PrimaryReport,
        is_working: impl Fn(Member) -> bool,
        now: Instant,
    ) {
        let configuration = map.find_configuration(report.partition);
        let Some(configuration) = configuration.filter(|current| current.primary == sender) else { return };
        let mut former_learners = self.learners.remove(&report.partition).unwrap_or_default();
        for member in configuration.targets.iter().filter_map(|&store| map.get_current_member(store)) {
            if configuration.iter_full_members().any(|other| other == member) || !is_working(member) {
                continue;
            }
            let former = former_learners.extract_if(.., |learner| learner.member == member).next();
            let mut learner = former.unwrap_or(Learner {
                member,
                max_sent_bytes: 0,
                has_restarted: false,
                progress_at: now,
            });
            let copy = report.copies.iter().find(|(receiver, _)| *receiver == member.store);
            if !learner.has_restarted && copy.is_some_and(|copy| copy.1 < learner.max_sent_bytes) {
                (learner.max_sent_bytes, learner.has_restarted) = (0, true);
            }
            if let Some(&(_, sent_bytes)) = copy.filter(|copy| copy.1 > learner.max_sent_bytes) {
                (learner.max_sent_bytes, learner.progress_at) = (sent_bytes, now);
                self.store_progress_times.extend([(sender.store, now), (member.store, now)]);
            } else if learner.max_sent_bytes == 0 {
                let times = [sender.store, member.store].map(|store| self.store_progress_times.get(&store));
                learner.progress_at =
                    times.into_iter().flatten().copied().fold(learner.progress_at, Instant::max);
            }
            self.learners.entry(report.partition).or_default().push(learner);
        }
    }

    /// Returns the learners that have made no progress for [`PROGRESS_TIMEOUT`].
    pub fn list_stuck_learners(&self, now: Instant) -> BTreeSet<(PartitionId, StoreId)> {
        let learners = self
            .learners
            .iter()
            .flat_map(|(&partition, learners)| learners.iter().map(move |learner| (partition, learner)));
        let stuck_learners = learners.filter(|(_, learner)| now - learner.progress_at >= PROGRESS_TIMEOUT);
        stuck_learners.map(|(partition, learner)| (partition, learner.member.store)).collect()
    }
}
