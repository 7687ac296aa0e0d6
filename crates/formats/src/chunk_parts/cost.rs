//! The one model of what a read costs: its bytes, and a fixed number of bytes for each request.

use std::ops::Range;

use gridshift_grid::index::length;
use gridshift_storage::ObjectReader;
use parking_lot::Mutex;

/// S3 allows a prefix 5,500 requests a second, and a small server spends a millisecond on each. Both
/// send at least this much in the time of one request (journal 4110).
pub(super) const STORE_REQUEST_BYTES: u64 = 256 << 10;
/// One more read of an open file takes about as long as copying this much.
const FILE_REQUEST_BYTES: u64 = 16 << 10;

/// The number of bytes that cost as much as one more request to `objects`.
pub(crate) fn request_bytes(objects: &ObjectReader) -> u64 {
    if objects.are_remote() { STORE_REQUEST_BYTES } else { FILE_REQUEST_BYTES }
}

/// Joins those of the ascending `ranges` that are less than `request_bytes` apart, and that have the
/// same tag.
pub(crate) fn merge<T: PartialEq>(
    ranges: impl Iterator<Item = (Range<u64>, T)>,
    request_bytes: u64,
) -> impl Iterator<Item = (Range<u64>, T)> {
    let mut ranges = ranges.peekable();
    std::iter::from_fn(move || {
        let (mut merged, tag) = ranges.next()?;
        while let Some((next, _)) = ranges.next_if(|(next, other)| {
            *other == tag && next.start.saturating_sub(merged.end) <= request_bytes
        }) {
            merged.end = merged.end.max(next.end);
        }
        Some((merged, tag))
    })
}

/// What the last chunk of an array was like. The next request is chosen before its chunk is seen, so
/// it goes by this. A wrong guess costs time, and changes no value.
#[derive(Default)]
pub(crate) struct LastChunk(pub(super) Mutex<ChunkTraits>);

#[derive(Clone, Copy, Default)]
pub(super) struct ChunkTraits {
    /// The size of a part before compression, and the stored size of the chunk over its size then.
    pub parts: Option<(u64, f64)>,
    /// The length of the longest head so far.
    pub head_bytes: usize,
    /// Whether the chunk had to be read whole.
    pub has_no_parts: bool,
    /// Whether the server has refused a range of an object that it then sent whole.
    pub refuses_ranges: bool,
}

impl ChunkTraits {
    /// Real fields shrink to about this share of their size.
    const USUAL_STORED_SHARE: f64 = 0.5;

    /// Whether a head and then the parts that hold `runs` cost less than all `chunk_bytes` at once.
    /// Both count bytes before compression.
    pub fn do_parts_pay(
        &self,
        runs: impl Iterator<Item = Range<u64>>,
        (chunk_bytes, usual_part_bytes): (u64, u64),
        request_bytes: u64,
    ) -> bool {
        let (part_bytes, share) =
            self.parts.unwrap_or((usual_part_bytes, Self::USUAL_STORED_SHARE));
        let request_bytes = (request_bytes as f64 / share) as u64;
        if chunk_bytes <= request_bytes {
            return false;
        }
        let parts = runs.map(|run| {
            let end = run.end.next_multiple_of(part_bytes).min(chunk_bytes);
            (run.start - run.start % part_bytes..end, ())
        });
        // The head counts as two requests, since the parts must wait for it. One is set against the request
        // for the whole chunk.
        let costs = merge(parts, request_bytes).map(|(range, ())| request_bytes + length(&range));
        costs.sum::<u64>() + request_bytes + (self.head_bytes as f64 / share) as u64 <= chunk_bytes
    }
}
