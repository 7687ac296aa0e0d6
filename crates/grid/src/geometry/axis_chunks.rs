//! The chunk grid of one axis.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::Shared;

/// The chunks of one axis, run-length encoded: 45 years of hourly chunks are one run. It describes
/// regular and rectilinear grids alike.
///
/// The last chunk may reach past the end of the axis, as a stored Zarr chunk does.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AxisChunks {
    extent: u64,
    count: u64,
    runs: Shared<Vec<ChunkRun>>,
}

/// Chunks of length `step`, from chunk number `first` at index `start` up to the next run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct ChunkRun {
    first: u64,
    start: u64,
    step: u64,
}

impl AxisChunks {
    /// An axis of `len` in chunks of `step`. A step of 0 gives no chunks.
    pub fn regular(len: u64, step: u64) -> Self {
        let count = if step == 0 { 0 } else { len.div_ceil(step) };
        Self { extent: len, count, runs: vec![ChunkRun { first: 0, start: 0, step }].into() }
    }

    /// An axis made of chunks of these lengths.
    pub fn from_lengths(lengths: impl IntoIterator<Item = u64>) -> Self {
        let (mut extent, mut count, mut runs) = (0_u64, 0, Vec::<ChunkRun>::new());
        for step in lengths {
            if runs.last().is_none_or(|run| run.step != step) {
                runs.push(ChunkRun { first: count, start: extent, step });
            }
            count += 1;
            extent = extent.saturating_add(step);
        }
        Self { extent, count, runs: runs.into() }
    }

    /// The length of the axis.
    pub fn extent(&self) -> u64 {
        self.extent
    }

    /// The number of chunks.
    pub fn count(&self) -> u64 {
        self.count
    }

    /// The length of every chunk, if the grid is regular.
    pub fn step(&self) -> Option<u64> {
        if let [run] = self.runs[..] { Some(run.step) } else { None }
    }

    /// The length of the longest chunk.
    pub fn longest(&self) -> u64 {
        self.runs.iter().map(|run| run.step).max().unwrap_or(0)
    }

    /// The stored length of each chunk.
    pub fn lengths(&self) -> impl Iterator<Item = u64> {
        (0..self.count).map(|chunk| self.run_of(chunk).step)
    }

    /// The indices that `chunk` stores.
    pub fn range(&self, chunk: u64) -> Range<u64> {
        let run = self.run_of(chunk);
        let start = run.start.saturating_add((chunk - run.first).saturating_mul(run.step));
        start..start.saturating_add(run.step)
    }

    /// The chunk that stores `index`, which must lie on the axis.
    pub fn chunk_at(&self, index: u64) -> u64 {
        let run = self.runs[self.runs.partition_point(|run| run.start <= index) - 1];
        run.first + (index - run.start) / run.step
    }

    /// The chunks that store any of `indices`.
    pub fn chunks_in(&self, indices: Range<u64>) -> Range<u64> {
        if indices.is_empty() {
            return 0..0;
        }
        self.chunk_at(indices.start)..self.chunk_at(indices.end - 1) + 1
    }

    /// The indices that a non-empty range of `chunks` stores.
    pub fn stored_range(&self, chunks: &Range<u64>) -> Range<u64> {
        self.range(chunks.start).start..self.range(chunks.end - 1).end
    }

    /// The length of the shortest chunk.
    pub fn shortest(&self) -> u64 {
        self.runs.iter().map(|run| run.step).min().unwrap_or(0)
    }

    /// A non-empty range of `chunks`, as an axis of its own that starts at index 0.
    #[must_use]
    pub fn window(&self, chunks: &Range<u64>) -> Self {
        let reach = self.stored_range(chunks);
        let from = self.runs.partition_point(|run| run.first <= chunks.start) - 1;
        let runs = self.runs[from..].iter().take_while(|run| run.first < chunks.end);
        let rebased = runs.map(|run| ChunkRun {
            first: run.first.saturating_sub(chunks.start),
            start: run.start.saturating_sub(reach.start),
            step: run.step,
        });
        let (extent, count) = (reach.end - reach.start, chunks.end - chunks.start);
        Self { extent, count, runs: rebased.collect::<Vec<_>>().into() }
    }

    /// Only what the chunks store of `indices`, which must begin on the axis. Chunks and indices keep
    /// their numbers, and the result must not be asked about any others.
    #[must_use]
    pub fn clipped(&self, indices: &Range<u64>) -> Self {
        let chunks = self.chunks_in(indices.start..indices.end.min(self.extent));
        let kept = Self::from_lengths(chunks.clone().map(|chunk| {
            let stored = self.range(chunk);
            stored.end.min(indices.end) - stored.start.max(indices.start)
        }));
        let runs = kept.runs.iter().map(|run| ChunkRun {
            first: chunks.start + run.first,
            start: indices.start + run.start,
            step: run.step,
        });
        let extent = indices.start + kept.extent;
        Self { extent, count: chunks.end, runs: runs.collect::<Vec<_>>().into() }
    }

    fn run_of(&self, chunk: u64) -> ChunkRun {
        self.runs[self.runs.partition_point(|run| run.first <= chunk) - 1]
    }
}
