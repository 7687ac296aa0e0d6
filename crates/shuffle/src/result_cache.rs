//! The interface through which a worker fills the cluster's result cache, and copies from it.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use gridshift_plan::SubShuffle;
use gridshift_runtime::{Peer, Priority, Scope};
use gridshift_storage::{CacheKey, Claim, Destination, Manifest, Version};
use tokio::sync::watch;

use crate::{Attempt, Inputs, Outcome, Task, WorkerContext};

/// Keeps the results of sub-shuffles, and makes later ones from them. `gridshift-reuse` implements it.
pub trait ResultCache: Send + Sync {
    /// Keeps the file that will have this `number` in the manifest. A failure is ignored.
    fn keep_file(&self, key: CacheKey, number: usize, bytes: Bytes) -> BoxFuture<'_, ()>;

    /// Completes the result of `task`, once its owners have kept its files. `manifest` must be the
    /// leader's own, made from inputs with these `versions`. Returns the result's size in the cache.
    fn keep<'a>(
        &'a self,
        key: CacheKey,
        task: &'a Task,
        manifest: &'a Manifest,
        versions: &'a [Version],
    ) -> BoxFuture<'a, Option<u64>>;

    /// Stages all of an attempt's files from the cached results that it names, and returns their
    /// manifest. Fails unless those results were computed from the inputs' present versions.
    fn restore<'a>(
        &'a self,
        request: RestoreRequest<'a>,
    ) -> BoxFuture<'a, Result<Manifest, Outcome>>;

    /// Whether the store lets the nodes of `gang` read all of an attempt's inputs.
    fn may_read<'a>(
        &'a self,
        context: CopyContext,
        gang: &'a watch::Sender<Vec<Peer>>,
    ) -> BoxFuture<'a, bool>;

    /// The sub-shuffle of the result under `key`, if that can be read and has cells of `task`.
    fn sub_shuffle_of<'a>(
        &'a self,
        key: CacheKey,
        task: &'a Task,
    ) -> BoxFuture<'a, Option<SubShuffle>>;
}

/// One node's part in an attempt that copies from the cache.
pub struct CopyContext {
    /// The node's services.
    pub worker: Arc<WorkerContext>,
    /// Cancels the copy's tasks when the attempt ends on this node.
    pub scope: Scope,
    /// The attempt.
    pub attempt: Arc<Attempt>,
    /// The priority with which the copy waits for memory and cores.
    pub priority: Priority,
}

/// A leader's request to [`ResultCache::restore`].
pub struct RestoreRequest<'a> {
    /// The leader's own part.
    pub context: CopyContext,
    /// The nodes that may share the work.
    pub gang: &'a watch::Sender<Vec<Peer>>,
    /// Where the files are staged, and the job's fencing token. With `None` the cached results are only
    /// checked, and the manifest lists no files.
    pub dest: Option<(&'a Destination, Claim)>,
    /// The attempt's inputs, which must be what they were when the results were computed.
    pub inputs: &'a Inputs<'a>,
}
