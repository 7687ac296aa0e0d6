//! Selection in one column: count against a pivot, then keep only the side that holds the answer.
//!
//! Neither step branches on the data, and both run in whole vectors. A long column is first cut
//! down in a single pass, between two keys of a sample that usually bracket the answer.

use std::cmp::Reverse;

use bytemuck::cast_slice_mut;

use crate::{
    simd::{InstructionSet, LANES, Lanes, Simd, lanes_at, vectorised},
    values::key::SortKey,
};

/// Random pivots need a dozen rounds. After this many, an algorithm with a guarantee takes over.
const MOST_ROUNDS: u32 = 48;

/// Shorter columns do not repay the sorting of a sample.
const BRACKETED_LEN: usize = 2048;
const SAMPLE: usize = 64;

/// Makes whole vectors of the first `len` keys, with keys that are below all.
#[inline(always)]
fn padded<K: SortKey>(keys: &mut [K], len: usize) -> &[Lanes<K>] {
    keys[len..len + LANES].copy_from_slice(&[K::MISSING; LANES]);
    keys[..len.next_multiple_of(LANES)].as_chunks().0
}

/// The keys at two depths from the top, equal or adjacent, among the first `len` of `column`.
///
/// Both slices must have a vector to spare after `len`. The keys of `column` stay as they are.
pub(super) fn at_depths<K: SortKey>(
    isa: InstructionSet,
    column: &mut [K],
    len: usize,
    depths: [usize; 2],
    scratch: &mut [K],
) -> [K; 2] {
    vectorised!(isa, |simd| narrow(simd, column, len, depths, scratch))
}

#[inline(always)]
fn narrow<S: Simd, K: SortKey>(
    simd: S,
    column: &mut [K],
    mut len: usize,
    [mut first, mut second]: [usize; 2],
    scratch: &mut [K],
) -> [K; 2] {
    let mut first_round = 0;
    if len >= BRACKETED_LEN {
        let (above, kept) = bracket(simd, padded(column, len), len, first, scratch);
        if above <= first && second < above + kept {
            (first_round, len, first, second) = (1, kept, first - above, second - above);
        }
    }
    for round in first_round..MOST_ROUNDS {
        let vectors = padded(if round == 0 { &mut *column } else { &mut *scratch }, len);
        let pivot = pivot(&vectors.as_flattened()[..len], first, round);
        let (mut above, mut reached) = (0, 0);
        for keys in vectors {
            above += simd.above(keys, &[pivot; LANES]).count_ones() as usize;
            reached += simd.above(keys, &[pivot.predecessor(); LANES]).count_ones() as usize;
        }
        let (floor, top) = if second < above {
            (pivot, K::MAX)
        } else if first >= reached {
            (first, second) = (first - reached, second - reached);
            (K::MISSING, pivot.predecessor())
        } else {
            return beside(vectors.as_flattened(), pivot, [first < above, second >= reached]);
        };
        let mut kept = 0;
        for start in (0..len).step_by(LANES) {
            let from = if round == 0 { &*column } else { &*scratch };
            let keys = lanes_at(from, start);
            let mask = simd.above(&keys, &[floor; LANES]) & !simd.above(&keys, &[top; LANES]);
            simd.compress(mask, &keys, cast_slice_mut(&mut scratch[kept..]));
            kept += mask.count_ones() as usize;
        }
        len = kept;
    }
    [first, second]
        .map(|depth| *scratch[..len].select_nth_unstable_by_key(depth, |&key| Reverse(key)).1)
}

/// Copies the keys near `depth` to `scratch`. Returns how many lie above them, and how many they are.
#[inline(always)]
fn bracket<K: SortKey>(
    simd: impl Simd,
    vectors: &[Lanes<K>],
    len: usize,
    depth: usize,
    scratch: &mut [K],
) -> (usize, usize) {
    let mut sample: [K; SAMPLE] = std::array::from_fn(|i| vectors.as_flattened()[i * len / SAMPLE]);
    sample.sort_unstable();
    // Two standard deviations of the answer's place in the sample, to either side.
    let place = (len - 1 - depth) * SAMPLE / len;
    let margin = 1 + (4 * (place + 1) * (SAMPLE - place) / SAMPLE).isqrt();
    let floor = place.checked_sub(margin).map_or(K::MISSING, |place| sample[place].predecessor());
    let top = sample.get(place + margin).copied().unwrap_or(K::MAX);
    let (mut above, mut kept) = (0, 0);
    for keys in vectors {
        let is_above = simd.above(keys, &[top; LANES]);
        let mask = simd.above(keys, &[floor; LANES]) & !is_above;
        simd.compress(mask, keys, cast_slice_mut(&mut scratch[kept..]));
        above += is_above.count_ones() as usize;
        kept += mask.count_ones() as usize;
    }
    (above, kept)
}

/// Of three scattered keys, the greatest if `depth` is near the top, the least if it is near the
/// bottom, and otherwise the median.
#[inline(always)]
fn pivot<K: SortKey>(keys: &[K], depth: usize, round: u32) -> K {
    let random = (keys.len() as u64 + (u64::from(round) << 32)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let pick = |turn: u32| {
        keys[((u128::from(random.rotate_left(turn)) * keys.len() as u128) >> 64) as usize]
    };
    let (a, b, c) = (pick(0), pick(16), pick(32));
    let (low, high) = (a.min(b), a.max(b));
    [high.max(c), low.max(high.min(c)), low.min(c)]
        [usize::from(4 * depth >= keys.len()) + usize::from(4 * depth >= 3 * keys.len())]
}

/// The two answers, when at least one is the pivot. The other may be the next key above or below.
#[inline(always)]
fn beside<K: SortKey>(keys: &[K], pivot: K, [is_above, is_below]: [bool; 2]) -> [K; 2] {
    let (mut next_above, mut next_below) = (K::MAX, K::MISSING);
    if is_above || is_below {
        for &key in keys {
            next_above = next_above.min(if key > pivot { key } else { K::MAX });
            next_below = next_below.max(if key < pivot { key } else { K::MISSING });
        }
    }
    [if is_above { next_above } else { pivot }, if is_below { next_below } else { pivot }]
}
