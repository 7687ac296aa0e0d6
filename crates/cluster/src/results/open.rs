//! Gathers all that opening a result needs, in a sandboxed subprocess, since its user may have written
//! any of its records.

use std::collections::BTreeMap;

use base64::{Engine, prelude::BASE64_STANDARD};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use gridshift_formats::{ListedChunk, Repository, SnapshotListing, metadata_format};
use gridshift_storage::{
    Destination, Error as StoreError, Inventory, Location, Requester, ResultVersion, StoreProvider,
    VerifyReport,
};
use serde::{Deserialize, Serialize};

use super::{ReadError, check_privacy, is_served};
use crate::{Error, JobId};

/// How often a result is looked at, if it keeps being replaced meanwhile.
const MAX_LOOKS: usize = 4;
/// Coordinates are sent unasked while they take at most this much.
const MAX_COORDINATES_BYTES: u64 = 3 << 20;
/// Chunks are sent unasked if all of them take at most this much.
const MAX_CHUNKS_BYTES: u64 = 1 << 20;
/// Chunks are sent unasked only if there are at most this many.
const MAX_CHUNKS: usize = 512;
/// Manifests that may take more than this belong to no small result, and are read only for a listing.
const MAX_MANIFESTS_BYTES: u64 = 4 << 20;
const CONCURRENT_READS: usize = 16;
/// The root's document as a repository's last job has planned it, which has the order of its arrays.
const OUTLINE: &str = "__gridshift/outline/zarr.json";

/// What a client asks.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct OpenBody {
    pub dest: String,
    pub job: Option<JobId>,
    #[serde(default)]
    pub partial: bool,
}

/// A request to open a result.
pub(crate) struct OpenResult {
    /// As [`permit_reading`](super::permit_reading) has given it.
    pub dest: Location,
    pub requester: Requester,
    /// The job whose result is wanted. If that has committed all of it, it is not verified.
    pub job: Option<JobId>,
    /// Whether an incomplete result is wanted too, and a list of its files.
    pub partial: bool,
    /// The most that coordinates may take if they are sent unasked, and also chunks.
    pub max_unasked_bytes: u64,
}

/// The fields are described in `docs/https-api.md`.
#[derive(Default, Serialize)]
pub(crate) struct Opened {
    version: Option<String>,
    report: Option<VerifyReport>,
    files: BTreeMap<String, String>,
    has_all_files: bool,
    withheld: BTreeMap<String, String>,
    present: Option<Vec<String>>,
    snapshot: Option<SnapshotListing>,
}

/// Keys, each with the length of its file.
type Files = Vec<(String, u64)>;

impl OpenResult {
    pub async fn open(&self, stores: &dyn StoreProvider) -> Result<Opened, ReadError> {
        check_privacy(&self.requester, &self.dest, []).await?;
        let result = stores.destination(&self.dest)?;
        for _ in 0..MAX_LOOKS {
            let version = match result.current_version().await {
                Ok(version) => version,
                Err(
                    StoreError::NoResult { .. }
                    | StoreError::PartlyDeleted { .. }
                    | StoreError::UnfinishedUpdate { .. },
                ) if self.job.is_some() => break,
                Err(StoreError::UnfinishedUpdate { .. }) => {
                    let report = result.verify(false, metadata_format()).await?;
                    if report.unfinished_update.is_none() {
                        continue;
                    }
                    return Ok(Opened { report: Some(report), ..Opened::default() });
                }
                Err(error) => return Err(error.into()),
            };
            let opened = match Repository::of(&result) {
                Some(repository) => self.open_snapshot(&result, repository, version).await,
                None => self.open_store(&result, version).await,
            };
            if result.is_current(version).await? {
                return opened;
            }
        }
        Err(self.replaced())
    }

    fn replaced(&self) -> ReadError {
        let since = self.job.map(|job| format!("job {job} had written it"));
        ReadError::replaced(&self.dest, since.as_deref().unwrap_or("this began to open it"))
    }

    async fn open_store(
        &self,
        result: &Destination,
        version: ResultVersion,
    ) -> Result<Opened, ReadError> {
        if let Some(job) = self.job
            && !result.is_written_by(version, job.0).await?
        {
            return Err(self.replaced());
        }
        let Inventory {
            mut documents,
            mut coordinates,
            withheld,
            is_committed,
            max_manifests_bytes,
        } = result.inventory(version, metadata_format()).await?;
        let mut report = None;
        if self.job.is_none() || !is_committed {
            report = Some(result.verify(false, metadata_format()).await?);
        }
        if !self.partial && report.as_ref().is_some_and(|report| !report.is_complete()) {
            return Ok(Opened { report, ..Opened::default() });
        }
        let mut chunks = None;
        if self.partial || max_manifests_bytes <= MAX_MANIFESTS_BYTES {
            let files = result.manifests().await?.into_iter().flat_map(|manifest| manifest.files);
            let served = files.filter(|file| is_served(&file.key));
            chunks = Some(served.map(|file| (file.key, file.len)).collect::<Files>());
        }
        documents.retain(|key| is_served(key));
        coordinates.retain(|(key, _)| is_served(key));

        let mut present = None;
        if self.partial {
            let others = coordinates.iter().chain(chunks.iter().flatten()).map(|(key, _)| key);
            present =
                Some(result.present(documents.iter().chain(others).cloned().collect()).await?);
        }
        let has_all_coordinates = self.keep_small_coordinates(&mut coordinates);
        let chunks = chunks.filter(|chunks| self.are_small(chunks));
        let has_all_small = has_all_coordinates && chunks.is_some();
        coordinates.extend(chunks.into_iter().flatten());
        let (mut files, is_none_missing) = self.read_files(result, &coordinates).await?;
        files.extend(self.read_documents(result, &documents).await?);
        let is_whole = report.as_ref().is_none_or(VerifyReport::is_complete);
        Ok(Opened {
            version: Some(version.to_string()),
            has_all_files: has_all_small && is_none_missing && is_whole,
            report,
            files,
            withheld,
            present,
            snapshot: None,
        })
    }

    async fn open_snapshot(
        &self,
        result: &Destination,
        repository: Repository<'_>,
        version: ResultVersion,
    ) -> Result<Opened, ReadError> {
        let snapshot =
            repository.list(self.job.map(|job| job.to_string()).as_deref(), None).await?;
        if snapshot.id.is_none() {
            return Err(StoreError::NoResult { dest: self.dest.clone() }.into());
        }
        // The newest snapshot is also what is listed for a job that has made none.
        if let Some(job) = self.job
            && snapshot.id.as_ref() == snapshot.history.first()
            && !result.is_written_by(version, job.0).await?
        {
            return Err(self.replaced());
        }
        let (mut coordinates, mut chunks) = (Files::new(), Files::new());
        for listed in snapshot.manifests.iter().filter_map(|manifest| manifest.chunks.as_ref()) {
            // A coordinate is one chunk, as is any other array that is small enough to count as one.
            let files = if listed.len() == 1 { &mut coordinates } else { &mut chunks };
            files.extend(listed.values().filter_map(|chunk| match chunk {
                ListedChunk::File(key, 0, len) => Some((key.clone(), *len)),
                _ => None,
            }));
        }
        self.keep_small_coordinates(&mut coordinates);
        coordinates
            .extend(Some(chunks).filter(|chunks| self.are_small(chunks)).into_iter().flatten());
        let (mut files, _) = self.read_files(result, &coordinates).await?;
        files.extend(self.read_documents(result, &[OUTLINE.to_owned()]).await?);
        let version = Some(version.to_string());
        Ok(Opened { version, files, snapshot: Some(snapshot), ..Opened::default() })
    }

    fn are_small(&self, chunks: &Files) -> bool {
        let bytes = chunks.iter().map(|(_, len)| *len).fold(0, u64::saturating_add);
        chunks.len() <= MAX_CHUNKS && bytes <= MAX_CHUNKS_BYTES.min(self.max_unasked_bytes)
    }

    /// Keeps the smallest `files` that may be sent unasked, and returns whether that is all of them.
    fn keep_small_coordinates(&self, files: &mut Files) -> bool {
        files.sort_by_key(|(_, len)| *len);
        let (count, mut bytes) = (files.len(), 0_u64);
        files.retain(|(_, len)| {
            bytes = bytes.saturating_add(*len);
            bytes <= MAX_COORDINATES_BYTES.min(self.max_unasked_bytes)
        });
        files.len() == count
    }

    /// Those of `files` that are there with their lengths, in Base64, and whether that is all of them.
    async fn read_files(
        &self,
        result: &Destination,
        files: &Files,
    ) -> Result<(BTreeMap<String, String>, bool), Error> {
        let keys: Vec<_> = files.iter().map(|(key, _)| key.clone()).collect();
        check_privacy(&self.requester, &self.dest, keys.iter().map(String::as_str)).await?;
        let read = |(key, len): (String, u64)| async move {
            let file = result.find_file(&key).await?.filter(|file| file.len_bytes() == len);
            let Some(file) = file else { return Ok(None) };
            Ok(result.read_part(&file, 0..len).await?.map(|bytes| (key, bytes)))
        };
        let found = encode(files.iter().cloned().map(read).collect()).await?;
        let is_none_missing = found.len() == files.len();
        Ok((found, is_none_missing))
    }

    /// Those of the documents at `keys` that exist, in Base64.
    async fn read_documents(
        &self,
        result: &Destination,
        keys: &[String],
    ) -> Result<BTreeMap<String, String>, Error> {
        check_privacy(&self.requester, &self.dest, keys.iter().map(String::as_str)).await?;
        let read =
            |key: String| async move { Ok(result.document(&key).await?.map(|bytes| (key, bytes))) };
        encode(keys.iter().cloned().map(read).collect()).await
    }
}

/// Awaits `reads`, and returns the bytes that they have found in Base64, by key.
async fn encode(
    reads: Vec<impl Future<Output = Result<Option<(String, Bytes)>, Error>>>,
) -> Result<BTreeMap<String, String>, Error> {
    let found: Vec<_> = stream::iter(reads).buffered(CONCURRENT_READS).try_collect().await?;
    Ok(found
        .into_iter()
        .flatten()
        .map(|(key, bytes)| (key, BASE64_STANDARD.encode(bytes)))
        .collect())
}
