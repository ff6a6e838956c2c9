//! File contents that store no trailing zeros and share unchanged pages.
//!
//! The log pads each batch to a page and pre-writes its segments. A fleet syncs about 400,000 batches per
//! second, so dense cached and durable copies would grow by 3 GB per simulated second.

use std::ops::Range;
use std::sync::Arc;

const PAGE_BYTES: usize = 4096;
const TRIM_BYTES: usize = 128;

/// A byte array. A page omits its trailing zeros, and is `None` if it has nothing else.
#[derive(Clone, Default)]
pub struct SparseBytes {
    pages: Vec<Option<Arc<[u8]>>>,
    length: usize,
}

/// Yields the index of each page that `range` touches, with the touched part of that page.
fn split_range(range: Range<usize>) -> impl Iterator<Item = (usize, Range<usize>)> {
    (range.start / PAGE_BYTES..range.end.div_ceil(PAGE_BYTES)).map(move |index| {
        let base = index * PAGE_BYTES;
        (index, range.start.max(base) - base..range.end.min(base + PAGE_BYTES) - base)
    })
}

fn create_page(bytes: &[u8]) -> Option<Arc<[u8]>> {
    let has_data = |block: &[u8]| block.iter().fold(0, |bits, byte| bits | byte) != 0;
    let block_count = bytes.chunks(TRIM_BYTES).rposition(has_data)? + 1;
    Some(bytes[..bytes.len().min(block_count * TRIM_BYTES)].into())
}

impl From<&[u8]> for SparseBytes {
    fn from(bytes: &[u8]) -> Self {
        Self { pages: bytes.chunks(PAGE_BYTES).map(create_page).collect(), length: bytes.len() }
    }
}

impl SparseBytes {
    /// Returns the number of bytes, including the omitted zeros.
    pub fn get_length(&self) -> usize {
        self.length
    }

    /// Appends zeros until the length is at least `length`.
    pub fn extend_to(&mut self, length: usize) {
        self.length = self.length.max(length);
        self.pages.resize(self.length.div_ceil(PAGE_BYTES), None);
    }

    /// Returns a copy of `range`, which must be within the length.
    pub fn read_range(&self, range: Range<usize>) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(range.len());
        for (index, part) in split_range(range) {
            let (page, end) = (self.pages[index].as_deref().unwrap_or_default(), bytes.len() + part.len());
            bytes.extend_from_slice(&page[part.start.min(page.len())..part.end.min(page.len())]);
            bytes.resize(end, 0);
        }
        bytes
    }

    /// Returns a copy of all bytes.
    pub fn read_all(&self) -> Vec<u8> {
        self.read_range(0..self.length)
    }

    /// Overwrites the bytes at `offset`, extending the array if necessary.
    pub fn write_at(&mut self, offset: usize, mut bytes: &[u8]) {
        self.extend_to(offset + bytes.len());
        for (index, part) in split_range(offset..offset + bytes.len()) {
            let head;
            (head, bytes) = bytes.split_at(part.len());
            self.pages[index] = if part.len() == PAGE_BYTES {
                create_page(head)
            } else {
                let mut page = self.pages[index].as_deref().unwrap_or_default().to_vec();
                page.resize(page.len().max(part.end), 0);
                page[part].copy_from_slice(head);
                create_page(&page)
            };
        }
    }

    /// Copies `range`, which must be within both lengths, from `source`.
    pub fn copy_range(&mut self, source: &Self, range: Range<usize>) {
        for (index, part) in split_range(range) {
            if part.len() == PAGE_BYTES {
                self.pages[index].clone_from(&source.pages[index]);
            } else {
                let start = index * PAGE_BYTES + part.start;
                self.write_at(start, &source.read_range(start..start + part.len()));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rushkv_types::Random;

    use super::*;

    #[test]
    fn writes_and_copies_match_a_dense_array() {
        let mut random = Random::new(1);
        let (mut sparse, mut dense) = (<[SparseBytes; 2]>::default(), [vec![0; 30_000], vec![0; 30_000]]);
        sparse.iter_mut().for_each(|bytes| bytes.extend_to(30_000));
        for step in 0..1_000 {
            let start = random.draw_below(20_000) as usize;
            let range = start..start + random.draw_below(10_000) as usize;
            if random.draw_chance(1, 2) {
                let mut bytes = vec![step as u8; random.draw_below(range.len() as u64 + 1) as usize];
                bytes.resize(range.len(), 0);
                sparse[0].write_at(start, &bytes);
                dense[0][range.clone()].copy_from_slice(&bytes);
            } else {
                let ([source, copy], [dense_source, dense_copy]) = (&mut sparse, &mut dense);
                copy.copy_range(source, range.clone());
                dense_copy[range.clone()].copy_from_slice(&dense_source[range.clone()]);
            }
            assert_eq!(sparse.each_ref().map(SparseBytes::read_all), dense);
            assert_eq!(sparse[0].read_range(range.clone()), dense[0][range]);
        }
    }
}
