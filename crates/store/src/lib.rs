//! Zarr and synthetic sources, results, staging and manifests.
//!
//! ```text
//!   SOURCE ──► input chunks ──► (the shuffle) ──► result files ──► stage ► commit ► publish ──► DEST
//! ```
//!
//! `source` reads input chunks, `result` says what the result's files hold, and `commit` makes them
//! visible. `cache` keeps results for the next job that asks, and `crash_markers` what dead
//! readers were reading. All reach a folder or S3 through a [`Location`].
//!
//! **Invariant.** No chunk is at a Zarr key before its manifest is durable, and a published chunk
//! never changes.

mod cache;
mod commit;
mod crash_markers;
mod decompress;
mod error;
mod files;
#[cfg(test)]
mod fuzz;
mod location;
pub mod panics;
mod remote;
mod result;
mod sighting;
mod source;
mod version;

pub use cache::{Cache, CacheEntry, CacheKey};
pub use commit::{
    BOOKKEEPING, Claim, Committed, Costs, Counts, Destination, Finding, Flaw, Limits, Manifest,
    ManifestSummary, Outline, RecordBudget, ResultFile, Slot, Staged, SubShuffleVerdict, Verdict,
};
pub use crash_markers::CrashMarkers;
pub use error::{Error, Fence, Result, is_full};
pub use location::Location;
pub use remote::FetchLimits;
pub use result::{RESULT_FORMAT, ResultEncoder, Thumbnail, ThumbnailRecipe, outline, request_hash};
pub use source::{
    Archive, Attributes, Coordinate, Copied, FetchMemory, FetchedChunk, ReadBuffers, ReadMemory,
    Source, SourceArray, SourceError, SynthOptions, Synthetic, read_chunks, write_synthetic,
};
pub use version::{Version, VersionDigest};
