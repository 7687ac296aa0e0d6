//! A frame: the blocks, of one batch or of several, that travel together from a reader to an owner.
//!
//! ```text
//!   │ frame header │ block header │ block ░│ block header │ block ░░│ ...      all aligned to 8
//!     └ its checksum covers all that follows it
//! ```

use bytemuck::{Pod, Zeroable};
use gridshift_reduce::BlockCodec;
use gridshift_runtime::Buffer;

use crate::receipts::ReadSummary;

/// The start of a frame.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct FrameHeader {
    pub checksum: u64,
    /// The length of the whole frame, with this header.
    pub len: u64,
    pub attempt: u64,
    pub reader: u64,
    /// Non-zero if the reader has memory to keep feedback.
    pub wants_feedback: u64,
}

/// What an owner must know about a block, whose bytes it cannot read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct BlockHeader {
    /// The number of the ownership that the block is for. It is dropped under any other.
    pub ownership: u64,
    pub tile: u32,
    /// The block's number, by which its tile drops duplicates.
    pub number: u32,
    pub len: u64,
    pub summary: ReadSummary,
}

/// The number of a block that holds no elements, but a feedback message of an earlier owner.
pub(super) const FEEDBACK_NUMBER: u32 = u32::MAX;

impl BlockHeader {
    pub fn is_feedback(&self) -> bool {
        self.number == FEEDBACK_NUMBER
    }
}

pub(crate) const HEADER_LEN: usize = size_of::<FrameHeader>();
pub(super) const CHECKSUM_LEN: usize = size_of::<u64>();
const BLOCK_HEADER_LEN: usize = size_of::<BlockHeader>();

/// The length of the longest frame that is closed at `target_bytes`, if no block exceeds
/// `block_bytes`.
pub(crate) fn max_len(target_bytes: u64, block_bytes: u64) -> u64 {
    (HEADER_LEN + BLOCK_HEADER_LEN) as u64 + target_bytes + block_bytes.next_multiple_of(8)
}

/// The checksum that detects corruption on the network and on the scratch disk.
pub(crate) const CHECKSUM: crc_fast::CrcAlgorithm = crc_fast::CrcAlgorithm::Crc64Nvme;

pub(crate) fn checksum(bytes: &[u8]) -> u64 {
    crc_fast::checksum(CHECKSUM, bytes)
}

/// Received bytes fail their checksum, or cannot be parsed.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("a damaged frame")]
pub(crate) struct CorruptFrame;

/// A frame whose headers are known to be consistent with its length.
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

    /// Verifies the frame in the first `len` bytes of `buffer`, which came over a link.
    pub fn check(buffer: Buffer, len: usize, codec: &dyn BlockCodec) -> Result<Self, CorruptFrame> {
        let header: FrameHeader =
            bytemuck::pod_read_unaligned(buffer[..len].get(..HEADER_LEN).ok_or(CorruptFrame)?);
        if header.len != len as u64 || header.checksum != checksum(&buffer[CHECKSUM_LEN..len]) {
            return Err(CorruptFrame);
        }
        let frame = Self { buffer };
        let mut rest = &frame.bytes()[HEADER_LEN..];
        while !rest.is_empty() {
            let (header, block) = next_block(&mut rest).ok_or(CorruptFrame)?;
            // An owner reserves memory for the size that a compressed block claims.
            let claimed_len = codec.decompressed_len(block).filter(|_| !header.is_feedback());
            if claimed_len.is_some_and(|len| len > frame.buffer.len()) {
                return Err(CorruptFrame);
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

    /// The length of the frame's blocks, with their headers.
    pub fn block_bytes(&self) -> u64 {
        self.header().len - HEADER_LEN as u64
    }

    /// The frame's blocks, with their headers.
    pub fn block_section(&self) -> &[u8] {
        &self.bytes()[HEADER_LEN..]
    }

    /// Removes all blocks.
    pub fn clear(&mut self) {
        self.header_mut().len = HEADER_LEN as u64;
    }

    /// The `len` bytes after the frame's end.
    pub fn spare(&mut self, len: usize) -> &mut [u8] {
        let end = self.bytes().len();
        &mut self.buffer[end..end + len]
    }

    /// Takes the blocks that have been copied to [`Self::spare`], and appends those whose tile `is_wanted`,
    /// as blocks for `ownership`.
    pub fn keep_spare(&mut self, len: usize, ownership: u64, is_wanted: impl Fn(u32) -> bool) {
        let mut to = self.bytes().len();
        let (mut from, end) = (to, to + len);
        while let Some((header, _)) = next_block(&mut &self.buffer[from..end]) {
            let next = from + BLOCK_HEADER_LEN + header.len.next_multiple_of(8) as usize;
            if is_wanted(header.tile) {
                if from > to {
                    self.buffer.copy_within(from..next, to);
                }
                let place = &mut self.buffer[to..to + BLOCK_HEADER_LEN];
                *bytemuck::from_bytes_mut(place) = BlockHeader { ownership, ..header };
                to += next - from;
            }
            from = next;
        }
        self.header_mut().len = to as u64;
    }

    /// Appends the block that `write` writes. `write` returns the block's header.
    pub fn push(&mut self, write: impl FnOnce(&mut [u8]) -> BlockHeader) {
        let end = self.header().len as usize;
        let (place, block) = self.buffer[end..].split_at_mut(BLOCK_HEADER_LEN);
        let header = write(block);
        let (len, padded) = (header.len as usize, header.len.next_multiple_of(8) as usize);
        // The buffer is reused, and its old contents may be another user's data.
        block[len..padded].fill(0);
        *bytemuck::from_bytes_mut(place) = header;
        self.header_mut().len += (BLOCK_HEADER_LEN + padded) as u64;
    }

    /// Sets the checksum, after which the frame can be sent over a link.
    pub fn close(&mut self) {
        self.header_mut().checksum = checksum(&self.bytes()[CHECKSUM_LEN..]);
    }

    pub fn blocks(&self) -> impl Iterator<Item = (BlockHeader, &[u8])> {
        blocks_in(self.block_section())
    }
}

/// The blocks in `bytes`, which are laid out as in a frame.
pub(crate) fn blocks_in(mut bytes: &[u8]) -> impl Iterator<Item = (BlockHeader, &[u8])> {
    std::iter::from_fn(move || next_block(&mut bytes))
}

fn next_block<'a>(bytes: &mut &'a [u8]) -> Option<(BlockHeader, &'a [u8])> {
    let header: BlockHeader = bytemuck::pod_read_unaligned(bytes.split_off(..BLOCK_HEADER_LEN)?);
    let padded = bytes.split_off(..header.len.checked_next_multiple_of(8)? as usize)?;
    Some((header, &padded[..header.len as usize]))
}
