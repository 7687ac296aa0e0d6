//! One catalog of all the sources of a plan (journal 136).

use std::collections::BTreeMap;

use async_trait::async_trait;
use gridshift_grid::Region;
use gridshift_plan::{qualified_name, split_qualified_name};
use gridshift_storage::Location;

use crate::{
    Catalog, CoordinateValues, Result, SourceArray, SourceSchema,
    cf::coordinates::coordinates_by_variable,
};

/// The sources of a plan, whose variables, labels and coordinates each have a [`qualified_name`].
/// It also tells the planner which coordinates each variable has.
#[derive(Default)]
pub(crate) struct JoinedCatalog {
    /// Each source, by the name that its scans give it.
    sources: BTreeMap<Option<String>, Box<dyn Catalog>>,
    schema: SourceSchema,
}

impl JoinedCatalog {
    pub fn add(&mut self, source: Option<&str>, catalog: Box<dyn Catalog>) {
        fn extend<T: Clone>(
            all: &mut BTreeMap<String, T>,
            source: Option<&str>,
            added: &BTreeMap<String, T>,
        ) {
            all.extend(
                added.iter().map(|(name, item)| (qualified_name(source, name), item.clone())),
            );
        }
        let (all, added) = (&mut self.schema, catalog.schema());
        extend(&mut all.dataset.variables, source, &added.dataset.variables);
        extend(&mut all.dataset.coordinates, source, &coordinates_by_variable(added));
        extend(&mut all.dataset.labels, source, &added.dataset.labels);
        extend(&mut all.dataset.duration_units, source, &added.dataset.duration_units);
        extend(&mut all.variable_attributes, source, &added.variable_attributes);
        extend(&mut all.coordinates, source, &added.coordinates);
        if source.is_none() {
            // These describe a source as a whole. A result has those of the job's own.
            all.attributes.clone_from(&added.attributes);
            (all.left_out, all.places) = (added.left_out.clone(), added.places.clone());
        }
        self.sources.insert(source.map(String::from), catalog);
    }

    /// The catalog that has `name`, and what it calls that.
    fn find<'a>(&self, name: &'a str) -> (&dyn Catalog, &'a str) {
        let (source, name) = split_qualified_name(name);
        (&*self.sources[&source.map(String::from)], name)
    }
}

#[async_trait]
impl Catalog for JoinedCatalog {
    fn schema(&self) -> &SourceSchema {
        &self.schema
    }

    async fn read_coordinate(&self, name: &str, region: &Region) -> Result<CoordinateValues> {
        let (catalog, name) = self.find(name);
        catalog.read_coordinate(name, region).await
    }

    fn array(&self, name: &str) -> SourceArray {
        let (catalog, name) = self.find(name);
        catalog.array(name)
    }

    fn storage_hash(&self, name: &str) -> u128 {
        let (catalog, name) = self.find(name);
        catalog.storage_hash(name)
    }

    fn coordinate_objects(&self) -> Vec<Location> {
        self.sources.values().flat_map(|catalog| catalog.coordinate_objects()).collect()
    }
}
