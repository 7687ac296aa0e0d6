//! The columns in which accumulators are packed: one 64-bit word for each cell of a page.
//!
//! ```text
//!   packed   bits (0 to 63) │ shift │ base (8 bytes) │ (word - base) >> shift, in `bits` each
//!   raw      64             │ the words
//!   sparse   65             │ bitmap of the words that are not zero │ those, packed or raw
//! ```
//!
//! This is frame-of-reference coding. Neighbouring cells have similar sums and nearly equal counts,
//! so a mean of `float32` takes about four bytes a cell (journal 1380). The codes are cut into planes
//! of 32, 16, 8 and single bits, each of which is one plain loop that the compiler vectorises.

use std::hint::black_box;

use bytemuck::{Pod, cast, cast_slice, cast_slice_mut};
use num_traits::AsPrimitive;

use super::BAD_STATE;
use crate::{
    Error,
    simd::{InstructionSet, vectorised},
};

/// Accumulators are encoded and merged in pages of this many consecutive cells. The last page of a
/// tile may be shorter.
pub(crate) const PAGE_CELLS: usize = 64;
/// The most bytes that a column takes for one cell, with its share of the header.
pub(crate) const MAX_CELL_BYTES: usize = 9;
/// A column also takes at most this for each cell, plus [`MAX_CELL_BYTES`] for each that is not zero.
pub(super) const MAX_ZERO_BYTES: usize = 3;

const RAW: u8 = 64;
const SPARSE: u8 = 65;
/// The bits, the shift and the base of a packed column.
const HEADER_BYTES: usize = 10;
/// The lowest bit of each byte.
const LOW_BITS: u64 = u64::MAX / 255;

type Words = [u64; PAGE_CELLS];

/// The frame of reference of some words.
#[derive(Clone, Copy)]
struct Frame {
    base: u64,
    shift: u32,
    bits: usize,
}

impl Frame {
    #[inline(always)]
    fn new(base: u64, greatest: u64, differing_bits: u64) -> Self {
        let shift = differing_bits.trailing_zeros() % u64::BITS;
        let bits = u64::BITS - (greatest.saturating_sub(base) >> shift).leading_zeros();
        Self { base, shift, bits: bits as usize }
    }

    /// The length of `len` packed words, without the header.
    #[inline(always)]
    fn packed_bytes(self, len: usize) -> usize {
        self.bits / 8 * len + self.bits % 8 * size_of::<u64>()
    }

    /// The length of a column of `len` words, packed or raw.
    #[inline(always)]
    fn column_bytes(self, len: usize) -> usize {
        (HEADER_BYTES + self.packed_bytes(len)).min(1 + 8 * len)
    }

    /// Appends the first `len` of `words`, packed or raw.
    #[inline(always)]
    fn put(self, words: &Words, len: usize, page: &mut Vec<u8>) {
        let Self { base, shift, bits } = self;
        if self.column_bytes(len) == 1 + 8 * len {
            page.push(RAW);
            return page.extend_from_slice(cast_slice(&words[..len]));
        }
        page.extend([bits as u8, shift as u8]);
        page.extend(base.to_le_bytes());
        let mut codes = *words;
        for code in &mut codes {
            *code = code.saturating_sub(base) >> shift;
        }
        put_plane::<u32>(&codes, bits, len, page);
        put_plane::<u16>(&codes, bits, len, page);
        put_plane::<u8>(&codes, bits, len, page);
        let highest_bytes: [u64; 8] = cast(plane_at::<u8>(&codes, bits / 8 * 8));
        for bit in 0..bits % 8 {
            // The compiler would otherwise vectorise the outer loop, which is too short for that.
            let (bit, mut plane) = (black_box(bit), 0_u64);
            for (index, bytes) in highest_bytes.iter().enumerate() {
                plane |= (bytes >> bit & LOW_BITS) << index;
            }
            page.extend_from_slice(&plane.to_le_bytes());
        }
    }

    /// Unpacks the [`packed_bytes`](Self::packed_bytes) of `len` words.
    #[inline(always)]
    fn unpack(self, packed: &[u8], len: usize, words: &mut Words) {
        let Self { base, shift, bits } = self;
        let (mut planes, bit_planes) = packed.split_at(bits / 8 * len);
        let mut highest_bytes = [0_u64; 8];
        for plane in bit_planes.as_chunks().0.iter().rev() {
            let plane = black_box(u64::from_le_bytes(*plane));
            for (index, bytes) in highest_bytes.iter_mut().enumerate() {
                *bytes = *bytes << 1 | plane >> index & LOW_BITS;
            }
        }
        for (code, &byte) in
            words.iter_mut().zip(&black_box(cast::<_, [u8; PAGE_CELLS]>(highest_bytes)))
        {
            *code = byte.into();
        }
        take_last_plane::<u8>(&mut planes, bits, len, words);
        take_last_plane::<u16>(&mut planes, bits, len, words);
        take_last_plane::<u32>(&mut planes, bits, len, words);
        for word in words {
            *word = base.wrapping_add(word.wrapping_shl(shift));
        }
    }
}

/// The bits of each code from `lowest_bit` on that a `P` holds.
#[inline(always)]
fn plane_at<P: Pod>(codes: &Words, lowest_bit: usize) -> [P; PAGE_CELLS]
where
    u64: AsPrimitive<P>,
{
    let mut plane = [P::zeroed(); PAGE_CELLS];
    for (part, code) in plane.iter_mut().zip(codes) {
        *part = (code >> lowest_bit).as_();
    }
    plane
}

/// Appends the plane as wide as `P`, if codes of so many `bits` have one. Wider planes lie lower.
#[inline(always)]
fn put_plane<P: Pod>(codes: &Words, bits: usize, len: usize, page: &mut Vec<u8>)
where
    u64: AsPrimitive<P>,
{
    let width = 8 * size_of::<P>();
    if bits & width != 0 {
        let plane = plane_at::<P>(codes, bits - bits % (2 * width));
        page.extend_from_slice(cast_slice(&plane[..len]));
    }
}

/// Takes what [`put_plane`] wrote from the end of `planes`, and shifts it into `codes` from below.
#[inline(always)]
fn take_last_plane<P: Pod + Into<u64>>(
    planes: &mut &[u8],
    bits: usize,
    len: usize,
    codes: &mut Words,
) {
    let width = 8 * size_of::<P>();
    if bits & width != 0 {
        let (mut plane, bytes) = ([P::zeroed(); PAGE_CELLS], len * size_of::<P>());
        let (rest, last) = planes.split_at(planes.len() - bytes);
        *planes = rest;
        cast_slice_mut(&mut plane[..len]).copy_from_slice(last);
        for (code, &part) in codes.iter_mut().zip(&plane) {
            *code = *code << width | part.into();
        }
    }
}

/// Appends a column of at most [`PAGE_CELLS`] words to `page`.
#[inline]
pub(crate) fn put(words: impl Iterator<Item = u64>, page: &mut Vec<u8>) {
    let (mut all, mut len) = ([0; PAGE_CELLS], 0);
    for (place, word) in all.iter_mut().zip(words) {
        (*place, len) = (word, len + 1);
    }
    put_slice(&all[..len], page);
}

/// Like [`put`], for words that lie side by side.
pub(super) fn put_slice(words: &[u64], page: &mut Vec<u8>) {
    let (len, mut padded) = (words.len(), None);
    let words: &Words = words.as_array().unwrap_or_else(|| {
        let padded = padded.insert([0; PAGE_CELLS]);
        padded[..len].copy_from_slice(words);
        padded
    });
    vectorised!(InstructionSet::best(), |_simd| {
        // Subtracting 1 keeps zeros out of the least word.
        let (mut below_least, mut greatest, mut in_all, mut in_any) = (u64::MAX, 0, u64::MAX, 0);
        let mut others = 0;
        for &word in words {
            (below_least, greatest) = (below_least.min(word.wrapping_sub(1)), greatest.max(word));
            in_all &= if word == 0 { u64::MAX } else { word };
            in_any |= word;
            others += usize::from(word != 0);
        }
        let without_zeros = Frame::new(below_least.wrapping_add(1), greatest, in_all ^ in_any);
        let dense = if others == len { without_zeros } else { Frame::new(0, greatest, in_any) };
        if dense.column_bytes(len) <= 1 + len.div_ceil(8) + without_zeros.column_bytes(others) {
            return dense.put(words, len, page);
        }
        let (mut bitmap, mut kept) = (0, [0; PAGE_CELLS]);
        for (cell, &word) in words.iter().enumerate() {
            bitmap |= u64::from(word != 0) << cell;
        }
        kept.iter_mut().zip(cells_of(bitmap)).for_each(|(place, cell)| *place = words[cell]);
        page.push(SPARSE);
        put_bitmap(bitmap, len, page);
        without_zeros.put(&kept, others, page);
    });
}

/// Takes a column of `len` words from the start of `page`. The words beyond `len` are zero.
pub(crate) fn take(page: &mut &[u8], len: usize) -> Result<Words, Error> {
    let mut words = [0; PAGE_CELLS];
    take_into(page, len, &mut words).map(|()| words)
}

/// Like [`take`], without a copy.
pub(super) fn take_into(page: &mut &[u8], len: usize, words: &mut Words) -> Result<(), Error> {
    let Some(rest) = page.strip_prefix(&[SPARSE]) else { return take_dense(page, len, words) };
    *page = rest;
    let (bitmap, mut kept) = (take_bitmap(page, len)?, [0; PAGE_CELLS]);
    take_dense(page, bitmap.count_ones() as usize, &mut kept)?;
    words.fill(0);
    cells_of(bitmap).zip(&kept).for_each(|(cell, &word)| words[cell] = word);
    Ok(())
}

fn take_dense(page: &mut &[u8], len: usize, words: &mut Words) -> Result<(), Error> {
    vectorised!(InstructionSet::best(), |_simd| {
        match take_bytes(page)? {
            [RAW] => {
                let Some(raw) = page.split_off(..8 * len) else { return Err(BAD_STATE) };
                cast_slice_mut(&mut words[..len]).copy_from_slice(raw);
            }
            [bits @ ..RAW] => {
                let ([shift], base) = (take_bytes(page)?, u64::from_le_bytes(take_bytes(page)?));
                let frame = Frame { base, shift: shift.into(), bits: bits.into() };
                let packed = page.split_off(..frame.packed_bytes(len));
                let Some(packed) = packed else { return Err(BAD_STATE) };
                frame.unpack(packed, len, words);
            }
            _ => return Err(BAD_STATE),
        }
        words[len..].fill(0);
        Ok(())
    })
}

/// Appends a set of the first `len` cells of a page.
pub(super) fn put_bitmap(bitmap: u64, len: usize, page: &mut Vec<u8>) {
    page.extend_from_slice(&bitmap.to_le_bytes()[..len.div_ceil(8)]);
}

/// Takes what [`put_bitmap`] wrote from the start of `page`.
pub(super) fn take_bitmap(page: &mut &[u8], len: usize) -> Result<u64, Error> {
    let Some(bytes) = page.split_off(..len.div_ceil(8)) else { return Err(BAD_STATE) };
    let bitmap = bytes.iter().rev().fold(0, |bitmap, &byte| bitmap << 8 | u64::from(byte));
    if bitmap.unbounded_shr(len as u32) == 0 { Ok(bitmap) } else { Err(BAD_STATE) }
}

/// The cells in `bitmap`, ascending.
pub(super) fn cells_of(mut bitmap: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let cell = (bitmap != 0).then(|| bitmap.trailing_zeros() as usize)?;
        bitmap &= bitmap - 1;
        Some(cell)
    })
}

/// Takes `N` bytes from the start of `page`.
#[inline(always)]
pub(super) fn take_bytes<const N: usize>(page: &mut &[u8]) -> Result<[u8; N], Error> {
    let Some((bytes, rest)) = page.split_first_chunk() else { return Err(BAD_STATE) };
    *page = rest;
    Ok(*bytes)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_column_comes_back_and_keeps_to_its_bounds(
            offsets in prop::collection::vec(any::<(u64, u8)>(), 1..=PAGE_CELLS),
            (base, dropped_bits, shift) in (any::<u64>(), 0..=64u32, 0..64u32),
            zeros_in_256 in prop_oneof![Just(0), any::<u8>()],
        ) {
            let word = |&(offset, draw): &(u64, u8)| {
                base.wrapping_add(offset.unbounded_shr(dropped_bits) << shift) * u64::from(draw >= zeros_in_256)
            };
            let (words, mut page) = (offsets.iter().map(word).collect::<Vec<_>>(), Vec::new());
            put(words.iter().copied(), &mut page);
            let others = words.iter().filter(|&&word| word != 0).count();
            assert!(page.len() <= words.len() * MAX_CELL_BYTES);
            assert!(page.len() <= words.len() * MAX_ZERO_BYTES + others * MAX_CELL_BYTES);
            let mut rest = &page[..];
            let taken = take(&mut rest, words.len()).unwrap();
            assert_eq!(taken[..words.len()], words);
            assert!(rest.is_empty() && taken[words.len()..].iter().all(|&word| word == 0));
        }
    }
}
