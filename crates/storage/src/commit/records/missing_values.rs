//! How many of a source's values are missing, and where, in a few numbers that add up (journal 4260).

use std::{
    iter::Sum,
    ops::{Add, Sub},
};

use bytemuck::{Pod, Zeroable};
use serde::{Deserialize, Serialize};

/// The number of some missing values, the sum of their positions, and the sum of the squares of those.
///
/// Sums of 128 bits are held as two words, so that a block's header can be aligned to 8 bytes. All
/// arithmetic wraps, since a forged manifest can hold any number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Pod, Zeroable)]
#[repr(C)]
pub struct MissingValues {
    /// The number of missing values.
    pub count: u64,
    sums: [[u64; 2]; 2],
}

impl From<[u128; 3]> for MissingValues {
    fn from([count, sum, squares]: [u128; 3]) -> Self {
        Self {
            count: count as u64,
            sums: [sum, squares].map(|own| [own as u64, (own >> 64) as u64]),
        }
    }
}

impl MissingValues {
    fn moments(self) -> [u128; 3] {
        let [sum, squares] = self.sums.map(|[low, high]| u128::from(high) << 64 | u128::from(low));
        [self.count.into(), sum, squares]
    }

    fn combine(self, other: Self, operation: fn(u128, u128) -> u128) -> Self {
        let (ours, theirs) = (self.moments(), other.moments());
        [0, 1, 2].map(|at| operation(ours[at], theirs[at])).into()
    }

    /// The same values, after the position `from` has become `to`.
    #[must_use]
    pub fn moved(self, from: u64, to: u64) -> Self {
        let ([count, sum, squares], by) =
            (self.moments(), u128::from(to).wrapping_sub(from.into()));
        let moved_sum = sum.wrapping_add(by.wrapping_mul(count));
        [count, moved_sum, squares.wrapping_add(by.wrapping_mul(sum.wrapping_add(moved_sum)))]
            .into()
    }

    /// False if one of these values is certainly not among the `earlier` ones.
    ///
    /// If all are, the difference describes the values that were gained, so its variance is not negative. That
    /// shows every gap that has moved, and a loss that lies well outside the stretch that was filled.
    pub fn may_be_among(self, earlier: Self) -> bool {
        if self.count >= earlier.count {
            return self == earlier;
        }
        let gained = earlier - self;
        let [count, sum, _] = gained.moments();
        // About their mean, the sums are small enough to be multiplied.
        let [_, sum, squares] =
            gained.moved((sum / count) as u64, 0).moments().map(u128::cast_signed);
        squares >= 0 && squares.saturating_mul(count.cast_signed()) >= sum.saturating_mul(sum)
    }
}

impl Add for MissingValues {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.combine(other, u128::wrapping_add)
    }
}

impl Sub for MissingValues {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.combine(other, u128::wrapping_sub)
    }
}

impl Sum for MissingValues {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), Add::add)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(positions: impl IntoIterator<Item = u64>) -> MissingValues {
        positions.into_iter().map(u128::from).map(|at| [1, at, at * at].into()).sum()
    }

    #[test]
    fn every_subset_passes_wherever_it_lies() {
        for origin in [0, 1 << 40] {
            let all = [0, 0, 1, 2, 7, 100, 101, 4096].map(|position| origin + position);
            for chosen in 0..1 << all.len() {
                let some = (0..all.len()).filter(|at| chosen >> at & 1 == 1).map(|at| all[at]);
                assert!(at(some).may_be_among(at(all)), "{chosen:b}");
            }
        }
    }

    #[test]
    fn a_moved_gap_and_a_loss_far_from_a_filled_one_do_not() {
        assert!(!at(11..21).may_be_among(at(10..20)));
        assert!(!at([0, 30]).may_be_among(at([10, 20])));
        assert!(!at([100]).may_be_among(at(10..20)));
        assert_eq!(at(10..20).moved(7, 2), at(5..15));
    }
}
