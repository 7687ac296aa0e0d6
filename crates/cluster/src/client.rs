//! Talking to whichever node coordinates.

use std::{io::ErrorKind, pin::pin, sync::Arc, time::Duration};

use gridshift_runtime::{Host, Rpc};
use gridshift_storage::Location;
use gridshift_timing::TracePage;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    Caller, ClusterStatus, Error, JobId, JobStatus, Machine, NodeStatus, Submission,
    coordinator::cancel_offline,
    folder::Folder,
    lease::{Lease, LeaseState, UnusableLeaseWatcher},
    protocol::{FetchTrace, Reply, Wish},
    records::{self, Filed},
    transport::USER_MESSAGE_BYTES,
};

/// A coordinator answers within a second, if only to say that it needs longer.
const ANSWER_WITHIN: Duration = Duration::from_secs(3);
/// A lease that stands still for this long shows that no node runs.
const DESERTED_AFTER: Duration = Duration::from_secs(5);
const LEASE_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A page of a timeline may share a slow link with the job's frames.
const TRACE_TIMEOUT: Duration = Duration::from_secs(20);
const FOLDER_IS_SILENT: &str = "its folder does not answer";

/// A submission that the cluster has accepted.
#[derive(Clone, Copy, Debug)]
pub struct Submitted {
    /// The job that carries it out, which identical submissions for one DEST share.
    pub job: JobId,
    /// Its own id. It equals `job` if the job is new.
    pub submission: JobId,
}

/// A cluster, as its users see it. Every call outlives a change of coordinator.
pub struct Client {
    host: Arc<dyn Host>,
    folder: Folder,
    patience: Duration,
    has_token: bool,
    coordinator: Mutex<Option<Arc<str>>>,
}

impl Client {
    /// A client for the token's user, or without a token for the operator.
    pub async fn connect(cluster: &Location, token: Option<String>) -> Result<Self, Error> {
        let has_token = token.is_some();
        Ok(Self { has_token, ..Self::on(Machine::for_client(cluster, token).await?, cluster)? })
    }

    /// The operator's client on any [`Host`], real or simulated.
    pub fn on(host: Arc<dyn Host>, cluster: &Location) -> Result<Self, Error> {
        let folder = Folder::open(&*host, cluster)?;
        let patience = Duration::from_mins(1);
        Ok(Self { host, folder, patience, has_token: false, coordinator: Mutex::default() })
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
        let id = JobId(self.host.random());
        let wish = Wish::Submit(id, submission.into());
        let bytes = wish.encode().map_or(0, |message| message.len());
        if self.has_token && bytes > USER_MESSAGE_BYTES {
            return Err(Error::RequestTooLarge(bytes as u64));
        }
        match self.ask(wish).await? {
            Reply::Accepted(job) => Ok(Submitted { job, submission: id }),
            _ => Err(Error::Misunderstood),
        }
    }

    /// How `job` stands, at its end or after a quarter of a second.
    pub async fn watch(&self, job: JobId) -> Result<JobStatus, Error> {
        self.ask_about(Wish::Watch(job)).await
    }

    /// Ends `job`. Once this returns, nothing more of it can be committed. The operator needs no
    /// node for that.
    pub async fn cancel(&self, job: JobId) -> Result<JobStatus, Error> {
        self.end(job, None).await
    }

    /// Takes a submission back. Its job is cancelled, unless another submission still wants it.
    pub async fn withdraw(&self, submitted: Submitted) -> Result<JobStatus, Error> {
        self.end(submitted.job, Some(submitted.submission)).await
    }

    /// Cancels `job` outright, or withdraws one `submission` of it.
    async fn end(&self, job: JobId, submission: Option<JobId>) -> Result<JobStatus, Error> {
        let deserted = async {
            sleep(LEASE_POLL_INTERVAL).await;
            while !self.is_deserted().await.unwrap_or(false) {
                sleep(LEASE_POLL_INTERVAL).await;
            }
        };
        let wish =
            submission.map_or(Wish::Cancel(job), |submission| Wish::Withdraw { job, submission });
        let mut asking = pin!(self.ask_about(wish));
        let offline = || async {
            if let Some(submission) = submission {
                self.check_is_last(job, submission).await?;
            }
            Box::pin(cancel_offline(&*self.host, &self.folder, job, self.try_for())).await
        };
        tokio::select! {
            biased;
            answer = &mut asking => match answer {
                Err(Error::NoCoordinator { reason, .. }) if self.has_token => {
                    Err(Error::CancelNeedsNodes { job, reason })
                }
                Err(Error::NoCoordinator { .. }) => offline().await,
                answer => answer,
            },
            () = deserted, if !self.has_token => match offline().await {
                // A node may yet come, and reach a DEST that this machine cannot.
                Err(error) if !error.is_refusal() => match asking.await {
                    Err(Error::NoCoordinator { .. }) => Err(error),
                    answer => answer,
                },
                outcome => outcome,
            },
        }
    }

    /// Refuses to cancel `job` without nodes if another submission than this one wants it.
    async fn check_is_last(&self, job: JobId, submission: JobId) -> Result<(), Error> {
        let filed = self.folder.read::<Filed>(&records::job_key(job)).await?;
        let Some(Ok(Filed { mut record, .. })) = filed else { return Ok(()) };
        record.subscribers.withdraw(&Caller::Operator, submission, (job, &record.user));
        if record.subscribers.is_empty() {
            return Ok(());
        }
        Err(Error::Refused(format!(
            "job {job} stays, because an identical request wants it\n  `gridshift cancel` ends it."
        )))
    }

    /// The nodes and the jobs.
    pub async fn status(&self) -> Result<ClusterStatus, Error> {
        match self.ask(Wish::Status).await? {
            Reply::Cluster(status) => Ok(status),
            _ => Err(Error::Misunderstood),
        }
    }

    /// The timeline of a traced `job` on `node`, from the event numbered `from` on. The node then
    /// frees the earlier events. `None` if it does not answer. Another user's job has no events.
    pub async fn trace(&self, node: &NodeStatus, job: JobId, from: u64) -> Option<TracePage> {
        let question = FetchTrace { node: node.id, job, from };
        question.call(&*self.host, &node.address, TRACE_TIMEOUT).await.ok()?
    }

    /// Tells every node to leave. Jobs stay recorded, and go on when nodes come back.
    pub async fn shut_down(&self) -> Result<(), Error> {
        self.ask(Wish::ShutDown).await.map(drop)
    }

    /// Whether the nodes were told to leave, and none has started since.
    pub async fn is_shut_down(&self) -> Result<bool, Error> {
        Ok(match self.within_patience(Lease::newest(&self.folder)).await? {
            Some(Ok(lease)) => lease.state == LeaseState::ShutDown,
            Some(Err(unusable)) => unusable.is_shut_down,
            None => false,
        })
    }

    /// Whether no node runs at all, as opposed to none that can be reached from here. Any node
    /// would soon renew the lease or take it over, so this may take some seconds.
    pub async fn is_deserted(&self) -> Result<bool, Error> {
        let look = async || {
            let newest = self.within_patience(Lease::newest(&self.folder)).await?;
            Ok::<_, Error>(newest.map(|lease| lease.map_err(|unusable| unusable.file)))
        };
        let (first, since) = (look().await?, Instant::now());
        if first.is_none() || self.is_shut_down().await? {
            return Ok(true);
        }
        while since.elapsed() < DESERTED_AFTER {
            sleep(LEASE_POLL_INTERVAL).await;
            if look().await? != first {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// How long a store is waited for.
    fn try_for(&self) -> Duration {
        self.patience.max(ANSWER_WITHIN)
    }

    /// Bounds `work` that needs only the cluster's folder, and no node.
    async fn within_patience<T>(
        &self,
        work: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let done = timeout(self.try_for(), work).await;
        done.map_err(|_| self.no_coordinator(FOLDER_IS_SILENT.into()))?
    }

    fn no_coordinator(&self, reason: String) -> Error {
        Error::NoCoordinator { cluster: self.folder.location.clone(), reason }
    }

    async fn ask_about(&self, wish: Wish) -> Result<JobStatus, Error> {
        match self.ask(wish).await? {
            Reply::Job(status) => Ok(*status),
            _ => Err(Error::Misunderstood),
        }
    }

    async fn ask(&self, wish: Wish) -> Result<Reply, Error> {
        let (mut since, mut pause) = (Instant::now(), Duration::from_millis(2));
        let mut watcher = UnusableLeaseWatcher::default();
        loop {
            let left = self.patience.saturating_sub(since.elapsed()).max(ANSWER_WITHIN);
            let error = match timeout(left, self.ask_once(&wish, &mut watcher)).await {
                // To give up on a submission that is being planned would leave a job unwatched.
                Ok(Ok(Reply::Pending)) if matches!(wish, Wish::Submit(..)) => {
                    since = Instant::now();
                    continue;
                }
                Ok(Ok(Reply::Pending)) => Error::Unavailable("it has not finished yet".into()),
                Ok(Ok(Reply::Unavailable(reason))) => Error::Unavailable(reason),
                Ok(Ok(Reply::Refused(message))) => return Err(Error::Refused(message)),
                Ok(Ok(Reply::Failed(message))) => return Err(Error::Failed(message)),
                Ok(Ok(reply)) => return Ok(reply),
                Ok(Err(error @ Error::NoCoordinator { .. })) => {
                    if let Ok(Some(status)) = timeout(ANSWER_WITHIN, self.ending(&wish)).await {
                        return Ok(Reply::Job(status.into()));
                    }
                    error
                }
                Ok(Err(error)) => return Err(error),
                Err(_) => self.no_coordinator(FOLDER_IS_SILENT.into()),
            };
            if since.elapsed() >= self.patience {
                return Err(error);
            }
            sleep(pause).await;
            pause = (2 * pause).min(Duration::from_millis(200));
        }
    }

    /// The ending of the job that `wish` is about, which can be read without any node.
    async fn ending(&self, wish: &Wish) -> Option<JobStatus> {
        let (Wish::Watch(job) | Wish::Cancel(job) | Wish::Withdraw { job, .. }) = wish else {
            return None;
        };
        records::peek_at_ending(&self.folder, *job).await
    }

    /// Of its errors, only [`Error::NoCoordinator`] is worth another try.
    async fn ask_once(
        &self,
        wish: &Wish,
        watcher: &mut UnusableLeaseWatcher,
    ) -> Result<Reply, Error> {
        let known = self.coordinator.lock().take();
        let address = match known {
            Some(address) => address,
            None => self.find_coordinator(watcher).await?,
        };
        match wish.call(&*self.host, &address, ANSWER_WITHIN).await {
            Ok(Some(reply)) => {
                *self.coordinator.lock() = Some(address);
                Ok(reply)
            }
            Ok(None) => Err(self.no_coordinator(format!("{address} no longer coordinates"))),
            Err(error) => Err(match error.kind() {
                ErrorKind::PermissionDenied => Error::Refused(error.to_string()),
                ErrorKind::Unsupported => Error::Incompatible(format!("{address}: {error}")),
                _ => self.no_coordinator(format!("{address}: {error}")),
            }),
        }
    }

    async fn find_coordinator(
        &self,
        watcher: &mut UnusableLeaseWatcher,
    ) -> Result<Arc<str>, Error> {
        let reason = match Lease::newest(&self.folder).await {
            Ok(Some(Ok(lease))) => return Ok(lease.holder.address),
            Ok(Some(Err(unusable))) => {
                watcher.observe(&unusable)?;
                unusable.to_string()
            }
            Ok(None) => "no node has started".to_owned(),
            Err(error) => error.to_string(),
        };
        Err(self.no_coordinator(reason))
    }
}
