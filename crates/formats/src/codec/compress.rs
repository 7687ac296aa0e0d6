//! Compressing the chunks of a result. Each codec runs on one thread, so that its output does not
//! depend on the number of cores.

use std::{
    ffi::CString,
    io::{self, Cursor, Write},
};

use flate2::{Compression, write::GzEncoder};
use gridshift_grid::Dtype;
use gridshift_plan::{BloscCompressor, Codec, Shuffling};
use serde_json::{Value, json};

use super::{deflate::Deflater, shuffle::shuffle};

const MIB: u64 = 1 << 20;

/// The input of one block of [`Codec::SHUFFLED_LZ4`], in a chunk that is at least this long.
pub(super) const BLOCK_BYTES: usize = 256 << 10;

/// How `codec` is named in a Zarr array's list of codecs.
pub(crate) fn metadata(codec: Codec, dtype: Dtype) -> Vec<Value> {
    let (name, configuration) = match codec {
        Codec::None => return Vec::new(),
        Codec::Zstd(level) => ("zstd", json!({ "level": level, "checksum": false })),
        Codec::Gzip(level) => ("gzip", json!({ "level": level })),
        Codec::Zlib(level, _) => ("numcodecs.zlib", json!({ "level": level })),
        Codec::Blosc(compressor, level, shuffling) => (
            "blosc",
            json!({
                "cname": compressor.to_string(),
                "clevel": level,
                "shuffle": shuffling.name(),
                "typesize": dtype.bytes(),
                "blocksize": 0,
            }),
        ),
    };
    let filter = ("numcodecs.shuffle", json!({ "elementsize": dtype.bytes() }));
    let filter = matches!(codec, Codec::Zlib(_, Shuffling::Bytes)).then_some(filter);
    let steps = filter.into_iter().chain([(name, configuration)]);
    steps
        .map(|(name, configuration)| json!({ "name": name, "configuration": configuration }))
        .collect()
}

/// The most bytes that [`compress`] writes.
pub(crate) fn bound(codec: Codec, chunk_bytes: u64) -> u64 {
    match codec {
        Codec::None => chunk_bytes,
        Codec::Zstd(_) => zstd::zstd_safe::compress_bound(chunk_bytes as usize) as u64,
        // Deflate's fastest level may spend nine bits on a byte.
        Codec::Gzip(_) | Codec::Zlib(..) => chunk_bytes + chunk_bytes / 7 + 128,
        // With this room Blosc keeps its blocks even for noise, as a stream of them must.
        Codec::SHUFFLED_LZ4 if chunk_bytes >= BLOCK_BYTES as u64 => {
            chunk_bytes + chunk_bytes / 1024
        }
        Codec::Blosc(..) => chunk_bytes + 16,
    }
}

/// The most bytes that [`compress`] allocates.
pub(crate) fn overhead_bytes(codec: Codec, chunk_bytes: u64) -> u64 {
    match codec {
        Codec::None => 0,
        Codec::Zstd(level) => {
            // Its window and match tables grow with the level, and shrink for a small input.
            let tables = match level {
                ..0 | 1..=2 => 3 * MIB,
                // Level 0 is zstd's word for its default, 3.
                0 | 3..=4 => 6 * MIB,
                5..=19 => 104 * MIB,
                _ => 840 * MIB,
            };
            tables.min(2 * MIB + 50 * chunk_bytes)
        }
        Codec::Gzip(_) => MIB,
        Codec::Zlib(..) => chunk_bytes + MIB,
        Codec::SHUFFLED_LZ4 => 8 * BLOCK_BYTES as u64,
        // Blosc works on blocks of up to 2 MiB. LZ4 needs three blocks and a small table, where the
        // other compressors have large ones.
        Codec::Blosc(BloscCompressor::Lz4, ..) => 3 * chunk_bytes.min(2 * MIB) + MIB,
        Codec::Blosc(..) => 48 * MIB,
    }
}

/// Writes `chunk` into `out`, and returns how many bytes that took.
pub(crate) fn compress(
    codec: Codec,
    dtype: Dtype,
    chunk: &[u8],
    out: &mut [u8],
) -> io::Result<usize> {
    match codec {
        Codec::None => Cursor::new(out).write_all(chunk).map(|()| chunk.len()),
        Codec::Zstd(level) => zstd::bulk::compress_to_buffer(chunk, out, level),
        Codec::Gzip(level) => {
            let mut encoder = GzEncoder::new(Cursor::new(out), Compression::new(level));
            encoder.write_all(chunk)?;
            Ok(encoder.finish()?.position() as usize)
        }
        Codec::Blosc(name, level, shuffling) => {
            with_blosc((name, level, shuffling), dtype, chunk, out)
        }
        Codec::Zlib(level, shuffling) => with_zlib(level, shuffling, dtype)?(chunk, out),
    }
}

/// Like [`compress`], for many chunks. Setting up zstd or zlib takes far longer than compressing a small
/// chunk.
pub(crate) fn repeatedly(
    codec: Codec,
    dtype: Dtype,
) -> io::Result<impl FnMut(&[u8], &mut [u8]) -> io::Result<usize>> {
    let mut zstd = match codec {
        Codec::Zstd(level) => Some(zstd::bulk::Compressor::new(level)?),
        _ => None,
    };
    let mut zlib = match codec {
        Codec::Zlib(level, shuffling) => Some(with_zlib(level, shuffling, dtype)?),
        _ => None,
    };
    Ok(move |chunk: &[u8], out: &mut [u8]| match (&mut zstd, &mut zlib) {
        (Some(zstd), _) => zstd.compress_to_buffer(chunk, out),
        (_, Some(zlib)) => zlib(chunk, out),
        _ => compress(codec, dtype, chunk, out),
    })
}

/// A function that does to a chunk what HDF5's shuffle and deflate filters do.
fn with_zlib(
    level: u8,
    shuffling: Shuffling,
    dtype: Dtype,
) -> io::Result<impl FnMut(&[u8], &mut [u8]) -> io::Result<usize>> {
    let (mut deflater, mut planes) = (Deflater::new(level)?, Vec::new());
    Ok(move |chunk: &[u8], out: &mut [u8]| {
        if shuffling == Shuffling::None {
            return deflater.zlib(chunk, out);
        }
        planes.resize(chunk.len(), 0);
        shuffle(dtype.bytes(), chunk, &mut planes);
        deflater.zlib(&planes, out)
    })
}

/// Calls the C library itself, since its safe interfaces return a buffer of their own.
#[allow(unsafe_code)]
fn with_blosc(
    (compressor, level, shuffling): (BloscCompressor, u8, Shuffling),
    dtype: Dtype,
    chunk: &[u8],
    out: &mut [u8],
) -> io::Result<usize> {
    let name = CString::new(compressor.to_string())?;
    // What Blosc writes depends on the room that it is given.
    let codec = Codec::Blosc(compressor, level, shuffling);
    let room = bound(codec, chunk.len() as u64) as usize;
    let out = out.get_mut(..room).ok_or(io::ErrorKind::WriteZero)?;
    // Blosc multiplies this length by the size of an element, and chooses one itself for 0.
    let has_own_blocks = codec == Codec::SHUFFLED_LZ4 && chunk.len() >= BLOCK_BYTES;
    let (block, threads) = (if has_own_blocks { BLOCK_BYTES / dtype.bytes() } else { 0 }, 1);
    // SAFETY: each pointer and its length are those of one slice, and `name` ends with a zero.
    let written = unsafe {
        blosc_src::blosc_compress_ctx(
            level.into(),
            shuffling as i32,
            dtype.bytes(),
            chunk.len(),
            chunk.as_ptr().cast(),
            out.as_mut_ptr().cast(),
            out.len(),
            name.as_ptr(),
            block,
            threads,
        )
    };
    let written = usize::try_from(written).ok().filter(|&len| len > 0);
    written.ok_or_else(|| io::Error::other(format!("Blosc cannot compress {} bytes", chunk.len())))
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64;
    use zstd::zstd_safe::{CCtx, InBuffer, OutBuffer, get_frame_content_size};

    use super::*;
    use crate::codec::in_place::{compress_in_place, headroom_bytes};

    fn noise(len: usize) -> Vec<u8> {
        (0..len).map(|at| xxh3_64(&at.to_le_bytes()) as u8).collect()
    }

    #[test]
    fn noise_fits_the_bound_whatever_the_buffer_held() {
        let codecs = "none zstd:-7 zstd zstd:9 gzip:0 gzip:1 gzip:9 blosc blosc:zstd:9 blosc:zlib \
                      blosc:bitshuffle zlib:0 zlib zlib:9:noshuffle";
        for codec in codecs.split(' ').map(|codec| codec.parse().unwrap()) {
            for chunk in [1, 8, 1000, 300_000].map(noise) {
                let [clean, dirty] = [0, 0xff].map(|byte| {
                    let mut out = vec![byte; bound(codec, chunk.len() as u64) as usize];
                    let len = compress(codec, Dtype::U8, &chunk, &mut out).unwrap();
                    out[..len].to_vec()
                });
                assert_eq!(clean, dirty, "{codec}");
            }
        }
    }

    #[test]
    fn what_is_compressed_in_place_comes_back() {
        for len in [1, 63, 1000, 128 << 10, (128 << 10) + 1, 5_000_001] {
            let half_zeros = [noise(len / 2), vec![0; len - len / 2]].concat();
            for (level, chunk) in [(-7, noise(len)), (1, noise(len)), (9, half_zeros)] {
                let headroom = headroom_bytes(Codec::Zstd(level), len as u64).unwrap() as usize;
                let mut buffer = [&vec![0xff; headroom][..], &chunk].concat();
                let end = compress_in_place(Codec::Zstd(level), Dtype::U8, &mut buffer, headroom)
                    .unwrap();
                let frame = &buffer[..end];
                assert_eq!(zstd::bulk::decompress(frame, len).unwrap(), chunk);
                // numcodecs sizes its buffer by this.
                assert_eq!(get_frame_content_size(frame).unwrap(), Some(len as u64));
            }
        }
    }

    #[test]
    fn zstd_allocates_no_more_than_is_reserved() {
        for len in [1000, 70_000, 300_000, 17 << 20, 300 << 20] {
            for level in -7..=22 {
                let mut context = CCtx::create();
                context.init(level).unwrap();
                context.set_pledged_src_size(Some(len)).unwrap();
                // A stream takes all its memory at the first byte, and more than one call does.
                let (mut output, mut input) = ([0; 64], InBuffer::around(&[0]));
                context
                    .compress_stream(&mut OutBuffer::around(&mut output[..]), &mut input)
                    .unwrap();
                let reserved = overhead_bytes(Codec::Zstd(level), len);
                assert!(context.sizeof() as u64 <= reserved, "{level}: {}", context.sizeof());
            }
        }
    }
}
