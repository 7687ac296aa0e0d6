//! The Fletcher-32 checksum of HDF5 and numcodecs.
//!
//! zarrs 0.23 has one, but it leaves out the last byte of an odd number, and so rejects valid chunks.

/// The checksum follows the data, in little-endian order.
pub(crate) const CHECKSUM_BYTES: usize = 4;

/// Both sums fit in 64 bits over a block of this length. It is even, so no word is split.
const BLOCK_BYTES: usize = 1 << 16;

/// The length of the data in `stored`, or `None` if its checksum is wrong.
pub(crate) fn verify(stored: &[u8]) -> Option<usize> {
    let (data, sum) = stored.split_last_chunk::<CHECKSUM_BYTES>()?;
    (checksum(data) == u32::from_le_bytes(*sum)).then_some(data.len())
}

/// Sums big-endian 16-bit words. An odd last byte is padded with a zero.
fn checksum(data: &[u8]) -> u32 {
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
