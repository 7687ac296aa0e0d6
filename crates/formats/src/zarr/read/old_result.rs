//! Refuses a source that is a result of a release with known wrong answers (journal 1190), or that an
//! update has only partly replaced.

use futures::future::try_join_all;
use gridshift_storage::{Destination, Error, Location, StoreProvider};

use crate::{CatalogQuery, Result, SourceError};

/// How far below its root a result has nodes: an array in a group.
const MAX_NODE_DEPTH: usize = 2;

/// Fails if `source` is such a result, or a group or an array of one.
pub(super) async fn check(
    stores: &dyn StoreProvider,
    source: &Location,
    query: &CatalogQuery,
) -> Result<()> {
    let parent = |folder: &Location| query.access.permit(&folder.split_name()?.0).ok();
    let roots = std::iter::successors(Some(source.clone().real()), parent).take(1 + MAX_NODE_DEPTH);
    let checks = roots.enumerate().map(|(depth, root)| async move {
        let is_old = async { Destination::new(stores.store(&root)?, root.clone()).is_old().await };
        match is_old.await {
            Ok(true) if query.refuses_old_results() => Err(SourceError::OldResult(root).into()),
            Err(error @ Error::UnfinishedUpdate { .. }) => Err(error.into()),
            // Such a record is read only while an update is being installed.
            Err(Error::DamagedResult { object, problem })
                if object.to_string().contains("/revisions/") =>
            {
                Err(Error::DamagedResult { object, problem }.into())
            }
            Err(error) if depth == 0 && error.is_transient() => Err(error.into()),
            // A store that may not be listed denies a key that it lacks, and a server may answer
            // anything for the paths above a source.
            Ok(_) | Err(_) => Ok(()),
        }
    });
    try_join_all(checks).await.map(drop)
}
