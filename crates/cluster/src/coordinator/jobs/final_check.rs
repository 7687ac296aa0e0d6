//! The last look at a job's source, once every sub-shuffle has committed (journal 343).
//!
//! **Invariant.** A job ends as `committed` only if all its inputs still have the versions that were
//! read, at a time after its last commit and after the last request that joined it. An update must also
//! [lose nothing](super::losses).

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use gridshift_failure::{Failure, FailureKind};
use gridshift_runtime::Rpc;
use gridshift_scheduler::{EndReason, Job};
use gridshift_shuffle::{Outcome, Question, Recheck, Recount, WorkerContext};
use gridshift_storage::{Claim, ManifestSummary, RecentSince};
use tokio::time::{Instant, sleep};

use super::Planner;
use crate::{JobState, coordinator::context::CoordinatorContext};

/// How many sub-shuffles of one job have their inputs looked up at once.
pub(super) const CONCURRENT_CHECKS: usize = 4;
/// How often one sub-shuffle's check is tried at least. The next node makes each try, since any one may be sick.
const MIN_TRIES: usize = 3;
/// A store that fails at once is tried for this long, so that a short outage fails no complete job.
pub(super) const OUTAGE_PATIENCE: Duration = Duration::from_secs(45);
/// After this time a second node makes the same check, since the first may get no answer from the source.
const HEDGE_DELAY: Duration = Duration::from_secs(10);
/// The deadline of a check that another node makes.
const REMOTE_CHECK_TIMEOUT: Duration = Duration::from_mins(1);

/// Compares the sources of complete jobs with their manifests.
pub(crate) struct FinalCheck {
    pub context: Arc<CoordinatorContext>,
    pub worker: Arc<WorkerContext>,
    pub planner: Arc<Planner>,
    pub settle_time: Duration,
}

impl FinalCheck {
    /// Says why `job` fails after all, though it has committed all these `manifests`.
    pub async fn run(&self, job: &Job, manifests: &[ManifestSummary]) -> Result<(), EndReason> {
        let loss = Box::pin(self.loss(job, manifests)).await;
        // A source that has changed meanwhile explains whatever the comparison has found.
        self.check_versions(job, manifests).await.map_err(EndReason::failed)?;
        match loss.map_err(EndReason::failed)? {
            Some(loss) => Err(EndReason::failed(self.refuse(job, &loss).await)),
            None => Ok(()),
        }
    }

    async fn check_versions(
        &self,
        job: &Job,
        manifests: &[ManifestSummary],
    ) -> Result<(), Failure> {
        let was_cancelled = job.end_reason().is_some_and(|end| end.state != JobState::Committed);
        // An update that has kept every manifest has done nothing but this check.
        let is_update = job.record().claim.is_some_and(Claim::is_update);
        let is_kept = |manifest: &ManifestSummary| manifest.job != job.id().0;
        let is_checked = is_update && manifests.iter().all(is_kept);
        if is_checked && !was_cancelled && !job.record().subscribers.has_joined() {
            return Ok(());
        }
        let turn = AtomicUsize::default();
        let check = |number: usize| {
            let manifest = &manifests[number];
            self.check(
                job,
                manifest.sub_shuffle,
                Question::IsUnchanged(manifest.clone().into()),
                &turn,
            )
            .map_ok(drop)
        };
        stream::iter(0..manifests.len()).map(check).buffered(CONCURRENT_CHECKS).try_collect().await
    }

    /// Asks a `question` about the sub-shuffle `index`. `turn` counts the nodes that have given up on the job's checks.
    pub(super) async fn check(
        &self,
        job: &Job,
        index: u64,
        question: Question,
        turn: &AtomicUsize,
    ) -> Result<Recount, Failure> {
        let plan = job.plan().clone();
        let task = self.context.scope.blocking(move || plan.task_at(index)).await;
        let recheck = Recheck {
            job: job.id().0,
            has_untrusted_input: job.record().distrusts_input_of(&task.pipeline),
            task,
            question,
            recent_since: RecentSince::ago(self.settle_time),
        };
        let (mut tries, began) = (0, Instant::now());
        loop {
            let node = turn.load(Relaxed);
            tries += 1;
            let answer = tokio::select! {
                biased;
                answer = self.ask(job, node, &recheck) => answer,
                Some(counted) = Box::pin(self.hedge(job, node + 1, &recheck)) => {
                    turn.fetch_max(node + 1, Relaxed);
                    Ok(counted)
                }
            };
            match answer {
                Ok(counted) => return Ok(counted),
                Err(Outcome::Resigned(_) | Outcome::Denied(_)) if tries < MIN_TRIES => {}
                Err(Outcome::Resigned(_)) if began.elapsed() < OUTAGE_PATIENCE => {}
                Err(Outcome::Failed(why) | Outcome::Resigned(why) | Outcome::Denied(why)) => {
                    return Err(why);
                }
                Err(other) => {
                    return Err(Failure::new(FailureKind::Internal, format!("{other:?}")));
                }
            }
            turn.fetch_max(node + 1, Relaxed);
            sleep(self.context.timeouts.store_retry_interval()).await;
        }
    }

    /// A hedged request: after a delay, the answer of the node whose `turn` comes next, if there is a second
    /// node and the check passes there.
    async fn hedge(&self, job: &Job, turn: usize, recheck: &Recheck) -> Option<Recount> {
        sleep(HEDGE_DELAY).await;
        let has_others = self
            .context
            .scheduler
            .read(|scheduler| scheduler.members().peers().any(|peer| peer.id != self.worker.me.id));
        if has_others? { self.ask(job, turn, recheck).await.ok() } else { None }
    }

    /// Has the node whose `turn` it is make the check. The first is the coordinator's own, and those
    /// that were taken off the `job` come last.
    async fn ask(&self, job: &Job, turn: usize, recheck: &Recheck) -> Result<Recount, Outcome> {
        let CoordinatorContext { scope, scheduler, .. } = &*self.context;
        let other = scheduler.read(|scheduler| {
            let me = &self.worker.me;
            let others = scheduler.members().peers().filter(|peer| peer.id != me.id);
            let mut nodes: Vec<_> = [me].into_iter().chain(others).collect();
            nodes.sort_by_key(|node| job.avoids(node.id));
            Some(nodes[turn % nodes.len()]).filter(|node| node.id != me.id).cloned()
        });
        let Some(peer) = other.flatten() else { return recheck.run(&self.worker, scope).await };
        recheck.call(scope.host(), &peer.address, REMOTE_CHECK_TIMEOUT).await.map_err(|error| {
            let problem = format!("node {} could not look at the source again: {error}", peer.id);
            Outcome::Resigned(Failure::new(FailureKind::NodesLost, problem))
        })?
    }
}
