//! Writing Zarr shards, from several tiles or by splitting one tile into sub-chunks, and taking
//! them apart again.
//!
//! The format is in
//! <https://zarr-specs.readthedocs.io/en/latest/v3/codecs/sharding-indexed/index.html>.

use std::io;

use gridshift_grid::{Dtype, Shard, Tile};
use gridshift_plan::Codec;
use serde::{Deserialize, Serialize};

use super::decode::ChunkDecompressor;
use crate::codec::compress;

/// The size of an index entry: an offset and a length.
const INDEX_ENTRY_BYTES: u64 = 16;
/// The size of the CRC-32C that ends an index.
const INDEX_CHECKSUM_BYTES: u64 = 4;

/// The length of a shard on each source axis, in chunks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ShardShape(pub Vec<u64>);

impl ShardShape {
    pub fn chunks(&self) -> u64 {
        self.0.iter().product()
    }

    pub fn index_bytes(&self) -> u64 {
        self.chunks() * INDEX_ENTRY_BYTES + INDEX_CHECKSUM_BYTES
    }

    /// The index of `shard`, given the `lengths` of its tiles' encoded chunks.
    pub fn index_of_tiles(&self, shard: &Shard, lengths: &[u64]) -> Vec<u8> {
        assert_eq!(lengths.len(), shard.tiles.len(), "one length for each tile");
        let mut index = ShardIndexWriter::new(self);
        for ((_, place), &length) in shard.tiles.iter().zip(lengths) {
            index.append(self.entry_of(place), length);
        }
        index.into_bytes()
    }

    /// The number in the index of the chunk at `place`.
    fn entry_of(&self, place: &[u64]) -> usize {
        place.iter().zip(&self.0).fold(0, |flat, (at, n)| flat * n + at) as usize
    }

    /// The encoded chunk at `place` in the `file` of a shard.
    pub fn chunk_at<'a>(&self, place: &[u64], file: &'a [u8]) -> io::Result<&'a [u8]> {
        self.chunk(self.entry_of(place), file)
    }

    fn chunk<'a>(&self, entry: usize, file: &'a [u8]) -> io::Result<&'a [u8]> {
        let find = || {
            let (chunks, index) =
                file.split_at(file.len().checked_sub(self.index_bytes() as usize)?);
            let number = |at| Some(u64::from_le_bytes(*index.as_chunks().0.get(at)?) as usize);
            chunks.get(number(2 * entry)?..)?.get(..number(2 * entry + 1)?)
        };
        find().ok_or_else(|| io::Error::other("the shard's index lacks a chunk"))
    }

    /// The inverse of [`Self::encode_sub_chunks`]. Chunks beyond the array's edge are not written.
    pub fn decode_sub_chunks(
        &self,
        (codec, dtype): (Codec, Dtype),
        tile: &Tile,
        file: &[u8],
        result: &mut [u8],
    ) -> io::Result<()> {
        let offsets = SubChunkOffsets::new(self, tile, dtype, result.len());
        let mut chunk = vec![0; offsets.rows.len() * offsets.row_bytes];
        let mut decompressor = ChunkDecompressor::new(codec, chunk.len());
        for (entry, corner) in offsets.corners.iter().enumerate() {
            let Some(corner) = corner else { continue };
            decompressor.decompress(self.chunk(entry, file)?, &mut chunk)?;
            for (row, values) in offsets.rows.iter().zip(chunk.chunks(offsets.row_bytes)) {
                result[corner + row..][..offsets.row_bytes].copy_from_slice(values);
            }
        }
        Ok(())
    }

    /// The most that [`Self::encode_sub_chunks`] writes, for a tile whose result has `bytes`.
    pub fn sub_chunked_bound(&self, codec: Codec, bytes: u64) -> u64 {
        self.chunks() * compress::bound(codec, bytes / self.chunks()) + self.index_bytes()
    }

    /// The most that [`Self::encode_sub_chunks`] allocates: a chunk, a start for each of its rows, and tables.
    pub fn sub_chunking_bytes(&self, codec: Codec, bytes: u64) -> u64 {
        let chunk_bytes = bytes / self.chunks();
        let starts_bytes = 2 * size_of::<usize>() as u64 * chunk_bytes;
        compress::overhead_bytes(codec, chunk_bytes)
            + (chunk_bytes + starts_bytes)
            + 3 * self.index_bytes()
    }

    /// Writes `result`, which is all layers of `tile`, as a whole shard. Returns its length.
    pub fn encode_sub_chunks(
        &self,
        (codec, dtype): (Codec, Dtype),
        tile: &Tile,
        result: &[u8],
        out: &mut [u8],
    ) -> io::Result<usize> {
        let offsets = SubChunkOffsets::new(self, tile, dtype, result.len());
        let (mut compress, mut index) =
            (compress::repeatedly(codec, dtype)?, ShardIndexWriter::new(self));
        let mut chunk = Vec::with_capacity(offsets.rows.len() * offsets.row_bytes);
        for (entry, corner) in offsets.corners.iter().enumerate() {
            let Some(corner) = corner else { continue };
            chunk.clear();
            for row in &offsets.rows {
                chunk.extend_from_slice(&result[corner + row..][..offsets.row_bytes]);
            }
            let len = compress(&chunk, &mut out[index.end as usize..])?;
            index.append(entry, len as u64);
        }
        let (end, index) = (index.end as usize, index.into_bytes());
        out[end..][..index.len()].copy_from_slice(&index);
        Ok(end + index.len())
    }
}

/// Where the chunks of a tile lie in its result, in bytes.
struct SubChunkOffsets {
    /// The start of each chunk, in C order. `None` for those beyond the array's edge.
    corners: Vec<Option<usize>>,
    /// The start of each row of a chunk, from its corner.
    rows: Vec<usize>,
    row_bytes: usize,
}

impl SubChunkOffsets {
    fn new(shard: &ShardShape, tile: &Tile, dtype: Dtype, result_bytes: usize) -> Self {
        let layer_bytes = tile.chunk_shape.iter().product::<u64>() as usize * dtype.bytes();
        let rows = (0..result_bytes).step_by(layer_bytes).collect();
        let mut offsets = Self { corners: vec![Some(0)], rows, row_bytes: layer_bytes };
        let (mut stride, shape) = (layer_bytes, tile.region.shape());
        // After the last axis that is split, a chunk's elements are consecutive.
        let split_axes = shard.0.iter().rposition(|&chunks| chunks > 1).map_or(0, |axis| axis + 1);
        for (axis, &chunks) in shard.0[..split_axes].iter().enumerate() {
            let len = (tile.chunk_shape[axis] / chunks) as usize;
            let cells = tile.groups[axis].as_ref().map_or(shape[axis] as usize, Vec::len);
            stride /= tile.chunk_shape[axis] as usize;
            let along = |&corner: &Option<usize>| {
                let starts = (0..chunks as usize).map(move |chunk| chunk * len);
                starts
                    .map(move |at| corner.filter(|_| at < cells).map(|corner| corner + at * stride))
            };
            offsets.corners = offsets.corners.iter().flat_map(along).collect();
            if axis + 1 < split_axes {
                let steps = |&row: &usize| (0..len).map(move |at| row + at * stride);
                offsets.rows = offsets.rows.iter().flat_map(steps).collect();
            }
            offsets.row_bytes = len * stride;
        }
        offsets
    }
}

/// Where each chunk of a shard lies in its file.
struct ShardIndexWriter {
    entries: Vec<[u64; 2]>,
    end: u64,
}

impl ShardIndexWriter {
    fn new(shard: &ShardShape) -> Self {
        // Entries beyond the array's edge stay all ones, which is how Zarr marks an absent chunk.
        Self { entries: vec![[u64::MAX; 2]; shard.chunks() as usize], end: 0 }
    }

    fn append(&mut self, entry: usize, length: u64) {
        self.entries[entry] = [self.end, length];
        self.end += length;
    }

    fn into_bytes(self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(size_of_val(&self.entries[..]) + size_of::<u32>());
        bytes.extend(self.entries.iter().flatten().flat_map(|n| n.to_le_bytes()));
        bytes.extend(crate::codec::crc32c(&bytes).to_le_bytes());
        bytes
    }
}
