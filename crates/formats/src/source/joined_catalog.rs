//! One catalog of all the sources of a plan (journal 136).

use std::collections::BTreeMap;

use async_trait::async_trait;
use gridshift_grid::Region;
use gridshift_plan::qualified_name;
use gridshift_storage::Location;

use crate::{
    Catalog, CoordinateValues, Result, SourceArray, SourceSchema,
    cf::coordinates::coordinates_by_variable,
};

/// The job's own source, and others whose variables, labels and coordinates have a [`qualified_name`].
/// It also tells the planner which coordinates each variable has.
pub(crate) struct JoinedCatalog {
    own: Box<dyn Catalog>,
    others: BTreeMap<String, Box<dyn Catalog>>,
    schema: SourceSchema,
}

impl JoinedCatalog {
    pub fn new(own: Box<dyn Catalog>) -> Self {
        let mut schema = own.schema().clone();
        schema.dataset.coordinates = coordinates_by_variable(&schema);
        Self { schema, own, others: BTreeMap::new() }
    }

    pub fn add(&mut self, source: &str, catalog: Box<dyn Catalog>) {
        fn extend<T: Clone>(
            all: &mut BTreeMap<String, T>,
            source: &str,
            own: &BTreeMap<String, T>,
        ) {
            all.extend(
                own.iter().map(|(name, it)| (qualified_name(Some(source), name), it.clone())),
            );
        }
        let (all, own) = (&mut self.schema, catalog.schema());
        extend(&mut all.dataset.variables, source, &own.dataset.variables);
        extend(&mut all.dataset.coordinates, source, &coordinates_by_variable(own));
        extend(&mut all.dataset.labels, source, &own.dataset.labels);
        extend(&mut all.dataset.duration_units, source, &own.dataset.duration_units);
        extend(&mut all.variable_attributes, source, &own.variable_attributes);
        extend(&mut all.coordinates, source, &own.coordinates);
        self.others.insert(source.into(), catalog);
    }

    /// The catalog that has `name`, and what it calls that.
    fn find<'a>(&self, name: &'a str) -> (&dyn Catalog, &'a str) {
        let other =
            name.rsplit_once('/').and_then(|(source, own)| Some((self.others.get(source)?, own)));
        let (catalog, name) = other.unwrap_or((&self.own, name));
        (&**catalog, name)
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
        let all = self.others.values().chain([&self.own]);
        all.flat_map(|catalog| catalog.coordinate_objects()).collect()
    }
}
