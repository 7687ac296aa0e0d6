//! The interface through which an owner turns finished tiles into files.

use std::io;

use gridshift_grid::{Shard, Tile};

use crate::{ChunkCompressor, Result};

/// Encodes the files of one sub-shuffle.
///
/// Each shard gives one file for each output of its stage, which `field` numbers. A `tile` is given as
/// the [grouping](Tile::grouping) that this output has. A file is its tiles'
/// encoded chunks, in the order of [`Shard::tiles`], followed by its index.
///
/// # Notes for implementers
///
/// - Methods block, and must compute only on the calling thread.
/// - The owner reserves memory by the bounds given here, before it encodes anything.
/// - The same chunk must give the same bytes on every machine, whatever `out` held before.
/// - The methods with defaults only save memory or work, or serve formats that have an index.
///
/// # Example
///
/// ```
/// use gridshift_formats::{Result, TileEncoder};
/// use gridshift_grid::{Shard, Tile};
///
/// /// Writes the elements as they are.
/// struct Raw;
///
/// impl TileEncoder for Raw {
///     fn identity(&self) -> String {
///         "raw".into()
///     }
///     fn key(&self, field: usize, shard: &Shard) -> String {
///         shard.index.iter().fold(field.to_string(), |key, at| format!("{key}.{at}"))
///     }
///     fn encoded_bound(&self, chunk_bytes: u64) -> u64 {
///         chunk_bytes
///     }
///     fn overhead_bytes(&self, _chunk_bytes: u64) -> u64 {
///         0
///     }
///     fn encode(&self, _: usize, _: &Tile, chunk: &[u8], out: &mut [u8]) -> Result<usize> {
///         out[..chunk.len()].copy_from_slice(chunk);
///         Ok(chunk.len())
///     }
/// }
/// ```
pub trait TileEncoder: Send + Sync {
    /// Part of the result cache's key: all settings that decide the bytes of a file, and none that
    /// only decide its name.
    fn identity(&self) -> String;

    /// The key in DEST of `shard`'s file for one field.
    fn key(&self, field: usize, shard: &Shard) -> String;

    /// The most that [`encode`](Self::encode) writes for a chunk of `chunk_bytes`.
    fn encoded_bound(&self, chunk_bytes: u64) -> u64;

    /// The most that encoding a chunk of `chunk_bytes` allocates.
    fn overhead_bytes(&self, chunk_bytes: u64) -> u64;

    /// Encodes `tile`'s chunk of one field into the start of `out`, and returns its length.
    fn encode(&self, field: usize, tile: &Tile, chunk: &[u8], out: &mut [u8]) -> Result<usize>;

    /// The free space that a chunk needs in front of it to be encoded in place, which halves the
    /// memory of a rechunk. If this is `Some`, the owner always calls
    /// [`encode_in_place`](Self::encode_in_place), whose bytes may differ from those of `encode`.
    fn headroom_bytes(&self, _chunk_bytes: u64) -> Option<u64> {
        None
    }

    /// Encodes the chunk that follows `headroom` in `buffer` to the start of `buffer`, and returns
    /// its length. Called only if [`headroom_bytes`](Self::headroom_bytes) is `Some`.
    fn encode_in_place(
        &self,
        _field: usize,
        _buffer: &mut [u8],
        _headroom: usize,
    ) -> Result<usize> {
        unreachable!("this encoder has asked for no headroom")
    }

    /// Whether a [`compressor`](Self::compressor) can encode a chunk of `chunk_bytes` in pieces, with
    /// the same result as at once.
    fn can_stream(&self, _chunk_bytes: u64) -> bool {
        false
    }

    /// Whether a [`compressor`](Self::compressor) may do twice the work of encoding at once.
    fn streams_slowly(&self) -> bool {
        false
    }

    /// Starts to encode a chunk that has `chunk_bytes`. Called only if it
    /// [`can_stream`](Self::can_stream). It allocates at most [`overhead_bytes`](Self::overhead_bytes).
    fn compressor(&self, _chunk_bytes: u64) -> Result<ChunkCompressor> {
        unreachable!("this encoder cannot stream")
    }

    /// Whether this encoder can [`decode`](Self::decode). If so, a cached result serves the
    /// requests that it contains, and not only those that are identical.
    fn can_decode(&self) -> bool {
        false
    }

    /// The inverse of [`encode`](Self::encode). It fills `chunk` with one field of `tile`, from the
    /// `file` of the shard in which the tile has this `place`. The padding may be left unwritten.
    fn decode(
        &self,
        _field: usize,
        _tile: &Tile,
        _place: &[u64],
        _file: &[u8],
        _chunk: &mut [u8],
    ) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// The most that decoding a chunk of `chunk_bytes` allocates.
    fn decoding_bytes(&self, _chunk_bytes: u64) -> u64 {
        0
    }

    /// The index that ends the file of `field` for `shard`, given the `lengths` of its tiles' encoded chunks.
    fn shard_index(&self, _field: usize, _shard: &Shard, _lengths: &[u64]) -> Vec<u8> {
        Vec::new()
    }

    /// The length of every [`shard_index`](Self::shard_index).
    fn index_bytes(&self) -> u64 {
        0
    }
}
