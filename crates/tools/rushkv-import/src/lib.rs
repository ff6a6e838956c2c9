//! `rushkv import`: copies the data of Redis or Valkey into an empty cluster. See `journal/import.md`.
//!
//! Each part of a snapshot, and each source primary, has one thread with blocking I/O, and its own native client. The threads are not
//! scoped, so that the first error ends the process without waiting for the others.

#[macro_use]
extern crate rushkv_cli_support;

mod changes;
mod findings;
mod follower;
mod link;
mod live;
mod replicas;
mod samples;
mod snapshot;
mod source;
mod steps;
mod target;
mod tracker;

use std::collections::HashSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use rushkv_cli_support::progress::Progress;
use rushkv_client::{ClientConfig, ClientOptions, Connection};
use tokio::runtime::Runtime;

use self::findings::Findings;
use self::snapshot::{Inventory, Snapshot, SnapshotPart};
use self::target::Target;
use self::tracker::{KeyHash, hash_key};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const INCOMPLETE: &str = "the import is incomplete; empty the cluster before repeating it";

/// The arguments of `rushkv import`.
#[derive(clap::Args)]
pub struct ImportOptions {
    /// RDB files: one, or one of each primary of a Redis Cluster.
    #[arg(value_name = "FILE", required_unless_present = "source", conflicts_with = "source")]
    files: Vec<PathBuf>,
    /// A running primary, or any node of a Redis Cluster. Its changes are followed until Ctrl-C starts the cut-over.
    #[arg(long, value_name = "HOST:PORT")]
    source: Option<String>,
    /// A directory with the source's `username` and `password`, and `ca.pem` if it uses TLS.
    #[arg(long, value_name = "DIR", conflicts_with = "files")]
    source_credentials: Option<PathBuf>,
    /// Imports this database and ignores the others. By default, keys outside database 0 count as unsupported.
    #[arg(long, value_name = "N")]
    database: Option<usize>,
    /// Only lists what is unsupported. It needs no cluster.
    #[arg(long)]
    check: bool,
    /// Leaves out what is unsupported, instead of failing.
    #[arg(long)]
    skip_unsupported: bool,
    /// Shortens the cut-over by relying on the verification that runs while the source is in use.
    #[arg(long, conflicts_with = "files")]
    skip_final_verification: bool,
    /// Completes the cut-over even if a replica of the source cannot be asked whether it has been promoted.
    #[arg(long, conflicts_with = "files")]
    ignore_unreachable_replicas: bool,
    /// Holds the source's snapshot and its unapplied changes.
    #[arg(long, value_name = "DIR", default_value = "/var/tmp")]
    spool_directory: PathBuf,
    #[command(flatten)]
    client: ClientOptions,
}

/// What all threads share.
struct Import {
    options: ImportOptions,
    runtime: Runtime,
    /// The cluster, unless `--check` is set. Its clones share the cluster id and the addresses of the servers.
    cluster: Option<ClientConfig>,
    /// The keys or bytes that the current stage has processed.
    progress_count: AtomicU64,
}

/// Runs `rushkv import`.
pub fn run_import(options: ImportOptions) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
    let cluster = (!options.check).then(|| options.client.load_config()).transpose()?;
    if let Some(config) = &cluster {
        // A wrong address or password fails here, rather than after the timeout of a call.
        runtime.block_on(Connection::open_any(config))?;
    }
    let import: &Import =
        Box::leak(Box::new(Import { options, runtime, cluster, progress_count: AtomicU64::new(0) }));
    import.require_empty_cluster()?;
    match &import.options.source {
        Some(address) => live::import_source(import, address),
        None => import_files(import),
    }
}

fn import_files(import: &'static Import) -> anyhow::Result<()> {
    let snapshots = import.options.files.iter().map(|path| Snapshot::open(path, import).map(Arc::new));
    let snapshots = snapshots.collect::<anyhow::Result<Vec<_>>>()?;
    let Some(inventory) = import.inspect_snapshots(&snapshots)? else { return Ok(()) };
    let key_count = inventory.key_count;
    let parts = SnapshotPart::split_snapshots(&snapshots);
    let key_hashes = import
        .run_counted_stage("loading", key_count, parts.clone(), SnapshotPart::load_keys)
        .context(INCOMPLETE)?;

    let scan = std::thread::spawn(|| import.find_extra_keys(key_hashes.into_iter().flatten()));
    let mut differences =
        import.run_counted_stage("verifying", key_count, parts, SnapshotPart::verify_keys)?;
    differences.push(scan.join().expect("the scan does not panic")?);
    require_no_differences(differences)?;
    println!("imported and verified {key_count} keys, of which {} had expired", inventory.expired_count);
    Ok(())
}

fn require_no_differences(differences: Vec<Findings>) -> anyhow::Result<()> {
    let differences: Findings = differences.into_iter().sum();
    ensure!(differences.is_empty(), "the cluster differs from the source:{differences}");
    Ok(())
}

impl Import {
    fn get_database(&self) -> usize {
        self.options.database.unwrap_or(0)
    }

    fn add_progress(&self, count: usize) {
        self.progress_count.fetch_add(count as u64, Ordering::Relaxed);
    }

    fn require_empty_cluster(&'static self) -> anyhow::Result<()> {
        if !self.options.check {
            let key_count =
                Target::connect(self).count_keys().context("cannot count the keys of the cluster")?;
            ensure!(
                key_count == 0,
                "the cluster is not empty: it has {key_count} keys; nothing was imported"
            );
        }
        Ok(())
    }

    /// Reads all of `snapshots`, and fails unless they may be loaded. Returns `None` for `--check`.
    fn inspect_snapshots(&'static self, snapshots: &[Arc<Snapshot>]) -> anyhow::Result<Option<Inventory>> {
        let describe_progress = |count| Ok(format!("checking: {count} keys"));
        let parts = SnapshotPart::split_snapshots(snapshots);
        let inventories = self.run_stage(parts, SnapshotPart::inspect_records, describe_progress);
        let inventory = inventories
            .context("nothing was imported")?
            .into_iter()
            .fold(Inventory::default(), Inventory::merge);
        self.accept_unsupported(&inventory.unsupported).context("nothing was imported")?;
        if self.options.check {
            println!("{} keys can be imported", inventory.key_count);
            return Ok(None);
        }
        self.require_empty_cluster()?;
        if let Some(key) = &inventory.version_1_key {
            Target::connect(self).require_streams(key).context("nothing was imported")?;
        }
        Ok(Some(inventory))
    }

    fn accept_unsupported(&self, unsupported: &Findings) -> anyhow::Result<()> {
        match (unsupported.is_empty(), self.options.skip_unsupported) {
            (true, _) => {}
            (false, true) => eprintln!("left out as unsupported:{unsupported}"),
            (false, false) => {
                bail!("the source has unsupported data, which --skip-unsupported leaves out:{unsupported}")
            }
        }
        Ok(())
    }

    /// Returns the keys of the cluster that are not in `key_hashes`.
    fn find_extra_keys(&'static self, key_hashes: impl Iterator<Item = KeyHash>) -> anyhow::Result<Findings> {
        let (key_hashes, mut extra_keys): (HashSet<_>, _) = (key_hashes.collect(), Findings::default());
        Target::connect(self).visit_keys(|_, key| {
            if !key_hashes.contains(&hash_key(key)) {
                extra_keys.add_key("absent from the source", key);
            }
            Ok(())
        })?;
        Ok(extra_keys)
    }

    fn run_counted_stage<Input: Send + 'static, Output: Send + 'static>(
        &self,
        label: &str,
        key_count: u64,
        inputs: impl IntoIterator<Item = Input>,
        process: impl Fn(Input) -> anyhow::Result<Output> + Copy + Send + 'static,
    ) -> anyhow::Result<Vec<Output>> {
        let started_at = Instant::now();
        let outputs =
            self.run_stage(inputs, process, |count| Ok(format!("{label}: {count} of {key_count} keys")))?;
        eprintln!("{label}: {key_count} keys in {:.1} s", started_at.elapsed().as_secs_f64());
        Ok(outputs)
    }

    /// Runs `process` for each of `inputs` on its own thread, and returns the outputs in order, or the first error.
    /// Meanwhile it calls `poll` with the progress count, and prints the lines that it returns.
    fn run_stage<Input: Send + 'static, Output: Send + 'static>(
        &self,
        inputs: impl IntoIterator<Item = Input>,
        process: impl Fn(Input) -> anyhow::Result<Output> + Copy + Send + 'static,
        mut poll: impl FnMut(u64) -> anyhow::Result<String>,
    ) -> anyhow::Result<Vec<Output>> {
        self.progress_count.store(0, Ordering::Relaxed);
        let (sender, receiver) = mpsc::channel();
        for (index, input) in inputs.into_iter().enumerate() {
            let sender = sender.clone();
            std::thread::spawn(move || sender.send((index, process(input))).is_ok());
        }
        drop(sender);
        let (mut outputs, mut progress) = (Vec::new(), Progress::default());
        loop {
            match receiver.recv_timeout(POLL_INTERVAL) {
                Ok((index, output)) => outputs.push((index, output?)),
                Err(RecvTimeoutError::Timeout) => {
                    progress.report_line(poll(self.progress_count.load(Ordering::Relaxed))?)
                }
                Err(RecvTimeoutError::Disconnected) => break,
            }
        }
        outputs.sort_by_key(|output| output.0);
        Ok(outputs.into_iter().map(|output| output.1).collect())
    }
}
