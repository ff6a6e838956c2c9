//! Records a history of contended requests beside the main load.
//!
//! Machines that share `--start-at` use the same keys, so the merged history also checks that a write
//! acknowledged to one machine is visible to the others.

use std::num::NonZeroU64;
use std::sync::{Arc, Mutex};

use rushkv_check::history::{
    GeneratorSettings, History, Outcome, Request, RequestGenerator, build_audit_requests,
};
use rushkv_client::{CallError, Client, ClientConfig};
use rushkv_types::Duration;
use tokio::task::JoinSet;

use super::worker::Schedule;
use super::{Clock, convert_to_wall_time};

/// Each logical client waits for its reply, so enough of them are needed to reach the rate.
const RATE_PER_CLIENT: u64 = 100;
const MIN_CLIENT_COUNT: u64 = 4;

#[derive(Clone)]
struct HistoryRecorder {
    client: Client,
    history: Arc<Mutex<History>>,
    clock: Clock,
}

/// Sends up to `rate` recorded requests per second during `schedule`, then reads back every written key.
pub fn record_history(
    config: &ClientConfig,
    clock: Clock,
    schedule: Schedule,
    rate: NonZeroU64,
    machine_index: u16,
) -> anyhow::Result<History> {
    let client_count = rate.get().div_ceil(RATE_PER_CLIENT).max(MIN_CLIENT_COUNT);
    let period = Duration::from_secs_f64(client_count as f64 / rate.get() as f64);
    let settings = GeneratorSettings {
        namespace: format!("history{}", convert_to_wall_time(schedule.start)),
        start_time: schedule.start.0,
        hash_key_count: client_count.max(32),
        ..GeneratorSettings::default()
    };
    let first_client = u64::from(machine_index) << 32;
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let recorder =
            HistoryRecorder { client: Client::new(config.clone()), history: Arc::default(), clock };
        tokio::time::sleep(schedule.start - clock.read_time()).await;
        let mut tasks = JoinSet::new();
        for client_id in first_client..first_client + client_count {
            let mut generator = RequestGenerator::new(settings.clone(), client_id, schedule.start.0);
            let recorder = recorder.clone();
            tasks.spawn(async move {
                let mut ticks = tokio::time::interval(period);
                ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Skip);
                while clock.read_time() < schedule.end {
                    let request = generator.generate_request(clock.read_time().0);
                    let index = recorder.execute_request(client_id, request).await;
                    generator.observe_outcome(&recorder.lock_history().operations[index]);
                    ticks.tick().await;
                }
            });
        }
        tasks.join_all().await;
        let audit_requests = build_audit_requests(&recorder.lock_history());
        let mut tasks = JoinSet::new();
        for request in audit_requests {
            let recorder = recorder.clone();
            tasks.spawn(async move { recorder.execute_request(first_client, request).await });
        }
        tasks.join_all().await;
        Ok(std::mem::take(&mut *recorder.lock_history()))
    })
}

impl HistoryRecorder {
    fn lock_history(&self) -> std::sync::MutexGuard<'_, History> {
        self.history.lock().expect("the history's mutex is poisoned")
    }

    /// Sends and records `request`, and returns its index in the history.
    async fn execute_request(&self, client_id: u64, request: Request) -> usize {
        let mut commands = Vec::new();
        request.encode_commands(&mut commands);
        let call = rushkv_client::Request {
            slot: request.compute_slot(),
            is_write: request.is_write(),
            is_transaction: request.is_transaction(),
            commands: &commands,
            ..Default::default()
        };
        let index = self.lock_history().begin_operation(client_id, request, self.clock.read_time().0);
        let outcome = match self.client.submit_request(call).await {
            Ok(response) => Outcome::from_resp(&response.bytes, response.version),
            Err(CallError::NotApplied(_)) => Outcome::Failed,
            Err(CallError::Uncertain(_)) => Outcome::Uncertain,
        };
        self.lock_history().complete_operation(index, outcome, self.clock.read_time().0);
        index
    }
}
