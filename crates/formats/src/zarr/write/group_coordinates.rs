//! The coordinates that one Zarr group stores: those of its schema, and their bounds (CF conventions,
//! section 7.1).

use std::{collections::BTreeSet, ops::Range};

use gridshift_grid::{PeriodLabels, Region};
use gridshift_plan::{Coordinate, CoordinateOrigin, KeyLabels, OriginAxis, Schema};
use zarrs::array::ArrayError;

use super::{
    coordinates::{CoordinateArray, EncodedCoordinate, failed},
    views,
};
use crate::{Catalog, Result, cf::attributes::holds_dates};

/// The attributes by which a coordinate names its bounds.
pub(super) const BOUNDS_KEYS: [&str; 2] = ["bounds", "climatology"];

/// One array that describes the data of a group.
pub(super) struct StoredCoordinate {
    pub name: String,
    dims: Vec<String>,
    pub array: CoordinateArray,
    /// Whether the coordinate holds the bounds of periods, which no source has.
    pub bounds_periods: bool,
    /// The axis whose labels are dates, along which a result most often grows.
    time_axis: Option<usize>,
    /// The encoding of all values, once a group has needed it.
    whole: Option<EncodedCoordinate>,
}

impl StoredCoordinate {
    fn new(name: &str, dims: &[String], array: CoordinateArray) -> Self {
        Self {
            name: name.into(),
            dims: dims.into(),
            array,
            bounds_periods: false,
            time_axis: None,
            whole: None,
        }
    }

    /// The coordinate of a group that has only a `window` of one dimension, or else all.
    pub fn encode(&mut self, window: Option<&(&String, Range<u64>)>) -> Result<EncodedCoordinate> {
        let window = window.filter(|(dim, _)| self.dims.contains(dim));
        if let (None, Some(whole)) = (window, &self.whole) {
            return Ok(whole.clone());
        }
        let range = |(dim, &len)| match window {
            Some((cut, kept)) if dim == *cut => kept.clone(),
            _ => 0..len,
        };
        let ranges: Vec<_> = self.dims.iter().zip(&self.array.shape).map(range).collect();
        let encoded = self.array.encode(&self.dims, &ranges, self.time_axis);
        let encoded = encoded.map_err(failed(&self.name))?;
        if window.is_none() {
            self.whole = Some(encoded.clone());
        }
        Ok(encoded)
    }
}

/// Reads the coordinates of a group with this `schema`. Its data arrays have these `data_names`, and
/// their attributes name the `referenced` arrays.
pub(super) async fn read(
    catalog: &dyn Catalog,
    schema: &Schema,
    data_names: &BTreeSet<&str>,
    referenced: &BTreeSet<&str>,
) -> Result<Vec<StoredCoordinate>> {
    let (mut stored, mut found) = (Vec::new(), Vec::new());
    for coordinate @ Coordinate { name, view, .. } in &schema.coordinates {
        if (coordinate.is_attached || referenced.contains(name.as_str()))
            && let Some(array) = views::read(catalog, name, view).await?
        {
            let own_axes = views::own_axes(catalog, name, view).await?;
            stored.push(along_only(&own_axes, coordinate, array).map_err(failed(name))?);
            found.push(coordinate);
        }
    }
    // The bounds of sources come first, since those of periods can avoid their names.
    let mut known = found.clone();
    for (at, coordinate) in found.iter().enumerate() {
        let mut has = BTreeSet::new();
        for bounds @ Coordinate { name, dims, view, .. } in &coordinate.bounds {
            if let Some(namesake) = known.iter().find(|known| known.name == *name) {
                has.extend(
                    (namesake.view == *view && namesake.dims == *dims).then_some(name.as_str()),
                );
            } else if let Some(array) = views::read(catalog, name, view).await? {
                stored.push(StoredCoordinate::new(name, dims, array));
                known.push(bounds);
                has.insert(name);
            }
        }
        stored[at].array.attributes.retain(|key, named| {
            !BOUNDS_KEYS.contains(&key.as_str())
                || named.as_str().is_none_or(|name| has.contains(name))
        });
    }
    for (at, coordinate) in found.iter().enumerate() {
        if let CoordinateOrigin::Periods { periods, .. } = &*coordinate.view.origin {
            let (name, side) = names_of_bounds(&coordinate.name, schema, data_names, &stored);
            let array = bounds_of(periods, coordinate, &stored[at].array).map_err(failed(&name))?;
            stored[at].array.attributes.insert("bounds".into(), name.as_str().into());
            let dims = [&coordinate.dims[..], &[side]].concat();
            stored.push(StoredCoordinate {
                bounds_periods: true,
                ..StoredCoordinate::new(&name, &dims, array)
            });
        }
    }
    let dates = stored.iter().filter(|own| holds_dates(&own.array.attributes));
    let dates: Vec<_> = dates.map(|own| own.name.clone()).collect();
    for own in &mut stored {
        own.time_axis = own.dims.iter().position(|dim| dates.contains(dim));
    }
    Ok(stored)
}

/// `coordinate` with the values of `array`, without the axes that its view follows and that are not `own`.
fn along_only(
    own: &BTreeSet<usize>,
    Coordinate { name, dims, view, .. }: &Coordinate,
    array: CoordinateArray,
) -> Result<StoredCoordinate, ArrayError> {
    let stays =
        |at: &usize| own.contains(at) || view.axes.iter().all(|axis| axis.along != Some(*at));
    let kept: Vec<_> = (0..dims.len()).filter(stays).collect();
    if kept.len() == dims.len() {
        return Ok(StoredCoordinate::new(name, dims, array));
    }
    let axis = |(at, &len): (usize, &u64)| {
        let along = kept.binary_search(&at).ok();
        OriginAxis { along, indices: (0..along.map_or(1, |_| len)).into() }
    };
    let of_array: Vec<_> = view.shape.iter().enumerate().map(axis).collect();
    let (dims, shape): (Vec<_>, Vec<_>) =
        kept.iter().map(|&at| (dims[at].clone(), view.shape[at])).unzip();
    let all = Region(view.shape.iter().map(|&len| 0..len).collect());
    Ok(StoredCoordinate::new(name, &dims, views::gather(array, &all, &shape, &of_array)?))
}

/// The bounds of `coordinate`, which has these `labels` of some `periods`.
///
/// A period is bounded by its start and the start of the next. The first and the last are no exception,
/// even if the selection covers only a part of them: the count says how many values there were.
fn bounds_of(
    periods: &PeriodLabels,
    coordinate: &Coordinate,
    labels: &CoordinateArray,
) -> Result<CoordinateArray, ArrayError> {
    let mut attributes = labels.attributes.clone();
    attributes.retain(|key, _| key == "units" || key == "calendar");
    let pairs = KeyLabels::Integers(periods.edges.windows(2).flatten().copied().collect());
    let count = periods.labels.len() as u64;
    let all = CoordinateArray { shape: vec![count, 2], ..views::of_list(&pairs, &attributes) };
    let (mut shape, mut axes) = (coordinate.view.shape.clone(), coordinate.view.axes.clone());
    axes.push(OriginAxis { along: Some(shape.len()), indices: (0..2).into() });
    shape.push(2);
    views::gather(all, &Region(vec![0..count, 0..2]), &shape, &axes)
}

/// Names for the bounds of the periods `name`, and for their dimension of two sides, that nothing else in
/// the group has.
fn names_of_bounds(
    name: &str,
    schema: &Schema,
    data_names: &BTreeSet<&str>,
    stored: &[StoredCoordinate],
) -> (String, String) {
    let of_stored = stored.iter().flat_map(|known| known.dims.iter().zip(&known.array.shape));
    let lengths: Vec<_> =
        schema.dims.iter().map(|(dim, len)| (dim, len)).chain(of_stored).collect();
    let unused = |mut name: String, may_have_length: Option<u64>| {
        while data_names.contains(name.as_str())
            || stored.iter().any(|known| known.name == name)
            || lengths.iter().any(|(dim, len)| **dim == name && Some(**len) != may_have_length)
        {
            name.push('_');
        }
        name
    };
    (unused(format!("{name}_bounds"), None), unused("bounds".into(), Some(2)))
}
