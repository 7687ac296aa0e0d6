//! Streaming compression, for a chunk that is never in memory as a whole (journal 056).

use std::{
    collections::VecDeque,
    io::{self, Read, Write},
};

use flate2::{Compression, write::GzEncoder};
use gridshift_grid::Dtype;
use gridshift_plan::Codec;
use zstd::stream::raw::{Encoder, InBuffer, Operation, OutBuffer};

use super::blosc_stream::BloscStream;
pub use super::progress::CompressorProgress;
use crate::{Error, Result};

/// Compresses one chunk piece by piece. The output is the same as if the chunk were encoded at once.
pub struct ChunkCompressor {
    state: CompressorState,
    /// The path of the array, for errors.
    array: String,
}

enum CompressorState {
    Uncompressed,
    Zstd(Encoder<'static>),
    /// The queue holds the output of at most one step.
    Gzip(Box<GzEncoder<VecDeque<u8>>>),
    Blosc(BloscStream),
}

impl ChunkCompressor {
    /// Every input but the last must be a multiple of this long. It is one zstd block.
    pub const STEP_BYTES: u64 = 128 << 10;

    pub(crate) fn new(codec: Codec, dtype: Dtype, chunk_bytes: u64, array: String) -> Result<Self> {
        match CompressorState::new(codec, dtype, chunk_bytes) {
            Ok(state) => Ok(Self { state, array }),
            Err(cause) => Err(Error::Unencodable { array, cause }),
        }
    }

    /// Compresses some of `input` into `out`, which must not be empty. Pass what is left of the
    /// input again. An empty input ends the chunk: pass it until the output is done.
    pub fn compress(&mut self, input: &[u8], out: &mut [u8]) -> Result<CompressorProgress> {
        let progress = self.state.compress(input, out);
        progress.map_err(|cause| Error::Unencodable { array: self.array.clone(), cause })
    }

    /// Compresses the whole `chunk` into `out`, and returns how many bytes that took.
    pub(crate) fn compress_all(mut self, whole: &[u8], out: &mut [u8]) -> Result<usize> {
        let (mut chunk, mut len) = (whole, 0);
        loop {
            let progress = self.compress(chunk, &mut out[len..])?;
            chunk = if progress.restarts { whole } else { &chunk[progress.read_bytes..] };
            len += progress.written_bytes;
            if progress.is_done {
                return Ok(len);
            }
            if progress.read_bytes + progress.written_bytes == 0 {
                let cause = io::ErrorKind::WriteZero.into();
                return Err(Error::Unencodable { array: self.array, cause });
            }
        }
    }
}

impl CompressorState {
    fn new(codec: Codec, dtype: Dtype, chunk_bytes: u64) -> io::Result<Self> {
        Ok(match codec {
            Codec::None => CompressorState::Uncompressed,
            Codec::Zstd(level) => {
                let mut encoder = Encoder::new(level)?;
                encoder.set_pledged_src_size(Some(chunk_bytes))?;
                CompressorState::Zstd(encoder)
            }
            Codec::Gzip(level) => CompressorState::Gzip(
                GzEncoder::new(VecDeque::new(), Compression::new(level)).into(),
            ),
            Codec::SHUFFLED_LZ4 => {
                CompressorState::Blosc(BloscStream::new(dtype, chunk_bytes as usize))
            }
            Codec::Blosc(..) | Codec::Zlib(..) => return Err(io::ErrorKind::Unsupported.into()),
        })
    }

    fn compress(&mut self, input: &[u8], out: &mut [u8]) -> io::Result<CompressorProgress> {
        let is_end = input.is_empty();
        let (read_bytes, written_bytes, is_drained) = match self {
            CompressorState::Blosc(stream) => return stream.compress(input, out),
            CompressorState::Uncompressed => {
                let len = input.len().min(out.len());
                out[..len].copy_from_slice(&input[..len]);
                (len, len, true)
            }
            CompressorState::Zstd(encoder) => {
                let (mut input, mut out) = (InBuffer::around(input), OutBuffer::around(out));
                let pending_bytes = if is_end {
                    encoder.finish(&mut out, false)?
                } else {
                    encoder.run(&mut input, &mut out)?
                };
                (input.pos(), out.pos(), pending_bytes == 0)
            }
            CompressorState::Gzip(encoder) => {
                let mut step = &input[..0];
                if is_end {
                    encoder.try_finish()?;
                } else if encoder.get_ref().is_empty() {
                    step = &input[..input.len().min(ChunkCompressor::STEP_BYTES as usize)];
                    encoder.write_all(step)?;
                }
                (step.len(), encoder.get_mut().read(out)?, encoder.get_ref().is_empty())
            }
        };
        Ok(CompressorProgress {
            read_bytes,
            written_bytes,
            is_done: is_end && is_drained,
            restarts: false,
        })
    }
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;
    use crate::codec::{
        compress::{bound, compress},
        in_place::{compress_in_place, headroom_bytes},
    };

    /// Stretches of noise, of zeros, of a slow ramp and of a short pattern with rare changes.
    fn mixed(len: usize, stretch_len: usize) -> Vec<u8> {
        let byte = |at: usize| {
            let random = xxh3_64(&at.to_le_bytes());
            match at / stretch_len % 4 {
                0 => (at % 7) as u8 ^ u8::from(random.is_multiple_of(40)),
                1 => random as u8,
                2 => (at / 300) as u8 + (random & 1) as u8 * u8::from(at / 300 % 256 < 255),
                _ => 0,
            }
        };
        (0..len).map(byte).collect()
    }

    fn at_once(codec: Codec, dtype: Dtype, chunk: &[u8]) -> Vec<u8> {
        let Some(headroom) = headroom_bytes(codec, chunk.len() as u64) else {
            let mut out = vec![0; bound(codec, chunk.len() as u64) as usize];
            let len = compress(codec, dtype, chunk, &mut out).unwrap();
            return out[..len].to_vec();
        };
        let mut buffer = [&vec![0; headroom as usize], chunk].concat();
        let len = compress_in_place(codec, dtype, &mut buffer, headroom as usize).unwrap();
        buffer[..len].to_vec()
    }

    fn streamed(codec: Codec, dtype: Dtype, chunk: &[u8], steps: usize, out_len: usize) -> Vec<u8> {
        let mut compressor =
            ChunkCompressor::new(codec, dtype, chunk.len() as u64, "t2m".into()).unwrap();
        let (mut all, mut out) = (Vec::new(), vec![0; out_len]);
        let cut = chunk.chunks(steps * ChunkCompressor::STEP_BYTES as usize);
        let mut inputs = cut.clone();
        let mut input = &chunk[..0];
        loop {
            if input.is_empty() {
                input = inputs.next().unwrap_or_default();
            }
            let progress = compressor.compress(input, &mut out).unwrap();
            input = &input[progress.read_bytes..];
            if progress.restarts {
                inputs = cut.clone();
            }
            all.extend(&out[..progress.written_bytes]);
            if progress.is_done {
                return all;
            }
        }
    }

    #[test]
    fn a_stream_of_blosc_has_the_bytes_that_the_library_gives_at_once() {
        for dtype in [Dtype::U8, Dtype::I16, Dtype::F32, Dtype::F64] {
            for len in [8, 1 << 18, (1 << 19) - 8, 1 << 19, (1 << 19) + 8, 3_500_000] {
                let noise = (0..len).map(|at: usize| xxh3_64(&at.to_le_bytes()) as u8).collect();
                for chunk in [mixed(len, 700_000), noise] {
                    let found = streamed(Codec::SHUFFLED_LZ4, dtype, &chunk, 3, 70_000);
                    let mut whole = vec![0; 2 * len + 16];
                    let end = compress(Codec::SHUFFLED_LZ4, dtype, &chunk, &mut whole).unwrap();
                    let in_place = at_once(Codec::SHUFFLED_LZ4, dtype, &chunk);
                    assert!(found == whole[..end] && found == in_place, "{dtype} {len}");
                }
            }
        }
    }

    #[test]
    fn the_bytes_are_those_of_the_whole_chunk_however_it_is_cut() {
        let chunks = [mixed(1, 1), mixed(1 << 20, 100_000), mixed(9_000_001, 3_000_000)];
        for codec in "none zstd:-7 zstd zstd:3 zstd:9 gzip:0 gzip:2 gzip gzip:9".split(' ') {
            for chunk in &chunks {
                let expected = at_once(codec.parse().unwrap(), Dtype::U8, chunk);
                for (steps, out_len) in [(1, 1000), (3, 5 << 20), (100, 70_000)] {
                    let found = streamed(codec.parse().unwrap(), Dtype::U8, chunk, steps, out_len);
                    assert!(found == expected, "{codec}, {} bytes, {steps} steps", chunk.len());
                }
            }
        }
    }
}
