//! Object storage: locations, versioned reads, the commit protocol and the result cache.
//!
//! ```text
//!   SOURCE ──► ObjectReader ──► (formats, the shuffle) ──► stage ► commit ► publish ──► DEST
//!              bytes + version                             Destination
//! ```
//!
//! **Invariant.** No file is at its public key before its manifest is durable, and a published file
//! never changes.

mod cache;
mod commit;
mod crash_markers;
mod error;
mod fs;
mod location;
mod multipart;
pub mod panics;
mod provider;
mod read;
mod remote;
mod retry;

pub use cache::{Cache, CacheEntry, CacheKey};
pub use commit::{
    BOOKKEEPING, Claim, Committed, Costs, Counts, Destination, Manifest, ManifestLimits,
    ManifestSummary, MetadataFormat, Problem, ProblemKind, RESULT_FORMAT, RecordBudget, ResultFile,
    ResultMetadata, Slot, Staged, SubShuffleReport, VerifyReport,
};
pub use crash_markers::CrashMarkers;
pub use error::{Error, Fence, Result, is_full};
pub use location::{Location, key_in};
pub use multipart::{FilePart, PartHasher, part_bytes};

pub use provider::{OsStores, StoreProvider};
pub use read::{
    ByteSpan, ObjectBody, ObjectReader,
    download::requests_for,
    version::{Version, VersionDigest},
};
pub use remote::FetchLimits;
pub use retry::{Retries, Retryable, with_retries};
