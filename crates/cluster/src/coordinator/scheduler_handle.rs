//! The lock around the scheduler, through which all of the coordinator's tasks reach it.

use std::sync::OnceLock;

use gridshift_runtime::{LongPolls, NodeId};
use gridshift_scheduler::{Scheduler, SchedulerAction};
use gridshift_storage::panics;
use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::meta_store::MetaStore;

/// Shares one [`Scheduler`] between tasks, and passes on what it asks for after each event.
///
/// Heartbeats and lease renewals wait for this lock. So nothing whose cost grows with a job's
/// tiles or chunks may be done under it (journal 045).
pub(crate) struct SchedulerHandle {
    /// Empty until the job records have been read.
    scheduler: OnceLock<Mutex<Scheduler>>,
    ready: CancellationToken,
    long_polls: LongPolls,
    /// Collects the faults that go into the scheduler's log.
    store: MetaStore,
    execute: Box<dyn Fn(SchedulerAction) + Send + Sync>,
}

impl SchedulerHandle {
    /// `execute` is called for each action while the lock is held, so it must only start a task.
    pub fn new(
        store: MetaStore,
        execute: impl Fn(SchedulerAction) + Send + Sync + 'static,
    ) -> Self {
        Self {
            scheduler: OnceLock::new(),
            ready: CancellationToken::new(),
            long_polls: LongPolls::default(),
            store,
            execute: Box::new(execute),
        }
    }

    pub fn start(&self, scheduler: Scheduler) {
        self.scheduler.get_or_init(|| Mutex::new(scheduler));
        self.ready.cancel();
    }

    pub fn is_ready(&self) -> bool {
        self.ready.is_cancelled()
    }

    /// Waits until the scheduler has started.
    pub async fn ready(&self) {
        self.ready.cancelled().await;
    }

    /// Looks at the scheduler. `None` until it has started.
    pub fn read<T>(&self, look: impl FnOnce(&Scheduler) -> T) -> Option<T> {
        Some(look(&self.scheduler.get()?.lock()))
    }

    /// Gives the scheduler an `event`, and starts the actions that result. `None` until it has
    /// started. A panic in here aborts the node, since all jobs share this state.
    pub fn update<T>(&self, event: impl FnOnce(&mut Scheduler, Instant) -> T) -> Option<T> {
        let mut scheduler = self.scheduler.get()?.lock();
        let now = Instant::now();
        for fault in self.store.take_faults() {
            scheduler.on_store_fault(now, fault);
        }
        let result = panics::outside_boundary(|| event(&mut scheduler, now));
        for node in scheduler.take_wakeups() {
            self.long_polls.notify(node);
        }
        scheduler.take_actions().into_iter().for_each(&self.execute);
        Some(result)
    }

    /// Waits a while for the commands of `node` to change, and returns whether they did.
    pub async fn long_poll(&self, node: NodeId) -> bool {
        self.long_polls.wait(node).await
    }

    /// Frees the long polls of nodes that are no longer live.
    pub fn drop_stale_long_polls(&self) {
        self.read(|scheduler| {
            self.long_polls.retain(|node| scheduler.members().peer(node).is_some());
        });
    }
}
