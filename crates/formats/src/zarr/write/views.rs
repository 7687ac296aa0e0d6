//! Reads the values that the coordinates of a schema refer to.

use std::collections::BTreeSet;

use futures::{FutureExt, future::BoxFuture};
use gridshift_grid::{
    Blocks, Dtype, Encoding, InvalidRequest, Labels, Region,
    index::{product, unravel},
};
use gridshift_plan::{CoordinateOrigin, CoordinateView, KeyLabels, OriginAxis};
use zarrs::array::{ArrayError, ArraySubset};

use super::coordinates::{CoordinateArray, failed};
use crate::{
    Attributes, Catalog, CoordinateValues, Result,
    cf::{attributes, decode::has_duration_units, derivation::of_labels, labels},
};

/// A coordinate is held in memory whole, so one with more elements is refused.
const MAX_ELEMENTS: u64 = 1 << 28;

/// The values of `view`, which is the coordinate `name`. `None` if they are those that several arrays
/// have in common, and these differ.
pub(crate) fn read<'a>(
    catalog: &'a dyn Catalog,
    name: &'a str,
    view: &'a CoordinateView,
) -> BoxFuture<'a, Result<Option<CoordinateArray>>> {
    let read = async move {
        let mut region = Region(view.axes.iter().map(OriginAxis::span).collect());
        if product(region.shape()).max(product(view.shape.iter().copied())) > MAX_ELEMENTS {
            let (problem, advice) =
                ("is too large for a coordinate", "select less of it at a time");
            return Err(InvalidRequest::variable(name, problem, advice).into());
        }
        let attributes = of_labels(catalog, &view.origin.label_origin());
        let held = match &*view.origin {
            CoordinateOrigin::Source(stored) => CoordinateArray {
                shape: region.shape(),
                values: catalog.read_coordinate(stored, &region).await?,
                encoding: catalog.coordinates()[stored].encoding.clone(),
                attributes,
            },
            CoordinateOrigin::Periods { periods, .. } => {
                of_list(&KeyLabels::Integers(periods.labels.clone()), &attributes)
            }
            CoordinateOrigin::Given { values, .. } => of_list(values, &attributes),
            CoordinateOrigin::Means { of, axes, skips_nan } => {
                let all = read(catalog, name, of).await?;
                let Some(means) =
                    all.and_then(|all| block_means(&all, axes, *skips_nan, attributes))
                else {
                    return Ok(None);
                };
                means
            }
            CoordinateOrigin::Common(views) => match common(catalog, name, views).await? {
                Some(common) => common,
                None => return Ok(None),
            },
        };
        if !matches!(*view.origin, CoordinateOrigin::Source(_)) {
            region = Region(held.shape.iter().map(|&len| 0..len).collect());
        }
        gather(held, &region, &view.shape, &view.axes).map(Some).map_err(failed(name))
    };
    read.boxed()
}

/// The mean of each block of `array`, with these `attributes`. `None` unless it has numbers or dates.
fn block_means(
    array: &CoordinateArray,
    axes: &[Blocks],
    skips_nan: bool,
    mut attributes: Attributes,
) -> Option<CoordinateArray> {
    let decode =
        |attributes| labels::of_values(array.values.clone(), array.encoding.as_ref(), attributes);
    let as_numbers = Attributes::new();
    let labels = if let Ok(labels) = decode(&array.attributes) {
        labels?
    } else {
        // Dates with gaps are averaged as the numbers that they are stored as.
        attributes.insert("units".into(), array.attributes.get("units")?.clone());
        with_nat_as_nan(decode(&as_numbers).ok()??, product(array.shape.iter().copied()))
    };
    let means = match labels.block_means(axes, skips_nan)? {
        Labels::Times(times) => {
            // Not every program reads microseconds, so seconds are stored if they will do.
            let is_in_seconds = times.resolution_nanos() >= 1_000_000_000;
            if is_in_seconds {
                attributes.insert("units".into(), "seconds since 1970-01-01".into());
            }
            let unit = if is_in_seconds { 1_000_000_000 } else { 1000 };
            let count = |index| (times.nanos_since_1970(index) / unit) as i64;
            KeyLabels::Integers((0..times.count()).map(count).collect())
        }
        Labels::Floats { values, single_precision: true } => {
            KeyLabels::Floats32(values.into_iter().map(|value| value as f32).collect())
        }
        Labels::Floats { values, .. } => KeyLabels::Floats(values),
        Labels::Integers(_) | Labels::Text(_) => unreachable!("a mean is a float or a date"),
    };
    let shape = axes.iter().map(|blocks| blocks.count()).collect();
    let mut means = CoordinateArray { shape, ..of_list(&means, &attributes) };
    attributes::keep_duration_type(&mut means.attributes, &attributes);
    Some(means)
}

/// Turns `len` stored dates into doubles. xarray stores `NaT` as the least integer.
fn with_nat_as_nan(stored: Labels, len: u64) -> Labels {
    let values = match stored {
        Labels::Floats { values, .. } => values,
        Labels::Integers(values) => {
            let number =
                |value| if value == i128::from(i64::MIN) { f64::NAN } else { value as f64 };
            (0..len).map(|at| number(values.get(at))).collect()
        }
        other => return other,
    };
    Labels::Floats { values, single_precision: false }
}

/// The first of `views`, if all that exist have the same values.
async fn common(
    catalog: &dyn Catalog,
    name: &str,
    views: &[CoordinateView],
) -> Result<Option<CoordinateArray>> {
    let mut first = None;
    for view in views {
        match (&first, read(catalog, name, view).await?) {
            (Some(first), Some(other)) if !are_equal(first, &other) => return Ok(None),
            (None, array) => first = array,
            _ => {}
        }
    }
    Ok(first)
}

/// The axes of `view` along which it has values of its own. An operand that has lost its coordinate to a
/// conflict must not give its dimensions to another's, but the planner cannot know of that.
pub(super) fn own_axes<'a>(
    catalog: &'a dyn Catalog,
    name: &'a str,
    view: &'a CoordinateView,
) -> BoxFuture<'a, Result<BTreeSet<usize>>> {
    let find = async move {
        let mut of_origin: BTreeSet<_> = (0..view.axes.len()).collect();
        if let CoordinateOrigin::Common(candidates) = &*view.origin {
            let (mut claimed, mut held) = (BTreeSet::new(), BTreeSet::new());
            for candidate in candidates {
                claimed.extend(candidate.axes.iter().filter_map(|axis| axis.along));
                let may_be_lost = matches!(*candidate.origin, CoordinateOrigin::Common(_));
                if !may_be_lost || read(catalog, name, candidate).await?.is_some() {
                    held.extend(own_axes(catalog, name, candidate).await?);
                }
            }
            of_origin.retain(|at| held.contains(at) || !claimed.contains(at));
        }
        Ok(of_origin.into_iter().filter_map(|at| view.axes[at].along).collect())
    };
    find.boxed()
}

/// Whether two coordinates of one shape have equal values once they are decoded. NaN equals NaN.
fn are_equal(ours: &CoordinateArray, theirs: &CoordinateArray) -> bool {
    let decode = |array: &CoordinateArray| {
        labels::of_values(array.values.clone(), array.encoding.as_ref(), &array.attributes)
    };
    let units = |array: &CoordinateArray| array.attributes.get("units").cloned();
    let have_same_units = match (units(ours), units(theirs)) {
        (Some(ours), Some(theirs)) => ours == theirs,
        _ => !has_duration_units(&ours.attributes) && !has_duration_units(&theirs.attributes),
    };
    let is_nan = |labels: &Labels, at: u64| matches!(labels, Labels::Floats { values, .. } if values[at as usize].is_nan());
    match (decode(ours), decode(theirs)) {
        (Ok(Some(a)), Ok(Some(b))) => {
            let is_same = |at| a.are_same(&(at..at + 1), &b, &(at..at + 1));
            (have_same_units || matches!(a, Labels::Times(_)))
                && (0..a.count()).all(|at| is_same(at) || is_nan(&a, at) && is_nan(&b, at))
        }
        _ => have_same_units && ours.values.bytes == theirs.values.bytes,
    }
}

/// A list that the plan has. The fill value of integers is the one that xarray takes for a missing time.
pub(super) fn of_list(list: &KeyLabels, attributes: &Attributes) -> CoordinateArray {
    let (len, values, dtype) = match list {
        KeyLabels::Integers(values) => {
            (values.len(), CoordinateValues::integers(values, i64::MIN), Some(Dtype::I64))
        }
        KeyLabels::Floats(values) => {
            (values.len(), CoordinateValues::floats(values), Some(Dtype::F64))
        }
        KeyLabels::Floats32(values) => {
            (values.len(), CoordinateValues::floats32(values), Some(Dtype::F32))
        }
        KeyLabels::Text(values) => (values.len(), CoordinateValues::text(values), None),
    };
    let (encoding, attributes) = (dtype.map(Encoding::plain), attributes::derived(attributes));
    CoordinateArray { shape: vec![len as u64], values, encoding, attributes }
}

/// The view with this `shape` and these `axes` of an origin, whose elements in `region` are `held`.
pub(super) fn gather(
    mut held: CoordinateArray,
    region: &Region,
    shape: &[u64],
    axes: &[OriginAxis],
) -> Result<CoordinateArray, ArrayError> {
    let CoordinateValues { bytes, data_type, .. } = &held.values;
    let is_box = axes.iter().filter_map(|axis| axis.along).eq(0..shape.len())
        && axes.iter().all(|axis| axis.indices.iter().eq(axis.span()));
    let kept = if is_box {
        let spans: Vec<_> = axes.iter().map(OriginAxis::span).collect();
        let starts: Vec<_> = region.0.iter().map(|range| range.start).collect();
        let subset = ArraySubset::new_with_ranges(&spans).relative_to(&starts)?;
        bytes.extract_array_subset(&subset, &held.shape, data_type)?
    } else {
        let place = |number| -> Vec<u64> {
            let point = unravel(number, shape.iter().copied());
            let index = |axis: &OriginAxis| axis.indices.get(axis.along.map_or(0, |at| point[at]));
            axes.iter().zip(&region.0).map(|(axis, range)| index(axis) - range.start).collect()
        };
        let places: Vec<_> = (0..product(shape.iter().copied())).map(place).collect();
        bytes.extract_array_subset(&places, &held.shape, data_type)?
    };
    (held.values.bytes, held.shape) = (kept.into_owned(), shape.to_vec());
    Ok(held)
}
