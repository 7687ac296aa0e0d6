//! A table of the rows in a tile's blocks, each with a cursor that advances slab by slab.
//!
//! Without it, every slab of cells would parse every block and seek in every row, which takes
//! longer than using the few keys that are there (journal 019).
//!
//! Weather is correlated over large areas, so in most hours no value of a tile passes the filter.
//! Such *idle* rows stay out of the table: their bitmaps are counted once, and no slab visits them.

use super::{
    bits::BitCounts,
    scan::{KeyScan, KeySink, QueuedSpan, prefetch_bits},
};
use crate::{
    Error,
    block::{Block, BlockBody, RUN},
    layout::cells::{Cells, Direction},
    quantile::top_k,
    simd::{prefetch, vectorised},
    values::decode::ValueDecoder,
    values::key::SortKey,
};

/// The most rows in a table. A longer one would not stay in the cache.
const MAX_ROWS: usize = 1 << 15;
/// How many rows ahead are prefetched.
const ROWS_AHEAD: usize = 8;
/// A row is searched for a valid value in steps of this size.
const PROBE_BYTES: usize = 256;

pub(super) struct RowTable<'p> {
    /// The unread part of each row that has values. Its `sent` is the number that the previous slab
    /// took, and says how much to prefetch.
    busy: Vec<QueuedSpan<'p>>,
    /// The blocks that are not made of rows, or that did not fit in the table. Every slab scans
    /// them in full.
    others: Vec<&'p [u8]>,
    /// For each cell, the number of its valid values in *idle* rows: those of which the filter has
    /// kept no value.
    idle_valid: Vec<u64>,
    /// For each cell, the number of its values in idle rows that lie above its upper bound.
    idle_above: Vec<u64>,
}

fn capacity(cells: &Cells) -> usize {
    cells.all_rows().min(MAX_ROWS)
}

pub(super) fn memory_bytes(cells: &Cells) -> usize {
    capacity(cells) * (size_of::<QueuedSpan>() + size_of::<&[u8]>())
        + 2 * cells.count * BitCounts::CELL_BYTES
}

impl<'p> RowTable<'p> {
    /// Returns `None` if there are too many blocks for a table.
    pub fn new(
        decoder: &ValueDecoder,
        cells: &Cells,
        blocks: &[&'p [u8]],
    ) -> Result<Option<Self>, Error> {
        if blocks.len() > capacity(cells) {
            return Ok(None);
        }
        let (busy, others) =
            (Vec::with_capacity(capacity(cells)), Vec::with_capacity(blocks.len()));
        let mut table = RowTable { busy, others, idle_valid: Vec::new(), idle_above: Vec::new() };
        for block in blocks {
            let before = table.busy.len();
            if !table.add(decoder, cells, block)? {
                table.busy.truncate(before);
                table.others.push(block);
            }
        }
        table.count_idle(decoder, cells)?;
        Ok(Some(table))
    }

    /// Finds the elements of each row, and replaces the idle rows by their counts.
    fn count_idle(&mut self, decoder: &ValueDecoder, cells: &Cells) -> Result<(), Error> {
        let [mut valid, mut above] = [cells.count; 2].map(BitCounts::new);
        let (width, mut kept) = (decoder.element_bytes(), 0);
        vectorised!(decoder.isa, |_simd| {
            for index in 0..self.busy.len() {
                if let Some(QueuedSpan { bitmaps: Some(bitmaps), span, .. }) =
                    self.busy.get(index + 2)
                {
                    prefetch_bits(*bitmaps, span.start..span.start + span.len.min(8 * RUN));
                }
                let row = &mut self.busy[index];
                row.locate(width)?;
                // A row that has valid values usually begins with one, so this stops early.
                let mut probes = row.elements[..row.sent * width].chunks(PROBE_BYTES);
                if let Some(bitmaps) = row.bitmaps
                    && probes.all(|probe| decoder.count_valid(probe) == 0)
                {
                    valid.add(bitmaps.kept, false, row.span);
                    if !bitmaps.above.is_empty() {
                        above.add(bitmaps.above, true, row.span);
                    }
                } else {
                    row.sent = 0;
                    self.busy.swap(kept, index);
                    kept += 1;
                }
            }
            Ok(())
        })?;
        self.busy.truncate(kept);
        (self.idle_valid, self.idle_above) = (valid.finish(), above.finish());
        Ok(())
    }

    /// Adds the rows of `block`, and returns whether all of them fit.
    fn add(
        &mut self,
        decoder: &ValueDecoder,
        cells: &Cells,
        block: &'p [u8],
    ) -> Result<bool, Error> {
        let (pieces, elements, bitmaps) = match Block::parse(block, decoder.element_bytes())?.body {
            BlockBody::Plain { pieces, elements } => (pieces, elements, None),
            BlockBody::Filtered { pieces, bitmaps, elements } => (pieces, elements, Some(bitmaps)),
            BlockBody::Partial { .. } => return Ok(false),
        };
        let mut fits = true;
        pieces.for_each_whole_span(cells, &(0..cells.count), |span| {
            fits &= span.direction == Direction::Across && self.busy.len() < self.busy.capacity();
            if fits {
                self.busy.push(QueuedSpan { span, elements, sent: span.len, bitmaps });
            }
        })?;
        Ok(fits)
    }

    /// The most keys that any cell is given. `None` if a block of rows is not in the table.
    pub fn max_keys(&self, decoder: &ValueDecoder) -> Option<usize> {
        self.others.iter().try_fold(self.busy.len(), |keys, block| {
            match Block::parse(block, decoder.element_bytes()).ok()?.body {
                BlockBody::Partial { top_k_index, .. } => {
                    keys.checked_add(top_k::max_keys(top_k_index))
                }
                _ => None,
            }
        })
    }

    /// Feeds `sink` the keys of the slab of `scan`, which must follow that of the previous call.
    pub fn advance<K: SortKey>(
        &mut self,
        scan: &mut KeyScan<K>,
        sink: &mut impl KeySink<K>,
    ) -> Result<(), Error> {
        let (slab, width) = (scan.slab.clone(), scan.decoder.element_bytes());
        let is_due = |row: &QueuedSpan| row.span.len > 0 && row.span.cell < slab.end;
        vectorised!(scan.decoder.isa, |simd| for index in 0..self.busy.len() {
            prefetch(&self.busy, index + 2 * ROWS_AHEAD, 2);
            if let Some(later) = self.busy.get(index + ROWS_AHEAD).filter(|later| is_due(later)) {
                prefetch(later.elements, 0, later.sent * width + 64);
                if let Some(bitmaps) = later.bitmaps {
                    prefetch_bits(
                        bitmaps,
                        later.span.start..later.span.start + slab.len().min(RUN),
                    );
                }
            }
            let row = &mut self.busy[index];
            while is_due(row) {
                let mut part = row.span.split_off(RUN.min(slab.end - row.span.cell));
                part.cell -= slab.start;
                row.sent = scan.span(simd, part, row, sink);
                row.elements = &row.elements[row.sent * width..];
            }
        });
        for (place, cell) in slab.enumerate() {
            sink.count_unseen(place, self.idle_valid[cell]);
            scan.above.add_count(place, self.idle_above[cell]);
        }
        scan.blocks(&self.others, sink)
    }
}
