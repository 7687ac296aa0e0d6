//! The compacted form of a quantile: for each cell, the keys that can still matter, and its counts.
//!
//! Compaction keeps each cell's k greatest keys, for a high or low quantile. The top k of a union
//! lie among the top k of its parts, so compacted blocks merge in any order. *Pruning* keeps the keys
//! between a cell's new bounds, for any quantile (journal 116). Either way, a value that lay above
//! an upper bound is only counted. No result is taken from there, since upper bounds only fall.

use bytemuck::{Pod, Zeroable, bytes_of, cast_slice};

use crate::{
    Error,
    block::{BlockBuilder, append},
    values::key::{SortKey, unaligned},
};

/// One cell's entry in the index of a compacted block.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct TopKEntry {
    /// The number of the cell's valid values that are not among its keys.
    pub unseen: u64,
    /// How many of the `unseen` values lie above an upper bound.
    pub above: u64,
    /// How many of the `unseen` values equal the cell's last key, as the dry hours of rain do.
    pub ties: u64,
    /// The position at which the cell's keys end, and the next cell's begin.
    pub end: u64,
}

/// Writes the two sections of a compacted block, cell by cell: an index, and the keys.
pub(super) struct TopKWriter<'a> {
    builder: BlockBuilder<'a>,
    cells: usize,
    cells_done: usize,
    key_bytes: usize,
}

impl<'a> TopKWriter<'a> {
    pub fn new(builder: BlockBuilder<'a>, cells: usize) -> Self {
        Self { builder, cells, cells_done: 0, key_bytes: 0 }
    }

    /// Adds the next cell, which has so many `valid` values. `None` if its `keys` do not fit, or if
    /// they are more than that.
    pub fn push<K: SortKey>(
        &mut self,
        keys: &[K],
        valid: u64,
        above: u64,
        ties: u64,
    ) -> Option<()> {
        let (index, all_keys) =
            self.builder.rest().split_at_mut_checked(self.cells * size_of::<TopKEntry>())?;
        self.key_bytes += append(&mut &mut all_keys[self.key_bytes..], cast_slice(keys))?;
        let (unseen, end) =
            (valid.checked_sub(keys.len() as u64)?, self.key_bytes / size_of::<K>());
        let entry = TopKEntry { unseen, above, ties, end: end as u64 };
        append(&mut &mut index[self.cells_done * size_of::<TopKEntry>()..], bytes_of(&entry))?;
        self.cells_done += 1;
        Some(())
    }

    /// Closes both sections. `None` unless all cells have been added.
    pub fn finish(mut self) -> Option<BlockBuilder<'a>> {
        (self.cells_done == self.cells).then_some(())?;
        self.builder.close_section(self.cells * size_of::<TopKEntry>())?;
        self.builder.close_section(self.key_bytes)?;
        Some(self.builder)
    }
}

/// The k that is enough for a quantile with `share` of at most `rows` values above it, however many
/// of them turn out to be valid.
pub(super) fn k_for(share: f64, rows: usize) -> usize {
    // No method reaches more than two and a half ranks beyond the share.
    rows.min((share * rows as f64).ceil() as usize + 3)
}

/// The most keys that any cell in `index` has, with its ties.
pub(super) fn max_keys(index: &[u8]) -> usize {
    let keys = unaligned::<TopKEntry>(index).scan(0, |start, entry| {
        Some(
            entry
                .end
                .saturating_sub(std::mem::replace(start, entry.end))
                .saturating_add(entry.ties),
        )
    });
    keys.max().unwrap_or(0) as usize
}

/// Returns a cell's entry, and the bytes of its keys.
pub(super) fn of_cell<'a, K: SortKey>(
    index: &[u8],
    keys: &'a [u8],
    cell: usize,
) -> Result<(TopKEntry, &'a [u8]), Error> {
    let entry =
        |cell: usize| unaligned::<TopKEntry>(index.get(cell * size_of::<TopKEntry>()..)?).next();
    let offset = |entry: TopKEntry| (entry.end as usize).checked_mul(size_of::<K>());
    let top_keys = || {
        let start = if cell == 0 { 0 } else { offset(entry(cell - 1)?)? };
        let own = entry(cell)?;
        Some((own, keys.get(start..offset(own)?)?))
    };
    top_keys().ok_or(Error::Malformed("a cell's top-k keys lie outside it"))
}
