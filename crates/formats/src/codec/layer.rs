//! One codec from bytes to bytes: how large it can make a chunk, and how it is undone.

use std::{borrow::Cow, io, ops::Range, sync::Arc};

use serde_json::Value;
use zarrs::array::{
    BytesRepresentation, BytesToBytesCodecTraits, CodecMetadataOptions, CodecOptions, CodecTraits,
};

use super::{BloscChunk, Decompressors, unshuffle};
use crate::zarr::read::numcodecs::{Numcodec, unlz4, verify_fletcher32};

/// The state of a zstd or deflate decompressor, with room to spare.
const CONTEXT_BYTES: u64 = 512 << 10;
/// The state of a bzip2 decompressor, at its largest blocks.
const BZIP2_CONTEXT_BYTES: u64 = 4 << 20;
/// No node could hold this, and a chain of filters that widen stays far from overflow below it.
const MAX_STORED_BYTES: u64 = 1 << 52;
/// Left to itself, Blosc chooses blocks of at most half this.
const BLOSC_BLOCK_BYTES: u64 = 2 << 20;

/// A codec, by where its output goes.
pub(crate) enum Layer {
    /// It writes to another buffer than it reads.
    Transform(Transform),
    /// It verifies a checksum, and cuts that off the end.
    Checksum(Checksum),
    /// It allocates its output. That is sized by its input's length alone, so zarrs may do it.
    Filter(Arc<dyn BytesToBytesCodecTraits>),
}

#[derive(Clone, Copy)]
pub(crate) enum Transform {
    Zstd,
    Blosc { max_block_bytes: u64 },
    Gzip,
    Zlib,
    Bzip2,
    Lz4,
    Shuffle { element_bytes: usize },
}

#[derive(Clone, Copy)]
pub(crate) enum Checksum {
    Crc32c,
    Fletcher32,
}

impl Layer {
    pub fn new(codec: &Arc<dyn BytesToBytesCodecTraits>) -> Result<Self, String> {
        match codec.as_any().downcast_ref() {
            Some(Numcodec::Lz4) => return Ok(Self::Transform(Transform::Lz4)),
            Some(Numcodec::Fletcher32) => return Ok(Self::Checksum(Checksum::Fletcher32)),
            Some(Numcodec::Filter(_)) => return Ok(Self::Filter(Arc::clone(codec))),
            None => {}
        }
        let settings = configuration(codec.as_ref());
        Ok(Self::Transform(match name(codec.as_ref()).trim_start_matches("numcodecs.") {
            "zstd" => Transform::Zstd,
            "gzip" => Transform::Gzip,
            "zlib" => Transform::Zlib,
            "bz2" => Transform::Bzip2,
            "blosc" => {
                let chosen = settings["blocksize"].as_u64().unwrap_or(0);
                Transform::Blosc { max_block_bytes: chosen.max(BLOSC_BLOCK_BYTES) }
            }
            "shuffle" => match settings["elementsize"].as_u64() {
                Some(bytes @ 1..) => Transform::Shuffle { element_bytes: bytes as usize },
                _ => return Err("its shuffle filter has an elementsize of 0".into()),
            },
            "crc32c" => return Ok(Self::Checksum(Checksum::Crc32c)),
            "adler32" => return Ok(Self::Filter(Arc::clone(codec))),
            other => return Err(unknown(other)),
        }))
    }

    /// The most that `bytes` become under this layer: compressors expand what they cannot shrink.
    pub fn stored_bound(&self, bytes: u64) -> u64 {
        use Transform::{Bzip2, Gzip, Shuffle, Zlib};
        match self {
            Self::Transform(Shuffle { .. }) => bytes,
            Self::Transform(Gzip | Zlib | Bzip2) => bytes + bytes / 7 + 4096,
            Self::Transform(_) => bytes + bytes / 128 + 4096,
            Self::Checksum(_) => bytes + 4,
            Self::Filter(codec) => {
                let stored = codec.encoded_representation(&BytesRepresentation::FixedSize(bytes));
                stored.size().unwrap_or(bytes)
            }
        }
        .min(MAX_STORED_BYTES)
    }

    /// The scratch space that undoing it needs for one block, if its output is at most `bytes`.
    pub fn block_bytes(&self, bytes: u64) -> u64 {
        match self {
            Self::Transform(Transform::Blosc { max_block_bytes }) => bytes.min(*max_block_bytes),
            _ => 0,
        }
    }

    /// The most that undoing it allocates, if its input and its output are at most `bytes`.
    pub fn heap_bytes(&self, bytes: u64) -> u64 {
        match self {
            Self::Transform(Transform::Shuffle { .. }) | Self::Checksum(_) => 0,
            Self::Transform(Transform::Bzip2) => BZIP2_CONTEXT_BYTES,
            Self::Transform(_) => CONTEXT_BYTES + 2 * self.block_bytes(bytes),
            Self::Filter(_) => bytes,
        }
    }
}

impl Transform {
    /// Returns how much of `into` the output takes, and fails rather than pass its end. Bytes
    /// outside `wanted` may be left unwritten. `block` is as long as [`Layer::block_bytes`].
    pub fn undo(
        self,
        bytes: &[u8],
        wanted: Range<usize>,
        into: &mut [u8],
        block: &mut [u8],
        decompressors: &mut Decompressors,
    ) -> Result<usize, String> {
        match self {
            Self::Zstd => decompressors.zstd(bytes, into),
            Self::Gzip => decompressors.gzip(bytes, into),
            Self::Zlib => decompressors.zlib(bytes, into),
            Self::Bzip2 => Decompressors::bzip2(bytes, into),
            Self::Lz4 => unlz4(bytes, into),
            Self::Blosc { .. } => BloscChunk::parse(bytes, into.len()).and_then(|chunk| {
                chunk.decompress(wanted, into, block, decompressors).map(|()| chunk.len)
            }),
            Self::Shuffle { element_bytes } => {
                let into = into.get_mut(..bytes.len());
                let done = into.map(|into| unshuffle(element_bytes, bytes, into));
                done.map(|()| bytes.len()).ok_or_else(|| io::Error::other("it is too long"))
            }
        }
        .map_err(|error| format!("it cannot be decompressed ({error})"))
    }
}

impl Checksum {
    /// The length of the data before the checksum.
    pub fn verify(self, bytes: &[u8]) -> Result<usize, String> {
        let len = match self {
            Self::Fletcher32 => verify_fletcher32(bytes),
            Self::Crc32c => bytes.split_last_chunk().and_then(|(data, sum)| {
                (crc32c::crc32c(data) == u32::from_le_bytes(*sum)).then_some(data.len())
            }),
        };
        len.ok_or_else(|| "its checksum is wrong".into())
    }
}

/// Replaces the first `len` bytes of `buffer` by what `filter` made them from, and returns the new
/// length. That may be at most `max_bytes`, or filters that widen would blow one byte up unbounded.
pub(crate) fn undo_filter(
    filter: &dyn BytesToBytesCodecTraits,
    buffer: &mut [u8],
    len: usize,
    max_bytes: u64,
) -> Result<usize, String> {
    let size = BytesRepresentation::BoundedSize(max_bytes);
    let output = filter.decode(buffer[..len].into(), &size, &CodecOptions::default());
    let output = output.map_err(|error| error.to_string())?.into_owned();
    if output.len() as u64 > max_bytes {
        return Err(format!("a filter makes more than {max_bytes} bytes of it"));
    }
    buffer[..output.len()].copy_from_slice(&output);
    Ok(output.len())
}

pub(crate) fn name(codec: &dyn CodecTraits) -> Cow<'static, str> {
    codec.name_v3().unwrap_or_default()
}

pub(crate) fn configuration(codec: &dyn CodecTraits) -> Value {
    let configuration = codec.configuration_v3(&CodecMetadataOptions::default());
    Value::Object(configuration.unwrap_or_default().into())
}

pub(crate) fn unknown(codec: &str) -> String {
    format!("its codec {codec} is not supported")
}
