//! What users see of an array: its dimensions in order, and its coordinates (journal 1020).
//!
//! Each array of a bound plan has a [`Schema`], and each operator changes it by one rule, which is
//! xarray's. The writer stores the schemas of the written arrays as they are.
//!
//! ```text
//!   Schema ─┬─ dims         time: 2, lon: 360
//!           └─ coordinates  time ─► view ─► periods of `time`
//!                           lat  ─► view ─► the source's `lat`, at index 40
//!                           area ─► view ─► common to ─┬─► view ─► the source's `area`
//!                                                      └─► view ─► another source's `area`
//! ```
//!
//! A schema holds no values of a source, only references to them. So it stays small, and the planner
//! does no I/O. Attributes are held by reference too: see [`attributes`].

pub(crate) mod attributes;
pub(crate) mod coordinate;
pub(crate) mod view;

use std::collections::{BTreeMap, BTreeSet};

use gridshift_grid::{Blocks, IndexMap};
use serde::{Deserialize, Serialize};

use self::coordinate::Coordinate;

/// The name of the dimension, or of the scalar coordinate, that holds the levels of quantiles.
pub(crate) const QUANTILE: &str = "quantile";

/// The dimensions and the coordinates of an array, or of the arrays of one Zarr group together.
///
/// Each coordinate lies along some of the dimensions. One that has a dimension's name is that
/// dimension's *index*, and lies along it alone.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Schema {
    /// The name and the length of each dimension, in order.
    pub dims: Vec<(String, u64)>,
    /// The coordinates. Their names differ.
    pub coordinates: Vec<Coordinate>,
}

impl Schema {
    /// The length of `dim`, if it is a dimension.
    pub fn len_of(&self, dim: &str) -> Option<u64> {
        self.dims.iter().find(|(name, _)| name == dim).map(|(_, len)| *len)
    }

    /// The coordinate `name`.
    pub fn coordinate(&self, name: &str) -> Option<&Coordinate> {
        self.coordinates.iter().find(|coordinate| coordinate.name == name)
    }

    pub(crate) fn has_dim(&self, dim: &str) -> bool {
        self.len_of(dim).is_some()
    }

    pub(crate) fn dim_names(&self) -> impl Iterator<Item = &String> {
        self.dims.iter().map(|(name, _)| name)
    }

    /// Adds `coordinate`, in place of one of its name. It may also be the bounds of another.
    pub(crate) fn assign(&mut self, coordinate: Coordinate) {
        self.coordinates.retain(|known| known.name != coordinate.name);
        self.coordinates.push(coordinate);
        self.drop_false_indexes();
    }

    pub(crate) fn drop_coordinate(&mut self, name: &str) {
        self.coordinates.retain(|coordinate| coordinate.name != name);
        for coordinate in &mut self.coordinates {
            coordinate.bounds.retain(|bounds| bounds.name != name);
        }
    }

    /// Takes from the array the coordinates that are no index and for which `goes` holds. A grid
    /// mapping among them is still stored, since the array's attributes name it.
    pub(crate) fn detach(&mut self, goes: impl Fn(&Coordinate) -> bool) {
        self.coordinates.retain_mut(|coordinate| {
            let stays = coordinate.is_index() || !goes(coordinate);
            coordinate.is_attached &= stays;
            stays || coordinate.is_referenced
        });
    }

    /// Adds a dimension at this `place`, with its `index`. A coordinate of its name goes.
    pub(crate) fn insert_dim(
        &mut self,
        place: usize,
        dim: (String, u64),
        index: Option<Coordinate>,
    ) {
        self.drop_coordinate(&dim.0);
        self.dims.insert(place, dim);
        self.coordinates.extend(index);
    }

    /// Removes `dim` and the coordinates along it, as a reduction does.
    pub(crate) fn remove_dim(&mut self, dim: &str) {
        self.dims.retain(|(name, _)| name != dim);
        self.drop_coordinates_along(dim);
    }

    pub(crate) fn drop_coordinates_along(&mut self, dim: &str) {
        self.coordinates.retain(|coordinate| !coordinate.has_dim(dim));
        for coordinate in &mut self.coordinates {
            coordinate.bounds.retain(|bounds| !bounds.has_dim(dim));
        }
    }

    /// Keeps the elements at these `positions` of some dimensions, which give way to the one dimension
    /// `along`. All lists are equally long.
    pub(crate) fn pick(&mut self, along: &str, positions: &BTreeMap<String, IndexMap>) {
        let picked = |dim: &String| positions.get(dim);
        let Some(place) = self.dims.iter().position(|(dim, _)| picked(dim).is_some()) else {
            return;
        };
        let len = positions[&self.dims[place].0].len();
        self.dims.retain(|(dim, _)| picked(dim).is_none());
        self.dims.insert(place, (along.into(), len));
        self.each_coordinate(|coordinate| coordinate.pick(along, positions));
        self.drop_false_indexes();
    }

    /// Makes one element of each of the `blocks` of some dimensions. Each coordinate along those becomes
    /// its mean in each block, and loses its bounds.
    pub(crate) fn coarsen(&mut self, blocks: &BTreeMap<String, Blocks>, skips_nan: bool) {
        for (dim, len) in &mut self.dims {
            *len = blocks.get(dim).map_or(*len, |blocks| blocks.count());
        }
        let is_coarsened =
            |coordinate: &Coordinate| blocks.keys().any(|dim| coordinate.has_dim(dim));
        for coordinate in &mut self.coordinates {
            coordinate.bounds.retain(|bounds| !is_coarsened(bounds));
            if is_coarsened(coordinate) {
                coordinate.bounds.clear();
                let along = |(dim, &elements): (&String, &u64)| {
                    blocks.get(dim).copied().unwrap_or(Blocks { elements, length: 1, padding: 0 })
                };
                let axes = coordinate.dims.iter().zip(&coordinate.view.shape).map(along);
                coordinate.view = coordinate.view.block_means(axes.collect(), skips_nan);
            }
        }
    }

    /// Removes `dim`, which has one element. The coordinates along it alone become scalars, or else go
    /// if it `drops` them.
    pub(crate) fn squeeze(&mut self, dim: &str, drops: bool) {
        self.dims.retain(|(name, _)| name != dim);
        self.coordinates.retain(|coordinate| !drops || coordinate.dims != [dim]);
        self.each_coordinate(|coordinate| coordinate.squeeze(dim));
    }

    /// Gives dimensions the new `names`, all at once, and `with_coordinates` those too.
    pub(crate) fn rename(&mut self, names: &BTreeMap<String, String>, with_coordinates: bool) {
        let rename = |name: &mut String| {
            if let Some(new) = names.get(name) {
                name.clone_from(new);
            }
        };
        self.dims.iter_mut().for_each(|(dim, _)| rename(dim));
        for coordinate in self.coordinates.iter_mut().filter(|_| with_coordinates) {
            rename(&mut coordinate.name);
        }
        self.each_coordinate(|coordinate| coordinate.dims.iter_mut().for_each(rename));
    }

    /// Sorts the dimensions by their `rank`. Those of equal rank keep their order.
    pub(crate) fn sort_dims<Rank: Ord>(&mut self, rank: impl Fn(&str) -> Rank) {
        self.dims.sort_by_key(|(dim, _)| rank(dim));
    }

    /// Puts the axes of each coordinate in the order of the dimensions, as xarray's `transpose` does.
    pub(crate) fn transpose_coordinates(&mut self) {
        let order: Vec<_> = self.dim_names().cloned().collect();
        for coordinate in &mut self.coordinates {
            let along = order.iter().filter(|dim| coordinate.has_dim(dim));
            let dims: Vec<_> = along.cloned().collect();
            if dims.len() == coordinate.dims.len() {
                coordinate.broadcast(dims, &[]);
            }
        }
    }

    /// The schema of an element-wise function of `operands`, which agree about their dimensions.
    ///
    /// Dimensions come in the order of their first appearance, and each has the index of the operand
    /// that `labelled_by` names, or else the first that there is. One with bounds goes before any without.
    /// Any other coordinate stays if all operands that have it agree, and if no dimension has its name.
    pub(crate) fn merge(operands: &[&Self], labelled_by: impl Fn(&str) -> usize) -> Self {
        let mut merged = Self::default();
        for dim in operands.iter().flat_map(|operand| &operand.dims) {
            if !merged.has_dim(&dim.0) {
                merged.dims.push(dim.clone());
            }
        }
        let mut seen = BTreeSet::new();
        for Coordinate { name, .. } in operands.iter().flat_map(|operand| &operand.coordinates) {
            if !seen.insert(name) {
                continue;
            }
            let candidates = operands.iter().filter_map(|operand| operand.coordinate(name));
            let coordinate = if merged.has_dim(name) {
                let preferred = operands[labelled_by(name)].coordinate(name);
                let indexes =
                    preferred.into_iter().chain(candidates).filter(|index| index.is_index());
                indexes.min_by_key(|index| !index.has_bounds()).cloned()
            } else {
                Coordinate::common(&candidates.collect::<Vec<_>>(), &merged.dims)
            };
            merged.coordinates.extend(coordinate);
        }
        merged
    }

    /// Gives the coordinates that `other` has along the same dimensions its order of those.
    pub(crate) fn order_coordinates_like(&mut self, other: &Self) {
        for own in &mut self.coordinates {
            if let Some(Coordinate { dims, .. }) = other.coordinate(&own.name)
                && own.bounds.is_empty()
                && *dims != own.dims
                && BTreeSet::from_iter(dims) == BTreeSet::from_iter(&own.dims)
            {
                own.broadcast(dims.clone(), &self.dims);
            }
        }
    }

    /// Whether `coordinate` lies along dimensions that this schema has.
    pub(crate) fn has_dims_of(&self, coordinate: &Coordinate) -> bool {
        coordinate.dims.iter().all(|dim| self.has_dim(dim))
    }

    /// Whether `coordinate` is as long as each dimension that it shares with this schema.
    pub(crate) fn has_lengths_of(&self, Coordinate { dims, view, .. }: &Coordinate) -> bool {
        let mut lengths = dims.iter().zip(&view.shape);
        dims.len() == view.shape.len()
            && lengths.all(|(dim, len)| self.len_of(dim).is_none_or(|known| known == *len))
    }

    /// Changes each coordinate, and its bounds.
    pub(crate) fn each_coordinate(&mut self, mut change: impl FnMut(&mut Coordinate)) {
        for coordinate in &mut self.coordinates {
            coordinate.bounds.iter_mut().for_each(&mut change);
            change(coordinate);
        }
    }

    /// Drops the coordinates that have a dimension's name, but do not lie along it.
    fn drop_false_indexes(&mut self) {
        let dims = &self.dims;
        self.coordinates.retain(|coordinate| {
            coordinate.is_index() || dims.iter().all(|(dim, _)| *dim != coordinate.name)
        });
    }
}
