//! One variable of a set of NetCDF files, as it is described to the nodes that read it.

use std::sync::Arc;

use async_trait::async_trait;
use futures::{StreamExt, stream};
use gridshift_grid::Region;
use gridshift_plan::{AbsentChunks, View};
use gridshift_storage::{Location, ObjectReader, StoreProvider};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::index::{NetCdfFile, NetCdfIndexer};
use crate::{
    ArrayDescriptor, Error, Result, Source, SourceError,
    files::{FileSource, Indexer},
    inputs::InputNames,
    references::{ReferenceReader, ReferencedArray, Segment},
    source::ChunkSource,
};

/// The [`ArrayDescriptor`] of a variable in NetCDF files.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NetCdfArray {
    pub(crate) source: FileSource,
    pub(super) variable: String,
    /// Tells the array from the others that its variable is joined from. It is 0 if there are none.
    pub(super) number: usize,
    pub(crate) array: ReferencedArray,
    pub(super) warnings: Vec<String>,
}

impl NetCdfArray {
    /// What all input chunks have in common. What differs from file to file is in their versions.
    pub(super) fn storage(&self) -> Value {
        // No `..` here: whoever adds a field must decide whether it changes what is read.
        let ReferencedArray { dtype, axis: _, steps, segments: _ } = &self.array;
        json!([dtype, steps])
    }

    /// The files that hold the array's segments.
    pub(crate) fn input_names(&self, stores: &dyn StoreProvider) -> Result<InputNames<'_>> {
        let (objects, segments) =
            (self.source.reader(stores)?, stream::iter(&*self.array.segments));
        Ok(segments.map(move |segment| Ok(objects.address(&segment.key))).boxed())
    }

    /// Drops the files that hold nothing of this `region` of a `view` of the array.
    pub(crate) fn restrict_to_view(&mut self, view: &View, region: &Region) {
        let joined = &view.0[self.array.axis];
        if let Some(indices) = &joined.indices {
            self.array.restrict_to(indices.window(region.0[joined.along].clone()).iter());
        }
    }

    /// The segments whose files no longer have the versions that they were planned with.
    async fn touched(&self, objects: &ObjectReader) -> Result<Vec<&Segment>> {
        let segments = &self.array.segments;
        let now =
            objects.versions(segments.iter().map(|segment| segment.key.clone()).collect()).await?;
        let touched = segments.iter().zip(now).filter(|(segment, now)| segment.version != *now);
        Ok(touched.map(|(segment, _)| segment).collect())
    }
}

#[async_trait]
impl ArrayDescriptor for NetCdfArray {
    fn location(&self) -> &Location {
        &self.source.location
    }

    fn identity(&self) -> String {
        let whole = json!(["netcdf", self.source.location, self.variable, self.storage()]);
        if self.number == 0 { whole } else { json!([whole, self.number]) }.to_string()
    }

    fn open(&self, stores: &dyn StoreProvider, absent: AbsentChunks) -> Result<Arc<dyn Source>> {
        let reader = ReferenceReader::new(self.array.clone(), &self.variable, absent)
            .map_err(|problem| SourceError::unsupported(self.location().clone(), problem))?;
        Ok(Arc::new(ChunkSource::new(self.source.reader(stores)?, reader, None)))
    }

    fn restrict(&mut self, region: &Region) {
        self.array.restrict(region);
    }

    fn warnings(&self) -> &[String] {
        &self.warnings
    }

    async fn is_untouched(&self, stores: &dyn StoreProvider) -> Result<bool> {
        Ok(self.touched(&self.source.reader(stores)?).await?.is_empty())
    }

    async fn check_unchanged(&self, stores: &dyn StoreProvider) -> Result<()> {
        let objects = self.source.reader(stores)?;
        for Segment { key, digest, .. } in self.touched(&objects).await? {
            let indexer = NetCdfIndexer::new("", &self.source.group);
            let now = match indexer.index(&objects, key).await {
                Ok(index) => indexer.load(&objects, key, &index),
                // A file that cannot be read may mean anything, so it counts as changed.
                Err(Error::Source(_) | Error::Storage(gridshift_storage::Error::Changing(_))) => {
                    None
                }
                Err(error) => return Err(error),
            };
            let mut digests = now.iter().flatten().filter_map(|NetCdfFile { contents, .. }| {
                Some(contents.digest(contents.variables.get(&self.variable)?.as_ref().ok()?))
            });
            if !digests.any(|now| now == *digest) {
                return Err(SourceError::Redefined(objects.address(key)).into());
            }
        }
        Ok(())
    }
}
