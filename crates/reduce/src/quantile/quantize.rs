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
//! compress (journal 156). Where it pays, neighbouring cells also share the lowest of their codes
//! (journal 1401).
//!
//! A group's least bound is kept exactly, as code 0: that of a dry or a missing cell lies far below
//! its neighbours', and would coarsen the scale.

use bytemuck::{bytes_of, pod_read_unaligned};

use super::bounds::{Bounds, VERSION_BYTES};
use crate::{
    simd::{InstructionSet, vectorised},
    values::key::{SortKey, unaligned},
};

/// The number of cells that share a scale.
const GROUP_CELLS: usize = 256;
/// The number of codes above code 0.
const STEPS: u64 = u8::MAX as u64;
/// About so many bytes of one cell's values are sent while one message is in use (journal 1401).
const PASSING_BYTES: f32 = 300.0;
/// The longest step, as a share of the distance between a cell's bounds.
const MAX_STEP_SHARE: f32 = 0.25;
/// The numbers of consecutive cells that may share a code.
const SHARING_CELLS: [usize; 4] = [1, 8, 32, GROUP_CELLS];
/// What zstd takes for a run of equal codes.
const RUN_BYTES: f32 = 1.5;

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

/// Rounds `bounds` outwards to a byte each, for so many `readers`.
pub(super) fn quantize<K: SortKey>(bounds: Bounds, readers: u32) -> Vec<u8> {
    let (mut out, group_bytes) = (bytes_of(&bounds.version).to_vec(), GROUP_CELLS * size_of::<K>());
    let sides = [(bounds.lower, bounds.upper), (bounds.upper, bounds.lower)];
    for ((side, opposite), flip) in sides.into_iter().zip(flips::<K>()) {
        let mut opposite = unaligned::<K>(opposite).map(|key| key ^ flip);
        for group in side.chunks(group_bytes) {
            let lower_bounds = || unaligned::<K>(group).map(|key| key ^ flip);
            let least = lower_bounds().min().expect("no chunk is empty");
            let base = lower_bounds().filter(|&lower| lower > least).min().unwrap_or(least);
            let to_round = |lower: K| {
                let upper = opposite.next().filter(|&upper| upper < !K::NO_LOWER_BOUND);
                let width = upper.map(|upper| upper.max(lower).as_().wrapping_sub(lower.as_()));
                ToRound {
                    above_least: lower.as_().wrapping_sub(least.as_()),
                    bytes_per_key: width.map_or(0.0, |width| PASSING_BYTES / width.max(1) as f32),
                }
            };
            let group: Vec<_> = lower_bounds().map(to_round).collect();
            let (shift, codes) =
                round(&group, base.as_().wrapping_sub(least.as_()), readers as f32);
            out.extend(bytes_of(&[least, base]));
            out.push(shift as u8);
            out.extend(codes);
        }
    }
    out.shrink_to_fit();
    out
}

/// A lower bound, and what it costs to lower it.
struct ToRound {
    /// How far it lies above the least bound of its group.
    above_least: u64,
    /// The bytes of values that are sent in addition if it falls by one. 0 if that is not known.
    bytes_per_key: f32,
}

/// The shift and the codes of a `group` whose `base` lies so far above its least bound. They balance
/// the bytes of the messages to all `readers` with those of the values that rounding lets through.
fn round(group: &[ToRound], base: u64, readers: f32) -> (u32, Vec<u8>) {
    let rounded = || group.iter().filter(|cell| cell.above_least > 0);
    let spread = rounded().map(|cell| cell.above_least - base).max().unwrap_or(0);
    let costs = || rounded().map(|cell| cell.bytes_per_key).filter(|&bytes| bytes > 0.0);
    // Halving the step costs each reader a bit, and on average raises a bound by a quarter of a step.
    let step_bytes = (readers / 2.0).min(MAX_STEP_SHARE * PASSING_BYTES);
    let step = step_bytes * costs().count() as f32 / costs().sum::<f32>();
    let ample_shift = (step as u64).checked_ilog2().unwrap_or(0);
    let shift = ample_shift.max(u64::BITS - (spread / STEPS).leading_zeros());
    let code = |cell: &ToRound| match cell.above_least {
        0 => 0,
        above_least => 1 + ((above_least - base) >> shift) as u8,
    };
    let shared_by = |cells: usize| {
        let mut codes: Vec<u8> = group.iter().map(code).collect();
        for (codes, cells) in codes.chunks_mut(cells).zip(group.chunks(cells)) {
            if cells.iter().all(|cell| cell.bytes_per_key > 0.0) {
                codes.fill(codes.iter().fold(u8::MAX, |least, &code| least.min(code)));
            }
        }
        let lost_bytes = |(cell, &code): (&ToRound, &u8)| {
            let kept = code.checked_sub(1).map_or(0, |steps| base + (u64::from(steps) << shift));
            (cell.above_least - kept) as f32 * cell.bytes_per_key
        };
        let code_bits = ((spread >> shift) as f32 + 2.0).log2();
        let runs = codes.chunk_by(u8::eq).count() as f32;
        let message_bytes = (runs * RUN_BYTES).min(codes.len() as f32 * code_bits / 8.0);
        (group.iter().zip(&codes).map(lost_bytes).sum::<f32>() + readers * message_bytes, codes)
    };
    let cheapest = SHARING_CELLS.into_iter().map(shared_by).min_by(|a, b| a.0.total_cmp(&b.0));
    (shift, cheapest.expect("there are choices").1)
}

/// Fills `out` with bounds that are no tighter than those that were quantised. The length of
/// `quantized` must be what [`bytes()`] gives.
pub(super) fn dequantize<K: SortKey>(
    isa: InstructionSet,
    quantized: &[u8],
    sides: usize,
    out: &mut [u8],
) {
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
                for (key, &code) in keys.chunks_exact_mut(size_of::<K>()).zip(codes) {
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
        let (lower_bounds, upper_bounds) = (cast_slice(lower_bounds), cast_slice(upper_bounds));
        let quantized =
            quantize::<K>(Bounds { version: 7, lower: lower_bounds, upper: upper_bounds }, readers);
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
