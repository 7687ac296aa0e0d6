//! The commit protocol: how result files become visible, on any store with put-if-absent.
//!
//! DEST is in one of five states. Each arrow is one conditional write.
//!
//! ```text
//!              claim             an update or an edit begins             BASE.next
//!   Empty ───────────► Result ────────────────────────────► Writing ───────────────► Applying
//!     ▲                 │  ▲                                                            │
//!     │       tombstone ▼  └────────────────────── N.published ─────────────────────────┘
//!     └───────────── Deleting        (a tombstone can come in Writing and Applying too)
//! ```
//!
//! Readers see nothing of Writing, and a later writer simply takes over. Anybody may finish Applying
//! (`install.rs`) and Deleting (`delete.rs`). A first result grows in place, one sub-shuffle at a time:
//!
//! ```text
//!  a job             claim ───────────────────────────────────────────────► close
//!                          ╲                                              ╱
//!  each sub-shuffle          open ──► stage, stage, … ──► commit ──► publish
//!                           intent    files under         manifest   files move to
//!                                     private names       in a slot  their final keys
//! ```
//!
//! The first job claims DEST for its request. That job, and each one that resumes it, takes the
//! next *generation*, which is its fencing token. A generation has one *slot* for each sub-shuffle.
//! A slot is filled once, by put-if-absent, with a manifest or with an abort record. Three
//! arguments make this safe without a clock (journal 006):
//!
//! 1. **One manifest for a sub-shuffle.** A slot is opened only after those of all earlier
//!    generations hold abort records.
//! 2. **Nothing commits after a job's end.** A leader writes an intent and *then* looks for a fence;
//!    whoever ends a generation writes the fence and *then* looks for intents, and aborts their
//!    slots. At least one of the two sees the other.
//! 3. **Only committed bytes reach a final key.** They get there by an atomic move from a name that
//!    holds their checksum and the claim's id. The move replaces no file, and a deletion revokes it, so a
//!    publisher that wakes afterwards has nothing to move.
//!
//! An update is such a job with a plan and slots of its own, a *revision*. It publishes nothing until it is
//! complete. See `revision.rs`, `earlier.rs` and `install.rs`.
//!
//! Deleting and overwriting keep one more rule: **a step that removes or replaces anything touches
//! only what belongs to the claim under which it was decided, however late or often it runs.** See
//! `delete.rs`, `ownership.rs` and `removal.rs`.
//!
//! Every step is idempotent: anyone may repeat it at any time.

mod audience;
mod checkpoints;
mod claim;
pub(crate) mod client;
mod close;
mod copies;
mod creation;
mod delete;
mod deleter;
mod earlier;
mod edit;
mod edited_documents;
mod generation;
mod guard;
mod heads;
mod identity;
mod install;
mod kept;
mod masking;
mod metadata;
mod metadata_format;
mod occupancy;
mod ownership;
mod pass;
mod pending;
pub(crate) mod privacy;
pub(crate) mod probe;
mod publish;
mod reading;
pub(crate) mod records;
mod removal;
mod rename;
mod renamed_chunks;
mod repair;
pub(crate) mod replace;
mod replacement;
mod repository;
mod resubmission;
mod revision;
mod same_contents;
mod same_request;
mod share;
mod slot;
mod stalled_markers;
mod tombstone;
mod update_base;
mod verify;

use std::{collections::BTreeSet, sync::Arc};

use object_store::{ObjectStore, path::Path};

use self::client::{DestClient, place::Bucket};
pub use self::metadata_format::MetadataFormat;
pub use self::{
    checkpoints::{CheckpointFolder, CheckpointListing},
    claim::{Claim, ResultMetadata},
    delete::Deletion,
    earlier::{Earlier, EarlierSlots},
    edit::{EditBase, Patch},
    heads::{DisplacedHead, Head},
    masking::ReplacedFile,
    reading::{FoundFile, Inventory, ResultVersion},
    records::{
        layout::{BOOKKEEPING, INTERMEDIATES, is_bookkeeping},
        limits::{ManifestLimits, RecordBudget},
        manifest::{
            Costs, Counts, KeptFrom, Manifest, ManifestSummary, ResultFile, Staged, StoredCounts,
        },
        missing_values::MissingValues,
        versions::{ANSWERS_VERSION, RESULT_FORMAT},
    },
    renamed_chunks::chunks_digest,
    replacement::{InputCounts, Replacement, RevisionFiles, StoredFile},
    repository::{ChunkFile, RepositoryFiles},
    revision::WriteMode,
    slot::{Committed, Slot},
    update_base::UpdateBase,
    verify::{Problem, ProblemKind, SubShuffleReport, UnfinishedUpdate, VerifyReport},
};
use crate::{ConditionalWrites, Location};

/// The place where a result is written (DEST), with every step of the commit protocol as a method.
///
/// Methods retry transient errors, and give up on an unreachable store after about 30 seconds.
#[derive(Clone, Debug)]
pub struct Destination {
    client: DestClient,
    /// Limits the manifests that [`Self::close`] holds in memory while it publishes their files.
    closing: Arc<RecordBudget>,
    /// Whom a new claim names as the result's owner.
    user: Option<String>,
    /// The term of the coordinator that claims DEST.
    term: u64,
    /// The id of a new claim, if it is not to be drawn here.
    new_claim_id: Option<u64>,
    /// See [`Self::seen_free`].
    was_free: bool,
    /// See [`Self::extending`].
    extended: Arc<BTreeSet<String>>,
}

impl Destination {
    /// `store` must be rooted at `location`, as [`Location::open`] gives it.
    pub fn new(store: Arc<dyn ObjectStore>, location: Location) -> Self {
        let budget =
            if location.is_confined() { RecordBudget::of_user } else { RecordBudget::of_operator };
        let client = DestClient::new(store, location, budget());
        Self {
            client,
            closing: budget(),
            user: None,
            term: 0,
            new_claim_id: None,
            was_free: false,
            extended: Arc::default(),
        }
    }

    /// Makes the destination publish and delete with the `writes` of its bucket. Without them it needs a
    /// store that can copy without replacing, and a deletion that is killed leaves DEST closed.
    #[must_use]
    pub fn writing_with(mut self, writes: Arc<dyn ConditionalWrites>) -> Self {
        let prefix = self.location().in_bucket().map_or("", |(_, prefix)| prefix);
        let prefix = Path::parse(prefix).unwrap_or_else(|_| prefix.into());
        self.client.bucket = Bucket { writes, prefix, ignores_uploads: false };
        self
    }

    /// Makes the destination share what probes have shown with others in its bucket.
    pub(crate) fn remembering(mut self, probes: Arc<probe::PassedProbes>) -> Self {
        self.client.probes = probes;
        self
    }

    /// Makes the destination act for the coordinator of `term`.
    #[must_use]
    pub fn in_term(self, term: u64) -> Self {
        Self { term, ..self }
    }

    /// Gives a new claim the `id`, which no other claim may ever have. A simulation needs this
    /// to repeat a run.
    #[must_use]
    pub fn with_new_claim_id(self, id: u64) -> Self {
        Self { new_claim_id: Some(id), ..self }
    }

    /// Lets a claim skip its first look at DEST, which has just been seen to be [free](Self::is_free). The look
    /// that decides follows the claim.
    #[must_use]
    pub fn seen_free(self) -> Self {
        Self { was_free: true, ..self }
    }

    /// Makes a new claim name `user` as the result's [owner](Self::owner).
    #[must_use]
    pub fn claiming_for(self, user: &str) -> Self {
        Self { user: Some(format!("{user:.256}")), ..self }
    }

    /// Makes [`Self::close`] share the memory `budget` with other jobs that are closing.
    #[must_use]
    pub fn closing_within(self, budget: Arc<RecordBudget>) -> Self {
        Self { closing: budget, ..self }
    }

    /// Makes copies that pass through this process take their memory from `budget`. By
    /// default they hold one part at a time.
    #[must_use]
    pub fn copying_within(mut self, budget: Arc<RecordBudget>) -> Self {
        self.client.copying = budget;
        self
    }

    /// Has a file of more than `bytes` copied in several parts on S3.
    #[must_use]
    pub fn with_max_server_copy(mut self, bytes: u64) -> Self {
        self.client.max_server_copy_bytes = bytes;
        self
    }

    /// The location of DEST.
    pub fn location(&self) -> &Location {
        &self.client.location
    }
}
