//! What travels from a reader to an owner: blocks, of one batch or of several.
//!
//! ```text
//!   │ header │ label │ block ░│ label │ block ░░│ ...      everything aligned to 8
//!     └ its checksum covers all that follows it
//! ```

use bytemuck::{Pod, Zeroable};
use gridshift_reduce::decompressed_len;
use gridshift_runtime::Buffer;

use crate::receipts::ReadSummary;

/// The start of a frame.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct FrameHeader {
    pub checksum: u64,
    /// Of the whole frame.
    pub len: u64,
    pub attempt: u64,
    pub reader: u64,
    /// Non-zero if the reader has room for cut-offs.
    pub sieves: u64,
}

/// What an owner must know of a block without opening it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct BlockHeader {
    pub ownership: u64,
    pub tile: u32,
    pub batch: u32,
    pub len: u64,
    pub summary: ReadSummary,
}

pub(crate) const HEADER_LEN: usize = size_of::<FrameHeader>();
const CHECKSUM_LEN: usize = size_of::<u64>();
const LABEL_LEN: usize = size_of::<BlockHeader>();

/// The longest frame that is closed at `target_bytes`, if no block exceeds `block_bytes`.
pub(crate) fn longest(target_bytes: u64, block_bytes: u64) -> u64 {
    (HEADER_LEN + LABEL_LEN) as u64 + target_bytes + block_bytes.next_multiple_of(8)
}

/// Detects damage on the wire and on the scratch disk.
pub(crate) const CHECKSUM: crc_fast::CrcAlgorithm = crc_fast::CrcAlgorithm::Crc64Nvme;

pub(crate) fn checksum(bytes: &[u8]) -> u64 {
    crc_fast::checksum(CHECKSUM, bytes)
}

/// The bytes are not a frame.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("a damaged frame")]
pub(crate) struct Damaged;

/// A frame whose header and labels can be trusted.
pub(crate) struct Frame {
    buffer: Buffer,
}

impl Frame {
    /// An empty frame.
    pub fn new(mut buffer: Buffer, header: FrameHeader) -> Self {
        let header = FrameHeader { len: HEADER_LEN as u64, ..header };
        buffer[..HEADER_LEN].copy_from_slice(bytemuck::bytes_of(&header));
        Self { buffer }
    }

    /// The frame in the first `len` bytes of `buffer`, which came over a link.
    pub fn check(buffer: Buffer, len: usize) -> Result<Self, Damaged> {
        let header: FrameHeader =
            bytemuck::pod_read_unaligned(buffer[..len].get(..HEADER_LEN).ok_or(Damaged)?);
        if header.len != len as u64 || header.checksum != checksum(&buffer[CHECKSUM_LEN..len]) {
            return Err(Damaged);
        }
        let frame = Self { buffer };
        let mut rest = &frame.bytes()[HEADER_LEN..];
        while !rest.is_empty() {
            let (_, block) = next_block(&mut rest).ok_or(Damaged)?;
            // Owners make room for a block by what it says of itself.
            if decompressed_len(block).is_some_and(|len| len > frame.buffer.len()) {
                return Err(Damaged);
            }
        }
        Ok(frame)
    }

    pub fn header(&self) -> &FrameHeader {
        bytemuck::from_bytes(&self.buffer[..HEADER_LEN])
    }

    fn header_mut(&mut self) -> &mut FrameHeader {
        bytemuck::from_bytes_mut(&mut self.buffer[..HEADER_LEN])
    }

    pub fn bytes(&self) -> &[u8] {
        &self.buffer[..self.header().len as usize]
    }

    pub fn block_bytes(&self) -> u64 {
        self.header().len - HEADER_LEN as u64
    }

    /// Adds the block that `pack` writes. It returns the block's label.
    pub fn push(&mut self, pack: impl FnOnce(&mut [u8]) -> BlockHeader) {
        let end = self.header().len as usize;
        let (place, block) = self.buffer[end..].split_at_mut(LABEL_LEN);
        let label = pack(block);
        let (len, padded) = (label.len as usize, label.len.next_multiple_of(8) as usize);
        // The buffer is recycled, and what it held is not this owner's to see.
        block[len..padded].fill(0);
        *bytemuck::from_bytes_mut(place) = label;
        self.header_mut().len += (LABEL_LEN + padded) as u64;
    }

    /// Makes the frame ready for a link.
    pub fn close(&mut self) {
        self.header_mut().checksum = checksum(&self.bytes()[CHECKSUM_LEN..]);
    }

    pub fn blocks(&self) -> impl Iterator<Item = (BlockHeader, &[u8])> {
        let mut rest = &self.bytes()[HEADER_LEN..];
        std::iter::from_fn(move || next_block(&mut rest))
    }
}

fn next_block<'a>(bytes: &mut &'a [u8]) -> Option<(BlockHeader, &'a [u8])> {
    let label: BlockHeader = bytemuck::pod_read_unaligned(bytes.split_off(..LABEL_LEN)?);
    let padded = bytes.split_off(..label.len.checked_next_multiple_of(8)? as usize)?;
    Some((label, &padded[..label.len as usize]))
}
