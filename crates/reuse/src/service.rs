//! A node's side of the result cache: what its worker calls, and what its peers call.

use bytes::Bytes;
use futures::future::BoxFuture;
use gridshift_plan::SubShuffle;
use gridshift_runtime::{AttemptId, Peer, Rpc};
use gridshift_shuffle::{CopyContext, Outcome, RestoreRequest, ResultCache, Task, Worker};
use gridshift_storage::{Cache, CacheKey, Manifest, Version};
use tokio::sync::{oneshot, watch};

use crate::{
    ResultDescription, access::CheckInputs, copier::ShardCopier, entries, restore::CacheRestore,
    staging::CopyShards,
};

/// The [`ResultCache`] that lies in CLUSTER.
pub struct CacheService {
    cache: Cache,
}

impl CacheService {
    /// A service that keeps its results in `cache`.
    pub fn new(cache: Cache) -> Self {
        Self { cache }
    }

    /// Handles a leader's call to `worker`'s node. `None` if `request` is for another method.
    pub async fn handle_rpc(&self, worker: &Worker, request: &[u8]) -> Option<Bytes> {
        if let Some(CheckInputs { attempt, inputs }) = CheckInputs::decode_request(request) {
            let check = |copier: ShardCopier| async move { copier.check_access_here(inputs).await };
            let checked = self.work_for_leader(worker, attempt, check).await;
            return Some(CheckInputs::encode_response(&checked.is_some()));
        }
        let CopyShards { attempt, shards, digests } = CopyShards::decode_request(request)?;
        let stage =
            |copier: ShardCopier| async move { copier.stage_for_leader(&digests, shards).await };
        Some(CopyShards::encode_response(&self.work_for_leader(worker, attempt, stage).await))
    }

    /// Does `work` for the leader of `attempt`, inside that attempt's scope.
    async fn work_for_leader<T: Send + 'static, F>(
        &self,
        worker: &Worker,
        attempt: AttemptId,
        work: impl FnOnce(ShardCopier) -> F,
    ) -> Option<T>
    where
        F: Future<Output = Result<T, Outcome>> + Send + 'static,
    {
        let copier = ShardCopier::new(&self.cache, worker.copy_context(attempt).await?);
        // The work stops if the leader stops waiting for it.
        let ((scope, _guard), (done, receiver)) = (copier.scope.child(), oneshot::channel());
        let work = work(copier);
        scope.spawn(async move {
            done.send(work.await).ok();
        });
        let outcome = receiver.await.ok()?;
        outcome.inspect_err(|why| tracing::debug!(?why, "a leader's request failed")).ok()
    }
}

impl ResultCache for CacheService {
    fn keep_file(&self, key: CacheKey, number: usize, bytes: Bytes) -> BoxFuture<'_, ()> {
        Box::pin(self.cache.put_file(key, number, bytes))
    }

    fn keep<'a>(
        &'a self,
        key: CacheKey,
        task: &'a Task,
        manifest: &'a Manifest,
        versions: &'a [Version],
    ) -> BoxFuture<'a, Option<u64>> {
        Box::pin(entries::keep(&self.cache, key, task, manifest, versions))
    }

    fn restore<'a>(
        &'a self,
        request: RestoreRequest<'a>,
    ) -> BoxFuture<'a, Result<Manifest, Outcome>> {
        let RestoreRequest { context, gang, dest, inputs } = request;
        let copier = ShardCopier::new(&self.cache, context);
        let restore = CacheRestore { copier, gang, dest };
        Box::pin(async move { restore.stage(inputs).await })
    }

    fn may_read<'a>(
        &'a self,
        context: CopyContext,
        gang: &'a watch::Sender<Vec<Peer>>,
    ) -> BoxFuture<'a, bool> {
        let copier = ShardCopier::new(&self.cache, context);
        Box::pin(async move { copier.check_access(gang).await.is_ok() })
    }

    fn sub_shuffle_of<'a>(
        &'a self,
        key: CacheKey,
        task: &'a Task,
    ) -> BoxFuture<'a, Option<SubShuffle>> {
        Box::pin(async move {
            let cached = ResultDescription::load(&self.cache, key).await.ok()??;
            ResultDescription::of(task)
                .filter(|own| !own.has_gaps())?
                .overlap(&cached)
                .map(|_| cached.sub_shuffle)
        })
    }
}

/// Fails if a message has changed and the protocol's version has not.
#[cfg(test)]
mod schemas {
    use gridshift_runtime::PROTOCOL_VERSION;
    use gridshift_schema::{SchemaSnapshot, WireFormat};

    use super::*;

    #[test]
    fn messages() {
        SchemaSnapshot::default()
            .with::<CopyShards>(&format!("call {}", CopyShards::METHOD))
            .with::<<CopyShards as Rpc>::Response>("answer")
            .with::<CheckInputs>(&format!("call {}", CheckInputs::METHOD))
            .with::<<CheckInputs as Rpc>::Response>("answer")
            .with::<ResultDescription>("description of a cached result")
            .check("messages", WireFormat::Postcard, "PROTOCOL_VERSION", PROTOCOL_VERSION);
    }
}
