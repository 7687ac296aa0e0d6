//! Answering clients, and taking jobs in.

use std::{
    collections::{BTreeMap, BTreeSet},
    pin::pin,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::TryFutureExt;
use gridshift_events::Event;
use gridshift_runtime::Sandbox;
use gridshift_storage::{Claim, Location, panics};
use parking_lot::Mutex;
use tokio::{
    sync::{OwnedMutexGuard, Semaphore},
    time::{Instant, timeout},
};

use super::{Coordinator, job::Job, open_jobs::Limits, submissions::Submissions};
use crate::{
    Caller, ClusterStatus, Error, JobId, JobState, JobStatus, Permitted, Policy, Submission,
    access::OPERATOR,
    blueprint::Blueprint,
    drafting::{Commission, Draft},
    protocol::{Reply, Wish},
    quota::Quota,
    records::{self, JobRecord},
    retry_budget::RetryBudget,
    subscribers::Subscribers,
};

/// How long a wish is held before the client is told to ask again.
const HELD_FOR: Duration = Duration::from_secs(1);
const WATCHED_FOR: Duration = Duration::from_millis(250);
/// For all users together, and as many again for the operator.
const TAKEN_IN_AT_ONCE: usize = 8;

/// The submissions that are being looked at.
pub(super) struct Intake {
    submissions: Submissions,
    /// Submissions for one DEST go one at a time, so that the second finds the first.
    doors: Doors<Location>,
    /// So do those of one user, who could otherwise take up all the planning.
    users: Doors<String>,
    planning_for_users: Semaphore,
    planning_for_operator: Semaphore,
    sandbox: Sandbox,
    quota: Quota,
    /// The jobs that have passed it and are still being recorded: their users, and their bytes.
    entering: Mutex<BTreeMap<JobId, (String, u64)>>,
    arrivals: AtomicU64,
}

impl Intake {
    pub fn new(quota: Quota, sandbox: Sandbox) -> Self {
        Self {
            submissions: Submissions::default(),
            doors: Doors(Mutex::default()),
            users: Doors(Mutex::default()),
            planning_for_users: Semaphore::new(TAKEN_IN_AT_ONCE),
            planning_for_operator: Semaphore::new(TAKEN_IN_AT_ONCE),
            sandbox,
            quota,
            entering: Mutex::default(),
            arrivals: AtomicU64::default(),
        }
    }
}

/// A lock for each key, for as long as somebody holds or awaits it.
struct Doors<Key>(Mutex<BTreeMap<Key, Weak<tokio::sync::Mutex<()>>>>);

impl<Key: Ord + Clone> Doors<Key> {
    fn enter(&self, key: &Key) -> impl Future<Output = OwnedMutexGuard<()>> + use<Key> {
        let mut doors = self.0.lock();
        doors.retain(|_, door| door.strong_count() > 0);
        let door = doors.get(key).and_then(Weak::upgrade).unwrap_or_default();
        doors.insert(key.clone(), Arc::downgrade(&door));
        door.lock_owned()
    }
}

/// A submission that the policy allows.
struct Allowed {
    id: JobId,
    submission: Submission,
    submitted: Instant,
    real_dest: Location,
    /// All who may write somewhere, and so share the limits on open jobs.
    users: BTreeSet<String>,
}

impl Coordinator {
    /// `None` if it leaves office meanwhile.
    pub async fn grant(self: Arc<Self>, caller: Caller, wish: Wish) -> Option<Reply> {
        let granting = async {
            self.ready.cancelled().await;
            match wish {
                Wish::Submit(id, submission) => Ok(self.submit(caller, id, *submission).await),
                Wish::Watch(id) => self.watch(&caller, id).await,
                Wish::Cancel(id) => self.cancel(&caller, id).await,
                Wish::Withdraw { job, submission } => self.withdraw(&caller, job, submission).await,
                Wish::Status => Ok(Reply::Cluster(self.status().seen_by(&caller))),
                Wish::ShutDown => self.shut_down(&caller),
            }
        };
        let reply = self.scope.within(timeout(HELD_FOR, granting)).await?;
        if reply.is_err() && !self.ready.is_cancelled() {
            return Some(Reply::Unavailable(
                "its coordinator is still reading the jobs' records".into(),
            ));
        }
        Some(reply.map_or(Reply::Pending, |reply| reply.unwrap_or_else(Reply::from)))
    }

    pub fn status(self: &Arc<Self>) -> ClusterStatus {
        let seen = self.decide(|scheduler, now| {
            let census = &scheduler.census;
            (census.statuses(), scheduler.statuses(now), census.faults.iter().cloned().collect())
        });
        let (nodes, mut jobs, faults): (_, Vec<_>, _) = seen.unwrap_or_default();
        // For a moment a job has ended and is still the scheduler's.
        let ended = self.ended.lock().clone();
        jobs.retain(|open| ended.iter().all(|job| job.id != open.id));
        jobs.extend(ended);
        ClusterStatus { coordinator: self.me.id, nodes, jobs, faults, page: None }
    }

    fn shut_down(self: &Arc<Self>, caller: &Caller) -> Result<Reply, Error> {
        if *caller != Caller::Operator {
            return Err(Error::Refused("only the operator may shut the cluster down".into()));
        }
        self.decide(|scheduler, _| {
            scheduler.shutting_down = true;
            scheduler.census.to_ring.extend(scheduler.census.nodes.keys());
        });
        Ok(Reply::Done)
    }

    async fn find(self: &Arc<Self>, id: JobId) -> Result<Option<JobStatus>, Error> {
        if self.recovering.lock().contains(&id) {
            return Err(Error::Unavailable(format!(
                "job {id} is not recovered yet; the coordinator's log says why"
            )));
        }
        let open = self.decide(|scheduler, now| scheduler.status(now, id)).flatten();
        let ended = self.ended.lock().iter().find(|job| job.id == id).cloned();
        match ended.or(open) {
            Some(status) => Ok(Some(status)),
            None => records::ending(&self.folder, id).await,
        }
    }

    pub(super) async fn ending(self: &Arc<Self>, id: JobId) -> Result<JobStatus, Error> {
        loop {
            let mut job_ended = pin!(self.job_ended.notified());
            job_ended.as_mut().enable();
            match self.find(id).await?.ok_or(Error::NoSuchJob(id))? {
                status if status.state.has_ended() => return Ok(status),
                _ => job_ended.await,
            }
        }
    }

    pub(super) async fn watch(
        self: &Arc<Self>,
        caller: &Caller,
        id: JobId,
    ) -> Result<Reply, Error> {
        let status = match timeout(WATCHED_FOR, self.ending(id)).await {
            Ok(ending) => ending?,
            Err(_) => self.find(id).await?.ok_or(Error::NoSuchJob(id))?,
        };
        Ok(Reply::Job(status.seen_by(caller).into()))
    }

    async fn cancel(self: &Arc<Self>, caller: &Caller, id: JobId) -> Result<Reply, Error> {
        let job = self.find(id).await?.ok_or(Error::NoSuchJob(id))?;
        if !caller.speaks_for(&job.user) {
            return Err(Error::Refused(format!(
                "job {id} is {}'s, and only they may cancel it",
                job.user
            )));
        }
        self.decide(|scheduler, _| scheduler.end(id, JobState::Cancelled, None));
        Ok(Reply::Job(self.ending(id).await?.into()))
    }

    /// The verdict on a submission. It is reached in a task of its own, which a client that goes
    /// away cannot stop halfway.
    async fn submit(self: &Arc<Self>, caller: Caller, id: JobId, submission: Submission) -> Reply {
        let (mut verdict, check) = self.intake.submissions.begin(&caller, id).await;
        if let Some(check) = check {
            let this = self.clone();
            self.scope.spawn(async move {
                let job = this.take_in(caller, id, submission).await;
                this.intake
                    .submissions
                    .finish(check, job.map_or_else(Reply::from, Reply::Accepted));
            });
        }
        let reached = verdict.wait_for(|reply| !matches!(reply, Reply::Pending)).await;
        reached.map_or(Reply::Pending, |reply| reply.clone())
    }

    /// Checks, claims and records a job, unless another node could do that and this one cannot.
    async fn take_in(
        self: &Arc<Self>,
        caller: Caller,
        id: JobId,
        submission: Submission,
    ) -> Result<JobId, Error> {
        let submitted = Instant::now();
        let policy = Policy::load(&*self.folder.store, &self.folder.location);
        let (policy, known) = futures::join!(policy, self.find(id).map_ok(|job| job.is_some()));
        if policy.is_err() {
            self.yield_if_denied(std::slice::from_ref(&self.folder.location)).await;
        }
        let policy = match policy {
            // The policy binds only users, so an unreadable one does not stop the operator.
            Err(error) if caller == Caller::Operator => {
                self.folder.report(format!("users cannot submit jobs: {error}"));
                Policy::empty(&self.folder.location)
            }
            policy => policy?,
        };
        let Permitted { source, dest, real_dest } =
            policy.permit(&caller, &submission.source, &submission.dest).await?;
        if known? {
            return Ok(id);
        }
        let submission = Submission { source, dest, ..submission };
        let places = [submission.source.clone(), submission.dest.clone()];
        let (_their_turn, planning) = match &caller {
            Caller::User(user) => {
                (Some(self.intake.users.enter(user).await), &self.intake.planning_for_users)
            }
            Caller::Operator => (None, &self.intake.planning_for_operator),
        };
        let _alone = self.intake.doors.enter(&real_dest).await;
        let _turn = planning.acquire().await;
        let users = policy.writable().keys().cloned().collect();
        let allowed = Allowed { id, submission, submitted, real_dest, users };
        // Boxed, so that its many kilobytes are not held while waiting, nor with the verdict.
        let taking = Box::pin(self.take_in_permitted(caller, allowed));
        let taken = panics::as_error(taking, || "accepting the job".into()).await;
        self.intake.entering.lock().remove(&id);
        if taken.as_ref().is_err_and(|error| !error.is_refusal()) {
            self.yield_if_denied(&places).await;
        }
        taken
    }

    /// Nothing is written until nothing can be refused.
    async fn take_in_permitted(
        self: &Arc<Self>,
        caller: Caller,
        Allowed { id, submission, submitted, real_dest, users }: Allowed,
    ) -> Result<JobId, Error> {
        let dest = &submission.dest;
        let Draft { blueprint, outline, request_hash: hash } =
            self.draft(&caller, &submission).await?;
        let blueprint = Arc::new(Blueprint::decode(&blueprint)?);
        let request_hash = format!("{hash:032x}");
        let user = match &caller {
            Caller::User(user) => user.clone(),
            Caller::Operator => submission.user.clone().unwrap_or_else(|| OPERATOR.to_owned()),
        };
        let destination = self.destination(dest)?;
        let joinable =
            if submission.sink { Vec::new() } else { self.jobs_like(&real_dest, &request_hash) };
        for (running, claim) in joinable {
            // One that has lost its claim is about to fail, and has just not found out yet.
            if destination.is_open_to(claim).await? && self.join(running, id, &user).await {
                return Ok(running);
            }
        }
        let limits = Limits { quota: self.intake.quota, caller: &caller, users: &users };
        self.make_room(&limits, id, &user, blueprint.held_bytes)?;
        self.check_budgets(&blueprint).await?;

        let claim = if submission.sink {
            None
        } else {
            Some(
                destination
                    .claim(hash, &outline, id.0, gridshift_formats::metadata_format())
                    .await?,
            )
        };
        let arrival = (self.term, self.intake.arrivals.fetch_add(1, Relaxed));
        let record = JobRecord {
            id,
            user,
            submission,
            request_hash,
            claim,
            arrival,
            real_dest: Some(real_dest),
            subscribers: Subscribers::default(),
            retries: RetryBudget::default(),
            running_in_term: self.starts_at_once().then_some(self.term),
        };
        record.save(&self.folder, &blueprint, submitted.elapsed()).await?;
        // A successor that began before the record was saved has not seen it. The client asks it.
        self.confirm_office().await?;
        Event::JobAccepted {
            job: id.to_string(),
            user: record.user.clone(),
            source: record.submission.source.to_string(),
            dest: record.submission.dest.to_string(),
            request: record.submission.request.to_string(),
            sub_shuffles: blueprint.plan.sub_shuffles(),
        }
        .emit();
        let job = Job::new(submitted, Duration::ZERO, record, blueprint);
        self.decide(|scheduler, now| scheduler.on_jobs(now, [job]));
        Ok(id)
    }

    pub(super) async fn draft(
        &self,
        caller: &Caller,
        submission: &Submission,
    ) -> Result<Draft, Error> {
        let (source, request) = (submission.source.clone(), submission.request.clone());
        let quota = self.intake.quota.share_of(caller);
        Commission { source, request, quota }.place(&self.intake.sandbox, self.scope.host()).await
    }

    /// Counts the job `id` against the quota from now on, unless there are too many jobs, or too
    /// large ones, for it to be added.
    fn make_room(
        &self,
        limits: &Limits<'_>,
        id: JobId,
        user: &str,
        bytes: u64,
    ) -> Result<(), Error> {
        let mut entering = self.intake.entering.lock();
        let mut jobs = entering.clone();
        self.view(|scheduler| {
            jobs.extend(scheduler.jobs.iter().map(|(&id, job)| {
                let held_bytes = if job.ending.is_none() { job.blueprint.held_bytes } else { 0 };
                (id, (job.record.user.clone(), held_bytes))
            }));
        });
        if !limits.admit(jobs.values().map(|(user, bytes)| (user.as_str(), *bytes)), bytes) {
            return Err(Error::Overloaded);
        }
        entering.insert(id, (user.to_owned(), bytes));
        Ok(())
    }

    /// The jobs that are doing just this already.
    fn jobs_like(&self, real_dest: &Location, request_hash: &str) -> Vec<(JobId, Claim)> {
        let found = self.view(|scheduler| {
            let open = scheduler.jobs.values().filter(|job| job.ending.is_none());
            let records = open.map(|job| &job.record);
            let alike = records.filter(|r| {
                r.real_dest.as_ref().unwrap_or(&r.submission.dest) == real_dest
                    && r.request_hash == request_hash
            });
            alike.filter_map(|record| Some((record.id, record.claim?))).collect()
        });
        found.unwrap_or_default()
    }

    /// Whether a new job would wait for nothing. Its first record can then say that it is running,
    /// which saves a second write before its work begins.
    fn starts_at_once(&self) -> bool {
        let is_idle = self.view(|scheduler| {
            scheduler.order.is_empty()
                && scheduler.departures.awaited(&scheduler.census.sizes()).is_empty()
        });
        is_idle == Some(true)
    }
}
