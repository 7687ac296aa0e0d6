//! Zarr stores as the files of a set. Each keeps its own catalog, and is an array by itself.

use std::{collections::BTreeSet, sync::Arc};

use async_trait::async_trait;
use gridshift_grid::{AxisChunks, Labels, Region, Variable};
use gridshift_storage::{Location, StoreProvider, Version};
use zarrs::array::ArrayBytes;

use super::{
    catalog::FileSetCatalog,
    file::{DataFile, FileCoordinate, FileVariable, Part, Unreadable, Values},
    format::{FileFormat, Sequence},
};
use crate::{
    Attributes, Catalog, CatalogQuery, Coordinate, Error, Result, SourceArray,
    cf::{labels, time_axis},
};

/// Opened stores, each with its address.
pub(crate) struct Stores<'a> {
    pub provider: &'a dyn StoreProvider,
    pub catalogs: Vec<(Location, Box<dyn Catalog>)>,
}

impl Stores<'_> {
    /// What a store with this `outline` must be opened with, to be joined for `query`. The join needs
    /// the labels of all variables, also to describe them. A store that lacks a queried variable must
    /// give its dates too, or that period would vanish unnoticed.
    pub fn query(outline: &dyn Catalog, query: &CatalogQuery) -> CatalogQuery {
        let variables = &outline.dataset().variables;
        let needs_all = query.variables.as_ref().is_some_and(|names| {
            names.is_empty() || names.iter().any(|name| !variables.contains_key(name))
        });
        let sound = variables.keys().filter(|_| needs_all);
        let mut query = query.clone();
        query.variables.iter_mut().for_each(|names| names.extend(sound.clone().cloned()));
        query
    }

    /// Whether a store has dates that only a join restates, so that it is opened as a set of one.
    pub fn restates_dates(catalog: &dyn Catalog) -> bool {
        catalog.coordinates().values().any(|found| time_axis::has_absolute_units(&found.attributes))
    }

    /// Joins the stores, of which there is at least one.
    pub async fn join(self, query: &CatalogQuery) -> Result<FileSetCatalog> {
        let mut files = Vec::new();
        for (address, catalog) in &self.catalogs {
            files.push(contents(address, &**catalog, &Self::query(&**catalog, query)).await?);
        }
        let mut joined = FileSetCatalog::new(&self, files, query).await?;
        let objects = self.catalogs.iter().flat_map(|(_, catalog)| catalog.coordinate_objects());
        joined.coordinate_objects = objects.collect();
        Ok(joined)
    }
}

/// The variables of `catalog` that `query` needs, and the values of their coordinates.
async fn contents(
    address: &Location,
    catalog: &dyn Catalog,
    query: &CatalogQuery,
) -> Result<DataFile> {
    let schema = catalog.schema();
    let mut file = DataFile::new(&address.to_string(), address.clone(), Version::ABSENT);
    file.attributes = schema.attributes.clone();
    for (name, Variable { dims, shape, chunks, encoding, .. }) in &schema.dataset.variables {
        let or_scalar = |lengths: Vec<u64>| if dims.is_empty() { vec![1] } else { lengths };
        let variable = FileVariable {
            dims: dims.clone(),
            shape: or_scalar(shape.clone()),
            chunk_shape: or_scalar(chunks.iter().map(AxisChunks::longest).collect()),
            stored: None,
            encoding: encoding.clone(),
            attributes: Arc::new(schema.variable_attributes[name].clone()),
            digest: 0.into(),
        };
        file.variables.insert(name.clone(), Ok(variable.into()));
    }
    for (name, reason) in &schema.left_out {
        let text = schema.text_dims.get(name).cloned().map(Unreadable::Text);
        let fault = text.unwrap_or_else(|| Unreadable::Unsupported(reason.clone()));
        file.variables.insert(name.clone(), Err(fault));
    }
    let dims: BTreeSet<_> = schema.queried_dims(query).into_iter().map(|(dim, _)| dim).collect();
    let names: Vec<_> = schema.coordinates.keys().map(String::as_str).collect();
    let mut all: Vec<_> =
        schema.coordinates.values().map(|found| found.attributes.clone()).collect();
    time_axis::inherit_date_units(&names, &mut all);
    for ((name, coordinate), attributes) in schema.coordinates.iter().zip(all) {
        let is_scalar = coordinate.dims.is_empty() && !dims.is_empty();
        if is_scalar || coordinate.dims.iter().any(|dim| dims.contains(dim)) {
            let Coordinate { dims, shape, .. } = coordinate.clone();
            let found = values(catalog, name, coordinate).await?.and_then(|values| {
                FileCoordinate::new(dims, shape, values, attributes).map(Arc::new)
            });
            file.coordinates.insert(name.clone(), found);
        }
    }
    Ok(file)
}

/// All values of the `coordinate` called `name`, or why they cannot be joined.
async fn values(
    catalog: &dyn Catalog,
    name: &str,
    coordinate: &Coordinate,
) -> Result<Result<Values, String>, Error> {
    let all = Region(coordinate.shape.iter().map(|&len| 0..len).collect());
    let values = catalog.read_coordinate(name, &all).await?;
    if let (Some(encoding), ArrayBytes::Fixed(bytes)) = (&coordinate.encoding, &values.bytes) {
        return Ok(Ok(Values::Numbers(encoding.dtype, bytes.to_vec())));
    }
    Ok(match labels::of_values(values, None, &coordinate.attributes) {
        Ok(Some(Labels::Text(texts))) => Ok(Values::Strings(texts)),
        _ => Err("it holds neither numbers nor text".into()),
    })
}

#[async_trait]
impl FileFormat for Stores<'_> {
    fn has_sequences(&self) -> bool {
        false
    }

    fn array(
        &self,
        (name, _): (&str, usize),
        sequence: &Sequence,
        warnings: &[String],
        _: &CatalogQuery,
    ) -> Result<(Variable, Attributes, SourceArray, u128)> {
        for warning in warnings {
            tracing::warn!("{warning}");
        }
        let catalog = &*self.catalogs[sequence.parts[0].0.file.number].1;
        // The join may have renamed a dimension.
        let variable =
            Variable { dims: sequence.dims.clone(), ..catalog.dataset().variables[name].clone() };
        let attributes = catalog.variable_attributes(name).clone();
        Ok((variable, attributes, catalog.array(name), catalog.storage_hash(name)))
    }

    async fn read(&self, part: Part<'_>, name: &str, region: &Region) -> Result<Vec<u8>> {
        // A scalar has no axis in Zarr.
        let region = Region(region.0[..part.variable.dims.len()].into());
        let values = self.catalogs[part.file.number].1.read_variable(self.provider, name, &region);
        let problem = "a Zarr store repeats it, and files are not compared with stores";
        values.await?.ok_or_else(|| part.file.unsupported(name, problem))
    }
}
