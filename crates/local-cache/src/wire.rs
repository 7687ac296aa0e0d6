//! What a reader and a chunk's home say to each other, on a link of the shuffle's kind.
//!
//! ```text
//!   link      │ preface │ request, response │ request, response │ ...
//!   request   │ length │ checksum │ postcard │        a put is followed by its records
//!   response  to a get: a presence byte for each key, then │ length │ header │ pieces │ for each hit
//!             to a put: one byte
//!             to a peek: a presence byte for each key
//! ```
//!
//! The home reads no more of a [record](crate::record) than where its pieces lie.

use std::io::{self, ErrorKind};

use crc_fast::CrcAlgorithm::Crc64Nvme;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::{ChunkKey, ChunkQuery, record::MAX_RUNS};

/// The first bytes on a link to a cache. They stand where a link of frames has its first header.
pub const PREFACE: [u8; 40] = *b"this link is for gridshift's local cache";

/// The most chunks in one request.
pub(crate) const MAX_REQUEST_CHUNKS: usize = 256;
const MAX_REQUEST_BYTES: u32 = ((64 + 4 * MAX_RUNS) * MAX_REQUEST_CHUNKS) as u32;

/// One job's use of a chunk.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ChunkAccess {
    pub job: u64,
    /// See [`CachePlacement::new`](crate::CachePlacement::new).
    pub weight: u8,
}

/// Announces a record that follows a put.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct RecordLabel {
    pub key: ChunkKey,
    pub len: u64,
    /// Whether the record that the home has under this key was found stale or damaged.
    pub replaces: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum CacheRequest {
    Get(ChunkAccess, Vec<ChunkQuery>),
    Put(Vec<RecordLabel>),
    /// Asks which chunks are held, and does not count as a use of them.
    Peek(Vec<ChunkKey>),
}

/// The values of a presence byte.
pub(crate) mod presence {
    /// The home lacks the chunk, and would not admit it.
    pub const UNWANTED: u8 = 0;
    /// The home lacks the chunk, and would like a copy.
    pub const WANTED: u8 = 1;
    /// The chunk's header and pieces follow. Their length is 0 if the file turns out to be lost.
    pub const HELD: u8 = 2;
}

impl CacheRequest {
    pub fn encode(&self) -> Vec<u8> {
        let body = postcard::to_stdvec(self).expect("a request is plain data");
        let checksum = crc_fast::checksum(Crc64Nvme, &body);
        [&(body.len() as u32).to_le_bytes()[..], &checksum.to_le_bytes(), &body].concat()
    }

    pub async fn read(link: &mut (impl AsyncRead + Unpin)) -> io::Result<Self> {
        let len = link.read_u32_le().await?;
        if len > MAX_REQUEST_BYTES {
            return Err(ErrorKind::InvalidData.into());
        }
        let (checksum, mut body) = (link.read_u64_le().await?, vec![0; len as usize]);
        link.read_exact(&mut body).await?;
        let intact = Some(body).filter(|body| crc_fast::checksum(Crc64Nvme, body) == checksum);
        intact
            .and_then(|body| postcard::from_bytes(&body).ok())
            .ok_or(ErrorKind::InvalidData.into())
    }
}

#[cfg(test)]
mod schemas {
    use gridshift_runtime::PROTOCOL_VERSION;
    use gridshift_schema::{SchemaSnapshot, WireFormat};

    #[test]
    fn messages() {
        let schema = SchemaSnapshot::default().with::<super::CacheRequest>("request");
        schema.check("messages", WireFormat::Postcard, "PROTOCOL_VERSION", PROTOCOL_VERSION);
    }
}
