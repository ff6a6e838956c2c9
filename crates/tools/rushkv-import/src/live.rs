//! The stages of a live import, and the cut-over, which ends it once all primaries of the source are idle.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use rushkv_cli_support::size::format_bytes;
use rushkv_client::ClientConfig;
use signal_hook::consts::SIGINT;

use super::follower::Follower;
use super::link::Link;
use super::snapshot::{Snapshot, SnapshotPart};
use super::source::{Shard, Source, retry_connection};
use super::{INCOMPLETE, Import, require_no_differences};

/// The cut-over ends when the source has had no write for this long.
const IDLE_PERIOD: Duration = Duration::from_secs(1);
/// From this lag on, the stage of a follower is outdated, and is not reported.
const MAX_READY_LAG: Duration = Duration::from_secs(10);
const TOPOLOGY_CHECK_INTERVAL: Duration = Duration::from_secs(5);
const TOPOLOGY_CHECK_TIMEOUT: Duration = Duration::from_secs(2);

/// What a follower has reached.
#[derive(Clone, Copy)]
pub struct Status {
    /// Every write that the source had finished by this time has been replayed, or its keys are stale.
    pub current_at: Instant,
    /// When the last write was replayed, other than an expiry.
    pub written_at: Instant,
    pub stale_count: usize,
    pub change_count: u64,
    pub copied_count: u64,
    pub compared_count: u64,
    pub repaired_count: u64,
    pub is_verified: bool,
    pub is_cutting_over: bool,
}

impl Status {
    pub fn new() -> Self {
        let (stale_count, change_count, copied_count, compared_count, repaired_count) = Default::default();
        let (current_at, written_at, is_verified, is_cutting_over) =
            (Instant::now(), Instant::now(), false, false);
        Self {
            current_at,
            written_at,
            stale_count,
            change_count,
            copied_count,
            compared_count,
            repaired_count,
            is_verified,
            is_cutting_over,
        }
    }

    /// Returns the status of both followers together.
    fn merge(self, other: Self) -> Self {
        Self {
            current_at: self.current_at.min(other.current_at),
            written_at: self.written_at.max(other.written_at),
            stale_count: self.stale_count + other.stale_count,
            change_count: self.change_count + other.change_count,
            copied_count: self.copied_count + other.copied_count,
            compared_count: self.compared_count + other.compared_count,
            repaired_count: self.repaired_count + other.repaired_count,
            is_verified: self.is_verified && other.is_verified,
            is_cutting_over: self.is_cutting_over && other.is_cutting_over,
        }
    }

    fn is_idle(&self) -> bool {
        self.current_at >= self.written_at + IDLE_PERIOD
    }

    fn describe_stage(&self) -> String {
        match (self.is_cutting_over, self.is_verified) {
            _ if self.current_at.elapsed() >= MAX_READY_LAG => {
                "waiting for the source or the cluster".to_owned()
            }
            (false, false) => format!("following, {} keys verified", self.compared_count),
            (false, true) => "following, ready for the cut-over".to_owned(),
            (true, false) => format!("cutting over, {} keys verified", self.compared_count),
            (true, true) if self.is_idle() => "cutting over".to_owned(),
            (true, true) => "cutting over, waiting for the source's writes to stop".to_owned(),
        }
    }
}

/// Connects the followers with the main thread.
pub struct Control {
    statuses: Mutex<Vec<Status>>,
    is_cutting_over: Arc<AtomicBool>,
    is_stopped: AtomicBool,
}

impl Control {
    pub fn is_cutting_over(&self) -> bool {
        self.is_cutting_over.load(Ordering::Relaxed)
    }

    pub fn is_stopped(&self) -> bool {
        self.is_stopped.load(Ordering::Relaxed)
    }

    pub fn publish_status(&self, index: usize, status: Status) {
        self.lock_statuses()[index] = status;
    }

    fn merge_statuses(&self) -> Status {
        self.lock_statuses().iter().copied().reduce(Status::merge).expect("a source has a primary")
    }

    fn lock_statuses(&self) -> MutexGuard<'_, Vec<Status>> {
        self.statuses.lock().expect("a panic aborts the process")
    }
}

/// Imports the source that has a node at `address`.
pub fn import_source(import: &'static Import, address: &str) -> anyhow::Result<()> {
    let config = Box::leak(Box::new(ClientConfig::new(Vec::new())));
    if let Some(directory) = &import.options.source_credentials {
        config.load_credentials(directory)?;
    }
    let config = &*config;
    let shards = Shard::discover_all(address, config).with_context(|| format!("source {address}"))?;
    // An isolated primary does not know of its own failover, so every primary is asked about all slots.
    let require_stable_shards = || {
        shards.iter().try_for_each(|shard| {
            shard.require_stable_slots(&shards, config).with_context(|| format!("source {}", shard.address))
        })
    };
    require_stable_shards()?;
    let receive_snapshot = move |shard: Shard| {
        let open_shard = || {
            let source = Source::connect(&shard.address, config, import.get_database())?;
            let (file, link) = Link::open(&shard.address, config, import)?;
            let snapshot = Snapshot::from_file(&file, format!("the snapshot of {}", shard.address), import)?;
            anyhow::Ok(((shard.clone(), source, link), snapshot))
        };
        open_shard().with_context(|| format!("source {}", shard.address))
    };
    let describe_progress = |size| Ok(format!("receiving the snapshot: {}", format_bytes(size)));
    let (inputs, snapshots): (Vec<_>, Vec<_>) =
        import.run_stage(shards.clone(), receive_snapshot, describe_progress)?.into_iter().unzip();
    let snapshots: Vec<_> = snapshots.into_iter().map(Arc::new).collect();
    let Some(inventory) = import.inspect_snapshots(&snapshots)? else { return Ok(()) };

    let links: Vec<_> = inputs.iter().map(|(_, _, link)| link.clone()).collect();
    let parts = SnapshotPart::split_snapshots(&snapshots);
    let shard_count = shards.len();
    let create_follower = move |(input, snapshot): (_, Arc<Snapshot>)| {
        Follower::from_snapshot(import, input, &snapshot, shard_count)
    };
    let describe_progress = |_| Ok("reading the expiry times".to_owned());
    let followers = import.run_stage(inputs.into_iter().zip(snapshots), create_follower, describe_progress);
    let followers = followers.context("nothing was imported")?;
    import
        .run_counted_stage("loading", inventory.key_count, parts, |part| part.load_keys().map(drop))
        .context(INCOMPLETE)?;
    let mut checked_at = Instant::now();
    let poll_topology = |is_final: bool| {
        if !is_final && checked_at.elapsed() < TOPOLOGY_CHECK_INTERVAL {
            return Ok(());
        }
        checked_at = Instant::now();
        if is_final {
            retry_connection(require_stable_shards)?;
        }
        // The followers decide whether an unreachable node is fatal. The named one may be a replica.
        Shard::discover_with_timeout(address, config, TOPOLOGY_CHECK_TIMEOUT)
            .map_or(Ok(()), |current_shards| Shard::require_same_owners(&shards, &current_shards))
    };
    follow_shards(import, followers, &links, poll_topology)
}

fn follow_shards(
    import: &'static Import,
    followers: Vec<Follower>,
    links: &[Arc<Link>],
    mut poll_topology: impl FnMut(bool) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let statuses = Mutex::new(vec![Status::new(); followers.len()]);
    let control: &Control = Box::leak(Box::new(Control {
        statuses,
        is_cutting_over: Arc::default(),
        is_stopped: AtomicBool::new(false),
    }));
    signal_hook::flag::register_conditional_default(SIGINT, control.is_cutting_over.clone())?;
    signal_hook::flag::register(SIGINT, control.is_cutting_over.clone())?;
    eprintln!("to cut over, stop all writes to the source and press Ctrl-C; a second Ctrl-C aborts");

    let follow_shard = |(index, follower): (usize, Follower)| {
        let context = format!("source {}", follower.get_address());
        follower.follow_source(control, index).context(context)
    };
    let poll_followers = |_| {
        poll_topology(false)?;
        let status = control.merge_statuses();
        if status.is_cutting_over && status.is_verified && status.stale_count == 0 && status.is_idle() {
            control.is_stopped.store(true, Ordering::Relaxed);
        }
        Ok(format!(
            "{}: lag {:.1} s and {}, {} changes, {} keys copied, {} to copy",
            status.describe_stage(),
            status.current_at.elapsed().as_secs_f64(),
            format_bytes(links.iter().map(|link| link.get_lag_bytes()).sum()),
            status.change_count,
            status.copied_count,
            status.stale_count
        ))
    };
    let outcomes = import.run_stage(followers.into_iter().enumerate(), follow_shard, poll_followers);
    let outcomes =
        outcomes.and_then(|outcomes| poll_topology(true).map(|()| outcomes)).context(INCOMPLETE)?;
    let Status { change_count, copied_count, repaired_count, .. } = control.merge_statuses();
    let key_count: u64 = outcomes.iter().map(|outcome| outcome.key_count).sum();
    let unverified_replicas: Vec<_> =
        outcomes.iter().flat_map(|outcome| outcome.unverified_replicas.clone()).collect();
    let (key_hashes, mut differences, unsupported): (Vec<_>, Vec<_>, Vec<_>) = outcomes
        .into_iter()
        .map(|outcome| (outcome.key_hashes, outcome.differences, outcome.unsupported))
        .collect();
    if !import.options.skip_final_verification {
        differences.push(import.find_extra_keys(key_hashes.into_iter().flatten())?);
    }
    require_no_differences(differences)?;
    import.accept_unsupported(&unsupported.into_iter().sum()).context("all other keys were imported")?;
    unverified_replicas.iter().for_each(|message| eprintln!("warning: {message}"));
    ensure!(
        unverified_replicas.is_empty() || import.options.ignore_unreachable_replicas,
        "the cluster matches the source, but a former replica may have been promoted and hold newer writes; the import \
         is complete only if none of those named above was. --ignore-unreachable-replicas accepts that risk"
    );
    println!(
        "imported and verified a source of {key_count} keys, after {change_count} changes, {copied_count} copies \
         and {repaired_count} repairs"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stalled_follower_is_not_reported_as_ready() {
        let status =
            Status { is_verified: true, current_at: Instant::now() - MAX_READY_LAG, ..Status::new() };
        assert_eq!(status.describe_stage(), "waiting for the source or the cluster");
    }
}
