//! All durations of the clock rules.

use rushkv_types::Duration;

/// The interval between votes while the samples show nothing new.
pub const VOTE_INTERVAL: Duration = Duration::from_millis(100);
/// The same, while the time is in doubt.
pub const DOUBT_VOTE_INTERVAL: Duration = Duration::from_millis(4);
/// A sample votes for this long. One with a longer round trip confirms no time.
pub const MAX_SAMPLE_AGE: Duration = Duration::from_secs(1);

/// A doubt is *new* for this long, in which the answers of further clocks may end it.
pub const NEW_DOUBT_DURATION: Duration = Duration::from_millis(500);
/// A doubt is *persistent* after this long, which is shorter than the time for which a request may wait.
pub const PERSISTENT_DOUBT_DELAY: Duration = Duration::from_secs(3);
/// During a persistent doubt, a request waits only if a deadline leaves the interval within this time from its arrival.
pub const MAX_PERSISTENT_DOUBT_WAIT: Duration = Duration::from_secs(1);

/// After a jump of all clocks, the former time stays in the interval for the length of that jump, within these limits.
pub const MIN_JUMP_DELAY: Duration = Duration::from_secs(1);
/// See [`MIN_JUMP_DELAY`].
pub const MAX_JUMP_DELAY: Duration = Duration::from_secs(60);
/// A server distrusts its own agreed time for this long after it has first compared its clock with that of a peer.
pub const START_PERIOD: Duration = Duration::from_secs(2);

/// The local wall clock is erratic after this many steps, each within [`MAX_SAMPLE_AGE`] of the previous one.
pub const ERRATIC_STEP_COUNT: u32 = 8;
