//! The memory for reading an input of a [`ReferencedArray`], whose files may be stored differently.

use super::{ReferencedArray, Segment};
use crate::{chunk_parts, codec::CodecPipeline, source::DecodeMemory};

/// The length of what was fetched of a stored chunk, and its skipped filters, as two little-endian `u32`.
/// A length of 0 stands for a chunk that was never written.
pub(super) const TRAILER_BYTES: usize = 8;
/// A smaller chunk always gets room for all its elements, even if its input is clipped.
const MIN_CLIPPED_CHUNK_BYTES: u64 = 8 << 20;

/// The different ways in which an array's files are stored.
pub(super) struct FileLayouts {
    layouts: Vec<FileLayout>,
    /// The number of each segment's layout.
    of_segments: Vec<usize>,
}

/// What the memory for one file's inputs depends on.
pub(super) struct FileLayout {
    codecs: CodecPipeline,
    chunk_bytes: u64,
    chunks_per_input: u64,
    /// The size of an element once the reader has unpacked it, or 0 if it does not.
    unpacked_width: u64,
    /// Whether buffers have room only for an input's own elements, and not for its whole chunk.
    pub is_clipped: bool,
}

impl FileLayouts {
    /// Fails if a file's codecs cannot be read.
    pub fn of(array: &ReferencedArray) -> Result<Self, String> {
        let (mut layouts, mut of_segments, mut firsts) = (Vec::new(), Vec::new(), Vec::new());
        for segment @ Segment { stored, packing, .. } in &*array.segments {
            let storage = (&stored.filters, &stored.chunk_shape, stored.dtype, packing.is_some());
            let known = firsts.iter().rposition(|first| *first == storage);
            of_segments.push(known.unwrap_or(layouts.len()));
            if known.is_some() {
                continue;
            }
            let (codecs, chunk_bytes) = (stored.codecs(0)?, stored.chunk_bytes());
            let chunks_per_input = array.chunks_per_input(segment);
            let is_clipped = chunks_per_input == 1
                && chunk_bytes >= MIN_CLIPPED_CHUNK_BYTES
                && codecs.parts().is_some();
            let unpacked_width = packing.as_ref().map_or(0, |_| array.dtype.bytes() as u64);
            layouts.push(FileLayout {
                codecs,
                chunk_bytes,
                chunks_per_input,
                unpacked_width,
                is_clipped,
            });
            firsts.push(storage);
        }
        Ok(Self { layouts, of_segments })
    }

    /// The layout of the segment with this `number`.
    pub fn of_segment(&self, number: usize) -> &FileLayout {
        &self.layouts[self.of_segments[number]]
    }

    /// The largest decoded size of a part, if the chunks of all files have parts.
    pub fn part_bytes(&self) -> Option<u64> {
        let mut each =
            self.layouts.iter().map(|own| own.codecs.parts()?.clipped_part_bytes(own.chunk_bytes));
        each.try_fold(1, |largest, bytes| Some(bytes?.max(largest)))
    }

    /// The longest byte range that is read from a file.
    pub fn max_range_bytes(&self) -> u64 {
        self.max(|own| own.codecs.max_stored_bytes(own.chunk_bytes))
    }

    /// The most that fetching one stored chunk allocates.
    pub fn fetch_heap_bytes(&self) -> u64 {
        self.max(|own| chunk_parts::fetch_heap_bytes(&own.codecs, own.chunk_bytes))
    }

    /// Enough for an input of so many `elements` in any file.
    pub fn decode_memory(&self, elements: u64) -> DecodeMemory {
        let mut all =
            DecodeMemory { buffered_bytes: TRAILER_BYTES as u64, ..DecodeMemory::default() };
        for layout in &self.layouts {
            let own = layout.decode_memory(elements);
            let buffered =
                layout.chunks_per_input.saturating_mul(own.buffered_bytes + TRAILER_BYTES as u64);
            all.buffered_bytes = all.buffered_bytes.max(buffered);
            all.scratch_bytes = all.scratch_bytes.max(own.scratch_bytes);
            all.heap_bytes = all.heap_bytes.max(own.heap_bytes);
        }
        all
    }

    fn max(&self, measure: impl Fn(&FileLayout) -> u64) -> u64 {
        self.layouts.iter().map(measure).max().unwrap_or(0)
    }
}

impl FileLayout {
    /// The memory for one stored chunk of an input of so many `elements`.
    pub fn decode_memory(&self, elements: u64) -> DecodeMemory {
        let (width, chunk_bytes) = (self.codecs.element_bytes() as u64, self.chunk_bytes);
        let held_bytes =
            if self.is_clipped { chunk_bytes.min(elements * width) } else { chunk_bytes };
        let mut memory = chunk_parts::decode_memory(&self.codecs, held_bytes, chunk_bytes);
        memory.scratch_bytes += held_bytes + held_bytes / width * self.unpacked_width;
        memory
    }
}
