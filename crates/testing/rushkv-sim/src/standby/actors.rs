//! The processes outside both clusters: the load clients with their one history, and the agents.

use rushkv_check::history::{GeneratorSettings, History, Outcome, Request, RequestGenerator};
use rushkv_client::ClientSettings;
use rushkv_standby::{Agent, Side};
use rushkv_types::{Duration, Instant, PartitionId, Random};

use super::remote::{Clusters, RemoteClient};
use crate::clients::{EncodedRequest, convert_result};
use crate::driver::{MILLISECOND, Time};

/// A client with this many unfinished requests sends only reads, because the cost of the history check is exponential in the writes.
const MAX_PENDING_WRITE_COUNT: usize = 3;
const MAX_PENDING_COUNT: usize = 24;
const MAX_REQUEST_INTERVAL: Time = 12 * MILLISECOND;

/// Returns the settings of a client that starts with the servers of one cluster.
pub(super) fn create_settings(clusters: &Clusters<'_>, side_index: usize) -> ClientSettings {
    let cluster = &clusters[side_index];
    let addresses =
        cluster.cluster.get_servers().map(|server| cluster.world.machines[server].client_address.clone());
    ClientSettings { max_queue_delay: Duration::MAX, ..ClientSettings::new(addresses.collect()) }
}

/// A native client that follows the referrals. Its token is the index of an operation.
pub(super) struct LoadClient {
    pub client: RemoteClient<usize>,
    index: u64,
    generator: RequestGenerator,
    next_request_at: Time,
}

impl LoadClient {
    pub fn new(client: RemoteClient<usize>, index: u64, settings: GeneratorSettings, seed: u64) -> Self {
        Self { client, index, generator: RequestGenerator::new(settings, index, seed), next_request_at: 0 }
    }

    /// Sends `request`, and adds it to `history`.
    pub fn submit_request(&mut self, history: &mut History, request: Request, now: Time) {
        let encoded = EncodedRequest::new(&request);
        let operation = history.begin_operation(self.index, request, now);
        let call = encoded.get_call(&history.operations[operation].request);
        self.client
            .core
            .submit_call(Instant(now), call, operation)
            .expect("the load is within the client's limits");
    }

    /// Sends the next generated request if it is due.
    pub fn generate_load(&mut self, history: &mut History, now: Time, random: &mut Random) {
        let pending_count = self.client.core.get_call_count();
        if now >= self.next_request_at && pending_count < MAX_PENDING_COUNT {
            self.next_request_at = now + random.draw_below(MAX_REQUEST_INTERVAL);
            let request = self.generator.generate_request(now);
            if pending_count < MAX_PENDING_WRITE_COUNT || !request.is_write() {
                self.submit_request(history, request, now);
            }
        }
    }

    /// Runs a turn, and returns the number of operations that have received a reply.
    pub fn run_turn(&mut self, clusters: &mut Clusters<'_>, history: &mut History) -> u64 {
        let (now, mut completed_count) = (clusters[0].world.now, 0);
        self.client.run_turn(clusters, &mut |operation, result| {
            let operation = history.complete_operation(operation, convert_result(result), now);
            completed_count += u64::from(matches!(operation.outcome, Outcome::Completed { .. }));
            self.generator.observe_outcome(operation);
        });
        completed_count
    }
}

/// An [`Agent`] with a client for each cluster, as `rushkv standby` runs it.
pub(super) struct AgentProcess {
    pub agent: Agent,
    pub clients: [RemoteClient<PartitionId>; 2],
}

impl AgentProcess {
    pub fn new(agent: Agent, clusters: &Clusters<'_>, latencies: [Time; 2], random: &mut Random) -> Self {
        let create_client = |side: Side| {
            let mut settings = create_settings(clusters, side as usize);
            (settings.hedges_reads, settings.spreads_hot_keys, settings.shares_reads) = (false, false, false);
            settings.call_timeout = Duration::from_secs(5);
            RemoteClient::new(settings, latencies, random.draw_u64())
        };
        Self { agent, clients: Side::ALL.map(create_client) }
    }

    pub fn run_turn(&mut self, clusters: &mut Clusters<'_>) {
        let now = Instant(clusters[0].world.now);
        while let Some(call) = self.agent.poll_call(now) {
            let request =
                rushkv_client::Request { slot: call.slot, commands: &call.command, ..Default::default() };
            let result = self.clients[call.side as usize].core.submit_call(now, request, call.partition);
            result.expect("the calls of an agent are within the client's limits");
        }
        for client in &mut self.clients {
            client.run_turn(clusters, &mut |partition, result| {
                self.agent.handle_reply(
                    now,
                    partition,
                    result.map(|reply| reply.bytes).map_err(|error| error.to_string()),
                )
            });
        }
    }

    /// Ends the process, and returns its last state. Its requests in transit still arrive.
    pub fn kill_process(mut self, clusters: &mut Clusters<'_>) -> Agent {
        self.clients.iter_mut().for_each(|client| client.reset_connections(clusters));
        self.agent
    }
}
