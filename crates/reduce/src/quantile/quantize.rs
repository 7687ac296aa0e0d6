//! Quantising bounds to about a byte a cell, for the network and the readers' memory.
//!
//! ```text
//!   version │ group │ group │ ...        lower bounds, then upper bounds with all bits flipped
//!             least │ base │ shift │ a code for each of 256 cells
//! ```
//!
//! Every reader needs the bounds of every cell, which at full precision are twice as large as an
//! input chunk (journal 063). But a lower bound that is a little too low only lets a few more values
//! through. So it is rounded down to `base + (code - 1 << shift)`, and only the owner keeps the
//! exact one. The more readers must be sent each bit, the coarser the step, and the better the codes
//! compress (journal 156).
//!
//! A group's least bound is kept exactly, as code 0: that of a dry or a missing cell lies far below
//! its neighbours', and would coarsen the scale. Where it does not, `base` is one step above it. Such an
//! *even* group is decoded in half the time, which a wide gang does for every input (journal 1900).

use bytemuck::{bytes_of, pod_read_unaligned};

use super::bounds::{Bounds, VERSION_BYTES};
use crate::{
    simd::{InstructionSet, prefetch, vectorised},
    values::key::{SortKey, unaligned},
};

/// The number of cells that share a scale.
const GROUP_CELLS: usize = 256;
/// The number of codes above code 0.
const STEPS: u64 = u8::MAX as u64;
/// A step may be the distance between a cell's bounds, times the number of readers, divided by this.
/// Halving it would then cost more in messages than it saves in values (journal 156).
const STEP_DIVISOR: f32 = 600.0;
/// More readers than this do not coarsen the step further.
const MAX_COUNTED_READERS: u32 = 225;
/// Beyond this much of a message, the processor's own prefetcher keeps up.
const PREFETCHED_BYTES: usize = 16 << 10;

const fn head_bytes(key_bytes: usize) -> usize {
    2 * key_bytes + 1
}

/// The length of the quantised bounds of so many `cells`.
pub(super) fn bytes(cells: usize, key_bytes: usize, sides: usize) -> usize {
    Bounds::bytes(cells + cells.div_ceil(GROUP_CELLS) * head_bytes(key_bytes), sides)
}

/// For the lower and for the upper side, the mask whose XOR turns its bounds into lower bounds, and
/// back.
fn flips<K: SortKey>() -> [K; 2] {
    [K::zeroed(), !K::zeroed()]
}

/// For each group of cells, how wide a range of keys passes their bounds. What rounding costs a cell
/// is inverse to its width, so this keeps the harmonic mean.
pub(super) struct Widths {
    /// For each group, the number of widths and the sum of their inverses.
    groups: Vec<(f32, f32)>,
}

impl Widths {
    pub fn new(cells: usize) -> Self {
        Self { groups: vec![(0.0, 0.0); cells.div_ceil(GROUP_CELLS)] }
    }

    /// Adds a cell whose keys above `lower` reach up to `greatest`, unless they are all equal. At its
    /// bounds they have `density` times their average density.
    pub fn add<K: SortKey>(&mut self, cell: usize, lower: K, greatest: K, density: f32) {
        if K::NO_LOWER_BOUND < lower && lower < greatest.predecessor() {
            let (count, inverses) = &mut self.groups[cell / GROUP_CELLS];
            *count += 1.0;
            *inverses += density / greatest.as_().wrapping_sub(lower.as_()) as f32;
        }
    }

    /// For each group, the shift that is fine enough for so many `readers`. 0 if it has no widths.
    fn ample_shifts(&self, readers: u32) -> impl Iterator<Item = u32> {
        let share = readers.min(MAX_COUNTED_READERS) as f32 / STEP_DIVISOR;
        let steps = self.groups.iter().map(move |(count, inverses)| share * count / inverses);
        steps.map(|step| (step as u64).checked_ilog2().unwrap_or(0))
    }
}

/// Rounds `bounds` outwards to a byte each, for so many `readers`.
pub(super) fn quantize<K: SortKey>(bounds: Bounds, widths: &Widths, readers: u32) -> Vec<u8> {
    let mut out = bytes_of(&bounds.version).to_vec();
    for (side, flip) in [bounds.lower, bounds.upper].into_iter().zip(flips::<K>()) {
        let groups = side.chunks(GROUP_CELLS * size_of::<K>());
        for (group, ample_shift) in groups.zip(widths.ample_shifts(readers)) {
            let lower_bounds = || unaligned::<K>(group).map(|key| key ^ flip);
            let least = lower_bounds().min().expect("no chunk is empty");
            let base = lower_bounds().filter(|&lower| lower > least).min().unwrap_or(least);
            let above_base = |lower: K| lower.as_().wrapping_sub(base.as_());
            let spread = above_base(lower_bounds().fold(base, K::max));
            let shift = ample_shift.max(u64::BITS - (spread / STEPS).leading_zeros());
            let above_least = |lower: K| lower.as_().wrapping_sub(least.as_());
            let is_even = above_least(lower_bounds().fold(base, K::max)) >> shift <= STEPS;
            let code = |lower| match lower {
                _ if is_even => above_least(lower) >> shift,
                _ if lower == least => 0,
                _ => 1 + (above_base(lower) >> shift),
            };
            out.extend(bytes_of(&[
                least,
                if is_even { least.raised(1, shift as u8) } else { base },
            ]));
            out.push(shift as u8);
            out.extend(lower_bounds().map(|lower| code(lower) as u8));
        }
    }
    out.shrink_to_fit();
    out
}

/// Fills `out` with bounds that are no tighter than those that were quantised. The length of
/// `quantized` must be what [`bytes()`] gives.
pub(super) fn dequantize<K: SortKey>(
    isa: InstructionSet,
    quantized: &[u8],
    sides: usize,
    out: &mut [u8],
) {
    // A reader has a message for every tile, so this one is in no cache.
    prefetch(quantized, 0, quantized.len().min(PREFETCHED_BYTES));
    let (version, quantized) = quantized.split_at(VERSION_BYTES);
    let (preamble, keys) = out.split_at_mut(VERSION_BYTES);
    preamble.copy_from_slice(version);
    let (head_bytes, side_bytes) = (head_bytes(size_of::<K>()), keys.len() / sides);
    let sides = quantized.chunks(quantized.len() / sides).zip(keys.chunks_mut(side_bytes));
    for ((side, keys), flip) in sides.zip(flips::<K>()) {
        let groups = side.chunks(head_bytes + GROUP_CELLS);
        vectorised!(isa, |_simd| {
            for (group, keys) in groups.zip(keys.chunks_mut(GROUP_CELLS * size_of::<K>())) {
                let (head, codes) = group.split_at(head_bytes);
                let [least, base]: [K; 2] = pod_read_unaligned(&head[..head_bytes - 1]);
                let shift = head[head_bytes - 1];
                let cells = keys.chunks_exact_mut(size_of::<K>()).zip(codes);
                if base == least.raised(1, shift) {
                    for (key, &code) in cells {
                        key.copy_from_slice(bytes_of(&(least.raised(code, shift) ^ flip)));
                    }
                    continue;
                }
                for (key, &code) in cells {
                    let lower = base.raised(code.wrapping_sub(1), shift);
                    key.copy_from_slice(bytes_of(&(if code == 0 { least } else { lower } ^ flip)));
                }
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use bytemuck::cast_slice;
    use proptest::prelude::*;

    use super::*;

    fn round_trip<K: SortKey>(lower_bounds: &[K], upper_bounds: &[K], readers: u32) -> Vec<K> {
        let mut widths = Widths::new(lower_bounds.len());
        for (cell, (&lower, &upper)) in lower_bounds.iter().zip(upper_bounds).enumerate() {
            widths.add(cell, lower, upper, 1.0);
        }
        let (lower_bounds, upper_bounds) = (cast_slice(lower_bounds), cast_slice(upper_bounds));
        let quantized = quantize::<K>(
            Bounds { version: 7, lower: lower_bounds, upper: upper_bounds },
            &widths,
            readers,
        );
        assert_eq!(quantized.len(), bytes(lower_bounds.len() / size_of::<K>(), size_of::<K>(), 2));
        let mut out = vec![0xa5; Bounds::bytes(lower_bounds.len(), 2)];
        dequantize::<K>(InstructionSet::best(), &quantized, 2, &mut out);
        assert_eq!(&out[..VERSION_BYTES], bytes_of(&7_u64));
        unaligned(&out[VERSION_BYTES..]).collect()
    }

    fn is_only_loosened<K: SortKey>(keys: &[K]) -> bool {
        let back = round_trip(keys, keys, 100);
        let (lower_bounds, upper_bounds) = back.split_at(keys.len());
        (0..keys.len()).all(|cell| (lower_bounds[cell]..=upper_bounds[cell]).contains(&keys[cell]))
    }

    proptest! {
        #[test]
        fn no_bound_is_tightened(keys in prop::collection::vec(any::<i64>(), 1..300), by in 0..64) {
            let mut keys: Vec<i64> = keys.iter().map(|key| key >> by).collect();
            prop_assert!(is_only_loosened(&keys));
            prop_assert!(is_only_loosened(&keys.iter().map(|&key| key as i32).collect::<Vec<_>>()));
            keys.extend([i64::MIN, i64::NO_LOWER_BOUND, i64::MAX]);
            prop_assert!(is_only_loosened(&keys));
        }
    }

    #[test]
    fn more_readers_get_coarser_bounds_that_are_still_no_tighter() {
        const WIDTH: i32 = 600 << 10;
        let lower: Vec<i32> = (0..2560).map(|cell| cell * 7919 % (WIDTH / 4) - 9000).collect();
        let upper: Vec<i32> = lower.iter().map(|lower| lower + WIDTH).collect();
        for (readers, step) in [(1, 1 << 10), (8, 8 << 10), (32, 32 << 10), (1000, 128 << 10)] {
            let back = round_trip(&lower, &upper, readers);
            let (lowered, raised) =
                (lower.iter().zip(&back), back[lower.len()..].iter().zip(&upper));
            let losses: Vec<_> = lowered.chain(raised).map(|(a, b)| a - b).collect();
            assert_eq!(losses.iter().min(), Some(&0));
            assert!((step / 2..step).contains(losses.iter().max().unwrap()), "{readers}");
        }
    }

    #[test]
    fn unbounded_cells_do_not_coarsen_their_neighbours() {
        let lower_bounds: Vec<i32> = (0..200)
            .map(|cell| if cell % 3 == 0 { i32::NO_LOWER_BOUND } else { 9000 + cell })
            .collect();
        let upper_bounds: Vec<i32> = lower_bounds.iter().map(|lower| !lower).collect();
        assert_eq!(
            round_trip(&lower_bounds, &upper_bounds, 1),
            [lower_bounds, upper_bounds].concat()
        );
    }
}
