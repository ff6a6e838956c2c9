//! Settings of the native client.

use std::fmt;

use rushkv_types::{Address, Duration};

use crate::{ClusterPin, FenceTable};

/// A longer timeout counts as this one, so that no sum or multiple overflows.
pub(crate) const MAX_TIMEOUT: Duration = Duration::from_secs(365 * 24 * 3600);

/// A user name and password. `Debug` omits the password.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Credentials {
    /// The user name.
    pub user: String,
    /// The password.
    pub password: String,
}

impl Credentials {
    /// Appends the `AUTH` command for these credentials.
    pub fn write_auth_command(&self, output: &mut Vec<u8>) {
        rushkv_resp::encode_request(output, &["AUTH", &self.user, &self.password]);
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Credentials").field("user", &self.user).finish_non_exhaustive()
    }
}

/// What a client does with a call to a partition that a standby cluster has taken over, or has not yet handed over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReferralPolicy {
    /// Sends it to the cluster that the referral names, as an application needs.
    Follow,
    /// Repeats it in the same cluster until it times out, as a server does for its own requests.
    Retry,
    /// Fails it at once, as a tool does, which changes only the cluster that its operator has named.
    Fail,
}

/// The parameters of one client.
#[derive(Clone, Debug)]
pub struct ClientSettings {
    /// Client addresses of any servers. The client learns the other addresses from them.
    pub addresses: Vec<Address>,
    /// The cluster that every server must belong to. Clones of the settings share it.
    pub cluster: ClusterPin,
    /// Whether calls may leave that cluster after a switchover.
    pub referral_policy: ReferralPolicy,
    /// Sent on every new connection.
    pub credentials: Option<Credentials>,
    /// The time for which a call is retried. The default exceeds the 10 s that a reconfiguration may take.
    pub call_timeout: Duration,
    /// If present, a write also fails once it has had no reply for this long.
    // It is off by default, because a program that calls this client sends nothing again by itself. Set it below the timeout
    // of any caller that does. See `journal/reply-timeout.md`.
    pub reply_timeout: Option<Duration>,
    /// The uncertain writes that later calls wait for. Clones of the settings share them.
    pub fences: FenceTable,
    /// A connection that leaves a handshake or a ping unanswered for this long is replaced. The value
    /// doubles after each consecutive timeout, up to four times this setting.
    pub connection_timeout: Duration,
    /// The time for which a write stays acceptable beyond its timeout. It absorbs wall clock differences.
    pub expiry_margin: Duration,
    /// The number of servers that push routes to this client.
    pub subscription_count: usize,
    /// While a server is overloaded, calls that have waited in the client for this long are refused. Set [`Duration::MAX`] for a
    /// bulk load that does not bound its concurrency.
    pub max_queue_delay: Duration,
    /// The largest number of unfinished calls.
    pub max_call_count: usize,
    /// The largest total size of the requests of unfinished calls.
    pub max_request_bytes: usize,
    /// Whether a late read also goes to a backup.
    pub hedges_reads: bool,
    /// Whether reads of a hot slot go to its backups while that is faster.
    pub spreads_hot_keys: bool,
    /// Whether identical reads that have not been sent share one request.
    pub shares_reads: bool,
    /// Reads go to a member in this zone, if there is one.
    // It is off by default, because a backup's confirmation still crosses zones and adds a round trip. Set it where the
    // bytes of replies between zones are expensive. See `journal/hedging.md`.
    pub zone: Option<String>,
}

impl ClientSettings {
    /// Lowers the timeouts to [`MAX_TIMEOUT`].
    pub(crate) fn limit_timeouts(&mut self) {
        let timeouts = [&mut self.call_timeout, &mut self.connection_timeout, &mut self.expiry_margin];
        timeouts
            .into_iter()
            .chain(&mut self.reply_timeout)
            .for_each(|timeout| *timeout = MAX_TIMEOUT.min(*timeout));
    }

    /// Returns `addresses`, followed by the other servers that a client with a clone of these settings has learned.
    pub fn list_known_addresses(&self) -> Vec<Address> {
        let mut learned_addresses = self.cluster.list_addresses();
        learned_addresses.retain(|address| !self.addresses.contains(address));
        [self.addresses.clone(), learned_addresses].concat()
    }

    /// Returns the default settings for a cluster that has a server at one of `addresses`.
    pub fn new(addresses: Vec<Address>) -> Self {
        Self {
            addresses,
            cluster: ClusterPin::default(),
            referral_policy: ReferralPolicy::Follow,
            credentials: None,
            call_timeout: Duration::from_secs(15),
            reply_timeout: None,
            fences: FenceTable::default(),
            connection_timeout: Duration::from_secs(1),
            expiry_margin: Duration::from_secs(30),
            subscription_count: 3,
            max_queue_delay: rushkv_admission::tuning::MAX_QUEUE_DELAY,
            max_call_count: 1 << 19,
            max_request_bytes: 256 << 20,
            hedges_reads: true,
            spreads_hot_keys: true,
            shares_reads: true,
            zone: None,
        }
    }
}
