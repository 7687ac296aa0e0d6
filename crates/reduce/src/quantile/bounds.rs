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
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{
    Error,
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

    /// The share of a cell's values that lies in the band itself.
    pub fn share(self) -> f64 {
        self.bottom - self.top.unwrap_or(0.0)
    }

    /// The share of a cell's values that a sample has between the band and its bounds, times the square
    /// root of the cell's draws. It is largest when the sample is half of them.
    pub fn max_margin(self) -> f64 {
        let margin = |p: f64| (NEGATIVE_LOG_MISS_PROBABILITY * p * (1.0 - p) / 2.0).sqrt();
        margin(self.bottom) + self.top.map_or(0.0, margin)
    }
}

/// Exact and quantised bounds begin with their *version*: a hash of the rest, which is never 0. A
/// filtered block names it, so that its owner can tell whether it knows those bounds.
pub(super) const VERSION_BYTES: usize = size_of::<u64>();

/// Writes the version of the bounds in `bytes`. The `seed` tells the groups of a request apart.
pub(super) fn write_version(bytes: &mut [u8], seed: u64) {
    let (version, keys) = bytes.split_at_mut(VERSION_BYTES);
    version.copy_from_slice(&xxh3_64_with_seed(keys, seed).max(1).to_ne_bytes());
}

/// The version of the exact or quantised bounds in `bytes`, or 0 if they are too short.
pub(super) fn version_of(bytes: &[u8]) -> u64 {
    bytes.first_chunk().map_or(0, |version| u64::from_ne_bytes(*version))
}

/// The bounds of a tile's cells. Their bytes are the version, a lower bound for each cell, and then
/// an upper bound for each cell or for none.
#[derive(Clone, Copy)]
pub(super) struct Bounds<'a> {
    pub version: u64,
    pub lower: &'a [u8],
    pub upper: &'a [u8],
}

impl<'a> Bounds<'a> {
    pub fn bytes(side_bytes: usize, sides: usize) -> usize {
        VERSION_BYTES + sides * side_bytes
    }

    pub fn parse(bytes: &'a [u8], side_bytes: usize, sides: usize) -> Result<Self, Error> {
        let version = version_of(bytes);
        if bytes.len() == Self::bytes(side_bytes, sides) && version != 0 {
            let (lower, upper) = bytes[VERSION_BYTES..].split_at(side_bytes);
            return Ok(Bounds { version, lower, upper });
        }
        Err(Error::Malformed("the bounds are not for this tile"))
    }

    /// The bytes of the tightest bounds that lie within both these and `other`, without a version.
    pub fn intersect<K: SortKey>(self, other: Self) -> Vec<u8> {
        let mut out = Vec::with_capacity(Self::bytes(self.lower.len() + self.upper.len(), 1));
        out.extend([0; VERSION_BYTES]);
        let mut add_side = |own: &[u8], others: &[u8], tighter: fn(K, K) -> K| {
            for (own, other) in unaligned::<K>(own).zip(unaligned(others)) {
                out.extend(bytes_of(&tighter(own, other)));
            }
        };
        add_side(self.lower, other.lower, K::max);
        add_side(self.upper, other.upper, K::min);
        out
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
