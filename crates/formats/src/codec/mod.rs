//! Decompressing bytes that are not trusted, into buffers that the caller has reserved.
//!
//! Nothing here allocates by what the bytes claim, and the usual codecs allocate nothing at all
//! for a chunk: fresh memory costs more than decompressing into it (journal 052).

pub(crate) mod blosc;
pub(crate) mod compress;
pub(crate) mod deflate;
pub(crate) mod filter;
pub(crate) mod fletcher32;
pub(crate) mod layer;
pub(crate) mod pipeline;
pub(crate) mod stream;
pub(crate) mod unshuffle;

use std::io::{self, Read};

use self::deflate::Inflater;
pub(crate) use self::{blosc::BloscChunk, unshuffle::unshuffle};

/// The libraries' decompressor states. Each is made on first use, and used for chunk after chunk.
#[derive(Default)]
pub(crate) struct Decompressors {
    zstd: Option<zstd::bulk::Decompressor<'static>>,
    deflate: Option<Inflater>,
}

/// Each method returns how much of `into` it filled, and fails rather than pass its end.
impl Decompressors {
    pub fn zstd(&mut self, bytes: &[u8], into: &mut [u8]) -> io::Result<usize> {
        self.zstd.get_or_insert_default().decompress_to_buffer(bytes, into)
    }

    pub fn zlib(&mut self, bytes: &[u8], into: &mut [u8]) -> io::Result<usize> {
        self.deflate.get_or_insert_with(Inflater::new).zlib(bytes, into)
    }

    pub fn gzip(&mut self, bytes: &[u8], into: &mut [u8]) -> io::Result<usize> {
        self.deflate.get_or_insert_with(Inflater::new).gzip(bytes, into)
    }

    pub fn bzip2(bytes: &[u8], into: &mut [u8]) -> io::Result<usize> {
        let (mut stream, mut filled) = (bzip2::bufread::MultiBzDecoder::new(bytes), 0);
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
}

fn too_long() -> io::Error {
    io::Error::other("it holds more than a chunk")
}
