//! The blocks of one tile: in memory while there is some to spare, and then in the tile's spill range.
//! On a node without scratch they stay in the memory that is reserved for their shard.
//!
//! ```text
//!   run:  │ length │ block ░│ length │ block ░░│ ...      the same in memory and on disk
//! ```
//!
//! Blocks are appended to *runs*, which are the unit of allocation and of spilling. Compressed blocks
//! stay compressed until a receiver needs them. They count against the tile's limit at their
//! decompressed size, since that limit also sizes the memory that they are decompressed into.

use std::ops::Range;

use gridshift_events::Event;
use gridshift_reduce::{BandAssembler, BlockCodec, BlockVisitor, Blocks, Error};
use gridshift_runtime::Buffer;

use super::{
    context::OwnerContext,
    error::ShardError,
    space::TileSpace,
    spill::{Spill, SpillError, SpillExtent},
};
use crate::config::{PAGE_BYTES, RECORD_OVERHEAD_BYTES};

pub(super) struct TileBuffer {
    /// The most that the tile's runs may hold, wherever they are.
    limit_bytes: u64,
    /// What the blocks so far count for against `limit_bytes`.
    held_bytes: u64,
    /// The most that any compressed block decompresses to. Zero if no block is compressed.
    max_decompressed_bytes: u64,
    /// The most elements in the range of one block in memory, or of one spilled run.
    longest_range: u64,
    extents: Vec<SpillExtent>,
    runs: Vec<BlockRun>,
    /// The bytes of the runs that are in memory.
    resident_bytes: u64,
    space: TileSpace,
}

struct BlockRun {
    buffer: Buffer,
    len: usize,
    /// The range of the tile's elements that the run's blocks touch. Empty unless tiles are streamed.
    elements: Range<u64>,
}

impl BlockRun {
    fn new(buffer: Buffer) -> Self {
        Self { buffer, len: 0, elements: 0..0 }
    }

    fn bytes(&self) -> &[u8] {
        &self.buffer[..self.len]
    }

    fn fits(&self, block: &[u8]) -> bool {
        self.len + record_len(block) <= self.buffer.len()
    }

    fn push(&mut self, block: &[u8], elements: Range<u64>) {
        let Range { start, end } = if self.len == 0 { &elements } else { &self.elements };
        self.elements = elements.start.min(*start)..elements.end.max(*end);
        write_record(&mut self.buffer[self.len..], block);
        self.len += record_len(block);
    }
}

/// Writes `block` as one record at the start of `out`.
pub(super) fn write_record(out: &mut [u8], block: &[u8]) {
    let (length, body) = out[..record_len(block)].split_at_mut(8);
    length.copy_from_slice(&(block.len() as u64).to_le_bytes());
    body[..block.len()].copy_from_slice(block);
    body[block.len()..].fill(0);
}

pub(super) fn record_len(block: &[u8]) -> usize {
    8 + block.len().next_multiple_of(8)
}

/// The length of `block` once it is decompressed.
fn full_len(codec: &dyn BlockCodec, block: &[u8]) -> usize {
    codec.decompressed_len(block).unwrap_or(block.len())
}

/// What `block` counts for against its tile's limit.
pub(super) fn counted_bytes(codec: &dyn BlockCodec, block: &[u8]) -> u64 {
    record_len(block).max(8 + full_len(codec, block)) as u64
}

/// The blocks in a run, or in runs laid end to end.
pub(crate) fn records(mut run: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let len = u64::from_le_bytes(*run.split_off(..8)?.as_array()?);
        let padded = run.split_off(..len.checked_next_multiple_of(8)? as usize)?;
        Some(&padded[..len as usize])
    })
}

impl TileBuffer {
    pub fn new(space: TileSpace, limit_bytes: u64) -> Self {
        Self {
            space,
            limit_bytes,
            held_bytes: 0,
            max_decompressed_bytes: 0,
            longest_range: 0,
            extents: Vec::new(),
            runs: Vec::new(),
            resident_bytes: 0,
        }
    }

    /// The part of the tile's spill range that is used.
    fn spilled(&self) -> Range<u64> {
        let TileSpace::Scratch(_, start) = self.space else { return 0..0 };
        start..self.extents.last().map_or(start, |extent| extent.range.end)
    }

    fn spilled_bytes(&self) -> u64 {
        self.spilled().end - self.spilled().start
    }

    pub fn limit_bytes(&self) -> u64 {
        self.limit_bytes
    }

    /// The length of the longest block that can replace all the blocks so far, and still leave room
    /// for those to come.
    pub fn max_replacement_bytes(&self) -> u64 {
        self.held_bytes.saturating_sub(RECORD_OVERHEAD_BYTES)
    }

    /// Whether any block is compressed.
    pub fn is_compressed(&self) -> bool {
        self.max_decompressed_bytes > 0
    }

    /// The tile's spill. Only a tile that has one ever has extents, or lacks memory.
    fn spill(&self) -> &Spill {
        let TileSpace::Scratch(spill, _) = &self.space else { unreachable!("it has no spill") };
        spill
    }

    /// Says that the spilled blocks will be read several times.
    pub fn expect_rereads(&self) {
        if let TileSpace::Scratch(spill, _) = &self.space {
            spill.expect_rereads();
        }
    }

    pub fn resident_bytes(&self) -> u64 {
        self.resident_bytes
    }

    /// What the blocks take in memory and in the spill together.
    pub fn stored_bytes(&self) -> u64 {
        self.resident_bytes + self.spilled_bytes()
    }

    /// Whether all blocks would still fit the tile's spill range if `block` were added.
    pub fn has_room_for(&self, codec: &dyn BlockCodec, block: &[u8]) -> bool {
        self.held_bytes + counted_bytes(codec, block) <= self.limit_bytes
    }

    /// The room that is left in the tile's spill range.
    pub fn free_bytes(&self) -> u64 {
        self.limit_bytes - self.held_bytes
    }

    /// Borrows memory for `block` if it needs any, and returns whether it can be kept without
    /// spilling.
    pub fn make_room_in_memory(&mut self, context: &OwnerContext, block: &[u8]) -> bool {
        if self.runs.last().is_some_and(|run| run.fits(block)) {
            return true;
        }
        if let TileSpace::Memory(memory) = &self.space {
            let run = memory.run_for(context, record_len(block) as u64, self.limit_bytes);
            self.runs.push(BlockRun::new(run));
            return true;
        }
        // A large block would leave too much of a run unused, so it gets one of its own size.
        let (len, usual) = (record_len(block), context.sizing().owner.run_bytes as usize);
        let len = if len > usual / 4 { len.next_multiple_of(PAGE_BYTES as usize) } else { usual };
        let Some(buffer) = context.budgets.optional_buffer(len) else { return false };
        self.runs.push(BlockRun::new(buffer));
        true
    }

    pub fn push(&mut self, context: &OwnerContext, block: &[u8]) -> Result<(), SpillError> {
        let codec = context.exchange.codec();
        assert!(self.has_room_for(codec, block), "a tile's blocks stay within its reservation");
        self.held_bytes += counted_bytes(codec, block);
        self.max_decompressed_bytes =
            self.max_decompressed_bytes.max(codec.decompressed_len(block).unwrap_or(0) as u64);
        // A malformed block goes into no band, so its tile then fails the coverage check.
        let elements = context.bands().and_then(|bands| bands.element_range(block).ok());
        let elements = elements.unwrap_or_default();
        self.note_range(&elements);
        if !self.make_room_in_memory(context, block) {
            // Memory is short. The last run goes to the disk, and its buffer is filled again.
            let emptied = self.spill_run(context)?.filter(|run| run.fits(block));
            match emptied {
                Some(run) => self.runs.push(run),
                None => return self.spill_block(context, block, elements),
            }
        }
        let last = self.runs.len() - 1;
        self.runs[last].push(block, elements);
        if last > 0 && self.runs[last].buffer.len() == record_len(block) {
            // The block has a run of its own, so the one before it goes on being filled.
            self.runs.swap(last - 1, last);
        }
        self.resident_bytes += record_len(block) as u64;
        Ok(())
    }

    /// Spills all runs and frees their memory, if it is borrowed.
    pub fn evict(&mut self, context: &OwnerContext) -> Result<(), SpillError> {
        while matches!(self.space, TileSpace::Scratch(..)) && self.spill_run(context)?.is_some() {}
        Ok(())
    }

    fn spill_run(&mut self, context: &OwnerContext) -> Result<Option<BlockRun>, SpillError> {
        let Some(run) = self.runs.pop() else { return Ok(None) };
        self.resident_bytes -= run.len as u64;
        let extent = SpillExtent::after(self.spilled().end, &[run.bytes()], run.elements.clone());
        self.note_range(&run.elements);
        let Range { start, end } = extent.range;
        self.spill().write(context, start, &run.buffer[..(end - start) as usize])?;
        self.extents.push(extent);
        Ok(Some(BlockRun::new(run.buffer)))
    }

    /// Spills `block` as a run by itself, for when there is no memory at all.
    fn spill_block(
        &mut self,
        context: &OwnerContext,
        block: &[u8],
        elements: Range<u64>,
    ) -> Result<(), SpillError> {
        const ZEROS: [u8; PAGE_BYTES as usize + 8] = [0; _];
        let length = (block.len() as u64).to_le_bytes();
        let padding = &ZEROS[..record_len(block) - 8 - block.len()];
        let extent = SpillExtent::after(self.spilled().end, &[&length, block, padding], elements);
        let Range { start, end } = extent.range;
        let block_end = start + 8 + block.len() as u64;
        self.spill().write(context, start, &length)?;
        self.spill().write(context, start + 8, block)?;
        self.spill().write(context, block_end, &ZEROS[..(end - block_end) as usize])?;
        self.extents.push(extent);
        Ok(())
    }

    fn note_range(&mut self, elements: &Range<u64>) {
        self.longest_range = self.longest_range.max(elements.end.saturating_sub(elements.start));
    }

    /// The most elements of the tile that lie between the first and the last of what is read or
    /// unpacked at one time. Zero unless tiles are streamed.
    pub fn longest_range(&self) -> u64 {
        self.longest_range
    }

    /// Fills the `band` that begins at `start_byte` of the result chunk. Only the runs and blocks
    /// that touch it are read and unpacked, in a `workspace` of [`Self::streaming_bytes`].
    pub fn fill_band(
        &self,
        context: &OwnerContext,
        workspace: &mut [u8],
        assembler: &mut dyn BandAssembler,
        start_byte: u64,
        band: &mut [u8],
    ) -> Result<(), ShardError> {
        let (staging, unpacked) = workspace.split_at_mut(self.staging_bytes() as usize);
        let (codec, bands) =
            (context.exchange.codec(), context.bands().expect("tiles are streamed"));
        let end_byte = start_byte + band.len() as u64;
        let touches = |assembler: &dyn BandAssembler, elements: &Range<u64>| {
            let bytes = assembler.byte_range(elements);
            bytes.start < end_byte && start_byte < bytes.end
        };
        assembler.clear(band);
        let mut place_run = |assembler: &mut dyn BandAssembler, run: &[u8]| {
            for mut block in records(run) {
                if touches(assembler, &bands.element_range(block)?) {
                    if let Some(len) = codec.decompressed_len(block) {
                        codec.decompress(block, unpacked)?;
                        block = &unpacked[..len];
                    }
                    assembler.place(block, start_byte, band)?;
                }
            }
            Ok::<_, Error>(())
        };
        for extent in &self.extents {
            if touches(assembler, &extent.elements) {
                let bytes = self.spill().read(extent.range.clone(), staging)?;
                place_run(assembler, extent.run_in(bytes, extent.range.start)?)?;
            }
        }
        for run in &self.runs {
            if touches(assembler, &run.elements) {
                place_run(assembler, run.bytes())?;
            }
        }
        Ok(())
    }

    /// The length of each run: first of those that are spilled, and then of those in memory.
    pub fn run_lens(&self) -> Vec<usize> {
        let spilled = self.extents.iter().map(|extent| extent.len);
        spilled.chain(self.runs.iter().map(|run| run.len)).collect()
    }

    /// Copies a run to the start of `out`, which has room for one more page. `index` is its position
    /// in [`Self::run_lens`].
    pub fn copy_run(&self, index: usize, out: &mut [u8]) -> Result<(), SpillError> {
        if let Some(extent) = self.extents.get(index) {
            let bytes = self.spill().read(extent.range.clone(), out)?;
            return extent.run_in(bytes, extent.range.start).map(drop);
        }
        let run = self.runs[index - self.extents.len()].bytes();
        out[..run.len()].copy_from_slice(run);
        Ok(())
    }

    pub fn clear(&mut self) {
        *self = Self::new(self.space.clone(), self.limit_bytes);
    }

    /// The length of the buffer that all blocks can be loaded into at once.
    pub fn loading_bytes(&self) -> u64 {
        if self.is_compressed() {
            self.staging_bytes() + self.held_bytes
        } else {
            self.spilled_bytes()
        }
    }

    /// The length of the buffer that blocks can be streamed through one by one.
    pub fn streaming_bytes(&self) -> u64 {
        self.staging_bytes() + self.max_decompressed_bytes
    }

    /// The length of the longest spilled run.
    fn staging_bytes(&self) -> u64 {
        let lens = self.extents.iter().map(|extent| extent.range.end - extent.range.start);
        lens.max().unwrap_or(0)
    }

    /// Calls `work` with all blocks at once, decompressed. `buffer` is as long as
    /// [`Self::loading_bytes`].
    pub fn load<T>(
        &self,
        codec: &dyn BlockCodec,
        buffer: &mut [u8],
        work: impl FnOnce(&[&[u8]]) -> Result<T, Error>,
    ) -> Result<T, ShardError> {
        let mut blocks: Vec<&[u8]> = Vec::new();
        if self.is_compressed() {
            let (staging, mut rest) = buffer.split_at_mut(self.staging_bytes() as usize);
            self.replay(staging, |block| {
                let place =
                    rest.split_off_mut(..full_len(codec, block)).expect("it was counted as held");
                if codec.decompressed_len(block).is_some() {
                    codec.decompress(block, place)?;
                } else {
                    place.copy_from_slice(block);
                }
                blocks.push(place);
                Ok(())
            })?;
        } else {
            blocks.extend(self.runs.iter().flat_map(|run| records(run.bytes())));
            if !self.extents.is_empty() {
                let spilled = self.spill().read(self.spilled(), buffer)?;
                for extent in &self.extents {
                    blocks.extend(records(extent.run_in(spilled, self.spilled().start)?));
                }
            }
        }
        Ok(work(&blocks)?)
    }

    /// Calls `work` with the decompressed blocks: all at once if they fit in `buffer`, and
    /// otherwise as a stream that it can replay.
    pub fn open<T>(
        &self,
        codec: &dyn BlockCodec,
        buffer: &mut [u8],
        work: impl FnOnce(Blocks<'_>) -> Result<T, Error>,
    ) -> Result<T, ShardError> {
        let fits_in_memory = self.loading_bytes() <= buffer.len() as u64;
        Event::TileOpened { is_bit_packed: self.is_compressed(), fits_in_memory }.emit();
        if fits_in_memory {
            return self.load(codec, buffer, |blocks| work(Blocks::Resident(blocks)));
        }
        let (staging, decompressed) = buffer.split_at_mut(self.staging_bytes() as usize);
        let mut lost = None;
        let mut replay = |visit: BlockVisitor<'_>| {
            let replayed = self.replay(staging, |block| {
                let Some(len) = codec.decompressed_len(block) else { return visit(block) };
                codec.decompress(block, decompressed)?;
                visit(&decompressed[..len])
            });
            replayed.map_err(|error| Error::Unreadable(lost.insert(error).to_string()))
        };
        let done = work(Blocks::Streamed(&mut replay));
        lost.map_or(done.map_err(ShardError::from), Err)
    }

    /// Calls `visit` with each block as it is stored. Spilled runs are read into `staging`.
    fn replay(
        &self,
        staging: &mut [u8],
        mut visit: impl FnMut(&[u8]) -> Result<(), Error>,
    ) -> Result<(), ShardError> {
        for extent in &self.extents {
            let bytes = self.spill().read(extent.range.clone(), staging)?;
            records(extent.run_in(bytes, extent.range.start)?).try_for_each(&mut visit)?;
        }
        Ok(self.runs.iter().flat_map(|run| records(run.bytes())).try_for_each(visit)?)
    }
}
