//! Rolling sums, means and extremes of many series at once, a row at a time, in vector loops (journal 1501).
//!
//! Each sum is exact, so the results have the bits that [`Rolling::apply`] gives one series.

use std::ops::Range;

use super::rolling::{Rolling, RollingReduction};
use crate::{
    aggregate::{Superaccumulators, Values},
    layout::cells::Direction,
    simd::{InstructionSet, vectorised},
    values::decode::ValueRange,
};

/// The most series in one table.
pub(super) const MAX_WIDTH: usize = 128;
/// Fewer series than this are faster one by one.
const MIN_WIDTH: usize = 8;
/// An upper bound on the exact sum and the count of one series.
const SERIES_BYTES: u64 = 512;

/// The most that [`apply`] allocates for a table of `len` values.
pub(super) fn work_bytes(len: u64) -> u64 {
    8 * len + SERIES_BYTES * len.min(MAX_WIDTH as u64)
}

/// Applies `rolling` to each of the `width` columns of `table`, whose values lie in `range` or are NaN.
/// Returns false, with nothing changed, for other reductions, and for sums and means of infinities.
pub(super) fn apply(rolling: Rolling, table: &mut [f64], width: usize, range: ValueRange) -> bool {
    match rolling.reduction {
        _ if width < MIN_WIDTH => return false,
        RollingReduction::Sum | RollingReduction::Mean => {
            return sums(rolling, table, width, range);
        }
        RollingReduction::Max => extremes(rolling, table, width, 0),
        RollingReduction::Min => extremes(rolling, table, width, !0),
        _ => return false,
    }
    true
}

/// The algorithm of van Herk, Gil and Werman. Rows are cut into blocks as long as a window, so a window
/// is the end of one block and the start of the next. With all bits of `flip` set, it finds minima.
fn extremes(rolling: Rolling, table: &mut [f64], width: usize, flip: i64) {
    // Integers in the order of `f64::total_cmp`. Applied to such an integer, this gives the bits back.
    let ordered = |bits: i64| bits ^ (bits >> 63 & i64::MAX);
    let key = |value: &f64| {
        if value.is_nan() { i64::MIN } else { ordered(value.to_bits() as i64) ^ flip }
    };
    let (len, block) = ((table.len() / width) as u64, rolling.window.max(1));
    let cells = |rows: Range<u64>| rows.start as usize * width..rows.end as usize * width;
    let keep_greater = |into: &mut [i64], row: &[i64]| {
        into.iter_mut().zip(row).for_each(|(greatest, &key)| *greatest = key.max(*greatest));
    };
    vectorised!(InstructionSet::best(), |_simd| {
        let mut keys = vec![0; table.len()];
        keys.iter_mut().zip(&*table).for_each(|(own, value)| *own = key(value));
        mark_short_windows(rolling, &keys, table, width);
        let (mut of_start, mut held) = (vec![i64::MIN; width], 0..0);
        for (index, results) in (0..).zip(table.chunks_exact_mut(width)) {
            let window = rolling.reach().around(index, len);
            for row in held.end..window.end {
                if row % block == 0 {
                    of_start.fill(i64::MIN);
                }
                keep_greater(&mut of_start, &keys[cells(row..row + 1)]);
            }
            let place = window.start % block;
            let block_end = (window.start - place).saturating_add(block).min(len);
            if place == 1 && window.start > held.start {
                // From now on each row of this block holds the greatest keys from there to its end.
                for row in (window.start..block_end - 1).rev() {
                    let (own, next) = keys[cells(row..row + 2)].split_at_mut(width);
                    keep_greater(own, next);
                }
            }
            let of_end = &keys[cells(window.start..window.start + 1)];
            let later = if place == 0 || window.end > block_end { &of_start } else { of_end };
            for ((result, &first), &second) in results.iter_mut().zip(of_end).zip(later) {
                let extreme = f64::from_bits(ordered(first.max(second) ^ flip) as u64);
                *result = if result.is_nan() { f64::NAN } else { extreme };
            }
            held = window;
        }
    });
}

/// Sets `marks` to NaN where a window has too few valid `keys`, and to 0 elsewhere.
#[inline(always)]
fn mark_short_windows(rolling: Rolling, keys: &[i64], marks: &mut [f64], width: usize) {
    let (len, min_count) = ((keys.len() / width) as u64, rolling.min_periods.max(1));
    let (mut counts, mut held) = (vec![0_u64; width], 0..0);
    for (index, marks) in (0..).zip(marks.chunks_exact_mut(width)) {
        let window = rolling.reach().around(index, len);
        for (rows, sign) in changes(&held, &window) {
            for row in rows {
                for (count, &key) in counts.iter_mut().zip(&keys[row as usize * width..]) {
                    *count = count.wrapping_add_signed(if key == i64::MIN { 0 } else { sign });
                }
            }
        }
        held = window;
        for (mark, &count) in marks.iter_mut().zip(&counts) {
            *mark = if count < min_count { f64::NAN } else { 0.0 };
        }
    }
}

/// The rows that leave, with -1, and those that enter, with 1, when `held` moves on to `window`.
fn changes(held: &Range<u64>, window: &Range<u64>) -> [(Range<u64>, i64); 2] {
    [(held.start..window.start.min(held.end), -1), (held.end.max(window.start)..window.end, 1)]
}

fn sums(rolling: Rolling, table: &mut [f64], width: usize, range: ValueRange) -> bool {
    let (isa, is_mean) = (InstructionSet::best(), rolling.reduction == RollingReduction::Mean);
    let has_infinity = || {
        vectorised!(isa, |_simd| table.iter().fold(false, |has, value| has | value.is_infinite()))
    };
    if has_infinity() {
        return false;
    }
    let (values, len) = (table.to_vec(), (table.len() / width) as u64);
    let row = |index: u64| &values[index as usize * width..][..width];
    let mut sums = Superaccumulators::new(range, width);
    let (mut counts, mut terms, mut held) = (vec![0_u64; width], vec![0.0; width], 0..0);
    let (min_count, max_divisor) = (rolling.min_periods.max(1), if is_mean { u64::MAX } else { 1 });
    vectorised!(isa, |_simd| for (index, results) in (0..).zip(table.chunks_exact_mut(width)) {
        let window = rolling.reach().around(index, len);
        for (rows, sign) in changes(&held, &window) {
            for changed in rows.map(row) {
                for ((term, count), value) in terms.iter_mut().zip(&mut counts).zip(changed) {
                    *term = value * sign as f64;
                    *count = count.wrapping_add_signed(if value.is_nan() { 0 } else { sign });
                }
                let direction = Direction::Across;
                sums.add(&Values {
                    scattered: &[],
                    isa,
                    cell: 0,
                    direction,
                    position: 0,
                    rounded: &terms,
                    residues: &[],
                });
            }
        }
        held = window;
        sums.write_quotients(0, &counts, move |count| count.min(max_divisor).max(1), results);
        for (result, &count) in results.iter_mut().zip(&counts) {
            *result = if count < min_count { f64::NAN } else { *result };
        }
    });
    true
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::{RollingReduction::*, *};

    fn value() -> impl Strategy<Value = f64> {
        let wide = (-1.0..1.0, -90..90)
            .prop_map(|(mantissa, place): (f64, _)| mantissa * 2f64.powi(place));
        prop_oneof![Just(f64::NAN), Just(-0.0), Just(0.0), 250.0..310.0, wide]
    }

    proptest! {
        #[test]
        fn a_table_gets_the_bits_of_its_single_series(
            rows in prop::collection::vec(prop::array::uniform11(value()), 1..30),
            (window, center, min_periods) in (prop_oneof![1..6_u64, 1..40_u64], any::<bool>(), 1..4_u64),
            reduction in prop::sample::select(vec![Sum, Mean, Min, Max]),
        ) {
            let (rolling, mut table) = (Rolling { reduction, window, center, min_periods, ddof: 0, quantile: None }, rows.clone());
            prop_assert!(apply(rolling, table.as_flattened_mut(), 11, ValueRange::F64));
            for column in 0..11 {
                let mut series: Vec<_> = rows.iter().map(|row| row[column]).collect();
                rolling.apply(&mut series, 1, ValueRange::F64);
                for (row, expected) in table.iter().zip(series) {
                    prop_assert_eq!(row[column].to_bits(), expected.to_bits());
                }
            }
        }
    }
}
