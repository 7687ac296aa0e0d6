//! Cut-offs: a floor for each cell, at or below which readers need not send a value, and mostly a
//! ceiling, which is the floor upside down. What lies beyond them is only counted.
//!
//! ```text
//!   top ─────╮___                  the share of a cell's values that is sent,
//!                ╰──────────       as more of the tile has arrived
//!   answer   ·····················
//!                ╭──────────
//!            ╭───╯
//!   bottom ──╯
//! ```
//!
//! Inputs are read in a random order, so what has arrived is a random sample. Let a share `p` of a
//! cell's `N` values lie above its answer. If a share `f` of `n` draws does, a share `g` is left for
//! the rest. For any data, the chance of that is about `exp(-n KL(f, p) - (N - n) KL(g, p))`, the
//! tail of the hypergeometric distribution. The floor is put just below the sample's value at the
//! share `f` that makes this chance negligible.
//!
//! The estimate only saves time. An answer counts as proved if it lies between its cell's last
//! cut-offs, because those only tighten, and so every value between them was sent.

use bytemuck::bytes_of;

use super::{RankQueries, Selection};
use crate::{
    Error, block::check::CheckedBlocks, block::coverage::BoundsHistory, values::key::SortKey,
};

/// The chance is `exp(-23)`, or 1e-10, for each cut-off. The true one is less.
const SURPRISE: f64 = 23.0;

/// When an owner may make cut-offs, as the shares of the tile that have arrived. The fewer inputs
/// a cell has, the larger the share that makes a useful sample.
const STAGES: [f64; 4] = [0.01, 0.03, 0.1, 0.3];
/// Cut-offs that leave more than this share of the bytes do not repay their round trips.
const WORTHWHILE_SHARE: f64 = 0.7;
/// What sending one stage's cut-offs to all readers is taken to cost, as a share of the bytes.
const STAGE_SHARE: f64 = 0.004;
/// And going through all that has arrived, as a share of those bytes: between machines, and within one.
const SAMPLING_SHARE: f64 = 0.05;
const LOCAL_SAMPLING_SHARE: f64 = 0.25;
/// A ceiling costs every block a second bitmap, so at least this share must lie above it.
const WORTH_A_CEILING: f64 = 0.075;

/// Where the answers lie, as shares of a cell's values counted from the top.
#[derive(Clone, Copy, Debug)]
pub(super) struct Band {
    /// `None` if all values above the band are wanted too, or too few to be worth a ceiling.
    pub top: Option<f64>,
    pub bottom: f64,
}

impl Band {
    pub fn new(top: f64, bottom: f64) -> Self {
        Band { top: (top >= WORTH_A_CEILING).then_some(top), bottom }
    }

    pub fn sides(self) -> usize {
        1 + usize::from(self.top.is_some())
    }
}

/// Their bytes are the history, a floor for each cell, and then a ceiling for each or for none.
#[derive(Clone, Copy)]
pub(crate) struct Bounds<'a> {
    pub history: BoundsHistory,
    pub floors: &'a [u8],
    pub ceilings: &'a [u8],
}

impl<'a> Bounds<'a> {
    pub fn bytes(side_bytes: usize, sides: usize) -> usize {
        size_of::<BoundsHistory>() + sides * side_bytes
    }

    pub fn parse(bytes: &'a [u8], side_bytes: usize, sides: usize) -> Result<Self, Error> {
        if bytes.len() == Self::bytes(side_bytes, sides) {
            let (history, keys) = bytes.split_at(size_of::<BoundsHistory>());
            let history: BoundsHistory = bytemuck::pod_read_unaligned(history);
            let (floors, ceilings) = keys.split_at(side_bytes);
            if history != BoundsHistory::default() {
                return Ok(Bounds { history, floors, ceilings });
            }
        }
        Err(Error::Malformed("the cut-offs are not for this tile"))
    }
}

/// If `share` of all values lie above the answer, the share of a sample that does so only by a
/// negligible chance. It has so many `draws`, and at most `others` were not drawn.
fn safe_share(share: f64, draws: f64, others: f64) -> f64 {
    let p = share.clamp(1e-9, 0.999);
    let divergence = |f: f64| f * (f / p).ln() + (1.0 - f) * ((1.0 - f) / (1.0 - p)).ln();
    let surprise = |f: f64| {
        let left = p - (f - p) * draws / others;
        if left > 0.0 { draws * divergence(f) + others * divergence(left) } else { f64::INFINITY }
    };
    let (mut unsafe_share, mut safe) = (p, 1.0);
    for _ in 0..14 {
        let middle = f64::midpoint(unsafe_share, safe);
        if surprise(middle) >= SURPRISE {
            safe = middle;
        } else {
            unsafe_share = middle;
        }
    }
    safe
}

/// The stages that send the fewest bytes, for cells made of `draws`. None, if none pays.
pub(super) fn stages(
    band: Band,
    draws: f64,
    element_bytes: usize,
    are_bytes_dear: bool,
) -> Vec<f64> {
    let sides = band.sides() as f64;
    // A bit for each element and side, and the ranks: about a seventh of a byte.
    let bitmaps = sides / (7.0 * element_bytes as f64);
    let kept = STAGES.map(|stage| {
        let safe = |share| safe_share(share, stage * draws, (1.0 - stage) * draws);
        safe(band.bottom) - band.top.map_or(0.0, |top| 1.0 - safe(1.0 - top))
    });
    let sampling = if are_bytes_dear { SAMPLING_SHARE } else { LOCAL_SAMPLING_SHARE };
    let chosen = |set: usize| (0..STAGES.len()).filter(move |index| set >> index & 1 == 1);
    let sent = |&set: &usize| {
        let (mut sent, mut passing) = (1.0, 1.0);
        for index in chosen(set) {
            let (stage, now_passing) = (STAGES[index], kept[index] + bitmaps);
            sent +=
                sides * STAGE_SHARE + stage * sampling - (passing - now_passing) * (1.0 - stage);
            passing = now_passing;
        }
        sent
    };
    let best = (0..1 << STAGES.len()).min_by(|a, b| f64::total_cmp(&sent(a), &sent(b)));
    let best = best.filter(|set| sent(set) <= WORTHWHILE_SHARE).unwrap_or(0);
    chosen(best).map(|index| STAGES[index]).collect()
}

/// Asks each cell for the keys at the safe depths of its sample: its floor, and then its ceiling.
struct Tighten<'a> {
    selection: &'a Selection<'a>,
    draws_per_row: f64,
    /// Of the largest cell, once the tile is complete.
    all_draws: f64,
    /// The depths for recent counts: neighbouring cells have much the same.
    known: [(u64, [u64; 2]); 64],
    keys: &'a mut [u8],
}

impl<K: SortKey> RankQueries<K> for Tighten<'_> {
    fn count(&self) -> usize {
        self.selection.quantiles.band.sides()
    }

    fn depths(&mut self, side: usize, valid: u64) -> [u64; 2] {
        let (known, band) = (&mut self.known[valid as usize % 64], self.selection.quantiles.band);
        if known.0 != valid {
            let draws = valid as f64 * self.draws_per_row;
            let others = (self.all_draws - draws).max(1.0);
            // An answer may need the two ranks beyond its share as well.
            let safe =
                |share: f64| (safe_share(share, draws, others) * valid as f64).ceil() as u64 + 2;
            let ceiling = band.top.and_then(|top| valid.checked_sub(1 + safe(1.0 - top)));
            *known = (valid, [safe(band.bottom), ceiling.unwrap_or(u64::MAX)]);
        }
        [known.1[side]; 2]
    }

    fn answer(
        &mut self,
        cell: usize,
        valid: u64,
        mut keys_at: impl FnMut(usize, [u64; 2]) -> Option<[K; 2]>,
    ) -> Result<(), Error> {
        for side in 0..RankQueries::<K>::count(self) {
            // Only keys between the old cut-offs are found, so the new are no looser. Ties are kept.
            let found = keys_at(side, RankQueries::<K>::depths(self, side, valid));
            let cutoff = match side {
                0 => found.map_or(self.selection.floor(cell), |[key, _]| key.predecessor()),
                _ => found.map_or(self.selection.ceiling(cell), |[key, _]| key),
            };
            let start = (side * self.selection.cells.count + cell) * size_of::<K>();
            self.keys[start..start + size_of::<K>()].copy_from_slice(bytes_of(&cutoff));
        }
        Ok(())
    }
}

impl Selection<'_> {
    /// The bytes of new cut-offs, from the blocks so far.
    pub(super) fn tighten<K: SortKey>(
        &self,
        draws: u64,
        checked: &mut CheckedBlocks,
    ) -> Result<Vec<u8>, Error> {
        let side_bytes = self.cells.count * size_of::<K>();
        let mut bytes = vec![0; Bounds::bytes(side_bytes, self.quantiles.band.sides())];
        let (header, keys) = bytes.split_at_mut(size_of::<BoundsHistory>());
        let draws_per_row = (draws as f64 / self.cells.all_rows() as f64).min(1.0);
        let all_draws = self.cells.max_rows() as f64 * draws_per_row;
        let known = [(0, [u64::MAX; 2]); 64];
        self.answer::<K>(
            checked,
            &mut Tighten { selection: self, draws_per_row, all_draws, known, keys },
        )?;
        let name = BoundsHistory::of(keys);
        let history = match self.cutoffs {
            None => name,
            Some(previous) => previous.history.union(name).unwrap_or_else(|| {
                // Cut-offs that cannot be named cannot be proved against, so they stay as they were.
                keys[..side_bytes].copy_from_slice(previous.floors);
                keys[side_bytes..].copy_from_slice(previous.ceilings);
                previous.history
            }),
        };
        header.copy_from_slice(bytes_of(&history));
        Ok(bytes)
    }
}
