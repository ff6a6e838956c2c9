//! Copies the partitions of one cluster to a standby cluster, and exchanges their roles. It does no I/O.
//!
//! Each partition is handled separately, with one outstanding call. All lasting state is in the two
//! [control records](rushkv_types::standby), and each step is a compare-and-swap of one. So an [`Agent`] may stop at any time, and
//! several may run at once.
//!
//! | Step | Active side | Other side |
//! |---|---|---|
//! | Attachment | `Active` names the other side | `Empty` |
//! | Seeding | | `Copying` the pages, then `CatchingUp` until one read reaches the end of the log |
//! | Replication | | `Following` |
//! | Switchover | `Sealed` | `Drained` once it has the whole log, then `Active` |
//! | | `Following` from the cursor in that activation | |
//! | Its cancellation | | `Following` in a later generation |
//! | | `Active` in that generation | |
//! | Promotion | | `Active` |
//! | | `Superseded`, once it is reachable | |
//!
//! Without a promotion, at most one side is active: only `Drained` becomes `Active`, and a seal is undone only once the
//! other side can no longer become `Drained`.
//! `journal/standby.md` has the alternatives.

mod agent;
mod download;
mod pair;
mod steps;
#[cfg(test)]
mod tests;

pub use agent::{Agent, AgentSettings, Goal, Replacement, TransferCall};
pub use pair::{PairState, PairStatus, Side};
