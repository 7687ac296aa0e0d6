//! The compressed form of a filtered block. It may stand for a single hour and hold no value, so
//! even its preamble is compressed. Its rank directory is left out, and counted again.
//!
//! ```text
//!   kind, length │ varints: preamble, numbers, pieces │ bitmaps │ miniblocks of the elements ░│
//! ```

use bytemuck::bytes_of;

use super::{BIT_PACKED, bitmaps, read, write};
use crate::{
    block::{BlockKind, PREAMBLE_BYTES, Preamble, append, write_rank_directory},
    simd::vectorised,
    values::{decode::ValueDecoder, key::unaligned},
};

/// The low bits of the first word. Its other bits are the block's decompressed length.
const KIND: u64 = BlockKind::Filtered as u64 | BIT_PACKED;
const KIND_BITS: u32 = 16;

/// The length of `block` once it is decoded, if it is a compressed filtered block.
pub(super) fn decompressed_len(block: &[u8]) -> Option<usize> {
    let first = unaligned::<u64>(block).next()?;
    (first % (1 << KIND_BITS) == KIND).then_some((first >> KIND_BITS) as usize)
}

/// Encodes `block`, which is as long as its `preamble` says. `None` if `out` is too short.
pub(super) fn encode(
    decoder: &ValueDecoder,
    preamble: &Preamble,
    mut block: &[u8],
    out: &mut &mut [u8],
) -> Option<()> {
    append(out, bytes_of(&(KIND | (block.len() as u64) << KIND_BITS)))?;
    let [numbers_len, pieces_len, directory_len, bitmaps_len, _] = preamble.padded_lens();
    for word in unaligned::<u64>(block.split_off(..PREAMBLE_BYTES + numbers_len + pieces_len)?) {
        let len = postcard::to_slice(&word, out).ok()?.len();
        out.split_off_mut(..len)?;
    }
    let (both, elements) = block[directory_len..].split_at(bitmaps_len);
    let (kept, above) = both.split_at_checked(preamble.bitmap_bytes())?;
    vectorised!(decoder.isa, |_simd| bitmaps::write(kept, above, out))?;
    let elements = &elements[..preamble.section_bytes[4] as usize];
    with_word!(decoder.dtype, write)(decoder.isa, decoder.dtype, elements, false, out)
}

/// Undoes [`encode`] into `out`, which has the [`decompressed_len`]. `None` if `block` is malformed.
pub(super) fn decode(decoder: &ValueDecoder, block: &[u8], mut out: &mut [u8]) -> Option<()> {
    let mut bytes = &block[size_of::<u64>()..];
    let preamble = Preamble::of(read_varints(&mut bytes, out.split_off_mut(..PREAMBLE_BYTES)?)?)?;
    let [numbers, pieces, directory, both, elements] =
        preamble.padded_lens().map(|len| out.split_off_mut(..len));
    read_varints(&mut bytes, numbers?)?;
    read_varints(&mut bytes, pieces?)?;
    let ((kept, above), directory) =
        (both?.split_at_mut_checked(preamble.bitmap_bytes())?, directory?);
    vectorised!(decoder.isa, |_simd| {
        bitmaps::read(&mut bytes, kept, above)?;
        write_rank_directory(kept, directory);
        Some(())
    })?;
    let (elements, padding) = elements?.split_at_mut(preamble.section_bytes[4] as usize);
    padding.fill(0);
    with_word!(decoder.dtype, read)(decoder.isa, decoder.dtype, &mut bytes, elements)?;
    (bytes.len() < 8 && out.is_empty()).then_some(())
}

/// Fills `words` from the varints that `bytes` begin with, and returns them.
fn read_varints<'a>(bytes: &mut &[u8], words: &'a mut [u8]) -> Option<&'a [u8]> {
    for word in words.as_chunks_mut().0 {
        let number: u64;
        (number, *bytes) = postcard::take_from_bytes(bytes).ok()?;
        *word = number.to_ne_bytes();
    }
    Some(words)
}
