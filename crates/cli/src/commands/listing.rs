//! The client's part in keeping the consolidated metadata above a DEST true (journal 3821).
//!
//! The nodes do that for the operator's jobs. They write nothing outside the DEST of a token's holder.

use anyhow::Result;
use gridshift_cluster::JobStatus;
use gridshift_formats::{GroupsAbove, ListingStep};
use gridshift_storage::{Location, OsStores};

use crate::output::{explain, print_stderr};

/// Takes `step` above `dest` with this process's rights, and returns whether that has changed anything.
pub async fn take(dest: &Location, step: ListingStep) -> gridshift_storage::Result<bool> {
    Box::pin(GroupsAbove::find(&OsStores, dest).await?.take(step)).await
}

/// Lists `dest` again. Returns a warning if that fails, since the change itself has been made.
pub async fn list_again(dest: &Location) -> Option<String> {
    take(dest, ListingStep::List).await.err().map(|error| error.to_string())
}

/// Lists the DEST of a job that has ended, if the nodes could not, or `may_be_hidden_from_nodes`.
pub async fn list_after(dest: &Location, status: &mut JobStatus, may_be_hidden_from_nodes: bool) {
    let is_left = |warning: &String| warning.contains(GroupsAbove::STEP_FAILED);
    let is_due = may_be_hidden_from_nodes || status.warnings.iter().any(is_left);
    if is_due && status.state.has_ended() && !status.sink {
        status.warnings.retain(|warning| !is_left(warning));
        status.warnings.extend(list_again(dest).await);
    }
}

/// Makes a `request` that changes `dest`, after taking `step` if this process `goes_first`. Otherwise it does so
/// only if a cluster refuses the request for that, since it may have no credentials for a bucket.
pub async fn after_unlisting<T>(
    (dest, step): (&Location, ListingStep),
    goes_first: bool,
    request: impl AsyncFn() -> Result<T>,
) -> Result<T> {
    if !goes_first {
        match request().await {
            Err(error) if explain(&error).contains(GroupsAbove::STEP_FAILED) => {}
            outcome => return outcome,
        }
    }
    let was_listed = take(dest, step).await?;
    let outcome = request().await;
    if was_listed
        && outcome.is_err()
        && let Some(warning) = list_again(dest).await
    {
        print_stderr(format_args!("warning: {warning}"));
    }
    outcome
}
