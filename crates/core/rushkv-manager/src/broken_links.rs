//! The links between a primary and a learner that do not work, although the manager hears both servers.

use std::collections::{BTreeMap, BTreeSet};

use rushkv_types::{Duration, Instant, StoreId};

/// A primary stops reporting a learner once that is replaced. The planner then avoids their link for this many
/// replacement timeouts, since one such timeout is all the evidence that the link is broken.
const RETENTION_FACTOR: u32 = 10;
/// A shorter failure may be the detection of a restart.
const MIN_DESCRIBED_DURATION: Duration = Duration::from_secs(1);

/// The first and the latest report of each pair of primary and learner. This is soft state.
#[derive(Default)]
pub struct BrokenLinks {
    periods: BTreeMap<(StoreId, StoreId), (Instant, Instant)>,
}

/// The pairs of primary and learner whose link does not work.
#[derive(Clone, Default)]
pub struct LinkView {
    pub failing: BTreeSet<(StoreId, StoreId)>,
    /// Those that have failed for the replacement timeout.
    pub lost: BTreeSet<(StoreId, StoreId)>,
}

impl BrokenLinks {
    /// Records that `primary` reaches none of `learners`. Each other store for which `is_target` holds works again.
    pub fn record_report(
        &mut self,
        primary: StoreId,
        learners: &[StoreId],
        is_target: impl Fn(StoreId) -> bool,
        now: Instant,
    ) {
        let links = (primary, StoreId(0))..=(primary, StoreId(u64::MAX));
        self.periods
            .extract_if(links, |&(_, store), _| !learners.contains(&store) && is_target(store))
            .for_each(drop);
        for &learner in learners {
            self.periods.entry((primary, learner)).or_insert((now, now)).1 = now;
        }
    }

    /// Forgets old reports, and describes the others.
    pub fn build_view(&mut self, replacement_timeout: Duration, now: Instant) -> LinkView {
        let retention = replacement_timeout * RETENTION_FACTOR;
        self.periods.retain(|_, (first, latest)| {
            now - *latest
                < if *latest - *first >= replacement_timeout { retention } else { MIN_DESCRIBED_DURATION }
        });
        let list_links = |duration| {
            let periods = self.periods.iter().filter(|(_, (first, latest))| *latest - *first >= duration);
            periods.map(|(link, _)| *link).collect()
        };
        LinkView { failing: list_links(MIN_DESCRIBED_DURATION), lost: list_links(replacement_timeout) }
    }
}
