//! Counting the missing values of an array, with the sums of their positions (journals 3802, 4260).

use std::ops::Range;

use gridshift_grid::{Encoding, Region, index::length};

use super::decode::ValueDecoder;

/// How many elements are decoded at once. The sum of the squares of their numbers fits 32 bits.
const STEP: usize = 512;

/// What one index along `axis` adds to a position. Gaps mostly differ along the first axis, which is time.
fn weight(axis: usize) -> u64 {
    if axis == 0 { 1 << 12 } else { 1 }
}

/// Counts the stored elements of one variable that are NaN or masked.
///
/// A count comes with the sum of those elements' [positions](Self::position), and the sum of their squares.
pub struct MissingCounter(ValueDecoder);

impl MissingCounter {
    /// A counter of elements with this `encoding`.
    pub fn new(encoding: &Encoding) -> Self {
        Self(ValueDecoder::new(encoding, false))
    }

    /// The position of the first element of `region`. It does not depend on chunks or on the array's shape.
    pub fn position(region: &Region) -> u64 {
        region.0.iter().enumerate().map(|(axis, range)| weight(axis) * range.start).sum()
    }

    /// Counts those in `counted`. `elements` begins with the elements of `region`, in C order.
    pub fn count(&self, elements: &[u8], region: &Region, counted: &Region) -> [u128; 3] {
        let (mut found, width) = ([0; 3], self.0.element_bytes());
        let Some(used) = region.intersect(counted) else { return found };
        let (row_len, last_axis) =
            (used.0.last().map_or(1, length), used.0.len().saturating_sub(1));
        for run in region.runs_of(&used) {
            if self.0.count_valid(&elements[run.start * width..run.end * width]) == run.len() as u64
            {
                continue;
            }
            let mut values = [0.0; STEP];
            for row in run.step_by(row_len as usize) {
                let steps =
                    elements[row * width..][..row_len as usize * width].chunks(STEP * width);
                for (start, step) in (row..).step_by(STEP).zip(steps) {
                    let values = &mut values[..step.len() / width];
                    self.0.values(step, values);
                    let [count, sum, squares] = nans_in(values);
                    if count > 0 {
                        let [first, apart] =
                            [position_of(start as u64, region), weight(last_axis)].map(u128::from);
                        found[0] += count;
                        found[1] += count * first + apart * sum;
                        found[2] +=
                            first * (count * first + 2 * apart * sum) + apart * apart * squares;
                    }
                }
            }
        }
        found
    }

    /// Like [`Self::count`], for the `elements` of `held` if they were repeated to fill `region`.
    pub fn count_repeated(
        &self,
        (elements, held): (&[u8], &Region),
        region: &Region,
        counted: &Region,
    ) -> [u128; 3] {
        let Some(mut used) = region.intersect(counted) else { return [0; 3] };
        let repeated = (0..held.0.len()).filter(|&axis| held.0[axis] != region.0[axis]);
        let repeats: Vec<_> = repeated
            .map(|axis| (axis, std::mem::replace(&mut used.0[axis], held.0[axis].clone())))
            .collect();
        let repeat = |[count, sum, squares]: [u128; 3], (axis, indices): (usize, Range<u64>)| {
            let moves =
                indices.map(|index| u128::from(weight(axis) * (index - held.0[axis].start)));
            moves.fold([0; 3], |all, by| {
                let squares = squares + by * (2 * sum + count * by);
                [all[0] + count, all[1] + sum + count * by, all[2] + squares]
            })
        };
        repeats.into_iter().fold(self.count(elements, held, &used), repeat)
    }
}

/// The position of the element with this `number` in `region`.
fn position_of(mut number: u64, region: &Region) -> u64 {
    let mut position = 0;
    for (axis, range) in region.0.iter().enumerate().rev() {
        position += weight(axis) * (range.start + number % length(range));
        number /= length(range);
    }
    position
}

/// The number of NaNs among up to [`STEP`] `values`, the sum of their indices, and that of their squares.
fn nans_in(values: &[f64]) -> [u128; 3] {
    let (mut count, mut sum, mut squares) = (0_u32, 0_u32, 0_u32);
    for (index, value) in values.iter().enumerate() {
        let is_nan = u32::from(value.is_nan());
        let counted = is_nan.wrapping_mul(index as u32);
        count = count.wrapping_add(is_nan);
        sum = sum.wrapping_add(counted);
        squares = squares.wrapping_add(counted.wrapping_mul(counted));
    }
    [count, sum, squares].map(u128::from)
}

#[test]
fn a_count_is_the_sum_over_its_elements() {
    let missing_values = MissingCounter::new(&Encoding::plain(gridshift_grid::Dtype::F32));
    for shape in [vec![1100], vec![3, 700], vec![4, 3, 5]] {
        let region = Region(shape.iter().map(|len| 5..5 + len).collect());
        let counted = Region(shape.iter().map(|len| 6..5 + len).collect());
        for period in [1, 7] {
            let value = |number| if number % period == 0 { f32::NAN } else { 1.0 };
            let values: Vec<_> = (0..region.elements()).map(value).collect();
            let missing = region.runs_of(&counted).flatten().filter(|&at| values[at].is_nan());
            let positions = missing.map(|at| u128::from(position_of(at as u64, &region)));
            let expected =
                positions.fold([0; 3], |all, at| [all[0] + 1, all[1] + at, all[2] + at * at]);
            assert_eq!(
                missing_values.count(bytemuck::cast_slice(&values), &region, &counted),
                expected
            );
        }
    }
}

#[test]
fn a_repeated_array_counts_as_its_copies_do() {
    let missing_values = MissingCounter::new(&Encoding::plain(gridshift_grid::Dtype::F32));
    let (row, counted) = ([1.0, f32::NAN, f32::NAN], Region(vec![6..9, 0..4, 2..3]));
    let (held, region) = (Region(vec![5..6, 2..5, 1..2]), Region(vec![5..9, 2..5, 1..3]));
    let copies = row.map(|value| [value; 2]).repeat(4);
    let expected = missing_values.count(bytemuck::cast_slice(&copies), &region, &counted);
    assert_eq!(expected[0], 3);
    assert_eq!(
        missing_values.count_repeated((bytemuck::cast_slice(&row), &held), &region, &counted),
        expected
    );
}
