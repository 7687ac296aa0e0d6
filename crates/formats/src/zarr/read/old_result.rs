//! Refuses a source that is a result of a release with known wrong answers (journal 1190), or that an
//! update has only partly replaced.

use futures::future::try_join_all;
use gridshift_storage::{Destination, Error, Location, ReadAccess, StoreProvider};

use crate::{Result, SourceError};

/// How far below its root a result has nodes: an array in a group.
const MAX_NODE_DEPTH: usize = 2;

/// Fails if `source` is such a result, or a group or an array of one.
pub(super) async fn check(
    stores: &dyn StoreProvider,
    source: &Location,
    access: &ReadAccess,
) -> Result<()> {
    let parent = |folder: &Location| access.permit(&folder.split_name()?.0).ok();
    let roots = std::iter::successors(Some(source.clone().real()), parent).take(1 + MAX_NODE_DEPTH);
    let checks = roots.enumerate().map(|(depth, root)| async move {
        let is_old = async { Destination::new(stores.store(&root)?, root.clone()).is_old().await };
        match is_old.await {
            Ok(true) => Err(SourceError::OldResult(root).into()),
            Err(error @ Error::UnfinishedUpdate { .. }) => Err(error.into()),
            Err(error) if depth == 0 && error.is_transient() => Err(error.into()),
            // A store that may not be listed denies a key that it lacks, and a server may answer
            // anything for the paths above a source.
            Ok(false) | Err(_) => Ok(()),
        }
    });
    try_join_all(checks).await.map(drop)
}
