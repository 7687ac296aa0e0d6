//! The byte shuffle of HDF5, numcodecs and Blosc.
//!
//! A shuffle stores the first byte of every element, then the second byte of every element, and so
//! on. Bytes after the last whole element stay where they are.

use std::io;

use serde_json::Value;

use super::{BytesDecoder, DecodeContext, too_long};

/// The byte shuffle, as a codec of its own.
#[derive(Debug)]
pub(super) struct ByteShuffle {
    element_bytes: usize,
}

impl ByteShuffle {
    pub fn new(settings: &Value) -> Result<Self, String> {
        match settings["elementsize"].as_u64() {
            Some(bytes @ 1..) => Ok(Self { element_bytes: bytes as usize }),
            _ => Err("its shuffle filter has an elementsize of 0".into()),
        }
    }
}

impl BytesDecoder for ByteShuffle {
    fn max_stored_bytes(&self, decoded_bytes: u64) -> u64 {
        decoded_bytes
    }

    fn heap_bytes(&self, _: u64) -> u64 {
        0
    }

    fn decode(&self, stored: &[u8], into: &mut [u8], _: DecodeContext) -> io::Result<usize> {
        unshuffle(self.element_bytes, stored, into.get_mut(..stored.len()).ok_or_else(too_long)?);
        Ok(stored.len())
    }
}

/// Fills `into`, which is as long as the whole `elements`, with their shuffled bytes.
pub(crate) fn shuffle(element_bytes: usize, elements: &[u8], into: &mut [u8]) {
    for (byte, plane) in into.chunks_exact_mut((elements.len() / element_bytes).max(1)).enumerate()
    {
        let shift = 8 * byte;
        // The compiler vectorises a shift of each element, but not a strided copy.
        match element_bytes {
            2 => extract(elements, plane, |bytes| (u16::from_le_bytes(bytes) >> shift) as u8),
            4 => extract(elements, plane, |bytes| (u32::from_le_bytes(bytes) >> shift) as u8),
            8 => extract(elements, plane, |bytes| (u64::from_le_bytes(bytes) >> shift) as u8),
            _ => {
                let bytes = elements[byte..].iter().step_by(element_bytes);
                plane.iter_mut().zip(bytes).for_each(|(to, from)| *to = *from);
            }
        }
    }
}

fn extract<const N: usize>(elements: &[u8], plane: &mut [u8], byte_of: impl Fn([u8; N]) -> u8) {
    plane.iter_mut().zip(elements.as_chunks().0).for_each(|(to, &element)| *to = byte_of(element));
}

/// Fills `into`, which is as long as `shuffled`, with the bytes in their order before the shuffle.
pub(crate) fn unshuffle(element_bytes: usize, shuffled: &[u8], into: &mut [u8]) {
    unshuffle_from(element_bytes, shuffled, 0, into);
}

/// Fills `into` with the bytes that lay from `offset` on before the shuffle.
pub(super) fn unshuffle_from(width: usize, shuffled: &[u8], offset: usize, into: &mut [u8]) {
    if width == 1 {
        return into.copy_from_slice(&shuffled[offset..][..into.len()]);
    }
    let count = shuffled.len() / width;
    // Whole elements of the usual widths are interleaved, and all other bytes are copied singly.
    let is_usual = offset.is_multiple_of(width) && matches!(width, 2 | 4 | 8);
    let (elements, rest) = into.split_at_mut(if is_usual { into.len() / width * width } else { 0 });
    let planes = &shuffled[offset / width..];
    match width {
        _ if elements.is_empty() => {}
        2 => interleave::<2>(planes, count, elements),
        4 => interleave_wide::<4>(planes, count, elements),
        _ => interleave_wide::<8>(planes, count, elements),
    }
    for (at, byte) in (offset + elements.len()..).zip(rest) {
        *byte = shuffled[if at < count * width { at % width * count + at / width } else { at }];
    }
}

/// [`interleave`] with AVX2 if the processor has it, which is twice as fast for these sizes.
fn interleave_wide<const N: usize>(planes: &[u8], plane_bytes: usize, into: &mut [u8]) {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") {
        #[target_feature(enable = "avx2")]
        fn avx2<const N: usize>(planes: &[u8], plane_bytes: usize, into: &mut [u8]) {
            interleave::<N>(planes, plane_bytes, into);
        }
        #[allow(unsafe_code)]
        // SAFETY: the feature was just detected.
        return unsafe { avx2::<N>(planes, plane_bytes, into) };
    }
    interleave::<N>(planes, plane_bytes, into);
}

/// [`unshuffle`] for elements of `N` bytes, written so that the compiler vectorises it.
#[expect(clippy::inline_always, reason = "it is compiled for its caller's instruction set")]
#[inline(always)]
fn interleave<const N: usize>(planes: &[u8], plane_bytes: usize, into: &mut [u8]) {
    let elements = into.as_chunks_mut::<N>().0;
    let count = elements.len();
    let planes: [&[u8]; N] = std::array::from_fn(|byte| &planes[byte * plane_bytes..][..count]);
    for (at, element) in elements.iter_mut().enumerate() {
        *element = std::array::from_fn(|byte| planes[byte][at]);
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    proptest! {
        #[test]
        fn shuffled_bytes_come_back(width in 1..10_usize, bytes in vec(any::<u8>(), 0..700)) {
            let (whole, rest) = bytes.split_at(bytes.len() / width * width);
            let planes = (0..width).flat_map(|byte| whole.iter().skip(byte).step_by(width));
            let shuffled: Vec<u8> = planes.chain(rest).copied().collect();
            let mut into = vec![0; bytes.len()];
            unshuffle(width, &shuffled, &mut into);
            prop_assert_eq!(&into, &bytes);
            let part = bytes.len() / 3..bytes.len() / 2;
            unshuffle_from(width, &shuffled, part.start, &mut into[..part.len()]);
            prop_assert_eq!(&into[..part.len()], &bytes[part]);
        }
    }
}
