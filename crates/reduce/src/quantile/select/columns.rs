//! Transposing rows into columns, so that the keys of each cell lie next to each other.
//!
//! ```text
//!    a strip of 16 cells        its columns
//!      a . c d                  a e i
//!      e f . .    transpose,    f n
//!      i . . l    then drop     c
//!      . n . p    the dots      d l p
//! ```
//!
//! A dot is a key that is missing, or not above its cell's lower bound. The valid ones are counted.
//! Filtered rows would be mostly dots, so their few keys are scattered to their columns one by one.
//! Cells are processed a *slab* at a time: as many consecutive cells as fit in the cache.

use std::ops::Range;

use bytemuck::cast_slice_mut;

use super::{
    Selection, quickselect,
    rows::{self, RowTable},
    scan::{KeyScan, KeySink, SCAN_BYTES},
};
use crate::{
    Error,
    block::check::CheckedBlocks,
    layout::cells::Direction,
    simd::{InstructionSet, LANES, Lanes, Simd, lanes_at, prefetch, prefetch_near, vectorised},
    values::key::SortKey,
};

/// The cells that are transposed at a time. More push the columns out of the cache, and fewer read
/// too little of each row (journal 004).
const SLAB_CELLS: usize = 192;
/// Short columns are transposed in greater numbers, up to this much memory.
const SLAB_BYTES: usize = 1 << 20;

/// Rows of 16 cells, buffered until there are 16 of them to transpose.
#[derive(Clone, Copy)]
#[repr(C, align(64))]
struct TransposeBuffer<K> {
    rows: Lanes<Lanes<K>>,
    filled: usize,
}

/// A column's lower bound and counts.
#[derive(Clone, Copy)]
struct ColumnHead<K> {
    lower: K,
    valid: u64,
    /// The number of values just above `lower` that are not in the column.
    ties: u64,
    /// The number of filtered rows that reach this cell, minus that of the cell before it. In this
    /// difference array a row costs two additions, however many cells it has.
    filtered_rows: i64,
}

/// The keys of one slab of cells. Each cell's keys are its *column*, which starts `stride` keys
/// after the one before.
struct Columns<K> {
    isa: InstructionSet,
    strips: Vec<TransposeBuffer<K>>,
    heads: Vec<ColumnHead<K>>,
    keys: Vec<K>,
    /// Where in `keys` each column ends.
    ends: Vec<usize>,
    stride: usize,
}

/// One cell's keys above its lower bound, in no particular order.
pub(super) struct Column<'a, K> {
    isa: InstructionSet,
    keys: &'a mut [K],
    scratch: &'a mut [K],
    len: usize,
    /// The number of the cell's valid values, including those that were filtered out.
    pub valid: u64,
    upper: K,
    /// The number of values that were not sent because they lie above an upper bound.
    pub above: u64,
    /// The key just above the lower bound, and how many values beside those in `keys` have it.
    tied_key: K,
    ties: u64,
    is_sorted: bool,
}

impl<K: SortKey> Column<'_, K> {
    pub fn keys(&self) -> &[K] {
        &self.keys[..self.len]
    }

    /// The greatest key, or `MISSING` if there is none.
    pub fn greatest(&self) -> K {
        vectorised!(self.isa, |_simd| {
            let mut greatest = K::MISSING;
            for &key in self.keys() {
                greatest = greatest.max(key);
            }
            greatest
        })
    }

    /// Drops the keys that are not above `lower`, and counts and drops those above `upper`. Of the keys
    /// just above `lower` it keeps one, as the last, and returns how many others there are.
    pub fn prune(&mut self, lower: K, upper: K) -> u64 {
        let (keys, len, least) = (&mut *self.keys, self.len, lower.raised(1, 0));
        let (mut kept, mut above) = (0, 0);
        let mut ties = if least == self.tied_key { self.ties } else { 0 };
        keys[len..len + LANES].copy_from_slice(&[K::MISSING; LANES]);
        vectorised!(self.isa, |simd| for start in (0..len).step_by(LANES) {
            let lanes = lanes_at(keys, start);
            let is_above = simd.above(&lanes, &[upper; LANES]);
            let is_between = simd.above(&lanes, &[lower; LANES]) & !is_above;
            let mask = is_between & simd.above(&lanes, &[least; LANES]);
            simd.compress(mask, &lanes, cast_slice_mut(&mut keys[kept..]));
            kept += mask.count_ones() as usize;
            above += u64::from(is_above.count_ones());
            ties += u64::from((is_between & !mask).count_ones());
        });
        keys[kept] = least;
        (self.len, self.above) = (kept + usize::from(ties > 0), self.above + above);
        ties.saturating_sub(1)
    }

    /// Drops all keys but those among the cell's `k` greatest values.
    pub fn keep_top(&mut self, k: u64) {
        let len = self.len.min(k.saturating_sub(self.above) as usize);
        if let Some([least, _]) = self.at_ranks_from_top([k - 1; 2]) {
            // Fewer than k values lie above the least of the top k. The rest equal it.
            let (greater, _) =
                vectorised!(self.isa, |simd| keep_above(simd, least, self.keys, self.len));
            self.keys[greater..len].fill(least);
        }
        self.len = len;
    }

    /// Sorts the keys, after which any rank can be looked up.
    pub fn sort(&mut self) {
        self.keys[..self.len].sort_unstable();
        self.is_sorted = true;
    }

    /// Returns the keys at two equal or adjacent ranks, counted from the greatest key. `None` if
    /// they lie outside the cell's bounds.
    pub fn at_ranks_from_top(&mut self, [first, second]: [u64; 2]) -> Option<[K; 2]> {
        let ranks = [first.checked_sub(self.above)?, second - self.above];
        let len = self.len as u64;
        if ranks[1] >= len + self.ties {
            return None;
        }
        // The ties come after all keys.
        let mut found = [self.tied_key; 2];
        if ranks[0] < len {
            let listed = ranks.map(|rank| rank.min(len - 1) as usize);
            let [greater, lesser] = if self.is_sorted {
                listed.map(|rank| self.keys[self.len - 1 - rank])
            } else {
                quickselect::at_ranks_from_top(self.isa, self.keys, self.len, listed, self.scratch)
            };
            found = [greater, if ranks[1] < len { lesser } else { self.tied_key }];
        }
        (found[0] <= self.upper).then_some(found)
    }
}

/// The capacity of a column, in keys. It is an odd number of vectors, so that the ends of the
/// columns do not all map to one cache set.
fn stride(rows: usize) -> usize {
    ((rows.div_ceil(LANES) + 1) | 1) * LANES
}

/// The memory for one cell: its column, its share of a [`TransposeBuffer`], and at most 60 bytes
/// for its head, end and counts.
fn cell_bytes(rows: usize, key_bytes: usize) -> usize {
    (stride(rows) + LANES) * key_bytes + 60
}

/// The memory for a slab of `cells`, and for one more column as scratch space.
pub(super) fn memory_bytes(cells: usize, rows: usize, key_bytes: usize) -> usize {
    SCAN_BYTES + (cells + 1) * cell_bytes(rows, key_bytes)
}

/// The number of cells in a slab, given `work_bytes` of memory. Zero if even one column does not
/// fit.
pub(super) fn slab_cells(
    rows: usize,
    key_bytes: usize,
    is_streamed: bool,
    work_bytes: usize,
) -> usize {
    let cell_bytes = cell_bytes(rows, key_bytes);
    let fitting = (work_bytes.saturating_sub(SCAN_BYTES) / cell_bytes).saturating_sub(1);
    let cells =
        if is_streamed { fitting } else { fitting.min(SLAB_CELLS.max(SLAB_BYTES / cell_bytes)) };
    if cells > LANES { cells / LANES * LANES } else { cells }
}

impl Selection<'_> {
    /// Calls `visit` with the column of every cell, in order. Each slab of `slab_cells` takes one
    /// pass over the blocks.
    pub(super) fn for_each_column<K: SortKey>(
        &self,
        checked: &mut CheckedBlocks,
        slab_cells: usize,
        mut visit: impl FnMut(usize, Column<K>) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let (isa, rows) = (self.decoder.isa, self.cells.max_rows());
        let slab_cells = slab_cells.min(self.cells.count).max(1);
        let mut table = self.row_table::<K>(checked, slab_cells)?;
        // Columns with room for every row would each lie on a page of their own (journal 2100).
        let max_keys = table.as_ref().and_then(|table| table.max_keys(self.decoder));
        let column_len = max_keys.unwrap_or(usize::MAX).min(self.column_len);
        let mut columns = Columns::new(isa, slab_cells, stride(column_len));
        let mut scratch = vec![K::zeroed(); columns.stride];
        for slab in self.cells.slabs(columns.ends.len()) {
            columns.clear(slab.clone().map(|cell| self.lower(cell)));
            let mut scan = KeyScan::new(self.decoder, self.cells, slab.clone());
            match &mut table {
                Some(table) => table.advance(&mut scan, &mut columns)?,
                None => checked.pass(|blocks| scan.blocks(blocks, &mut columns))?,
            }
            let above = scan.above.finish();
            columns.flush_all();
            let mut filtered_rows = 0;
            for (place, (cell, keys)) in
                slab.zip(columns.keys.chunks_mut(columns.stride)).enumerate()
            {
                let ColumnHead { lower, mut valid, ties, filtered_rows: more } =
                    columns.heads[place];
                let mut len = columns.ends[place] - place * columns.stride;
                filtered_rows += more;
                valid += filtered_rows as u64;
                if valid > rows as u64 || len > column_len || len as u64 + ties > valid {
                    return Err(Error::Malformed("a cell has more values than rows"));
                }
                if filtered_rows > 0 {
                    let missing;
                    (len, missing) = vectorised!(isa, |simd| keep_above(simd, lower, keys, len));
                    valid -= missing;
                }
                let (upper, above) = (self.upper(cell), above[place]);
                visit(
                    cell,
                    Column {
                        isa,
                        keys,
                        scratch: &mut scratch,
                        len,
                        valid,
                        upper,
                        above,
                        tied_key: lower.raised(1, 0),
                        ties,
                        is_sorted: false,
                    },
                )?;
            }
        }
        Ok(())
    }

    /// Builds a [`RowTable`], if there are several slabs to use it and it fits in memory beside one
    /// of them.
    fn row_table<'p, K: SortKey>(
        &self,
        checked: &mut CheckedBlocks<'_, 'p>,
        slab_cells: usize,
    ) -> Result<Option<RowTable<'p>>, Error> {
        let bytes = memory_bytes(slab_cells, self.cells.max_rows(), size_of::<K>())
            + rows::memory_bytes(self.cells);
        match checked.resident()? {
            Some(blocks) if slab_cells < self.cells.count && bytes <= self.work_bytes => {
                RowTable::new(self.decoder, self.cells, blocks)
            }
            _ => Ok(None),
        }
    }
}

/// Drops the keys that are missing or not above `lower`, since the keys of filtered rows were
/// stored unchecked. Returns how many are left, and how many were missing.
#[inline(always)]
fn keep_above<K: SortKey>(simd: impl Simd, lower: K, column: &mut [K], len: usize) -> (usize, u64) {
    column[len..len + LANES].copy_from_slice(&[K::NO_LOWER_BOUND; LANES]);
    let (mut kept, mut missing) = (0, 0);
    for start in (0..len).step_by(LANES) {
        // Scanning the rows has evicted the columns from the cache, so prefetch the next column.
        prefetch(column, column.len() + start, 1);
        let keys = lanes_at(column, start);
        let mask = simd.above(&keys, &[lower; LANES]);
        simd.compress(mask, &keys, cast_slice_mut(&mut column[kept..]));
        kept += mask.count_ones() as usize;
        missing += u64::from(simd.above(&[K::NO_LOWER_BOUND; LANES], &keys).count_ones());
    }
    (kept, missing)
}

impl<K: SortKey> Columns<K> {
    fn new(isa: InstructionSet, cells: usize, stride: usize) -> Self {
        let strip = TransposeBuffer { rows: [[K::MISSING; LANES]; LANES], filled: 0 };
        let (strips, heads) = (vec![strip; cells.div_ceil(LANES)], Vec::with_capacity(cells));
        Columns {
            isa,
            strips,
            heads,
            keys: vec![K::zeroed(); cells * stride],
            ends: vec![0; cells],
            stride,
        }
    }

    fn clear(&mut self, lower_bounds: impl Iterator<Item = K>) {
        self.heads.clear();
        self.heads.extend(lower_bounds.map(|lower| ColumnHead {
            lower,
            valid: 0,
            ties: 0,
            filtered_rows: 0,
        }));
        self.ends.iter_mut().enumerate().for_each(|(cell, end)| *end = cell * self.stride);
    }

    fn flush_all(&mut self) {
        for index in 0..self.heads.len().div_ceil(LANES) {
            let strip = &mut self.strips[index];
            strip.rows[strip.filled..].fill([K::MISSING; LANES]);
            self.flush(index);
        }
    }

    #[inline(never)]
    fn flush(&mut self, index: usize) {
        self.strips[index].filled = 0;
        vectorised!(self.isa, |simd| {
            let (heads, ends) = (&mut self.heads[index * LANES..], &mut self.ends[index * LANES..]);
            let (transposed, all) = (simd.transpose(&self.strips[index].rows), &mut self.keys[..]);
            for ((keys, head), end) in transposed.iter().zip(heads).zip(ends) {
                head.append(simd, keys, all, end);
            }
        });
    }

    #[inline(always)]
    fn push_row(&mut self, index: usize, row: &Lanes<K>) {
        let strip = &mut self.strips[index];
        strip.rows[strip.filled % LANES] = *row;
        strip.filled += 1;
        if strip.filled == LANES {
            self.flush(index);
        }
    }

    #[inline(always)]
    fn take_across(&mut self, cell: usize, keys: &[K]) {
        let (before, aligned) = keys.split_at(keys.len().min(cell.next_multiple_of(LANES) - cell));
        let (rows, after) = aligned.as_chunks();
        let first = cell.div_ceil(LANES);
        if !before.is_empty() {
            self.push_row(first - 1, &partial_vector(cell % LANES, before));
        }
        for (index, row) in (first..).zip(rows) {
            self.push_row(index, row);
        }
        if !after.is_empty() {
            self.push_row(first + rows.len(), &partial_vector(0, after));
        }
    }

    #[inline(always)]
    fn take_along(&mut self, simd: impl Simd, cell: usize, keys: &[K]) {
        let (vectors, rest) = keys.as_chunks();
        let (mut head, mut end) = (self.heads[cell], self.ends[cell]);
        for keys in vectors {
            head.append(simd, keys, &mut self.keys, &mut end);
        }
        head.append(simd, &partial_vector(0, rest), &mut self.keys, &mut end);
        (self.heads[cell], self.ends[cell]) = (head, end);
    }
}

impl<K: SortKey> ColumnHead<K> {
    /// Appends the keys that lie above the lower bound. Only a malformed block can overfill a
    /// column. It then overwrites the next one, which the check of its length finds before any
    /// result is written.
    #[inline(always)]
    fn append(&mut self, simd: impl Simd, keys: &Lanes<K>, all: &mut [K], end: &mut usize) {
        let kept = simd.above(keys, &[self.lower; LANES]);
        prefetch_near(all, *end + 2 * LANES);
        if let Some(to) = all.get_mut(*end..*end + LANES) {
            simd.compress(kept, keys, cast_slice_mut(to));
        }
        *end += kept.count_ones() as usize;
        self.valid += u64::from(simd.above(keys, &[K::MISSING; LANES]).count_ones());
    }
}

/// Returns a vector that holds `keys` from `lane` on, and `MISSING` in its other lanes.
#[inline(always)]
fn partial_vector<K: SortKey>(lane: usize, keys: &[K]) -> Lanes<K> {
    let mut lanes = [K::MISSING; LANES];
    lanes[lane..lane + keys.len()].copy_from_slice(keys);
    lanes
}

impl<K: SortKey> KeySink<K> for Columns<K> {
    fn take(&mut self, cell: usize, direction: Direction, keys: &[K]) {
        vectorised!(self.isa, |simd| match direction {
            Direction::Across => self.take_across(cell, keys),
            Direction::Along => self.take_along(simd, cell, keys),
        });
    }

    fn take_filtered(&mut self, cells: Range<usize>, places: &[u32], keys: &[K]) {
        self.heads[cells.start].filtered_rows += 1;
        if let Some(after) = self.heads.get_mut(cells.end) {
            after.filtered_rows -= 1;
        }
        let (all, ends) = (&mut self.keys[..], &mut self.ends[cells]);
        for (&place, &key) in places.iter().zip(keys) {
            let end = ends[place as usize];
            ends[place as usize] = end + 1;
            // Prefetch only a little ahead: two lines for every column would overflow the L1 cache.
            prefetch_near(all, end + 3);
            if let Some(to) = all.get_mut(end) {
                *to = key;
            }
        }
    }

    fn count_ties(&mut self, cell: usize, key: K, count: u64) -> bool {
        let head = &mut self.heads[cell];
        if key.predecessor() == head.lower {
            head.ties = super::add_untrusted(head.ties, count);
        }
        key.predecessor() <= head.lower
    }

    fn count_unseen(&mut self, cell: usize, count: u64) {
        self.heads[cell].valid = super::add_untrusted(self.heads[cell].valid, count);
    }
}
