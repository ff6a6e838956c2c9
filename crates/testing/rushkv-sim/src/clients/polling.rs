//! Two stock clients that look for a stale read during a change of primary.
//!
//! A load client soon blocks behind its own write to an isolated primary, and rarely reads the key that the new primary
//! writes first. The *reader* therefore only reads one key from one server. The *writer* writes that key as soon as the
//! managers have appointed another server.

use rushkv_check::history::Request;
use rushkv_types::PartitionId;

use super::Clients;
use crate::driver::{Endpoint, Time, World};
use crate::plan::{FaultKind, Plan};

/// The most unfinished requests of the reader. A delayed read then does not prevent the next one.
const MAX_PENDING_READ_COUNT: usize = 4;

/// One period of polling.
#[derive(Clone, Copy)]
pub struct Polling {
    /// The partition of the key.
    pub partition: PartitionId,
    /// The server from which the reader reads.
    pub server: Endpoint,
    /// The end of the period. It also names the key.
    pub end_time: Time,
}

/// Returns the number of polling clients that `plan` needs.
pub(super) fn count_polling_clients(plan: &Plan) -> usize {
    2 * usize::from(plan.faults.iter().any(|fault| matches!(fault.kind, FaultKind::PollPartition(_))))
}

impl Clients {
    /// Sends the next read of `polling`, and the next write unless `primary` is the polled server.
    pub fn poll_partition(&mut self, world: &mut World, polling: Polling, primary: Option<Endpoint>) {
        let key = self.find_key(&format!("poll.{}", polling.end_time), polling.partition);
        let (reader, writer) = (self.load.count_clients(), self.load.count_clients() + 1);
        if self.clients[reader].pending_count < MAX_PENDING_READ_COUNT {
            self.send_to_server(world, reader, polling.server, Request::Command(format!("GET {key}")));
        }
        let write = Request::Command(format!("SET {key} t{}", world.now));
        if let Some(primary) = primary.filter(|&primary| primary != polling.server)
            && self.clients[writer].pending_count == 0
            && !self.has_max_unresolved_writes(&write)
        {
            self.send_to_server(world, writer, primary, write);
        }
    }

    fn send_to_server(&mut self, world: &mut World, index: usize, server: Endpoint, request: Request) {
        world.trace.enter_endpoint(world.now, self.first_endpoint + index);
        self.clients[index].session.set_route(request.compute_partition(self.partition_count), server);
        self.submit_request(world, index, request);
        self.finish_turn(world, index);
    }
}
