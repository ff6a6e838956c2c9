//! The interval of one server under each kind of clock fault. All errors are milliseconds from the true time.

use rushkv_clock::{ClockSample, Doubt, RemoteClock, Voters, WallClock};
use rushkv_types::{Duration, Instant, WallTime};

const HOUR_MS: i64 = 3_600_000;
const STEP_MS: u64 = 100;

/// One server, whose peers have correct monotonic clocks.
#[derive(Default)]
struct Fixture {
    clock: WallClock,
    remote_clocks: [RemoteClock; 5],
    true_time: i64,
    now: Instant,
    /// The time for which the monotonic clocks of the peers have stopped.
    peer_stop_ms: i64,
    local_error: i64,
    peer_errors: Vec<i64>,
    manager_error: Option<i64>,
    round_trip_ms: u64,
}

impl Fixture {
    /// Starts a server whose first votes have these errors.
    fn new(local_error: i64, peer_errors: &[i64], manager_error: Option<i64>) -> Self {
        let now = Instant::ZERO + Duration::from_secs(100);
        let mut fixture = Self { true_time: 100 * HOUR_MS, now, manager_error, ..Self::default() };
        fixture.run_with_errors(local_error, peer_errors, STEP_MS);
        fixture
    }

    fn run_with_errors(&mut self, local_error: i64, peer_errors: &[i64], duration_ms: u64) {
        (self.local_error, self.peer_errors) = (local_error, peer_errors.to_vec());
        self.run_for(duration_ms);
    }

    fn run_for(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / STEP_MS {
            self.advance_time(STEP_MS as i64 - 1, STEP_MS - 1);
            self.advance_time(1, 1);
            // The first samples may outdate each other.
            (0..2).for_each(|_| self.record_samples());
            self.count_votes();
        }
    }

    fn advance_time(&mut self, true_ms: i64, monotonic_ms: u64) {
        self.true_time += true_ms;
        self.now += Duration::from_millis(monotonic_ms);
        self.clock.record_local_time((self.true_time + self.local_error) as WallTime, self.now, self.now);
    }

    /// The manager has the last of `remote_clocks`.
    fn record_samples(&mut self) {
        let read_at = self.true_time - self.round_trip_ms as i64 / 2;
        let remote_time = Instant::ZERO + Duration::from_millis((read_at - self.peer_stop_ms) as u64);
        let round_trip = Duration::from_millis(self.round_trip_ms);
        for (index, error) in
            self.peer_errors.iter().copied().enumerate().chain(self.manager_error.map(|error| (4, error)))
        {
            let remote_time = (index < 4).then_some(remote_time);
            let sample = ClockSample::new((read_at + error) as WallTime, remote_time, round_trip, self.now);
            self.clock.record_sample(&mut self.remote_clocks[index], sample);
        }
    }

    fn count_votes(&mut self) {
        let get_vote = |clock| self.clock.get_vote(clock, self.now);
        let servers: Vec<_> = self.remote_clocks[..4].iter().filter_map(get_vote).collect();
        let manager = get_vote(&self.remote_clocks[4]);
        let is_only_host = self.remote_clocks[0].get_sample().is_none();
        self.clock.count_votes(
            Voters { servers: &servers, manager, has_local_peer: is_only_host, is_only_host },
            self.now,
        );
    }

    #[track_caller]
    fn assert_errors(&self, expected: [i64; 2]) {
        let times = [self.clock.get_earliest_time(self.now), self.clock.get_latest_time(self.now)];
        let errors = times.map(|time| time as i64 - self.true_time);
        let is_close = errors.iter().zip(expected).all(|(error, expected)| error.abs_diff(expected) <= 2);
        assert!(is_close, "the errors are {errors:?} ms; expected {expected:?}");
    }
}

fn span_errors(error: i64) -> [i64; 2] {
    [error.min(0), error.max(0)]
}

#[test]
fn one_wrong_clock_of_three_causes_no_doubt() {
    for error in [-HOUR_MS, -200, 200, HOUR_MS] {
        for (local_error, peer_errors) in [(error, [0, 0]), (0, [0, error])] {
            for mut fixture in [Fixture::new(local_error, &peer_errors, None), Fixture::new(0, &[0, 0], None)]
            {
                fixture.run_with_errors(local_error, &peer_errors, STEP_MS);
                fixture.assert_errors([0, 0]);
                assert_eq!(fixture.clock.get_doubt(), Doubt::None);
            }
        }
    }
}

#[test]
fn tie_spans_both_clocks_until_a_third_decides() {
    for error in [-HOUR_MS, HOUR_MS] {
        for (local_error, peer_error) in [(error, 0), (0, error)] {
            let mut fixture = Fixture::new(0, &[0], None);
            for (duration_ms, doubt) in
                [(100, Doubt::New), (600, Doubt::Confirmed), (100_000, Doubt::Persistent)]
            {
                fixture.run_with_errors(local_error, &[peer_error], duration_ms);
                fixture.assert_errors(span_errors(error));
                assert_eq!(fixture.clock.get_doubt(), doubt);
            }
            fixture.manager_error = Some(0);
            fixture.run_for(STEP_MS);
            fixture.assert_errors([0, 0]);
        }
    }
}

#[test]
fn tie_ignores_a_clock_that_has_jumped_back_or_stood_still_but_not_one_that_drifts() {
    for (local_error, peer_error, stop_ms) in [(-5_000, 0, 0), (0, -5_000, 0), (-5_000, 0, 5_000)] {
        let mut fixture = Fixture::new(0, &[0], None);
        fixture.run_for(2_000);
        fixture.local_error = local_error;
        fixture.advance_time(stop_ms, 0);
        for duration_ms in [STEP_MS, 100_000] {
            fixture.run_with_errors(local_error, &[peer_error], duration_ms);
            fixture.assert_errors([0, 0]);
        }
    }
    let mut fixture = Fixture::new(0, &[0], None);
    fixture.run_for(2_000);
    (1..=100).for_each(|step| fixture.run_with_errors(step * 10, &[0], STEP_MS));
    fixture.assert_errors([0, 1_000]);
}

#[test]
fn manager_and_one_of_two_servers_establish_no_later_time() {
    Fixture::new(HOUR_MS, &[0], Some(HOUR_MS)).assert_errors([0, HOUR_MS]);
    Fixture::new(HOUR_MS, &[0], Some(0)).assert_errors([0, 0]);
}

#[test]
fn majority_that_jumps_replaces_the_time_no_faster_than_drift_while_one_clock_stays() {
    for error in [-10_000, 10_000] {
        for (local_error, peer_errors) in [(0, [error, error]), (error, [error, 0])] {
            let mut fixture = Fixture::new(0, &[0, 0], None);
            fixture.run_with_errors(local_error, &peer_errors, 89_000);
            fixture.assert_errors(span_errors(error));
            fixture.run_for(1_000);
            fixture.assert_errors([error, error]);
        }
    }
}

#[test]
fn jump_of_all_clocks_is_doubted_for_its_length_within_limits() {
    for (error, delay_ms) in [(500, 1_000), (-8_000, 8_000), (8_000, 8_000), (HOUR_MS, 60_000)] {
        for peer_count in [0, 2] {
            let mut fixture = Fixture::new(0, &vec![0; peer_count], None);
            fixture.run_with_errors(error, &vec![error; peer_count], delay_ms);
            fixture.assert_errors(span_errors(error));
            fixture.run_for(2 * STEP_MS);
            fixture.assert_errors([error, error]);
        }
    }
}

#[test]
fn jump_of_all_clocks_that_is_corrected_in_time_leaves_no_error() {
    let mut fixture = Fixture::new(0, &[], None);
    fixture.run_with_errors(HOUR_MS, &[], 59_000);
    fixture.run_with_errors(0, &[], STEP_MS);
    fixture.assert_errors([0, 0]);
}

#[test]
fn freeze_does_not_count_toward_the_delay_of_a_jump() {
    let mut fixture = Fixture::new(0, &[0, 0], None);
    fixture.run_with_errors(HOUR_MS, &[HOUR_MS, HOUR_MS], 1_000);
    fixture.advance_time(100_000, 100_000);
    fixture.run_for(STEP_MS);
    fixture.assert_errors([0, HOUR_MS]);
}

#[test]
fn local_step_moves_the_latest_time_until_new_samples_refute_it() {
    let mut fixture = Fixture::new(0, &[0, 0], None);
    fixture.local_error = HOUR_MS;
    fixture.advance_time(1, 1);
    fixture.count_votes();
    fixture.assert_errors([0, HOUR_MS]);
    fixture.run_for(STEP_MS);
    fixture.assert_errors([0, 0]);
}

#[test]
fn stop_of_the_local_clocks_causes_no_doubt_once_a_running_peer_has_answered() {
    for local_error in [0, -HOUR_MS] {
        let mut fixture = Fixture::new(0, &[0, 0], None);
        fixture.local_error = local_error;
        fixture.advance_time(HOUR_MS, 0);
        fixture.run_for(STEP_MS);
        fixture.assert_errors([0, 0]);
    }
}

#[test]
fn suspension_of_all_machines_is_doubted_like_a_jump() {
    let mut fixture = Fixture::new(0, &[0, 0], None);
    fixture.peer_stop_ms = 8_000;
    fixture.advance_time(8_000, 0);
    fixture.run_for(8_000);
    fixture.assert_errors([-8_000, 0]);
    fixture.run_for(2 * STEP_MS);
    fixture.assert_errors([0, 0]);
}

#[test]
fn slow_link_causes_no_doubt_unless_its_round_trip_exceeds_one_second() {
    let mut fixture = Fixture::new(0, &[0, 0], None);
    for (round_trip_ms, expected) in [(400, [0, 0]), (1_800, [-901, 1_101]), (0, [0, 0])] {
        fixture.round_trip_ms = round_trip_ms;
        fixture.run_for(5_000);
        fixture.assert_errors(expected);
    }
}

#[test]
fn interval_widens_by_the_possible_drift_while_no_other_clock_answers() {
    let mut fixture = Fixture::new(0, &[0, 0], None);
    fixture.run_with_errors(0, &[], 9_000);
    fixture.assert_errors([-1_000, 1_000]);
    assert_eq!(fixture.clock.get_estimated_time(fixture.now), fixture.true_time as WallTime);
}

#[test]
fn only_a_server_that_has_just_started_adopts_a_disputed_time() {
    let peer_errors = &[HOUR_MS, 0][..];
    // The servers of one host would otherwise pass the time to each other for ever.
    for (peer_errors, uptime_ms, earliest_error) in
        [(peer_errors, 0, 0), (peer_errors, 3_000, HOUR_MS), (&[], 0, 0), (&[], 3_000, HOUR_MS)]
    {
        let mut fixture = Fixture::new(HOUR_MS, peer_errors, None);
        fixture.run_for(uptime_ms);
        let sample = ClockSample::new(fixture.true_time as WallTime, None, Duration::ZERO, fixture.now);
        fixture.clock.adopt_disputed_time(sample);
        fixture.run_for(10_000);
        fixture.assert_errors([earliest_error, HOUR_MS]);
    }
}
