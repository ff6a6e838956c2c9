//! The state that reads need of each partition. See [`super::read_groups`].

use rushkv_types::{Instant, PartitionId, prefetch_value};

use super::peers::PeerIndex;

/// The required followers of a primary.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ReadGroup([u16; 4]);

/// Fills the unused positions of a [`ReadGroup`].
const NO_PEER: u16 = u16::MAX;

impl ReadGroup {
    /// Returns `None` if `peers` do not fit.
    pub(crate) fn from_peers(peers: impl Iterator<Item = PeerIndex>) -> Option<Self> {
        let mut indexes = [NO_PEER; 4];
        for (position, peer) in peers.enumerate() {
            *indexes.get_mut(position)? = u16::try_from(peer).ok().filter(|&index| index != NO_PEER)?;
        }
        indexes.sort_unstable();
        Some(Self(indexes))
    }

    #[inline]
    pub(crate) fn iter_peers(self) -> impl Iterator<Item = PeerIndex> {
        self.0.into_iter().take_while(|&index| index != NO_PEER).map(usize::from)
    }
}

/// All that a read needs of its partition. The replicas are too large to stay in the processor's cache.
#[derive(Clone, Copy, Default)]
pub(crate) struct ReadState {
    /// A copy of the required followers of a serving primary. It is reset when they change, and at a demotion.
    pub group: Option<ReadGroup>,
    /// The number of reads that this process has answered as the primary, and their latest arrival.
    pub read_count: u64,
    pub last_arrival: Instant,
}

/// The [`ReadState`] of each partition.
#[derive(Default)]
pub(crate) struct ReadStates(Vec<ReadState>);

impl ReadStates {
    #[inline]
    pub fn get_state(&self, partition: PartitionId) -> ReadState {
        self.0.get(partition.to_index()).copied().unwrap_or_default()
    }

    #[inline]
    pub fn prefetch_state(&self, partition: PartitionId) {
        self.0.get(partition.to_index()).into_iter().for_each(prefetch_value);
    }

    #[inline]
    pub fn modify_state(&mut self, partition: PartitionId) -> &mut ReadState {
        if partition.to_index() >= self.0.len() {
            self.0.resize(partition.to_index() + 1, ReadState::default());
        }
        &mut self.0[partition]
    }
}
