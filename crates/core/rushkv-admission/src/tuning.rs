//! The policy timers and sizes of admission.

use rushkv_types::Duration;

/// Under overload, a request that has waited for this long is refused.
pub const MAX_QUEUE_DELAY: Duration = Duration::from_millis(20);
/// Shedding ends after this time without a refusal.
pub const SHEDDING_TIMEOUT: Duration = Duration::from_millis(500);
/// The time from the start of shedding to its first probe, if the arrivals exceed this percentage of their initial rate. It doubles
/// after each probe that finds growth.
pub(crate) const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(150);
pub(crate) const ACCELERATION_PERCENT: u64 = 150;
/// The upper bound of that time, which applies at any rate.
pub(crate) const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(4);
/// The time in which a bounded caller replaces the requests that were refused before a probe.
pub(crate) const REFILL_DURATION: Duration = Duration::from_millis(60);
/// A probe ends once the backlog exceeds this percentage of its peak in that time.
pub(crate) const PROBE_GROWTH_PERCENT: usize = 125;

/// A backlog is an overload once it has grown for `duration`, in at least two consecutive periods. A period is longer than `period` if
/// its queue is not inspected in time, and the last one may have half of that length.
pub struct GrowthRule {
    pub(crate) period: Duration,
    pub(crate) duration: Duration,
    /// The least ratio of the arrived to the served work in each period.
    pub(crate) min_load_percent: u64,
    /// A period with less served work is extended, up to that of [`SLOW_GROWTH`].
    pub(crate) min_served_count: u64,
}

/// The rule for a surge. It ends before the queue delay at three times the capacity is much above 100 ms.
pub(crate) const FAST_GROWTH: GrowthRule = GrowthRule {
    period: Duration::from_millis(40),
    duration: Duration::from_millis(100),
    min_load_percent: 130,
    min_served_count: 1,
};
/// The rule for a native client, which knows that its caller has added the calls. One of hundreds of clients gets its replies in rounds
/// that are over a period apart.
pub const DEMAND_GROWTH: GrowthRule = GrowthRule {
    duration: Duration::from_millis(120),
    min_load_percent: 110,
    min_served_count: 24,
    ..FAST_GROWTH
};
/// The rule for a slight overload or a degraded server. It outlasts the transfer of that server's primaries.
pub(crate) const SLOW_GROWTH: GrowthRule = GrowthRule {
    period: Duration::from_millis(500),
    duration: Duration::from_secs(2),
    min_load_percent: 103,
    min_served_count: 0,
};

/// A connection's demand is the usual one up to this percentage of its average, plus a burst of this size and of the bytes of this time.
pub(crate) const USUAL_DEMAND_PERCENT: u64 = 150;
pub(crate) const DEMAND_BURST_BYTES: u64 = 1 << 10;
pub(crate) const DEMAND_BURST_DURATION: Duration = Duration::from_millis(30);
/// The period over which that demand is measured.
pub(crate) const DEMAND_PERIOD: Duration = Duration::from_millis(500);
/// A connection with a higher demand yields to the others once it has had a backlog for this long.
pub(crate) const EXCESS_BACKLOG_DURATION: Duration = Duration::from_millis(5);

/// Input that arrives within this time is admitted or refused together.
pub(crate) const ARRIVAL_RESOLUTION: Duration = Duration::from_millis(2);
/// A backlog that grows by this much in this time is a pipeline that was prepared in advance.
pub(crate) const BURST_BYTES: usize = 2 << 20;
pub(crate) const PIPELINE_BURST_DURATION: Duration = Duration::from_millis(50);
/// The most input of one connection that is read in order to observe its growth.
pub(crate) const MAX_READ_AHEAD_BYTES: usize = 16 << 20;
/// Two sources contend if both were active within this time.
pub(crate) const CONTENTION_PERIOD: Duration = Duration::from_millis(250);

/// The period over which a service rate is measured, and the number of periods in its moving average.
pub(crate) const SERVICE_RATE_PERIOD: Duration = Duration::from_millis(50);
pub(crate) const AVERAGED_PERIOD_COUNT: u64 = 64;
/// A server is degraded below this part of its average service rate.
pub(crate) const DEGRADED_RATE_PERCENT: u64 = 75;

/// An idle user may use the allowance of this time at once.
pub(crate) const BURST_DURATION: Duration = Duration::from_millis(100);

/// The interval at which a concurrency limit changes.
pub const CONCURRENCY_PERIOD: Duration = Duration::from_millis(10);
/// After this time without congestion a concurrency limit doubles in each period, and after four times as long it ends.
pub(crate) const RECOVERY_DELAY: Duration = Duration::from_millis(100);
/// A proxy is congested if its calls wait this long for their servers.
pub const MAX_CALL_QUEUE_DELAY: Duration = Duration::from_millis(10);
/// The same for a task that waits for a thread which other connections need too.
pub const MAX_THREAD_DELAY: Duration = Duration::from_millis(4);
/// The connections of a proxy thread that have an excess demand let all other tasks run at this interval.
pub const EXCESS_TIME_SLICE: Duration = Duration::from_millis(2);
/// The time in which each of those connections should get one round. A round costs two system calls, whatever its size.
pub const EXCESS_CYCLE_DURATION: Duration = Duration::from_millis(25);
/// A saturated proxy thread delays the first replies of a pipeline for at most this long, so that one write carries all.
pub const MAX_OUTPUT_DELAY: Duration = Duration::from_millis(12);
/// A connection of a user with a rate limit has as many requests in progress as have finished in this time, plus one. A single burst
/// could be seconds of work, during which the other connections of its user would get no reply.
pub const PACING_PERIOD: Duration = Duration::from_millis(50);
/// The window of a native connection holds at least as many calls as its server has answered in this time.
pub const MIN_WINDOW_DURATION: Duration = Duration::from_millis(15);
pub(crate) const MIN_CONCURRENCY: usize = 2;

/// A server reports its load to a native client that has had a backlog there for this long, and then at this interval.
pub const LOAD_REPORT_INTERVAL: Duration = Duration::from_millis(5);
/// While it waits for the event loop, that backlog must also have outlasted its rounds in this many turns, or one round and
/// [`MAX_QUEUE_DELAY`]. A smaller window would not shorten the wait for the first round.
pub const STANDING_TURN_COUNT: u32 = 2;
/// The time for which such a report is valid. It exceeds the interval of the server's sweeps.
pub const LOAD_REPORT_LIFETIME: Duration = Duration::from_millis(120);
/// While the storage is the bottleneck, this many waiting calls of one connection are a backlog too.
pub const STORAGE_BACKLOG_CALL_COUNT: usize = 256;
/// A user at its limit continues once it has the allowance of this time, so that its requests form batches.
pub const THROTTLE_RESOLUTION: Duration = Duration::from_millis(1);
