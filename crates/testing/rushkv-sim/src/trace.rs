//! The trace of a run: a rolling hash of every event, and optional records for people.
//!
//! Recording never draws a random number or changes the hash, so a recorded run equals an unrecorded one.

use std::fmt::{self, Write};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use rushkv_types::PartitionId;
use serde::{Deserialize, Serialize};
use tracing::field::{Field, Visit};
use tracing::span;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::driver::{Endpoint, MICROSECOND, SECOND, Time};

/// Selects what a run records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Recording {
    /// Only the hash.
    #[default]
    Nothing,
    /// Faults, probes, client operations and the nodes' `tracing` events.
    Timeline,
    /// One line for each hashed event.
    Events,
}

/// One recorded line.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TraceLine {
    /// The simulated time in nanoseconds.
    pub time: Time,
    /// The machine or client, or `sim`.
    pub source: String,
    /// The partition concerned, if there is exactly one.
    pub partition: Option<PartitionId>,
    /// The description.
    pub text: String,
}

impl fmt::Display for TraceLine {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (seconds, microseconds) = (self.time / SECOND, self.time % SECOND / MICROSECOND);
        write!(formatter, "{seconds:3}.{microseconds:06} {:10} ", self.source)?;
        self.partition.map_or(Ok(()), |partition| write!(formatter, "[p{partition}] "))?;
        formatter.write_str(&self.text)
    }
}

#[derive(Default)]
struct RecorderState {
    names: Vec<String>,
    time: Time,
    endpoint: Option<Endpoint>,
    lines: Vec<TraceLine>,
}

impl RecorderState {
    fn push_line(
        &mut self,
        time: Time,
        source: Option<Endpoint>,
        partition: Option<PartitionId>,
        text: String,
    ) {
        let source = source.map_or("sim", |endpoint| &self.names[endpoint]).to_owned();
        self.lines.push(TraceLine { time, source, partition, text });
    }
}

/// Collects lines. Clones share them, so that a panic hook can report what preceded the panic.
#[derive(Clone, Default)]
pub struct Recorder(Arc<Mutex<RecorderState>>);

impl Recorder {
    fn lock_state(&self) -> MutexGuard<'_, RecorderState> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Removes and returns the lines recorded so far.
    pub fn take_lines(&self) -> Vec<TraceLine> {
        std::mem::take(&mut self.lock_state().lines)
    }
}

/// Formats the fields of a `tracing` event.
#[derive(Default)]
struct FieldFormatter {
    partition: Option<PartitionId>,
    text: String,
}

impl Visit for FieldFormatter {
    fn record_debug(&mut self, field: &Field, value: &dyn fmt::Debug) {
        match field.name() {
            "partition" => self.partition = format!("{value:?}").parse().ok(),
            "message" => self.text.insert_str(0, &format!("{value:?}")),
            name => write!(self.text, " {name}={value:?}").expect("formatting into a string cannot fail"),
        }
    }
}

impl tracing::Subscriber for Recorder {
    fn enabled(&self, metadata: &tracing::Metadata<'_>) -> bool {
        metadata.is_event()
    }

    fn event(&self, event: &tracing::Event<'_>) {
        let mut fields = FieldFormatter::default();
        event.record(&mut fields);
        let mut state = self.lock_state();
        let (time, endpoint) = (state.time, state.endpoint);
        state.push_line(time, endpoint, fields.partition, fields.text);
    }

    fn new_span(&self, _: &span::Attributes<'_>) -> span::Id {
        span::Id::from_u64(1)
    }

    fn record(&self, _: &span::Id, _: &span::Record<'_>) {}

    fn record_follows_from(&self, _: &span::Id, _: &span::Id) {}

    fn enter(&self, _: &span::Id) {}

    fn exit(&self, _: &span::Id) {}
}

/// The trace of one run.
pub struct Trace {
    /// The hash of all events so far.
    pub hash: u64,
    /// The number of events so far.
    pub event_count: u64,
    recording: Recording,
    recorder: Recorder,
}

impl Trace {
    /// Creates an empty trace. `names` is indexed by endpoint.
    pub fn new(recording: Recording, recorder: Recorder, names: Vec<String>) -> Self {
        *recorder.lock_state() = RecorderState { names, ..RecorderState::default() };
        Self { hash: 0, event_count: 0, recording, recorder }
    }

    /// Returns an empty trace with the same recorder, for [`Self::join_events`].
    pub fn create_branch(&self) -> Self {
        Self { hash: 0, event_count: 0, recording: self.recording, recorder: self.recorder.clone() }
    }

    /// Moves the events of `branch` into this trace.
    #[inline]
    pub fn join_events(&mut self, branch: &mut Self) {
        self.hash_word(std::mem::take(&mut branch.hash));
        self.event_count += std::mem::take(&mut branch.event_count);
    }

    #[inline]
    fn hash_word(&mut self, word: u64) {
        self.hash = (self.hash.rotate_left(23) ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    }

    /// Returns whether [`Trace::add_note`] keeps its text.
    pub fn has_timeline(&self) -> bool {
        self.recording == Recording::Timeline
    }

    /// Attributes the following `tracing` events to `endpoint` at `time`.
    #[inline]
    pub fn enter_endpoint(&mut self, time: Time, endpoint: Endpoint) {
        if self.has_timeline() {
            let mut state = self.recorder.lock_state();
            (state.time, state.endpoint) = (time, Some(endpoint));
        }
    }

    /// Adds an event to the hash.
    #[inline]
    pub fn record_event(
        &mut self,
        time: Time,
        endpoint: Endpoint,
        kind: &'static str,
        argument: u64,
        bytes: &[u8],
    ) {
        let header = (endpoint as u64) << 16 | u64::from(kind.as_bytes()[0]) << 8 | kind.len() as u64;
        for word in [time, header, argument] {
            self.hash_word(word);
        }
        if !bytes.is_empty() {
            self.hash = xxh3_64_with_seed(bytes, self.hash);
        }
        self.event_count += 1;
        if self.recording == Recording::Events {
            let prefix = bytes[..bytes.len().min(48)].escape_ascii();
            let text =
                format!("{kind} {argument}, {} bytes \"{prefix}\", hash {:016x}", bytes.len(), self.hash);
            self.recorder.lock_state().push_line(time, Some(endpoint), None, text);
        }
    }

    /// Adds a line to the timeline.
    #[inline]
    pub fn add_note(
        &mut self,
        time: Time,
        source: Option<Endpoint>,
        partition: Option<PartitionId>,
        text: fmt::Arguments<'_>,
    ) {
        if self.has_timeline() {
            let text = text.to_string();
            self.recorder.lock_state().push_line(time, source, partition, text);
        }
    }
}
