//! Log output that never blocks the caller. Lines pass through a bounded queue to a thread that writes them
//! to standard error; when the queue is full they are dropped and counted.

use std::io::{self, IsTerminal, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::Duration;

use anyhow::{Context, anyhow};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;

use crate::system::spawn_thread;

const MAX_QUEUED_LINES: usize = 4096;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

enum Entry {
    Line(Vec<u8>),
    Flush(SyncSender<()>),
}

/// The sending end of the log queue.
#[derive(Clone)]
pub struct LogWriter {
    sender: SyncSender<Entry>,
    dropped_count: Arc<AtomicU64>,
}

impl LogWriter {
    /// Installs the process's `tracing` subscriber. `filter` is a level, or directives as in `RUST_LOG`.
    pub fn install(filter: &str, is_json: bool) -> anyhow::Result<Self> {
        let filter = parse_filter(filter).with_context(|| format!("invalid log-level {filter:?}"))?;
        let (sender, receiver) = sync_channel(MAX_QUEUED_LINES);
        let writer = Self { sender, dropped_count: Arc::default() };
        let (dropped_count, subscriber_writer) = (writer.dropped_count.clone(), writer.clone());
        spawn_thread("logging", move || write_entries(&receiver, &dropped_count))?;
        let builder =
            tracing_subscriber::fmt().with_env_filter(filter).with_writer(move || subscriber_writer.clone());
        let result = if is_json {
            builder.json().flatten_event(true).try_init()
        } else {
            builder.with_ansi(io::stderr().is_terminal()).try_init()
        };
        result.map(|()| writer).map_err(|error| anyhow!(error))
    }

    /// Waits, for a limited time, until the queued lines are written.
    pub fn wait_until_written(&self) {
        let (sender, receiver) = sync_channel(1);
        if self.sender.try_send(Entry::Flush(sender)).is_ok() {
            receiver.recv_timeout(FLUSH_TIMEOUT).ok();
        }
    }
}

/// `EnvFilter` takes any unknown word for a module, and disables all modules that no directive names. Here such a word is
/// an error, and other modules log at `info`.
fn parse_filter(text: &str) -> anyhow::Result<EnvFilter> {
    let mut filter = EnvFilter::default().add_directive(LevelFilter::INFO.into());
    for directive in text.split(',').map(str::trim).filter(|directive| !directive.is_empty()) {
        let (module, level) = directive.split_at(directive.rfind('=').map_or(0, |index| index + 1));
        let level = if level.eq_ignore_ascii_case("warning") { "warn" } else { level };
        let level: LevelFilter = level.parse().map_err(|_| {
            anyhow!("the level is {level:?}, expected off, error, warn, info, debug or trace")
        })?;
        filter = filter.add_directive(format!("{module}{level}").parse()?);
    }
    Ok(filter)
}

impl Write for LogWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if self.sender.try_send(Entry::Line(line.to_vec())).is_err() {
            self.dropped_count.fetch_add(1, Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn write_entries(receiver: &Receiver<Entry>, dropped_count: &AtomicU64) {
    loop {
        let entry = receiver.try_recv().or_else(|_| {
            match dropped_count.swap(0, Relaxed) {
                0 => {}
                line_count => tracing::warn!(line_count, "dropped log lines because standard error was slow"),
            }
            receiver.recv()
        });
        match entry {
            Ok(Entry::Line(line)) => drop(io::stderr().write_all(&line)),
            Ok(Entry::Flush(sender)) => sender.send(()).unwrap_or_default(),
            Err(_) => return,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn filter_always_has_a_level_for_all_modules() {
        for (text, expected) in [
            ("warning", "warn"),
            (" WARN ", "warn"),
            ("", "info"),
            ("rushkv_log=debug", "rushkv_log=debug,info"),
            ("error, rushkv_log=warning", "rushkv_log=warn,error"),
        ] {
            assert_eq!(parse_filter(text).unwrap().to_string(), expected, "{text:?}");
        }
    }
}
