//! Pub/sub at a server. See [`rushkv_pubsub`] for the design.
//!
//! | Module | Job |
//! |---|---|
//! | `releases` | Releases the messages of a request with its reply, and relays those of other partitions |
//! | `expiry` | Deletes expired keys on time, for their notifications |
//! | `links` | The server's end of the links of all hubs |
//! | `subscribers` | The server's own hub, for the clients that subscribe directly |

mod expiry;
mod links;
pub(crate) mod releases;
mod subscribers;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};

use rushkv_commands::publications::{Audience, ChannelKind, ReceiverCounter};
use rushkv_pubsub::Registry;
use rushkv_resp::encode_request;
use rushkv_types::driver::{ConnectionId, Host};
use rushkv_types::{FeatureVersion, Instant, PartitionId, Slot};

use self::expiry::ExpiryTimers;
pub(crate) use self::links::run_link;
use self::releases::Releases;
pub(crate) use self::subscribers::{LocalHub, run_hub_command};
use crate::Server;
use crate::executor::execution::Submission;
use crate::executor::request::{Destination, Operation, Origin, visit_commands};
use crate::frontend::clients::PEER_CONNECTION_ID;
use crate::frontend::local::CommandResult;

/// The registry, which a request that runs in a job reads too.
#[derive(Default)]
struct SharedRegistry(Mutex<Registry>);

impl SharedRegistry {
    fn lock_registry(&self) -> MutexGuard<'_, Registry> {
        self.0.lock().expect("no holder of the lock panics")
    }
}

impl std::fmt::Debug for SharedRegistry {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("SharedRegistry")
    }
}

impl ReceiverCounter for SharedRegistry {
    fn count_receivers(&self, kind: ChannelKind, channel: &[u8]) -> u64 {
        self.lock_registry().count_receivers(kind, channel)
    }
}

/// The pub/sub state of a server.
pub(crate) struct PubSub {
    registry: Arc<SharedRegistry>,
    /// The same object as `registry`.
    counter: Arc<dyn ReceiverCounter>,
    /// The value of [`Registry::has_notified_link`].
    receives_events: bool,
    /// Whether anything has used pub/sub since the start. Until then, a turn does no work for it.
    is_used: bool,
    /// The revision of the map that each link knows.
    link_revisions: BTreeMap<ConnectionId, u64>,
    /// The partitions whose placement the links lack.
    changed_partitions: BTreeSet<PartitionId>,
    releases: Releases,
    pub expiry_timers: ExpiryTimers,
    /// Present while there are subscribers, and for a while afterwards.
    pub local_hub: Option<Box<LocalHub>>,
}

impl PubSub {
    pub(crate) fn new() -> Self {
        let registry = Arc::<SharedRegistry>::default();
        Self {
            counter: registry.clone(),
            registry,
            receives_events: false,
            is_used: false,
            link_revisions: BTreeMap::new(),
            changed_partitions: BTreeSet::new(),
            releases: Releases::default(),
            expiry_timers: ExpiryTimers::default(),
            local_hub: None,
        }
    }

    #[inline]
    pub(crate) fn get_audience(&self) -> Audience<'_> {
        Audience { counter: Some(&self.counter), receives_events: self.receives_events }
    }
}

impl Server {
    /// Fails unless this server can take part in pub/sub now.
    fn check_pubsub(&mut self) -> CommandResult {
        self.get_partition_count()?;
        if self.replicator.get_feature_version() < FeatureVersion::V1 {
            return Err("ERR pub/sub needs feature version 1; run `rushkv admin upgrade finalize`".into());
        }
        self.pubsub.is_used = true;
        Ok(())
    }

    /// Submits a command of the server itself, whose keys are in `slot`.
    fn submit_own_command(
        &mut self,
        host: &mut dyn Host,
        destination: Destination,
        slot: Slot,
        arguments: &[&[u8]],
    ) {
        let (origin, mut frame) =
            (Origin { destination, ..Origin::new_ordered(PEER_CONNECTION_ID) }, Vec::new());
        encode_request(&mut frame, arguments);
        let result = visit_commands(&frame, |commands| {
            self.submit_commands(
                host,
                Some(slot),
                Submission::new(origin, Operation::Command, &frame, commands),
            )
        });
        if let Err(error) = result.flatten() {
            self.send_error(host, origin, error);
        }
    }

    /// Returns whether work has arisen since [`Self::advance_pubsub`].
    #[inline]
    pub(crate) fn has_pubsub_work(&self) -> bool {
        !self.pubsub.releases.due_slots.is_empty()
            || !self.clients.closed_pubsub_connections.is_empty()
            || self.has_releasable_output()
    }

    /// Does the work of a turn, and returns the time by which it must be called again. No notification may be pending.
    #[inline]
    pub(crate) fn advance_pubsub(&mut self, host: &mut dyn Host) -> Instant {
        if !self.pubsub.is_used {
            return Instant::NEVER;
        }
        for (id, subscriber) in std::mem::take(&mut self.clients.closed_pubsub_connections) {
            self.pubsub.close_link(id);
            if let Some((local_hub, subscriber)) = self.pubsub.local_hub.as_mut().zip(subscriber) {
                local_hub.remove_subscriber(id, subscriber);
            }
        }
        self.advance_relays(host)
            .min(self.advance_expiry_timers(host))
            .min(self.advance_links())
            .min(self.advance_local_hub(host))
    }
}
