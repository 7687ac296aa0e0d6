//! Writing under a sub-shuffle's slot in DEST without leaving anything behind.
//!
//! A write cannot be cancelled, so these outlive the scope that began them. A node that wakes from a
//! pause after it was replaced sees its writes end, finds the slot settled, and removes what it wrote.

use std::{convert::Infallible, time::Duration};

use futures::stream;
use gridshift_runtime::Scope;
use gridshift_storage::{Claim, Destination, FilePart, Staged, WatchedRequest};
use parking_lot::Mutex;
use tokio::{
    sync::mpsc,
    time::{Instant, sleep},
};

use super::{OwnerContext, error::ShardError};

/// For how long after a write has first been given up it is begun again. With that write and the last, this
/// stays within a job's deadline, so that the job fails with the store's own error.
const MAX_OUTAGE: Duration = Duration::from_mins(1);
const OUTAGE_RETRY_DELAY: Duration = Duration::from_secs(1);

/// Repeats `write` while DEST is away. Dropping a finished shard would only have it read again, and if
/// just this node gets no answer, the coordinator takes it off the job (journal 4242).
pub(super) async fn outlasting_outage<T, Write: Future<Output = Result<T, ShardError>>>(
    context: &OwnerContext,
    write: impl Fn() -> Write,
) -> Result<T, ShardError> {
    let mut outage = None;
    loop {
        let outcome = write().await;
        let Err(ShardError::Store(error)) = &outcome else { return outcome };
        // The delays between tries count towards the job's deadline too.
        let begin = || (Instant::now(), WatchedRequest::begin(&context.attempt.dest));
        if !error.is_transient() || outage.get_or_insert_with(begin).0.elapsed() >= MAX_OUTAGE {
            return outcome;
        }
        tracing::debug!(%error, "a finished shard waits for DEST");
        sleep(OUTAGE_RETRY_DELAY).await;
    }
}

/// The latest group of one owner's [`StagingWrites`].
#[derive(Default)]
pub(super) struct LatestWrites(Mutex<Option<mpsc::WeakSender<Infallible>>>);

/// A group of writes to one slot. Once this is dropped and the last write has ended, the slot is
/// checked once, and swept if it has been settled meanwhile.
pub struct StagingWrites<'a> {
    scope: &'a Scope,
    dest: &'a Destination,
    claim: Claim,
    sub_shuffle: u64,
    under_way: mpsc::Sender<Infallible>,
}

impl<'a> StagingWrites<'a> {
    /// Begins a group of writes to the slot of sub-shuffle `index`.
    pub fn begin(scope: &'a Scope, dest: &'a Destination, claim: Claim, index: u64) -> Self {
        let (swept, (under_way, mut all_ended)) = (dest.clone(), mpsc::channel(1));
        scope.spawn_detached(async move {
            all_ended.recv().await;
            if let Err(error) = swept.sweep_if_settled(claim, index).await {
                tracing::debug!(%error, "late staging may be left for the next job to sweep");
            }
        });
        Self { scope, dest, claim, sub_shuffle: index, under_way }
    }

    /// Like [`Self::begin`], but it joins the `latest` group of this slot if that has not ended. One check of the
    /// slot then serves all writes that overlap.
    pub(super) fn join(
        latest: &LatestWrites,
        scope: &'a Scope,
        dest: &'a Destination,
        claim: Claim,
        index: u64,
    ) -> Self {
        let mut latest = latest.0.lock();
        if let Some(under_way) = latest.as_ref().and_then(mpsc::WeakSender::upgrade) {
            return Self { scope, dest, claim, sub_shuffle: index, under_way };
        }
        let writes = Self::begin(scope, dest, claim, index);
        *latest = Some(writes.under_way.downgrade());
        writes
    }

    /// Stages the file of `key` from the parts that are sent to it. The write gives `None` if the
    /// sender is dropped before the file's end.
    pub fn add_parts(
        &self,
        writer: u64,
        key: String,
    ) -> (mpsc::Sender<FilePart>, impl Future<Output = gridshift_storage::Result<Option<Staged>>>)
    {
        let (claim, index, (sender, mut receiver)) =
            (self.claim, self.sub_shuffle, mpsc::channel(1));
        let parts = stream::poll_fn(move |context| receiver.poll_recv(context));
        let stage = move |dest: Destination| async move {
            dest.stage_in_parts(claim, index, writer, key, parts).await
        };
        (sender, self.add(stage))
    }

    /// Runs `write` in a task that outlives the scope, and waits for its result.
    pub async fn add<T, Write>(&self, write: impl FnOnce(Destination) -> Write) -> T
    where
        T: Send + 'static,
        Write: Future<Output = T> + Send + 'static,
    {
        let (writing, under_way) = (write(self.dest.clone()), self.under_way.clone());
        self.scope.run_detached(writing, under_way).await
    }
}
