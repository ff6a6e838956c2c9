//! A directory of files with a page cache.
//!
//! Every file has cached and durable contents, and the directory has cached and durable entries. A power
//! loss keeps an arbitrary part of what was not synced. A failed sync marks the pages clean without writing
//! them, as Linux does, so reads keep returning data that the next power loss removes.

use std::collections::BTreeMap;
use std::ops::Range;

use rushkv_types::Random;

use super::sparse::SparseBytes;

type Inode = u64;

#[derive(Clone, Default)]
struct File {
    cached: SparseBytes,
    durable: SparseBytes,
    dirty_ranges: Vec<Range<usize>>,
}

/// A creation, a rename or a removal, which a power loss keeps or drops as a whole.
#[derive(Clone)]
struct DirectoryOperation {
    inode: Inode,
    old_name: Option<String>,
    new_name: Option<String>,
}

impl DirectoryOperation {
    fn apply_to(&self, entries: &mut BTreeMap<String, Inode>) {
        if self.old_name.is_some() {
            entries.retain(|_, inode| *inode != self.inode);
        }
        if let Some(name) = &self.new_name {
            entries.insert(name.clone(), self.inode);
        }
    }
}

/// The state of one log directory.
#[derive(Clone, Default)]
pub struct Filesystem {
    files: BTreeMap<Inode, File>,
    cached_entries: BTreeMap<String, Inode>,
    durable_entries: BTreeMap<String, Inode>,
    pending_operations: Vec<DirectoryOperation>,
    next_inode: Inode,
    /// The most recently synced ranges, oldest first. Searches and bit flips start with them.
    synced_ranges: Vec<(Inode, Range<usize>)>,
}

const MAX_SYNCED_RANGE_COUNT: usize = 64;

impl Filesystem {
    /// Returns the name and the size of every file.
    pub fn list_files(&self) -> Vec<(String, u64)> {
        let describe =
            |(name, inode): (&String, _)| (name.clone(), self.files[inode].cached.get_length() as u64);
        self.cached_entries.iter().map(describe).collect()
    }

    /// Returns the cached contents of `name`.
    pub fn get_contents(&self, name: &str) -> Option<Vec<u8>> {
        self.cached_entries.get(name).map(|inode| self.files[inode].cached.read_all())
    }

    /// Writes to the page cache, creating or extending the file if necessary.
    pub fn write_at(&mut self, name: &str, offset: usize, bytes: &[u8]) {
        let inode = self.cached_entries.get(name).copied().unwrap_or_else(|| {
            self.next_inode += 1;
            self.record_operation(self.next_inode, None, Some(name));
            self.next_inode
        });
        let file = self.files.entry(inode).or_default();
        file.dirty_ranges.push(offset..offset + bytes.len());
        file.cached.write_at(offset, bytes);
    }

    /// Marks the dirty pages of `name` clean, and makes them durable if `is_successful`. Returns `None` if
    /// the file does not exist.
    pub fn sync_file(&mut self, name: &str, is_successful: bool) -> Option<()> {
        let inode = *self.cached_entries.get(name)?;
        let file = self.files.get_mut(&inode)?;
        if is_successful {
            file.durable.extend_to(file.cached.get_length());
            for range in &file.dirty_ranges {
                file.durable.copy_range(&file.cached, range.clone());
                self.synced_ranges.push((inode, range.clone()));
            }
            if self.synced_ranges.len() > 2 * MAX_SYNCED_RANGE_COUNT {
                self.synced_ranges.drain(..MAX_SYNCED_RANGE_COUNT);
            }
        }
        file.dirty_ranges.clear();
        Some(())
    }

    /// Renames `old_name`, or removes it if `new_name` is `None`. Returns `None` if it does not exist.
    pub fn move_file(&mut self, old_name: &str, new_name: Option<&str>) -> Option<()> {
        let inode = *self.cached_entries.get(old_name)?;
        self.record_operation(inode, Some(old_name), new_name);
        Some(())
    }

    fn record_operation(&mut self, inode: Inode, old_name: Option<&str>, new_name: Option<&str>) {
        let (old_name, new_name) = (old_name.map(str::to_owned), new_name.map(str::to_owned));
        let operation = DirectoryOperation { inode, old_name, new_name };
        operation.apply_to(&mut self.cached_entries);
        self.pending_operations.push(operation);
    }

    /// Makes all directory operations durable.
    pub fn sync_directory(&mut self) {
        for operation in self.pending_operations.drain(..) {
            operation.apply_to(&mut self.durable_entries);
        }
        let mut linked_inodes: Vec<_> = self.durable_entries.values().copied().collect();
        linked_inodes.sort_unstable();
        self.files.retain(|inode, _| linked_inodes.binary_search(inode).is_ok());
    }

    /// Discards the page cache after writing back a random part of it.
    pub fn lose_power(&mut self, random: &mut Random) {
        let kept_quarters = random.draw_below(5);
        for operation in &self.pending_operations {
            if random.draw_chance(kept_quarters, 4) {
                operation.apply_to(&mut self.durable_entries);
            }
        }
        self.files.values_mut().for_each(|file| tear_dirty_ranges(file, random));
        self.discard_cache();
    }

    /// Returns a copy without the unsynced changes.
    pub fn copy_durable_state(&self) -> Self {
        let mut copy = self.clone();
        copy.discard_cache();
        copy
    }

    fn discard_cache(&mut self) {
        for file in self.files.values_mut() {
            file.cached.clone_from(&file.durable);
            file.dirty_ranges.clear();
        }
        self.cached_entries.clone_from(&self.durable_entries);
        self.pending_operations.clear();
        self.sync_directory();
    }

    /// Flips bits in `byte_count` consecutive bytes of recently synced data. Returns false if there is none.
    pub fn flip_bits(&mut self, random: &mut Random, byte_count: usize) -> bool {
        self.synced_ranges.retain(|(inode, range)| self.files.contains_key(inode) && !range.is_empty());
        let window = (self.synced_ranges.len() as u64).min(1 << random.draw_below(8));
        let Some((inode, range)) = self.synced_ranges.iter().nth_back(random.draw_below(window) as usize)
        else {
            return false;
        };
        let file = self.files.get_mut(inode).expect("ranges of removed files were dropped");
        // Most of a synced range is padding, in which a flip has no effect.
        let synced_bytes = file.durable.read_range(range.clone());
        let used_length =
            synced_bytes.iter().rposition(|&byte| byte != 0).map_or(range.len(), |index| index + 1);
        let start = range.start + random.draw_below(used_length as u64) as usize;
        for index in start..file.durable.get_length().min(start + byte_count) {
            let mask = 1 << random.draw_below(8);
            for contents in [&mut file.durable, &mut file.cached] {
                contents.write_at(index, &[contents.read_range(index..index + 1)[0] ^ mask]);
            }
        }
        true
    }

    /// Returns whether `bytes` occur in the durable contents of a file that has a durable name.
    pub fn contains_durably(&self, bytes: &[u8]) -> bool {
        let finder = memchr::memmem::Finder::new(bytes);
        let get_durable_contents = |inode: &Inode| {
            self.durable_entries.values().any(|linked| linked == inode).then(|| &self.files[inode].durable)
        };
        let mut recent_ranges = self.synced_ranges.iter().rev().take(8);
        recent_ranges.any(|(inode, range)| {
            get_durable_contents(inode)
                .is_some_and(|contents| finder.find(&contents.read_range(range.clone())).is_some())
        }) || self
            .durable_entries
            .values()
            .any(|inode| finder.find(&self.files[inode].durable.read_all()).is_some())
    }
}

/// Leaves each block of each dirty range old, new or filled with random bytes.
fn tear_dirty_ranges(file: &mut File, random: &mut Random) {
    if file.dirty_ranges.is_empty() {
        return;
    }
    let (mut durable, cached) = (file.durable.read_all(), file.cached.read_all());
    let (old_length, new_length) = (durable.len() as u64, cached.len() as u64);
    let length = [old_length, new_length, random.draw_between(old_length, new_length)];
    durable.resize(length[random.draw_below(3) as usize] as usize, 0);
    let block_bytes = [16, 512, 4096][random.draw_below(3) as usize];
    let kept_quarters = random.draw_below(5);
    for range in &file.dirty_ranges {
        let end = range.end.min(durable.len());
        for block_start in (range.start..end).step_by(block_bytes) {
            let block = block_start..end.min(block_start + block_bytes);
            if random.draw_chance(kept_quarters, 4) {
                durable[block.clone()].copy_from_slice(&cached[block]);
            } else if random.draw_chance(1, 8) {
                durable[block].fill_with(|| random.draw_u64() as u8);
            }
        }
    }
    file.durable.write_at(0, &durable);
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn create_synced_file(name: &str, contents: &[u8]) -> Filesystem {
        let mut filesystem = Filesystem::default();
        filesystem.write_at(name, 0, contents);
        filesystem.sync_file(name, true);
        filesystem.sync_directory();
        filesystem
    }

    #[test]
    fn power_loss_keeps_synced_bytes_and_tears_the_rest() {
        let mut tails = BTreeSet::new();
        for seed in 0..200 {
            let mut filesystem = create_synced_file("a", b"synced");
            filesystem.write_at("a", 6, &[7; 64]);
            filesystem.lose_power(&mut Random::new(seed));
            let contents = filesystem.get_contents("a").unwrap();
            assert_eq!(&contents[..6], b"synced");
            tails.insert(contents[6..].to_vec());
        }
        assert!(tails.contains(&Vec::new()) && tails.contains(&vec![7; 64]));
        assert!(tails.iter().any(|tail| tail.first() == Some(&0) && tail.last() == Some(&7)));
    }

    #[test]
    fn power_loss_can_undo_an_unsynced_rename() {
        let mut names = BTreeSet::new();
        for seed in 0..50 {
            let mut filesystem = create_synced_file("a", b"x");
            filesystem.move_file("a", Some("b"));
            filesystem.lose_power(&mut Random::new(seed));
            names.insert(filesystem.list_files());
        }
        assert_eq!(names, BTreeSet::from([vec![("a".to_owned(), 1)], vec![("b".to_owned(), 1)]]));
    }

    #[test]
    fn retried_sync_does_not_persist_the_pages_of_a_failed_sync() {
        let mut filesystem = create_synced_file("a", b"old");
        filesystem.write_at("a", 0, b"new");
        filesystem.sync_file("a", false);
        filesystem.sync_file("a", true);
        assert_eq!(filesystem.get_contents("a"), Some(b"new".to_vec()));
        assert!(!filesystem.contains_durably(b"new"));
        filesystem.discard_cache();
        assert_eq!(filesystem.get_contents("a"), Some(b"old".to_vec()));
    }

    #[test]
    fn bytes_are_durable_only_under_a_durable_name() {
        let mut filesystem = Filesystem::default();
        filesystem.write_at("a", 0, b"entry");
        filesystem.sync_file("a", true);
        assert!(!filesystem.contains_durably(b"entry"));
        filesystem.sync_directory();
        assert!(filesystem.contains_durably(b"entry"));
    }
}
