//! The partial of a high or low quantile: each cell's greatest keys, and its count.
//!
//! The top k of a union lie among the top k of its parts, so tails merge in any order. A value
//! that lay above a ceiling, and was only counted, keeps its place in the tail as the greatest key
//! of all. No answer is taken from there, since ceilings only fall.

use bytemuck::{Pod, Zeroable};

use crate::{
    Error,
    values::key::{SortKey, unaligned},
};

/// One for each cell, in a partial's tail index.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Entry {
    /// Valid values that are not in the tail.
    pub unseen: u64,
    /// Where its keys end, and the next cell's begin.
    pub end: u64,
}

/// How many of a cell's greatest keys can matter, whatever its count of valid values turns out to be.
pub(super) fn depth(share: f64, rows: usize) -> usize {
    // No method reaches more than two and a half ranks beyond the share.
    rows.min((share * rows as f64).ceil() as usize + 3)
}

/// A cell's count of unseen values, and the bytes of its keys.
pub(super) fn of_cell<'a, K: SortKey>(
    index: &[u8],
    keys: &'a [u8],
    cell: usize,
) -> Result<(u64, &'a [u8]), Error> {
    let entry = |cell: usize| unaligned::<Entry>(index.get(cell * size_of::<Entry>()..)?).next();
    let offset = |entry: Entry| (entry.end as usize).checked_mul(size_of::<K>());
    let tail = || {
        let start = if cell == 0 { 0 } else { offset(entry(cell - 1)?)? };
        let own = entry(cell)?;
        Some((own.unseen, keys.get(start..offset(own)?)?))
    };
    tail().ok_or(Error::Malformed("a cell's tail lies outside it"))
}
