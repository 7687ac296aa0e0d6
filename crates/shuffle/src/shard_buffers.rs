//! The buffers in which a shard's files are made, by an owner or by a copy from the result cache.

use std::sync::Arc;

use bytes::Bytes;
use gridshift_formats::ResultEncoder;
use gridshift_grid::{Shard, Tile};
use gridshift_reduce::TileArray;
use gridshift_runtime::{Buffer, BufferPool, Reservation, size_class};
use gridshift_storage::ResultFile;

/// The memory that a shard's files are made in.
pub struct ShardBuffers {
    files: Vec<FileBuffer>,
    _encoding: Buffer,
}

/// One result array's file, and the chunk that goes into it next.
struct FileBuffer {
    /// The file grows from its start, and the chunk lies at its end.
    buffer: Buffer,
    chunk_start: usize,
    in_place: bool,
    /// The grouping of a tile that gives the chunk its shape.
    grouping: usize,
    /// The lengths of the encoded chunks that are in the file so far.
    lengths: Vec<u64>,
}

fn chunk_bytes((array, grouping): &TileArray, tile: &Tile) -> u64 {
    array.chunk_bytes(tile.grouping(*grouping))
}

fn chunk_start(encoder: &ResultEncoder, chunk_bytes: u64, tiles: usize) -> u64 {
    let file_bytes = tiles as u64 * encoder.encoded_bound(chunk_bytes) + encoder.index_bytes();
    encoder.headroom_bytes(chunk_bytes).unwrap_or(file_bytes.next_multiple_of(64))
}

impl ShardBuffers {
    /// The part of [`Self::bytes`] that is given back once the files are made.
    pub fn encoding_bytes(encoder: &ResultEncoder, fields: &[TileArray], tile: &Tile) -> u64 {
        let overheads = fields.iter().map(|field| encoder.overhead_bytes(chunk_bytes(field, tile)));
        overheads.max().unwrap_or(0)
    }

    /// The room for a shard of so many `tiles`, whose chunks are all shaped like `tile`'s.
    pub fn bytes(encoder: &ResultEncoder, fields: &[TileArray], tile: &Tile, tiles: usize) -> u64 {
        let chunks = fields.iter().map(|field| chunk_bytes(field, tile));
        let files = chunks.map(|bytes| size_class(chunk_start(encoder, bytes, tiles) + bytes));
        files.sum::<u64>() + Self::encoding_bytes(encoder, fields, tile)
    }

    /// Takes [`Self::bytes`] from `reservation`.
    pub fn carve(
        encoder: &ResultEncoder,
        fields: &[TileArray],
        buffer_pool: &Arc<BufferPool>,
        reservation: &mut Reservation,
        tile: &Tile,
        tiles: usize,
    ) -> Self {
        let files = fields.iter().map(|field| {
            let bytes = chunk_bytes(field, tile);
            let start = chunk_start(encoder, bytes, tiles);
            FileBuffer {
                buffer: buffer_pool.carve(reservation, start + bytes),
                chunk_start: start as usize,
                in_place: encoder.headroom_bytes(bytes).is_some(),
                grouping: field.1,
                lengths: Vec::new(),
            }
        });
        Self {
            files: files.collect(),
            _encoding: buffer_pool
                .buffer(reservation.split(Self::encoding_bytes(encoder, fields, tile)), 0),
        }
    }

    /// Where the next tile's chunk of each field must be written.
    pub fn chunks(&mut self) -> Vec<&mut [u8]> {
        self.files.iter_mut().map(|file| &mut file.buffer[file.chunk_start..]).collect()
    }

    /// Appends the chunks to their files.
    pub fn encode(
        &mut self,
        encoder: &ResultEncoder,
        tile: &Tile,
    ) -> gridshift_formats::Result<()> {
        for (field, file) in self.files.iter_mut().enumerate() {
            let len = if file.in_place {
                encoder.encode_in_place(field, &mut file.buffer, file.chunk_start)
            } else {
                let end = file.end();
                let (out, chunk) = file.buffer.split_at_mut(file.chunk_start);
                encoder.encode(field, tile.grouping(file.grouping), chunk, &mut out[end..])
            };
            file.lengths.push(len? as u64);
        }
        Ok(())
    }

    /// Ends each file with its index.
    pub fn into_files(self, encoder: &ResultEncoder, shard: &Shard) -> Vec<ResultFile> {
        let files = self.files.into_iter().enumerate().map(|(field, mut file)| {
            let (end, index) = (file.end(), encoder.shard_index(field, shard, &file.lengths));
            file.buffer[end..][..index.len()].copy_from_slice(&index);
            let bytes = Bytes::from_owner(file.buffer).slice(..end + index.len());
            ResultFile::new(encoder.key(field, shard), bytes)
        });
        files.collect()
    }
}

impl FileBuffer {
    fn end(&self) -> usize {
        self.lengths.iter().sum::<u64>() as usize
    }
}
