//! The blocks of one scan that never waits for the device. It requests those that it lacks, and starts again once they have been read.

use std::fs::File;
use std::sync::Arc;

use bytes::Bytes;
use rushkv_types::storage::{Engine, Scan, Visit};

use crate::system::spawn_thread;

/// An engine of the real driver.
pub trait DeviceEngine: Engine + Send + Sync {
    /// Like [`Engine::scan_range`] for a forward scan within one object, but never blocks. Returns false, possibly after some
    /// calls of `visit`, if the scan fails or needs the device. In the latter case, it may have added requests to `blocks`.
    fn scan_fetched_object(&self, _scan: Scan<'_>, _blocks: &mut FetchedBlocks, _visit: Visit<'_>) -> bool {
        false
    }
}

/// A read of a range of a file, with a buffer that suits direct I/O.
pub struct BlockRead {
    buffer: Vec<u8>,
    /// The position of `buffer[padding_bytes]` in the file, and the number of bytes to read there.
    file_offset: usize,
    read_bytes: usize,
    padding_bytes: usize,
    /// The requested range within those bytes.
    skipped_bytes: usize,
    length: usize,
}

impl BlockRead {
    /// Prepares a read of `length` bytes at `offset`. Its position, its size and its buffer are multiples of `alignment`.
    pub fn new(offset: usize, length: usize, alignment: usize) -> Self {
        let skipped_bytes = offset % alignment;
        let read_bytes = (skipped_bytes + length).next_multiple_of(alignment);
        let mut buffer = Vec::<u8>::with_capacity(read_bytes + alignment - 1);
        let padding_bytes = buffer.as_ptr().addr().wrapping_neg() % alignment;
        buffer.resize(padding_bytes, 0);
        Self { buffer, file_offset: offset - skipped_bytes, read_bytes, padding_bytes, skipped_bytes, length }
    }

    /// Returns the destination, the size and the file position for the system call.
    pub fn get_arguments(&mut self) -> (*mut u8, usize, u64) {
        (self.buffer.spare_capacity_mut().as_mut_ptr().cast(), self.read_bytes, self.file_offset as u64)
    }

    /// Returns the requested bytes, unless the system call has failed or was short.
    ///
    /// # Safety
    ///
    /// A read with [`Self::get_arguments`] must have finished with `return_value`.
    pub unsafe fn finish_read(mut self, return_value: isize) -> Option<Bytes> {
        usize::try_from(return_value).ok()?.checked_sub(self.skipped_bytes + self.length)?;
        let start = self.padding_bytes + self.skipped_bytes;
        // SAFETY: the read has initialized as many bytes behind the padding as it has returned.
        unsafe { self.buffer.set_len(start + self.length) };
        let mut bytes = Bytes::from(self.buffer);
        bytes::Buf::advance(&mut bytes, start);
        Some(bytes)
    }
}

/// Keeps a file open during a read. The last descriptor of a deleted file is closed on another thread, because that frees its space.
pub(crate) struct FileLease(pub Option<Arc<File>>);

impl Drop for FileLease {
    fn drop(&mut self) {
        if let Some(file) = self.0.take().and_then(Arc::into_inner) {
            spawn_thread("close", move || drop(file)).ok();
        }
    }
}

/// What a scan has of one block.
pub enum BlockState {
    /// The block has been requested, or its read has failed.
    Absent,
    /// The bytes in the file.
    Stored(Bytes),
    /// What the engine has made of them.
    Decoded(Bytes),
}

/// Identifies a block: a number that the engine gives to its file, and its offset.
pub type BlockId = (u64, usize);

/// See the module documentation.
#[derive(Default)]
pub struct FetchedBlocks {
    pub(crate) blocks: Vec<(BlockId, BlockState)>,
    /// The reads that have not been started, each with its index in `blocks`.
    pub(crate) requests: Vec<(usize, FileLease, BlockRead)>,
}

impl FetchedBlocks {
    /// Returns the state of a block that has been inserted or requested.
    pub fn find_block(&mut self, id: BlockId) -> Option<&mut BlockState> {
        self.blocks.iter_mut().find(|(each, _)| *each == id).map(|(_, state)| state)
    }

    /// Returns the number of blocks that have been inserted or requested.
    pub fn get_block_count(&self) -> usize {
        self.blocks.len()
    }

    /// Keeps a decoded block for the next attempt.
    pub fn insert_block(&mut self, id: BlockId, bytes: Bytes) {
        self.blocks.push((id, BlockState::Decoded(bytes)));
    }

    /// Asks the driver to perform `read` on `file`, and then to attempt the scan again.
    pub fn request_block(&mut self, id: BlockId, file: Arc<File>, read: BlockRead) {
        self.requests.push((self.blocks.len(), FileLease(Some(file)), read));
        self.blocks.push((id, BlockState::Absent));
    }
}
