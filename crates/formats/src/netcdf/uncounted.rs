//! Telling records that a classic file's header does not count from padding (journal 771).
//!
//! The library counts the records only when a file is synced or closed, so a writer that is killed
//! leaves some past the count. Other writers pad a file, with one byte or with whatever was in memory.

use gridshift_grid::Dtype;
use hdf5_reader::storage::Storage;
use netcdf_reader::NcVariable;

use super::header::{default_fill, element_type};
use crate::cf::scalar::StoredNumber;

/// How many elements are read at the start, in the middle and at the end of a variable's record.
const SAMPLE_ELEMENTS: u64 = 256;
/// A file's length is rounded up to a multiple of this.
const ALIGNMENT_BYTES: u64 = 4;

/// Some neighbouring elements of one variable in one record.
struct Sample {
    /// The first byte of each element that is neither zero nor the fill value. It holds the sign, and
    /// the order of magnitude. A repeated one counts once, and there are none if all bytes are the same.
    leading_bytes: Vec<u8>,
    is_all_fill: bool,
}

impl Sample {
    /// How many of its values are like those that were `counted`. The first byte of a packed value
    /// changes from one record to the next, but hardly from one element to the next (journal 777).
    fn count_alike(&self, counted: &Self, dtype: Dtype) -> usize {
        let bytes = &self.leading_bytes;
        let seen = bytes.iter().filter(|byte| counted.leading_bytes.contains(byte)).count();
        let smooth = bytes.windows(2).filter(|pair| pair[0].abs_diff(pair[1]) < 2).count();
        if dtype == Dtype::I16 { seen.max(smooth) } else { seen }
    }
}

/// Whether the file holds records past its count. `None` if there is nothing to go by.
pub(super) fn has_uncounted_records(
    file: &dyn Storage,
    variables: &[NcVariable],
    record_bytes: u64,
) -> Option<bool> {
    let records = || variables.iter().filter(|variable| variable.is_record_var);
    let first = records().min_by_key(|variable| variable.data_offset)?;
    let bytes = file.len().saturating_sub(first.data_offset);
    let held = bytes.checked_div(record_bytes)?;
    let Some(last) = first.shape().first()?.checked_sub(1) else { return Some(held > 0) };
    let uncounted = held.saturating_sub(last + 1);
    if uncounted == 0 {
        return Some(false);
    }
    let (mut values, mut alike, mut is_unfinished) = (0, 0, false);
    for variable in records() {
        let [counted, next] =
            [last, last + 1].map(|record| samples(file, variable, record * record_bytes));
        for (counted, next) in counted?.iter().zip(next?) {
            values += next.leading_bytes.len();
            alike += next.count_alike(counted, element_type(variable)?);
            is_unfinished |= next.is_all_fill && !counted.is_all_fill;
        }
    }
    let labels = records().find(|variable| variable.is_coordinate_variable());
    // Padding ends with a short record by chance, so that counts only where labels cannot tell.
    let ends_with_a_record =
        bytes % record_bytes < ALIGNMENT_BYTES && (uncounted == 1 || labels.is_none());
    let is_data = values > 0 && (ends_with_a_record || 4 * alike >= 3 * values);
    // A writer that syncs after each record loses nothing if it is killed in the middle of one.
    let is_lost = is_data && !(uncounted == 1 && is_unfinished);
    Some(is_lost || labels_rise(file, labels?, last, record_bytes)?)
}

/// Whether the `labels` of the two records after the `last` that is counted go on rising.
fn labels_rise(
    file: &dyn Storage,
    labels: &NcVariable,
    last: u64,
    record_bytes: u64,
) -> Option<bool> {
    let dtype = element_type(labels)?;
    let label = |record: u64| {
        let at = labels.data_offset.checked_add(record * record_bytes)?;
        let bits = big_endian(&file.read_range(at, dtype.bytes()).ok()?);
        (bits != default_fill(dtype)).then(|| StoredNumber::of(dtype, bits).float())
    };
    let next = label(last + 1)?;
    Some(label(last)? < next && next < label(last + 2)?)
}

/// Three samples of `variable`, in the record that starts `offset` bytes after the first.
fn samples(file: &dyn Storage, variable: &NcVariable, offset: u64) -> Option<Vec<Sample>> {
    let dtype = element_type(variable)?;
    let own_fill = variable.attribute("_FillValue").and_then(|fill| fill.value.as_f64());
    let is_fill = |element: &[u8]| {
        let number = StoredNumber::of(dtype, big_endian(element)).float();
        let is_own =
            |fill: f64| number.total_cmp(&fill).is_eq() || number.is_nan() && fill.is_nan();
        own_fill.map_or(big_endian(element) == default_fill(dtype), is_own)
    };
    let elements = variable.shape().iter().skip(1).try_fold(1, |all, len| len.checked_mul(all))?;
    let len = elements.min(SAMPLE_ELEMENTS);
    let sample = |first: u64| {
        let start = first.checked_mul(dtype.bytes() as u64)?.checked_add(offset)?;
        let start = start.checked_add(variable.data_offset)?;
        let bytes = file.read_range(start, len as usize * dtype.bytes()).ok()?;
        let elements = || bytes.chunks_exact(dtype.bytes());
        let is_one_byte = bytes.iter().all(|byte| *byte == bytes[0]);
        let is_value =
            |element: &&[u8]| !is_one_byte && !is_fill(element) && big_endian(element) != 0;
        let mut values: Vec<_> = elements().filter(is_value).collect();
        values.dedup();
        let leading_bytes = values.iter().map(|element| element[0]).collect();
        Some(Sample { leading_bytes, is_all_fill: elements().all(is_fill) })
    };
    [0, (elements - len) / 2, elements - len].into_iter().map(sample).collect()
}

fn big_endian(element: &[u8]) -> u64 {
    element.iter().fold(0, |bits, &byte| bits << 8 | u64::from(byte))
}
