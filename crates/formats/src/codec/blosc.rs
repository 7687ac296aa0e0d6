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
    BytesDecoder, DecodeContext, Decompressors,
    decompress::{DECOMPRESSOR_BYTES, block_compressor_bound},
    shuffle::unshuffle,
    too_long,
};

const HEADER_BYTES: usize = 16;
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
#[derive(Debug)]
pub(super) struct Blosc {
    max_block_bytes: u64,
}

impl Blosc {
    /// Twice the largest block size that Blosc chooses by itself.
    const DEFAULT_MAX_BLOCK_BYTES: u64 = 2 << 20;

    pub fn new(settings: &Value) -> Self {
        let chosen_bytes = settings["blocksize"].as_u64().unwrap_or(0);
        Self { max_block_bytes: chosen_bytes.max(Self::DEFAULT_MAX_BLOCK_BYTES) }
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

    fn decode(&self, stored: &[u8], into: &mut [u8], context: DecodeContext) -> io::Result<usize> {
        let chunk = BloscChunk::parse(stored, into.len())?;
        chunk.decompress(context.wanted, into, context.block, context.decompressors)?;
        Ok(chunk.len)
    }
}

/// A chunk whose header has been checked.
pub(crate) struct BloscChunk<'a> {
    bytes: &'a [u8],
    flags: u8,
    element_bytes: usize,
    block_bytes: usize,
    /// The chunk's length once decompressed.
    pub len: usize,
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
        let &[version, _, flags, element_bytes, ..] = bytes else { return Err(damaged()) };
        let (len, block_bytes) = (length_at(bytes, 4)?, length_at(bytes, 8)?);
        let is_sound = version == FORMAT_VERSION
            && flags & RESERVED == 0
            && element_bytes > 0
            && (1..=len).contains(&block_bytes)
            && length_at(bytes, 12)? == bytes.len();
        if !is_sound {
            return Err(damaged());
        }
        if len > max_bytes {
            return Err(too_long());
        }
        Ok(Self { bytes, flags, element_bytes: element_bytes.into(), block_bytes, len })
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
        let into = &mut into[..self.len];
        if self.flags & UNCOMPRESSED != 0 {
            let plain = Some(&self.bytes[HEADER_BYTES..]).filter(|body| body.len() == self.len);
            into.copy_from_slice(plain.ok_or_else(damaged)?);
            return Ok(());
        }
        if self.block_bytes > block.len() {
            return Err(io::Error::other("its blocks are larger than its metadata allows"));
        }
        let Some(compressor) = self.compressor() else {
            return self.decompress_with_c_library(into);
        };
        let is_shuffled = self.flags & BYTE_SHUFFLE != 0 && self.element_bytes > 1;
        let blocks = into.chunks_mut(self.block_bytes).enumerate();
        let blocks = blocks.take(wanted.end.div_ceil(self.block_bytes));
        for (index, into) in blocks.skip(wanted.start / self.block_bytes) {
            if is_shuffled {
                let shuffled = &mut block[..into.len()];
                self.decompress_block(compressor, index, shuffled, decompressors)?;
                unshuffle(self.element_bytes, shuffled, into);
            } else {
                self.decompress_block(compressor, index, into, decompressors)?;
            }
        }
        Ok(())
    }

    /// The compressor of the streams, if they are decoded here. `None` for `blosclz`, `snappy`, the
    /// bit shuffle and unknown versions.
    fn compressor(&self) -> Option<StreamCompressor> {
        let stream_version = self.bytes[1];
        match (self.flags >> 5, self.flags & BIT_SHUFFLE, stream_version) {
            (1, 0, 1) => Some(StreamCompressor::Lz4),
            (3, 0, 1) => Some(StreamCompressor::Zlib),
            (4, 0, 1) => Some(StreamCompressor::Zstd),
            _ => None,
        }
    }

    /// Fills `into`, which is as long as block `index`, with that block's shuffled bytes.
    fn decompress_block(
        &self,
        compressor: StreamCompressor,
        index: usize,
        into: &mut [u8],
        decompressors: &mut Decompressors,
    ) -> io::Result<()> {
        let is_split = self.flags & NOT_SPLIT == 0
            && self.element_bytes <= MAX_SPLIT_ELEMENT_BYTES
            && into.len() == self.block_bytes
            && into.len() / self.element_bytes >= MIN_SPLIT_ELEMENTS;
        let streams = if is_split { self.element_bytes } else { 1 };
        if !into.len().is_multiple_of(streams) {
            return Err(damaged());
        }
        let mut at = length_at(self.bytes, HEADER_BYTES + 4 * index)?;
        for into in into.chunks_exact_mut(into.len() / streams) {
            let place = at + 4..at + 4 + length_at(self.bytes, at)?;
            at = place.end;
            let stream = self.bytes.get(place).ok_or_else(damaged)?;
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

    /// Has the C library decompress the whole chunk. It allocates three blocks meanwhile.
    #[allow(unsafe_code)]
    pub fn decompress_with_c_library(&self, into: &mut [u8]) -> io::Result<()> {
        let (from, to, mut len) = (self.bytes.as_ptr().cast(), into.as_mut_ptr().cast(), 0);
        // SAFETY: the pointer and the length are those of one slice, which is only read.
        if unsafe { blosc_src::blosc_cbuffer_validate(from, self.bytes.len(), &raw mut len) } != 0 {
            return Err(damaged());
        }
        // SAFETY: validation makes the chunk safe to decompress, and the length is that of `into`.
        let written = unsafe { blosc_src::blosc_decompress_ctx(from, to, into.len(), 1) };
        if usize::try_from(written) == Ok(into.len()) { Ok(()) } else { Err(damaged()) }
    }
}

/// Reads the offset or length at `at`. The format's are signed, little-endian and 32 bits wide.
fn length_at(bytes: &[u8], at: usize) -> io::Result<usize> {
    let field = bytes.get(at..).and_then(<[u8]>::first_chunk).ok_or_else(damaged)?;
    usize::try_from(i32::from_le_bytes(*field)).map_err(|_| damaged())
}

fn damaged() -> io::Error {
    io::Error::other("not a whole Blosc buffer of the right size")
}
