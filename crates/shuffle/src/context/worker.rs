//! What all the attempts on a node share.

use std::{
    collections::BTreeSet,
    io,
    sync::{Arc, atomic::AtomicU32},
};

use gridshift_formats::{Source, SourceOpener};
use gridshift_local_cache::{LocalCache, LocalCacheGrant};
use gridshift_runtime::{Budgets, Capacity, MemoryPool, NodeId, Peer, PythonPool, Scope};
use gridshift_storage::{RecentSince, RecordBudget};
use gridshift_timing::{Recorder, Timer};
use gridshift_tuning::Timeouts;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::StuckMemory;
use crate::{Attempt, ResultCache, Task, health::ThroughputEstimate, wire::link::Links};

/// What a node's operator has given it.
pub struct NodeResources {
    /// The node's budgets.
    pub capacity: Capacity,
    /// The node's local cache, if it has one. Its memory comes out of `capacity`.
    pub local_cache: Option<LocalCacheGrant>,
}

/// The services of one node, like DataFusion's `RuntimeEnv`.
pub struct WorkerContext {
    /// This node.
    pub me: Peer,
    /// The deadlines of calls and waits.
    pub timeouts: Timeouts,
    /// The node's memory, scratch space and cores.
    pub budgets: Arc<Budgets>,
    pub(crate) sources: Arc<dyn SourceOpener>,
    /// The pool of outgoing connections for frames.
    pub(crate) links: Links,
    pub(crate) throughput: ThroughputEstimate,
    /// How many attempts this node is a member of.
    pub(crate) attempts: AtomicU32,
    pub(crate) stuck_memory: StuckMemory,
    /// Counts the memory that readers' logs have borrowed, which shards may take from them.
    pub(crate) log_memory: MemoryPool,
    /// Counts the memory that is reserved for shards, which comes free as they are staged.
    pub(crate) shard_memory: MemoryPool,
    pub(crate) recorder: Recorder,
    /// The idle children that run users' functions.
    pub(crate) python: Arc<PythonPool>,
    /// The cluster's cache of results.
    pub(crate) cache: Arc<dyn ResultCache>,
    /// The cache of input chunks on the nodes' disks.
    /// The node's access to the local caches.
    pub local_cache: Arc<LocalCache>,
    /// The share of the memory headroom for objects that S3 cannot copy by itself.
    pub copy_budget: Arc<RecordBudget>,
    /// Signalled when the coordinator should get a heartbeat at once.
    pub(crate) status_changed: Notify,
    /// The nodes that have refused a connection since the last heartbeat.
    refusing: Mutex<BTreeSet<NodeId>>,
}

impl WorkerContext {
    pub(crate) fn new(
        scope: &Scope,
        sources: Arc<dyn SourceOpener>,
        me: Peer,
        NodeResources { mut capacity, local_cache }: NodeResources,
        timeouts: Timeouts,
        cache: Arc<dyn ResultCache>,
    ) -> Self {
        let cache_bytes = local_cache.as_ref().map_or(0, LocalCacheGrant::memory_bytes);
        capacity.memory_bytes = capacity.memory_bytes.saturating_sub(cache_bytes);
        let budgets = Arc::new(Budgets::new(capacity));
        Self {
            local_cache: LocalCache::start(scope, me.id, timeouts, budgets.clone(), local_cache),
            python: PythonPool::new(budgets.clone()),
            me,
            timeouts,
            budgets,
            sources,
            links: Links::new(timeouts.peer()),
            throughput: ThroughputEstimate::default(),
            attempts: AtomicU32::default(),
            stuck_memory: StuckMemory::default(),
            log_memory: MemoryPool::new(u64::MAX),
            shard_memory: MemoryPool::new(u64::MAX),
            recorder: Recorder::new(capacity.threads),
            cache,
            copy_budget: RecordBudget::new((capacity.headroom_bytes() / 4).min(1 << 30) as u32),
            status_changed: Notify::new(),
            refusing: Mutex::default(),
        }
    }

    /// Opens the input of `task`, with files counting as recent `since` then.
    pub(crate) fn open_source(
        &self,
        task: &Task,
        since: RecentSince,
    ) -> gridshift_formats::Result<Arc<dyn Source>> {
        task.open(|array, absent| self.sources.source(array, absent, since))
    }

    /// A timer for this node's part in `attempt`, which a timeline shows as `label`.
    pub(crate) fn timer(&self, attempt: &Attempt, label: &str) -> Timer {
        self.recorder.timer(attempt.job, label, attempt.traced_for.as_deref())
    }

    /// Records a failed call to `node`. A refused connection is better evidence of a dead node than
    /// any timeout, so the coordinator is told of it at once.
    pub fn note_failure(&self, node: NodeId, error: &io::Error) {
        if error.kind() == io::ErrorKind::ConnectionRefused && self.refusing.lock().insert(node) {
            self.status_changed.notify_one();
        }
    }

    /// The nodes that have refused a connection since the last call of this.
    pub(crate) fn take_refusing(&self) -> BTreeSet<NodeId> {
        std::mem::take(&mut self.refusing.lock())
    }
}
