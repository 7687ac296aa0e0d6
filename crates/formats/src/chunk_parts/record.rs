//! The fetched bytes of a chunk that has parts, with a trailer that says which bytes they are.
//!
//! ```text
//!   bytes │ bytes │ ... │ offset, length │ offset, length │ ... │ stored size │ number of ranges
//! ```
//!
//! All numbers are little-endian `u64`. A record may come from the local cache, so it is not trusted.

use std::ops::Range;

use gridshift_grid::index::length;

use crate::codec::CodecPipeline;

/// The length of the trailer of a record with so many `ranges`.
pub(super) const fn trailer_bytes(ranges: u64) -> u64 {
    16 * (ranges + 1)
}

/// Adds the trailer to the ascending `ranges` of a chunk of `stored_bytes`, whose bytes `buffer` begins
/// with. Returns the record's length.
pub(super) fn finish(buffer: &mut [u8], ranges: &[Range<u64>], stored_bytes: u64) -> usize {
    let len = ranges.iter().map(length).sum::<u64>() as usize;
    let numbers = ranges.iter().flat_map(|range| [range.start, length(range)]);
    let numbers = numbers.chain([stored_bytes, ranges.len() as u64]);
    let trailer = &mut buffer[len..][..trailer_bytes(ranges.len() as u64) as usize];
    trailer.as_chunks_mut().0.iter_mut().zip(numbers).for_each(|(to, own)| *to = own.to_le_bytes());
    len + trailer.len()
}

/// Makes a record of the whole chunk of `len` bytes that `buffer` begins with, if its `codecs` expect one.
/// Returns the length of what the buffer then holds.
pub(super) fn finish_whole(codecs: &CodecPipeline, buffer: &mut [u8], len: usize) -> usize {
    if codecs.parts().is_none() || codecs.is_in_place() {
        return len;
    }
    finish(buffer, std::slice::from_ref(&(0..len as u64)), len as u64)
}

/// Some ranges of a stored chunk.
pub(super) struct Record<'a> {
    /// The size of the whole stored chunk.
    pub stored_bytes: u64,
    /// Each range's offset in the chunk, and its bytes.
    ranges: Vec<(u64, &'a [u8])>,
}

impl<'a> Record<'a> {
    /// `None` if `record` is damaged, or has more than `max_ranges`.
    pub fn parse(record: &'a [u8], max_ranges: u64) -> Option<Self> {
        let count = Some(u64::from_le_bytes(*record.last_chunk()?)).filter(|n| *n <= max_ranges)?;
        let (mut bytes, trailer) =
            record.split_at(record.len().checked_sub(trailer_bytes(count) as usize)?);
        let mut numbers = trailer.as_chunks().0.iter().map(|number| u64::from_le_bytes(*number));
        let next = |_| Some((numbers.next()?, bytes.split_off(..numbers.next()? as usize)?));
        let ranges = (0..count).map(next).collect::<Option<_>>()?;
        Some(Self { stored_bytes: numbers.next()?, ranges })
    }

    /// The bytes from `offset` to the end of their range. Empty if that byte was not fetched.
    pub fn from(&self, offset: u64) -> &'a [u8] {
        let before = &self.ranges[..self.ranges.partition_point(|(start, _)| *start <= offset)];
        let rest =
            |&(start, bytes): &(u64, &'a [u8])| bytes.get(offset.checked_sub(start)? as usize..);
        before.last().and_then(rest).unwrap_or_default()
    }

    /// Whether the record begins with the whole chunk.
    pub fn is_whole(&self) -> bool {
        matches!(self.ranges[..], [(0, bytes)] if bytes.len() as u64 == self.stored_bytes)
    }
}
