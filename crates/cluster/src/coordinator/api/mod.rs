//! Answers clients' requests. Every request is idempotent, so a client may repeat it.
//!
//! [`submit`] passes a submission through [`dedup`] and the policy. [`accept`] has it planned, applies
//! [`open_job_limits`] and [`capacity_check`], and then claims its DEST and records it.

mod accept;
mod attachments;
mod capacity_check;
mod dedup;
mod drain;
mod first_look;
mod inputs;
mod keyed_mutex;
mod open_job_limits;
mod planning_queues;
mod precompute;
mod results;
mod submission;
mod submit;

use std::{sync::Arc, time::Duration};

use futures::FutureExt;
use gridshift_failure::FailureKind;
use gridshift_runtime::NodeId;
use gridshift_scheduler::{EndReason, FaultLog, UserShare};
use gridshift_storage::Location;
use tokio::time::timeout;

pub(super) use self::keyed_mutex::KeyedMutex;
use self::{attachments::Attachments, submission::SubmitRequest, submit::SubmissionPipeline};
use super::{
    context::CoordinatorContext,
    jobs::{JobDirectory, Planner},
};
use crate::{
    CallToken, Caller, ClusterStatus, Error, JobId, JobStatus, NodeStatus,
    protocol::{ClientRequest, ClientResponse},
};

/// How long the coordinator holds a client's request before it tells the client to ask again.
const MAX_REQUEST_WAIT: Duration = Duration::from_secs(1);
/// How often a client that watches a running job gets its status.
const WATCH_INTERVAL: Duration = Duration::from_millis(250);

/// The whole cluster at one moment, with nothing hidden.
pub(crate) struct ClusterSnapshot {
    pub coordinator: NodeId,
    pub nodes: Vec<NodeStatus>,
    /// The open jobs in queue order, and then those that ended last.
    pub jobs: Vec<JobStatus>,
    pub faults: FaultLog,
    pub users: Vec<UserShare>,
}

impl ClusterSnapshot {
    /// As much of the snapshot as `caller` may see.
    fn redacted_for(self, caller: &Caller, cluster: &Location) -> ClusterStatus {
        let endpoints =
            self.nodes.iter().filter_map(|node| Some((node.is_draining, node.https.as_ref()?)));
        ClusterStatus {
            https: endpoints.min().map(|(_, endpoint)| endpoint.clone()),
            cluster: cluster.to_string(),
            coordinator: self.coordinator,
            nodes: self.nodes,
            jobs: self.jobs.into_iter().map(|job| job.redacted_for(caller)).collect(),
            faults: self.faults.visible_to(caller).map(|fault| fault.message.clone()).collect(),
            page: None,
        }
    }
}

/// The coordinator's side of [`crate::Client`].
pub(super) struct ClientApi {
    context: Arc<CoordinatorContext>,
    directory: Arc<JobDirectory>,
    submissions: Arc<SubmissionPipeline>,
    attachments: Arc<Attachments>,
    drains: drain::Drains,
}

impl ClientApi {
    pub fn new(
        context: Arc<CoordinatorContext>,
        directory: Arc<JobDirectory>,
        planner: Arc<Planner>,
    ) -> Self {
        let submissions = SubmissionPipeline::new(context.clone(), directory.clone(), planner);
        let attachments = Attachments::new(context.clone());
        Self {
            context,
            directory,
            submissions: Arc::new(submissions),
            attachments,
            drains: drain::Drains::default(),
        }
    }

    pub fn directory(&self) -> Arc<JobDirectory> {
        self.directory.clone()
    }

    /// Answers `request`, or after a second tells the client to ask again. `None` if the lease is
    /// lost meanwhile.
    pub async fn handle(
        &self,
        caller: Caller,
        token: CallToken,
        request: ClientRequest,
    ) -> Option<ClientResponse> {
        let CoordinatorContext { scope, scheduler, .. } = &*self.context;
        // A submission or a change goes on in a task of its own, whether or not its client waits.
        let goes_on = matches!(request, ClientRequest::Submit(..) | ClientRequest::Change(..));
        let max_wait = if token.is_crowded && goes_on { Duration::ZERO } else { MAX_REQUEST_WAIT };
        let interval = if token.is_crowded { Duration::ZERO } else { WATCH_INTERVAL };
        let handling = async {
            scheduler.ready().await;
            match request {
                ClientRequest::Submit(id, submission, account, replaced) => {
                    let submission = *submission;
                    let request =
                        SubmitRequest { id, caller, token, account, submission, replaced };
                    Ok(self.submissions.submit(request).await)
                }
                ClientRequest::Change(id, dest, change) => {
                    Ok(self.submissions.change_result((caller, token), id, dest, change).await)
                }
                ClientRequest::Watch(id) => self.watch(&caller, id, interval).await,
                ClientRequest::Cancel(id) => self.cancel(&caller, id).await,
                ClientRequest::Withdraw { job, submission } => {
                    self.withdraw(&caller, job, submission).await
                }
                ClientRequest::Status => Ok(ClientResponse::Cluster(
                    self.snapshot().redacted_for(&caller, &self.context.store.location),
                )),
                ClientRequest::Precompute(request) => {
                    precompute::handle(&self.context, &caller, request).await
                }
                ClientRequest::Forecast(request) => {
                    precompute::permit_source(&self.context, &caller, &request.source).await?;
                    let forecast = scheduler.read(|scheduler| scheduler.forecast(&request).into());
                    Ok(forecast.map_or(ClientResponse::Pending, ClientResponse::Forecast))
                }
                ClientRequest::Attach(id, bytes) => {
                    self.attachments.attach(caller, id, bytes).await
                }
                ClientRequest::Detach(id) => {
                    self.attachments.detach(&self.directory, caller, id).await
                }
                ClientRequest::Drain(node) => {
                    require_operator(&caller, "drain a node")?;
                    self.drains.drain(&self.context, node).await.map(|()| ClientResponse::Done)
                }
                ClientRequest::ShutDown => self.shut_down(&caller),
            }
        };
        Some(match scope.within(timeout(max_wait, handling.boxed())).await? {
            Ok(response) => response.unwrap_or_else(ClientResponse::from),
            Err(_) if scheduler.is_ready() => ClientResponse::Pending,
            Err(_) => ClientResponse::Unavailable(
                "its coordinator is still reading the jobs' records".into(),
            ),
        })
    }

    pub fn snapshot(&self) -> ClusterSnapshot {
        let mut unloaded = self.directory.unloaded.statuses();
        let state = self.context.scheduler.update(|scheduler, now| {
            let (nodes, faults) = (scheduler.members().statuses(), scheduler.faults().clone());
            (nodes, scheduler.statuses(now), faults, scheduler.user_shares())
        });
        let (nodes, mut jobs, faults, users) = state.unwrap_or_default();
        // For a moment, a job that has been loaded or has ended is in two places.
        unloaded.retain(|unloaded| jobs.iter().all(|job| job.id != unloaded.id));
        jobs.extend(unloaded);
        let ended = self.directory.recently_ended();
        jobs.retain(|open| ended.iter().all(|job| job.id != open.id));
        jobs.extend(ended);
        ClusterSnapshot { coordinator: self.context.lease.holder(), nodes, jobs, faults, users }
    }

    fn shut_down(&self, caller: &Caller) -> Result<ClientResponse, Error> {
        require_operator(caller, "shut the cluster down")?;
        self.context.scheduler.update(|scheduler, _| scheduler.shut_down());
        Ok(ClientResponse::Done)
    }

    /// A long poll: answers when the job `id` ends, or else after `interval`.
    async fn watch(
        &self,
        caller: &Caller,
        id: JobId,
        interval: Duration,
    ) -> Result<ClientResponse, Error> {
        let end = timeout(interval, self.directory.wait_for_end(id));
        let status = match end.await {
            Ok(status) => status?,
            Err(_) => self.directory.get(id).await?,
        };
        Ok(ClientResponse::Job(status.redacted_for(caller).into()))
    }

    async fn cancel(&self, caller: &Caller, id: JobId) -> Result<ClientResponse, Error> {
        let user = self.directory.get(id).await?.user;
        if !caller.may_act_for(&user) {
            let refusal = format!("job {id} is {user}'s, and only they may cancel it");
            return Err(Error::refused(FailureKind::AccessDenied, refusal));
        }
        self.directory.unloaded.load(id).await;
        self.context.scheduler.update(|scheduler, _| scheduler.end_job(id, EndReason::CANCELLED));
        Ok(ClientResponse::Job(self.directory.wait_for_end(id).await?.into()))
    }

    /// Takes a `submission` back, and cancels the job `id` if no other submission wants it.
    async fn withdraw(
        &self,
        caller: &Caller,
        id: JobId,
        submission: JobId,
    ) -> Result<ClientResponse, Error> {
        if self.directory.unloaded.is_unread(id) {
            // The client asks again, until a larger node has taken over.
            return Ok(ClientResponse::Pending);
        }
        if self.directory.unloaded.ignores_withdrawal(id, caller, submission) {
            return self.watch(caller, id, WATCH_INTERVAL).await;
        }
        self.directory.unloaded.load(id).await;
        let goes_on = self.context.scheduler.update(|scheduler, _| {
            let job = scheduler.active_job_mut(id)?;
            let user = job.record().user.clone();
            let has_changed = job.subscribers_mut().withdraw(caller, submission, (id, &user));
            if job.record().subscribers.is_empty() {
                scheduler.end_job(id, EndReason::CANCELLED);
                return None;
            }
            Some(has_changed)
        });
        let Some(has_changed) = goes_on.flatten() else {
            let status = self.directory.wait_for_end(id).await?;
            return Ok(ClientResponse::Job(status.redacted_for(caller).into()));
        };
        if has_changed {
            self.context.scope.spawn(self.context.clone().save_record(id));
        }
        self.watch(caller, id, WATCH_INTERVAL).await
    }
}

fn require_operator(caller: &Caller, action: &str) -> Result<(), Error> {
    let refusal =
        || Error::refused(FailureKind::AccessDenied, format!("only the operator may {action}"));
    (*caller == Caller::Operator).then_some(()).ok_or_else(refusal)
}
