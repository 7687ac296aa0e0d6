//! The compacted form of a high or low quantile: each cell's k greatest keys, and its count.
//!
//! The top k of a union lie among the top k of its parts, so compacted blocks merge in any order.
//! A value that lay above an upper bound, and was only counted, keeps its place in the top k as the
//! greatest possible key. No result is taken from there, since upper bounds only fall.

use bytemuck::{Pod, Zeroable};

use crate::{
    Error,
    values::key::{SortKey, unaligned},
};

/// One cell's entry in the index of a compacted block.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct TopKEntry {
    /// The number of the cell's valid values that are not among its top k.
    pub unseen: u64,
    /// The position at which the cell's keys end, and the next cell's begin.
    pub end: u64,
}

/// The k that is enough for a quantile with `share` of at most `rows` values above it, however many
/// of them turn out to be valid.
pub(super) fn k_for(share: f64, rows: usize) -> usize {
    // No method reaches more than two and a half ranks beyond the share.
    rows.min((share * rows as f64).ceil() as usize + 3)
}

/// Returns the number of a cell's valid values outside its top k, and the bytes of its top k.
pub(super) fn of_cell<'a, K: SortKey>(
    index: &[u8],
    keys: &'a [u8],
    cell: usize,
) -> Result<(u64, &'a [u8]), Error> {
    let entry =
        |cell: usize| unaligned::<TopKEntry>(index.get(cell * size_of::<TopKEntry>()..)?).next();
    let offset = |entry: TopKEntry| (entry.end as usize).checked_mul(size_of::<K>());
    let top_keys = || {
        let start = if cell == 0 { 0 } else { offset(entry(cell - 1)?)? };
        let own = entry(cell)?;
        Some((own.unseen, keys.get(start..offset(own)?)?))
    };
    top_keys().ok_or(Error::Malformed("a cell's top-k keys lie outside it"))
}
