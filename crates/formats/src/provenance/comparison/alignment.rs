//! Which cell of an update takes the place of each cell of the result.
//!
//! A cell is known by its labels. One that the update lacks is dropped by the request: planning has already
//! refused a source that has lost labels.

use gridshift_grid::Labels;
use gridshift_storage::key_in;

use super::side::Side;
use crate::{
    Result,
    provenance::{
        label_set::{LabelSet, are_unique},
        runs::Runs,
    },
    zarr::read::PlacedArray,
};

/// A data variable of one side.
#[derive(Clone, Copy)]
pub(super) struct Member<'a> {
    pub side: &'a Side,
    pub path: &'a str,
    pub array: &'a PlacedArray,
}

/// One axis of the old array.
pub(super) struct AlignedAxis {
    /// The new array's axis with the same dimension.
    pub new_axis: usize,
    /// The new index of each old position that has one.
    pub indices: Runs,
    /// The name of the coordinate or dimension, for messages.
    name: String,
    labels: Option<Labels>,
}

impl AlignedAxis {
    /// Names an old `position`, as in `lat = 40`.
    pub fn show(&self, position: u64) -> String {
        match &self.labels {
            Some(labels) => format!("{:.100} = {:.100}", self.name, labels.show(position)),
            None => format!("{:.100}[{position}]", self.name),
        }
    }
}

impl Member<'_> {
    async fn sibling(&self, name: &str) -> Result<Option<PlacedArray>> {
        let group = self.path.rsplit_once('/').map_or("", |(group, _)| group);
        self.side.array(&key_in(group, name)).await
    }

    fn is_reduced(&self) -> bool {
        self.array.attributes.contains_key("cell_methods")
    }

    fn auxiliary_names(&self) -> impl Iterator<Item = &str> {
        let names = self.array.attributes.get("coordinates").and_then(|names| names.as_str());
        names.unwrap_or_default().split_whitespace()
    }

    /// The labels of the coordinate `name`, if it lies along `dim` alone, or without a `dim` is a scalar.
    async fn labels(&self, name: &str, dim: Option<&str>) -> Result<Option<Labels>> {
        match self.sibling(name).await? {
            Some(own) if own.dims.iter().map(String::as_str).eq(dim) => {
                self.side.labels(&own, &own).await
            }
            _ => Ok(None),
        }
    }

    /// The start and the end of each period along `dim`, if its index has such bounds.
    async fn periods(&self, dim: &str) -> Result<Option<Vec<[i128; 2]>>> {
        let Some(index) = self.sibling(dim).await? else { return Ok(None) };
        let Some(name) = index.attributes.get("bounds").and_then(|name| name.as_str()) else {
            return Ok(None);
        };
        let has_pairs = |bounds: &PlacedArray| bounds.shape() == [index.shape(), &[2]].concat();
        let Some(bounds) = self.sibling(name).await?.filter(has_pairs) else { return Ok(None) };
        let Some(Labels::Times(times)) = self.side.labels(&bounds, &index).await? else {
            return Ok(None);
        };
        let period = |at| [2 * at, 2 * at + 1].map(|end| times.nanos_since_1970(end));
        Ok(Some((0..times.count() / 2).map(period).collect()))
    }
}

fn locate(name: &str, old: &Labels, new: &Labels) -> Runs {
    LabelSet::new(name, old, &Runs::of(0..old.count())).locate(new)
}

/// Aligns each axis of `old`. `None` if `new` has other dimensions, or lies at another scalar label.
pub(super) async fn align(old: Member<'_>, new: Member<'_>) -> Result<Option<Vec<AlignedAxis>>> {
    if old.array.dims.len() != new.array.dims.len() {
        return Ok(None);
    }
    for name in old.auxiliary_names() {
        if let Some(before) = old.labels(name, None).await?
            && let Some(now) = new.labels(name, None).await?
            && locate(name, &before, &now).len() == 0
        {
            return Ok(None);
        }
    }
    let mut aligned = Vec::new();
    for (dim, &old_len) in old.array.dims.iter().zip(old.array.shape()) {
        let Some(new_axis) = new.array.dims.iter().position(|own| own == dim) else {
            return Ok(None);
        };
        let new_len = new.array.shape()[new_axis];
        let indices = Runs::of(0..old_len.min(new_len));
        let mut axis = AlignedAxis { new_axis, indices, name: dim.clone(), labels: None };
        // The index decides. Without one, the first coordinate does that tells the cells apart and has kept a label.
        for name in [dim.as_str()].into_iter().chain(old.auxiliary_names()) {
            if let Some(before) =
                old.labels(name, Some(dim)).await?.filter(|own| own.count() == old_len)
                && let Some(now) =
                    new.labels(name, Some(dim)).await?.filter(|own| own.count() == new_len)
                && let indices = locate(name, &before, &now)
                && (name == dim || indices.len() > 0 && are_unique(&before) && are_unique(&now))
            {
                axis = AlignedAxis { new_axis, indices, name: name.into(), labels: Some(before) };
                break;
            }
        }
        if let Some(before) = old.periods(dim).await? {
            match new.periods(dim).await? {
                Some(now) => axis.indices = without_shorter_periods(&axis.indices, &before, &now),
                // A single step is not the period that begins with it.
                None if old.is_reduced() && !new.is_reduced() => return Ok(None),
                None => {}
            }
        }
        aligned.push(axis);
    }
    Ok(Some(aligned))
}

/// January has the label of its year, but is another cell.
fn without_shorter_periods(indices: &Runs, old: &[[i128; 2]], new: &[[i128; 2]]) -> Runs {
    let mut kept = Runs::default();
    for (position, index) in indices.pairs() {
        let periods = old.get(position as usize).zip(new.get(index as usize));
        if periods.is_none_or(|(old, new)| new[0] <= old[0] && old[1] <= new[1]) {
            kept.push(position, index..index + 1);
        }
    }
    kept
}
