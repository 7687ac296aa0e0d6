//! A node's side of the result cache: what its worker calls, and what its peers call.

use bytes::Bytes;
use futures::future::BoxFuture;
use gridshift_plan::SubShuffle;
use gridshift_runtime::Rpc;
use gridshift_shuffle::{Outcome, RestoreRequest, ResultCache, Task, Worker};
use gridshift_storage::{Cache, CacheKey, Manifest, Version};
use tokio::sync::oneshot;

use crate::{
    ResultDescription,
    copier::ShardCopier,
    entries,
    restore::CacheRestore,
    staging::{CopiedShards, CopyShards},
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
        let request = CopyShards::decode_request(request)?;
        Some(CopyShards::encode_response(&self.copy_shards(worker, request).await))
    }

    /// Stages shards for the leader of an attempt, inside that attempt's scope.
    async fn copy_shards(&self, worker: &Worker, request: CopyShards) -> Option<CopiedShards> {
        let copier = ShardCopier::new(&self.cache, worker.copy_context(request.attempt).await?);
        // The work stops if the leader stops waiting for it.
        let ((scope, _guard), (done, receiver)) = (copier.scope.child(), oneshot::channel());
        scope.spawn(async move {
            done.send(copier.stage_for_leader(&request.digests, request.shards).await).ok();
        });
        let outcome = receiver.await.ok()?;
        outcome.inspect_err(|why| tracing::debug!(?why, "shards were not copied")).ok()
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
        let restore = CacheRestore { copier: ShardCopier::new(&self.cache, context), gang, dest };
        Box::pin(async move { restore.stage(inputs).await })
    }

    fn sub_shuffle_of<'a>(
        &'a self,
        key: CacheKey,
        task: &'a Task,
    ) -> BoxFuture<'a, Option<SubShuffle>> {
        Box::pin(async move {
            let cached = ResultDescription::load(&self.cache, key).await.ok()??;
            ResultDescription::of(task)?.overlap(&cached).map(|_| cached.sub_shuffle)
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
            .with::<ResultDescription>("description of a cached result")
            .check("messages", WireFormat::Postcard, "PROTOCOL_VERSION", PROTOCOL_VERSION);
    }
}
