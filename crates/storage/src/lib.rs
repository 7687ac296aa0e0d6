//! Object storage: locations, versioned reads, the commit protocol and the result cache. This crate
//! moves keys and bytes, and knows no array format.
//!
//! ```text
//!                  ┌─► ObjectReader ── bytes + Version ──► a source's chunks
//!   StoreProvider ─┼─► Destination ─── claim, stage, commit, publish ──► DEST
//!   (by Location)  └─► Cache ──────────────── best effort ──► CLUSTER
//!        │
//!        ├── fs/      a folder; for a user's job, one that follows no symbolic link
//!        │            └── volume/  the account of its free space, which spill and caches share
//!        └── remote/  S3, GCS, Azure and HTTP, with hedged requests and a congestion window
//! ```
//!
//! **Invariant.** No chunk is at its final key before its manifest is durable, and a published
//! chunk never changes. Start reading at `commit/mod.rs`.

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod access;
mod cache;
mod cipher;
mod commit;
mod error;
mod fs;
mod location;
mod multipart;
pub mod panics;
mod places;
mod provider;
mod read;
mod remote;
mod retry;
mod sha256;
mod store_id;
mod volume;
mod watch;
mod web_aliases;

pub use access::ReadAccess;
pub use cache::{Cache, CacheEntry, CacheKey, CacheUnavailable, DeclarationId};
pub use cipher::Cipher;
pub use commit::MissingValues;
pub use commit::privacy::{OPERATOR, Requester, WithoutPrivateResults};
pub use commit::replace::OverwriteClaims;
pub use commit::{
    ANSWERS_VERSION, BOOKKEEPING, CheckpointFolder, CheckpointListing, Claim, Committed, Costs,
    Counts, Deletion, Destination, Earlier, EarlierSlots, INTERMEDIATES, KeptFrom, Manifest,
    ManifestLimits, ManifestSummary, MetadataFormat, Problem, ProblemKind, RESULT_FORMAT,
    RecordBudget, ResultFile, ResultMetadata, Slot, Staged, StoredCounts, SubShuffleReport,
    UnfinishedUpdate, VerifyReport, WriteMode, is_bookkeeping,
};
pub use commit::{
    ChunkFile, DisplacedHead, EditBase, FoundFile, Head, InputCounts, Inventory, Patch,
    ReplacedFile, Replacement, RepositoryFiles, ResultVersion, RevisionFiles, StoredFile,
    UpdateBase, chunks_digest,
};
pub use error::{Error, Fence, Result, is_bucket_full};
pub use fs::{
    acl::{self, Reader},
    cannot_lock,
    mounts::{check_nfs_options, has_local_locks},
};
pub use location::{Location, key_in, without_secrets};
pub use multipart::{FilePart, PartHasher, part_bytes};
pub use places::{Places, is_same_result};
pub use provider::{OsStores, StoreProvider, WithRecentFiles};
pub use read::{
    ByteSpan, ObjectBody, ObjectReader,
    download::requests_for,
    list::EntryKind,
    permissions::AccessCheck,
    ranges::OpenObject,
    recent::RecentSince,
    stamp_tick::{is_any_on_file_server, time_to_next_stamp},
    start::read_start,
    version::{PartlyFilled, RecentInputs, Version, VersionDigest},
};
pub use remote::{
    BucketTraffic, ConditionalWrites, FetchLimits, FoundOptions, RequestPermit, StoreTurn, Upload,
    UploadConflict, UploadKind, UploadPart, credentials_known_to_child, found_options,
};
pub use retry::{Backoff, Retryable, put_record, with_retries};
pub use sha256::Sha256;
pub use store_id::StoreId;
pub use volume::{
    BLOCK_BYTES, CacheRank, Evict, Purpose, ResultCacheFolder, VOLUME_POLL_INTERVAL, Volume,
    disk_bytes, sum_until,
};
pub use watch::{Silence, StoreWatch, WatchedRequest};
pub use web_aliases::{WebInputs, has_any_file, is_named_like_a_chunk};
