//! The rules that decide when a request may start, for the server, the proxy and the native client. Nothing here does I/O.
//!
//! Requests wait before they have any effect, in the queue of their connection. A [`FairQueue`] chooses among those queues, and
//! a [`RateLimiter`] can delay them, so a backlog delays only its own client. That backpressure suffices for a client that waits
//! for its replies. The backlog of any other grows without bound. An [`OverloadDetector`] finds that, and the requests that have
//! waited too long are then refused. See `journal/admission.md`.

mod concurrency_limit;
mod contention;
mod fair_queue;
mod input_queue;
mod overload;
mod rate_limiter;
mod recent_count;
mod service_rate;
mod surges;
pub mod tuning;
mod usual_demand;

pub use concurrency_limit::ConcurrencyLimit;
pub use contention::Contention;
pub use fair_queue::{FairQueue, VirtualTime};
pub use input_queue::InputQueue;
pub use overload::{Capacity, OverloadDetector};
pub use rate_limiter::RateLimiter;
pub use recent_count::RecentCount;
pub use service_rate::ServiceRate;
pub use surges::Surges;

/// The reply to a RESP command that has been shed. No library repeats it, so it causes no duplicate and no change of order.
pub const OVERLOADED_REPLY: &[u8] = b"-OVERLOADED the command waited too long; it was not applied\r\n";

#[cfg(test)]
fn get_time(milliseconds: u64) -> rushkv_types::Instant {
    rushkv_types::Instant(milliseconds * 1_000_000)
}
