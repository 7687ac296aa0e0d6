//! A result is a chain of *revisions* (journal 1560).
//!
//! ```text
//!   revision 0 ── 0.next ──► revision 2 ── 2.next ──► revision 5        revision 6
//!                            2.published              5.published       still being computed
//! ```
//!
//! Revision 0 is what the first job and those that resume it write. Each update begins a revision with a
//! plan, records and slots of its own. It [keeps](super::earlier) the manifests that still hold, and
//! stages the files of the others. Readers see none of that until it is [installed](super::install).

use std::collections::BTreeSet;

use futures::try_join;
use object_store::path::Path;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{
    ANSWERS_VERSION, Claim, Destination, MetadataFormat, ResultMetadata, Staged,
    claim::MAX_DESCRIPTION_CHARS,
    client::listing::ListedChild,
    records::{
        contents::ResultContents,
        envelope,
        layout::{self, Revision},
        limits::{MAX_GENERATIONS, MAX_PASSED_NAMES},
    },
    update_base::CheckedBase,
};
use crate::{Error, Fence, Result};

/// The largest record that is read from a user's DEST, if the job's plan does not limit it.
const MAX_USERS_RECORD_BYTES: u64 = 2 << 20;
/// The largest record that is read from the operator's DEST, if the job's plan does not limit it.
const MAX_OPERATORS_RECORD_BYTES: u64 = 1 << 30;

/// What a job does with a result that DEST already holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum WriteMode {
    /// Finishes the result of the same request, refuses any other, and changes no published file.
    #[default]
    Resume,
    /// Makes a new revision, and computes only the sub-shuffles whose recipe or inputs have changed.
    Update,
    /// Makes a new revision, and computes all of it.
    Recompute,
}

/// The record with which an update begins its revision.
#[derive(Serialize, Deserialize)]
pub(super) struct UpdateRecord {
    /// The revision that this one is to replace.
    pub base: u32,
    pub request_hash: u128,
    pub description: String,
    /// The [`ANSWERS_VERSION`] of the engine that began the revision. Gridshift 0.7.0 recorded none.
    #[serde(default)]
    pub answers_version: u32,
    /// See [`ResultMetadata::checked_base`].
    #[serde(default)]
    pub checked_base: Option<CheckedBase>,
    /// The revision's metadata and coordinates. The last is published after all others.
    pub metadata: Vec<Staged>,
    /// [Copies](super::edited_documents) of the base's documents that differ from those. 0.7.0 made none.
    #[serde(default)]
    pub replaced_documents: Option<Vec<Staged>>,
}

/// Where the chain of revisions ends.
pub(super) struct History {
    /// The last revision that was installed, or else revision 0.
    pub current: Revision,
    /// Set while the next revision is being installed. Each key then holds the file of one of the two.
    pub incoming: Option<Revision>,
    /// All revisions after 0 that have records, in order.
    pub recorded: Vec<Revision>,
    /// Whether the last of those was refused, because it would lose values.
    pub is_last_refused: bool,
    /// Those of `recorded` that replace the result, and do not bring it up to date.
    pub overwrites: BTreeSet<Revision>,
}

impl History {
    /// The updates that have begun and are not installed, oldest first.
    pub fn unfinished(&self) -> &[Revision] {
        &self.recorded[self.recorded.partition_point(|revision| *revision <= self.current)..]
    }

    /// Whether an update has begun, so that the current revision may be out of date. An overwrite says
    /// nothing about that.
    pub fn awaits_update(&self) -> bool {
        !self.is_last_refused && self.unfinished().iter().any(|own| !self.overwrites.contains(own))
    }

    /// The revisions whose files may lie at their keys, oldest first.
    pub fn visible(&self) -> Vec<Revision> {
        [self.current].into_iter().chain(self.incoming).collect()
    }
}

impl Destination {
    /// Like [`Self::claim_if`], but if DEST holds a result of any request, the job begins a new revision
    /// of it. An earlier update that has committed is installed first.
    pub async fn claim_update<E: From<Error>, Answer: Future<Output = Result<(), E>>>(
        &self,
        request_hash: u128,
        metadata: &ResultMetadata,
        job: u64,
        format: &dyn MetadataFormat,
        may_take_over: impl Fn() -> Answer,
    ) -> Result<Claim, E> {
        let (record, is_new) = self.find_or_create_claim(request_hash, metadata, true).await?;
        let id = record.id;
        if is_new {
            let first = Revision::first(id);
            return Box::pin(self.begin_job(first, false, metadata, job, format, may_take_over))
                .await;
        }
        self.check_owner(&record)?;
        let first_generation = layout::generation(id, 0);
        let ((), first_job, ()) = try_join!(
            Box::pin(self.check_publishing_is_conditional()),
            self.client.len(&first_generation),
            Box::pin(self.check_is_not_edited(id)),
        )?;
        if first_job.is_none() {
            Box::pin(self.prepare_first_job(id, true, format)).await?;
        }
        let generation = self.take_generation(id, job, true, may_take_over).await?;
        let (revision, limits) = (generation + 1, metadata.limits);
        let claim = Claim { id, generation, revision, limits, ..Claim::default() };
        let claim = Box::pin(self.begin_revision(claim, request_hash, metadata, format)).await?;
        // An edit may have become this revision's base meanwhile.
        Ok(self.check_is_not_edited(id).await.map(|()| claim)?)
    }

    /// Records that the revision of `claim` is an overwrite. Until that is installed, the old result counts as
    /// complete. A repository needs no record, since its readers keep their snapshot.
    pub async fn record_overwrite(&self, claim: Claim) -> Result<()> {
        if !claim.is_update() || self.repository().is_some() {
            return Ok(());
        }
        self.client.create_empty(&layout::overwrite(Revision::of(claim))).await
    }

    /// Installs an update that has committed, if there is one, and returns whether there was.
    pub async fn finish_committed_update(&self, format: &dyn MetadataFormat) -> Result<bool> {
        // A repository is never half installed, and only a job can make its snapshot.
        let record = self.claim_record().await?.filter(|_| self.repository().is_none());
        let Some(record) = record else { return Ok(false) };
        let id = self.usable(record)?.id;
        self.check_is_not_edited(id).await?;
        let history = self.history(id).await?;
        let Some(incoming) = history.incoming.filter(|&own| own != history.current) else {
            return Ok(false);
        };
        Box::pin(self.install(incoming, None, format)).await.map(|()| true)
    }

    /// Writes the records of the revision of `claim`, unless an earlier call for the same job has.
    pub(super) async fn begin_revision(
        &self,
        claim: Claim,
        request_hash: u128,
        metadata: &ResultMetadata,
        format: &dyn MetadataFormat,
    ) -> Result<Claim> {
        let (revision, mut history) = (Revision::of(claim), self.history(claim.id).await?);
        if let Some(incoming) = history.incoming.take() {
            Box::pin(self.install(incoming, None, format)).await?;
            history.current = incoming;
        }
        if history.current > revision {
            return Err(self.fenced(Fence::Superseded));
        }
        let contents = ResultContents::of(metadata, format);
        let objects: Vec<_> = Self::with_marker(metadata, format).collect();
        let (max_contents_bytes, base, staged) = try_join!(
            Box::pin(self.check_contents(revision, &contents)),
            self.record_earlier(revision, &history, &metadata.recipes),
            self.stage_metadata(revision, rand::random(), &objects, &|_| false),
        )?;
        let description = format!("{:.MAX_DESCRIPTION_CHARS$}", metadata.description);
        let ours = UpdateRecord {
            base,
            request_hash,
            description,
            answers_version: ANSWERS_VERSION,
            checked_base: metadata.checked_base.clone(),
            replaced_documents: Box::pin(self.copy_replaced_documents(revision, base, &staged))
                .await?,
            metadata: staged,
        };
        let standing = self.create_record(&layout::update(revision), &ours).await?;
        self.check_claim(claim.id).await?;
        if standing.request_hash != request_hash {
            return Err(self.unfinished("its source changed as it began"));
        }
        Ok(Claim { max_contents_bytes, ..claim })
    }

    /// The revisions of the claim `id`.
    pub(super) async fn history(&self, id: u64) -> Result<History> {
        let parse = |child| {
            let (ListedChild::Object { key, .. } | ListedChild::Folder(key)) = child;
            let number = key.filename()?.split('.').next()?.parse().ok()?;
            Some((Revision { claim: id, number }, key))
        };
        let max_names = 4 * u64::from(MAX_GENERATIONS);
        let names = self.client.list(&layout::revisions(id), max_names, parse).await?;
        let having = |record: fn(Revision) -> Path| -> BTreeSet<_> {
            let found = names.iter().filter(|(revision, key)| *key == record(*revision));
            found.map(|(revision, _)| *revision).collect()
        };
        let current = having(layout::installed).pop_last().unwrap_or(Revision::first(id));
        let has_next = having(layout::next).contains(&current);
        let incoming = if has_next { self.successor(current).await? } else { None };
        let recorded = Vec::from_iter(having(Revision::folder));
        let is_last_refused =
            recorded.last().is_some_and(|last| having(layout::refused).contains(last));
        let overwrites = having(layout::overwrite);
        Ok(History { current, incoming, recorded, is_last_refused, overwrites })
    }

    /// Whether an edit has made `revision`.
    pub(super) async fn is_edit(&self, revision: Revision) -> Result<bool> {
        Ok(self.client.len(&layout::edit(revision)).await?.is_some())
    }

    /// The revision that has been committed in the place of `revision`.
    pub(super) async fn successor(&self, revision: Revision) -> Result<Option<Revision>> {
        let number = self.read_record(&layout::next(revision)).await?;
        Ok(number.map(|number| Revision { number, ..revision }))
    }

    /// Fails if DEST has been deleted, or `revision` has a successor. Nothing of it may then be published.
    pub(super) async fn check_revision(&self, revision: Revision) -> Result<()> {
        try_join!(self.check_claim(revision.claim), self.check_has_no_successor(revision)).map(drop)
    }

    pub(super) async fn check_has_no_successor(&self, revision: Revision) -> Result<()> {
        let next = self.client.len(&layout::next(revision)).await?;
        next.map_or(Ok(()), |_| Err(self.fenced(Fence::Updated)))
    }

    /// The contents of a `revision` that another job has planned. They are empty if it has recorded none.
    pub(super) async fn contents_of_other(&self, revision: Revision) -> Result<ResultContents> {
        let key = layout::contents(revision);
        let contents: ResultContents = self.read_record(&key).await?.unwrap_or_default();
        let limits = &contents.limits;
        if limits.max_manifest_bytes() > self.max_record_bytes()
            || self.location().is_confined() && limits.sub_shuffles > MAX_PASSED_NAMES
        {
            return Err(self.client.damaged(&key, "it is too large"));
        }
        Ok(contents)
    }

    pub(super) async fn update_record(&self, revision: Revision) -> Result<UpdateRecord> {
        self.required_record(revision, &layout::update(revision)).await
    }

    /// The record `key` of `revision`, which is there until that revision is replaced or deleted.
    pub(super) async fn required_record<T: DeserializeOwned>(
        &self,
        revision: Revision,
        key: &Path,
    ) -> Result<T> {
        if let Some(record) = self.read_record(key).await? {
            return Ok(record);
        }
        Err(self.removed(revision, key).await)
    }

    pub(super) async fn read_record<T: DeserializeOwned>(&self, key: &Path) -> Result<Option<T>> {
        let bytes = self.client.read(key, self.max_record_bytes()).await?;
        bytes.map(|bytes| self.client.decode(key, &bytes)).transpose()
    }

    /// Put-if-absent. Returns the record that stands.
    pub(super) async fn create_record<T: Serialize + DeserializeOwned>(
        &self,
        key: &Path,
        ours: &T,
    ) -> Result<T> {
        let held = self.client.create(key, envelope::encode(ours), self.max_record_bytes()).await?;
        self.client.decode(key, &held)
    }

    fn max_record_bytes(&self) -> u64 {
        if self.location().is_confined() {
            MAX_USERS_RECORD_BYTES
        } else {
            MAX_OPERATORS_RECORD_BYTES
        }
    }

    pub(super) fn unfinished(&self, problem: impl Into<String>) -> Error {
        Error::UnfinishedUpdate { dest: self.location().clone(), problem: problem.into() }
    }
}
