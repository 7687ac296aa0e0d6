//! Decompresses a repository's records without C code, since a coordinator reads those that users
//! may write, and cannot outlive a crash in C (journal 3523).

use std::error::Error;

use gridshift_storage::panics;
use ruzstd::decoding::{BlockDecodingStrategy, FrameDecoder};

/// At least this much of a frame is decoded at a time.
const STEP_BYTES: usize = 256 << 10;
const TOO_LARGE: &str = "it is too large";

/// The contents of the zstd `frames`, if they take less than `max_bytes`.
pub(in crate::repository) fn decompress(frames: &[u8], max_bytes: u64) -> Result<Vec<u8>, String> {
    let (mut rest, mut contents) = (frames, Vec::new());
    loop {
        let outcome = panics::catch(|| append_frame(&mut rest, &mut contents, max_bytes));
        outcome.map_err(|panic| panic.to_string())?.map_err(|error| error.to_string())?;
        if rest.is_empty() {
            return Ok(contents);
        }
    }
}

fn append_frame(rest: &mut &[u8], to: &mut Vec<u8>, max_bytes: u64) -> Result<(), Box<dyn Error>> {
    // The decoder holds back a whole window, which may be larger than the limit. So steps are counted.
    let (mut decoder, mut least_bytes) = (FrameDecoder::new(), to.len() as u64);
    decoder.init(&mut *rest)?;
    while !decoder.is_finished() {
        if least_bytes >= max_bytes {
            return Err(TOO_LARGE.into());
        }
        decoder.decode_blocks(&mut *rest, BlockDecodingStrategy::UptoBytes(STEP_BYTES))?;
        least_bytes += STEP_BYTES as u64;
        if (to.len() + decoder.can_collect()) as u64 >= max_bytes {
            return Err(TOO_LARGE.into());
        }
        decoder.collect_to_writer(&mut *to)?;
    }
    let stored = decoder.get_checksum_from_data();
    if stored.is_some() && stored != decoder.get_calculated_checksum() {
        return Err("its checksum is wrong".into());
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    fn contents(len: u64) -> Vec<u8> {
        (0..len).map(|at| (at * at / 977 % 23) as u8).collect()
    }

    /// A frame that does not state its length, as Icechunk writes them.
    fn streamed(contents: &[u8], level: i32, window_log: u32) -> Vec<u8> {
        let mut encoder = zstd::Encoder::new(Vec::new(), level).unwrap();
        encoder.include_checksum(true).unwrap();
        encoder.window_log(window_log).unwrap();
        encoder.write_all(contents).unwrap();
        encoder.finish().unwrap()
    }

    #[test]
    fn what_the_c_library_writes_is_read_up_to_the_limit() {
        for len in [0, 1, 700, STEP_BYTES as u64, 1_000_003] {
            let contents = contents(len);
            let bulk = [-5, 1, 19].map(|level| zstd::bulk::compress(&contents, level).unwrap());
            let streams = [10, 21, 27].map(|window_log| streamed(&contents, 3, window_log));
            for frame in bulk.iter().chain(&streams) {
                assert!(decompress(frame, len + 1).unwrap() == contents, "{len}");
                assert_eq!(decompress(frame, len).unwrap_err(), TOO_LARGE);
                assert!(decompress(&frame.repeat(2), u64::MAX).unwrap() == contents.repeat(2));
            }
        }
    }

    #[test]
    fn a_frame_is_not_decoded_beyond_the_limit_to_fill_its_window() {
        let frame = streamed(&vec![0; 8 << 20], 1, 27);
        assert_eq!(decompress(&frame[..frame.len() - 1], 1 << 20).unwrap_err(), TOO_LARGE);
    }

    #[test]
    fn a_cut_or_changed_frame_gives_no_other_contents() {
        let contents = contents(3000);
        let frame = streamed(&contents, 3, 21);
        for at in 0..frame.len() {
            assert!(decompress(&frame[..at], 1 << 20).is_err());
            let mut changed = frame.clone();
            changed[at] ^= 0x11;
            assert!(decompress(&changed, 1 << 20).ok().is_none_or(|found| found == contents));
        }
    }
}
