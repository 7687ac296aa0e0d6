//! Frame-of-reference bit-packing of blocks, for the network and for an owner's memory and disk.
//!
//! ```text
//!   preamble │ miniblocks of section 1 │ ... │ miniblocks of section 5 ░│
//! ```
//!
//! Neighbouring values mostly share their high bits, and never their low ones. So nothing is
//! searched for: each miniblock just leaves out the bits that it does not need. It is lossless for
//! any input (journal 028). A filtered block has [a form of its own](filtered).

#![allow(clippy::mut_mut, reason = "the output slice itself advances")]

/// Chooses the instance of the generic `$function` for words as wide as `$dtype`.
macro_rules! with_word {
    ($dtype:expr, $function:ident) => {
        match $dtype.bytes() {
            1 => $function::<u8>,
            2 => $function::<u16>,
            4 => $function::<u32>,
            _ => $function::<u64>,
        }
    };
}

mod bitmaps;
mod filtered;
mod miniblock;
mod word;

use bytemuck::bytes_of;
use gridshift_grid::Dtype;

use self::{miniblock::MINIBLOCK_LEN, word::Word};
use crate::{
    BlockCodec, Error,
    block::{BlockKind, PREAMBLE_BYTES, Preamble, append},
    simd::{InstructionSet, WRITE_AHEAD_BYTES, prefetch, vectorised},
    values::decode::ValueDecoder,
    values::key::unaligned,
};

/// The flag in a preamble's `kind` that marks a bit-packed block.
const BIT_PACKED: u64 = 1 << 8;
/// Bit-packing is used only if it saves one byte in this many.
const MIN_SAVING_DIVISOR: usize = 16;
/// Packing is abandoned if this much of a section's start saves too little. Sections of single
/// bytes are exempt: they say nothing about the values after them.
const TRIAL_BYTES: usize = 16 << 10;
/// A section shorter than this is copied as it is.
const MIN_SECTION_BYTES: usize = 128;

/// The codec of the built-in exchanges, for blocks whose elements have this decoder's type.
#[derive(Clone, Debug)]
pub(crate) struct BitPacking(pub ValueDecoder);

impl BlockCodec for BitPacking {
    fn compress(&self, block: &[u8], out: &mut [u8]) -> Option<usize> {
        encode(&self.0, block, out)
    }

    fn decompressed_len(&self, block: &[u8]) -> Option<usize> {
        decompressed_len(block)
    }

    fn decompress(&self, block: &[u8], out: &mut [u8]) -> Result<usize, Error> {
        decode(&self.0, block, out)
            .ok_or(Error::Malformed("its bit-packed sections do not match its preamble"))
    }
}

/// The length of `block` once it is decoded, if it is bit-packed.
fn decompressed_len(block: &[u8]) -> Option<usize> {
    filtered::decompressed_len(block).or_else(|| {
        let preamble = Preamble::of(block).filter(|preamble| preamble.kind & BIT_PACKED != 0)?;
        Some(preamble.padded_lens().into_iter().fold(PREAMBLE_BYTES, usize::saturating_add))
    })
}

/// Bit-packs `block` into `out`, and returns the new length. `None` if that saves too little, or if
/// the block is not one preamble and its sections, as a nested container is not.
fn encode(decoder: &ValueDecoder, block: &[u8], out: &mut [u8]) -> Option<usize> {
    let (preamble, mut body) = (Preamble::of(block)?, &block[PREAMBLE_BYTES..]);
    let described_bytes = preamble.padded_lens().into_iter().fold(0, usize::saturating_add);
    if described_bytes != body.len() || preamble.kind & BIT_PACKED != 0 {
        return None;
    }
    let max_bytes = out.len().min(block.len() - block.len() / MIN_SAVING_DIVISOR) / 8 * 8;
    let mut rest = &mut out[..max_bytes];
    if preamble.kind == BlockKind::Filtered as u64 {
        filtered::encode(decoder, &preamble, block, &mut rest)?;
    } else {
        append(&mut rest, bytes_of(&Preamble { kind: preamble.kind | BIT_PACKED, ..preamble }))?;
        for (len, dtype) in sections(decoder, &preamble) {
            let section = body.split_off(..len)?;
            match dtype {
                Some(dtype) => with_word!(dtype, write)(
                    decoder.isa,
                    dtype,
                    section,
                    dtype.bytes() > 1,
                    &mut rest,
                ),
                None => append(&mut rest, section).map(drop),
            }?;
        }
    }
    let padding = rest.len() % 8;
    rest[..padding].fill(0);
    Some(max_bytes - rest.len() + padding)
}

/// Undoes [`encode`], and returns the length. `None` if `block` is malformed.
fn decode(decoder: &ValueDecoder, block: &[u8], out: &mut [u8]) -> Option<usize> {
    if let Some(len) = filtered::decompressed_len(block) {
        return filtered::decode(decoder, block, out.get_mut(..len)?).map(|()| len);
    }
    let (len, preamble) = (decompressed_len(block)?, Preamble::of(block)?);
    let preamble = Preamble { kind: preamble.kind & !BIT_PACKED, ..preamble };
    let (mut body, mut rest) = (&block[PREAMBLE_BYTES..], out.get_mut(..len)?);
    append(&mut rest, bytes_of(&preamble))?;
    for (len, dtype) in sections(decoder, &preamble) {
        let mut section = rest.split_off_mut(..len)?;
        match dtype {
            Some(dtype) => with_word!(dtype, read)(decoder.isa, dtype, &mut body, section),
            None => append(&mut section, body.split_off(..len)?).map(drop),
        }?;
    }
    (body.len() < 8).then_some(len)
}

/// The second section of a plain `block`, which lists its pieces. Nothing after it is unpacked.
pub(crate) fn piece_entries(isa: InstructionSet, block: &[u8]) -> Option<Vec<u8>> {
    let (preamble, mut section) = (Preamble::of(block)?, Vec::new());
    let mut body = &block[PREAMBLE_BYTES..];
    for len in preamble.padded_lens().into_iter().take(2) {
        if preamble.kind & BIT_PACKED != 0 && len >= MIN_SECTION_BYTES {
            // Every miniblock takes at least a byte, which limits what a preamble can claim.
            section.resize(Some(len).filter(|len| len / MINIBLOCK_LEN <= body.len())?, 0);
            read::<u8>(isa, Dtype::U8, &mut body, &mut section)?;
        } else {
            section = body.split_off(..len)?.to_vec();
        }
    }
    Some(section)
}

/// The length of each section, and the type that it is packed as, if it is packed.
fn sections(
    decoder: &ValueDecoder,
    preamble: &Preamble,
) -> impl Iterator<Item = (usize, Option<Dtype>)> {
    let keys = if decoder.has_wide_keys() { Dtype::I64 } else { Dtype::I32 };
    let dtypes = if preamble.kind == BlockKind::Partial as u64 {
        [Dtype::U8, Dtype::U32, keys, Dtype::U8, Dtype::U8]
    } else {
        [Dtype::U8, Dtype::U8, Dtype::U8, Dtype::U8, decoder.dtype]
    };
    let sections = preamble.padded_lens().into_iter().zip(dtypes);
    sections.map(|(len, dtype)| (len, (len >= MIN_SECTION_BYTES).then_some(dtype)))
}

/// Maps elements to unsigned keys that are close if the elements are, and back.
#[derive(Clone, Copy)]
struct KeyMapping<W> {
    flip: W,
    /// Whether the sign bit is moved to the end, so that floats of both signs, such as winds, still
    /// share their high bits.
    rotates: bool,
}

impl<W: Word> KeyMapping<W> {
    #[inline(always)]
    fn of(dtype: Dtype) -> Self {
        let is_signed = matches!(dtype, Dtype::I8 | Dtype::I16 | Dtype::I32 | Dtype::I64);
        let flip = W::mask(is_signed) << (W::BITS - 1);
        KeyMapping { flip, rotates: dtype.is_float() }
    }

    #[inline(always)]
    fn key(self, element: W) -> W {
        if self.rotates { element.rotate_left(1) } else { element ^ self.flip }
    }

    #[inline(always)]
    fn element(self, key: W) -> W {
        if self.rotates { key.rotate_right(1) } else { key ^ self.flip }
    }
}

/// Packs `section`. If it `may_give_up`, it does so when the first [`TRIAL_BYTES`] save too little.
fn write<W: Word>(
    isa: InstructionSet,
    dtype: Dtype,
    section: &[u8],
    may_give_up: bool,
    out: &mut &mut [u8],
) -> Option<()> {
    vectorised!(isa, |simd| {
        let (mapping, capacity, mut keys) =
            (KeyMapping::of(dtype), out.len(), [W::zero(); MINIBLOCK_LEN]);
        for (index, elements) in section.chunks(size_of_val(&keys)).enumerate() {
            let saves_too_little =
                capacity - out.len() > TRIAL_BYTES - TRIAL_BYTES / MIN_SAVING_DIVISOR;
            if saves_too_little && index * size_of_val(&keys) == TRIAL_BYTES && may_give_up {
                return None;
            }
            prefetch(out, WRITE_AHEAD_BYTES, elements.len() / 4 * 3);
            for (key, element) in keys.iter_mut().zip(unaligned(elements)) {
                *key = mapping.key(element);
            }
            miniblock::write(simd, &mut keys, elements.len() / size_of::<W>(), out)?;
        }
        Some(())
    })
}

fn read<W: Word>(
    isa: InstructionSet,
    dtype: Dtype,
    bytes: &mut &[u8],
    section: &mut [u8],
) -> Option<()> {
    vectorised!(isa, |_simd| {
        let (mapping, mut keys) = (KeyMapping::of(dtype), [W::zero(); MINIBLOCK_LEN]);
        for elements in section.chunks_mut(size_of_val(&keys)) {
            // Both prefetches reach into the next block, which usually lies right after this one.
            prefetch(bytes, WRITE_AHEAD_BYTES, elements.len() / 4 * 3);
            prefetch(elements, WRITE_AHEAD_BYTES, elements.len());
            miniblock::read(bytes, elements.len() / size_of::<W>(), &mut keys)?;
            for (element, &key) in elements.chunks_exact_mut(size_of::<W>()).zip(&keys) {
                element.copy_from_slice(bytes_of(&mapping.element(key)));
            }
        }
        Some(())
    })
}
