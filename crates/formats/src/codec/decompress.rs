//! The general-purpose compressors: zstd, gzip, zlib, bzip2, LZMA and LZ4.

use std::{
    alloc::{Layout, handle_alloc_error},
    cell::Cell,
    io::{self, Read},
};

use liblzma::{
    bufread::XzDecoder,
    stream::{CONCATENATED, Error as LzmaError, Stream},
};

use super::{BytesDecoder, DecodeContext, deflate::Inflater, too_long};

/// An upper bound on the state of a zstd or deflate decompressor.
pub(super) const DECOMPRESSOR_BYTES: u64 = 512 << 10;

/// The libraries' decompressor states. Each is made on first use, and reused for later chunks.
#[derive(Default)]
pub(crate) struct Decompressors {
    zstd: Option<zstd::bulk::Decompressor<'static>>,
    deflate: Option<Inflater>,
}

thread_local! {
    /// The zstd state that this thread used last, of 160 kB. Making one runs `cpuid`, which traps in a
    /// virtual machine, and a map reads each chunk by itself (journal 166).
    static SPARE_ZSTD: Cell<Option<zstd::bulk::Decompressor<'static>>> = const { Cell::new(None) };
}

impl Drop for Decompressors {
    fn drop(&mut self) {
        if let Some(zstd) = self.zstd.take() {
            SPARE_ZSTD.set(Some(zstd));
        }
    }
}

impl Decompressors {
    pub(super) fn zstd(&mut self) -> &mut zstd::bulk::Decompressor<'static> {
        self.zstd.get_or_insert_with(|| SPARE_ZSTD.take().unwrap_or_default())
    }

    pub(super) fn deflate(&mut self) -> &mut Inflater {
        self.deflate.get_or_insert_with(Inflater::new)
    }
}

/// The worst-case size of `bytes` under a compressor that stores incompressible blocks as they are.
pub(super) fn block_compressor_bound(bytes: u64) -> u64 {
    bytes + bytes / 128 + 4096
}

/// The worst-case size of `bytes` under Huffman coding, which may spend nine bits on a byte.
fn huffman_bound(bytes: u64) -> u64 {
    bytes + bytes / 7 + 4096
}

/// Zstandard (RFC 8878).
#[derive(Debug)]
pub(super) struct Zstd;

impl BytesDecoder for Zstd {
    fn max_stored_bytes(&self, decoded_bytes: u64) -> u64 {
        block_compressor_bound(decoded_bytes)
    }

    fn heap_bytes(&self, _: u64) -> u64 {
        DECOMPRESSOR_BYTES
    }

    fn decode(&self, stored: &[u8], into: &mut [u8], context: DecodeContext) -> io::Result<usize> {
        context.decompressors.zstd().decompress_to_buffer(stored, into)
    }
}

/// Deflate, in one of its two containers.
#[derive(Debug)]
pub(super) enum Deflate {
    /// RFC 1952.
    Gzip,
    /// RFC 1950.
    Zlib,
}

impl BytesDecoder for Deflate {
    fn max_stored_bytes(&self, decoded_bytes: u64) -> u64 {
        huffman_bound(decoded_bytes)
    }

    fn heap_bytes(&self, _: u64) -> u64 {
        DECOMPRESSOR_BYTES
    }

    fn decode(&self, stored: &[u8], into: &mut [u8], context: DecodeContext) -> io::Result<usize> {
        match self {
            Self::Gzip => context.decompressors.deflate().gzip(stored, into),
            Self::Zlib => context.decompressors.deflate().zlib(stored, into),
        }
    }
}

/// bzip2, with any number of concatenated streams.
#[derive(Debug)]
pub(super) struct Bzip2;

impl BytesDecoder for Bzip2 {
    fn max_stored_bytes(&self, decoded_bytes: u64) -> u64 {
        huffman_bound(decoded_bytes)
    }

    /// The decompressor's state for the largest blocks, which have 900 kB.
    fn heap_bytes(&self, _: u64) -> u64 {
        4 << 20
    }

    fn decode(&self, stored: &[u8], into: &mut [u8], _: DecodeContext) -> io::Result<usize> {
        read_all(bzip2::bufread::MultiBzDecoder::new(stored), into)
    }
}

/// LZMA, in an `.xz` or `.lzma` container.
#[derive(Debug)]
pub(super) struct Lzma;

impl Lzma {
    /// Python's `lzma.FORMAT_RAW`, which has no container, and is not read.
    pub const RAW_FORMAT: u64 = 3;
    /// Enough for the dictionary of the highest preset, which has 64 MiB.
    const MAX_ALLOCATED_BYTES: u64 = 66 << 20;
}

impl BytesDecoder for Lzma {
    fn max_stored_bytes(&self, decoded_bytes: u64) -> u64 {
        huffman_bound(decoded_bytes)
    }

    /// The dictionary is allocated whole, but only as much of it is touched as the output is long.
    fn heap_bytes(&self, max_bytes: u64) -> u64 {
        max_bytes.min(Self::MAX_ALLOCATED_BYTES) + DECOMPRESSOR_BYTES
    }

    fn decode(&self, stored: &[u8], into: &mut [u8], _: DecodeContext) -> io::Result<usize> {
        let state = Stream::new_auto_decoder(Self::MAX_ALLOCATED_BYTES, CONCATENATED)?;
        read_all(XzDecoder::new_stream(stored, state), into).inspect_err(|error| {
            // The chunk is not at fault. The planner's subprocess is run again with more memory.
            if error.get_ref().and_then(|cause| cause.downcast_ref()) == Some(&LzmaError::Mem) {
                handle_alloc_error(Layout::new::<[u8; Self::MAX_ALLOCATED_BYTES as usize]>());
            }
        })
    }
}

/// Reads all of `stream` into the start of `into`, and returns its length.
fn read_all(mut stream: impl Read, into: &mut [u8]) -> io::Result<usize> {
    let mut filled = 0;
    while filled < into.len() {
        match stream.read(&mut into[filled..])? {
            0 => return Ok(filled),
            len => filled += len,
        }
    }
    // Reading on to the end is also what verifies the stream's checksum.
    match stream.read(&mut [0])? {
        0 => Ok(filled),
        _ => Err(too_long()),
    }
}

/// numcodecs' LZ4: the decoded length in four little-endian bytes, and then one LZ4 block.
#[derive(Debug)]
pub(super) struct Lz4;

impl Lz4 {
    /// An LZ4 block is at most this many times shorter than its contents.
    const MAX_RATIO: usize = 255;

    fn split(stored: &[u8]) -> io::Result<(usize, &[u8])> {
        let (len, block) = stored.split_first_chunk().ok_or(io::ErrorKind::UnexpectedEof)?;
        Ok((u32::from_le_bytes(*len) as usize, block))
    }
}

impl BytesDecoder for Lz4 {
    fn max_stored_bytes(&self, decoded_bytes: u64) -> u64 {
        block_compressor_bound(decoded_bytes)
    }

    fn heap_bytes(&self, _: u64) -> u64 {
        0
    }

    fn decoded_bytes(&self, stored: &[u8]) -> Option<u64> {
        Some(Self::split(stored).ok()?.0.min(Self::MAX_RATIO * stored.len()) as u64)
    }

    fn decode(&self, stored: &[u8], into: &mut [u8], _: DecodeContext) -> io::Result<usize> {
        let (len, block) = Self::split(stored)?;
        let into = into.get_mut(..len).ok_or_else(too_long)?;
        let claimed_bytes = i32::try_from(len).map_err(|_| too_long())?;
        if lz4::block::decompress_to_buffer(block, Some(claimed_bytes), into)? != len {
            return Err(io::Error::other("it is not as long as its header says"));
        }
        Ok(len)
    }
}
