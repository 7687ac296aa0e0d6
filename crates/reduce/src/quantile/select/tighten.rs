//! Making tighter bounds, by selecting from the sample that has arrived so far, and pruning
//! the sample to the keys between them.

use bytemuck::bytes_of;

use super::{RankQueries, Selection, columns::Column};
use crate::{
    Error,
    block::check::CheckedBlocks,
    quantile::{
        bounds::{Bounds, VERSION_BYTES, safe_share},
        quantize::Widths,
        top_k::TopKWriter,
    },
    values::key::{SortKey, key_of},
};

/// The number of the query for a cell's lower bound, which is also its place in the bounds' bytes.
const LOWER_SIDE: usize = 0;
/// The number of the query for a cell's upper bound, if its quantiles have one.
const UPPER_SIDE: usize = 1;
/// Bounds leave a margin for at least this share of the sample to be still undrawn. The last inputs
/// to arrive are the slowest to read, and may differ from the others (journal 155).
const MIN_UNDRAWN_SHARE: f64 = 0.125;
/// The keys of a tail lie about this much denser at its lower bound than on average.
const TAIL_DENSITY: f32 = 3.0;

/// Queries each cell's sample for the keys at the ranks that [`safe_share`] gives, which become its
/// lower and upper bound.
struct BoundQueries<'a, 'o> {
    selection: &'a Selection<'a>,
    draws_per_row: f64,
    /// The number of draws that the largest cell has once the tile is complete.
    all_draws: f64,
    /// A direct-mapped cache from a count of valid values to each side's rank. Neighbouring cells
    /// mostly have equal counts.
    rank_cache: [(u64, [u64; 2]); 64],
    keys: &'a mut [u8],
    /// Where the keys between the new bounds go. `None` once they do not fit.
    pruned: &'a mut Option<TopKWriter<'o>>,
    /// For each side whose new bound lay outside the cell's old ones, the rank of the sample's own
    /// quantile.
    doubtful_ranks: [Option<u64>; 2],
    /// Whether the sample's own quantile lay outside the old bounds in any cell. For a random sample
    /// that is less likely than a miss (journal 155).
    has_missed: bool,
    widths: Widths,
}

/// New bounds, and what else their sample has shown.
pub(in crate::quantile) struct Tightened {
    /// The bytes of the bounds, without a version.
    pub state: Vec<u8>,
    pub widths: Widths,
    /// Whether the old bounds have probably missed.
    pub has_missed: bool,
}

impl<K: SortKey> RankQueries<K> for BoundQueries<'_, '_> {
    fn count(&self) -> usize {
        self.selection.quantiles.band.sides()
    }

    fn ranks_from_top(&mut self, side: usize, valid: u64) -> [u64; 2] {
        let (rank_cache, band) =
            (&mut self.rank_cache[valid as usize % 64], self.selection.quantiles.band);
        if rank_cache.0 != valid {
            let draws = valid as f64 * self.draws_per_row;
            let others = (self.all_draws - draws).max(draws * MIN_UNDRAWN_SHARE).max(1.0);
            // Interpolation may need the two ranks beyond the quantile's share as well.
            let safe =
                |share: f64| (safe_share(share, draws, others) * valid as f64).ceil() as u64 + 2;
            let upper = band.top.and_then(|top| valid.checked_sub(1 + safe(1.0 - top)));
            rank_cache.0 = valid;
            rank_cache.1[LOWER_SIDE] = safe(band.bottom);
            rank_cache.1[UPPER_SIDE] = upper.unwrap_or(u64::MAX);
        }
        [rank_cache.1[side]; 2]
    }

    fn answer(
        &mut self,
        cell: usize,
        valid: u64,
        mut keys_at: impl FnMut(usize, [u64; 2]) -> Option<[K; 2]>,
    ) -> Result<(), Error> {
        for side in 0..RankQueries::<K>::count(self) {
            // Only keys between the old bounds are found, so the new bounds are no looser. Values
            // that equal a bound's key are still sent.
            let ranks = RankQueries::<K>::ranks_from_top(self, side, valid);
            let found = keys_at(side, ranks);
            let band = self.selection.quantiles.band;
            let share = band.top.filter(|_| side == UPPER_SIDE).unwrap_or(band.bottom);
            self.doubtful_ranks[side] =
                (found.is_none() && ranks[0] < valid).then(|| (share * (valid - 1) as f64) as u64);
            let bound = if side == LOWER_SIDE {
                found.map_or(self.selection.lower(cell), |[key, _]| key.predecessor())
            } else {
                found.map_or(self.selection.upper(cell), |[key, _]| key)
            };
            let start = (side * self.selection.cells.count + cell) * size_of::<K>();
            self.keys[start..start + size_of::<K>()].copy_from_slice(bytes_of(&bound));
        }
        Ok(())
    }

    fn keep(&mut self, cell: usize, mut column: Column<K>) {
        let is_outside = |rank| column.at_ranks_from_top([rank; 2]).is_none();
        self.has_missed =
            self.has_missed || self.doubtful_ranks.into_iter().flatten().any(is_outside);
        let bound = |side: usize| key_of(self.keys, side * self.selection.cells.count + cell);
        let lower = bound(LOWER_SIDE).expect("every cell has a lower bound");
        let ties = column.prune(lower, bound(UPPER_SIDE).unwrap_or(K::MAX));
        match bound(UPPER_SIDE).filter(|&upper| upper < K::MAX) {
            Some(upper) => self.widths.add(cell, lower, upper, 1.0),
            None => self.widths.add(cell, lower, column.greatest(), TAIL_DENSITY),
        }
        let Some(pruned) = self.pruned else { return };
        if pruned.push(column.keys(), column.valid, column.above, ties).is_none() {
            *self.pruned = None;
        }
    }
}

impl Selection<'_> {
    /// Makes tighter bounds from the blocks so far. `draws` is the number of the tile's input chunks
    /// along the reduced axes. The keys between the bounds go to `pruned`, which becomes `None` if
    /// they cannot replace the blocks.
    pub(in crate::quantile) fn tighten<K: SortKey>(
        &self,
        draws: u64,
        checked: &mut CheckedBlocks,
        pruned: &mut Option<TopKWriter>,
    ) -> Result<Tightened, Error> {
        let side_bytes = self.cells.count * size_of::<K>();
        let mut bytes = vec![0; Bounds::bytes(side_bytes, self.quantiles.band.sides())];
        let keys = &mut bytes[VERSION_BYTES..];
        let draws_per_row = (draws as f64 / self.cells.all_rows() as f64).min(1.0);
        let all_draws = self.cells.max_rows() as f64 * draws_per_row;
        let mut queries = BoundQueries {
            selection: self,
            draws_per_row,
            all_draws,
            rank_cache: [(0, [u64::MAX; 2]); 64],
            keys,
            pruned,
            doubtful_ranks: [None; 2],
            has_missed: false,
            widths: Widths::new(self.cells.count),
        };
        self.answer::<K>(checked, &mut queries)?;
        let BoundQueries { widths, has_missed, .. } = queries;
        Ok(Tightened { state: bytes, widths, has_missed })
    }
}
