//! What a plan takes for granted about its source, and whether that still holds.
//!
//! A job is planned once, and may run days later. Its chunks' versions are watched from the moment
//! that they are read, which does not notice a source that was packed anew, cut short or given
//! earlier years in between. So a leader checks these premises before it commits:
//!
//! ```text
//!   have the documents and the labels' chunks kept their versions? ── yes ──► they hold
//!     │ no: perhaps an append
//!     ▼
//!   read again, do they say the same? ─────────────────────────────── yes ──► they hold
//! ```

use std::{ops::Range, sync::Arc, time::Duration};

use futures::{
    TryFutureExt,
    future::{try_join, try_join_all},
};
use gridshift_storage::{ObjectReader, Version, with_retries};
use object_store::ObjectStore;
use serde::{Deserialize, Serialize};
use serde_json::json;
use xxhash_rust::xxh3::xxh3_64;
use zarrs::array::{ArrayMetadata, ChunkGrid};
use zarrs_object_store::AsyncObjectStore;

use super::{
    chunk_grid::grid_cuts,
    coordinate_digests::{CoordinateDigests, LabelArray},
    metadata::{self, ArrayDescription, Format},
};
use crate::{Error, Result, SourceError, cf::decode};

/// Whoever appends to an archive may have left a document or a chunk half written.
const SECOND_LOOK_AFTER: Duration = Duration::from_millis(500);

/// One array as it was planned with: a variable, or a coordinate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ArrayFingerprint {
    folder: String,
    format: Format,
    documents: Vec<(String, Version)>,
    meaning: u64,
    least_shape: Vec<u64>,
    /// Of a variable, none.
    pub labels: CoordinateDigests,
}

/// Those of a variable and of its coordinates.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SourceFingerprint {
    /// None, unless its metadata was read from the store.
    pub variable: Option<ArrayFingerprint>,
    /// Each with the variable's axis that is its first, if there is one.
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

    /// Whether nothing that they were read from has been written to. Reads nothing.
    pub async fn is_untouched(&self, objects: &ObjectReader) -> Result<bool> {
        let each = try_join_all(self.all().map(|premise| premise.is_untouched(objects))).await?;
        Ok(!each.contains(&false))
    }

    /// Fails, naming an array, unless all hold.
    pub async fn check(&self, objects: &ObjectReader, store: &Arc<dyn ObjectStore>) -> Result<()> {
        for premise in self.all() {
            if premise.is_untouched(objects).await? || premise.holds(objects, store).await? {
                continue;
            }
            tokio::time::sleep(SECOND_LOOK_AFTER).await;
            if !premise.holds(objects, store).await? {
                return Err(SourceError::Redefined(objects.address(&premise.folder)).into());
            }
        }
        Ok(())
    }

    fn all(&self) -> impl Iterator<Item = &ArrayFingerprint> {
        self.variable.iter().chain(self.coordinates.iter().map(|(_, premise)| premise))
    }
}

impl ArrayFingerprint {
    pub fn of(array: &ArrayDescription) -> Self {
        Self {
            folder: array.folder.clone(),
            format: array.format(),
            documents: array.documents.clone(),
            meaning: meaning(array, array.shape()),
            least_shape: array.shape().to_vec(),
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

    async fn holds(&self, objects: &ObjectReader, store: &Arc<dyn ObjectStore>) -> Result<bool> {
        match with_retries(|| self.reads_alike(objects, store)).await {
            // What is malformed or corrupt may mean anything.
            Err(Error::Source(_) | Error::Storage(gridshift_storage::Error::Changing(_))) => {
                Ok(false)
            }
            verdict => verdict,
        }
    }

    /// Whether the store still says the same of every chunk that was planned with.
    async fn reads_alike(
        &self,
        objects: &ObjectReader,
        store: &Arc<dyn ObjectStore>,
    ) -> Result<bool> {
        let array = metadata::describe(objects, self.format, &self.folder).await?;
        let Some(array) = array.filter(|array| self.describes(array)) else { return Ok(false) };
        let storage = Arc::new(AsyncObjectStore::new(Arc::clone(store)));
        let path = format!("/{}", self.folder);
        let labels = LabelArray::new_with_metadata(storage, &path, array.metadata)
            .map_err(|error| SourceError::malformed(&array.object, error))?;
        let alike = self.labels.are_in(&labels).await;
        alike.map_err(|error| SourceError::reading(&objects.address(&self.folder), error))
    }

    fn describes(&self, array: &ArrayDescription) -> bool {
        let mut lengths = array.shape().iter().zip(&self.least_shape);
        lengths.all(|(now, least)| now >= least)
            && meaning(array, &self.least_shape) == self.meaning
    }
}

/// A hash of all in the metadata that decides what the bytes of a chunk within `shape` stand for.
fn meaning(array: &ArrayDescription, shape: &[u64]) -> u64 {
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
    xxh3_64(json!([metadata, array.dims, attributes]).to_string().as_bytes())
}
