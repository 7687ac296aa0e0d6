//! A job's start: claiming DEST, taking a generation, and writing the outline.

use bytes::Bytes;
use futures::{TryFutureExt, try_join};
use object_store::path::Path;
use serde::{Deserialize, Serialize};

use super::{
    BOOKKEEPING, Destination, ManifestLimits, MetadataFormat, ProblemKind, ResultFile, Staged,
    client::{IN_FLIGHT, each, listing::ListedChild},
    records::{
        contents::{RecordedContents, ResultContents},
        envelope, layout,
        limits::{MAX_GENERATIONS, MAX_KEY_BYTES},
    },
};
use crate::{Error, Fence, Result, error::FailureKind};

/// The most characters of a job's description that its claim keeps, and the most that a stored
/// claim can therefore take.
const MAX_DESCRIPTION_CHARS: usize = 2048;
const MAX_CLAIM_BYTES: u64 = 16 << 10;

/// The most that the record of a generation takes. It holds a job's id.
const MAX_GENERATION_BYTES: u64 = 256;

/// The most that the record of a result's contents may differ in length between two jobs with the
/// same request, for each object that it lists. It has the objects' lengths, which attributes change.
const CONTENTS_LEEWAY_BYTES: u64 = 64;

/// Raise this with any change that alters the bytes of a result. A DEST that was begun in another
/// format is not resumed, and a cached result in another format is not reused.
pub const RESULT_FORMAT: u32 = 4;

/// A job's right to write to a DEST.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Claim {
    /// The first job that claimed DEST. It tells this DEST from one that was wiped before it.
    pub id: u64,
    /// How many jobs ran there before this one.
    pub generation: u32,
    /// What the job expects of the manifests there.
    #[serde(default)]
    pub limits: ManifestLimits,
}

/// All of a result but its chunks.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ResultMetadata {
    /// Metadata and coordinates by key, the root `zarr.json` last.
    pub objects: Vec<(String, Bytes)>,
    /// The label of each sub-shuffle.
    pub labels: Vec<String>,
    /// What its manifests can amount to.
    pub limits: ManifestLimits,
    /// The source and the request, for people.
    pub description: String,
}

/// Who has claimed DEST. Every step of every sub-shuffle reads it, so it stays small.
#[derive(Serialize, Deserialize)]
pub(super) struct ClaimRecord {
    pub id: u64,
    /// The [`RESULT_FORMAT`] of the engine that began the result.
    result_format: u32,
    request_hash: u128,
    pub description: String,
}

impl Destination {
    /// Refuses a DEST that holds anything but this request's result. Writes nothing.
    pub async fn check(&self, request_hash: u128) -> Result<()> {
        self.inspect(request_hash).await.map(drop)
    }

    /// Claims DEST for the request, or joins its claim; fences all earlier jobs there; and writes
    /// what is missing of the outline. The same `job` always gets the same claim.
    pub async fn claim(
        &self,
        request_hash: u128,
        outline: &ResultMetadata,
        job: u64,
        format: &dyn MetadataFormat,
    ) -> Result<Claim> {
        let (id, resumed) = match self.inspect(request_hash).await? {
            Some(id) => (id, true),
            None => (self.create_claim(request_hash, outline, job).await?, false),
        };
        let contents = ResultContents::of(outline, format);
        if resumed {
            self.check_outline(id, &contents, format).await?;
        }
        let (generation, staged, _) = try_join!(
            self.take_generation(id, job, resumed),
            self.stage_outline(id, job, outline, resumed, format),
            self.record_contents(id, &contents),
        )?;
        let claim = Claim { id, generation, limits: outline.limits };

        // Like chunks, the outline is staged first: a job that stalls from here on, until DEST has
        // been wiped and claimed anew, finds nothing left to move.
        self.check_claim(id).await?;
        if let Some(earlier) = claim.generation.checked_sub(1) {
            self.abort_open_slots(Claim { generation: earlier, ..claim }).await?;
        }
        if let Some((root, rest)) = staged.split_last() {
            let folder = layout::outline(id);
            each(rest, IN_FLIGHT, |file| self.move_into_place(&folder, file)).await?;
            self.move_into_place(&folder, root).await?;
            if !self.objects.has_folders() {
                let copied = staged.iter().map(|file| layout::staged(&folder, file));
                self.objects.remove(&folder, copied.collect()).await?;
            }
        }
        Ok(claim)
    }

    pub(super) async fn holder(&self) -> Result<Option<ClaimRecord>> {
        let held = self.objects.read(&layout::claim(), MAX_CLAIM_BYTES).await?;
        held.map(|held| self.decode_holder(&held)).transpose()
    }

    /// The claim is the first record that anyone reads, so its format stands for all of DEST.
    fn decode_holder(&self, bytes: &[u8]) -> Result<ClaimRecord> {
        match envelope::other_format(bytes) {
            Some(difference) => {
                Err(Error::OtherFormat { dest: self.location().clone(), difference })
            }
            None => self.objects.decode(&layout::claim(), bytes),
        }
    }

    /// Fails if DEST was wiped since the claim `id` was made.
    pub(super) async fn check_claim(&self, id: u64) -> Result<()> {
        match self.holder().await? {
            Some(holder) if holder.id == id => Ok(()),
            _ => Err(self.fenced(Fence::Wiped)),
        }
    }

    pub(super) fn fenced(&self, fence: Fence) -> Error {
        Error::Fenced { dest: self.location().clone(), fence }
    }

    /// The id of this request's claim, or none if DEST is free.
    async fn inspect(&self, request_hash: u128) -> Result<Option<u64>> {
        let root = Path::default();
        let (mut holder, listing) = match try_join!(self.holder(), self.list_data(&root)) {
            Err(Error::Store { cause, .. })
                if FailureKind::of(&cause) == FailureKind::NotAFolder =>
            {
                return Err(self.occupied("is a file, or lies under one".to_owned()));
            }
            outcome => outcome?,
        };
        if holder.is_none()
            && let Some(key) = self.any_data(listing).await?
        {
            // A racing job may have claimed DEST, and written this, between the two looks.
            let foreign = || self.occupied(format!("already holds other data ({key})"));
            holder = Some(self.holder().await?.ok_or_else(foreign)?);
        }
        holder.map(|holder| self.join(&holder, request_hash)).transpose()
    }

    /// What lies in `folder` and may be data; in a user's DEST, only the first of it. Bookkeeping
    /// without a claim is not data: it is what a late writer leaves after DEST was wiped.
    async fn list_data(&self, folder: &Path) -> Result<Vec<ListedChild>> {
        let is_data = |child: &ListedChild| match child {
            // Consoles make a folder on S3 by an empty object with the folder's own key.
            ListedChild::Object { key, .. } => !key.is_root(),
            ListedChild::Folder(folder) => folder.as_ref() != BOOKKEEPING,
        };
        self.objects.list(folder, 1, |child| Some(child).filter(is_data)).await
    }

    /// Some object among `children` or below them. Empty folders are not data.
    async fn any_data(&self, mut children: Vec<ListedChild>) -> Result<Option<Path>> {
        while let Some(child) = children.pop() {
            match child {
                ListedChild::Object { key, .. } => return Ok(Some(key)),
                ListedChild::Folder(folder) => children.extend(self.list_data(&folder).await?),
            }
        }
        Ok(None)
    }

    async fn create_claim(
        &self,
        request_hash: u128,
        outline: &ResultMetadata,
        job: u64,
    ) -> Result<u64> {
        let key = layout::claim();
        let ours = ClaimRecord {
            id: job,
            result_format: RESULT_FORMAT,
            request_hash,
            description: format!("{:.MAX_DESCRIPTION_CHARS$}", outline.description),
        };
        let held = self.objects.create(&key, envelope::encode(&ours), MAX_CLAIM_BYTES).await?;
        self.join(&self.decode_holder(&held)?, request_hash)
    }

    fn join(&self, holder: &ClaimRecord, request_hash: u128) -> Result<u64> {
        if holder.result_format != RESULT_FORMAT {
            let theirs = holder.result_format;
            let difference =
                format!("it has result format {theirs}, and this one writes {RESULT_FORMAT}");
            return Err(Error::OtherFormat { dest: self.location().clone(), difference });
        }
        if holder.request_hash == request_hash {
            return Ok(holder.id);
        }
        Err(self.occupied(format!(
            "holds the result of another request, or of a source that has changed since ({})",
            holder.description
        )))
    }

    fn occupied(&self, problem: String) -> Error {
        Error::Occupied { dest: self.location().clone(), problem }
    }

    /// Records the result's contents unless an earlier job has, and returns the record that stands.
    async fn record_contents(&self, id: u64, ours: &ResultContents) -> Result<Bytes> {
        let record = envelope::encode(ours);
        let max_bytes =
            record.len() as u64 + CONTENTS_LEEWAY_BYTES * (ours.objects.len() as u64 + 1);
        self.objects.create(&layout::contents(id), record, max_bytes).await
    }

    /// Fails unless a job that would write `ours` may add chunks to the result of the claim `id`.
    /// Coordinates' values are no part of the request's hash, and chunks under old labels, or under
    /// damaged metadata, would be a wrong answer. What is absent is no obstacle: it is written again.
    async fn check_outline(
        &self,
        id: u64,
        ours: &ResultContents,
        format: &dyn MetadataFormat,
    ) -> Result<()> {
        let theirs = self.record_contents(id, ours).await?;
        let theirs: RecordedContents = self.objects.decode(&layout::contents(id), &theirs)?;
        if let Some(key) = ours.difference(&theirs) {
            return Err(Error::Relabelled {
                object: self.location().join(&format!("{key:.MAX_KEY_BYTES$}")),
            });
        }
        let findings = self.audit_outline(ours, true, format).await?;
        match findings.iter().find(|finding| finding.flaw == ProblemKind::Damaged) {
            Some(damaged) => {
                Err(Error::DamagedMetadata { object: self.location().join(&damaged.key) })
            }
            None => Ok(()),
        }
    }

    /// The generation that `job` already has, or else the first free one.
    async fn take_generation(&self, id: u64, job: u64, resumed: bool) -> Result<u32> {
        let (ours, folder) = (envelope::encode(&job), layout::generations(id));
        let end = if self.location().is_confined() { MAX_GENERATIONS } else { u32::MAX };
        let mut first = 0;
        if resumed {
            let is_generation = |child| matches!(child, ListedChild::Object { key, .. } if key.extension().is_none());
            let listing =
                self.objects.list(&folder, end.into(), |it| is_generation(it).then_some(()));
            let taken: Vec<u32> = (0..).take(listing.await?.len()).collect();
            let (ours, read) = (&ours, |&generation: &u32| async move {
                self.objects.read(&layout::generation(id, generation), MAX_GENERATION_BYTES).await
            });
            let is_ours = |generation| read(generation).map_ok(|job| job.as_ref() == Some(ours));
            let taken = each(&taken, IN_FLIGHT, is_ours).await?;
            first = taken.iter().position(|&is_ours| is_ours).unwrap_or(taken.len()) as u32;
        }
        for generation in first..end {
            let key = layout::generation(id, generation);
            if self.objects.create(&key, ours.clone(), MAX_GENERATION_BYTES).await? == ours {
                return Ok(generation);
            }
        }
        Err(self.objects.damaged(&folder, format!("it records {end} jobs, and can take no more")))
    }

    /// Stages the objects of the outline that DEST lacks, in order.
    async fn stage_outline(
        &self,
        id: u64,
        job: u64,
        outline: &ResultMetadata,
        resumed: bool,
        format: &dyn MetadataFormat,
    ) -> Result<Vec<Staged>> {
        let marker = format.bookkeeping_marker(outline);
        let marker = marker.map(|(name, bytes)| (format!("{BOOKKEEPING}/{name}"), bytes));
        let objects: Vec<_> = marker.iter().chain(&outline.objects).collect();

        let folder = &layout::outline(id);
        let staged = each(&objects, IN_FLIGHT, |(key, bytes)| async move {
            if resumed && self.objects.len(&self.zarr_key(key)?).await?.is_some() {
                return Ok(None);
            }
            self.stage_in(folder, job, ResultFile::new(key, bytes.clone())).await.map(Some)
        });
        Ok(staged.await?.into_iter().flatten().collect())
    }
}
