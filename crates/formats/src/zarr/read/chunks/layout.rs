//! How an array is cut into input chunks, and how each is stored.

use gridshift_grid::{AxisChunks, ChunkParts, Dtype, Input, Region};
use zarrs::{
    array::{
        Array, CodecChain,
        codec::{ShardingCodecConfigurationV1, ShardingIndexLocation},
        data_type,
    },
    plugin::ExtensionName,
};

use super::shards::Shards;
use crate::{
    Wanted,
    chunk_parts::{ChunkSelection, LastChunk},
    codec::CodecPipeline,
    zarr::read::{
        chunk_grid::{grid_cuts, regular_cuts},
        codecs::{configuration, pipeline},
    },
};

/// No node could hold a larger chunk, and sums of sizes up to it cannot overflow.
const MAX_CHUNK_BYTES: u64 = 1 << 48;

/// The type of the array's elements, if it is one that can be shuffled and reduced.
pub(crate) fn numeric_type<S: ?Sized>(array: &Array<S>) -> Option<Dtype> {
    array.data_type().name_v3()?.parse().ok()
}

/// The input chunks of a numeric array: its chunks or, if it is sharded, their inner chunks.
pub(crate) struct ChunkLayout {
    pub(crate) chunks: Vec<AxisChunks>,
    pub(crate) max_chunk_bytes: u64,
    pub(crate) codecs: CodecPipeline,
    pub(crate) shards: Option<Shards>,
    /// Whether the array has no dimensions. It is read along one axis of length 1.
    pub(crate) is_scalar: bool,
    shape: Vec<u64>,
    pub(crate) last: LastChunk,
}

impl ChunkLayout {
    /// Fails with what it is about `array` that cannot be read.
    pub(crate) fn of<S: ?Sized>(array: &Array<S>) -> Result<Self, String> {
        let element_bytes = numeric_type(array).ok_or("it does not hold numbers")?.bytes();
        if !array.storage_transformers().create_metadatas().is_empty() {
            return Err("it has storage transformers".into());
        }
        let (rank, outer_chain) = (array.dimensionality(), array.codecs());
        let is_scalar = rank == 0;
        let with_axis = |cuts| if is_scalar { vec![AxisChunks::regular(1, 1)] } else { cuts };
        let outer = with_axis(grid_cuts(array.chunk_grid(), array.shape())?);
        let (chunks, codecs, shards) = match sharding(&outer_chain, rank)? {
            None => (outer, pipeline(&outer_chain, array.data_type(), rank)?, None),
            Some(sharding) => {
                let chain =
                    |codecs| CodecChain::from_metadata(codecs).map_err(|error| error.to_string());
                let inner = sharding.chunk_shape.iter().map(|length| length.get());
                let inner = inner.chain(is_scalar.then_some(1)).collect();
                let index =
                    pipeline(&chain(&sharding.index_codecs)?, &data_type::uint64(), rank + 1)?;
                let at_start = sharding.index_location == ShardingIndexLocation::Start;
                (
                    with_axis(regular_cuts(array.shape(), &sharding.chunk_shape)),
                    pipeline(&chain(&sharding.codecs)?, array.data_type(), rank)?,
                    Some(Shards::new(outer, inner, index, at_start)?),
                )
            }
        };
        let max_chunk_bytes = (chunks.iter().map(AxisChunks::longest))
            .try_fold(element_bytes as u64, u64::checked_mul)
            .filter(|&bytes| bytes <= MAX_CHUNK_BYTES)
            .ok_or("its chunks are impossibly large")?;
        let (shape, last) = (array.shape().to_vec(), LastChunk::default());
        Ok(Self { chunks, max_chunk_bytes, codecs, shards, is_scalar, shape, last })
    }

    /// The order in which a chunk stores its axes.
    pub(crate) fn stored_axes(&self) -> Vec<usize> {
        self.codecs.stored_axes().map_or_else(|| (0..self.chunks.len()).collect(), Vec::from)
    }

    /// How a chunk can be read in parts, if it can.
    pub(crate) fn parts(&self) -> Option<ChunkParts> {
        let part_bytes = self.codecs.parts()?.clipped_part_bytes(self.max_chunk_bytes)?;
        Some(ChunkParts::new(self.stored_axes(), part_bytes))
    }

    /// The longest shard along each axis, if there are shards.
    pub(crate) fn shard_shape(&self) -> Option<Vec<u64>> {
        Some(self.shards.as_ref()?.cuts.iter().map(AxisChunks::longest).collect())
    }

    /// The `wanted` elements of `input`, in its chunk.
    pub(crate) fn selection(&self, input: &Input, wanted: &Wanted) -> ChunkSelection {
        let axes = self.chunks.iter().zip(&input.index);
        let chunk = Region(axes.map(|(chunks, &index)| chunks.range(index)).collect());
        ChunkSelection::new(chunk, &input.region, wanted, &self.shape)
    }
}

/// The configuration of the sharding codec, if `codecs` has one.
fn sharding(
    codecs: &CodecChain,
    rank: usize,
) -> Result<Option<ShardingCodecConfigurationV1>, String> {
    let codec = codecs.array_to_bytes_codec();
    if codec.name_v3().as_deref() != Some("sharding_indexed") {
        return Ok(None);
    }
    if !codecs.array_to_array_codecs().is_empty() || !codecs.bytes_to_bytes_codecs().is_empty() {
        return Err("it has codecs around whole shards, rather than inside them".into());
    }
    let sharding: ShardingCodecConfigurationV1 =
        serde_json::from_value(configuration(codec.as_ref())).map_err(|error| error.to_string())?;
    if sharding.chunk_shape.len() != rank {
        return Err("its inner chunks have another number of dimensions".into());
    }
    Ok(Some(sharding))
}
