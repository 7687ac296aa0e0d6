//! The packed form of a page of exact sums.
//!
//! ```text
//!   levels, and a flag │ a column for each level │ if flagged: a bitmap of cells │ their digits
//! ```
//!
//! The form is canonical: it depends on the sums alone, and not on the order or the grouping of
//! their terms. Level 0 is the float nearest to a sum, and each further level the float nearest to
//! the rest. A sum that the levels cannot hold, such as an infinite one, is listed as digits.
//! Readers rely on that to divide a batch into the same blocks each time (journal 1380).

use std::ops::Range;

use smallvec::SmallVec;

use super::{Superaccumulators, two_sum};
use crate::{
    Error,
    aggregate::{
        BAD_STATE,
        column::{self, PAGE_CELLS},
    },
    simd::{InstructionSet, vectorised},
};

/// The flag beside the number of levels that says that some cells are listed as digits.
const HAS_DIGITS: u8 = 0x80;
/// Cells whose levels still overlap after this many sweeps are normalised with exact arithmetic.
const MAX_SWEEPS: usize = 12;

type Level = [f64; PAGE_CELLS];

impl Superaccumulators {
    /// The most that one sum takes when it is encoded, even in a page of one cell.
    pub(super) fn max_encoded_bytes(&self) -> usize {
        let (levels, digits) = (self.max_levels, self.overflow.range.max_encoded_bytes());
        2 + column::MAX_ZERO_BYTES * levels + digits.max(column::MAX_CELL_BYTES * levels)
    }

    /// Appends the sums of one page of cells.
    pub fn encode(&self, cells: Range<usize>, page: &mut Vec<u8>) {
        if let [sums] = &self.levels[..]
            && self.overflow.is_unused()
        {
            page.push(1);
            return column::put_slice(bytemuck::cast_slice(&sums[cells]), page);
        }
        let mut levels = SmallVec::<[Level; 6]>::from_elem([0.0; _], self.max_levels);
        for (level, sums) in levels.iter_mut().zip(&self.levels) {
            level[..cells.len()].copy_from_slice(&sums[cells.clone()]);
        }
        let mut unsettled = normalise(&mut levels[..self.levels.len()]);
        if !self.overflow.is_unused() {
            for (index, cell) in cells.clone().enumerate() {
                unsettled |= u64::from(!self.overflow.is_zero(cell)) << index;
            }
        }
        let mut as_digits = 0;
        for index in column::cells_of(unsettled) {
            let expansion = self.nearest_expansion(cells.start + index);
            as_digits |= u64::from(expansion.is_none()) << index;
            let mut terms = expansion.into_iter().flatten();
            levels.iter_mut().for_each(|level| level[index] = terms.next().unwrap_or(0.0));
        }
        let is_used = |level: &Level| level.iter().fold(0, |bits, term| bits | term.to_bits()) != 0;
        let used = 1 + levels[1..].iter().take_while(|level| is_used(level)).count();
        page.push(used as u8 | if as_digits == 0 { 0 } else { HAS_DIGITS });
        for level in &levels[..used] {
            column::put_slice(bytemuck::cast_slice(&level[..cells.len()]), page);
        }
        if as_digits != 0 {
            column::put_bitmap(as_digits, cells.len(), page);
        }
        for index in column::cells_of(as_digits) {
            self.overflow.encode(&self.total(cells.start + index), page);
        }
    }

    /// The canonical levels of `cell` by exact arithmetic, if they can hold its sum.
    fn nearest_expansion(&self, cell: usize) -> Option<SmallVec<[f64; 6]>> {
        let mut terms = SmallVec::<[f64; 6]>::new();
        loop {
            let own = self.levels.iter().map(|level| level[cell]);
            let rest = self.overflow.total(cell, own.chain(terms.iter().map(|term| -term)));
            if rest.digits.is_empty() && rest.infinities == 0 {
                return Some(terms);
            }
            let nearest = rest.divided_by(1);
            if terms.len() == self.max_levels || nearest == 0.0 || !nearest.is_finite() {
                return None;
            }
            terms.push(nearest);
        }
    }

    /// Adds the sums that [`encode`](Self::encode) wrote at the start of `page`.
    pub fn merge(&mut self, cells: Range<usize>, page: &mut &[u8]) -> Result<(), Error> {
        let [flags] = column::take_bytes(page)?;
        for _ in 0..flags & !HAS_DIGITS {
            let (words, range) = (&mut [0; PAGE_CELLS], self.overflow.range);
            column::take_into(page, cells.len(), words)?;
            let terms: &mut Level = bytemuck::cast_mut(words);
            vectorised!(InstructionSet::best(), |_simd| {
                let mut are_valid = true;
                for &term in &*terms {
                    are_valid &= range.holds(term);
                }
                if !are_valid {
                    return Err(BAD_STATE);
                }
                self.add_across(cells.start, &mut terms[..cells.len()]);
                Ok(())
            })?;
        }
        if flags & HAS_DIGITS != 0 {
            for index in column::cells_of(column::take_bitmap(page, cells.len())?) {
                self.overflow.merge(cells.start + index, page)?;
            }
        }
        Ok(())
    }
}

/// Makes most cells' levels canonical without changing their sums, and returns the other cells.
///
/// It applies 2Sum to neighbouring levels until nothing changes. Each level is then the float
/// nearest to itself plus the next. Later levels are less than a unit in the last place of that next
/// one, so they could only break a tie, and a tie needs the next one to be a power of two.
fn normalise(levels: &mut [Level]) -> u64 {
    vectorised!(InstructionSet::best(), |_simd| {
        let mut unsettled = 0;
        for _ in 0..MAX_SWEEPS {
            for lower in (1..levels.len()).rev() {
                let [high, low] = &mut levels[lower - 1..=lower] else { unreachable!() };
                for (high, low) in high.iter_mut().zip(low) {
                    let (sum, error) = two_sum(*high, *low);
                    // Adding 0 turns -0 into 0.
                    (*high, *low) = (sum + 0.0, error + 0.0);
                }
            }
            unsettled = 0;
            for [high, low] in levels.array_windows() {
                for cell in 0..PAGE_CELLS {
                    let changes = (high[cell] + low[cell]).to_bits() != high[cell].to_bits();
                    unsettled |= u64::from(changes) << cell;
                }
            }
            if unsettled == 0 {
                break;
            }
        }
        for [_, next, later] in levels.array_windows() {
            for cell in 0..PAGE_CELLS {
                let is_power_of_two = next[cell].to_bits().trailing_zeros() >= 52;
                unsettled |= u64::from(is_power_of_two & (later[cell] != 0.0)) << cell;
            }
        }
        unsettled
    })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::values::decode::ValueRange;

    const F64: ValueRange = ValueRange { lowest_bit: -1074, highest_bit: 1024, precision_bits: 53 };

    fn encoded(sums: &Superaccumulators) -> Vec<u8> {
        let mut page = Vec::new();
        sums.encode(0..1, &mut page);
        assert!(page.len() <= sums.max_encoded_bytes());
        page
    }

    fn sum_of(terms: &[f64]) -> Superaccumulators {
        let mut sums = Superaccumulators::new(F64, 1);
        for &term in terms {
            sums.add_one(0, term);
        }
        sums
    }

    /// Small integers at distances near the length of a mantissa make ties and cancellations.
    fn term() -> impl Strategy<Value = f64> {
        let near_tie = |(integer, level, bit): (i8, i32, i32)| {
            f64::from(integer) * 2f64.powi(53 * level + bit)
        };
        let dense = |(mantissa, exponent): (f64, i32)| mantissa * 2f64.powi(exponent);
        prop_oneof![
            30 => (-3..4_i8, 0..4, -1..2).prop_map(near_tie),
            5 => (-2.0..2.0, -40..140).prop_map(dense),
            1 => prop::sample::select(vec![f64::MAX, f64::MIN, 5e-324, f64::INFINITY, -0.0]),
        ]
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]
        #[test]
        fn the_encoding_depends_only_on_the_sum(mut terms in prop::collection::vec(term(), 0..9), cut in 0..9_usize) {
            let whole = sum_of(&terms);
            terms.sort_by(f64::total_cmp);
            let (first, second) = terms.split_at(cut.min(terms.len()));
            let mut merged = sum_of(first);
            merged.merge(0..1, &mut &encoded(&sum_of(second))[..]).unwrap();
            // These cancel, but only exact arithmetic finds that out.
            merged.overflow.add(0, 1.0);
            merged.add_one(0, -1.0);
            assert_eq!(encoded(&merged), encoded(&whole));
            assert_eq!(merged.total(0).integer(), whole.total(0).integer());
        }
    }
}
