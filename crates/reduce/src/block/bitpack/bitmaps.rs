//! Compressing the two bitmaps of a filtered block, in groups of 256 elements (journal 115).
//!
//! ```text
//!   tag │ kept: the set bits' places, the clear bits' places, or all bits │ above, if it is mixed
//! ```
//!
//! As in a Roaring bitmap, a group takes whichever form is shortest. Neighbouring values mostly lie
//! on the same side of their bounds. So of the elements that were not kept, usually none or all lie
//! above, which the tag says. Otherwise a byte says the same for each of the group's four words,
//! and a mixed word has one bit for each element that was not kept.

use bytemuck::{bytes_of, pod_read_unaligned};

use crate::{block::append, simd::Simd};

type Group = [u64; 4];
const GROUP_BYTES: usize = size_of::<Group>();
/// Room for the longest code of a group, and for a word that is written beyond its end.
const MAX_CODE_BYTES: usize = 2 + 2 * GROUP_BYTES + 8;

// The forms of `kept`. One below `CLEAR_PLACES` is the number of the set bits, whose places follow.
/// This plus the number of the clear bits, whose places follow.
const CLEAR_PLACES: u8 = GROUP_BYTES as u8;
const ALL_BITS: u8 = 2 * CLEAR_PLACES;

// How many of the elements that were not kept lie above their upper bounds.
const NONE_ABOVE: u8 = 0;
const ALL_ABOVE: u8 = 1;
const MIXED: u8 = 2;
/// A tag is the form of `kept` times this, plus one of the three classes.
const CLASSES: u8 = 3;

/// Encodes both bitmaps. `above` is empty or as long as `kept`. `None` if `out` is too short, or if
/// an element is both kept and above.
#[inline(always)]
pub(super) fn write(simd: impl Simd, kept: &[u8], above: &[u8], out: &mut &mut [u8]) -> Option<()> {
    if !above.is_empty() && above.len() != kept.len() {
        return None;
    }
    for start in (0..kept.len()).step_by(GROUP_BYTES) {
        let (kept, above) = (load(kept, start), load(above, start));
        if let Some(code) = out.first_chunk_mut() {
            let len = write_group(simd, kept, above, code)?;
            out.split_off_mut(..len)?;
        } else {
            let mut code = [0; MAX_CODE_BYTES];
            let len = write_group(simd, kept, above, &mut code)?;
            append(out, &code[..len])?;
        }
    }
    Some(())
}

/// Writes the code of one group, and returns its length.
#[inline(always)]
fn write_group(
    simd: impl Simd,
    kept: Group,
    above: Group,
    code: &mut [u8; MAX_CODE_BYTES],
) -> Option<usize> {
    let others = kept.map(|word| !word);
    let ones: usize = kept.iter().map(|word| word.count_ones() as usize).sum();
    let (form, mut len) = if ones < GROUP_BYTES {
        (ones as u8, write_places(kept, code))
    } else if 8 * GROUP_BYTES - ones < GROUP_BYTES {
        (CLEAR_PLACES + (8 * GROUP_BYTES - ones) as u8, write_places(others, code))
    } else {
        code[1..=GROUP_BYTES].copy_from_slice(bytes_of(&kept));
        (ALL_BITS, 1 + GROUP_BYTES)
    };
    let class = class_of(above == [0; 4], above == others);
    code[0] = form * CLASSES + class;
    if class == MIXED {
        let (classes_at, mut classes) = (len, 0);
        len += 1;
        for (index, (above, others)) in above.into_iter().zip(others).enumerate() {
            if above & !others != 0 {
                return None;
            }
            let class = class_of(above == 0, above == others);
            classes |= class << (2 * index);
            code[len..len + 8].copy_from_slice(&simd.extract_bits(above, others).to_le_bytes());
            len += usize::from(class == MIXED) * others.count_ones().div_ceil(8) as usize;
        }
        code[classes_at] = classes;
    }
    Some(len)
}

#[inline(always)]
fn class_of(is_none: bool, is_all: bool) -> u8 {
    match (is_none, is_all) {
        (true, _) => NONE_ABOVE,
        (false, true) => ALL_ABOVE,
        (false, false) => MIXED,
    }
}

/// Lists the set bits of `group`, fewer than [`GROUP_BYTES`], after the tag. Returns where they end.
#[inline(always)]
fn write_places(group: Group, code: &mut [u8; MAX_CODE_BYTES]) -> usize {
    let mut len = 1;
    for (first, mut word) in (0..).step_by(64).zip(group) {
        // Places are written three at a time, needed or not, so that the branch is predictable.
        let end = len + word.count_ones() as usize;
        loop {
            for place in &mut code[len..len + 3] {
                *place = (first + word.trailing_zeros()) as u8;
                word &= word.wrapping_sub(1);
            }
            len += 3;
            if word == 0 {
                break;
            }
        }
        len = end;
    }
    len
}

/// Undoes [`write`]. `None` if `bytes` do not begin with the codes of such bitmaps.
#[inline(always)]
pub(super) fn read(
    simd: impl Simd,
    bytes: &mut &[u8],
    all_kept: &mut [u8],
    all_above: &mut [u8],
) -> Option<()> {
    for start in (0..all_kept.len()).step_by(GROUP_BYTES) {
        let tag = *bytes.split_off_first()?;
        let kept = match tag / CLASSES {
            ones @ ..CLEAR_PLACES => read_places(bytes.split_off(..ones.into())?),
            form @ ..ALL_BITS => {
                read_places(bytes.split_off(..(form - CLEAR_PLACES).into())?).map(|word| !word)
            }
            _ => pod_read_unaligned(bytes.split_off(..GROUP_BYTES)?),
        };
        let mut above = kept.map(|word| if tag % CLASSES == NONE_ABOVE { 0 } else { !word });
        if tag % CLASSES == MIXED {
            let classes = *bytes.split_off_first()?;
            for (index, word) in above.iter_mut().enumerate() {
                let (class, bits) =
                    (classes >> (2 * index) & 3, u64::from_le(load::<u64>(bytes, 0)));
                bytes.split_off(
                    ..usize::from(class == MIXED) * word.count_ones().div_ceil(8) as usize,
                )?;
                let bits = if class == MIXED { bits } else { 0u64.wrapping_sub(class.into()) };
                *word = simd.deposit_bits(bits, *word);
            }
        }
        store(kept, all_kept, start);
        store(above, all_above, start);
    }
    Some(())
}

#[inline(always)]
fn read_places(places: &[u8]) -> Group {
    let mut group = Group::default();
    for &place in places {
        for (index, word) in group.iter_mut().enumerate() {
            *word |= 1u64.unbounded_shl(u32::from(place).wrapping_sub(64 * index as u32));
        }
    }
    group
}

/// The words of `bytes` from `start` on, with zeros beyond the end.
#[inline(always)]
fn load<T: bytemuck::Pod>(bytes: &[u8], start: usize) -> T {
    let rest = bytes.get(start..).unwrap_or_default();
    if let Some(whole) = rest.get(..size_of::<T>()) {
        return pod_read_unaligned(whole);
    }
    let mut padded = T::zeroed();
    if !rest.is_empty() {
        bytemuck::bytes_of_mut(&mut padded)[..rest.len()].copy_from_slice(rest);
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
        rest.copy_from_slice(&bytes_of(&group)[..rest.len()]);
    }
}
