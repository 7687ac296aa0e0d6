//! From what was [fetched](super::ChunkFetch) of a chunk to its wanted elements.

use super::{
    ChunkSelection,
    record::{Record, trailer_bytes},
    selection::MAX_GROUP_ELEMENTS,
};
use crate::{
    codec::{
        CodecPipeline, Decompressors, Head, PartCodecs, PartError, PartReader, StoredChunk,
        max_parts,
    },
    source::DecodeMemory,
};

/// Elements that are filtered or transposed pass through two buffers on the stack, so many at a time.
const STEP_ELEMENTS: usize = 4 * MAX_GROUP_ELEMENTS;
/// The size of the widest element.
const MAX_WIDTH: usize = 8;
/// What a parsed record takes for each of its ranges.
const RANGE_ENTRY_BYTES: u64 = 48;

/// Whether a decoder has had all the bytes that it needed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use]
pub(crate) enum Decoded {
    Complete,
    /// Some parts were not fetched, because they did not fit. They must be read in smaller steps.
    LacksParts,
}

/// The memory for decoding up to `held_bytes` of a chunk of up to `chunk_bytes`.
pub(crate) fn decode_memory(
    codecs: &CodecPipeline,
    held_bytes: u64,
    chunk_bytes: u64,
) -> DecodeMemory {
    let mut memory = DecodeMemory {
        buffered_bytes: codecs.buffered_bytes(held_bytes),
        scratch_bytes: codecs.scratch_bytes(held_bytes),
        heap_bytes: codecs.heap_bytes(held_bytes),
    };
    if codecs.is_in_place() {
        return memory;
    }
    // HDF5 may skip the compressor of a chunk, which then has parts though the others have none.
    memory.buffered_bytes += trailer_bytes(3);
    let Some(parts) = codecs.parts() else { return memory };
    let whole_bytes = codecs.buffered_bytes(chunk_bytes);
    let block_bytes = parts.max_block_bytes(whole_bytes);
    if held_bytes < chunk_bytes {
        // The first and the last part of a box are mostly outside it.
        let beside =
            parts.max_head_bytes(chunk_bytes) + 2 * parts.max_stored_block_bytes(whole_bytes);
        memory.buffered_bytes =
            (memory.buffered_bytes + beside).min(whole_bytes + trailer_bytes(3));
        memory.scratch_bytes = memory.scratch_bytes.max(block_bytes);
        memory.heap_bytes = memory.heap_bytes.max(codecs.heap_bytes(block_bytes));
    }
    memory.heap_bytes += block_bytes + max_parts(chunk_bytes) * RANGE_ENTRY_BYTES;
    memory
}

/// Puts the wanted elements of `selection` in their places in `into`. `buffer` begins with the `len`
/// fetched bytes, unless those are in place. The error says what is wrong with them.
pub(crate) fn decode(
    (codecs, selection): (&CodecPipeline, &ChunkSelection),
    (buffer, mut len): (&mut [u8], usize),
    into: &mut [u8],
    scratch: &mut [u8],
    decompressors: &mut Decompressors,
) -> Result<Decoded, String> {
    let (width, elements) = (codecs.element_bytes(), selection.chunk.elements());
    if codecs.is_in_place() {
        if len < selection.span().end * width {
            return Ok(Decoded::LacksParts);
        }
        if selection.is_all {
            codecs.to_native_order(into);
        } else if codecs.is_byte_swapped() {
            for run in selection.runs(codecs) {
                let len = (run.from.end - run.from.start) as usize;
                codecs.to_native_order(&mut into[run.to as usize * width..][..len * width]);
            }
        }
        return Ok(Decoded::Complete);
    }
    if let Some(parts) = codecs.parts() {
        let record = Record::parse(&buffer[..len], 1 + max_parts(elements * width as u64));
        let record = record.ok_or("its fetched copy is damaged")?;
        let can_be_whole = record.is_whole() && !selection.is_clipped();
        if !(can_be_whole && selection.spans_most())
            && let Head::Table(table) =
                parts.read_head(record.from(0), record.stored_bytes, elements)?
        {
            let mut reader = PartReader::new(table, scratch, decompressors);
            return match copy_runs((codecs, parts), selection, &record, &mut reader, into) {
                Ok(()) => Ok(Decoded::Complete),
                Err(PartError::NotFetched) => Ok(Decoded::LacksParts),
                Err(PartError::Damaged(error)) => Err(format!("it cannot be decoded ({error})")),
            };
        }
        if !can_be_whole {
            return Ok(Decoded::LacksParts);
        }
        len = record.stored_bytes as usize;
    }
    let (shape, span) = (&selection.chunk.shape(), selection.span());
    let chunk = StoredChunk { buffer, len, shape, wanted: span.start * width..span.end * width };
    codecs.decode(chunk, into, scratch, decompressors).map(|()| Decoded::Complete)
}

fn copy_runs(
    (codecs, parts): (&CodecPipeline, &PartCodecs),
    selection: &ChunkSelection,
    record: &Record,
    reader: &mut PartReader,
    into: &mut [u8],
) -> Result<(), PartError> {
    let (width, packed_width) = (codecs.element_bytes(), parts.packed_width());
    let (runs, stored) = (selection.runs(codecs), |offset| record.from(offset));
    let (group, step) = (runs.group.clone(), runs.step as usize);
    let is_in_order = step == 1 && group.len() == 1;
    if is_in_order && !parts.has_filters() {
        for run in runs {
            let len = (run.from.end - run.from.start) as usize;
            let elements = &mut into[run.to as usize * width..][..len * width];
            reader.read(run.bytes(width).start, elements, stored)?;
            codecs.to_native_order(elements);
        }
        return Ok(());
    }
    let [packed, spare] = &mut [[0; STEP_ELEMENTS * MAX_WIDTH]; 2];
    let at_once = STEP_ELEMENTS - STEP_ELEMENTS % group.len();
    for run in runs {
        for first in run.from.clone().step_by(at_once) {
            let count = at_once.min((run.from.end - first) as usize);
            reader.read(
                first * packed_width as u64,
                &mut packed[..count * packed_width],
                stored,
            )?;
            let elements = parts.undo_filters(count, packed, spare)?;
            codecs.to_native_order(elements);
            let groups_before = (first - run.from.start) as usize / group.len();
            let to = &mut into[(run.to as usize + groups_before * step) * width..];
            match width {
                _ if is_in_order => to[..elements.len()].copy_from_slice(elements),
                1 => scatter::<1>(elements, to, &group, step),
                2 => scatter::<2>(elements, to, &group, step),
                4 => scatter::<4>(elements, to, &group, step),
                _ => scatter::<8>(elements, to, &group, step),
            }
        }
    }
    Ok(())
}

/// Copies groups of `elements` of `N` bytes to places in `to` that are `step` elements apart. `group` has the
/// offset of each element in such a place.
fn scatter<const N: usize>(elements: &[u8], to: &mut [u8], group: &[u64], step: usize) {
    let (elements, to) = (elements.as_chunks::<N>().0, to.as_chunks_mut::<N>().0);
    for (first, &offset) in group.iter().enumerate() {
        let places = to[offset as usize..].iter_mut().step_by(step);
        let own = elements[first..].iter().step_by(group.len());
        places.zip(own).for_each(|(place, element)| *place = *element);
    }
}
