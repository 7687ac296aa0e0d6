//! Arrays whose chunks are byte ranges in a set of files (journal 104).
//!
//! ```text
//!   ReferencedArray ─► Segment ─► StoredArray ─► ChunkIndex ─► ChunkReference ─► ReferenceReader
//!   files joined       one file's   its chunks,   arithmetic,   offset, length,   fetches, decodes,
//!   along one axis     part         codecs, type  or a B-tree   skipped filters   unpacks, clips
//! ```
//!
//! A format lists its files as [`Segment`]s, and reads nothing itself. No table of references is ever
//! made: a plan holds a few facts about each file, and a reader looks each chunk up when it needs it.

mod array;
mod btree;
#[cfg(test)]
mod fuzz;
mod memory;
mod reader;
mod stored;

pub(crate) use self::{
    array::{ReferencedArray, Segment},
    reader::{ReferenceReader, RegionValues, read_region},
    stored::{ChunkIndex, Filter, StoredArray},
};
