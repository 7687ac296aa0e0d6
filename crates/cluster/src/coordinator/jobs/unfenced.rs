//! Fences and sweeps the DEST of a job that ended while that could not be reached (journal 208), and
//! finishes an update that it has left half installed.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, stream};
use gridshift_storage::panics;
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, Semaphore},
    time::sleep,
};

use super::{
    publication,
    records::{self, ClaimedDest},
};
use crate::{Error, JobId, coordinator::context::CoordinatorContext};

const FIRST_RETRY_DELAY: Duration = Duration::from_secs(2);
const MAX_RETRY_DELAY: Duration = Duration::from_mins(1);
/// How many DESTs are worked on at once. The coordinator holds records of each.
const CONCURRENT_ATTEMPTS: usize = 8;

/// Whether fencing a DEST may succeed later, after it has failed with `error`.
pub(super) fn may_pass(error: &gridshift_storage::Error) -> bool {
    error.is_transient()
        || error.is_denial()
        || error.is_full()
        || matches!(error, gridshift_storage::Error::UnfinishedUpdate { .. })
}

/// Works through `unfenced/`, at the start and whenever a record is `added`.
pub(super) async fn keep_fencing(context: Arc<CoordinatorContext>, added: &Notify) {
    let list = || async {
        let names = context.store.names("unfenced").await.ok()?;
        Some(names.iter().filter_map(|name| name.parse().ok()).collect())
    };
    let fence = |job| fence(&context, job).map(|outcome| outcome.is_ok_and(|is_done| is_done));
    finish_each(list, added, fence).await;
}

/// Makes `attempt`s for each job in the `list` until one is done. Each job has its own delays, so a silent
/// DEST holds up no other (journal 3008).
async fn finish_each<L: Future<Output = Option<Vec<JobId>>>, A: Future<Output = bool>>(
    list: impl Fn() -> L,
    added: &Notify,
    attempt: impl Fn(JobId) -> A,
) {
    let (list, attempt) = (&list, &attempt);
    let (begun, turns) = (&Mutex::new(BTreeSet::new()), &Semaphore::new(CONCURRENT_ATTEMPTS));
    let lists = stream::unfold(true, |is_first| async move {
        if !is_first {
            added.notified().await;
        }
        sleep(FIRST_RETRY_DELAY).await;
        Some((until_some(list).await, false))
    });
    let finish = |job: JobId| async move {
        let in_turn = || async {
            let _turn = turns.acquire().await;
            attempt(job).await.then_some(())
        };
        if begun.lock().insert(job) {
            until_some(in_turn).await;
            begun.lock().remove(&job);
        }
    };
    lists.flat_map(stream::iter).for_each_concurrent(None, finish).await;
}

/// Repeats `attempt` with exponential backoff.
async fn until_some<T, F: Future<Output = Option<T>>>(attempt: impl Fn() -> F) -> T {
    let mut delay = FIRST_RETRY_DELAY;
    loop {
        if let Some(answer) = Box::pin(attempt()).await {
            return answer;
        }
        delay = (2 * delay).min(MAX_RETRY_DELAY);
        sleep(delay).await;
    }
}

/// Tries the DEST of `job` once, and returns whether nothing is left to do there.
async fn fence(context: &CoordinatorContext, job: JobId) -> Result<bool, Error> {
    let (store, key) = (&context.store, records::unfenced_key(job));
    let Some(record) = store.read(&key).await? else { return Ok(true) };
    let Ok(ClaimedDest { dest, claim, .. }) =
        record.inspect_err(|problem| store.report_left(&key, problem))
    else {
        return Ok(true);
    };
    let close = async {
        let dest = context.destination(&dest)?;
        dest.close(claim, gridshift_formats::metadata_format()).await?;
        publication::settle(&dest, claim).await
    };
    let closed = panics::as_error(close, || format!("reading the records in {dest}")).await;
    if closed.as_ref().is_err_and(may_pass) {
        return Ok(false);
    }
    store.remove(&key).await;
    Ok(true)
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_silent_dest_holds_up_no_other_and_is_tried_by_one_attempt_at_a_time() {
        let [silent, sound]: [JobId; 2] =
            ["0000000000000001", "0000000000000002"].map(|id| id.parse().unwrap());
        let (listed, tried, added) =
            (Mutex::new(vec![silent]), Mutex::new(Vec::new()), Notify::new());
        let attempt = |job| {
            tried.lock().push(job);
            async move { job == sound || pending().await }
        };
        let add_another = async {
            sleep(MAX_RETRY_DELAY).await;
            listed.lock().push(sound);
            added.notify_one();
            sleep(2 * FIRST_RETRY_DELAY).await;
        };
        tokio::select! {
            () = finish_each(|| async { Some(listed.lock().clone()) }, &added, attempt) => {}
            () = add_another => {}
        }
        assert_eq!(*tried.lock(), [silent, sound]);
    }
}
