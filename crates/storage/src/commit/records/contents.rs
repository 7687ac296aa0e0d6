//! The record of a result's metadata and coordinates.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{
    expected_object::ExpectedObject,
    layout::{self, Revision},
};
use crate::{
    Claim, Destination, Location, ManifestLimits, MetadataFormat, Result, ResultMetadata,
    commit::client::{CONCURRENT_COMMIT_REQUESTS, each},
};

/// The most that is read of a record or a document whose length no plan limits.
const MAX_RECORD_BYTES: u64 = 1 << 30;

/// A document in a user's DEST may grow to this many times its written length, because libraries
/// indent it.
const MAX_DOCUMENT_GROWTH: u64 = 4;
/// How much more a document in a user's DEST may grow by added attributes.
const MAX_ADDED_ATTRIBUTE_BYTES: u64 = 256 << 10;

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
    /// See [`ResultMetadata::provenance`]. An edit has none.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub provenance: String,
}

/// The part of an earlier job's [`ResultContents`] that tells its documents and coordinates.
#[derive(Default, Deserialize)]
pub(crate) struct RecordedContents {
    pub objects: BTreeMap<String, ExpectedObject>,
    #[serde(default)]
    pub has_second_digests: bool,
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
            provenance: metadata.provenance.clone(),
        }
    }

    pub fn into_recorded(self) -> RecordedContents {
        RecordedContents { objects: self.objects, has_second_digests: self.has_second_digests }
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
    /// The contents of `revision`, unless they have yet to be recorded.
    pub(crate) async fn contents(&self, revision: Revision) -> Result<Option<ResultContents>> {
        let key = layout::contents(revision);
        let record = self.client.read(&key, MAX_RECORD_BYTES).await?;
        record.map(|record| self.client.decode(&key, &record)).transpose()
    }

    /// The most that is read of a document that was written with `len` bytes.
    pub(crate) fn max_document_bytes(&self, len: u64) -> u64 {
        if !self.location().is_confined() {
            return MAX_RECORD_BYTES;
        }
        len.saturating_mul(MAX_DOCUMENT_GROWTH).saturating_add(MAX_ADDED_ATTRIBUTE_BYTES)
    }

    /// Like [`Self::contents`], within the limit of a job's `claim`.
    pub(crate) async fn recorded_contents(&self, claim: Claim) -> Result<Option<RecordedContents>> {
        let key = layout::contents(Revision::of(claim));
        let record = self.client.read(&key, claim.max_contents_bytes).await?;
        record.map(|record| self.client.decode(&key, &record)).transpose()
    }

    /// A document or a chunk of a coordinate that is gone from the complete result of `claim`.
    pub async fn lost_metadata(&self, claim: Claim) -> Result<Option<Location>> {
        let _room = self.closing.reserve(claim.max_contents_bytes).await;
        let Some(contents) = self.recorded_contents(claim).await? else { return Ok(None) };
        let keys: Vec<_> = contents.objects.into_keys().collect();
        let lost = each(&keys, CONCURRENT_COMMIT_REQUESTS, |key| async move {
            Ok(self.client.len(&self.final_key(key)?).await?.is_none())
        });
        let Some(lost) = lost.await?.iter().position(|&is_lost| is_lost) else { return Ok(None) };
        // A result that is being deleted or updated was whole until then.
        let is_current =
            self.is_live(claim.id).await? && self.successor(Revision::of(claim)).await?.is_none();
        Ok(is_current.then(|| self.location().join(&keys[lost])))
    }
}
