//! The files of precomputed statistics, which only the cache holds (journal 089).
//!
//! They are Zarr shards whose chunks are byte-shuffled, as HDF5 and Blosc do, and then compressed. Most of
//! their values are `float32` widened to eight bytes, or small differences, so several planes are zeros.

use std::io;

use gridshift_grid::{Shard, Tile};
use gridshift_plan::SubShuffle;
use gridshift_reduce::OutputArray;
use serde::{Deserialize, Serialize};

use crate::{
    Result, TileEncoder,
    codec::shuffle::{shuffle, unshuffle},
    zarr::ZarrEncoder,
};

/// The size of every element of a reduced result.
const ELEMENT_BYTES: usize = 8;

/// The [`TileEncoder`] of precomputed statistics.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CacheEncoder(ZarrEncoder);

impl CacheEncoder {
    pub(crate) fn new(sub_shuffle: &SubShuffle, arrays: &[OutputArray]) -> Self {
        Self(ZarrEncoder::for_cache(sub_shuffle, arrays))
    }
}

impl TileEncoder for CacheEncoder {
    fn identity(&self) -> String {
        format!("shuffled {}", self.0.identity())
    }

    fn key(&self, field: usize, shard: &Shard) -> String {
        self.0.key(field, shard)
    }

    fn encoded_bound(&self, chunk_bytes: u64) -> u64 {
        self.0.encoded_bound(chunk_bytes)
    }

    fn overhead_bytes(&self, chunk_bytes: u64) -> u64 {
        chunk_bytes + self.0.overhead_bytes(chunk_bytes)
    }

    fn encode(&self, field: usize, tile: &Tile, chunk: &[u8], out: &mut [u8]) -> Result<usize> {
        let mut planes = vec![0; chunk.len()];
        shuffle(ELEMENT_BYTES, chunk, &mut planes);
        self.0.encode(field, tile, &planes, out)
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
        let mut planes = vec![0; chunk.len()];
        self.0.decode(field, tile, place, file, &mut planes)?;
        unshuffle(ELEMENT_BYTES, &planes, chunk);
        Ok(())
    }

    fn decoding_bytes(&self, chunk_bytes: u64) -> u64 {
        chunk_bytes + self.0.decoding_bytes(chunk_bytes)
    }

    fn shard_index(&self, field: usize, shard: &Shard, lengths: &[u64]) -> Vec<u8> {
        self.0.shard_index(field, shard, lengths)
    }

    fn index_bytes(&self) -> u64 {
        self.0.index_bytes()
    }
}
