//! Recovers the jobs that an earlier coordinator did not end (journals 026 and 047).
//!
//! A job that another release recorded is fenced and failed, and says how to restart it (journal 1191).

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{FutureExt, StreamExt, future, stream};
use gridshift_events::{Event, RetryCause};
use gridshift_failure::{Failure, FailureKind};
use gridshift_runtime::Capacity;
use gridshift_scheduler::{Deadline, EndReason, Job, JobRecord, Setback};
use gridshift_storage::panics;
use parking_lot::Mutex;
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep, timeout},
};

use super::{
    Finalizer, JobDirectory, Planner,
    records::{self, ClaimedDest, StableFields, StoredJob},
    unloaded::{LOAD_POLL_INTERVAL, UnloadedJob},
};
use crate::{
    Error, JobId, JobStatus,
    auth::OPERATOR,
    coordinator::{context::CoordinatorContext, jobs::records::decode_plan},
    election::Lease,
    meta_store::UnreadableRecord,
};

/// How many job records a new coordinator reads at once: one for each [`RECOVERY_BUDGET_BYTES`] of its
/// memory, within this range. Each takes a few connections, and two round trips (journal 4102).
const CONCURRENT_JOB_RECOVERIES: (u64, u64) = (16, 128);
const RECOVERY_BUDGET_BYTES: u64 = 16 << 20;
/// A younger record may not be on disk yet, if its writer was killed before it had synced the folder.
const WRITEBACK_TIME: Duration = Duration::from_secs(30);
/// Reading a record and saving it again takes about this many times its size.
const RECORD_MEMORY_FACTOR: u64 = 4;
/// A node whose budget is less than this many times a record's size has too little left for itself.
const RECORD_BUDGET_FACTOR: u64 = 6;
/// How long a job that was loaded beyond the quota, to be cancelled, has to end before the next is.
const CANCELLATION_WAIT: Duration = Duration::from_secs(10);

/// Turns the job records in CLUSTER back into open jobs.
#[derive(Clone)]
pub(crate) struct JobRecovery {
    context: Arc<CoordinatorContext>,
    directory: Arc<JobDirectory>,
    planner: Arc<Planner>,
    finalizer: Arc<Finalizer>,
    /// This node's size.
    capacity: Capacity,
    /// The memory of the plans that were loaded at the takeover.
    loaded_bytes: Arc<Mutex<BTreeMap<JobId, u64>>>,
}

impl JobRecovery {
    pub fn new(
        context: Arc<CoordinatorContext>,
        directory: Arc<JobDirectory>,
        planner: Arc<Planner>,
        finalizer: Arc<Finalizer>,
        capacity: Capacity,
    ) -> Self {
        Self { context, directory, planner, finalizer, capacity, loaded_bytes: Arc::default() }
    }

    /// The open jobs, oldest first. Those that cannot go on are failed. Those that are slow to read,
    /// or exceed the quota, are given to the scheduler later.
    pub async fn recover_all(&self) -> Vec<Job> {
        let stored = self.context.retry(|| records::list_jobs(&self.context.store)).await;
        let now = Instant::now();
        let max_bytes = u32::try_from(self.planner.quota().bytes).unwrap_or(u32::MAX);
        let memory = &Semaphore::new(max_bytes as usize);
        let jobs = stream::iter(stored).map(|(id, since, record_bytes)| async move {
            let budget_bytes = RECORD_BUDGET_FACTOR * record_bytes;
            if budget_bytes > self.capacity.memory_bytes {
                Box::pin(self.leave_to_larger_node(id, budget_bytes, (now, since))).await;
                return None;
            }
            let bytes = (RECORD_MEMORY_FACTOR * record_bytes).min(max_bytes.into());
            let _memory = memory.acquire_many(bytes as u32).await;
            self.recover_or_defer(now, id, since).await
        });
        let (least, most) = CONCURRENT_JOB_RECOVERIES;
        let at_once = (self.capacity.memory_bytes / RECOVERY_BUDGET_BYTES).clamp(least, most);
        let jobs = jobs.buffered(at_once as usize);
        let mut jobs: Vec<Job> = jobs.filter_map(future::ready).collect().await;
        jobs.sort_by_key(|job| job.record().arrival);
        jobs
    }

    /// A store's error says nothing about a record, so a job is tried for as long as it takes. After
    /// a while that goes on in the background, so that one job cannot hold up all others.
    async fn recover_or_defer(
        &self,
        now: Instant,
        id: JobId,
        since_saved: Duration,
    ) -> Option<Job> {
        let this = self.clone();
        let mut recovery = Box::pin(async move {
            this.context.retry(|| Box::pin(this.recover(now, id, since_saved, false))).await
        });
        if let Ok(job) = timeout(self.context.timeouts.job_recovery(), &mut recovery).await {
            return job;
        }
        self.directory.set_recovering(id, true);
        let fault = format!("job {id} is not recovered yet, and is still being tried");
        self.context.store.report_fault(fault);
        let Self { context, directory, .. } = self.clone();
        self.context.scope.spawn(async move {
            let job = recovery.await;
            context.scheduler.ready().await;
            context.scheduler.update(|scheduler, now| scheduler.on_new_jobs(now, job));
            directory.set_recovering(id, false);
        });
        None
    }

    /// Counts a plan of `bytes` as loaded, unless that would exceed the quota. One plan always fits.
    fn admit(&self, id: JobId, bytes: u64) -> bool {
        let mut loaded = self.loaded_bytes.lock();
        loaded.remove(&id);
        let fits = self.fits_beside(loaded.values().sum(), bytes);
        loaded.extend(fits.then_some((id, bytes)));
        fits
    }

    fn fits_beside(&self, loaded_bytes: u64, bytes: u64) -> bool {
        loaded_bytes == 0 || loaded_bytes + bytes <= self.planner.quota().bytes
    }

    /// Does not read the record of the job `id`, which needs a budget of `bytes`: more than this node has
    /// (journal 954). What is known of the job is what it has claimed.
    async fn leave_to_larger_node(&self, id: JobId, bytes: u64, listed: (Instant, Duration)) {
        let store = &self.context.store;
        if self.context.retry(|| records::read_ending(store, id)).await.is_none() {
            let claimed = self.read_claim(id).await;
            let mut job = UnloadedJob::unread(blank_status(id, claimed.as_ref()), bytes, listed);
            job.claim = claimed.map(|claimed| claimed.claim);
            self.load_later(job);
        }
    }

    /// Hands over to a node that can read the record of `job`. Ends the job if it is cancelled, or no
    /// such node comes. Returns whether it has ended.
    async fn hand_over_or_end(&self, job: &UnloadedJob) -> bool {
        let CoordinatorContext { scheduler, store, lease, timeouts, .. } = &*self.context;
        let JobStatus { id, user, .. } = &job.status;
        let largest = scheduler.read(|scheduler| scheduler.members().largest()).flatten();
        let reason = if job.is_wanted {
            EndReason::CANCELLED
        } else if let Some((node, _)) = largest.filter(|node| node.1 >= job.bytes) {
            // That node may hand back, if it cannot use a store.
            if lease.delayed_handover_for(user).is_none_or(|due| due <= Instant::now()) {
                lease.hand_over(node, Some(user), None).await;
            }
            return false;
        } else if job.listed.0.elapsed() < timeouts.node_absence() {
            return false;
        } else {
            let problem = "no node is left that has the memory for this job's plan\n  Start a node with \
                 as much --memory as the one that accepted it, and run the same command again.";
            EndReason::failed(Failure::new(FailureKind::InsufficientResources, problem))
        };
        self.context.retry(|| lease.confirm()).await;
        let earlier = self.context.retry(|| records::begin_closing(store, *id, &reason)).await;
        match self.fence_unread(*id, earlier.unwrap_or(reason)).await {
            Ok(status) => self.finalizer.record_ending(status).await,
            Err(status) => self.finalizer.announce_ending(*status).await,
        }
        true
    }

    async fn read_claim(&self, id: JobId) -> Option<ClaimedDest> {
        let key = records::claim_key(id);
        self.context.retry(|| self.context.store.read(&key)).await?.ok()
    }

    /// Fences the job `id` without its record, and returns its final status. That is an error if no
    /// other record names its DEST.
    async fn fence_unread(
        &self,
        id: JobId,
        reason: EndReason,
    ) -> Result<JobStatus, Box<JobStatus>> {
        let claimed = self.read_claim(id).await;
        let blank = blank_status(id, claimed.as_ref());
        let Some(ClaimedDest { user, dest, claim }) = claimed else {
            let committed = "Its DEST could not be reached, since no other record names it.";
            return Err(reason.complete(committed, blank).into());
        };
        let fence = self.finalizer.fence(id, &user, &dest, Some(claim)).await;
        Ok(fence.status_without_plan(reason, blank))
    }

    /// Leaves `job` in CLUSTER until there is memory for it.
    fn load_later(&self, job: UnloadedJob) {
        if self.directory.unloaded.add(job) {
            self.context.scope.spawn(self.clone().load_as_jobs_end().boxed());
        }
    }

    /// Gives the scheduler the unloaded jobs one by one, until none is left.
    async fn load_as_jobs_end(self) {
        let (scheduler, unloaded) = (&self.context.scheduler, &self.directory.unloaded);
        scheduler.ready().await;
        while let Some(job) = unloaded.next() {
            if job.is_unread() && self.hand_over_or_end(&job).await {
                if !unloaded.remove(job.status.id) {
                    return;
                }
                continue;
            }
            let job = if job.is_unread() { unloaded.first_read() } else { Some(job) };
            let Some(UnloadedJob { status, bytes, is_wanted, listed, .. }) = job else {
                sleep(LOAD_POLL_INTERVAL).await;
                continue;
            };
            let loaded_bytes = scheduler
                .read(|scheduler| scheduler.jobs().iter().map(|job| job.plan().memory_bytes).sum());
            if !is_wanted && !self.fits_beside(loaded_bytes.unwrap_or_default(), bytes) {
                sleep(LOAD_POLL_INTERVAL).await;
                continue;
            }
            let recover = || Box::pin(self.recover(listed.0, status.id, listed.1, true));
            let job = self.context.retry(recover).await;
            scheduler.update(|scheduler, now| scheduler.on_new_jobs(now, job));
            if !unloaded.remove(status.id) {
                return;
            }
            if is_wanted {
                timeout(CANCELLATION_WAIT, self.directory.wait_for_end(status.id)).await.ok();
            }
        }
    }

    /// Recovers one job from its record. `None` if the job has ended, was taken back, has been failed
    /// here, or must wait for memory, which one that `is_admitted` does not. After an error the caller
    /// should try again.
    async fn recover(
        &self,
        now: Instant,
        id: JobId,
        since_saved: Duration,
        is_admitted: bool,
    ) -> Result<Option<Job>, Error> {
        let store = &self.context.store;
        let stored = match records::read_open_job(store, id).await?.transpose() {
            Ok(stored) => stored,
            Err(problem) => {
                Box::pin(self.fail_unreadable(id, problem)).await;
                None
            }
        };
        let Some(StoredJob { mut record, age, plan }) = stored else { return Ok(None) };
        let bytes = records::min_plan_bytes(&plan, &record.submission);
        if !is_admitted && !self.admit(id, bytes) {
            self.load_later(UnloadedJob::new(&record, age, bytes, (now, since_saved)));
            return Ok(None);
        }
        let has_run = record.running_in_term.is_some();
        self.count_failover(&mut record, age + since_saved).await?;
        // The record of a job that has only waited stays as it is. The store's clock tells its age.
        let must_save = has_run || record.running_in_term.is_some() || since_saved < WRITEBACK_TIME;
        let plan = if record.deadline.has_long_passed() {
            Err(Error::failed(FailureKind::NodesLost, Deadline::nodes_lost_error().message))
        } else {
            decode_plan(&plan, &record.submission, self.context.scope.host().stores())
        };
        let mut job = match plan {
            Ok(plan) => Job::new(now, age + since_saved, record, plan.into()),
            Err(error) => {
                self.fail_without_plan(&record, &error).await;
                return Ok(None);
            }
        };
        self.loaded_bytes.lock().insert(id, job.plan().memory_bytes);
        let saving = async {
            if must_save {
                records::save_job(store, job.record(), job.plan(), job.age(Instant::now())).await?;
            }
            Ok(())
        };
        let (saved, seen) = futures::join!(saving, self.look_into_dest(job.record()));
        let (listed, is_taken_back) = seen.unwrap_or_default();
        job.set_listed_manifests(listed);
        saved.map(|()| (!is_taken_back).then_some(job))
    }

    /// Counts the loss of the last coordinator as a setback, if the job of this `age` ran under it.
    async fn count_failover(&self, record: &mut JobRecord, age: Duration) -> Result<(), Error> {
        let CoordinatorContext { store, timeouts, lease, .. } = &*self.context;
        // The record names this coordinator's own term if this is not its first try at recovery.
        if let Some(term) = record.running_in_term.filter(|&term| term != lease.term()) {
            record.deadline.on_setback(age, Setback::NodeLost);
            if !Lease::was_released(store, term, lease.term(), *timeouts).await? {
                let (job, cause) = (record.id.to_string(), RetryCause::CoordinatorLost);
                Event::RetryCharged { job, sub_shuffle: None, cause }.emit();
                record.crashes.coordinators += 1;
            }
        }
        // An overdue job is about to be ended, and even that may crash this coordinator.
        record.running_in_term = record.deadline.has_passed().then_some(lease.term());
        Ok(())
    }

    /// The sub-shuffles that seem to be committed, and whether the job was taken back. These are only
    /// hints, so a slow DEST is not waited for: leaders would find the manifests, or the fence.
    async fn look_into_dest(&self, record: &JobRecord) -> Option<(BTreeSet<u64>, bool)> {
        let (dest, claim) =
            (self.context.destination(&record.submission.dest).ok()?, record.claim?);
        let looks = future::try_join(dest.committed_sub_shuffles(claim), dest.is_taken_back(claim));
        let looks = panics::catch_async(looks);
        timeout(self.context.timeouts.optional_listing(), looks).await.ok()?.ok()?.ok()
    }

    async fn fail_without_plan(&self, record: &JobRecord, error: &Error) {
        let fence = self
            .finalizer
            .fence(record.id, &record.user, &record.submission.dest, record.claim)
            .await;
        let reason = EndReason::failed(error);
        let status = fence.status_without_plan(reason, record.blank_status());
        self.finalizer.record_ending(status).await;
    }

    /// Fences and fails a job whose record has another format or is damaged. A damaged record is set
    /// aside, but a file stays where it is if nothing shows that it is a record.
    async fn fail_unreadable(&self, id: JobId, problem: UnreadableRecord) {
        let (store, key) = (&self.context.store, records::job_key(id));
        let failed = |advice: &str| {
            let message = format!("the job's record cannot be used: {problem}{advice}");
            EndReason::failed(Failure::new(FailureKind::Incompatible, message))
        };
        if let Some(stable) = StableFields::of(&problem) {
            let reason = failed(&format!("\n  {}", stable.restart_advice(&store.location)));
            let (user, dest) = (&stable.user, &stable.submission.dest);
            let fence = self.finalizer.fence(id, user, dest, stable.claim).await;
            let status = fence.status_without_plan(reason, stable.blank_status(id));
            return self.finalizer.record_ending(status).await;
        }
        match self.fence_unread(id, failed("")).await {
            Ok(status) => {
                store.keep_damaged_copy(&key, &problem).await;
                self.finalizer.record_ending(status).await;
            }
            Err(status) => {
                store.report_left(&key, &problem);
                self.finalizer.announce_ending(*status).await;
            }
        }
    }
}

/// The status of the job `id`, of which no more is known than what it has `claimed`.
fn blank_status(id: JobId, claimed: Option<&ClaimedDest>) -> JobStatus {
    let user = claimed.map_or(OPERATOR, |claimed| &claimed.user).to_owned();
    let dest = claimed.map(|claimed| claimed.dest.to_string()).unwrap_or_default();
    JobStatus { id, user, dest, ..JobStatus::default() }
}
