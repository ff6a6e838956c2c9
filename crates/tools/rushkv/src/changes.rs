//! `rushkv changes`: prints the change feed as JSON lines.

use std::fs::{self, File};
use std::io::{self, BufWriter, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow};
use rushkv_client::{ChangeFeed, ClientOptions, FeedCursor, FeedError, FeedOptions};
use rushkv_types::PartitionId;
use tokio::signal::unix::{SignalKind, signal};

use crate::tracked_output::TrackedOutput;

/// After a crash, the events of this much time are printed again.
const SAVE_INTERVAL: Duration = Duration::from_secs(1);

/// The options of `rushkv changes`.
#[derive(clap::Args)]
pub struct ChangesOptions {
    #[command(flatten)]
    client: ClientOptions,
    /// Continues from the cursor in this file if it exists, and keeps it current.
    #[arg(long, value_name = "FILE")]
    cursor: Option<PathBuf>,
    /// Prints only the keys that start with this prefix.
    #[arg(long, default_value = "", hide_default_value = true)]
    prefix: String,
    /// Prints only these partitions, so that several consumers can share the work.
    #[arg(long, value_name = "ID,...", value_delimiter = ',')]
    partitions: Vec<PartitionId>,
    /// Without a cursor, starts with the earliest retained writes instead of the next ones.
    #[arg(long)]
    from_start: bool,
    /// Prints a line for a gap and continues with the earliest retained writes of its partition, instead of failing.
    #[arg(long)]
    skip_gaps: bool,
}

fn read_cursor(path: &Path) -> anyhow::Result<Option<FeedCursor>> {
    let result = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        result => result.and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)),
    };
    result.with_context(|| format!("cannot read the cursor {}", path.display()))
}

/// Replaces the file at `path` atomically.
fn write_cursor(path: &Path, cursor: &FeedCursor) -> anyhow::Result<()> {
    let temporary_path = path.with_added_extension("new");
    let write_file = || -> io::Result<()> {
        let mut file = File::create(&temporary_path)?;
        file.write_all(&serde_json::to_vec(cursor)?)?;
        file.sync_all()?;
        fs::rename(&temporary_path, path)
    };
    write_file().with_context(|| format!("cannot write the cursor {}", path.display()))
}

/// Prints events until a signal or an error.
pub fn run_changes(options: &ChangesOptions) -> anyhow::Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(print_feed(options))
}

async fn print_feed(options: &ChangesOptions) -> anyhow::Result<()> {
    let feed_options = FeedOptions {
        key_prefix: options.prefix.clone().into_bytes(),
        partitions: (!options.partitions.is_empty()).then(|| options.partitions.iter().copied().collect()),
        cursor: options.cursor.as_deref().map(read_cursor).transpose()?.flatten(),
        starts_at_earliest: options.from_start,
    };
    // A run for fewer partitions keeps the cursors of the others.
    let other_partitions =
        feed_options.cursor.as_ref().map(|cursor| cursor.partitions.clone()).unwrap_or_default();
    let mut feed = ChangeFeed::open(options.client.load_config()?, feed_options).await?;
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let mut output = BufWriter::new(TrackedOutput::open_stdout().context("cannot use standard output")?);
    let progress = output.get_ref().get_progress();
    // The cursor must not pass events that the reader has not received.
    let save_cursor = |feed: &ChangeFeed| {
        let (path, FeedCursor { cluster, partitions }) = (options.cursor.clone(), feed.get_cursor());
        let cursor = FeedCursor {
            cluster,
            partitions: other_partitions.clone().into_iter().chain(partitions).collect(),
        };
        let (progress, offset) = (progress.clone(), progress.get_written_bytes());
        tokio::task::spawn_blocking(move || match path {
            Some(path) if progress.wait_for_delivery(offset).context("cannot flush standard output")? => {
                write_cursor(&path, &cursor)
            }
            _ => Ok(()),
        })
    };
    save_cursor(&feed).await??;
    let (mut saving, mut saved_at) = (save_cursor(&feed), Instant::now());
    let result = loop {
        let result = tokio::select! {
            result = feed.receive_events() => result,
            _ = interrupt.recv() => break Ok(()),
            _ = terminate.recv() => break Ok(()),
        };
        let written = match result {
            Ok(events) => write_lines(&mut output, &events),
            Err(FeedError::Gap { partition, gap }) if options.skip_gaps => {
                feed.skip_gap(partition);
                write_lines(
                    &mut output,
                    &[serde_json::json!({"partition": partition, "op": "gap", "cause": gap})],
                )
            }
            Err(error @ FeedError::Gap { .. }) => {
                break Err(anyhow!("{error}; pass --skip-gaps to continue without them"));
            }
            Err(error) => break Err(error.into()),
        };
        if let Err(error) = written {
            progress.begin_shutdown();
            saving.await??;
            return match error.kind() {
                ErrorKind::BrokenPipe => Ok(()),
                _ => Err(error).context("cannot write to standard output"),
            };
        }
        if saved_at.elapsed() >= SAVE_INTERVAL && saving.is_finished() {
            saving.await??;
            (saving, saved_at) = (save_cursor(&feed), Instant::now());
        }
    };
    progress.begin_shutdown();
    saving.await??;
    save_cursor(&feed).await?.and(result)
}

pub fn write_lines(output: &mut impl Write, values: &[impl serde::Serialize]) -> io::Result<()> {
    for value in values {
        serde_json::to_writer(&mut *output, value)?;
        output.write_all(b"\n")?;
    }
    output.flush()
}
