//! The start of a job: claiming DEST, and writing the result's metadata.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use bytes::Bytes;
use futures::{FutureExt, TryFutureExt, try_join};
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;

use super::{
    Destination, ManifestLimits, MetadataFormat,
    ownership::Documents,
    records::{
        contents::{RecordedContents, ResultContents},
        envelope,
        layout::{self, Revision},
        versions::{ANSWERS_VERSION, MIN_TRUSTED_FORMAT, RESULT_FORMAT},
    },
    update_base::CheckedBase,
};
use crate::{
    Error, Fence, Result,
    error::StoreErrorKind,
    fs::{OpenRoot, Trash, if_found},
};

/// A claim keeps at most this much of a job's description.
pub(super) const MAX_DESCRIPTION_CHARS: usize = 2048;
/// The largest claim record that is read. It has room for the longest description.
pub(super) const MAX_CLAIM_BYTES: u64 = 16 << 10;

/// A job's right to write to a DEST: its fencing token.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(default)] // To fence a job whose record an older release wrote.
pub struct Claim {
    /// A random number that tells this result from any other in DEST, even one of the same job.
    pub id: u64,
    /// How many jobs ran in this DEST before this one.
    pub generation: u32,
    /// The job that has this generation, if it must check that. A restored DEST gives the number out again.
    pub job: Option<u64>,
    /// The revision of the result that the job writes or resumes.
    pub revision: u32,
    /// The largest manifests that the job will read from DEST.
    pub limits: ManifestLimits,
    /// The largest record of [withheld](ResultMetadata::withheld) documents that the job will read
    /// from DEST. Zero if it withholds none.
    pub max_withheld_bytes: u64,
    /// The largest record of the result's contents that the job will read.
    pub max_contents_bytes: u64,
    /// The inode number of a user's DEST, if it is a folder that has a lasting one. Files are staged
    /// in no other folder, whatever takes its path.
    pub inode: Option<u64>,
    /// Goes into the key of the job's checkpoints. It is random for a user with a token, who must
    /// neither read nor forge them. For the operator it is 0, so that any cluster can resume them.
    pub secret: [u64; 2],
}

/// Everything in a result except the files that sub-shuffles commit.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ResultMetadata {
    /// Metadata and coordinates, by key. The last is published after all the others.
    pub objects: Vec<(String, Bytes)>,
    /// The keys of the documents that would let a reader take an absent chunk for data, each with the
    /// sub-shuffles that must be published before it is. These documents must be text.
    pub withheld: BTreeMap<String, Range<u64>>,
    /// The label of each sub-shuffle.
    pub labels: Vec<String>,
    /// For an update, the [recipe](super::Manifest::recipe) of each sub-shuffle. Without them it keeps nothing.
    pub recipes: Vec<u128>,
    /// Upper bounds on the result's manifests.
    pub limits: ManifestLimits,
    /// The source and the request, as text for messages.
    pub description: String,
    /// What the result is computed from. It is stored, and [given to the next update](super::UpdateBase).
    pub provenance: String,
    /// For an update, the result against which it was checked. It replaces no other.
    pub checked_base: Option<CheckedBase>,
}

/// The record of DEST's claim. Every step of every sub-shuffle reads it, so it must stay small.
#[derive(Clone, Default, Serialize, Deserialize)]
#[allow(clippy::struct_excessive_bools, reason = "each is stored only if it is set")]
pub(super) struct ClaimRecord {
    pub id: u64,
    /// The [`RESULT_FORMAT`] of the engine that began the result.
    pub result_format: u32,
    /// That engine's [`ANSWERS_VERSION`]. Gridshift 0.7.0 recorded none.
    #[serde(default)]
    pub answers_version: u32,
    pub request_hash: u128,
    pub description: String,
    /// The user whose job began the result. Gridshift 0.4.0 recorded none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub user: Option<String>,
    /// Whether this is a tombstone: the result is being deleted, and no job may add to it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_deleted: bool,
    /// A random number that tells one tombstone of a bucket from another. A result that is restored from a
    /// backup has its old claim, which can then get a second tombstone.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub nonce: Option<u64>,
    /// Whether an overwrite copies the result here. Its generations arrive after its chunks.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_copy: bool,
    /// Whether an update began the result, so that its intermediate files stay for the next one.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub expects_updates: bool,
    /// Whether the store is another program's, and is claimed only for the length of an edit.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_guest: bool,
}

impl Claim {
    /// Whether the job makes a new revision of an earlier result.
    pub fn is_update(self) -> bool {
        self.revision > self.generation
    }

    /// Whether both are the same job's right to the same result.
    pub fn is_same_as(self, other: Self) -> bool {
        (self.id, self.generation, self.limits) == (other.id, other.generation, other.limits)
    }

    /// The key in DEST of the file that the job's plan and manifests call `key`.
    pub fn key_of(&self, key: &str) -> String {
        layout::published(self.id, key)
    }
}

impl ClaimRecord {
    /// Whether a release with known wrong answers began the result.
    pub fn is_old(&self) -> bool {
        self.result_format < MIN_TRUSTED_FORMAT
    }

    /// Whether this is the claim `id`, and its result is not being deleted.
    pub fn is_live(&self, id: u64) -> bool {
        self.id == id && !self.is_deleted
    }
}

impl Destination {
    /// Refuses a DEST that holds anything but this request's result. Writes nothing.
    pub async fn check(&self, request_hash: u128) -> Result<()> {
        let Some(record) = self.inspect().await? else { return Ok(()) };
        self.revision_to_resume(&record, request_hash).await.map(drop)
    }

    /// Refuses a DEST that holds anything but a result which this user may update. Writes nothing.
    pub async fn check_can_update(&self) -> Result<()> {
        self.inspect().await?.map_or(Ok(()), |record| self.check_owner(&record))
    }

    /// Refuses to let a user with a token change another's result.
    pub(super) fn check_owner(&self, record: &ClaimRecord) -> Result<()> {
        if !self.location().is_confined() || record.user == self.user {
            return Ok(());
        }
        Err(self.occupied("holds another user's result, and only they may update it".into()))
    }

    /// Claims DEST for the request, or joins an earlier claim for it. Then fences off all earlier
    /// jobs there, and writes whatever is missing of `metadata` and not withheld. The same `job` always
    /// gets the same claim, unless that is the latest and was [taken back](Self::take_back).
    pub async fn claim(
        &self,
        request_hash: u128,
        metadata: &ResultMetadata,
        job: u64,
        format: &dyn MetadataFormat,
    ) -> Result<Claim> {
        self.claim_if(request_hash, metadata, job, format, || async { Ok(()) }).await
    }

    /// Like [`Self::claim`], but asks `may_take_over` before it fences off another job.
    ///
    /// It asks after it has seen that job's generation, and then tries only the next one, by
    /// put-if-absent. A job that starts after the answer either takes that generation first, so the
    /// caller is asked again, or takes a later one. So however long a caller is paused, it fences
    /// off only jobs that are older than its last answer (journal 176).
    pub async fn claim_if<E: From<Error>, Answer: Future<Output = Result<(), E>>>(
        &self,
        request_hash: u128,
        metadata: &ResultMetadata,
        job: u64,
        format: &dyn MetadataFormat,
        may_take_over: impl Fn() -> Answer,
    ) -> Result<Claim, E> {
        let (record, is_new) = self.find_or_create_claim(request_hash, metadata, false).await?;
        let revision = if is_new {
            Revision::first(record.id)
        } else {
            self.revision_to_resume(&record, request_hash).await?
        };
        Box::pin(self.begin_job(revision, !is_new, metadata, job, format, may_take_over)).await
    }

    /// Takes a generation for a `job` that writes `revision`, and publishes the metadata that is missing.
    pub(super) async fn begin_job<E: From<Error>, Answer: Future<Output = Result<(), E>>>(
        &self,
        revision: Revision,
        resumed: bool,
        metadata: &ResultMetadata,
        job: u64,
        format: &dyn MetadataFormat,
        may_take_over: impl Fn() -> Answer,
    ) -> Result<Claim, E> {
        let id = revision.claim;
        if resumed {
            self.check_publishing_is_conditional().await?;
        }
        if !resumed || self.client.len(&layout::generation(id, 0)).await?.is_none() {
            Box::pin(self.prepare_first_job(id, resumed, format)).await?;
        }
        let contents = ResultContents::of(metadata, format);
        let recorded =
            RecordedContents { objects: contents.objects.clone(), has_second_digests: true };
        let documents = &Documents::new(&recorded, format);
        let mut absent = BTreeSet::new();
        if resumed {
            self.check_contents(revision, &contents).await?;
            absent = Box::pin(self.check_metadata(documents, metadata)).await?;
        }
        // What has come to a key since that check is compared when the key is published.
        let may_be_there = |key: &str| resumed && !absent.contains(key);
        let (generation, staged, max_withheld_bytes, (_, max_contents_bytes)) = try_join!(
            self.take_generation(id, job, resumed, may_take_over),
            self.stage_first_metadata(revision, job, metadata, &may_be_there, format).err_into(),
            self.record_withheld(revision, metadata).err_into(),
            self.record_contents(revision, &contents).err_into(),
        )?;
        let claim = Claim {
            id,
            generation,
            revision: revision.number,
            limits: metadata.limits,
            max_withheld_bytes,
            max_contents_bytes,
            ..Claim::default()
        };

        // Like chunks, the metadata is staged first. A job that pauses here until DEST has been
        // deleted and claimed again then finds nothing to move.
        let checked = OnceCell::new();
        let look = || self.check_may_begin(claim);
        let check = || checked.get_or_try_init(look).map_ok(drop).boxed();
        Box::pin(self.publish_first_metadata(revision, &staged, documents, &check)).await?;
        Box::pin(self.publish_blanks(revision, &format.readable_groups(metadata), documents))
            .await?;
        Ok(claim)
    }

    /// Fails if the result of the new `claim` has been deleted or updated. Otherwise fences off earlier jobs.
    async fn check_may_begin(&self, claim: Claim) -> Result<()> {
        let (id, revision) = (claim.id, Revision::of(claim));
        let key = layout::contents(revision);
        let ((), history) = try_join!(self.check_claim_has(id, &key), self.history(id))?;
        // An update records itself before it looks for later generations, so one of the two gives way.
        if history.current != revision || !history.unfinished().is_empty() {
            return Err(self.unfinished("it began just now"));
        }
        if let Some(earlier) = claim.generation.checked_sub(1) {
            self.abort_open_slots(Claim { generation: earlier, ..claim }).await?;
        }
        Ok(())
    }

    /// What must hold before the claim `id` gets its first generation.
    pub(super) async fn prepare_first_job(
        &self,
        id: u64,
        resumed: bool,
        format: &dyn MetadataFormat,
    ) -> Result<()> {
        if resumed && self.claim_record().await?.is_some_and(|record| record.is_copy) {
            return Err(
                self.occupied("holds part of an overwrite, which --overwrite finishes".into())
            );
        }
        let ((), data) = try_join!(self.exclude_earlier_deleters(), self.first_data())?;
        // A job records the contents before it publishes anything.
        match data {
            Some(key)
                if self.client.len(&layout::contents(Revision::first(id))).await?.is_none()
                    && self.history(id).await?.recorded.is_empty() =>
            {
                self.give_way(id, key.as_ref(), format).await
            }
            _ => Ok(()),
        }
    }

    /// Makes sure that no deletion of an earlier claim can touch the claim that has just been created.
    pub(super) async fn exclude_earlier_deleters(&self) -> Result<()> {
        let revoke = |root: std::io::Result<OpenRoot>| {
            if_found(root)?.map_or(Ok(()), |root| Trash::revoke_all(&root))
        };
        self.client.in_folder("clean up", revoke).await?;
        self.check_is_not_closed().await
    }

    /// Gives up the new claim `id` and fails, because another program wrote `key` while DEST had no
    /// claim. Once the result's contents were recorded, a file with equal bytes would pass for its own.
    pub(super) async fn give_way(
        &self,
        id: u64,
        key: &str,
        format: &dyn MetadataFormat,
    ) -> Result<()> {
        self.check_claim(id).await?;
        Box::pin(self.delete_if_claimed_by(id, format)).await?;
        Err(self.occupied(format!("has got other data meanwhile ({key})")))
    }

    /// Like [`Self::check_claim`], and also fails if the claim has lost its `record`. A late
    /// put-if-absent on a store without versions can bring a deleted claim back, but not its result.
    pub(super) async fn check_claim_has(&self, id: u64, record: &Path) -> Result<()> {
        let ((), len) = try_join!(self.check_claim(id), self.client.len(record))?;
        len.map(drop).ok_or_else(|| self.fenced(Fence::Wiped))
    }

    /// Whether a job has claimed DEST.
    pub async fn is_claimed(&self) -> Result<bool> {
        Ok(self.claim_record().await?.is_some())
    }

    /// Whether DEST holds a result, complete or not, that is not being deleted.
    pub async fn holds_result(&self) -> Result<bool> {
        Ok(self.claim_record().await?.is_some_and(|record| !record.is_deleted))
    }

    /// Whether DEST holds the result for which `claim` was given, even if that job has ended.
    pub async fn holds_result_of(&self, claim: Claim) -> Result<bool> {
        Ok(self.claim_record().await?.is_some_and(|record| record.is_live(claim.id)))
    }

    /// The user whose job began the result, if that is recorded.
    pub async fn owner(&self) -> Result<Option<String>> {
        Ok(self.claim_record().await?.and_then(|claim_record| claim_record.user))
    }

    pub(super) async fn claim_record(&self) -> Result<Option<ClaimRecord>> {
        let held = self.client.read(&layout::claim(), MAX_CLAIM_BYTES).await?;
        let held = held.filter(|held| !(held.is_empty() && self.has_placeholders()));
        held.map(|held| self.decode_claim_record(&held)).transpose()
    }

    /// Decodes the claim. It is the first record that anyone reads, so its format version stands
    /// for all of DEST.
    pub(super) fn decode_claim_record(&self, bytes: &[u8]) -> Result<ClaimRecord> {
        // On a full volume, a claim becomes a tombstone by growing one zero byte.
        let is_lengthened = bytes.last() == Some(&0);
        let bytes = &bytes[..bytes.len() - usize::from(is_lengthened)];
        if let Some(difference) = envelope::other_format(bytes) {
            return Err(Error::OtherFormat { dest: self.location().clone(), difference });
        }
        let record: ClaimRecord = self.client.decode(&layout::claim(), bytes)?;
        Ok(ClaimRecord { is_deleted: record.is_deleted || is_lengthened, ..record })
    }

    /// Fails if DEST has been deleted since the claim `id` was made.
    pub(super) async fn check_claim(&self, id: u64) -> Result<()> {
        if self.is_live(id).await? { Ok(()) } else { Err(self.fenced(Fence::Wiped)) }
    }

    /// Whether DEST has the claim `id`, and is not being deleted.
    pub(super) async fn is_live(&self, id: u64) -> Result<bool> {
        Ok(self.claim_record().await?.is_some_and(|record| record.is_live(id)))
    }

    pub(super) fn fenced(&self, fence: Fence) -> Error {
        Error::Fenced { dest: self.location().clone(), fence }
    }

    /// The claim, or none if DEST is free. Refuses a DEST to which no job can add.
    pub(super) async fn inspect(&self) -> Result<Option<ClaimRecord>> {
        let (root, pending) = (Path::default(), self.is_any_pending());
        let (mut claim_record, listing, is_pending) =
            match try_join!(self.claim_record(), self.list_data(&root), pending) {
                Err(Error::Store { cause, .. })
                    if StoreErrorKind::of(&cause) == StoreErrorKind::NotAFolder =>
                {
                    return Err(self.occupied("is a file, or lies under one".to_owned()));
                }
                outcome => outcome?,
            };
        if is_pending
            && claim_record.as_ref().is_none_or(|claim_record| claim_record.is_deleted)
            && let Err(closed) = self.check_is_not_closed().await
        {
            // A racing job may have claimed DEST since.
            let live = self.claim_record().await?.filter(|claim_record| !claim_record.is_deleted);
            claim_record = Some(live.ok_or(closed)?);
        }
        if claim_record.is_none()
            && let Some(key) = self.any_data_or_link(listing).await?
        {
            // A racing job may have claimed DEST, and written this, between the two looks.
            let foreign = || self.occupied(format!("already holds other data ({key})"));
            claim_record = Some(self.claim_record().await?.ok_or_else(foreign)?);
        }
        claim_record.map(|claim_record| self.usable(claim_record)).transpose()
    }

    /// Returns the claim, and whether this call has created it.
    pub(super) async fn find_or_create_claim(
        &self,
        request_hash: u128,
        metadata: &ResultMetadata,
        expects_updates: bool,
    ) -> Result<(ClaimRecord, bool)> {
        if !self.was_free
            && let Some(record) = self.inspect().await?
        {
            return Ok((record, false));
        }
        let ours = ClaimRecord {
            id: self.new_claim_id.unwrap_or_else(rand::random),
            result_format: RESULT_FORMAT,
            answers_version: ANSWERS_VERSION,
            request_hash,
            description: format!("{:.MAX_DESCRIPTION_CHARS$}", metadata.description),
            user: self.user.clone(),
            is_deleted: false,
            nonce: None,
            is_copy: false,
            expects_updates,
            is_guest: false,
        };
        let standing = self.create_claim_once(&ours).await?;
        let is_new = standing.id == ours.id;
        Ok((self.usable(standing)?, is_new))
    }

    pub(super) fn usable(&self, claim_record: ClaimRecord) -> Result<ClaimRecord> {
        if claim_record.is_guest {
            return Err(self.occupied("already holds other data, which is being edited".into()));
        }
        if claim_record.is_deleted {
            return Err(Error::PartlyDeleted { dest: self.location().clone() });
        }
        let theirs = claim_record.result_format;
        if theirs != RESULT_FORMAT {
            let difference =
                format!("it has result format {theirs}, and this one writes {RESULT_FORMAT}");
            return Err(Error::OtherFormat { dest: self.location().clone(), difference });
        }
        Ok(claim_record)
    }

    pub(super) fn occupied(&self, problem: String) -> Error {
        Error::Occupied { dest: self.location().clone(), problem }
    }
}
