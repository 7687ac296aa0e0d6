//! Compressing the two bitmaps of a filtered block, in groups of 256 elements (journal 115).
//!
//! ```text
//!   kept    ..####....###...     a group lists its set bits, lists its *edges* (the bits that differ
//!   above   ......####......     from the one before), or has all its bits, whichever is shortest
//!   filled  ......#######...
//! ```
//!
//! These are the three containers of a Roaring bitmap. A kept element is never above, so its bit in
//! `above` says nothing, and is *filled* with the bit before it. Neighbouring values mostly lie on
//! the same side of their bounds, so most filled groups have no edge, and take no byte.

use bytemuck::{bytes_of, bytes_of_mut, pod_read_unaligned};

use crate::block::append;

type Group = [u64; 4];
const GROUP_BYTES: usize = size_of::<Group>();
/// A tag, and then fewer places than a group has bytes, or all its bits.
const MAX_CODE_BYTES: usize = 1 + GROUP_BYTES;
/// Places are written this many at a time, needed or not, so that the branch is predictable.
const PLACES_AT_ONCE: usize = 3;

// A tag below `EDGES` is the number of the set bits, whose places follow.
/// This tag plus the number of the edges, whose places follow.
const EDGES: u8 = GROUP_BYTES as u8;
const ALL_BITS: u8 = 2 * EDGES;
/// The flag in the tag of `kept` that says that a code of `above` follows.
const ABOVE_HAS_EDGES: u8 = 1 << 7;

/// Encodes both bitmaps. `above` is empty or as long as `kept`. `None` if `out` is too short, or if
/// an element is both kept and above.
#[inline(always)]
pub(super) fn write(all_kept: &[u8], all_above: &[u8], out: &mut &mut [u8]) -> Option<()> {
    let (mut was_kept, mut was_above, mut overlap) = (false, false, 0);
    let mut spare = [0; 2 * MAX_CODE_BYTES + PLACES_AT_ONCE];
    for start in (0..all_kept.len()).step_by(GROUP_BYTES) {
        let (kept, above) = (load(all_kept, start), load(all_above, start));
        overlap |= (0..4).fold(0, |both, word| both | kept[word] & above[word]);
        let is_near_end = out.len() < spare.len();
        let code = if is_near_end { &mut spare[..] } else { &mut out[..] };
        let mut len = write_group(kept, was_kept, code);
        let filled = fill(above, kept, was_above);
        if filled != [all(was_above); 4] {
            code[0] |= ABOVE_HAS_EDGES;
            len += write_group(filled, was_above, &mut code[len..]);
        }
        if is_near_end {
            append(out, &spare[..len])?;
        } else {
            out.split_off_mut(..len)?;
        }
        (was_kept, was_above) = (last_bit(kept), last_bit(filled));
    }
    (overlap == 0 && [0, all_kept.len()].contains(&all_above.len())).then_some(())
}

/// Undoes [`write`]. `None` if `bytes` do not begin with the codes of such bitmaps.
#[inline(always)]
pub(super) fn read(bytes: &mut &[u8], all_kept: &mut [u8], all_above: &mut [u8]) -> Option<()> {
    let (mut was_kept, mut was_above) = (false, false);
    for start in (0..all_kept.len()).step_by(GROUP_BYTES) {
        let tag = *bytes.split_off_first()?;
        let kept = read_group(tag & !ABOVE_HAS_EDGES, was_kept, bytes)?;
        let filled = if tag & ABOVE_HAS_EDGES == 0 {
            [all(was_above); 4]
        } else {
            read_group(*bytes.split_off_first()?, was_above, bytes)?
        };
        store(kept, all_kept, start);
        store(std::array::from_fn(|word| filled[word] & !kept[word]), all_above, start);
        (was_kept, was_above) = (last_bit(kept), last_bit(filled));
    }
    Some(())
}

/// `above`, with the bit of each `kept` element set to the bit before it.
#[inline(always)]
fn fill(mut above: Group, kept: Group, mut before: bool) -> Group {
    for (above, kept) in above.iter_mut().zip(kept) {
        // The carry of the addition clears each run of kept elements that follows a set bit.
        *above |= kept & !kept.wrapping_add(kept & (*above << 1 | u64::from(before)));
        before = *above >> 63 == 1;
    }
    above
}

/// Writes the code of a group that follows the bit `before`, and returns its length.
#[inline(always)]
fn write_group(group: Group, before: bool, code: &mut [u8]) -> usize {
    let (mut edges, mut carry) = (group, u64::from(before));
    for word in &mut edges {
        (*word, carry) = (*word ^ (*word << 1 | carry), *word >> 63);
    }
    let (set_count, edge_count) = (count_ones(group), count_ones(edges));
    let (listed, count, first_tag) =
        if edge_count < set_count { (edges, edge_count, EDGES) } else { (group, set_count, 0) };
    if count >= GROUP_BYTES {
        code[0] = ALL_BITS;
        code[1..MAX_CODE_BYTES].copy_from_slice(bytes_of(&group));
        return MAX_CODE_BYTES;
    }
    code[0] = first_tag + count as u8;
    if count > 0 {
        write_places(listed, &mut code[1..]);
    }
    1 + count
}

/// An iterator would not be inlined, and would so lose the processor's instruction for this.
#[inline(always)]
fn count_ones([a, b, c, d]: Group) -> usize {
    (a.count_ones() + b.count_ones() + c.count_ones() + d.count_ones()) as usize
}

#[inline(always)]
fn write_places(group: Group, places: &mut [u8]) {
    let mut listed = 0;
    for (index, mut word) in group.into_iter().enumerate() {
        let mut next = listed;
        listed += word.count_ones() as usize;
        loop {
            for place in &mut places[next..next + PLACES_AT_ONCE] {
                *place = (64 * index as u32 + word.trailing_zeros()) as u8;
                word &= word.wrapping_sub(1);
            }
            next += PLACES_AT_ONCE;
            if word == 0 {
                break;
            }
        }
    }
}

#[inline(always)]
fn read_group(tag: u8, before: bool, bytes: &mut &[u8]) -> Option<Group> {
    if tag >= ALL_BITS {
        return bytes.split_off(..GROUP_BYTES).map(pod_read_unaligned);
    }
    // A set bit flips itself, and an edge flips all bits from its place on.
    let (are_edges, places) = (tag >= EDGES, bytes.split_off(..usize::from(tag % EDGES))?);
    let (mut group, flips) = ([all(are_edges && before); 4], &FLIPS[usize::from(are_edges)]);
    for &place in places {
        group = std::array::from_fn(|word| group[word] ^ flips[usize::from(place)][word]);
    }
    Some(group)
}

/// For each place, the group with only that bit set. Then the groups with all bits set from there on.
static FLIPS: [[Group; 256]; 2] = {
    let (mut flips, mut entry) = ([[[0; 4]; 256]; 2], 0);
    while entry < 256 * 4 {
        let (place, word) = (entry / 4, entry % 4);
        if place / 64 == word {
            flips[0][place][word] = 1 << (place % 64);
            flips[1][place][word] = u64::MAX << (place % 64);
        } else if place / 64 < word {
            flips[1][place][word] = u64::MAX;
        }
        entry += 1;
    }
    flips
};

#[inline(always)]
fn all(bit: bool) -> u64 {
    u64::from(bit).wrapping_neg()
}

#[inline(always)]
fn last_bit(group: Group) -> bool {
    group[3] >> 63 == 1
}

/// The group of `bitmap` from byte `start` on, with zeros beyond the bitmap's end.
#[inline(always)]
fn load(bitmap: &[u8], start: usize) -> Group {
    let (rest, mut padded) = (bitmap.get(start..).unwrap_or_default(), Group::default());
    if let Some(whole) = rest.get(..GROUP_BYTES) {
        return pod_read_unaligned(whole);
    } else if !rest.is_empty() {
        copy_part(rest, bytes_of_mut(&mut padded));
    }
    padded
}

/// Writes as much of `group` as lies inside `bitmap`.
#[inline(always)]
fn store(group: Group, bitmap: &mut [u8], start: usize) {
    let rest = bitmap.get_mut(start..).unwrap_or_default();
    if let Some(whole) = rest.get_mut(..GROUP_BYTES) {
        whole.copy_from_slice(bytes_of(&group));
    } else if !rest.is_empty() {
        copy_part(bytes_of(&group), rest);
    }
}

/// Copies a bitmap's last group. If this were inlined, the compiler would merge it with the copy of a
/// whole group, and call `memcpy` for each.
#[cold]
#[inline(never)]
fn copy_part(from: &[u8], to: &mut [u8]) {
    let len = from.len().min(to.len());
    to[..len].copy_from_slice(&from[..len]);
}

#[cfg(test)]
mod tests {
    use bytemuck::cast_slice;
    use proptest::prelude::*;

    use super::*;

    /// Bitmaps of runs, whose elements are below (0), kept (1) or above (2).
    fn bitmaps(runs: &[(usize, usize)]) -> [Vec<u8>; 2] {
        let classes: Vec<_> = runs.iter().flat_map(|&(class, len)| vec![class; len]).collect();
        [1, 2].map(|class| {
            let word = |some: &[usize]| {
                some.iter().rev().fold(0, |word, &own| word << 1 | u64::from(own == class))
            };
            cast_slice(&classes.chunks(64).map(word).collect::<Vec<_>>()).to_vec()
        })
    }

    /// Checks that the bitmaps come back, also from exactly enough space, and returns that space.
    fn coded_len(kept: &[u8], above: &[u8]) -> usize {
        let mut ample = vec![0xa5; 3 * kept.len() + 200];
        let mut rest = &mut ample[..];
        write(kept, above, &mut rest).unwrap();
        let left = rest.len();
        let mut exact = vec![0; ample.len() - left];
        write(kept, above, &mut &mut exact[..]).unwrap();
        assert_eq!(exact, ample[..exact.len()]);
        let (mut bytes, mut back) = (&exact[..], (vec![7; kept.len()], vec![7; above.len()]));
        read(&mut bytes, &mut back.0, &mut back.1).unwrap();
        assert_eq!((bytes, &back.0[..], &back.1[..]), (&[][..], kept, above));
        exact.len()
    }

    proptest! {
        #[test]
        fn any_runs_come_back(
            runs in prop::collection::vec((0..3usize, 0..4096usize), 1..400),
            shortening in 0..12usize,
        ) {
            let runs: Vec<_> = runs.iter().map(|&(class, len)| (class, (len >> shortening) + 1)).collect();
            let [kept, above] = bitmaps(&runs);
            coded_len(&kept, &above);
            coded_len(&kept, &[]);
        }
    }

    #[test]
    fn a_missing_value_takes_one_byte_and_a_run_two_on_either_side_of_the_bounds() {
        for (side, first_edge_bytes) in [(0, 0), (2, 2)] {
            for (len, bytes) in [(1, 1), (50, 2)] {
                let [kept, above] = bitmaps(&[(side, 100), (1, len), (side, 156 - len)].repeat(10));
                assert_eq!(coded_len(&kept, &above), 10 * (1 + bytes) + first_edge_bytes);
            }
        }
    }

    #[test]
    fn an_element_that_is_both_kept_and_above_is_refused() {
        assert_eq!(write(&[1; 8], &[3; 8], &mut &mut [0; 200][..]), None);
    }
}
