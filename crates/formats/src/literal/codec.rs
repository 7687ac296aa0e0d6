//! How the numbers of a literal are compressed: byte-shuffled, and then with zlib.

use std::io::Read;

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

/// The compressed form of little-endian `elements` of this `width`, as a literal holds them.
pub fn pack_literal(elements: &[u8], width: usize) -> Vec<u8> {
    let planes = (0..width).flat_map(|byte| elements.iter().skip(byte).step_by(width));
    let (shuffled, mut compressed): (Vec<_>, _) = (planes.copied().collect(), Vec::new());
    let mut encoder = flate2::bufread::ZlibEncoder::new(&shuffled[..], flate2::Compression::fast());
    encoder.read_to_end(&mut compressed).expect("reading a slice cannot fail");
    compressed
}
