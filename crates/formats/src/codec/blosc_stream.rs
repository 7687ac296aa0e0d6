//! One chunk of [`Codec::SHUFFLED_LZ4`], made block by block in little memory (journal 1543).
//!
//! Blosc compresses each block by itself, so the block of a piece is that of the whole. But a chunk
//! begins with the offsets of all its blocks. In place those are filled in last. A stream cannot go
//! back, so it compresses its input twice: first only to learn them.
//!
//! <https://github.com/Blosc/c-blosc/blob/main/README_CHUNK_FORMAT.rst>

use std::{io, ops::Range};

use gridshift_grid::Dtype;
use gridshift_plan::Codec;

use super::{
    compress::{BLOCK_BYTES, bound, compress},
    progress::CompressorProgress,
};

const HEADER_BYTES: usize = 16;
/// Where the header has the lengths of the input and of the output.
const INPUT_AT: usize = 4;
const OUTPUT_AT: usize = 12;

/// Compresses the pieces of one chunk, in order.
struct Pieces {
    dtype: Dtype,
    chunk_bytes: usize,
    /// The input that is not compressed yet.
    left_bytes: usize,
    /// Where each block starts, counted from the first, and where the last ends.
    offsets: Vec<usize>,
    output: Vec<u8>,
}

impl Pieces {
    fn new(dtype: Dtype, chunk_bytes: usize) -> Self {
        let longest = chunk_bytes.min(2 * BLOCK_BYTES) as u64;
        let output = vec![0; bound(Codec::SHUFFLED_LZ4, longest) as usize];
        Self { dtype, chunk_bytes, left_bytes: chunk_bytes, offsets: vec![0], output }
    }

    /// The length of the next piece. A short one would be split otherwise, so the last has what is left over.
    fn next_bytes(&self) -> usize {
        if self.left_bytes < 2 * BLOCK_BYTES { self.left_bytes } else { BLOCK_BYTES }
    }

    /// The length of what precedes the first piece's output. A single piece has its own header.
    fn header_bytes(&self) -> usize {
        if self.chunk_bytes < 2 * BLOCK_BYTES { 0 } else { first_block(self.chunk_bytes) }
    }

    /// Compresses the next `piece`, and returns the part of `output` that belongs in the chunk.
    fn compress(&mut self, piece: &[u8]) -> io::Result<Range<usize>> {
        let end = compress(Codec::SHUFFLED_LZ4, self.dtype, piece, &mut self.output)?;
        self.left_bytes -= piece.len();
        if self.header_bytes() == 0 {
            return Ok(0..end);
        }
        let (first, before) =
            (first_block(piece.len()), self.offsets.pop().expect("it has an end"));
        let starts = self.output[HEADER_BYTES..first].as_chunks().0.iter();
        let starts = starts.map(|&bytes| u32::from_le_bytes(bytes) as usize);
        self.offsets.extend(starts.chain([end]).map(|at| before + at - first));
        Ok(first..end)
    }

    /// After the last piece, turns the start of `output` into the header of the whole chunk.
    fn header(&mut self) -> io::Result<Range<usize>> {
        let first = self.header_bytes();
        let places = (HEADER_BYTES..first).step_by(4).chain([OUTPUT_AT, INPUT_AT]);
        let numbers = self.offsets.iter().map(|offset| first + offset).chain([self.chunk_bytes]);
        for (at, number) in places.zip(numbers).filter(|_| first > 0) {
            let number =
                i32::try_from(number).map_err(|_| io::Error::other("Blosc takes at most 2 GiB"))?;
            self.output[at..at + 4].copy_from_slice(&number.to_le_bytes());
        }
        Ok(0..first)
    }
}

/// Where the first block starts, if the input has so many `bytes`.
fn first_block(bytes: usize) -> usize {
    HEADER_BYTES + 4 * bytes.div_ceil(BLOCK_BYTES)
}

/// See [`compress_in_place`](super::in_place::compress_in_place).
pub(super) fn in_place(dtype: Dtype, buffer: &mut [u8], headroom: usize) -> io::Result<usize> {
    let mut pieces = Pieces::new(dtype, buffer.len() - headroom);
    let mut end = pieces.header_bytes();
    while pieces.left_bytes > 0 {
        let blocks =
            pieces.compress(&buffer[buffer.len() - pieces.left_bytes..][..pieces.next_bytes()])?;
        let free = buffer.len() - pieces.left_bytes;
        buffer[end..free][..blocks.len()].copy_from_slice(&pieces.output[blocks.clone()]);
        end += blocks.len();
    }
    let header = pieces.header()?;
    buffer[header.clone()].copy_from_slice(&pieces.output[header]);
    Ok(end)
}

/// The state of a [`ChunkCompressor`](super::stream::ChunkCompressor).
pub(super) struct BloscStream {
    pieces: Pieces,
    /// As much of the next piece as has arrived.
    gathered: Vec<u8>,
    is_first_pass: bool,
    /// The part of the pieces' output that the caller has yet to get.
    pending: Range<usize>,
}

impl BloscStream {
    pub fn new(dtype: Dtype, chunk_bytes: usize) -> Self {
        let pieces = Pieces::new(dtype, chunk_bytes);
        let gathered = Vec::with_capacity(chunk_bytes.min(2 * BLOCK_BYTES));
        Self { is_first_pass: pieces.header_bytes() > 0, pieces, gathered, pending: 0..0 }
    }

    pub fn compress(&mut self, input: &[u8], out: &mut [u8]) -> io::Result<CompressorProgress> {
        let Self { pieces, gathered, is_first_pass, pending } = self;
        let mut progress = CompressorProgress::default();
        if pending.start == pending.end && !input.is_empty() {
            progress.read_bytes = input.len().min(pieces.next_bytes() - gathered.len());
            gathered.extend_from_slice(&input[..progress.read_bytes]);
            if gathered.len() == pieces.next_bytes() {
                let blocks = pieces.compress(gathered)?;
                gathered.clear();
                progress.restarts = *is_first_pass && pieces.left_bytes == 0;
                if progress.restarts {
                    (*pending, *is_first_pass) = (pieces.header()?, false);
                    pieces.left_bytes = pieces.chunk_bytes;
                } else if !*is_first_pass {
                    *pending = blocks;
                }
            }
        }
        let len = out.len().min(pending.len());
        out[..len].copy_from_slice(&pieces.output[pending.start..][..len]);
        (pending.start, progress.written_bytes) = (pending.start + len, len);
        progress.is_done = pieces.left_bytes == 0 && pending.start == pending.end;
        Ok(progress)
    }
}
