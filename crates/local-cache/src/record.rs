//! The record of one chunk, from which a reader can ask for some pieces alone (journal 1462).
//!
//! ```text
//!   record   │ version │ entry of piece 0 │ entry of piece 1 │ ... │ piece 0 │ piece 1 │ ... │
//!            └──────────────────── header ─────────────────────────┘
//!   entry    │ where the piece ends │ checksum of the key, the version, its number and its bytes │
//! ```
//!
//! What a piece holds, and how many a chunk has, only readers know.

use std::ops::Range;

use crc_fast::{CrcAlgorithm::Crc64Nvme, Digest};
use gridshift_storage::Version;
use serde::{Deserialize, Serialize};

use crate::ChunkKey;

/// The most pieces of one chunk.
const MAX_PIECES: u32 = 2048;
/// The most runs of pieces that are asked for of one chunk.
pub(crate) const MAX_RUNS: usize = 64;
const WORD_BYTES: usize = size_of::<u64>();

/// Some pieces of one chunk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChunkQuery {
    pub(crate) key: ChunkKey,
    pieces: u32,
    pub(crate) runs: Vec<Range<u32>>,
}

impl ChunkQuery {
    /// Asks for the ascending `runs` of the chunk `key`, which has so many `pieces`. If they are very
    /// many, some of the pieces between them come too.
    pub fn new(key: ChunkKey, pieces: u32, runs: &[Range<u32>]) -> Self {
        let groups = runs.chunks(runs.len().div_ceil(MAX_RUNS).max(1));
        let runs = groups.map(|group| group[0].start..group[group.len() - 1].end).collect();
        Self { key, pieces, runs }
    }

    /// Asks for the chunk `key`, which is in one piece.
    pub fn whole(key: ChunkKey) -> Self {
        Self::new(key, 1, std::slice::from_ref(&(0..1)))
    }

    /// The chunk's key.
    pub fn key(&self) -> ChunkKey {
        self.key
    }

    /// The number of the first piece that is asked for.
    pub fn first_piece(&self) -> u32 {
        self.runs.first().map_or(0, |run| run.start)
    }

    /// Room for the header of the chunk's record.
    pub(crate) fn empty_header(&self) -> RecordHeader {
        RecordHeader(vec![0; RecordHeader::bytes(self.pieces.min(MAX_PIECES) as usize)])
    }
}

/// The bytes of a record's header. They may be damaged.
pub(crate) struct RecordHeader(pub Vec<u8>);

impl RecordHeader {
    /// The length of the header of a record of so many `pieces`.
    pub fn bytes(pieces: usize) -> usize {
        (1 + 2 * pieces) * WORD_BYTES
    }

    pub fn new(version: Version) -> Self {
        Self(version.0.to_le_bytes().into())
    }

    /// Adds the entry of the next piece.
    pub fn push(&mut self, end: u64, checksum: u64) {
        self.0.extend([end, checksum].map(u64::to_le_bytes).as_flattened());
    }

    pub fn version(&self) -> Version {
        Version(self.word(0).unwrap_or_default())
    }

    pub fn checksum(&self, piece: u32) -> Option<u64> {
        self.word(2 + 2 * piece as usize)
    }

    /// Where the pieces `run` lie, counted from the header's end.
    pub fn span(&self, run: &Range<u32>) -> Option<Range<u64>> {
        let start_of =
            |piece: u32| if piece == 0 { Some(0) } else { self.word(2 * piece as usize - 1) };
        Some(start_of(run.start)?..start_of(run.end)?).filter(|span| span.start <= span.end)
    }

    fn word(&self, at: usize) -> Option<u64> {
        self.0.as_chunks().0.get(at).copied().map(u64::from_le_bytes)
    }
}

/// The checksum of the piece with this `number`, before its bytes are added.
pub(crate) fn begin_checksum(key: ChunkKey, version: Version, number: u32) -> Digest {
    let mut digest = Digest::new(Crc64Nvme);
    let words = [key.0[0], key.0[1], version.0, number.into()];
    digest.update(words.map(u64::to_le_bytes).as_flattened());
    digest
}
