//! [Pcodec](https://github.com/pcodec/pcodec/blob/main/docs/format.md), a compressor for numbers.
//!
//! A file names its own number type, so it is decoded from bytes to bytes like any compressor.
//! zarrs has this codec too, but lets the stored bytes decide how much it allocates (journal 073).

use std::io;

use bytemuck::Pod;
use pco::{
    FULL_BATCH_N,
    data_types::{Number, NumberType},
    standalone::{DecompressorItem, FileDecompressor},
};

use super::{BytesDecoder, DecodeContext, too_long};

/// The longest lookback window that is accepted has 2 to this power numbers. Pcodec writes up to 15.
const MAX_WINDOW_LOG: usize = 16;
/// An upper bound on the windows, bins and entropy tables of one of a file's chunks.
const STATE_BYTES: u64 = 8 << 20;

/// A standalone Pcodec file, which is a sequence of chunks.
#[derive(Debug)]
pub(super) struct Pcodec;

impl BytesDecoder for Pcodec {
    /// Small pages and a dictionary may each take as much again as the numbers.
    fn max_stored_bytes(&self, decoded_bytes: u64) -> u64 {
        3 * decoded_bytes + 4096
    }

    /// A dictionary is no longer than the stored bytes, and is copied once.
    fn heap_bytes(&self, max_bytes: u64) -> u64 {
        STATE_BYTES + 2 * max_bytes
    }

    fn decode(&self, stored: &[u8], into: &mut [u8], _: DecodeContext) -> io::Result<usize> {
        let (file, chunks) = FileDecompressor::new(stored).map_err(io::Error::other)?;
        let decode = match file.peek_number_type_or_termination(chunks).map_err(io::Error::other)? {
            Some(NumberType::U8) => decode_chunks::<u8>,
            Some(NumberType::U16) => decode_chunks::<u16>,
            Some(NumberType::U32) => decode_chunks::<u32>,
            Some(NumberType::U64) => decode_chunks::<u64>,
            Some(NumberType::I8) => decode_chunks::<i8>,
            Some(NumberType::I16) => decode_chunks::<i16>,
            Some(NumberType::I32) => decode_chunks::<i32>,
            Some(NumberType::I64) => decode_chunks::<i64>,
            Some(NumberType::F16) => decode_chunks::<half::f16>,
            Some(NumberType::F32) => decode_chunks::<f32>,
            Some(NumberType::F64) => decode_chunks::<f64>,
            _ => return Err(io::Error::other("it holds no numbers of a known type")),
        };
        decode(&file, chunks, into)
    }
}

fn decode_chunks<T: Number + Pod>(
    file: &FileDecompressor,
    mut chunks: &[u8],
    into: &mut [u8],
) -> io::Result<usize> {
    // `into` need not be aligned, so the numbers go through a batch that is.
    let (mut batch, mut filled) = ([T::zeroed(); 4 * FULL_BATCH_N], 0);
    loop {
        if claims_too_much(chunks, size_of::<T>(), file.format_version().major) {
            return Err(io::Error::other("its dictionary or its window is too large"));
        }
        let item = file.chunk_decompressor::<T, _>(chunks).map_err(io::Error::other)?;
        let DecompressorItem::Chunk(mut chunk) = item else { return Ok(filled) };
        let len = chunk.n() * size_of::<T>();
        let place = into.get_mut(filled..filled + len).ok_or_else(too_long)?;
        for piece in place.chunks_mut(size_of_val(&batch)) {
            let numbers = &mut batch[..piece.len() / size_of::<T>()];
            chunk.read(numbers).map_err(io::Error::other)?;
            piece.copy_from_slice(bytemuck::cast_slice(numbers));
        }
        (chunks, filled) = (chunk.into_src(), filled + len);
    }
}

/// Whether the first of `chunks` names a dictionary that it cannot hold, or too long a lookback
/// window. The library would allocate up to 256 MiB for each, before it finds out.
fn claims_too_much(chunks: &[u8], number_bytes: usize, format_version: u8) -> bool {
    const LOOKBACK: usize = 2;
    let bit = |at: usize| chunks.get(at / 8).map_or(0, |byte| usize::from(byte >> (at % 8) & 1));
    let field = |at: usize, bits: usize| (0..bits).map(|n| bit(at + n) << n).sum::<usize>();
    // The mode follows the number type and the count, and the delta encoding follows the mode.
    let delta_at = match field(32, 4) {
        1 | 2 => 36 + 8 * number_bytes,
        3 => 36 + 8,
        4 => 64 + 8 * number_bytes * field(36, 25),
        _ => 36,
    };
    let is_end = chunks.first() == Some(&0);
    let has_window = format_version >= 3 && field(delta_at, 4) == LOOKBACK;
    !is_end
        && (delta_at / 8 > chunks.len() || has_window && field(delta_at + 4, 5) >= MAX_WINDOW_LOG)
}

#[cfg(test)]
mod tests {
    use gridshift_fuzz::within;
    use pco::{ChunkConfig, DeltaSpec, ModeSpec, standalone::simple_compress};

    use super::*;
    use crate::codec::CodecStep;

    #[test]
    fn no_flipped_bit_makes_it_allocate_more_than_it_announces() {
        let numbers: Vec<u64> = (0..2000).map(|at| at * at % 97 * 1000).collect();
        for mode in [ModeSpec::Classic, ModeSpec::TryIntMult(1000), ModeSpec::TryDict] {
            let config = ChunkConfig::default().with_delta_spec(DeltaSpec::TryLookback);
            let stored = simple_compress(&numbers, &config.with_mode_spec(mode)).unwrap();
            let decode = |stored: &[u8]| {
                within(Pcodec.heap_bytes(16_000), || {
                    CodecStep::of(Pcodec).decode_to_vec(stored, Some(16_000)).ok()
                })
            };
            assert_eq!(decode(&stored).unwrap(), bytemuck::cast_slice::<_, u8>(&numbers));
            for bit in 0..8 * stored.len().min(450) {
                let mut damaged = stored.clone();
                damaged[bit / 8] ^= 1 << (bit % 8);
                decode(&damaged);
            }
        }
    }
}
