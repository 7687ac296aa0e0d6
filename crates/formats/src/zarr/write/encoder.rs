//! Encoding finished tiles as Zarr chunks and shards.

use std::io;

use gridshift_grid::{Dtype, Shard, Tile};
use gridshift_plan::{Codec, LARGE_CHUNK_BYTES, PhysicalPlan, SubShuffle};
use gridshift_reduce::OutputArray;
use serde::{Deserialize, Serialize};

use super::{array::ZarrOutput, decode::ChunkDecompressor, shard::ShardShape};
use crate::{ChunkCompressor, Error, Result, TileEncoder, codec::compress};

/// The [`TileEncoder`] that writes the chunks or shards of Zarr v3 arrays.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ZarrEncoder {
    codec: Codec,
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
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct EncoderTarget {
    path: String,
    dtype: Dtype,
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
            axes: array.each_axis(|_| None, Some),
            dtype: array.field.dtype,
            layers: array.field.layers,
        };
        let shape = ShardShape(arrays[0].part.chunks_per_shard.clone());
        Self {
            codec: arrays[0].stage.codec,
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
            axes: (array.layers > 1)
                .then_some(None)
                .into_iter()
                .chain((0..shape.len()).map(Some))
                .collect(),
            dtype: array.dtype,
            layers: array.layers,
        };
        Self {
            codec: Codec::Zstd(1),
            targets: arrays.iter().enumerate().map(target).collect(),
            files: FileLayout::OfTiles(ShardShape(shape)),
        }
    }

    /// The folder in DEST of the files of `field`.
    pub(crate) fn path(&self, field: usize) -> &str {
        &self.targets[field].path
    }
}

impl TileEncoder for ZarrEncoder {
    fn identity(&self) -> String {
        let Self { codec, targets, files } = self;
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
        serde_json::json!(["zarr", codec, orders, files]).to_string()
    }

    fn encoded_bound(&self, chunk_bytes: u64) -> u64 {
        match &self.files {
            FileLayout::SubChunked(shape) => shape.sub_chunked_bound(self.codec, chunk_bytes),
            _ => compress::bound(self.codec, chunk_bytes),
        }
    }

    fn overhead_bytes(&self, chunk_bytes: u64) -> u64 {
        match &self.files {
            FileLayout::SubChunked(shape) => shape.sub_chunking_bytes(self.codec, chunk_bytes),
            _ => compress::overhead_bytes(self.codec, chunk_bytes),
        }
    }

    fn headroom_bytes(&self, chunk_bytes: u64) -> Option<u64> {
        compress::headroom_bytes(self.codec, chunk_bytes)
            .filter(|_| self.files == FileLayout::Plain)
    }

    fn encode_in_place(&self, field: usize, buffer: &mut [u8], headroom: usize) -> Result<usize> {
        compress::compress_in_place(self.codec, buffer, headroom)
            .map_err(|cause| Error::Unencodable { array: self.targets[field].path.clone(), cause })
    }

    fn encode(&self, field: usize, tile: &Tile, chunk: &[u8], out: &mut [u8]) -> Result<usize> {
        let target @ EncoderTarget { path, dtype, layers, .. } = &self.targets[field];
        let elements = layers * tile.chunk_shape.iter().product::<u64>();
        assert_eq!(chunk.len(), elements as usize * dtype.bytes(), "not a chunk of {path}");
        match &self.files {
            FileLayout::SubChunked(shape) => {
                shape.encode_sub_chunks((self.codec, *dtype), &target.order(), tile, chunk, out)
            }
            // zstd's streaming interface gives other bytes than its bulk interface.
            FileLayout::OfTiles(_) if self.can_stream(chunk.len() as u64) => {
                return self.compressor(chunk.len() as u64)?.compress_all(chunk, out);
            }
            _ => compress::compress(self.codec, *dtype, chunk, out),
        }
        .map_err(|cause| Error::Unencodable { array: path.clone(), cause })
    }

    fn can_stream(&self, chunk_bytes: u64) -> bool {
        self.codec.can_stream()
            && match self.files {
                FileLayout::Plain => true,
                FileLayout::OfTiles(_) => chunk_bytes >= LARGE_CHUNK_BYTES,
                FileLayout::SubChunked(_) => false,
            }
    }

    fn compressor(&self, chunk_bytes: u64) -> Result<ChunkCompressor> {
        ChunkCompressor::new(self.codec, chunk_bytes, self.targets[0].path.clone())
    }

    fn can_decode(&self) -> bool {
        true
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
                let format = (self.codec, target.dtype);
                return shape.decode_sub_chunks(format, &target.order(), tile, file, chunk);
            }
        };
        ChunkDecompressor::new(self.codec, chunk.len()).decompress(stored, chunk)
    }

    fn decoding_bytes(&self, chunk_bytes: u64) -> u64 {
        let tables_bytes = match &self.files {
            FileLayout::SubChunked(shape) => shape.sub_chunking_bytes(Codec::None, chunk_bytes),
            _ => 0,
        };
        tables_bytes + ChunkDecompressor::heap_bytes(self.codec, chunk_bytes)
    }

    fn key(&self, field: usize, shard: &Shard) -> String {
        let target = &self.targets[field];
        let index = target.axes.iter().map(|axis| axis.map_or(0, |axis| shard.index[axis]));
        index.fold(format!("{}/c", target.path), |key, at| format!("{key}/{at}"))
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
