//! The services that all parts of one coordinator share.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use gridshift_runtime::{NodeId, Scope};
use gridshift_scheduler::JobRecord;
use gridshift_storage::{Destination, Location};
use gridshift_tuning::{Timeouts, Tuning};
use tokio::time::{Instant, sleep, sleep_until};

use super::{scheduler_handle::SchedulerHandle, temporary_space::TemporarySpace};
use crate::{
    Error, JobId,
    coordinator::jobs::records::save_job,
    election::{LeaseHolder, StoreAccess, better_coordinator},
    meta_store::MetaStore,
    temporary::Temporary,
};

/// The services of one coordinator. Each keeps its own state private.
pub(crate) struct CoordinatorContext {
    /// Ends, with all its tasks, when the lease is lost.
    pub scope: Scope,
    pub store: MetaStore,
    pub timeouts: Timeouts,
    pub tuning: Tuning,
    pub lease: LeaseHolder,
    pub scheduler: SchedulerHandle,
    /// Held while the declarations of precomputed statistics are changed, or read again.
    pub declaring: tokio::sync::Mutex<()>,
    pub temporary: TemporarySpace,
    /// Whether a request to CLUSTER has had to be repeated.
    pub has_store_failed: AtomicBool,
}

impl CoordinatorContext {
    pub fn destination(&self, dest: &Location) -> gridshift_storage::Result<Destination> {
        let dest = self.scope.host().destination(dest)?.in_term(self.lease.term());
        Ok(dest.with_max_server_copy(self.tuning.max_server_copy_bytes))
    }

    /// The temporary result that the job of `record` writes, if it writes one.
    pub async fn temporary_of(&self, record: &JobRecord) -> Result<Option<Temporary>, Error> {
        let (cluster, stores) = (&self.store.location, self.scope.host().stores());
        Temporary::at(cluster, &record.user, &record.submission.dest, stores).await
    }

    /// Repeats a `request` to CLUSTER until it succeeds. This needs no deadline: a coordinator that
    /// cannot use CLUSTER soon loses its lease, which ends its tasks.
    pub async fn retry<T, F: Future<Output = Result<T, Error>>>(
        &self,
        request: impl Fn() -> F,
    ) -> T {
        loop {
            match request().await {
                Ok(value) => return value,
                Err(error) => tracing::warn!(%error, "a request to CLUSTER failed; retrying"),
            }
            self.has_store_failed.store(true, Relaxed);
            sleep(self.timeouts.store_retry_interval()).await;
        }
    }

    /// Saves the current record of the job `id`, unless the job is ending.
    pub async fn save_record(self: Arc<Self>, id: JobId) {
        let lock = self.scheduler.read(|scheduler| Some(scheduler.jobs().get(id)?.save_lock()));
        let Some(lock) = lock.flatten() else { return };
        let _guard = lock.lock().await;
        let save = || async {
            let job = self.scheduler.read(|scheduler| {
                let job = scheduler.jobs().active(id)?;
                Some((job.record().clone(), job.plan().clone(), job.age(Instant::now())))
            });
            let Some((record, plan, age)) = job.flatten() else { return Ok(()) };
            save_job(&self.store, &record, &plan, age).await?;
            if record.running_in_term.is_some() {
                self.scheduler.update(|scheduler, _| scheduler.on_saved_as_running(id));
            }
            Ok(())
        };
        self.retry(save).await;
    }

    /// Hands over, and never returns, if this node lacks any of `needs` and another has them all. The
    /// needs are those of the request `id` of `user`, who holds a token, or else the operator's.
    pub async fn hand_over_if_lacking(
        &self,
        needs: Vec<StoreAccess>,
        user: Option<&str>,
        id: Option<JobId>,
    ) {
        if id.is_some_and(|id| !self.lease.may_hand_over_for(user, id)) {
            return;
        }
        let due = user.and_then(|user| self.lease.delayed_handover_for(user));
        // A web server may be the user's own, and fail whichever node it likes.
        if due.is_some() && needs.iter().any(|need| !need.location().can_list()) {
            return;
        }
        // Just after a failover, the node that has them may not have reported yet.
        let settled_at = self.lease.acquired_at() + self.timeouts.peer();
        let is_early = self.lease.term() > 1 && Instant::now() < settled_at;
        let mut successor = self.successor_with(needs.clone()).await;
        if successor.is_none() && is_early {
            sleep_until(settled_at).await;
            successor = self.successor_with(needs).await;
        }
        let Some(successor) = successor else { return };
        tracing::warn!(%successor, "this node cannot use a store that another can");
        if let Some(due) = due {
            sleep_until(due).await;
        }
        self.lease.hand_over(successor, user, id).await;
    }

    /// If this node lacks any of `needs`, another that has them all.
    async fn successor_with(&self, needs: Vec<StoreAccess>) -> Option<NodeId> {
        let others = self.scheduler.read(|scheduler| {
            let peers = scheduler.members().peers().filter(|peer| peer.id != self.lease.holder());
            peers.cloned().collect()
        });
        better_coordinator(self.scope.host(), needs, self.timeouts, others?).await
    }
}
