//! Ends a job in four steps: record the reason, fence DEST, publish, record the final status.
//!
//! Each step may be repeated, and the first record stands, so a successor can finish what a crashed
//! coordinator began. Clients learn of the end only after the fence, so nothing commits after it
//! (promise 10 in `docs/guarantees.md`).

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    time::Duration,
};

use futures::{
    FutureExt,
    future::{OptionFuture, join},
};
use gridshift_events::Event;
use gridshift_failure::{Failure, FailureKind};
use gridshift_formats::{GroupsAbove, ListingStep};
use gridshift_scheduler::{CommittedOutput, EndReason, FenceResult, Job};
use gridshift_storage::{Claim, Destination, Error as StoreError, Location, RecordBudget, panics};
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, sleep, timeout},
};

use super::{
    FinalCheck, FindExtensions, JobDirectory, change_listing, publication,
    records::{self, ClaimedDest},
    reference_tables, remote, unfenced,
};
use crate::{
    JobId, JobState, JobStatus, coordinator::context::CoordinatorContext, election::StoreAccess,
};

/// How long the manifests are looked for in a DEST that has just failed.
const MANIFESTS_TIMEOUT: Duration = Duration::from_secs(3);

/// How long a complete job goes on trying a DEST that has stopped answering. With the first and the last
/// try, that stays within the three minutes of promise 11.
const OUTAGE_PATIENCE: Duration = Duration::from_mins(1);

/// Is given the output of each job that ends, just before clients learn of the end.
pub(crate) type OutputObserver = Arc<dyn Fn(&CommittedOutput) + Send + Sync>;

/// What is found in DEST during the final check of the source.
struct LastLook {
    lost_metadata: Option<EndReason>,
    /// Whether no group above DEST has to list the result.
    is_in_no_group: bool,
}

/// Ends jobs.
pub(crate) struct Finalizer {
    context: Arc<CoordinatorContext>,
    directory: Arc<JobDirectory>,
    final_check: FinalCheck,
    on_job_end: OutputObserver,
    /// Memory for the manifests that are read from each user's folders. So ending many jobs at once
    /// takes no more than ending one, and no user waits for another's slow store (journal 044).
    manifest_budgets: Mutex<BTreeMap<String, Weak<RecordBudget>>>,
    /// Told of each new record in `unfenced/`.
    unfenced: Notify,
}

impl Finalizer {
    pub fn new(
        context: Arc<CoordinatorContext>,
        directory: Arc<JobDirectory>,
        final_check: FinalCheck,
        on_job_end: OutputObserver,
    ) -> Self {
        Self {
            context,
            directory,
            final_check,
            on_job_end,
            manifest_budgets: Mutex::default(),
            unfenced: Notify::new(),
        }
    }

    /// Goes on fencing the jobs that ended while their DEST could not be reached. Never returns.
    pub async fn keep_fencing(self: Arc<Self>) {
        unfenced::keep_fencing(self.context.clone(), &self.unfenced).await;
    }

    /// Ends the job `id`, whose end the scheduler has decided.
    pub async fn finalize(self: Arc<Self>, id: JobId) {
        let Some(job) = self.snapshot(id) else { return };
        let Some(reason) = self.record_reason(&job).await else { return };
        let record = job.record();
        let fence = match ClaimedDest::of(record) {
            Some(claimed) if job.is_dest_gone() => self.put_off_fence(id, claimed).await,
            Some(claimed) if reason.state == JobState::Committed => {
                self.close(id, &claimed, OUTAGE_PATIENCE).await
            }
            Some(claimed) => self.close(id, &claimed, Duration::ZERO).await,
            None => FenceResult::default(),
        };

        // A new snapshot, since the job's clock has run on.
        let Some(job) = self.snapshot(id) else { return };
        let mut reason = reason.after_fence(&fence, job.is_complete(&fence.manifests));
        let mut last_look = None;
        if let Some(claim) = record.claim.filter(|_| reason.state == JobState::Committed) {
            // Only an update and a repository have something left to publish.
            let is_whole = !claim.is_update() && !record.submission.dest.is_repository();
            let look = OptionFuture::from(is_whole.then(|| Box::pin(self.last_look(&job))));
            let checked;
            (checked, last_look) = join(self.final_check.run(&job, &fence.manifests), look).await;
            reason = checked.err().unwrap_or(reason);
        }
        if fence.error.is_none() && job.is_complete(&fence.manifests) {
            if reason.state == JobState::Committed && record.claim.is_some_and(Claim::is_update) {
                let unlisted = self.change_listing(&job, ListingStep::Unlist).await;
                reason = unlisted.err().map_or(reason, EndReason::failed);
            }
            reason = Box::pin(self.publish(&job, reason)).await;
        }
        let is_in_no_group = last_look.as_ref().is_some_and(|look| look.is_in_no_group);
        if reason.state == JobState::Committed && !record.submission.dest.is_repository() {
            let lost = match last_look {
                Some(look) => look.lost_metadata,
                None => self.lost_metadata(&job).await,
            };
            reason = lost.unwrap_or(reason);
        }
        let is_complete = reason.state == JobState::Committed;
        let removal = if is_complete { self.remove_intermediates(&job).await } else { Ok(()) };
        let is_store_out =
            reason.failure.as_ref().is_some_and(|own| own.kind == FailureKind::StoreFailed);
        let mut listing = Ok(());
        if fence.error.is_none() && !is_store_out && !is_in_no_group {
            listing = self.change_listing(&job, ListingStep::List).await;
        }
        let may_be_more = fence.may_lack_manifests();
        let job = self.add_manifests(job, fence).await;
        let mut status = job.final_status(Instant::now(), &reason, may_be_more);
        status.warnings.extend(removal.err().map(|error| {
            format!("the result is complete, but its intermediate files are left in DEST: {error}")
        }));
        status.warnings.extend(listing.err().map(|failure| failure.to_string()));
        (self.on_job_end)(&job.output());
        // A save that is still under way would bring the record back after its removal.
        let _no_save = job.save_lock().lock_owned().await;
        let write_joined = || records::write_joined_endings(&self.context.store, record, &status);
        self.context.retry(write_joined).await;
        if is_complete {
            Box::pin(remote::renew_temporary(&self.context, &job)).await;
        }
        self.record_ending(status).await;
        self.context.scheduler.update(|scheduler, _| scheduler.on_finalized(id));
        if !is_complete {
            Box::pin(remote::discard_temporary(&self.context, &self.directory, record)).await;
        }
        if job.plan().has_tables() {
            reference_tables::remove_ended(&self.context.store, id).await;
        }
    }

    /// Takes `step` in the groups above the DEST of `job`, if it has one.
    async fn change_listing(&self, job: &Job, step: ListingStep) -> Result<(), Failure> {
        let Some(claimed) = ClaimedDest::of(job.record()) else { return Ok(()) };
        let node = (self.context.scope.host(), &self.final_check.planner.sandbox);
        let granted = remote::grant(&self.context, job.record()).await;
        let change = || change_listing(node, (&claimed.dest, granted.as_ref()), step);
        // A result that is complete does not wait for this.
        let patience = if step == ListingStep::List { Duration::ZERO } else { OUTAGE_PATIENCE };
        let changed = Box::pin(self.outlast_outage((job.id(), &claimed), patience, change)).await;
        changed.unwrap_or_else(|error| Err(Failure::from(&error)))
    }

    /// [Publishes](publication) the result of the complete `job`, if it is to be seen. Returns this
    /// coordinator's `reason`, unless another has decided otherwise first, or publishing fails.
    async fn publish(&self, job: &Job, reason: EndReason) -> EndReason {
        let Some(claimed) = ClaimedDest::of(job.record()) else { return reason };
        let has_passed = reason.state == JobState::Committed;
        if !has_passed {
            // The check of a coordinator that was paused may have failed only because of that.
            self.context.retry(|| self.context.lease.confirm()).await;
        }
        let publish = || async {
            let mut dest = self.destination(&claimed.user, &claimed.dest)?;
            if claimed.claim.is_update() && !claimed.dest.is_repository() {
                let call = FindExtensions { dest: claimed.dest.clone(), claim: claimed.claim };
                let (planner, host) = (&self.final_check.planner, self.context.scope.host());
                // A DEST that is out must fail here, and not hold up a subprocess.
                dest.request_hash().await?;
                dest = dest.extending(planner.sandbox.run(host, &call).await.unwrap_or_default());
            }
            publication::publish(&dest, job, has_passed).await
        };
        match self.outlast_outage((job.id(), &claimed), OUTAGE_PATIENCE, publish).await {
            Ok(true) => EndReason { state: JobState::Committed, failure: None },
            Ok(false) if has_passed => EndReason::failed(Failure::new(
                FailureKind::SourceChanged,
                "an earlier coordinator could not confirm that the source is unchanged\n  Run it again with --update.",
            )),
            Ok(false) => reason,
            Err(error) => {
                let reason = if has_passed { EndReason::failed(&error) } else { reason };
                if !unfenced::may_pass(&error) {
                    return reason;
                }
                self.hand_over_after(&error, job.id(), &claimed).await;
                self.fence_later(job.id(), &claimed).await;
                reason.after_fence(&FenceResult { manifests: Vec::new(), error: Some(error) }, true)
            }
        }
    }

    /// Repeats a `step` in the DEST that the job `id` has `claimed` while that store is out, for the
    /// `patience`. Hands over if another node can reach the store.
    async fn outlast_outage<T, F: Future<Output = Result<T, StoreError>>>(
        &self,
        (id, claimed): (JobId, &ClaimedDest),
        patience: Duration,
        step: impl Fn() -> F,
    ) -> Result<T, StoreError> {
        let mut first_failure = None;
        loop {
            let error = match step().await {
                Err(error) if error.is_transient() => error,
                outcome => return outcome,
            };
            if first_failure.get_or_insert_with(Instant::now).elapsed() >= patience {
                return Err(error);
            }
            tracing::warn!(%error, "job {id} cannot be ended yet; retrying");
            self.hand_over_after(&error, id, claimed).await;
            sleep(self.context.timeouts.store_retry_interval()).await;
        }
    }

    /// Hands over, and never returns, if another node would not have met this `error` in DEST.
    async fn hand_over_after(&self, error: &StoreError, id: JobId, claimed: &ClaimedDest) {
        let needs = StoreAccess::in_dest(&claimed.dest, &Failure::from(error));
        let token_holder = claimed.dest.is_confined().then_some(claimed.user.as_str());
        self.context.hand_over_if_lacking(needs, token_holder, Some(id)).await;
    }

    /// Looks at the DEST of `job`, all of whose result is published.
    async fn last_look(&self, job: &Job) -> LastLook {
        let stores = self.context.scope.host().stores();
        let groups = GroupsAbove::find(stores, &job.record().submission.dest);
        let (lost_metadata, groups) = join(self.lost_metadata(job), groups).await;
        LastLook { lost_metadata, is_in_no_group: groups.is_ok_and(|groups| groups.is_empty()) }
    }

    /// Why `job` fails if its result has lost metadata since that was written, as the job began. A
    /// DEST that cannot tell fails no complete job.
    async fn lost_metadata(&self, job: &Job) -> Option<EndReason> {
        let record = job.record();
        let dest = self.destination(&record.user, &record.submission.dest).ok()?;
        let looking = panics::as_error(dest.lost_metadata(record.claim?), || "looking".into());
        let looked: Result<_, StoreError> = looking.await;
        let lost = looked.ok()??;
        let problem = format!(
            "{lost} was removed while the job ran\n  Run the same command again, which writes it anew."
        );
        Some(EndReason::failed(Failure::new(FailureKind::DamagedResult, problem).about(&lost)))
    }

    /// Removes what only the stages of `job` read. Its result must be complete.
    async fn remove_intermediates(&self, job: &Job) -> Result<(), StoreError> {
        let record = job.record();
        let Some(claim) = record.claim.filter(|_| job.plan().physical.has_intermediates()) else {
            return Ok(());
        };
        let dest = self.context.destination(&record.submission.dest)?;
        panics::as_error(dest.remove_intermediates(claim), || "removing them".into()).await
    }

    fn snapshot(&self, id: JobId) -> Option<Job> {
        self.context.scheduler.read(|scheduler| scheduler.jobs().get(id).cloned())?
    }

    /// Records why `job` ends early. Returns the reason that stands, which may be an earlier one.
    async fn record_reason(&self, job: &Job) -> Option<EndReason> {
        let (context, mut reason) = (&self.context, job.end_reason()?.clone());
        if let Some(text) =
            reason.failure.as_mut().and_then(|failure| failure.message.texts_mut().next())
        {
            *text = self.add_chunk_time(job, text.clone()).await;
        }
        if reason.state == JobState::Committed {
            return Some(reason);
        }
        // A coordinator that was replaced while it was paused must not fence its successor's job.
        context.retry(|| context.lease.confirm()).await;
        let record = || records::begin_closing(&context.store, job.id(), &reason);
        let earlier = context.retry(record).await;
        Some(earlier.unwrap_or(reason))
    }

    /// Adds its time to the input chunk that `error` names. The search goes through all inputs, so
    /// it runs on a compute thread.
    async fn add_chunk_time(&self, job: &Job, error: String) -> String {
        let Some(attempt) = job.failed_attempt().cloned() else { return error };
        let (plan, scope) = (job.plan().clone(), self.context.scope.clone());
        let add = move || {
            panics::catch(|| {
                plan.add_chunk_time(scope.host().stores(), &attempt.task, error.clone())
            })
            .unwrap_or(error)
        };
        self.context.scope.blocking(add).await
    }

    /// Adds the manifests that were found while fencing DEST to the job's counts. If leaders had
    /// not reported them all, there may be thousands to look up in the plan, so that runs on a
    /// compute thread.
    async fn add_manifests(&self, mut job: Job, fence: FenceResult) -> Job {
        let is_quick = job.knows_all(&fence.manifests);
        let add = move || {
            job.add_manifests(&fence.manifests);
            job
        };
        if is_quick { add() } else { self.context.scope.blocking(add).await }
    }

    /// Fences the job `id`, which fails because its plan cannot be read. A job without a `claim` never
    /// touches DEST.
    pub async fn fence(
        &self,
        id: JobId,
        user: &str,
        location: &Location,
        claim: Option<Claim>,
    ) -> FenceResult {
        let Some(claim) = claim else { return FenceResult::default() };
        let claimed = ClaimedDest { user: user.to_owned(), dest: location.clone(), claim };
        let mut fence = self.close(id, &claimed, Duration::ZERO).await;
        if fence.error.is_none() {
            let settle =
                async { publication::settle(&self.destination(user, location)?, claim).await };
            fence.error = settle.await.err().filter(unfenced::may_pass);
            if fence.error.is_some() {
                self.fence_later(id, &claimed).await;
            }
        }
        fence
    }

    /// Makes sure that the job `id` can commit nothing more, and publishes what it has committed. Waits
    /// for a DEST that is out for the `patience`.
    async fn close(&self, id: JobId, claimed: &ClaimedDest, patience: Duration) -> FenceResult {
        let ClaimedDest { user, dest: location, claim } = claimed;
        let dest = match self.destination(user, location) {
            Ok(dest) => dest,
            Err(error) => return FenceResult { manifests: Vec::new(), error: Some(error) },
        };
        let doing = || format!("reading the records in {location}");
        let close =
            || panics::as_error(dest.close(*claim, gridshift_formats::metadata_format()), doing);
        let error = match self.outlast_outage((id, claimed), patience, close).boxed().await {
            Ok(manifests) => return FenceResult { manifests, error: None },
            Err(error) => error,
        };
        let handover = self.hand_over_after(&error, id, claimed);
        // A sub-shuffle that cannot be published is committed all the same.
        let reading = panics::as_error(dest.manifests_of(*claim), doing);
        let patience = if error.is_transient() { MANIFESTS_TIMEOUT } else { Duration::MAX };
        let ((), manifests) = futures::join!(handover, timeout(patience, reading));
        if unfenced::may_pass(&error) {
            self.fence_later(id, claimed).await;
        }
        let manifests = manifests.ok().and_then(Result::ok).unwrap_or_default();
        FenceResult { manifests, error: Some(error) }
    }

    /// For a DEST that several nodes have asked in vain until just now. One more try would take the
    /// rest of the three minutes (journal 953).
    async fn put_off_fence(&self, id: JobId, claimed: ClaimedDest) -> FenceResult {
        self.fence_later(id, &claimed).await;
        let cause = object_store::Error::Generic { store: "store", source: "no answer".into() };
        let error = StoreError::store("close", claimed.dest, cause);
        FenceResult { manifests: Vec::new(), error: Some(error) }
    }

    async fn fence_later(&self, id: JobId, claimed: &ClaimedDest) {
        let (store, key) = (&self.context.store, records::unfenced_key(id));
        self.context.retry(|| store.write(&key, claimed)).await;
        self.unfenced.notify_one();
    }

    fn destination(&self, user: &str, location: &Location) -> Result<Destination, StoreError> {
        let dest = self.context.destination(location)?;
        Ok(if location.is_confined() {
            dest.closing_within(self.manifest_budget(user))
        } else {
            dest
        })
    }

    fn manifest_budget(&self, user: &str) -> Arc<RecordBudget> {
        let mut budgets = self.manifest_budgets.lock();
        budgets.retain(|_, budget| budget.strong_count() > 0);
        let budget =
            budgets.get(user).and_then(Weak::upgrade).unwrap_or_else(RecordBudget::of_user);
        budgets.insert(user.to_owned(), Arc::downgrade(&budget));
        budget
    }

    /// Records the final `status` of a job that is fenced, tells its clients, and removes its record.
    pub async fn record_ending(&self, status: JobStatus) {
        let id = status.id;
        self.announce_ending(status).await;
        records::remove_job(&self.context.store, id).await;
    }

    /// Like [`Self::record_ending`], but leaves the file in `jobs/`.
    pub async fn announce_ending(&self, status: JobStatus) {
        Event::JobEnded {
            job: status.id.to_string(),
            user: status.user.clone(),
            state: format!("{:?}", status.state),
            wall_s: status.wall_s,
            bytes_read: status.bytes_read,
            error: status.error.clone(),
        }
        .emit();
        let store = &self.context.store;
        let earlier = self.context.retry(|| records::write_ending(store, &status)).await;
        self.directory.add_ended(earlier.unwrap_or(status));
    }
}
