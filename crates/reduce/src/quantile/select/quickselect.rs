//! Vectorised quickselect (Hoare, 1961) in one column: count the keys above a pivot, then keep only
//! the side that holds the wanted rank. Neither step branches on the data.
//!
//! A long column is first cut down in one pass, between two sampled keys that usually bracket the
//! wanted one (Floyd and Rivest, 1975). That saves a third of the time (journal 063).
//!
//! Ranks count from the greatest key, which has rank 0.

use std::cmp::Reverse;

use bytemuck::cast_slice_mut;

use crate::{
    simd::{InstructionSet, LANES, Lanes, Simd, lanes_at, vectorised},
    values::key::SortKey,
};

/// Random pivots need about a dozen rounds. After this many, the standard library's selection takes
/// over, which is linear in the worst case (as in introselect).
const MAX_ROUNDS: u32 = 48;

/// A shorter column does not repay the sorting of a sample (journal 063).
const MIN_BRACKETED_LEN: usize = 2048;
/// The number of keys that are sampled to bracket the wanted rank.
const SAMPLE_LEN: usize = 64;

/// Returns the first `len` keys as whole vectors, padded with `MISSING`, which sorts below all
/// keys.
#[inline(always)]
fn padded<K: SortKey>(keys: &mut [K], len: usize) -> &[Lanes<K>] {
    keys[len..len + LANES].copy_from_slice(&[K::MISSING; LANES]);
    keys[..len.next_multiple_of(LANES)].as_chunks().0
}

/// Returns the keys at two equal or adjacent ranks among the first `len` of `column`.
///
/// Both slices must have a vector to spare after `len`. The first `len` keys of `column` are not
/// changed.
pub(super) fn at_ranks_from_top<K: SortKey>(
    isa: InstructionSet,
    column: &mut [K],
    len: usize,
    ranks: [usize; 2],
    scratch: &mut [K],
) -> [K; 2] {
    vectorised!(isa, |simd| select(simd, column, len, ranks, scratch))
}

#[inline(always)]
fn select<S: Simd, K: SortKey>(
    simd: S,
    column: &mut [K],
    mut len: usize,
    [mut first, mut second]: [usize; 2],
    scratch: &mut [K],
) -> [K; 2] {
    let mut first_round = 0;
    if len >= MIN_BRACKETED_LEN {
        let (above, kept) = bracket(simd, padded(column, len), len, first, scratch);
        if above <= first && second < above + kept {
            (first_round, len, first, second) = (1, kept, first - above, second - above);
        }
    }
    for round in first_round..MAX_ROUNDS {
        let vectors = padded(if round == 0 { &mut *column } else { &mut *scratch }, len);
        let pivot = pivot(&vectors.as_flattened()[..len], first, round);
        let (mut above, mut reached) = (0, 0);
        for keys in vectors {
            above += simd.above(keys, &[pivot; LANES]).count_ones() as usize;
            reached += simd.above(keys, &[pivot.predecessor(); LANES]).count_ones() as usize;
        }
        let (lower, upper) = if second < above {
            (pivot, K::MAX)
        } else if first >= reached {
            (first, second) = (first - reached, second - reached);
            (K::MISSING, pivot.predecessor())
        } else {
            return around_pivot(vectors.as_flattened(), pivot, [first < above, second >= reached]);
        };
        let mut kept = 0;
        for start in (0..len).step_by(LANES) {
            let from = if round == 0 { &*column } else { &*scratch };
            let keys = lanes_at(from, start);
            let mask = simd.above(&keys, &[lower; LANES]) & !simd.above(&keys, &[upper; LANES]);
            simd.compress(mask, &keys, cast_slice_mut(&mut scratch[kept..]));
            kept += mask.count_ones() as usize;
        }
        len = kept;
    }
    [first, second]
        .map(|rank| *scratch[..len].select_nth_unstable_by_key(rank, |&key| Reverse(key)).1)
}

/// Copies the keys between two sampled keys around `rank` to `scratch`. Returns how many keys lie
/// above those, and how many they are.
#[inline(always)]
fn bracket<K: SortKey>(
    simd: impl Simd,
    vectors: &[Lanes<K>],
    len: usize,
    rank: usize,
    scratch: &mut [K],
) -> (usize, usize) {
    let mut sample: [K; SAMPLE_LEN] =
        std::array::from_fn(|i| vectors.as_flattened()[i * len / SAMPLE_LEN]);
    sample.sort_unstable();
    // Allow two standard deviations of the wanted key's position in the sample, on either side.
    let place = (len - 1 - rank) * SAMPLE_LEN / len;
    let margin = 1 + (4 * (place + 1) * (SAMPLE_LEN - place) / SAMPLE_LEN).isqrt();
    let lower = place.checked_sub(margin).map_or(K::MISSING, |place| sample[place].predecessor());
    let upper = sample.get(place + margin).copied().unwrap_or(K::MAX);
    let (mut above, mut kept) = (0, 0);
    for keys in vectors {
        let is_above = simd.above(keys, &[upper; LANES]);
        let mask = simd.above(keys, &[lower; LANES]) & !is_above;
        simd.compress(mask, keys, cast_slice_mut(&mut scratch[kept..]));
        above += is_above.count_ones() as usize;
        kept += mask.count_ones() as usize;
    }
    (above, kept)
}

/// Chooses a pivot among three pseudo-random keys: the greatest if `rank` is near the top, the
/// least if it is near the bottom, and otherwise the median.
#[inline(always)]
fn pivot<K: SortKey>(keys: &[K], rank: usize, round: u32) -> K {
    let random = (keys.len() as u64 + (u64::from(round) << 32)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let pick = |turn: u32| {
        keys[((u128::from(random.rotate_left(turn)) * keys.len() as u128) >> 64) as usize]
    };
    let (a, b, c) = (pick(0), pick(16), pick(32));
    let (low, high) = (a.min(b), a.max(b));
    [high.max(c), low.max(high.min(c)), low.min(c)]
        [usize::from(4 * rank >= keys.len()) + usize::from(4 * rank >= 3 * keys.len())]
}

/// Returns the two wanted keys when at least one of them is the pivot. The other may be the next
/// key above or below it.
#[inline(always)]
fn around_pivot<K: SortKey>(keys: &[K], pivot: K, [is_above, is_below]: [bool; 2]) -> [K; 2] {
    let (mut next_above, mut next_below) = (K::MAX, K::MISSING);
    if is_above || is_below {
        for &key in keys {
            next_above = next_above.min(if key > pivot { key } else { K::MAX });
            next_below = next_below.max(if key < pivot { key } else { K::MISSING });
        }
    }
    [if is_above { next_above } else { pivot }, if is_below { next_below } else { pivot }]
}
