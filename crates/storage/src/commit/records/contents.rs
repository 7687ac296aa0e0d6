//! The record of a result's metadata and coordinates, and checking DEST against it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::layout;
use crate::{
    Claim, Destination, Error, Location, ManifestLimits, MetadataFormat, Problem, ProblemKind,
    Result, ResultMetadata,
    commit::client::{CONCURRENT_COMMIT_REQUESTS, each},
};

/// The most that is read of a record or a document whose length no plan limits.
const MAX_RECORD_BYTES: u64 = 1 << 30;
/// The same for a user's record of contents, if Gridshift 0.5.0 began the job.
const MAX_UNPLANNED_BYTES: u64 = 1 << 20;

/// A document in a user's DEST may grow to this many times its written length, because libraries
/// indent it.
const MAX_DOCUMENT_GROWTH: u64 = 4;
/// How much more a document in a user's DEST may grow by added attributes.
const MAX_ADDED_ATTRIBUTE_BYTES: u64 = 256 << 10;

/// The most that a node reads of a document that was written with `len` bytes.
pub(crate) fn max_edited_len(len: u64) -> u64 {
    len.saturating_mul(MAX_DOCUMENT_GROWTH).saturating_add(MAX_ADDED_ATTRIBUTE_BYTES)
}

/// What a whole result consists of, so that it can be verified without its source.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct ResultContents {
    /// The label of each sub-shuffle.
    pub labels: Vec<String>,
    /// The result's metadata and coordinates, by key.
    pub objects: BTreeMap<String, ExpectedObject>,
    /// The limits that `verify` uses. A job uses those of its own plan.
    pub limits: ManifestLimits,
    /// False in a record whose digests are those of [`MetadataFormat::with_first_digests`].
    #[serde(default)]
    pub has_second_digests: bool,
}

/// The part of an earlier job's [`ResultContents`] that a resume compares with its own.
#[derive(Deserialize)]
pub(crate) struct RecordedContents {
    pub objects: BTreeMap<String, ExpectedObject>,
    #[serde(default)]
    pub has_second_digests: bool,
}

/// What one object of the result's metadata must hold.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum ExpectedObject {
    /// Exactly these bytes: the chunk of a coordinate.
    Bytes { len: u64, checksum: u64 },
    /// A document with this [`MetadataFormat::digest`]. It was `len` bytes long when it was
    /// written.
    Document { len: u64, digest: u64 },
}

impl ExpectedObject {
    fn of(key: &str, bytes: &[u8], format: &dyn MetadataFormat) -> Self {
        let len = bytes.len() as u64;
        match format.digest(key, bytes) {
            Some(digest) => Self::Document { len, digest },
            None => Self::Bytes { len, checksum: xxh3_64(bytes) },
        }
    }

    fn hash(self) -> u64 {
        let (Self::Bytes { checksum: hash, .. } | Self::Document { digest: hash, .. }) = self;
        hash
    }
}

impl ResultContents {
    pub fn of(metadata: &ResultMetadata, format: &dyn MetadataFormat) -> Self {
        let objects = metadata
            .objects
            .iter()
            .map(|(key, bytes)| (key.clone(), ExpectedObject::of(key, bytes, format)));
        Self {
            labels: metadata.labels.clone(),
            objects: objects.collect(),
            limits: metadata.limits,
            has_second_digests: true,
        }
    }

    /// The key of an object that is in only one of the two, or that differs between them.
    pub fn difference<'a>(&'a self, other: &'a RecordedContents) -> Option<&'a str> {
        let hash =
            |of: &BTreeMap<String, ExpectedObject>, key| of.get(key).map(|object| object.hash());
        let mut keys = self.objects.keys().chain(other.objects.keys());
        keys.find(|&key| hash(&self.objects, key) != hash(&other.objects, key)).map(String::as_str)
    }
}

impl Destination {
    /// The contents of the result of the claim `id`, unless they have yet to be recorded.
    pub(crate) async fn contents(&self, id: u64) -> Result<Option<ResultContents>> {
        let key = layout::contents(id);
        let record = self.client.read(&key, MAX_RECORD_BYTES).await?;
        record.map(|record| self.client.decode(&key, &record)).transpose()
    }

    /// A document or a chunk of a coordinate that is gone from the complete result of `claim`.
    pub async fn lost_metadata(&self, claim: Claim) -> Result<Option<Location>> {
        let id = claim.id;
        let max_bytes = match claim.max_contents_bytes {
            0 if self.location().is_confined() => MAX_UNPLANNED_BYTES,
            0 => MAX_RECORD_BYTES,
            planned => planned,
        };
        let _room = self.closing.reserve(max_bytes).await;
        let key = layout::contents(id);
        let Some(record) = self.client.read(&key, max_bytes).await? else { return Ok(None) };
        let contents: RecordedContents = self.client.decode(&key, &record)?;
        let keys: Vec<_> = contents.objects.into_keys().collect();
        let lost = each(&keys, CONCURRENT_COMMIT_REQUESTS, |key| async move {
            Ok(self.client.len(&self.final_key(key)?).await?.is_none())
        });
        let Some(lost) = lost.await?.iter().position(|&is_lost| is_lost) else { return Ok(None) };
        // A result that is being deleted was whole until then.
        Ok(self.is_live(id).await?.then(|| self.location().join(&keys[lost])))
    }

    /// The metadata and coordinates that are absent or not as in `contents`. Unless `deep`, only
    /// the lengths of coordinates are compared.
    pub(crate) async fn verify_metadata(
        &self,
        contents: &ResultContents,
        deep: bool,
        format: &dyn MetadataFormat,
    ) -> Result<Vec<Problem>> {
        let first = format.with_first_digests().filter(|_| !contents.has_second_digests);
        let format = first.unwrap_or(format);
        let objects: Vec<_> = contents.objects.iter().collect();
        let hashes = &objects.iter().map(|(key, object)| (key.as_str(), object.hash())).collect();
        let problems = each(&objects, CONCURRENT_COMMIT_REQUESTS, |&(key, &expected)| async move {
            let kind = match self.is_as_expected(hashes, key, expected, deep, format).await {
                Ok(None) => ProblemKind::Unpublished,
                Ok(Some(true)) => return Ok(None),
                Ok(Some(false)) | Err(Error::DamagedResult { .. }) => ProblemKind::Damaged,
                Err(error) => return Err(error),
            };
            Ok(Some(Problem { key: key.clone(), kind }))
        });
        Ok(problems.await?.into_iter().flatten().collect())
    }

    /// Whether the object at `key` is as `expected`. `None` if there is no such object.
    async fn is_as_expected(
        &self,
        hashes: &BTreeMap<&str, u64>,
        key: &str,
        expected: ExpectedObject,
        deep: bool,
        format: &dyn MetadataFormat,
    ) -> Result<Option<bool>> {
        let path = self.final_key(key)?;
        match expected {
            ExpectedObject::Bytes { len, checksum } => match self.client.len(&path).await? {
                Some(found) if found == len && deep => {
                    Ok(Some(self.client.checksum(&path, len).await? == checksum))
                }
                found => Ok(found.map(|found| found == len)),
            },
            ExpectedObject::Document { len, .. } => {
                let max_bytes = if self.location().is_confined() {
                    max_edited_len(len)
                } else {
                    MAX_RECORD_BYTES
                };
                let bytes = self.client.read(&path, max_bytes).await?;
                Ok(bytes.map(|bytes| format.is_intact(key, &bytes, hashes)))
            }
        }
    }
}
