//! Which chunks of an array another program has given other values. Only clients compare, since chunks are
//! decoded for it.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use gridshift_storage::{ChunkFile, Error, Result};
use icechunk_format::{
    ChunkIndices,
    manifest::{ChunkPayload, ManifestRef},
    snapshot::NodeSnapshot,
};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Repository,
    digests::{Fingerprint, Fingerprints},
    node::{have_same_values, manifests_of},
    references::{Chunk, Chunks},
};
use crate::{
    json,
    zarr::{ChunkDecoder, ChunkValues, write::reproduce::reproduces},
};

/// What other programs have changed in one of Gridshift's arrays.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Change {
    /// Set if the array has been removed or resized, or is decoded in another way.
    pub is_whole: bool,
    /// The chunks that have other values, or cannot be shown to have the same.
    pub chunks: BTreeSet<ChunkIndices>,
}

impl Change {
    pub const WHOLE: Self = Self { is_whole: true, chunks: BTreeSet::new() };

    pub fn add(&mut self, other: Self) {
        self.is_whole |= other.is_whole;
        self.chunks.extend(other.chunks);
    }
}

/// Why an array is compared.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Purpose {
    /// If `deep`, a chunk that is still in Gridshift's file must also have its checksum.
    Verify { deep: bool },
    /// An edit will build on the other program's manifests, so their fingerprints are recorded.
    Edit,
}

/// How an array's chunks are read, as Gridshift wrote it and as another program has left it.
struct Encodings {
    old_document: Value,
    /// What a job may have put beyond the edge of the old array.
    padding: u64,
    old: Option<ChunkDecoder>,
    new: Option<ChunkDecoder>,
    are_equal: bool,
}

impl Encodings {
    /// `None` if the two documents differ in more than their codecs, and attributes that only describe.
    fn of(old: &NodeSnapshot, new: &NodeSnapshot, padding: u64) -> Option<Self> {
        let old_document: Value = json::parse(&old.user_data).ok()?;
        let mut recoded: crate::Attributes = json::parse(&new.user_data).ok()?;
        recoded.insert("codecs".into(), old_document["codecs"].clone());
        let means_the_same =
            |user_data| have_same_values(old, &NodeSnapshot { user_data, ..old.clone() });
        let are_equal = means_the_same(new.user_data.clone());
        (are_equal || means_the_same(json::to_text(&recoded.into()).into())).then(|| Self {
            old_document,
            padding,
            old: ChunkDecoder::new(&old.user_data),
            new: ChunkDecoder::new(&new.user_data),
            are_equal,
        })
    }
}

impl Repository<'_> {
    /// What differs between the `old` array and the `new`, whatever their manifests, files and compressors.
    pub(super) async fn compare(
        self,
        (old, padding): (&NodeSnapshot, u64),
        new: &NodeSnapshot,
        purpose: Purpose,
    ) -> Result<Change> {
        if have_same_values(old, new) {
            return Ok(Change::default());
        }
        let Some(encodings) = &Encodings::of(old, new, padding) else { return Ok(Change::WHOLE) };
        let is_shared = |manifest: &&ManifestRef| {
            encodings.are_equal && [old, new].iter().all(|own| manifests_of(own).contains(manifest))
        };
        let (mut expected, mut found) = (Fingerprints::new(), Chunks::new());
        for manifest in manifests_of(old).iter().filter(|own| !is_shared(own)) {
            let Some(known) = self.fingerprints(&old.id, manifest).await? else {
                return Ok(Change::WHOLE);
            };
            expected.extend(known);
        }
        let theirs: Vec<_> = manifests_of(new).iter().filter(|own| !is_shared(own)).collect();
        for manifest in &theirs {
            match self.read_manifest(&new.id, manifest).await {
                Err(Error::DamagedResult { .. }) => return Ok(Change::WHOLE),
                chunks => found.extend(chunks?),
            }
        }
        let indices: BTreeSet<_> = expected.keys().chain(found.keys()).collect();
        let indices = Vec::from_iter(indices);
        // A closure that took a reference would keep this future from being `Send`.
        let compare = |position: usize| {
            let index = indices[position];
            let pair = (expected.get(index), found.get(index));
            async move {
                Ok::<_, Error>((index, self.compare_chunk(encodings, index, pair, purpose).await?))
            }
        };
        let mut verdicts = stream::iter(0..indices.len()).map(compare).buffered(self.concurrency());
        let (mut change, mut seen) = (Change::default(), Fingerprints::new());
        while let Some((index, (is_same, fingerprint))) = verdicts.try_next().await? {
            change.chunks.extend((!is_same).then(|| index.clone()));
            seen.extend(found.contains_key(index).then(|| (index.clone(), fingerprint)));
        }
        for manifest in theirs.into_iter().filter(|_| purpose == Purpose::Edit) {
            self.record_fingerprints(&new.id, manifest, &seen).await?;
        }
        Ok(change)
    }

    /// Whether the chunk that is `found` at `index` has the `expected` values, and its own fingerprint. Either
    /// may be absent, since Zarr stores no chunk that holds only the fill value.
    async fn compare_chunk(
        self,
        encodings: &Encodings,
        index: &ChunkIndices,
        (expected, found): (Option<&Fingerprint>, Option<&Chunk>),
        purpose: Purpose,
    ) -> Result<(bool, Fingerprint)> {
        let alike = expected.filter(|_| encodings.are_equal);
        if let Some((expected, found)) = alike.zip(found)
            && expected.payload.as_ref() == Some(&found.payload)
        {
            let is_deep = purpose == Purpose::Verify { deep: true };
            return Ok((!is_deep || self.is_intact(expected).await?, expected.clone()));
        }
        let mut stored = None;
        if let Some(found) = found {
            stored = self.stored_bytes(&found.payload).await?;
            if stored.is_none() {
                return Ok((false, Fingerprint::default()));
            }
        }
        let values = encodings.new.as_ref().and_then(|new| new.decode(&index.0, stored.as_deref()));
        let digest = values.as_ref().and_then(ChunkValues::digest);
        let own = Fingerprint { payload: None, checksum: stored.as_deref().map(xxh3_64), digest };
        let checksum = expected.and_then(|expected| expected.checksum);
        if encodings.are_equal && checksum.is_some() && checksum == own.checksum {
            return Ok((true, own));
        }
        let is_same = match self.expected_digest(encodings, index, expected).await? {
            Some(expected) => digest == Some(expected),
            None => values.zip(checksum).is_some_and(|(values, checksum)| {
                reproduces(&encodings.old_document, &values, encodings.padding, checksum)
            }),
        };
        Ok((is_same, own))
    }

    /// The digest of the `expected` values, if it is recorded, or the chunk is still there.
    async fn expected_digest(
        self,
        encodings: &Encodings,
        index: &ChunkIndices,
        expected: Option<&Fingerprint>,
    ) -> Result<Option<u128>> {
        let digest_of =
            |stored: Option<&[u8]>| encodings.old.as_ref()?.decode(&index.0, stored)?.digest();
        Ok(match expected {
            None => digest_of(None),
            Some(Fingerprint { digest: None, payload: Some(payload), checksum }) => {
                let is_intact = |bytes: &Bytes| checksum.is_none_or(|own| own == xxh3_64(bytes));
                let stored = self.stored_bytes(payload).await?.filter(is_intact);
                stored.and_then(|bytes| digest_of(Some(&bytes)))
            }
            Some(known) => known.digest,
        })
    }

    /// False if the file of the chunk with this `fingerprint` is lost, or has another checksum.
    pub(super) async fn is_intact(self, fingerprint: &Fingerprint) -> Result<bool> {
        let Some(ChunkPayload::Ref(file)) = &fingerprint.payload else { return Ok(true) };
        let file = ChunkFile { id: file.id.0, len: file.length, checksum: fingerprint.checksum };
        Ok(self.files.check_chunks(&[file]).await?.is_empty())
    }
}
