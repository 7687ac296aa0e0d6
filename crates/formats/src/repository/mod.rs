//! An [Icechunk repository](https://icechunk.io/en/stable/spec/) of format 2 as DEST (journal 1580).
//!
//! ```text
//!   owners write chunks/ID ► sub-shuffles commit ► the final check ► manifests/ ► a snapshot ► the head
//!                                                                    result.rs    commit.rs
//! ```
//!
//! **Invariant.** The head only ever names snapshots whose files are all durable, and it is replaced only
//! by one that was made from it. So a reader sees whole results, and no commit is lost.

mod audit;
mod commit;
mod comparison;
mod digests;
mod displaced;
mod displaced_heads;
mod edit;
mod file;
#[cfg(test)]
mod fuzz;
mod last_run;
mod listing;
mod merge;
mod node;
mod protection;
mod rechunked;
mod references;
mod replaced_files;
mod result;
mod same_values;
mod spare_links;
mod tip;
mod verify;

use gridshift_storage::{BOOKKEEPING, Destination, Error, RepositoryFiles};

pub use self::{
    listing::{ListedChunk, SnapshotListing},
    result::RunSnapshot,
};

/// The branch that Gridshift commits to.
const BRANCH: &str = "main";
/// The folder of the bookkeeping whose records outlast a garbage collection.
const RECORDS: &str = "contents";

/// The key of Gridshift's record of the Icechunk file `id`, in a `folder` of the bookkeeping.
fn record_key(folder: &str, id: [u8; 12]) -> String {
    let [first, second] = [&id[..6], &id[6..]]
        .map(|half| half.iter().fold(0, |number, &byte| number << 8 | u64::from(byte)));
    format!("{BOOKKEEPING}/{folder}/{first:012x}.{second:012x}")
}

/// A DEST that is, or is to be, an Icechunk repository.
#[derive(Clone, Copy)]
pub struct Repository<'a> {
    dest: &'a Destination,
    files: RepositoryFiles<'a>,
}

impl<'a> Repository<'a> {
    /// `None` if `dest` is plain Zarr.
    pub fn of(dest: &'a Destination) -> Option<Self> {
        Some(Self { dest, files: dest.repository()? })
    }

    /// How many manifests are in memory at once.
    fn concurrency(self) -> usize {
        if self.dest.location().is_confined() { 2 } else { 16 }
    }

    fn refusal(self, problem: impl Into<String>) -> Error {
        Error::Occupied { dest: self.dest.location().clone(), problem: problem.into() }
    }

    fn damaged(self, key: &str, problem: impl std::fmt::Display) -> Error {
        let problem = format!("{:.300}", problem.to_string());
        Error::DamagedResult { object: self.dest.location().join(key), problem }
    }
}
