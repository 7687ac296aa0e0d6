//! The local cache: input chunks, kept in pieces on the nodes' disks (`--local-cache`, journals 069, 1462).
//!
//! ```text
//!   chunk ── key ── rendezvous hashing ──► its home: one node of the whole cluster
//!
//!   reader ── get ──► home ── hit ──► checksum ──► the caller compares versions
//!      │                └──── miss, and whether the home wants the chunk
//!      └── reads the store, and puts a copy in the background ──► home ► admission ► disk
//! ```
//!
//! **Invariant.** A hit has the key, the version and the bytes that some node once made of one read of
//! the store: that node made a checksum over all three for each piece, and the node that uses a piece
//! verifies it. Everything else, from the index to the disk and the links, may be wrong at the cost
//! of time. No call waits for a disk or a peer without a deadline, and no read waits for a write.
//!
//! Whether the version is still the source's is for the caller to check. The cache decides nobody's
//! rights: only a job that may read a source ever asks for its keys.

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod client;
mod disk;
mod holder;
mod key;
mod neighbours;
mod placement;
mod record;
mod wire;

pub use client::{CacheLookup, ChunkCopy, LocalCache, LocalCacheStatus};
pub use disk::{CacheDisk, CacheFile, CacheFolder};
pub use holder::LocalCacheGrant;
pub use key::{ArrayKey, ChunkKey};
pub use neighbours::add_caches_under;
pub use placement::{CacheNode, CachePlacement};
pub use record::ChunkQuery;
pub use wire::PREFACE;
