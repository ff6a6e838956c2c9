//! The cloneable handle of the native client.

use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};
use std::time::Duration;

use rushkv_commands::{PopSource, resolve_command};
use rushkv_resp::native::Envelope;
use rushkv_resp::{ParsedRequest, Reply, RequestParser, parse_reply, split_arguments};
use rushkv_types::Slot;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};

use super::config::ClientConfig;
use super::delivery::Delivery;
use super::driver::{Driver, Responder, TurnTask, send_response};
use super::retained_reads::RetainedReads;
use crate::{BatchId, CallError, ClientCounters, Request, WriteId};

/// The unfinished calls of one waiting client. A server holds twice as many per connection, and refuses further ones.
const MAX_WAITING_CALL_COUNT: usize = 2048;

/// Carries the arguments of [`crate::Pipeline::complete_batch`].
pub type BatchSender = mpsc::UnboundedSender<(BatchId, Result<Vec<u8>, CallError>)>;

/// The undecoded reply to a call.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RawResponse {
    /// One encoded RESP reply, which may be an error reply.
    pub bytes: Vec<u8>,
    /// The version of the write in its partition, or 0 if nothing was logged.
    pub version: u64,
}

impl RawResponse {
    /// Returns the decoded reply, or `None` if it is malformed.
    pub fn decode_reply(&self) -> Option<Reply<'static>> {
        Some(parse_reply(&self.bytes).ok()??.0.into_owned())
    }

    /// Returns the encoded reply of the only command of a transaction, or the transaction's refusal.
    pub fn into_command_reply(mut self) -> Vec<u8> {
        const ARRAY_HEADER: &[u8] = b"*1\r\n";
        if self.bytes.starts_with(ARRAY_HEADER) {
            self.bytes.drain(..ARRAY_HEADER.len());
        }
        self.bytes
    }
}

/// A handle to a cluster. Clones share connections and routes, and concurrent calls are batched.
///
/// Writes are retried exactly once across failovers. Calls that are unfinished at the same time take effect
/// in any order; await a call before starting one that must follow it, or use a transaction.
#[derive(Clone)]
pub struct Client {
    driver: Arc<Driver>,
    turn_task: Arc<TurnTask>,
    /// Also runs the separate clients, because the runtime of their first caller may end sooner.
    runtime: Handle,
    waiting_client: Arc<OnceLock<Client>>,
    /// Sends the abandonable calls. On shared connections, a backlog of other calls would delay their abandonment.
    abandoning_client: Arc<OnceLock<Client>>,
    pub(super) retained_reads: Arc<RetainedReads>,
    /// Sets [`Request::reply_timeout`] for the calls of this handle.
    pub reply_timeout: Option<Duration>,
}

impl Client {
    /// Creates a client that connects in the background. It must be called within a tokio runtime.
    pub fn new(config: ClientConfig) -> Self {
        let driver = Arc::new(Driver::new(config));
        let turn_task = Arc::new(TurnTask::spawn_task(driver.clone()));
        Self {
            driver,
            turn_task,
            runtime: Handle::current(),
            waiting_client: Arc::default(),
            abandoning_client: Arc::default(),
            retained_reads: Arc::default(),
            reply_timeout: None,
        }
    }

    /// Returns a client with its own connections, for `RKV.AWAIT`. On this one they would look like the late
    /// replies of an overloaded server, and use up the calls that a server holds during a failover. Call it for
    /// each command, because it returns another client once one is full.
    pub fn get_waiting_client(&self) -> &Client {
        self.get_separate_client(&self.waiting_client)
    }

    /// Returns the first client that is not full in the chain that starts at `cell`, and creates it if necessary.
    fn get_separate_client<'a>(&self, cell: &'a OnceLock<Client>) -> &'a Client {
        let client = cell.get_or_init(|| {
            let mut config = self.driver.config.clone();
            // Only a primary blocks.
            let settings = &mut config.settings;
            (settings.hedges_reads, settings.spreads_hot_keys, settings.zone) = (false, false, None);
            // The latency of a blocking command says nothing about the server's load.
            (settings.max_queue_delay, settings.reply_timeout) = (Duration::MAX, None);
            let _context = self.runtime.enter();
            Self::new(config)
        });
        let call_count = client.driver.lock_core().get_call_count();
        if call_count < MAX_WAITING_CALL_COUNT { client } else { client.get_waiting_client() }
    }

    /// Starts a call that is already encoded. Dropping the future does not cancel the call, so a blocking write must be
    /// in a transaction. [`Self::wait_for_keys`] replaces its wait.
    pub fn submit_request(&self, request: Request<'_>) -> PendingCall {
        let (sender, receiver) = oneshot::channel();
        self.submit_call(request, Responder::Future(sender));
        PendingCall { receiver, _turn_task: self.turn_task.clone() }
    }

    /// Executes a call that is already encoded. Once `abandonment` is ready, or the future is dropped, a write is not
    /// sent or sent again. A server refuses a transaction of one blocking pop that it has not started, and the items of
    /// one that it has are put back. Any other attempt may still succeed.
    pub async fn execute_abandonable_request(
        &self,
        request: Request<'_>,
        abandonment: impl Future<Output = ()>,
    ) -> Result<RawResponse, CallError> {
        let (response, delivery) = self.execute_deliverable_request(request, abandonment).await?;
        delivery.into_iter().for_each(Delivery::confirm_items);
        Ok(response)
    }

    /// Like [`Self::execute_abandonable_request`], for a caller that passes popped items on, and may fail to.
    pub async fn execute_deliverable_request(
        &self,
        request: Request<'_>,
        abandonment: impl Future<Output = ()>,
    ) -> Result<(RawResponse, Option<Delivery>), CallError> {
        let (sender, receiver) = oneshot::channel();
        let client = self.get_separate_client(&self.abandoning_client);
        let request = Request { pop_source: find_pop_source(&request), ..request };
        let result = client
            .driver
            .update_core(|core, now| core.submit_abandonable_call(now, request, Responder::Future(sender)));
        let id = result.map_err(|(_, error)| error)?;
        let call = PendingCall { receiver, _turn_task: client.turn_task.clone() };
        let mut guard = WriteGuard { client, id, pop: request.pop_source.zip(Some(request.slot)), call };
        let result = tokio::select! {
            biased;
            () = abandonment => match guard.abandon_call() {
                Some(result) => result,
                None => (&mut guard.call).await,
            },
            result = &mut guard.call => result,
        };
        guard.id = None;
        let response = result?;
        let delivery = guard.begin_delivery(&response);
        Ok((response, delivery))
    }

    /// Starts a batch for [`crate::Pipeline::send_batches`]. Its result goes to `sender` while a handle exists.
    pub fn submit_batch(&self, request: Request<'_>, id: BatchId, sender: &BatchSender) -> Option<Envelope> {
        self.submit_call(request, Responder::Batch(sender.clone(), id))
    }

    /// Applies [`crate::ClientCore::expire_untimed_calls`] to the batches whose results go to `sender`.
    pub fn expire_batches(&self, sender: &BatchSender) {
        let is_selected = |responder: &Responder| matches!(responder, Responder::Batch(other, _) if other.same_channel(sender));
        self.driver.lock_core().expire_untimed_calls(is_selected, &mut send_response)
    }

    fn submit_call(&self, request: Request<'_>, responder: Responder) -> Option<Envelope> {
        let request = Request { reply_timeout: request.reply_timeout.or(self.reply_timeout), ..request };
        let result =
            self.driver.update_core(|core, now| core.submit_identified_call(now, request, responder));
        result.map_err(|(responder, error)| send_response(responder, Err(error))).ok()?
    }

    /// Returns the configuration, including the credentials.
    pub fn get_config(&self) -> &ClientConfig {
        &self.driver.config
    }

    /// Returns [`crate::ClientSettings::reply_timeout`].
    pub fn get_default_reply_timeout(&self) -> Option<Duration> {
        self.driver.config.settings.reply_timeout
    }

    /// See [`crate::ClientCore::estimate_time_before_jump`].
    pub fn estimate_time_before_jump(&self, duration: Duration) -> Option<rushkv_types::WallTime> {
        self.driver.lock_core().estimate_time_before_jump(self.driver.read_clock(), duration)
    }

    /// See [`crate::ClientCore::get_queue_delay`].
    pub fn get_queue_delay(&self) -> std::time::Duration {
        self.driver.lock_core().get_queue_delay(self.driver.read_clock())
    }

    /// See [`crate::ClientCore::may_be_rate_limited`].
    pub fn may_be_rate_limited(&self) -> bool {
        self.driver.lock_core().may_be_rate_limited()
    }

    /// See [`crate::ClientCore::record_progress`].
    pub fn record_progress(&self, flow_id: u64) {
        self.driver.lock_core().record_progress(self.driver.read_clock(), flow_id)
    }

    /// Returns the counts of events.
    pub fn get_counters(&self) -> ClientCounters {
        self.driver.lock_core().get_counters()
    }

    /// See [`crate::ClientCore::are_credentials_refused`].
    pub fn are_credentials_refused(&self) -> bool {
        self.driver.lock_core().are_credentials_refused()
    }

    /// Returns the cluster's partition count, or `None` until a server has sent routes.
    pub fn get_partition_count(&self) -> Option<u32> {
        self.driver.lock_core().get_partition_count()
    }

    /// Returns the cluster's active feature version, or 0 until a server has reported it.
    pub fn get_feature_version(&self) -> rushkv_types::FeatureVersion {
        self.driver.lock_core().get_feature_version()
    }
}

/// Returns the source if `request` is a transaction of one blocking pop.
fn find_pop_source(request: &Request<'_>) -> Option<PopSource> {
    let parsed = RequestParser::default().parse_request(request.commands);
    let Ok(ParsedRequest::Request { length, frame }) = parsed else { return None };
    let is_single = request.is_transaction && length == request.commands.len();
    resolve_command(&split_arguments(&frame)).ok().filter(|_| is_single)?.get_pop_source()
}

/// Abandons an unfinished write when dropped.
struct WriteGuard<'a> {
    client: &'a Client,
    id: Option<WriteId>,
    pop: Option<(PopSource, Slot)>,
    call: PendingCall,
}

impl WriteGuard<'_> {
    fn begin_delivery(&self, response: &RawResponse) -> Option<Delivery> {
        Delivery::from_response((&self.client.driver, &self.client.turn_task), self.pop?, response)
    }

    /// Abandons the write. Returns its result if that had already arrived, with an error in place of popped items.
    fn abandon_call(&mut self) -> Option<Result<RawResponse, CallError>> {
        let id = self.id.take()?;
        self.client.driver.decide_pop(|core| core.abandon_write(id));
        let result = self.call.receiver.try_recv().ok()?;
        let delivery = result.as_ref().ok().and_then(|response| self.begin_delivery(response));
        // Dropping it puts the items back.
        Some(delivery.map_or(result, |_| Err(CallError::Uncertain(crate::Cause::Abandoned))))
    }
}

impl Drop for WriteGuard<'_> {
    fn drop(&mut self) {
        self.abandon_call();
    }
}

/// The future result of [`Client::submit_request`].
pub struct PendingCall {
    receiver: oneshot::Receiver<Result<RawResponse, CallError>>,
    /// Keeps the client running if every handle is dropped.
    _turn_task: Arc<TurnTask>,
}

impl Future for PendingCall {
    type Output = Result<RawResponse, CallError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        Pin::new(&mut self.receiver).poll(context).map(|result| {
            let cause = || crate::Cause::Refused("the client's runtime has shut down".to_owned());
            result.unwrap_or_else(|_| Err(CallError::Uncertain(cause())))
        })
    }
}
