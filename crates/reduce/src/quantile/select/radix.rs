//! Most-significant-digit radix selection, which holds no values: each pass over the blocks makes a
//! histogram that fixes one more byte of every wanted key.
//!
//! It is used for cells too long for memory, and for spill that columns would read too many times.

use std::ops::Range;

use super::{
    RankQueries, Selection,
    scan::{KeyScan, KeySink, SCAN_BYTES},
};
use crate::{Error, block::check::CheckedBlocks, layout::cells::Direction, values::key::SortKey};

/// The search for the key at one rank of one cell.
#[derive(Clone)]
struct RadixSearch {
    /// The leading bytes of the key that have been found so far.
    prefix: u64,
    /// The key's rank from the top, among the keys that begin with `prefix`. `None` if the cell
    /// does not have that many keys.
    rank_from_top: Option<u64>,
    /// A histogram of the next byte of the keys that begin with `prefix`.
    counts: [u64; 256],
}

/// The searches of one slab of cells: two for each query of each cell.
struct RadixPass<K> {
    lower_bounds: Vec<K>,
    valid: Vec<u64>,
    searches: Vec<RadixSearch>,
    per_cell: usize,
    /// The lowest bit of the byte that this pass counts.
    shift: usize,
}

fn cell_bytes(queries: usize) -> usize {
    2 * queries * size_of::<RadixSearch>() + 24
}

pub(super) fn memory_bytes(cells: usize, queries: usize) -> usize {
    SCAN_BYTES + cells * cell_bytes(queries)
}

pub(super) fn slab_cells(queries: usize, work_bytes: usize) -> usize {
    (work_bytes.saturating_sub(SCAN_BYTES) / cell_bytes(queries)).max(1)
}

impl Selection<'_> {
    pub(super) fn answer_by_radix<K: SortKey>(
        &self,
        checked: &mut CheckedBlocks,
        slab_cells: usize,
        queries: &mut impl RankQueries<K>,
    ) -> Result<(), Error> {
        for slab in self.cells.slabs(slab_cells) {
            let RadixPass { valid, searches, per_cell, .. } =
                self.search(checked, &slab, queries)?;
            for ((cell, valid), searches) in slab.zip(valid).zip(searches.chunks(per_cell)) {
                let key = |search: &RadixSearch| {
                    search
                        .rank_from_top
                        .map(|_| K::from_low_bits(search.prefix) ^ K::MISSING)
                        .filter(|&key| key <= self.upper(cell))
                };
                let found = |query: usize| {
                    Some([key(&searches[2 * query])?, key(&searches[2 * query + 1])?])
                };
                queries.answer(cell, valid, |query, _| found(query))?;
            }
        }
        Ok(())
    }

    fn search<K: SortKey>(
        &self,
        checked: &mut CheckedBlocks,
        slab: &Range<usize>,
        queries: &mut impl RankQueries<K>,
    ) -> Result<RadixPass<K>, Error> {
        let per_cell = 2 * queries.count();
        let search = RadixSearch { prefix: 0, rank_from_top: None, counts: [0; 256] };
        let mut all = RadixPass {
            lower_bounds: slab.clone().map(|cell| self.lower(cell)).collect(),
            valid: vec![0; slab.len()],
            searches: vec![search; slab.len() * per_cell],
            per_cell,
            shift: 0,
        };
        for byte in (0..size_of::<K>()).rev() {
            all.shift = 8 * byte;
            all.valid.fill(0);
            let mut scan = KeyScan::new(self.decoder, self.cells, slab.clone());
            checked.pass(|blocks| scan.blocks(blocks, &mut all))?;
            let above = scan.above.finish();
            for ((searches, &valid), above) in
                all.searches.chunks_mut(per_cell).zip(&all.valid).zip(above)
            {
                for (index, search) in searches.iter_mut().enumerate() {
                    if byte + 1 == size_of::<K>() && valid > 0 {
                        search.rank_from_top =
                            queries.ranks_from_top(index / 2, valid)[index % 2].checked_sub(above);
                    }
                    search.descend();
                }
            }
        }
        Ok(all)
    }
}

impl RadixSearch {
    /// Extends the prefix by one byte from the histogram, and clears the histogram.
    fn descend(&mut self) {
        let counts = std::mem::replace(&mut self.counts, [0; 256]);
        let Some(mut rank_from_top) = self.rank_from_top.take() else { return };
        for (byte, &count) in counts.iter().enumerate().rev() {
            if rank_from_top < count {
                (self.prefix, self.rank_from_top) =
                    (self.prefix << 8 | byte as u64, Some(rank_from_top));
                return;
            }
            rank_from_top -= count;
        }
    }
}

impl<K: SortKey> KeySink<K> for RadixPass<K> {
    fn take(&mut self, first: usize, direction: Direction, keys: &[K]) {
        for (index, &key) in keys.iter().enumerate() {
            let cell = direction.advance(first, index);
            self.valid[cell] += u64::from(key != K::MISSING);
            // With its sign flipped, a key sorts as an unsigned number does.
            let unsigned = (key ^ K::MISSING).as_() & u64::MAX >> (64 - 8 * size_of::<K>());
            let (start, is_kept) = (unsigned >> self.shift, key > self.lower_bounds[cell]);
            for search in &mut self.searches[cell * self.per_cell..][..self.per_cell] {
                if is_kept && start >> 8 == search.prefix {
                    search.counts[start as usize % 256] += 1;
                }
            }
        }
    }

    fn take_filtered(&mut self, cells: Range<usize>, places: &[u32], keys: &[K]) {
        self.valid[cells.clone()].iter_mut().for_each(|valid| *valid += 1);
        for (&place, &key) in places.iter().zip(keys) {
            self.valid[cells.start + place as usize] -= 1;
            self.take(cells.start + place as usize, Direction::Along, &[key]);
        }
    }

    fn count_unseen(&mut self, cell: usize, count: u64) {
        self.valid[cell] = super::add_untrusted(self.valid[cell], count);
    }
}
