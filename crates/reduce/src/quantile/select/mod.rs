//! Exact selection among the keys of each cell of a tile.
//!
//! ```text
//!                                ┌─► columns ─► quickselect ─┐     ┌─► results
//!   blocks ─► scan, rows ─► keys ┤                           ├─────┼─► new bounds, and what lies between them
//!                                └─► radix ──────────────────┘     └─► top k (columns only)
//! ```

mod bits;
mod columns;
mod lengths;
mod quickselect;
mod radix;
mod rows;
mod scan;
mod tighten;
mod windows;

use std::ops::Range;

use smallvec::SmallVec;

use self::columns::Column;
pub(super) use self::tighten::Tightened;
use super::{
    Neighbours, Quantiles, Statistic,
    bounds::Bounds,
    method::QuantilePosition,
    top_k::{self, TopKWriter},
};
use crate::{
    Error,
    block::check::CheckedBlocks,
    layout::cells::Cells,
    output::ResultWriter,
    simd::LANES,
    values::{
        decode::ValueDecoder,
        key::{SortKey, key_of},
    },
};

/// The least memory that an owner works on a tile in, unless the tile needs less. With less it
/// would take a pass over the blocks for every few cells.
const MIN_WORK_BYTES: usize = 2 << 20;
/// A pass of radix selection is taken to cost as much as this many passes that fill columns from
/// spill.
const RADIX_PASS_COST: usize = 3;

/// From this many rank queries on, sorting a column is faster than a quickselect for each (journal 089).
const MIN_QUERIES_TO_SORT: usize = 40;

/// The most that one cell takes in a compacted block. `None` unless the quantiles lie in a tail,
/// and a cell's whole column fits in the least memory that selection asks for.
pub(super) fn top_k_cell_bytes(
    quantiles: &Quantiles,
    decoder: &ValueDecoder,
    cells: &Cells,
) -> Option<usize> {
    let (rows, key_bytes) = (cells.max_rows(), decoder.key_bytes());
    let k = top_k::k_for(quantiles.band.bottom, rows);
    let compacts = quantiles.are_in_a_tail && rows * key_bytes <= MIN_WORK_BYTES;
    compacts.then(|| size_of::<top_k::TopKEntry>() + k * key_bytes)
}

/// From the least memory that selection needs to the most that it can use.
pub(super) fn work_bytes(
    quantiles: &Quantiles,
    decoder: &ValueDecoder,
    cells: &Cells,
    is_streamed: bool,
) -> Range<usize> {
    let (rows, key_bytes) = (cells.max_rows(), decoder.key_bytes());
    let min_work_bytes = MIN_WORK_BYTES;
    let in_columns = |count: usize| columns::memory_bytes(count, rows, key_bytes);
    let one_cell = if rows * key_bytes <= min_work_bytes {
        in_columns(1)
    } else {
        radix::memory_bytes(1, quantiles.statistics.len().max(quantiles.band.sides()))
    };
    let least = one_cell.max(min_work_bytes.min(in_columns(cells.count)));
    let widest = columns::slab_cells(rows, key_bytes, is_streamed, usize::MAX).min(cells.count);
    let table = if is_streamed || widest == cells.count { 0 } else { rows::memory_bytes(cells) };
    least..least.max(in_columns(widest.next_multiple_of(LANES).min(cells.count)) + table)
}

/// The rank queries that are put to every cell. Each asks for the keys at two equal or adjacent
/// ranks, counted from the greatest key, which depend on the cell's number of valid values.
trait RankQueries<K> {
    /// The number of queries for each cell.
    fn count(&self) -> usize;
    /// The ranks that `query` asks for, in a cell of `valid` values.
    fn ranks_from_top(&mut self, query: usize, valid: u64) -> [u64; 2];
    /// Is called for each cell in order. `keys_at` takes a query and its ranks, and returns their
    /// keys, or `None` if they lie outside the cell's bounds.
    fn answer(
        &mut self,
        cell: usize,
        valid: u64,
        keys_at: impl FnMut(usize, [u64; 2]) -> Option<[K; 2]>,
    ) -> Result<(), Error>;
    /// Is given a cell's column after its answer, unless the answer came from radix selection.
    fn keep(&mut self, _cell: usize, _column: Column<K>) {}
}

/// All that selection in one tile needs, apart from the blocks.
pub(super) struct Selection<'a> {
    pub quantiles: &'a Quantiles,
    pub decoder: &'a ValueDecoder,
    pub cells: &'a Cells,
    /// The tile's last bounds, if it has any.
    pub bounds: Option<Bounds<'a>>,
    /// The most that may be allocated.
    pub work_bytes: usize,
    /// The most keys that the blocks have for one cell.
    pub column_len: usize,
}

impl Selection<'_> {
    /// Writes the quantiles and the counts.
    pub fn finish(
        &self,
        checked: &mut CheckedBlocks,
        writer: &mut ResultWriter,
    ) -> Result<(), Error> {
        let mut queries = ResultQueries::new(self, writer);
        if self.decoder.has_wide_keys() {
            self.answer::<i64>(checked, &mut queries)
        } else {
            self.answer::<i32>(checked, &mut queries)
        }
    }

    /// Writes the top k keys of each cell.
    pub fn compact(&self, checked: &mut CheckedBlocks, out: &mut TopKWriter) -> Result<(), Error> {
        top_k_cell_bytes(self.quantiles, self.decoder, self.cells).ok_or(Error::CannotCompact)?;
        if self.decoder.has_wide_keys() {
            self.write_top_k::<i64>(checked, out)
        } else {
            self.write_top_k::<i32>(checked, out)
        }
    }

    fn write_top_k<K: SortKey>(
        &self,
        checked: &mut CheckedBlocks,
        out: &mut TopKWriter,
    ) -> Result<(), Error> {
        let rows = self.cells.max_rows();
        let k = top_k::k_for(self.quantiles.band.bottom, rows).max(1) as u64;
        let slab_cells = columns::slab_cells(rows, size_of::<K>(), false, self.work_bytes);
        self.for_each_column::<K>(checked, slab_cells, |_, mut column| {
            column.keep_top(k);
            out.push(column.keys(), column.valid, column.above, 0).ok_or(Error::CannotCompact)
        })
    }

    /// The position of `statistic` among `valid` values.
    fn position(&self, statistic: &Statistic, valid: u64) -> Position {
        let &Statistic { estimator, level, side, .. } = statistic;
        let position = QuantilePosition::by(estimator, level, valid);
        let neighbours = || Neighbours::new(level, valid).ranks(side);
        let [low, high] = position.map_or_else(neighbours, |position| position.ranks);
        let are_low = self.quantiles.are_low;
        (position, if are_low { [low, high] } else { [valid - 1 - high, valid - 1 - low] })
    }

    /// The cell's lower bound. Keys up to and including it are counted and not kept.
    pub fn lower<K: SortKey>(&self, cell: usize) -> K {
        let lower = self.bounds.and_then(|bounds| key_of(bounds.lower, cell));
        lower.unwrap_or(K::NO_LOWER_BOUND).max(K::NO_LOWER_BOUND)
    }

    /// The cell's upper bound. Keys above it may have been counted and not sent.
    pub fn upper<K: SortKey>(&self, cell: usize) -> K {
        self.bounds.and_then(|bounds| key_of(bounds.upper, cell)).unwrap_or(K::MAX)
    }

    /// Answers `queries` by quickselect in columns or by radix selection, whichever fits in memory
    /// and takes less time.
    fn answer<K: SortKey>(
        &self,
        checked: &mut CheckedBlocks,
        queries: &mut impl RankQueries<K>,
    ) -> Result<(), Error> {
        let (rows, count) = (self.column_len, self.cells.count);
        let column_cells =
            columns::slab_cells(rows, size_of::<K>(), checked.is_streamed(), self.work_bytes);
        let radix_cells = radix::slab_cells(queries.count(), self.work_bytes);
        let radix_cost = count.div_ceil(radix_cells) * size_of::<K>() * RADIX_PASS_COST;
        if column_cells == 0 || checked.is_streamed() && radix_cost < count.div_ceil(column_cells) {
            return self.answer_by_radix(checked, radix_cells, queries);
        }
        self.for_each_column(checked, column_cells, |cell, mut column| {
            if queries.count() >= MIN_QUERIES_TO_SORT {
                column.sort();
            }
            queries.answer(cell, column.valid, |_, ranks| column.at_ranks_from_top(ranks))?;
            queries.keep(cell, column);
            Ok(())
        })
    }
}

/// Adds a count that a block claims, and stays far from overflow whatever it is.
fn add_untrusted(count: u64, claimed: u64) -> u64 {
    count.saturating_add(claimed).min(u64::MAX / 2)
}

/// Queries each cell for its quantiles, and writes them.
struct ResultQueries<'a, 'o, 'f> {
    selection: &'a Selection<'a>,
    writer: &'a mut ResultWriter<'o, 'f>,
    /// For each statistic, the last number of valid values and its position. Most cells have the same.
    last_positions: SmallVec<[(u64, Position); 2]>,
}

/// Where a statistic lies among some values, unless it keeps neighbours, and its two ranks from the
/// greatest key.
type Position = (Option<QuantilePosition>, [u64; 2]);

impl<'a, 'o, 'f> ResultQueries<'a, 'o, 'f> {
    fn new(selection: &'a Selection<'a>, writer: &'a mut ResultWriter<'o, 'f>) -> Self {
        let statistics = selection.quantiles.statistics.iter();
        let last_positions = statistics.map(|own| (1, selection.position(own, 1))).collect();
        Self { selection, writer, last_positions }
    }

    #[inline]
    fn position(&mut self, query: usize, valid: u64) -> Position {
        let (selection, last) = (self.selection, &mut self.last_positions[query]);
        if last.0 != valid {
            *last = (valid, selection.position(&selection.quantiles.statistics[query], valid));
        }
        last.1
    }
}

impl<K: SortKey> RankQueries<K> for ResultQueries<'_, '_, '_> {
    fn count(&self) -> usize {
        self.selection.quantiles.statistics.len()
    }

    fn ranks_from_top(&mut self, query: usize, valid: u64) -> [u64; 2] {
        self.position(query, valid).1
    }

    #[inline]
    fn answer(
        &mut self,
        cell: usize,
        valid: u64,
        mut keys_at: impl FnMut(usize, [u64; 2]) -> Option<[K; 2]>,
    ) -> Result<(), Error> {
        let Selection { quantiles, decoder, .. } = self.selection;
        for (query, statistic) in quantiles.statistics.iter().enumerate() {
            let &Statistic { array, layer, side, .. } = statistic;
            let (position, ranks) = self.position(query, valid.max(1));
            let mut values = [f64::NAN; 2];
            if valid > 0 {
                let keys = keys_at(query, ranks).ok_or(Error::FeedbackFailed)?;
                let [a, b] = keys.map(|key| decoder.value_of(key));
                values = if quantiles.are_low { [a, b] } else { [b, a] };
            }
            match position {
                Some(position) => self.writer.set(array, layer, cell, position.value(values)),
                None => {
                    for (layer, bits) in Neighbours::encode(side, values) {
                        self.writer.set_bits(array, layer, cell, bits);
                    }
                }
            }
        }
        self.writer.set_count(cell, valid);
        Ok(())
    }
}
