//! Fault injection for tests on real processes. It is off unless a fault file is configured.
//!
//! The file lists the active faults, one per line. `PEER` is an advertised peer address, or `*`.
//!
//! | Line | Effect |
//! |---|---|
//! | `stall-disk` | No job starts on any lane |
//! | `delay-disk MILLISECONDS` | Each log job starts this much later |
//! | `block-send PEER` | Frames to the peer are silently dropped |
//! | `block-receive PEER` | Frames from the peer are silently dropped |
//! | `block PEER` | Both of the above |

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::thread::sleep;
use std::time::Duration;

use rushkv_types::driver::JobLane;

use crate::mailbox::{Mailbox, Message};

const POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(crate) struct DiskFaults {
    is_stalled: AtomicBool,
    log_delay_ms: AtomicU64,
    is_full: AtomicBool,
}

impl DiskFaults {
    pub fn is_active(&self) -> bool {
        self.is_stalled.load(Relaxed) || self.log_delay_ms.load(Relaxed) > 0
    }

    pub fn is_full(&self) -> bool {
        self.is_full.load(Relaxed)
    }

    /// Blocks the calling worker for as long as the active faults require.
    pub fn delay_job(&self, lane: JobLane) {
        while self.is_stalled.load(Relaxed) {
            sleep(Duration::from_millis(1));
        }
        let delay_ms = self.log_delay_ms.load(Relaxed);
        if delay_ms > 0 && lane == JobLane::Log {
            sleep(Duration::from_millis(delay_ms));
        }
    }
}

#[derive(Default)]
pub(crate) struct PeerPatterns(Vec<String>);

impl PeerPatterns {
    #[inline]
    pub fn matches_address(&self, address: &str) -> bool {
        self.0.iter().any(|pattern| pattern == "*" || pattern == address)
    }
}

#[derive(Default)]
pub(crate) struct NetworkFaults {
    pub blocked_receivers: PeerPatterns,
    pub blocked_senders: PeerPatterns,
}

fn apply_faults(text: &str, disk: &DiskFaults, mailbox: &Mailbox) {
    let (mut network, mut is_stalled, mut log_delay_ms) = (NetworkFaults::default(), false, 0);
    let mut is_full = false;
    for line in text.lines() {
        match line.split_whitespace().collect::<Vec<_>>()[..] {
            [] => {}
            ["stall-disk"] => is_stalled = true,
            ["full-disk"] => is_full = true,
            ["delay-disk", value] if let Ok(delay_ms) = value.parse() => log_delay_ms = delay_ms,
            [verb @ ("block" | "block-send" | "block-receive"), peer] => {
                if verb != "block-receive" {
                    network.blocked_receivers.0.push(peer.to_owned());
                }
                if verb != "block-send" {
                    network.blocked_senders.0.push(peer.to_owned());
                }
            }
            _ => tracing::error!(line, "ignoring an invalid line in the fault file"),
        }
    }
    disk.is_stalled.store(is_stalled, Relaxed);
    disk.is_full.store(is_full, Relaxed);
    disk.log_delay_ms.store(log_delay_ms, Relaxed);
    mailbox.post_message(Message::FaultsChanged(network));
    tracing::warn!(faults = text.trim(), "injected faults changed");
}

/// Applies each change of the file at `path`, until the node's lanes are gone.
pub(crate) fn watch_fault_file(path: PathBuf, disk: Weak<DiskFaults>, mailbox: Arc<Mailbox>) {
    let mut active_text = String::new();
    while let Some(disk) = disk.upgrade() {
        let text = std::fs::read_to_string(&path).unwrap_or_default();
        if text != active_text {
            apply_faults(&text, &disk, &mailbox);
            active_text = text;
        }
        sleep(POLL_INTERVAL);
    }
}
