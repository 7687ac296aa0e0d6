//! A miniblock: up to 256 keys, each in as many bits as their range needs.
//!
//! ```text
//!   constant   0      │ key
//!   dense      bits   │ shift │ least │ greatest │ base │ codes
//!   raw        RAW    │ keys
//!   sparse     SPARSE │ common key │ bitmap of the others │ the others, in one of the ways above
//! ```
//!
//! The value that marks a missing or a dry cell lies far from its neighbours, at one end or the
//! other. So the least and the greatest key get the first and the last code, and the frame of
//! reference spans only the keys between them: `base + (code - 1 << shift)`. The shift drops low
//! bits that all of them share, as they do in data that was rounded or once packed.

use bytemuck::{bytes_of, cast_slice, cast_slice_mut, pod_read_unaligned};

use super::word::{Word, pack, packed_bytes, unpack};
use crate::{
    block::append,
    simd::{LANES, Simd, lanes_at},
};

pub(super) const MINIBLOCK_LEN: usize = 256;

const CONSTANT: u8 = 0;
const RAW: u8 = u8::MAX - 1;
const SPARSE: u8 = u8::MAX;

type Bitmap = [u64; MINIBLOCK_LEN / 64];

/// The frame of reference of a dense miniblock: how its keys become codes.
struct Scale<W> {
    bits: usize,
    shift: usize,
    ends: [W; 2],
    base: W,
}

impl<W: Word> Scale<W> {
    /// Returns the tightest scale for `keys`, and how often the least and the greatest occur. It
    /// has 0 bits if all keys are equal.
    #[inline(always)]
    fn of(keys: &[W]) -> (Self, [usize; 2]) {
        let (none, all) = (W::zero(), W::max_value());
        let (mut least, mut greatest) = (all, none);
        for &key in keys {
            (least, greatest) = (least.min(key), greatest.max(key));
        }
        let mut scale = Scale { bits: 0, shift: 0, ends: [least, greatest], base: none };
        if least == greatest {
            return (scale, [0; 2]);
        }
        let (mut low, mut high, mut in_all, mut in_any) = (all, none, all, none);
        let (mut at_least, mut at_greatest) = (none, none);
        for &key in keys {
            let (is_least, is_greatest) = (W::mask(key == least), W::mask(key == greatest));
            at_least = at_least.wrapping_sub(&is_least);
            at_greatest = at_greatest.wrapping_sub(&is_greatest);
            let (raised, lowered) = (key | is_least | is_greatest, key & !(is_least | is_greatest));
            (low, in_all) = (low.min(raised), in_all & raised);
            (high, in_any) = (high.max(lowered), in_any | lowered);
        }
        scale.bits = 1;
        if low <= high {
            scale.base = low;
            scale.shift = (in_all ^ in_any).trailing_zeros() as usize % W::BITS;
            // This cannot overflow, since the least and the greatest key lie outside `low..=high`.
            let last_code = ((high - low) >> scale.shift) + W::one() + W::one();
            scale.bits = W::BITS - last_code.leading_zeros() as usize;
        }
        (scale, [at_least, at_greatest].map(|count| count.to_usize().unwrap_or(0)))
    }

    /// Encodes the first `len` of `keys` by this scale, and overwrites them.
    #[inline(always)]
    fn write(&self, keys: &mut [W; MINIBLOCK_LEN], len: usize, out: &mut &mut [u8]) -> Option<()> {
        let Scale { bits, shift, ends: [least, greatest], base } = *self;
        if bits == 0 {
            return append(out, &[CONSTANT]).and(append(out, bytes_of(&least))).map(drop);
        }
        if bits == W::BITS {
            return write_raw(&keys[..len], out);
        }
        append(out, &[bits as u8, shift as u8])?;
        append(out, cast_slice(&[least, greatest, base]))?;
        let (codes, ones) = (&mut keys[..len.next_multiple_of(W::PER_ROW)], W::ones(bits));
        codes[len..].fill(least);
        for key in &mut *codes {
            let code = (key.wrapping_sub(&base) >> shift).wrapping_add(&W::one());
            *key = (code & !W::mask(*key == least) | W::mask(*key == greatest)) & ones;
        }
        pack(codes, bits, out.split_off_mut(..packed_bytes::<W>(len, bits))?);
        Some(())
    }
}

/// Encodes the first `len` of `keys`, and overwrites them. `None` if `out` is too short.
#[inline(always)]
pub(super) fn write<W: Word>(
    simd: impl Simd,
    keys: &mut [W; MINIBLOCK_LEN],
    len: usize,
    out: &mut &mut [u8],
) -> Option<()> {
    let (scale, counts) = Scale::of(&keys[..len]);
    let end = usize::from(counts[1] > counts[0]);
    // The sparse form is read key by key, which is slow, so it must save much.
    if counts[end] < len / 4 || counts[end] * scale.bits < 2 * MINIBLOCK_LEN {
        return scale.write(keys, len, out);
    }
    let common = scale.ends[end];
    keys[len..].fill(common);
    let mut bitmap = Bitmap::default();
    for (word, keys) in bitmap.iter_mut().zip(keys.as_chunks::<64>().0) {
        for (bit, &key) in keys.iter().enumerate() {
            *word |= u64::from(key != common) << bit;
        }
    }
    append(out, &[SPARSE])?;
    append(out, bytes_of(&common))?;
    append(out, bytes_of(&bitmap))?;
    let mut others = 0;
    for start in (0..MINIBLOCK_LEN).step_by(LANES) {
        let mask = (bitmap[start / 64] >> (start % 64)) as u16;
        simd.compress(mask, &lanes_at(keys, start), cast_slice_mut(&mut keys[others..]));
        others += mask.count_ones() as usize;
    }
    // Single bytes mostly belong to accumulators, which no scale shortens.
    if W::BITS == 8 {
        return write_raw(&keys[..others], out);
    }
    Scale::of(&keys[..others]).0.write(keys, others, out)
}

#[inline(always)]
fn write_raw<W: Word>(keys: &[W], out: &mut &mut [u8]) -> Option<()> {
    append(out, &[RAW]).and(append(out, cast_slice(keys))).map(drop)
}

/// Reads a miniblock into the first `len` of `keys`. `None` if `bytes` do not begin with one.
#[inline(always)]
pub(super) fn read<W: Word>(
    bytes: &mut &[u8],
    len: usize,
    keys: &mut [W; MINIBLOCK_LEN],
) -> Option<()> {
    let Some(rest) = bytes.strip_prefix(&[SPARSE]) else { return read_dense(bytes, len, keys) };
    *bytes = rest;
    let (common, bitmap): (W, Bitmap) = (take(bytes)?, take(bytes)?);
    read_dense(bytes, bitmap.iter().map(|word| word.count_ones() as usize).sum(), keys)?;
    let others = std::mem::replace(keys, [common; MINIBLOCK_LEN]);
    for_each_set(&bitmap, |rank, place| keys[place] = others[rank]);
    Some(())
}

#[inline(always)]
fn read_dense<W: Word>(bytes: &mut &[u8], len: usize, keys: &mut [W; MINIBLOCK_LEN]) -> Option<()> {
    let bits = take::<u8>(bytes)?;
    if bits == CONSTANT {
        keys.fill(take(bytes)?);
        return Some(());
    }
    if bits == RAW {
        let keys: &mut [u8] = cast_slice_mut(&mut keys[..len]);
        keys.copy_from_slice(bytes.split_off(..keys.len())?);
        return Some(());
    }
    let (bits, shift) = (usize::from(bits), usize::from(take::<u8>(bytes)?));
    let [least, greatest, base]: [W; 3] = take(bytes)?;
    if bits > W::BITS || shift >= W::BITS {
        return None;
    }
    let (codes, ones) = (&mut keys[..len.next_multiple_of(W::PER_ROW)], W::ones(bits));
    unpack(bytes.split_off(..packed_bytes::<W>(len, bits))?, bits, codes);
    for code in codes {
        let key = base.wrapping_add(&(code.wrapping_sub(&W::one()) << shift));
        let key = if *code == ones { greatest } else { key };
        *code = if code.is_zero() { least } else { key };
    }
    Some(())
}

#[inline(always)]
fn take<T: bytemuck::Pod>(bytes: &mut &[u8]) -> Option<T> {
    bytes.split_off(..size_of::<T>()).map(pod_read_unaligned)
}

/// Calls `visit` with the rank and the position of each set bit, in order.
#[inline(always)]
fn for_each_set(bitmap: &Bitmap, mut visit: impl FnMut(usize, usize)) {
    let mut rank = 0;
    for (index, mut word) in bitmap.iter().copied().enumerate() {
        while word != 0 {
            visit(rank, 64 * index + word.trailing_zeros() as usize);
            (rank, word) = (rank + 1, word & (word - 1));
        }
    }
}
