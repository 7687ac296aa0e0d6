//! A DEST that is an Icechunk repository: the names of its files (journal 1580).
//!
//! ```text
//! repo                    the head, which names the snapshot of each branch. Only it ever changes
//! chunks/ID               written by an owner, and never moved
//! manifests/ snapshots/ transactions/ overwritten/
//! __gridshift/contents/   what outlasts an expiry: provenance, copies of snapshots, digests of values
//! __gridshift/copy/       on a file system, hard links to the files of recent edits
//! __gridshift/outline/    the metadata and coordinates that the next snapshot is to have
//! __gridshift/staged/ID   on a file system, a head that is about to become `repo`, or has just been
//! ```
//!
//! Claims, generations and slots are those of any DEST. The contents of Icechunk's files are the
//! business of `gridshift-formats`.

use std::{
    collections::BTreeSet,
    io,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use object_store::path::Path;
use xxhash_rust::xxh3::xxh3_64;

use super::{
    BOOKKEEPING, Claim, Destination, Manifest, MetadataFormat, ResultMetadata, Staged,
    client::{CONCURRENT_COMMIT_REQUESTS, each, listing::ListedChild},
    records::{
        layout::{self, Revision, SlotId},
        limits::MAX_GENERATIONS,
    },
};
use crate::{
    Fence, Location, Problem, ProblemKind, Result,
    fs::{OpenRoot, if_found},
};

pub(super) const HEAD: &str = "repo";
/// The names that every repository has: those of its head, and of its first, empty snapshot.
pub(super) const REUSED_KEYS: [&str; 3] =
    [HEAD, "snapshots/1CECHNKREP0F1RSTCMT0", "transactions/1CECHNKREP0F1RSTCMT0"];
/// The folders of a repository. A file refers only to files in later folders.
pub(super) const FOLDERS: [&str; 5] =
    ["overwritten", "snapshots", "transactions", "manifests", "chunks"];
/// Icechunk may put its settings beside the head.
const SETTINGS: &str = "config.yaml";
/// The prefix under which a job publishes its metadata and coordinates.
pub(super) const OUTLINE: &str = "__gridshift/outline/";
/// The low bits of a chunk's writer are random. The others are the same for all of a slot, so that one
/// listing of a bucket shows a thousand of its chunks.
pub(super) const RANDOM_WRITER_BITS: u32 = 44;

/// The most files whose age one call looks at. A coordinator holds their keys.
const MAX_LISTED_LINKS: usize = 20_000;

/// The name of a file in a repository's `chunks/`.
pub type ChunkId = [u8; 12];

/// A file in `chunks/`, and what it must hold.
#[derive(Clone, Copy, Debug)]
pub struct ChunkFile {
    /// The file's name.
    pub id: ChunkId,
    /// The least length that the file must have.
    pub len: u64,
    /// The XXH3 of the file, if that is to be compared.
    pub checksum: Option<u64>,
}

/// The files of a DEST that is an Icechunk repository.
#[derive(Clone, Copy)]
pub struct RepositoryFiles<'a>(pub(super) &'a Destination);

impl Location {
    /// Whether a result at this location is written as an Icechunk repository.
    pub fn is_repository(&self) -> bool {
        self.split_name().is_some_and(|(_, name)| name.to_lowercase().ends_with(".icechunk"))
    }

    /// Whether this is named as a NetCDF file, which a client makes of a job's result.
    pub fn is_netcdf(&self) -> bool {
        let name = self.to_string().to_lowercase();
        let ending = std::path::Path::new(&name).extension();
        ending.is_some_and(|ending| ending == "nc" || ending == "nc4")
    }
}

impl ResultMetadata {
    /// This metadata as it is written in a repository, whose readers find none of it before a
    /// snapshot holds it.
    #[must_use]
    pub fn into_outline(mut self) -> Self {
        self.objects.iter_mut().for_each(|(key, _)| key.insert_str(0, OUTLINE));
        self.withheld.clear();
        self
    }
}

impl Staged {
    /// The file's name in a repository.
    pub fn chunk_id(&self) -> ChunkId {
        chunk_id(self.writer, &self.key)
    }

    /// The file's key in a repository.
    pub(super) fn chunk_key(&self) -> Path {
        chunk_key(self.chunk_id())
    }
}

fn chunk_id(writer: u64, key: &str) -> ChunkId {
    let (mut id, key) = ([0; 12], xxh3_64(key.as_bytes()) as u32);
    id[..8].copy_from_slice(&writer.to_be_bytes());
    id[8..].copy_from_slice(&key.to_be_bytes());
    id
}

fn chunk_key(id: ChunkId) -> Path {
    Path::from("chunks").join(base32::encode(base32::Alphabet::Crockford, &id))
}

fn provenance_key(job: u64) -> String {
    format!("{BOOKKEEPING}/contents/{job:016x}.json")
}

/// An empty file, which says that the job of `generation` has been [set aside](RepositoryFiles::set_aside).
fn set_aside_key(id: u64, generation: u32) -> Path {
    layout::generations(id).join(format!("{generation}.edit"))
}

fn snapshot_key(claim: Claim) -> Path {
    layout::generations(claim.id).join(format!("{}.published", claim.generation))
}

/// Whether `key` is the name of a file of a repository.
pub(super) fn is_repository_key(key: &str) -> bool {
    REUSED_KEYS.contains(&key) || has_unique_name(&key.into())
}

/// Whether `key`, which lies in one of the [`FOLDERS`], has a name that Icechunk gives only once.
pub(super) fn has_unique_name(key: &Path) -> bool {
    let id = key.filename().and_then(|name| name.rsplit('.').next()).unwrap_or_default();
    key.parts().count() == 2
        && !REUSED_KEYS.contains(&key.as_ref())
        && base32::decode(base32::Alphabet::Crockford, id).is_some_and(|id| id.len() == 12)
}

impl Destination {
    /// The repository's files, if DEST is one.
    pub fn repository(&self) -> Option<RepositoryFiles<'_>> {
        self.location().is_repository().then_some(RepositoryFiles(self))
    }

    /// Whether `child` of DEST is a part of the repository that DEST is.
    pub(super) fn is_part_of_repository(&self, child: &ListedChild) -> bool {
        self.repository().is_some()
            && match child {
                ListedChild::Object { key, .. } => [HEAD, SETTINGS].contains(&key.as_ref()),
                ListedChild::Folder(folder) => FOLDERS.contains(&folder.as_ref()),
            }
    }

    /// Refuses a repository that has lost the ending of its name, and would pass for plain Zarr.
    pub(super) async fn check_is_not_renamed(&self) -> Result<()> {
        if self.repository().is_none()
            && !self.client.first_keys(&OUTLINE.into(), 1, |_| true).await?.is_empty()
        {
            return Err(self.occupied("is a repository, whose name must end in .icechunk".into()));
        }
        Ok(())
    }

    fn is_referenced(&self, key: &str) -> bool {
        self.repository().is_some() && key.split('/').next() != Some(BOOKKEEPING)
    }

    /// If the file for `key` is a chunk of a repository: a writer's id for this one write, and the
    /// name that follows from it.
    pub(super) fn new_chunk(&self, slot: SlotId, key: &str) -> Option<(u64, Path)> {
        self.is_referenced(key).then(|| {
            let shared = xxh3_64(slot.record().as_ref().as_bytes());
            let own = rand::random::<u64>() >> (u64::BITS - RANDOM_WRITER_BITS);
            let writer = shared << RANDOM_WRITER_BITS | own;
            (writer, chunk_key(chunk_id(writer, key)))
        })
    }

    /// Makes the chunks of a repository the [references](Manifest::references) of `manifest`.
    pub(super) fn set_references_apart(&self, manifest: &mut Manifest) {
        if self.repository().is_some() {
            let chunks = manifest.files.extract_if(.., |file| self.is_referenced(&file.key));
            manifest.references.extend(chunks);
        }
    }

    /// The name of a reference of `manifest` that is not in DEST with its length, if there is one.
    pub(super) async fn first_lost_reference(&self, manifest: &Manifest) -> Result<Option<Path>> {
        let Some(repository) = self.repository() else { return Ok(None) };
        let file = |own: &Staged| ChunkFile { id: own.chunk_id(), len: own.len, checksum: None };
        let files: Vec<_> = manifest.references.iter().map(file).collect();
        Ok(repository.check_chunks(&files).await?.pop().map(|problem| problem.key.into()))
    }
}

impl RepositoryFiles<'_> {
    /// Refuses a DEST without a head that holds a plain Zarr store or an older kind of repository.
    pub async fn check_holds_nothing_else(self) -> Result<()> {
        for (key, problem) in [
            ("zarr.json", "is a plain Zarr store, whose name must not end in .icechunk"),
            (
                "refs/branch.main/ref.json",
                "is a repository of format 1, which Icechunk can upgrade",
            ),
        ] {
            if self.0.client.len(&key.into()).await?.is_some() {
                return Err(self.0.occupied(problem.into()));
            }
        }
        Ok(())
    }

    /// Records that the main branch may go on without the job of `claim`, or with `None` without the
    /// last job. Once an edit or another program has changed the result, no rerun could finish that job.
    pub async fn set_aside(self, claim: Option<Claim>) -> Result<()> {
        let job = match claim {
            Some(claim) => Some((claim.id, claim.generation)),
            None => self.last_generation().await?,
        };
        let Some((id, generation)) = job else { return Ok(()) };
        self.0.client.write(&set_aside_key(id, generation), Bytes::new()).await
    }

    /// Records that the main branch has got the result of the job of `claim`, as this `snapshot`.
    pub async fn record_snapshot(self, claim: Claim, snapshot: [u8; 12]) -> Result<()> {
        self.0.client.write(&snapshot_key(claim), Bytes::copy_from_slice(&snapshot)).await
    }

    /// The snapshot that was [recorded](Self::record_snapshot) for the job of `claim`.
    pub async fn recorded_snapshot(self, claim: Claim) -> Result<Option<[u8; 12]>> {
        let record = self.0.client.read(&snapshot_key(claim), size_of::<ChunkId>() as u64).await?;
        Ok(record.and_then(|bytes| bytes.first_chunk().copied()))
    }

    /// Whether the last job has been [set aside](Self::set_aside).
    pub async fn is_last_job_set_aside(self) -> Result<bool> {
        let Some((id, generation)) = self.last_generation().await? else { return Ok(false) };
        Ok(self.0.client.len(&set_aside_key(id, generation)).await?.is_some())
    }

    /// The id of the claim and its last generation, if a job has run.
    async fn last_generation(self) -> Result<Option<(u64, u32)>> {
        let Some(id) = self.0.claim_id().await? else { return Ok(None) };
        let number = |child| match child {
            ListedChild::Object { key, .. } => key.filename()?.parse::<u32>().ok(),
            ListedChild::Folder(_) => None,
        };
        let all =
            self.0.client.list(&layout::generations(id), MAX_GENERATIONS.into(), number).await?;
        Ok(all.into_iter().max().map(|last| (id, last)))
    }

    /// The keys under `folder` that are `wanted`.
    pub async fn keys_in(
        self,
        folder: &str,
        wanted: impl Fn(&str) -> bool,
    ) -> Result<BTreeSet<String>> {
        let (folder, wanted) = (Path::from(folder), |key: &Path| wanted(key.as_ref()));
        let keys = self.0.client.first_keys(&folder, usize::MAX, wanted).await?;
        Ok(keys.into_iter().map(String::from).collect())
    }

    /// On a file system, the names of the snapshots that were written after the snapshot `id`, or up to `margin`
    /// before it. In a bucket, none.
    pub async fn snapshots_since(self, id: String, margin: Duration) -> Result<Vec<String>> {
        let list = move |root: io::Result<OpenRoot>| {
            let mut all = root?.find("snapshots")?.entries()?;
            let own = all.iter().find(|(name, _)| *name == id);
            let since = own.and_then(|(_, file)| file.modified().ok()?.checked_sub(margin));
            all.retain(|(name, file)| *name != id && file.modified().ok() >= since);
            Ok(all.into_iter().map(|(name, _)| name).collect())
        };
        Ok(self.0.client.in_folder("list", list).await?.unwrap_or_default())
    }

    /// Fails if another job has begun in DEST since that of `claim`, or a deletion.
    pub async fn check_is_latest(self, claim: Option<Claim>) -> Result<()> {
        let Some(claim) = claim else { return Ok(()) };
        let next = layout::generation(claim.id, claim.generation.saturating_add(1));
        // A deletion removes the next generation only after it has ended the claim.
        let next = self.0.client.len(&next).await?;
        self.0.check_claim(claim.id).await?;
        next.map_or(Ok(()), |_| Err(self.0.fenced(Fence::Superseded)))
    }

    /// The contents of the file `key`, if it exists. It may have up to `max_bytes`.
    pub async fn read(self, key: &str, max_bytes: u64) -> Result<Option<Bytes>> {
        self.0.client.read(&self.0.final_key(key)?, max_bytes).await
    }

    /// The length of the file `key`, if it exists.
    pub async fn len(self, key: &str) -> Result<Option<u64>> {
        self.0.client.len(&self.0.final_key(key)?).await
    }

    /// In a folder, gives the file `from` the further name `to`, unless it is gone or that is taken.
    pub async fn link(self, from: String, to: String) -> Result<()> {
        let link = move |root: io::Result<OpenRoot>| {
            let root = root?;
            root.prepare(&to)?;
            match if_found(root.copy_as_new(&from, &to)) {
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
                linked => linked.map(drop),
            }
        };
        self.0.client.in_folder("write", link).await.map(drop)
    }

    /// The first keys in `folder` whose files are older than `age`.
    pub async fn keys_older_than(self, folder: String, age: Duration) -> Result<Vec<Path>> {
        let is_old = |time: SystemTime| time.elapsed().is_ok_and(|elapsed| elapsed > age);
        let keys = self.0.client.first_keys(&folder.into(), MAX_LISTED_LINKS, |_| true).await?;
        let old = each(&keys, CONCURRENT_COMMIT_REQUESTS, |key| async move {
            let seen = self.0.client.describe(key).await?;
            Ok(seen.filter(|(seen, _)| is_old(seen.last_modified.into())).map(|_| key.clone()))
        });
        Ok(old.await?.into_iter().flatten().collect())
    }

    /// Removes `keys` of the bookkeeping, which lie in `folder`.
    pub async fn remove(self, folder: &str, keys: Vec<Path>) -> Result<()> {
        self.0.client.remove(&folder.into(), keys).await
    }

    /// Durably writes the file `key`, a name that never stands for other contents.
    pub async fn write(self, key: &str, bytes: Bytes) -> Result<()> {
        self.0.client.write(&self.0.final_key(key)?, bytes).await
    }

    /// The `chunks` that are lost or damaged.
    pub async fn check_chunks(self, chunks: &[ChunkFile]) -> Result<Vec<Problem>> {
        let client = &self.0.client;
        let keys: Vec<_> = chunks.iter().map(|chunk| chunk_key(chunk.id)).collect();
        let listed = client.bulk_stat(&keys, CONCURRENT_COMMIT_REQUESTS).await?;
        let all: Vec<_> = chunks.iter().zip(keys).zip(listed).collect();
        let problems = each(&all, CONCURRENT_COMMIT_REQUESTS, |((chunk, key), len)| async move {
            let len = if len.is_some() { *len } else { client.len(key).await? };
            let kind = match (len, chunk.checksum) {
                (None, _) => ProblemKind::Lost,
                (Some(len), _) if len < chunk.len => ProblemKind::Damaged,
                (Some(len), Some(_)) if client.checksum(key, len).await? != chunk.checksum => {
                    ProblemKind::Damaged
                }
                _ => return Ok(None),
            };
            Ok(Some(Problem { key: key.to_string(), kind }))
        });
        Ok(problems.await?.into_iter().flatten().collect())
    }

    /// Keeps the [provenance](ResultMetadata::provenance) of the `job` that has `claim` for as long as the
    /// repository lasts, since the main branch can be reset to that job's snapshot.
    pub async fn keep_provenance(self, job: u64, claim: Claim) -> Result<()> {
        let contents = self.0.contents_of_other(Revision::of(claim)).await?;
        self.check_is_latest(Some(claim)).await?;
        self.write(&provenance_key(job), contents.provenance.into()).await
    }

    /// The provenance that was [kept](Self::keep_provenance) of `job`. It may have up to `max_bytes`.
    pub async fn provenance(self, job: u64, max_bytes: u64) -> Result<Option<String>> {
        let kept = self.read(&provenance_key(job), max_bytes).await?;
        Ok(kept.map(|text| String::from_utf8_lossy(&text).into_owned()))
    }

    /// The metadata and coordinates that the job of `claim` has published, by their keys in the result.
    pub async fn outline(
        self,
        claim: Claim,
        format: &dyn MetadataFormat,
    ) -> Result<Vec<(String, Bytes)>> {
        use super::records::expected_object::ExpectedObject::{Bytes, Document};
        use crate::error::CHANGED_UNDER_JOB as CHANGED;
        let dest = self.0;
        let Some(contents) = dest.recorded_contents(claim).await? else {
            return Err(dest.client.damaged(&layout::contents(Revision::of(claim)), CHANGED));
        };
        let objects = Vec::from_iter(contents.objects);
        each(&objects, CONCURRENT_COMMIT_REQUESTS, |(key, expected)| async move {
            let path = dest.final_key(key)?;
            let damaged = || dest.client.damaged(&path, CHANGED);
            let (Bytes { len, .. } | Document { len, .. }) = *expected else {
                return Err(damaged());
            };
            let bytes = dest.client.read(&path, dest.max_document_bytes(len)).await?;
            let bytes = bytes.filter(|bytes| {
                format.digest(key, bytes).unwrap_or_else(|| xxh3_64(bytes)) == expected.hash()
            });
            key.strip_prefix(OUTLINE).map(String::from).zip(bytes).ok_or_else(damaged)
        })
        .await
    }
}
