//! Rolling sums and means of many series at once, a row at a time, in vector loops (journal 1501).
//!
//! Each sum is exact, so the results have the bits that [`Rolling::apply`] gives one series.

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
/// Returns false, with nothing changed, for other reductions than sums and means, and for infinities.
pub(super) fn apply(rolling: Rolling, table: &mut [f64], width: usize, range: ValueRange) -> bool {
    let (isa, is_mean) = (InstructionSet::best(), rolling.reduction == RollingReduction::Mean);
    let has_infinity = || {
        vectorised!(isa, |_simd| table.iter().fold(false, |has, value| has | value.is_infinite()))
    };
    if !is_mean && rolling.reduction != RollingReduction::Sum || width < MIN_WIDTH || has_infinity()
    {
        return false;
    }
    let (values, len) = (table.to_vec(), (table.len() / width) as u64);
    let row = |index: u64| &values[index as usize * width..][..width];
    let mut sums = Superaccumulators::new(range, width);
    let (mut counts, mut terms, mut held) = (vec![0_u64; width], vec![0.0; width], 0..0);
    let (min_count, max_divisor) = (rolling.min_periods.max(1), if is_mean { u64::MAX } else { 1 });
    vectorised!(isa, |_simd| for (index, results) in (0..).zip(table.chunks_exact_mut(width)) {
        let window = rolling.reach().around(index, len);
        let changes = [
            (held.start..window.start.min(held.end), -1),
            (held.end.max(window.start)..window.end, 1),
        ];
        for (rows, sign) in changes {
            for changed in rows.map(row) {
                for ((term, count), value) in terms.iter_mut().zip(&mut counts).zip(changed) {
                    *term = value * sign as f64;
                    *count = count.wrapping_add_signed(if value.is_nan() { 0 } else { sign });
                }
                let direction = Direction::Across;
                sums.add(&Values {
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

    use super::*;

    fn value() -> impl Strategy<Value = f64> {
        let wide = (-1.0..1.0, -90..90)
            .prop_map(|(mantissa, place): (f64, _)| mantissa * 2f64.powi(place));
        prop_oneof![Just(f64::NAN), Just(-0.0), 250.0..310.0, wide]
    }

    proptest! {
        #[test]
        fn a_table_gets_the_bits_of_its_single_series(
            rows in prop::collection::vec(prop::array::uniform11(value()), 1..30),
            (window, center, min_periods) in (1..40_u64, any::<bool>(), 1..4_u64),
            reduction in prop::sample::select(vec![RollingReduction::Sum, RollingReduction::Mean]),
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
