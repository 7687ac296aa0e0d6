//! The last look at a job's source, once every sub-shuffle has committed (journal 343).
//!
//! **Invariant.** A job ends as `committed` only if all its inputs still have the versions that were
//! read, at a time after its last commit and after the last request that joined it. An update must also
//! [lose nothing](super::losses).

use std::{
    future::ready,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{StreamExt, stream};
use gridshift_failure::{Failure, FailureKind};
use gridshift_runtime::Rpc;
use gridshift_scheduler::{EndReason, Job, JobPlan};
use gridshift_shuffle::{Outcome, Question, Recheck, Recount, WorkerContext};
use gridshift_storage::{Claim, ManifestSummary, RecentSince};
use tokio::time::{Instant, sleep, timeout};

use super::Planner;
use crate::{JobState, coordinator::context::CoordinatorContext};

/// How many sub-shuffles of one job have their inputs counted again at once.
pub(super) const CONCURRENT_CHECKS: usize = 4;
/// The most sub-shuffles that one node checks at once.
const MAX_BATCH_SUB_SHUFFLES: u64 = 16;
/// A batch ends once it has this many different inputs: three hourly years.
const MAX_BATCH_INPUTS: u64 = 20_000;
/// Each task of a batch may be as large as the plan, and together they may take this much memory.
const MAX_BATCH_BYTES: u64 = 4 << 20;
/// The most nodes that check the batches of one job at once.
const MAX_CHECKING_NODES: usize = 16;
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
        let (plan, all) =
            (job.plan().clone(), manifests.iter().map(|manifest| manifest.sub_shuffle));
        let indices: Vec<_> = all.collect();
        let batches = self.context.scope.blocking(move || batches(&plan, &indices)).await;
        let recheck = |batch: Range<usize>| {
            let question = |manifest: &ManifestSummary| {
                (manifest.sub_shuffle, Question::IsUnchanged(manifest.clone().into()))
            };
            self.recheck(job, manifests[batch].iter().map(question).collect())
        };
        // Each node has one brief try at a batch. Whatever does not pass there is checked with all patience.
        let nodes = self.context.scheduler.read(|scheduler| scheduler.members().peers().count());
        let is_in_bucket = job.record().submission.source.as_path().is_none();
        let mut left = batches.clone();
        if let Some(nodes) = nodes.filter(|&nodes| is_in_bucket && nodes > 1 && batches.len() > 1) {
            let brief_try = |(number, batch): (usize, Range<usize>)| async move {
                let recheck = recheck(batch.clone()).await;
                let answer = timeout(self.context.timeouts.peer(), self.ask(job, number, &recheck));
                (!matches!(Box::pin(answer).await, Ok(Ok(_)))).then_some(batch)
            };
            let tries = stream::iter(batches.into_iter().enumerate()).map(brief_try);
            left = tries.buffered(nodes.min(MAX_CHECKING_NODES)).filter_map(ready).collect().await;
        }
        let turn = AtomicUsize::default();
        for batch in left {
            self.ask_patiently(job, &recheck(batch).await, &turn).await?;
        }
        Ok(())
    }

    /// Asks a `question` about the sub-shuffle `index`. `turn` counts the nodes that have given up on the job's checks.
    pub(super) async fn check(
        &self,
        job: &Job,
        index: u64,
        question: Question,
        turn: &AtomicUsize,
    ) -> Result<Recount, Failure> {
        self.ask_patiently(job, &self.recheck(job, vec![(index, question)]).await, turn).await
    }

    /// The request that asks these `questions`, each about the sub-shuffle with its index.
    async fn recheck(&self, job: &Job, questions: Vec<(u64, Question)>) -> Recheck {
        let plan = job.plan().clone();
        let with_task = move |(index, question)| (plan.task_at(index), question);
        let with_tasks = move || questions.into_iter().map(with_task).collect::<Vec<_>>();
        let questions = self.context.scope.blocking(with_tasks).await;
        let mut tasks = questions.iter().map(|(task, _)| task);
        Recheck {
            job: job.id().0,
            has_untrusted_input: tasks.any(|task| job.record().distrusts_input_of(&task.pipeline)),
            questions,
            recent_since: RecentSince::ago(self.settle_time),
        }
    }

    /// Asks one node after another, until one can answer or the source has been out for too long.
    async fn ask_patiently(
        &self,
        job: &Job,
        recheck: &Recheck,
        turn: &AtomicUsize,
    ) -> Result<Recount, Failure> {
        let (mut tries, began) = (0, Instant::now());
        loop {
            let node = turn.load(Relaxed);
            tries += 1;
            let answer = tokio::select! {
                biased;
                answer = self.ask(job, node, recheck) => answer,
                Some(counted) = Box::pin(self.hedge(job, node + 1, recheck)) => {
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

/// Cuts the sub-shuffles with these `indices` into batches that one node checks together. This blocks.
fn batches(plan: &JobPlan, indices: &[u64]) -> Vec<Range<usize>> {
    let max_len = (MAX_BATCH_BYTES / plan.memory_bytes).clamp(1, MAX_BATCH_SUB_SHUFFLES) as usize;
    let (mut batches, mut inputs, mut last_span) = (Vec::<Range<usize>>::new(), 0, None);
    for (number, &index) in indices.iter().enumerate() {
        let span = plan.input_span(index);
        let has_same_inputs = span.is_some() && span == std::mem::replace(&mut last_span, span);
        let own = u64::from(plan.physical.sub_shuffle(index).inputs());
        match batches.last_mut() {
            Some(batch) if batch.len() < max_len && has_same_inputs => batch.end += 1,
            Some(batch) if batch.len() < max_len && inputs < MAX_BATCH_INPUTS => {
                (batch.end, inputs) = (batch.end + 1, inputs + own);
            }
            _ => {
                batches.push(number..number + 1);
                inputs = own;
            }
        }
    }
    batches
}
