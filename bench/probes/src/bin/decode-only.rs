//! The decoder's limit: decompresses chunks that are already in memory, and drops them.
//!
//! Each codec gets the fastest library that we know of, with its context and its output buffer
//! reused. Deflate is not unshuffled afterwards. Prints the best of three rounds as JSON.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    thread,
    time::Instant,
};

use anyhow::Result;
use clap::{Parser, ValueEnum};

const ROUNDS: usize = 3;
const MAX_CHUNK_BYTES: usize = 256 << 20;

/// Measures the time it takes only to decompress an array's chunks, on all cores
#[derive(Parser)]
struct Options {
    codec: Codec,
    /// The array's folder
    array: PathBuf,
}

#[derive(Clone, Copy, ValueEnum)]
enum Codec {
    Blosc,
    Zstd,
    Deflate,
}

fn main() -> Result<()> {
    let options = Options::parse();
    let mut chunks = Vec::new();
    load_chunks(&options.array, &mut chunks)?;
    let threads = thread::available_parallelism()?.get();
    let round = |_| {
        let (began, next) = (Instant::now(), AtomicUsize::new(0));
        let work = || decode(options.codec, || chunks.get(next.fetch_add(1, Relaxed)));
        thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
        began.elapsed().as_secs_f64()
    };
    let wall_s = (0..ROUNDS).map(round).fold(f64::INFINITY, f64::min);
    println!("{}", serde_json::json!({ "chunks": chunks.len(), "wall_s": wall_s }));
    Ok(())
}

fn load_chunks(folder: &Path, chunks: &mut Vec<Vec<u8>>) -> Result<()> {
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            load_chunks(&entry.path(), chunks)?;
        } else if entry.file_name().as_encoded_bytes()[0].is_ascii_digit() {
            chunks.push(fs::read(entry.path())?);
        }
    }
    Ok(())
}

#[allow(unsafe_code)]
fn decode<'a>(codec: Codec, next: impl Fn() -> Option<&'a Vec<u8>>) {
    let mut out = vec![0_u8; MAX_CHUNK_BYTES];
    let mut zstd = zstd::bulk::Decompressor::default();
    let mut deflate = libdeflater::Decompressor::new();
    while let Some(chunk) = next() {
        let is_decoded = match codec {
            Codec::Zstd => zstd.decompress_to_buffer(chunk, &mut out[..]).is_ok(),
            Codec::Deflate => deflate.zlib_decompress(chunk, &mut out).is_ok(),
            // SAFETY: the benchmark wrote these chunks itself, and the length is that of `out`.
            Codec::Blosc => unsafe {
                let (from, to) = (chunk.as_ptr().cast(), out.as_mut_ptr().cast());
                blosc_src::blosc_decompress_ctx(from, to, out.len(), 1) > 0
            },
        };
        assert!(is_decoded, "a chunk is not of this codec");
    }
}
