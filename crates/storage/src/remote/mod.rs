//! Buckets and web servers: their addresses, their clients, and what is added to `object_store` so
//! that a distant, shared store is read quickly and safely.
//!
//! ```text
//!   chunk read ─► RequestWindow ─► object_store ─► HedgingClient ─► GuardedClient ─► reqwest
//!                 how many at once   signs, parses   repeats if late, checks redirects,
//!                       ▲                            waits out        keeps secrets
//!                       └──────────── slow down ──── "slow down"      out of errors
//! ```
//!
//! Above those clients, a request is sent again with renewed `credentials`, or after one of the `conflicts`.
//! Large writes wait in an `UploadWindow` in the same way. `CheckedListings` sees each page of a listing.
//!
//! The measurements are in journal 053, and the rules for credentials in journal 125.

mod bucket;
mod client;
mod conditional;
mod conflicts;
mod connect;
mod credentials;
mod encodings;
mod error_page;
mod guard;
mod hedging;
mod http_options;
mod late_copies;
mod listings;
mod overload;
mod regions;
mod trickle;
mod uploads;
mod variant;
mod window;

use std::{fmt::Debug, sync::Arc};

use async_trait::async_trait;

pub(crate) use self::{
    bucket::{Bucket, Service, canonical_url},
    conditional::{CHECKSUM_METADATA, PlainWrites, checksum_attributes},
    credentials::NoCredentials,
    guard::Unservable,
    hedging::{BodyPace, Hedging},
    regions::WrongRegion,
    trickle::Trickle,
    window::RequestWindow,
};
pub use self::{
    conditional::{ConditionalWrites, Upload, UploadKind, UploadPart},
    conflicts::UploadConflict,
    credentials::{FoundOptions, credentials_known_to_child, found_options},
    window::RequestPermit,
};
use crate::read::{lookup::Described, shared_lookups::SharedLookups};

/// The state of this process's requests to one bucket, shared by all jobs.
#[derive(Debug, Default)]
pub struct BucketTraffic {
    pub(crate) window: RequestWindow,
    pub(crate) hedging: Hedging,
    /// The lookups of versions that are under way.
    pub(crate) lookups: SharedLookups<Vec<Described>>,
}

/// Decides when one caller may send requests to a store that other callers need more urgently.
#[async_trait]
pub trait StoreTurn: Debug + Send + Sync {
    /// Whether the caller may send a request now. If it may, it does.
    fn take(&self) -> bool;

    /// Waits until it may.
    async fn wait(&self);
}

/// When one caller's requests may be sent, and what its node can afford.
#[derive(Clone, Debug)]
pub struct FetchLimits {
    /// Asked before every request, since another job may arrive at any time. `None` never waits.
    pub turn: Option<Arc<dyn StoreTurn>>,
    /// The cores that the node decodes on. More cores need more connections.
    pub cores: u32,
    /// The most requests that the node has memory for. A connection keeps its buffer when idle.
    pub max_requests: u32,
}

impl Default for FetchLimits {
    fn default() -> Self {
        Self { turn: None, cores: 1, max_requests: 64 }
    }
}
