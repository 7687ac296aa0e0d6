//! Submissions that join a running job, or withdraw from it. See [`crate::subscribers`].

use std::sync::Arc;

use super::Coordinator;
use crate::{Caller, Error, JobId, JobState, protocol::Reply};

impl Coordinator {
    /// Takes a `submission` back, and cancels the job `id` if no other wants it.
    pub(super) async fn withdraw(
        self: &Arc<Self>,
        caller: &Caller,
        id: JobId,
        submission: JobId,
    ) -> Result<Reply, Error> {
        let goes_on = self.decide(|scheduler, _| {
            let record =
                &mut scheduler.jobs.get_mut(&id).filter(|job| job.ending.is_none())?.record;
            let has_changed = record.subscribers.withdraw(caller, submission, (id, &record.user));
            if record.subscribers.is_empty() {
                scheduler.end(id, JobState::Cancelled, None);
                return None;
            }
            Some(has_changed)
        });
        let Some(has_changed) = goes_on.flatten() else {
            return Ok(Reply::Job(self.ending(id).await?.seen_by(caller).into()));
        };
        if has_changed {
            self.scope.spawn(self.clone().refile(id));
        }
        self.watch(caller, id).await
    }

    /// Adds a `submission` to those that want the job `id`, durably, unless the job is ending.
    pub(super) async fn join(self: &Arc<Self>, id: JobId, submission: JobId, user: &str) -> bool {
        let joined = self.decide(|scheduler, _| {
            let job = scheduler.jobs.get_mut(&id).filter(|job| job.ending.is_none());
            job.map(|job| job.record.subscribers.join(submission, user)).is_some()
        });
        if joined == Some(true) {
            self.clone().refile(id).await;
        }
        joined == Some(true)
    }
}
