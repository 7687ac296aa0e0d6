//! Which of a source's coordinates belong to each of its variables (CF conventions, section 5).

use std::collections::{BTreeMap, BTreeSet};

use gridshift_grid::{SourceCoordinate, Variable};

use super::attributes::{self, OWN_LABEL};
use crate::{Attributes, Coordinate, SourceSchema};

/// The names under which xESMF stores the edges of cells. No attribute refers to them.
pub(crate) const XESMF_EDGES: [&str; 4] = ["lat_b", "lon_b", "latitude_b", "longitude_b"];

/// The coordinates of each variable of `schema`: those that xarray attaches to it, and those that its
/// attributes name.
pub(crate) fn coordinates_by_variable(
    schema: &SourceSchema,
) -> BTreeMap<String, Vec<SourceCoordinate>> {
    // xarray attaches what any `coordinates` attribute names to all variables that have its dimensions.
    let attributes = schema.variable_attributes.values().chain([&schema.attributes]);
    let auxiliary: BTreeSet<_> = attributes.flat_map(attributes::coordinates).collect();
    let variables = &schema.dataset.variables;
    let data_dims = variables.values().flat_map(|variable| &variable.dims);
    let labelled: BTreeSet<_> =
        data_dims.filter(|dim| schema.coordinates.contains_key(*dim)).collect();
    let of_variable = |(name, variable): (&String, &Variable)| {
        // Bounds and the like may have dimensions of their own, but not another variable's time or level.
        let fits = |Coordinate { dims, shape, .. }: &Coordinate| {
            !shape.contains(&0)
                && dims.iter().all(|dim| variable.dims.contains(dim) || !labelled.contains(dim))
        };
        let is_attached = |name: &str, Coordinate { dims, .. }: &Coordinate| {
            (*dims == [name] || auxiliary.contains(name))
                && dims.iter().all(|dim| variable.dims.contains(dim))
        };
        let own_attributes = &schema.variable_attributes[name];
        let referenced = references(own_attributes);
        let mut found = Vec::new();
        for (name, coordinate) in schema.coordinates.iter().filter(|(_, stored)| fits(stored)) {
            let (is_attached, is_referenced) =
                (is_attached(name, coordinate), referenced.contains(name.as_str()));
            if is_attached || is_referenced {
                let named = references(&coordinate.attributes).into_iter();
                let named = named.filter_map(|name| schema.coordinates.get_key_value(name));
                let named = named.chain(xesmf_edges(schema, name, coordinate));
                let bounds = named.filter(|(_, bounds)| fits(bounds)).map(described).collect();
                found.push(SourceCoordinate {
                    bounds,
                    is_attached,
                    is_referenced,
                    ..described((name, coordinate))
                });
            }
        }
        found.extend(own_attributes.iter().filter_map(|(key, label)| {
            let (name, own_label) = (key.strip_prefix(OWN_LABEL)?.into(), Some(label.as_f64()?));
            Some(SourceCoordinate { name, own_label, ..SourceCoordinate::default() })
        }));
        (name.clone(), found)
    };
    variables.iter().map(of_variable).collect()
}

/// xESMF's edges of the cells of `centres`, which have this `name`. As in xarray, no selection cuts them.
fn xesmf_edges<'a>(
    schema: &'a SourceSchema,
    name: &str,
    centres: &Coordinate,
) -> Option<(&'a String, &'a Coordinate)> {
    let edges = XESMF_EDGES.into_iter().find(|edges| edges.strip_suffix("_b") == Some(name))?;
    schema.coordinates.get_key_value(edges).filter(|(_, edges)| {
        centres.dims.len() == 1 && edges.dims.len() == 1 && edges.shape > centres.shape
    })
}

/// The arrays that these attributes name, other than as coordinates.
fn references(attributes: &Attributes) -> BTreeSet<&str> {
    let keys = attributes::REFERENCES.iter().filter(|key| **key != "coordinates");
    keys.flat_map(|key| attributes::named_by(attributes, key)).collect()
}

fn described((name, Coordinate { dims, shape, .. }): (&String, &Coordinate)) -> SourceCoordinate {
    let (name, dims, shape) = (name.clone(), dims.clone(), shape.clone());
    SourceCoordinate { name, dims, shape, ..SourceCoordinate::default() }
}
