//! The key ranges that are compacted separately.
//!
//! A write makes one table per shard, and RocksDB ingests each just above the tables that it overlaps. Each shard thus
//! has its own stack of sorted runs, one per level, and a compaction needs free space for only one shard. The
//! boundaries are not stored: any are correct, and those of the previous process show in the tables.

use std::ops::Range;

use super::read::BLOCK_BYTES;
use super::write::MAX_SHORT_KEY_BYTES;

/// Far more than a shard has runs, because a compaction leaves empty levels below the runs that arrive meanwhile.
pub(super) const LEVEL_COUNT: usize = 128;
pub(super) const LAST_LEVEL: usize = LEVEL_COUNT - 1;
/// A table at this level or above leaves too few for new runs. Release 0.1.1 used only these levels.
pub(super) const MAX_SHALLOW_LEVEL: usize = 6;

/// One table file.
#[derive(Clone, Debug, Default)]
pub(super) struct Table {
    pub name: String,
    pub level: usize,
    pub byte_count: u64,
    pub entry_count: u64,
    pub first_key: Vec<u8>,
    pub last_key: Vec<u8>,
    /// Is `usize::MAX` if it is unknown.
    pub max_value_bytes: usize,
    /// A compaction in progress reads it.
    pub is_busy: bool,
}

impl Table {
    /// Returns about how much memory a compaction needs while it reads or writes such a table: a block as it is stored and
    /// decompressed, and the index, which has one key per block. The index of short keys is negligible.
    pub fn estimate_buffer_bytes(&self) -> u64 {
        let block_bytes = (self.byte_count / self.entry_count.max(1)).max(BLOCK_BYTES as u64);
        let key_bytes =
            self.first_key.len().max(self.last_key.len()).saturating_sub(MAX_SHORT_KEY_BYTES) as u64;
        2 * block_bytes + (self.byte_count / block_bytes * key_bytes).min(self.byte_count)
    }

    pub fn overlaps(&self, first_key: &[u8], last_key: &[u8]) -> bool {
        *self.first_key <= *last_key && *first_key <= *self.last_key
    }
}

/// The last key of each shard but the final one, in strictly ascending order.
#[derive(Clone, Debug, Default)]
pub(super) struct Boundaries(pub Vec<Vec<u8>>);

impl Boundaries {
    /// Returns a boundary after each table that no table above the last level crosses.
    pub fn from_tables(tables: &[Table]) -> Self {
        let mut upper_tables: Vec<_> = tables.iter().filter(|table| table.level < LAST_LEVEL).collect();
        upper_tables.sort_by_key(|table| &table.first_key);
        let mut keys: Vec<_> = tables.iter().map(|table| table.last_key.clone()).collect();
        keys.sort();
        keys.dedup();
        keys.pop();
        let (mut upper_tables, mut covered_key) = (upper_tables.into_iter().peekable(), &[][..]);
        keys.retain(|key| {
            while let Some(table) = upper_tables.next_if(|table| table.first_key <= *key) {
                covered_key = covered_key.max(&table.last_key);
            }
            covered_key <= key.as_slice()
        });
        Self(keys)
    }

    pub fn find_shard(&self, key: &[u8]) -> usize {
        self.0.partition_point(|boundary| boundary.as_slice() < key)
    }

    /// Like [`Self::find_shard`] for the last key of a shard, which is `None` for the final one.
    pub fn find_shard_by_end(&self, key: Option<&Vec<u8>>) -> usize {
        key.map_or(self.0.len(), |key| self.find_shard(key))
    }

    pub fn count_crossings(&self, table: &Table) -> usize {
        self.find_shard(&table.last_key) - self.find_shard(&table.first_key)
    }

    #[inline]
    pub fn is_beyond_shard(&self, index: usize, key: &[u8]) -> bool {
        self.0.get(index).is_some_and(|boundary| key > boundary.as_slice())
    }

    /// Returns the part of `range` in each shard, unless it is empty. The parts omit the boundaries themselves, because
    /// RocksDB takes the exclusive end of a deletion for a key of its table, which would then overlap the next shard.
    pub fn split_range<'a>(
        &'a self,
        range: &'a Range<Vec<u8>>,
    ) -> impl Iterator<Item = (usize, Range<Vec<u8>>)> + 'a {
        let (first_index, last_index) = (self.find_shard(&range.start), self.find_shard(&range.end));
        let clip_range = move |index: usize| {
            let start = if index == first_index {
                range.start.clone()
            } else {
                [&self.0[index - 1][..], &[0]].concat()
            };
            (index, start..if index == last_index { range.end.clone() } else { self.0[index].clone() })
        };
        (first_index..=last_index).map(clip_range).filter(|(_, part)| !part.is_empty())
    }

    /// Returns the tables that overlap each shard, and their bytes within it.
    pub fn group_tables<'a>(&self, tables: &'a [Table]) -> Vec<Vec<(&'a Table, u64)>> {
        let mut shards = vec![Vec::new(); self.0.len() + 1];
        for table in tables {
            let shards = &mut shards[self.find_shard(&table.first_key)..=self.find_shard(&table.last_key)];
            let byte_count = table.byte_count / shards.len() as u64;
            shards.iter_mut().for_each(|shard| shard.push((table, byte_count)));
        }
        shards
    }

    /// Joins shards up to `shard_bytes`, and splits those of twice that between the tables of their largest run.
    /// `tables` is sorted by level and key.
    pub fn balance_shards(&mut self, tables: &[Table], shard_bytes: u64) {
        let (mut keys, mut joined_bytes) = (Vec::new(), 0);
        for (index, shard) in self.group_tables(tables).into_iter().enumerate() {
            let byte_count: u64 = shard.iter().map(|(_, byte_count)| byte_count).sum();
            if index > 0 && joined_bytes + byte_count > shard_bytes {
                keys.push(self.0[index - 1].clone());
                joined_bytes = 0;
            }
            joined_bytes += byte_count;
            if byte_count > 2 * shard_bytes {
                let runs =
                    shard.chunk_by(|(left, _), (right, _)| left.level == right.level && left.level > 0);
                let sum_bytes =
                    |run: &&[(&Table, u64)]| run.iter().map(|(_, byte_count)| byte_count).sum::<u64>();
                let run = runs.max_by_key(sum_bytes).expect("the shard has a table");
                let part_count = (byte_count / shard_bytes).min(run.len() as u64) as usize;
                keys.extend(
                    (1..part_count).map(|part| run[part * run.len() / part_count - 1].0.last_key.clone()),
                );
                // Adjacent tables can have the same last key, because the exclusive end of a range deletion counts as one.
                keys.dedup();
                // The last table of the run may end beyond the shard, and the one before it at its boundary.
                keys.pop_if(|key| Some(&*key) == self.0.get(index));
            }
        }
        assert!(
            keys.is_sorted_by(|left, right| left < right),
            "the shard boundaries {keys:?} must ascend strictly"
        );
        self.0 = keys;
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    pub fn create_table(level: usize, mebibytes: u64, first_key: u8, last_key: u8) -> Table {
        let (name, byte_count) = (format!("{level}/{first_key}"), mebibytes << 20);
        Table {
            name,
            level,
            byte_count,
            entry_count: byte_count / 100,
            first_key: vec![first_key],
            last_key: vec![last_key],
            ..Table::default()
        }
    }

    #[test]
    fn a_restart_finds_the_boundaries_that_only_the_last_level_crosses() {
        let last_level =
            [(0, 3), (4, 6), (7, 9)].map(|(first, last)| create_table(LAST_LEVEL, 1, first, last));
        let upper_levels = [
            create_table(LAST_LEVEL - 1, 1, 0, 5),
            create_table(LAST_LEVEL - 2, 1, 1, 4),
            create_table(LAST_LEVEL - 1, 1, 6, 8),
        ];
        assert_eq!(Boundaries::from_tables(&[last_level, upper_levels].concat()).0, [[5], [8]]);
    }

    #[test]
    fn balancing_ends_with_shards_of_similar_sizes() {
        let tables: Vec<_> = (0..256).map(|key| create_table(LAST_LEVEL, 32, key as u8, key as u8)).collect();
        for mut boundaries in [Boundaries::default(), Boundaries::from_tables(&tables)] {
            (0..10).for_each(|_| boundaries.balance_shards(&tables, 256 << 20));
            assert!(boundaries.group_tables(&tables).iter().all(|shard| (8..=16).contains(&shard.len())));
        }
    }

    #[test]
    fn tables_with_the_same_last_key_make_one_boundary() {
        let tables = [(0, 4), (4, 4), (5, 9)].map(|(first, last)| create_table(LAST_LEVEL, 32, first, last));
        let mut boundaries = Boundaries::default();
        boundaries.balance_shards(&tables, 32 << 20);
        assert_eq!(boundaries.0, [[4]]);
    }

    #[test]
    fn a_shard_of_one_table_is_not_split() {
        let mut boundaries = Boundaries::default();
        boundaries.balance_shards(&[create_table(LAST_LEVEL, 1024, 1, 1)], 256 << 20);
        assert!(boundaries.0.is_empty());
    }
}
