//! Fences and sweeps the DEST of a job that ended while that could not be reached (journal 208), and
//! finishes an update that it has left half installed.

use std::{sync::Arc, time::Duration};

use gridshift_storage::panics;
use tokio::{sync::Notify, time::sleep};

use super::{
    publication,
    records::{self, ClaimedDest},
};
use crate::{Error, coordinator::context::CoordinatorContext};

const FIRST_RETRY_DELAY: Duration = Duration::from_secs(2);
const MAX_RETRY_DELAY: Duration = Duration::from_mins(1);

/// Whether fencing a DEST may succeed later, after it has failed with `error`.
pub(super) fn may_pass(error: &gridshift_storage::Error) -> bool {
    error.is_transient()
        || error.is_denial()
        || error.is_full()
        || matches!(error, gridshift_storage::Error::UnfinishedUpdate { .. })
}

/// Works through `unfenced/`, at the start and whenever a record is `added`, until it is empty.
pub(super) async fn keep_fencing(context: Arc<CoordinatorContext>, added: &Notify) {
    let mut delay = FIRST_RETRY_DELAY;
    loop {
        sleep(delay).await;
        delay = (2 * delay).min(MAX_RETRY_DELAY);
        if fence_all(&context).await.is_ok_and(|is_done| is_done) {
            added.notified().await;
            delay = FIRST_RETRY_DELAY;
        }
    }
}

/// Tries each DEST once, and returns whether none is left.
async fn fence_all(context: &CoordinatorContext) -> Result<bool, Error> {
    let (store, mut is_done) = (&context.store, true);
    for job in store.names("unfenced").await?.iter().filter_map(|name| name.parse().ok()) {
        let key = records::unfenced_key(job);
        let Some(record) = store.read(&key).await? else { continue };
        let Ok(ClaimedDest { dest, claim, .. }) =
            record.inspect_err(|problem| store.report_left(&key, problem))
        else {
            continue;
        };
        let close = async {
            let dest = context.destination(&dest)?;
            dest.close(claim, gridshift_formats::metadata_format()).await?;
            publication::settle(&dest, claim).await
        };
        match panics::as_error(close, || format!("reading the records in {dest}")).await {
            Err(error) if may_pass(&error) => is_done = false,
            _ => store.remove(&key).await,
        }
    }
    Ok(is_done)
}
