//! Decoding a Blosc 1 chunk block by block.
//!
//! ```text
//!   header │ where each block starts │ block │ block │ ...
//!                                      └ one stream, or one for each byte of an element:
//!                                        its stored length, and then its bytes
//! ```
//!
//! The format is in <https://github.com/Blosc/c-blosc/blob/main/README_CHUNK_FORMAT.rst>. Blosc's
//! own decoder allocates its buffers and a decompressor on every call, so the usual chunks (LZ4,
//! zstd or zlib, with a byte shuffle or none) are taken apart here and their streams given to
//! those libraries. The others go to Blosc.

use std::{io, ops::Range};

use serde_json::Value;

use super::{
    BytesDecoder, DecodeContext, Decompressors, PartCodec,
    blosc_blocks::BlockTable,
    decompress::{DECOMPRESSOR_BYTES, block_compressor_bound},
    parts::Container,
    shuffle::unshuffle,
    too_long,
};

pub(super) const HEADER_BYTES: usize = 16;
const FORMAT_VERSION: u8 = 2;

// The header's flags.
const BYTE_SHUFFLE: u8 = 0x01;
const UNCOMPRESSED: u8 = 0x02;
const BIT_SHUFFLE: u8 = 0x04;
const RESERVED: u8 = 0x08;
const NOT_SPLIT: u8 = 0x10;

/// Blosc splits a block into streams only if its elements are at most this wide.
const MAX_SPLIT_ELEMENT_BYTES: usize = 16;
/// Blosc splits a block into streams only if it has at least this many elements.
const MIN_SPLIT_ELEMENTS: usize = 128;

/// The Blosc codec. Each chunk's header names its own compressor and shuffle.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Blosc {
    /// A chunk with longer blocks is refused.
    pub(super) max_block_bytes: u64,
    /// The block size in the metadata, if any. Blosc may have enlarged it.
    chosen_block_bytes: Option<u64>,
}

impl Blosc {
    /// Twice the largest block size that Blosc chooses by itself.
    const DEFAULT_MAX_BLOCK_BYTES: u64 = 2 << 20;
    /// The block size of numcodecs' defaults, for elements of four bytes.
    const USUAL_BLOCK_BYTES: u64 = 512 << 10;
    /// The smallest block size that Blosc chooses at the usual levels.
    const SMALL_BLOCK_BYTES: u64 = 128 << 10;

    pub fn new(settings: &Value) -> Self {
        let chosen = settings["blocksize"].as_u64().filter(|&bytes| bytes > 0);
        let chosen_block_bytes = chosen.map(|bytes| bytes.min(i32::MAX as u64));
        let max_block_bytes = chosen_block_bytes.unwrap_or(0).max(Self::DEFAULT_MAX_BLOCK_BYTES);
        Self { max_block_bytes, chosen_block_bytes }
    }

    pub(super) fn usual_block_bytes(self) -> u64 {
        self.chosen_block_bytes.unwrap_or(Self::USUAL_BLOCK_BYTES)
    }

    /// Enough for the header and the table of most chunks that hold `packed_bytes`.
    pub(super) fn usual_head_bytes(self, packed_bytes: u64) -> u64 {
        let block_bytes = self.usual_block_bytes().min(Self::SMALL_BLOCK_BYTES);
        BlockTable::head_bytes_for(packed_bytes.div_ceil(block_bytes))
    }
}

impl BytesDecoder for Blosc {
    fn max_stored_bytes(&self, decoded_bytes: u64) -> u64 {
        block_compressor_bound(decoded_bytes)
    }

    /// The blocks are for the C library, which decodes the unusual chunks.
    fn heap_bytes(&self, max_bytes: u64) -> u64 {
        DECOMPRESSOR_BYTES + 2 * self.block_bytes(max_bytes)
    }

    fn block_bytes(&self, max_bytes: u64) -> u64 {
        max_bytes.min(self.max_block_bytes)
    }

    fn part_codec(&self) -> Option<PartCodec> {
        Some(PartCodec::Container(Container::Blosc(*self)))
    }

    fn decode(&self, stored: &[u8], into: &mut [u8], context: DecodeContext) -> io::Result<usize> {
        let chunk = BloscChunk::parse(stored, into.len())?;
        chunk.decompress(context.wanted, into, context.block, context.decompressors)?;
        Ok(chunk.header.len)
    }
}

/// A header that has been checked.
#[derive(Clone, Copy)]
pub(crate) struct BloscHeader {
    stream_version: u8,
    flags: u8,
    element_bytes: usize,
    pub(super) block_bytes: usize,
    pub(super) stored_bytes: usize,
    /// The chunk's length once decompressed.
    pub len: usize,
}

/// A whole chunk.
pub(crate) struct BloscChunk<'a> {
    bytes: &'a [u8],
    pub header: BloscHeader,
}

/// The compressors whose streams are decompressed without Blosc.
#[derive(Clone, Copy)]
enum StreamCompressor {
    Lz4,
    Zlib,
    Zstd,
}

impl<'a> BloscChunk<'a> {
    /// Fails if `bytes` are not a whole chunk, or it holds more than `max_bytes`.
    pub fn parse(bytes: &'a [u8], max_bytes: usize) -> io::Result<Self> {
        Ok(Self { bytes, header: BloscHeader::parse(bytes, bytes.len(), max_bytes)? })
    }

    /// Decompresses into the start of `into` at least the blocks that hold the `wanted` bytes.
    /// Fails if a block is longer than `block`, which is scratch space.
    pub fn decompress(
        &self,
        wanted: Range<usize>,
        into: &mut [u8],
        block: &mut [u8],
        decompressors: &mut Decompressors,
    ) -> io::Result<()> {
        let Self { bytes, header } = *self;
        let into = &mut into[..header.len];
        if header.is_uncompressed()? {
            into.copy_from_slice(&bytes[HEADER_BYTES..]);
            return Ok(());
        }
        if header.block_bytes > block.len() {
            return Err(blocks_too_large());
        }
        if header.compressor().is_none() {
            return decompress_with_c_library(bytes, into);
        }
        let blocks = into.chunks_mut(header.block_bytes).enumerate();
        let blocks = blocks.take(wanted.end.div_ceil(header.block_bytes));
        for (index, into) in blocks.skip(wanted.start / header.block_bytes) {
            let stored =
                bytes.get(length_at(bytes, HEADER_BYTES + 4 * index)?..).ok_or_else(damaged)?;
            if header.shuffled_width() > 1 {
                let shuffled = &mut block[..into.len()];
                header.decompress_block(stored, shuffled, decompressors)?;
                unshuffle(header.element_bytes, shuffled, into);
            } else {
                header.decompress_block(stored, into, decompressors)?;
            }
        }
        Ok(())
    }
}

impl BloscHeader {
    /// Fails unless `start` begins a chunk that takes `stored_bytes` and holds at most `max_bytes`.
    pub(super) fn parse(start: &[u8], stored_bytes: usize, max_bytes: usize) -> io::Result<Self> {
        let &[version, stream_version, flags, element_bytes, ..] = start else {
            return Err(damaged());
        };
        let (len, block_bytes) = (length_at(start, 4)?, length_at(start, 8)?);
        let is_sound = version == FORMAT_VERSION
            && flags & RESERVED == 0
            && element_bytes > 0
            && (1..=len).contains(&block_bytes)
            && length_at(start, 12)? == stored_bytes;
        if !is_sound {
            return Err(damaged());
        }
        if len > max_bytes {
            return Err(too_long());
        }
        let element_bytes = element_bytes.into();
        Ok(Self { stream_version, flags, element_bytes, block_bytes, stored_bytes, len })
    }

    /// Whether the bytes follow the header as they are. Fails if they then have another length.
    pub(super) fn is_uncompressed(&self) -> io::Result<bool> {
        match self.flags & UNCOMPRESSED {
            0 => Ok(false),
            _ if self.stored_bytes == HEADER_BYTES + self.len => Ok(true),
            _ => Err(damaged()),
        }
    }

    /// The element size of the shuffle that [`Self::decompress_block`] leaves to be undone, or 1.
    pub(super) fn shuffled_width(&self) -> usize {
        let is_shuffled = self.flags & BYTE_SHUFFLE != 0 && self.compressor().is_some();
        if is_shuffled { self.element_bytes } else { 1 }
    }

    /// The compressor of the streams, if they are decoded here. `None` for `blosclz`, `snappy`, the
    /// bit shuffle and unknown versions.
    fn compressor(&self) -> Option<StreamCompressor> {
        match (self.flags >> 5, self.flags & BIT_SHUFFLE, self.stream_version) {
            (1, 0, 1) => Some(StreamCompressor::Lz4),
            (3, 0, 1) => Some(StreamCompressor::Zlib),
            (4, 0, 1) => Some(StreamCompressor::Zstd),
            _ => None,
        }
    }

    /// Fills `into`, which is as long as the block that `stored` begins with, with its shuffled bytes.
    pub(super) fn decompress_block(
        &self,
        stored: &[u8],
        into: &mut [u8],
        decompressors: &mut Decompressors,
    ) -> io::Result<()> {
        let Some(compressor) = self.compressor() else {
            return decompress_with_c_library(&self.lone_block(stored, into.len()), into);
        };
        let is_split = self.flags & NOT_SPLIT == 0
            && self.element_bytes <= MAX_SPLIT_ELEMENT_BYTES
            && into.len() == self.block_bytes
            && into.len() / self.element_bytes >= MIN_SPLIT_ELEMENTS;
        let streams = if is_split { self.element_bytes } else { 1 };
        if !into.len().is_multiple_of(streams) {
            return Err(damaged());
        }
        let mut at = 0;
        for into in into.chunks_exact_mut(into.len() / streams) {
            let place = at + 4..at + 4 + length_at(stored, at)?;
            at = place.end;
            let stream = stored.get(place).ok_or_else(damaged)?;
            let len = match compressor {
                // A stream that would not shrink is stored as it is.
                _ if stream.len() == into.len() => {
                    into.copy_from_slice(stream);
                    stream.len()
                }
                StreamCompressor::Lz4 => {
                    lz4::block::decompress_to_buffer(stream, Some(into.len() as i32), into)?
                }
                StreamCompressor::Zlib => decompressors.deflate().zlib(stream, into)?,
                StreamCompressor::Zstd => {
                    decompressors.zstd().decompress_to_buffer(stream, into)?
                }
            };
            if len != into.len() {
                return Err(damaged());
            }
        }
        Ok(())
    }

    /// A chunk of only the block that `stored` begins with, which holds `len` bytes.
    fn lone_block(&self, stored: &[u8], len: usize) -> Vec<u8> {
        let stored = &stored[..stored.len().min(block_compressor_bound(len as u64) as usize)];
        // A short last block is never split.
        let flags = if len < self.block_bytes { self.flags | NOT_SPLIT } else { self.flags };
        let start = [FORMAT_VERSION, self.stream_version, flags, self.element_bytes as u8];
        let lengths = [len, len, HEADER_BYTES + 4 + stored.len(), HEADER_BYTES + 4];
        [&start, lengths.map(|len| (len as u32).to_le_bytes()).as_flattened(), stored].concat()
    }
}

/// Has the C library decompress the whole `chunk`. It allocates three blocks meanwhile.
#[allow(unsafe_code)]
pub(crate) fn decompress_with_c_library(chunk: &[u8], into: &mut [u8]) -> io::Result<()> {
    let (from, to, mut len) = (chunk.as_ptr().cast(), into.as_mut_ptr().cast(), 0);
    // SAFETY: the pointer and the length are those of one slice, which is only read.
    if unsafe { blosc_src::blosc_cbuffer_validate(from, chunk.len(), &raw mut len) } != 0 {
        return Err(damaged());
    }
    // SAFETY: validation makes the chunk safe to decompress, and the length is that of `into`.
    let written = unsafe { blosc_src::blosc_decompress_ctx(from, to, into.len(), 1) };
    if usize::try_from(written) == Ok(into.len()) { Ok(()) } else { Err(damaged()) }
}

/// Reads the offset or length at `at`. The format's are signed, little-endian and 32 bits wide.
fn length_at(bytes: &[u8], at: usize) -> io::Result<usize> {
    let field = bytes.get(at..).and_then(<[u8]>::first_chunk).ok_or_else(damaged)?;
    usize::try_from(i32::from_le_bytes(*field)).map_err(|_| damaged())
}

pub(super) fn blocks_too_large() -> io::Error {
    io::Error::other("its blocks are larger than its metadata allows")
}

pub(super) fn damaged() -> io::Error {
    io::Error::other("not a whole Blosc buffer of the right size")
}
