//! Rows in, columns out: the keys of each cell of a slab, next to each other.
//!
//! ```text
//!    a strip of 16 cells        its columns
//!      a . c d                  a e i
//!      e f . .    transpose,    f n
//!      i . . l    then drop     c
//!      . n . p    the dots      d l p
//! ```
//!
//! A dot is a key that is missing, or not above its cell's floor. The valid ones are counted.
//! Filtered rows would be mostly dots, so their few keys go to their columns one by one.

use std::ops::Range;

use bytemuck::cast_slice_mut;

use super::{
    Selection, quickselect,
    rows::{self, Rows},
    scan::{KeySink, SCAN_BYTES, Scan},
};
use crate::{
    Error,
    block::check::CheckedBlocks,
    layout::cells::Direction,
    simd::{InstructionSet, LANES, Lanes, Simd, lanes_at, prefetch, prefetch_near, vectorised},
    values::key::SortKey,
};

/// Wider slabs push the columns out of the cache, and narrower ones read too little of each row.
const CACHED_CELLS: usize = 192;
/// Short columns fit in the cache in greater numbers.
const CACHED_BYTES: usize = 1 << 20;

/// Rows of 16 cells, gathered until there are enough to transpose.
#[derive(Clone, Copy)]
#[repr(C, align(64))]
struct Strip<K> {
    rows: Lanes<Lanes<K>>,
    filled: usize,
}

/// What is known of a column beside its keys.
#[derive(Clone, Copy)]
struct Head<K> {
    floor: K,
    valid: u64,
    /// How many more sieved rows reach this cell than the cell before it. Kept as differences, a
    /// row costs two additions however many cells it has.
    sieved_rows: i64,
}

/// The columns of one slab, each `stride` keys after the last.
struct Columns<K> {
    isa: InstructionSet,
    strips: Vec<Strip<K>>,
    heads: Vec<Head<K>>,
    keys: Vec<K>,
    /// Where in `keys` each column ends.
    ends: Vec<usize>,
    stride: usize,
}

/// One cell's keys above its floor, in no order.
pub(super) struct Column<'a, K> {
    isa: InstructionSet,
    keys: &'a mut [K],
    scratch: &'a mut [K],
    pub len: usize,
    /// All valid values, also those below the floor.
    pub valid: u64,
    ceiling: K,
    /// Values that were not sent because they lie above a ceiling.
    pub over: u64,
}

impl<K: SortKey> Column<'_, K> {
    pub fn keys(&self) -> &[K] {
        &self.keys[..self.len]
    }

    /// Drops all other keys.
    pub fn keys_above(&mut self, floor: K) -> &[K] {
        (self.len, _) = vectorised!(self.isa, |simd| keep_above(simd, floor, self.keys, self.len));
        self.keys()
    }

    /// The keys at two depths from the top, equal or adjacent, if they lie between the cut-offs.
    pub fn at_depths(&mut self, [first, second]: [u64; 2]) -> Option<[K; 2]> {
        let depths = [first.checked_sub(self.over)? as usize, (second - self.over) as usize];
        (depths[1] < self.len)
            .then(|| quickselect::at_depths(self.isa, self.keys, self.len, depths, self.scratch))
            .filter(|[greater, _]| *greater <= self.ceiling)
    }
}

/// The room for a column. It is an odd number of vectors, so that the ends of the columns do not
/// compete for one set of the cache.
fn stride(rows: usize) -> usize {
    ((rows.div_ceil(LANES) + 1) | 1) * LANES
}

/// A cell's column and its share of a strip; and at most 52 bytes for its head, end and counts.
fn cell_bytes(rows: usize, key_bytes: usize) -> usize {
    (stride(rows) + LANES) * key_bytes + 52
}

/// The memory for a slab of `cells`, and the one column of scratch.
pub(super) fn memory_bytes(cells: usize, rows: usize, key_bytes: usize) -> usize {
    SCAN_BYTES + (cells + 1) * cell_bytes(rows, key_bytes)
}

/// The cells of a slab: none, if even one does not fit.
pub(super) fn slab_cells(
    rows: usize,
    key_bytes: usize,
    is_streamed: bool,
    room_bytes: usize,
) -> usize {
    let cell_bytes = cell_bytes(rows, key_bytes);
    let fitting = (room_bytes.saturating_sub(SCAN_BYTES) / cell_bytes).saturating_sub(1);
    let cells = if is_streamed {
        fitting
    } else {
        fitting.min(CACHED_CELLS.max(CACHED_BYTES / cell_bytes))
    };
    if cells > LANES { cells / LANES * LANES } else { cells }
}

impl Selection<'_> {
    /// Shows `visit` the column of every cell, in order, with one pass for each `slab_cells`.
    pub(super) fn for_each_column<K: SortKey>(
        &self,
        checked: &mut CheckedBlocks,
        slab_cells: usize,
        mut visit: impl FnMut(usize, Column<K>) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let (isa, rows) = (self.decoder.isa, self.cells.max_rows());
        let mut columns = Columns::new(isa, slab_cells.min(self.cells.count).max(1), stride(rows));
        let mut scratch = vec![K::zeroed(); columns.stride];
        let mut table = self.table_beside::<K>(checked, columns.ends.len())?;
        for slab in self.cells.slabs(columns.ends.len()) {
            columns.clear(slab.clone().map(|cell| self.floor(cell)));
            let mut scan = Scan::new(self.decoder, self.cells, slab.clone());
            match &mut table {
                Some(table) => table.advance(&mut scan, &mut columns)?,
                None => checked.pass(|blocks| scan.blocks(blocks, &mut columns))?,
            }
            let over = scan.over.finish();
            columns.flush_all();
            let mut sieved_rows = 0;
            for (place, (cell, keys)) in
                slab.zip(columns.keys.chunks_mut(columns.stride)).enumerate()
            {
                let Head { floor, mut valid, sieved_rows: more } = columns.heads[place];
                let mut len = columns.ends[place] - place * columns.stride;
                sieved_rows += more;
                valid += sieved_rows as u64;
                if valid > rows as u64 || len as u64 > valid {
                    return Err(Error::Malformed("a cell has more values than rows"));
                }
                if sieved_rows > 0 {
                    let missing;
                    (len, missing) = vectorised!(isa, |simd| keep_above(simd, floor, keys, len));
                    valid -= missing;
                }
                let (ceiling, over) = (self.ceiling(cell), over[place]);
                visit(
                    cell,
                    Column { isa, keys, scratch: &mut scratch, len, valid, ceiling, over },
                )?;
            }
        }
        Ok(())
    }

    /// A table of rows, if there are several slabs to repay it, and room for it beside one.
    fn table_beside<'p, K: SortKey>(
        &self,
        checked: &mut CheckedBlocks<'_, 'p>,
        slab_cells: usize,
    ) -> Result<Option<Rows<'p>>, Error> {
        let bytes = memory_bytes(slab_cells, self.cells.max_rows(), size_of::<K>())
            + rows::memory_bytes(self.cells);
        match checked.resident()? {
            Some(blocks) if slab_cells < self.cells.count && bytes <= self.room_bytes => {
                Rows::new(self.decoder, self.cells, blocks)
            }
            _ => Ok(None),
        }
    }
}

/// Drops the keys that are missing or not above `floor`, as the keys of sieved rows were stored
/// unchecked. Returns how many are left, and how many were missing.
#[inline(always)]
fn keep_above<K: SortKey>(simd: impl Simd, floor: K, column: &mut [K], len: usize) -> (usize, u64) {
    column[len..len + LANES].copy_from_slice(&[K::NO_FLOOR; LANES]);
    let (mut kept, mut missing) = (0, 0);
    for start in (0..len).step_by(LANES) {
        // The rows have pushed the columns out of the cache, and the next is about as long.
        prefetch(column, column.len() + start, 1);
        let keys = lanes_at(column, start);
        let mask = simd.above(&keys, &[floor; LANES]);
        simd.compress(mask, &keys, cast_slice_mut(&mut column[kept..]));
        kept += mask.count_ones() as usize;
        missing += u64::from(simd.above(&[K::NO_FLOOR; LANES], &keys).count_ones());
    }
    (kept, missing)
}

impl<K: SortKey> Columns<K> {
    fn new(isa: InstructionSet, cells: usize, stride: usize) -> Self {
        let strip = Strip { rows: [[K::MISSING; LANES]; LANES], filled: 0 };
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

    fn clear(&mut self, floors: impl Iterator<Item = K>) {
        self.heads.clear();
        self.heads.extend(floors.map(|floor| Head { floor, valid: 0, sieved_rows: 0 }));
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
            self.push_row(first - 1, &partly(cell % LANES, before));
        }
        for (index, row) in (first..).zip(rows) {
            self.push_row(index, row);
        }
        if !after.is_empty() {
            self.push_row(first + rows.len(), &partly(0, after));
        }
    }

    #[inline(always)]
    fn take_along(&mut self, simd: impl Simd, cell: usize, keys: &[K]) {
        let (vectors, rest) = keys.as_chunks();
        let (mut head, mut end) = (self.heads[cell], self.ends[cell]);
        for keys in vectors {
            head.append(simd, keys, &mut self.keys, &mut end);
        }
        head.append(simd, &partly(0, rest), &mut self.keys, &mut end);
        (self.heads[cell], self.ends[cell]) = (head, end);
    }
}

impl<K: SortKey> Head<K> {
    /// Appends the keys that lie above the floor. Only a malformed block can overfill a column.
    /// That spills into the next, but is found out by its length before anything is answered.
    #[inline(always)]
    fn append(&mut self, simd: impl Simd, keys: &Lanes<K>, all: &mut [K], end: &mut usize) {
        let kept = simd.above(keys, &[self.floor; LANES]);
        prefetch_near(all, *end + 2 * LANES);
        if let Some(to) = all.get_mut(*end..*end + LANES) {
            simd.compress(kept, keys, cast_slice_mut(to));
        }
        *end += kept.count_ones() as usize;
        self.valid += u64::from(simd.above(keys, &[K::MISSING; LANES]).count_ones());
    }
}

/// A vector with `keys` from `lane` on, and the other lanes missing.
#[inline(always)]
fn partly<K: SortKey>(lane: usize, keys: &[K]) -> Lanes<K> {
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

    fn take_sieved(&mut self, cells: Range<usize>, places: &[u32], keys: &[K]) {
        self.heads[cells.start].sieved_rows += 1;
        if let Some(after) = self.heads.get_mut(cells.end) {
            after.sieved_rows -= 1;
        }
        let (all, ends) = (&mut self.keys[..], &mut self.ends[cells]);
        for (&place, &key) in places.iter().zip(keys) {
            let end = ends[place as usize];
            ends[place as usize] = end + 1;
            // Only just ahead: two lines for every column would overflow the first-level cache.
            prefetch_near(all, end + 3);
            if let Some(to) = all.get_mut(end) {
                *to = key;
            }
        }
    }

    fn count_unseen(&mut self, cell: usize, count: u64) {
        self.heads[cell].valid = super::add_untrusted(self.heads[cell].valid, count);
    }
}
