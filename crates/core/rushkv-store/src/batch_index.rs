//! The boundaries and the times of the writes that one payload copies to a standby.
//!
//! The payload starts with a put and a deletion of a hidden key, whose value is the index. So the index changes no data, and only
//! the readers of the log know it: the change feed and the archive of a standby have each write of the active side.

use rushkv_commands::{Change, Header, Key, Keyspace, Mutation, MutationBuffer, ObjectType};
use rushkv_types::storage::StorageResult;
use rushkv_types::{Version, WallTime};

use crate::layout::build_corruption;
use crate::payload::Payload;

const INDEX_KEY: Key<'static> = Key { keyspace: Keyspace::Hidden, name: b"b" };

/// For each write, the size of its mutations, and its time minus that of its predecessor.
#[derive(Clone, Default)]
pub(crate) struct BatchIndex {
    writes: Vec<(usize, u64)>,
    last_time: WallTime,
}

fn encode_mutations(value: &[u8]) -> Vec<u8> {
    let header = Header {
        object_type: ObjectType::String,
        expires_at: None,
        version: Version::NONE,
        member_count: 0,
        value,
    };
    let mut mutations = MutationBuffer::default();
    mutations.push_change(INDEX_KEY, Change::PutHeader(header));
    mutations.push_change(INDEX_KEY, Change::DeleteHeader);
    mutations.take_bytes()
}

impl BatchIndex {
    pub fn push_write(&mut self, write: &Payload<'_>) {
        self.writes.push((write.mutations.len(), write.state.time.wrapping_sub(self.last_time)));
        self.last_time = write.state.time;
    }

    /// Returns the index, followed by the `mutations` of its writes.
    pub fn prepend_to(&self, mutations: &[u8]) -> Vec<u8> {
        if self.writes.is_empty() {
            return mutations.to_vec();
        }
        let value = postcard::to_extend(&self.writes, Vec::new()).expect("integers have an encoding");
        [&encode_mutations(&value), mutations].concat()
    }
}

/// Calls `visit` with each write in the index of `payload`, and then with its remaining mutations, which are all without an index.
pub(crate) fn visit_writes(
    mut payload: Payload<'_>,
    mut visit: impl FnMut(Payload<'_>) -> StorageResult<()>,
) -> StorageResult<()> {
    if let Some(Ok(Mutation { key, change: Change::PutHeader(header) })) = payload.iter_mutations().next()
        && key == INDEX_KEY
    {
        let create_error = || build_corruption("the index of a batch");
        let writes: Vec<(usize, u64)> = postcard::from_bytes(header.value).map_err(|_| create_error())?;
        payload.mutations =
            payload.mutations.strip_prefix(&encode_mutations(header.value)[..]).ok_or_else(create_error)?;
        let mut write = payload;
        write.state.time = 0;
        for (byte_count, time_difference) in writes {
            (write.mutations, payload.mutations) =
                payload.mutations.split_at_checked(byte_count).ok_or_else(create_error)?;
            write.state.time = write.state.time.wrapping_add(time_difference);
            // Only the first write of a batch can clear the partition.
            write.clears_partition = std::mem::take(&mut payload.clears_partition);
            visit(write)?;
        }
    }
    visit(payload)
}

#[cfg(test)]
mod tests {
    use rushkv_types::{EntryId, Epoch};

    use super::*;
    use crate::payload::PartitionState;
    use crate::{LogBatch, WriteReader};

    #[test]
    fn reader_yields_the_same_writes_from_a_batch_as_from_its_entries() {
        let (mut batch, mut expected) =
            (LogBatch::new(PartitionState::default(), 1 << 20), WriteReader::default());
        let entry = EntryId { epoch: Epoch::FIRST, version: Version(1) };
        let writes = [(5, Key::from_user(b"a")), (5, Key::from_hidden(b"h")), (300, Key::from_user(b"a"))];
        for (index, (time, key)) in writes.into_iter().enumerate() {
            let mut mutations = MutationBuffer::default();
            mutations.push_change(key, Change::DeleteHeader);
            let state = PartitionState { time, ..PartitionState::default() };
            let payload = Payload { state, clears_partition: index == 0, mutations: mutations.as_bytes() };
            assert_eq!(batch.push_entry(entry, &payload.encode_payload()), Ok(true));
            expected.push_entry(entry, &payload.encode_payload(), |_| true).unwrap();
        }
        let mut actual = WriteReader::default();
        actual.push_entry(entry, &batch.into_payload().0, |_| true).unwrap();
        assert_eq!(expected.writes.len(), 2);
        assert_eq!(format!("{:?}", actual.writes), format!("{:?}", expected.writes));
    }

    #[test]
    #[should_panic(expected = "two copied writes share a version")]
    fn known_issue_feed_of_a_standby_gives_each_write_its_own_version() {
        let mut batch = LogBatch::new(PartitionState::default(), 1 << 20);
        let (entry, mut mutations) =
            (EntryId { epoch: Epoch::FIRST, version: Version(9) }, MutationBuffer::default());
        mutations.push_change(Key::from_user(b"a"), Change::DeleteHeader);
        let payload = Payload {
            state: PartitionState::default(),
            clears_partition: false,
            mutations: mutations.as_bytes(),
        };
        (0..2).for_each(|_| assert_eq!(batch.push_entry(entry, &payload.encode_payload()), Ok(true)));
        let mut reader = WriteReader::with_separate_writes();
        reader.push_entry(entry, &batch.into_payload().0, |_| true).unwrap();
        assert!(reader.writes[0].version < reader.writes[1].version, "two copied writes share a version");
    }
}
