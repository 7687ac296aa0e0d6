//! Compressing a chunk in the buffer that holds it, so that its output needs no memory of its own.

use std::io;

use gridshift_grid::Dtype;
use gridshift_plan::Codec;
use zstd::stream::raw::{Encoder, InBuffer, Operation, OutBuffer};

use super::{blosc_stream, compress::bound};

/// How much of a chunk is compressed in place at a time: one of zstd's blocks.
const STEP_BYTES: u64 = 128 << 10;

/// The room in front of a chunk that [`compress_in_place`] needs, if `codec` can do that.
pub(crate) fn headroom_bytes(codec: Codec, chunk_bytes: u64) -> Option<u64> {
    let growth_bytes = bound(codec, chunk_bytes) - chunk_bytes;
    match codec {
        Codec::None => Some(0),
        // A whole number of cache lines, so that the chunk stays aligned.
        Codec::SHUFFLED_LZ4 => Some(growth_bytes.next_multiple_of(64)),
        Codec::Zstd(_) => Some((growth_bytes + chunk_bytes.min(STEP_BYTES)).next_multiple_of(64)),
        Codec::Gzip(_) | Codec::Blosc(..) | Codec::Zlib(..) => None,
    }
}

/// Compresses what follows the `headroom` of `buffer` to its start, and returns that length.
/// The output only ever overwrites input that the compressor has taken.
pub(crate) fn compress_in_place(
    codec: Codec,
    dtype: Dtype,
    buffer: &mut [u8],
    headroom: usize,
) -> io::Result<usize> {
    if codec == Codec::SHUFFLED_LZ4 {
        return blosc_stream::in_place(dtype, buffer, headroom);
    }
    let Codec::Zstd(level) = codec else { return Ok(buffer.len()) };
    let mut encoder = Encoder::new(level)?;
    encoder.set_pledged_src_size(Some((buffer.len() - headroom) as u64))?;
    let (mut written, mut read) = (0, headroom);
    while read < buffer.len() {
        let (used, rest) = buffer.split_at_mut(read);
        let mut input = InBuffer::around(&rest[..rest.len().min(STEP_BYTES as usize)]);
        let mut output = OutBuffer::around_pos(used, written);
        encoder.run(&mut input, &mut output)?;
        if (input.pos(), output.pos()) == (0, written) {
            return Err(io::ErrorKind::WriteZero.into());
        }
        (written, read) = (output.pos(), read + input.pos());
    }
    let mut output = OutBuffer::around_pos(buffer, written);
    match encoder.finish(&mut output, false)? {
        0 => Ok(output.pos()),
        _ => Err(io::ErrorKind::WriteZero.into()),
    }
}
