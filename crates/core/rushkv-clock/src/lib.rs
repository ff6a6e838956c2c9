//! The wall time of a server, as an interval that contains the true time. This crate does no I/O.
//!
//! The interval spans two things:
//!
//! - **The middle clocks.** The local clock and one clock of each other machine vote. The middle clocks are their median,
//!   or the two next to it if their number is even. One wrong clock of three or more is thus outvoted.
//! - **The agreed time,** which is the last time on which the middle clocks agreed, plus the time that has elapsed since.
//!   A majority that jumps away from it may be wrong, so it widens the interval at first, and moves it only later.
//!
//! A key has expired if its deadline precedes the interval, and is alive if its deadline follows it. Otherwise the request
//! waits, and then fails. See `docs/reference/clocks.md` for the guarantees, and `journal/doubtful-expiry.md` for the alternatives.

mod agreed_time;
mod local_clock;
mod offset_range;
mod sample;
mod timeouts;
mod wall_clock;

pub use sample::{ClockSample, RemoteClock};
pub use wall_clock::{Doubt, SampleEffect, Voters, WallClock};
