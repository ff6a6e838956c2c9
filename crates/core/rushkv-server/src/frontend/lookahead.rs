//! Looks ahead in a connection's input, so that the data of the next requests is fetched from memory in
//! parallel. Nothing here validates input or affects a result.

use rushkv_commands::{Key, build_session_name, find_command};
use rushkv_replication::Notification;
use rushkv_resp::native::{ClientFrame, parse_client_frame};
use rushkv_resp::peek_request;
use rushkv_store::PREFETCH_KEYS;
use rushkv_types::{compute_slot, get_partition};
use smallvec::SmallVec;

use crate::Server;

/// A native write has two keys: the user's and that of its session slot.
const LOOKAHEAD_REQUESTS: usize = PREFETCH_KEYS / 2;
/// Bounds the cost of looking at a large request.
const LOOKAHEAD_BYTES: usize = 8 << 10;

impl Server {
    /// Prefetches for the commits among the next notifications, and returns the number of notifications covered.
    pub(crate) fn prefetch_commits(&self) -> usize {
        let notifications = self.replicator.iter_notifications().take(LOOKAHEAD_REQUESTS);
        let notification_count = notifications.len();
        self.store.prefetch_commits(notifications.filter_map(|notification| match *notification {
            Notification::Committed { partition, version } => Some((partition, version)),
            _ => None,
        }));
        notification_count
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
            let partition = get_partition(compute_slot(key), partition_count);
            let is_write = if is_native {
                envelope.is_some()
            } else {
                find_command(name).is_some_and(|spec| spec.is_write())
            };
            self.replicator.prefetch_replica(partition, is_write);
            requests.push((partition, key, envelope.map(build_session_name)));
        }
        // A run of one key has no misses to overlap, and probably continues. Hashing its key would be wasted.
        // Concurrent native writes each have their own session slot.
        if requests.len() == LOOKAHEAD_REQUESTS
            && requests.iter().all(|(_, key, session_name)| *key == requests[0].1 && session_name.is_none())
        {
            return input.len();
        }
        self.store.prefetch_objects(requests.iter().flat_map(|(partition, key, session_name)| {
            let session_key = session_name.as_ref().map(|name| Key::from_hidden(name));
            std::iter::once(Key::from_user(key)).chain(session_key).map(|key| (*partition, key))
        }));
        offset
    }
}
