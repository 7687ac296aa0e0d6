//! Filters that let LZ4 compress a smooth field to nearly half of what a byte shuffle gives (journal 1980).
//!
//! 1. Each element's bits, as an integer, are replaced by their difference along every axis. That is the
//!    Lorenzo predictor (Ibarria and others, "Out-of-core compression and decompression of large
//!    n-dimensional scalar fields", 2003). The arithmetic wraps, so any bits come back, NaNs too.
//! 2. The differences are written in base -2. Small ones of either sign then begin with zeros, and those
//!    of quantised values still end with zeros.
//! 3. A [bit shuffle](https://arxiv.org/abs/1503.00638) brings those zeros together.

use std::{
    num::Wrapping,
    ops::{Add, BitXor, Sub},
};

use bytemuck::{Pod, cast_slice_mut, pod_read_unaligned};

use crate::codec::shuffle::{shuffle, unshuffle};

/// The filters work on multiples of this many bytes, which are aligned to it.
pub(super) const WORD_BYTES: usize = size_of::<u64>();

/// How the elements of a block lie.
pub(super) struct Layout {
    pub element_bytes: usize,
    /// How many elements lie between neighbours, for each axis but the last.
    pub strides: Vec<usize>,
}

impl Layout {
    /// Filters `words` in place. `spare` is as long.
    pub fn filter(&self, words: &mut [u8], spare: &mut [u8]) {
        match self.element_bytes {
            1 => subtract_neighbours::<Wrapping<u8>>(words, spare, &self.strides),
            2 => subtract_neighbours::<Wrapping<u16>>(words, spare, &self.strides),
            4 => subtract_neighbours::<Wrapping<u32>>(words, spare, &self.strides),
            _ => subtract_neighbours::<Wrapping<u64>>(words, spare, &self.strides),
        }
        shuffle(self.integer_bytes(), words, spare);
        transpose_bits(spare);
        shuffle(WORD_BYTES, spare, words);
    }

    /// Undoes [`Self::filter`].
    pub fn unfilter(&self, words: &mut [u8], spare: &mut [u8]) {
        unshuffle(WORD_BYTES, words, spare);
        transpose_bits(spare);
        unshuffle(self.integer_bytes(), spare, words);
        match self.element_bytes {
            1 => add_neighbours::<Wrapping<u8>>(words, &self.strides),
            2 => add_neighbours::<Wrapping<u16>>(words, &self.strides),
            4 => add_neighbours::<Wrapping<u32>>(words, &self.strides),
            _ => add_neighbours::<Wrapping<u64>>(words, &self.strides),
        }
    }

    fn integer_bytes(&self) -> usize {
        if matches!(self.element_bytes, 1 | 2 | 4) { self.element_bytes } else { WORD_BYTES }
    }
}

/// An integer whose arithmetic wraps.
trait Integer: Pod + Add<Output = Self> + Sub<Output = Self> + BitXor<Output = Self> {
    /// The bits that count negatively in base -2.
    fn negative_bits() -> Self {
        pod_read_unaligned(&[0b1010_1010; WORD_BYTES][..size_of::<Self>()])
    }
}

impl<T: Pod + Add<Output = T> + Sub<Output = T> + BitXor<Output = T>> Integer for T {}

fn subtract_neighbours<T: Integer>(words: &mut [u8], spare: &mut [u8], strides: &[usize]) {
    let (values, before) = (cast_slice_mut::<_, T>(words), cast_slice_mut::<_, T>(spare));
    for &stride in strides.iter().chain([&1]) {
        before.copy_from_slice(values);
        let later = values.get_mut(stride..).unwrap_or_default();
        later.iter_mut().zip(&*before).for_each(|(value, &neighbour)| *value = *value - neighbour);
    }
    let negative = T::negative_bits();
    for value in values {
        *value = (*value + negative) ^ negative;
    }
}

fn add_neighbours<T: Integer>(words: &mut [u8], strides: &[usize]) {
    let (values, negative) = (cast_slice_mut::<_, T>(words), T::negative_bits());
    let mut sum = T::zeroed();
    for value in &mut *values {
        sum = sum + ((*value ^ negative) - negative);
        *value = sum;
    }
    for &stride in strides {
        values.chunks_mut(stride).reduce(|before, row| {
            row.iter_mut()
                .zip(&*before)
                .for_each(|(value, &neighbour)| *value = *value + neighbour);
            row
        });
    }
}

/// Transposes each square of 8 by 8 bits (Warren, "Hacker's Delight", section 7-3).
fn transpose_bits(words: &mut [u8]) {
    for word in cast_slice_mut::<_, u64>(words) {
        for (shift, mask) in [(7, 0xaa_00aa_00aa_00aa), (14, 0xcccc_0000_cccc), (28, 0xf0f0_f0f0)] {
            let swapped = (*word ^ *word >> shift) & mask;
            *word ^= swapped ^ swapped << shift;
        }
    }
}
