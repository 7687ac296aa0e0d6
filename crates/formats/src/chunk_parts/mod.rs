//! Reading only those parts of a stored chunk that hold wanted elements (journal 4110).
//!
//! ```text
//!   wanted elements ─► runs, in stored order ─► byte ranges ─► merged ranges ─► record ─► elements
//!                      selection                the codecs     cost, fetch      record    decode
//!
//!   stored   │head│ block 0 │ block 2 │ block 1 │ block 3 │
//!   record   │head│ block 1 │ where the two came from
//! ```
//!
//! Every format that is read through a [`CodecPipeline`](crate::codec::CodecPipeline) fetches and
//! decodes its chunks here, whether those have [parts](crate::codec::PartCodecs) or not.
//!
//! **Invariants.** All ranges of a chunk have one version. A chunk under a checksum has no parts. A
//! byte that was not fetched is never decoded: a record says which bytes it has.

mod cost;
mod decode;
mod fetch;
mod neighbours;
mod record;
mod selection;

pub(crate) use self::{
    cost::LastChunk,
    decode::{Decoded, decode, decode_memory},
    fetch::{ChunkFetch, fetch_heap_bytes},
    neighbours::{ChunkPlace, Neighbours},
    selection::ChunkSelection,
};
