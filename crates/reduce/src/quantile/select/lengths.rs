//! Counting the keys of each cell, so that columns need be no longer than the longest.
//!
//! Bounds leave a cell a small part of its values. Where memory is short, one pass that counts them
//! saves the many that columns with room for all values would take (journal 1402).

use std::ops::Range;

use super::{
    Selection, add_untrusted,
    bits::BitCounts,
    columns,
    scan::{KeyScan, KeySink, SCAN_BYTES},
};
use crate::{
    Error, block::check::CheckedBlocks, layout::cells::Direction, simd::LANES, values::key::SortKey,
};

/// For each cell, the most keys that its column is given.
struct ColumnLengths<'a> {
    selection: &'a Selection<'a>,
    lengths: Vec<u64>,
}

impl Selection<'_> {
    /// Shortens the columns to what the blocks need, if full ones would leave too few cells to a pass.
    pub fn fit_columns(&mut self, checked: &mut CheckedBlocks) -> Result<(), Error> {
        let (count, is_streamed) = (self.cells.count, checked.is_streamed());
        let key_bytes = self.decoder.key_bytes();
        let fitting = columns::slab_cells(self.column_len, key_bytes, is_streamed, self.work_bytes);
        let is_short = fitting < if is_streamed { count.div_ceil(2) } else { count.min(LANES) };
        let counting_bytes = SCAN_BYTES + (count + 64) * (size_of::<u64>() + BitCounts::CELL_BYTES);
        if is_short && counting_bytes <= self.work_bytes {
            let longest = if self.decoder.has_wide_keys() {
                self.longest_column::<i64>(checked)?
            } else {
                self.longest_column::<i32>(checked)?
            };
            self.column_len = self.column_len.min(longest as usize);
        }
        Ok(())
    }

    fn longest_column<K: SortKey>(&self, checked: &mut CheckedBlocks) -> Result<u64, Error> {
        let mut sink = ColumnLengths { selection: self, lengths: vec![0; self.cells.count] };
        let mut scan = KeyScan::<K>::new(self.decoder, self.cells, 0..self.cells.count);
        checked.pass(|blocks| scan.blocks(blocks, &mut sink))?;
        Ok(sink.lengths.into_iter().max().unwrap_or(0))
    }
}

impl<K: SortKey> KeySink<K> for ColumnLengths<'_> {
    fn take(&mut self, cell: usize, direction: Direction, keys: &[K]) {
        match direction {
            Direction::Across => {
                self.lengths[cell..][..keys.len()].iter_mut().for_each(|len| *len += 1);
            }
            Direction::Along => self.lengths[cell] += keys.len() as u64,
        }
    }

    fn take_filtered(&mut self, cells: Range<usize>, places: &[u32], keys: &[K]) {
        for &place in &places[..keys.len()] {
            self.lengths[cells.start + place as usize] += 1;
        }
    }

    fn count_ties(&mut self, cell: usize, key: K, count: u64) -> bool {
        if key.predecessor() > self.selection.lower(cell) {
            self.lengths[cell] = add_untrusted(self.lengths[cell], count);
        }
        true
    }

    fn count_unseen(&mut self, _cell: usize, _count: u64) {}
}
