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

use crate::{
    Error,
    block::coverage::BoundsHistory,
    values::key::{SortKey, unaligned},
};

/// An upper bound costs every block a second bitmap, so it is used only if at least this share of
/// the values lies above the quantile (journal 038).
const MIN_SHARE_ABOVE_UPPER_BOUND: f64 = 0.075;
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
        QuantileBand { top: (top >= MIN_SHARE_ABOVE_UPPER_BOUND).then_some(top), bottom }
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
    pub lower: &'a [u8],
    pub upper: &'a [u8],
}

impl<'a> Bounds<'a> {
    pub fn bytes(side_bytes: usize, sides: usize) -> usize {
        size_of::<BoundsHistory>() + sides * side_bytes
    }

    pub fn parse(bytes: &'a [u8], side_bytes: usize, sides: usize) -> Result<Self, Error> {
        if bytes.len() == Self::bytes(side_bytes, sides) {
            let (history, keys) = bytes.split_at(size_of::<BoundsHistory>());
            let history: BoundsHistory = bytemuck::pod_read_unaligned(history);
            let (lower, upper) = keys.split_at(side_bytes);
            if history != BoundsHistory::default() {
                return Ok(Bounds { history, lower, upper });
            }
        }
        Err(Error::Malformed("the bounds are not for this tile"))
    }

    /// The bytes of the tightest bounds that lie within both these and `other`, with both histories.
    pub fn intersect<K: SortKey>(self, other: Self) -> Result<Vec<u8>, Error> {
        let history = self.history.union(other.history).ok_or(Error::FeedbackFailed)?;
        let mut out = Vec::with_capacity(Self::bytes(self.lower.len() + self.upper.len(), 1));
        out.extend(bytes_of(&history));
        let mut add_side = |own: &[u8], others: &[u8], tighter: fn(K, K) -> K| {
            for (own, other) in unaligned::<K>(own).zip(unaligned(others)) {
                out.extend(bytes_of(&tighter(own, other)));
            }
        };
        add_side(self.lower, other.lower, K::max);
        add_side(self.upper, other.upper, K::min);
        Ok(out)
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
