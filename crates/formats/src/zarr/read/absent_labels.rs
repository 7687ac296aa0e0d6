//! Which chunks of a coordinate may be absent (journal 1122).
//!
//! zarr omits a chunk that holds only the fill value, so a sound store can lack some: a time axis
//! in chunks of one step lacks the step 0. A lost chunk looks the same. So an absent chunk is read
//! as the fill value only if it holds one label, and nothing that is stored speaks against that value.

use gridshift_grid::Region;
use gridshift_storage::{ObjectReader, with_retries};
use zarrs::array::ArrayBytes;

use super::region::{LabelArray, read_region};
use crate::{
    Coordinate, Result,
    cf::{
        decode::{bits_of, masked_value},
        scalar::{StoredNumber, numbers},
        units,
    },
};

/// Even labels have steps that differ by up to this share, as the lengths of months do.
const STEP_TOLERANCE: f64 = 0.125;

/// The last of the `absent` chunks of a coordinate of one dimension, unless zarr can have omitted them.
/// `labels` are all that was read of it. Labels are distinct, so only one can be the fill value.
pub(super) fn lost_chunk<'a>(
    array: &LabelArray,
    coordinate: &Coordinate,
    labels: &ArrayBytes,
    absent: &'a [Vec<u64>],
) -> Option<&'a Vec<u64>> {
    let [chunk] = absent else { return absent.last() };
    let is_omitted = || {
        let held =
            array.chunk_subset_bounded(chunk).ok().filter(|held| held.num_elements() == 1)?;
        let dtype = coordinate.encoding.as_ref().map(|encoding| encoding.dtype);
        let (Some(dtype), ArrayBytes::Fixed(bytes)) = (dtype, labels) else { return Some(true) };
        let number = |element| StoredNumber::of(dtype, bits_of(element)).float();
        let numbers: Vec<_> = bytes.chunks_exact(dtype.bytes()).map(number).collect();
        let is_denied = numbers.len() < 3 && denies_fill_value(array, coordinate);
        Some(!is_denied && continues_the_others(&numbers, held.start()[0] as usize))
    };
    (is_omitted() != Some(true)).then_some(chunk)
}

/// Whether the attributes of `coordinate` rule out the fill value as its label. That is all there is to go
/// by if it has too few labels to show a step.
pub(super) fn denies_fill_value(array: &LabelArray, coordinate: &Coordinate) -> bool {
    let Coordinate { attributes, encoding: Some(encoding), .. } = coordinate else { return false };
    let label = masked_value(encoding, array.fill_value().as_ne_bytes());
    let is_pressure =
        units::spelled_alike(attributes).is_some_and(|own| own == "pa" || own == "hpa");
    // Dates may be restated in other units, and keep their range in the old ones.
    let is_date = encoding.date_range.is_some() || attributes.contains_key("calendar");
    match numbers(attributes, "actual_range").as_deref() {
        Ok([one, other]) if !is_date => (label - one.float()) * (label - other.float()) > 0.0,
        _ => is_pressure && (label == 0.0 || label.is_nan()),
    }
}

/// Whether the cell `bounds` of the label in `chunk` exclude the fill value.
pub(super) async fn is_outside_bounds(
    objects: &ObjectReader,
    (array, labels): (&LabelArray, &Coordinate),
    (bounds_array, bounds): (&LabelArray, &Coordinate),
    chunk: &[u64],
) -> Result<bool> {
    let units = bounds.attributes.get("units");
    let are_alike = (units.is_none() || units == labels.attributes.get("units"))
        && bounds.shape == [&labels.shape[..], &[2]].concat()
        && bounds.dims.starts_with(&labels.dims);
    let (true, Some(of_label), Some(encoding), Ok(held)) =
        (are_alike, &labels.encoding, &bounds.encoding, array.chunk_subset_bounded(chunk))
    else {
        return Ok(false);
    };
    let row =
        Region(held.start().iter().map(|&at| at..at + 1).chain(std::iter::once(0..2)).collect());
    let row = with_retries(|| read_region(objects, bounds_array, &row)).await?;
    let ArrayBytes::Fixed(row) = row.values else { return Ok(false) };
    let (one, other) = row.split_at(row.len() / 2);
    let label = masked_value(of_label, array.fill_value().as_ne_bytes());
    Ok((label - masked_value(encoding, one)) * (label - masked_value(encoding, other)) > 0.0)
}

/// Whether `labels` are in order, and the steps to and from the label `at` are like the other steps:
/// no further from those than these are from each other.
fn continues_the_others(labels: &[f64], at: usize) -> bool {
    let is_ordered = labels.is_sorted_by(|a, b| a < b) || labels.is_sorted_by(|a, b| a > b);
    let step = |pair: &[f64]| (pair[1] - pair[0]).abs();
    let others = || labels[..at].windows(2).chain(labels[at + 1..].windows(2)).map(step);
    let (least, greatest) = (others().fold(f64::INFINITY, f64::min), others().fold(0.0, f64::max));
    let slack = match others().count() {
        0 => return is_ordered && !labels[at].is_nan(),
        // One step does not show whether the labels are evenly spaced.
        1 if labels.len() < 4 => greatest,
        _ => (greatest - least).max(STEP_TOLERANCE * greatest),
    };
    let mut adjacent = labels[at.saturating_sub(1)..labels.len().min(at + 2)].windows(2).map(step);
    is_ordered && adjacent.all(|step| (least - slack..=greatest + slack).contains(&step))
}
