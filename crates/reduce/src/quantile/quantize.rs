//! Cut-offs in about a byte a cell, for their way to the readers and their stay there.
//!
//! ```text
//!   history │ group │ group │ ...        floors, and then ceilings upside down
//!             least │ base │ shift │ a code for each of 128 cells
//! ```
//!
//! Every reader needs the cut-offs of every cell, which at full length are as large as an input
//! chunk. But a floor that is a little too low only lets a few more values through. So floors are
//! rounded down to `base + (code - 1 << shift)`, and the owner alone keeps the exact ones.
//!
//! A group's least floor is kept exactly, as code 0: that of a dry or a missing cell lies far below
//! its neighbours', and would stretch the scale.

use bytemuck::{bytes_of, pod_read_unaligned};

use crate::{
    block::coverage::BoundsHistory,
    quantile::Bounds,
    simd::{InstructionSet, vectorised},
    values::key::{SortKey, unaligned},
};

const GROUP_CELLS: usize = 128;
const STEPS: u64 = u8::MAX as u64;

const fn head_bytes(key_bytes: usize) -> usize {
    2 * key_bytes + 1
}

/// The length of the abridged cut-offs of so many `cells`.
pub(crate) fn bytes(cells: usize, key_bytes: usize, sides: usize) -> usize {
    Bounds::bytes(cells + cells.div_ceil(GROUP_CELLS) * head_bytes(key_bytes), sides)
}

/// What turns the keys of each side into floors, and back.
fn flips<K: SortKey>() -> [K; 2] {
    [K::zeroed(), !K::zeroed()]
}

pub(crate) fn abridge<K: SortKey>(cutoffs: Bounds) -> Vec<u8> {
    let mut out = bytes_of(&cutoffs.history).to_vec();
    for (side, flip) in [cutoffs.floors, cutoffs.ceilings].into_iter().zip(flips::<K>()) {
        for group in side.chunks(GROUP_CELLS * size_of::<K>()) {
            let floors = || unaligned::<K>(group).map(|key| key ^ flip);
            let least = floors().min().expect("no chunk is empty");
            let base = floors().filter(|&floor| floor > least).min().unwrap_or(least);
            let above_base = |floor: K| floor.as_().wrapping_sub(base.as_());
            let spread = above_base(floors().fold(base, K::max));
            let shift = u64::BITS - (spread / STEPS).leading_zeros();
            out.extend(bytes_of(&[least, base]));
            out.push(shift as u8);
            let code = |floor| if floor == least { 0 } else { 1 + (above_base(floor) >> shift) };
            out.extend(floors().map(|floor| code(floor) as u8));
        }
    }
    out.shrink_to_fit();
    out
}

/// Fills `out` with cut-offs that are no tighter than those that were abridged.
/// `abridged` has the right [`bytes`].
pub(crate) fn restore<K: SortKey>(
    isa: InstructionSet,
    abridged: &[u8],
    sides: usize,
    out: &mut [u8],
) {
    let (history, abridged) = abridged.split_at(size_of::<BoundsHistory>());
    let (header, keys) = out.split_at_mut(size_of::<BoundsHistory>());
    header.copy_from_slice(history);
    let (head_bytes, side_bytes) = (head_bytes(size_of::<K>()), keys.len() / sides);
    let sides = abridged.chunks(abridged.len() / sides).zip(keys.chunks_mut(side_bytes));
    for ((side, keys), flip) in sides.zip(flips::<K>()) {
        let groups = side.chunks(head_bytes + GROUP_CELLS);
        vectorised!(isa, |_simd| {
            for (group, keys) in groups.zip(keys.chunks_mut(GROUP_CELLS * size_of::<K>())) {
                let (head, codes) = group.split_at(head_bytes);
                let [least, base]: [K; 2] = pod_read_unaligned(&head[..head_bytes - 1]);
                let shift = head[head_bytes - 1];
                for (key, &code) in keys.chunks_exact_mut(size_of::<K>()).zip(codes) {
                    let floor = base.raised(code.wrapping_sub(1), shift);
                    key.copy_from_slice(bytes_of(&(if code == 0 { least } else { floor } ^ flip)));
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

    fn there_and_back<K: SortKey>(floors: &[K], ceilings: &[K]) -> Vec<K> {
        let (floors, ceilings) = (cast_slice(floors), cast_slice(ceilings));
        let abridged =
            abridge::<K>(Bounds { history: BoundsHistory::of(floors), floors, ceilings });
        assert_eq!(abridged.len(), bytes(floors.len() / size_of::<K>(), size_of::<K>(), 2));
        let mut out = vec![0xa5; Bounds::bytes(floors.len(), 2)];
        restore::<K>(InstructionSet::best(), &abridged, 2, &mut out);
        assert_eq!(&out[..size_of::<BoundsHistory>()], bytes_of(&BoundsHistory::of(floors)));
        unaligned(&out[size_of::<BoundsHistory>()..]).collect()
    }

    fn is_only_loosened<K: SortKey>(keys: &[K]) -> bool {
        let back = there_and_back(keys, keys);
        let (floors, ceilings) = back.split_at(keys.len());
        (0..keys.len()).all(|cell| (floors[cell]..=ceilings[cell]).contains(&keys[cell]))
    }

    proptest! {
        #[test]
        fn no_cutoff_is_tightened(keys in prop::collection::vec(any::<i64>(), 1..300), by in 0..64) {
            let mut keys: Vec<i64> = keys.iter().map(|key| key >> by).collect();
            prop_assert!(is_only_loosened(&keys));
            prop_assert!(is_only_loosened(&keys.iter().map(|&key| key as i32).collect::<Vec<_>>()));
            keys.extend([i64::MIN, i64::NO_FLOOR, i64::MAX]);
            prop_assert!(is_only_loosened(&keys));
        }
    }

    #[test]
    fn cells_without_a_floor_do_not_coarsen_their_neighbours() {
        let floors: Vec<i32> =
            (0..200).map(|cell| if cell % 3 == 0 { i32::NO_FLOOR } else { 9000 + cell }).collect();
        let ceilings: Vec<i32> = floors.iter().map(|floor| !floor).collect();
        assert_eq!(there_and_back(&floors, &ceilings), [floors, ceilings].concat());
    }
}
