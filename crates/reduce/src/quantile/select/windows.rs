//! Selection among short windows that are in memory as a table (journal 160).
//!
//! ```text
//!   offset       -2  -1   0  +1  +2          each list: the k greatest keys of one day, over all years
//!   day 100      [a] [b] [c] [d] [e]
//!   day 101          [b] [c] [d] [e] [f]     only f is new
//! ```
//!
//! Lists are sorted and merged by Batcher's bitonic networks. Those take no branches and no
//! transposition, so each step serves a whole slab of cells.

use super::{RankQueries, ResultQueries, Selection};
use crate::{
    Cancellation, Error, WindowTable,
    output::ResultWriter,
    simd::{LANES, Lanes, prefetch, vectorised},
    values::key::SortKey,
};

/// The longest list of one cell. The time for each value grows with k, and quickselect's does not.
const MAX_LIST_LEN: usize = 128;
/// Two lists of the usual 16 keys for so many cells take 16 KiB, and stay in a first-level cache.
const SLAB_CELLS: usize = 128;

/// How many rows of a vector of cells are sorted in registers. No list is shorter.
const BLOCK_ROWS: usize = 16;

/// One key for each cell of a slab.
#[derive(Clone, Copy)]
#[repr(align(64))]
struct Row<K>([K; SLAB_CELLS]);

/// The greatest keys of each cell of a slab, in descending order, and its number of valid values.
#[derive(Clone)]
struct TopKeys<K> {
    keys: Vec<Row<K>>,
    valid: Row<u32>,
}

impl Selection<'_> {
    /// The length of the lists that hold every rank which may be asked of `table`. `None` if they would
    /// be too slow, or take too much memory.
    pub fn list_len(&self, table: &WindowTable) -> Option<usize> {
        let offsets = table.window.elements();
        let rows = table.members.iter().map(Vec::len).max()? as u64 * offsets;
        let deepest = |valid| {
            let each = self.quantiles.statistics.iter();
            each.map(move |statistic| self.position(statistic, valid).1[1] as usize)
        };
        let k = ((1..=rows).flat_map(deepest).max()? + 1).next_power_of_two().max(BLOCK_ROWS);
        let list_bytes = (k + 2) * SLAB_CELLS * self.decoder.key_bytes();
        (k <= MAX_LIST_LEN && (offsets as usize + 2) * list_bytes <= self.work_bytes).then_some(k)
    }

    /// Writes the quantiles and the counts of `table`. `k` is its [`list_len`](Self::list_len).
    pub fn finish_windows<K: SortKey>(
        &self,
        table: &WindowTable,
        k: usize,
        writer: &mut ResultWriter,
    ) -> Result<(), Error> {
        let WindowTable { rows, len: steps, window, members } = *table;
        let (width, group_cells) = (self.decoder.element_bytes(), self.cells.count / members.len());
        let row_cells = rows[0].len() / width;
        let mut queries = ResultQueries::new(self, writer);
        let mut merged = TopKeys { keys: vec![Row([K::MISSING; _]); k], valid: Row([0; _]) };
        let (mut spare, mut lists) =
            (merged.clone(), vec![merged.clone(); window.elements() as usize]);
        let all_series = rows.chunks(steps).enumerate();
        let slabs = |series| (0..row_cells).step_by(SLAB_CELLS).map(move |start| (series, start));
        for ((number, series), start) in all_series.flat_map(slabs) {
            let (len, mut previous) = (SLAB_CELLS.min(row_cells - start), &[][..]);
            let row = |at: usize| {
                // The next group usually needs the next row.
                prefetch(series[(at + 1).min(steps - 1)], start * width, len * width);
                &series[at][start * width..]
            };
            for (group, own) in members.iter().enumerate() {
                Cancellation::check()?;
                let follows = own.iter().copied().eq(previous.iter().map(|at| at + 1));
                let kept = if follows && group > 0 { lists.len() - 1 } else { 0 };
                lists.rotate_left(1);
                for (offset, list) in (0..).zip(&mut lists).skip(kept) {
                    let places =
                        own.iter().filter_map(|at| (at + offset).checked_sub(window.before));
                    let places = places.map(|at| at as usize).filter(|&at| at < steps);
                    self.fill(list, &mut spare, places.map(row), len);
                }
                merged.copy_from(&lists[0]);
                vectorised!(self.decoder.isa, |_simd| for list in &lists[1..] {
                    merged.merge(list);
                });
                let first_cell = group * group_cells + number * row_cells + start;
                for (cell, &valid) in merged.valid.0[..len].iter().enumerate() {
                    let ranked = |rank: u64| Some(merged.keys.get(rank as usize)?.0[cell]);
                    let keys_at = |_, [a, b]: [u64; 2]| Some([ranked(a)?, ranked(b)?]);
                    queries.answer(first_cell + cell, valid.into(), keys_at)?;
                }
                previous = own;
            }
        }
        Ok(())
    }

    /// Makes `list` that of the first `len` elements of these `rows`.
    fn fill<'a, K: SortKey>(
        &self,
        list: &mut TopKeys<K>,
        spare: &mut TopKeys<K>,
        rows: impl Iterator<Item = &'a [u8]>,
        len: usize,
    ) {
        let mut rows = rows.peekable();
        let mut sort_next = |into: &mut TopKeys<K>| {
            for Row(keys) in &mut into.keys {
                match rows.next() {
                    Some(row) => self.decoder.keys(row, &mut keys[..len]),
                    None => keys.fill(K::MISSING),
                }
            }
            vectorised!(self.decoder.isa, |_simd| into.sort());
            rows.peek().is_some()
        };
        let mut has_more = sort_next(list);
        while has_more {
            has_more = sort_next(spare);
            vectorised!(self.decoder.isa, |_simd| list.merge(spare));
        }
    }
}

impl<K: SortKey> TopKeys<K> {
    fn copy_from(&mut self, other: &Self) {
        self.keys.copy_from_slice(&other.keys);
        self.valid = other.valid;
    }

    /// Counts and sorts keys that are in any order.
    #[inline(always)]
    fn sort(&mut self) {
        let mut valid = [0; SLAB_CELLS];
        for row in &self.keys {
            for (valid, &key) in valid.iter_mut().zip(&row.0) {
                *valid += u32::from(key != K::MISSING);
            }
        }
        self.valid = Row(valid);
        in_registers::<K, true>(&mut self.keys);
        for power in BLOCK_ROWS.ilog2()..self.keys.len().ilog2() {
            for pair in self.keys.chunks_exact_mut(2 << power) {
                let (upper, lower) = pair.split_at_mut(1 << power);
                for (upper, lower) in upper.iter_mut().zip(lower.iter_mut().rev()) {
                    upper.order(lower);
                }
                sort_bitonic(upper);
                sort_bitonic(lower);
            }
        }
    }

    /// Keeps the greatest of its own keys and those of `other`.
    #[inline(always)]
    fn merge(&mut self, other: &Self) {
        for (valid, more) in self.valid.0.iter_mut().zip(&other.valid.0) {
            *valid += more;
        }
        for (own, other) in self.keys.iter_mut().zip(other.keys.iter().rev()) {
            for (own, other) in own.vectors().zip(other.0.as_chunks::<LANES>().0) {
                order(own, &mut { *other });
            }
        }
        sort_bitonic(&mut self.keys);
    }
}

/// Sorts columns that change direction at most once. Their length is a power of two.
#[inline(always)]
fn sort_bitonic<K: SortKey>(rows: &mut [Row<K>]) {
    for power in (BLOCK_ROWS.ilog2()..rows.len().ilog2()).rev() {
        for pair in rows.chunks_exact_mut(2 << power) {
            let (upper, lower) = pair.split_at_mut(1 << power);
            for (upper, lower) in upper.iter_mut().zip(lower) {
                upper.order(lower);
            }
        }
    }
    in_registers::<K, false>(rows);
}

/// Sorts the columns of each block of `rows`, which are bitonic unless they `ARE_UNSORTED`.
#[inline(always)]
fn in_registers<K: SortKey, const ARE_UNSORTED: bool>(rows: &mut [Row<K>]) {
    for block in rows.as_chunks_mut::<BLOCK_ROWS>().0 {
        // The compiler vectorises this loop, once the network in it is unrolled.
        for cell in 0..SLAB_CELLS {
            let mut column = [K::MISSING; BLOCK_ROWS];
            for (key, row) in column.iter_mut().zip(&*block) {
                *key = row.0[cell];
            }
            if ARE_UNSORTED {
                order_pairs::<K, 1>(&mut column);
                order_pairs::<K, 3>(&mut column);
                order_pairs::<K, 1>(&mut column);
                order_pairs::<K, 7>(&mut column);
                order_pairs::<K, 2>(&mut column);
                order_pairs::<K, 1>(&mut column);
                order_pairs::<K, 15>(&mut column);
            } else {
                order_pairs::<K, 8>(&mut column);
            }
            order_pairs::<K, 4>(&mut column);
            order_pairs::<K, 2>(&mut column);
            order_pairs::<K, 1>(&mut column);
            for (key, row) in column.iter().zip(&mut *block) {
                row.0[cell] = *key;
            }
        }
    }
}

/// One layer of a network: orders each pair of keys whose places differ in the bits of `MASK`.
#[inline(always)]
fn order_pairs<K: SortKey, const MASK: usize>(column: &mut [K; BLOCK_ROWS]) {
    let before = *column;
    for (at, key) in column.iter_mut().enumerate() {
        let (own, other) = (before[at], before[at ^ MASK]);
        *key = if at < at ^ MASK { own.max(other) } else { own.min(other) };
    }
}

impl<K: SortKey> Row<K> {
    #[inline(always)]
    fn vectors(&mut self) -> impl Iterator<Item = &mut Lanes<K>> {
        self.0.as_chunks_mut().0.iter_mut()
    }

    /// Keeps each cell's greater key, and leaves its lesser one in `lower`.
    #[inline(always)]
    fn order(&mut self, lower: &mut Self) {
        for (upper, lower) in self.vectors().zip(lower.vectors()) {
            order(upper, lower);
        }
    }
}

/// Like [`Row::order`]. Both vectors are loaded first, or the compiler would fear that they overlap.
#[inline(always)]
fn order<K: SortKey>(upper: &mut Lanes<K>, lower: &mut Lanes<K>) {
    let (mut greater, mut lesser) = (*upper, *lower);
    for (greater, lesser) in greater.iter_mut().zip(&mut lesser) {
        (*greater, *lesser) = ((*greater).max(*lesser), (*greater).min(*lesser));
    }
    (*upper, *lower) = (greater, lesser);
}
