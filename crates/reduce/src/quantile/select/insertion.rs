//! Selection in a tail of short columns that are in memory as a table (journal 133).
//!
//! Each cell keeps its k greatest keys in order, and each row is inserted into those lists with
//! `min` and `max`. That takes no branches and no transposition, and serves 16 cells at once.

use super::{RankQueries, ResultQueries, Selection};
use crate::{
    Error,
    output::ResultWriter,
    quantile::{Quantiles, top_k},
    simd::{LANES, Lanes, prefetch, vectorised},
    values::key::SortKey,
};

/// The longest list of one cell. The time for each value grows with k, and quickselect's does not.
const MAX_LIST_BYTES: usize = 256;
/// The lists of so many cells take at most 32 KiB, and stay in a first-level cache.
const SLAB_CELLS: usize = 128;
/// So many rows are inserted in one pass over a list.
const ROWS_AT_ONCE: usize = 4;

/// The k that insertion needs for columns of so many `rows`. `None` if it would be too slow.
pub(in crate::quantile) fn list_len(
    quantiles: &Quantiles,
    rows: usize,
    key_bytes: usize,
) -> Option<usize> {
    let k = top_k::k_for(quantiles.band.bottom, rows);
    (quantiles.are_in_a_tail && (1..=MAX_LIST_BYTES / key_bytes).contains(&k)).then_some(k)
}

impl Selection<'_> {
    /// Writes the quantiles and the counts of `table`, whose rows have an element for each cell.
    /// `k` is its [`list_len`].
    pub fn finish_table<K: SortKey>(
        &self,
        table: &[&[u8]],
        k: usize,
        writer: &mut ResultWriter,
    ) -> Result<(), Error> {
        let (count, width) = (self.cells.count, self.decoder.element_bytes());
        let mut queries = ResultQueries { selection: self, writer };
        let mut lists = vec![[K::MISSING; LANES]; k * count.min(SLAB_CELLS).div_ceil(LANES)];
        for start in (0..count).step_by(SLAB_CELLS) {
            let len = SLAB_CELLS.min(count - start);
            let mut valid = [0_u32; SLAB_CELLS];
            let mut keys = [[K::MISSING; SLAB_CELLS]; ROWS_AT_ONCE];
            lists.fill([K::MISSING; LANES]);
            let mut ahead = table.iter().skip(2 * ROWS_AT_ONCE);
            for rows in table.chunks(ROWS_AT_ONCE) {
                for row in ahead.by_ref().take(ROWS_AT_ONCE) {
                    prefetch(row, start * width, len * width);
                }
                let mut rows = rows.iter();
                for keys in &mut keys {
                    match rows.next() {
                        Some(row) => self.decoder.keys(&row[start * width..], &mut keys[..len]),
                        None => keys.fill(K::MISSING),
                    }
                }
                let lists = &mut lists[..k * len.div_ceil(LANES)];
                vectorised!(self.decoder.isa, |_simd| insert(&keys, lists, k, &mut valid));
            }
            for (cell, &valid) in valid[..len].iter().enumerate() {
                let list = &lists[cell / LANES * k..][..k];
                let ranked = |rank: u64| Some(list.get(rank as usize)?[cell % LANES]);
                let keys_at = |_, [a, b]: [u64; 2]| Some([ranked(a)?, ranked(b)?]);
                queries.answer(start + cell, valid.into(), keys_at)?;
            }
        }
        Ok(())
    }
}

/// Inserts `rows` into the descending `lists` of `k` keys, and counts the `valid` keys.
#[inline(always)]
fn insert<K: SortKey>(
    rows: &[[K; SLAB_CELLS]; ROWS_AT_ONCE],
    lists: &mut [Lanes<K>],
    k: usize,
    valid: &mut [u32; SLAB_CELLS],
) {
    for row in rows {
        for (valid, &key) in valid.iter_mut().zip(row) {
            *valid += u32::from(key != K::MISSING);
        }
    }
    for (vector, list) in lists.chunks_exact_mut(k).enumerate() {
        let mut carried = [[K::MISSING; LANES]; ROWS_AT_ONCE];
        for (carried, row) in carried.iter_mut().zip(rows) {
            *carried = row.as_chunks().0[vector];
        }
        for place in list {
            let mut kept = *place;
            for carried in &mut carried {
                for (kept, carried) in kept.iter_mut().zip(carried) {
                    (*kept, *carried) = ((*kept).max(*carried), (*kept).min(*carried));
                }
            }
            *place = kept;
        }
    }
}
