//! The partitions that the next tick visits. All others cost nothing per tick.
//!
//! Each write adds its partition, and most commit before the tick. The list has its own table of states, so that it
//! drops those partitions without a cache miss on their replicas.

use rushkv_types::PartitionId;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum WatchState {
    #[default]
    Unlisted,
    Listed,
    /// The partition is still in the list, but needs no tick.
    Cancelled,
}

#[derive(Default)]
pub(crate) struct WatchList {
    partitions: Vec<PartitionId>,
    /// Indexed by partition.
    states: Vec<WatchState>,
}

impl WatchList {
    pub fn is_empty(&self) -> bool {
        self.partitions.is_empty()
    }

    #[inline]
    pub fn add_partition(&mut self, partition: PartitionId) {
        if partition.to_index() >= self.states.len() {
            self.states.resize(partition.to_index() + 1, WatchState::Unlisted);
        }
        if std::mem::replace(&mut self.states[partition], WatchState::Listed) == WatchState::Unlisted {
            self.partitions.push(partition);
        }
    }

    #[inline]
    pub fn cancel_tick(&mut self, partition: PartitionId) {
        if let Some(state @ WatchState::Listed) = self.states.get_mut(partition.to_index()) {
            *state = WatchState::Cancelled;
        }
    }

    /// Returns the partitions that need a tick.
    pub fn list_partitions(&self) -> Vec<PartitionId> {
        self.partitions.iter().copied().filter(|&each| self.states[each] == WatchState::Listed).collect()
    }

    /// Empties the list, and returns the partitions that need a tick. Call [`Self::finish_tick`] for each of them.
    pub fn take_partitions(&mut self) -> Vec<PartitionId> {
        let mut partitions = std::mem::take(&mut self.partitions);
        partitions.retain(|&partition| {
            let state = &mut self.states[partition];
            if *state == WatchState::Cancelled {
                *state = WatchState::Unlisted;
            }
            *state == WatchState::Listed
        });
        partitions
    }

    pub fn finish_tick(&mut self, partition: PartitionId, needs_another_tick: bool) {
        self.states[partition] = WatchState::Unlisted;
        if needs_another_tick {
            self.add_partition(partition);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cancelled_partition_is_visited_once_if_it_is_added_again() {
        let (mut list, [first, second]) = (WatchList::default(), [3, 1].map(PartitionId));
        for partition in [first, second] {
            list.add_partition(partition);
            list.cancel_tick(partition);
        }
        list.add_partition(second);
        assert_eq!(list.list_partitions(), [second]);
        assert_eq!(list.take_partitions(), [second]);
        list.finish_tick(second, true);
        list.add_partition(first);
        assert_eq!(list.take_partitions(), [second, first]);
    }
}
