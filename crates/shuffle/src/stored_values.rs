//! Counting the values that the source has, where the valid elements of the tiles do not show them (journal 3802).
//!
//! `t2m > 300` is never missing, and the tiles of a rolling window overlap. The readers of such a task count the
//! missing values of each input chunk, and send that number with the chunk's piece for its first tile.

use gridshift_formats::InputRead;
use gridshift_grid::Region;
use gridshift_reduce::MissingCounter;
use gridshift_storage::{Counts, StoredCounts};

use crate::Task;

impl Task {
    /// Whether the task's readers count missing values.
    pub fn counts_stored_values(&self) -> bool {
        self.pipeline.counts_stored_values(&self.sub_shuffle)
    }

    /// The missing values in the stage's `region` of the input `stored`, which `decoded` begins with.
    pub(crate) fn missing_values(
        &self,
        (stored, read, decoded): (&Region, InputRead, &[u8]),
        region: &Region,
    ) -> u64 {
        if !self.pipeline.counted_inputs().is_empty() {
            return read.missing;
        }
        let encoding = self.pipeline.encoding();
        let (counter, len) = (MissingCounter::new(&encoding), stored.elements() as usize);
        let arguments = decoded.chunks(len * encoding.dtype.bytes());
        let arguments = arguments.take(self.pipeline.program.arguments());
        arguments.map(|elements| counter.count(elements, stored, region)).sum()
    }

    /// What the manifest records, if the tiles had these `counts`, and the readers counted so many `missing` values.
    pub fn stored_counts(&self, counts: Counts, missing: u64) -> StoredCounts {
        let region = self.sub_shuffle.region();
        let (all, missing) = if self.counts_stored_values() {
            (self.pipeline.stored_values(&region), missing)
        } else {
            (counts.planned, counts.planned.saturating_sub(counts.valid))
        };
        StoredCounts { elements: region.elements(), valid: all.saturating_sub(missing), missing }
    }
}
