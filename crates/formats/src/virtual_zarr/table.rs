//! The table of one job's references to one array, as it lies in CLUSTER.
//!
//! ```text
//!   FOLDER/0, FOLDER/1, …      parts of 65,536 rows, one row for each chunk in C order
//!   a part:   page │ page │ … │ inline chunks         all pages of a part have one length
//!   a page:   checksum │ its targets │ 256 rows │ padding
//! ```
//!
//! So a reader finds any row with one short request, and the plan holds one number for each part.

use std::ops::Range;

use gridshift_grid::{
    Region,
    index::{length, ravel},
};
use gridshift_storage::{Location, Version};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub(super) const PAGE_ROWS: usize = 256;
pub(super) const PART_PAGES: usize = 256;
const CHECKSUM_BYTES: usize = 8;

/// Where a table lies, and what it covers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Table {
    pub folder: Location,
    /// The numbers of the stored chunks that have rows, on each axis.
    pub chunks: Region,
    /// The length of a page in each part.
    pub page_bytes: Vec<u32>,
    /// For each store that has targets, a folder that holds them all.
    pub roots: Vec<Location>,
    /// A hash of all parts. Two jobs of one request read the same bytes if theirs are equal.
    pub digest: u128,
}

/// An object that some rows of a page point into.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum PageTarget<'a> {
    /// An object of the source itself. One that is never rewritten has no version.
    Own { key: &'a str, version: Option<Version> },
    /// An object under one of the table's roots.
    Foreign { address: &'a str, version: Version },
    /// The bytes that follow the pages of this part, and a hash of the one chunk that is meant.
    Inline { version: Version },
    /// A zip file that is the source itself, and the CRC-32 of the one member that is meant.
    Member { key: &'a str, version: Option<Version>, checksum: u32 },
}

/// The number of a page's target, and the chunk's range there unless it is the whole object.
pub(super) type Row = Option<(u8, Option<Range<u64>>)>;

impl Table {
    /// The number of the page and of the row that the chunk with this `index` has.
    pub fn locate(&self, index: &[u64]) -> Option<(usize, usize)> {
        let axes = || index.iter().zip(&self.chunks.0);
        let number = || ravel(axes().map(|(at, all)| (at - all.start, length(all)))) as usize;
        let number = axes().all(|(at, all)| all.contains(at)).then(number)?;
        Some((number / PAGE_ROWS, number % PAGE_ROWS))
    }

    /// How many pages the table has.
    pub fn pages(&self) -> usize {
        self.chunks.elements().div_ceil(PAGE_ROWS as u64) as usize
    }

    /// The key of the part that holds `page`, and the page's range there.
    pub fn place_of(&self, page: usize) -> (String, Range<u64>) {
        let (part, page_bytes) = (page / PART_PAGES, u64::from(self.page_bytes[page / PART_PAGES]));
        let start = (page % PART_PAGES) as u64 * page_bytes;
        (part.to_string(), start..start + page_bytes)
    }

    /// Where the inline chunks begin in the part that holds `page`.
    pub fn inline_start(&self, page: usize) -> u64 {
        let part = page / PART_PAGES;
        let pages = self.pages() - part * PART_PAGES;
        pages.min(PART_PAGES) as u64 * u64::from(self.page_bytes[part])
    }
}

/// A page that is yet to be [sealed](seal).
pub(super) fn encode(targets: &[PageTarget], rows: &[Row]) -> Vec<u8> {
    postcard::to_extend(&(targets, rows), vec![0; CHECKSUM_BYTES]).expect("a page is plain data")
}

/// Pads the `page` with this `number`, and gives it its checksum.
pub(super) fn seal(page: &mut Vec<u8>, number: usize, page_bytes: usize) {
    page.resize(page_bytes, 0);
    let checksum = xxh3_64_with_seed(&page[CHECKSUM_BYTES..], number as u64);
    page[..CHECKSUM_BYTES].copy_from_slice(&checksum.to_le_bytes());
}

/// Whether `page` is what was sealed under this `number`.
pub(super) fn is_intact(page: &[u8], number: usize) -> bool {
    page.split_first_chunk().is_some_and(|(checksum, rest)| {
        u64::from_le_bytes(*checksum) == xxh3_64_with_seed(rest, number as u64)
    })
}

/// The objects that the rows of `page` point into, or `None` if it is malformed.
pub(super) fn targets(page: &[u8]) -> Option<Vec<PageTarget<'_>>> {
    Some(postcard::take_from_bytes(page.get(CHECKSUM_BYTES..)?).ok()?.0)
}

/// A row's target, and its range there. `None` for an absent chunk.
pub(super) type Found<'a> = Option<(PageTarget<'a>, Option<Range<u64>>)>;

/// The row with this `number`, or `None` if the `page` is malformed. This allocates nothing.
pub(super) fn find(page: &[u8], number: usize) -> Option<Found<'_>> {
    /// The item `wanted` of the list that `bytes` begin with, and what follows the list.
    fn item<'a, T: Deserialize<'a>>(
        bytes: &'a [u8],
        wanted: usize,
    ) -> Option<(Option<T>, &'a [u8])> {
        let (count, mut rest): (usize, _) = postcard::take_from_bytes(bytes).ok()?;
        let mut found = None;
        for at in 0..count {
            let item;
            (item, rest) = postcard::take_from_bytes(rest).ok()?;
            found = if at == wanted { Some(item) } else { found };
        }
        Some((found, rest))
    }
    let targets = page.get(CHECKSUM_BYTES..)?;
    let (_, rows) = item::<PageTarget>(targets, 0)?;
    let Some((target, range)) = item::<Row>(rows, number)?.0? else { return Some(None) };
    let target = item(targets, target.into())?.0?;
    range.as_ref().is_none_or(|range| range.start < range.end).then_some(Some((target, range)))
}
