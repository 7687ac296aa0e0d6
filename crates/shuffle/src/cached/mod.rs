//! Making a sub-shuffle's files from the result cache, without reading any input (journals 013 and
//! 067).
//!
//! ```text
//!   the same result is cached     file ► checksum ───────────────────────────────────────► stage
//!   cached results contain it     file ► checksum ► decode ► copy the cells ► encode ────► stage
//! ```
//!
//! In database terms, a cached result is a materialized view, and this answers a query from views.
//!
//! | Module | What it holds |
//! |---|---|
//! | `description` | What a result holds, and which results contain which. |
//! | `entries` | Writing, loading and checking the cache's entries. |
//! | `copier` | One node's part of a copy: some shards, from the cache to staging. |
//! | `derive` | Making shards from results with other regions, tiles, codecs or statistics. |

mod copier;
mod derive;
mod description;
mod entries;

pub use self::description::ResultDescription;
pub(crate) use self::{
    copier::{CopiedShards, ShardCopier},
    entries::{CachedEntries, keep},
};
