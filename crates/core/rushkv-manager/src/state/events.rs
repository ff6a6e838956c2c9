//! The bounded log of reconfigurations and their reasons.

use std::collections::VecDeque;

use rushkv_types::{PartitionId, WallTime};
use serde::{Deserialize, Serialize};

use super::Effects;
use crate::admin::ClusterEvent;

const MAX_EVENT_COUNT: usize = 256;

/// The number of partitions that one event lists.
const MAX_LISTED_PARTITION_COUNT: usize = 8;

/// Changes with one description share an event for this long. One fault changes hundreds of partitions.
const MERGE_WINDOW_MS: WallTime = 2_000;

/// The latest events, oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct EventLog {
    events: VecDeque<ClusterEvent>,
    time: WallTime,
}

impl EventLog {
    /// Sets the time of the events that follow.
    pub fn set_time(&mut self, time: WallTime) {
        self.time = time;
    }

    /// Records a change, to `partition` if it concerns one.
    pub fn record_event(
        &mut self,
        description: String,
        partition: Option<PartitionId>,
        effects: &mut Effects,
    ) {
        let recent_events = self.events.iter_mut().rev();
        let mut recent_events =
            recent_events.take_while(|event| event.time_ms.abs_diff(self.time) < MERGE_WINDOW_MS);
        if let Some(partition) = partition
            && let Some(event) = recent_events.find(|event| event.description == description)
        {
            event.partition_count = event.partition_count.saturating_add(1);
            if event.partitions.len() < MAX_LISTED_PARTITION_COUNT {
                event.partitions.push(partition);
            }
            return;
        }
        if self.events.len() == MAX_EVENT_COUNT {
            self.events.pop_front();
        }
        effects.descriptions.push(description.clone());
        self.events.push_back(ClusterEvent {
            time_ms: self.time,
            description,
            partition_count: u32::from(partition.is_some()),
            partitions: partition.into_iter().collect(),
        });
    }

    /// Iterates over the events, oldest first.
    pub fn iter_events(&self) -> impl Iterator<Item = &ClusterEvent> {
        self.events.iter()
    }
}
