//! The votes of the clocks, and the interval between two votes.

use rushkv_types::{Duration, Instant, WallTime};

use crate::agreed_time::AgreedTime;
use crate::local_clock::{LocalClock, OffsetChange};
use crate::offset_range::{
    OffsetRange, ROUNDING_ERROR_MS, TOLERANCE_MS, add_offset, compute_max_drift, find_middle_clocks,
};
use crate::sample::{ClockSample, RemoteClock};
use crate::timeouts::{
    DOUBT_VOTE_INTERVAL, MAX_PERSISTENT_DOUBT_WAIT, MAX_SAMPLE_AGE, NEW_DOUBT_DURATION,
    PERSISTENT_DOUBT_DELAY, START_PERIOD, VOTE_INTERVAL,
};

/// The clocks that vote beside the local one. Each sample is a result of [`WallClock::get_vote`].
#[derive(Clone, Copy, Debug, Default)]
pub struct Voters<'a> {
    /// One server of each other host.
    pub servers: &'a [ClockSample],
    /// The manager leader, unless its address shows that it shares a machine with another voter.
    pub manager: Option<ClockSample>,
    /// A server of the local host has a vote. It shares the local clock, which then decides alone if no other one votes.
    pub has_local_peer: bool,
    /// The cluster has no server on another host, with the same effect.
    pub is_only_host: bool,
}

/// What the caller of [`WallClock::record_sample`] must do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum SampleEffect {
    /// Nothing.
    #[default]
    None,
    /// Call [`WallClock::count_votes`].
    Vote,
    /// The same, and ask all other nodes for new samples.
    VoteAndResample,
}

/// For how long the clocks have disagreed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Doubt {
    /// They agree. The interval may still be wide, if none has been compared for long.
    #[default]
    None,
    /// Further clocks may be about to answer.
    New,
    /// All working nodes have had time to answer.
    Confirmed,
    /// Waiting is unlikely to help.
    Persistent,
}

/// The wall time of one server.
#[derive(Debug, Default)]
pub struct WallClock {
    local: LocalClock,
    agreed: Option<AgreedTime>,
    /// The result of the latest vote, which has followed the drift of the local wall clock since. Absent before the first.
    voted_range: Option<OffsetRange>,
    /// The receipt of the latest sample in that vote.
    verified_at: Instant,
    /// That drift, in milliseconds.
    drift_since_vote: i64,
    next_vote_at: Instant,
    first_server_vote_at: Option<Instant>,
    /// When a stop of the local monotonic clock was last suspected. The samples from before that do not vote.
    stop_suspected_at: Instant,
    /// The length of the suspected stops that no vote has reflected, in milliseconds.
    unverified_stop: Option<i64>,
    /// The first of the consecutive votes with a doubt.
    doubt_since: Option<Instant>,
    doubt: Doubt,
    /// `voted_range`, plus the uncertainty that has arisen since the vote.
    bounds: OffsetRange,
}

impl WallClock {
    /// Returns the earliest time that may be the true one at `now`.
    #[inline]
    pub fn get_earliest_time(&self, now: Instant) -> WallTime {
        add_offset(now, self.bounds.earliest)
    }

    /// Returns the latest time that may be the true one at `now`.
    #[inline]
    pub fn get_latest_time(&self, now: Instant) -> WallTime {
        add_offset(now, self.bounds.latest)
    }

    /// Returns the difference between [`Self::get_latest_time`] and its argument, in milliseconds.
    #[inline]
    pub fn get_latest_offset(&self) -> i64 {
        self.bounds.latest
    }

    /// Returns one time in the interval, for uses that decide no expiry.
    #[inline]
    pub fn get_estimated_time(&self, now: Instant) -> WallTime {
        let range = self.agreed.map(|agreed| agreed.range).or(self.voted_range);
        add_offset(now, range.unwrap_or(self.bounds).earliest)
    }

    /// Returns the time for a `TIME` that cannot wait. It follows a jump ahead only if all clocks have made it, as they do when the
    /// monotonic clocks stop.
    pub fn get_timestamp(&self, now: Instant) -> WallTime {
        if self.have_all_clocks_jumped() { self.get_latest_time(now) } else { self.get_estimated_time(now) }
    }

    /// Returns whether the clocks contradict each other, so that only a correction may end the doubt. Any other doubt ends with
    /// further answers, or when a jump of all clocks is accepted.
    #[inline]
    pub fn is_doubt_indefinite(&self) -> bool {
        self.doubt >= Doubt::Confirmed && !self.have_all_clocks_jumped()
    }

    #[inline]
    fn have_all_clocks_jumped(&self) -> bool {
        self.agreed.is_some_and(|agreed| agreed.has_no_supporter())
    }

    /// Returns whether the interval is wider than the skew of correct clocks.
    #[inline]
    pub fn is_uncertain(&self) -> bool {
        self.bounds.get_width() > TOLERANCE_MS
    }

    /// Returns for how long the clocks have disagreed.
    #[inline]
    pub fn get_doubt(&self) -> Doubt {
        self.doubt
    }

    /// Returns whether a request that depends on the doubt, and has an age of `request_age`, should wait for its end.
    pub fn may_doubt_end_soon(&self, request_age: Duration) -> bool {
        let width = Duration::from_millis(self.bounds.get_width().unsigned_abs());
        self.doubt != Doubt::Persistent || request_age.max(width) < MAX_PERSISTENT_DOUBT_WAIT
    }

    /// Returns what the local wall clock shows at `now`.
    #[inline]
    pub fn get_local_time(&self, now: Instant) -> WallTime {
        add_offset(now, self.local.offset)
    }

    /// Returns whether the local wall clock steps all the time, as one does that stands still. It then does not vote, and
    /// its steps say nothing about the monotonic clock.
    #[inline]
    pub fn is_local_clock_erratic(&self) -> bool {
        self.local.is_erratic()
    }

    /// Returns whether the local wall clock, which shows `wall_time` at `now`, has stepped since its last reading.
    #[inline]
    pub fn has_stepped(&self, wall_time: WallTime, now: Instant) -> bool {
        self.local.has_stepped(wall_time, now)
    }

    /// Records that the local wall clock shows `wall_time` at `now`. Call it at least every 100 ms. After a step, only
    /// samples from `step_time` on vote.
    pub fn record_local_time(&mut self, wall_time: WallTime, now: Instant, step_time: Instant) {
        match self.local.record_reading(wall_time, now) {
            OffsetChange::Drift(drift) => {
                self.drift_since_vote += drift;
                let ranges = self.agreed.iter_mut().map(|agreed| &mut agreed.range);
                ranges.chain(&mut self.voted_range).for_each(|range| *range = range.add_shift(drift));
            }
            OffsetChange::Step(step) => {
                self.stop_suspected_at = step_time;
                self.unverified_stop = Some(self.unverified_stop.unwrap_or(0) + step);
            }
        }
        self.update_bounds(now);
    }

    /// Records that a peer's monotonic clock has shown a stop of the local one, which the wall clock may have shared.
    pub fn record_stop(&mut self, duration: Duration, now: Instant) {
        self.stop_suspected_at = now;
        self.unverified_stop = self.unverified_stop.max(Some(duration.as_millis() as i64));
        self.update_bounds(now);
    }

    /// Makes `sample` the latest one of `clock`.
    #[inline]
    pub fn record_sample(&mut self, clock: &mut RemoteClock, sample: ClockSample) -> SampleEffect {
        let now = sample.received_at;
        let had_vote = self.get_vote(clock, now).is_some();
        let previous = clock.sample.replace(sample);
        clock.valid_at = sample.requested_at;
        let effect = match previous {
            Some(previous) if sample.measure_stop(&previous).is_some() => {
                self.handle_jump(clock, sample, previous)
            }
            // An extrapolated sample widens a doubt.
            Some(previous) if self.is_uncertain() && now - previous.received_at >= DOUBT_VOTE_INTERVAL => {
                SampleEffect::Vote
            }
            _ if had_vote
                && sample.range.compute_lead(clock.voted_range).abs() <= ROUNDING_ERROR_MS
                && sample.range.get_width() + TOLERANCE_MS >= clock.voted_range.get_width() =>
            {
                return if self.is_vote_due(now) { SampleEffect::Vote } else { SampleEffect::None };
            }
            _ => SampleEffect::Vote,
        };
        clock.voted_range = sample.range;
        effect
    }

    /// Handles a `clock` that has jumped ahead from `previous` to `sample`, as all do if the local monotonic clock stops.
    #[cold]
    fn handle_jump(
        &mut self,
        clock: &mut RemoteClock,
        sample: ClockSample,
        previous: ClockSample,
    ) -> SampleEffect {
        let now = sample.received_at;
        self.agreed.iter_mut().for_each(|agreed| agreed.follow_running_clock(&sample, &previous));
        if self.voted_range.is_none_or(|range| sample.range.compute_lead(range) <= TOLERANCE_MS) {
            return SampleEffect::Vote;
        }
        (self.stop_suspected_at, clock.valid_at) = (now, now);
        SampleEffect::VoteAndResample
    }

    /// Returns the sample of `clock`, if it may vote at `now`.
    #[inline]
    pub fn get_vote(&self, clock: &RemoteClock, now: Instant) -> Option<ClockSample> {
        (clock.sample).filter(|sample| {
            clock.valid_at >= self.stop_suspected_at && now - sample.received_at < MAX_SAMPLE_AGE
        })
    }

    /// Returns whether even the sample of a delayed frame is better than none.
    #[inline]
    pub fn needs_any_sample(&self) -> bool {
        self.voted_range.is_none() || self.unverified_stop.is_some()
    }

    /// Returns whether [`Self::count_votes`] should be called although no sample shows a change.
    #[inline]
    pub fn is_vote_due(&self, now: Instant) -> bool {
        now >= self.next_vote_at || self.drift_since_vote.abs() > ROUNDING_ERROR_MS
    }

    /// Recomputes the interval, unless there are too few `voters`.
    pub fn count_votes(&mut self, voters: Voters<'_>, now: Instant) {
        (self.next_vote_at, self.drift_since_vote) = (now + VOTE_INTERVAL, 0);
        let samples = voters.servers.iter().chain(&voters.manager);
        let sampled_at = samples.clone().map(|sample| sample.received_at).max();
        let may_vote_alone = voters.has_local_peer || voters.is_only_host;
        let Some(verified_at) = sampled_at.or(may_vote_alone.then_some(now)) else { return };
        if voters.has_local_peer || !voters.servers.is_empty() {
            self.first_server_vote_at.get_or_insert(now);
        }
        let is_alone = sampled_at.is_none();
        let local =
            (is_alone || !self.local.is_erratic()).then(|| OffsetRange::from_offset(self.local.offset));
        let clocks: Vec<_> =
            local.into_iter().chain(samples.map(|sample| sample.extrapolate_range(now))).collect();
        self.agreed.take_if(|agreed| agreed.is_provisional && !is_alone);

        let [lower, upper] = self.select_middle_clocks(&clocks, voters.manager.is_some(), now);
        let middle = self.narrow_range(lower, local).compute_span(self.narrow_range(upper, local));
        let is_agreement = lower.agrees_with(upper) && is_conclusive(lower) && is_conclusive(upper);
        let is_replaced = self.agreed.as_mut().is_none_or(|agreed| {
            (is_agreement && agreed.explains_range(middle, now)) || !agreed.record_vote(&clocks, middle, now)
        });
        if is_replaced {
            self.agreed = is_agreement.then(|| AgreedTime::new(middle, is_alone, now));
        }
        let range = self.agreed.map_or(middle, |agreed| middle.compute_span(agreed.range));

        // After an idle period, the first vote may lack the clock that ends the doubt.
        let doubt_since = self.doubt_since.filter(|_| now - self.verified_at < MAX_SAMPLE_AGE);
        self.doubt_since = (range.get_width() > TOLERANCE_MS).then(|| doubt_since.unwrap_or(now));
        if self.doubt_since.is_some() {
            self.next_vote_at = now + DOUBT_VOTE_INTERVAL;
        }
        (self.voted_range, self.verified_at, self.unverified_stop) = (Some(range), verified_at, None);
        self.update_bounds(now);
    }

    /// Returns the lower and the upper middle clock. If `has_manager`, the last of `clocks` is the manager's.
    fn select_middle_clocks(
        &self,
        clocks: &[OffsetRange],
        has_manager: bool,
        now: Instant,
    ) -> [OffsetRange; 2] {
        let [lower, upper] = find_middle_clocks(clocks);
        match self.agreed {
            Some(agreed) if !self.is_starting(now) && agreed.refutes_lower_clock(lower, upper, now) => {
                [upper; 2]
            }
            // The manager may share a wrong clock with a server under another address. Only an agreed time guards against that.
            None if has_manager && clocks.len() > 1 => {
                let [lower_server, _] = find_middle_clocks(&clocks[..clocks.len() - 1]);
                [if lower.compute_lead(lower_server) > TOLERANCE_MS { lower_server } else { lower }, upper]
            }
            _ => [lower, upper],
        }
    }

    /// Returns whether the agreed time may rest on the first few clocks that have answered.
    fn is_starting(&self, now: Instant) -> bool {
        self.first_server_vote_at.is_none_or(|time| now - time < START_PERIOD)
    }

    /// A sample is as wide as its round trip, and correct clocks on a slow link must cause no doubt. So this returns the part
    /// of `range` that is nearest to the agreed time, unless that would contradict a `local` clock that the range confirms.
    /// If the range agrees with neither, the previous vote narrows it.
    fn narrow_range(&self, range: OffsetRange, local: Option<OffsetRange>) -> OffsetRange {
        let [near_agreed, near_local, near_previous] =
            [self.agreed.map(|agreed| agreed.range), local, self.voted_range]
                .map(|reference| range.find_nearest_part(reference?).filter(|_| is_conclusive(range)));
        let near_agreed = near_agreed.filter(|part| near_local.is_none_or(|other| part.agrees_with(other)));
        near_agreed.or(near_local).or(near_previous).unwrap_or(range)
    }

    fn update_bounds(&mut self, now: Instant) {
        let Some(mut bounds) = self.voted_range else {
            return self.bounds = OffsetRange::from_offset(self.local.offset);
        };
        if let Some(stop) = self.unverified_stop {
            bounds.latest = (bounds.latest + stop.max(0)).max(self.local.offset);
        }
        let age = now - self.verified_at;
        self.bounds = if age < MAX_SAMPLE_AGE { bounds } else { bounds.add_margin(compute_max_drift(age)) };
        self.doubt = match self.doubt_since.map(|since| now - since.max(self.stop_suspected_at)) {
            Some(duration) if duration >= PERSISTENT_DOUBT_DELAY => Doubt::Persistent,
            Some(duration) if duration >= NEW_DOUBT_DURATION => Doubt::Confirmed,
            None if self.unverified_stop.is_none() => Doubt::None,
            None if now - self.stop_suspected_at >= NEW_DOUBT_DURATION => Doubt::Confirmed,
            _ => Doubt::New,
        };
    }

    /// Returns the agreed time while the clocks contradict it. A peer that has just started must learn it.
    #[inline]
    pub fn get_disputed_time(&self, now: Instant) -> Option<WallTime> {
        self.doubt_since.and(self.agreed).map(|agreed| add_offset(now, agreed.range.earliest))
    }

    /// Records a peer's result of [`Self::get_disputed_time`]. Returns whether to call [`Self::count_votes`].
    ///
    /// Only a server that has just started adopts it. Any other has its own agreed time, which no single peer may change.
    pub fn adopt_disputed_time(&mut self, sample: ClockSample) -> bool {
        let now = sample.received_at;
        let is_adopted = self.is_starting(now)
            && self.get_disputed_time(now).is_none()
            && self.agreed.is_none_or(|agreed| !agreed.range.agrees_with(sample.range));
        if is_adopted {
            self.agreed = Some(AgreedTime::new(OffsetRange::from_offset(sample.range.earliest), false, now));
        }
        is_adopted
    }
}

/// Returns whether the samples of a clock in `range` are narrow enough to confirm a time.
fn is_conclusive(range: OffsetRange) -> bool {
    range.get_width() <= MAX_SAMPLE_AGE.as_millis() as i64
}
