//! Telling a file that a job has published from one that another program has written at its key
//! (journal 1001).
//!
//! A file is the result's if it has the committed length and checksum. It need not be read if it still
//! has the checksum in its metadata, in a bucket, or else its [identity](super::identity). A document is the
//! result's for as long as it means the same. [`Destination::look`] alone decides that: a length never does.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use object_store::{Attribute, ObjectMeta, path::Path};
use serde::{Deserialize, de::IgnoredAny};

pub(super) use super::identity::identity_of;
use super::{
    BOOKKEEPING, Destination, MetadataFormat, Staged,
    client::{CONCURRENT_COMMIT_REQUESTS, each, listing::ListedChild},
    identity::Identity,
    records::{
        contents::RecordedContents,
        envelope,
        expected_object::ExpectedObject,
        layout::{self, Revision},
    },
};
use crate::{Error, Result, error::StoreErrorKind, remote::CHECKSUM_METADATA};

/// The [blank](super::metadata) that a job writes.
pub(super) const BLANK: &str = r#"{"zarr_format":3,"node_type":"group","attributes":{}}"#;
/// How a *delete marker* begins: the object that takes a file's place while it is deleted from a bucket,
/// or is [masked](super::masking).
const MARKER_PREFIX: &str = "Gridshift is deleting this object. ";
/// The prefix is followed by a random number, in hexadecimal. A mask may have one more byte.
pub(super) const MARKER_BYTES: u64 = MARKER_PREFIX.len() as u64 + 32;
/// How often an object may change while it is looked at.
const MAX_LOOKS: usize = 8;

/// What a result has at one key.
#[derive(Clone, Copy)]
pub(super) enum Expected<'a> {
    /// Whatever lies there counts as the result's.
    Anything,
    File {
        len: u64,
        checksum: u64,
        identity: Option<Identity>,
    },
    /// Only the file with this identity, whatever it holds.
    Version {
        identity: u64,
    },
    /// One of these documents, which was written with `len` bytes.
    Document {
        len: u64,
        documents: &'a Documents<'a>,
    },
}

impl Expected<'_> {
    pub fn of(file: &Staged, identity: Option<&Identity>) -> Self {
        Self::File { len: file.len, checksum: file.checksum, identity: identity.copied() }
    }
}

/// What lies at one of a result's keys.
pub(super) enum Found {
    Nothing,
    Own(ObjectMeta),
    /// An empty group in the place of a document: a [blank](super::metadata).
    Blank(ObjectMeta),
    /// What a deletion has put in the place of the result's file.
    Marker(ObjectMeta),
    /// Another program's file, or a damaged one.
    Foreign,
}

/// A key in DEST, and what the result has there.
pub(super) type Target<'a> = (Path, Expected<'a>);

/// The part of a stored manifest that tells a result's files.
#[derive(Default, Deserialize)]
struct CommittedFiles {
    files: Vec<Staged>,
    #[serde(default)]
    identities: Vec<Identity>,
}

/// The recorded metadata of one result, with the format that compares its documents.
pub(super) struct Documents<'a> {
    objects: &'a BTreeMap<String, ExpectedObject>,
    hashes: BTreeMap<&'a str, u64>,
    /// See [`MetadataFormat::copies_beside`].
    optional: BTreeSet<String>,
    pub format: &'a dyn MetadataFormat,
}

impl<'a> Documents<'a> {
    pub fn new(contents: &'a RecordedContents, format: &'a dyn MetadataFormat) -> Self {
        let first = format.with_first_digests().filter(|_| !contents.has_second_digests);
        let objects = &contents.objects;
        let hashes = objects.iter().map(|(key, object)| (key.as_str(), object.hash())).collect();
        let copies = objects.keys().filter_map(|key| format.copies_beside(key));
        let optional = copies.filter(|key| !objects.contains_key(key)).collect();
        Self { objects, hashes, optional, format: first.unwrap_or(format) }
    }

    /// What the document or coordinate at `key` must be, if the result has one there.
    pub fn expected(&self, key: &str) -> Option<Expected<'_>> {
        if self.is_optional(key) {
            let lens = self.objects.values().map(|object| match object {
                ExpectedObject::Document { len, .. } => *len,
                _ => 0,
            });
            return Some(Expected::Document {
                len: lens.fold(0, u64::saturating_add),
                documents: self,
            });
        }
        Some(match *self.objects.get(key)? {
            ExpectedObject::Bytes { len, checksum } => {
                Expected::File { len, checksum, identity: None }
            }
            ExpectedObject::Document { len, .. } => Expected::Document { len, documents: self },
            ExpectedObject::Unrecorded => Expected::Anything,
        })
    }

    /// Whether `key` is that of a document which no job has written, but which is the result's if it is there.
    pub fn is_optional(&self, key: &str) -> bool {
        self.optional.contains(key)
    }

    /// [All](Self::all) documents and coordinates, with parsed keys.
    pub fn targets(&self, dest: &Destination) -> Result<Vec<Target<'_>>> {
        self.all().map(|(key, expected)| Ok((dest.final_key(key)?, expected))).collect()
    }

    /// All documents and coordinates, with the [optional](Self::is_optional) ones.
    pub fn all(&self) -> impl Iterator<Item = (&str, Expected<'_>)> {
        self.objects
            .keys()
            .chain(&self.optional)
            .filter_map(|key| Some((key.as_str(), self.expected(key)?)))
    }

    /// Whether `bytes` are a group that holds nothing of a user's: no attribute, and no node but the result's.
    fn is_blank(&self, key: &str, bytes: &[u8]) -> bool {
        let Ok(group) = serde_json::from_slice::<Group>(bytes) else { return false };
        let (folder, name) = key.split_at(key.rfind('/').map_or(0, |slash| slash + 1));
        let mut listed =
            group.consolidated_metadata.iter().flat_map(|nodes| nodes.metadata.0.keys());
        group.node_type == "group"
            && group.attributes.0.is_empty()
            && listed.all(|node| {
                node == BOOKKEEPING || self.objects.contains_key(&format!("{folder}{node}/{name}"))
            })
    }
}

#[derive(Default, Deserialize)]
#[allow(clippy::zero_sized_map_values, reason = "it is read from a JSON object")]
struct JsonKeys(BTreeMap<String, IgnoredAny>);

/// As much of a Zarr document as tells a blank.
#[derive(Deserialize)]
struct Group {
    node_type: String,
    #[serde(default)]
    attributes: JsonKeys,
    consolidated_metadata: Option<Consolidated>,
}

#[derive(Deserialize)]
struct Consolidated {
    metadata: JsonKeys,
}

/// The bytes of a new delete marker, which no other object has ever had.
pub(super) fn new_marker() -> Bytes {
    marker(rand::random())
}

pub(super) fn marker(number: u128) -> Bytes {
    format!("{MARKER_PREFIX}{number:032x}").into()
}

impl crate::ObjectReader {
    /// Whether a marker has taken the place of the object `key`.
    pub async fn is_marker(&self, key: &str) -> Result<bool> {
        let start = crate::ByteSpan::Range(0..MARKER_PREFIX.len() as u64);
        let Some(body) = self.get(key, start).await? else { return Ok(false) };
        Ok(body.read().await? == MARKER_PREFIX.as_bytes())
    }
}

impl Destination {
    /// Compares what lies at `key` with what is `expected` there.
    pub(super) async fn look(&self, key: &Path, expected: Expected<'_>) -> Result<Found> {
        for _ in 0..MAX_LOOKS {
            let described = match self.client.describe(key).await {
                // Another revision has a chunk where this one has a folder.
                Err(Error::Store { cause, .. })
                    if StoreErrorKind::of(&cause) == StoreErrorKind::NotAFolder =>
                {
                    None
                }
                described => described?,
            };
            let Some((seen, attributes)) = described else {
                return Ok(Found::Nothing);
            };
            let stated = attributes.get(&Attribute::Metadata(CHECKSUM_METADATA.into()));
            let stated = stated.and_then(|hex| u64::from_str_radix(hex, 16).ok());
            if let Some(found) = Box::pin(self.compare(key, seen, stated, expected)).await? {
                return Ok(found);
            }
        }
        Ok(Found::Foreign)
    }

    /// Whether an object of `len` bytes can be a marker that a deletion has left.
    pub(super) fn may_be_marker(&self, len: u64) -> bool {
        len == MARKER_BYTES && !self.client.is_file_system()
    }

    /// `None` if the object is no longer the one that was `seen`, with the `stated` checksum.
    pub(super) async fn compare(
        &self,
        key: &Path,
        seen: ObjectMeta,
        stated: Option<u64>,
        expected: Expected<'_>,
    ) -> Result<Option<Found>> {
        if (MARKER_BYTES..=MARKER_BYTES + 1).contains(&seen.size) {
            let Some(bytes) = self.client.read_version(key, &seen, 0..seen.size).await? else {
                return Ok(None);
            };
            if bytes.starts_with(MARKER_PREFIX.as_bytes()) {
                return Ok(Some(Found::Marker(seen)));
            }
        }
        Ok(match expected {
            Expected::Anything => Some(Found::Own(seen)),
            Expected::Version { identity } if identity == identity_of(&seen) => {
                Some(Found::Own(seen))
            }
            Expected::Version { .. } => Some(Found::Foreign),
            Expected::File { len, .. } if seen.size != len => Some(Found::Foreign),
            Expected::File { checksum, identity, .. }
                if stated == Some(checksum)
                    || identity.is_some_and(|known| known.matches(&seen)) =>
            {
                Some(Found::Own(seen))
            }
            Expected::File { checksum, .. } => {
                let found = self.client.checksum_of_version(key, &seen).await?;
                found.map(|found| if found == checksum { Found::Own(seen) } else { Found::Foreign })
            }
            Expected::Document { len, .. } if seen.size > self.max_document_bytes(len) => {
                Some(Found::Foreign)
            }
            Expected::Document { documents, .. } => {
                let _memory = self.client.reading.reserve(seen.size).await;
                let bytes = self.client.read_version(key, &seen, 0..seen.size).await?;
                bytes.map(|bytes| {
                    if documents.format.is_intact(key.as_ref(), &bytes, &documents.hashes) {
                        Found::Own(seen)
                    } else if documents.is_blank(key.as_ref(), &bytes) {
                        Found::Blank(seen)
                    } else {
                        Found::Foreign
                    }
                })
            }
        })
    }

    /// The files that the manifest in `slot` names, but for the intermediate ones. Those of a damaged
    /// manifest cannot be told from the user's own.
    pub(super) async fn files_of(
        &self,
        slot: &Path,
        max_record_bytes: u64,
    ) -> Result<Vec<Target<'static>>> {
        let record = self.client.read(slot, max_record_bytes).await?;
        let CommittedFiles { files, mut identities } =
            record.and_then(|bytes| envelope::decode(&bytes).ok()).unwrap_or_default();
        self.date(slot, &mut identities).await?;
        let files = files.iter().enumerate().filter(|(_, file)| !file.is_intermediate());
        let targets = files.map(|(index, file)| {
            Ok((self.final_key(&file.key)?, Expected::of(file, identities.get(index))))
        });
        targets.collect()
    }

    /// The slots of `revision` that hold a manifest. In a user's DEST it stops after `max_keys`.
    pub(super) async fn manifest_keys(
        &self,
        revision: Revision,
        max_keys: u64,
    ) -> Result<Vec<Path>> {
        let manifest = |child| match child {
            ListedChild::Object { key, len: 1.. } => Some(key),
            _ => None,
        };
        self.client.list(&layout::slots(revision), max_keys, manifest).await
    }

    /// The first key of `targets` that holds a file which is not the result's. A key comes twice if an update
    /// is replacing its file: with the old one, and then with the new one.
    pub(super) async fn first_foreign(&self, targets: &[Target<'_>]) -> Result<Option<Path>> {
        let mut targets: Vec<_> = targets.iter().collect();
        targets.sort_by_key(|(key, _)| key);
        let by_key: Vec<_> = targets.chunk_by(|one, other| one.0 == other.0).collect();
        let foreign = each(&by_key, CONCURRENT_COMMIT_REQUESTS, |&alternatives| async move {
            for (key, expected) in alternatives {
                if !matches!(self.look(key, *expected).await?, Found::Foreign) {
                    return Ok(None);
                }
            }
            Ok(Some(&alternatives[0].0))
        });
        Ok(foreign.await?.into_iter().flatten().next().cloned())
    }

    /// Fails with [`Error::Altered`] if `targets` have a [foreign](Self::first_foreign) file.
    pub(super) async fn check_is_unaltered(&self, targets: &[Target<'_>]) -> Result<()> {
        let altered = |key: Path| Error::Altered { dest: self.location().clone(), key: key.into() };
        self.first_foreign(targets).await?.map(altered).map_or(Ok(()), Err)
    }

    /// The keys of all metadata, coordinates, chunks and markers that jobs have recorded for DEST. Fails with
    /// [`Error::Altered`] if one holds another file than the job's. It reads records of any size, so only
    /// clients may call this.
    pub async fn own_keys(&self, format: &dyn MetadataFormat) -> Result<BTreeSet<String>> {
        let markers = Box::pin(self.guarding_markers()).await?;
        let markers = markers.into_iter().map(|(key, _)| String::from(key));
        let Some(claim) = self.claim_record().await? else { return Ok(markers.collect()) };
        let (mut contents, mut slots) = (Vec::new(), Vec::new());
        for revision in self.history(claim.id).await?.visible() {
            // An overwrite copies its records in any order, and all of them before any other file.
            if let Some(recorded) = self.contents(revision).await? {
                contents.push(recorded.into_recorded());
                slots.extend(self.manifest_keys(revision, u64::MAX).await?);
            }
        }
        let documents: Vec<_> = contents.iter().map(|own| Documents::new(own, format)).collect();
        let mut targets = Vec::new();
        for own in &documents {
            targets.extend(own.targets(self)?);
        }
        let chunks = each(&slots, CONCURRENT_COMMIT_REQUESTS, |slot| self.files_of(slot, u64::MAX));
        targets.extend(chunks.await?.into_iter().flatten());
        self.check_is_unaltered(&targets).await?;
        Ok(targets.into_iter().map(|(key, _)| key.into()).chain(markers).collect())
    }
}
