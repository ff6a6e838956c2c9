//! The settings of one manager.

use rushkv_log::LogSettings;
use rushkv_types::{Address, Duration, FeatureVersion};

/// The settings of one manager. All managers of a cluster must use the same `election_timeout`.
#[derive(Clone, Debug)]
pub struct ManagerSettings {
    /// The address at which servers and other managers reach this manager.
    pub address: Address,
    /// The addresses of all managers, including this one.
    pub managers: Vec<Address>,
    /// The shortest leader silence that starts an election. The longest is 1.8 times this value.
    pub election_timeout: Duration,
    /// The heartbeat silence after which a server counts as down.
    pub absence_timeout: Duration,
    /// How long a server may be down or unfit before its replicas are rebuilt elsewhere.
    pub replacement_timeout: Duration,
    /// How long a server must work before it receives primaries. Doubles with each recent fault.
    pub stability_period: Duration,
    /// The usual number of servers in a placement group, at least 3.
    pub placement_group_size: usize,
    /// The largest number of servers that the leader updates without relays.
    pub max_direct_server_count: usize,
    /// The number of log bytes after which the state file is rewritten and the log is trimmed.
    pub checkpoint_bytes: usize,
    /// The number of applied Raft entries kept for lagging followers.
    pub retained_entry_count: usize,
    /// The sizes of the log's files.
    pub log: LogSettings,
    /// The highest feature version that the manager supports. The simulator lowers it to emulate an earlier release.
    pub max_feature_version: FeatureVersion,
    /// The feature version of a cluster that this manager creates, if all managers support it.
    pub initial_feature_version: FeatureVersion,
}

impl ManagerSettings {
    /// Returns the default settings for the manager at `address`.
    pub fn new(address: Address, managers: Vec<Address>) -> Self {
        Self { address, managers, ..Self::default() }
    }
}

impl Default for ManagerSettings {
    fn default() -> Self {
        Self {
            address: Address::new(),
            managers: Vec::new(),
            election_timeout: Duration::from_millis(200),
            absence_timeout: Duration::from_secs(1),
            replacement_timeout: Duration::from_secs(60),
            stability_period: Duration::from_secs(2),
            placement_group_size: rushkv_placement::DEFAULT_GROUP_SIZE,
            max_direct_server_count: 32,
            checkpoint_bytes: 4 << 20,
            retained_entry_count: 1024,
            log: LogSettings { segment_bytes: 2 << 20, max_spare_segments: 4, ..LogSettings::default() },
            max_feature_version: FeatureVersion::LATEST,
            initial_feature_version: FeatureVersion::LATEST,
        }
    }
}
