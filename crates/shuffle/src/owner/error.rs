//! Why an owner drops a shard.

use gridshift_events::ShardLossCause;

use super::spill::SpillError;

#[derive(Debug, thiserror::Error)]
pub(super) enum ShardError {
    #[error(transparent)]
    Spill(#[from] SpillError),
    #[error(transparent)]
    Exchange(#[from] gridshift_reduce::Error),
    #[error(transparent)]
    Store(#[from] gridshift_formats::Error),
    /// The message is left out, since the log is not only its user's.
    #[error("a user's function failed")]
    Function(gridshift_failure::Failure),
}

impl From<gridshift_storage::Error> for ShardError {
    fn from(error: gridshift_storage::Error) -> Self {
        gridshift_formats::Error::from(error).into()
    }
}

impl ShardError {
    /// The kind of this error, as the log names it.
    pub fn cause(&self) -> ShardLossCause {
        use gridshift_reduce::Error::FeedbackFailed;
        match self {
            Self::Spill(SpillError::Damaged) => ShardLossCause::SpillCorrupt,
            Self::Spill(_) => ShardLossCause::SpillFailed,
            Self::Exchange(FeedbackFailed) => ShardLossCause::FeedbackFailed,
            Self::Exchange(error) if error.is_caused_by_values() => ShardLossCause::ResultFailed,
            Self::Function(_) | Self::Store(_) => ShardLossCause::ResultFailed,
            Self::Exchange(_) => ShardLossCause::InvalidBlocks,
        }
    }
}
