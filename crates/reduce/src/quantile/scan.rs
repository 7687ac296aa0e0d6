//! One pass over a tile's blocks, of any kind, that turns the elements of a slab into keys.

use std::ops::Range;

use bytemuck::cast_slice_mut;

use super::{
    bits::{BitCounts, bits_at, ones, word_at},
    top_k,
};
use crate::{
    Error,
    block::{Block, Body, ElementSpan, FilterBitmaps, RANK_STEP, RUN},
    layout::cells::{Cells, Direction},
    simd::{LANES, Simd, prefetch, vectorised},
    values::decode::ValueDecoder,
    values::key::SortKey,
};

/// Spans are queued, so that their bytes can be asked for well before they are needed.
const QUEUE: usize = 64;
const SPANS_AHEAD: usize = 4;

/// More than a scan allocates.
pub(super) const SCAN_BYTES: usize = 32 << 10;

/// Takes keys, `MISSING` among them. Cells count from the start of the slab.
pub(super) trait KeySink<K> {
    fn take(&mut self, cell: usize, direction: Direction, keys: &[K]);
    /// Takes a row of which only the keys at `places` were sent. The others are valid.
    fn take_sieved(&mut self, cells: Range<usize>, places: &[u32], keys: &[K]);
    /// Counts valid values that a merge or a sieve has left out.
    fn count_unseen(&mut self, cell: usize, count: u64);
}

/// A span, and the block that it lies in.
pub(super) struct Queued<'a> {
    pub span: ElementSpan,
    /// The block's elements. [`Self::locate`] drops those that come before the span.
    pub elements: &'a [u8],
    /// How many of the span's elements were sent.
    pub sent: usize,
    pub marks: Option<FilterBitmaps<'a>>,
}

/// Turns the elements of one slab into keys.
#[repr(C, align(64))]
pub(super) struct Scan<'a, K> {
    dense: [K; RUN],
    places: [u32; RUN + LANES],
    /// For each cell, the values that lie above its ceiling.
    pub over: BitCounts,
    pub decoder: &'a ValueDecoder,
    cells: &'a Cells,
    pub slab: Range<usize>,
}

impl<'a, K: SortKey> Scan<'a, K> {
    pub fn new(decoder: &'a ValueDecoder, cells: &'a Cells, slab: Range<usize>) -> Self {
        let (dense, places) = ([K::MISSING; RUN], [0; RUN + LANES]);
        Scan { dense, places, over: BitCounts::new(slab.len()), decoder, cells, slab }
    }

    pub fn blocks(&mut self, blocks: &[&[u8]], sink: &mut impl KeySink<K>) -> Result<(), Error> {
        let (cells, slab) = (self.cells, self.slab.clone());
        let mut queue = Vec::with_capacity(QUEUE);
        let mut outcome = Ok(());
        for (index, block) in blocks.iter().enumerate() {
            blocks.get(index + SPANS_AHEAD).inspect(|next| prefetch(next, 0, 128));
            let (pieces, elements, marks) =
                match Block::parse(block, self.decoder.element_bytes())?.body {
                    Body::Plain { pieces, elements } => (pieces, elements, None),
                    Body::Filtered { pieces, marks, elements } => (pieces, elements, Some(marks)),
                    Body::Partial { tail_index, tail_keys, .. } => {
                        replay_tails(tail_index, tail_keys, &slab, &mut self.dense, sink)?;
                        continue;
                    }
                };
            pieces.for_each_span(cells, &slab, |span| {
                if let Some(marks) = marks {
                    let step = span.start / RANK_STEP;
                    prefetch(marks.ranks, 8 * step, 1);
                    prefetch_bits(marks, step * RANK_STEP..span.start + span.len);
                }
                queue.push(Queued { span, elements, sent: span.len, marks });
                if queue.len() == QUEUE {
                    outcome = outcome.clone().and(self.drain(&mut queue, sink));
                }
            })?;
        }
        outcome.and(self.drain(&mut queue, sink))
    }

    fn drain(&mut self, queue: &mut Vec<Queued>, sink: &mut impl KeySink<K>) -> Result<(), Error> {
        let width = self.decoder.element_bytes();
        let fetch = |queued: &Queued| prefetch(queued.elements, 0, queued.sent * width);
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

    /// Takes `span`, whose elements are the first of `from`. Returns how many of them were sent.
    #[inline(always)]
    pub fn span(
        &mut self,
        simd: impl Simd,
        span: ElementSpan,
        from: &Queued,
        sink: &mut impl KeySink<K>,
    ) -> usize {
        let ElementSpan { start, len, cell, direction, .. } = span;
        let sent = match (&from.marks, direction) {
            (None, _) => len,
            (Some(_), Direction::Along) => from.sent,
            (Some(marks), _) => list_places(simd, marks.kept, start, len, &mut self.places),
        };
        if let Some(FilterBitmaps { over: bitmap @ [_, ..], .. }) = from.marks {
            self.over.add(bitmap, true, span);
        }
        self.decoder.keys(from.elements, &mut self.dense[..sent.next_multiple_of(LANES)]);
        let keys = &self.dense[..sent];
        if sent < len && direction == Direction::Across {
            sink.take_sieved(cell..cell + len, &self.places, keys);
        } else {
            sink.take(cell, direction, keys);
            sink.count_unseen(cell, (len - sent) as u64);
        }
        sent
    }
}

#[inline(always)]
pub(super) fn prefetch_bits(marks: FilterBitmaps, bits: Range<usize>) {
    for bitmap in [marks.kept, marks.over] {
        if !bitmap.is_empty() {
            prefetch(bitmap, bits.start / 8, bits.len() / 8 + 8);
        }
    }
}

/// Gives `sink` the tails of a partial, for the cells of `slab`.
fn replay_tails<K: SortKey>(
    index: &[u8],
    keys: &[u8],
    slab: &Range<usize>,
    buffer: &mut [K],
    sink: &mut impl KeySink<K>,
) -> Result<(), Error> {
    for (place, cell) in slab.clone().enumerate() {
        let (unseen, keys) = top_k::of_cell::<K>(index, keys, cell)?;
        sink.count_unseen(place, unseen);
        for run in keys.chunks(size_of_val(buffer)) {
            let aligned = &mut buffer[..run.len() / size_of::<K>()];
            cast_slice_mut(aligned).copy_from_slice(run);
            sink.take(place, Direction::Along, aligned);
        }
    }
    Ok(())
}

/// Lists which of the `len` bits from `start` on are set, and returns their number.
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

impl Queued<'_> {
    /// Finds where the span's elements start and how many were sent, by the ranks if it is sieved.
    #[inline(always)]
    pub fn locate(&mut self, width: usize) -> Result<(), Error> {
        const OVERDRAWN: Error = Error::Malformed("its bitmap names more elements than it holds");
        let ElementSpan { mut start, len, .. } = self.span;
        if let Some(FilterBitmaps { ranks, kept: bitmap, .. }) = self.marks {
            let step = start / RANK_STEP;
            let counted = &bitmap[step * RANK_STEP / 8..];
            let before = ones(counted, start % RANK_STEP);
            self.sent = ones(counted, start % RANK_STEP + len) - before;
            start = (word_at(ranks, 8 * step) as usize).saturating_add(before);
        }
        self.elements = self.elements.get(start.saturating_mul(width)..).ok_or(OVERDRAWN)?;
        if self.sent * width <= self.elements.len() { Ok(()) } else { Err(OVERDRAWN) }
    }
}
