//! The loop of one client connection: framing, backpressure and its share of the memory.

use std::cell::Cell;
use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::Duration;

use rushkv_admission::tuning::{MAX_QUEUE_DELAY, MAX_THREAD_DELAY};
use rushkv_client::{Client, ReplyAllowance};
use rushkv_resp::limits::MAX_UNAUTHENTICATED_BYTES;
use rushkv_resp::{ParsedRequest, RequestParser};
use rushkv_runtime::read_clock;
use rushkv_session::{
    AUTHENTICATION_TIMEOUT, PIPELINE_INPUT_BYTES, Pressure, ReplyMode, ResendRisk, UnfinishedWork,
    get_max_request_bytes, may_repeat_slow_pipeline,
};
use rushkv_types::Instant;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::{Sleep, sleep, timeout};

use super::admission::Admission;
use super::blocking::{BlockingPhase, InputState, STOPPING_ERROR};
use super::budget::{MemoryAccount, Usage};
use super::input_monitor::InputMonitor;
use super::memory_turns::{InputGrowth, REPLY_PERMIT, TURN_CHECK_INTERVAL, Turn};
use super::pauses::{detect_recent_pause, detect_recent_stop};
use super::pipeline_duration::PipelineDuration;
use super::session::{Dispatch, Session};
use super::socket::{CHUNK_BYTES, LINGER_TIMEOUT, SMALL_TRANSFER_BYTES, Socket};
use super::stop_signal::{StopListener, StopSignal};
use super::tcp_state::TcpState;
use super::unfinished_writes::WRITE_CHECK_INTERVAL;

/// The longest wait for a reset, after a reply to a client whose input may have ended unnoticed.
const RESET_TIMEOUT: Duration = Duration::from_secs(1);
/// The interval at which a connection whose client is not reading checks whether its limits have risen, and one that waits
/// for memory checks its reply timeout.
const PRESSURE_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// The interval at which the replies of a long pipeline restart the reply timeout of its later calls.
const PROGRESS_REPORT_INTERVAL: Duration = Duration::from_millis(50);
/// The interval at which a connection of a stopping proxy checks whether it may close.
const CLOSE_CHECK_INTERVAL: Duration = Duration::from_millis(5);
/// The first interval at which a connection checks whether its client has read an error. It grows with the wait.
const MIN_PAUSE_CHECK_INTERVAL: Duration = Duration::from_millis(1);
/// The input up to which a stopping proxy withholds its refusals, so that a client that waits for them stops sending.
const MAX_WITHHELD_INPUT_BYTES: usize = 1 << 20;
/// The time for which a connection that has ended waits for the acknowledgment of popped items.
const POP_ACKNOWLEDGMENT_TIMEOUT: Duration = Duration::from_secs(8);
/// Less input than this cannot have filled the receive window during a stall.
const MIN_WINDOW_BYTES: usize = 16 << 10;
/// After a stall, the client's kernel counts as empty once no bytes have arrived for this long.
const BACKLOG_SILENCE_TIMEOUT: Duration = Duration::from_millis(50);
/// The longest time for which that backlog is read before its requests start.
const BACKLOG_TIMEOUT: Duration = Duration::from_millis(300);
/// The memory that is charged for each argument of an exclusive request, beside its bytes.
const ARGUMENT_BYTES: usize = size_of::<&[u8]>();
/// Under high pressure, a larger request needs [`MemoryAccount::try_acquire_request_reserve`].
const MEDIUM_REQUEST_BYTES: usize = 1 << 20;

/// The limits at which a connection gets backpressure.
#[derive(Clone, Copy)]
struct Limits {
    step_count: usize,
    /// The limit for the requests in the pipeline, and that for their replies.
    pipeline_bytes: usize,
    output_bytes: usize,
    /// The limit for unexecuted requests while the client is not reading.
    blocked_input_bytes: usize,
    read_bytes: usize,
}

impl Limits {
    const LOW_PRESSURE: Self = Self {
        step_count: 1 << 16,
        pipeline_bytes: 8 << 20,
        output_bytes: 64 << 20,
        blocked_input_bytes: PIPELINE_INPUT_BYTES,
        read_bytes: CHUNK_BYTES,
    };
    const MODERATE_PRESSURE: Self = Self { step_count: 8192, output_bytes: 1 << 20, ..Self::LOW_PRESSURE };
    const HIGH_PRESSURE: Self = Self {
        step_count: 32,
        pipeline_bytes: 16 << 10,
        output_bytes: 16 << 10,
        blocked_input_bytes: 0,
        read_bytes: SMALL_TRANSFER_BYTES,
    };
    const UNAUTHENTICATED: Self = Self { output_bytes: MAX_UNAUTHENTICATED_BYTES, ..Self::HIGH_PRESSURE };
}

/// Why the execution of the input has stopped.
#[derive(PartialEq, Eq)]
enum Stop {
    /// The rest of the input is at most a part of one request.
    NeedsInput,
    Backpressure,
    /// The connection has used its round, and continues in its next time slice.
    EndOfRound,
    /// This request runs alone, and the pipeline is empty.
    Exclusive(ExclusiveRequest),
}

#[derive(PartialEq, Eq)]
struct ExclusiveRequest {
    frame: Vec<u8>,
    argument_count: usize,
    can_block: bool,
}

/// Closes a connection that stays unauthenticated.
#[derive(Default)]
struct AuthenticationTimer(Option<Pin<Box<Sleep>>>);

impl AuthenticationTimer {
    fn update_state(&mut self, is_authenticated: bool) {
        let timer = self.0.take();
        self.0 =
            (!is_authenticated).then(|| timer.unwrap_or_else(|| Box::pin(sleep(AUTHENTICATION_TIMEOUT))));
    }

    fn check_timeout(&mut self, context: &mut Context<'_>) -> io::Result<()> {
        match self.0.as_mut().map(|timer| timer.as_mut().poll(context)) {
            Some(Poll::Ready(())) => Err(io::ErrorKind::TimedOut.into()),
            _ => Ok(()),
        }
    }
}

struct Connection<Stream> {
    /// Precedes `socket`, so that an aborted task also records a lost watch before the close.
    session: Session,
    socket: Socket<Stream>,
    parser: RequestParser,
    account: MemoryAccount,
    /// The size up to which the connection may receive a large request, or 0. It is charged for that and its copy in advance.
    granted_bytes: usize,
    input_growth: InputGrowth,
    /// The turn to complete a merged reply.
    reply_turn: Turn,
    /// Whether the last attempt to read filled its buffer, so that the socket probably holds more requests.
    has_unread_input: bool,
    /// Whether the clock of a server has been read since the end of the input.
    has_compared_clocks: bool,
    authentication_timer: AuthenticationTimer,
    resend_risk: ResendRisk,
    pipeline_duration: PipelineDuration,
    /// The time since which the client has waited for its next reply.
    waiting_since: Instant,
    /// Whether the client has waited since then for a request without a reply timeout.
    is_wait_unlimited: bool,
    /// Ends no later than the reply timeout, while a pipeline with a write has calls.
    reply_timer: Option<Pin<Box<Sleep>>>,
    /// The latest time at which the connection had output.
    replied_at: Instant,
    /// When the client last restarted the reply timeout of the calls.
    progress_reported_at: Instant,
    /// The offset of the latest error for which the output has withheld its last byte, and the start of that pause.
    output_pause: (u64, Instant),
    admission: Admission,
    stop_listener: StopListener,
    /// Whether the connection has noticed that the proxy is stopping. No request starts then.
    is_stopping: bool,
}

/// Serves requests until the client has all replies and has disconnected, quit or violated the protocol.
pub async fn serve_connection(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    tcp_state: TcpState,
    session: Session,
    account: MemoryAccount,
    stop_signal: Rc<StopSignal>,
) -> io::Result<()> {
    let stop_listener = stop_signal.add_listener(session.state.id).await;
    let (socket, parser) = (Socket::new(stream, tcp_state), RequestParser::default());
    let mut connection = Connection {
        socket,
        parser,
        session,
        account,
        granted_bytes: 0,
        input_growth: InputGrowth::default(),
        reply_turn: Turn::Absent,
        has_unread_input: false,
        has_compared_clocks: false,
        authentication_timer: AuthenticationTimer::default(),
        resend_risk: ResendRisk::default(),
        pipeline_duration: PipelineDuration::default(),
        waiting_since: read_clock(),
        is_wait_unlimited: false,
        reply_timer: None,
        replied_at: Instant::ZERO,
        progress_reported_at: Instant::ZERO,
        output_pause: (0, Instant::ZERO),
        admission: Admission::default(),
        stop_listener,
        is_stopping: false,
    };
    let result = connection.serve_requests().await;
    // This records the loss of an open watch, which must precede the reconnect that the close causes.
    drop((connection.session, connection.input_growth, connection.reply_turn));
    connection.account.release_request_reserve();
    // A reset could destroy the error that an evicted subscriber has got.
    if result.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::ConnectionAborted) {
        drop(connection.stop_listener);
        timeout(LINGER_TIMEOUT, connection.socket.shut_down_output()).await??;
        return connection.socket.discard_input(LINGER_TIMEOUT).await;
    }
    result?;
    let awaits_delivery = connection.is_stopping && !connection.socket.is_output_delivered()?;
    connection.socket.shut_down_output().await?;
    // Only the exit waits for the acknowledgment. A busy client sends that with its next request, which would get no reply.
    if awaits_delivery {
        connection.socket.confirm_delivery(true).await?;
    } else if connection.socket.output.unwritten_pops.has_written_pop() {
        Box::pin(timeout(POP_ACKNOWLEDGMENT_TIMEOUT, connection.socket.confirm_delivery(true))).await??;
    }
    // After the exit, the next request would cause a reset, which destroys the replies that the client has not read.
    connection
        .socket
        .discard_input(LINGER_TIMEOUT.saturating_sub(read_clock() - connection.replied_at))
        .await?;
    drop(connection.stop_listener);
    connection.socket.discard_input(LINGER_TIMEOUT).await
}

impl<Stream: AsyncRead + AsyncWrite + Unpin> Connection<Stream> {
    async fn serve_requests(&mut self) -> io::Result<()> {
        loop {
            // The servers then work on the next batches while the replies to the previous ones are forwarded.
            if self.session.requests.has_backlog() {
                self.send_requests();
                tokio::task::yield_now().await;
            }
            let (pressure, limits) = (self.account.get_pressure(), self.get_limits());
            if self.accepts_hub_output() && !self.socket.is_write_blocked {
                self.session.take_hub_output(limits.read_bytes, &mut self.socket.output);
            }
            self.session.collect_replies(&mut self.socket.output);
            let is_waiting = self.is_client_waiting();
            self.refuse_abandoned_writes().await?;
            self.update_client_presence();
            self.is_stopping = self.stop_listener.is_stopping();
            let now = read_clock();
            let is_waiting = self.limit_pipeline_duration(now)? || is_waiting;
            let stop =
                if self.must_withhold_replies() { Stop::NeedsInput } else { self.execute_input(limits, now) };
            self.session.requests.metrics.finish_pass();
            self.update_reply_timeout(is_waiting, now);
            self.enforce_reply_timeout(&stop, now);
            // A library that has not received the reply repeats its transaction without the watch.
            if self.session.has_finished_watch() && !self.socket.tcp_state.has_input_ended()? {
                self.session.watches.end_watch();
            }
            if let Stop::Exclusive(request) = stop {
                (self.input_growth, self.reply_turn) = Default::default();
                // Boxing the rare path keeps the future of an idle connection small.
                Box::pin(self.execute_exclusive_request(&request)).await?;
                if request.can_block {
                    self.pipeline_duration.restart_timer(read_clock());
                }
                continue;
            }
            if !self.session.requests.failed_slots.is_empty() && self.release_failed_slots(now).await? {
                continue;
            }
            self.session.requests.set_reading_ahead(self.has_unread_input && stop == Stop::NeedsInput);
            let request_bytes = if stop == Stop::NeedsInput { self.parser.get_expected_bytes() } else { 0 };
            self.granted_bytes = self.granted_bytes.min(request_bytes);
            let has_reply_memory = self.send_requests();
            if self.is_finished(&stop)? {
                return Ok(());
            }
            let input_bytes = self.socket.input.get_bytes().len();
            let has_input_memory = self.update_input_grant(request_bytes, now);
            let has_input_room = match stop {
                Stop::NeedsInput => has_input_memory,
                _ if self.socket.is_write_blocked => input_bytes < limits.blocked_input_bytes,
                _ => self.should_read_ahead(input_bytes, now),
            };
            if !has_input_room {
                self.admission.record_pause(now);
            }
            self.socket.max_read_bytes = if self.granted_bytes > 0 { CHUNK_BYTES } else { limits.read_bytes };
            let should_read = has_input_room && !self.session.is_closing && !self.socket.input.is_closed;
            let is_throttled =
                (stop == Stop::Backpressure || !has_input_memory) && pressure == Pressure::High;
            let needs_memory = is_throttled || !has_reply_memory;
            // Neither a call nor the client may wake this connection again.
            let needs_timer = !has_reply_memory
                || !has_input_memory
                || pressure == Pressure::Moderate && self.socket.is_write_blocked && !has_input_room;
            self.wait_for_progress(should_read, needs_memory, needs_timer, &stop).await?;
            self.socket.output.withholds_last_byte = false;
        }
    }

    /// Returns whether the unfinished writes advance only once the client reads.
    fn is_waiting_for_reader(&self) -> bool {
        self.socket.is_write_blocked && !self.session.requests.has_unfinished_batches()
    }

    /// Records that the client has left, if it has, so that later writes must wait for its unfinished ones.
    fn update_client_presence(&mut self) {
        if (self.socket.input.is_closed || self.has_compared_clocks) && !self.is_waiting_for_reader() {
            self.session.requests.unfinished_writes.record_input_end();
        }
    }

    /// Returns whether the connection has the memory to receive more of its incomplete request, which has at least `request_bytes`.
    fn update_input_grant(&mut self, request_bytes: usize, now: Instant) -> bool {
        let queued_bytes =
            self.session.state.transaction.as_ref().map_or(0, |queue| queue.get_frames().len());
        let (total_bytes, growth) = (queued_bytes + request_bytes, &mut self.input_growth);
        growth.update_turn(total_bytes, self.socket.tcp_state, now);
        let needs_grant = request_bytes > SMALL_TRANSFER_BYTES && self.granted_bytes == 0;
        let has_started = self.granted_bytes > 0 || queued_bytes > 0 && request_bytes > 0;
        let is_growing = has_started && growth.needs_admission(total_bytes);
        // The reserve covers a request until its reply.
        if !growth.turn.is_running()
            && (needs_grant
                || is_growing
                || self.granted_bytes + self.session.requests.get_request_bytes() <= CHUNK_BYTES)
        {
            self.account.release_request_reserve();
        }
        if !needs_grant && !is_growing {
            return true;
        }
        let _guard = self.account.lock_large_charges();
        let has_memory = match is_growing {
            true => self.input_growth.admit_growth(total_bytes, &self.account),
            false => self.may_grant_input() || self.account.try_acquire_request_reserve(2 * request_bytes),
        };
        if has_memory {
            self.granted_bytes = request_bytes;
            if queued_bytes == 0 {
                self.input_growth.admitted_bytes = request_bytes;
            }
            self.update_charge();
        }
        has_memory
    }

    /// Returns whether the incomplete request has room. One of medium size may use the memory of replies, whose readers can keep the
    /// pressure high without end.
    fn may_grant_input(&self) -> bool {
        let request_bytes = self.parser.get_expected_bytes();
        self.account.get_pressure() < Pressure::High
            || request_bytes <= MEDIUM_REQUEST_BYTES
                && 2 * request_bytes <= self.account.get_max_reply_bytes()
    }

    /// Returns whether the connection should observe further input behind its `input_bytes`, which it cannot execute yet.
    fn should_read_ahead(&self, input_bytes: usize, now: Instant) -> bool {
        // The end of a short pipeline tells the later writes of other connections to wait.
        input_bytes < SMALL_TRANSFER_BYTES && !self.session.requests.unfinished_writes.is_empty()
            || (input_bytes < self.admission.input.get_read_ahead_bytes(now)
                || self.pipeline_duration.needs_read_ahead(now) && self.has_pipeline_timeout())
                && self.account.permits_observation()
    }

    /// Returns whether the client has all replies before an unanswered request, and none has been discarded since the last call.
    fn is_client_waiting(&mut self) -> bool {
        let has_discarded_reply = std::mem::take(&mut self.session.requests.has_discarded_reply);
        !has_discarded_reply && !self.session.requests.is_empty() && self.socket.output.get_byte_count() == 0
    }

    /// Returns whether the input must stay unanswered for now, because the proxy is stopping. A library repeats requests
    /// without a reply by itself, which is harmless unless their pipeline has a write.
    fn must_withhold_replies(&self) -> bool {
        self.is_stopping
            && !self.socket.input.is_closed
            && self.socket.input.get_bytes().len() < MAX_WITHHELD_INPUT_BYTES
            && (!self.resend_risk.has_write() || self.resend_risk.may_continue(read_clock()))
    }

    /// Returns whether the output of the hub may be taken. Messages alone must not keep a stopping proxy running.
    fn accepts_hub_output(&self) -> bool {
        !self.is_stopping || self.session.state.has_pending_hub_reply()
    }

    /// Returns whether the connection may close.
    fn is_finished(&self, stop: &Stop) -> io::Result<bool> {
        let (session, socket) = (&self.session, &self.socket);
        let has_input_ended = session.is_closing || (socket.input.is_closed && *stop == Stop::NeedsInput);
        if !self.is_stopping {
            let is_answered = session.requests.is_empty() && !session.state.has_pending_hub_reply();
            return Ok(has_input_ended && is_answered && socket.output.get_byte_count() == 0);
        }
        let work = UnfinishedWork {
            has_replies: !session.requests.is_empty() || socket.output.get_byte_count() > 0,
            has_input: !socket.input.get_bytes().is_empty() || socket.tcp_state.count_unread_bytes()? > 0,
            has_input_ended,
        };
        Ok(self.resend_risk.permits_close(work, read_clock()))
    }

    /// Releases the failed slots if the client has read the errors and no input is left, or else withholds the last byte of the
    /// output during the next wait. Returns true if that check has read further input. See [`super::failed_slots`].
    async fn release_failed_slots(&mut self, now: Instant) -> io::Result<bool> {
        let (requests, socket) = (&mut self.session.requests, &mut self.socket);
        let error_offset = requests.failed_slots.get_error_offset();
        // In each case, another reply will follow or no request will start.
        if !socket.input.get_bytes().is_empty()
            || requests.has_unreported_failure()
            || error_offset > socket.output.get_end_offset()
            || socket.input.is_closed
            || self.session.is_closing
            || self.is_stopping
        {
            return Ok(false);
        }
        // This order matters: whatever the client has sent before it read up to `read_offset` is in the socket by now.
        let read_offset = socket.estimate_read_offset()?;
        if socket.tcp_state.count_unread_bytes()? > 0 {
            return Ok(false);
        }
        // TLS may hold input that the kernel no longer counts.
        if poll_fn(|context| Poll::Ready(socket.poll_input(context))).await?.is_ready() {
            return Ok(true);
        }
        requests.failed_slots.record_drained_input(read_offset);
        socket.output.withholds_last_byte = !requests.failed_slots.is_empty();
        if self.output_pause.0 != error_offset {
            self.output_pause = (error_offset, now);
        }
        Ok(false)
    }

    /// Reads the backlog of the stall that began at `started_at`, because a full receive window keeps the end of the input in the
    /// client's kernel. Such an end counts from the start of the stall.
    async fn read_stalled_input(&mut self, started_at: std::time::Instant) -> io::Result<()> {
        let tcp_state = self.socket.tcp_state;
        if self.socket.input.get_bytes().len() + tcp_state.count_unread_bytes()? < MIN_WINDOW_BYTES {
            return Ok(());
        }
        let (deadline, has_input_ended) =
            (read_clock() + BACKLOG_TIMEOUT, || tcp_state.has_input_ended().unwrap_or(true));
        self.socket.max_read_bytes = CHUNK_BYTES;
        while !has_input_ended() && read_clock() < deadline && self.account.permits_observation() {
            let read = timeout(BACKLOG_SILENCE_TIMEOUT, poll_fn(|context| self.socket.poll_input(context)));
            let Ok(result @ (Ok(1..) | Err(_))) = read.await else { break };
            self.pipeline_duration.record_input(result?);
            self.update_charge();
        }
        if has_input_ended() {
            self.session.write_order.record_input_end(started_at.elapsed(), read_clock());
        }
        Ok(())
    }

    /// Refuses the writes of a client that has ended its input during a pause, or a long wait for a read. It may have sent them again since.
    async fn refuse_abandoned_writes(&mut self) -> io::Result<()> {
        if self.socket.input.get_bytes().is_empty() {
            return Ok(());
        }
        if let Some(started_at) = self.socket.take_input_stall()? {
            Box::pin(self.read_stalled_input(started_at)).await?;
        }
        // A reset also ends the input.
        if !self.socket.tcp_state.has_input_ended().unwrap_or(true) {
            return Ok(());
        }
        let needs_comparison = !std::mem::replace(&mut self.has_compared_clocks, true);
        if needs_comparison {
            self.session
                .write_order
                .record_input_end(self.socket.tcp_state.measure_input_age(), read_clock());
            // The comparison may wait for stalled servers.
            self.update_client_presence();
            self.session.requests.update_writes(self.session.state.id);
        }
        // Boxing the rare path keeps the future of an idle connection small.
        if self.is_wait_unlimited && self.has_reply_timeout_elapsed(read_clock())
            || detect_recent_pause()
            || needs_comparison && Box::pin(detect_recent_stop(&self.session.backends)).await
        {
            self.session.refuse_remaining_writes();
        }
        Ok(())
    }

    /// Returns whether the library may repeat a write because of the total duration of its pipeline.
    fn has_pipeline_timeout(&self) -> bool {
        self.resend_risk.has_write()
            && self.session.requests.reply_mode != ReplyMode::Off
            && may_repeat_slow_pipeline(&self.session.state.library_name)
    }

    /// Returns whether replies no longer restart the reply timeout. Once that has elapsed, the rest of the pipeline fails.
    fn limit_pipeline_duration(&mut self, now: Instant) -> io::Result<bool> {
        let library_name = &self.session.state.library_name;
        let is_exhausted = self.pipeline_duration.is_exhausted(now, library_name)
            && self.has_pipeline_timeout()
            && (rushkv_session::repeats_slow_bulk_load(library_name)
                || self.socket.tcp_state.count_unread_bytes()? == 0);
        self.session.requests.has_timed_out = is_exhausted && self.has_reply_timeout_elapsed(now);
        Ok(is_exhausted)
    }

    fn has_reply_timeout_elapsed(&self, now: Instant) -> bool {
        (self.session.client.as_ref().and_then(Client::get_default_reply_timeout))
            .is_some_and(|timeout| now - self.waiting_since >= timeout)
    }

    /// Extends the reply timeout to the calls that were sent before their pipeline had a write. `stop` has ended the last pass.
    fn enforce_reply_timeout(&mut self, stop: &Stop, now: Instant) {
        let (requests, has_write) = (&self.session.requests, self.resend_risk.has_write());
        if self.socket.output.get_byte_count() > 0 {
            self.replied_at = now;
        }
        let is_exclusive = matches!(stop, Stop::Exclusive(request) if !request.can_block);
        self.is_wait_unlimited =
            !has_write && !self.socket.is_write_blocked && (is_exclusive || !requests.is_empty());
        self.reply_timer.take_if(|timer| timer.is_elapsed());
        // The timer is not reset for each reply, which would cost more than one needless pass per timeout.
        if has_write
            && self.reply_timer.is_none()
            && !requests.is_empty()
            && let Some(client) = &self.session.client
            && let Some(remaining) = client.reply_timeout
        {
            if remaining.is_zero() {
                requests.expire_calls(client);
            }
            let delay = if remaining.is_zero() { PROGRESS_REPORT_INTERVAL } else { remaining };
            self.reply_timer = Some(Box::pin(sleep(delay)));
        }
    }

    /// Gives the next calls the rest of the reply timeout, if they may share a pipeline with a write. `is_waiting` states that
    /// the client has all replies before an unanswered request.
    fn update_reply_timeout(&mut self, is_waiting: bool, now: Instant) {
        if !is_waiting {
            self.waiting_since = now;
        }
        if std::mem::take(&mut self.session.requests.has_new_write) {
            self.resend_risk.record_write();
            self.session.has_pipelined_write = true;
        }
        if let Some(client) = &mut self.session.client {
            let requests = &self.session.requests;
            let timeout =
                client.get_default_reply_timeout().filter(|_| self.resend_risk.may_include_write(now));
            client.reply_timeout = match timeout {
                _ if !self.resend_risk.has_write() && requests.has_only_repeatable_write() => {
                    Some(Duration::MAX)
                }
                timeout => timeout.map(|timeout| timeout.saturating_sub(now - self.waiting_since)),
            };
            if !is_waiting
                && requests.has_calls()
                && requests.failed_slots.is_empty()
                && now - self.progress_reported_at >= PROGRESS_REPORT_INTERVAL
            {
                self.progress_reported_at = now;
                client.record_progress(self.session.state.id);
            }
        }
    }

    fn get_limits(&self) -> Limits {
        match self.account.get_pressure() {
            _ if !self.session.is_authenticated() => Limits::UNAUTHENTICATED,
            Pressure::Low => Limits::LOW_PRESSURE,
            Pressure::Moderate => Limits::MODERATE_PRESSURE,
            Pressure::High => Limits::HIGH_PRESSURE,
        }
    }

    /// Sends the calls whose replies have room, and charges those. Returns false if the oldest request waits for spare memory.
    fn send_requests(&mut self) -> bool {
        let guard =
            self.session.requests.may_reserve_large_reply().then(|| self.account.lock_large_charges());
        let Limits { pipeline_bytes: total_bytes, output_bytes, .. } = self.get_limits();
        let has_large_parts = self.session.requests.get_part_bytes() > SMALL_TRANSFER_BYTES;
        let oldest_bytes = if has_large_parts && self.account.get_pressure() == Pressure::High {
            self.reply_turn.expire_turn(read_clock());
            if self.reply_turn.request_turn(&REPLY_PERMIT) { self.account.get_reserve_room() } else { 0 }
        } else {
            self.reply_turn = Turn::Absent;
            self.account.get_max_reply_bytes()
        };
        let oldest_bytes = oldest_bytes.max(SMALL_TRANSFER_BYTES);
        let following_bytes = self.socket.input.get_bytes().len().max(self.parser.get_expected_bytes());
        self.session.requests.has_large_unexecuted_input =
            following_bytes > SMALL_TRANSFER_BYTES || following_bytes > 0 && self.has_unread_input;
        let has_memory = self.socket.output.get_byte_count() >= output_bytes
            || self.session.send_requests(ReplyAllowance { total_bytes, oldest_bytes });
        self.update_charge();
        drop(guard);
        // A client that reads late must not delay the others. The calls of one that has closed outlast its reset.
        if self.is_waiting_for_reader() {
            self.session.requests.unfinished_writes.withdraw_writes(self.session.state.id);
        }
        self.update_client_presence();
        self.session.requests.update_writes(self.session.state.id);
        has_memory
    }

    /// Starts and removes complete requests.
    fn execute_input(&mut self, limits: Limits, now: Instant) -> Stop {
        let (session, input, mut offset) = (&mut self.session, self.socket.input.get_bytes(), 0);
        let output = &mut self.socket.output;
        self.parser.set_max_request_bytes(get_max_request_bytes(session.is_authenticated()));
        session.write_order.now = now;
        let allowance = self.admission.begin_pass(session, input.len(), now);
        let (mut request_count, mut shed_count, was_empty) = (0, 0, session.requests.is_empty());
        // Further writes could prolong the wait of the earlier requests without end.
        let is_waiting = !was_empty && session.requests.unfinished_writes.may_wait();
        let stop = loop {
            if session.is_closing
                || output.get_byte_count() >= limits.output_bytes
                || session.requests.is_full(limits.step_count, limits.pipeline_bytes)
            {
                break Stop::Backpressure;
            }
            if allowance.refused_offsets.contains(&offset)
                && !self.is_stopping
                && self.parser.is_at_request_start()
                && let (count @ 1.., byte_count) =
                    session.shed_commands(&input[offset..], allowance.refused_offsets.end - offset)
            {
                (offset, request_count, shed_count) =
                    (offset + byte_count, request_count + count, shed_count + count);
                session.collect_replies(output);
                continue;
            }
            if offset < input.len() && (is_waiting || !allowance.permits_command(&session.requests)) {
                break Stop::Backpressure;
            }
            if offset < input.len() && request_count - shed_count >= allowance.round_size {
                break Stop::EndOfRound;
            }
            match self.parser.parse_request(&input[offset..]) {
                Ok(ParsedRequest::Incomplete) => break Stop::NeedsInput,
                Ok(ParsedRequest::Skipped { length }) => offset += length,
                Ok(ParsedRequest::Request { length, .. }) if self.is_stopping => {
                    session.refuse_request(STOPPING_ERROR.into());
                    offset += length;
                }
                Ok(ParsedRequest::Request { length, frame }) => match session.dispatch_request(&frame) {
                    Dispatch::Started => offset += length,
                    Dispatch::Deferred => break Stop::Backpressure,
                    Dispatch::Exclusive { .. } if !session.requests.is_empty() => break Stop::Backpressure,
                    Dispatch::Exclusive { argument_count, can_block } => {
                        offset += length;
                        break Stop::Exclusive(ExclusiveRequest {
                            frame: frame.into_owned(),
                            argument_count,
                            can_block,
                        });
                    }
                },
                Ok(ParsedRequest::Oversized { length, error }) => {
                    session.refuse_request(error.into());
                    offset += length;
                }
                Err(error) => {
                    session.refuse_request(format!("ERR {error}").into());
                    session.is_closing = true;
                }
            }
            request_count += 1;
            session.collect_replies(output);
        };
        request_count += usize::from(matches!(stop, Stop::Exclusive(_)));
        self.pipeline_duration.record_execution(request_count, offset);
        self.admission.record_execution(&mut session.requests, offset, stop == Stop::NeedsInput);
        self.admission.end_pass(&session.requests, request_count - shed_count, was_empty, now);
        // A grant covers one request.
        self.granted_bytes = if offset == 0 { self.granted_bytes } else { 0 };
        self.socket.input.consume_bytes(offset);
        stop
    }

    /// Executes a request that runs alone, and sends the earlier replies meanwhile.
    async fn execute_exclusive_request(&mut self, request: &ExclusiveRequest) -> io::Result<()> {
        self.authentication_timer.update_state(self.session.is_authenticated());
        let request_bytes = request.frame.len() + request.argument_count * ARGUMENT_BYTES;
        let session_bytes = self.session.get_transaction_bytes() + self.session.requests.get_memory_bytes();
        let follows_write = self.resend_risk.has_write();
        let (input_state, phase) = (Cell::new(InputState::Open), Cell::new(BlockingPhase::Attempt));
        let delivery = Cell::default();
        let mut monitor = request.can_block.then(InputMonitor::new);
        let reply_offset = self.socket.output.get_end_offset();
        let subscriber =
            self.session.attachment.clone().zip(self.session.state.subscriber).filter(|_| request.can_block);
        let mut writes = self.session.prepare_exclusive_writes(&request.frame);
        let mut execution = Box::pin(self.session.execute_exclusive_request(
            &request.frame,
            reply_offset,
            &input_state,
            &phase,
            &delivery,
        ));
        let reply = poll_fn(|context| {
            self.authentication_timer.check_timeout(context)?;
            writes.poll_socket(&mut self.socket, context)?;
            while let Some((attachment, subscriber)) = &subscriber
                && attachment.poll_output(context)?
                && !self.socket.is_write_blocked
            {
                attachment.take_messages(
                    subscriber.id,
                    rushkv_resp::Protocol::Resp3,
                    &mut self.socket.output,
                );
                _ = self.socket.poll_output(context)?;
            }
            let previous_phase = phase.get();
            if let Some(monitor) = &mut monitor {
                let state = monitor.poll_state(context, &mut self.socket, previous_phase, &self.account)?;
                let is_stopping = state != InputState::Ended && self.stop_listener.is_stopping();
                input_state.set(if is_stopping { InputState::Stopping } else { state });
            }
            let socket_bytes = self.socket.input.get_memory_bytes() + self.socket.output.get_byte_count();
            let total_bytes = socket_bytes + session_bytes + request_bytes;
            // Only a blocked command waits without a timeout.
            let buffered_bytes = if request.can_block { total_bytes } else { socket_bytes };
            self.account.set_charge(Usage { total_bytes, buffered_bytes });
            let result = execution.as_mut().poll(context);
            if phase.get() != previous_phase {
                context.waker().wake_by_ref();
            }
            result.map(io::Result::Ok)
        })
        .await?;
        writes.finish_request()?;
        // Libraries repeat a command without a reply by themselves, but with the earlier writes of its pipeline.
        let is_withheld = !follows_write
            && reply.strip_prefix(b"-").is_some_and(|error| error.starts_with(STOPPING_ERROR.as_bytes()));
        let output = &mut self.socket.output;
        if !reply.is_empty() && !is_withheld {
            output.adopt_reply(reply);
        }
        if let Some(delivery) = delivery.take() {
            output.unwritten_pops.add_pop(output.get_end_offset(), delivery);
        }
        drop((monitor, execution));
        self.session.is_closing |= is_withheld;
        self.confirm_client_presence(phase.get(), input_state.get()).await
    }

    /// The writes behind a wait that has timed out must not run if the client has left during it.
    async fn confirm_client_presence(&mut self, phase: BlockingPhase, state: InputState) -> io::Result<()> {
        if matches!(
            (phase, state),
            (BlockingPhase::Waiting, InputState::Unknown) | (_, InputState::Unreadable)
        ) {
            timeout(RESET_TIMEOUT, self.socket.confirm_delivery(false)).await.unwrap_or(Ok(()))?;
        }
        Ok(())
    }

    fn update_charge(&self) {
        self.account.set_backlog_bytes(if self.granted_bytes > 0 {
            0
        } else {
            self.socket.input.get_bytes().len()
        });
        let buffered_bytes = self.socket.input.get_memory_bytes().max(2 * self.granted_bytes)
            + self.socket.output.get_memory_bytes()
            + self.session.get_transaction_bytes();
        let total_bytes = buffered_bytes + self.session.requests.get_memory_bytes();
        let buffered_bytes = if self.session.requests.has_calls() { buffered_bytes } else { total_bytes };
        self.account.set_charge(Usage { total_bytes, buffered_bytes });
    }

    /// Returns how long the output should wait for the other replies of its pipeline.
    fn get_output_delay(&self) -> Option<Duration> {
        let is_partial = (1..CHUNK_BYTES).contains(&self.socket.output.get_byte_count())
            && self.session.requests.has_calls()
            && !self.socket.is_write_blocked;
        let deadline = self.admission.output_deadline.filter(|_| is_partial)?;
        Some(deadline - read_clock()).filter(|delay| !delay.is_zero())
    }

    /// Writes the replies of an excess connection, and waits for its next time slice. Returns whether there was progress.
    ///
    /// If that wait is long, the calls of the round finish first. One write then carries all their replies, a cycle earlier.
    async fn finish_round(&mut self) -> io::Result<bool> {
        let mut has_progress = false;
        if self.admission.slice_delay >= MAX_THREAD_DELAY && self.session.requests.has_calls() {
            let mut timer = pin!(sleep(self.admission.slice_delay.min(MAX_QUEUE_DELAY)));
            poll_fn(|context| {
                while self.session.requests.poll_results(context).is_ready() {
                    has_progress = true;
                }
                if self.session.requests.has_calls() { timer.as_mut().poll(context) } else { Poll::Ready(()) }
            })
            .await;
            self.session.collect_replies(&mut self.socket.output);
            let now = read_clock();
            let is_waiting = self.is_client_waiting() | self.limit_pipeline_duration(now)?;
            self.update_reply_timeout(is_waiting, now);
        }
        has_progress |= poll_fn(|context| Poll::Ready(self.socket.poll_output(context))).await?.is_ready();
        self.update_charge();
        self.admission.wait_for_slice().await;
        Ok(has_progress)
    }

    /// Returns the longest duration of [`Self::wait_for_progress`].
    fn compute_check_interval(&self, output_delay: Option<Duration>, needs_timer: bool) -> Option<Duration> {
        let check_interval = if self.is_stopping { CLOSE_CHECK_INTERVAL } else { PRESSURE_CHECK_INTERVAL };
        let pause_interval = self.socket.output.withholds_last_byte.then(|| {
            ((read_clock() - self.output_pause.1) / 4)
                .clamp(MIN_PAUSE_CHECK_INTERVAL, PRESSURE_CHECK_INTERVAL)
        });
        let requests = &self.session.requests;
        let write_interval =
            (requests.unfinished_writes.may_wait() && !requests.is_empty()).then_some(WRITE_CHECK_INTERVAL);
        let has_turn = self.input_growth.turn.needs_timer() || self.reply_turn.needs_timer();
        write_interval
            .or(output_delay)
            .or(self.input_growth.turn.is_running().then_some(TURN_CHECK_INTERVAL))
            .or(pause_interval)
            .or((needs_timer || has_turn || self.is_stopping).then_some(check_interval))
    }

    /// Waits until bytes have been transferred, a call has finished or, if `needs_memory`, there is spare memory. If
    /// `needs_timer`, it waits for at most [`PRESSURE_CHECK_INTERVAL`]. `stop` has ended the last pass.
    async fn wait_for_progress(
        &mut self,
        should_read: bool,
        needs_memory: bool,
        needs_timer: bool,
        stop: &Stop,
    ) -> io::Result<()> {
        let is_input_drained = *stop == Stop::NeedsInput && !self.has_unread_input;
        self.authentication_timer.update_state(self.session.is_authenticated());
        let was_write_blocked = self.socket.is_write_blocked;
        let is_idle = self.session.requests.is_empty() && self.socket.input.get_bytes().is_empty();
        // Boxing the rare path keeps the future of an idle connection small.
        let mut has_progress = self.session.requests.is_excess && Box::pin(self.finish_round()).await?;
        has_progress |= *stop == Stop::EndOfRound;
        let accepts_hub_output = self.accepts_hub_output();
        let mut spare_memory = needs_memory.then(|| Box::pin(self.account.wait_for_spare_memory()));
        let output_delay = self.get_output_delay();
        let check_interval = self.compute_check_interval(output_delay, needs_timer);
        let mut check_timer = check_interval.map(|interval| Box::pin(sleep(interval)));
        let mut read_bytes = 0;
        poll_fn(|context| {
            self.authentication_timer.check_timeout(context)?;
            has_progress |= output_delay.is_none() && self.socket.poll_output(context)?.is_ready();
            has_progress |= self.session.requests.poll_results(context).is_ready();
            if let Some(attachment) = &self.session.attachment {
                has_progress |=
                    attachment.poll_output(context)? && accepts_hub_output && !self.socket.is_write_blocked;
            }
            has_progress |= spare_memory.as_mut().is_some_and(|wait| wait.as_mut().poll(context).is_ready());
            has_progress |= check_timer.as_mut().is_some_and(|timer| timer.as_mut().poll(context).is_ready());
            has_progress |=
                self.reply_timer.as_mut().is_some_and(|timer| timer.as_mut().poll(context).is_ready());
            has_progress |= self.input_growth.turn.poll_turn(context).is_ready()
                | self.reply_turn.poll_turn(context).is_ready();
            has_progress |= self.stop_listener.is_stopping() != self.is_stopping;
            // The batches that have waited for more input must start if there is none.
            has_progress |= std::mem::take(&mut self.has_unread_input);
            if should_read && let Poll::Ready(size) = self.socket.poll_input(context)? {
                (read_bytes, has_progress) = (size, true);
            }
            if has_progress { Poll::Ready(io::Result::Ok(())) } else { Poll::Pending }
        })
        .await?;
        if read_bytes > 0 {
            let is_idle = is_idle && self.socket.output.get_byte_count() == 0;
            let now = read_clock();
            let is_full = read_bytes >= self.socket.max_read_bytes;
            self.admission.record_read(read_bytes, is_full, self.socket.input.get_bytes().len(), now);
            self.resend_risk.record_input(read_bytes, is_idle, now);
            if is_idle {
                self.pipeline_duration = PipelineDuration::default();
                self.session.has_pipelined_write = false;
            }
            // A client that shares its connection may never be idle.
            if is_idle || is_input_drained {
                self.pipeline_duration.restart_timer(now);
            }
            self.pipeline_duration.record_input(read_bytes);
        }
        if was_write_blocked {
            self.pipeline_duration.restart_timer(read_clock());
        }
        self.has_unread_input = read_bytes == CHUNK_BYTES;
        // A long pipeline must not delay the other connections, or the sending of its own calls.
        if self.has_unread_input {
            tokio::task::yield_now().await;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use rushkv_client::ClientConfig;
    use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, DuplexStream};
    use tokio::task::LocalSet;
    use tokio::time::Instant;

    use super::super::{Backends, MemoryBudget, SharedBudget, ThreadMetrics};
    use super::*;
    use rushkv_cli_support::frontend::Frontend;

    fn create_budget() -> Rc<MemoryBudget> {
        MemoryBudget::new(SharedBudget::new(256 << 20))
    }

    /// Returns the client's end of an in-memory connection to a proxy that knows no server.
    fn open_connection(requires_authentication: bool) -> DuplexStream {
        open_connection_with(1, requires_authentication, Vec::new(), &create_budget())
    }

    fn open_connection_with(
        id: u64,
        requires_authentication: bool,
        servers: Vec<String>,
        budget: &Rc<MemoryBudget>,
    ) -> DuplexStream {
        let (address, cluster) = (([127, 0, 0, 1], 0).into(), ClientConfig::new(servers));
        let backends = Backends::new(&Frontend { address, cluster, tls: None, requires_authentication });
        let session = Session::new(id, Rc::new(backends), Rc::new(ThreadMetrics::new(None)), false);
        let (client, stream) = tokio::io::duplex(CHUNK_BYTES);
        budget.spawn_connection(id, |account| {
            serve_connection(stream, TcpState::default(), session, account, Rc::default())
        });
        client
    }

    #[tokio::test(start_paused = true)]
    async fn unauthenticated_connection_is_closed_after_30_seconds_despite_requests() {
        let test = async {
            let (mut client, start_time, mut replies) =
                (open_connection(true), Instant::now(), String::new());
            for _ in 0..2 {
                sleep(Duration::from_secs(14)).await;
                client.write_all(b"PING\r\n").await.unwrap();
            }
            timeout(Duration::from_secs(3600), client.read_to_string(&mut replies)).await.unwrap().unwrap();
            assert_eq!(replies, "-NOAUTH Authentication required.\r\n".repeat(2));
            assert_eq!(start_time.elapsed().as_secs(), 30);
        };
        LocalSet::new().run_until(test).await;
    }

    #[tokio::test(start_paused = true)]
    async fn unauthenticated_connection_is_closed_while_its_passwords_are_being_verified() {
        let test = async {
            let silent_server = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
            let servers = vec![silent_server.local_addr().unwrap().to_string()];
            let mut client = open_connection_with(1, true, servers, &create_budget());
            let start_time = Instant::now();
            client.write_all(&b"AUTH a b\r\n".repeat(50)).await.unwrap();
            client.read_to_end(&mut Vec::new()).await.unwrap();
            assert_eq!(start_time.elapsed().as_secs(), 30);
        };
        LocalSet::new().run_until(test).await;
    }

    #[tokio::test(start_paused = true)]
    async fn pipeline_of_a_client_that_does_not_read_continues_after_moderate_pressure() {
        let test = async {
            let budget = create_budget();
            budget.spawn_connection(2, |account| async move {
                account.set_charge(Usage { total_bytes: 70 << 20, buffered_bytes: 0 });
                sleep(Duration::from_secs(60)).await;
            });
            let (mut client, mut request) = (open_connection_with(1, false, Vec::new(), &budget), Vec::new());
            rushkv_resp::encode_request(&mut request, &["ECHO", &"x".repeat(1 << 10)]);
            // The connection's own buffers exceed a quarter of the budget.
            let pipeline = request.repeat(80 << 10);
            timeout(Duration::from_secs(120), client.write_all(&pipeline)).await.unwrap().unwrap();
        };
        LocalSet::new().run_until(test).await;
    }

    #[tokio::test(start_paused = true)]
    async fn pipelines_behind_pops_that_have_not_blocked_get_backpressure() {
        let test = async {
            let silent_server = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
            let servers = vec![silent_server.local_addr().unwrap().to_string()];
            let budget = create_budget();
            // Ten of these exceed the budget.
            let pipeline = [&b"BLPOP jobs 0\r\n"[..], &b"PING\r\n".repeat(5 << 20)].concat();
            let mut clients: Vec<_> =
                (0..10).map(|id| open_connection_with(id, false, servers.clone(), &budget)).collect();
            for client in &mut clients {
                _ = timeout(Duration::from_millis(100), client.write_all(&pipeline)).await;
            }
            for client in &mut clients {
                let mut reply = [0; 9];
                client.read_exact(&mut reply).await.expect("the proxy has closed the connection");
                assert_eq!(&reply, b"-TIMEDOUT");
            }
        };
        LocalSet::new().run_until(test).await;
    }

    #[tokio::test(start_paused = true)]
    async fn unexecuted_commands_behind_a_failed_one_of_their_slot_fail_too() {
        let test = async {
            let silent_server = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
            let servers = vec![silent_server.local_addr().unwrap().to_string()];
            let mut client =
                tokio::io::BufReader::new(open_connection_with(1, false, servers, &create_budget()));
            let earlier_failure = "an earlier command";
            for (pipeline, expected) in [
                ("BLMOVE {a}1 {a}2 LEFT LEFT 0\r\nDEL {a}1\r\n", earlier_failure),
                ("SET a 1\r\nTIME\r\nRESET\r\nDEL a\r\n", earlier_failure),
                ("WATCH a\r\nMULTI\r\nSET a 1\r\nEXEC\r\n", "EXECABORT"),
                ("DEL a\r\n", "timed out"),
                ("BLPOP a 0\r\nDEL b\r\n", "timed out"),
            ] {
                client.write_all(pipeline.as_bytes()).await.unwrap();
                let mut reply = String::new();
                for _ in pipeline.lines() {
                    reply.clear();
                    client.read_line(&mut reply).await.unwrap();
                }
                assert!(reply.contains(expected), "{pipeline:?} ended with {reply:?}");
            }
        };
        LocalSet::new().run_until(test).await;
    }

    #[tokio::test(start_paused = true)]
    async fn failure_without_a_reply_does_not_fail_later_commands() {
        let test = async {
            let silent_server = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
            let servers = vec![silent_server.local_addr().unwrap().to_string()];
            let mut client =
                tokio::io::BufReader::new(open_connection_with(1, false, servers, &create_budget()));
            client.write_all(b"CLIENT REPLY SKIP\r\nINCR a\r\n").await.unwrap();
            sleep(Duration::from_secs(60)).await;
            client.write_all(b"INCR a\r\n").await.unwrap();
            let mut reply = String::new();
            client.read_line(&mut reply).await.unwrap();
            assert!(reply.contains("timed out"), "the command was not sent: {reply:?}");
        };
        LocalSet::new().run_until(test).await;
    }

    #[tokio::test(start_paused = true)]
    async fn authenticated_connection_has_no_timeout() {
        let test = async {
            let (mut client, mut reply) = (open_connection(false), [0; 7]);
            sleep(2 * AUTHENTICATION_TIMEOUT).await;
            client.write_all(b"PING\r\n").await.unwrap();
            client.read_exact(&mut reply).await.unwrap();
            assert_eq!(&reply, b"+PONG\r\n");
        };
        LocalSet::new().run_until(test).await;
    }
}
