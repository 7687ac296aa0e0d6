//! Looks up a job's status, whether the job is being recovered, is open, or has ended.

use std::{
    collections::{BTreeSet, VecDeque},
    pin::pin,
    sync::Arc,
};

use gridshift_scheduler::Job;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::{history::truncate_fairly, records, unloaded::UnloadedJobs};
use crate::{Error, JobId, JobStatus, coordinator::context::CoordinatorContext};

/// How many ended jobs `status` shows.
const RECENT_ENDINGS: usize = 50;

/// Finds any job by its id. It keeps the jobs that the scheduler does not know.
pub(crate) struct JobDirectory {
    context: Arc<CoordinatorContext>,
    /// The jobs whose recovery is slow, and goes on in the background.
    recovering: Mutex<BTreeSet<JobId>>,
    pub unloaded: UnloadedJobs,
    /// The jobs that ended last, newest first. Older ones are looked up in CLUSTER.
    ended: Mutex<VecDeque<JobStatus>>,
    on_end: Notify,
}

impl JobDirectory {
    pub fn new(context: Arc<CoordinatorContext>) -> Self {
        let (recovering, unloaded, ended, on_end) = Default::default();
        Self { context, recovering, unloaded, ended, on_end }
    }

    /// While a job `is_recovering`, clients that ask about it are told to try again.
    pub fn set_recovering(&self, id: JobId, is_recovering: bool) {
        let mut recovering = self.recovering.lock();
        if is_recovering {
            recovering.insert(id);
        } else {
            recovering.remove(&id);
        }
    }

    /// Whether the scheduler has every open job, with its plan.
    pub fn has_all_plans(&self) -> bool {
        self.recovering.lock().is_empty() && self.unloaded.is_empty()
    }

    /// Announces an ending that has been recorded in CLUSTER.
    pub fn add_ended(&self, status: JobStatus) {
        let mut ended = self.ended.lock();
        ended.push_front(status);
        truncate_fairly(&mut ended, RECENT_ENDINGS, |job| &job.user);
        drop(ended);
        self.on_end.notify_waiters();
    }

    /// The jobs that ended last, newest first.
    pub fn recently_ended(&self) -> VecDeque<JobStatus> {
        self.ended.lock().clone()
    }

    /// `None` if there is no such job.
    pub async fn find(&self, id: JobId) -> Result<Option<JobStatus>, Error> {
        if self.recovering.lock().contains(&id) {
            return Err(Error::Unavailable(format!(
                "job {id} is not recovered yet; the coordinator's log says why"
            )));
        }
        // Ask in the order in which a job moves, since it leaves one place only after it is added to
        // the next.
        let unloaded = self.unloaded.status(id);
        let open =
            self.context.scheduler.update(|scheduler, now| scheduler.status(now, id)).flatten();
        let ended = self.ended.lock().iter().find(|job| job.id == id).cloned();
        match ended.or(open).or(unloaded) {
            Some(status) => Ok(Some(status)),
            None => records::read_ending(&self.context.store, id).await,
        }
    }

    /// The job that the submission `id` has started or joined, as far as that is still known.
    pub async fn job_of(&self, id: JobId) -> Result<Option<JobId>, Error> {
        let joined = self.context.scheduler.read(|scheduler| {
            let mut records = scheduler.jobs().iter().map(Job::record);
            Some(records.find(|record| record.subscribers.joined().any(|own| own == id))?.id)
        });
        match joined.flatten() {
            Some(job) => Ok(Some(job)),
            None => Ok(self.find(id).await?.map(|status| status.id)),
        }
    }

    /// Like [`Self::find`], but an unknown job is an error.
    pub async fn get(&self, id: JobId) -> Result<JobStatus, Error> {
        self.find(id).await?.ok_or(Error::NoSuchJob(id))
    }

    /// Waits for the job `id` to end, and returns its final status.
    pub async fn wait_for_end(&self, id: JobId) -> Result<JobStatus, Error> {
        loop {
            let mut some_job_ended = pin!(self.on_end.notified());
            some_job_ended.as_mut().enable();
            match self.get(id).await? {
                status if status.state.has_ended() => return Ok(status),
                _ => some_job_ended.await,
            }
        }
    }
}
