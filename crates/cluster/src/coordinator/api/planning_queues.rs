//! Which submissions are planned at once (journal 387).
//!
//! Planning waits for a submission's stores. So each pair of stores has a queue of its own, and one
//! that does not answer holds up no submission that reads and writes elsewhere.

use std::{
    collections::BTreeMap,
    future::pending,
    ops::RangeInclusive,
    sync::{Arc, Weak},
    time::Duration,
};

use futures::future::{FutureExt, select_all};
use gridshift_storage::{Location, ResultMetadata, StoreId};
use parking_lot::Mutex;
use tokio::{
    sync::{OwnedMutexGuard, OwnedSemaphorePermit, Semaphore},
    time::timeout,
};

use super::keyed_mutex::KeyedMutex;
use crate::{
    Caller, Error,
    coordinator::{
        context::CoordinatorContext,
        jobs::{PlannedJob, Quota, until_gone},
    },
};

/// How many submissions of one queue are planned at once, on the smallest and on the largest nodes.
const CONCURRENT_SUBMISSIONS: RangeInclusive<u64> = 8..=32;
/// Between those, one is planned for so much of the quota. Their subprocesses then begin with a sixth of the
/// node's memory.
const QUOTA_BYTES_PER_PLANNER: u64 = 3 << 20;
/// The memory for the plans and the metadata of submissions that have given up their place in a queue.
const PLANNED_BYTES: u32 = 16 << 20;
/// Each of those counts as this much at least, which also limits their requests to DEST.
const MIN_PLANNED_BYTES: u32 = 128 << 10;
/// After waiting so long for other users' submissions, whose sources may hang, a user's is planned beside them.
const MAX_WAIT_FOR_OTHERS: Duration = Duration::from_secs(10);

/// The stores of the source and of DEST, and whether the caller is the operator.
type QueueKey = ([Option<StoreId>; 2], bool);

/// The queues in which some submission is planned or waits.
pub(super) struct PlanningQueues {
    queues: Mutex<BTreeMap<QueueKey, Weak<PlanningQueue>>>,
    /// How many submissions of one queue are planned at once.
    width: usize,
    /// One permit for each of the [`PLANNED_BYTES`].
    planned: Arc<Semaphore>,
}

struct PlanningQueue {
    /// One user's submissions go one at a time, so that no user takes all the permits.
    user_locks: KeyedMutex<String>,
    permits: Arc<Semaphore>,
}

/// A submission's turn to be planned, which ends when this is dropped.
pub(super) struct PlanningTurn {
    _queue: Arc<PlanningQueue>,
    _user_lock: Option<OwnedMutexGuard<()>>,
    _dest_lock: OwnedMutexGuard<()>,
    /// A place in the queue, or later a part of `planned`.
    permit: Option<OwnedSemaphorePermit>,
    planned: Arc<Semaphore>,
}

impl PlanningTurn {
    /// Lets the next submission be planned while this one claims its DEST, if there is memory for its `job`.
    pub fn end_planning(&mut self, job: &PlannedJob) {
        let ResultMetadata { objects, provenance, .. } = &job.metadata;
        let metadata_bytes: usize = objects.iter().map(|(_, bytes)| bytes.len()).sum();
        let bytes = u32::try_from(job.plan.len() + provenance.len() + metadata_bytes);
        let bytes = bytes.unwrap_or(u32::MAX).max(MIN_PLANNED_BYTES);
        if let Ok(memory) = self.planned.clone().try_acquire_many_owned(bytes) {
            self.permit = Some(memory);
        }
    }
}

impl PlanningQueues {
    /// The queues of a coordinator whose plans have this `quota`.
    pub fn new(quota: Quota) -> Self {
        let (min, max) = CONCURRENT_SUBMISSIONS.into_inner();
        let width = (quota.bytes / QUOTA_BYTES_PER_PLANNER).clamp(min, max) as usize;
        let planned = Arc::new(Semaphore::new(PLANNED_BYTES as usize));
        Self { queues: Mutex::default(), width, planned }
    }

    /// Waits for the turn of a submission with these `locations`, and for its `dest_lock`. Fails if one
    /// of them is gone meanwhile, which those ahead of it would each take a minute to find out.
    pub async fn turn(
        &self,
        context: &CoordinatorContext,
        caller: &Caller,
        locations: &[Location; 2],
        dest_lock: impl Future<Output = OwnedMutexGuard<()>>,
    ) -> Result<PlanningTurn, Error> {
        let stores = locations.each_ref().map(|at| context.scope.host().stores().store_id(at));
        let queue = self.queue((stores, *caller == Caller::Operator));
        let turn = async {
            let user_lock = match caller {
                Caller::User(user) => Some(queue.user_locks.lock(user).await),
                Caller::Operator => None,
            };
            let dest_lock = dest_lock.await;
            let permit = queue.permits.clone().acquire_owned().map(Result::ok);
            let permit = match caller {
                Caller::User(_) => timeout(MAX_WAIT_FOR_OTHERS, permit).await.ok().flatten(),
                Caller::Operator => permit.await,
            };
            PlanningTurn {
                _queue: queue,
                _user_lock: user_lock,
                _dest_lock: dest_lock,
                permit,
                planned: self.planned.clone(),
            }
        };
        let outages = locations.iter().zip(stores).map(|(location, store)| {
            let outage = until_gone(context, location, || true);
            if store.is_some() { outage.boxed() } else { pending().boxed() }
        });
        tokio::select! {
            biased;
            turn = turn => Ok(turn),
            (error, ..) = select_all(outages) => Err(error),
        }
    }

    fn queue(&self, key: QueueKey) -> Arc<PlanningQueue> {
        let mut queues = self.queues.lock();
        queues.retain(|_, queue| queue.strong_count() > 0);
        let queue = queues.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            let permits = Arc::new(Semaphore::new(self.width));
            Arc::new(PlanningQueue { user_locks: KeyedMutex::new(), permits })
        });
        queues.insert(key, Arc::downgrade(&queue));
        queue
    }
}
