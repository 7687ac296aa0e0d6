//! The handles that every step of a copy from the cache needs.

use std::sync::Arc;

use gridshift_runtime::{Peer, Priority, Rpc, Scope};
use gridshift_shuffle::{Attempt, CopyContext, WorkerContext};
use gridshift_storage::Cache;
use tokio::sync::watch;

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
