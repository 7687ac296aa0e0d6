//! The 32-bit checksums that numcodecs and HDF5 add to a chunk.

use std::io;

use super::{BytesDecoder, DecodeContext, too_long};

/// Every checksum is stored in this many bytes, in little-endian order.
pub(super) const CHECKSUM_BYTES: usize = 4;

/// The data in `stored`, if its `checksum` follows it.
pub(super) fn verify_trailing(checksum: fn(&[u8]) -> u32, stored: &[u8]) -> io::Result<&[u8]> {
    let parts = stored.split_last_chunk::<CHECKSUM_BYTES>();
    let parts = parts.filter(|(data, sum)| checksum(data) == u32::from_le_bytes(**sum));
    parts.map(|(data, _)| data).ok_or_else(wrong_checksum)
}

fn wrong_checksum() -> io::Error {
    io::Error::other("its checksum is wrong")
}

/// CRC-32C (RFC 3720).
pub(crate) fn crc32c(data: &[u8]) -> u32 {
    crc_fast::checksum(crc_fast::CrcAlgorithm::Crc32Iscsi, data) as u32
}

/// HDF5's Fletcher-32. It sums big-endian 16-bit words, and pads an odd last byte with a zero.
///
/// zarrs 0.23 has one, but it leaves out an odd last byte, and so rejects valid chunks.
pub(super) fn fletcher32(data: &[u8]) -> u32 {
    /// Both sums fit in 64 bits over a block of this length. It is even, so no word is split.
    const BLOCK_BYTES: usize = 1 << 16;

    // In ones' complement arithmetic only a sum of zeros is 0. Other multiples of 65535 are 65535.
    let reduce = |sum: u64| sum.checked_sub(1).map_or(0, |less| less % 65535 + 1);
    let (mut sum, mut sum_of_sums) = (0, 0);
    for block in data.chunks(BLOCK_BYTES) {
        let (words, odd) = block.as_chunks();
        for word in words.iter().copied().chain(odd.iter().map(|&byte| [byte, 0])) {
            sum += u64::from(u16::from_be_bytes(word));
            sum_of_sums += sum;
        }
        (sum, sum_of_sums) = (reduce(sum), reduce(sum_of_sums));
    }
    (sum_of_sums << 16 | sum) as u32
}

/// CRC-32, as in gzip (RFC 1952).
pub(super) fn crc32(data: &[u8]) -> u32 {
    crc_fast::checksum(crc_fast::CrcAlgorithm::Crc32IsoHdlc, data) as u32
}

/// Adler-32 (RFC 1950).
pub(super) fn adler32(data: &[u8]) -> u32 {
    simd_adler32::adler32(&data)
}

/// A checksum that stands before the data.
#[derive(Debug)]
pub(super) struct LeadingChecksum(pub fn(&[u8]) -> u32);

impl BytesDecoder for LeadingChecksum {
    fn max_stored_bytes(&self, decoded_bytes: u64) -> u64 {
        decoded_bytes + CHECKSUM_BYTES as u64
    }

    fn heap_bytes(&self, _: u64) -> u64 {
        0
    }

    fn decoded_bytes(&self, stored: &[u8]) -> Option<u64> {
        Some(stored.len() as u64)
    }

    fn decode(&self, stored: &[u8], into: &mut [u8], _: DecodeContext) -> io::Result<usize> {
        let parts = stored.split_first_chunk::<CHECKSUM_BYTES>();
        let parts = parts.filter(|(sum, data)| self.0(data) == u32::from_le_bytes(**sum));
        let (_, data) = parts.ok_or_else(wrong_checksum)?;
        into.get_mut(..data.len()).ok_or_else(too_long)?.copy_from_slice(data);
        Ok(data.len())
    }
}
