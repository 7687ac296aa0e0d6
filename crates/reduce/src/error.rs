//! What the kernels can find wrong with blocks.

/// Why blocks could not be merged or finished. The output holds nothing of use after any of these.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// A cut-off dropped a value that the answer needs.
    #[error("a cut-off dropped a value that the answer needs; redo the tile without cut-offs")]
    FeedbackFailed,
    /// Made by a stream of blocks that could not be replayed.
    #[error("the tile's blocks could not be read back: {0}")]
    Unreadable(String),
    /// Bytes that no kernel for this request and tile can have written.
    #[error("malformed block: {0}")]
    Malformed(&'static str),
    /// Two blocks cover the same batch.
    #[error("batch {batch} would be counted twice")]
    Overlap {
        /// The first batch that both cover.
        batch: u32,
    },
    /// The blocks do not cover exactly the expected batches.
    #[error("the blocks lack {missing} of the tile's batches, and hold {unexpected} others")]
    Incomplete {
        /// Batches that were expected and did not come.
        missing: usize,
        /// Batches that came and were not expected.
        unexpected: usize,
    },
    /// The batches are right, but their pieces do not add up to the tile.
    #[error("the {received} elements received are not the tile's {planned}, each exactly once")]
    Miscounted {
        /// Elements in the tile.
        planned: u64,
        /// Elements in the blocks.
        received: u64,
    },
    /// An integer answer does not fit the result's type. No other node would do better.
    #[error(
        "the {op} {value} cannot be written exactly as {dtype}. The extremes of integers are \
         float64 if the result needs NaN: select a range with no empty period, and give no \
         --min-count"
    )]
    Inexact {
        /// The reduction's name.
        op: &'static str,
        /// The exact answer.
        value: i128,
        /// The result's type.
        dtype: gridshift_grid::Dtype,
    },
    /// See [`Kernel::merged_bound`](crate::Kernel::merged_bound).
    #[error("these blocks do not merge into the space given; keep them as they are")]
    Unmergeable,
}
