//! The handles that every step of a copy from the cache needs.

use std::sync::Arc;

use gridshift_runtime::{Priority, Scope};
use gridshift_shuffle::{Attempt, CopyContext, WorkerContext};
use gridshift_storage::Cache;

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
}
