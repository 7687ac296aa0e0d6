//! What an exchange can find wrong with blocks.

use gridshift_failure::{Failure, FailureKind, Flag, message};

/// Why blocks could not be compacted or finished. After any of these, the output holds nothing of
/// use.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Feedback made readers leave out data that the result needs. The tile must be sent again
    /// without feedback.
    #[error("feedback made readers leave out data that the result needs")]
    FeedbackFailed,
    /// The result is no longer wanted. See [`Cancellation`](crate::Cancellation).
    #[error("the work was cancelled")]
    Cancelled,
    /// A stream of blocks could not be replayed.
    #[error("the tile's blocks could not be read back: {0}")]
    Unreadable(String),
    /// A block has bytes that no sender for this computation and tile can have written.
    #[error("malformed block: {0}")]
    Malformed(&'static str),
    /// Two blocks stand for the same block number.
    #[error("block {number} would be counted twice")]
    Overlap {
        /// The first number that both have.
        number: u32,
    },
    /// The blocks do not stand for exactly the expected block numbers.
    #[error("the tile lacks {missing} of its blocks, and has {unexpected} others")]
    Incomplete {
        /// The number of blocks that were expected and did not arrive.
        missing: usize,
        /// The number of blocks that arrived and were not expected.
        unexpected: usize,
    },
    /// The block numbers are right, but their pieces do not add up to the tile.
    #[error("the {received} elements received are not the tile's {planned}, each exactly once")]
    Miscounted {
        /// The number of elements in the tile.
        planned: u64,
        /// The number of elements that the blocks stand for.
        received: u64,
    },
    /// An integer answer does not fit the result's type. No other node would do better.
    #[error("{}", Failure::from(self))]
    Inexact {
        /// The reduction's name.
        op: &'static str,
        /// The exact answer.
        value: i128,
        /// The result's type.
        dtype: gridshift_grid::Dtype,
    },
    /// An integer in an expression or a series has no exact value. No other node would do better.
    #[error(
        "a computed integer overflows its type, lies beyond 2^53, or comes from NaN or a \
         division by zero. Convert the operands to floats first"
    )]
    IntegerRange,
    /// A check in an expression refused a value. No other node would do better.
    #[error("{0}")]
    Refused(crate::expr::Check),
    /// A date in a result of floats is one that only cftime can decode (journal 071).
    #[error(
        "a {op} is a date that NumPy's nanoseconds cannot hold, such as one after 2261, and beside \
         it xarray would read an empty cell as a date. Leave the variable out, or store it as a \
         duration"
    )]
    DateOutOfRange {
        /// The reduction's name.
        op: &'static str,
    },
    /// The exchange cannot compact this tile, or not into the space given.
    #[error("the tile's blocks cannot be compacted into the space given")]
    CannotCompact,
}

impl Error {
    /// Whether the input's values cause it, so that it would happen again on any node.
    pub fn is_caused_by_values(&self) -> bool {
        matches!(
            self,
            Self::Inexact { .. }
                | Self::IntegerRange
                | Self::Refused(_)
                | Self::DateOutOfRange { .. }
        )
    }
}

impl From<&Error> for Failure {
    fn from(error: &Error) -> Self {
        match error {
            Error::Inexact { op, value, dtype } => {
                let text = format!(
                    "the {op} {value} cannot be written exactly as {dtype}. The extremes of integers are \
                     float64 if the result needs NaN: if the variable has no mask, select a range with no \
                     empty period, and give no "
                );
                Self::new(FailureKind::Unrepresentable, message![text, Flag::MinCount])
            }
            _ if error.is_caused_by_values() => {
                Self::new(FailureKind::Unrepresentable, error.to_string())
            }
            _ => Self::new(FailureKind::Internal, error.to_string()),
        }
    }
}
