//! Packing the low bits of unsigned words of any width.
//!
//! Words lie in rows of one 256-bit vector, and each column is packed by itself: the vertical layout
//! of Lemire and Boytsov, *Decoding billions of integers per second through vectorization* (2015).
//! All lanes then shift alike, so the compiler vectorises plain loops.

use bytemuck::{Pod, bytes_of, cast_slice, cast_slice_mut, pod_read_unaligned};
use num_traits::{PrimInt, WrappingAdd, WrappingSub};

const ROW_BYTES: usize = 32;

pub(super) trait Word: Pod + PrimInt + WrappingAdd + WrappingSub {
    type Row: Pod + AsRef<[Self]> + AsMut<[Self]>;
    const BITS: usize = 8 * size_of::<Self>();
    const PER_ROW: usize = ROW_BYTES / size_of::<Self>();

    /// The word whose lowest `bits` are set. `bits` is at least 1.
    #[inline(always)]
    fn ones(bits: usize) -> Self {
        Self::max_value() >> (Self::BITS - bits)
    }

    /// All ones if `is_set`, and otherwise zero.
    #[inline(always)]
    fn mask(is_set: bool) -> Self {
        if is_set { Self::max_value() } else { Self::zero() }
    }
}

macro_rules! words {
    ($($word:ty),*) => {
        $(impl Word for $word {
            type Row = [$word; ROW_BYTES / size_of::<$word>()];
        })*
    };
}

words!(u8, u16, u32, u64);

/// The packed length of so many `words` at `bits` each.
pub(super) fn packed_bytes<W: Word>(words: usize, bits: usize) -> usize {
    (words.div_ceil(W::PER_ROW) * bits).div_ceil(W::BITS) * ROW_BYTES
}

/// Packs whole rows of `codes`, each below `2^bits`, into their [`packed_bytes`].
#[inline(always)]
pub(super) fn pack<W: Word>(codes: &[W], bits: usize, out: &mut [u8]) {
    let mut out = out.as_chunks_mut::<ROW_BYTES>().0.iter_mut();
    let (mut pending, mut filled) = (<W::Row as bytemuck::Zeroable>::zeroed(), 0);
    for &row in cast_slice::<W, W::Row>(codes) {
        pending = zip::<W>(pending, row, |pending, code| pending | code << filled);
        filled += bits;
        if filled >= W::BITS {
            filled -= W::BITS;
            out.next().expect("sized by packed_bytes").copy_from_slice(bytes_of(&pending));
            // Shift in two steps, since the whole shift may equal the word's width.
            pending = zip::<W>(row, row, |code, _| code >> 1 >> (bits - filled - 1));
        }
    }
    if let Some(last) = out.next() {
        last.copy_from_slice(bytes_of(&pending));
    }
}

/// Undoes [`pack`].
#[inline(always)]
pub(super) fn unpack<W: Word>(packed: &[u8], bits: usize, codes: &mut [W]) {
    let (packed, ones) = (packed.as_chunks::<ROW_BYTES>().0, W::ones(bits));
    for (index, row) in cast_slice_mut::<W, W::Row>(codes).iter_mut().enumerate() {
        let (start, last) = (index * bits, index * bits + bits - 1);
        let low = pod_read_unaligned(&packed[start / W::BITS]);
        let high = pod_read_unaligned(&packed[last / W::BITS]);
        let skipped = start % W::BITS;
        *row = zip::<W>(low, high, |low, high| {
            (low >> skipped | high << 1 << (W::BITS - 1 - skipped)) & ones
        });
    }
}

#[inline(always)]
fn zip<W: Word>(mut a: W::Row, b: W::Row, join: impl Fn(W, W) -> W) -> W::Row {
    for (a, &b) in a.as_mut().iter_mut().zip(b.as_ref()) {
        *a = join(*a, b);
    }
    a
}
