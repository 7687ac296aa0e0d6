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
//! **Invariant.** Nothing in the cache is trusted. A file is used only if its checksum is right, and
//! if the inputs still have the versions that it was computed from.
//!
//! | Module | What it holds |
//! |---|---|
//! | `description` | What a result holds, and which results contain which. |
//! | `entries` | Writing, loading and checking the cache's entries. |
//! | `precompute` | Declared archives, and the task that computes their usual statistics. |
//! | `service` | What a node's worker and its peers call. |
//! | `restore` | The leader's part of a copy: it spreads the shards over its gang. |
//! | `copier` | The handles that every step of a copy needs. |
//! | `staging` | One node's part of a copy: some shards, from the cache to staging. |
//! | `derive` | Making shards from results with other regions, tiles, codecs or statistics. |

#![allow(clippy::result_large_err, reason = "an `Outcome` ends an attempt, so errors are rare")]

mod access;
mod copier;
mod derive;
mod description;
mod entries;
mod precompute;
mod restore;
mod service;
mod staging;

pub use self::{
    access::CHECKED_INPUTS_PER_NODE,
    description::ResultDescription,
    precompute::{Declaration, combined_task},
    service::CacheService,
    staging::{COPY_BATCH_BYTES, COPY_BATCH_FILES},
};
