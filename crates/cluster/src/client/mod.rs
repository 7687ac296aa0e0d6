//! The client: finds the coordinator through the lease, and retries calls across failovers.

mod attachments;
mod awake;
mod forecast;
mod offline_cancel;
mod precompute;
mod results;
mod route;
mod stale_lease;

use std::{pin::pin, sync::Arc, time::Duration};

use gridshift_failure::FailureKind;
use gridshift_runtime::{Host, Rpc};
use gridshift_storage::Location;
use gridshift_timing::TracePage;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use self::{
    awake::timeout_while_awake,
    offline_cancel::cancel_offline,
    route::{Route, RouteSearch},
};
use crate::{
    Caller, ClusterStatus, Error, JobId, JobStatus, Node, NodeStatus, OsHost, Submission, Token,
    coordinator::jobs::records::{self, StoredJob},
    election::{Lease, LeaseState},
    meta_store::MetaStore,
    protocol::{Account, ClientRequest, ClientResponse, FetchTrace},
    transport::MAX_USER_MESSAGE_BYTES,
};

/// The deadline of a client's call. It must exceed `max_request_wait`.
pub(crate) const CLIENT_RPC_TIMEOUT: Duration = Duration::from_secs(3);
/// The first pause before a client repeats a call. It doubles each time.
const MIN_CLIENT_BACKOFF: Duration = Duration::from_millis(2);
/// The longest pause before a client repeats a call.
const MAX_CLIENT_BACKOFF: Duration = Duration::from_millis(200);
/// A client concludes that no node runs once the lease has not changed for at least this long.
const STALE_LEASE_AGE: Duration = Duration::from_secs(5);
/// How often a client reads the lease while it waits for that.
const LEASE_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The deadline for a page of a timeline, which may share a slow link with the job's frames.
const TRACE_TIMEOUT: Duration = Duration::from_secs(20);
const STORE_TIMED_OUT: &str = "its folder does not answer";

/// A submission that the cluster has accepted.
#[derive(Clone, Copy, Debug)]
pub struct Submitted {
    /// The job that carries the request out, which identical submissions for one DEST share.
    pub job: JobId,
    /// The submission's own id. It equals `job` if the job is new.
    pub submission: JobId,
}

/// A connection to a cluster. Every call outlives a change of coordinator.
pub struct Client {
    host: Arc<dyn Host>,
    store: MetaStore,
    /// How long a call is retried (`--patience`).
    patience: Duration,
    has_token: bool,
    /// The token of the remote user for whom a node calls. That user has none of this process's rights.
    relayed_token: Option<Token>,
    /// The way by which the last call was answered.
    route: Mutex<Option<Route>>,
}

impl Client {
    /// A client for the token's user, or without a token for the operator.
    pub async fn connect(cluster: &Location, token: Option<String>) -> Result<Self, Error> {
        let has_token = token.is_some();
        Ok(Self { has_token, ..Self::on(OsHost::for_client(cluster, token).await?, cluster)? })
    }

    /// The operator's client on any [`Host`], real or simulated.
    pub fn on(host: Arc<dyn Host>, cluster: &Location) -> Result<Self, Error> {
        let store = MetaStore::open(&*host, cluster)?;
        let patience = Duration::from_mins(1);
        Ok(Self {
            host,
            store,
            patience,
            has_token: false,
            relayed_token: None,
            route: Mutex::default(),
        })
    }

    /// A client by which `node` calls for the holder of `token`, who has no account on any machine here.
    pub(crate) fn relaying(node: &Node, token: Token, patience: Duration) -> Self {
        let (host, store) = (node.scope().shared_host(), node.store().clone());
        let route = node.coordinator_address().map(Route::direct).into();
        Self { host, store, patience, has_token: true, relayed_token: Some(token), route }
    }

    /// Sets how long a call waits for its answer. Only a submission waits longer, and only while
    /// the coordinator says that it is planning it.
    #[must_use]
    pub fn with_patience(self, patience: Duration) -> Self {
        Self { patience, ..self }
    }

    /// Returns once the job is recorded, after which it survives the loss of every node. If the
    /// same request is running into the same DEST, that job is returned instead.
    pub async fn submit(&self, submission: Submission) -> Result<Submitted, Error> {
        self.submit_replacing(submission, Vec::new()).await
    }

    /// Like [`Self::submit`], for a caller who will remove or replace the folders and files
    /// `replaced`. The job is refused if it reads any of them.
    pub async fn submit_replacing(
        &self,
        submission: Submission,
        replaced: Vec<Location>,
    ) -> Result<Submitted, Error> {
        let (mut passes, mut is_overtaken) = (Vec::new(), false);
        passes.extend(self.pass_of(&submission.dest).await);
        if self.account().is_some() {
            let groups = rustix::process::getgroups().unwrap_or_default().into_iter();
            passes.extend(
                groups.chain([rustix::process::getegid()]).map(|gid| u64::from(gid.as_raw())),
            );
        }
        loop {
            let submitting = self.submit_once(submission.clone(), replaced.clone(), passes.clone());
            let outcome = Box::pin(submitting).await;
            match &outcome {
                Err(Error::Overtaken) if !is_overtaken => is_overtaken = true,
                // The nodes read a result that is shared only for those who show that they can.
                Err(Error::Refused(refusal)) if refusal.kind == FailureKind::AccessDenied => {
                    let Some(Ok(result)) = refusal.objects.first().map(|it| it.parse::<Location>())
                    else {
                        return outcome;
                    };
                    match self.pass_of(&result).await {
                        Some(pass) if !passes.contains(&pass) => passes.push(pass),
                        _ => return outcome,
                    }
                    // A glob would otherwise be planned again for each result that it matches.
                    let folder = result.split_name().map(|(folder, _)| folder);
                    if let Some(Ok(folder)) = folder.map(|it| self.host.stores().destination(&it)) {
                        passes.extend(Box::pin(folder.passes_inside()).await);
                        passes.sort_unstable();
                        passes.dedup();
                    }
                }
                _ => return outcome,
            }
        }
    }

    /// What shows that a token's holder can read the `result`.
    async fn pass_of(&self, result: &Location) -> Option<u64> {
        result.as_path().and(self.account())?;
        Box::pin(self.host.stores().destination(result).ok()?.pass()).await
    }

    /// Submits under one new id.
    async fn submit_once(
        &self,
        submission: Submission,
        replaced: Vec<Location>,
        passes: Vec<u64>,
    ) -> Result<Submitted, Error> {
        let account = self.account().map(|uid| Account { uid, passes });
        self.submit_as(JobId(self.host.random()), submission, replaced, account).await
    }

    /// Submits under `id`, which makes the call idempotent.
    pub(crate) async fn submit_as(
        &self,
        id: JobId,
        submission: Submission,
        replaced: Vec<Location>,
        account: Option<Account>,
    ) -> Result<Submitted, Error> {
        let plan = submission.request.clone();
        let request = ClientRequest::Submit(id, submission.into(), account, replaced);
        let bytes = request.encode().map_or(0, |message| message.len());
        if self.has_token && bytes > MAX_USER_MESSAGE_BYTES {
            return Err(Error::RequestTooLarge(bytes as u64));
        }
        let has_attachments = Box::pin(self.attach(id, &plan)).await?;
        let response = self.call(request).await;
        let is_no_job = match &response {
            Ok(ClientResponse::Accepted(job)) => *job != id,
            other => matches!(other, Err(Error::Refused(_) | Error::Overtaken)),
        };
        if has_attachments && is_no_job {
            timeout(CLIENT_RPC_TIMEOUT, self.call(ClientRequest::Detach(id))).await.ok();
        }
        match response? {
            ClientResponse::Accepted(job) => Ok(Submitted { job, submission: id }),
            _ => Err(Error::UnexpectedResponse),
        }
    }

    /// Whether the client acts for a token's holder, and not for the operator.
    pub fn has_token(&self) -> bool {
        self.has_token
    }

    /// The account that a token's holder works in.
    fn account(&self) -> Option<u32> {
        (self.has_token && self.relayed_token.is_none())
            .then(|| rustix::process::geteuid().as_raw())
    }

    /// The status of `job`, when it ends or after a quarter of a second (a long poll).
    pub async fn watch(&self, job: JobId) -> Result<JobStatus, Error> {
        self.call_for_job(ClientRequest::Watch(job)).await
    }

    /// Cancels `job`. Once this returns, nothing more of it can commit. The operator needs no live
    /// node for this.
    pub async fn cancel(&self, job: JobId) -> Result<JobStatus, Error> {
        self.end(job, None).await
    }

    /// Takes a submission back. Its job is cancelled, unless another submission still wants it.
    pub async fn withdraw(&self, submitted: Submitted) -> Result<JobStatus, Error> {
        self.end(submitted.job, Some(submitted.submission)).await
    }

    /// Cancels `job` outright, or withdraws one `submission` of it.
    async fn end(&self, job: JobId, submission: Option<JobId>) -> Result<JobStatus, Error> {
        let no_nodes = self.until_deserted();
        let request = submission.map_or(ClientRequest::Cancel(job), |submission| {
            ClientRequest::Withdraw { job, submission }
        });
        let mut calling = pin!(self.call_for_job(request));
        let offline = || async {
            if let Some(submission) = submission {
                self.check_is_last(job, submission).await?;
            }
            Box::pin(cancel_offline(&*self.host, &self.store, job, self.store_deadline())).await
        };
        tokio::select! {
            biased;
            answer = &mut calling => match answer {
                Err(Error::NoCoordinator { reason, .. }) if self.has_token => {
                    Err(Error::CancelNeedsNodes { job, reason })
                }
                Err(Error::NoCoordinator { .. }) => offline().await,
                answer => answer,
            },
            () = no_nodes, if !self.has_token => match offline().await {
                // A node may still start, and reach a DEST that this machine cannot.
                Err(error) if !error.is_refusal() => match calling.await {
                    Err(Error::NoCoordinator { .. }) => Err(error),
                    answer => answer,
                },
                outcome => outcome,
            },
        }
    }

    /// Refuses to cancel `job` without nodes if another submission than this one wants it.
    async fn check_is_last(&self, job: JobId, submission: JobId) -> Result<(), Error> {
        let stored = self.store.read::<StoredJob>(&records::job_key(job)).await?;
        let Some(Ok(StoredJob { mut record, .. })) = stored else { return Ok(()) };
        record.subscribers.withdraw(&Caller::Operator, submission, (job, &record.user));
        if record.subscribers.is_empty() {
            return Ok(());
        }
        Err(Error::refused(
            FailureKind::InvalidRequest,
            format!(
                "job {job} stays, because an identical request wants it\n  `gridshift cancel` ends it."
            ),
        ))
    }

    /// The live nodes, the jobs and the latest faults.
    pub async fn status(&self) -> Result<ClusterStatus, Error> {
        match self.call(ClientRequest::Status).await? {
            ClientResponse::Cluster(status) => Ok(status),
            _ => Err(Error::UnexpectedResponse),
        }
    }

    /// The timeline of a traced `job` on `node`, from the event numbered `from` on. The node then
    /// frees the earlier events. `None` if it does not answer. Another user's job has no events.
    pub async fn trace(&self, node: &NodeStatus, job: JobId, from: u64) -> Option<TracePage> {
        let request = FetchTrace { node: node.id, job, from };
        request.call(&*self.host, &node.address, TRACE_TIMEOUT).await.ok()?
    }

    /// Tells every node to leave. Jobs stay recorded, and go on when nodes come back.
    pub async fn shut_down(&self) -> Result<(), Error> {
        self.call(ClientRequest::ShutDown).await.map(drop)
    }

    /// Has `node` hand over its work, and waits until it has left. Only the operator may.
    /// Returns false if no coordinator is left to confirm that, so that the node may still be saving.
    pub async fn drain(&self, node: &NodeStatus) -> Result<bool, Error> {
        tokio::select! {
            biased;
            response = self.call(ClientRequest::Drain(node.id)) => match response {
                Err(Error::NoCoordinator { .. }) => Ok(false),
                response => response.map(|_| true),
            },
            () = self.until_deserted() => Ok(false),
        }
    }

    /// Returns once no node runs.
    async fn until_deserted(&self) {
        sleep(LEASE_POLL_INTERVAL).await;
        while !self.is_deserted().await.unwrap_or(false) {
            sleep(LEASE_POLL_INTERVAL).await;
        }
    }

    /// Whether the nodes were told to leave, and none has started since.
    pub async fn is_shut_down(&self) -> Result<bool, Error> {
        Ok(match self.within_patience(Lease::newest(&self.store)).await? {
            Some(Ok(lease)) => lease.state == LeaseState::ShutDown,
            Some(Err(unusable)) => unusable.is_shut_down,
            None => false,
        })
    }

    /// Whether no node runs at all, as opposed to none that can be reached from here. Any node
    /// would soon renew the lease or take it over, so this watches the lease for some seconds.
    pub async fn is_deserted(&self) -> Result<bool, Error> {
        let look = async || {
            let newest = self.within_patience(Lease::newest(&self.store)).await?;
            Ok::<_, Error>(newest.map(|lease| lease.map_err(|unusable| unusable.file)))
        };
        let (first, since) = (look().await?, Instant::now());
        if first.is_none() || self.is_shut_down().await? {
            return Ok(true);
        }
        let silence = first.iter().flatten().map(|lease| lease.peer_timeout).max();
        // A hung holder is replaced after at most a heartbeat, a call that times out, and six renewals.
        // The caller's own failed calls have taken the first seconds of that.
        let takeover = silence.unwrap_or_default().saturating_mul(5) / 2;
        let stale_age = STALE_LEASE_AGE.max(takeover.saturating_sub(STALE_LEASE_AGE));
        while since.elapsed() < stale_age {
            sleep(LEASE_POLL_INTERVAL).await;
            if look().await? != first {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Fails if nodes of another version are running, or their coordinator has only stalled.
    pub async fn check_version(&self) -> Result<(), Error> {
        let newest = self.within_patience(Lease::newest(&self.store)).await?;
        let Some(lease) = newest.and_then(Result::err).filter(|lease| lease.is_other_version)
        else {
            return Ok(());
        };
        let is_stalled = async { self.if_stalled(lease.address.clone()?).await };
        if self.is_deserted().await? && is_stalled.await.is_none() {
            return Ok(());
        }
        Err(Error::Incompatible(lease.to_string()))
    }

    /// The deadline for requests to a store.
    fn store_deadline(&self) -> Duration {
        self.patience.max(CLIENT_RPC_TIMEOUT)
    }

    /// Puts a deadline on `work` that needs only CLUSTER, and no node.
    async fn within_patience<T>(
        &self,
        work: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let done = timeout(self.store_deadline(), work).await;
        done.map_err(|_| self.no_coordinator(STORE_TIMED_OUT.into()))?
    }

    fn no_coordinator(&self, reason: String) -> Error {
        Error::NoCoordinator { cluster: self.store.location.clone(), reason }
    }

    async fn call_for_job(&self, request: ClientRequest) -> Result<JobStatus, Error> {
        match self.call(request).await? {
            ClientResponse::Job(status) => Ok(*status),
            _ => Err(Error::UnexpectedResponse),
        }
    }

    /// Calls the coordinator, with retries and exponential backoff.
    async fn call(&self, request: ClientRequest) -> Result<ClientResponse, Error> {
        let (mut waited, mut backoff) = (Duration::ZERO, MIN_CLIENT_BACKOFF);
        let mut search = RouteSearch::default();
        loop {
            let left = self.patience.saturating_sub(waited).max(CLIENT_RPC_TIMEOUT);
            let calling = Box::pin(self.call_once(&request, &mut search));
            let error = match timeout_while_awake(left, &mut waited, calling).await {
                // Giving up on a submission that is being planned would leave a job that nobody
                // watches. A deletion or a drain takes as long as its files do.
                Ok(Ok(ClientResponse::Pending))
                    if matches!(
                        request,
                        ClientRequest::Submit(..)
                            | ClientRequest::Change(..)
                            | ClientRequest::Drain(_)
                    ) =>
                {
                    waited = Duration::ZERO;
                    continue;
                }
                Ok(Ok(ClientResponse::Pending)) => {
                    Error::Unavailable("it has not finished yet".into())
                }
                Ok(Ok(ClientResponse::Unavailable(reason))) => Error::Unavailable(reason),
                Ok(Ok(ClientResponse::Refused(failure))) => return Err(Error::Refused(failure)),
                Ok(Ok(ClientResponse::Failed(failure))) => return Err(Error::Failed(failure)),
                Ok(Ok(ClientResponse::Overtaken)) => return Err(Error::Overtaken),
                Ok(Ok(response)) => return Ok(response),
                Ok(Err(error @ Error::NoCoordinator { .. })) => {
                    if let Ok(Some(status)) =
                        timeout_while_awake(CLIENT_RPC_TIMEOUT, &mut waited, self.ending(&request))
                            .await
                    {
                        return Ok(ClientResponse::Job(status.into()));
                    }
                    error
                }
                Ok(Err(error)) => return Err(error),
                Err(_) => self.no_coordinator(STORE_TIMED_OUT.into()),
            };
            if waited >= self.patience {
                return Err(error);
            }
            sleep(backoff).await;
            waited += backoff;
            backoff = (2 * backoff).min(MAX_CLIENT_BACKOFF);
        }
    }

    /// The final status of the job that `request` is about, which can be read without any node.
    async fn ending(&self, request: &ClientRequest) -> Option<JobStatus> {
        let (ClientRequest::Watch(job)
        | ClientRequest::Cancel(job)
        | ClientRequest::Withdraw { job, .. }) = request
        else {
            return None;
        };
        // A node can read the record whole, which a user may not.
        if self.relayed_token.is_some() {
            return None;
        }
        records::peek_at_ending(&self.store, *job).await
    }
}
