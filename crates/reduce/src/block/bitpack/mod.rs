//! Blocks in fewer bytes, for the wire, an owner's memory and its disk.
//!
//! ```text
//!   header │ miniblocks of section 1 │ ... │ miniblocks of section 5 ░│
//! ```
//!
//! Neighbouring values are mostly alike in their high bits, and never in their low ones. So nothing
//! is searched for: each miniblock just leaves out the bits that it does not need. Any bits at all come
//! back exactly.

#![allow(clippy::mut_mut, reason = "the output slice itself advances")]

mod miniblock;
mod word;

use bytemuck::bytes_of;
use gridshift_grid::Dtype;

use self::{miniblock::MINIBLOCK, word::Word};
use crate::{
    block::{HEADER_BYTES, Kind, Preamble, append},
    simd::{InstructionSet, WRITE_AHEAD_BYTES, prefetch, vectorised},
    values::decode::ValueDecoder,
    values::key::unaligned,
};

/// Added to a block's kind.
const SQUEEZED: u64 = 1 << 8;
/// Squeezing must save one byte in this many.
const LEAST_SAVING: usize = 16;
/// A block is given up if so many of its values' first bytes save less. Sections of bytes are not
/// tried so: they are mostly bitmaps, which say nothing of the values behind them.
const TRIAL_BYTES: usize = 16 << 10;
/// A shorter section is left as it is.
const SHORTEST_BYTES: usize = 128;

/// The generic `$function` for words as wide as `$dtype`.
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

/// The length of `block` once it is expanded, if it is squeezed.
pub fn decompressed_len(block: &[u8]) -> Option<usize> {
    let header = Preamble::of(block).filter(|header| header.kind & SQUEEZED != 0)?;
    Some(header.padded_lens().into_iter().fold(HEADER_BYTES, usize::saturating_add))
}

/// Writes `block` in fewer bytes and returns their number, unless that saves too little.
pub(crate) fn squeeze(decoder: &ValueDecoder, block: &[u8], out: &mut [u8]) -> Option<usize> {
    let (header, mut body) = (Preamble::of(block)?, &block[HEADER_BYTES..]);
    let most_bytes = out.len().min(block.len() - block.len() / LEAST_SAVING) / 8 * 8;
    let mut rest = &mut out[..most_bytes];
    append(&mut rest, bytes_of(&Preamble { kind: header.kind | SQUEEZED, ..header }))?;
    for (len, dtype) in sections(decoder, &header) {
        let section = body.split_off(..len)?;
        match dtype {
            Some(dtype) => with_word!(dtype, write)(decoder.isa, dtype, section, &mut rest),
            None => append(&mut rest, section).map(drop),
        }?;
    }
    let padding = rest.len() % 8;
    rest[..padding].fill(0);
    Some(most_bytes - rest.len() + padding)
}

/// Undoes [`squeeze`], and returns the length.
pub(crate) fn expand(decoder: &ValueDecoder, block: &[u8], out: &mut [u8]) -> Option<usize> {
    let (len, header) = (decompressed_len(block)?, Preamble::of(block)?);
    let header = Preamble { kind: header.kind & !SQUEEZED, ..header };
    let (mut body, mut rest) = (&block[HEADER_BYTES..], out.get_mut(..len)?);
    append(&mut rest, bytes_of(&header))?;
    for (len, dtype) in sections(decoder, &header) {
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
    let (header, mut section) = (Preamble::of(block)?, Vec::new());
    let mut body = &block[HEADER_BYTES..];
    for len in header.padded_lens().into_iter().take(2) {
        if header.kind & SQUEEZED != 0 && len >= SHORTEST_BYTES {
            // Every miniblock takes at least a byte, which limits what a header can claim.
            section.resize(Some(len).filter(|len| len / MINIBLOCK <= body.len())?, 0);
            read::<u8>(isa, Dtype::U8, &mut body, &mut section)?;
        } else {
            section = body.split_off(..len)?.to_vec();
        }
    }
    Some(section)
}

/// The length of each section, and the type that it is squeezed as, if it is.
fn sections(
    decoder: &ValueDecoder,
    header: &Preamble,
) -> impl Iterator<Item = (usize, Option<Dtype>)> {
    let keys = if decoder.has_wide_keys() { Dtype::I64 } else { Dtype::I32 };
    let dtypes = if header.kind == Kind::Partial as u64 {
        [Dtype::U8, Dtype::U32, keys, Dtype::U8, Dtype::U8]
    } else {
        [Dtype::U8, Dtype::U8, Dtype::U64, Dtype::U8, decoder.dtype]
    };
    let sections = header.padded_lens().into_iter().zip(dtypes);
    sections.map(|(len, dtype)| (len, (len >= SHORTEST_BYTES).then_some(dtype)))
}

/// From elements to unsigned keys that are close if the elements are, and back.
#[derive(Clone, Copy)]
struct Order<W> {
    flip: W,
    /// A float's sign goes last, so that winds of both signs still share their high bits.
    rotates: bool,
}

impl<W: Word> Order<W> {
    #[inline(always)]
    fn of(dtype: Dtype) -> Self {
        let is_signed = matches!(dtype, Dtype::I8 | Dtype::I16 | Dtype::I32 | Dtype::I64);
        let flip = W::mask(is_signed) << (W::BITS - 1);
        Order { flip, rotates: dtype.is_float() }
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

fn write<W: Word>(
    isa: InstructionSet,
    dtype: Dtype,
    section: &[u8],
    out: &mut &mut [u8],
) -> Option<()> {
    vectorised!(isa, |_simd| {
        let (order, room_bytes, mut keys) = (Order::of(dtype), out.len(), [W::zero(); MINIBLOCK]);
        for (index, elements) in section.chunks(size_of_val(&keys)).enumerate() {
            let is_hopeless = room_bytes - out.len() > TRIAL_BYTES - TRIAL_BYTES / LEAST_SAVING;
            if is_hopeless && index * size_of_val(&keys) == TRIAL_BYTES && size_of::<W>() > 1 {
                return None;
            }
            prefetch(out, WRITE_AHEAD_BYTES, elements.len() / 4 * 3);
            for (key, element) in keys.iter_mut().zip(unaligned(elements)) {
                *key = order.key(element);
            }
            miniblock::write(&mut keys, elements.len() / size_of::<W>(), out)?;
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
        let (order, mut keys) = (Order::of(dtype), [W::zero(); MINIBLOCK]);
        for elements in section.chunks_mut(size_of_val(&keys)) {
            // Both reach into the next block, which mostly lies just behind this one.
            prefetch(bytes, WRITE_AHEAD_BYTES, elements.len() / 4 * 3);
            prefetch(elements, WRITE_AHEAD_BYTES, elements.len());
            miniblock::read(bytes, elements.len() / size_of::<W>(), &mut keys)?;
            for (element, &key) in elements.chunks_exact_mut(size_of::<W>()).zip(&keys) {
                element.copy_from_slice(bytes_of(&order.element(key)));
            }
        }
        Some(())
    })
}
