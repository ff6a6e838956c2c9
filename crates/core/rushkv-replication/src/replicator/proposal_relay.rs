//! Sends proposals through another server while no manager answers, and relays those of other servers.

use rushkv_types::Member;
use rushkv_types::control::{ManagerRequest, Proposal, ToManager};
use rushkv_types::driver::Host;

use super::Replicator;
use crate::cluster::map_relay::RelayMessage;

/// The number of random servers that receive a query while no offer is valid.
const QUERIED_SERVER_COUNT: usize = 2;

impl Replicator {
    /// Asks for an offer to relay proposals, and for the map that shows their outcome, if that is due.
    pub(crate) fn query_forwarders(&mut self, host: &mut dyn Host) {
        let context = &mut self.context;
        let (now, is_isolated) = (context.get_run_time(), context.is_isolated());
        if !context.manager.relay.poll_query(is_isolated, now) {
            return;
        }
        let receivers = match context.manager.relay.find_forwarder(now) {
            Some(forwarder) => vec![forwarder],
            None => context.draw_other_servers(None, QUERIED_SERVER_COUNT),
        };
        let base_revision = context.map.revision;
        for receiver in receivers {
            self.send_relay_message(host, receiver, RelayMessage::ForwarderQuery { base_revision });
        }
    }

    /// Sends a copy of `proposals` to the forwarder, if there is one.
    pub(crate) fn send_to_forwarder(&self, host: &mut dyn Host, proposals: &[Proposal]) {
        if let Some(forwarder) = self.context.manager.relay.find_forwarder(self.context.get_run_time()) {
            let (map_revision, proposals) = (self.context.map.revision, proposals.to_vec());
            self.send_relay_message(host, forwarder, RelayMessage::Proposals { map_revision, proposals });
        }
    }

    /// Sends the managers the `proposals` of `sender`, whose map has `map_revision`.
    pub(crate) fn relay_proposals(
        &self,
        host: &mut dyn Host,
        sender: Member,
        map_revision: u64,
        proposals: Vec<Proposal>,
    ) {
        let context = &self.context;
        let message = ToManager {
            cluster: context.checkpoint.stored_cluster,
            sender,
            reply_address: context.map.stores[&sender.store].info.peer_address.clone(),
            map_revision,
            request: ManagerRequest::Propose(proposals),
        };
        host.count_event("replication_proposal_relayed");
        context.manager.send_message(
            host,
            &message,
            false,
            &context.settings.managers,
            context.get_run_time(),
        );
    }
}
