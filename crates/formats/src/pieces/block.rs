//! The compression of pieces: [filters](super::filter) and LZ4, in blocks that fit the processor's first cache.

use bytemuck::cast_slice_mut;
use lz4::block::{compress_to_buffer, decompress_to_buffer};

use super::filter::{Layout, WORD_BYTES};

/// The most elements' bytes in one block.
pub(super) const BLOCK_BYTES: usize = 16 << 10;
/// A block begins with its stored and its decoded length, as two `u16`. It is padded to whole words,
/// and is only filtered if LZ4 would not make it shorter.
const HEADER_BYTES: usize = 4;
/// The most that a block takes beyond its elements.
pub(super) const BLOCK_OVERHEAD_BYTES: usize = HEADER_BYTES + WORD_BYTES - 1;

/// The working space for one block at a time. It lies on the stack, so it needs no reservation.
pub(super) struct Block {
    /// How many bytes wait to be compressed.
    len: usize,
    elements: [u64; BLOCK_BYTES / WORD_BYTES],
    spare: [u64; BLOCK_BYTES / WORD_BYTES],
}

impl Block {
    pub fn new() -> Self {
        Self { len: 0, elements: [0; _], spare: [0; _] }
    }

    /// How many more bytes can be pushed.
    pub fn room(&self) -> usize {
        BLOCK_BYTES - self.len
    }

    pub fn push(&mut self, elements: &[u8]) {
        cast_slice_mut(&mut self.elements)[self.len..][..elements.len()].copy_from_slice(elements);
        self.len += elements.len();
    }

    /// Writes what was pushed at the start of `out`, and returns its length. `None` if it does not fit.
    pub fn compress(&mut self, layout: &Layout, out: &mut [u8]) -> Option<usize> {
        let len = std::mem::take(&mut self.len);
        let (words, spare) = self.buffers(len)?;
        let (header, body) = out.split_first_chunk_mut::<HEADER_BYTES>()?;
        let body = body.get_mut(..words.len())?;
        words[len..].fill(0);
        layout.filter(words, spare);
        let stored_len = compress_to_buffer(words, None, false, body).unwrap_or(words.len());
        if stored_len == words.len() {
            body.copy_from_slice(words);
        }
        *header = (stored_len as u32 | (len as u32) << 16).to_le_bytes();
        Some(HEADER_BYTES + stored_len)
    }

    /// Takes the first block off `blocks`, and returns its elements. `None` if it is damaged.
    pub fn decompress(&mut self, layout: &Layout, blocks: &mut &[u8]) -> Option<&[u8]> {
        let header = u32::from_le_bytes(blocks.split_off(..HEADER_BYTES)?.try_into().ok()?);
        let (stored, len) =
            (blocks.split_off(..usize::from(header as u16))?, header as usize >> 16);
        let (words, spare) = self.buffers(len)?;
        if stored.len() == words.len() {
            words.copy_from_slice(stored);
        } else if decompress_to_buffer(stored, Some(words.len() as i32), words).ok()? != words.len()
        {
            return None;
        }
        layout.unfilter(words, spare);
        Some(&words[..len])
    }

    /// The whole words that `len` bytes take, in both buffers.
    fn buffers(&mut self, len: usize) -> Option<(&mut [u8], &mut [u8])> {
        let words = len.div_ceil(WORD_BYTES);
        let (elements, spare) = (self.elements.get_mut(..words)?, self.spare.get_mut(..words)?);
        Some((cast_slice_mut(elements), cast_slice_mut(spare)))
    }
}
