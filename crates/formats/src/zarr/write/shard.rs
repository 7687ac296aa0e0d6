//! Writing Zarr shards, from several tiles or by splitting one tile into sub-chunks, and taking
//! them apart again.
//!
//! The format is in
//! <https://zarr-specs.readthedocs.io/en/latest/v3/codecs/sharding-indexed/index.html>.

use std::io;

use gridshift_grid::{
    Dtype, Shard, Tile,
    index::{ravel, unravel},
};
use gridshift_plan::Codec;
use serde::{Deserialize, Serialize};

use super::decode::ChunkDecompressor;
use crate::codec::compress;

/// The size of an index entry: an offset and a length.
const INDEX_ENTRY_BYTES: u64 = 16;
/// The size of the CRC-32C that ends an index.
const INDEX_CHECKSUM_BYTES: u64 = 4;

/// The length of a shard on each of the stage's axes, in chunks. Its methods take the `order` in which
/// an array has those axes, which is that of the index. An axis that it lacks has one chunk.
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
    pub fn index_of_tiles(&self, order: &[usize], shard: &Shard, lengths: &[u64]) -> Vec<u8> {
        assert_eq!(lengths.len(), shard.tiles.len(), "one length for each tile");
        self.index_of(
            order,
            shard.tiles.iter().map(|(_, place)| place).zip(lengths.iter().copied()),
        )
    }

    /// The index of a shard whose `chunks` follow each other, given the place and the length of each.
    pub fn index_of<'a>(
        &self,
        order: &[usize],
        chunks: impl Iterator<Item = (&'a Vec<u64>, u64)>,
    ) -> Vec<u8> {
        let mut index = ShardIndexWriter::new(self);
        for (place, length) in chunks {
            index.append(self.entry_of(order, place), length);
        }
        index.into_bytes()
    }

    /// The number in the index of the chunk at `place`.
    fn entry_of(&self, order: &[usize], place: &[u64]) -> usize {
        ravel(order.iter().map(|&axis| (place[axis], self.0[axis]))) as usize
    }

    /// The number in the index of the chunk that has this `number` in the order of the stage's axes.
    fn entry_of_sub_chunk(&self, order: &[usize], number: usize) -> usize {
        if order.is_sorted() {
            return number;
        }
        self.entry_of(order, &unravel(number as u64, self.0.iter().copied()))
    }

    /// The encoded chunk at `place` in the `file` of a shard.
    pub fn chunk_at<'a>(
        &self,
        order: &[usize],
        place: &[u64],
        file: &'a [u8],
    ) -> io::Result<&'a [u8]> {
        self.chunk(self.entry_of(order, place), file)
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
        order: &[usize],
        tile: &Tile,
        file: &[u8],
        result: &mut [u8],
    ) -> io::Result<()> {
        let offsets = SubChunkOffsets::new(self, tile, dtype, result.len());
        let mut chunk = vec![0; offsets.rows.len() * offsets.row_bytes];
        let mut decompressor = ChunkDecompressor::new(codec, dtype, chunk.len());
        for (number, corner) in offsets.corners.iter().enumerate() {
            let Some(corner) = corner else { continue };
            decompressor.decompress(
                self.chunk(self.entry_of_sub_chunk(order, number), file)?,
                &mut chunk,
            )?;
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
        order: &[usize],
        tile: &Tile,
        result: &[u8],
        out: &mut [u8],
    ) -> io::Result<usize> {
        let offsets = SubChunkOffsets::new(self, tile, dtype, result.len());
        let (mut compress, mut index) =
            (compress::repeatedly(codec, dtype)?, ShardIndexWriter::new(self));
        let mut chunk = Vec::with_capacity(offsets.rows.len() * offsets.row_bytes);
        for (number, corner) in offsets.corners.iter().enumerate() {
            let Some(corner) = corner else { continue };
            chunk.clear();
            for row in &offsets.rows {
                chunk.extend_from_slice(&result[corner + row..][..offsets.row_bytes]);
            }
            let len = compress(&chunk, &mut out[index.end as usize..])?;
            index.append(self.entry_of_sub_chunk(order, number), len as u64);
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
