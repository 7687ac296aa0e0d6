//! One catalog of all the sources of a plan (journal 136).

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use async_trait::async_trait;
use gridshift_grid::{AxisChunks, FileGap, InvalidRequest, Region, SourceCoordinate};
use gridshift_plan::{SCALAR_AXIS, qualified_name, split_qualified_name};
use gridshift_storage::Location;

use crate::{
    Catalog, CatalogQuery, Coordinate, CoordinateValues, Result, SourceArray, SourceSchema,
    cf::{coordinates::coordinates_by_variable, labels, time_axis},
};

/// The sources of a plan, whose variables, labels and coordinates each have a [`qualified_name`].
/// It also tells the planner which coordinates each variable has.
#[derive(Default)]
pub(crate) struct JoinedCatalog {
    /// Each source, by the name that its scans give it.
    sources: BTreeMap<Option<String>, Box<dyn Catalog>>,
    /// The source and the own name of each part of a concatenated variable, and of each auxiliary
    /// coordinate that stands in for a dimension's labels.
    aliases: BTreeMap<String, (Option<String>, String)>,
    schema: SourceSchema,
    /// The location of the job's own source. A URL with credentials is no [`Location`].
    name: String,
}

impl JoinedCatalog {
    pub fn new(location: &Location) -> Self {
        Self { name: location.to_string(), ..Self::default() }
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
        for (name, concatenated) in &added.dataset.concatenations {
            let mut concatenated = concatenated.clone();
            for part in &mut concatenated.parts {
                let own = std::mem::replace(part, qualified_name(source, part));
                all.dataset.coordinates.remove(part);
                self.aliases.insert(part.clone(), (source.map(String::from), own));
            }
            all.dataset.concatenations.insert(qualified_name(source, name), concatenated);
        }
        extend(&mut all.dataset.labels, source, &added.dataset.labels);
        extend(&mut all.dataset.duration_units, source, &added.dataset.duration_units);
        extend(&mut all.dataset.file_gaps, source, &added.dataset.file_gaps);
        extend(&mut all.dataset.lost_coordinates, source, &added.lost_coordinates());
        extend(&mut all.dataset.units, source, &added.dataset.units);
        extend(&mut all.variable_attributes, source, &added.variable_attributes);
        extend(&mut all.coordinates, source, &added.coordinates);
        if let Some(source) = source {
            all.other_attributes.insert(source.into(), added.attributes.clone());
        } else {
            // These describe a source as a whole. A result has those of the job's own.
            all.attributes.clone_from(&added.attributes);
            all.dataset.omitted.clone_from(&added.dataset.omitted);
            all.text_dims.clone_from(&added.text_dims);
            (all.left_out, all.places) = (added.left_out.clone(), added.places.clone());
        }
        self.sources.insert(source.map(String::from), catalog);
    }

    /// Notes the gaps at the seams of the `query`'s concatenations, as a source does those between its files.
    pub fn note_gaps_at_seams(&mut self, query: &CatalogQuery) -> Result<()> {
        let dataset = &mut self.schema.dataset;
        for (concat, sources) in &query.concatenations_with_gaps {
            let gaps = concat.gaps.iter().map(|gap| gap.along(&concat.dim));
            let gaps: Arc<[FileGap]> = gaps.collect::<Result<_, InvalidRequest>>()?;
            for variable in dataset.variables.keys() {
                let source = split_qualified_name(variable).0.map(String::from);
                if sources.contains(&source) && !query.sources_with_gaps.contains(&source) {
                    (dataset.file_gaps.entry(variable.clone()))
                        .and_modify(|known| *known = [&known[..], &gaps[..]].concat().into())
                        .or_insert_with(|| Arc::clone(&gaps));
                }
            }
        }
        Ok(())
    }

    /// Labels each dimension of the job's own source that `query` takes for time, and whose dates are an
    /// auxiliary coordinate, with those dates. Any other request sees it as xarray does (journal 1640).
    pub async fn label_times(&mut self, query: &CatalogQuery) -> Result<()> {
        let (schema, mut wanted) = (self.sources[&None].schema(), BTreeMap::new());
        for (name, variable) in
            schema.dataset.variables.iter().filter(|(name, _)| query.includes(name))
        {
            let all = schema.coordinates.iter().map(|(name, found)| (name.as_str(), found));
            let dated = all.filter(|(_, found)| time_axis::has_date_units(&found.attributes));
            let described = (&variable.dims[..], &schema.variable_attributes[name]);
            let axes = time_axis::find(described, dated, |dim| schema.coordinates.get(dim));
            let Some(time) = axes.first() else { continue };
            let Some(dim) = time.dim.filter(|dim| *dim != time.coordinate) else { continue };
            if query.assigned_first.contains(dim) {
                continue;
            }
            let is_time = [None, Some(dim.into())].iter().any(|dim| query.time_dims.contains(dim));
            // Labels of its own keep their meaning.
            let is_selected = query.selected_dims.contains(dim);
            if if is_selected { !schema.coordinates.contains_key(dim) } else { is_time } {
                wanted
                    .entry(dim.to_owned())
                    .or_insert_with(BTreeSet::new)
                    .insert(time.coordinate.to_owned());
            }
        }
        for (dim, mut names) in wanted {
            let name = names.pop_first().expect("a name has been added");
            if let Some(other) = names.first() {
                let problem = format!("and {other} are two times along {dim}");
                let advice = "ask for the variables of one at a time";
                return Err(InvalidRequest::variable(&name, problem, advice).into());
            }
            self.label_with(&dim, name).await?;
        }
        Ok(())
    }

    /// Makes a copy of the coordinate `name` that of the dimension `dim`.
    async fn label_with(&mut self, dim: &str, name: String) -> Result<()> {
        let mut coordinate = self.schema.coordinates[&name].clone();
        coordinate.attributes.remove("bounds");
        let Coordinate { dims, shape, attributes, encoding } = coordinate.clone();
        let all = Region(shape.iter().map(|&len| 0..len).collect());
        let values = self.read_coordinate(&name, &all).await?;
        let labels = match labels::of_values(values, encoding.as_ref(), &attributes) {
            Ok(Some(labels)) => labels,
            Err(labels::Undecodable::Dates(invalid)) => return Err(invalid.into()),
            _ => return Ok(()),
        };
        let own = SourceCoordinate {
            name: dim.into(),
            dims,
            shape,
            is_attached: true,
            ..Default::default()
        };
        let dataset = &mut self.schema.dataset;
        for (variable, coordinates) in &mut dataset.coordinates {
            if dataset.variables[variable].dims.iter().any(|own| own == dim) {
                coordinates.retain(|coordinate| coordinate.name != dim);
                coordinates.push(own.clone());
            }
        }
        dataset.labels.insert(dim.into(), labels);
        self.schema.coordinates.insert(dim.into(), coordinate);
        self.aliases.insert(dim.into(), (None, name));
        Ok(())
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
    fn find<'a>(&'a self, name: &'a str) -> (&'a dyn Catalog, &'a str) {
        if let Some((source, own)) = self.aliases.get(name) {
            return (&*self.sources[source], own);
        }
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
