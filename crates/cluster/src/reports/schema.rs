//! The metadata and coordinates that a request would write, without running it.
//!
//! The Python package opens them as a result without data. So a lazy array has the shape, the
//! coordinates and the attributes that its result will have (journal 145).

use std::collections::BTreeMap;

use base64::{Engine, prelude::BASE64_STANDARD};
use gridshift_formats::{Catalog, CatalogQuery, label_digests, local_files, preview};
use gridshift_plan::{LogicalPlan, PhysicalPlan, recipes};
use gridshift_storage::Location;
use serde_json::{Value, json};

use super::Reporter;
use crate::Error;

impl Reporter<'_> {
    /// The objects that `request` would write before any data, and the digests of its labels.
    pub async fn schema(&self, source: &Location, request: &LogicalPlan) -> Result<Value, Error> {
        let (catalog, plan) = self.open_with_gaps(source, request).await?;
        // The digests come first, so that a coordinate which changes meanwhile fails its pin.
        let digests = label_digests(&*catalog, request).await?;
        let objects = in_base64(preview(&*catalog, &plan).await?);
        Ok(json!({ "objects": objects, "label_digests": digests }))
    }

    /// The recipes by which a series of NetCDF files is continued.
    pub async fn recipes(&self, source: &Location, request: &LogicalPlan) -> Result<Value, Error> {
        let (catalog, _) = self.open_with_gaps(source, request).await?;
        let found = recipes(&source.to_string(), catalog.dataset(), request)?;
        Ok(json!({ "recipes": found, "others": catalog.schema().other_attributes }))
    }

    /// The files on a file system that `request` reads.
    pub async fn files(&self, source: &Location, request: &LogicalPlan) -> Result<Value, Error> {
        let mut files = local_files(self.stores, source, &self.access).await?;
        for other in request.other_sources() {
            let other: Location = other.parse()?;
            let other = if source.is_confined() { other.confined() } else { other };
            files.extend(local_files(self.stores, &other, &self.access).await?);
        }
        Ok(json!({ "files": files }))
    }

    /// Opens and plans `request`, even if its sources have gaps in time. Nothing is computed, and a
    /// later selection may yet avoid them.
    pub async fn open_with_gaps(
        &self,
        source: &Location,
        request: &LogicalPlan,
    ) -> Result<(Box<dyn Catalog>, PhysicalPlan), Error> {
        let mut query = CatalogQuery::from(request);
        query.sources_with_gaps =
            query.other_sources.keys().cloned().map(Some).chain([None]).collect();
        let catalog = self.open(source, query).await?;
        let plan = PhysicalPlan::new(catalog.dataset(), request)?;
        Ok((catalog, plan))
    }
}

/// The `objects` of a result by their keys, in a form that JSON can hold.
pub fn in_base64(objects: Vec<(String, impl AsRef<[u8]>)>) -> BTreeMap<String, String> {
    objects.into_iter().map(|(key, bytes)| (key, BASE64_STANDARD.encode(bytes))).collect()
}
