//! Encoding finished tiles as Zarr chunks and shards.

use std::io;

use gridshift_grid::{Dtype, Shard, Tile};
use gridshift_plan::{Codec, LARGE_CHUNK_BYTES, PhysicalPlan, SubShuffle};
use gridshift_reduce::OutputArray;
use serde::{Deserialize, Serialize};

use super::{
    array::ZarrOutput, conversion::Conversion, decode::ChunkDecompressor, shard::ShardShape, v2,
};
use crate::{
    ChunkCompressor, Error, Result, TileEncoder,
    codec::{compress, in_place},
};

/// The [`TileEncoder`] that writes the chunks or shards of Zarr arrays.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ZarrEncoder {
    targets: Vec<EncoderTarget>,
    files: FileLayout,
}

/// What one file of the result holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum FileLayout {
    /// One tile's chunk.
    Plain,
    /// A shard of several tiles' chunks.
    OfTiles(ShardShape),
    /// One tile's chunk, which is encoded as a whole shard of smaller chunks.
    SubChunked(ShardShape),
}

/// The array that one field goes to.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct EncoderTarget {
    path: String,
    is_v2: bool,
    /// The type of the stage's elements.
    dtype: Dtype,
    conversion: Conversion,
    /// The type after the conversion.
    stored_type: Dtype,
    codec: Codec,
    layers: u64,
    /// The stage's axis for each of the array's dimensions. `None` for one that the layers form.
    axes: Vec<Option<usize>>,
}

impl EncoderTarget {
    /// The stage's axes that the array has, in its order.
    fn order(&self) -> Vec<usize> {
        self.axes.iter().flatten().copied().collect()
    }
}

impl ZarrEncoder {
    /// The encoder for one `part` of the outputs of the plan's `stage`.
    pub(crate) fn new(plan: &PhysicalPlan, stage: usize, part: usize) -> Self {
        let arrays = ZarrOutput::all(plan, stage, part);
        let target = |array: &ZarrOutput| EncoderTarget {
            path: array.path(),
            is_v2: array.is_v2,
            conversion: array.conversion(),
            stored_type: array.stored_type(),
            codec: array.output.codec,
            axes: array.each_axis(|_| None, Some),
            dtype: array.field.dtype,
            layers: array.field.layers,
        };
        let shape = ShardShape(arrays[0].part.chunks_per_shard.clone());
        Self {
            targets: arrays.iter().map(target).collect(),
            files: match arrays[0].part.is_coalesced {
                true => FileLayout::SubChunked(shape),
                false if arrays[0].is_sharded() => FileLayout::OfTiles(shape),
                false => FileLayout::Plain,
            },
        }
    }

    /// See [`ResultEncoder::for_cache`](crate::ResultEncoder::for_cache).
    pub(crate) fn for_cache(sub_shuffle: &SubShuffle, arrays: &[OutputArray]) -> Self {
        let shape = sub_shuffle.shard_shape();
        let target = |(at, array): (usize, &OutputArray)| EncoderTarget {
            path: at.to_string(),
            is_v2: false,
            conversion: Conversion::default(),
            stored_type: array.dtype,
            codec: Codec::Zstd(1),
            axes: (array.layers > 1)
                .then_some(None)
                .into_iter()
                .chain((0..shape.len()).map(Some))
                .collect(),
            dtype: array.dtype,
            layers: array.layers,
        };
        Self {
            targets: arrays.iter().enumerate().map(target).collect(),
            files: FileLayout::OfTiles(ShardShape(shape)),
        }
    }

    fn converts(&self) -> bool {
        self.targets.iter().any(|target| target.conversion.steps() > 0)
    }

    /// The greatest `size` over all fields, given each one's codec, and what it stores of `chunk_bytes`.
    fn max_bytes(&self, chunk_bytes: u64, size: impl Fn(Codec, u64) -> u64) -> u64 {
        let of_target = |target: &EncoderTarget| {
            let elements = chunk_bytes.div_ceil(target.dtype.bytes() as u64);
            size(target.codec, elements.saturating_mul(target.stored_type.bytes() as u64))
        };
        self.targets.iter().map(of_target).max().unwrap_or(0)
    }

    /// The folder in DEST of the files of `field`.
    pub(crate) fn path(&self, field: usize) -> &str {
        &self.targets[field].path
    }
}

impl TileEncoder for ZarrEncoder {
    fn identity(&self) -> String {
        let Self { targets, files } = self;
        // The order of an array's dimensions changes only its keys, and the index of a shard.
        let orders = |shape: &ShardShape| -> Vec<Vec<usize>> {
            let split =
                |order: Vec<usize>| order.into_iter().filter(|&at| shape.0[at] > 1).collect();
            targets.iter().map(EncoderTarget::order).map(split).collect()
        };
        let orders = match files {
            FileLayout::Plain => Vec::new(),
            FileLayout::OfTiles(shape) | FileLayout::SubChunked(shape) => orders(shape),
        };
        let steps: Vec<_> =
            targets.iter().map(|target| (&target.conversion, target.codec)).collect();
        serde_json::json!(["zarr", steps, orders, files]).to_string()
    }

    fn encoded_bound(&self, chunk_bytes: u64) -> u64 {
        self.max_bytes(chunk_bytes, |codec, bytes| match &self.files {
            FileLayout::SubChunked(shape) => shape.sub_chunked_bound(codec, bytes),
            _ => compress::bound(codec, bytes),
        })
    }

    fn overhead_bytes(&self, chunk_bytes: u64) -> u64 {
        // Each step of a conversion makes a copy.
        let copies = self.targets.iter().map(|target| target.conversion.steps()).max().unwrap_or(0);
        self.max_bytes(chunk_bytes, |codec, bytes| {
            copies * bytes
                + match &self.files {
                    FileLayout::SubChunked(shape) => shape.sub_chunking_bytes(codec, bytes),
                    _ => compress::overhead_bytes(codec, bytes),
                }
        })
    }

    fn headroom_bytes(&self, chunk_bytes: u64) -> Option<u64> {
        let codec = self.targets[0].codec;
        let is_uniform = self.targets.iter().all(|target| target.codec == codec);
        in_place::headroom_bytes(codec, chunk_bytes)
            .filter(|_| self.files == FileLayout::Plain && is_uniform && !self.converts())
    }

    fn encode_in_place(&self, field: usize, buffer: &mut [u8], headroom: usize) -> Result<usize> {
        let EncoderTarget { path, codec, dtype, .. } = &self.targets[field];
        in_place::compress_in_place(*codec, *dtype, buffer, headroom)
            .map_err(|cause| Error::Unencodable { array: path.clone(), cause })
    }

    fn encode(&self, field: usize, tile: &Tile, chunk: &[u8], out: &mut [u8]) -> Result<usize> {
        let target @ EncoderTarget { path, dtype, layers, .. } = &self.targets[field];
        let elements = layers * tile.chunk_shape.iter().product::<u64>();
        assert_eq!(chunk.len(), elements as usize * dtype.bytes(), "not a chunk of {path}");
        let converted = target.conversion.apply(tile, chunk);
        let chunk =
            &*converted.map_err(|problem| Error::Unpackable { array: path.clone(), problem })?;
        let (codec, dtype) = (target.codec, target.stored_type);
        match &self.files {
            FileLayout::SubChunked(shape) => {
                shape.encode_sub_chunks((codec, dtype), &target.order(), tile, chunk, out)
            }
            // zstd's streaming interface gives other bytes than its bulk interface.
            FileLayout::OfTiles(_)
                if matches!(codec, Codec::Zstd(_)) && self.can_stream(chunk.len() as u64) =>
            {
                let compressor =
                    ChunkCompressor::new(codec, dtype, chunk.len() as u64, path.clone())?;
                return compressor.compress_all(chunk, out);
            }
            _ => compress::compress(codec, dtype, chunk, out),
        }
        .map_err(|cause| Error::Unencodable { array: path.clone(), cause })
    }

    fn can_stream(&self, chunk_bytes: u64) -> bool {
        self.targets.iter().all(|target| target.codec.can_stream())
            && !self.converts()
            && match self.files {
                FileLayout::Plain => true,
                FileLayout::OfTiles(_) => chunk_bytes >= LARGE_CHUNK_BYTES,
                FileLayout::SubChunked(_) => false,
            }
    }

    fn streams_slowly(&self) -> bool {
        matches!(self.targets[0].codec, Codec::Blosc(..))
    }

    fn compressor(&self, chunk_bytes: u64) -> Result<ChunkCompressor> {
        let EncoderTarget { path, codec, dtype, .. } = &self.targets[0];
        ChunkCompressor::new(*codec, *dtype, chunk_bytes, path.clone())
    }

    fn can_decode(&self) -> bool {
        !self.converts()
    }

    fn decode(
        &self,
        field: usize,
        tile: &Tile,
        place: &[u64],
        file: &[u8],
        chunk: &mut [u8],
    ) -> io::Result<()> {
        let target = &self.targets[field];
        let stored = match &self.files {
            FileLayout::Plain => file,
            FileLayout::OfTiles(shape) => shape.chunk_at(&target.order(), place, file)?,
            FileLayout::SubChunked(shape) => {
                let format = (target.codec, target.dtype);
                return shape.decode_sub_chunks(format, &target.order(), tile, file, chunk);
            }
        };
        ChunkDecompressor::new(target.codec, target.dtype, chunk.len()).decompress(stored, chunk)
    }

    fn decoding_bytes(&self, chunk_bytes: u64) -> u64 {
        let tables_bytes = match &self.files {
            FileLayout::SubChunked(shape) => shape.sub_chunking_bytes(Codec::None, chunk_bytes),
            _ => 0,
        };
        tables_bytes + self.max_bytes(chunk_bytes, ChunkDecompressor::heap_bytes)
    }

    fn key(&self, field: usize, shard: &Shard) -> String {
        let target = &self.targets[field];
        let index = target.axes.iter().map(|axis| axis.map_or(0, |axis| shard.index[axis]));
        let key = index.fold("c".to_owned(), |key, at| format!("{key}/{at}"));
        format!("{}/{}", target.path, if target.is_v2 { v2::chunk_key(&key) } else { &key })
    }

    fn shard_index(&self, field: usize, shard: &Shard, lengths: &[u64]) -> Vec<u8> {
        match &self.files {
            FileLayout::OfTiles(shape) => {
                shape.index_of_tiles(&self.targets[field].order(), shard, lengths)
            }
            FileLayout::Plain | FileLayout::SubChunked(_) => Vec::new(),
        }
    }

    fn index_bytes(&self) -> u64 {
        if let FileLayout::OfTiles(shape) = &self.files { shape.index_bytes() } else { 0 }
    }
}
