//! Counting the values that the source has, where the valid elements of the tiles do not show them (journal 3802).
//!
//! `t2m > 300` is never missing, and the tiles of a rolling window overlap. The readers of such a task count the
//! missing values of each input chunk, and send that number with the chunk's piece for its first tile.

use gridshift_formats::InputRead;
use gridshift_grid::Region;
use gridshift_plan::{PipelineInput, Reader};
use gridshift_reduce::MissingCounter;
use gridshift_storage::{Counts, MissingValues, StoredCounts};

use crate::{Attempt, Task};

impl Attempt {
    /// Whether the readers count missing values. Where the tiles' counts show their number, readers still find
    /// their positions for an update, and for a result that has no counts. Other jobs save that pass.
    pub(crate) fn counts_missing_values(&self) -> bool {
        let (pipeline, program) = (&self.task.pipeline, &self.task.pipeline.program);
        let needs_positions = || {
            self.may_be_updated && !program.branches.is_empty()
                || !program.shows_valid_elements(&pipeline.encoding())
        };
        self.task.counts_stored_values()
            || program.arguments() == 1
                && pipeline.inputs().iter().any(PipelineInput::is_from_source)
                && !matches!(pipeline.reader, Reader::Joined { .. })
                && needs_positions()
    }
}

impl Task {
    /// Whether only the readers can count the missing values.
    pub fn counts_stored_values(&self) -> bool {
        self.pipeline.counts_stored_values(&self.sub_shuffle)
    }

    /// The missing values in the stage's `region` of the input `stored`, which `decoded` begins with.
    pub(crate) fn missing_values(
        &self,
        (stored, read, decoded): (&Region, InputRead, &[u8]),
        region: &Region,
    ) -> MissingValues {
        if !self.pipeline.counted_inputs().is_empty() {
            return read.missing;
        }
        let encoding = self.pipeline.encoding();
        let (counter, len) = (MissingCounter::new(&encoding), stored.elements() as usize);
        let arguments = decoded.chunks(len * encoding.dtype.bytes());
        let arguments = arguments.take(self.pipeline.program.arguments());
        arguments.map(|elements| counter.count(elements, stored, region).into()).sum()
    }

    /// What the manifest records, if the tiles had these `counts`, and the readers `found` these missing values.
    pub fn stored_counts(&self, counts: Counts, found: MissingValues) -> StoredCounts {
        let region = self.sub_shuffle.region();
        let (all, missing) = if self.counts_stored_values() {
            (self.pipeline.stored_values(&region), found.count)
        } else {
            (counts.planned, counts.planned.saturating_sub(counts.valid))
        };
        let origin = MissingCounter::position(&self.pipeline.mapped_region(&region));
        let located = (found.count == missing).then_some((origin, found));
        StoredCounts {
            elements: region.elements(),
            valid: all.saturating_sub(missing),
            missing,
            located,
        }
    }
}
