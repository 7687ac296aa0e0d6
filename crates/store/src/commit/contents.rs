//! The record of a result's metadata and coordinates, and checking DEST against it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Destination, Finding, Flaw, Limits, Outline,
    document::{DOCUMENT_NAME, Document},
    layout,
    objects::{IN_FLIGHT, each},
};
use crate::{Error, Result};

/// The most that is read of a record or a document whose length no plan limits.
const MAX_RECORD_BYTES: u64 = 1 << 30;

/// A `zarr.json` in a user's DEST may be this many times as long as it was written, since
/// zarr-python indents it, and so many bytes more for added attributes.
const MAX_DOCUMENT_GROWTH: u64 = 4;
const MAX_ADDED_ATTRIBUTE_BYTES: u64 = 256 << 10;

/// What a whole result consists of, so that it can be verified without its source.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Contents {
    /// The label of each sub-shuffle.
    pub labels: Vec<String>,
    /// Its metadata and coordinates, by key.
    pub objects: BTreeMap<String, Expected>,
    /// For `verify`. A job goes by those of its own plan.
    pub limits: Limits,
}

/// The part of an earlier job's [`Contents`] that a resume compares with its own.
#[derive(Deserialize)]
pub(super) struct Recorded {
    objects: BTreeMap<String, Expected>,
}

/// What one object of the outline must hold.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(super) enum Expected {
    /// Exactly these bytes: the chunk of a coordinate.
    Bytes { len: u64, checksum: u64 },
    /// A `zarr.json` with this [`Document::digest`]. It was `len` bytes long when it was written.
    Document { len: u64, digest: u64 },
}

impl Expected {
    fn of(key: &str, bytes: &[u8]) -> Self {
        let len = bytes.len() as u64;
        match key.ends_with(DOCUMENT_NAME).then(|| Document::parse(bytes)).flatten() {
            Some(Document { digest, .. }) => Self::Document { len, digest },
            None => Self::Bytes { len, checksum: xxh3_64(bytes) },
        }
    }

    fn hash(self) -> u64 {
        let (Self::Bytes { checksum: hash, .. } | Self::Document { digest: hash, .. }) = self;
        hash
    }
}

impl Contents {
    pub fn of(outline: &Outline) -> Self {
        let objects =
            outline.objects.iter().map(|(key, bytes)| (key.clone(), Expected::of(key, bytes)));
        Self { labels: outline.labels.clone(), objects: objects.collect(), limits: outline.limits }
    }

    /// The key of an object that is in only one of the two, or that differs between them.
    pub fn difference<'a>(&'a self, other: &'a Recorded) -> Option<&'a str> {
        let hash = |of: &BTreeMap<String, Expected>, key| of.get(key).map(|it| it.hash());
        let mut keys = self.objects.keys().chain(other.objects.keys());
        keys.find(|&key| hash(&self.objects, key) != hash(&other.objects, key)).map(String::as_str)
    }

    /// Whether the group at `key` has true copies of all documents below it. xarray and
    /// `gridshift.open` read those copies, and not the documents themselves.
    fn is_consolidated_in(&self, key: &str, document: &Document) -> bool {
        let Some(copies) = &document.consolidated else { return true };
        let folder = key.strip_suffix(DOCUMENT_NAME).unwrap_or(key);
        let after = self.objects.range(folder.to_owned()..);
        let mut below = after.map_while(|(key, it)| Some((key.strip_prefix(folder)?, it)));
        below.all(|(key, expected)| {
            let node = key.strip_suffix(DOCUMENT_NAME).and_then(|node| node.strip_suffix('/'));
            node.is_none_or(|node| copies.get(node).is_some_and(|it| it.0 == expected.hash()))
        })
    }
}

impl Destination {
    /// The contents of the result of the claim `id`, unless they have yet to be recorded.
    pub(super) async fn contents(&self, id: u64) -> Result<Option<Contents>> {
        let key = layout::contents(id);
        let record = self.objects.read(&key, MAX_RECORD_BYTES).await?;
        record.map(|record| self.objects.decode(&key, &record)).transpose()
    }

    /// The metadata and coordinates that are absent or not as in `contents`. Unless `deep`, only
    /// the lengths of coordinates are compared.
    pub(super) async fn audit_outline(
        &self,
        contents: &Contents,
        deep: bool,
    ) -> Result<Vec<Finding>> {
        let objects: Vec<_> = contents.objects.iter().collect();
        let findings = each(&objects, IN_FLIGHT, |&(key, &expected)| async move {
            let flaw = match self.is_as_expected(contents, key, expected, deep).await {
                Ok(None) => Flaw::Unpublished,
                Ok(Some(true)) => return Ok(None),
                Ok(Some(false)) | Err(Error::DamagedResult { .. }) => Flaw::Damaged,
                Err(error) => return Err(error),
            };
            Ok(Some(Finding { key: key.clone(), flaw }))
        });
        Ok(findings.await?.into_iter().flatten().collect())
    }

    /// `None` if there is no object at `key`.
    async fn is_as_expected(
        &self,
        contents: &Contents,
        key: &str,
        expected: Expected,
        deep: bool,
    ) -> Result<Option<bool>> {
        let path = self.zarr_key(key)?;
        match expected {
            Expected::Bytes { len, checksum } => match self.objects.len(&path).await? {
                Some(found) if found == len && deep => {
                    Ok(Some(self.objects.checksum(&path, len).await? == checksum))
                }
                found => Ok(found.map(|found| found == len)),
            },
            Expected::Document { len, digest } => {
                let max_bytes = if self.location().is_confined() {
                    len.saturating_mul(MAX_DOCUMENT_GROWTH)
                        .saturating_add(MAX_ADDED_ATTRIBUTE_BYTES)
                } else {
                    MAX_RECORD_BYTES
                };
                let is_sound =
                    |it: Document| it.digest == digest && contents.is_consolidated_in(key, &it);
                let bytes = self.objects.read(&path, max_bytes).await?;
                Ok(bytes.map(|bytes| Document::parse(&bytes).is_some_and(is_sound)))
            }
        }
    }
}
