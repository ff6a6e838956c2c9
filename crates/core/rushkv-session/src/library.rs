//! How the library of a connection repeats requests, by the name that it sends. Any other name, or none, gets the rules of all.

/// How a library repeats a pipeline in which a request has got a retryable error.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RetryStyle {
    /// It repeats all requests, which have one slot. So they must not have both an applied write and such an error.
    WholePipeline,
    /// It repeats the failed requests one at a time, after the last reply. So no later request of their slot may be executed.
    FailedRequests,
    /// It repeats a request at once or never, so later ones can pass it.
    Immediate,
    /// It may do any of these.
    Unknown,
}

/// Returns whether `library_name` is one of `names`. A framework may append its own name.
pub fn matches_library(library_name: &str, names: &[&str]) -> bool {
    names.iter().any(|name| library_name.starts_with(name))
}

impl RetryStyle {
    /// Returns the style of the library with this value of `CLIENT SETINFO LIB-NAME`.
    pub fn from_library_name(name: &str) -> Self {
        if matches_library(name, &["redis-rs"]) {
            Self::WholePipeline
        } else if matches_library(name, &["redis-py", "valkey-py"]) {
            Self::FailedRequests
        } else if matches_library(name, &["ioredis", "node-redis", "Glide", "jedis", "Lettuce"]) {
            Self::Immediate
        } else {
            Self::Unknown
        }
    }

    /// Returns whether the library may repeat the applied writes of a pipeline.
    pub fn may_repeat_applied_writes(self) -> bool {
        matches!(self, Self::WholePipeline | Self::Unknown)
    }
}

/// Returns whether the library is known to repeat a pipeline of any size after one timeout for all its replies.
pub fn repeats_slow_bulk_load(library_name: &str) -> bool {
    matches_library(library_name, &["go-redis"])
}

/// Returns whether the library may have one timeout for all replies of a pipeline, and then repeat it, as go-redis does.
pub fn may_repeat_slow_pipeline(library_name: &str) -> bool {
    RetryStyle::from_library_name(library_name) == RetryStyle::Unknown
}
