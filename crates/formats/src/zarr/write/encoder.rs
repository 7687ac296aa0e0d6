//! From finished tiles to the files of a result.

use gridshift_grid::{Dtype, Shard, Tile};
use gridshift_plan::{Codec, PhysicalPlan, SubShuffle};
use serde::{Deserialize, Serialize};

use super::{array::ResultArray, shard::ShardShape};
use crate::{ChunkCompressor, Error, Result, codec::compress};

/// All that an owner needs to write one sub-shuffle's files. Its methods block, on one thread.
///
/// A file is its tiles' encoded chunks, in the order of [`Shard::tiles`], and then its index.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ResultEncoder {
    codec: Codec,
    targets: Vec<Target>,
    /// The source axes that the result still has.
    axes: Vec<usize>,
    files: Files,
}

/// What a file of the result is.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Files {
    /// One tile's chunk.
    Plain,
    /// A shard of several tiles' chunks.
    OfTiles(ShardShape),
    /// One tile's chunk, which is encoded as a whole shard of smaller ones.
    Diced(ShardShape),
}

/// The array that one field goes to.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Target {
    path: String,
    dtype: Dtype,
    layers: u64,
}

impl ResultEncoder {
    /// The encoder for one of the plan's sub-shuffles.
    pub fn new(plan: &PhysicalPlan, sub_shuffle: &SubShuffle) -> Self {
        let variable = &plan.stages()[sub_shuffle.variable];
        let arrays = ResultArray::all(variable, &variable.parts[sub_shuffle.part]);
        let target = |array: &ResultArray| Target {
            path: array.path(),
            dtype: array.field.dtype,
            layers: array.field.layers,
        };
        let shape = ShardShape(arrays[0].part.chunks_per_shard.clone());
        Self {
            codec: variable.branch().codec,
            targets: arrays.iter().map(target).collect(),
            axes: arrays[0].axes().collect(),
            files: match arrays[0].part.is_diced {
                true => Files::Diced(shape),
                false if arrays[0].is_sharded() => Files::OfTiles(shape),
                false => Files::Plain,
            },
        }
    }

    /// The settings that decide the bytes of a file, without those that only decide its name.
    pub fn format(&self) -> impl Serialize {
        let Self { codec, targets: _, axes, files } = self;
        (codec, axes, files)
    }

    /// The most that [`encode`](Self::encode) writes for a chunk of that size.
    pub fn encoded_bound(&self, chunk_bytes: u64) -> u64 {
        match &self.files {
            Files::Diced(shape) => shape.diced_bound(self.codec, chunk_bytes),
            _ => compress::bound(self.codec, chunk_bytes),
        }
    }

    /// The most that [`encode`](Self::encode) allocates by itself.
    pub fn overhead_bytes(&self, chunk_bytes: u64) -> u64 {
        match &self.files {
            Files::Diced(shape) => shape.dicing_bytes(self.codec, chunk_bytes),
            _ => compress::overhead_bytes(self.codec, chunk_bytes),
        }
    }

    /// The room that a chunk needs in front of it to be compressed where it lies, which halves the
    /// memory of a rechunk. `None` if it cannot be. If it can, it must go through
    /// [`encode_in_place`](Self::encode_in_place), whose bytes may differ from those of `encode`.
    pub fn headroom_bytes(&self, chunk_bytes: u64) -> Option<u64> {
        compress::headroom_bytes(self.codec, chunk_bytes).filter(|_| self.files == Files::Plain)
    }

    /// Encodes the chunk that follows its `headroom` to the start of `buffer`. Returns its length.
    pub fn encode_in_place(
        &self,
        field: usize,
        buffer: &mut [u8],
        headroom: usize,
    ) -> Result<usize> {
        compress::compress_in_place(self.codec, buffer, headroom)
            .map_err(|cause| Error::Unencodable { array: self.targets[field].path.clone(), cause })
    }

    /// Encodes `tile`'s chunk of one field into `out`, and returns its length.
    pub fn encode(&self, field: usize, tile: &Tile, chunk: &[u8], out: &mut [u8]) -> Result<usize> {
        let Target { path, dtype, layers } = &self.targets[field];
        let elements = layers * tile.chunk_shape.iter().product::<u64>();
        assert_eq!(chunk.len(), elements as usize * dtype.bytes(), "not a chunk of {path}");
        match &self.files {
            Files::Diced(shape) => shape.dice((self.codec, *dtype), tile, chunk, out),
            _ => compress::compress(self.codec, *dtype, chunk, out),
        }
        .map_err(|cause| Error::Unencodable { array: path.clone(), cause })
    }

    /// Whether each file is one chunk that a [`compressor`](Self::compressor) can encode in pieces.
    pub fn can_stream(&self) -> bool {
        self.files == Files::Plain && ChunkCompressor::supports(self.codec)
    }

    /// Starts the file of a chunk that has `chunk_bytes`. Only if it [`can_stream`](Self::can_stream).
    /// The compressor allocates at most [`overhead_bytes`](Self::overhead_bytes).
    pub fn compressor(&self, chunk_bytes: u64) -> Result<ChunkCompressor> {
        ChunkCompressor::new(self.codec, chunk_bytes, self.targets[0].path.clone())
    }

    /// The Zarr key of `shard`'s file of one field.
    pub fn key(&self, field: usize, shard: &Shard) -> String {
        let target = &self.targets[field];
        let quantiles = (target.layers > 1).then_some(0);
        let index = quantiles.into_iter().chain(self.axes.iter().map(|&axis| shard.index[axis]));
        index.fold(format!("{}/c", target.path), |key, at| format!("{key}/{at}"))
    }

    /// What ends `shard`'s file, given the `lengths` of its tiles' encoded chunks.
    pub fn shard_index(&self, shard: &Shard, lengths: &[u64]) -> Vec<u8> {
        match &self.files {
            Files::OfTiles(shape) => shape.index_of_tiles(shard, lengths),
            Files::Plain | Files::Diced(_) => Vec::new(),
        }
    }

    /// The length of every [`shard_index`](Self::shard_index).
    pub fn index_bytes(&self) -> u64 {
        if let Files::OfTiles(shape) = &self.files { shape.index_bytes() } else { 0 }
    }
}
