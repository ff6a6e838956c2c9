//! A stock client that repeats a whole pipeline after a redirect or a retryable error, as redis-rs does.
//!
//! Each pipeline reads and increments one counter. Several are in flight on a connection, and their bytes arrive with pauses.
//! The client is its own oracle, and its requests are not part of the history:
//!
//! - No pipeline has both an applied write and an error after which it is repeated.
//! - The requests of one counter take effect in their order on a connection.
//! - No counter exceeds the number of increments that were not refused, so a refused request has no effect.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use rushkv_check::history::{Reply, Request};
use rushkv_client::parse_moved_error;
use rushkv_resp::{ReplyFramer, encode_request};
use rushkv_types::driver::ConnectionId;
use rushkv_types::{Random, compute_slot, get_partition};

use super::{Completion, Session};
use crate::driver::{Endpoint, MILLISECOND, SECOND, StreamEvent, Time, World};
use crate::plan::{PausePositions, Plan};
use crate::report::{Violation, ViolationKind};

const COUNTER_COUNT: u64 = 8;
const MAX_PIPELINE_LENGTH: u64 = 5;
const MAX_PIPELINES_PER_LINK: usize = 6;
const MAX_REPETITION_COUNT: u32 = 4;
const MAX_PAUSE: Time = 200 * MILLISECOND;
const REPLY_TIMEOUT: Time = 6 * SECOND;
/// The client forgets the route of one pipeline in this many, like a library that loads an outdated slot map.
const ROUTE_LIFETIME: u64 = 300;

/// A surge starts at each multiple of the period, and sends this many pipelines at once.
const SURGE_PERIOD: Time = 3 * SECOND;
const SURGE_DURATION: Time = 400 * MILLISECOND;
const SURGE_PIPELINE_COUNT: usize = 12;

struct Pipeline {
    key: String,
    /// For each request, whether it is `INCR` rather than `GET`.
    write_flags: Vec<bool>,
    replies: Vec<Reply>,
    repetition_count: u32,
    deadline: Time,
}

#[derive(Default)]
struct Link {
    id: ConnectionId,
    pipelines: VecDeque<Pipeline>,
    /// The unsent TCP segments, each with the time before which it is not sent.
    segments: VecDeque<(Time, Vec<u8>)>,
    /// Whether the reply to the first command, which may be the library's name, has arrived.
    has_greeting_reply: bool,
    framer: ReplyFramer,
    input: Vec<u8>,
    /// The latest value of each counter in a reply.
    values: BTreeMap<String, i64>,
}

pub(super) struct LibraryClient {
    endpoint: Endpoint,
    servers: Range<Endpoint>,
    pauses_between_requests: bool,
    /// Whether it sends surges for one counter instead, regardless of its unanswered pipelines.
    pub sends_surges: bool,
    random: Random,
    /// The assumed primary of each partition.
    routes: Vec<Option<Endpoint>>,
    links: BTreeMap<Endpoint, Link>,
    /// The increments of each counter that have been sent and not refused.
    increment_counts: BTreeMap<String, i64>,
}

fn is_repeated_error(reply: &Reply) -> bool {
    matches!(reply.get_error_code(), Some("MOVED" | "ASK" | "TRYAGAIN" | "CLUSTERDOWN"))
}

impl LibraryClient {
    pub fn new(endpoint: Endpoint, servers: Range<Endpoint>, plan: &Plan, random: Random) -> Self {
        Self {
            endpoint,
            servers,
            pauses_between_requests: plan.load.library_pauses == Some(PausePositions::Anywhere),
            sends_surges: false,
            random,
            routes: vec![None; plan.topology.partition_count as usize],
            links: BTreeMap::new(),
            increment_counts: BTreeMap::new(),
        }
    }

    fn get_route(&mut self, key: &str) -> &mut Option<Endpoint> {
        let partition = get_partition(compute_slot(key.as_bytes()), self.routes.len() as u32);
        &mut self.routes[partition.to_index()]
    }

    fn send_pipeline(
        &mut self,
        world: &mut World,
        key: String,
        write_flags: Vec<bool>,
        repetition_count: u32,
    ) {
        let random_server = self.servers.start + self.random.draw_below(self.servers.len() as u64) as usize;
        let server = *self.get_route(&key).get_or_insert(random_server);
        // Half of the connections send no name.
        let greeting =
            [&b"CLIENT SETINFO LIB-NAME redis-rs\r\n"[..], b"PING\r\n"][(self.endpoint + server) % 2];
        let open_link = || Link {
            id: world.open_connection(self.endpoint, server),
            segments: [(world.now, greeting.to_vec())].into(),
            ..Link::default()
        };
        let link = self.links.entry(server).or_insert_with(open_link);
        if link.pipelines.len() >= MAX_PIPELINES_PER_LINK && !(self.sends_surges && repetition_count == 0) {
            return;
        }
        let (mut bytes, mut request_starts) = (Vec::new(), Vec::new());
        for &is_write in &write_flags {
            request_starts.push(bytes.len());
            encode_request(&mut bytes, &[if is_write { "INCR" } else { "GET" }, &key]);
            *self.increment_counts.entry(key.clone()).or_default() += i64::from(is_write);
        }
        // A pause within a request shows the server that the pipeline continues.
        let is_within_request = !self.pauses_between_requests || self.random.draw_chance(1, 2);
        let request_start = request_starts[self.random.draw_below(request_starts.len() as u64) as usize];
        let rest = bytes.split_off(request_start + usize::from(is_within_request));
        let start_time = link.segments.back().map_or(world.now, |&(time, _)| time.max(world.now));
        let pause = if self.sends_surges { 0 } else { MAX_PAUSE >> self.random.draw_between(0, 24).min(16) };
        link.segments.extend([(start_time, bytes), (start_time + pause, rest)]);
        let deadline = start_time + pause + REPLY_TIMEOUT;
        link.pipelines.push_back(Pipeline {
            key,
            write_flags,
            replies: Vec::new(),
            repetition_count,
            deadline,
        });
    }

    fn abandon_link(&mut self, server: Endpoint) {
        self.links.remove(&server);
        self.routes.iter_mut().filter(|route| **route == Some(server)).for_each(|route| *route = None);
    }

    fn read_replies(&mut self, world: &mut World, server: Endpoint) -> Result<(), String> {
        loop {
            let link = self.links.get_mut(&server).expect("the link was just found");
            let Some(length) =
                link.framer.find_reply_length(&link.input).map_err(|error| error.to_string())?
            else {
                return Ok(());
            };
            let reply = Reply::read_reply(&mut &link.input[..length]).ok_or("a reply is malformed")?;
            link.input.drain(..length);
            if !std::mem::replace(&mut link.has_greeting_reply, true) {
                continue;
            }
            let pipeline =
                link.pipelines.front_mut().ok_or_else(|| format!("reply {reply} has no request"))?;
            let (key, is_write) = (&pipeline.key, pipeline.write_flags[pipeline.replies.len()]);
            let increment_count = self.increment_counts.get_mut(key).expect("each sent key is counted");
            let value = match &reply {
                Reply::Integer(value) => Some(*value),
                Reply::Text(text) => text.parse().ok(),
                Reply::Null => Some(0),
                _ => None,
            };
            if let Some(value) = value {
                let min_value = link.values.insert(key.clone(), value).unwrap_or(0) + i64::from(is_write);
                if !(min_value..=*increment_count).contains(&value) {
                    return Err(format!("{key} is {value}, expected {min_value} to {increment_count}"));
                }
            } else if is_write && reply.get_error_code() != Some("UNCERTAIN") {
                *increment_count -= 1;
            }
            pipeline.replies.push(reply);
            if let Some(pipeline) =
                link.pipelines.pop_front_if(|each| each.replies.len() == each.write_flags.len())
            {
                self.finish_pipeline(world, pipeline)?;
            }
        }
    }

    fn finish_pipeline(&mut self, world: &mut World, pipeline: Pipeline) -> Result<(), String> {
        let Pipeline { key, write_flags, replies, repetition_count, .. } = pipeline;
        let Some(Reply::Error { error }) = replies.iter().find(|reply| is_repeated_error(reply)) else {
            let has_failed = replies.iter().any(|reply| reply.get_error_code().is_some());
            let probe =
                if has_failed { "sim_library_pipeline_failed" } else { "sim_library_pipeline_applied" };
            *world.probe_counts.entry(probe).or_default() += 1;
            return Ok(());
        };
        if replies.iter().any(|reply| matches!(reply, Reply::Integer(_))) {
            return Err(format!("a library would repeat the applied increments of {key} after {replies:?}"));
        }
        if let Some((_, address)) = parse_moved_error(error.as_bytes()) {
            *self.get_route(&key) = world.resolve_address(address);
        }
        if repetition_count < MAX_REPETITION_COUNT {
            *world.probe_counts.entry("sim_library_pipeline_repeated").or_default() += 1;
            self.send_pipeline(world, key, write_flags, repetition_count + 1);
        }
        Ok(())
    }
}

impl Session for LibraryClient {
    fn submit_request(&mut self, _: &mut World, _: usize, request: &Request) {
        unreachable!("the library client sends only its own requests, not {request}");
    }

    fn send_own_requests(&mut self, world: &mut World) {
        if self.sends_surges {
            for _ in 0..if world.now % SURGE_PERIOD < SURGE_DURATION { SURGE_PIPELINE_COUNT } else { 0 } {
                let write_flags = (0..MAX_PIPELINE_LENGTH).map(|_| self.random.draw_chance(1, 8)).collect();
                self.send_pipeline(world, format!("{{surge}}.{}", self.endpoint), write_flags, 0);
            }
            return;
        }
        let key = format!("{{library.{}.{}}}", self.endpoint, self.random.draw_below(COUNTER_COUNT));
        if self.random.draw_chance(1, ROUTE_LIFETIME) {
            *self.get_route(&key) = None;
        }
        let length = self.random.draw_between(1, MAX_PIPELINE_LENGTH);
        let write_flags = (0..length).map(|_| self.random.draw_chance(2, 3)).collect();
        self.send_pipeline(world, key, write_flags, 0);
    }

    fn handle_stream(
        &mut self,
        world: &mut World,
        connection: ConnectionId,
        event: StreamEvent,
        _: &mut Vec<Completion>,
    ) -> Result<(), Violation> {
        let found = self.links.iter_mut().find(|(_, link)| link.id == connection);
        let (&server, link) = found.expect("a closed connection has no events");
        match event {
            StreamEvent::Opened => {}
            StreamEvent::Closed => self.abandon_link(server),
            StreamEvent::Data(bytes) => {
                link.input.extend_from_slice(&bytes);
                self.read_replies(world, server).map_err(|error| {
                    let message = format!("{}: {error}", world.get_name(server));
                    Violation::new(ViolationKind::ClientProtocol, None, message)
                })?;
            }
        }
        Ok(())
    }

    fn finish_turn(&mut self, world: &mut World, _: &mut Vec<Completion>) -> Time {
        let get_deadline =
            |link: &Link| link.pipelines.front().map_or(Time::MAX, |pipeline| pipeline.deadline);
        while let Some((&server, link)) = self.links.iter().find(|(_, link)| get_deadline(link) <= world.now)
        {
            world.close_client_end(link.id);
            self.abandon_link(server);
        }
        for link in self.links.values_mut() {
            while let Some((_, bytes)) = link.segments.pop_front_if(|(time, _)| *time <= world.now) {
                world.write_segment_to_server(link.id, bytes);
            }
        }
        let get_send_time = |link: &Link| link.segments.front().map_or(Time::MAX, |&(time, _)| time);
        self.links.values().map(|link| get_deadline(link).min(get_send_time(link))).min().unwrap_or(Time::MAX)
    }
}
