//! The pub/sub hubs of one thread, one per user, and their links to the servers.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, HashMap};
use std::io::{self, ErrorKind};
use std::rc::{Rc, Weak};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, LazyLock, Mutex, MutexGuard};
use std::task::{Context, Waker};
use std::time::Duration;

use rushkv_client::{ClientConfig, Connection, Transport};
use rushkv_commands::notifications::EventFlags;
use rushkv_pubsub::{Hub, HubCommand, SubscriberId};
use rushkv_resp::Protocol;
use rushkv_runtime::read_clock;
use rushkv_session::Session;
use rushkv_types::driver::ConnectionId;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::{Notify, mpsc, watch};
use tokio::task::{AbortHandle, spawn_local, yield_now};
use tokio::time::{Instant, sleep_until};

use super::message_memory::MessageShare;
use super::socket::{CHUNK_BYTES, Output};
use super::switchover::{detect_earlier_switchover, wait_for_switchover};

/// The time after its last connection for which a hub keeps its links.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// The same for a hub that has replaced one after a switchover. A later hub starts at the configured addresses again.
const SUCCESSOR_IDLE_TIMEOUT: Duration = Duration::from_secs(600);
/// The interval at which a link checks [`SharedHub::is_cluster_doubtful`].
const DOUBT_CHECK_INTERVAL: Duration = Duration::from_millis(5);
/// The subscriptions of one hub take at most half of this. [`MessageShare`] replaces it as the limit of the messages.
const MAX_HUB_BYTES: usize = 128 << 20;

/// The value of `notify-keyspace-events` for each user who has set it, and for the others under `None`. All threads share it.
static EVENT_FLAGS: LazyLock<watch::Sender<BTreeMap<Option<String>, EventFlags>>> =
    LazyLock::new(watch::Sender::default);

/// The number of changes of [`EVENT_FLAGS`], and for each hub of any thread the number that its primaries have acknowledged.
static FLAG_CHANGE_COUNT: AtomicU64 = AtomicU64::new(0);
static ACKNOWLEDGED_COUNTS: Mutex<Vec<std::sync::Weak<AtomicU64>>> = Mutex::new(Vec::new());
/// Like a subscription, a change is confirmed after this time although a primary is unavailable.
const FLAG_ACKNOWLEDGMENT_TIMEOUT: Duration = Duration::from_secs(1);

/// Returns [`ACKNOWLEDGED_COUNTS`] without the hubs that have ended.
fn lock_acknowledged_counts() -> MutexGuard<'static, Vec<std::sync::Weak<AtomicU64>>> {
    let mut counts = ACKNOWLEDGED_COUNTS.lock().expect("a panic ends the process");
    counts.retain(|count| count.strong_count() > 0);
    counts
}

/// Waits until the primaries have the changes of [`set_event_flags`], so that the next write has its event.
pub async fn wait_for_event_flags() {
    let (change_count, deadline) =
        (FLAG_CHANGE_COUNT.load(Ordering::SeqCst), Instant::now() + FLAG_ACKNOWLEDGMENT_TIMEOUT);
    let is_outdated = |count: &std::sync::Weak<AtomicU64>| {
        count.upgrade().is_some_and(|count| count.load(Ordering::SeqCst) < change_count)
    };
    while Instant::now() < deadline && lock_acknowledged_counts().iter().any(is_outdated) {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
}

/// Sets `notify-keyspace-events` for the user with `user_name`, or its default.
pub fn set_event_flags(user_name: Option<String>, event_flags: EventFlags) {
    EVENT_FLAGS.send_modify(|flags_by_user| {
        flags_by_user.insert(user_name, event_flags);
        FLAG_CHANGE_COUNT.fetch_add(1, Ordering::SeqCst);
    });
}

pub fn get_event_flags(user_name: &str) -> EventFlags {
    let flags_by_user = EVENT_FLAGS.borrow();
    flags_by_user.get(&Some(user_name.to_owned())).or(flags_by_user.get(&None)).copied().unwrap_or_default()
}

/// What the task of a hub tells the task of one connection.
#[derive(Default)]
struct Signal {
    has_output: Cell<bool>,
    /// Whether that output waits for the replies of the connection.
    is_held: Cell<bool>,
    is_evicted: Cell<bool>,
    waker: Cell<Option<Waker>>,
}

struct SharedHub {
    hub: RefCell<Hub>,
    config: RefCell<ClientConfig>,
    message_share: RefCell<MessageShare>,
    /// Whether the links wait, because their cluster may be the standby.
    is_cluster_doubtful: Cell<bool>,
    /// By connection id.
    signals: RefCell<HashMap<u64, Rc<Signal>>>,
    /// The servers of the open links.
    link_addresses: RefCell<BTreeMap<ConnectionId, String>>,
    turn_request: Notify,
}

/// The name and the password of a user, if the cluster has users.
type HubKey = Option<(String, String)>;

/// The hubs of one thread.
#[derive(Clone, Default)]
pub struct Hubs(Rc<RefCell<BTreeMap<HubKey, Weak<SharedHub>>>>);

fn create_hub_key(config: &ClientConfig) -> HubKey {
    config.settings.credentials.clone().map(|credentials| (credentials.user, credentials.password))
}

impl Hubs {
    /// Attaches the connection `id` to the hub of the user of `config`, whose name is `user_name`.
    pub fn attach_connection(&self, id: u64, config: &ClientConfig, user_name: String) -> Rc<Attachment> {
        let known_hub = self.0.borrow().get(&create_hub_key(config)).and_then(Weak::upgrade);
        let shared = known_hub.unwrap_or_else(|| self.start_hub(config.clone(), user_name, IDLE_TIMEOUT));
        let signal = Rc::<Signal>::default();
        shared.signals.borrow_mut().insert(id, signal.clone());
        Rc::new(Attachment { id, shared, signal })
    }

    /// Starts the hub to which the later connections of the user of `config` attach.
    fn start_hub(&self, config: ClientConfig, user_name: String, idle_timeout: Duration) -> Rc<SharedHub> {
        let shared = Rc::new(SharedHub {
            hub: RefCell::new(Hub::new(config.settings.list_known_addresses(), MAX_HUB_BYTES)),
            config: RefCell::new(config),
            message_share: RefCell::default(),
            is_cluster_doubtful: Cell::new(false),
            signals: RefCell::default(),
            link_addresses: RefCell::default(),
            turn_request: Notify::new(),
        });
        let mut hubs = self.0.borrow_mut();
        hubs.retain(|_, hub| hub.strong_count() > 0);
        hubs.insert(create_hub_key(&shared.config.borrow()), Rc::downgrade(&shared));
        let (all_hubs, hub) = (self.clone(), shared.clone());
        spawn_local(async move {
            // A standby would confirm subscriptions and answer queries, but release no message.
            let config = hub.config.borrow().clone();
            let result = detect_earlier_switchover(&config).await;
            hub.is_cluster_doubtful.set(result.is_err());
            if let Ok(Some(active_config)) = result {
                hub.hub.borrow_mut().set_seed_addresses(&active_config.settings.list_known_addresses());
                hub.config.replace(active_config);
            }
            let follower = spawn_local(all_hubs.follow_switchover(Rc::downgrade(&hub), user_name.clone()));
            run_hub(hub, user_name, idle_timeout).await;
            follower.abort();
        });
        shared
    }

    /// Replaces `hub` after a switchover, and closes its connections, whose clients then subscribe again.
    /// Its revisions and epochs mean nothing in the other cluster.
    async fn follow_switchover(self, hub: Weak<SharedHub>, user_name: String) {
        let Some(config) = hub.upgrade().map(|shared| shared.config.borrow().clone()) else { return };
        let find_address = || hub.upgrade()?.link_addresses.borrow().values().next().cloned();
        let release_links =
            || hub.upgrade().into_iter().for_each(|shared| shared.is_cluster_doubtful.set(false));
        let config = wait_for_switchover(config, find_address, release_links).await;
        let Some(shared) = hub.upgrade() else { return };
        tracing::info!(
            user_name,
            "closing the subscribers after a switchover to {:?}",
            config.settings.addresses
        );
        self.start_hub(config, user_name, SUCCESSOR_IDLE_TIMEOUT);
        for signal in shared.signals.borrow().values() {
            signal.is_evicted.set(true);
            signal.waker.take().into_iter().for_each(Waker::wake);
        }
    }
}

/// The access of one connection to its hub.
pub struct Attachment {
    id: u64,
    shared: Rc<SharedHub>,
    signal: Rc<Signal>,
}

impl Drop for Attachment {
    fn drop(&mut self) {
        self.shared.signals.borrow_mut().remove(&self.id);
        self.shared.turn_request.notify_one();
    }
}

impl Attachment {
    pub fn push_command(
        &self,
        session: &mut Session<()>,
        command: HubCommand,
        reply_timeout: Option<Duration>,
    ) {
        session.push_hub_command(&mut self.shared.hub.borrow_mut(), command, read_clock(), reply_timeout);
        self.shared.turn_request.notify_one();
    }

    pub fn end_subscriptions(&self, session: &mut Session<()>) {
        session.leave_hub(&mut self.shared.hub.borrow_mut());
    }

    /// Moves about `max_bytes` of messages and replies to `output`, unless they must follow the unanswered requests.
    pub fn take_output(
        &self,
        session: &mut Session<()>,
        has_unanswered_requests: bool,
        max_bytes: usize,
        output: &mut Output,
    ) {
        let has_output = self.signal.has_output.get();
        self.signal.is_held.set(has_output && session.must_hold_messages(has_unanswered_requests));
        if has_output && !self.signal.is_held.get() {
            self.signal.has_output.set(session.take_hub_output(
                &mut self.shared.hub.borrow_mut(),
                max_bytes,
                output,
            ));
        }
    }

    /// The same while a command blocks, when the hub has only messages for the subscriber `id`.
    pub fn take_messages(&self, id: SubscriberId, protocol: Protocol, output: &mut Output) {
        self.signal.has_output.set(self.shared.hub.borrow_mut().take_output(
            id,
            protocol,
            CHUNK_BYTES,
            output,
        ));
    }

    /// Returns whether there is output to take, and otherwise wakes `context` once there is. Fails if the connection must close.
    pub fn poll_output(&self, context: &mut Context<'_>) -> io::Result<bool> {
        if self.signal.is_evicted.get() {
            return Err(ErrorKind::ConnectionAborted.into());
        }
        self.signal.waker.set(Some(context.waker().clone()));
        Ok(self.signal.has_output.get() && !self.signal.is_held.get())
    }
}

/// Runs the turns of a hub until it has been idle for `idle_timeout`.
async fn run_hub(shared: Rc<SharedHub>, user_name: String, idle_timeout: Duration) {
    let mut transport = LinkTransport { shared: Rc::downgrade(&shared), links: BTreeMap::new() };
    let (mut flag_changes, mut last_used_at) = (EVENT_FLAGS.subscribe(), read_clock());
    let acknowledged_count = Arc::<AtomicU64>::default();
    lock_acknowledged_counts().push(Arc::downgrade(&acknowledged_count));
    // The count is read first, so the flags include its changes.
    let read_flags = || (FLAG_CHANGE_COUNT.load(Ordering::SeqCst), get_event_flags(&user_name));
    let (mut change_count, mut event_flags) = read_flags();
    let mut timer = std::pin::pin!(sleep_until(Instant::now()));
    loop {
        if flag_changes.has_changed().unwrap_or(false) {
            flag_changes.mark_unchanged();
            (change_count, event_flags) = read_flags();
        }
        let now = read_clock();
        if !shared.signals.borrow().is_empty() {
            last_used_at = now;
        } else if now - last_used_at >= idle_timeout {
            return;
        }
        let delay = (shared.run_turn(now, event_flags, &mut transport) - now).min(IDLE_TIMEOUT);
        if acknowledged_count.load(Ordering::Relaxed) < change_count && shared.hub.borrow().is_acknowledged()
        {
            acknowledged_count.store(change_count, Ordering::SeqCst);
        }
        if delay.is_zero() {
            yield_now().await;
            continue;
        }
        if timer.is_elapsed() || Instant::now() + delay < timer.deadline() {
            timer.as_mut().reset(Instant::now() + delay);
        }
        tokio::select! {
            biased;
            () = shared.turn_request.notified() => {}
            () = &mut timer => {}
            _ = flag_changes.changed() => flag_changes.mark_changed(),
        }
    }
}

impl SharedHub {
    /// Runs the hub, wakes the connections that it names, and returns the time of its next turn.
    fn run_turn(
        &self,
        now: rushkv_types::Instant,
        event_flags: EventFlags,
        transport: &mut LinkTransport,
    ) -> rushkv_types::Instant {
        let (mut hub, signals) = (self.hub.borrow_mut(), self.signals.borrow());
        hub.set_event_flags(event_flags);
        let deadline = hub.advance_hub(now, transport);
        let limit_bytes = self.message_share.borrow_mut().update_share(hub.get_message_bytes());
        hub.set_message_limit(limit_bytes);
        let raise_flag = |id, get_flag: fn(&Signal) -> &Cell<bool>| {
            if let Some(signal) = signals.get(&id) {
                get_flag(signal).set(true);
                signal.waker.take().into_iter().for_each(Waker::wake);
            }
        };
        while let Some(id) = hub.pop_ready() {
            raise_flag(id, |signal| &signal.has_output);
        }
        while let Some(id) = hub.pop_evicted() {
            tracing::warn!(
                id,
                "closing a subscriber that reads too slowly, has lost a permission or may miss a message"
            );
            raise_flag(id, |signal| &signal.is_evicted);
        }
        deadline.max(now)
    }
}

/// The task of one link, which ends when this is dropped.
struct LinkTask {
    request_sender: mpsc::UnboundedSender<Vec<u8>>,
    handle: AbortHandle,
}

impl Drop for LinkTask {
    fn drop(&mut self) {
        self.handle.abort();
    }
}

struct LinkTransport {
    shared: Weak<SharedHub>,
    links: BTreeMap<ConnectionId, LinkTask>,
}

impl Transport for LinkTransport {
    fn open_connection(&mut self, connection: ConnectionId, address: &str) {
        self.links.retain(|_, link| !link.handle.is_finished());
        let (request_sender, request_receiver) = mpsc::unbounded_channel();
        let (shared, address) = (self.shared.clone(), address.to_owned());
        let task = spawn_local(async move {
            let result = run_link(&shared, connection, &address, request_receiver).await;
            let reason = result
                .map_or_else(|error| error.to_string(), |()| format!("{address} closed the connection"));
            remove_link_address(&shared, connection);
            update_hub(&shared, |hub| hub.handle_closed(read_clock(), connection, &reason));
        });
        self.links.insert(connection, LinkTask { request_sender, handle: task.abort_handle() });
    }

    /// A link has one outstanding request, which bounds the queue.
    fn write_connection(&mut self, connection: ConnectionId, bytes: &[u8]) -> usize {
        self.links.get(&connection).map(|link| link.request_sender.send(bytes.to_vec()));
        bytes.len()
    }

    fn close_connection(&mut self, connection: ConnectionId) {
        self.links.remove(&connection);
        remove_link_address(&self.shared, connection);
    }
}

fn remove_link_address(shared: &Weak<SharedHub>, connection: ConnectionId) {
    if let Some(shared) = shared.upgrade() {
        shared.link_addresses.borrow_mut().remove(&connection);
    }
}

/// Calls `update` and requests a turn, unless the hub has ended. A strong reference would let a new connection attach to such a hub.
fn update_hub<T>(shared: &Weak<SharedHub>, update: impl FnOnce(&mut Hub) -> T) -> Option<T> {
    let shared = shared.upgrade()?;
    shared.turn_request.notify_one();
    Some(update(&mut shared.hub.borrow_mut()))
}

async fn run_link(
    shared: &Weak<SharedHub>,
    connection: ConnectionId,
    address: &str,
    mut request_receiver: mpsc::UnboundedReceiver<Vec<u8>>,
) -> io::Result<()> {
    let Some(config) = shared.upgrade().map(|shared| shared.config.borrow().clone()) else { return Ok(()) };
    let (mut reader, mut writer) = tokio::io::split(Connection::open(address, &config).await?.into_stream());
    if let Some(shared) = shared.upgrade() {
        shared.link_addresses.borrow_mut().insert(connection, address.to_owned());
    }
    while shared.upgrade().is_some_and(|shared| shared.is_cluster_doubtful.get()) {
        tokio::time::sleep(DOUBT_CHECK_INTERVAL).await;
    }
    let read_updates = async {
        let mut buffer = vec![0; CHUNK_BYTES / 2];
        while let size @ 1.. = reader.read(&mut buffer).await? {
            update_hub(shared, |hub| hub.handle_data(read_clock(), connection, &buffer[..size]));
            // The hub runs without a pause while it has a backlog.
            while update_hub(shared, |hub| hub.accepts_data(connection)) == Some(false) {
                yield_now().await;
            }
        }
        Ok(())
    };
    let write_requests = async {
        while let Some(request) = request_receiver.recv().await {
            writer.write_all(&request).await?;
            writer.flush().await?;
        }
        Ok(())
    };
    tokio::select! {
        result = read_updates => result,
        result = write_requests => result,
    }
}
