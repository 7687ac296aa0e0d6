//! What is known of the values in the chunks of a manifest, also once Icechunk has collected that manifest
//! and its chunks as garbage (journal 3900).
//!
//! A coordinate's chunks and an edit's have a digest of their decoded values. A job's have the checksums of
//! their files, which [stand for one](crate::zarr::write::reproduce).

use std::collections::BTreeMap;

use gridshift_storage::{Error, Result};
use icechunk_format::{
    ChunkIndices, NodeId,
    manifest::{ChunkPayload, ManifestRef},
};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::{
    RECORDS, Repository, record_key,
    references::{Chunks, checksums_key, indices_in, volume},
};

/// The most bytes that a record has for one chunk, with an index of up to 32 dimensions.
const MAX_BYTES_PER_CHUNK: u64 = 256;

/// What tells whether a chunk has certain values. Without any field, nothing does.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Fingerprint {
    /// Where the chunk lies, for as long as its manifest lasts.
    #[serde(skip)]
    pub payload: Option<ChunkPayload>,
    /// The XXH3 of the chunk as it is stored.
    pub checksum: Option<u64>,
    /// The [digest](crate::zarr::ChunkValues::digest) of the chunk's decoded values.
    pub digest: Option<u128>,
}

/// The fingerprints of some chunks of one array.
pub(super) type Fingerprints = BTreeMap<ChunkIndices, Fingerprint>;

/// Another program's manifest may serve several arrays, or several boxes of one.
fn key_of(node: &NodeId, manifest: &ManifestRef) -> String {
    let hash = xxh3_128(&postcard::to_stdvec(&(node, manifest)).expect("they are plain data"));
    record_key(RECORDS, std::array::from_fn(|at| hash.to_le_bytes()[at])) + ".checksums"
}

impl Repository<'_> {
    /// Records those of the `known` fingerprints of the array `node` that lie in `manifest`.
    pub(super) async fn record_fingerprints(
        self,
        node: &NodeId,
        manifest: &ManifestRef,
        known: &Fingerprints,
    ) -> Result<()> {
        let first = ChunkIndices(manifest.extents.iter().map(|range| range.start).collect());
        let end = ChunkIndices(manifest.extents.iter().map(|range| range.end).collect());
        let near = known.range(first..).take_while(|(index, _)| **index <= end);
        let within: Vec<_> =
            near.filter(|(index, _)| manifest.extents.contains(&index.0)).collect();
        let record = postcard::to_stdvec(&within).expect("they are plain data");
        self.files.write(&key_of(node, manifest), record.into()).await
    }

    /// The fingerprints of the `chunks` of a coordinate, which a job has compressed with zstd.
    pub(super) async fn fingerprints_of_labels(self, chunks: &Chunks) -> Result<Fingerprints> {
        let mut known = Fingerprints::new();
        for (index, chunk) in chunks {
            let digest = self.payload_digest(&chunk.payload).await?;
            known.insert(index.clone(), Fingerprint { digest, ..Fingerprint::default() });
        }
        Ok(known)
    }

    /// The fingerprints that were [recorded](Self::record_fingerprints) for `manifest`.
    pub(super) async fn recorded_fingerprints(
        self,
        node: &NodeId,
        manifest: &ManifestRef,
    ) -> Result<Option<Fingerprints>> {
        let max_bytes = (volume(&manifest.extents) as u64).saturating_mul(MAX_BYTES_PER_CHUNK);
        let record = self.files.read(&key_of(node, manifest), max_bytes).await?;
        Ok(record.and_then(|record| postcard::from_bytes(&record).ok()))
    }

    /// A fingerprint for each chunk that `manifest` holds of the array `node`. `None` if it is not even known
    /// which chunks those were.
    pub(super) async fn fingerprints(
        self,
        node: &NodeId,
        manifest: &ManifestRef,
    ) -> Result<Option<Fingerprints>> {
        let recorded = self.recorded_fingerprints(node, manifest).await?;
        let chunks = match self.read_manifest(node, manifest).await {
            Err(Error::DamagedResult { .. }) if recorded.is_some() => return Ok(recorded),
            Err(Error::DamagedResult { .. }) => return self.left_of_collected(manifest).await,
            chunks => chunks?,
        };
        let mut known = recorded.unwrap_or_default();
        for (index, chunk) in chunks {
            let own = known.entry(index).or_default();
            (own.checksum, own.payload) = (own.checksum.or(chunk.checksum), Some(chunk.payload));
        }
        Ok(Some(known))
    }

    /// The checksums of a job's `manifest`, or the digest that 0.8.0 kept of a coordinate of one chunk.
    async fn left_of_collected(self, manifest: &ManifestRef) -> Result<Option<Fingerprints>> {
        let (id, count) = (&manifest.object_id, volume(&manifest.extents));
        let checksums = self.checksums_of(id, (count as u64).saturating_mul(8)).await?;
        let in_order: Vec<_> = if let Some(checksums) = checksums {
            let checksums = checksums.into_iter().map(|own| Some(own).filter(|&own| own != 0));
            checksums.map(|checksum| Fingerprint { checksum, ..Fingerprint::default() }).collect()
        } else {
            let key = checksums_key(id) + ".contents";
            let record = self.files.read(&key, size_of::<u128>() as u64).await?;
            let digest = record.and_then(|bytes| bytes.first_chunk().copied());
            vec![Fingerprint { digest: digest.map(u128::from_le_bytes), ..Fingerprint::default() }]
        };
        Ok((in_order.len() == count).then(|| indices_in(&manifest.extents).zip(in_order).collect()))
    }

    /// A digest of the one chunk of a coordinate that `manifest` holds of the array `node`, however that is
    /// compressed. `None` if the chunk cannot be read.
    pub(super) async fn values_digest(
        self,
        node: &NodeId,
        manifest: &ManifestRef,
    ) -> Result<Option<u128>> {
        if volume(&manifest.extents) != 1 {
            return Ok(None);
        }
        match self.fingerprints(node, manifest).await?.and_then(|all| all.into_values().next()) {
            Some(Fingerprint { digest: None, payload: Some(chunk), .. }) => {
                self.payload_digest(&chunk).await
            }
            only => Ok(only.and_then(|only| only.digest)),
        }
    }
}
