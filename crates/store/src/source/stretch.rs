//! A coordinate's labels as a plan saw them, in a few hundred bytes.
//!
//! They are remembered stretch by stretch, so that a sub-shuffle answers only for its own years,
//! and as they decode, so that an append may store them anew.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3Default;
use zarrs::{
    array::{Array, ArrayBytes, ArrayError, ArraySubset},
    storage::AsyncReadableStorageTraits,
};

use super::{SourceError, objects::Objects};
use crate::{Result, Version, location::key_in};

const MOST_STRETCHES: u64 = 64;
const SHORTEST_STRETCH: u64 = 1024;

/// A coordinate's values, read through zarrs.
pub(super) type LabelArray = Array<dyn AsyncReadableStorageTraits>;

/// Consecutive stretches of one coordinate.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Stretches {
    /// A chunk's key is this and its number.
    key_stem: String,
    stretches: Vec<Stretch>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Stretch {
    indices: Range<u64>,
    chunks: Range<u64>,
    /// While its chunks keep their versions, there is no need to read them.
    versions_hash: u64,
    labels_hash: u64,
}

impl Stretches {
    /// Reads all of `array`, which lies in `folder`, and notes what it holds.
    pub async fn read(
        array: &LabelArray,
        objects: &Objects,
        folder: &str,
    ) -> Result<(Self, ArrayBytes<'static>)> {
        let failed = |error| SourceError::reading(&objects.address(folder), error);
        let first_key = key_in(folder, array.chunk_key_encoding().encode(&[0]).as_str());
        let key_stem = first_key.trim_end_matches('0').to_owned();
        let mut whole = Self { key_stem, stretches: Vec::new() };

        // Versions come first, so that labels which change in between are looked at again.
        let versions = whole.versions(objects, 0..array.chunk_grid_shape()[0]).await?;
        let labels =
            array.async_retrieve_array_subset(&array.subset_all()).await.map_err(failed)?;

        let len = array.shape()[0];
        let step = len.div_ceil(MOST_STRETCHES).max(SHORTEST_STRETCH);
        for start in (0..len).step_by(step as usize) {
            let indices = start..len.min(start + step);
            let chunks = chunks_of(array, &indices).map_err(failed)?;
            let versions_hash = hash_versions(&versions, 0, &chunks);
            let labels_hash = hash_labels(array, &labels, &(0..len), &indices).map_err(failed)?;
            whole.stretches.push(Stretch { indices, chunks, versions_hash, labels_hash });
        }
        Ok((whole, labels))
    }

    /// Forgets those that hold none of the `wanted` indices.
    pub fn narrow(&mut self, wanted: &Range<u64>) {
        self.stretches.retain(|it| it.indices.start < wanted.end && wanted.start < it.indices.end);
    }

    /// Whether all their chunks have kept their versions. Reads none.
    pub async fn are_untouched(&self, objects: &Objects) -> Result<bool> {
        let Some(chunks) = self.hull(|stretch| &stretch.chunks) else { return Ok(true) };
        let versions = self.versions(objects, chunks.clone()).await?;
        let is_untouched =
            |it: &Stretch| hash_versions(&versions, chunks.start, &it.chunks) == it.versions_hash;
        Ok(self.stretches.iter().all(is_untouched))
    }

    /// Whether `array` still has these labels.
    pub async fn are_in(&self, array: &LabelArray) -> Result<bool, ArrayError> {
        let Some(held) = self.hull(|stretch| &stretch.indices) else { return Ok(true) };
        let labels = array.async_retrieve_array_subset(&subset(held.clone())).await?;
        for Stretch { indices, labels_hash, .. } in &self.stretches {
            if hash_labels(array, &labels, &held, indices)? != *labels_hash {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn hull(&self, range: fn(&Stretch) -> &Range<u64>) -> Option<Range<u64>> {
        Some(range(self.stretches.first()?).start..range(self.stretches.last()?).end)
    }

    async fn versions(&self, objects: &Objects, chunks: Range<u64>) -> Result<Vec<Version>> {
        objects.versions(chunks.map(|chunk| format!("{}{chunk}", self.key_stem)).collect()).await
    }
}

fn subset(indices: Range<u64>) -> ArraySubset {
    ArraySubset::new_with_ranges(&[indices])
}

fn chunks_of(array: &LabelArray, indices: &Range<u64>) -> Result<Range<u64>, ArrayError> {
    let chunks = array.chunks_in_array_subset(&subset(indices.clone()))?;
    let chunks = chunks.map(|chunks| chunks.start()[0]..chunks.end_exc()[0]);
    let stored = chunks.filter(|chunks| chunks.end <= array.chunk_grid_shape()[0]);
    stored.ok_or_else(|| ArrayError::Other("its chunks do not cover it".into()))
}

/// Of `chunks`, among the `versions` of those from `first` on.
fn hash_versions(versions: &[Version], first: u64, chunks: &Range<u64>) -> u64 {
    let versions = &versions[(chunks.start - first) as usize..(chunks.end - first) as usize];
    Version::digest(versions) as u64
}

/// Of `indices`, among the `labels` that are `held`.
fn hash_labels(
    array: &LabelArray,
    labels: &ArrayBytes,
    held: &Range<u64>,
    indices: &Range<u64>,
) -> Result<u64, ArrayError> {
    let part = subset(indices.start - held.start..indices.end - held.start);
    let mut hash = Xxh3Default::new();
    match labels.extract_array_subset(&part, &[held.end - held.start], array.data_type())? {
        ArrayBytes::Variable(texts) => {
            hash.update(bytemuck::cast_slice(texts.offsets()));
            hash.update(texts.bytes());
        }
        elements => hash.update(&elements.into_fixed()?),
    }
    Ok(hash.digest())
}
