//! Selection that holds no values: each pass over the blocks fixes one more byte of every answer.
//!
//! It is for cells too long for memory, and for spill that columns would read too many times.

use std::ops::Range;

use super::{
    RankQueries, Selection,
    scan::{KeySink, SCAN_BYTES, Scan},
};
use crate::{Error, block::check::CheckedBlocks, layout::cells::Direction, values::key::SortKey};

/// The search for the key at one depth of one cell.
#[derive(Clone)]
struct Search {
    /// The bytes found so far.
    prefix: u64,
    /// The depth among the keys that start so. `None` if the cell does not reach that deep.
    depth: Option<u64>,
    /// How many of those keys have each next byte.
    counts: [u64; 256],
}

/// The searches of one slab: two for each question of each cell.
struct Pass<K> {
    floors: Vec<K>,
    valid: Vec<u64>,
    searches: Vec<Search>,
    per_cell: usize,
    /// The lowest bit of the byte that this pass counts.
    shift: usize,
}

fn cell_bytes(questions: usize) -> usize {
    2 * questions * size_of::<Search>() + 24
}

pub(super) fn memory_bytes(cells: usize, questions: usize) -> usize {
    SCAN_BYTES + cells * cell_bytes(questions)
}

pub(super) fn slab_cells(questions: usize, room_bytes: usize) -> usize {
    (room_bytes.saturating_sub(SCAN_BYTES) / cell_bytes(questions)).max(1)
}

impl Selection<'_> {
    pub(super) fn answer_by_radix<K: SortKey>(
        &self,
        checked: &mut CheckedBlocks,
        slab_cells: usize,
        questions: &mut impl RankQueries<K>,
    ) -> Result<(), Error> {
        for slab in self.cells.slabs(slab_cells) {
            let Pass { valid, searches, per_cell, .. } = self.search(checked, &slab, questions)?;
            for ((cell, valid), searches) in slab.zip(valid).zip(searches.chunks(per_cell)) {
                let key = |search: &Search| {
                    search
                        .depth
                        .map(|_| K::from_low_bits(search.prefix) ^ K::MISSING)
                        .filter(|&key| key <= self.ceiling(cell))
                };
                let found = |question: usize| {
                    Some([key(&searches[2 * question])?, key(&searches[2 * question + 1])?])
                };
                questions.answer(cell, valid, |question, _| found(question))?;
            }
        }
        Ok(())
    }

    fn search<K: SortKey>(
        &self,
        checked: &mut CheckedBlocks,
        slab: &Range<usize>,
        questions: &mut impl RankQueries<K>,
    ) -> Result<Pass<K>, Error> {
        let per_cell = 2 * questions.count();
        let search = Search { prefix: 0, depth: None, counts: [0; 256] };
        let mut all = Pass {
            floors: slab.clone().map(|cell| self.floor(cell)).collect(),
            valid: vec![0; slab.len()],
            searches: vec![search; slab.len() * per_cell],
            per_cell,
            shift: 0,
        };
        for byte in (0..size_of::<K>()).rev() {
            all.shift = 8 * byte;
            all.valid.fill(0);
            let mut scan = Scan::new(self.decoder, self.cells, slab.clone());
            checked.pass(|blocks| scan.blocks(blocks, &mut all))?;
            let over = scan.over.finish();
            for ((searches, &valid), over) in
                all.searches.chunks_mut(per_cell).zip(&all.valid).zip(over)
            {
                for (index, search) in searches.iter_mut().enumerate() {
                    if byte + 1 == size_of::<K>() && valid > 0 {
                        search.depth =
                            questions.depths(index / 2, valid)[index % 2].checked_sub(over);
                    }
                    search.descend();
                }
            }
        }
        Ok(all)
    }
}

impl Search {
    /// Fixes the next byte of the prefix from a pass's counts, and clears them.
    fn descend(&mut self) {
        let counts = std::mem::replace(&mut self.counts, [0; 256]);
        let Some(mut depth) = self.depth.take() else { return };
        for (byte, &count) in counts.iter().enumerate().rev() {
            if depth < count {
                (self.prefix, self.depth) = (self.prefix << 8 | byte as u64, Some(depth));
                return;
            }
            depth -= count;
        }
    }
}

impl<K: SortKey> KeySink<K> for Pass<K> {
    fn take(&mut self, first: usize, direction: Direction, keys: &[K]) {
        for (index, &key) in keys.iter().enumerate() {
            let cell = direction.advance(first, index);
            self.valid[cell] += u64::from(key != K::MISSING);
            // With its sign flipped, a key sorts as an unsigned number does.
            let unsigned = (key ^ K::MISSING).as_() & u64::MAX >> (64 - 8 * size_of::<K>());
            let (start, is_kept) = (unsigned >> self.shift, key > self.floors[cell]);
            for search in &mut self.searches[cell * self.per_cell..][..self.per_cell] {
                if is_kept && start >> 8 == search.prefix {
                    search.counts[start as usize % 256] += 1;
                }
            }
        }
    }

    fn take_sieved(&mut self, cells: Range<usize>, places: &[u32], keys: &[K]) {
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
