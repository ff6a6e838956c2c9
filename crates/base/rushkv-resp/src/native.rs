//! The native protocol: tagged calls with out-of-order replies, exactly-once envelopes and pushed routes.
//!
//! A connection starts in plain RESP. The client sends `RKV.CLUSTER`, `AUTH` if it has credentials, and
//! `RKV.NATIVE <version>`. The server answers with an error, or with its wall time as a RESP integer
//! ([`write_handshake_reply`]). After that reply both sides exchange only frames. The client sends no frame
//! before the reply, so a server that refuses the handshake never parses a frame as a command.
//!
//! A frame is a `u32` length, a kind byte and a body. Integers are little-endian. Commands and replies
//! inside a frame are ordinary RESP, so both protocols share command execution and error texts.
//!
//! | Sender | Kind | Body |
//! |---|---|---|
//! | client | `Call` | tag, flags, optional [`Envelope`], watched keys of a transaction or a [`Batch`], RESP commands |
//! | client | `Subscribe` | empty; the server pushes every route now, and changed routes afterwards |
//! | client | `Ping` | empty |
//! | client | `SubscribeMembers` | empty; like `Subscribe`, and the server also pushes `Members` |
//! | client | `Shed` | the number of calls that it has refused; sent only after a `Load` |
//! | client | `Unsubscribe` | empty; ends either subscription. It needs feature version 1 |
//! | client | `Deadline` | a connection time in milliseconds. It needs feature version 2 |
//! | server | `Reply` | tag, version of the write or 0, one RESP reply |
//! | server | `Redirect` | tag, partition, route epoch, address of the primary |
//! | server | `Routes` | partition count, addresses, then (partition, route epoch, address index) entries |
//! | server | `Pong` | wall time, and the active feature version unless it is 0 |
//! | server | `Members` | (address, zone) pairs, then (partition, epoch, member count, indexes of the pairs) entries |
//! | server | `Decline` | tag, [`DeclineReason`] |
//! | server | `ConnectionTime` | the server's monotonic milliseconds since the handshake; sent only after a `Deadline` |
//! | server | `Load` | a `Reply` with a reserved tag, which earlier clients ignore, and a digit of flags as a RESP integer |
//!
//! A server may execute and answer the calls of one connection in any order, but a [`Batch`] can require its
//! predecessor. A *route epoch* is the `primary_epoch` of a configuration, so it orders all claims about a primary.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use rushkv_types::{ClusterMap, Epoch, FeatureVersion, Member, PartitionId, SLOT_COUNT, Version, WallTime};

/// The command that switches a connection to frames. Its only argument is [`PROTOCOL_VERSION`].
pub const HANDSHAKE_COMMAND: &str = "RKV.NATIVE";
/// The version of the frame format.
pub const PROTOCOL_VERSION: u32 = 1;
/// The largest length field of a client frame: one 32 MiB request plus framing.
pub const MAX_CLIENT_FRAME_BYTES: usize = 33 << 20;
/// The largest length field of a server frame.
pub const MAX_SERVER_FRAME_BYTES: usize = 1 << 30;

const LENGTH_BYTES: usize = 4;
const KIND_CALL: u8 = 1;
const KIND_SUBSCRIBE: u8 = 2;
const KIND_PING: u8 = 3;
const KIND_SUBSCRIBE_MEMBERS: u8 = 4;
const KIND_SHED: u8 = 5;
const KIND_UNSUBSCRIBE: u8 = 6;
const KIND_DEADLINE: u8 = 7;
const KIND_REPLY: u8 = 129;
const KIND_REDIRECT: u8 = 130;
const KIND_ROUTES: u8 = 131;
const KIND_PONG: u8 = 132;
const KIND_MEMBERS: u8 = 133;
const KIND_DECLINE: u8 = 134;
const KIND_CONNECTION_TIME: u8 = 135;
const FLAG_ENVELOPE: u8 = 1;
const FLAG_TRANSACTION: u8 = 2;
const FLAG_RESP3: u8 = 4;
const FLAG_WATCH_VERSION: u8 = 8;
const FLAG_BATCH: u8 = 16;
const FLAG_PREDECESSOR: u8 = 32;
const FLAG_SPREAD: u8 = 64;
const FLAG_HEDGE: u8 = 128;

/// Pairs a reply with its call. The server treats it as opaque.
pub type Tag = u64;

/// The tag and the start of the only command of [`write_abandonment`]. Its argument is the tag of the pop.
const ABANDONMENT_TAG: Tag = Tag::MAX;
const ABANDONMENT_PREFIX: &[u8] = b"*2\r\n$11\r\nRKV.ABANDON\r\n$8\r\n";

/// The tag of [`ServerFrame::Load`].
const LOAD_TAG: Tag = Tag::MAX - 1;

/// The furthest that [`Envelope::expires_at`] may be ahead of the partition's time, in milliseconds.
pub const MAX_ENVELOPE_LIFETIME_MS: u64 = 24 * 60 * 60 * 1000;

/// The reason in the refusal of a request whose result depends on which wall clock is correct.
pub const DOUBTFUL_EXPIRY_REASON: &str =
    "cannot decide an expiry, because the wall clocks disagree or cannot be compared";

/// Identifies a write across retries.
///
/// A client has at most one write in progress per (partition, `session_slot`), and `sequence` grows with
/// each write. The partition therefore needs to keep only the last reply of each session slot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Envelope {
    /// A random id of one client instance.
    pub client_id: u64,
    /// A small index that the client reuses once the previous write in it has finished.
    pub session_slot: u32,
    /// Greater than the sequence of every earlier write in this session slot. At least 1.
    pub sequence: u64,
    /// The partition time from which the write is refused.
    pub expires_at: WallTime,
}

/// Makes a call a batch: consecutive steps of a pipeline, each a command or a transaction with its `MULTI` and `EXEC`.
///
/// The server executes a prefix of the steps atomically, and replies with the array of their replies. If not even the
/// first reply fits, it executes nothing and replies with that reply's size as an integer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Batch {
    /// The limit of the total size of the steps' replies.
    pub max_reply_bytes: u32,
    /// Unless all steps of this batch have been executed, the reply is an empty array. It requires an envelope.
    pub predecessor: Option<Predecessor>,
}

/// Identifies an earlier batch with an envelope, of the same client and partition.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Predecessor {
    /// Its [`Envelope::session_slot`].
    pub session_slot: u32,
    /// Its [`Envelope::sequence`].
    pub sequence: u64,
    /// The number of its steps.
    pub step_count: u32,
}

/// Which members may answer a read. A primary ignores it, and so does a call that writes or has an envelope.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ReadMode {
    /// Only the primary. Any other server replies with `Redirect`.
    #[default]
    Primary,
    /// Also a backup. Any other server replies with `Decline`.
    Spread,
    /// Like [`Self::Spread`], for a read that is late at the primary. The backup takes the primary to be possibly silent.
    Hedge,
}

/// Why a server that is not the primary does not answer a spread read or a hedge.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DeclineReason {
    /// The primary is silent, and a write that may have committed touches a key of the hedge.
    TouchedKey = 1,
    /// The server is no backup with a full copy of the partition.
    NotBackup = 2,
    /// The backup has no capacity for the read, or has obtained no confirmation in time.
    Overloaded = 3,
    /// Only the primary can answer this read, for example because it must log the deletion of an expired key.
    NeedsPrimary = 4,
}

/// One command, one transaction or one batch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Call<'a> {
    /// Echoed in the reply.
    pub tag: Tag,
    /// Present on writes that may be retried.
    pub envelope: Option<Envelope>,
    /// Selects RESP3 rather than RESP2 for the reply.
    pub is_resp3: bool,
    /// Whether `commands` run atomically and yield the reply of `EXEC`.
    pub is_transaction: bool,
    /// The versions that a transaction requires. Empty for a single command.
    pub watches: Watches<'a>,
    /// A committed version of the partition. A watch of an absent key fails if the key was deleted after it.
    pub watch_version: Option<Version>,
    /// Present if `commands` are a batch.
    pub batch: Option<Batch>,
    /// Which members may answer.
    pub read_mode: ReadMode,
    /// RESP arrays, with `MULTI` and `EXEC` only in a batch. The frame parser does not validate them.
    pub commands: &'a [u8],
}

/// An encoded list of watched keys. Iteration yields each key with its expected version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Watches<'a>(&'a [u8]);

impl<'a> Watches<'a> {
    /// Wraps bytes produced by [`Watches::append_watch`], or returns an error if they are malformed.
    pub fn parse_watches(bytes: &'a [u8]) -> Result<Self, FrameError> {
        let mut reader = Reader(bytes);
        while !reader.0.is_empty() {
            reader.read_bytes()?;
            reader.read_u64()?;
        }
        Ok(Self(bytes))
    }

    /// Wraps bytes that are known to be well-formed, without a pass over them.
    pub fn from_valid_bytes(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    /// Appends one watched key to the encoded list `output`.
    pub fn append_watch(output: &mut Vec<u8>, key: &[u8], version: Version) {
        write_bytes(output, key);
        output.extend_from_slice(&version.to_le_bytes());
    }

    /// Returns the encoded list.
    pub fn as_bytes(&self) -> &'a [u8] {
        self.0
    }
}

impl<'a> Iterator for Watches<'a> {
    type Item = (&'a [u8], Version);

    fn next(&mut self) -> Option<Self::Item> {
        let mut reader = Reader(self.0);
        let watch = (reader.read_bytes().ok()?, Version(reader.read_u64().ok()?));
        self.0 = reader.0;
        Some(watch)
    }
}

/// The primary of one partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Route<'a> {
    /// The partition.
    pub partition: PartitionId,
    /// The epoch at which the primary was appointed.
    pub epoch: Epoch,
    /// The primary's client address.
    pub address: &'a str,
}

impl<'a> Route<'a> {
    /// Returns the route of `partition`, or `None` if `map` has no configuration for it.
    pub fn from_map(map: &'a ClusterMap, partition: PartitionId) -> Option<Self> {
        let configuration = map.find_configuration(partition)?;
        let address = &map.stores.get(&configuration.primary.store)?.info.client_address;
        Some(Self { partition, epoch: configuration.primary_epoch, address })
    }
}

/// The client address and the zone of a server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Endpoint<'a> {
    /// The client address.
    pub address: &'a str,
    /// The zone, which may be empty.
    pub zone: &'a str,
}

/// The members of one partition that answer reads.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Members<'a> {
    /// The partition.
    pub partition: PartitionId,
    /// The epoch of the configuration, which orders all claims about members. It is at least the route epoch.
    pub epoch: Epoch,
    /// The primary.
    pub primary: Endpoint<'a>,
    /// The backups that have a full copy and have not restarted, in succession order.
    pub backups: Vec<Endpoint<'a>>,
}

impl<'a> Members<'a> {
    /// Returns the members of `partition`, or `None` if `map` has no configuration for it.
    pub fn from_map(map: &'a ClusterMap, partition: PartitionId) -> Option<Self> {
        let configuration = map.find_configuration(partition)?;
        let find_endpoint = |member: Member| {
            let info = &map.stores.get(&member.store)?.info;
            Some(Endpoint { address: &info.client_address, zone: &info.zone })
        };
        let backups = (configuration.iter_full_members())
            .filter(|&member| member != configuration.primary && map.is_current(member))
            .filter_map(find_endpoint)
            .collect();
        Some(Self {
            partition,
            epoch: configuration.epoch,
            primary: find_endpoint(configuration.primary)?,
            backups,
        })
    }
}

/// The body of [`ServerFrame::Load`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Load {
    /// Whether the calls of the connection have a standing backlog, so that the client should send fewer at once.
    pub has_backlog: bool,
    /// Whether the server serves less than before, as opposed to having more to do.
    pub is_degraded: bool,
    /// Whether the user has a rate limit. A subscriber learns that before its routes.
    pub is_rate_limited: bool,
}

/// A frame from a client.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClientFrame<'a> {
    /// Answered by exactly one `Reply`, `Redirect` or `Decline`.
    Call(Call<'a>),
    /// Answered by `Routes` as soon as the server has a map, and again whenever a primary changes.
    Subscribe,
    /// Answered by `Pong` at once, whatever the state of earlier calls.
    Ping,
    /// Like `Subscribe`. The server also sends `Members` for all partitions, and again for each one that changes.
    SubscribeMembers,
    /// For the status: the client has refused this many calls for the server since its last such frame.
    Shed(u32),
    /// Ends `Subscribe` or `SubscribeMembers`. It needs feature version 1.
    Unsubscribe,
    /// The following calls with an envelope are refused from this [`ServerFrame::ConnectionTime`] on. It needs feature version 2.
    Deadline(Duration),
}

/// A frame from a server.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ServerFrame<'a> {
    /// The result of a call. `TRYAGAIN`, `CLUSTERDOWN` and `UNCERTAIN` errors make the client retry.
    Reply {
        /// The call's tag.
        tag: Tag,
        /// The version of the log entry that holds the write, also in a repeated reply; otherwise 0.
        version: Version,
        /// One RESP reply.
        reply: &'a [u8],
    },
    /// This attempt was not applied and never will be, because another server is the primary.
    Redirect {
        /// The call's tag.
        tag: Tag,
        /// The newest route that the server knows.
        route: Route<'a>,
    },
    /// All routes, or the changed ones.
    Routes {
        /// The number of partitions in the cluster.
        partition_count: u32,
        /// The routes. Each partition is below `partition_count`.
        routes: Vec<Route<'a>>,
    },
    /// The answer to `Ping`, with the cluster's active feature version. A subscriber also gets one when that version changes.
    Pong(WallTime, FeatureVersion),
    /// The members of all partitions, or of the changed ones. It follows the `Routes` frame of the same change.
    Members(Vec<Members<'a>>),
    /// The server does not answer this spread read or hedge. The primary does.
    Decline {
        /// The call's tag.
        tag: Tag,
        /// The cause.
        reason: DeclineReason,
    },
    /// The state of this connection at the server.
    Load(Load),
    /// The server's monotonic time since the handshake.
    ConnectionTime(Duration),
}

/// A violation of the frame format. The connection cannot continue after it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FrameError {
    /// The length field exceeds the limit.
    TooLarge {
        /// The length field.
        length: usize,
        /// The limit in bytes.
        limit: usize,
    },
    /// The kind byte is not defined for this direction.
    UnknownKind(u8),
    /// The body does not match its kind.
    Malformed(&'static str),
}

impl fmt::Display for FrameError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::TooLarge { length, limit } => {
                write!(formatter, "native frame of {length} bytes exceeds the limit of {limit} bytes")
            }
            Self::UnknownKind(kind) => write!(formatter, "unknown native frame kind {kind}"),
            Self::Malformed(reason) => write!(formatter, "malformed native frame: {reason}"),
        }
    }
}

impl std::error::Error for FrameError {}

/// Parses the first frame of `input` and returns it with its total size, or `None` if it is incomplete.
#[inline]
pub fn parse_client_frame(input: &[u8]) -> Result<Option<(ClientFrame<'_>, usize)>, FrameError> {
    let Some((mut reader, size)) = split_frame(input, MAX_CLIENT_FRAME_BYTES)? else { return Ok(None) };
    let frame = match reader.read_u8()? {
        KIND_CALL => ClientFrame::Call(parse_call(reader)?),
        KIND_SUBSCRIBE => ClientFrame::Subscribe,
        KIND_UNSUBSCRIBE => ClientFrame::Unsubscribe,
        KIND_DEADLINE => ClientFrame::Deadline(Duration::from_millis(reader.read_u64()?)),
        KIND_PING => ClientFrame::Ping,
        KIND_SHED => ClientFrame::Shed(reader.read_u32()?),
        KIND_SUBSCRIBE_MEMBERS => ClientFrame::SubscribeMembers,
        kind => return Err(FrameError::UnknownKind(kind)),
    };
    Ok(Some((frame, size)))
}

#[inline]
fn parse_call(mut reader: Reader<'_>) -> Result<Call<'_>, FrameError> {
    let tag = reader.read_u64()?;
    let flags = reader.read_u8()?;
    let read_mode = match flags & (FLAG_SPREAD | FLAG_HEDGE) {
        0 => ReadMode::Primary,
        FLAG_SPREAD => ReadMode::Spread,
        FLAG_HEDGE => ReadMode::Hedge,
        _ => return Err(FrameError::Malformed("a call is both a spread read and a hedge")),
    };
    let mut call = Call { tag, read_mode, is_resp3: flags & FLAG_RESP3 != 0, ..Call::default() };
    if flags & FLAG_ENVELOPE != 0 {
        call.envelope = Some(Envelope {
            client_id: reader.read_u64()?,
            session_slot: reader.read_u32()?,
            sequence: reader.read_u64()?,
            expires_at: reader.read_u64()?,
        });
    }
    if flags & FLAG_TRANSACTION != 0 {
        call.is_transaction = true;
        call.watches = Watches::parse_watches(reader.read_bytes()?)?;
    }
    if flags & FLAG_WATCH_VERSION != 0 {
        call.watch_version = Some(Version(reader.read_u64()?));
    }
    if flags & FLAG_BATCH != 0 {
        call.batch = Some(Batch { max_reply_bytes: reader.read_u32()?, predecessor: None });
    }
    if flags & FLAG_PREDECESSOR != 0 {
        let batch = call.batch.as_mut().ok_or(FrameError::Malformed("only a batch has a predecessor"))?;
        batch.predecessor = Some(Predecessor {
            session_slot: reader.read_u32()?,
            sequence: reader.read_u64()?,
            step_count: reader.read_u32()?,
        });
    }
    call.commands = reader.0;
    Ok(call)
}

/// Parses the first frame of `input` and returns it with its total size, or `None` if it is incomplete.
#[inline]
pub fn parse_server_frame(input: &[u8]) -> Result<Option<(ServerFrame<'_>, usize)>, FrameError> {
    let Some((mut reader, size)) = split_frame(input, MAX_SERVER_FRAME_BYTES)? else { return Ok(None) };
    let frame = match reader.read_u8()? {
        KIND_REPLY if reader.0.starts_with(&LOAD_TAG.to_le_bytes()) => {
            let flags = reader.0.trim_ascii_end().last().copied().unwrap_or(0);
            ServerFrame::Load(Load {
                has_backlog: flags & 1 != 0,
                is_degraded: flags & 2 != 0,
                is_rate_limited: flags & 4 != 0,
            })
        }
        KIND_REPLY => ServerFrame::Reply {
            tag: reader.read_u64()?,
            version: Version(reader.read_u64()?),
            reply: reader.0,
        },
        KIND_REDIRECT => {
            let (tag, partition, epoch) =
                (reader.read_u64()?, PartitionId(reader.read_u32()?), Epoch(reader.read_u64()?));
            ServerFrame::Redirect { tag, route: Route { partition, epoch, address: reader.read_text()? } }
        }
        KIND_CONNECTION_TIME => ServerFrame::ConnectionTime(Duration::from_millis(reader.read_u64()?)),
        KIND_ROUTES => parse_routes(reader)?,
        KIND_PONG => {
            ServerFrame::Pong(reader.read_u64()?, FeatureVersion(reader.0.first().copied().unwrap_or(0)))
        }
        KIND_MEMBERS => parse_members(reader)?,
        KIND_DECLINE => ServerFrame::Decline {
            tag: reader.read_u64()?,
            reason: match reader.read_u8()? {
                1 => DeclineReason::TouchedKey,
                2 => DeclineReason::NotBackup,
                3 => DeclineReason::Overloaded,
                // A later version may add reasons.
                _ => DeclineReason::NeedsPrimary,
            },
        },
        kind => return Err(FrameError::UnknownKind(kind)),
    };
    Ok(Some((frame, size)))
}

fn parse_routes(mut reader: Reader<'_>) -> Result<ServerFrame<'_>, FrameError> {
    let partition_count = reader.read_u32()?;
    if partition_count > SLOT_COUNT {
        return Err(FrameError::Malformed("partition count exceeds the slot count"));
    }
    let addresses = (0..reader.read_u32()?).map(|_| reader.read_text()).collect::<Result<Vec<_>, _>>()?;
    let mut routes = Vec::new();
    while !reader.0.is_empty() {
        let (partition, epoch, address_index) =
            (PartitionId(reader.read_u32()?), Epoch(reader.read_u64()?), reader.read_u32()?);
        match addresses.get(address_index as usize) {
            Some(address) if partition.0 < partition_count => {
                routes.push(Route { partition, epoch, address })
            }
            _ => return Err(FrameError::Malformed("partition or address index is out of range")),
        }
    }
    Ok(ServerFrame::Routes { partition_count, routes })
}

fn parse_members(mut reader: Reader<'_>) -> Result<ServerFrame<'_>, FrameError> {
    let endpoints = (0..reader.read_u32()?)
        .map(|_| Ok(Endpoint { address: reader.read_text()?, zone: reader.read_text()? }))
        .collect::<Result<Vec<_>, _>>()?;
    let read_endpoint = |reader: &mut Reader<'_>| {
        let endpoint = endpoints.get(reader.read_u32()? as usize).copied();
        endpoint.ok_or(FrameError::Malformed("address index is out of range"))
    };
    let mut partitions = Vec::new();
    while !reader.0.is_empty() {
        let (partition, epoch) = (PartitionId(reader.read_u32()?), Epoch(reader.read_u64()?));
        let (member_count, primary) = (reader.read_u8()?, read_endpoint(&mut reader)?);
        let backups = (1..member_count).map(|_| read_endpoint(&mut reader)).collect::<Result<_, _>>()?;
        partitions.push(Members { partition, epoch, primary, backups });
    }
    Ok(ServerFrame::Members(partitions))
}

/// Returns the partition time in the reply `-EXPIRED deadline D has passed at time T`.
pub fn parse_expired_reply(reply: &[u8]) -> Option<WallTime> {
    let text = std::str::from_utf8(reply.strip_prefix(b"-EXPIRED deadline ")?).ok()?;
    text.trim_end().rsplit_once(" at time ")?.1.parse().ok()
}

/// Appends the handshake command.
pub fn write_handshake(output: &mut Vec<u8>) {
    let version = PROTOCOL_VERSION.to_string();
    let (name_length, version_length) = (HANDSHAKE_COMMAND.len(), version.len());
    let command =
        format!("*2\r\n${name_length}\r\n{HANDSHAKE_COMMAND}\r\n${version_length}\r\n{version}\r\n");
    output.extend_from_slice(command.as_bytes());
}

/// Answers a handshake whose argument is `version`, and returns whether the connection now carries frames.
pub fn write_handshake_reply(output: &mut Vec<u8>, version: &[u8], wall_time: WallTime) -> bool {
    let is_supported = version == PROTOCOL_VERSION.to_string().as_bytes();
    let reply = if is_supported {
        format!(":{wall_time}\r\n")
    } else {
        format!("-NOPROTO unsupported native protocol version; this server speaks {PROTOCOL_VERSION}\r\n")
    };
    output.extend_from_slice(reply.as_bytes());
    is_supported
}

/// Appends a `Call` frame.
#[inline]
pub fn write_call(output: &mut Vec<u8>, call: &Call<'_>) {
    let start = begin_frame(output, KIND_CALL);
    output.extend_from_slice(&call.tag.to_le_bytes());
    let predecessor = call.batch.and_then(|batch| batch.predecessor);
    output.push(
        (u8::from(call.envelope.is_some()) * FLAG_ENVELOPE)
            | (u8::from(call.is_transaction) * FLAG_TRANSACTION)
            | (u8::from(call.is_resp3) * FLAG_RESP3)
            | (u8::from(call.watch_version.is_some()) * FLAG_WATCH_VERSION)
            | (u8::from(call.batch.is_some()) * FLAG_BATCH)
            | (u8::from(predecessor.is_some()) * FLAG_PREDECESSOR)
            | (u8::from(call.read_mode == ReadMode::Spread) * FLAG_SPREAD)
            | (u8::from(call.read_mode == ReadMode::Hedge) * FLAG_HEDGE),
    );
    if let Some(envelope) = &call.envelope {
        output.extend_from_slice(&envelope.client_id.to_le_bytes());
        output.extend_from_slice(&envelope.session_slot.to_le_bytes());
        output.extend_from_slice(&envelope.sequence.to_le_bytes());
        output.extend_from_slice(&envelope.expires_at.to_le_bytes());
    }
    if call.is_transaction {
        write_bytes(output, call.watches.0);
    }
    if let Some(version) = call.watch_version {
        output.extend_from_slice(&version.to_le_bytes());
    }
    if let Some(batch) = call.batch {
        output.extend_from_slice(&batch.max_reply_bytes.to_le_bytes());
    }
    if let Some(predecessor) = predecessor {
        output.extend_from_slice(&predecessor.session_slot.to_le_bytes());
        output.extend_from_slice(&predecessor.sequence.to_le_bytes());
        output.extend_from_slice(&predecessor.step_count.to_le_bytes());
    }
    output.extend_from_slice(call.commands);
    finish_frame(output, start);
}

/// Appends the notice that the pop `tag`, a transaction of one blocking write, must be refused unless it has started. It has
/// no reply.
pub fn write_abandonment(output: &mut Vec<u8>, tag: Tag) {
    let commands = [ABANDONMENT_PREFIX, &tag.to_le_bytes(), b"\r\n"].concat();
    write_call(output, &Call { tag: ABANDONMENT_TAG, commands: &commands, ..Call::default() });
}

/// Returns the tag of the abandoned pop, if `call` is from [`write_abandonment`].
#[inline]
pub fn parse_abandonment(call: &Call<'_>) -> Option<Tag> {
    let commands = (call.tag == ABANDONMENT_TAG).then_some(call.commands)?;
    let argument = commands.strip_prefix(ABANDONMENT_PREFIX)?.strip_suffix(b"\r\n")?;
    Some(Tag::from_le_bytes(argument.try_into().ok()?))
}

/// Appends a `Subscribe` frame.
pub fn write_subscribe(output: &mut Vec<u8>) {
    let start = begin_frame(output, KIND_SUBSCRIBE);
    finish_frame(output, start);
}

/// Appends a `SubscribeMembers` frame.
pub fn write_subscribe_members(output: &mut Vec<u8>) {
    let start = begin_frame(output, KIND_SUBSCRIBE_MEMBERS);
    finish_frame(output, start);
}

/// Appends an `Unsubscribe` frame.
pub fn write_unsubscribe(output: &mut Vec<u8>) {
    let start = begin_frame(output, KIND_UNSUBSCRIBE);
    finish_frame(output, start);
}

/// Appends a `Ping` frame.
pub fn write_ping(output: &mut Vec<u8>) {
    let start = begin_frame(output, KIND_PING);
    finish_frame(output, start);
}

/// Appends a `Shed` frame.
pub fn write_shed(output: &mut Vec<u8>, call_count: u32) {
    let start = begin_frame(output, KIND_SHED);
    output.extend_from_slice(&call_count.to_le_bytes());
    finish_frame(output, start);
}

/// Appends a `Deadline` frame.
pub fn write_deadline(output: &mut Vec<u8>, deadline: Duration) {
    write_duration_frame(output, KIND_DEADLINE, deadline);
}

/// Appends a `ConnectionTime` frame.
pub fn write_connection_time(output: &mut Vec<u8>, time: Duration) {
    write_duration_frame(output, KIND_CONNECTION_TIME, time);
}

fn write_duration_frame(output: &mut Vec<u8>, kind: u8, duration: Duration) {
    let start = begin_frame(output, kind);
    output.extend_from_slice(&u64::try_from(duration.as_millis()).unwrap_or(u64::MAX).to_le_bytes());
    finish_frame(output, start);
}

/// Appends a `Pong` frame.
pub fn write_pong(output: &mut Vec<u8>, wall_time: WallTime, version: FeatureVersion) {
    let start = begin_frame(output, KIND_PONG);
    output.extend_from_slice(&wall_time.to_le_bytes());
    output.extend((version > FeatureVersion::V0).then_some(version.0));
    finish_frame(output, start);
}

/// Appends a `Reply` frame around the encoded RESP `reply`.
#[inline]
pub fn write_reply(output: &mut Vec<u8>, tag: Tag, version: Version, reply: &[u8]) {
    let start = begin_reply(output, tag, version);
    output.extend_from_slice(reply);
    finish_frame(output, start);
}

/// Appends a `Load` frame.
pub fn write_load(output: &mut Vec<u8>, load: Load) {
    let flags =
        u8::from(load.has_backlog) | u8::from(load.is_degraded) << 1 | u8::from(load.is_rate_limited) << 2;
    write_reply(output, LOAD_TAG, Version::NONE, &[b':', b'0' + flags, b'\r', b'\n']);
}

/// Appends the start of a `Reply` frame. A RESP reply of `reply_length` bytes must follow it on the connection.
pub fn write_reply_header(output: &mut Vec<u8>, tag: Tag, version: Version, reply_length: usize) {
    let start = begin_reply(output, tag, version);
    let end = output.len() + reply_length;
    set_frame_length(output, start, end);
}

/// Starts a `Reply` frame and returns its offset in `output`. The caller appends one RESP reply and passes
/// the offset to [`finish_frame`], or truncates `output` to the offset to abandon the frame.
#[inline]
pub fn begin_reply(output: &mut Vec<u8>, tag: Tag, version: Version) -> usize {
    let start = begin_frame(output, KIND_REPLY);
    output.extend_from_slice(&tag.to_le_bytes());
    output.extend_from_slice(&version.to_le_bytes());
    start
}

/// Appends a `Redirect` frame.
pub fn write_redirect(output: &mut Vec<u8>, tag: Tag, route: Route<'_>) {
    let start = begin_frame(output, KIND_REDIRECT);
    output.extend_from_slice(&tag.to_le_bytes());
    output.extend_from_slice(&route.partition.to_le_bytes());
    output.extend_from_slice(&route.epoch.to_le_bytes());
    write_bytes(output, route.address.as_bytes());
    finish_frame(output, start);
}

/// Appends a `Routes` frame. Clients ignore routes that they already know.
pub fn write_routes<'a>(
    output: &mut Vec<u8>,
    partition_count: u32,
    routes: impl IntoIterator<Item = Route<'a>>,
) {
    let mut address_indexes = BTreeMap::new();
    let (mut addresses, mut entries) = (Vec::new(), Vec::new());
    for route in routes {
        let next_index = address_indexes.len() as u32;
        let address_index = *address_indexes.entry(route.address).or_insert_with(|| {
            write_bytes(&mut addresses, route.address.as_bytes());
            next_index
        });
        entries.extend_from_slice(&route.partition.to_le_bytes());
        entries.extend_from_slice(&route.epoch.to_le_bytes());
        entries.extend_from_slice(&address_index.to_le_bytes());
    }
    let start = begin_frame(output, KIND_ROUTES);
    output.extend_from_slice(&partition_count.to_le_bytes());
    output.extend_from_slice(&(address_indexes.len() as u32).to_le_bytes());
    output.extend_from_slice(&addresses);
    output.extend_from_slice(&entries);
    finish_frame(output, start);
}

/// Appends a `Routes` frame with the routes that `map` gives for `partitions`.
pub fn write_map_routes(
    output: &mut Vec<u8>,
    map: &ClusterMap,
    partitions: impl IntoIterator<Item = PartitionId>,
) {
    let routes = partitions.into_iter().filter_map(|partition| Route::from_map(map, partition));
    write_routes(output, map.get_partition_count(), routes);
}

/// Appends a `Members` frame.
pub fn write_members<'a>(output: &mut Vec<u8>, partitions: impl IntoIterator<Item = Members<'a>>) {
    let mut endpoint_indexes = BTreeMap::new();
    let (mut endpoints, mut entries) = (Vec::new(), Vec::new());
    for Members { partition, epoch, primary, backups } in partitions {
        entries.extend_from_slice(&partition.to_le_bytes());
        entries.extend_from_slice(&epoch.to_le_bytes());
        entries.push(u8::try_from(1 + backups.len()).expect("member count exceeds u8"));
        for endpoint in std::iter::once(primary).chain(backups) {
            let next_index = endpoint_indexes.len() as u32;
            let index = *endpoint_indexes.entry(endpoint).or_insert_with(|| {
                write_bytes(&mut endpoints, endpoint.address.as_bytes());
                write_bytes(&mut endpoints, endpoint.zone.as_bytes());
                next_index
            });
            entries.extend_from_slice(&index.to_le_bytes());
        }
    }
    let start = begin_frame(output, KIND_MEMBERS);
    output.extend_from_slice(&(endpoint_indexes.len() as u32).to_le_bytes());
    output.extend_from_slice(&endpoints);
    output.extend_from_slice(&entries);
    finish_frame(output, start);
}

/// Appends a `Decline` frame.
pub fn write_decline(output: &mut Vec<u8>, tag: Tag, reason: DeclineReason) {
    let start = begin_frame(output, KIND_DECLINE);
    output.extend_from_slice(&tag.to_le_bytes());
    output.push(reason as u8);
    finish_frame(output, start);
}

#[inline]
fn begin_frame(output: &mut Vec<u8>, kind: u8) -> usize {
    let start = output.len();
    output.extend_from_slice(&[0, 0, 0, 0, kind]);
    start
}

/// Sets the length of the frame that starts at offset `start` and ends at the end of `output`.
#[inline]
pub fn finish_frame(output: &mut [u8], start: usize) {
    set_frame_length(output, start, output.len());
}

#[inline]
fn set_frame_length(output: &mut [u8], start: usize, end: usize) {
    let length = u32::try_from(end - start - LENGTH_BYTES).expect("frame length exceeds u32");
    output[start..start + LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
}

fn write_bytes(output: &mut Vec<u8>, bytes: &[u8]) {
    let length = u32::try_from(bytes.len()).expect("field length exceeds u32");
    output.extend_from_slice(&length.to_le_bytes());
    output.extend_from_slice(bytes);
}

/// Returns the total size of the frame at the start of `input`, once its length field is complete.
#[inline]
pub fn peek_frame_size(input: &[u8]) -> Option<usize> {
    Some(LENGTH_BYTES + u32::from_le_bytes(*input.first_chunk()?) as usize)
}

#[inline]
fn split_frame(input: &[u8], limit: usize) -> Result<Option<(Reader<'_>, usize)>, FrameError> {
    let Some((length, rest)) = input.split_first_chunk::<LENGTH_BYTES>() else { return Ok(None) };
    let length = u32::from_le_bytes(*length) as usize;
    if length > limit {
        return Err(FrameError::TooLarge { length, limit });
    }
    Ok(rest.get(..length).map(|body| (Reader(body), LENGTH_BYTES + length)))
}

/// The unread part of a frame.
struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    const TRUNCATED: FrameError = FrameError::Malformed("a field extends beyond the frame");

    #[inline]
    fn read_array<const LENGTH: usize>(&mut self) -> Result<[u8; LENGTH], FrameError> {
        let (array, rest) = self.0.split_first_chunk().ok_or(Self::TRUNCATED)?;
        self.0 = rest;
        Ok(*array)
    }

    #[inline]
    fn read_u8(&mut self) -> Result<u8, FrameError> {
        self.read_array().map(u8::from_le_bytes)
    }

    #[inline]
    fn read_u32(&mut self) -> Result<u32, FrameError> {
        self.read_array().map(u32::from_le_bytes)
    }

    #[inline]
    fn read_u64(&mut self) -> Result<u64, FrameError> {
        self.read_array().map(u64::from_le_bytes)
    }

    fn read_bytes(&mut self) -> Result<&'a [u8], FrameError> {
        let length = self.read_u32()? as usize;
        let (bytes, rest) = self.0.split_at_checked(length).ok_or(Self::TRUNCATED)?;
        self.0 = rest;
        Ok(bytes)
    }

    fn read_text(&mut self) -> Result<&'a str, FrameError> {
        std::str::from_utf8(self.read_bytes()?).map_err(|_| FrameError::Malformed("address is not UTF-8"))
    }
}
