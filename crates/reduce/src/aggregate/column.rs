//! The columns in which accumulators travel: one 64-bit word for each cell of a page.
//!
//! ```text
//!   packed   width (0 to 7) │ shift │ base (8 bytes) │ (word - base) >> shift, `width` bytes each
//!   raw      8              │ the words
//! ```
//!
//! This is frame-of-reference coding in whole bytes. Neighbouring cells have similar sums and
//! nearly equal counts, so a mean of `float32` takes about five bytes a cell (journal 054).

use super::BAD_STATE;
use crate::Error;

/// Accumulators are encoded and merged in pages of this many consecutive cells. The last page of a
/// tile may be shorter.
pub(crate) const PAGE_CELLS: usize = 64;
/// The most bytes that a column takes for one cell, with its share of the header.
pub(crate) const MAX_CELL_BYTES: usize = 9;

const RAW_WIDTH: usize = 8;
/// The shift and the base of a packed column.
const FRAME_BYTES: usize = 9;

/// Room for a raw column. Words are moved eight bytes at a time, whatever their width.
type Staging = [u8; PAGE_CELLS * RAW_WIDTH];

/// Appends a column of at most [`PAGE_CELLS`] words to `page`.
pub(crate) fn put(words: impl Iterator<Item = u64> + Clone, page: &mut Vec<u8>) {
    let (first, mut len) = (words.clone().next().unwrap_or(0), 0);
    let (mut base, mut greatest, mut differing_bits) = (first, first, 0);
    for word in words.clone() {
        (base, greatest) = (base.min(word), greatest.max(word));
        differing_bits |= word ^ first;
        len += 1;
    }
    let mut shift = differing_bits.trailing_zeros() % u64::BITS;
    let mut width = (u64::BITS - ((greatest - base) >> shift).leading_zeros()).div_ceil(8) as usize;
    if FRAME_BYTES + len * width < len * RAW_WIDTH {
        page.extend([width as u8, shift as u8]);
        page.extend(base.to_le_bytes());
    } else {
        (base, shift, width) = (0, 0, RAW_WIDTH);
        page.push(RAW_WIDTH as u8);
    }
    if width > 0 {
        let mut staging: Staging = [0; _];
        for (index, word) in words.enumerate() {
            let offset = (word - base) >> shift;
            staging[index * width..][..RAW_WIDTH].copy_from_slice(&offset.to_le_bytes());
        }
        page.extend_from_slice(&staging[..len * width]);
    }
}

/// Takes a column of `len` words from the start of `page`. The words beyond `len` are zero.
pub(crate) fn take(page: &mut &[u8], len: usize) -> Result<[u64; PAGE_CELLS], Error> {
    let (width, shift, base) = match take_bytes(page)? {
        [width] if usize::from(width) == RAW_WIDTH => (RAW_WIDTH, 0, 0),
        [width @ 0..8] => {
            let [shift] = take_bytes(page)?;
            (usize::from(width), u32::from(shift), u64::from_le_bytes(take_bytes(page)?))
        }
        _ => return Err(BAD_STATE),
    };
    let mut words = [0; PAGE_CELLS];
    if width == 0 {
        words[..len].fill(base);
        return Ok(words);
    }
    let Some(bytes) = page.split_off(..len * width) else { return Err(BAD_STATE) };
    let mut staging: Staging = [0; _];
    staging[..bytes.len()].copy_from_slice(bytes);
    let mask = u64::MAX >> (64 - 8 * width);
    for (index, word) in words[..len].iter_mut().enumerate() {
        let offset: u64 = bytemuck::pod_read_unaligned(&staging[index * width..][..RAW_WIDTH]);
        *word = base.wrapping_add((u64::from_le(offset) & mask).wrapping_shl(shift));
    }
    Ok(words)
}

/// Takes `N` bytes from the start of `page`.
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
        fn a_column_comes_back_and_keeps_to_its_bound(
            offsets in prop::collection::vec(any::<u64>(), 1..=PAGE_CELLS),
            (base, dropped_bits, shift) in (any::<u64>(), 0..=64u32, 0..64u32),
        ) {
            let word = |offset: &u64| base.wrapping_add(offset.unbounded_shr(dropped_bits) << shift);
            let (words, mut page) = (offsets.iter().map(word).collect::<Vec<_>>(), Vec::new());
            put(words.iter().copied(), &mut page);
            assert!(page.len() <= words.len() * MAX_CELL_BYTES);
            let mut rest = &page[..];
            assert_eq!(take(&mut rest, words.len()).unwrap()[..words.len()], words);
            assert!(rest.is_empty());
        }
    }
}
