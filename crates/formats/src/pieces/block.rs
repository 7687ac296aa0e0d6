//! The compression of pieces: a byte shuffle and LZ4, in blocks that fit the processor's first cache.

use lz4::block::{compress_to_buffer, decompress_to_buffer};

use crate::codec::shuffle::{shuffle, unshuffle};

/// The most elements' bytes in one block.
pub(super) const BLOCK_BYTES: usize = 16 << 10;
/// A block begins with its stored and its decoded length, as two `u16`. If they are equal, it is only
/// shuffled.
pub(super) const BLOCK_HEADER_BYTES: usize = 4;

/// The working space for one block at a time. It lies on the stack, so it needs no reservation.
pub(super) struct Block {
    element_bytes: usize,
    /// How many bytes wait to be compressed.
    len: usize,
    elements: [u8; BLOCK_BYTES],
    shuffled: [u8; BLOCK_BYTES],
}

impl Block {
    pub fn new(element_bytes: usize) -> Self {
        Self { element_bytes, len: 0, elements: [0; BLOCK_BYTES], shuffled: [0; BLOCK_BYTES] }
    }

    /// How many more bytes can be pushed.
    pub fn room(&self) -> usize {
        BLOCK_BYTES - self.len
    }

    pub fn push(&mut self, elements: &[u8]) {
        self.elements[self.len..][..elements.len()].copy_from_slice(elements);
        self.len += elements.len();
    }

    /// Writes what was pushed at the start of `out`, and returns its length. `None` if it does not fit.
    pub fn compress(&mut self, out: &mut [u8]) -> Option<usize> {
        let len = std::mem::take(&mut self.len);
        let (header, body) = out.split_first_chunk_mut::<BLOCK_HEADER_BYTES>()?;
        let (shuffled, body) = (&mut self.shuffled[..len], body.get_mut(..len)?);
        shuffle(self.element_bytes, &self.elements[..len], shuffled);
        let stored_len = compress_to_buffer(shuffled, None, false, body).unwrap_or(len);
        if stored_len == len {
            body.copy_from_slice(shuffled);
        }
        *header = (stored_len as u32 | (len as u32) << 16).to_le_bytes();
        Some(BLOCK_HEADER_BYTES + stored_len)
    }

    /// Takes the first block off `blocks`, and returns its elements. `None` if it is damaged.
    pub fn decompress(&mut self, blocks: &mut &[u8]) -> Option<&[u8]> {
        let header = u32::from_le_bytes(blocks.split_off(..BLOCK_HEADER_BYTES)?.try_into().ok()?);
        let (mut stored, len) =
            (blocks.split_off(..usize::from(header as u16))?, header as usize >> 16);
        if stored.len() != len {
            let shuffled = self.shuffled.get_mut(..len)?;
            let found = decompress_to_buffer(stored, Some(len as i32), shuffled).ok()?;
            stored = (found == len).then_some(shuffled)?;
        }
        let elements = self.elements.get_mut(..len)?;
        unshuffle(self.element_bytes, stored, elements);
        Some(elements)
    }
}
