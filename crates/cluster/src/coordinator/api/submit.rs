//! Queues and authorises submissions and changes of results, and does each of them once.

use std::sync::Arc;

use futures::TryFutureExt;
use gridshift_failure::FailureKind;
use gridshift_formats::ListingStep;
use gridshift_storage::{Location, WriteMode, panics};
use tokio::time::Instant;

use super::{
    accept::{Acceptance, Acceptor, load_policy},
    dedup::SubmissionDeduplicator,
    inputs,
    keyed_mutex::KeyedMutex,
    planning_queues::PlanningQueues,
    results,
    submission::{AuthorizedSubmission, SubmitRequest},
};
use crate::{
    CallToken, Caller, Error, JobId, Permitted, Submission,
    coordinator::{
        context::CoordinatorContext,
        jobs::{JobDirectory, Planner, change_listing, unsaved},
    },
    election::{StoreAccess, StoreNeeds},
    protocol::{ClientResponse, ResultChange},
};

/// Accepts or refuses submissions, a few at a time.
pub(super) struct SubmissionPipeline {
    context: Arc<CoordinatorContext>,
    directory: Arc<JobDirectory>,
    planner: Arc<Planner>,
    dedup: SubmissionDeduplicator,
    /// Submissions for one DEST go one at a time, so that the second finds the first one's job.
    dest_locks: KeyedMutex<Location>,
    /// One caller's deletions go one at a time, since each holds a manifest in memory.
    change_locks: KeyedMutex<Caller>,
    queues: PlanningQueues,
    acceptor: Acceptor,
}

impl SubmissionPipeline {
    pub fn new(
        context: Arc<CoordinatorContext>,
        directory: Arc<JobDirectory>,
        planner: Arc<Planner>,
    ) -> Self {
        Self {
            acceptor: Acceptor::new(context.clone(), directory.clone(), planner.clone()),
            queues: PlanningQueues::new(planner.quota()),
            context,
            directory,
            planner,
            dedup: SubmissionDeduplicator::default(),
            dest_locks: KeyedMutex::new(),
            change_locks: KeyedMutex::new(),
        }
    }

    /// Waits for the response to a submission.
    pub async fn submit(self: &Arc<Self>, request: SubmitRequest) -> ClientResponse {
        let (this, id, caller) = (self.clone(), request.id, request.caller.clone());
        let work = async move {
            loop {
                match this.process(request.clone()).await? {
                    Acceptance::Job(job) => return Ok(job),
                    Acceptance::Again => {}
                }
            }
        };
        self.once(&caller, id, Box::pin(work).map_ok(ClientResponse::Accepted)).await
    }

    /// Waits until the result at `dest` is deleted or shared. Submissions for it wait meanwhile.
    pub async fn change_result(
        self: &Arc<Self>,
        (caller, token): (Caller, CallToken),
        id: JobId,
        dest: Location,
        change: ResultChange,
    ) -> ClientResponse {
        let (this, user) = (self.clone(), caller.clone());
        let work = async move {
            let (context, policy) = (&this.context, load_policy(&this.context, &user).await?);
            let spelled = dest;
            let dest = policy.permit_write(&user, &spelled, context.scope.host().stores()).await?;
            let _user_lock = this.change_locks.lock(&user).await;
            let _dest_lock = this.dest_locks.lock(&dest).await;
            // Access may have been lost while this waited.
            token.check().await?;
            let policy = load_policy(&this.context, &user).await?;
            let stores = context.scope.host().stores();
            policy.permit_write(&user, &dest, stores).await?;
            if let Some(result) = policy.temporary(&user, &dest, stores).await? {
                return results::change_temporary(context, &this.directory, &result, change).await;
            }
            // Only a job's plan tells whether it reads this result.
            if matches!(change, ResultChange::Delete { .. }) && !this.directory.has_all_plans() {
                return Err(Error::Overloaded);
            }
            let quota = this.planner.quota();
            let probed = dest.clone().confined();
            let listed = if user == Caller::Operator { &spelled } else { &probed };
            let (node, deletes) = (
                (context.scope.host(), &this.planner.sandbox),
                matches!(change, ResultChange::Delete { .. }),
            );
            let mut granted = None;
            if let ResultChange::Delete { version, unlists: true } = change {
                results::own_result(context, (&user, &policy), &dest, version).await?;
                granted = policy.grant_for(&user, &dest);
            }
            let listed = (listed, granted);
            let changing = Box::pin(async {
                if deletes {
                    change_listing(node, listed, ListingStep::Unlist)
                        .await?
                        .map_err(Error::Refused)?;
                }
                results::change(context, (&user, &policy), dest, change, quota).await
            });
            let changed = changing.await;
            if deletes && changed.as_ref().is_err_and(Error::is_refusal) {
                change_listing(node, listed, ListingStep::List).await.ok();
            }
            if let Some(error) = changed.as_ref().err().filter(|error| !error.is_refusal()) {
                let needs = StoreAccess::in_dest(&probed, &error.into());
                context.hand_over_if_lacking(needs, user.user(), Some(id)).await;
            }
            changed
        };
        self.once(&caller, id, Box::pin(work)).await
    }

    /// Waits for the response to the request `id`. Its `work` is done once, in a task of its own, so
    /// a client that disconnects or asks again cannot stop it halfway. A panic fails only the request.
    async fn once(
        self: &Arc<Self>,
        caller: &Caller,
        id: JobId,
        work: impl Future<Output = Result<ClientResponse, Error>> + Send + 'static,
    ) -> ClientResponse {
        let (mut response, ticket) = self.dedup.begin(caller, id).await;
        if let Some(ticket) = ticket {
            let this = self.clone();
            self.context.scope.spawn(async move {
                let response = panics::as_error(work, || "handling the request".into()).await;
                this.dedup.finish(ticket, response.unwrap_or_else(ClientResponse::from));
            });
        }
        let response =
            response.wait_for(|response| !matches!(response, ClientResponse::Pending)).await;
        response.map_or(ClientResponse::Pending, |response| response.clone())
    }

    /// Returns what comes of `submission`. Steps down instead, and never returns, if another node could
    /// accept it and this one cannot.
    async fn process(&self, mut request: SubmitRequest) -> Result<Acceptance, Error> {
        let (received_at, id, caller) = (Instant::now(), request.id, request.caller.clone());
        let SubmitRequest { submission, replaced, .. } = &mut request;
        if submission.fill && (caller != Caller::Operator || !submission.sink) {
            return Err(Error::refused(
                FailureKind::AccessDenied,
                "only the operator may fill in statistics, and to no DEST",
            ));
        }
        check_location_lengths(&caller, submission)?;
        self.planner.quota().share_of(&caller).check(submission.request.memory_bytes())?;
        let (policy, known) =
            futures::join!(load_policy(&self.context, &caller), self.directory.job_of(id));
        let policy = policy?;
        policy.permit_functions(&caller, &submission.request)?;
        let stores = self.context.scope.host().stores();
        let Permitted { source, dest, real_dest } =
            policy.permit(&caller, &submission.source, &submission.dest, stores).await?;
        policy.permit_other_sources(&caller, &mut submission.request, stores).await?;
        *replaced = inputs::permit_replacing(&policy, &caller, replaced, stores).await?;
        replaced.extend((submission.mode != WriteMode::Resume).then(|| real_dest.clone()));
        let temporary = policy.temporary(&caller, &real_dest, stores).await?;
        if temporary
            .as_ref()
            .is_some_and(|own| own.job != id || submission.mode != WriteMode::Resume)
        {
            let refusal = "a temporary result is written once, by the job that it is named after";
            return Err(Error::refused(FailureKind::InvalidRequest, refusal));
        }
        if let Some(job) = known? {
            let checked = unsaved::check_not_taken_back(&self.context, id).await;
            return checked.map(|()| Acceptance::Job(job));
        }
        let locations = [source.clone(), dest.clone()];
        let dest_lock = self.dest_locks.lock(&real_dest);
        let mut turn = self.queues.turn(&self.context, &caller, &locations, dest_lock).await?;
        (submission.source, submission.dest) = (source, dest);
        let (user, needs) = (caller.user().map(str::to_owned), StoreNeeds::of(submission));
        let authorized = AuthorizedSubmission { request, received_at, real_dest, policy };
        // Boxed, so that a waiting submission does not hold this future's many kilobytes.
        let accepting = Box::pin(self.acceptor.accept(authorized, &mut turn));
        let job = panics::as_error(accepting, || "accepting the job".into()).await;
        self.acceptor.release(id);
        if let Some(error) = job.as_ref().err().filter(|error| !error.is_refusal()) {
            self.context.hand_over_if_lacking(needs.after(error), user.as_deref(), Some(id)).await;
        }
        if let (Some(result), Err(_)) = (&temporary, &job) {
            // A later coordinator may have accepted the same submission.
            self.context.retry(|| self.context.lease.confirm()).await;
            Box::pin(self.context.temporary.remove(&self.context, result)).await.ok();
        }
        job
    }
}

/// Refuses a user's locations if they are long together. Each is looked up, and recorded.
fn check_location_lengths(caller: &Caller, submission: &Submission) -> Result<(), Error> {
    const MAX_BYTES: usize = 32 << 10;
    let own = [&submission.source, &submission.dest].map(|location| location.to_string().len());
    let others = submission.request.other_sources().into_iter().map(str::len);
    if *caller == Caller::Operator || others.chain(own).sum::<usize>() <= MAX_BYTES {
        return Ok(());
    }
    let problem = "with a token, the names of the sources and of DEST may take 32 KiB in all";
    Err(Error::refused(FailureKind::InvalidRequest, problem))
}
