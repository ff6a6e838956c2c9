//! Keeps the clients' share of an event loop when its turns are long.
//!
//! A fixed budget per turn assumes that the rest of the turn is short. On a machine without spare processor time,
//! frames and system calls stretch a turn to tens of milliseconds, and clients would get 1% of it. See
//! `journal/restarts-under-load.md`.

use crate::Duration;

/// The usual limit on the time for which one turn of a driver reads from clients.
pub const CLIENT_TIME_PER_TURN: Duration = Duration::from_millis(1);
/// The time of a write of at least this size to a client does not extend a budget. It grows with the budget, unlike
/// the fixed cost of a system call, so the two would raise each other. See `journal/overload.md`.
pub const LARGE_OUTPUT_BYTES: usize = 16 << 10;
/// A budget is extended to this fraction of the time that a turn spends otherwise.
const SHARE_DIVISOR: u32 = 3;
const MAX_FACTOR: u32 = 32;

/// The factor for the budget of one kind of client work in the next turn.
#[derive(Clone, Copy, Debug, Default)]
pub struct TurnShare {
    /// The factors that the last two turns needed. The lower one counts, so a single pause changes nothing.
    factors: [u32; 2],
}

impl TurnShare {
    /// Records that a turn spent `other_duration` outside the work whose usual limit is `budget`.
    #[inline]
    pub fn record_turn(&mut self, other_duration: Duration, budget: Duration) {
        let unit = budget * SHARE_DIVISOR;
        let factor =
            if other_duration < unit { 0 } else { other_duration.as_nanos() / unit.as_nanos().max(1) };
        self.factors = [self.factors[1], factor.min(MAX_FACTOR.into()) as u32];
    }

    /// Returns the factor, which is at least 1.
    #[inline]
    pub fn get_factor(&self) -> u32 {
        self.factors[0].min(self.factors[1]).max(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn budget_follows_consecutive_long_turns_and_is_bounded() {
        let mut share = TurnShare::default();
        for (other_ms, expected_factor) in
            [(1, 1), (3_000, 1), (1, 1), (30, 1), (3_000, 10), (3_000, 32), (1, 1)]
        {
            share.record_turn(Duration::from_millis(other_ms), Duration::from_millis(1));
            assert_eq!(share.get_factor(), expected_factor, "after a turn of {other_ms} ms");
        }
    }
}
