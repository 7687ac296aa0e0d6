//! Telling an append from a correction (journal 720).
//!
//! ```text
//!   planned   │ 0 1 2 3 │ 4 5 6 7 │ 8 9 · · │            the last chunk is partly filled
//!   appended  │ 0 1 2 3 │ 4 5 6 7 │ 8 9 a b │ c · · · │  it has a new version, and still 8 and 9
//! ```
//!
//! Readers hash the elements that they use of such a chunk, and the manifest keeps the sum. If no
//! other input has a new version, those chunks are read again and the sums are compared. A leader
//! does the same before it commits, if the append comes while its sub-shuffle runs (journal 933).

use std::ops::Add;

use bytemuck::{Pod, Zeroable};
use gridshift_storage::Version;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

use crate::{Task, version_hash::version_hash};

/// What readers add up for the pieces of partly filled inputs. It is 0 for all others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct PartlyFilledHashes {
    /// The sum of the [`element_hash`]es.
    pub elements: u64,
    /// The sum of each piece's [`without_version`].
    pub without_versions: u64,
}

impl PartlyFilledHashes {
    /// Those of the input with this `number` and `version`, which `decoded` begins with.
    pub fn of(task: &Task, number: u32, version: Version, decoded: &[u8]) -> Self {
        let elements = element_hash(task, number, decoded);
        Self { elements, without_versions: without_version(number, version) }
    }
}

impl Add for PartlyFilledHashes {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            elements: self.elements.wrapping_add(other.elements),
            without_versions: self.without_versions.wrapping_add(other.without_versions),
        }
    }
}

/// What must be added to an input's [`version_hash`] to give that of an absent one.
pub(crate) fn without_version(number: u32, version: Version) -> u64 {
    version_hash(number, Version::ABSENT).wrapping_sub(version_hash(number, version))
}

/// A hash of the selected elements of the input with this `number`, which `decoded` begins with.
pub(crate) fn element_hash(task: &Task, number: u32, decoded: &[u8]) -> u64 {
    let Task { sub_shuffle, pipeline, .. } = task;
    let (mut stored, selected) = (sub_shuffle.input(number).region, sub_shuffle.region());
    // In a join, one more axis says which of the pipeline's inputs this is.
    let joined = stored.0.drain(selected.0.len()..).next();
    let arguments = if joined.is_some() { 1 } else { pipeline.program.arguments() };
    let width = joined.map_or(pipeline.element_bytes() as usize / arguments, |operand| {
        pipeline.inputs()[operand.start as usize].encoding.dtype.bytes()
    });
    let used = stored.intersect(&selected).unwrap_or_else(|| stored.clone());
    let mut hash = Xxh3::with_seed(number.into());
    for argument in decoded.chunks(stored.elements() as usize * width).take(arguments) {
        for run in stored.runs_of(&used) {
            hash.update(&argument[run.start * width..run.end * width]);
        }
    }
    hash.digest()
}
