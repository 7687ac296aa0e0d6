//! A table of the rows in a tile's blocks, each with a cursor that moves on slab by slab.
//!
//! Without it every slab parses every block and finds its place in every row, which takes longer
//! than using the few keys that are there.
//!
//! Weather is wide, so in most hours a sieve lets no value of a tile through. Those *idle* rows stay
//! out of the table: their bitmaps are counted in one sweep, and no slab visits them.

use super::{
    bits::BitCounts,
    scan::{KeySink, Queued, Scan, prefetch_bits},
};
use crate::{
    Error,
    block::{Block, Body, RUN},
    layout::cells::{Cells, Direction},
    simd::{prefetch, vectorised},
    values::decode::ValueDecoder,
    values::key::SortKey,
};

/// A longer table would not stay in the cache.
const MOST_ROWS: usize = 1 << 15;
const ROWS_AHEAD: usize = 8;
const PROBE_BYTES: usize = 256;

pub(super) struct Rows<'p> {
    /// What is left of each. `sent` is from the slab before, and says how much to fetch ahead.
    busy: Vec<Queued<'p>>,
    /// The blocks that are not made of rows, or that found the table full.
    others: Vec<&'p [u8]>,
    /// For each cell, its valid values in idle rows, and those of them that lie above its ceiling.
    idle_valid: Vec<u64>,
    idle_over: Vec<u64>,
}

fn capacity(cells: &Cells) -> usize {
    cells.all_rows().min(MOST_ROWS)
}

pub(super) fn memory_bytes(cells: &Cells) -> usize {
    capacity(cells) * (size_of::<Queued>() + size_of::<&[u8]>())
        + 2 * cells.count * BitCounts::CELL_BYTES
}

impl<'p> Rows<'p> {
    /// `None` if there are too many blocks for a table.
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
        let mut table = Rows { busy, others, idle_valid: Vec::new(), idle_over: Vec::new() };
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

    /// Finds the elements of each row, and takes the idle ones out.
    fn count_idle(&mut self, decoder: &ValueDecoder, cells: &Cells) -> Result<(), Error> {
        let [mut valid, mut over] = [cells.count; 2].map(BitCounts::new);
        let (width, mut kept) = (decoder.element_bytes(), 0);
        vectorised!(decoder.isa, |_simd| {
            for index in 0..self.busy.len() {
                if let Some(Queued { marks: Some(marks), span, .. }) = self.busy.get(index + 2) {
                    prefetch_bits(*marks, span.start..span.start + span.len.min(8 * RUN));
                }
                let row = &mut self.busy[index];
                row.locate(width)?;
                // A row that has values mostly begins with one.
                let mut probes = row.elements[..row.sent * width].chunks(PROBE_BYTES);
                if let Some(marks) = row.marks
                    && probes.all(|probe| decoder.count_valid(probe) == 0)
                {
                    valid.add(marks.kept, false, row.span);
                    if !marks.over.is_empty() {
                        over.add(marks.over, true, row.span);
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
        (self.idle_valid, self.idle_over) = (valid.finish(), over.finish());
        Ok(())
    }

    /// Whether all of `block` is now in the table.
    fn add(
        &mut self,
        decoder: &ValueDecoder,
        cells: &Cells,
        block: &'p [u8],
    ) -> Result<bool, Error> {
        let (pieces, elements, marks) = match Block::parse(block, decoder.element_bytes())?.body {
            Body::Plain { pieces, elements } => (pieces, elements, None),
            Body::Filtered { pieces, marks, elements } => (pieces, elements, Some(marks)),
            Body::Partial { .. } => return Ok(false),
        };
        let mut fits = true;
        pieces.for_each_whole_span(cells, &(0..cells.count), |span| {
            fits &= span.direction == Direction::Across && self.busy.len() < self.busy.capacity();
            if fits {
                self.busy.push(Queued { span, elements, sent: span.len, marks });
            }
        })?;
        Ok(fits)
    }

    /// Gives `scan` its slab, which must be the one after the last.
    pub fn advance<K: SortKey>(
        &mut self,
        scan: &mut Scan<K>,
        sink: &mut impl KeySink<K>,
    ) -> Result<(), Error> {
        let (slab, width) = (scan.slab.clone(), scan.decoder.element_bytes());
        let is_due = |row: &Queued| row.span.len > 0 && row.span.cell < slab.end;
        vectorised!(scan.decoder.isa, |simd| for index in 0..self.busy.len() {
            prefetch(&self.busy, index + 2 * ROWS_AHEAD, 2);
            if let Some(later) = self.busy.get(index + ROWS_AHEAD).filter(|later| is_due(later)) {
                prefetch(later.elements, 0, later.sent * width + 64);
                if let Some(marks) = later.marks {
                    prefetch_bits(marks, later.span.start..later.span.start + slab.len().min(RUN));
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
        for (place, &valid) in self.idle_valid[slab.clone()].iter().enumerate() {
            sink.count_unseen(place, valid);
        }
        scan.over.absorb(&self.idle_over[slab]);
        scan.blocks(&self.others, sink)
    }
}
