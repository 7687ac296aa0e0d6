//! Why an owner loses a tile.

use super::spill::SpillError;

#[derive(Debug, thiserror::Error)]
pub(super) enum ShardError {
    #[error(transparent)]
    Spill(#[from] SpillError),
    #[error(transparent)]
    Kernel(#[from] gridshift_reduce::Error),
    #[error(transparent)]
    Store(#[from] gridshift_formats::Error),
}

impl From<gridshift_storage::Error> for ShardError {
    fn from(error: gridshift_storage::Error) -> Self {
        gridshift_formats::Error::from(error).into()
    }
}
