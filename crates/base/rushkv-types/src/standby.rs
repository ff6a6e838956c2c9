//! The messages of `RKV.PARTITION partition TRANSFER`, with which `rushkv-standby` copies a partition between two clusters.
//!
//! Each side stores a [`ControlRecord`] with the partition's data. It changes only by a compare-and-swap, in the same log entry as
//! the data that it describes. So a repeated or late request has no effect, and any number of agents may run.

use std::collections::BTreeSet;
use std::fmt;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::extension::{Extension, Extensions};
use crate::frame::{append_value, take_value};
use crate::retention::{LogCursor, LogGap};
use crate::{Address, ClusterId, ClusterMap, Epoch, PartitionId, WallTime};

/// The first byte of a request, of a reply and of a stored record.
const FORMAT_VERSION: u8 = 1;
/// A promotion raises the generation by this much, or to its wall time if that is higher. Every other step raises it by less.
pub const MIN_PROMOTION_GENERATIONS: u64 = 3;

/// Returns the encoding of a request, a reply or a record.
pub fn encode_message(message: &impl Serialize) -> Vec<u8> {
    let mut bytes = vec![FORMAT_VERSION];
    append_value(&mut bytes, message);
    bytes
}

/// Decodes the result of [`encode_message`].
pub fn decode_message<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Option<T> {
    take_value(&mut bytes.strip_prefix(&[FORMAT_VERSION])?).ok()
}

/// Returns [`TransferRequest::ReadStatus`] for a standby, followed by `log_end`: the end of the source's log, and a time at which it
/// was that. Release 0.4.0 neither sends nor reads it.
pub fn encode_status_request(log_end: Option<ReplicaPosition>) -> Vec<u8> {
    let mut bytes = encode_message(&TransferRequest::ReadStatus);
    log_end.inspect(|log_end| append_value(&mut bytes, log_end));
    bytes
}

/// Returns the argument of [`encode_status_request`], if `bytes` are its result.
pub fn decode_log_end(bytes: &[u8]) -> Option<ReplicaPosition> {
    match decode_message(bytes)? {
        (TransferRequest::ReadStatus, log_end) => Some(log_end),
        _ => None,
    }
}

/// Returns the encoding of `message` with `extension`, which [`decode_message`] and release 0.4.0 ignore.
pub fn encode_extended<E: Extension + Default + PartialEq>(
    message: &impl Serialize,
    extension: &E,
) -> Vec<u8> {
    match *extension == E::default() {
        true => encode_message(message),
        false => encode_message(&(message, Extensions::default().with(extension))),
    }
}

/// Decodes the result of [`encode_extended`] or of [`encode_message`].
pub fn decode_extended<'a, T: Deserialize<'a>, E: Extension + Default>(bytes: &'a [u8]) -> Option<(T, E)> {
    let (message, extensions): (T, Extensions) = decode_message(bytes)?;
    Some((message, extensions.get().ok()?.unwrap_or_default()))
}

/// A cluster, and the client addresses of the members of one partition, the primary first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    /// The cluster.
    pub cluster: ClusterId,
    /// The addresses.
    pub addresses: Vec<Address>,
}

impl Location {
    /// The peer of a partition that has lost its record.
    pub const UNKNOWN: Self = Self { cluster: ClusterId(0), addresses: Vec::new() };
}

/// The extension of a map with the partitions that their primaries have last reported as inactive. It outlives their data, so
/// that a forced recovery does not activate them.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct InactivePartitions(pub BTreeSet<PartitionId>);

impl Extension for InactivePartitions {
    const TAG: &'static str = "map-inactive-partitions";
}

impl InactivePartitions {
    /// Returns the partitions in `map`.
    pub fn read_from(map: &ClusterMap) -> Self {
        map.extensions.get().ok().flatten().unwrap_or_default()
    }
}

/// The extension of a heartbeat with a report: the server's primaries for which [`InactivePartitions`] is outdated, each with
/// whether it is inactive.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ActivityChanges(pub Vec<(PartitionId, bool)>);

impl Extension for ActivityChanges {
    const TAG: &'static str = "activity-changes";
}

/// The last write of the active side that a standby has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaPosition {
    /// Follows the write in the log of the active side.
    pub cursor: LogCursor,
    /// The time of the write.
    pub time: WallTime,
}

/// How a partition has become active.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Activation {
    /// It was active before it had a standby.
    Attachment,
    /// At this cursor of its own log, it had the data of the sealed side.
    Switchover(LogCursor),
    /// An operator has forced it. If it was following, the other side's writes after this position are lost.
    Promotion(Option<ReplicaPosition>),
}

/// The part that one side plays for a partition. Only [`Self::Active`] serves clients.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// It serves clients.
    Active(Activation),
    /// It has stopped serving, so that the other side can start.
    Sealed,
    /// The other side is active since a promotion. This one keeps the writes that the promotion has lost.
    Superseded,
    /// The entry of this record deletes all keys.
    Empty,
    /// It has the pages before `next_key`, which were read after the other side's engine had applied `start`.
    Copying {
        /// The replay starts here.
        start: LogCursor,
        /// The position of the next page.
        next_key: ByteBuf,
    },
    /// It has all pages and the log up to the cursor, but a page may have later writes.
    CatchingUp(LogCursor),
    /// It has exactly the other side's data at the position.
    Following(ReplicaPosition),
    /// The same, and the position is the end of the log of a sealed side.
    Drained(ReplicaPosition),
    /// The same as [`Self::Following`], but the other side cannot continue from the position.
    Stranded(ReplicaPosition, LogGap),
}

impl Role {
    /// Returns whether the data is incomplete.
    pub fn is_seeding(&self) -> bool {
        matches!(self, Self::Empty | Self::Copying { .. } | Self::CatchingUp(_))
    }

    /// Returns whether the other side may copy this one.
    pub fn is_source(&self) -> bool {
        matches!(self, Self::Active(_) | Self::Sealed)
    }

    /// Returns the position of a complete copy.
    pub fn get_position(&self) -> Option<ReplicaPosition> {
        match *self {
            Self::Following(position) | Self::Drained(position) | Self::Stranded(position, _) => {
                Some(position)
            }
            _ => None,
        }
    }
}

/// The state of a partition that belongs to a pair of clusters. A partition without one is active.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ControlRecord {
    /// Increases with each change, so that no record repeats.
    pub sequence: u64,
    /// Increases with each activation of either side. Of two active sides, the one with the higher generation stays active.
    pub generation: u64,
    /// The other side. It is [`Location::UNKNOWN`] if a salvage or a forced recovery has lost the record.
    pub peer: Location,
    /// The role.
    pub role: Role,
}

/// The point at which a side has started to serve clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ActivationPoint {
    /// Precedes its first write in its own log.
    pub cursor: LogCursor,
    /// The generation at that point. A later promotion raises only that of the record.
    pub generation: u64,
    /// The side was a standby until that point, so it has no earlier write that the other side lacks.
    pub was_standby: bool,
    /// None of its writes has an earlier time. It is 0 if release 0.4.0 has activated the side.
    pub time: WallTime,
}

/// The times at which the other side may have served writes that this one never copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UncopiedPeriod {
    /// The first time.
    pub start: WallTime,
    /// The last time.
    pub end: WallTime,
    /// This side served no client at `start`, so its archive has advanced only as far as the other side had no further write.
    pub was_inactive: bool,
}

/// The extension of a [`TransferRequest::Write`]: the time of the other side's activation, if that outranks the replaced record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TakeoverTime(pub Option<WallTime>);

impl Extension for TakeoverTime {
    const TAG: &'static str = "takeover-time";
}

/// The times of a change of a [`ControlRecord`].
#[derive(Clone, Copy, Debug, Default)]
pub struct ChangeTimes {
    /// The time of the partition's last write.
    pub last_write: WallTime,
    /// The earliest time that may be the true one.
    pub earliest: WallTime,
    /// The latest time that may be the true one.
    pub latest: WallTime,
    /// That of the request.
    pub takeover: TakeoverTime,
}

/// What a server keeps of the earlier records of a partition. It is stored as an extension of the current one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ControlHistory {
    /// The start of the writes that only this side may have.
    pub activation: Option<ActivationPoint>,
    /// The last record for each cluster that was replaced as the peer while this side was active. The newest is the first.
    pub former_records: Vec<ControlRecord>,
    /// The latest forced recovery before the write of the current record.
    pub recovery_epoch: Epoch,
    /// Ends at the write of the current record.
    pub uncopied_period: Option<UncopiedPeriod>,
}

impl Extension for ControlHistory {
    const TAG: &'static str = "control-history";
}

impl ControlHistory {
    /// The limit of [`Self::former_records`].
    const MAX_FORMER_RECORD_COUNT: usize = 8;

    /// Returns [`Self::uncopied_period`] after `new` has replaced `old`.
    fn find_uncopied_period(
        &self,
        old: &ControlRecord,
        new: &ControlRecord,
        times: ChangeTimes,
    ) -> Option<UncopiedPeriod> {
        let next_time = times.last_write.max(old.role.get_position().map_or(0, |position| position.time)) + 1;
        let (start, was_inactive) = match (&old.role, &new.role) {
            (Role::Superseded, _) => (self.uncopied_period.map_or(next_time, |period| period.start), false),
            (Role::Active(_) | Role::Sealed, Role::Superseded | Role::Empty) => {
                // The other side was promoted while it was active already, or has release 0.4.0.
                let has_promotion_time = new.generation > old.generation + MIN_PROMOTION_GENERATIONS;
                (
                    times.takeover.0.unwrap_or(if has_promotion_time { new.generation } else { next_time }),
                    false,
                )
            }
            (Role::Active(_), _) => return None,
            (role, Role::Empty | Role::Active(Activation::Promotion(_))) if !role.is_seeding() => {
                (next_time, true)
            }
            _ => return None,
        };
        Some(UncopiedPeriod { start: start.min(times.latest), end: times.latest, was_inactive })
    }

    /// Records that `new` replaces `old` in the entry after `cursor`.
    pub fn record_change(
        &mut self,
        (old, new): (Option<&ControlRecord>, &ControlRecord),
        cursor: LogCursor,
        times: ChangeTimes,
    ) {
        self.recovery_epoch = cursor.recovery_epoch;
        let Some(old) = old else { return };
        self.uncopied_period = self.find_uncopied_period(old, new, times);
        let create_point = |cursor, generation| {
            Some(ActivationPoint {
                cursor,
                generation,
                was_standby: old.role != Role::Sealed,
                time: times.earliest,
            })
        };
        self.activation = match (&old.role, &new.role) {
            (_, role) if !role.is_source() && *role != Role::Superseded => None,
            // Release 0.4.0 stores no history.
            (&Role::Active(Activation::Switchover(cursor)), _) => {
                let point =
                    create_point(cursor, old.generation).map(|point| ActivationPoint { time: 0, ..point });
                self.activation.or(point)
            }
            // The other side still lacks the writes that preceded the supersession.
            (Role::Superseded, Role::Active(_)) => self.activation.map(|point| ActivationPoint {
                generation: new.generation,
                time: times.earliest,
                ..point
            }),
            (role, Role::Active(_)) if !matches!(role, Role::Active(_)) => {
                create_point(cursor, new.generation)
            }
            _ => self.activation,
        };
        self.former_records.retain(|record| record.peer.cluster != new.peer.cluster);
        if old.peer.cluster != new.peer.cluster && matches!(old.role, Role::Active(_)) {
            self.former_records.insert(0, old.clone());
            self.former_records.truncate(Self::MAX_FORMER_RECORD_COUNT);
        }
    }
}

/// The extension of a [`TransferReply`]. A server of release 0.4.0 sends none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransferDetails {
    /// The history of the record.
    pub history: ControlHistory,
    /// A member has a full disk, so the partition takes no data.
    pub has_full_disk: bool,
    /// The data has only the requested [`PayloadRange`] of this payload.
    pub whole_payload: Option<UploadId>,
    /// The record is active, sealed or empty, and [`InactivePartitions`] still says the opposite. A server that has lost its
    /// managers does not report that, so that a region without them can be evacuated.
    pub is_map_outdated: bool,
}

impl Extension for TransferDetails {
    const TAG: &'static str = "transfer-details";
}

/// The extension of a read: the part that it returns of a payload which is far larger than its `max_bytes`. Such a payload has one
/// large write or value. Without the extension, and from release 0.4.0, the reply has the whole payload.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PayloadRange {
    /// The position of the part.
    pub offset: u64,
    /// Its largest size, which is not 0.
    pub length: u32,
}

impl Extension for PayloadRange {
    const TAG: &'static str = "payload-range";
}

/// What an inactive partition tells a client, within the text of a retryable error.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Referral {
    /// The generation in which `location` is active, or is about to be.
    pub generation: u64,
    /// The other side.
    pub location: Location,
}

impl Referral {
    /// Returns the referral in the error `message`, if it has one.
    pub fn parse_error(message: &str) -> Option<Self> {
        let (cluster, rest) = message.split_once(" is served by cluster ")?.1.split_once(" at ")?;
        let (addresses, rest) = rest.split_once(" since generation ")?;
        let generation = rest.split_once(';')?.0.parse().ok()?;
        let addresses = addresses.split(',').map(str::to_owned).collect();
        Some(Self { generation, location: Location { cluster: cluster.parse().ok()?, addresses } })
    }
}

impl From<ControlRecord> for Referral {
    fn from(ControlRecord { generation, peer, role, .. }: ControlRecord) -> Self {
        Self { generation: generation.saturating_add(u64::from(role == Role::Sealed)), location: peer }
    }
}

/// Completes "partition 7 ...". A semicolon must follow.
impl fmt::Display for Referral {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (Location { cluster, addresses }, generation) = (&self.location, self.generation);
        write!(
            formatter,
            "is served by cluster {cluster} at {} since generation {generation}",
            addresses.join(",")
        )
    }
}

/// The data that is logged together with a record.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum TransferPayload<'a> {
    /// Only the record changes.
    None,
    /// The payload of a [`TransferData`].
    Inline(#[serde(with = "serde_bytes")] &'a [u8]),
    /// The same, which [`TransferRequest::Upload`] has sent under this id.
    Uploaded(UploadId),
}

/// The hash and the length of a payload that is sent in parts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UploadId(pub u64, pub u64);

/// The argument of the command.
#[derive(Debug, Serialize, Deserialize)]
pub enum TransferRequest<'a> {
    /// Reads only the status.
    ReadStatus,
    /// Reads about `max_bytes` of the keys from `next_key` on, once the engine has applied `start`.
    ReadPage {
        /// See [`Role::Copying`].
        start: LogCursor,
        /// It is empty for the first page.
        #[serde(with = "serde_bytes")]
        next_key: &'a [u8],
        /// The size at which the page ends.
        max_bytes: u32,
    },
    /// Reads about `max_bytes` of the committed writes after `cursor`, as one payload.
    ReadLog {
        /// The start.
        cursor: LogCursor,
        /// The batch ends with the write that reaches this size. With 0, the server only checks that its log continues `cursor`.
        max_bytes: u32,
    },
    /// Keeps a part of a payload in the primary's memory, until the next write.
    Upload {
        /// The whole payload.
        id: UploadId,
        /// The position of the part.
        offset: u64,
        /// The part.
        #[serde(with = "serde_bytes")]
        bytes: &'a [u8],
    },
    /// Logs `payload` and `record` as one write, if the current record is `expected`.
    Write {
        /// The current record.
        expected: Option<ControlRecord>,
        /// The new one.
        record: ControlRecord,
        /// The data.
        #[serde(borrow)]
        payload: TransferPayload<'a>,
    },
}

/// The committed state of a partition, at a time after the arrival of the request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransferStatus {
    /// The cluster and the members.
    pub location: Location,
    /// The record.
    pub record: Option<ControlRecord>,
    /// Follows the last write.
    pub cursor: LogCursor,
    /// The number of user keys.
    pub key_count: u64,
    /// The time of the primary.
    pub wall_time: WallTime,
    /// The cluster retains its log.
    pub has_retention: bool,
    /// Is encoded as the extension of the reply.
    #[serde(skip)]
    pub details: TransferDetails,
}

/// What a request has read.
#[derive(Debug, Default, Serialize, Deserialize)]
pub enum TransferData {
    /// Nothing. After [`TransferRequest::ReadPage`], the engine has not yet applied the start.
    #[default]
    None,
    /// A payload that puts keys, and the position of the next page unless this is the last.
    Page(ByteBuf, Option<ByteBuf>),
    /// A payload with the writes up to the position.
    Log(ByteBuf, ReplicaPosition),
    /// The log does not continue the cursor.
    Gap(LogGap),
}

impl TransferData {
    /// Returns the payload, if it has one.
    pub fn get_payload_mut(&mut self) -> Option<&mut ByteBuf> {
        match self {
            Self::Page(payload, _) | Self::Log(payload, _) => Some(payload),
            Self::None | Self::Gap(_) => None,
        }
    }
}

/// The reply of the command. A write has succeeded if the status has its record.
#[derive(Debug, Serialize, Deserialize)]
pub struct TransferReply {
    /// The status.
    pub status: TransferStatus,
    /// The data.
    pub data: TransferData,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn referral_is_parsed_from_its_error() {
        let addresses = vec!["[::1]:6379".to_owned(), "server-2.example:6379".to_owned()];
        let referral =
            Referral { generation: 7, location: Location { cluster: ClusterId(0xabc), addresses } };
        let message = format!("TRYAGAIN partition 3 {referral}; the request was not applied");
        assert_eq!(Referral::parse_error(&message), Some(referral));
        assert_eq!(
            Referral::parse_error("TRYAGAIN partition 3 changed its primary; the request was not applied"),
            None
        );
    }
}
