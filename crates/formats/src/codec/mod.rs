//! Codecs, for every format. [`find`] lists those that can be read, and [`compress`] those that
//! results can be written with.
//!
//! Stored bytes are untrusted. They are decoded into buffers that the caller has reserved, and
//! nothing is allocated by what the bytes claim. The usual codecs allocate nothing at all for a
//! chunk, because fresh memory costs more than decompressing into it (journal 052).

pub(crate) mod blosc;
mod blosc_blocks;
mod blosc_stream;
mod checksum;
pub(crate) mod compress;
mod decompress;
mod deflate;
mod filter;
mod grib;
pub(crate) mod in_place;
mod parts;
mod pcodec;
mod pipeline;
mod progress;
pub(crate) mod shuffle;
pub(crate) mod stream;
mod text_and_bits;

use std::{fmt::Debug, io, ops::Range, sync::Arc};

use serde_json::Value;

use self::{
    blosc::Blosc,
    checksum::LeadingChecksum,
    decompress::{Bzip2, Deflate, Lz4, Lzma, Zstd},
    filter::ElementFilter,
    grib::Grib,
    parts::PartCodec,
    pcodec::Pcodec,
    shuffle::ByteShuffle,
    text_and_bits::{Base64, PackBits},
};
pub(crate) use self::{
    checksum::crc32c,
    decompress::Decompressors,
    grib::{Octets, edition_1_bytes, have_same_values, max_field_bytes},
    parts::{Head, PartCodecs, PartError, PartReader, PartTable, max_parts},
    pipeline::{CodecPipeline, StoredChunk},
};

/// The codec that [numcodecs](https://numcodecs.readthedocs.io/en/stable/) calls `name`, with these
/// `settings`. A new codec is one line here. The error says why it cannot be read.
pub(crate) fn find(name: &str, settings: &Value) -> Result<CodecStep, String> {
    let checksum = |sum, usual_location| match settings["location"].as_str() {
        location if location.unwrap_or(usual_location) == "end" => CodecStep::Checksum(sum),
        _ => CodecStep::of(LeadingChecksum(sum)),
    };
    let is_unset = |key| settings[key].is_null() || settings[key] == 0;
    Ok(match name {
        "zstd" => CodecStep::of(Zstd),
        "gzip" => CodecStep::of(Deflate::Gzip),
        "zlib" => CodecStep::of(Deflate::Zlib),
        "bz2" => CodecStep::of(Bzip2),
        "lz4" => CodecStep::of(Lz4),
        "lzma" if settings["format"] != Lzma::RAW_FORMAT => CodecStep::of(Lzma),
        "pcodec" => CodecStep::of(Pcodec),
        "grib" => CodecStep::of(Grib::new(settings).ok_or_else(|| unsupported(name))?),
        "blosc" => CodecStep::of(Blosc::new(settings)),
        "shuffle" => CodecStep::of(ByteShuffle::new(settings)?),
        "base64" => CodecStep::of(Base64),
        "packbits" => CodecStep::of(PackBits),
        "adler32" => checksum(checksum::adler32, "start"),
        "crc32" => checksum(checksum::crc32, "start"),
        "crc32c" => checksum(crc32c, "end"),
        "jenkins_lookup3" if is_unset("initval") && is_unset("prefix") => {
            CodecStep::Checksum(hdf5_reader::checksum::jenkins_lookup3)
        }
        "fletcher32" => CodecStep::Checksum(checksum::fletcher32),
        "astype" | "delta" | "fixedscaleoffset" | "quantize" => {
            CodecStep::of(ElementFilter::new(name, settings).ok_or_else(|| unsupported(name))?)
        }
        _ => return Err(unsupported(name)),
    })
}

/// Why an array with the codec `name` cannot be read.
pub(crate) fn unsupported(name: &str) -> String {
    format!("its codec {name} is not supported")
}

/// One codec from bytes to bytes.
#[derive(Clone, Debug)]
pub(crate) enum CodecStep {
    /// The codec reads one buffer and writes another.
    Decoder(Arc<dyn BytesDecoder>),
    /// This function of the data follows the data, in four little-endian bytes. Verifying it copies
    /// nothing.
    Checksum(fn(&[u8]) -> u32),
}

impl CodecStep {
    /// No node could hold this much, and below it a chain of widening filters cannot overflow.
    const MAX_STORED_BYTES: u64 = 1 << 52;

    /// The step that `decoder` undoes.
    pub fn of(decoder: impl BytesDecoder + 'static) -> Self {
        Self::Decoder(Arc::new(decoder))
    }

    /// The most that `decoded_bytes` take once this codec has encoded them.
    pub fn max_stored_bytes(&self, decoded_bytes: u64) -> u64 {
        match self {
            Self::Decoder(decoder) => decoder.max_stored_bytes(decoded_bytes),
            Self::Checksum(_) => decoded_bytes + checksum::CHECKSUM_BYTES as u64,
        }
        .min(Self::MAX_STORED_BYTES)
    }

    /// Decodes `stored` into a new buffer, whose size the stored bytes may decide. So this is only
    /// for coordinates, which are read in a subprocess. `max_bytes` bounds the output, if it is known.
    pub fn decode_to_vec(&self, stored: &[u8], max_bytes: Option<u64>) -> io::Result<Vec<u8>> {
        let decoder = match self {
            Self::Decoder(decoder) => decoder,
            Self::Checksum(sum) => return Ok(checksum::verify_trailing(*sum, stored)?.to_vec()),
        };
        let max_bytes = (decoder.decoded_bytes(stored).or(max_bytes))
            .ok_or_else(|| io::Error::other("its decoded size is not known"))?;
        let mut into = vec![0; max_bytes as usize];
        let context = DecodeContext {
            shape: &[],
            wanted: 0..into.len(),
            block: &mut vec![0; decoder.block_bytes(max_bytes) as usize],
            decompressors: &mut Decompressors::default(),
        };
        let len = decoder.decode(stored, &mut into, context)?;
        into.truncate(len);
        Ok(into)
    }
}

/// Undoes one codec. It runs inside a node, on bytes that a user controls.
pub(crate) trait BytesDecoder: Debug + Send + Sync {
    /// The most that `decoded_bytes` take once encoded. Compressors expand what they cannot shrink.
    /// A longer chunk is reported as corrupt without being read.
    fn max_stored_bytes(&self, decoded_bytes: u64) -> u64;

    /// The most that [`decode`](Self::decode) allocates, in Rust or in C, if its input and its
    /// output are at most `max_bytes`.
    fn heap_bytes(&self, max_bytes: u64) -> u64;

    /// The length of [`DecodeContext::block`] that it needs, if its output is at most `max_bytes`.
    fn block_bytes(&self, _max_bytes: u64) -> u64 {
        0
    }

    /// Whether the encoded bytes say where they end, so that any others may follow them.
    fn ignores_trailing_bytes(&self) -> bool {
        false
    }

    /// What the codec is to a reader of parts. `None` if it can only be undone for a whole chunk.
    fn part_codec(&self) -> Option<PartCodec> {
        None
    }

    /// The length that `stored` claims to decode to, if it says. This is used only for coordinates,
    /// where the metadata does not give the size of a chunk of strings.
    fn decoded_bytes(&self, _stored: &[u8]) -> Option<u64> {
        None
    }

    /// Decodes `stored` into the start of `into`, and returns the length of the output. Fails if
    /// `into` is too short.
    fn decode(&self, stored: &[u8], into: &mut [u8], context: DecodeContext) -> io::Result<usize>;
}

/// What a [`BytesDecoder`] may use beside its input and output.
pub(crate) struct DecodeContext<'a> {
    /// The chunk's shape, for a decoder that works on an array. It is empty for a coordinate.
    pub shape: &'a [u64],
    /// The part of the output that is needed. The rest may be left unwritten.
    pub wanted: Range<usize>,
    /// Scratch space, as long as [`BytesDecoder::block_bytes`].
    pub block: &'a mut [u8],
    /// Library states that are reused from chunk to chunk.
    pub decompressors: &'a mut Decompressors,
}

/// The error of a decoder whose output does not fit.
fn too_long() -> io::Error {
    io::Error::other("it holds more than a chunk")
}
