//! The wall time that a server uses for expiry.
//!
//! The local clock and one clock of each other linked host vote. With an odd number of clocks the result is their
//! median. With an even number it is a range, because either of the two middle clocks may be the wrong one. A key
//! expires by the earliest time of the range and a TTL counts from the latest, so a tie never ends a TTL early.
//!
//! Between votes the range follows the local wall clock, except for its steps, so the drift of the monotonic clock does
//! not accumulate. The two bounds treat a clock that jumps differently:
//!
//! - A jump ahead cannot be told from a stop of the other clocks. The latest time therefore follows it, until a majority
//!   of samples from after the jump refutes it, or the manager's clock decides a tie. A jump also drops the leases, so
//!   requests wait for such samples.
//! - The earliest time ignores a middle clock that has jumped.
//! - If a majority jumps, the range keeps the former time for as long as one clock has stayed with it, or may have and
//!   is about to answer. The manager's clock counts too. Once a clock has been seen to stay, the jump is no
//!   suspension, and every silent server counts as one that may have stayed.
//!
//! [`minority`] widens the result for a majority that is wrong without a jump that this server has seen.
//!
//! See `journal/wall-clock.md`.

mod minority;

use rushkv_types::{Duration, Instant, MAX_CLOCK_SKEW_MS, StoreId, WallTime};

use self::minority::MinorityEvidence;

const MAX_SKEW_MS: i64 = MAX_CLOCK_SKEW_MS as i64;
/// The error of a difference between two offsets, which are made of readings in whole milliseconds.
const ROUNDING_ERROR_MS: i64 = 3;
const VOTE_INTERVAL: Duration = Duration::from_millis(100);
/// The interval just after a step, while the latest time is in doubt.
const URGENT_VOTE_INTERVAL: Duration = Duration::from_millis(2);
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(1);
/// How long the middle clocks must contradict the range before they replace it. It exceeds [`MAX_SAMPLE_AGE`], so
/// clocks that are wrong one after another form no majority.
const DISPUTE_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a vote waits for a peer or the manager before it follows a majority that has jumped.
pub(crate) const VOTER_TIMEOUT: Duration = Duration::from_millis(500);
/// The local wall clock is erratic after this many steps, each within [`MAX_SAMPLE_AGE`] of the previous one.
const ERRATIC_STEP_COUNT: u32 = 8;

/// Bounds of a wall clock minus the local monotonic clock, in milliseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct OffsetRange {
    earliest: i64,
    latest: i64,
}

impl OffsetRange {
    fn from_offset(offset: i64) -> Self {
        Self { earliest: offset, latest: offset }
    }

    #[inline]
    fn get_width(self) -> i64 {
        self.latest - self.earliest
    }

    #[inline]
    fn compute_span(self, other: Self) -> Self {
        Self { earliest: self.earliest.min(other.earliest), latest: self.latest.max(other.latest) }
    }

    fn is_within(self, other: Self, margin: i64) -> bool {
        self.earliest <= other.latest + margin && other.earliest <= self.latest + margin
    }

    fn agrees_with(self, other: Self) -> bool {
        self.is_within(other, MAX_SKEW_MS + ROUNDING_ERROR_MS)
    }

    fn is_ahead_of(self, other: Self) -> bool {
        self.earliest > other.latest && !self.agrees_with(other)
    }

    fn agrees_with_bound(self, other: Self) -> bool {
        [other.earliest, other.latest].into_iter().any(|bound| self.find_agreeing_offset(bound).is_some())
    }

    /// Returns the offset in this range that is nearest to `offset`, unless the two clocks disagree.
    fn find_agreeing_offset(self, offset: i64) -> Option<i64> {
        self.agrees_with(Self::from_offset(offset)).then(|| offset.clamp(self.earliest, self.latest))
    }
}

/// One reading of another node's wall clock.
#[derive(Clone, Copy, Debug)]
pub(crate) struct WallSample {
    range: OffsetRange,
    /// The clock was read between these two times.
    requested_at: Instant,
    pub received_at: Instant,
    /// The receipt of the latest sample of this clock that contradicted its predecessor.
    jumped_at: Instant,
    /// The receipt of the first sample of this clock.
    first_received_at: Instant,
    /// The range of the latest sample of this clock that showed drift.
    baseline: OffsetRange,
    /// The receipt of the first of the consecutive samples of this clock whose round trips exceeded [`MAX_SAMPLE_AGE`].
    delayed_since: Option<Instant>,
}

impl WallSample {
    /// Describes a clock that showed `wall_time` at most `max_age` before `now`.
    pub fn new(wall_time: WallTime, max_age: Duration, now: Instant) -> Self {
        let earliest = compute_offset(wall_time, now);
        let latest = earliest + max_age.as_millis() as i64 + compute_max_drift(max_age);
        let range = OffsetRange { earliest: earliest - 1, latest: latest + 1 };
        Self {
            range,
            baseline: range,
            requested_at: Instant(now.0.saturating_sub(max_age.as_nanos() as u64)),
            received_at: now,
            jumped_at: Instant::ZERO,
            first_received_at: now,
            delayed_since: (max_age > MAX_SAMPLE_AGE).then_some(now),
        }
    }

    /// Compares this sample with the `previous` one of the same clock, and returns whether that clock has jumped.
    pub fn detect_jump(&mut self, previous: &Self) -> bool {
        let has_jumped = !self.range.is_within(previous.extrapolate_range(self.received_at), MAX_SKEW_MS / 2);
        self.jumped_at = if has_jumped { self.received_at } else { previous.jumped_at };
        self.first_received_at = previous.first_received_at;
        self.delayed_since = self.delayed_since.map(|since| previous.delayed_since.unwrap_or(since));
        has_jumped
    }

    /// Returns whether this clock has measurably moved against the local monotonic clock since the last call that returned
    /// true. `previous` is the preceding sample of the same clock.
    pub fn detect_drift(&mut self, previous: &Self) -> bool {
        let has_drifted = !self.range.is_within(previous.baseline, ROUNDING_ERROR_MS);
        if !has_drifted {
            self.baseline = previous.baseline;
        }
        has_drifted
    }

    /// Returns whether this sample counts as a comparison of the clocks. One that spans a pause is too wide to show the
    /// drift during that pause. If the next round trip is long too, the link yields no narrower sample.
    pub fn is_conclusive(&self) -> bool {
        self.delayed_since.is_none_or(|since| self.requested_at >= since)
    }

    /// Returns whether this sample may refute an offset with which the `previous` one agreed.
    pub fn is_narrower_than(&self, previous: &Self) -> bool {
        self.range.get_width() + MAX_SKEW_MS < previous.range.get_width()
    }

    /// Returns the time since which this clock is known not to have jumped.
    fn get_constant_since(&self) -> Instant {
        self.jumped_at.max(self.first_received_at)
    }

    /// Returns the earliest start and the length of a stop of the local monotonic clock that would explain a jump ahead since the `previous` sample.
    pub fn measure_stop(&self, previous: &Self) -> Option<(Instant, Duration)> {
        let jump_ms =
            u64::try_from(self.range.earliest - previous.extrapolate_range(self.received_at).latest).ok()?;
        Some((previous.requested_at, Duration::from_millis(jump_ms)))
    }

    pub fn is_requested_after(&self, time: Instant) -> bool {
        self.requested_at > time
    }

    pub fn is_recent(&self, now: Instant) -> bool {
        now - self.received_at < MAX_SAMPLE_AGE
    }

    fn extrapolate_range(&self, now: Instant) -> OffsetRange {
        let drift = compute_max_drift(now - self.received_at);
        OffsetRange { earliest: self.range.earliest - drift, latest: self.range.latest + drift }
    }
}

/// The latest offset on which both middle clocks agreed, unless they had jumped there.
#[derive(Clone, Copy, Debug, Default)]
struct AgreedOffset {
    offset: i64,
    agreed_at: Instant,
    /// A sample from after the jump of the middle clocks has shown `offset`.
    is_confirmed: bool,
    /// When the latest such sample was received.
    confirmed_at: Instant,
    /// A middle clock left `offset` at once. After a drift, `offset` may have followed the wrong clock.
    is_abrupt: bool,
    /// The peers are told of `offset`.
    is_reported: bool,
}

#[derive(Debug, Default)]
pub(crate) struct WallClock {
    /// The local wall clock minus the monotonic clock at `read_at`, in milliseconds.
    local_offset: i64,
    read_at: Instant,
    /// Absent until the first vote. The local clock applies meanwhile.
    range: Option<OffsetRange>,
    /// The local clock without the steps that it has made since the start.
    unstepped_offset: Option<i64>,
    voted_at: Instant,
    /// The drift of the local wall clock against the monotonic clock since `voted_at`, in milliseconds.
    drift_since_vote: i64,
    /// The drift from before `voted_at` that the middle clocks were too wide to exclude, in milliseconds.
    unverified_drift: i64,
    next_vote_at: Instant,
    /// Since when both middle clocks have contradicted `range`.
    disputed_since: Option<Instant>,
    agreed_offset: Option<AgreedOffset>,
    /// The offset to which the clocks have jumped, while only the wait for outdated samples retains `agreed_offset`.
    next_agreed_offset: Option<AgreedOffset>,
    /// The latest sample of the manager leader, on whichever host it runs.
    pub manager_sample: Option<WallSample>,
    /// When a peer's clock was last sampled, or that of a manager on another host agreed with `range`.
    pub verified_at: Instant,
    minority_evidence: MinorityEvidence,
    /// What that evidence supported at the previous vote.
    minority_range: Option<OffsetRange>,
    /// The latest agreed offset from which all compared clocks have jumped ahead.
    abandoned_offset: Option<AgreedOffset>,
    /// The previous vote extended `range` to `agreed_offset`.
    is_agreed_offset_retained: bool,
    /// A host that has no sample in the next vote has been asked for one, and may still answer.
    pub has_pending_voter: bool,
    /// A host that is linked, or was until it failed, has no sample in the next vote.
    pub has_missing_voter: bool,
    /// The upper middle clock of the previous vote was ahead of `range`.
    is_upper_clock_ahead: bool,
    /// The samples from after `stepped_at` were those of a single host at the previous vote.
    has_only_two_clocks: bool,
    /// The latest step of the local wall clock, and the length of its series. See [`ERRATIC_STEP_COUNT`].
    local_stepped_at: Instant,
    local_step_count: u32,
    /// The latest step of the local wall clock, jump ahead of a middle clock, or detected stop of the monotonic clock.
    stepped_at: Instant,
    /// A peer has shown that the monotonic clock stopped, and `range` may not reflect that yet.
    has_stopped: bool,
    /// The latest offset if the monotonic clock has stopped. Absent if no stop is suspected, or the peers refute it.
    latest_after_stop: Option<i64>,
    /// The span of the samples of the middle clocks at the previous vote if they agreed, or else 0, in milliseconds.
    sample_error: i64,
    /// The first of the consecutive votes after which [`Self::has_disagreement`] was true.
    disagreement_since: Option<Instant>,
}

impl WallClock {
    /// Records that the local wall clock shows `wall_time` at `now`.
    pub fn set_local_time(&mut self, wall_time: WallTime, now: Instant) {
        let offset = compute_offset(wall_time, now);
        let change = offset - std::mem::replace(&mut self.local_offset, offset);
        let elapsed = now - std::mem::replace(&mut self.read_at, now);
        let is_step = is_step(change, elapsed) && self.unstepped_offset.is_some();
        let was_erratic = self.is_local_clock_erratic();
        if now - self.local_stepped_at > MAX_SAMPLE_AGE {
            self.local_step_count = 0;
        }
        if is_step {
            (self.local_stepped_at, self.local_step_count) = (now, self.local_step_count.saturating_add(1));
        }
        let drift = if is_step || was_erratic { 0 } else { change };
        self.drift_since_vote += drift;
        self.abandoned_offset.iter_mut().for_each(|agreed| agreed.offset += drift);
        self.agreed_offset
            .iter_mut()
            .chain(&mut self.next_agreed_offset)
            .for_each(|agreed| agreed.offset += drift);
        self.unstepped_offset = Some(self.unstepped_offset.map_or(offset, |unstepped| unstepped + drift));
        let Some(range) = self.range else { return };
        self.range = Some(OffsetRange { earliest: range.earliest + drift, latest: range.latest + drift });
        if is_step && !was_erratic {
            let latest = self.latest_after_stop.unwrap_or(range.latest) + change;
            self.latest_after_stop = self.is_stop_suspected().then_some(latest);
        } else {
            self.latest_after_stop.iter_mut().for_each(|latest| *latest += drift);
        }
    }

    /// Returns whether the local wall clock steps all the time, as one does that stands still. Its steps then say nothing
    /// about the monotonic clock, so they drop no lease, and the server requests only leases that need no clock.
    #[inline]
    pub fn is_local_clock_erratic(&self) -> bool {
        self.local_step_count >= ERRATIC_STEP_COUNT
    }

    /// Returns whether the local wall clock, which shows `wall_time` at `now`, has stepped since the last reading.
    #[inline]
    pub fn has_stepped(&self, wall_time: WallTime, now: Instant) -> bool {
        is_step(compute_offset(wall_time, now) - self.local_offset, now - self.read_at)
            && self.unstepped_offset.is_some()
    }

    /// Records a step of the local wall clock. Frames that are sent from `now` on request samples that follow it.
    pub fn record_step(&mut self, now: Instant) {
        self.stepped_at = now;
    }

    /// Records that a peer's monotonic clock has shown a stop of the local one, which the wall clock may have shared.
    pub fn record_stop(&mut self, duration: Duration, now: Instant) {
        self.minority_evidence.record_stop(
            self.agreed_offset.take().map(|agreed| agreed.offset),
            duration,
            now,
        );
        (self.stepped_at, self.has_stopped, self.next_agreed_offset) = (now, true, None);
    }

    /// Returns the retained time from before a jump, if the peers may have missed that jump.
    #[inline]
    pub fn get_former_time(&self, now: Instant) -> Option<WallTime> {
        self.agreed_offset.filter(|agreed| agreed.is_reported).map(|agreed| add_offset(now, agreed.offset))
    }

    /// Records the result of [`Self::get_former_time`] on `store`, and returns whether that needs a vote.
    pub fn record_former_time(&mut self, store: StoreId, sample: WallSample) -> bool {
        self.minority_evidence.record_former_time(store, sample)
    }

    /// Returns whether `sample` was taken after the latest step or stop.
    pub fn is_current(&self, sample: &WallSample) -> bool {
        sample.requested_at >= self.stepped_at
    }

    /// Returns whether even the sample of a slow peer is better than none.
    pub fn needs_any_sample(&self) -> bool {
        self.range.is_none() || self.latest_after_stop.is_some() || self.has_stopped
    }

    fn is_stop_suspected(&self) -> bool {
        self.has_stopped || self.does_local_clock_disagree()
    }

    fn does_local_clock_disagree(&self) -> bool {
        self.range.is_some_and(|range| !OffsetRange::from_offset(self.local_offset).agrees_with_bound(range))
    }

    /// Confirms or refutes a suspected stop by the current `samples`, and returns whether both middle clocks confirm it.
    /// They were read without a step between them, so that means that the range is outdated, or two clocks are wrong.
    fn check_stop(&mut self, samples: &[WallSample], manager: Option<OffsetRange>, now: Instant) -> bool {
        let current = samples.iter().filter(|sample| self.is_current(sample));
        let current_count = current.clone().count();
        let local = OffsetRange::from_offset(self.local_offset);
        let (lower, upper) =
            find_middle_clocks(current.map(|sample| sample.extrapolate_range(now)).chain([local]));
        self.has_only_two_clocks = current_count == 1;
        let Some(range) = self.range.filter(|_| current_count > 0) else { return false };
        let latest = upper.find_agreeing_offset(self.local_offset).unwrap_or(upper.latest);
        let latest = latest.min(compute_limit(manager, lower, upper));
        let is_suspected = upper.is_ahead_of(range) && OffsetRange::from_offset(latest).is_ahead_of(range);
        self.latest_after_stop = is_suspected.then_some(latest);
        !lower.agrees_with_bound(range)
    }

    pub fn is_vote_due(&self, now: Instant) -> bool {
        now >= self.next_vote_at || self.drift_since_vote.abs() > ROUNDING_ERROR_MS
    }

    /// Updates the range from one sample of each other host, and from a manager that runs on yet another host. Returns
    /// whether a middle clock has just jumped ahead, which counts as a step.
    pub fn count_votes(&mut self, samples: &[WallSample], manager: Option<WallSample>, now: Instant) -> bool {
        self.next_vote_at = now + VOTE_INTERVAL;
        if samples.is_empty() {
            return false;
        }
        let is_jump_known = self.is_upper_clock_ahead || self.needs_any_sample();
        let clocks = samples.iter().map(|sample| sample.extrapolate_range(now));
        let (lower, upper) = find_middle_clocks(clocks.chain([OffsetRange::from_offset(self.local_offset)]));
        // The monotonic clock may have drifted since the previous vote, and the range has followed the local wall clock.
        let elapsed = if self.range.is_some() { now - self.voted_at } else { Duration::ZERO };
        let max_drift = compute_max_drift(elapsed);
        let local_drift = std::mem::take(&mut self.drift_since_vote).abs().min(max_drift);
        let drift = self.unverified_drift.max(max_drift + local_drift);
        let margin = MAX_SKEW_MS + ROUNDING_ERROR_MS + drift;
        self.unverified_drift = drift.min(lower.get_width().max(upper.get_width()));
        self.voted_at = now;
        if self.update_range(samples, manager, (lower, upper), margin, now) {
            self.retain_agreed_offset(samples, (lower, upper), margin, now);
        }
        let clocks = samples.iter().copied().chain([self.create_local_sample(now)]);
        self.minority_range = self.range.and_then(|range| {
            self.minority_evidence.compute_range(range, clocks, manager, self.agreed_offset.is_some(), now)
        });
        self.is_upper_clock_ahead = self.range.is_some_and(|range| upper.is_ahead_of(range));
        let has_jumped = self.is_upper_clock_ahead && !is_jump_known;
        if has_jumped {
            (self.stepped_at, self.latest_after_stop) = (now, Some(upper.latest));
        }
        if self.latest_after_stop.is_some() && now - self.stepped_at < MAX_SAMPLE_AGE {
            self.next_vote_at = now + URGENT_VOTE_INTERVAL;
        }
        let span = (upper.latest - lower.earliest).min(MAX_SAMPLE_AGE.as_millis() as i64);
        self.sample_error = if lower.agrees_with(upper) { span } else { 0 };
        // After an idle period, the first vote may lack the clock that ends the disagreement.
        let since = self.disagreement_since.filter(|_| elapsed < MAX_SAMPLE_AGE);
        self.disagreement_since = self.has_disagreement().then(|| since.unwrap_or(now));
        has_jumped
    }

    /// Like [`Self::count_votes`], with the `manager` in place of all other hosts. The range follows no jump of both clocks.
    pub fn count_manager_vote(&mut self, manager: WallSample, now: Instant) -> bool {
        let clocks = [OffsetRange::from_offset(self.local_offset), manager.extrapolate_range(now)];
        let is_voter = manager.is_recent(now)
            && self.range.is_none_or(|range| clocks.iter().any(|clock| clock.agrees_with(range)));
        self.count_votes(is_voter.then_some(manager).as_slice(), None, now)
    }

    /// Moves the range to the middle clocks `lower` and `upper`. Returns false if it disputes them instead.
    fn update_range(
        &mut self,
        samples: &[WallSample],
        manager_sample: Option<WallSample>,
        (mut lower, mut upper): (OffsetRange, OffsetRange),
        margin: i64,
        now: Instant,
    ) -> bool {
        // A step ahead before the first vote is disputed like a later one, if the manager confirms the former time.
        if let (None, Some(offset), Some(sample)) = (self.range, self.unstepped_offset, manager_sample)
            && self.local_offset > offset + MAX_SKEW_MS
            && sample.extrapolate_range(now).find_agreeing_offset(offset).is_some()
        {
            self.range = Some(OffsetRange::from_offset(offset));
        }
        let manager = manager_sample
            .filter(|sample| self.is_current(sample))
            .map(|sample| sample.extrapolate_range(now));
        // A majority that confirms a step of the local clock is not disputed. Samples from before it confirm nothing.
        let is_confirmed = self.check_stop(samples, manager, now) && self.does_local_clock_disagree();
        let (local, limit) =
            (OffsetRange::from_offset(self.local_offset), compute_limit(manager, lower, upper));
        if let Some(mut range) = self.range {
            if let Some(latest) = self.latest_after_stop.filter(|_| is_confirmed) {
                range.latest = range.latest.max(latest);
            }
            match (lower.is_within(range, margin), upper.is_within(range, margin)) {
                // The bound stays, because the sample of the other clock may precede its correction.
                (true, false) => upper = OffsetRange::from_offset(range.latest),
                // A backup compares only two clocks. As a primary, it may hear a third that did not jump with them.
                (false, true)
                    if self
                        .abandoned_offset
                        .is_some_and(|agreed| lower.find_agreeing_offset(agreed.offset).is_some()) => {}
                (false, true) => lower = OffsetRange::from_offset(range.earliest.min(upper.latest)),
                (false, false) if now - *self.disputed_since.get_or_insert(now) < DISPUTE_TIMEOUT => {
                    return false;
                }
                _ => {}
            }
        }
        self.disputed_since = None;
        self.has_stopped &= now - self.stepped_at < MAX_SAMPLE_AGE;
        // A sample is as wide as its round trip. It moves a bound no further than necessary, or to the safe end.
        let previous = self.range.unwrap_or(local);
        let earliest = lower.find_agreeing_offset(previous.earliest).unwrap_or(lower.earliest);
        let latest = upper.find_agreeing_offset(previous.latest).unwrap_or(upper.latest);
        self.range = Some(OffsetRange { earliest, latest: latest.min(limit).max(earliest) });
        true
    }

    /// Extends the range to the agreed offset if the middle clocks have jumped away from it, while another clock has
    /// stayed. That clock may be the only correct one, unless a peer has shown a stop of the monotonic clock.
    fn retain_agreed_offset(
        &mut self,
        samples: &[WallSample],
        (lower, upper): (OffsetRange, OffsetRange),
        margin: i64,
        now: Instant,
    ) {
        let Some(middle) = self.range else { return };
        // A clock that was not compared at the jump, or has not been since, may have stayed.
        let resumed = self.abandoned_offset.take_if(|agreed| {
            samples.iter().any(|sample| {
                let clock = sample.extrapolate_range(now);
                sample.requested_at > self.stepped_at
                    && sample.jumped_at <= agreed.agreed_at
                    && lower.is_ahead_of(clock)
                    && clock.find_agreeing_offset(agreed.offset).is_some()
            })
        });
        self.agreed_offset = resumed.or(self.agreed_offset);
        let [first, second] = [self.agreed_offset, self.next_agreed_offset]
            .map(|agreed| self.find_retained_offset(agreed?, samples, (lower, upper), margin, now));
        let retained = first.iter().chain(&second).map(|agreed| OffsetRange::from_offset(agreed.offset));
        let range = retained.fold(middle, OffsetRange::compute_span);
        (self.range, self.is_agreed_offset_retained) = (Some(range), first.or(second).is_some());
        if let Some(agreed) = self.agreed_offset
            && range.earliest > agreed.offset + margin
        {
            self.abandoned_offset = Some(AgreedOffset { is_confirmed: true, is_abrupt: true, ..agreed });
        }
        // Samples from before a step could agree with a clock that has only just jumped to their time.
        let has_outdated_sample = samples.iter().any(|sample| !self.is_current(sample));
        let agreed_at = (self.agreed_offset)
            .filter(|agreed| has_outdated_sample && (middle.earliest - agreed.offset).abs() <= margin)
            .map_or(now, |agreed| agreed.agreed_at);
        let is_agreed = lower.agrees_with(upper) && !self.has_stopped;
        let current =
            is_agreed.then_some(AgreedOffset { offset: middle.earliest, agreed_at, ..Default::default() });
        (self.agreed_offset, self.next_agreed_offset) = match first {
            None => (second.or(current), None),
            Some(agreed) => {
                let may_be_suspension =
                    !agreed.is_confirmed && (self.local_offset - agreed.offset).abs() > MAX_SKEW_MS;
                let next = current
                    .filter(|_| may_be_suspension)
                    .map(|next| AgreedOffset { is_abrupt: true, ..next });
                (first, second.or(next))
            }
        };
    }

    /// Returns the update of `agreed` if a middle clock has left it, and another clock has stayed or may have.
    fn find_retained_offset(
        &self,
        agreed: AgreedOffset,
        samples: &[WallSample],
        (lower, upper): (OffsetRange, OffsetRange),
        margin: i64,
        now: Instant,
    ) -> Option<AgreedOffset> {
        let local = self.create_local_sample(now);
        let voters = samples.iter().chain([&local]);
        // The margin allows for drift, which does not explain a jump.
        let has_jump = voters.clone().any(|clock| clock.jumped_at > agreed.agreed_at);
        let margin = if has_jump { MAX_SKEW_MS } else { margin };
        let is_near = |clock: OffsetRange| clock.is_within(OffsetRange::from_offset(agreed.offset), margin);
        let departed = [lower, upper].into_iter().find(|&clock| !is_near(clock))?;
        let find_steady_offset = |sample: &WallSample| {
            let clock = sample.extrapolate_range(now);
            // A wide sample can agree with both times.
            let is_decisive =
                agreed.is_confirmed || clock.get_width() <= 2 * MAX_SKEW_MS || !clock.agrees_with(departed);
            clock
                .find_agreeing_offset(agreed.offset)
                .filter(|_| is_decisive && sample.jumped_at <= agreed.agreed_at)
        };
        // A frame can show a suspension before the local wall clock has been read again.
        let first_jump =
            voters.clone().map(|clock| clock.jumped_at).filter(|&time| time >= agreed.agreed_at).min();
        let departed_at = self.stepped_at.max(first_jump.unwrap_or(agreed.agreed_at));
        let manager = (self.manager_sample.as_ref())
            .filter(|sample| sample.requested_at > departed_at || now - departed_at < VOTER_TIMEOUT);
        let confirmed_at = (samples.iter().chain(manager))
            .filter(|sample| sample.requested_at > departed_at && find_steady_offset(sample).is_some())
            .fold(agreed.confirmed_at, |time, sample| time.max(sample.received_at));
        // If every clock has jumped since then, that is a suspension, which has moved a silent clock too.
        let is_confirmed = confirmed_at > Instant::ZERO
            && voters.clone().any(|clock| clock.get_constant_since() <= confirmed_at);
        let may_have_stayed = self.has_pending_voter || (self.has_missing_voter && is_confirmed);
        let offset = voters.clone().chain(manager).find_map(find_steady_offset);
        let offset = offset.or(may_have_stayed.then_some(agreed.offset))?;
        let mut departed_clocks = voters.filter(|clock| !is_near(clock.extrapolate_range(now)));
        let is_abrupt = match self.is_agreed_offset_retained {
            true => agreed.is_abrupt,
            false => departed_clocks.clone().any(|clock| clock.get_constant_since() >= agreed.agreed_at),
        };
        let is_reported = is_abrupt
            && match is_near(local.range) {
                true => departed_clocks.any(|clock| clock.first_received_at > agreed.agreed_at),
                false => is_confirmed,
            };
        Some(AgreedOffset { offset, is_confirmed, confirmed_at, is_abrupt, is_reported, ..agreed })
    }

    fn create_local_sample(&self, now: Instant) -> WallSample {
        let sample = WallSample::new(self.get_local_time(now), Duration::ZERO, now);
        WallSample {
            range: OffsetRange::from_offset(self.local_offset),
            jumped_at: self.local_stepped_at,
            first_received_at: Instant::ZERO,
            ..sample
        }
    }

    /// Returns whether the middle clocks have jumped away from the range, which only the samples of a minority may uphold.
    pub fn needs_all_samples(&self) -> bool {
        self.is_agreed_offset_retained || self.disputed_since.is_some()
    }

    /// Returns whether two clocks disagree without a third, so that a TTL may end late by their difference.
    #[inline]
    pub fn is_tied(&self) -> bool {
        self.has_only_two_clocks && self.is_uncertain()
    }

    /// Returns whether the latest time exceeds the earliest by more than [`MAX_SKEW_MS`].
    #[inline]
    pub fn is_uncertain(&self) -> bool {
        self.get_bounds().get_width() > MAX_SKEW_MS
    }

    /// Counts the new `sample` of a manager on another host as a verification, if it is narrow and agrees with the range.
    pub fn verify_range(&mut self, sample: WallSample) {
        if sample.range.get_width() <= MAX_SKEW_MS && sample.range.agrees_with(self.get_bounds()) {
            self.verified_at = sample.received_at;
        }
    }

    /// Returns whether the range has followed the local clock alone for so long that its drift may exceed [`MAX_SKEW_MS`].
    #[inline]
    pub fn is_unverified(&self, now: Instant) -> bool {
        self.range.is_some() && now - self.verified_at >= MAX_SAMPLE_AGE
    }

    /// Returns whether the range is wider than correct clocks and the delay of their samples can make it.
    #[inline]
    pub fn has_disagreement(&self) -> bool {
        let max_width = self.sample_error.max(MAX_SKEW_MS + ROUNDING_ERROR_MS);
        self.is_uncertain() && (self.latest_after_stop.is_some() || self.get_bounds().get_width() > max_width)
    }

    /// Returns whether the votes have shown a disagreement for longer than outdated samples and a dispute last.
    pub fn is_disagreement_persistent(&self) -> bool {
        self.disagreement_since.is_some_and(|since| {
            self.voted_at - since.max(self.stepped_at) >= DISPUTE_TIMEOUT + MAX_SAMPLE_AGE
        })
    }

    #[inline]
    fn get_bounds(&self) -> OffsetRange {
        let range = self.range.unwrap_or(OffsetRange::from_offset(self.local_offset));
        let range = self.minority_range.map_or(range, |minority| range.compute_span(minority));
        OffsetRange { latest: range.latest.max(self.latest_after_stop.unwrap_or(i64::MIN)), ..range }
    }

    pub fn get_local_time(&self, now: Instant) -> WallTime {
        add_offset(now, self.local_offset)
    }

    #[inline]
    pub fn get_earliest_time(&self, now: Instant) -> WallTime {
        add_offset(now, self.get_bounds().earliest)
    }

    #[inline]
    pub fn get_latest_time(&self, now: Instant) -> WallTime {
        add_offset(now, self.get_bounds().latest)
    }
}

/// Returns bounds of the lower and the upper median of the clocks that lie in `ranges`.
fn find_middle_clocks(ranges: impl Iterator<Item = OffsetRange>) -> (OffsetRange, OffsetRange) {
    let (mut earliest, mut latest): (Vec<_>, Vec<_>) =
        ranges.map(|range| (range.earliest, range.latest)).unzip();
    earliest.sort_unstable();
    latest.sort_unstable();
    let get_range = |index: usize| OffsetRange { earliest: earliest[index], latest: latest[index] };
    (get_range((earliest.len() - 1) / 2), get_range(earliest.len() / 2))
}

/// Returns the latest offset that the `manager` clock allows, which counts only if it confirms `lower`. If it also refutes
/// `upper`, then `lower` is a limit too, and its samples are more recent.
fn compute_limit(manager: Option<OffsetRange>, lower: OffsetRange, upper: OffsetRange) -> i64 {
    match manager.filter(|manager| manager.agrees_with(lower)) {
        Some(manager) if manager.agrees_with(upper) => manager.latest,
        Some(manager) => manager.latest.min(lower.latest),
        None => i64::MAX,
    }
}

/// Returns whether the local offset has changed by more than drift during `elapsed` explains.
#[inline]
fn is_step(change: i64, elapsed: Duration) -> bool {
    change.abs() > ROUNDING_ERROR_MS && change.abs() > ROUNDING_ERROR_MS + compute_max_drift(elapsed)
}

/// Returns the largest error of `duration` on a monotonic clock whose rate is within 10%, in milliseconds.
fn compute_max_drift(duration: Duration) -> i64 {
    duration.as_millis() as i64 / 9
}

/// The limit on `wall_time` keeps all sums of offsets from overflowing, whatever a peer sends.
fn compute_offset(wall_time: WallTime, now: Instant) -> i64 {
    wall_time.min(1 << 60) as i64 - get_milliseconds(now)
}

#[inline]
fn add_offset(instant: Instant, offset: i64) -> WallTime {
    (get_milliseconds(instant) + offset).max(0) as WallTime
}

#[inline]
fn get_milliseconds(instant: Instant) -> i64 {
    (instant.0 / 1_000_000) as i64
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR_MS: i64 = 3_600_000;

    /// A wall clock, with the true time and the monotonic time.
    struct Fixture {
        clock: WallClock,
        true_time: i64,
        now: Instant,
        samples: Vec<WallSample>,
    }

    impl Fixture {
        fn new(local_error: i64) -> Self {
            let mut fixture = Self {
                clock: WallClock::default(),
                true_time: 100 * HOUR_MS,
                now: Instant::ZERO,
                samples: Vec::new(),
            };
            fixture.advance_time(1_000, 1_000, local_error);
            fixture
        }

        fn advance_time(&mut self, true_ms: i64, monotonic_ms: u64, local_error: i64) {
            self.true_time += true_ms;
            self.now += Duration::from_millis(monotonic_ms);
            let wall_time = (self.true_time + local_error) as WallTime;
            if self.clock.has_stepped(wall_time, self.now) {
                self.clock.record_step(self.now);
            }
            self.clock.set_local_time(wall_time, self.now);
        }

        fn create_sample(&self, error: i64, delay_ms: u64) -> WallSample {
            let wall_time = (self.true_time + error) as WallTime - delay_ms;
            WallSample::new(wall_time, Duration::from_millis(2 * delay_ms), self.now)
        }

        fn count_votes(&mut self, peer_errors: &[i64], manager_error: Option<i64>) {
            let mut samples: Vec<_> = peer_errors.iter().map(|&error| self.create_sample(error, 0)).collect();
            samples
                .iter_mut()
                .zip(&self.samples)
                .for_each(|(sample, previous)| _ = sample.detect_jump(previous));
            let manager_sample = manager_error.map(|error| self.create_sample(error, 0));
            self.clock.count_votes(&samples, manager_sample, self.now);
            self.samples = samples;
        }

        #[track_caller]
        fn assert_errors(&self, expected: [i64; 2]) {
            let times = [self.clock.get_earliest_time(self.now), self.clock.get_latest_time(self.now)];
            let errors = times.map(|time| time as i64 - self.true_time);
            let is_close = errors.iter().zip(expected).all(|(error, expected)| error.abs_diff(expected) <= 1);
            assert!(is_close, "the errors are {errors:?} ms; expected {expected:?}");
        }
    }

    #[test]
    fn monotonic_drift_and_refuted_local_steps_move_nothing() {
        let mut fixture = Fixture::new(0);
        fixture.count_votes(&[0, 0], None);
        for (true_ms, monotonic_ms, local_error) in
            [(3_000, 3_300, 0), (20, 20, HOUR_MS), (3_000, 2_700, HOUR_MS), (20, 20, -200)]
        {
            fixture.advance_time(true_ms, monotonic_ms, local_error);
            let expected = [0, if true_ms == 20 { local_error.max(0) } else { 0 }];
            fixture.assert_errors(expected);
            fixture.count_votes(&[0, 0], None);
            fixture.assert_errors([0, 0]);
        }
    }

    #[test]
    fn stop_moves_the_latest_time_at_once_and_the_earliest_with_the_last_clock() {
        let mut fixture = Fixture::new(0);
        let mut samples = [fixture.create_sample(0, 0); 4];
        let manager_sample = Some(samples[0]);
        fixture.clock.count_votes(&samples, manager_sample, fixture.now);
        fixture.advance_time(8_001, 1, 0);
        for (index, earliest_error) in [-8_000, -8_000, -8_000, -8_000, 0].into_iter().enumerate() {
            fixture.clock.count_votes(&samples, manager_sample, fixture.now);
            fixture.assert_errors([earliest_error, 0]);
            samples[index % 4] = fixture.create_sample(0, 0);
        }
    }

    #[test]
    fn stop_moves_both_bounds_of_a_tie() {
        let mut fixture = Fixture::new(0);
        fixture.count_votes(&[-HOUR_MS], None);
        fixture.advance_time(8_001, 1, 0);
        for _ in 0..2 {
            fixture.count_votes(&[-HOUR_MS], None);
            fixture.assert_errors([-HOUR_MS, 0]);
        }
    }

    #[test]
    fn stop_of_both_local_clocks_moves_the_latest_time_once_a_peer_has_shown_it() {
        let mut fixture = Fixture::new(0);
        fixture.count_votes(&[0, 0], None);
        fixture.advance_time(8_000, 0, -8_000);
        fixture.clock.record_stop(Duration::from_secs(8), fixture.now);
        for earliest_error in [-8_000, -8_000, 0, 0] {
            fixture.advance_time(1_000, 1_000, -8_000);
            fixture.count_votes(&[0, 0], None);
            fixture.assert_errors([earliest_error, 0]);
        }
    }

    #[test]
    fn majority_outvotes_one_wrong_clock() {
        for error in [-HOUR_MS, HOUR_MS] {
            for (local_error, peer_errors) in [(error, [0, 0]), (0, [0, error])] {
                let mut fixture = Fixture::new(local_error);
                for manager_error in [None, Some(0), Some(-error)] {
                    fixture.count_votes(&peer_errors, manager_error);
                    fixture.assert_errors([0, 0]);
                }
                // Two clocks against two are a tie.
                fixture.count_votes(&peer_errors, Some(error));
                fixture.assert_errors([error.min(0), error.max(0)]);
            }
        }
    }

    #[test]
    fn first_tie_spans_both_clocks_unless_the_manager_refutes_the_later() {
        for (error, manager_error, expected) in [
            (-HOUR_MS, None, [-HOUR_MS, 0]),
            (-HOUR_MS, Some(0), [-HOUR_MS, 0]),
            (HOUR_MS, None, [0, HOUR_MS]),
            (HOUR_MS, Some(HOUR_MS), [0, HOUR_MS]),
            (HOUR_MS, Some(0), [0, 0]),
        ] {
            for (local_error, peer_error) in [(error, 0), (0, error)] {
                let mut fixture = Fixture::new(local_error);
                fixture.count_votes(&[peer_error], manager_error);
                fixture.assert_errors(expected);
                fixture.advance_time(100, 100, 0);
                fixture.count_votes(&[0], None);
                fixture.assert_errors([0, 0]);
            }
        }
    }

    #[test]
    fn tie_ignores_a_clock_that_jumped_back_and_spans_one_that_is_ahead_or_drifts() {
        for sign in [-1, 1] {
            let mut fixture = Fixture::new(0);
            for error in [0, sign * HOUR_MS, sign * HOUR_MS] {
                fixture.count_votes(&[error], None);
                fixture.assert_errors([0, error.max(0)]);
            }
            for step in 1..=100 {
                fixture.advance_time(100, 100_u64.saturating_add_signed(sign * 10), sign * 10 * step);
                fixture.count_votes(&[0], None);
            }
            fixture.assert_errors([(sign * 1_000).min(0), (sign * 1_000).max(0)]);
        }
    }

    #[test]
    fn ignored_clock_does_not_narrow_the_range() {
        for (peer_error, local_error) in [(-HOUR_MS, 200), (HOUR_MS, -200)] {
            let mut fixture = Fixture::new(0);
            fixture.count_votes(&[peer_error], None);
            fixture.advance_time(100, 100, local_error);
            fixture.count_votes(&[peer_error], None);
            fixture.assert_errors([peer_error.min(0), peer_error.max(local_error)]);
        }
    }

    #[test]
    fn majority_that_jumps_widens_the_range_while_one_clock_stays() {
        for error in [-HOUR_MS, HOUR_MS] {
            for (local_error, peer_errors) in [(0, [error, error]), (error, [error, 0])] {
                let mut fixture = Fixture::new(0);
                fixture.count_votes(&[0, 0], None);
                for _ in 0..5 {
                    fixture.advance_time(1_000, 1_000, local_error);
                    fixture.count_votes(&peer_errors, None);
                }
                fixture.assert_errors([error.min(0), error.max(0)]);
                fixture.advance_time(100, 100, error);
                fixture.count_votes(&[error, error], None);
                fixture.assert_errors([error, error]);
            }
        }
    }

    #[test]
    fn majority_that_jumps_by_more_than_the_drift_of_an_idle_period_moves_no_expiry() {
        let mut fixture = Fixture::new(0);
        fixture.count_votes(&[0, 0], None);
        fixture.advance_time(30_000, 30_000, 0);
        for _ in 0..30 {
            fixture.count_votes(&[5_000, 5_000], None);
            fixture.assert_errors([0, 5_000]);
            fixture.advance_time(100, 100, 0);
        }
    }

    #[test]
    fn tie_after_a_local_step_keeps_the_latest_time_unless_the_manager_confirms_the_peer() {
        for (manager_error, latest_error) in
            [(None, 0), (Some(0), 0), (Some(-HOUR_MS), 0), (Some(-5_000), -5_000)]
        {
            let mut fixture = Fixture::new(0);
            fixture.count_votes(&[0], None);
            fixture.advance_time(5_001, 1, 0);
            for _ in 0..30 {
                fixture.count_votes(&[-5_000], manager_error);
                fixture.assert_errors([-5_000, latest_error]);
                fixture.advance_time(100, 100, 0);
            }
        }
    }

    #[test]
    fn manager_that_confirms_neither_clock_of_a_tie_limits_nothing() {
        let mut fixture = Fixture::new(0);
        fixture.count_votes(&[-5_000], Some(-HOUR_MS));
        fixture.assert_errors([-5_000, 0]);
    }

    #[test]
    fn stop_of_both_local_clocks_keeps_the_latest_time_throughout_a_tie() {
        let mut fixture = Fixture::new(0);
        fixture.count_votes(&[0], None);
        fixture.advance_time(8_000, 0, -8_000);
        fixture.clock.record_stop(Duration::from_secs(8), fixture.now);
        for _ in 0..30 {
            fixture.advance_time(100, 100, -8_000);
            fixture.count_votes(&[0], None);
            fixture.assert_errors([-8_000, 0]);
        }
    }

    #[test]
    fn delayed_samples_confirm_a_correct_local_clock_and_bracket_the_time_of_a_wrong_one() {
        for (local_error, expected) in [(0, [0, 0]), (-HOUR_MS, [-180, 220]), (HOUR_MS, [-180, 220])] {
            let mut fixture = Fixture::new(local_error);
            let samples = [fixture.create_sample(0, 180); 2];
            fixture.clock.count_votes(&samples, None, fixture.now);
            fixture.assert_errors(expected);
        }
    }
}
