//! Connection events: the handshake, replies, redirects and routes.

use rushkv_resp::native::{self, DeclineReason, ReadMode, Route, ServerFrame, Tag};
use rushkv_types::driver::ConnectionId;
use rushkv_types::{Duration, Epoch, Instant, Version, get_partition};

use super::calls::{CallIndex, Phase};
use super::link::LinkState;
use super::members::KnownBackups;
use super::{CallReply, CallResult, ClientCore, PartitionState, ServerIndex};
use crate::error::get_error_code;
use crate::{Cause, is_retryable_error};

const MAX_HANDSHAKE_LINE_BYTES: usize = 4096;
const RETAINED_INPUT_BYTES: usize = 256 << 10;
/// The number of addresses that [`crate::ClusterPin`] keeps. A connection to any server may try each of them.
const SHARED_ADDRESS_COUNT: usize = 16;
/// The time for which a server may lag behind the route that names it. After that, the cluster may have been rolled back.
const ROUTE_DISPUTE_TIMEOUT: Duration = Duration::from_secs(2);
/// Handshake errors that a retry cannot cure.
const PERMANENT_HANDSHAKE_ERRORS: [&str; 6] =
    ["WRONGPASS", "NOAUTH", "NOPERM", "NOPROTO", "ERR AUTH", "ERR unknown command"];

fn get_error_text(reply: &[u8]) -> String {
    String::from_utf8_lossy(reply.strip_prefix(b"-").unwrap_or(reply).trim_ascii_end()).into_owned()
}

impl<Token> ClientCore<Token> {
    /// Processes bytes from a server, and passes each finished call to `complete`.
    pub fn handle_data(
        &mut self,
        now: Instant,
        connection: ConnectionId,
        bytes: &[u8],
        complete: &mut impl FnMut(Token, CallResult<'_>),
    ) {
        let Some(server) = self.find_server(connection) else { return };
        let mut buffer = std::mem::take(&mut self.links[server as usize].input);
        match self.consume_joined_input(now, server, &mut buffer, bytes, complete) {
            Ok(()) => {
                if buffer.is_empty() {
                    buffer.shrink_to(RETAINED_INPUT_BYTES);
                }
                let link = &mut self.links[server as usize];
                link.input = buffer;
                link.record_progress(now);
                if !link.queue.is_empty() {
                    self.mark_dirty(server);
                }
            }
            Err(reason) => self.abort_connection(now, server, &reason),
        }
    }

    /// Records that a connection that refused bytes accepts more.
    pub fn handle_writable(&mut self, now: Instant, connection: ConnectionId) {
        let Some(server) = self.find_server(connection) else { return };
        let link = &mut self.links[server as usize];
        if std::mem::take(&mut link.is_blocked) {
            link.record_progress(now);
            self.mark_dirty(server);
        }
    }

    /// Records that a connection was refused, reset or closed by the server. `reason` is for error texts.
    pub fn handle_closed(&mut self, now: Instant, connection: ConnectionId, reason: &str) {
        let Some(server) = self.find_server(connection) else { return };
        let link = &mut self.links[server as usize];
        self.needs_reroute |= link.sent_count > 0;
        self.last_obstacle = format!("connection to {}: {reason}", link.address);
        link.reset_connection(now, &mut self.random);
        self.next_tick_at = self.next_tick_at.min(link.reconnect_at);
    }

    pub(super) fn abort_connection(&mut self, now: Instant, server: ServerIndex, reason: &str) {
        let connection = self.links[server as usize].get_connection_id(server);
        self.connections_to_close.push(connection);
        self.handle_closed(now, connection, reason);
    }

    fn find_server(&self, connection: ConnectionId) -> Option<ServerIndex> {
        let server = connection as ServerIndex;
        let link = self.links.get(server as usize)?;
        (link.state != LinkState::Disconnected && link.get_connection_id(server) == connection)
            .then_some(server)
    }

    /// Processes `buffer` followed by `bytes`, and leaves the incomplete last frame in `buffer`. Only frames that span reads are copied.
    fn consume_joined_input(
        &mut self,
        now: Instant,
        server: ServerIndex,
        buffer: &mut Vec<u8>,
        mut bytes: &[u8],
        complete: &mut impl FnMut(Token, CallResult<'_>),
    ) -> Result<(), String> {
        if !buffer.is_empty() {
            let is_framed = self.links[server as usize].state == LinkState::Ready;
            let frame_bytes = native::peek_frame_size(buffer).filter(|_| is_framed).unwrap_or(usize::MAX);
            buffer.extend_from_slice(
                bytes.split_off(..bytes.len().min(frame_bytes - buffer.len())).unwrap_or_default(),
            );
            let size = self.consume_input(now, server, buffer, complete)?;
            buffer.drain(..size);
        }
        let size = self.consume_input(now, server, bytes, complete)?;
        buffer.extend_from_slice(&bytes[size..]);
        Ok(())
    }

    /// Processes the complete lines and frames in `input`, and returns their total size.
    fn consume_input(
        &mut self,
        now: Instant,
        server: ServerIndex,
        input: &[u8],
        complete: &mut impl FnMut(Token, CallResult<'_>),
    ) -> Result<usize, String> {
        let mut offset = 0;
        while self.links[server as usize].state != LinkState::Ready {
            let rest = &input[offset..];
            let Some(line_end) = rest.iter().position(|&byte| byte == b'\n') else {
                if rest.len() > MAX_HANDSHAKE_LINE_BYTES {
                    return Err(format!("handshake reply exceeds {MAX_HANDSHAKE_LINE_BYTES} bytes"));
                }
                return Ok(offset);
            };
            self.handle_handshake_line(now, server, &rest[..line_end], complete)?;
            offset += line_end + 1;
        }
        while let Some((frame, size)) =
            native::parse_server_frame(&input[offset..]).map_err(|error| error.to_string())?
        {
            offset += size;
            self.links[server as usize].record_answer();
            match frame {
                ServerFrame::Reply { tag, version, reply } => {
                    self.links[server as usize].record_call_answer(tag, now);
                    self.handle_reply(now, server, tag, version, reply, complete);
                }
                ServerFrame::Redirect { tag, route } => {
                    self.links[server as usize].record_call_answer(tag, now);
                    self.handle_redirect(now, server, tag, route);
                }
                ServerFrame::Routes { partition_count, routes } => {
                    self.handle_routes(server, partition_count, &routes)?
                }
                ServerFrame::Members(partitions) => self.handle_members(server, &partitions),
                ServerFrame::Decline { tag, reason } => {
                    self.links[server as usize].record_call_answer(tag, now);
                    let attempt = self.find_attempt(server, tag).filter(|&(_, is_optional)| is_optional);
                    if let Some((index, _)) = attempt {
                        self.handle_decline(now, server, index, reason);
                    } else if reason == DeclineReason::Overloaded {
                        // Another member has answered the read while this one was silent.
                        let link = &mut self.links[server as usize];
                        link.delay_spread_reads(now, now - link.last_progress_at);
                    }
                }
                ServerFrame::ConnectionTime(time) => {
                    self.links[server as usize].clock.record_report(time, now)
                }
                ServerFrame::Load(load) => self.handle_load(now, server, load),
                ServerFrame::Pong(wall_time, version) => {
                    self.record_feature_version(server, version);
                    let link = &mut self.links[server as usize];
                    link.window.record_pong();
                    if let Some(latency) = link.measure_probe(now) {
                        self.typical_latency.record_latency(latency, now);
                    }
                    self.clock.record_sample(now, server, wall_time);
                }
            }
        }
        Ok(offset)
    }

    fn handle_handshake_line(
        &mut self,
        now: Instant,
        server: ServerIndex,
        line: &[u8],
        complete: &mut impl FnMut(Token, CallResult<'_>),
    ) -> Result<(), String> {
        let text = get_error_text(line);
        let link = &mut self.links[server as usize];
        if link.state == LinkState::Identifying {
            // The epochs of another cluster would displace the routes, so its servers count as unreachable.
            if let Some(cluster) = text.strip_prefix('+').and_then(|digits| digits.parse().ok()) {
                (link.state, link.cluster) = (LinkState::Handshaking, Some(cluster));
                return self.settings.cluster.check_cluster(Some(cluster));
            }
        } else if text == "+OK" {
            return Ok(());
        } else if let Some(wall_time) = text.strip_prefix(':').and_then(|digits| digits.parse().ok()) {
            self.clock.record_sample(now, server, wall_time);
            self.typical_latency.record_handshake(link.measure_probe(now).unwrap_or_default());
            link.finish_handshake(now);
            self.mark_dirty(server);
            return Ok(());
        }
        self.links[server as usize].has_refused_credentials = text.starts_with("WRONGPASS");
        if PERMANENT_HANDSHAKE_ERRORS.iter().any(|prefix| text.starts_with(prefix)) {
            let mut cursor = self.calls.get_oldest_call();
            while let Some(index) = cursor {
                cursor = self.calls.get_next_call(index);
                let call = self.calls.get_call(index);
                if call.phase == Phase::Unrouted || (call.phase == Phase::Queued && call.server == server) {
                    self.fail_call(index, Cause::Refused(text.clone()), complete);
                }
            }
        }
        Err(text)
    }

    /// Returns the call whose current attempt or hedge went to `server` under `tag`, and whether `server` may decline it.
    #[inline]
    fn find_attempt(&self, server: ServerIndex, tag: Tag) -> Option<(CallIndex, bool)> {
        let index = self.calls.find_call(tag)?;
        let call = self.calls.get_call(index);
        if matches!(call.phase, Phase::Sent(_)) && call.server == server {
            return Some((index, call.read_mode != ReadMode::Primary));
        }
        call.hedge.is_some_and(|hedge| hedge.server == server).then_some((index, true))
    }

    fn handle_reply(
        &mut self,
        now: Instant,
        server: ServerIndex,
        tag: Tag,
        version: Version,
        reply: &[u8],
        complete: &mut impl FnMut(Token, CallResult<'_>),
    ) {
        let Some((index, is_optional)) = self.find_attempt(server, tag) else { return };
        // An error with a version is the logged result of the command. One without is a refusal.
        let refusal_code = get_error_code(reply).filter(|_| version == Version::NONE);
        if is_optional && refusal_code.is_some() {
            // An error may be due to the backup alone, so the primary's answer counts.
            let reason = if is_retryable_error(reply) {
                DeclineReason::Overloaded
            } else {
                DeclineReason::NeedsPrimary
            };
            return self.handle_decline(now, server, index, reason);
        }
        let call = self.calls.get_call(index);
        let has_hedge_won = (call.was_hedged && !call.needs_primary).then_some(is_optional);
        self.end_attempt(index, refusal_code != Some(b"UNCERTAIN"));
        if let Some(code) = refusal_code {
            let call = self.calls.get_call_mut(index);
            let is_expired = code == b"EXPIRED" && call.envelope.is_some();
            if let Some(time) = native::parse_expired_reply(reply).filter(|_| is_expired) {
                let partition = get_partition(call.slot, self.partitions.len() as u32);
                self.partitions[partition].time_floor = time;
            }
            // An expired fence proves nothing: its refusal is not logged, and the write may meet an earlier time.
            let is_expired_fence = call.is_fence && native::parse_expired_reply(reply).is_some();
            let can_renew_expiry = is_expired && (!call.is_uncertain || is_expired_fence);
            if can_renew_expiry || code == b"UNCERTAIN" || is_retryable_error(reply) {
                call.was_expired |= can_renew_expiry;
                self.last_obstacle = get_error_text(reply);
                if self.has_waited_for_clocks(index) {
                    return self.expire_call(index, complete);
                }
                if self.is_referral_final() {
                    return self.fail_call(index, Cause::Refused(get_error_text(reply)), complete);
                }
                self.get_next_retry_time(index).get_or_insert(now);
                self.follow_referral(now, server, index);
                return self.retry_call(now, index);
            }
            if call.is_uncertain {
                // The refusal of this attempt says nothing about the earlier one.
                return self.fail_call(index, Cause::Refused(get_error_text(reply)), complete);
            }
        }
        let call = self.calls.get_call(index);
        let latency = now - self.get_submission_time(call);
        let partition_index = self.get_partition_index(call.slot);
        let is_from_backup = is_optional && server != self.partitions[partition_index].server;
        // Only a primary executes such a call.
        if !is_optional && refusal_code.is_none() {
            self.partitions[partition_index].disputed_at = None;
        }
        if !call.is_write {
            self.hedge_policy.record_reply(now, latency, is_from_backup, has_hedge_won);
            self.hot_slots.record_reply(now, call.slot, call.is_spread, latency);
            if !is_optional {
                self.typical_latency.record_latency(latency, now);
            }
        }
        if is_from_backup {
            self.links[server as usize].spread_backoff /= 2;
            self.counters.backup_reply_count += 1;
        } else {
            *self.get_next_retry_time(index) = None;
        }
        let link = &mut self.links[server as usize];
        link.window.record_reply(now);
        link.load.record_reply();
        self.complete_call(index, Ok(CallReply { bytes: reply, version: version.0, server }), complete);
    }

    fn handle_redirect(&mut self, now: Instant, server: ServerIndex, tag: Tag, route: Route<'_>) {
        let Some((index, is_optional)) = self.find_attempt(server, tag) else { return };
        if is_optional {
            self.adopt_route(server, route);
            return self.handle_decline(now, server, index, DeclineReason::NeedsPrimary);
        }
        self.get_next_retry_time(index).get_or_insert(now);
        self.expire_disputed_route(now, server, route);
        self.adopt_route(server, route);
        self.end_attempt(index, true);
        self.retry_call(now, index);
    }

    /// Replaces a route to `sender` by its `route` to another server despite the epochs, after [`ROUTE_DISPUTE_TIMEOUT`]. If `sender`
    /// is merely outdated, the next redirect or push restores the former route.
    fn expire_disputed_route(&mut self, now: Instant, sender: ServerIndex, route: Route<'_>) {
        let partition_index = route.partition.to_index();
        let Some(state) = self.partitions.get_mut(partition_index) else { return };
        if state.server == sender
            && (Epoch::FIRST..=state.epoch).contains(&route.epoch)
            && now - *state.disputed_at.get_or_insert(now) >= ROUTE_DISPUTE_TIMEOUT
            && !self.keep_standby_route(sender, route)
        {
            let server = self.intern_named_server(sender, route.address);
            self.set_route(partition_index, route.epoch, server);
            self.backups.get_mut(partition_index).into_iter().for_each(KnownBackups::reset_epoch);
        }
    }

    fn handle_routes(
        &mut self,
        server: ServerIndex,
        partition_count: u32,
        routes: &[Route<'_>],
    ) -> Result<(), String> {
        if self.partitions.is_empty() {
            self.partitions = vec![PartitionState::default(); partition_count as usize];
            self.assign_partitions(server);
        } else if partition_count != 0 && partition_count as usize != self.partitions.len() {
            let expected_count = self.partitions.len();
            return Err(format!(
                "the server reports {partition_count} partitions, expected {expected_count}"
            ));
        }
        routes.iter().for_each(|&route| self.adopt_route(server, route));
        self.share_addresses();
        Ok(())
    }

    /// Tells the clients that start later where some current members are, the primaries first.
    pub(super) fn share_addresses(&self) {
        let primaries = self.links.iter().filter(|link| link.primary_count > 0);
        let mut addresses: Vec<_> =
            primaries.take(SHARED_ADDRESS_COUNT).map(|link| link.address.clone()).collect();
        if addresses.len() < SHARED_ADDRESS_COUNT {
            let backups = self.collect_backups().into_iter().take(SHARED_ADDRESS_COUNT - addresses.len());
            addresses.extend(backups.map(|server| self.get_server_address(server).to_owned()));
        }
        if !addresses.is_empty() {
            self.settings.cluster.record_addresses(addresses);
        }
    }

    fn adopt_route(&mut self, sender: ServerIndex, route: Route<'_>) {
        let partition_index = route.partition.to_index();
        if !self.keep_standby_route(sender, route)
            && self.partitions.get(partition_index).is_some_and(|state| state.epoch < route.epoch)
        {
            let server = self.intern_named_server(sender, route.address);
            self.set_route(partition_index, route.epoch, server);
        }
    }

    pub(super) fn set_route(&mut self, partition_index: usize, epoch: Epoch, server: ServerIndex) {
        let state = &mut self.partitions[partition_index];
        if state.epoch > Epoch::NONE {
            let former_link = &mut self.links[state.server as usize];
            former_link.primary_count -= 1;
            former_link.demand.usual_rate -= state.demand.usual_rate;
        }
        (state.epoch, state.server, state.next_retry_times) = (epoch, server, [None; 2]);
        state.disputed_at = None;
        let link = &mut self.links[server as usize];
        link.primary_count += 1;
        link.demand.usual_rate += state.demand.usual_rate;
        // A server that was just appointed is up, whatever earlier connection attempts found.
        (link.reconnect_at, link.is_silent) = (Instant::ZERO, false);
        self.needs_reroute = true;
    }
}
