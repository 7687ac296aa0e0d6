//! Sampled bounds on a quantile, as in Floyd and Rivest's selection algorithm (1975). Each cell gets
//! a lower bound and usually an upper one. Readers only count the values outside them.
//!
//! ```text
//!   top ─────╮___                  the share of a cell's values that is sent,
//!                ╰──────────       as more of the tile has arrived
//!   result   ·····················
//!                ╭──────────
//!            ╭───╯
//!   bottom ──╯
//! ```
//!
//! Inputs are read in a random order, so what has arrived is a random sample. Let a share `p` of a
//! cell's `N` values lie above its quantile. If a share `f` of `n` draws does, a share `g` is left
//! for the rest. For any data, the probability of that is about `exp(-n KL(f, p) - (N - n) KL(g, p))`,
//! the tail of the hypergeometric distribution. The lower bound is put just below the sample's value
//! at the share `f` that makes this probability negligible (journals 004 and 038).
//!
//! The estimate only saves time. A result is accepted only if it lies between its cell's last
//! bounds. That proves it: bounds only tighten, so every value between them was sent.

use bytemuck::bytes_of;
use gridshift_tuning::tuning;

use super::select::{RankQueries, Selection};
use crate::{
    Error, block::check::CheckedBlocks, block::coverage::BoundsHistory, values::key::SortKey,
};

/// Each bound misses with a probability of at most `exp(-23)`, or 1e-10.
const NEGATIVE_LOG_MISS_PROBABILITY: f64 = 23.0;

/// The range in which a set of quantiles lies, as shares of a cell's values counted from the top.
#[derive(Clone, Copy, Debug)]
pub(super) struct QuantileBand {
    /// `None` if there is no upper bound: the values above the band are wanted too, or are too few
    /// to pay for one.
    pub top: Option<f64>,
    pub bottom: f64,
}

impl QuantileBand {
    pub fn new(top: f64, bottom: f64) -> Self {
        QuantileBand {
            top: (top >= tuning().quantile.min_share_above_upper_bound).then_some(top),
            bottom,
        }
    }

    /// The number of bounds that a cell has: 1 or 2.
    pub fn sides(self) -> usize {
        1 + usize::from(self.top.is_some())
    }
}

/// The bounds of a tile's cells. Their bytes are the history, a lower bound for each cell, and then
/// an upper bound for each cell or for none.
#[derive(Clone, Copy)]
pub(super) struct Bounds<'a> {
    pub history: BoundsHistory,
    pub lower_bounds: &'a [u8],
    pub upper_bounds: &'a [u8],
}

impl<'a> Bounds<'a> {
    pub fn bytes(side_bytes: usize, sides: usize) -> usize {
        size_of::<BoundsHistory>() + sides * side_bytes
    }

    pub fn parse(bytes: &'a [u8], side_bytes: usize, sides: usize) -> Result<Self, Error> {
        if bytes.len() == Self::bytes(side_bytes, sides) {
            let (history, keys) = bytes.split_at(size_of::<BoundsHistory>());
            let history: BoundsHistory = bytemuck::pod_read_unaligned(history);
            let (lower_bounds, upper_bounds) = keys.split_at(side_bytes);
            if history != BoundsHistory::default() {
                return Ok(Bounds { history, lower_bounds, upper_bounds });
            }
        }
        Err(Error::Malformed("the bounds are not for this tile"))
    }
}

/// Given that `share` of all values lie above a quantile, returns the share of a sample that does
/// so only with negligible probability. The sample has `draws`, and at most `others` were not drawn.
pub(super) fn safe_share(share: f64, draws: f64, others: f64) -> f64 {
    let p = share.clamp(1e-9, 0.999);
    let divergence = |f: f64| f * (f / p).ln() + (1.0 - f) * ((1.0 - f) / (1.0 - p)).ln();
    let negative_log_probability = |f: f64| {
        let left = p - (f - p) * draws / others;
        if left > 0.0 { draws * divergence(f) + others * divergence(left) } else { f64::INFINITY }
    };
    let (mut unsafe_share, mut safe) = (p, 1.0);
    for _ in 0..14 {
        let middle = f64::midpoint(unsafe_share, safe);
        if negative_log_probability(middle) >= NEGATIVE_LOG_MISS_PROBABILITY {
            safe = middle;
        } else {
            unsafe_share = middle;
        }
    }
    safe
}

/// Queries each cell's sample for the keys at its safe ranks, which become its lower and upper
/// bound.
struct BoundQueries<'a> {
    selection: &'a Selection<'a>,
    draws_per_row: f64,
    /// The number of draws that the largest cell has once the tile is complete.
    all_draws: f64,
    /// A direct-mapped cache from a count of valid values to the safe ranks. Neighbouring cells
    /// mostly have equal counts.
    rank_cache: [(u64, [u64; 2]); 64],
    keys: &'a mut [u8],
}

impl<K: SortKey> RankQueries<K> for BoundQueries<'_> {
    fn count(&self) -> usize {
        self.selection.quantiles.band.sides()
    }

    fn ranks_from_top(&mut self, side: usize, valid: u64) -> [u64; 2] {
        let (rank_cache, band) =
            (&mut self.rank_cache[valid as usize % 64], self.selection.quantiles.band);
        if rank_cache.0 != valid {
            let draws = valid as f64 * self.draws_per_row;
            let others = (self.all_draws - draws).max(1.0);
            // Interpolation may need the two ranks beyond the quantile's share as well.
            let safe =
                |share: f64| (safe_share(share, draws, others) * valid as f64).ceil() as u64 + 2;
            let upper = band.top.and_then(|top| valid.checked_sub(1 + safe(1.0 - top)));
            *rank_cache = (valid, [safe(band.bottom), upper.unwrap_or(u64::MAX)]);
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
            let found = keys_at(side, RankQueries::<K>::ranks_from_top(self, side, valid));
            let bound = match side {
                0 => found.map_or(self.selection.lower(cell), |[key, _]| key.predecessor()),
                _ => found.map_or(self.selection.upper(cell), |[key, _]| key),
            };
            let start = (side * self.selection.cells.count + cell) * size_of::<K>();
            self.keys[start..start + size_of::<K>()].copy_from_slice(bytes_of(&bound));
        }
        Ok(())
    }
}

impl Selection<'_> {
    /// Returns the bytes of tighter bounds, from the blocks so far. `draws` is the number of the
    /// tile's input chunks along the reduced axes.
    pub(super) fn tighten<K: SortKey>(
        &self,
        draws: u64,
        checked: &mut CheckedBlocks,
    ) -> Result<Vec<u8>, Error> {
        let side_bytes = self.cells.count * size_of::<K>();
        let mut bytes = vec![0; Bounds::bytes(side_bytes, self.quantiles.band.sides())];
        let (preamble, keys) = bytes.split_at_mut(size_of::<BoundsHistory>());
        let draws_per_row = (draws as f64 / self.cells.all_rows() as f64).min(1.0);
        let all_draws = self.cells.max_rows() as f64 * draws_per_row;
        let rank_cache = [(0, [u64::MAX; 2]); 64];
        self.answer::<K>(
            checked,
            &mut BoundQueries { selection: self, draws_per_row, all_draws, rank_cache, keys },
        )?;
        let name = BoundsHistory::of(keys);
        let history = match self.bounds {
            None => name,
            Some(previous) => previous.history.union(name).unwrap_or_else(|| {
                // The history is full. Results cannot be proved against bounds that it does not
                // record, so the old ones stay.
                keys[..side_bytes].copy_from_slice(previous.lower_bounds);
                keys[side_bytes..].copy_from_slice(previous.upper_bounds);
                previous.history
            }),
        };
        preamble.copy_from_slice(bytes_of(&history));
        Ok(bytes)
    }
}
