//! Writes the blocks of a table with their trailers, and its footer.

use std::fs::File;
use std::io;

use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use super::block::{
    BlockHandle, FOOTER_BYTES, FORMAT_VERSION, LZ4_COMPRESSION, MAGIC_NUMBER, NO_COMPRESSION, XXH3_CHECKSUM,
    finish_checksum,
};
use super::block_builder::push_varint;
use crate::table_file::TableFile;

/// Follows the type of checksum in a footer of version 6 or later.
const EXTENDED_MAGIC_NUMBER: [u8; 4] = [0x3e, 0, 0x7a, 0];
/// A block is stored compressed if that saves this fraction of it.
const MIN_SAVING_DIVISOR: usize = 8;

/// See the module documentation.
pub(super) struct BlockWriter {
    file: TableFile,
    /// Makes the checksums of each file and offset differ. It is not 0.
    checksum_base: u32,
    compressed_block: Vec<u8>,
}

/// Replaces `output` with the compressed form of `block`, and returns whether that is small enough.
fn compress_block(block: &[u8], output: &mut Vec<u8>) -> bool {
    let Ok(input_length) = i32::try_from(block.len()) else { return false };
    output.clear();
    push_varint(output, block.len() as u64);
    // SAFETY: the call takes only an integer.
    let max_length = unsafe { lz4_sys::LZ4_compressBound(input_length) };
    output.reserve(max_length as usize);
    // SAFETY: both lengths are those of their buffers, and the call initializes as many bytes as it returns.
    unsafe {
        let (source, destination) = (block.as_ptr().cast(), output.spare_capacity_mut().as_mut_ptr().cast());
        let length = lz4_sys::LZ4_compress_default(source, destination, input_length, max_length);
        output.set_len(output.len() + length as usize);
        length > 0 && output.len() <= block.len() - block.len() / MIN_SAVING_DIVISOR
    }
}

impl BlockWriter {
    pub fn new(file: TableFile, checksum_base: u32) -> Self {
        Self { file, checksum_base, compressed_block: Vec::new() }
    }

    #[inline]
    pub fn get_byte_count(&self) -> u64 {
        self.file.get_byte_count()
    }

    pub fn write_block(&mut self, block: &[u8]) -> io::Result<BlockHandle> {
        self.write_stored_block(&[block], xxh3_64(block), NO_COMPRESSION)
    }

    /// Writes the concatenation of `parts` as one block.
    pub fn write_block_parts(&mut self, parts: &[&[u8]]) -> io::Result<BlockHandle> {
        let mut hasher = Xxh3Default::new();
        parts.iter().for_each(|part| hasher.update(part));
        self.write_stored_block(parts, hasher.digest(), NO_COMPRESSION)
    }

    pub fn write_compressed_block(&mut self, block: &[u8]) -> io::Result<BlockHandle> {
        let mut output = std::mem::take(&mut self.compressed_block);
        let result = match compress_block(block, &mut output) {
            true => self.write_stored_block(&[&output], xxh3_64(&output), LZ4_COMPRESSION),
            false => self.write_block(block),
        };
        self.compressed_block = output;
        result
    }

    fn write_stored_block(&mut self, parts: &[&[u8]], hash: u64, compression: u8) -> io::Result<BlockHandle> {
        let (offset, length) = (self.get_byte_count() as usize, parts.iter().map(|part| part.len()).sum());
        let checksum = finish_checksum(hash, compression, self.checksum_base, offset).to_le_bytes();
        parts
            .iter()
            .chain(&[&[compression][..], &checksum])
            .try_for_each(|part| self.file.append_bytes(part))?;
        Ok(BlockHandle { offset, length })
    }

    /// Writes the block that `names` the metadata, and the footer. Returns the file and its size.
    pub fn finish_file(mut self, names: &[u8]) -> io::Result<(File, u64)> {
        self.write_block(names)?;
        let mut footer = [0; FOOTER_BYTES];
        footer[0] = XXH3_CHECKSUM;
        footer[1..5].copy_from_slice(&EXTENDED_MAGIC_NUMBER);
        footer[9..13].copy_from_slice(&self.checksum_base.to_le_bytes());
        footer[13..17].copy_from_slice(&(names.len() as u32).to_le_bytes());
        footer[41..45].copy_from_slice(&FORMAT_VERSION.to_le_bytes());
        footer[45..].copy_from_slice(&MAGIC_NUMBER.to_le_bytes());
        let [bytes @ .., last_byte] = footer;
        let checksum =
            finish_checksum(xxh3_64(&bytes), last_byte, self.checksum_base, self.get_byte_count() as usize);
        footer[5..9].copy_from_slice(&checksum.to_le_bytes());
        self.file.append_bytes(&footer)?;
        let byte_count = self.get_byte_count();
        Ok((self.file.finish_file()?, byte_count))
    }
}
