//! A job's start: claiming DEST, taking a generation, and writing the outline.

use bytes::Bytes;
use futures::{TryFutureExt, try_join};
use object_store::{ListResult, path::Path};
use serde::{Deserialize, Serialize};

use super::{
    Destination, Flaw, ResultFile, Staged,
    contents::Contents,
    layout::{self, BOOKKEEPING},
    objects::{IN_FLIGHT, each},
    record,
};
use crate::{Error, Fence, RESULT_FORMAT, Result, error::Trouble};

/// A job's right to write to a DEST.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Claim {
    /// The first job that claimed DEST. It tells this DEST from one that was wiped before it.
    pub id: u64,
    /// How many jobs ran there before this one.
    pub generation: u32,
}

/// All of a result but its chunks.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Outline {
    /// Metadata and coordinates by key, the root `zarr.json` last.
    pub objects: Vec<(String, Bytes)>,
    /// The label of each sub-shuffle.
    pub labels: Vec<String>,
    /// The source and the request, for people.
    pub description: String,
}

/// Who has claimed DEST. Every step of every sub-shuffle reads it, so it stays small.
#[derive(Serialize, Deserialize)]
pub(super) struct Holder {
    pub id: u64,
    /// The [`RESULT_FORMAT`] of the engine that began the result.
    result_format: u32,
    request_hash: u128,
    pub description: String,
}

/// Makes the bookkeeping an empty group, which says that there is nothing to list in it.
const EMPTY_GROUP: &str = r#"{"zarr_format":3,"node_type":"group","consolidated_metadata":{"kind":"inline","must_understand":false,"metadata":{}}}"#;

impl Destination {
    /// Refuses a DEST that holds anything but this request's result. Writes nothing.
    pub async fn check(&self, request_hash: u128) -> Result<()> {
        self.inspect(request_hash).await.map(drop)
    }

    /// Claims DEST for the request, or joins its claim; fences all earlier jobs there; and writes
    /// what is missing of the outline. The same `job` always gets the same claim.
    pub async fn claim(&self, request_hash: u128, outline: &Outline, job: u64) -> Result<Claim> {
        let (id, resumed) = match self.inspect(request_hash).await? {
            Some(id) => (id, true),
            None => (self.create_claim(request_hash, outline, job).await?, false),
        };
        let (contents, contents_key) = (Contents::of(outline), layout::contents(id));
        if resumed {
            self.check_outline(id, &contents).await?;
        }
        let (claim, staged, _) = try_join!(
            self.take_generation(id, job, resumed),
            self.stage_outline(id, job, outline, resumed),
            self.objects.create(&contents_key, record::encode(&contents)),
        )?;

        // Like chunks, the outline is staged first: a job that stalls from here on, until DEST has
        // been wiped and claimed anew, finds nothing left to move.
        self.check_claim(id).await?;
        if let Some(earlier) = claim.generation.checked_sub(1) {
            self.abort_open_slots(Claim { id, generation: earlier }).await?;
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

    pub(super) async fn holder(&self) -> Result<Option<Holder>> {
        let held = self.objects.read(&layout::claim(), u64::MAX).await?;
        held.map(|held| self.decode_holder(&held)).transpose()
    }

    /// The claim is the first record that anyone reads, so its format stands for all of DEST.
    fn decode_holder(&self, bytes: &[u8]) -> Result<Holder> {
        match record::other_format(bytes) {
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
        let (mut holder, listing) = match try_join!(self.holder(), self.objects.list(&root)) {
            Err(Error::Store { cause, .. }) if Trouble::of(&cause) == Trouble::NotAFolder => {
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

    /// Some object under DEST's `listing`. Empty folders are not data, and nor is bookkeeping
    /// without a claim, which is what a late writer leaves after DEST was wiped.
    async fn any_data(&self, mut listing: ListResult) -> Result<Option<Path>> {
        let mut folders = Vec::new();
        loop {
            // Consoles make a folder on S3 by an empty object with the folder's own key.
            if let Some(object) = listing.objects.into_iter().find(|o| !o.location.is_root()) {
                return Ok(Some(object.location));
            }
            folders
                .extend(listing.common_prefixes.into_iter().filter(|f| f.as_ref() != BOOKKEEPING));
            let Some(folder) = folders.pop() else { return Ok(None) };
            listing = self.objects.list(&folder).await?;
        }
    }

    async fn create_claim(&self, request_hash: u128, outline: &Outline, job: u64) -> Result<u64> {
        let key = layout::claim();
        let ours = Holder {
            id: job,
            result_format: RESULT_FORMAT,
            request_hash,
            description: outline.description.clone(),
        };
        let held = self.objects.create(&key, record::encode(&ours)).await?;
        self.join(&self.decode_holder(&held)?, request_hash)
    }

    fn join(&self, holder: &Holder, request_hash: u128) -> Result<u64> {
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

    /// Fails unless a job that would write `ours` may add chunks to the result of the claim `id`.
    /// Coordinates' values are no part of the request's hash, and chunks under old labels, or under
    /// damaged metadata, would be a wrong answer. What is absent is no obstacle: it is written again.
    async fn check_outline(&self, id: u64, ours: &Contents) -> Result<()> {
        let key = layout::contents(id);
        let theirs = self.objects.create(&key, record::encode(ours)).await?;
        if let Some(key) = ours.difference(&self.objects.decode(&key, &theirs)?) {
            return Err(Error::Relabelled { object: self.location().join(key) });
        }
        let findings = self.audit_outline(ours, true).await?;
        match findings.iter().find(|finding| finding.flaw == Flaw::Damaged) {
            Some(damaged) => {
                Err(Error::DamagedOutline { object: self.location().join(&damaged.key) })
            }
            None => Ok(()),
        }
    }

    /// The generation that `job` already has, or else the first free one.
    async fn take_generation(&self, id: u64, job: u64, resumed: bool) -> Result<Claim> {
        let ours = record::encode(&job);
        let mut generation = 0;
        if resumed {
            let listing = self.objects.list(&layout::generations(id)).await?;
            let count = listing.objects.iter().filter(|o| o.location.extension().is_none()).count();
            let keys: Vec<Path> = (0..count as u32).map(|g| layout::generation(id, g)).collect();
            let is_ours =
                |key| self.objects.read(key, u64::MAX).map_ok(|job| job.as_ref() == Some(&ours));
            let taken = each(&keys, IN_FLIGHT, is_ours).await?;
            generation = taken.iter().position(|&is_ours| is_ours).unwrap_or(count);
        }
        let mut generation = generation as u32;
        while self.objects.create(&layout::generation(id, generation), ours.clone()).await? != ours
        {
            generation += 1;
        }
        Ok(Claim { id, generation })
    }

    /// Stages the objects of the outline that DEST lacks, in order.
    async fn stage_outline(
        &self,
        id: u64,
        job: u64,
        outline: &Outline,
        resumed: bool,
    ) -> Result<Vec<Staged>> {
        // zarr-python, if it lists the result, warns of any folder that is not a Zarr node. So the
        // bookkeeping poses as an empty group, which xarray ignores beside arrays. In the groups
        // layout it must not, since it would be taken for a period.
        let has_groups = outline
            .objects
            .iter()
            .any(|(key, _)| key.strip_suffix("/zarr.json").is_some_and(|node| node.contains('/')));
        let disguise = (format!("{BOOKKEEPING}/zarr.json"), Bytes::from(EMPTY_GROUP));
        let objects: Vec<_> =
            (!has_groups).then_some(&disguise).into_iter().chain(&outline.objects).collect();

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
