//! The handles that every step of a copy from the cache needs.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use futures::future::{join_all, try_join_all};
use gridshift_runtime::{Peer, Priority, Rpc, Scope};
use gridshift_shuffle::{Attempt, CopyContext, Outcome, WorkerContext};
use gridshift_storage::Cache;
use parking_lot::Mutex;
use tokio::sync::watch;

/// How many batches a node works on at once, so that it is not idle while one of them ends.
const BATCHES_PER_NODE: usize = 2;

/// Stages an attempt's shards from the cache, on its leader or on another node of its gang.
#[derive(Clone)]
pub(crate) struct ShardCopier {
    pub cache: Cache,
    pub worker: Arc<WorkerContext>,
    pub scope: Scope,
    pub attempt: Arc<Attempt>,
    pub priority: Priority,
}

impl ShardCopier {
    pub fn new(
        cache: &Cache,
        CopyContext { worker, scope, attempt, priority }: CopyContext,
    ) -> Self {
        Self { cache: cache.clone(), worker, scope, attempt, priority }
    }

    /// Has the nodes of `gang` take `batches` from one work queue, and returns their results in order.
    /// A peer that fails is given no more, and its batch goes back in the queue. Its failure may be its
    /// own, so only a failure `here` ends the work.
    pub async fn share_out<T, Here, Elsewhere>(
        &self,
        gang: &watch::Sender<Vec<Peer>>,
        mut batches: Vec<Range<u32>>,
        here: impl Fn(Range<u32>) -> Here,
        elsewhere: impl Fn(Peer, Range<u32>) -> Elsewhere,
    ) -> Result<Vec<T>, Outcome>
    where
        Here: Future<Output = Result<T, Outcome>>,
        Elsewhere: Future<Output = Option<T>>,
    {
        batches.reverse();
        let (waiting, done) = (&Mutex::new(batches), Mutex::new(BTreeMap::new()));
        let (take, finish) =
            (|| waiting.lock().pop(), |first, result| done.lock().insert(first, result));
        let (take, finish, here, elsewhere) = (&take, &finish, &here, &elsewhere);
        let work_here = |_| async move {
            while let Some(batch) = take() {
                finish(batch.start, here(batch).await?);
            }
            Ok::<_, Outcome>(())
        };
        let work_on = |peer: Peer| async move {
            while let Some(batch) = take() {
                let Some(result) = elsewhere(peer.clone(), batch.clone()).await else {
                    return waiting.lock().push(batch);
                };
                finish(batch.start, result);
            }
        };
        let mut others = gang.borrow().clone();
        others.retain(|peer| peer.id != self.worker.me.id);
        let others: Vec<_> = (0..BATCHES_PER_NODE).flat_map(|_| others.clone()).collect();
        let all_here = || try_join_all((0..BATCHES_PER_NODE).map(work_here));
        let all_elsewhere = join_all(others.into_iter().map(work_on));
        futures::try_join!(all_here(), async { Ok(all_elsewhere.await) })?;
        // Other nodes may have given batches back after this one had found the queue empty.
        all_here().await?;
        Ok(std::mem::take(&mut *done.lock()).into_values().collect())
    }

    /// Sends `request` to `peer`. `None` if that fails, or the peer leaves the `gang` meanwhile.
    pub async fn call<R: Rpc>(
        &self,
        gang: &watch::Sender<Vec<Peer>>,
        peer: &Peer,
        request: &R,
    ) -> Option<R::Response> {
        let (worker, mut gang) = (&self.worker, gang.subscribe());
        tokio::select! {
            biased;
            _ = gang.wait_for(|gang| gang.iter().all(|member| member.id != peer.id)) => None,
            response = request.call(self.scope.host(), &peer.address, worker.timeouts.copy_batch()) => {
                response.inspect_err(|error| worker.note_failure(peer.id, error)).ok()
            }
        }
    }
}
