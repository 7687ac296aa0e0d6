//! One coordinate of a schema.

use std::collections::BTreeMap;

use gridshift_grid::{IndexMap, SourceCoordinate};
use serde::{Deserialize, Serialize};

use super::view::{CoordinateOrigin, CoordinateView};
use crate::{logical::literal::qualified_name, options::KeyLabels};

/// The most views that the writer compares for one coordinate. Each operator could double their number,
/// so a coordinate that would need more is dropped.
const MAX_COMPARED_VIEWS: usize = 512;

/// An index, a scalar or an auxiliary coordinate, or another array that describes the data (CF
/// conventions, section 5).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Coordinate {
    /// The name that users see.
    pub name: String,
    /// The name of each axis of the `view`.
    pub dims: Vec<String>,
    /// The values.
    pub view: CoordinateView,
    /// The arrays that the coordinate's attributes name. They stay and go with it, and may have
    /// dimensions of their own, such as the two sides of a cell.
    pub bounds: Vec<Coordinate>,
    /// Whether xarray shows it among the array's coordinates.
    pub is_attached: bool,
    /// Whether the array's attributes name it, as they do a grid mapping. A coordinate that is neither
    /// attached nor referenced is not stored, but still conflicts with others of its name.
    pub is_referenced: bool,
}

impl Coordinate {
    /// The index of `dim`, which has all `len` values of `origin`.
    pub(crate) fn index(dim: &str, origin: CoordinateOrigin, len: u64) -> Self {
        Self {
            name: dim.into(),
            dims: vec![dim.into()],
            view: CoordinateView::whole(origin, vec![len]),
            bounds: Vec::new(),
            is_attached: true,
            is_referenced: false,
        }
    }

    /// The index of `dim` with these `values`, which have no attributes.
    pub(crate) fn of_list(dim: &str, values: KeyLabels) -> Self {
        let len = values.to_labels().count();
        Self::index(dim, CoordinateOrigin::Given { values, attributes: "{}".into() }, len)
    }

    /// A scalar that has no attributes.
    pub(crate) fn of_number(name: &str, value: f64) -> Self {
        let mut scalar = Self::of_list(name, KeyLabels::Floats(vec![value]));
        scalar.squeeze(name);
        scalar
    }

    /// A coordinate of a variable in `source`.
    pub(crate) fn of_source(source: Option<&str>, stored: &SourceCoordinate) -> Self {
        let SourceCoordinate { name, dims, shape, bounds, is_attached, is_referenced, own_label } =
            stored;
        if let Some(label) = own_label {
            return Self { is_attached: false, ..Self::of_number(name, *label) };
        }
        let origin = CoordinateOrigin::Source(qualified_name(source, name));
        Self {
            name: name.clone(),
            dims: dims.clone(),
            view: CoordinateView::whole(origin, shape.clone()),
            bounds: bounds.iter().map(|bounds| Self::of_source(source, bounds)).collect(),
            is_attached: *is_attached,
            is_referenced: *is_referenced,
        }
    }

    /// Whether the coordinate labels the dimension of its name.
    pub fn is_index(&self) -> bool {
        self.dims == [self.name.as_str()]
    }

    /// Whether a result stores bounds with the coordinate. The writer makes those of periods.
    pub(crate) fn has_bounds(&self) -> bool {
        !self.bounds.is_empty() || matches!(*self.view.origin, CoordinateOrigin::Periods { .. })
    }

    pub(crate) fn has_dim(&self, dim: &str) -> bool {
        self.dims.iter().any(|name| name == dim)
    }

    /// See [`Schema::pick`](super::Schema::pick).
    pub(super) fn pick(&mut self, along: &str, positions: &BTreeMap<String, IndexMap>) {
        let (mut dims, mut shape, mut places) = (Vec::new(), Vec::new(), Vec::new());
        let mut place_of_points = None;
        for (at, dim) in self.dims.iter().enumerate() {
            let picked = positions.get(dim);
            picked.inspect(|positions| self.view.pick(at, positions));
            let place = picked.map_or(dims.len(), |_| *place_of_points.get_or_insert(dims.len()));
            places.push(place);
            if place == dims.len() {
                dims.push(if picked.is_some() { along.into() } else { dim.clone() });
                shape.push(self.view.shape[at]);
            }
        }
        self.view.move_axes(shape, |at| Some(places[at]));
        self.dims = dims;
    }

    /// Removes the axis `dim`, which has one element, if it has that.
    pub(crate) fn squeeze(&mut self, dim: &str) {
        let others = self.dims.iter().filter(|name| *name != dim).cloned().collect();
        self.broadcast(others, &[]);
    }

    /// Makes `dims` its axes. Its values repeat along the new ones, whose `lengths` are given.
    pub(crate) fn broadcast(&mut self, dims: Vec<String>, lengths: &[(String, u64)]) {
        if dims == self.dims {
            return;
        }
        let known = self.dims.iter().zip(&self.view.shape);
        let known: BTreeMap<_, _> =
            lengths.iter().map(|(dim, len)| (dim, len)).chain(known).collect();
        let shape = dims.iter().map(|dim| *known[dim]).collect();
        self.view.move_axes(shape, |at| dims.iter().position(|dim| *dim == self.dims[at]));
        self.dims = dims;
    }

    /// What `candidates` of one name have in common, once they are broadcast along dimensions with these
    /// `lengths`. This is xarray's `compat="minimal"`.
    pub(super) fn common(candidates: &[&Self], lengths: &[(String, u64)]) -> Option<Self> {
        let attached = candidates.iter().filter(|candidate| candidate.is_attached);
        let first = attached.min_by_key(|candidate| candidate.bounds.is_empty());
        let mut common = (*first.or(candidates.first())?).clone();
        common.is_referenced = candidates.iter().any(|candidate| candidate.is_referenced);
        let (mut dims, mut lengths) = (common.dims.clone(), lengths.to_vec());
        for candidate in candidates {
            lengths.extend(candidate.dims.iter().cloned().zip(candidate.view.shape.clone()));
            let new: Vec<_> = candidate.dims.iter().filter(|dim| !dims.contains(dim)).collect();
            dims.extend(new.into_iter().cloned());
        }
        common.broadcast(dims.clone(), &lengths);
        let mut views = vec![common.view.trimmed()];
        for candidate in candidates {
            let mut candidate = (*candidate).clone();
            candidate.broadcast(dims.clone(), &lengths);
            let view = candidate.view.trimmed();
            if view.shape != views[0].shape {
                return None;
            }
            views.extend(Some(view).filter(|view| !views.contains(view)));
        }
        if views.len() > 1 {
            let shape = views[0].shape.clone();
            common.view = CoordinateView::whole(CoordinateOrigin::Common(views), shape);
        }
        (common.view.size() <= MAX_COMPARED_VIEWS).then_some(common)
    }
}
