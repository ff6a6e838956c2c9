//! The client's state for one server: its connection, its send queue and its liveness.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use rushkv_resp::native::{self, Tag};
use rushkv_types::driver::ConnectionId;
use rushkv_types::{Address, Duration, Instant, Random};

use super::admission::ServerLoad;
use super::demand::ServerDemand;
use super::pacing::SendPacer;
use super::window::SendWindow;
use super::write_deadlines::ConnectionClock;
use super::{ServerIndex, Transport, draw_backoff};
use crate::{CLUSTER_COMMAND, ClientSettings};

/// Further calls wait in the queue while this many bytes are unsent.
const MAX_OUTPUT_BYTES: usize = 256 << 10;
/// Output of this size gains nothing from further batching.
const FULL_BATCH_BYTES: usize = 4 << 10;
/// The same for this many queued calls, which are not encoded until the flush.
const FULL_BATCH_CALL_COUNT: usize = 32;
/// A monitored server that has been silent for this long gets a ping.
pub(super) const SILENCE_BEFORE_PING: Duration = Duration::from_millis(100);
/// A subscribed server gets a ping at least this often, which keeps the cluster time estimate fresh.
const CLOCK_SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// A server that leaves a handshake or a ping unanswered for this long loses its subscription.
const UNRESPONSIVE_AFTER: Duration = Duration::from_millis(200);
/// Consecutive timeouts double the next one at most this often.
const MAX_TIMEOUT_EXPONENT: u32 = 2;
const MAX_RECONNECT_DELAY: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum LinkState {
    #[default]
    Disconnected,
    /// The reply to `RKV.CLUSTER` is next.
    Identifying,
    Handshaking,
    Ready,
}

#[derive(Default)]
pub(super) struct Link {
    pub address: Address,
    /// The cluster of the last handshake, or else that of the server that has named this one.
    pub cluster: Option<rushkv_types::ClusterId>,
    pub state: LinkState,
    /// Incremented whenever a connection ends.
    pub generation: u32,
    pub is_seed: bool,
    pub is_subscribed: bool,
    /// Whether the link is in the list that the next turn flushes.
    pub is_dirty: bool,
    /// Whether the transport refused bytes and has not yet reported that it accepts more.
    pub is_blocked: bool,
    /// Whether the server has sent nothing since a read became late.
    pub is_silent: bool,
    /// Whether the last handshake that the server answered ended with `WRONGPASS`.
    pub has_refused_credentials: bool,
    /// Whether the server is in the client's zone.
    pub is_in_zone: bool,
    /// Whether a read would have used the connection, which did not exist.
    is_requested: bool,
    /// The times until which the server gets no spread reads, and no hedges. A busy one declines only hedges.
    pub avoided_until: [Instant; 2],
    /// The latest duration of the former. Each reply as a backup halves it.
    pub spread_backoff: Duration,
    /// Increases whenever bytes of the output may leave the client.
    pub flush_count: u64,
    pub primary_count: u32,
    /// The number of calls that await a reply on the current connection.
    pub sent_count: u32,
    /// Calls that wait for the connection or its window, by queue position. May contain outdated tags.
    pub queue: BinaryHeap<Reverse<(u64, Tag)>>,
    /// The incomplete last frame.
    pub input: Vec<u8>,
    pub output: Vec<u8>,
    output_offset: usize,
    pub clock: ConnectionClock,
    pub pacer: SendPacer,
    pub window: SendWindow,
    pub load: ServerLoad,
    pub demand: ServerDemand,
    pub reconnect_at: Instant,
    pub failure_count: u32,
    timeout_count: u32,
    /// The last large call, until it is answered. A ping may wait behind it in a socket buffer, which shows no progress.
    pub large_call_tag: Option<Tag>,
    pub last_progress_at: Instant,
    last_ping_at: Instant,
    /// The start of a handshake or ping since which the server has shown no progress.
    probe_started_at: Option<Instant>,
}

impl Link {
    pub fn new(address: &str) -> Self {
        Self { address: address.to_owned(), ..Self::default() }
    }

    pub fn get_connection_id(&self, server: ServerIndex) -> ConnectionId {
        u64::from(self.generation) << 32 | u64::from(server)
    }

    pub fn can_send(&self) -> bool {
        self.state == LinkState::Ready
            && self.output.len() - self.output_offset < MAX_OUTPUT_BYTES
            && self.is_window_open()
    }

    /// Returns the number of queued and sent calls.
    #[inline]
    pub fn get_backlog_count(&self) -> u64 {
        u64::from(self.sent_count) + self.queue.len() as u64
    }

    /// Returns whether the server can take a spread read or a hedge without delay.
    #[inline]
    pub fn accepts_extra_read(&self, now: Instant, is_hedge: bool) -> bool {
        !self.is_silent
            && now >= self.avoided_until[usize::from(is_hedge)]
            && self.queue.is_empty()
            && self.can_send()
            && !(is_hedge && self.sent_count > 0 && self.load.is_saturated())
    }

    /// Asks for a connection although no call is queued. Returns whether the link needs a flush for that.
    #[inline]
    pub fn request_connection(&mut self) -> bool {
        self.state == LinkState::Disconnected && !std::mem::replace(&mut self.is_requested, true)
    }

    /// Returns whether the server has just become silent, which appends a ping. A first handshake takes several round
    /// trips, and is no silence.
    pub fn check_silence(&mut self, now: Instant, delay: Duration) -> bool {
        let is_new = !self.is_silent
            && now - self.last_progress_at >= delay
            && (self.state == LinkState::Ready || self.failure_count > 0);
        self.is_silent |= is_new;
        if is_new && self.state == LinkState::Ready && self.probe_started_at.is_none() {
            self.start_probe(now);
        }
        is_new
    }

    fn start_probe(&mut self, now: Instant) {
        self.write_ping();
        (self.last_ping_at, self.probe_started_at) = (now, Some(now));
    }

    fn is_window_open(&self) -> bool {
        self.count_window_calls() < self.window.get_size()
    }

    /// Under overload, the calls that the server has read count too, because it may hold them for its storage.
    #[inline]
    fn count_window_calls(&self) -> u64 {
        let sent_count = u64::from(self.sent_count);
        if self.load.is_shedding { sent_count } else { sent_count.min(self.window.count_unread_calls()) }
    }

    /// Adapts the window to the reports of the server.
    #[inline]
    pub fn resize_window(&mut self, now: Instant) {
        let max_size = self.load.update_limit(self.count_window_calls(), now);
        self.window.max_size = Some(max_size);
    }

    /// Appends a ping if queued calls wait for the window, and no pong is expected that would open it.
    pub fn probe_window(&mut self) {
        if !self.queue.is_empty() && !self.is_window_open() && !self.window.has_unanswered_ping() {
            self.write_ping();
        }
    }

    fn write_ping(&mut self) {
        native::write_ping(&mut self.output);
        self.window.record_ping();
    }

    pub fn needs_connection(&self) -> bool {
        self.state == LinkState::Disconnected
            && (self.is_subscribed || self.is_requested || !self.queue.is_empty())
    }

    pub fn start_handshake(&mut self, now: Instant, settings: &ClientSettings) {
        (self.state, self.is_requested) = (LinkState::Identifying, false);
        self.probe_started_at = Some(now);
        rushkv_resp::encode_request(&mut self.output, &[CLUSTER_COMMAND]);
        if let Some(credentials) = &settings.credentials {
            credentials.write_auth_command(&mut self.output);
        }
        native::write_handshake(&mut self.output);
    }

    pub fn finish_handshake(&mut self, now: Instant) {
        self.state = LinkState::Ready;
        self.clock.record_report(Duration::ZERO, now);
        (self.failure_count, self.has_refused_credentials) = (0, false);
        self.last_ping_at = now;
        if self.is_subscribed {
            self.write_subscription();
        }
    }

    /// Appends a subscription. The ping before it makes the feature version arrive before the routes.
    pub fn write_subscription(&mut self) {
        self.write_ping();
        native::write_subscribe_members(&mut self.output);
    }

    /// Records that the server sent bytes or drained a full socket buffer.
    pub fn record_progress(&mut self, now: Instant) {
        self.last_progress_at = now;
        if self.state == LinkState::Ready {
            (self.probe_started_at, self.is_silent) = (None, false);
        }
    }

    /// Records that the server answered a call or a ping.
    pub fn record_answer(&mut self) {
        self.timeout_count = 0;
    }

    /// Records that the server answered the call `tag`, in any way.
    #[inline]
    pub fn record_call_answer(&mut self, tag: Tag, now: Instant) {
        self.pacer.record_answer(tag, now);
        self.large_call_tag.take_if(|large_tag| *large_tag == tag);
    }

    /// Discards the connection's state and schedules the next attempt to connect.
    pub fn reset_connection(&mut self, now: Instant, random: &mut Random) {
        self.state = LinkState::Disconnected;
        self.generation = self.generation.wrapping_add(1);
        self.flush_count += 1;
        (self.pacer, self.window, self.load, self.large_call_tag, self.clock) = Default::default();
        (self.input, self.output, self.output_offset) = (Vec::new(), Vec::new(), 0);
        (self.is_blocked, self.sent_count, self.probe_started_at) = (false, 0, None);
        self.failure_count = self.failure_count.saturating_add(1);
        self.reconnect_at = now + draw_backoff(self.failure_count, MAX_RECONNECT_DELAY, random);
    }

    /// Returns the time until which the output should wait for more calls.
    pub fn get_flush_time(&self) -> Instant {
        if self.output.len() >= FULL_BATCH_BYTES || self.queue.len() >= FULL_BATCH_CALL_COUNT {
            Instant::ZERO
        } else {
            self.pacer.get_flush_time(self.sent_count)
        }
    }

    /// Passes unsent bytes to `transport`.
    pub fn flush_output(&mut self, server: ServerIndex, transport: &mut impl Transport) {
        self.load.limit.record_count(self.count_window_calls() as usize);
        if self.is_blocked || self.output.is_empty() {
            return;
        }
        let connection = self.get_connection_id(server);
        self.flush_count += 1;
        self.output_offset += transport.write_connection(connection, &self.output[self.output_offset..]);
        self.is_blocked = self.output_offset < self.output.len();
        // Moving the unsent bytes only once they are the smaller part keeps a large request linear.
        if self.output_offset * 2 >= self.output.len() {
            self.output.drain(..self.output_offset);
            self.output_offset = 0;
            self.output.shrink_to(MAX_OUTPUT_BYTES * 4);
        }
    }

    /// Returns the age of the ping since which the server has shown no progress.
    pub fn measure_probe(&self, now: Instant) -> Option<Duration> {
        self.probe_started_at.map(|start| now - start)
    }

    /// Appends a ping if one is due, and returns whether it did. Only a client that `has_late_call` needs new routes urgently.
    pub fn write_due_ping(&mut self, now: Instant, min_timeout: Duration, has_late_call: bool) -> bool {
        let is_monitored = has_late_call && (self.is_subscribed || self.sent_count > 0);
        let is_due = (is_monitored && now - self.last_progress_at >= SILENCE_BEFORE_PING.max(min_timeout))
            || (self.is_subscribed && now - self.last_ping_at >= CLOCK_SAMPLE_INTERVAL);
        if !is_due || self.state != LinkState::Ready || self.probe_started_at.is_some() {
            return false;
        }
        self.start_probe(now);
        true
    }

    /// Returns whether the last connection failed, or the current one is late with an answer.
    pub fn is_unresponsive(&self, now: Instant, min_timeout: Duration) -> bool {
        self.failure_count > 0 || self.measure_probe(now) >= Some(UNRESPONSIVE_AFTER.max(min_timeout))
    }

    /// Returns whether the connection must be replaced, and if so lengthens the next timeout.
    pub fn check_timeout(&mut self, now: Instant, base_timeout: Duration, min_timeout: Duration) -> bool {
        let exponent = if self.large_call_tag.is_some() { MAX_TIMEOUT_EXPONENT } else { self.timeout_count };
        let timeout = (base_timeout * (1 << exponent)).max(min_timeout);
        let has_timed_out = self.measure_probe(now) >= Some(timeout);
        if has_timed_out {
            self.timeout_count = (self.timeout_count + 1).min(MAX_TIMEOUT_EXPONENT);
        }
        has_timed_out
    }
}
