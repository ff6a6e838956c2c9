//! The cluster that receives the data: commands that take effect exactly once, and in order within a slot.

use std::time::Duration;

use anyhow::{Context, bail};
use rushkv_client::{Client, Pipeline, ReplyAllowance, StepResult};
use rushkv_proxy::Keyspace;
use rushkv_resp::encode_request;
use rushkv_types::compute_slot;

use super::Import;

/// Commands wait until either limit is reached. With 16,384 slots, fewer would leave little to batch.
const MAX_QUEUED_COUNT: usize = 1 << 18;
const MAX_QUEUED_BYTES: usize = 64 << 20;
const REPLY_ALLOWANCE: ReplyAllowance = ReplyAllowance { total_bytes: 256 << 20, oldest_bytes: 128 << 20 };
/// The longest outage of a partition that an import survives.
const CALL_TIMEOUT: Duration = Duration::from_secs(120);
const CACHE_LIMIT_ERROR: &[u8] = b"ERR uncached data size";

/// The caller's number for a group of commands.
pub type Tag = usize;

/// A group of commands that has missed an expectation.
pub struct Failure {
    pub tag: Tag,
    /// The cluster has only refused reads that exceed its cache, and all other replies were as expected.
    pub is_unreadable: bool,
}

/// What the reply of a command must be.
pub enum Expectation {
    /// A write whose error ends the import.
    Required,
    /// A write whose error is reported with the tag.
    Attempted(Tag),
    /// A read. Any other reply than this is reported with the tag.
    Reply(Tag, Box<[u8]>),
}

pub struct Target {
    import: &'static Import,
    client: Client,
    pipeline: Pipeline<Expectation>,
    /// The size of the queued commands and of their expected replies.
    queued_bytes: usize,
    /// The number of targets that share the limits of one queue.
    limit_divisor: usize,
    failures: Vec<Failure>,
    buffer: Vec<u8>,
}

impl Target {
    pub fn connect(import: &'static Import) -> Self {
        let mut config = import.cluster.clone().expect("--check uses no cluster");
        (config.settings.call_timeout, config.settings.max_queue_delay) = (CALL_TIMEOUT, Duration::MAX);
        let client = import.runtime.block_on(async { Client::new(config) });
        let (pipeline, queued_bytes, failures, buffer) = Default::default();
        Self { import, client, pipeline, queued_bytes, limit_divisor: 1, failures, buffer }
    }

    /// Adapts the queue to a caller that uses one slot in `limit_divisor`.
    pub fn divide_queue_limits(self, limit_divisor: usize) -> Self {
        Self { limit_divisor, ..self }
    }

    /// Queues a command whose keys are in the slot of `key`.
    pub fn push_command(
        &mut self,
        key: &[u8],
        arguments: &[&[u8]],
        expectation: Expectation,
    ) -> anyhow::Result<()> {
        self.buffer.clear();
        encode_request(&mut self.buffer, arguments);
        let reply_bytes =
            if let Expectation::Reply(_, reply) = &expectation { Some(reply.len()) } else { None };
        self.queued_bytes += self.buffer.len() + reply_bytes.unwrap_or(0);
        self.pipeline.push_step(compute_slot(key), reply_bytes.is_none(), &self.buffer, expectation);
        if self.pipeline.get_step_count() >= MAX_QUEUED_COUNT / self.limit_divisor
            || self.queued_bytes >= MAX_QUEUED_BYTES / self.limit_divisor
        {
            self.execute_queue()?;
        }
        Ok(())
    }

    /// Executes all queued commands. Returns one failure per tag that has missed an expectation since the last call.
    pub fn finish_commands(&mut self) -> anyhow::Result<Vec<Failure>> {
        self.execute_queue()?;
        let merge_failures = |group: &[Failure]| Failure {
            tag: group[0].tag,
            is_unreadable: group.iter().all(|failure| failure.is_unreadable),
        };
        let failures = std::mem::take(&mut self.failures);
        Ok(failures.chunk_by(|first, second| first.tag == second.tag).map(merge_failures).collect())
    }

    fn execute_queue(&mut self) -> anyhow::Result<()> {
        let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
        self.queued_bytes = 0;
        while self.pipeline.get_step_count() > 0 {
            self.pipeline
                .send_batches(REPLY_ALLOWANCE, |request, id| self.client.submit_batch(request, id, &sender));
            let first_result = receiver.blocking_recv();
            for (id, result) in
                first_result.into_iter().chain(std::iter::from_fn(|| receiver.try_recv().ok()))
            {
                self.pipeline.complete_batch(id, result);
            }
            let mut outcome = Ok(());
            self.pipeline.drain_results(|expectation, result| {
                if outcome.is_ok() {
                    outcome = check_result(expectation, result).map(|failure| self.failures.extend(failure));
                }
            });
            outcome?;
        }
        Ok(())
    }

    pub fn count_keys(&self) -> anyhow::Result<i64> {
        Ok(self.import.runtime.block_on(async { Keyspace::open(&self.client).await?.count_keys().await })?)
    }

    /// Calls `visit` with each key of the cluster. It may queue commands.
    pub fn visit_keys(
        &mut self,
        mut visit: impl FnMut(&mut Self, &[u8]) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let (runtime, client) = (&self.import.runtime, self.client.clone());
        let keyspace = runtime.block_on(Keyspace::open(&client))?;
        let mut scan = keyspace.create_scan();
        while let Some(keys) = runtime.block_on(scan.read_keys())? {
            keys.iter().try_for_each(|key| visit(self, key))?;
        }
        Ok(())
    }
}

/// Returns a failure if `result` misses `expectation`.
fn check_result(expectation: &Expectation, result: StepResult<'_>) -> anyhow::Result<Option<Failure>> {
    let reply = result.context("the cluster does not answer")?;
    match (expectation, reply.strip_prefix(b"-")) {
        (Expectation::Required, Some(message)) => {
            bail!("the cluster refused a write: {}", String::from_utf8_lossy(message).trim_end())
        }
        (Expectation::Attempted(tag), Some(_)) => Ok(Some(Failure { tag: *tag, is_unreadable: false })),
        (Expectation::Reply(tag, expected), error) if **expected != **reply => {
            let is_unreadable = error.is_some_and(|message| message.starts_with(CACHE_LIMIT_ERROR));
            Ok(Some(Failure { tag: *tag, is_unreadable }))
        }
        _ => Ok(None),
    }
}
