//! What a source holds, in the same terms for every format.

use std::collections::{BTreeMap, BTreeSet};

use gridshift_failure::{Flag, message};
use gridshift_grid::{Dataset, InvalidRequest, Labels, Variable};

use crate::{
    CatalogQuery, Coordinate, Result,
    cf::{
        decode::{coordinate_names, has_duration_units},
        units,
    },
};

/// Why a variable of text is left out.
pub(crate) const HOLDS_TEXT: &str = "it holds text";

/// The attributes of a dataset or of an array.
pub type Attributes = serde_json::Map<String, serde_json::Value>;

/// The variables, coordinates and attributes of a source: an xarray `Dataset` without its values.
#[derive(Clone, Debug, Default)]
pub struct SourceSchema {
    /// The data variables that can be processed, and the labels of the queried ones' dimensions.
    pub dataset: Dataset,
    /// The dataset's own attributes.
    pub attributes: Attributes,
    /// Those of each other source of the plan, by the name that its scans give it.
    pub other_attributes: BTreeMap<String, Attributes>,
    /// The attributes of each variable in `dataset`, as xarray would write them in Zarr v3. For
    /// example, a Zarr v2 fill value has become `_FillValue`, in base64 for floats.
    pub variable_attributes: BTreeMap<String, Attributes>,
    /// The coordinates of all variables.
    pub coordinates: BTreeMap<String, Coordinate>,
    /// The arrays that cannot be processed, each with the reason. A request for all variables is refused.
    pub left_out: BTreeMap<String, String>,
    /// The dimensions of those of `left_out` that hold text. As in xarray, a mean along one drops the text.
    pub text_dims: BTreeMap<String, Vec<String>>,
    /// The place of each variable, in a format that keeps their order.
    pub places: BTreeMap<String, usize>,
}

impl SourceSchema {
    /// Notes that the source has its variables in the order in which they first appear in `names`.
    pub fn note_order<'a>(&mut self, names: impl IntoIterator<Item = &'a String>) {
        for name in names {
            if !self.places.contains_key(name) {
                self.places.insert(name.clone(), self.places.len());
            }
        }
    }

    /// The names of the variables in xarray's order. Zarr keeps none, and its consolidated metadata
    /// is sorted by name whatever the case.
    pub fn variables_in_order(&self) -> Vec<&String> {
        let mut names: Vec<_> = self.dataset.variables.keys().collect();
        // The parts of a concatenated variable.
        names.retain(|name| !name.contains('/'));
        names.sort_by_cached_key(|name| (self.places.get(*name), name.to_lowercase()));
        names
    }

    /// The variables that have an [array](crate::Catalog::array): all but those made of others.
    pub fn stored_variables(&self) -> impl Iterator<Item = (&String, &Variable)> {
        self.dataset
            .variables
            .iter()
            .filter(|(name, _)| !self.dataset.concatenations.contains_key(*name))
    }

    /// Leaves out an array that no request needs, and that has this `fault`.
    pub(crate) fn add_faulty(&mut self, name: &str, fault: &impl ToString) {
        self.left_out.insert(name.into(), fault.to_string());
    }

    /// Leaves out a variable of text that has these `dims`.
    pub(crate) fn add_text(&mut self, name: &str, dims: Vec<String>) {
        self.left_out.insert(name.into(), HOLDS_TEXT.into());
        self.text_dims.insert(name.into(), dims);
    }

    /// Notes that a copy of all variables lacks the group `name`.
    pub(crate) fn omit_group(&mut self, name: &str) {
        self.dataset.omitted.insert(name.into(), "it is a group, and a source of its own");
    }

    /// Notes that a copy of all variables lacks those of the `coordinates` that label a dimension
    /// which nothing else has.
    pub(crate) fn omit_unused(&mut self, coordinates: &[(&String, &Coordinate)]) {
        let (labels, others): (Vec<_>, Vec<_>) =
            coordinates.iter().copied().partition(|(name, own)| own.dims == [name.as_str()]);
        let of_variables = self.dataset.variables.values().map(|own| &own.dims);
        let used: BTreeSet<_> =
            of_variables.chain(others.iter().map(|(_, own)| &own.dims)).flatten().collect();
        let named: BTreeSet<_> =
            self.variable_attributes.values().flat_map(coordinate_names).collect();
        for (name, _) in labels {
            if !used.contains(name) && !named.contains(name.as_str()) {
                self.dataset.omitted.insert(name.clone(), "no variable has this dimension");
            }
        }
    }

    /// See [`Dataset::lost_coordinates`].
    pub(crate) fn lost_coordinates(&self) -> BTreeMap<String, Vec<String>> {
        let lost_of = |(name, attributes): (&String, &Attributes)| {
            let dims = self.dataset.variables.get(name)?.dims.iter().map(String::as_str);
            let own: BTreeSet<_> = coordinate_names(attributes).chain(dims).collect();
            let readable = own.iter().filter_map(|name| self.coordinates.get(*name));
            let bounds = readable.flat_map(|found| coordinate_names(&found.attributes));
            let warnings = own.iter().copied().chain(bounds).filter_map(|name| {
                let reason = self.left_out.get(name)?;
                Some(format!("the coordinate {name} is not carried over: {reason}"))
            });
            Some((name.clone(), warnings.collect()))
        };
        let all = self.variable_attributes.iter().filter(|_| !self.left_out.is_empty());
        all.filter_map(lost_of).collect()
    }

    /// Refuses a `query` for all variables if its result would lack one that xarray's has.
    pub(crate) fn check_none_is_left_out(&self, query: &CatalogQuery) -> Result<()> {
        let Some(averaged) = &query.dims_that_drop_text else { return Ok(()) };
        let drops_text = |dim: &String| {
            let is_time = matches!(self.dataset.labels.get(dim), Some(Labels::Times(_)));
            averaged.contains(&Some(dim.clone())) || is_time && averaged.contains(&None)
        };
        let is_lacking = |name: &String| {
            !self.text_dims.get(name).is_some_and(|dims| dims.iter().any(drops_text))
        };
        let Some((name, reason)) = self.left_out.iter().find(|(name, _)| is_lacking(name)) else {
            return Ok(());
        };
        let advice = message!["name the other variables with ", Flag::Var];
        Err(InvalidRequest::variable(name, format!("cannot be read: {reason}"), advice).into())
    }

    /// Adds a data variable.
    pub fn add_variable(&mut self, name: &str, variable: Variable, attributes: Attributes) {
        self.dataset.variables.insert(name.to_owned(), variable);
        self.variable_attributes.insert(name.to_owned(), attributes);
    }

    /// Adds a coordinate. Refuses the request if `query` names it as a variable.
    pub fn add_coordinate(
        &mut self,
        name: &str,
        coordinate: Coordinate,
        query: &CatalogQuery,
    ) -> Result<()> {
        if let Some(units) = coordinate.attributes.get("units").and_then(|units| units.as_str()) {
            self.dataset.units.insert(name.into(), units.into());
            if has_duration_units(&coordinate.attributes) {
                self.dataset.duration_units.insert(name.into(), units.into());
            }
        }
        if query.names(name) {
            let advice = "name a data variable, and its coordinates are carried over with it";
            return Err(InvalidRequest::variable(name, "is a coordinate", advice).into());
        }
        self.coordinates.insert(name.to_owned(), coordinate);
        Ok(())
    }

    /// Refuses the request if a variable has other units than `query` requires (journal 983).
    pub(crate) fn check_units(&self, query: &CatalogQuery) -> Result<()> {
        for (name, required) in &query.required_units {
            let Some(attributes) = self.variable_attributes.get(name) else { continue };
            let units = attributes.get("units").and_then(|units| units.as_str());
            if !units.is_some_and(|units| units::are_same(units, required)) {
                let found = units.map_or("no units".into(), |units| format!("the units `{units}`"));
                let problem = format!("has {found}, and the plan was made for `{required}`");
                let advice = "open this source in Python, and make the plan anew";
                return Err(InvalidRequest::variable(name, problem, advice).into());
            }
        }
        Ok(())
    }

    /// Each dimension of the variables that `query` needs, with each length that it has among them.
    pub fn queried_dims(&self, query: &CatalogQuery) -> BTreeSet<(String, u64)> {
        let queried = self.dataset.variables.iter().filter(|(name, _)| query.includes(name));
        queried.flat_map(|(_, array)| array.dims.iter().cloned().zip(array.shape.clone())).collect()
    }
}
