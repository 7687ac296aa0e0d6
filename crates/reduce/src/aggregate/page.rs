//! Pages: the packed accumulators of 64 consecutive cells, in a block or in a reader's memory.
//!
//! ```text
//!   page   number (4 bytes) │ length (4 bytes) │ a column of counts │ what each accumulator encodes
//! ```
//!
//! Pages follow each other by ascending number. One whose cells have had no valid value is left out.

use super::{
    BAD_STATE,
    column::{PAGE_CELLS, take_bytes},
};
use crate::Error;

pub(super) const HEADER_BYTES: usize = 8;

/// One encoded page.
#[derive(Clone, Copy)]
pub(super) struct Page<'a> {
    /// The first of the page's cells in its tile.
    pub first_cell: usize,
    /// The whole page, with its header.
    pub bytes: &'a [u8],
}

impl<'a> Page<'a> {
    /// Takes a page from the start of `pages`.
    pub fn take(pages: &mut &'a [u8]) -> Result<Self, Error> {
        let header = &mut &**pages;
        let [number, len] = [take_bytes(header)?, take_bytes(header)?].map(u32::from_le_bytes);
        let bytes = pages.split_off(..HEADER_BYTES + len as usize);
        let Some(bytes) = bytes else { return Err(BAD_STATE) };
        Ok(Self { first_cell: number as usize * PAGE_CELLS, bytes })
    }

    /// Each of `pages`, which this process has written.
    pub fn each(mut pages: &'a [u8]) -> impl Iterator<Item = Self> {
        std::iter::from_fn(move || {
            (!pages.is_empty()).then(|| Self::take(&mut pages).expect("the pages are intact"))
        })
    }

    /// Appends a page to `pages`, whose columns `put_columns` appends.
    pub fn put(first_cell: usize, pages: &mut Vec<u8>, put_columns: impl FnOnce(&mut Vec<u8>)) {
        pages.extend([((first_cell / PAGE_CELLS) as u32).to_le_bytes(), [0; 4]].as_flattened());
        let start = pages.len();
        put_columns(pages);
        let len = (pages.len() - start) as u32;
        pages[start - 4..start].copy_from_slice(&len.to_le_bytes());
    }

    pub fn columns(self) -> &'a [u8] {
        &self.bytes[HEADER_BYTES..]
    }
}
