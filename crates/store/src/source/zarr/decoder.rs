//! From a chunk's stored bytes to its elements, in memory that is known beforehand.
//!
//! The metadata says how large a chunk is, so every layer is undone into a buffer of a fixed size.
//! What the stored bytes claim about themselves never decides an allocation.

use std::{borrow::Cow, io::Read, sync::Arc};

use bzip2::bufread::MultiBzDecoder;
use flate2::bufread::{MultiGzDecoder, ZlibDecoder};
use ndarray::{ArrayViewD, ArrayViewMutD};
use serde_json::Value;
use zarrs::array::{
    BytesRepresentation, BytesToBytesCodecTraits, CodecChain, CodecMetadataOptions, CodecOptions,
    CodecTraits,
};

use crate::{
    blosc::unblosc,
    source::numcodecs::{Numcodec, unlz4},
};

/// The state of a zstd or deflate decompressor, with room to spare.
const CONTEXT_BYTES: u64 = 512 << 10;
/// That of bzip2, at its largest blocks.
const BZIP2_CONTEXT_BYTES: u64 = 4 << 20;
/// No node could hold this, and a chain of filters that widen stays far from overflow below it.
const MOST_STORED_BYTES: u64 = 1 << 52;
/// Left to itself, Blosc chooses blocks of at most half this.
const BLOSC_BLOCK_BYTES: u64 = 2 << 20;

/// The codecs of one array. Its errors say what is wrong, and leave it to the caller to say where.
pub(crate) struct Decoder {
    /// From the elements outwards.
    layers: Vec<Layer>,
    /// The axis of the chunk that each stored axis is, unless they are in C order.
    stored_axes: Option<Vec<usize>>,
    swapped: bool,
    element_bytes: usize,
}

enum Layer {
    Compressor(Compressor),
    Crc32c,
    /// A codec whose output is sized by its input's length alone, and so is safe to leave to zarrs.
    Filter(Arc<dyn BytesToBytesCodecTraits>),
}

#[derive(Clone, Copy)]
enum Compressor {
    Zstd,
    Blosc { block_bytes: u64 },
    Gzip,
    Zlib,
    Bzip2,
    Lz4,
}

impl Decoder {
    pub(super) fn new(
        chain: &CodecChain,
        element_bytes: usize,
        rank: usize,
    ) -> Result<Self, String> {
        let mut axes: Vec<usize> = (0..rank).collect();
        for codec in chain.array_to_array_codecs() {
            match name(codec.as_ref()).as_ref() {
                // Rounding changed the values as they were written, and leaves nothing to undo.
                "bitround" => {}
                "transpose" => {
                    let order = configuration(codec.as_ref())["order"].take();
                    let order: Vec<usize> = serde_json::from_value(order).unwrap_or_default();
                    if order.len() != rank {
                        return Err("its transpose codec has another number of dimensions".into());
                    }
                    axes = order.iter().map(|&axis| axes[axis]).collect();
                }
                other => return Err(unknown(other)),
            }
        }
        let bytes = chain.array_to_bytes_codec().as_ref();
        if name(bytes) != "bytes" {
            return Err(unknown(&name(bytes)));
        }
        let foreign = if cfg!(target_endian = "little") { "big" } else { "little" };
        Ok(Self {
            layers: chain
                .bytes_to_bytes_codecs()
                .iter()
                .map(Layer::new)
                .collect::<Result<_, _>>()?,
            stored_axes: (!axes.is_sorted()).then_some(axes),
            swapped: configuration(bytes)["endian"] == foreign,
            element_bytes,
        })
    }

    pub(super) fn element_bytes(&self) -> usize {
        self.element_bytes
    }

    /// Whether stored bytes can be read to where the elements belong.
    pub(super) fn is_in_place(&self) -> bool {
        self.layers.is_empty() && self.stored_axes.is_none()
    }

    /// The stored size of a chunk of `chunk_bytes`, if nothing but checksums is added to it.
    pub(super) fn exact_stored_bytes(&self, chunk_bytes: u64) -> Option<u64> {
        let exact = self.layers.iter().all(|layer| matches!(layer, Layer::Crc32c));
        exact.then(|| stored_bound(&self.layers, chunk_bytes))
    }

    pub(super) fn check_stored_len(&self, len: u64, chunk_bytes: u64) -> Result<(), String> {
        match self.exact_stored_bytes(chunk_bytes) {
            Some(exact) if len != exact => Err(format!("it has {len} bytes instead of {exact}")),
            _ if len > stored_bound(&self.layers, chunk_bytes) => {
                Err(format!("it has {len} bytes, too many for a chunk of {chunk_bytes}"))
            }
            _ => Ok(()),
        }
    }

    /// The most that the stored bytes of one chunk take, where they need a buffer.
    pub(super) fn buffered_bytes(&self, chunk_bytes: u64) -> u64 {
        // A filter that narrows makes the stored bytes fewer than those on the way to them.
        let sizes = (0..=self.layers.len()).map(|n| stored_bound(&self.layers[..n], chunk_bytes));
        sizes.max().filter(|_| !self.is_in_place()).unwrap_or(0)
    }

    /// The most that [`Self::decode`] holds beside the stored bytes.
    pub(super) fn working_bytes(&self, chunk_bytes: u64) -> u64 {
        let mut copying =
            self.layers.iter().enumerate().filter(|it| !matches!(it.1, Layer::Crc32c));
        let second_buffer = copying.any(|(depth, _)| depth > 0 || self.last_step().is_none());
        let states = self.layers.iter().map(|layer| match layer {
            Layer::Compressor(Compressor::Blosc { block_bytes }) => {
                CONTEXT_BYTES + 3 * chunk_bytes.min(*block_bytes)
            }
            Layer::Compressor(Compressor::Bzip2) => BZIP2_CONTEXT_BYTES,
            Layer::Compressor(_) => CONTEXT_BYTES,
            Layer::Crc32c | Layer::Filter(_) => 0,
        });
        states.sum::<u64>() + if second_buffer { self.buffered_bytes(chunk_bytes) } else { 0 }
    }

    /// The compressor whose output is the elements as they should lie, if there is one.
    fn last_step(&self) -> Option<Compressor> {
        match (self.layers.first(), &self.stored_axes) {
            (Some(Layer::Compressor(compressor)), None) => Some(*compressor),
            _ => None,
        }
    }

    /// Fills `into`, which is a chunk of `shape`, from its stored `bytes`.
    pub(super) fn decode(
        &self,
        mut bytes: Vec<u8>,
        shape: &[u64],
        into: &mut [u8],
    ) -> Result<(), String> {
        let last_step = self.last_step();
        for depth in (usize::from(last_step.is_some())..self.layers.len()).rev() {
            let limit = stored_bound(&self.layers[..depth], into.len() as u64);
            bytes = self.layers[depth].undo(bytes, limit)?;
        }
        let len = last_step.map_or(Ok(bytes.len()), |it| it.decompress(&bytes, into))?;
        if len != into.len() {
            return Err(format!("it decodes to {len} bytes instead of {}", into.len()));
        }
        match (&self.stored_axes, self.element_bytes) {
            (None, _) if last_step.is_some() => {}
            (None, _) => into.copy_from_slice(&bytes),
            (Some(axes), 1) => transpose::<1>(&bytes, axes, shape, into),
            (Some(axes), 2) => transpose::<2>(&bytes, axes, shape, into),
            (Some(axes), 4) => transpose::<4>(&bytes, axes, shape, into),
            (Some(axes), _) => transpose::<8>(&bytes, axes, shape, into),
        }
        self.to_native_order(into);
        Ok(())
    }

    pub(super) fn to_native_order(&self, elements: &mut [u8]) {
        fn reverse_each<const N: usize>(bytes: &mut [u8]) {
            bytes.as_chunks_mut::<N>().0.iter_mut().for_each(|element| element.reverse());
        }
        match (self.swapped, self.element_bytes) {
            (true, 2) => reverse_each::<2>(elements),
            (true, 4) => reverse_each::<4>(elements),
            (true, 8) => reverse_each::<8>(elements),
            _ => {}
        }
    }
}

impl Layer {
    fn new(codec: &Arc<dyn BytesToBytesCodecTraits>) -> Result<Self, String> {
        match codec.as_any().downcast_ref() {
            Some(Numcodec::Lz4) => return Ok(Self::Compressor(Compressor::Lz4)),
            Some(Numcodec::Filter(_) | Numcodec::Fletcher32) => {
                return Ok(Self::Filter(Arc::clone(codec)));
            }
            None => {}
        }
        let settings = configuration(codec.as_ref());
        Ok(match name(codec.as_ref()).trim_start_matches("numcodecs.") {
            "zstd" => Self::Compressor(Compressor::Zstd),
            "gzip" => Self::Compressor(Compressor::Gzip),
            "zlib" => Self::Compressor(Compressor::Zlib),
            "bz2" => Self::Compressor(Compressor::Bzip2),
            "blosc" => {
                let chosen = settings["blocksize"].as_u64().unwrap_or(0);
                Self::Compressor(Compressor::Blosc { block_bytes: chosen.max(BLOSC_BLOCK_BYTES) })
            }
            "crc32c" => Self::Crc32c,
            "shuffle" if settings["elementsize"] == 0 => {
                return Err("its shuffle filter has an elementsize of 0".into());
            }
            "adler32" | "shuffle" => Self::Filter(Arc::clone(codec)),
            other => return Err(unknown(other)),
        })
    }

    /// What this layer was made from, which may be `limit` bytes long.
    fn undo(&self, mut bytes: Vec<u8>, limit: u64) -> Result<Vec<u8>, String> {
        match self {
            Self::Compressor(compressor) => {
                let mut inner = vec![0; limit as usize];
                let len = compressor.decompress(&bytes, &mut inner)?;
                inner.truncate(len);
                Ok(inner)
            }
            Self::Crc32c => match bytes.split_last_chunk() {
                Some((inner, sum)) if crc32c::crc32c(inner) == u32::from_le_bytes(*sum) => {
                    bytes.truncate(inner.len());
                    Ok(bytes)
                }
                _ => Err("its checksum is wrong".into()),
            },
            Self::Filter(codec) => {
                let size = BytesRepresentation::BoundedSize(limit);
                let inner = codec.decode(bytes.into(), &size, &CodecOptions::default());
                let inner = inner.map_err(|error| error.to_string())?;
                // Or a chain of filters that widen would blow one byte up without bound.
                if inner.len() as u64 > limit {
                    return Err(format!("a filter makes more than {limit} bytes of it"));
                }
                Ok(inner.into_owned())
            }
        }
    }
}

/// The most that `bytes` become under `layers`: compressors expand what they cannot shrink.
fn stored_bound(layers: &[Layer], bytes: u64) -> u64 {
    layers.iter().fold(bytes, |bytes, layer| match layer {
        Layer::Compressor(Compressor::Gzip | Compressor::Zlib | Compressor::Bzip2) => {
            bytes + bytes / 7 + 4096
        }
        Layer::Compressor(_) => bytes + bytes / 128 + 4096,
        Layer::Crc32c => bytes + 4,
        Layer::Filter(codec) => {
            let stored = codec.encoded_representation(&BytesRepresentation::FixedSize(bytes));
            stored.size().unwrap_or(bytes).min(MOST_STORED_BYTES)
        }
    })
}

impl Compressor {
    /// Returns how much of `into` it filled, and fails rather than pass its end.
    fn decompress(self, bytes: &[u8], into: &mut [u8]) -> Result<usize, String> {
        match self {
            Self::Zstd => zstd::bulk::decompress_to_buffer(bytes, into),
            Self::Blosc { block_bytes } => unblosc(bytes, block_bytes, into),
            Self::Gzip => inflate(MultiGzDecoder::new(bytes), into),
            Self::Zlib => inflate(ZlibDecoder::new(bytes), into),
            Self::Bzip2 => inflate(MultiBzDecoder::new(bytes), into),
            Self::Lz4 => unlz4(bytes, into),
        }
        .map_err(|error| format!("it cannot be decompressed ({error})"))
    }
}

fn inflate(mut stream: impl Read, into: &mut [u8]) -> std::io::Result<usize> {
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
        _ => Err(std::io::Error::other("it holds more than a chunk")),
    }
}

fn transpose<const N: usize>(stored: &[u8], axes: &[usize], shape: &[u64], into: &mut [u8]) {
    const SIZED: &str = "both buffers hold one chunk";
    let shape: Vec<usize> = shape.iter().map(|&len| len as usize).collect();
    let chunk = ArrayViewMutD::from_shape(shape, into.as_chunks_mut::<N>().0).expect(SIZED);
    let mut as_stored = chunk.permuted_axes(axes);
    let stored = ArrayViewD::from_shape(as_stored.shape(), stored.as_chunks().0).expect(SIZED);
    as_stored.assign(&stored);
}

fn name(codec: &dyn CodecTraits) -> Cow<'static, str> {
    codec.name_v3().unwrap_or_default()
}

pub(super) fn configuration(codec: &dyn CodecTraits) -> Value {
    let configuration = codec.configuration_v3(&CodecMetadataOptions::default());
    Value::Object(configuration.unwrap_or_default().into())
}

fn unknown(codec: &str) -> String {
    format!("its codec {codec} is not supported")
}
