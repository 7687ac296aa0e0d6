#[allow(unused_imports)]
use crate::value::units::*;

section! {
    /// The shuffle's data path: batches, frames, send buffers and spill.
    pub struct ShuffleTuning {
        /// A rechunk streams result chunks of this size or more. A stream takes about 10 MiB, so a
        /// smaller chunk saves little by it (journal 056).
        min_streamed_chunk_bytes: u64 = 16 * MIB, MIB..=1024 * GIB;
        /// The shortest band of a streamed chunk, rounded up to a power of two (journal 055).
        min_band_bytes: u64 = MIB, 128 * KIB..=GIB;
        /// A band is this many times as long as the range of the chunk that a block, or a spilled
        /// run, touches. About one in this many is then unpacked twice (journal 055).
        ranges_per_band: u64 = 4, 1..=1024;
        /// The parts of one streamed file that are being filled or written at once (journal 055).
        max_parts_in_flight: u64 = 3, 1..=64;
        /// An owner streams at most this many tiles at once for each of its CPU permits, so that
        /// some compute while others wait for the store. A guess.
        streams_per_permit: u32 = 2, 1..=64;
    }
}
