//! The last phase of a run: writes that the network delays beyond their reply or their client's close, among them flushes.
//!
//! The oracle needs no model of the commands, which has no flush: once a later read has shown the value of a key, it stays.

use rushkv_check::history::{Reply, Request};
use rushkv_resp::parse_reply;
use rushkv_types::driver::ConnectionId;
use rushkv_types::{FeatureVersion, PartitionId, Random};

use crate::driver::{Endpoint, LinkEffect, LinkRule, MICROSECOND, MILLISECOND, SECOND, Time};
use crate::plan::Plan;
use crate::report::{Violation, ViolationKind};
use crate::simulation::Simulation;

/// One run in this many has the phase.
const RUN_INTERVAL: u64 = 4;
const ROUND_COUNT: usize = 3;
/// Exceeds the call timeout of the auditor.
const MAX_REPLY_DURATION: Time = 16 * SECOND;
/// The time after the end of a delay in which a write that has passed the fence would commit.
const SETTLE_DURATION: Time = SECOND;

/// The sender of the delayed write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum WriteOrigin {
    Flush,
    /// Its client closes instead of waiting for the reply.
    ClosedFlush,
    NativeCall,
}

impl Simulation {
    /// Runs the phase, if the seed of `plan` selects it. The clients' history must have been checked.
    pub(crate) fn run_fence_phase(&mut self, plan: &Plan) -> Result<(), Violation> {
        let mut random = Random::new(plan.seed);
        // A library client may still check the counters of its last pipelines.
        let has_library_client =
            (0..plan.load.count_clients()).any(|index| plan.load.is_library_client(index));
        if has_library_client || !random.draw_chance(1, RUN_INTERVAL) {
            return Ok(());
        }
        (0..ROUND_COUNT).try_for_each(|round| {
            let partition = PartitionId(random.draw_below(plan.topology.partition_count.into()) as u32);
            let key = self.clients.find_key(&format!("fence.{round}"), partition);
            self.check_delayed_write(plan, &mut random, partition, &key)
        })
    }

    fn check_delayed_write(
        &mut self,
        plan: &Plan,
        random: &mut Random,
        partition: PartitionId,
        key: &str,
    ) -> Result<(), Violation> {
        let is_finalized = |server| {
            (self.cluster.get_replicator(server))
                .is_some_and(|replicator| replicator.get_feature_version() >= FeatureVersion::V2)
        };
        let servers = self.cluster.get_servers();
        let Some(primary) = self.find_primary(partition).filter(|_| servers.clone().all(is_finalized)) else {
            return Ok(());
        };
        let origin = [WriteOrigin::Flush, WriteOrigin::ClosedFlush, WriteOrigin::NativeCall]
            [random.draw_below(3) as usize];
        let server = random.draw_between(servers.start as u64, servers.end as u64 - 1) as Endpoint;
        let flusher = self.operator.open_session(&mut self.world, server);
        // The auditor connects, and learns the feature version.
        let setup = Request::Command(format!("SET {key} old"));
        let setup = self.clients.submit_audit_request(&mut self.world, setup);
        self.wait_until(self.world.now + MAX_REPLY_DURATION, |each| {
            each.clients.get_outcome(setup).is_some()
        })?;
        if random.draw_chance(1, 2) {
            self.world.clocks.iter_mut().for_each(|clock| clock.wall_offset_ms -= 30_000);
        }

        let (sender, delay) = match origin {
            WriteOrigin::NativeCall => {
                (self.world.machines.len() + plan.load.count_clients(), MAX_REPLY_DURATION)
            }
            _ => (server, random.draw_between(0, 6 * SECOND)),
        };
        let call =
            (origin == WriteOrigin::NativeCall).then(|| Request::Command(format!("SET {key} delayed")));
        if call.is_none() {
            self.world.write_to_server(flusher, b"FLUSHALL\n");
            // The delay can also begin at the challenge, at its answer, or at the commit.
            let latency = self.world.hardware.network_latency_us * MICROSECOND;
            self.run_until(self.world.now + random.draw_between(0, 1) * random.draw_between(0, 6 * latency))?;
        }
        let end_time = self.world.now + delay;
        let (sources, destinations, effect) = (vec![sender], vec![primary], LinkEffect::Hold);
        self.world.network.rules.push(LinkRule { sources, destinations, is_one_way: true, effect, end_time });
        let has_ended = match call.map(|call| self.clients.submit_audit_request(&mut self.world, call)) {
            Some(call) => self.wait_until(end_time, |each| each.clients.get_outcome(call).is_some())?,
            None if origin == WriteOrigin::Flush => self.read_session_reply(flusher)?.is_some(),
            None => true,
        };
        self.world.close_client_end(flusher);
        // A close counts from its arrival, and stops only a write that would undo a later one.
        self.run_until(
            self.world.now + 20 * self.world.hardware.network_latency_us * MICROSECOND + MILLISECOND,
        )?;
        let must_write = origin == WriteOrigin::ClosedFlush || random.draw_chance(1, 2);
        if !has_ended
            || must_write && self.execute_at_primary(partition, &format!("SET {key} new"))?.is_none()
        {
            return self.run_until(end_time.max(self.world.now));
        }

        let first_value = self.execute_at_primary(partition, &format!("GET {key}"))?;
        self.run_until(end_time.max(self.world.now) + SETTLE_DURATION)?;
        match (first_value, self.execute_at_primary(partition, &format!("GET {key}"))?) {
            (Some(first_value), Some(last_value))
                if first_value != last_value || must_write && last_value != Reply::Text("new".to_owned()) =>
            {
                let message = format!(
                    "a delayed {origin:?} took effect after a later command: {key} was {first_value}, and then {last_value}"
                );
                Err(Violation::new(ViolationKind::History, None, message))
            }
            _ => Ok(()),
        }
    }

    fn find_primary(&self, partition: PartitionId) -> Option<Endpoint> {
        self.cluster.find_store(&self.world, self.cluster.map.partitions[partition].primary.store)
    }

    /// Returns the reply to the inline `command`, or `None` after an error or a timeout.
    fn execute_at_primary(
        &mut self,
        partition: PartitionId,
        command: &str,
    ) -> Result<Option<Reply>, Violation> {
        let Some(primary) = self.find_primary(partition) else { return Ok(None) };
        let session = self.operator.open_session(&mut self.world, primary);
        self.world.write_to_server(session, format!("{command}\n").as_bytes());
        let reply = self.read_session_reply(session)?;
        self.world.close_client_end(session);
        Ok(reply.filter(|reply| reply.get_error_code().is_none()))
    }

    /// Returns the first reply of `session`, or `None` after a timeout.
    fn read_session_reply(&mut self, session: ConnectionId) -> Result<Option<Reply>, Violation> {
        self.wait_until(self.world.now + MAX_REPLY_DURATION, |simulation| {
            matches!(parse_reply(&simulation.operator.sessions[&session].0), Ok(Some(_)))
        })?;
        Ok(Reply::read_reply(&mut &self.operator.sessions[&session].0[..]))
    }
}
