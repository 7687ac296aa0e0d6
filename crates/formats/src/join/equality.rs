//! What counts as equal in two files that are joined (journals 304 and 1641).
//!
//! Labels are equal if they stand for the same numbers, dates or text, in the same units, however
//! each file stores or spells them. Numbers may differ by the rounding of single precision, and a
//! curvilinear grid may have holes.

use std::{collections::BTreeSet, sync::Arc};

use gridshift_grid::{Dtype, Labels};

use super::{
    file::{FileCoordinate, Values},
    projections,
};
use crate::{
    Attributes,
    cf::{decode::has_duration_units, time_axis::has_date_units, units::spelled_alike},
};

/// Equal labels differ by at most this share of the largest label: two steps of single precision.
const MAX_ROUNDING: f64 = 2.0 * f32::EPSILON as f64;
/// Equal labels differ by at most this share of the distance to the next label, so that a fine grid far
/// from 0 is not taken for one that is shifted.
const MAX_SHARE_OF_SPACING: f64 = 1.0 / 16.0;
/// What NEMO writes in `nav_lat` and `nav_lon` where it has left out a tile of land.
const HOLES: [f64; 2] = [-1.0, 0.0];

/// The coordinate `name` that all of `found` are equal to, if there are any: the first, with its holes filled.
/// Each comes with a number, and the error has those of two that differ.
pub(super) fn common<'a>(
    name: &str,
    found: impl Iterator<Item = (usize, &'a Arc<FileCoordinate>)>,
) -> Result<Option<Arc<FileCoordinate>>, [usize; 2]> {
    // Files share one copy of a coordinate that they store alike.
    let mut seen = BTreeSet::new();
    let mut distinct = found.filter(|(_, found)| seen.insert(Arc::as_ptr(found)));
    let Some((first, known)) = distinct.next() else { return Ok(None) };
    let (mut all, mut known) = (vec![(first, &**known)], Arc::clone(known));
    for (number, other) in distinct {
        known = merged(name, known, other).ok_or([first, number])?;
        all.push((number, other));
    }
    check_units(all.into_iter()).map(|()| Some(known))
}

/// Fails with the numbers of two of `found` that state other units. One without units agrees with any.
pub(super) fn check_units<'a>(
    found: impl Iterator<Item = (usize, &'a FileCoordinate)>,
) -> Result<(), [usize; 2]> {
    let attributes = found.map(|(number, found)| (number, &found.coordinate.attributes));
    let mut stated = (attributes.filter(|(_, attributes)| !has_date_units(attributes)))
        .filter_map(|(number, attributes)| Some((number, spelled_alike(attributes)?)));
    let Some((first, ours)) = stated.next() else { return Ok(()) };
    stated.find(|(_, theirs)| *theirs != ours).map_or(Ok(()), |(other, _)| Err([first, other]))
}

/// `known`, with its holes filled from `other`, if the two are equal but for their units.
fn merged(
    name: &str,
    known: Arc<FileCoordinate>,
    other: &FileCoordinate,
) -> Option<Arc<FileCoordinate>> {
    let (ours, theirs) = (&known.coordinate, &other.coordinate);
    // Writers differ in what they call the last dimension of bounds.
    let named = ours.dims.len().saturating_sub(1).max(1);
    if ours.shape != theirs.shape
        || !ours.dims.iter().take(named).eq(theirs.dims.iter().take(named))
        || projections::differ(&ours.attributes, &theirs.attributes)
    {
        return None;
    }
    // The value of a grid mapping means nothing.
    if known.digest == other.digest || ours.attributes.contains_key("grid_mapping_name") {
        return Some(known);
    }
    let are_equal = match (known.labels()?, other.labels()?) {
        (Labels::Times(ours), Labels::Times(theirs)) => {
            let rounding = known.rounding_nanos() + other.rounding_nanos();
            let mut pairs = known.instants().into_iter().zip(other.instants());
            ours.has_calendar_of(&theirs) && pairs.all(|(a, b)| (a - b).abs() <= rounding)
        }
        (Labels::Floats { values, single_precision }, Labels::Floats { values: others, .. }) => {
            let filled = near(&values, &others, &ours.shape, is_position(name, &ours.attributes))?;
            if filled.iter().zip(&values).any(|(new, old)| new.to_bits() != old.to_bits()) {
                let dtype = if single_precision { Dtype::F32 } else { Dtype::F64 };
                return known.with_values(Values::of_floats(dtype, &filled)).ok().map(Arc::new);
            }
            true
        }
        (ours, theirs) => ours.are_same(&(0..ours.count()), &theirs, &(0..theirs.count())),
    };
    are_equal.then_some(known)
}

/// Whether the coordinate `name` holds latitudes or longitudes, or their bounds.
fn is_position(name: &str, attributes: &Attributes) -> bool {
    let is_named_so = |name: &str| {
        name.to_lowercase()
            .split('_')
            .any(|word| ["lat", "lon", "latitude", "longitude"].contains(&word))
    };
    let text = |key| attributes.get(key).and_then(|value| value.as_str());
    is_named_so(name)
        || text("standard_name").is_some_and(is_named_so)
        || matches!(text("units"), Some("degrees_north" | "degrees_east"))
}

/// `ours`, with its holes filled from `theirs`, if those are the same numbers but for rounding.
#[expect(clippy::float_cmp, reason = "equal numbers need no tolerance")]
fn near(ours: &[f64], theirs: &[f64], shape: &[u64], is_position: bool) -> Option<Vec<f64>> {
    // Lower is likelier to be a hole. The bounds of a dimension have two axes too, and no holes.
    let is_curvilinear = is_position && (shape.len() > 2 || shape.len() == 2 && shape[1] > 2);
    let rank = |value: f64| match HOLES.iter().position(|&hole| hole == value) {
        _ if value.is_nan() => 0,
        hole => 1 + hole.unwrap_or(HOLES.len()),
    };
    let is_label = |value: &&f64| value.is_finite() && (!is_curvilinear || !HOLES.contains(value));
    let ends = (f64::INFINITY, f64::NEG_INFINITY);
    let (least, greatest) =
        ours.iter().filter(is_label).fold(ends, |ends, &at| (ends.0.min(at), ends.1.max(at)));
    let rounding = MAX_ROUNDING * greatest.max(-least).max(0.0);
    let spacing = |at: usize| match shape {
        [_, _, ..] => (greatest - least) / shape.iter().sum::<u64>() as f64,
        _ => ([at.wrapping_sub(1), at + 1].iter().filter_map(|&next| ours.get(next)))
            .fold(f64::INFINITY, |least, next| least.min((next - ours[at]).abs())),
    };
    let (mut filled, mut has_holes, mut share_a_label) = (ours.to_vec(), false, false);
    for (at, (&a, &b)) in ours.iter().zip(theirs).enumerate() {
        // Whole numbers may be those of stations.
        let is_rounded = (a - b).abs() <= rounding.min(MAX_SHARE_OF_SPACING * spacing(at))
            && (a.fract() != 0.0 || b.fract() != 0.0);
        if a == b || is_rounded || a.is_nan() && b.is_nan() {
            share_a_label |= rank(a) > HOLES.len();
        } else if is_curvilinear && rank(a).min(rank(b)) <= HOLES.len() {
            (filled[at], has_holes) = (if rank(a) < rank(b) { b } else { a }, true);
        } else {
            return None;
        }
    }
    (share_a_label || !has_holes).then_some(filled)
}

/// Whether the scalar coordinate `name` may have another value in each file of one series: the start or
/// the step of a forecast, or the version of ERA5. A level or a member may not.
pub(super) fn may_change_with_time(name: &str, found: &FileCoordinate) -> bool {
    let attributes = &found.coordinate.attributes;
    has_date_units(attributes) || has_duration_units(attributes) || name == "expver"
}

/// Whether both state units, and not the same.
pub(super) fn units_differ(ours: &Attributes, theirs: &Attributes) -> bool {
    spelled_alike(ours).zip(spelled_alike(theirs)).is_some_and(|(ours, theirs)| ours != theirs)
}
