//! Feeds edited tables to the table reader, which must decline or return entries, and never panic.

use std::fs::{self, File};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rushkv_types::storage::{OBJECT_PREFIX_BYTES, Scan};
use rust_rocksdb::{Options, SstFileWriter};
use rustix::fs::{MemfdFlags, memfd_create};

use super::block::{BlockFile, ReadMode};
use super::builder::{TableBuilder, TableOrigin};
use super::cursor::merge_runs;
use super::table::{MetadataBudget, Table, read_deletions};
use super::table_set::TableSet;
use crate::descriptors::DescriptorPool;
use crate::table_file::TableFile;
use crate::{EngineSettings, build_options};

const OBJECT_COUNT: u8 = 6;
const ELEMENT_COUNT: u8 = 20;
const CHECKSUM_BYTES: usize = 4;

/// A valid table in memory.
struct Sample {
    file: File,
    path: PathBuf,
    contents: Vec<u8>,
    /// The bytes that each checksum covers. It follows them.
    blocks: Vec<Range<usize>>,
    /// Computes the checksums of this table.
    block_file: BlockFile,
}

/// The logic of the fuzz target `table_reader`.
pub struct TableFuzzer {
    samples: [Sample; 2],
}

fn build_key(object: u8, element: u8) -> Vec<u8> {
    [&[object; OBJECT_PREFIX_BYTES][..], &[element]].concat()
}

fn iter_operations() -> impl Iterator<Item = (Vec<u8>, Option<[u8; 200]>)> {
    let build_operation =
        |object, element| (build_key(object, element), (element % 5 > 0).then_some([element; 200]));
    (0..OBJECT_COUNT)
        .flat_map(move |object| (0..ELEMENT_COUNT).map(move |element| build_operation(object, element)))
}

fn write_checkpoint_table(path: &Path) -> std::io::Result<()> {
    let mut builder = TableBuilder::new(TableFile::create(path, None)?, TableOrigin::Checkpoint);
    iter_operations()
        .try_for_each(|(key, value)| builder.push_entry(&key, 0, value.as_ref().map(|value| &value[..])))?;
    builder.delete_range(&(build_key(0, 0)..build_key(0, ELEMENT_COUNT)));
    builder.finish_table().map(drop)
}

fn write_rocksdb_table(path: &Path, options: &Options) -> Result<(), rust_rocksdb::Error> {
    let mut writer = SstFileWriter::create(options);
    writer.open(path)?;
    iter_operations().try_for_each(|(key, value)| match value {
        Some(value) => writer.put(key, value),
        None => writer.delete(key),
    })?;
    writer.delete_range(build_key(0, 0), build_key(0, ELEMENT_COUNT))?;
    writer.finish()
}

impl Sample {
    fn new(write_table: impl FnOnce(&Path)) -> Self {
        let file =
            File::from(memfd_create("table", MemfdFlags::CLOEXEC).expect("memory files are available"));
        let path = PathBuf::from(format!("/proc/self/fd/{}", file.as_raw_fd()));
        write_table(&path);
        let contents = fs::read(&path).expect("the table is readable");
        let (block_file, _) = BlockFile::open(&path, false).expect("the table is valid");
        let mut blocks = Vec::<Range<usize>>::new();
        for end in 1..contents.len() - CHECKSUM_BYTES {
            let start = blocks.last().map_or(0, |block| block.end + CHECKSUM_BYTES).min(end);
            let checksum = block_file.compute_checksum(&contents[start..end], start);
            if checksum.is_some_and(|checksum| contents[end..].starts_with(&checksum.to_le_bytes())) {
                blocks.push(start..end);
            }
        }
        Self { file, path, contents, blocks, block_file }
    }

    /// Each of `edits` is the index of a block, an offset within it, and a new byte. The checksums stay correct.
    fn write_edits(&self, edits: &[[u8; 4]]) {
        let mut contents = self.contents.clone();
        for &[block_index, low_byte, high_byte, byte] in edits {
            let block = self.blocks[usize::from(block_index) % self.blocks.len()].clone();
            contents[block.start + usize::from(u16::from_le_bytes([low_byte, high_byte])) % block.len()] =
                byte;
            let checksum = self.block_file.compute_checksum(&contents[block.clone()], block.start);
            contents[block.end..][..CHECKSUM_BYTES]
                .copy_from_slice(&checksum.expect("no block is empty").to_le_bytes());
        }
        self.file.write_all_at(&contents, 0).expect("the table is writable");
    }
}

impl Default for TableFuzzer {
    /// Writes one table in the format of checkpoints, and one in that of RocksDB's own compactions.
    fn default() -> Self {
        let settings = EngineSettings {
            block_cache_bytes: 4 << 20,
            metadata_bytes: 4 << 20,
            checkpoint_bytes: 4 << 20,
            uses_direct_io: false,
        };
        let samples = [
            Sample::new(|path| write_checkpoint_table(path).expect("the operations are valid")),
            Sample::new(|path| {
                write_rocksdb_table(path, &build_options(settings)).expect("the operations are valid")
            }),
        ];
        Self { samples }
    }
}

impl TableFuzzer {
    /// Scans each object of a table with the edits that `input` encodes, and returns the number of entries.
    pub fn read_edited_table(&self, input: &[u8]) -> usize {
        let Some((&sample_index, edits)) = input.split_first() else { return 0 };
        let sample = &self.samples[usize::from(sample_index) % self.samples.len()];
        sample.write_edits(edits.as_chunks().0);
        read_deletions(&sample.path);
        let budget = Arc::new(MetadataBudget::new(1 << 20, DescriptorPool::new(1)));
        let table = Table::new(sample.path.clone(), [Vec::new(), build_key(OBJECT_COUNT, 0)], budget, false);
        let (tables, mut entry_count) = (TableSet::new(vec![vec![Arc::new(table)]]), 0);
        for object in 0..OBJECT_COUNT {
            let (start, end) = (build_key(object, 0), build_key(object, ELEMENT_COUNT));
            let scan = Scan { start: &start, end: &end, is_reverse: false, snapshot: None };
            let mut count_entry = |_: &[u8], _: &[u8]| {
                entry_count += 1;
                true
            };
            merge_runs(&tables, scan, &mut ReadMode::Blocking, &mut count_entry).ok();
        }
        entry_count
    }
}

#[cfg(test)]
mod tests {
    use rushkv_types::Random;

    use super::super::block::BlockHandle;
    use super::*;

    #[test]
    fn a_block_beyond_the_end_of_its_file_is_declined() {
        let handle =
            BlockHandle::take_handle(&mut &[0, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x7f][..]).unwrap();
        assert!(
            TableFuzzer::default().samples[0]
                .block_file
                .read_block(handle, &mut ReadMode::Blocking)
                .is_none()
        );
    }

    #[test]
    fn edited_tables_cause_no_panic() {
        let (fuzzer, mut random) = (TableFuzzer::default(), Random::new(1));
        for Sample { blocks, contents, .. } in &fuzzer.samples {
            assert!(
                blocks.last().unwrap().end + 100 > contents.len(),
                "only the footer follows the last block"
            );
        }
        // The first object is within the deleted range, and so is declined.
        assert_eq!([0, 1].map(|sample_index| fuzzer.read_edited_table(&[sample_index])), [5 * 16; 2]);
        for _ in 0..20_000 {
            let mut input = vec![random.draw_u64() as u8];
            let [block_index, low_byte, high_byte, ..] = random.draw_u64().to_le_bytes();
            // Consecutive bytes of 0xff make a large varint.
            let is_varint = random.draw_chance(1, 2);
            for offset in 0..random.draw_between(1, 10) as u8 {
                let byte = if is_varint { 0xff } else { random.draw_u64() as u8 };
                input.extend([block_index, low_byte.wrapping_add(offset), high_byte, byte]);
            }
            fuzzer.read_edited_table(&input);
        }
    }
}
