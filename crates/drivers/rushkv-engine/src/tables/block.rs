//! The blocks of a table in RocksDB's block-based format, version 7. Every function returns `None` to decline.

use std::fs::{File, OpenOptions};
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use rushkv_runtime::{BlockRead, BlockState, DIRECT_ALIGNMENT, FetchedBlocks};
use rustix::fs::{Advice, fadvise};
use xxhash_rust::xxh3::xxh3_64;

use super::block_builder::push_varint;
use super::key_index::{KeyIndex, KeyIndexBuilder};

pub(crate) const FORMAT_VERSION: u32 = 7;
pub(super) const MAGIC_NUMBER: u64 = 0x88e2_41b7_85f4_cff7;
pub(super) const FOOTER_BYTES: usize = 53;
pub(super) const XXH3_CHECKSUM: u8 = 4;
/// The type of compression, and the checksum.
const TRAILER_BYTES: usize = 5;
pub(super) const NO_COMPRESSION: u8 = 0;
pub(super) const LZ4_COMPRESSION: u8 = 4;
/// The higher bits of the restart count select other layouts.
const MAX_RESTART_COUNT: usize = (1 << 28) - 1;
/// The type and the sequence number that follow a key.
pub(super) const KEY_SUFFIX_BYTES: usize = 8;
pub(super) const DELETION_TYPE: u8 = 0;
pub(super) const VALUE_TYPE: u8 = 1;
pub(super) const RANGE_DELETION_TYPE: u8 = 15;

/// The size of the buffer of a [`SequentialReader`].
const READ_AHEAD_BYTES: usize = 256 << 10;

/// What a scan may wait for.
pub(super) enum ReadMode<'a> {
    Blocking,
    /// Only the page cache and `blocks` are read. Any other block is requested there.
    Fetching {
        remaining_bytes: usize,
        blocks: &'a mut FetchedBlocks,
    },
}

/// The number of files that have been opened.
static FILE_COUNT: AtomicU64 = AtomicU64::new(0);

/// The position of a block, without its trailer.
#[derive(Clone, Copy, Default)]
pub(super) struct BlockHandle {
    pub offset: usize,
    pub length: usize,
}

impl BlockHandle {
    pub fn take_handle(bytes: &mut &[u8]) -> Option<Self> {
        Some(Self { offset: take_varint(bytes)?, length: take_varint(bytes)? })
    }

    pub fn encode_into(self, bytes: &mut Vec<u8>) {
        push_varint(bytes, self.offset as u64);
        push_varint(bytes, self.length as u64);
    }
}

#[inline]
pub(super) fn take_varint(bytes: &mut &[u8]) -> Option<usize> {
    if let [byte @ ..0x80, rest @ ..] = *bytes {
        *bytes = rest;
        return Some(usize::from(*byte));
    }
    let mut value = 0;
    for shift in (0..usize::BITS).step_by(7) {
        let byte = *bytes.split_off_first()?;
        value |= usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

#[inline]
fn read_u32(bytes: &[u8], offset: usize) -> Option<u32> {
    bytes.get(offset..)?.first_chunk().copied().map(u32::from_le_bytes)
}

/// Returns the checksum of the bytes at `offset`, from their last byte and the `hash` of the others.
pub(super) fn finish_checksum(hash: u64, last_byte: u8, checksum_base: u32, offset: usize) -> u32 {
    let checksum = hash as u32 ^ u32::from(last_byte).wrapping_mul(0x6b90_83d9);
    checksum.wrapping_add(checksum_base ^ (offset as u32).wrapping_add((offset >> 32) as u32))
}

/// The file of a table.
pub(super) struct BlockFile {
    file: Arc<File>,
    /// It is unique within the process.
    id: u64,
    byte_count: usize,
    alignment: usize,
    /// Makes the checksums of each file and offset differ.
    checksum_base: u32,
}

impl BlockFile {
    fn new(file: File, byte_count: usize, alignment: usize) -> Self {
        let id = FILE_COUNT.fetch_add(1, Ordering::Relaxed);
        Self { file: Arc::new(file), id, byte_count, alignment, checksum_base: 0 }
    }

    /// Returns the file, and the handle of the block that lists its metadata.
    pub fn open(path: &Path, uses_direct_io: bool) -> Option<(Self, BlockHandle)> {
        let (flags, alignment) = if uses_direct_io { (libc::O_DIRECT, DIRECT_ALIGNMENT) } else { (0, 1) };
        let file = OpenOptions::new().read(true).custom_flags(flags).open(path).ok()?;
        fadvise(&file, 0, None, Advice::Random).ok()?;
        let byte_count = file.metadata().ok()?.len() as usize;
        let footer_offset = byte_count.checked_sub(FOOTER_BYTES)?;
        let mut file = Self::new(file, byte_count, alignment);
        let footer = file.read_bytes(footer_offset, FOOTER_BYTES, 0)?.to_vec();
        let length = read_u32(&footer, 13)? as usize;
        let handle = BlockHandle { offset: footer_offset.checked_sub(length + TRAILER_BYTES)?, length };
        (file.verify_footer(footer)? == FORMAT_VERSION).then_some((file, handle))
    }

    /// Sets `checksum_base` from `footer`, and returns its format version if its checksum is correct.
    fn verify_footer(&mut self, mut footer: Vec<u8>) -> Option<u32> {
        self.checksum_base = read_u32(&footer, 9)?;
        let stored_checksum = read_u32(&footer, 5)?;
        footer[5..9].fill(0);
        let is_intact = footer[0] == XXH3_CHECKSUM
            && footer.ends_with(&MAGIC_NUMBER.to_le_bytes())
            && self.compute_checksum(&footer, self.byte_count - FOOTER_BYTES) == Some(stored_checksum);
        read_u32(&footer, 41).filter(|_| is_intact)
    }

    /// Returns the checksum of the `bytes` at `offset`, or `None` if they are empty.
    pub fn compute_checksum(&self, bytes: &[u8], offset: usize) -> Option<u32> {
        let (&last_byte, bytes) = bytes.split_last()?;
        Some(finish_checksum(xxh3_64(bytes), last_byte, self.checksum_base, offset))
    }

    /// Returns the verified and decompressed contents of a block.
    pub fn read_block(
        &self,
        handle @ BlockHandle { offset, length }: BlockHandle,
        mode: &mut ReadMode,
    ) -> Option<Bytes> {
        self.byte_count.checked_sub(offset)?.checked_sub(length)?;
        let (id, stored_length) = ((self.id, offset), length + TRAILER_BYTES);
        let ReadMode::Fetching { remaining_bytes, blocks } = mode else {
            return self.decode_block(handle, self.read_bytes(offset, stored_length, 0)?, usize::MAX);
        };
        remaining_bytes.checked_sub(length)?;
        let block = if let Some(state) = blocks.find_block(id) {
            let block = match std::mem::replace(state, BlockState::Absent) {
                BlockState::Absent => None,
                BlockState::Stored(bytes) => self.decode_block(handle, bytes, *remaining_bytes),
                BlockState::Decoded(block) => Some(block),
            }?;
            *state = BlockState::Decoded(block.clone());
            block
        } else if self.alignment == 1
            && let Some(bytes) = self.read_bytes(offset, stored_length, libc::RWF_NOWAIT)
        {
            let block = self.decode_block(handle, bytes, *remaining_bytes)?;
            blocks.insert_block(id, block.clone());
            block
        } else {
            blocks.request_block(
                id,
                self.file.clone(),
                BlockRead::new(offset, stored_length, self.alignment),
            );
            return None;
        };
        *remaining_bytes = remaining_bytes.saturating_sub(block.len());
        Some(block)
    }

    /// Verifies the stored `bytes` of a block, and decompresses them to at most `max_bytes`.
    fn decode_block(
        &self,
        BlockHandle { offset, length }: BlockHandle,
        mut bytes: Bytes,
        max_bytes: usize,
    ) -> Option<Bytes> {
        let (compression, stored_checksum) = (*bytes.get(length)?, read_u32(&bytes, length + 1)?);
        let checksum = self.compute_checksum(&bytes[..=length], offset)?;
        bytes.truncate(length);
        match compression {
            _ if checksum != stored_checksum => None,
            NO_COMPRESSION => Some(bytes),
            LZ4_COMPRESSION => decompress_block(&bytes, max_bytes).map(Bytes::from),
            _ => None,
        }
    }

    fn read_bytes(&self, offset: usize, length: usize, flags: libc::c_int) -> Option<Bytes> {
        let mut read = BlockRead::new(offset, length, self.alignment);
        let (destination, iov_len, offset) = read.get_arguments();
        let vector = libc::iovec { iov_base: destination.cast(), iov_len };
        // SAFETY: the call has the arguments of `read`.
        unsafe { read.finish_read(libc::preadv2(self.file.as_raw_fd(), &vector, 1, offset as i64, flags)) }
    }
}

/// Reads blocks of one file with ascending offsets, many with one system call.
#[derive(Default)]
pub(super) struct SequentialReader {
    buffer: Bytes,
    buffer_offset: usize,
}

impl SequentialReader {
    /// Returns the verified and decompressed contents of a block.
    pub fn read_block(&mut self, file: &BlockFile, handle: BlockHandle) -> Option<Bytes> {
        let available_bytes = file.byte_count.checked_sub(handle.offset)?;
        let stored_bytes =
            handle.length.checked_add(TRAILER_BYTES).filter(|&bytes| bytes <= available_bytes)?;
        if stored_bytes >= READ_AHEAD_BYTES {
            return file.read_block(handle, &mut ReadMode::Blocking);
        }
        if handle.offset < self.buffer_offset
            || handle.offset + stored_bytes > self.buffer_offset + self.buffer.len()
        {
            self.buffer = Bytes::new();
            self.buffer = file.read_bytes(handle.offset, READ_AHEAD_BYTES.min(available_bytes), 0)?;
            self.buffer_offset = handle.offset;
        }
        let start = handle.offset - self.buffer_offset;
        file.decode_block(handle, self.buffer.slice(start..start + stored_bytes), usize::MAX)
    }
}

/// Returns the version of the table at `path`, if it ends with a footer whose checksum is correct.
pub(crate) fn read_format_version(path: &Path) -> io::Result<Option<u32>> {
    let file = File::open(path)?;
    let byte_count = file.metadata()?.len() as usize;
    let Some(footer_offset) = byte_count.checked_sub(FOOTER_BYTES) else { return Ok(None) };
    let mut footer = vec![0; FOOTER_BYTES];
    file.read_exact_at(&mut footer, footer_offset as u64)?;
    Ok(BlockFile::new(file, byte_count, 1).verify_footer(footer))
}

fn decompress_block(mut bytes: &[u8], max_bytes: usize) -> Option<Vec<u8>> {
    let length = take_varint(&mut bytes).filter(|&length| length <= max_bytes)?;
    let (input_length, output_length) = (i32::try_from(bytes.len()).ok()?, i32::try_from(length).ok()?);
    let mut output = Vec::<u8>::with_capacity(length);
    // SAFETY: both lengths are those of their buffers, and the call initializes as many bytes as it returns.
    unsafe {
        let result = lz4_sys::LZ4_decompress_safe(
            bytes.as_ptr().cast(),
            output.as_mut_ptr().cast(),
            input_length,
            output_length,
        );
        output.set_len((result == output_length).then_some(length)?);
    }
    Some(output)
}

/// Returns the length of the entries of `block`, and the number of restart points that follow them.
fn measure_block(block: &[u8]) -> Option<(usize, usize)> {
    let restart_count = read_u32(block, block.len().checked_sub(4)?)? as usize;
    let entry_bytes = block.len().checked_sub(4 * (restart_count + 1))?;
    (restart_count <= MAX_RESTART_COUNT).then_some((entry_bytes, restart_count))
}

/// Calls `visit` with each entry of an index, in which every entry is a restart point.
pub(super) fn visit_index_entries(
    block: &[u8],
    mut visit: impl FnMut(&[u8], BlockHandle) -> Option<()>,
) -> Option<()> {
    let mut bytes = &block[..measure_block(block)?.0];
    while !bytes.is_empty() {
        let (0, key_length) = (take_varint(&mut bytes)?, take_varint(&mut bytes)?) else { return None };
        visit(bytes.split_off(..key_length)?, BlockHandle::take_handle(&mut bytes)?)?;
    }
    Some(())
}

/// Decodes an index. Each key loses its last `suffix_bytes`.
pub(super) fn decode_index<T: From<BlockHandle>>(block: &[u8], suffix_bytes: usize) -> Option<KeyIndex<T>> {
    let mut index = KeyIndexBuilder::new();
    visit_index_entries(block, |key, handle| {
        index.push_entry(&key[..key.len().checked_sub(suffix_bytes)?], handle.into());
        Some(())
    })?;
    Some(index.finish_index())
}

/// Iterates over a block whose keys share their prefixes with their predecessors.
#[derive(Default)]
pub(super) struct BlockCursor {
    block: Bytes,
    entry_bytes: usize,
    restart_count: usize,
    pub key: Vec<u8>,
    /// It ends where the next entry starts.
    value: Range<usize>,
}

impl BlockCursor {
    /// Returns a cursor before the first entry.
    pub fn new(block: Bytes) -> Option<Self> {
        let (entry_bytes, restart_count) = measure_block(&block)?;
        Some(Self { block, entry_bytes, restart_count, key: Vec::with_capacity(128), value: 0..0 })
    }

    #[inline]
    pub fn get_value(&self) -> &[u8] {
        &self.block[self.value.clone()]
    }

    pub fn get_block_bytes(&self) -> usize {
        self.block.len()
    }

    /// Replaces the block with an equal one. While it is empty instead, only the key can be read.
    pub fn replace_block(&mut self, block: Bytes) {
        self.block = block;
    }

    /// Returns the key without its suffix. The block must be one of data or of range deletions.
    #[inline]
    pub fn get_user_key(&self) -> &[u8] {
        &self.key[..self.key.len().saturating_sub(KEY_SUFFIX_BYTES)]
    }

    /// Moves to the next entry, and returns whether there is one.
    #[inline]
    pub fn advance_entry(&mut self) -> Option<bool> {
        let mut bytes = self.block.get(self.value.end..self.entry_bytes)?;
        if bytes.is_empty() {
            return Some(false);
        }
        let (shared_length, added_length) = (take_varint(&mut bytes)?, take_varint(&mut bytes)?);
        let value_length = take_varint(&mut bytes)?;
        self.key.truncate(shared_length);
        self.key.extend_from_slice(bytes.split_off(..added_length)?);
        let value_start = self.entry_bytes - bytes.len();
        self.value = value_start..value_start + bytes.get(..value_length)?.len();
        Some(true)
    }

    /// Moves before the last restart point whose key is below `user_key`, or else before the first entry.
    pub fn skip_towards(&mut self, user_key: &[u8]) -> Option<()> {
        let (mut start, mut end) = (0, self.restart_count);
        while start + 1 < end {
            let middle = start.midpoint(end);
            self.move_to_restart(middle)?;
            self.advance_entry()?;
            if self.get_user_key() < user_key { start = middle } else { end = middle }
        }
        self.move_to_restart(start)
    }

    fn move_to_restart(&mut self, index: usize) -> Option<()> {
        let offset = read_u32(&self.block, self.entry_bytes + 4 * index)? as usize;
        self.value = offset..offset;
        Some(())
    }
}
