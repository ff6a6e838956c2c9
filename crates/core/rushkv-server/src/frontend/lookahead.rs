//! Looks ahead in a connection's input, so that the data of the next requests is fetched from memory in
//! parallel. Nothing here validates input or affects a result.

use rushkv_commands::{Key, build_session_name, find_command};
use rushkv_replication::Notification;
use rushkv_resp::native::{ClientFrame, Envelope, parse_client_frame};
use rushkv_resp::peek_request;
use rushkv_store::PREFETCH_KEYS;
use rushkv_types::{PartitionId, compute_slot, get_partition, prefetch_value};
use smallvec::SmallVec;

use crate::Server;
use crate::executor::request::RequestHeader;

/// A native write has two keys: the user's and that of its session slot.
const LOOKAHEAD_REQUESTS: usize = PREFETCH_KEYS / 2;
/// Bounds the cost of looking at a large request.
const LOOKAHEAD_BYTES: usize = 8 << 10;

/// The key of a request that is about to execute.
struct UpcomingRequest<'a> {
    partition: PartitionId,
    key: &'a [u8],
    envelope: Option<Envelope>,
    is_write: bool,
}

impl Server {
    /// Prefetches for the commits among the next notifications, and returns the number of notifications covered.
    pub(crate) fn prefetch_commits(&self) -> usize {
        let notifications = self.replicator.iter_notifications().take(LOOKAHEAD_REQUESTS);
        let notification_count = notifications.len();
        let commits: SmallVec<[_; LOOKAHEAD_REQUESTS]> = notifications
            .filter_map(|notification| match *notification {
                Notification::Committed { partition, version } => Some((partition, version)),
                _ => None,
            })
            .collect();
        commits.iter().for_each(|&(partition, _)| self.uncommitted.prefetch_first_reply(partition));
        self.store.prefetch_commits(commits.iter().copied());
        notification_count
    }

    /// Prefetches for the next requests that wait only for turn budget, and returns their number. The prefetch at their arrival is a
    /// round trip ago.
    pub(crate) fn prefetch_runnable_requests(&self) -> usize {
        let requests = self.waiting.runnable.iter().take(LOOKAHEAD_REQUESTS);
        if requests.len() > 1 {
            requests.clone().for_each(|request| prefetch_value(&**request));
            let mut upcoming = SmallVec::<[_; LOOKAHEAD_REQUESTS]>::new();
            for request in requests.clone() {
                let RequestHeader { partition, envelope, .. } = request.header;
                self.replicator.prefetch_replica(partition, true);
                upcoming.extend(request.peek_key().map(|key| UpcomingRequest {
                    partition,
                    key,
                    envelope,
                    is_write: request.is_write,
                }));
            }
            self.prefetch_data(&upcoming);
        }
        requests.len()
    }

    /// Prefetches for the first requests of `input`, and returns the number of bytes that they cover.
    pub(crate) fn prefetch_requests(&self, input: &[u8], is_native: bool) -> usize {
        let partition_count = self.replicator.get_map().get_partition_count();
        let window = &input[..input.len().min(LOOKAHEAD_BYTES)];

        let (mut requests, mut offset) = (SmallVec::<[_; LOOKAHEAD_REQUESTS]>::new(), 0);
        while requests.len() < LOOKAHEAD_REQUESTS {
            let request = match is_native {
                false => peek_request(&window[offset..]).map(|(elements, length)| (elements, length, None)),
                true => match parse_client_frame(&window[offset..]) {
                    Ok(Some((ClientFrame::Call(call), length))) => {
                        peek_request(call.commands).map(|(elements, _)| (elements, length, call.envelope))
                    }
                    _ => None,
                },
            };
            let Some(([name, key], length, envelope)) = request else { break };
            offset += length;
            // A single request has nothing to overlap with.
            if requests.is_empty() && offset == input.len() {
                return offset;
            }
            let slot = compute_slot(key);
            let partition = get_partition(slot, partition_count);
            let is_write = if is_native {
                envelope.is_some()
            } else {
                find_command(name).is_some_and(|spec| spec.is_write())
            };
            self.replicator.prefetch_replica(partition, is_write);
            if is_write {
                self.superseded_writes.prefetch_slot(slot);
            }
            requests.push(UpcomingRequest { partition, key, envelope, is_write });
        }
        // A run of one key has no misses to overlap, and probably continues. Hashing its key would be wasted.
        // Concurrent native writes each have their own session slot.
        if requests.len() == LOOKAHEAD_REQUESTS
            && requests.iter().all(|request| request.key == requests[0].key && request.envelope.is_none())
        {
            return input.len();
        }
        self.prefetch_data(&requests);
        offset
    }

    /// Prefetches the objects of `requests` and of their session slots, and the ends of the logs that they write.
    fn prefetch_data(&self, requests: &[UpcomingRequest<'_>]) {
        let session_names: SmallVec<[_; LOOKAHEAD_REQUESTS]> = requests
            .iter()
            .filter_map(|request| Some((request.partition, build_session_name(request.envelope?))))
            .collect();
        let user_keys =
            requests.iter().map(|request| (request.partition, Key::from_user(request.key), request.is_write));
        self.store.prefetch_objects(
            user_keys.chain(
                session_names.iter().map(|(partition, name)| (*partition, Key::from_hidden(name), true)),
            ),
        );
        for request in requests.iter().filter(|request| request.is_write) {
            self.replicator.prefetch_log_end(request.partition);
        }
    }
}
