//! Digests of a coordinate's labels as they were planned with, in a few hundred bytes.
//!
//! There is a digest for each range along the first axis, so that a sub-shuffle depends only on its
//! own years. The labels are hashed after decoding, so that an append may store them differently.

use std::{iter::once, ops::Range};

use gridshift_grid::Region;
use gridshift_storage::{ObjectReader, Version, key_in};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3Default;
use zarrs::array::{ArrayBytes, ArrayError, ChunkKeyEncoding};

use super::region::{LabelArray, RegionValues, chunks_of, read_region, subset, unreadable};
use crate::{Result, SourceError};

/// The most digests for one coordinate. It bounds the size of every task.
const MAX_RANGES: u64 = 64;
/// The fewest labels along the first axis that get a digest of their own.
const MIN_RANGE_LEN: u64 = 1024;

/// The digests of consecutive ranges of one coordinate.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CoordinateDigests {
    folder: String,
    /// The coordinate's chunk key encoding, as JSON.
    key_encoding: String,
    ranges: Vec<RangeDigest>,
}

/// The digest of the labels at `indices`, which are stored in `chunks`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct RangeDigest {
    indices: Region,
    chunks: Region,
    /// A hash of the chunks' versions. While it is the same, the chunks need not be read.
    versions_hash: u64,
    labels_hash: u64,
}

impl CoordinateDigests {
    /// Reads the region `held` of `array`, which lies in `folder`. Returns its digests, its
    /// values, and the chunks that are absent and were read as the fill value.
    pub async fn read(
        array: &LabelArray,
        held: &Region,
        objects: &ObjectReader,
        folder: &str,
    ) -> Result<(Self, ArrayBytes<'static>, Vec<Vec<u64>>)> {
        let failed = |error| unreadable(objects, array, &error);
        let key_encoding = serde_json::json!(array.chunk_key_encoding().metadata()).to_string();
        let mut whole = Self { folder: folder.to_owned(), key_encoding, ranges: Vec::new() };

        // Versions are read first, so that labels which change in between are checked again later.
        let stored = chunks_of(array, held).map_err(failed)?;
        let RegionValues { values: labels, versions, absent } =
            read_region(objects, array, held).await?;

        for indices in cut(held) {
            let chunks = chunks_of(array, &indices).map_err(failed)?;
            let versions_hash = hash_versions(&versions, &stored, &chunks);
            let labels_hash = hash_labels(array, &labels, held, &indices).map_err(failed)?;
            whole.ranges.push(RangeDigest { indices, chunks, versions_hash, labels_hash });
        }
        Ok((whole, labels, absent))
    }

    /// Drops the digests that cover none of the `wanted` indices of the first axis.
    pub fn narrow(&mut self, wanted: &Range<u64>) {
        let overlaps = |along: &Range<u64>| along.start < wanted.end && wanted.start < along.end;
        self.ranges.retain(|range| range.indices.0.first().is_none_or(overlaps));
    }

    /// Whether all the labels' chunks have kept their versions. Reads none of them.
    pub async fn are_untouched(&self, objects: &ObjectReader) -> Result<bool> {
        let Some(stored) = self.hull(|digest| &digest.chunks) else { return Ok(true) };
        let versions = self.versions(objects, &stored).await?;
        let is_untouched = |range: &RangeDigest| {
            hash_versions(&versions, &stored, &range.chunks) == range.versions_hash
        };
        Ok(self.ranges.iter().all(is_untouched))
    }

    /// Whether `array` still has these labels.
    pub async fn match_labels_of(
        &self,
        objects: &ObjectReader,
        array: &LabelArray,
    ) -> Result<bool> {
        let Some(held) = self.hull(|digest| &digest.indices) else { return Ok(true) };
        let labels = read_region(objects, array, &held).await?.values;
        for RangeDigest { indices, labels_hash, .. } in &self.ranges {
            let now = hash_labels(array, &labels, &held, indices);
            if now.map_err(|error| unreadable(objects, array, &error))? != *labels_hash {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn hull(&self, region: fn(&RangeDigest) -> &Region) -> Option<Region> {
        Some(region(self.ranges.first()?).hull(region(self.ranges.last()?)))
    }

    /// The present versions of `chunks`, in C order.
    async fn versions(&self, objects: &ObjectReader, chunks: &Region) -> Result<Vec<Version>> {
        let encoding = serde_json::from_str(&self.key_encoding).ok();
        let encoding =
            encoding.and_then(|metadata| ChunkKeyEncoding::from_metadata(&metadata).ok());
        let encoding = encoding.ok_or_else(|| {
            SourceError::unsupported(objects.address(&self.folder), "its chunks cannot be named")
        })?;
        let chunks = subset(chunks).indices().into_iter();
        let keys = chunks.map(|chunk| key_in(&self.folder, encoding.encode(&chunk).as_str()));
        Ok(objects.versions(keys.collect()).await?)
    }
}

/// Cuts `whole` into ranges along its first axis. A scalar is one range.
fn cut(whole: &Region) -> Vec<Region> {
    let Some((along, across)) = whole.0.split_first() else { return vec![whole.clone()] };
    let step = (along.end - along.start).div_ceil(MAX_RANGES).max(MIN_RANGE_LEN);
    let digest = |start: u64| {
        Region(once(start..along.end.min(start + step)).chain(across.iter().cloned()).collect())
    };
    along.clone().step_by(step as usize).map(digest).filter(|range| range.elements() > 0).collect()
}

/// Hashes the versions of `chunks`, given the `versions` of all that are `stored`. The two regions
/// differ only along the first axis.
fn hash_versions(versions: &[Version], stored: &Region, chunks: &Region) -> u64 {
    let rows = stored.0.first().map_or(0, |along| chunks.0[0].start - along.start);
    let start = (rows * stored.shape().iter().skip(1).product::<u64>()) as usize;
    Version::digest(&versions[start..][..chunks.elements() as usize]) as u64
}

/// Hashes the labels at `indices`, given the `labels` of the region `held`.
fn hash_labels(
    array: &LabelArray,
    labels: &ArrayBytes,
    held: &Region,
    indices: &Region,
) -> Result<u64, ArrayError> {
    let held = subset(held);
    let part = subset(indices).relative_to(held.start())?;
    let mut hash = Xxh3Default::new();
    match labels.extract_array_subset(&part, held.shape(), array.data_type())? {
        ArrayBytes::Variable(texts) => {
            hash.update(bytemuck::cast_slice(texts.offsets()));
            hash.update(texts.bytes());
        }
        elements => hash.update(&elements.into_fixed()?),
    }
    Ok(hash.digest())
}
