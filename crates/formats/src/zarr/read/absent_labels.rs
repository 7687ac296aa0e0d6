//! Which chunks of a coordinate may be absent (journal 306).
//!
//! zarr omits a chunk that holds only the fill value, so a sound store can lack some: a time axis
//! in chunks of one step lacks the step 0. Any other absent chunk was lost.

use zarrs::array::ArrayBytes;

use super::coordinate_digests::LabelArray;
use crate::{
    Coordinate,
    cf::{
        decode::{bits_of, masked_value},
        scalar::{StoredNumber, numbers},
        units,
    },
};

/// The steps of even labels differ by at most this factor, which has room for the months' lengths.
const MAX_STEP_RATIO: f64 = 1.125;

/// The first of the `absent` chunks of a dimension's coordinate that cannot have been omitted.
/// `labels` are all that was read of it. Labels are distinct, so only one can be the fill value.
/// If the user `fills` absent chunks, its spacing and the attributes do not count against it.
pub(super) fn lost_chunk<'a>(
    array: &LabelArray,
    coordinate: &Coordinate,
    labels: &ArrayBytes,
    absent: &'a [Vec<u64>],
    fills: bool,
) -> Option<&'a Vec<u64>> {
    let [chunk] = absent else { return absent.last() };
    let is_omitted = || {
        let held =
            array.chunk_subset_bounded(chunk).ok().filter(|held| held.num_elements() == 1)?;
        let dtype = coordinate.encoding.as_ref().map(|encoding| encoding.dtype);
        let (Some(dtype), ArrayBytes::Fixed(bytes)) = (dtype, labels) else { return Some(true) };
        let number = |element| StoredNumber::of(dtype, bits_of(element)).float();
        let numbers: Vec<_> = bytes.chunks_exact(dtype.bytes()).map(number).collect();
        let at = held.start()[0] as usize;
        let is_denied = numbers.len() < 3 && denies_fill_value(array, coordinate);
        let is_doubtful = !fills && (is_denied || displaces_a_label(&numbers, at));
        Some(fits_among(&numbers, at) && !is_doubtful || fills_a_gap(&numbers, at))
    };
    (is_omitted() != Some(true)).then_some(chunk)
}

/// Whether the attributes of `coordinate` rule out the fill value as its label. That is all there is to go
/// by if it has too few labels to show an order (journal 805).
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

/// Whether the other `labels` are evenly spaced, and leave the place `at` to another label than it
/// has, as 0, 2, 3, 4 leave the first to 1.
fn displaces_a_label(labels: &[f64], at: usize) -> bool {
    let is_even = |labels: &[f64]| {
        let steps = || labels.windows(2).map(|pair| (pair[1] - pair[0]).abs());
        steps().fold(0.0, f64::max) <= MAX_STEP_RATIO * steps().fold(f64::INFINITY, f64::min)
    };
    let mut completed = labels.to_vec();
    completed[at] = match (&labels[..at], &labels[at + 1..]) {
        ([], [near, far, _, ..]) | ([.., _, far, near], []) => 2.0 * near - far,
        ([.., before], [after, ..]) if labels.len() > 3 => before.midpoint(*after),
        _ => return false,
    };
    is_even(&completed) && !is_even(labels)
}

/// Whether the label `at` is in order with the other `labels`, and not far beyond their end.
fn fits_among(labels: &[f64], at: usize) -> bool {
    let steps: Vec<_> = labels.windows(2).map(|pair| pair[1] - pair[0]).collect();
    let is_ordered = steps.iter().all(|&step| step > 0.0) || steps.iter().all(|&step| step < 0.0);
    let is_near =
        |own: &f64, others: &[f64]| others.iter().any(|step| own.abs() <= 2.0 * step.abs());
    let is_near_the_others = match &steps[..] {
        [own, others @ ..] if at == 0 && !others.is_empty() => is_near(own, others),
        [others @ .., own] if at == steps.len() && !others.is_empty() => is_near(own, others),
        _ => true,
    };
    !labels[at].is_nan() && is_ordered && is_near_the_others
}

/// Whether the other `labels` are in no order, and the label `at` completes an even grid of them, as
/// 0 does in 180, 270, 0, 90. Among ordered labels, one that is out of order has been lost.
fn fills_a_gap(labels: &[f64], at: usize) -> bool {
    let others = [&labels[..at], &labels[at + 1..]].concat();
    if others.is_sorted() || others.iter().rev().is_sorted() {
        return false;
    }
    let mut sorted = labels.to_vec();
    sorted.sort_by(f64::total_cmp);
    let step = sorted[1] - sorted[0];
    // Labels in single precision are a little off.
    let is_near = |a: f64, b: f64| (a - b).abs() < step / 100.0;
    // At one end, it may stand for a lost label at the other, such as the month 12 (journal 890).
    let is_inside = sorted[0] < labels[at] && labels[at] < sorted[sorted.len() - 1];
    let is_a_circle = is_near(sorted[sorted.len() - 1] + step - sorted[0], 360.0);
    (is_inside || is_a_circle) && sorted.windows(2).all(|pair| is_near(pair[1] - pair[0], step))
}
