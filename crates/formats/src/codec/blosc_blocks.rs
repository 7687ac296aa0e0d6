//! Finding and decoding single blocks of a [Blosc](super::blosc) chunk.
//!
//! Threads write blocks in any order, and the table has no lengths. So a block ends at the next greater
//! offset. A chunk that did not shrink has no table, and is plain bytes after the header.

use std::{io, ops::Range};

use super::{
    Decompressors,
    blosc::{Blosc, BloscHeader, HEADER_BYTES, blocks_too_large, damaged},
    decompress::block_compressor_bound,
    parts::{Head, PartError, PartTable},
    shuffle::unshuffle_from,
};

/// A chunk's header, and where each of its blocks starts. Every start lies between the table and the
/// chunk's end.
pub(crate) struct BlockTable<'a> {
    header: BloscHeader,
    starts: &'a [[u8; 4]],
}

impl<'a> BlockTable<'a> {
    /// The length of the header and the table of so many `blocks`.
    pub fn head_bytes_for(blocks: u64) -> u64 {
        HEADER_BYTES as u64 + 4 * blocks
    }

    /// Reads the `start` of a chunk that must take `stored_bytes` and hold `packed_bytes`.
    pub(super) fn read(
        start: &'a [u8],
        (stored_bytes, packed_bytes): (u64, u64),
        (codec, max_blocks): (Blosc, u64),
    ) -> io::Result<Head<'a>> {
        let longer = |len: usize| {
            if len as u64 <= stored_bytes { Ok(Head::Longer(len)) } else { Err(damaged()) }
        };
        if start.len() < HEADER_BYTES {
            return longer(HEADER_BYTES);
        }
        let header = BloscHeader::parse(start, stored_bytes as usize, packed_bytes as usize)?;
        if header.len as u64 != packed_bytes {
            return Err(damaged());
        }
        if header.is_uncompressed()? {
            return Ok(Head::Table(PartTable::Plain(HEADER_BYTES)));
        }
        if header.block_bytes as u64 > codec.max_block_bytes {
            return Err(blocks_too_large());
        }
        let blocks = header.len.div_ceil(header.block_bytes) as u64;
        if blocks > max_blocks {
            return Ok(Head::NoParts);
        }
        let head_bytes = Self::head_bytes_for(blocks);
        let Some(table) = start.get(HEADER_BYTES..head_bytes as usize) else {
            return longer(head_bytes as usize);
        };
        let table = Self { header, starts: table.as_chunks().0 };
        if !(0..table.starts.len()).all(|at| (head_bytes..stored_bytes).contains(&table.start(at)))
        {
            return Err(io::Error::other("its table of Blosc blocks points outside it"));
        }
        Ok(Head::Table(PartTable::Blosc(table)))
    }

    pub(super) fn head_bytes(&self) -> usize {
        HEADER_BYTES + size_of_val(self.starts)
    }

    pub(super) fn block_bytes(&self) -> u64 {
        self.header.block_bytes as u64
    }

    fn start(&self, block: usize) -> u64 {
        u32::from_le_bytes(self.starts[block]).into()
    }

    /// The stored bytes of the blocks that hold the ascending `packed` ranges, in stored order.
    pub(super) fn stored_ranges(
        &self,
        packed: impl Iterator<Item = Range<u64>>,
    ) -> Vec<Range<u64>> {
        let mut sorted: Vec<_> = (0..self.starts.len()).map(|block| self.start(block)).collect();
        sorted.sort_unstable();
        let (mut ranges, mut next_block, block_bytes) = (Vec::new(), 0, self.block_bytes());
        for range in packed {
            let blocks = next_block.max(range.start / block_bytes)..range.end.div_ceil(block_bytes);
            next_block = blocks.end;
            ranges.extend(blocks.map(|block| {
                let start = self.start(block as usize);
                let next = sorted.get(sorted.partition_point(|&other| other <= start));
                let end = next.copied().unwrap_or(self.header.stored_bytes as u64);
                start..end.min(start + block_compressor_bound(block_bytes))
            }));
        }
        ranges.sort_unstable_by_key(|range| range.start);
        ranges
    }
}

/// Decodes the blocks of one chunk as they are needed, and keeps the last.
pub(crate) struct BlockReader<'a> {
    table: BlockTable<'a>,
    /// Holds the block `decoded`, still shuffled.
    block: &'a mut [u8],
    decoded: Option<usize>,
    decompressors: &'a mut Decompressors,
}

impl<'a> BlockReader<'a> {
    pub(super) fn new(
        table: BlockTable<'a>,
        block: &'a mut [u8],
        decompressors: &'a mut Decompressors,
    ) -> Self {
        Self { table, block, decoded: None, decompressors }
    }

    /// See [`PartReader::read`](super::PartReader::read).
    pub(super) fn read<'s>(
        &mut self,
        mut offset: usize,
        mut into: &mut [u8],
        stored: impl Fn(u64) -> &'s [u8],
    ) -> Result<(), PartError> {
        let header = self.table.header;
        while !into.is_empty() {
            let (index, skipped) = (offset / header.block_bytes, offset % header.block_bytes);
            let block_bytes = header.block_bytes.min(header.len - (offset - skipped));
            let len = into.len().min(block_bytes - skipped);
            let to = into.split_off_mut(..len).expect("it is that long");
            let block = self.block.get_mut(..block_bytes).ok_or_else(blocks_too_large)?;
            offset += len;
            if self.decoded != Some(index) {
                let bytes = stored(self.table.start(index));
                if bytes.is_empty() {
                    return Err(PartError::NotFetched);
                }
                if len == block_bytes && header.shuffled_width() == 1 {
                    header.decompress_block(bytes, to, self.decompressors)?;
                    continue;
                }
                header.decompress_block(bytes, block, self.decompressors)?;
                self.decoded = Some(index);
            }
            unshuffle_from(header.shuffled_width(), block, skipped, to);
        }
        Ok(())
    }
}
