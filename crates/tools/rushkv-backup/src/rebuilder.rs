//! Selects the objects that restore a partition, and rebuilds its keys in a temporary engine.

use std::collections::BTreeSet;
use std::hash::{DefaultHasher, Hasher};
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use anyhow::{Context, bail};
use rushkv_archive::{ArchiveProgress, KeySelection, PartitionListing, RestoreEnd, RestorePlan};
use rushkv_store::ExportCursor;
use rushkv_types::storage::{Engine, StorageResult};
use rushkv_types::{PartitionId, ReplicaId, WallTime};
use tempfile::TempDir;
use tokio::signal::unix::{SignalKind, signal};

use super::archive::Archive;

const REPLICA: ReplicaId = ReplicaId(1);
const CHUNK_BYTES: usize = 256 << 10;
const CLEANUP_ATTEMPT_COUNT: usize = 3;

/// Starts the names of this process's scratch directories.
static SCRATCH_PREFIX: LazyLock<String> =
    LazyLock::new(|| format!("rushkv-restore-{:x}-", rushkv_client::draw_client_seed()));

/// Creates an engine in an empty directory. Only the executable links one.
pub type OpenEngine = fn(&Path) -> StorageResult<Box<dyn Engine>>;

/// One of several histories that clusters with one id have written.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub(super) enum History {
    /// The one that began first, which is normally that of the original.
    First,
    /// The one that began last.
    Last,
}

/// What a restore reads.
pub(super) struct Rebuilder {
    pub archive: Archive,
    pub selection: KeySelection,
    /// The default is the end of the archive.
    pub time: Option<WallTime>,
    pub history: Option<History>,
    pub scratch_directory: PathBuf,
    pub open_engine: OpenEngine,
}

/// The selected keys of one partition. The engine is closed before its directory is removed.
pub(super) struct RebuiltKeys {
    cursor: ExportCursor,
    engine: Box<dyn Engine>,
    _directory: TempDir,
}

impl RebuiltKeys {
    /// Returns the number of keys in the commands so far.
    pub fn get_key_count(&self) -> u64 {
        self.cursor.get_key_count()
    }

    /// Returns the next commands that create the keys.
    pub fn read_commands(&mut self) -> StorageResult<Option<Vec<u8>>> {
        (!self.cursor.is_finished()).then(|| self.cursor.read_chunk(&*self.engine, CHUNK_BYTES)).transpose()
    }
}

impl Rebuilder {
    /// Makes SIGINT and SIGTERM delete the rebuilt keys before they end the process.
    pub fn install_cleanup(&self) -> std::io::Result<()> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let directory = self.scratch_directory.clone();
        let wait_for_signal = async || {
            let (interrupt, terminate) = (SignalKind::interrupt(), SignalKind::terminate());
            let (mut interrupts, mut terminations) = (signal(interrupt).ok()?, signal(terminate).ok()?);
            tokio::select! {
                _ = interrupts.recv() => Some(interrupt),
                _ = terminations.recv() => Some(terminate),
            }
        };
        std::thread::spawn(move || {
            let Some(kind) = runtime.block_on(wait_for_signal()) else { return };
            // An engine can create a file during the deletion of its directory.
            for _ in 0..CLEANUP_ATTEMPT_COUNT {
                let entries = directory.read_dir().into_iter().flatten().flatten();
                for entry in
                    entries.filter(|entry| entry.file_name().to_string_lossy().starts_with(&*SCRATCH_PREFIX))
                {
                    std::fs::remove_dir_all(entry.path()).ok();
                }
            }
            // SAFETY: It has no preconditions. `exit` would run the destructors of an engine that other threads still use.
            unsafe { libc::_exit(128 + kind.as_raw_value()) }
        });
        Ok(())
    }

    pub fn create_scratch_directory(&self) -> anyhow::Result<TempDir> {
        TempDir::with_prefix_in(&*SCRATCH_PREFIX, &self.scratch_directory)
            .with_context(|| format!("cannot create a directory in {}", self.scratch_directory.display()))
    }

    pub fn rebuild_keys(&self, plan: &RestorePlan) -> anyhow::Result<RebuiltKeys> {
        let directory = self.create_scratch_directory()?;
        let engine = (self.open_engine)(directory.path())?;
        plan.rebuild_keys(&self.archive.store, &self.selection, (&*engine, REPLICA))?;
        Ok(RebuiltKeys {
            cursor: ExportCursor::new(REPLICA, engine.open_snapshot()),
            engine,
            _directory: directory,
        })
    }

    fn compute_digest(&self, plan: &RestorePlan) -> anyhow::Result<u64> {
        let (mut keys, mut hasher) = (self.rebuild_keys(plan)?, DefaultHasher::new());
        while let Some(commands) = keys.read_commands()? {
            hasher.write(&commands);
        }
        Ok(hasher.finish())
    }

    /// Returns a plan of `partition` whose objects are intact, and their size. `end` is the one that an interrupted run has fixed.
    pub fn plan_partition(
        &self,
        progress: &ArchiveProgress,
        partition: PartitionId,
        end: Option<RestoreEnd>,
    ) -> anyhow::Result<(RestorePlan, usize)> {
        let mut listing = self.archive.list_partition(partition)?;
        let plan = match end {
            Some(end) => listing.plan_resumption(self.time, end).context(
                "the archive has lost objects of the interrupted restore; pass another --time to start over",
            )?,
            None => self.select_history(progress, &mut listing)?,
        };
        Ok(listing.find_intact_plan(&self.archive.store, &self.selection, plan)?)
    }

    /// Returns the plan for the time, after removing the generations of other histories from `listing`.
    fn select_history(
        &self,
        progress: &ArchiveProgress,
        listing: &mut PartitionListing,
    ) -> anyhow::Result<RestorePlan> {
        loop {
            let plan = listing.plan_restore(progress, self.time)?.context(
                "the archive cannot restore this time; `rushkv admin archive status` shows which it can",
            )?;
            let mut generations = BTreeSet::new();
            for pair in listing.list_overlaps(progress, &plan) {
                if self.compute_digest(&pair[0])? != self.compute_digest(&pair[1])? {
                    generations.extend(pair.map(|plan| plan.get_end().generation));
                }
            }
            match self.history {
                _ if generations.is_empty() => return Ok(plan),
                Some(History::First) => generations.pop_first(),
                Some(History::Last) => generations.pop_last(),
                None => bail!(
                    "the archive has different writes for one time, so a cluster that was started from copies of the disks \
                     has written it too; pass --history first or --history last, and check the preview"
                ),
            };
            generations.into_iter().for_each(|generation| listing.remove_generation(generation));
        }
    }
}
