//! One pass over a tile's blocks, of any kind, that turns the elements of a slab of cells into keys.

use std::ops::Range;

use bytemuck::cast_slice_mut;

use super::bits::{BitCounts, bits_at, ones, word_at};
use crate::{
    Error,
    block::{Block, BlockBody, ElementSpan, FilterBitmaps, RANK_STEP, RUN},
    layout::cells::{Cells, Direction},
    quantile::top_k,
    simd::{LANES, Simd, prefetch, vectorised},
    values::decode::ValueDecoder,
    values::key::{SortKey, key_of},
};

/// Spans wait in a queue of this length, so that their bytes can be prefetched.
const QUEUE_LEN: usize = 64;
/// How many spans or blocks ahead are prefetched.
const SPANS_AHEAD: usize = 4;

/// An upper bound on the memory that a [`KeyScan`] allocates.
pub(super) const SCAN_BYTES: usize = 32 << 10;

/// Receives the keys of a scan, including `MISSING` ones. Cells count from the start of the slab.
pub(super) trait KeySink<K> {
    /// Takes keys that go to consecutive cells from `cell` on, or all to `cell`.
    fn take(&mut self, cell: usize, direction: Direction, keys: &[K]);
    /// Takes a filtered row, of which only the keys at `places` were sent. All others are valid.
    fn take_filtered(&mut self, cells: Range<usize>, places: &[u32], keys: &[K]);
    /// Notes that `count` of the unseen values have `key`. Returns false if the sink must be given
    /// them as keys instead.
    fn count_ties(&mut self, _cell: usize, _key: K, _count: u64) -> bool {
        false
    }
    /// Counts valid values that compaction or a filter has left out.
    fn count_unseen(&mut self, cell: usize, count: u64);
}

/// A span of elements, with the parts of its block that are needed to read it.
pub(super) struct QueuedSpan<'a> {
    pub span: ElementSpan,
    /// The block's elements. [`Self::locate`] drops those that come before the span.
    pub elements: &'a [u8],
    /// How many of the span's elements were sent.
    pub sent: usize,
    pub bitmaps: Option<FilterBitmaps<'a>>,
}

/// Turns the elements of one slab into keys.
#[repr(C, align(64))]
pub(super) struct KeyScan<'a, K> {
    dense: [K; RUN],
    places: [u32; RUN + LANES],
    /// For each cell, the number of values that lie above its upper bound.
    pub above: BitCounts,
    pub decoder: &'a ValueDecoder,
    cells: &'a Cells,
    pub slab: Range<usize>,
}

impl<'a, K: SortKey> KeyScan<'a, K> {
    pub fn new(decoder: &'a ValueDecoder, cells: &'a Cells, slab: Range<usize>) -> Self {
        let (dense, places) = ([K::MISSING; RUN], [0; RUN + LANES]);
        KeyScan { dense, places, above: BitCounts::new(slab.len()), decoder, cells, slab }
    }

    pub fn blocks(&mut self, blocks: &[&[u8]], sink: &mut impl KeySink<K>) -> Result<(), Error> {
        let (cells, slab) = (self.cells, self.slab.clone());
        let mut queue = Vec::with_capacity(QUEUE_LEN);
        let mut outcome = Ok(());
        for (index, block) in blocks.iter().enumerate() {
            blocks.get(index + SPANS_AHEAD).inspect(|next| prefetch(next, 0, 128));
            let (pieces, elements, bitmaps) =
                match Block::parse(block, self.decoder.element_bytes())?.body {
                    BlockBody::Plain { pieces, elements } => (pieces, elements, None),
                    BlockBody::Filtered { pieces, bitmaps, elements } => {
                        (pieces, elements, Some(bitmaps))
                    }
                    BlockBody::Partial { top_k_index, top_k_keys, .. } => {
                        self.replay_top_k(top_k_index, top_k_keys, sink)?;
                        continue;
                    }
                };
            pieces.for_each_span(cells, &slab, |span| {
                if let Some(bitmaps) = bitmaps {
                    let step = span.start / RANK_STEP;
                    prefetch(bitmaps.rank_directory, 8 * step, 1);
                    prefetch_bits(bitmaps, step * RANK_STEP..span.start + span.len);
                }
                queue.push(QueuedSpan { span, elements, sent: span.len, bitmaps });
                if queue.len() == QUEUE_LEN {
                    outcome = outcome.clone().and(self.drain(&mut queue, sink));
                }
            })?;
        }
        outcome.and(self.drain(&mut queue, sink))
    }

    /// Feeds `sink` the keys and the counts of a compacted block.
    fn replay_top_k(
        &mut self,
        index: &[u8],
        keys: &[u8],
        sink: &mut impl KeySink<K>,
    ) -> Result<(), Error> {
        let max_rows = self.cells.max_rows() as u64;
        for (place, cell) in self.slab.clone().enumerate() {
            let (entry, keys) = top_k::of_cell::<K>(index, keys, cell)?;
            let mut unseen = entry.unseen;
            if entry.ties > 0 {
                let is_possible = entry.ties <= unseen.min(max_rows);
                let last = key_of(keys, (keys.len() / size_of::<K>()).saturating_sub(1));
                let key =
                    last.filter(|_| is_possible).ok_or(Error::Malformed("its ties have no key"))?;
                if !sink.count_ties(place, key, entry.ties) {
                    unseen -= entry.ties;
                    self.dense.fill(key);
                    for done in (0..entry.ties as usize).step_by(RUN) {
                        sink.take(
                            place,
                            Direction::Along,
                            &self.dense[..RUN.min(entry.ties as usize - done)],
                        );
                    }
                }
            }
            sink.count_unseen(place, unseen);
            self.above.add_count(place, entry.above);
            for run in keys.chunks(size_of_val(&self.dense)) {
                let aligned = &mut self.dense[..run.len() / size_of::<K>()];
                cast_slice_mut(aligned).copy_from_slice(run);
                sink.take(place, Direction::Along, aligned);
            }
        }
        Ok(())
    }

    fn drain(
        &mut self,
        queue: &mut Vec<QueuedSpan>,
        sink: &mut impl KeySink<K>,
    ) -> Result<(), Error> {
        let width = self.decoder.element_bytes();
        let fetch = |queued: &QueuedSpan| prefetch(queued.elements, 0, queued.sent * width);
        let outcome = vectorised!(self.decoder.isa, |simd| {
            for queued in queue.iter_mut() {
                queued.locate(width)?;
            }
            queue.iter().take(SPANS_AHEAD).for_each(fetch);
            for (index, queued) in queue.iter().enumerate() {
                queue.get(index + SPANS_AHEAD).map(fetch);
                self.span(simd, queued.span, queued, sink);
            }
            Ok(())
        });
        queue.clear();
        outcome
    }

    /// Feeds `sink` the keys of `span`, whose elements are the first of `from`. Returns how many of
    /// them were sent.
    #[inline(always)]
    pub fn span(
        &mut self,
        simd: impl Simd,
        span: ElementSpan,
        from: &QueuedSpan,
        sink: &mut impl KeySink<K>,
    ) -> usize {
        let ElementSpan { start, len, cell, direction, .. } = span;
        let sent = match (&from.bitmaps, direction) {
            (None, _) => len,
            (Some(_), Direction::Along) => from.sent,
            (Some(bitmaps), _) => list_places(simd, bitmaps.kept, start, len, &mut self.places),
        };
        if let Some(FilterBitmaps { above: bitmap @ [_, ..], .. }) = from.bitmaps {
            self.above.add(bitmap, true, span);
        }
        self.decoder.keys(from.elements, &mut self.dense[..sent.next_multiple_of(LANES)]);
        let keys = &self.dense[..sent];
        if sent < len && direction == Direction::Across {
            sink.take_filtered(cell..cell + len, &self.places, keys);
        } else {
            sink.take(cell, direction, keys);
            sink.count_unseen(cell, (len - sent) as u64);
        }
        sent
    }
}

#[inline(always)]
pub(super) fn prefetch_bits(bitmaps: FilterBitmaps, bits: Range<usize>) {
    for bitmap in [bitmaps.kept, bitmaps.above] {
        if !bitmap.is_empty() {
            prefetch(bitmap, bits.start / 8, bits.len() / 8 + 8);
        }
    }
}

/// Lists the offsets of the set bits among `len` bits from `start` on, and returns their number.
#[inline(always)]
fn list_places(
    simd: impl Simd,
    bitmap: &[u8],
    start: usize,
    len: usize,
    places: &mut [u32],
) -> usize {
    const STEP: usize = 3 * LANES;
    static PLACES: [u32; RUN + STEP] = {
        let (mut places, mut place) = ([0; RUN + STEP], 0);
        while place < places.len() {
            places[place] = place as u32;
            place += 1;
        }
        places
    };
    let mut listed = 0;
    for done in (0..len).step_by(STEP) {
        let bits = bits_at(bitmap, start + done, STEP.min(len - done));
        for (vector, lanes) in PLACES[done..done + STEP].as_chunks().0.iter().enumerate() {
            let mask = (bits >> (vector * LANES)) as u16;
            simd.compress(mask, lanes, cast_slice_mut(&mut places[listed..listed + LANES]));
            listed += mask.count_ones() as usize;
        }
    }
    listed
}

impl QueuedSpan<'_> {
    /// Finds where the span's elements start, and how many were sent. In a filtered block that
    /// takes a rank query on its bitmap.
    #[inline(always)]
    pub fn locate(&mut self, width: usize) -> Result<(), Error> {
        const TOO_FEW_ELEMENTS: Error =
            Error::Malformed("its bitmap names more elements than it holds");
        let ElementSpan { mut start, len, .. } = self.span;
        if let Some(FilterBitmaps { rank_directory, kept: bitmap, .. }) = self.bitmaps {
            let step = start / RANK_STEP;
            let counted = &bitmap[step * RANK_STEP / 8..];
            let before = ones(counted, start % RANK_STEP);
            self.sent = ones(counted, start % RANK_STEP + len) - before;
            start = (word_at(rank_directory, 8 * step) as usize).saturating_add(before);
        }
        self.elements = self.elements.get(start.saturating_mul(width)..).ok_or(TOO_FEW_ELEMENTS)?;
        if self.sent * width <= self.elements.len() { Ok(()) } else { Err(TOO_FEW_ELEMENTS) }
    }
}
