//! Stores the large operands of a request before it is submitted (journal 1621).
//!
//! The coordinator names each attachment by its hash, so a repeated or late call changes nothing.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use gridshift_failure::FailureKind;
use gridshift_formats::attachment_name;
use gridshift_plan::Attached;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};

use crate::{
    Caller, Error, JobId,
    coordinator::{
        context::CoordinatorContext,
        jobs::{JobDirectory, reference_tables},
    },
    protocol::ClientResponse,
};

/// The most attachments that one user's jobs have together, which is about 4 GiB.
const MAX_PER_USER: usize = 8192;
/// The most attachments that are in memory while they are written.
const MAX_WRITES: usize = 8;

/// The coordinator's side of attaching.
pub(super) struct Attachments {
    context: Arc<CoordinatorContext>,
    writes: Arc<Semaphore>,
    /// Held while the attachments are listed.
    listing: Arc<tokio::sync::Mutex<()>>,
    /// The names of the attachments that are stored for each caller's jobs. A user's are listed when they
    /// first send one to this coordinator.
    stored: Mutex<BTreeMap<Caller, BTreeSet<(JobId, String)>>>,
}

impl Attachments {
    pub fn new(context: Arc<CoordinatorContext>) -> Arc<Self> {
        let writes = Arc::new(Semaphore::new(MAX_WRITES));
        Arc::new(Self { context, writes, listing: Arc::default(), stored: Mutex::default() })
    }

    /// Stores `bytes` for `job`. A slow write goes on if this is dropped, and the next call finds it.
    pub async fn attach(
        self: &Arc<Self>,
        caller: Caller,
        job: JobId,
        bytes: Bytes,
    ) -> Result<ClientResponse, Error> {
        if bytes.len() as u64 > Attached::MAX_STORED_BYTES {
            return Err(Error::refused(FailureKind::InvalidRequest, "an attachment is too large"));
        }
        self.recall(&caller).await?;
        let entry = (job, attachment_name(&bytes));
        if self.stored.lock().get(&caller).is_some_and(|stored| stored.contains(&entry)) {
            return Ok(ClientResponse::Done);
        }
        self.check_limit(&caller).await?;
        let permit = self.writes.clone().acquire_owned().await;
        let (this, (done, outcome)) = (self.clone(), oneshot::channel());
        self.context.scope.spawn(async move {
            let key = format!("{}/{}", reference_tables::attachments_key(job), entry.1);
            let (store, is_first) = (&this.context.store, !this.has_any(&caller, job));
            let writing = async {
                if let Some(user) = caller.user().filter(|_| is_first) {
                    store
                        .write_bytes(&reference_tables::sender_key(job, user), Bytes::new())
                        .await?;
                }
                store.write_bytes(&key, bytes).await
            };
            let written = writing.await;
            if written.is_ok() {
                this.stored.lock().entry(caller).or_default().insert(entry);
            }
            drop(permit);
            done.send(written).ok();
        });
        Ok(match outcome.await {
            Ok(Ok(())) => ClientResponse::Done,
            Ok(Err(error)) => ClientResponse::Unavailable(error.to_string()),
            Err(_) => ClientResponse::Pending,
        })
    }

    fn has_any(&self, caller: &Caller, job: JobId) -> bool {
        self.stored.lock().get(caller).is_some_and(|all| all.iter().any(|(of, _)| *of == job))
    }

    /// Learns what a user has sent to earlier coordinators. A slow listing goes on if this is dropped.
    async fn recall(self: &Arc<Self>, caller: &Caller) -> Result<(), Error> {
        let Some(user) = caller.user().map(str::to_owned) else { return Ok(()) };
        if self.stored.lock().contains_key(caller) {
            return Ok(());
        }
        let alone = self.listing.clone().lock_owned().await;
        let (this, caller, (done, outcome)) = (self.clone(), caller.clone(), oneshot::channel());
        self.context.scope.spawn(async move {
            let mut listed = Ok(());
            if !this.stored.lock().contains_key(&caller) {
                let own = reference_tables::attachments_of(&this.context.store, &user).await;
                listed = own.map(|own| drop(this.stored.lock().insert(caller, own)));
            }
            drop(alone);
            done.send(listed.map_err(|error| error.to_string())).ok();
        });
        outcome.await.unwrap_or_else(|_| Err("it is stopping".into())).map_err(Error::Unavailable)
    }

    /// At the limit, forgets the jobs that have ended, and refuses a user who is still there.
    async fn check_limit(&self, caller: &Caller) -> Result<(), Error> {
        let is_full =
            || self.stored.lock().get(caller).is_some_and(|all| all.len() >= MAX_PER_USER);
        if is_full() && *caller == Caller::Operator {
            self.stored.lock().remove(caller);
        } else if is_full() {
            let open = reference_tables::remove_orphans(&self.context.store).await;
            self.stored
                .lock()
                .entry(caller.clone())
                .or_default()
                .retain(|(job, _)| open.contains(job));
        }
        let problem = "the weights and masks of your open jobs take over 4 GiB\n  \
                       Wait for some to end, or store the arrays and open them as sources.";
        if is_full() {
            Err(Error::refused(FailureKind::InsufficientResources, problem))
        } else {
            Ok(())
        }
    }

    /// Removes what `caller` has attached to a submission that has not become the job `job`.
    pub async fn detach(
        &self,
        directory: &JobDirectory,
        caller: Caller,
        job: JobId,
    ) -> Result<ClientResponse, Error> {
        let forget = || {
            let mut stored = self.stored.lock();
            stored
                .get_mut(&caller)
                .map_or(0, |own| own.extract_if(.., |(of, _)| *of == job).count())
        };
        if directory.find(job).await?.is_none() && forget() > 0 {
            let context = self.context.clone();
            let removal = async move { reference_tables::remove_ended(&context.store, job).await };
            self.context.scope.spawn(removal);
        }
        Ok(ClientResponse::Done)
    }
}
