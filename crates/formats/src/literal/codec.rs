//! How the numbers of a literal are compressed: byte-shuffled, and then with zlib.

use std::{io::Read, ops::Range};

use gridshift_storage::Sha256;

/// An upper bound on the state of zlib's decompressor, with its buffer.
pub(super) const INFLATER_BYTES: u64 = 128 << 10;

/// Fills `elements` of this `width` from `compressed`. `plane` has room for one byte of each.
pub(super) fn unpack(
    compressed: &[u8],
    width: usize,
    elements: &mut [u8],
    plane: &mut [u8],
) -> std::io::Result<()> {
    let mut stream = flate2::bufread::ZlibDecoder::new(compressed);
    for byte in 0..width {
        stream.read_exact(plane)?;
        elements[byte..].iter_mut().step_by(width).zip(&*plane).for_each(|(to, from)| *to = *from);
    }
    match stream.read(&mut [0])? {
        0 => Ok(()),
        _ => Err(std::io::Error::other("there are more")),
    }
}

/// A hash of the elements at `indices`, among the `len` that are `compressed`. Holds none of them in memory.
pub(super) fn hash_part(compressed: &[u8], len: u64, indices: &Range<u64>) -> u128 {
    let (mut stream, mut hasher) =
        (flate2::bufread::ZlibDecoder::new(compressed), Sha256::default());
    let (mut buffer, mut first) = ([0; 4096], 0);
    loop {
        let wanted = (len - first).min(buffer.len() as u64) as usize;
        let count = stream.read(&mut buffer[..wanted]).expect("its catalog has unpacked it") as u64;
        if count == 0 {
            return hasher.finish();
        }
        let at = |index: u64| (index.clamp(first, first + count) - first) as usize;
        hasher.update(&buffer[at(indices.start)..at(indices.end)]);
        first = (first + count) % len;
    }
}

/// The compressed form of little-endian `elements` of this `width`, as a literal holds them.
pub fn pack_literal(elements: &[u8], width: usize) -> Vec<u8> {
    let planes = (0..width).flat_map(|byte| elements.iter().skip(byte).step_by(width));
    let (shuffled, mut compressed): (Vec<_>, _) = (planes.copied().collect(), Vec::new());
    let mut encoder = flate2::bufread::ZlibEncoder::new(&shuffled[..], flate2::Compression::fast());
    encoder.read_to_end(&mut compressed).expect("reading a slice cannot fail");
    compressed
}
