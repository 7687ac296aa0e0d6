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
    /// The names of the attachments that this coordinator has stored for each caller's jobs.
    stored: Mutex<BTreeMap<Caller, BTreeSet<(JobId, String)>>>,
}

impl Attachments {
    pub fn new(context: Arc<CoordinatorContext>) -> Arc<Self> {
        let writes = Arc::new(Semaphore::new(MAX_WRITES));
        Arc::new(Self { context, writes, stored: Mutex::default() })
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
        let entry = (job, attachment_name(&bytes));
        if self.stored.lock().get(&caller).is_some_and(|stored| stored.contains(&entry)) {
            return Ok(ClientResponse::Done);
        }
        self.check_limit(&caller).await?;
        let permit = self.writes.clone().acquire_owned().await;
        let (this, (done, outcome)) = (self.clone(), oneshot::channel());
        self.context.scope.spawn(async move {
            let key = format!("{}/{}", reference_tables::attachments_key(job), entry.1);
            let written = this.context.store.write_bytes(&key, bytes).await;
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
            stored.entry(caller).or_default().extract_if(.., |(of, _)| *of == job).count()
        };
        if directory.find(job).await?.is_none() && forget() > 0 {
            let context = self.context.clone();
            let removal = async move { reference_tables::remove_ended(&context.store, job).await };
            self.context.scope.spawn(removal);
        }
        Ok(ClientResponse::Done)
    }
}
