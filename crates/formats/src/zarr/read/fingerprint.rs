//! Fingerprints of the metadata and labels that a job was planned from, and checking them against
//! the store (optimistic concurrency control, journal 031).
//!
//! The versions of data chunks do not show that a source was repacked, truncated or given earlier
//! years since the job was planned. So a leader checks these fingerprints before it commits:
//!
//! ```text
//!   have the documents and the labels' chunks kept their versions? ── yes ──► unchanged
//!     │ no: perhaps an append
//!     ▼
//!   read again, do they say the same? ─────────────────────────────── yes ──► unchanged
//! ```

use std::{ops::Range, sync::Arc, time::Duration};

use futures::{
    TryFutureExt,
    future::{try_join, try_join_all},
};
use gridshift_storage::{ObjectReader, Version, with_retries};
use serde::{Deserialize, Serialize};
use serde_json::json;
use xxhash_rust::xxh3::xxh3_64;
use zarrs::array::{ArrayMetadata, ChunkGrid};

use super::{
    chunk_grid::grid_cuts,
    coordinate_digests::CoordinateDigests,
    metadata::{self, ArrayDescription, ZarrFormat},
    region::LabelArray,
};
use crate::{Error, Result, SourceError, cf::decode};

/// A source that seems redefined is read again after this long, because an append may have left a
/// file half written (journal 031).
const SOURCE_RECHECK_DELAY: Duration = Duration::from_millis(500);

/// The fingerprint of one variable or coordinate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ArrayFingerprint {
    folder: String,
    format: ZarrFormat,
    /// The keys of the array's metadata documents, with their versions.
    documents: Vec<(String, Version)>,
    meaning_hash: u64,
    /// The array may grow beyond this shape, and must not shrink.
    planned_shape: Vec<u64>,
    /// The digests of a coordinate's values. A variable has none.
    pub labels: CoordinateDigests,
}

/// The fingerprints of a variable and of its coordinates.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SourceFingerprint {
    /// The variable's own fingerprint. `None` if its metadata did not come from the store.
    pub variable: Option<ArrayFingerprint>,
    /// The coordinates' fingerprints, each with the variable's axis that its first dimension lies
    /// along.
    pub coordinates: Vec<(Option<usize>, ArrayFingerprint)>,
}

impl SourceFingerprint {
    /// Keeps only the labels along these ranges, of which there is one for each axis.
    pub fn narrow(&mut self, axes: &[Range<u64>]) {
        for (axis, coordinate) in &mut self.coordinates {
            if let Some(axis) = *axis {
                coordinate.labels.narrow(&axes[axis]);
            }
        }
    }

    /// Whether every document and every chunk of labels has kept its version. Reads none of them.
    pub async fn is_untouched(&self, objects: &ObjectReader) -> Result<bool> {
        let each =
            try_join_all(self.all().map(|fingerprint| fingerprint.is_untouched(objects))).await?;
        Ok(!each.contains(&false))
    }

    /// Fails, naming an array, unless every fingerprint still matches the store.
    pub async fn check(&self, objects: &ObjectReader) -> Result<()> {
        for fingerprint in self.all() {
            if fingerprint.is_untouched(objects).await?
                || fingerprint.still_matches(objects).await?
            {
                continue;
            }
            // An append rewrites the metadata and the last chunk of labels, and the check may have
            // seen one of them half written. So look once more before failing the job (journal 031).
            tokio::time::sleep(SOURCE_RECHECK_DELAY).await;
            if !fingerprint.still_matches(objects).await? {
                return Err(SourceError::Redefined(objects.address(&fingerprint.folder)).into());
            }
        }
        Ok(())
    }

    /// The keys of the metadata documents of the variable and of its coordinates.
    pub fn document_keys(&self) -> impl Iterator<Item = &str> {
        self.all().flat_map(|array| &array.documents).map(|(key, _)| key.as_str())
    }

    fn all(&self) -> impl Iterator<Item = &ArrayFingerprint> {
        self.variable.iter().chain(self.coordinates.iter().map(|(_, fingerprint)| fingerprint))
    }
}

impl ArrayFingerprint {
    pub fn of(array: &ArrayDescription) -> Self {
        Self {
            folder: array.folder.clone(),
            format: array.format(),
            documents: array.documents.clone(),
            meaning_hash: meaning_hash(array, array.shape()),
            planned_shape: array.shape().to_vec(),
            labels: CoordinateDigests::default(),
        }
    }

    async fn is_untouched(&self, objects: &ObjectReader) -> Result<bool> {
        let (keys, planned): (_, Vec<Version>) = self.documents.iter().cloned().unzip();
        let (documents, labels) =
            (objects.versions(keys).err_into(), self.labels.are_untouched(objects));
        let (versions, labels_are_untouched) = try_join(documents, labels).await?;
        Ok(versions == planned && labels_are_untouched)
    }

    async fn still_matches(&self, objects: &ObjectReader) -> Result<bool> {
        match with_retries(|| self.matches_store(objects)).await {
            // Metadata or labels that cannot be read may mean anything, so they count as changed.
            Err(Error::Source(_) | Error::Storage(gridshift_storage::Error::Changing(_))) => {
                Ok(false)
            }
            matches => matches,
        }
    }

    /// Reads the array again, and returns whether every planned chunk still has the same meaning
    /// and labels.
    async fn matches_store(&self, objects: &ObjectReader) -> Result<bool> {
        let array = metadata::describe(objects, self.format, &self.folder).await?;
        let Some(array) = array.filter(|array| self.describes(array)) else { return Ok(false) };
        let path = format!("/{}", self.folder);
        let labels = LabelArray::new_with_metadata(Arc::new(()), &path, array.metadata)
            .map_err(|error| SourceError::malformed(&array.object, error))?;
        self.labels.match_labels_of(objects, &labels).await
    }

    fn describes(&self, array: &ArrayDescription) -> bool {
        let mut lengths = array.shape().iter().zip(&self.planned_shape);
        lengths.all(|(now, least)| now >= least)
            && meaning_hash(array, &self.planned_shape) == self.meaning_hash
    }
}

/// A hash of all in the metadata that decides what the bytes of a chunk within `shape` stand for.
fn meaning_hash(array: &ArrayDescription, shape: &[u64]) -> u64 {
    let mut metadata = json!(array.metadata);
    metadata["shape"].take();
    // A rectilinear grid lists its chunks, so an append lengthens it.
    if let ArrayMetadata::V3(v3) = &array.metadata
        && v3.chunk_grid.name() == "rectilinear"
        && let Ok(grid) = ChunkGrid::from_metadata(&v3.chunk_grid, &v3.shape)
    {
        metadata["chunk_grid"] = json!(grid_cuts(&grid, shape));
    }
    let attributes = decode::DECODING_ATTRIBUTES.map(|key| array.attributes.get(key));
    let valid_range =
        ["valid_range", "valid_min", "valid_max"].map(|key| array.attributes.get(key));
    xxh3_64(json!([metadata, array.dims, attributes, valid_range]).to_string().as_bytes())
}
