//! One catalog of all the sources of a plan (journal 136).

use std::collections::{BTreeMap, BTreeSet};

use async_trait::async_trait;
use gridshift_grid::{AxisChunks, Region};
use gridshift_plan::{SCALAR_AXIS, qualified_name, split_qualified_name};
use gridshift_storage::{Location, without_secrets};

use crate::{
    Catalog, CatalogQuery, Coordinate, CoordinateValues, Result, SourceArray, SourceSchema,
    cf::{coordinates::coordinates_by_variable, labels},
};

/// The sources of a plan, whose variables, labels and coordinates each have a [`qualified_name`].
/// It also tells the planner which coordinates each variable has.
#[derive(Default)]
pub(crate) struct JoinedCatalog {
    /// Each source, by the name that its scans give it.
    sources: BTreeMap<Option<String>, Box<dyn Catalog>>,
    schema: SourceSchema,
    /// The location of the job's own source, without what may be secret.
    name: String,
}

impl JoinedCatalog {
    pub fn new(location: &Location) -> Self {
        let text = location.to_string();
        // The query of synthetic data says what they are.
        let name = if text.starts_with("synth://") { text } else { without_secrets(&text) };
        Self { name, ..Self::default() }
    }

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
        for scalar in all.dataset.variables.values_mut().filter(|added| added.dims.is_empty()) {
            (scalar.dims, scalar.shape) = (vec![SCALAR_AXIS.into()], vec![1]);
            scalar.chunks = vec![AxisChunks::regular(1, 1)];
        }
        extend(&mut all.dataset.coordinates, source, &coordinates_by_variable(added));
        extend(&mut all.dataset.labels, source, &added.dataset.labels);
        extend(&mut all.dataset.duration_units, source, &added.dataset.duration_units);
        extend(&mut all.dataset.units, source, &added.dataset.units);
        extend(&mut all.variable_attributes, source, &added.variable_attributes);
        extend(&mut all.coordinates, source, &added.coordinates);
        if source.is_none() {
            // These describe a source as a whole. A result has those of the job's own.
            all.attributes.clone_from(&added.attributes);
            all.faulty.clone_from(&added.faulty);
            (all.left_out, all.places) = (added.left_out.clone(), added.places.clone());
        }
        self.sources.insert(source.map(String::from), catalog);
    }

    /// Reads the labels of the auxiliary and scalar coordinates that `query` may make an index.
    pub async fn read_new_indexes(&mut self, query: &CatalogQuery) -> Result<()> {
        let (dataset, mut wanted) = (&self.schema.dataset, BTreeSet::new());
        for (variable, coordinates) in &dataset.coordinates {
            let (source, variable) = split_qualified_name(variable);
            let other = source.and_then(|source| query.other_sources.get(source));
            let is_needed = match other {
                Some(variables) => variables.contains(variable),
                None => source.is_some() || query.includes(variable),
            };
            let indexes = coordinates.iter().filter(|coordinate| {
                is_needed
                    && coordinate.is_attached
                    && coordinate.dims.len() <= 1
                    && query.new_indexes.contains(&coordinate.name)
            });
            wanted.extend(indexes.map(|index| qualified_name(source, &index.name)));
        }
        for (name, variable) in &dataset.variables {
            for dim in &variable.dims {
                wanted.remove(&qualified_name(split_qualified_name(name).0, dim));
            }
        }
        for name in wanted {
            let Coordinate { shape, encoding, attributes, .. } = &self.schema.coordinates[&name];
            let all = Region(shape.iter().map(|&len| 0..len).collect());
            let values = self.read_coordinate(&name, &all).await?;
            if let Ok(Some(labels)) = labels::of_values(values, encoding.as_ref(), attributes) {
                self.schema.dataset.labels.insert(name, labels);
            }
        }
        Ok(())
    }

    /// The catalog that has `name`, and what it calls that.
    fn find<'a>(&self, name: &'a str) -> (&dyn Catalog, &'a str) {
        let (source, name) = split_qualified_name(name);
        (&*self.sources[&source.map(String::from)], name)
    }
}

#[async_trait]
impl Catalog for JoinedCatalog {
    fn name(&self) -> Option<&str> {
        Some(&self.name)
    }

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
