//! The blocks of one tile: in memory while there is room, then in the tile's stretch of spill.
//!
//! ```text
//!   run:  │ length │ block ░│ length │ block ░░│ ...      the same in memory and on disk
//! ```
//!
//! Squeezed blocks stay so until a kernel needs them. They count against the tile's limit as if
//! they were not, since that also bounds the memory in which they are expanded.

use std::{ops::Range, sync::Arc};

use gridshift_events::Event;
use gridshift_reduce::{
    BandAssembler, BlockVisitor, Blocks, Error, Kernel, decompressed_len, element_range,
};
use gridshift_runtime::Buffer;

use super::{
    error::ShardError,
    spill::{Extent, PAGE_BYTES, Spill, SpillError},
};
use crate::worker::AttemptContext;

/// The most that a run adds to a block: its length, and padding.
pub(crate) const RECORD_OVERHEAD: u64 = 16;

pub(super) struct TileBuffer {
    spill: Arc<Spill>,
    /// Where its stretch begins.
    start: u64,
    /// The most that its runs may hold, wherever they are.
    limit_bytes: u64,
    held_bytes: u64,
    /// The most that any squeezed block expands to. Zero if there is none.
    widest_bytes: u64,
    /// The most elements in the range of one block in memory, or of one spilled run.
    longest_range: u64,
    extents: Vec<Extent>,
    runs: Vec<Run>,
    resident_bytes: u64,
}

struct Run {
    buffer: Buffer,
    len: usize,
    /// The range of the tile's elements that its blocks touch. Empty unless tiles are streamed.
    elements: Range<u64>,
}

impl Run {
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
        let (length, body) = self.buffer[self.len..].split_at_mut(8);
        length.copy_from_slice(&(block.len() as u64).to_le_bytes());
        body[..block.len()].copy_from_slice(block);
        self.len += record_len(block);
    }
}

fn record_len(block: &[u8]) -> usize {
    8 + block.len().next_multiple_of(8)
}

fn whole_len(block: &[u8]) -> usize {
    decompressed_len(block).unwrap_or(block.len())
}

/// What `block` takes of its tile's limit.
fn weight_bytes(block: &[u8]) -> u64 {
    record_len(block).max(8 + whole_len(block)) as u64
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
    pub fn new(spill: Arc<Spill>, start: u64, limit_bytes: u64) -> Self {
        Self {
            spill,
            start,
            limit_bytes,
            held_bytes: 0,
            widest_bytes: 0,
            longest_range: 0,
            extents: Vec::new(),
            runs: Vec::new(),
            resident_bytes: 0,
        }
    }

    /// The part of its stretch that is used.
    fn spilled(&self) -> Range<u64> {
        self.start..self.extents.last().map_or(self.start, |extent| extent.place.end)
    }

    fn spilled_bytes(&self) -> u64 {
        self.spilled().end - self.start
    }

    pub fn limit_bytes(&self) -> u64 {
        self.limit_bytes
    }

    /// Whether any block is.
    pub fn is_squeezed(&self) -> bool {
        self.widest_bytes > 0
    }

    pub fn spill(&self) -> &Spill {
        &self.spill
    }

    pub fn resident_bytes(&self) -> u64 {
        self.resident_bytes
    }

    /// Whether everything would still fit the stretch, with `block` added.
    pub fn has_room_for(&self, block: &[u8]) -> bool {
        self.held_bytes + weight_bytes(block) <= self.limit_bytes
    }

    /// Whether `block` can be kept without going to the disk.
    pub fn make_room_in_memory(&mut self, context: &AttemptContext, block: &[u8]) -> bool {
        if self.runs.last().is_some_and(|run| run.fits(block)) {
            return true;
        }
        // A large block would leave too much of a run unused, so it gets one of its own size.
        let (len, usual) = (record_len(block), context.sizing().run_bytes as usize);
        let len = if len > usual / 4 { len.next_multiple_of(PAGE_BYTES as usize) } else { usual };
        let Some(buffer) = context.budgets.optional_buffer(len) else { return false };
        self.runs.push(Run::new(buffer));
        true
    }

    pub fn push(&mut self, context: &AttemptContext, block: &[u8]) -> Result<(), SpillError> {
        assert!(self.has_room_for(block), "a tile's blocks stay within its reservation");
        self.held_bytes += weight_bytes(block);
        self.widest_bytes = self.widest_bytes.max(decompressed_len(block).unwrap_or(0) as u64);
        // A malformed block goes into no band, so its tile then fails the coverage check.
        let elements = context.streams_tiles.then(|| element_range(block).ok());
        let elements = elements.flatten().unwrap_or_default();
        self.note_range(&elements);
        if !self.make_room_in_memory(context, block) {
            // Memory is short. The last run goes to the disk, and its buffer is filled again.
            let emptied = self.spill_run(context)?.filter(|run| run.fits(block));
            match emptied {
                Some(run) => self.runs.push(run),
                None => return self.spill_block(context, block, elements),
            }
        }
        self.runs.last_mut().expect("room was just made").push(block, elements);
        self.resident_bytes += record_len(block) as u64;
        Ok(())
    }

    /// Gives up all memory.
    pub fn evict(&mut self, context: &AttemptContext) -> Result<(), SpillError> {
        while self.spill_run(context)?.is_some() {}
        Ok(())
    }

    fn spill_run(&mut self, context: &AttemptContext) -> Result<Option<Run>, SpillError> {
        let Some(run) = self.runs.pop() else { return Ok(None) };
        self.resident_bytes -= run.len as u64;
        let extent = Extent::after(self.spilled().end, &[run.bytes()], run.elements.clone());
        self.note_range(&run.elements);
        let Range { start, end } = extent.place;
        self.spill.write(context, start, &run.buffer[..(end - start) as usize])?;
        self.extents.push(extent);
        Ok(Some(Run::new(run.buffer)))
    }

    /// With no memory at all, a block makes a run on the disk by itself.
    fn spill_block(
        &mut self,
        context: &AttemptContext,
        block: &[u8],
        elements: Range<u64>,
    ) -> Result<(), SpillError> {
        const ZEROS: [u8; PAGE_BYTES as usize + 8] = [0; _];
        let length = (block.len() as u64).to_le_bytes();
        let padding = &ZEROS[..record_len(block) - 8 - block.len()];
        let extent = Extent::after(self.spilled().end, &[&length, block, padding], elements);
        let Range { start, end } = extent.place;
        let block_end = start + 8 + block.len() as u64;
        self.spill.write(context, start, &length)?;
        self.spill.write(context, start + 8, block)?;
        self.spill.write(context, block_end, &ZEROS[..(end - block_end) as usize])?;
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

    /// Fills the `band` that begins at `start_byte` of a rechunk's chunk. Only the runs and blocks
    /// that touch it are read and unpacked, in a `workspace` of [`Self::streaming_bytes`].
    pub fn fill_band(
        &self,
        context: &AttemptContext,
        workspace: &mut [u8],
        assembler: &mut BandAssembler,
        start_byte: u64,
        band: &mut [u8],
    ) -> Result<(), ShardError> {
        let (staging, unpacked) = workspace.split_at_mut(self.staging_bytes() as usize);
        let end_byte = start_byte + band.len() as u64;
        let touches = |assembler: &BandAssembler, elements: &Range<u64>| {
            let bytes = assembler.byte_range(elements);
            bytes.start < end_byte && start_byte < bytes.end
        };
        assembler.clear(band);
        let mut place_run = |assembler: &mut BandAssembler, run: &[u8]| {
            for mut block in records(run) {
                if touches(assembler, &element_range(block)?) {
                    if let Some(len) = decompressed_len(block) {
                        context.kernel.expand(block, unpacked)?;
                        block = &unpacked[..len];
                    }
                    assembler.place(block, start_byte, band)?;
                }
            }
            Ok::<_, Error>(())
        };
        for extent in &self.extents {
            if touches(assembler, &extent.elements) {
                let bytes = self.spill.read(extent.place.clone(), staging)?;
                place_run(assembler, extent.run_in(bytes, extent.place.start)?)?;
            }
        }
        for run in &self.runs {
            if touches(assembler, &run.elements) {
                place_run(assembler, run.bytes())?;
            }
        }
        Ok(())
    }

    pub fn clear(&mut self) {
        *self = Self::new(self.spill.clone(), self.start, self.limit_bytes);
    }

    /// The buffer in which all blocks can be shown at once.
    pub fn loading_bytes(&self) -> u64 {
        if self.is_squeezed() {
            self.staging_bytes() + self.held_bytes
        } else {
            self.spilled_bytes()
        }
    }

    /// The buffer in which they can be shown one by one.
    pub fn streaming_bytes(&self) -> u64 {
        self.staging_bytes() + self.widest_bytes
    }

    /// What any one run takes when it is read back.
    fn staging_bytes(&self) -> u64 {
        let lens = self.extents.iter().map(|extent| extent.place.end - extent.place.start);
        lens.max().unwrap_or(0)
    }

    /// Shows `work` all blocks at once, expanded. `buffer` has the [`Self::loading_bytes`].
    pub fn load<T>(
        &self,
        kernel: &Kernel,
        buffer: &mut [u8],
        work: impl FnOnce(&[&[u8]]) -> Result<T, Error>,
    ) -> Result<T, ShardError> {
        let mut blocks: Vec<&[u8]> = Vec::new();
        if self.is_squeezed() {
            let (staging, mut rest) = buffer.split_at_mut(self.staging_bytes() as usize);
            self.replay(staging, |block| {
                let place = rest.split_off_mut(..whole_len(block)).expect("it was counted as held");
                if decompressed_len(block).is_some() {
                    kernel.expand(block, place)?;
                } else {
                    place.copy_from_slice(block);
                }
                blocks.push(place);
                Ok(())
            })?;
        } else {
            let spilled = self.spill.read(self.spilled(), buffer)?;
            blocks.extend(self.runs.iter().flat_map(|run| records(run.bytes())));
            for extent in &self.extents {
                blocks.extend(records(extent.run_in(spilled, self.start)?));
            }
        }
        Ok(work(&blocks)?)
    }

    /// Shows `work` the blocks, expanded: all at once if `buffer` allows, and otherwise one by one,
    /// as often as it asks.
    pub fn open<T>(
        &self,
        kernel: &Kernel,
        buffer: &mut [u8],
        work: impl FnOnce(Blocks<'_>) -> Result<T, Error>,
    ) -> Result<T, ShardError> {
        let at_once = self.loading_bytes() <= buffer.len() as u64;
        Event::TileOpened { is_bit_packed: self.is_squeezed(), fits_in_memory: at_once }.emit();
        if at_once {
            return self.load(kernel, buffer, |blocks| work(Blocks::Resident(blocks)));
        }
        let (staging, bench) = buffer.split_at_mut(self.staging_bytes() as usize);
        let mut lost = None;
        let mut replay = |visit: BlockVisitor<'_>| {
            let replayed = self.replay(staging, |block| {
                let Some(len) = decompressed_len(block) else { return visit(block) };
                kernel.expand(block, bench)?;
                visit(&bench[..len])
            });
            replayed.map_err(|loss| Error::Unreadable(lost.insert(loss).to_string()))
        };
        let done = work(Blocks::Streamed(&mut replay));
        lost.map_or(done.map_err(ShardError::from), Err)
    }

    /// Shows each block as it is held. Spilled runs pass through `staging`.
    fn replay(
        &self,
        staging: &mut [u8],
        mut visit: impl FnMut(&[u8]) -> Result<(), Error>,
    ) -> Result<(), ShardError> {
        for extent in &self.extents {
            let bytes = self.spill.read(extent.place.clone(), staging)?;
            records(extent.run_in(bytes, extent.place.start)?).try_for_each(&mut visit)?;
        }
        Ok(self.runs.iter().flat_map(|run| records(run.bytes())).try_for_each(visit)?)
    }
}
