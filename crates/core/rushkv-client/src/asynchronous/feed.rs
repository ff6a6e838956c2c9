//! The change feed on tokio.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use rushkv_commands::changes::ChangeEvent;
use rushkv_resp::{Reply, ReplyFramer};
use rushkv_types::feed::FEED_HEARTBEAT_INTERVAL;
use rushkv_types::{Address, PartitionId};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::connection::decode_reply;
use super::{ClientConfig, Connection};
use crate::feed::{FeedCore, FeedCursor, FeedError, FeedOptions};
use crate::settings::MAX_TIMEOUT;

const RECONNECT_DELAY: Duration = Duration::from_millis(100);
/// A connection whose request gets no byte for this long is replaced.
const SILENCE_TIMEOUT: Duration = FEED_HEARTBEAT_INTERVAL.saturating_mul(5);

enum LinkEvent {
    /// The connection carries the requests that are sent here, and ends when this is dropped.
    Connected(UnboundedSender<Vec<u8>>),
    Reply(Reply<'static>),
    Failed(io::Error),
}

/// The committed writes of a cluster, in order within each partition. It follows failovers and moves.
///
/// Servers send only what [`Self::receive_events`] asks for, so a slow consumer needs no memory for its backlog.
pub struct ChangeFeed {
    core: FeedCore,
    config: Arc<ClientConfig>,
    /// Dropping it ends the connections.
    tasks: JoinSet<()>,
    task_handles: BTreeMap<Address, AbortHandle>,
    request_senders: BTreeMap<Address, UnboundedSender<Vec<u8>>>,
    event_sender: UnboundedSender<(Address, LinkEvent)>,
    event_receiver: UnboundedReceiver<(Address, LinkEvent)>,
    last_error: String,
}

impl ChangeFeed {
    /// Connects to the cluster. The feed has every write that starts after this call returns. It fails if a partition has
    /// no primary within the call timeout of `config`, unless `options` has its cursor.
    pub async fn open(config: ClientConfig, options: FeedOptions) -> Result<Self, FeedError> {
        config.discover_cluster().await.map_err(|error| FeedError::Refused(error.to_string()))?;
        let (event_sender, event_receiver) = unbounded_channel();
        let deadline = Instant::now() + config.settings.call_timeout.min(MAX_TIMEOUT);
        let mut feed = Self {
            core: FeedCore::new(config.settings.list_known_addresses(), options),
            config: Arc::new(config),
            tasks: JoinSet::new(),
            task_handles: BTreeMap::new(),
            request_senders: BTreeMap::new(),
            event_sender,
            event_receiver,
            last_error: "a partition has no primary".to_owned(),
        };
        while feed.core.get_cursor().is_none() {
            let result = timeout_at(deadline, feed.advance_links()).await;
            result
                .map_err(|_| FeedError::Refused(format!("cannot start the feed: {}", feed.last_error)))??;
        }
        Ok(feed)
    }

    /// Waits for the next events. They end with whole writes. There are none if only the cursor has advanced, and about once
    /// per second without writes. It is safe to cancel.
    pub async fn receive_events(&mut self) -> Result<Vec<ChangeEvent>, FeedError> {
        if !self.core.has_output() {
            self.advance_links().await?;
        }
        self.core.take_events()
    }

    /// Returns the point after the events that [`Self::receive_events`] has returned.
    pub fn get_cursor(&self) -> FeedCursor {
        self.core.get_cursor().expect("an open feed has a cursor")
    }

    /// Continues `partition` after [`FeedError::Gap`], with the earliest write that was retained at that error. If that has been
    /// trimmed since, another gap follows.
    pub fn skip_gap(&mut self, partition: PartitionId) {
        self.core.skip_gap(partition);
    }

    /// Sends the due requests, and processes the events of all connections once there is one.
    async fn advance_links(&mut self) -> Result<(), FeedError> {
        self.update_tasks();
        while let Some((address, request)) = self.core.poll_request() {
            self.request_senders.get(&address).map(|sender| sender.send(request));
        }
        let mut next = self.event_receiver.recv().await;
        while let Some((address, event)) = next {
            match event {
                LinkEvent::Connected(sender) => {
                    self.core.handle_connection(&address);
                    self.request_senders.insert(address, sender);
                }
                LinkEvent::Reply(reply) => {
                    if !self.core.handle_reply(&address, &reply)? {
                        self.close_link(&address);
                    }
                }
                LinkEvent::Failed(error) if error.kind() == ErrorKind::PermissionDenied => {
                    return Err(FeedError::Refused(error.to_string()));
                }
                LinkEvent::Failed(error) => {
                    self.last_error = error.to_string();
                    self.close_link(&address);
                }
            }
            next = self.event_receiver.try_recv().ok();
        }
        Ok(())
    }

    fn close_link(&mut self, address: &str) {
        self.request_senders.remove(address);
        self.core.handle_disconnection(address);
    }

    /// Keeps one task for each address.
    fn update_tasks(&mut self) {
        let addresses = self.core.get_addresses();
        if self.task_handles.keys().eq(addresses) {
            return;
        }
        self.task_handles
            .extract_if(.., |address, _| !addresses.contains(address))
            .for_each(|(_, task)| task.abort());
        while self.tasks.try_join_next().is_some() {}
        for address in addresses {
            self.task_handles.entry(address.clone()).or_insert_with(|| {
                self.tasks.spawn(run_link(address.clone(), self.config.clone(), self.event_sender.clone()))
            });
        }
    }
}

async fn run_link(
    address: Address,
    config: Arc<ClientConfig>,
    sender: UnboundedSender<(Address, LinkEvent)>,
) {
    let report_event = |event| _ = sender.send((address.clone(), event));
    loop {
        if let Err(error) = run_connection(&address, &config, report_event).await {
            report_event(LinkEvent::Failed(error));
        }
        sleep(RECONNECT_DELAY).await;
    }
}

async fn run_connection(
    address: &str,
    config: &ClientConfig,
    report_event: impl Fn(LinkEvent),
) -> io::Result<()> {
    let mut stream = Connection::open(address, config).await?.into_stream();
    let (request_sender, mut request_receiver) = unbounded_channel();
    report_event(LinkEvent::Connected(request_sender));
    let (mut input, mut framer, mut outstanding_count) = (Vec::new(), ReplyFramer::default(), 0_usize);
    loop {
        input.reserve(64 << 10);
        tokio::select! {
            request = request_receiver.recv() => {
                let Some(request) = request else { return Ok(()) };
                timeout(SILENCE_TIMEOUT, async { stream.write_all(&request).await.and(stream.flush().await) }).await??;
                outstanding_count += 1;
            }
            result = timeout(SILENCE_TIMEOUT, stream.read_buf(&mut input)), if outstanding_count > 0 => {
                if result?? == 0 {
                    return Err(io::Error::new(ErrorKind::UnexpectedEof, format!("{address} closed the connection")));
                }
                while let Some(length) = framer.find_reply_length(&input).map_err(io::Error::other)? {
                    report_event(LinkEvent::Reply(decode_reply(&input[..length])?));
                    input.drain(..length);
                    outstanding_count = outstanding_count.saturating_sub(1);
                }
            }
        }
    }
}
