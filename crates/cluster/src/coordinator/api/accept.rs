//! Turns an authorised submission into a job: plan, check the limits, claim DEST, record.
//!
//! **Invariant.** Nothing is written until nothing can be refused any more.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{FutureExt, try_join};
use gridshift_events::Event;
use gridshift_failure::{Failure, FailureKind};
use gridshift_formats::ListingStep;
use gridshift_scheduler::{
    Crashes, Deadline, Job, JobPlan, JobRecord, Spending, Subscriber, Subscribers,
};
use gridshift_storage::{Claim, Destination, Location, ResultMetadata, WriteMode};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{
    capacity_check::check_capacity,
    first_look::FirstLook,
    inputs,
    open_job_limits::OpenJobLimits,
    planning_queues::PlanningTurn,
    results,
    submission::{AuthorizedSubmission, SubmitRequest},
};
use crate::{
    Caller, Error, JobId, Policy, Submission,
    coordinator::{
        context::CoordinatorContext,
        jobs::{
            JobDirectory, PlannedJob, Planner, change_listing,
            records::{self, decode_plan, save_job},
            reference_tables, unsaved,
        },
    },
    election::StoreAccess,
    results::check_holds_no_others,
};

/// What a submission that is not refused turns out to be.
enum Prepared {
    Joined(JobId),
    /// The user has lost a grant, which the job may or may not need, or a job has ended in DEST.
    Outdated,
    /// A job that is yet to be recorded.
    New(Box<Job>),
}

/// What comes of a submission that is not refused.
pub(super) enum Acceptance {
    Job(JobId),
    /// The submission must be checked anew.
    Again,
}

/// Makes jobs of authorised submissions.
pub(super) struct Acceptor {
    context: Arc<CoordinatorContext>,
    directory: Arc<JobDirectory>,
    planner: Arc<Planner>,
    /// The user and the bytes of each job that has passed the limits, and is still being recorded.
    reserved: Mutex<BTreeMap<JobId, (String, u64)>>,
    /// How many jobs this coordinator has accepted.
    arrivals: AtomicU64,
}

impl Acceptor {
    pub fn new(
        context: Arc<CoordinatorContext>,
        directory: Arc<JobDirectory>,
        planner: Arc<Planner>,
    ) -> Self {
        Self {
            context,
            directory,
            planner,
            reserved: Mutex::default(),
            arrivals: AtomicU64::default(),
        }
    }

    /// Joins an identical job that is running, or records a new one.
    pub async fn accept(
        &self,
        authorized: AuthorizedSubmission,
        turn: &mut PlanningTurn,
    ) -> Result<Acceptance, Error> {
        let &SubmitRequest { id, ref submission, .. } = &authorized.request;
        let unversioned = submission.request.unversioned_function().map(str::to_owned);
        let earlier = self.jobs_in(&authorized.real_dest);
        self.outlast_ending(&earlier).await;
        let earlier = &self.jobs_in(&authorized.real_dest);
        let joined = match self.prepare(authorized, earlier, turn).await {
            Ok(Prepared::New(job)) => return self.record(*job).await.map(|()| Acceptance::Job(id)),
            Ok(Prepared::Joined(job)) => Ok(Acceptance::Job(job)),
            Ok(Prepared::Outdated) => Ok(Acceptance::Again),
            Err(_) if self.outlast_ending(earlier).await => Ok(Acceptance::Again),
            Err(error) => Err(match unversioned {
                Some(function) => with_advice_on_versions(error, &function),
                None => error,
            }),
        };
        reference_tables::discard(&self.context, id).await;
        joined
    }

    /// The open jobs that write to `real_dest`.
    fn jobs_in(&self, real_dest: &Location) -> Vec<JobId> {
        let ids = self.context.scheduler.read(|scheduler| {
            let records = scheduler.jobs().iter().map(Job::record);
            let own = records.filter(|record| record.real_dest.as_ref() == Some(real_dest));
            own.filter(|record| record.claim.is_some()).map(|record| record.id).collect()
        });
        ids.unwrap_or_default()
    }

    /// Waits for those of `jobs` that have begun to end, and returns whether any had. Such a job cannot be
    /// joined, and a new claim would keep it from publishing its result (journal 2260).
    async fn outlast_ending(&self, jobs: &[JobId]) -> bool {
        let mut has_any_ended = false;
        for &id in jobs {
            let scheduler = &self.context.scheduler;
            if scheduler.read(|scheduler| scheduler.jobs().active(id).is_none()) == Some(true) {
                tracing::info!("a submission waits for the end of job {id}, in the same DEST");
                self.directory.wait_for_end(id).await.ok();
                has_any_ended = true;
            }
        }
        has_any_ended
    }

    /// Stops counting the job `id` as one that is being recorded.
    pub fn release(&self, id: JobId) {
        self.reserved.lock().remove(&id);
    }

    /// Plans the submission. `None` if its user has lost a grant meanwhile.
    async fn plan(&self, authorized: &AuthorizedSubmission) -> Result<Option<PlannedJob>, Error> {
        let (context, AuthorizedSubmission { request, policy, .. }) = (&self.context, authorized);
        let caller = &request.caller;
        let access = policy.read_access(caller, context.scope.host().stores()).await?;
        let requester = caller.user().map(|user| {
            let mut requester = policy.requester(user, request.uid(), Some(request.passes()));
            requester.shown_at -= authorized.received_at.elapsed();
            requester
        });
        results::check_may_repeat(requester.clone(), &authorized.real_dest).await?;
        if let Some(user) = caller.user() {
            check_holds_no_others(policy, user, &authorized.real_dest).await?;
        }
        let asker = (caller, access, requester);
        let submission = &request.submission;
        let planned =
            self.planner.plan(context, request.id, asker, submission, &request.replaced).await?;
        // A user can make planning, and the wait for it, take as long as they like.
        request.token.check().await?;
        let Caller::User(user) = caller else { return Ok(Some(planned)) };
        Ok((!load_policy(context, caller).await?.withdraws_from(user, policy)).then_some(planned))
    }

    /// Plans the submission. Then joins an identical job, or claims DEST for a new one. The `earlier`
    /// jobs were open in DEST before the planning.
    async fn prepare(
        &self,
        authorized: AuthorizedSubmission,
        earlier: &[JobId],
        turn: &mut PlanningTurn,
    ) -> Result<Prepared, Error> {
        let Submission { dest, sink, .. } = &authorized.request.submission;
        let look = FirstLook::at(&self.context, (!sink).then_some(dest)).map(Ok);
        let (planned, look) = try_join!(self.plan(&authorized), look)?;
        let Some(planned) = planned else { return Ok(Prepared::Outdated) };
        turn.end_planning(&planned);
        let PlannedJob { plan, metadata, request_hash: hash, also_read } = planned;
        let has_untrusted_input = authorized.has_untrusted_input();
        let AuthorizedSubmission { request, received_at, real_dest, policy } = authorized;
        let (subscriber, passes) = (request.subscriber(), request.passes());
        let Subscriber { user, token_hash, uid } = subscriber.clone();
        let SubmitRequest { id, caller, submission, replaced, .. } = request;
        let account = policy.grant_for(&caller, &real_dest).map(|granted| (granted.clone(), uid));
        let (context, mode) = (&self.context, submission.mode);
        let plan = decode_plan(&plan, &submission, context.scope.host().stores())?;
        self.planner.quota().share_of(&caller).check(plan.memory_bytes)?;
        let (plan, request_hash) = (Arc::new(plan), format!("{hash:032x}"));
        check_sink(&submission, &plan)?;
        if !submission.sink {
            let stores = context.scope.host().stores();
            inputs::check_outside_sources(&submission, &real_dest, stores).await?;
            inputs::check_are_not_read(&plan, also_read, &replaced, &real_dest, stores).await?;
        }
        let dest = context.destination(&submission.dest)?.claiming_for(&user);
        let metadata = results::metadata_for(&dest, &real_dest, &submission, metadata).await?;
        let admit_user = || {
            results::admit_user(&policy, &dest, (hash, mode), account.as_ref(), (&user, &passes))
        };
        if !submission.sink
            && let request = (request_hash.as_str(), &submission, &*plan, &metadata)
            && let Some(job) = self.join(&dest, &real_dest, request, id, &subscriber).await?
        {
            admit_user().await?;
            return Ok(Prepared::Joined(job));
        }
        if self.outlast_ending(earlier).await {
            return Ok(Prepared::Outdated);
        }
        if !submission.sink {
            self.check_has_no_unread_job(&dest).await?;
        }
        let users = policy.writable().keys().cloned().collect();
        let limits = OpenJobLimits { quota: self.planner.quota(), caller: &caller, users: &users };
        self.reserve(&limits, id, &user, plan.memory_bytes)?;
        check_capacity(context, &plan).await?;
        let job = (&*user, &real_dest, &*plan, &metadata);
        results::reserve_if_temporary(context, &self.directory, job).await?;

        let claim = if submission.sink {
            None
        } else {
            // A user's DEST has its links resolved already, and is confined.
            let checked = if caller == Caller::Operator { &real_dest } else { &submission.dest };
            context.scope.host().check_shared(checked).await?;
            if !look.findings().is_writable {
                context.scope.host().stores().check_writable(checked).await?;
            }
            results::check_folder_owner(&real_dest, account.as_ref()).await?;
            if mode != WriteMode::Resume && real_dest.as_path().is_some() {
                dest.check_can_update().await?;
                dest.shut_out_repeaters().await?;
                if caller == Caller::Operator {
                    let (job, dest) = ((&*user, mode, &*plan), (&dest, &real_dest));
                    results::close_if_anothers(context, &policy, job, dest).await?;
                }
            }
            if !look.findings().is_in_no_group {
                let remote = account.as_ref().filter(|_| subscriber.is_remote());
                self.prepare_groups_above(&submission, (&dest, hash), remote).await?;
            }
            let (inode, claim) =
                (admit_user().await?, self.claim(&dest, &look, (hash, mode), &metadata, id).await?);
            if account.is_some() && plan.physical.has_intermediates() {
                dest.close_intermediates(claim).await?;
            }
            let draw = || if checked.is_confined() { context.scope.host().random() } else { 0 };
            let secret = [draw(), draw()];
            Some(Claim { job: Some(id.0), inode, secret, ..claim })
        };
        let term = context.lease.term();
        let record = JobRecord {
            id,
            place: context.scheduler.read(|scheduler| scheduler.jobs().place_for(&user)).flatten(),
            user,
            token_hash,
            uid,
            has_untrusted_input,
            uniform_archives: policy.uniform_archives().cloned().collect(),
            submission,
            request_hash,
            claim,
            arrival: (term, self.arrivals.fetch_add(1, Relaxed)),
            real_dest: Some(real_dest),
            subscribers: Subscribers::default(),
            deadline: Deadline::default(),
            crashes: Crashes::default(),
            running_in_term: self.would_start_at_once().then_some(term),
            spending: Spending::default(),
        };
        Ok(Prepared::New(Box::new(Job::new(received_at, Duration::ZERO, record, plan))))
    }

    /// Makes sure that no group above DEST misdescribes what the job adds. An update is unlisted for its last
    /// step, but for all its time if only its client may do that. Only a remote client's `account` is given.
    async fn prepare_groups_above(
        &self,
        submission: &Submission,
        (dest, hash): (&Destination, u128),
        account: Option<&(Location, Option<u32>)>,
    ) -> Result<(), Error> {
        let granted = account.map(|(folder, _)| folder);
        // The nodes change no group for a DEST that the user will be refused.
        match (granted, submission.mode) {
            (None, _) => {}
            (Some(_), WriteMode::Resume) => dest.check(hash).await?,
            (Some(_), _) => dest.check_can_update().await?,
        }
        let step = match submission.mode {
            WriteMode::Update if submission.dest.is_confined() && granted.is_none() => {
                ListingStep::Unlist
            }
            _ => ListingStep::UnlistIfOutdated,
        };
        let node = (self.context.scope.host(), &self.planner.sandbox);
        change_listing(node, (&submission.dest, granted), step).await?.map_err(Error::Refused)
    }

    /// Claims `dest` for the job `id`.
    async fn claim(
        &self,
        dest: &Destination,
        look: &FirstLook,
        (hash, mode): (u128, WriteMode),
        metadata: &ResultMetadata,
        id: JobId,
    ) -> Result<Claim, Error> {
        let (format, lease) = (gridshift_formats::metadata_format(), &self.context.lease);
        let dest = if look.findings().is_free { &dest.clone().seen_free() } else { dest };
        let confirm = || lease.confirm();
        let claim = match mode {
            WriteMode::Resume => dest.claim_if(hash, metadata, id.0, format, confirm).await?,
            _ => dest.claim_update(hash, metadata, id.0, format, confirm).await?,
        };
        if mode == WriteMode::Recompute {
            dest.record_overwrite(claim).await?;
        }
        // A submission keeps the generation that an earlier coordinator took for it (journal 1944).
        if lease.term() > 1 && !dest.is_open_to(claim).await? {
            return Err(Error::Overtaken);
        }
        Ok(claim)
    }

    /// A job whose record is not read cannot be joined, and must not be fenced off instead.
    async fn check_has_no_unread_job(&self, dest: &Destination) -> Result<(), Error> {
        for claim in self.directory.unloaded.unread_claims() {
            if dest.is_open_to(claim).await? {
                return Err(Error::Overloaded);
            }
        }
        Ok(())
    }

    /// Saves a new `job`, and gives it to the scheduler.
    async fn record(&self, job: Job) -> Result<(), Error> {
        let (context, record) = (&self.context, job.record());
        let saved = async {
            records::save_claim(&context.store, record).await?;
            save_job(&context.store, record, job.plan(), job.age(Instant::now())).await
        };
        let saved = saved.await;
        // If another coordinator took over before the save, it has not seen the record. Then this
        // never returns, and the client submits to that one.
        context.retry(|| context.lease.confirm()).await;
        if let Err(error) = saved {
            return Err(unsaved::take_back(context, record, error).await);
        }
        Event::JobAccepted {
            job: record.id.to_string(),
            user: record.user.clone(),
            source: record.submission.source.to_string(),
            dest: record.submission.dest.to_string(),
            request: record.submission.request.without_pickles().to_string(),
            sub_shuffles: job.plan().physical.sub_shuffles(),
        }
        .emit();
        context.scheduler.update(|scheduler, now| scheduler.on_new_jobs(now, [job]));
        Ok(())
    }

    /// Durably subscribes `submission` to an active job that runs the same request into the same
    /// DEST, and returns that job. `None` if there is none.
    ///
    /// The job's final check shows that its chunks are current. That cannot see a newer snapshot, so
    /// a job on an older one is not joined, but replaced.
    async fn join(
        &self,
        dest: &Destination,
        real_dest: &Location,
        (request_hash, asked, plan, metadata): (&str, &Submission, &JobPlan, &ResultMetadata),
        submission: JobId,
        subscriber: &Subscriber,
    ) -> Result<Option<JobId>, Error> {
        let scheduler = &self.context.scheduler;
        let identical = scheduler.read(|scheduler| {
            let active = scheduler.jobs().iter().filter(|job| !job.is_ending());
            let identical = active.filter(|job| {
                let record = job.record();
                record.real_dest.as_ref().unwrap_or(&record.submission.dest) == real_dest
                    && record.request_hash == request_hash
                    && record.submission.mode == asked.mode
                    && record.submission.allows_loss == asked.allows_loss
                    // Only its user vouches for a function's version.
                    && (record.user == subscriber.user || !record.submission.request.has_functions())
            });
            identical
                .filter_map(|job| Some((job.id(), job.record().claim?, job.plan().clone())))
                .collect::<Vec<_>>()
        });
        for (id, claim, running) in identical.unwrap_or_default() {
            // A job that has lost its claim is about to fail, and has just not found out yet.
            if !running.has_snapshots_of(plan) || !dest.is_open_to(claim).await? {
                continue;
            }
            if running.fills_more_than(plan) {
                let problem = format!(
                    "job {id} is writing this result with --absent-chunks fill\n  Run the same \
                     command again when it has ended, or choose another DEST."
                );
                return Err(Error::refused(FailureKind::DestConflict, problem));
            }
            dest.check_labels(claim, metadata, gridshift_formats::metadata_format()).await?;
            let joined = scheduler.update(|scheduler, _| {
                scheduler
                    .active_job_mut(id)
                    .map(|job| job.subscribers_mut().join(submission, subscriber.clone()))
            });
            if joined.flatten().is_some() {
                self.context.clone().save_record(id).await;
                return Ok(Some(id));
            }
        }
        Ok(None)
    }

    /// Counts the job `id`, whose plan takes `bytes`, against the `limits` from now on. Refuses it
    /// if there are too many open jobs, or they take too much memory.
    fn reserve(
        &self,
        limits: &OpenJobLimits<'_>,
        id: JobId,
        user: &str,
        bytes: u64,
    ) -> Result<(), Error> {
        let mut reserved = self.reserved.lock();
        let mut jobs = reserved.clone();
        self.context.scheduler.read(|scheduler| {
            jobs.extend(scheduler.jobs().iter().map(|job| {
                let bytes = if job.is_ending() { 0 } else { job.plan().memory_bytes };
                (job.id(), (job.record().user.clone(), bytes))
            }));
        });
        let open = jobs.values().map(|(user, bytes)| (user.as_str(), *bytes));
        if !limits.admit(open, bytes) || self.directory.unloaded.await_memory() {
            return Err(Error::Overloaded);
        }
        reserved.insert(id, (user.to_owned(), bytes));
        Ok(())
    }

    /// Whether a new job would wait for nothing. Its first record can then say that it is running,
    /// which saves a second write before its work begins.
    fn would_start_at_once(&self) -> bool {
        let is_idle = self.context.scheduler.read(|scheduler| {
            scheduler.jobs().order().is_empty() && !scheduler.members().expects_larger_node()
        });
        is_idle == Some(true)
    }
}

/// Refuses to throw away what a later stage of `plan` must read.
fn check_sink(submission: &Submission, plan: &JobPlan) -> Result<(), Error> {
    if submission.sink && plan.physical.has_intermediates() {
        let problem = "--sink writes nothing, and a later stage of this plan reads what an earlier one writes";
        return Err(Error::refused(FailureKind::InvalidRequest, problem));
    }
    Ok(())
}

/// The policy binds only users, so one that cannot be read does not stop the operator.
pub(super) async fn load_policy(
    context: &CoordinatorContext,
    caller: &Caller,
) -> Result<Policy, Error> {
    let store = &context.store;
    let error = match Policy::load(&*store.objects, &store.location).await {
        Ok(policy) => return Ok(policy),
        Err(error) => error,
    };
    context.hand_over_if_lacking(vec![StoreAccess::Read(store.location.clone())], None, None).await;
    if *caller != Caller::Operator {
        return Err(error);
    }
    store.report_fault(format!("users cannot submit jobs: {error}"));
    Ok(Policy::empty(&store.location))
}

/// Adds the reason to an `error` that says that DEST holds another request's result.
fn with_advice_on_versions(error: Error, function: &str) -> Error {
    let mut failure = Failure::from(&error);
    let is_replaceable = failure.message.to_string().contains("--overwrite");
    if failure.kind != FailureKind::DestConflict || !is_replaceable {
        return error;
    }
    failure.message = failure.message.then(format!(
        "\n  Nothing was changed. The function {function} has no version, so what an earlier call \
         of it has written cannot be taken for current.\n  Compute it again with --overwrite. To \
         let later calls resume it or keep it, also give gridshift.function(func, version=\"1\")."
    ));
    Error::Refused(failure)
}
