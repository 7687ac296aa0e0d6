//! Which submissions are planned at once (journal 387).
//!
//! Planning waits for a submission's stores. So each pair of stores has a queue of its own, and one
//! that does not answer holds up no submission that reads and writes elsewhere.

use std::{
    collections::BTreeMap,
    future::pending,
    sync::{Arc, Weak},
    time::Duration,
};

use futures::future::{FutureExt, select_all};
use gridshift_storage::{Location, StoreId};
use parking_lot::Mutex;
use tokio::{
    sync::{OwnedMutexGuard, OwnedSemaphorePermit, Semaphore},
    time::timeout,
};

use super::keyed_mutex::KeyedMutex;
use crate::{
    Caller, Error,
    coordinator::{context::CoordinatorContext, jobs::until_gone},
};

/// How many submissions of one queue are planned at once.
const CONCURRENT_SUBMISSIONS: usize = 8;
/// After waiting so long for other users' submissions, whose sources may hang, a user's is planned beside them.
const MAX_WAIT_FOR_OTHERS: Duration = Duration::from_secs(10);

/// The stores of the source and of DEST, and whether the caller is the operator.
type QueueKey = ([Option<StoreId>; 2], bool);

/// The queues in which some submission is planned or waits.
#[derive(Default)]
pub(super) struct PlanningQueues(Mutex<BTreeMap<QueueKey, Weak<PlanningQueue>>>);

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
    _permit: Option<OwnedSemaphorePermit>,
}

impl PlanningQueues {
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
                _permit: permit,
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
        let mut queues = self.0.lock();
        queues.retain(|_, queue| queue.strong_count() > 0);
        let queue = queues.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            let permits = Arc::new(Semaphore::new(CONCURRENT_SUBMISSIONS));
            Arc::new(PlanningQueue { user_locks: KeyedMutex::new(), permits })
        });
        queues.insert(key, Arc::downgrade(&queue));
        queue
    }
}
