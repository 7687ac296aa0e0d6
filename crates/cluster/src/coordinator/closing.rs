//! Ending jobs.

use std::sync::Arc;

use gridshift_events::Event;
use gridshift_storage::{Claim, Location, ManifestSummary, panics};

use super::{Coordinator, atlas::survey, job::Job};
use crate::{
    Error, JobId, JobState, JobStatus,
    lease::Lease,
    records::{self, JobRecord},
};

const ENDINGS_SHOWN: usize = 50;

impl Coordinator {
    /// Leaves office, and never returns, if there is a newer coordinator.
    pub(super) async fn confirm_office(&self) -> Result<(), Error> {
        if Lease::is_superseded(&self.folder, self.term).await? {
            self.office.lock().take();
            std::future::pending::<()>().await;
        }
        Ok(())
    }

    /// Makes sure that nothing more of a job commits, and only then says how it ended.
    pub(super) async fn close(self: Arc<Self>, id: JobId) {
        let copy = |job: &Job| (job.record.clone(), job.ending.clone(), job.saving.clone());
        let job = self.view(|scheduler| scheduler.jobs.get(&id).map(copy));
        let Some((record, Some(mut why), saving)) = job.flatten() else { return };
        if let Some(error) = why.1.take() {
            why.1 = Some(self.date_chunk(id, error).await);
        }
        if why.0 != JobState::Committed {
            // A coordinator that was replaced while it slept must not fence its successor's job.
            self.insist(|| self.confirm_office()).await;
            let first = self.insist(|| records::begin_closing(&self.folder, id, &why)).await;
            why = first.unwrap_or(why);
        }
        let ((state, error), (manifests, fenced)) = (why, self.fence(&record).await);

        let status = self.decide(|scheduler, now| {
            let job = scheduler.jobs.get_mut(&id)?;
            // What an earlier job left in DEST counts only once a leader has checked its inputs.
            let is_first = record.claim.is_some_and(|claim| claim.generation == 0);
            let is_current = |it: &ManifestSummary| {
                is_first || it.job == id.0 || job.has_committed(it.sub_shuffle)
            };
            let is_whole = if record.submission.sink {
                job.uncommitted() == 0
            } else {
                manifests.len() as u64 == job.sub_shuffles() && manifests.iter().all(is_current)
            };
            job.found.clear();
            for manifest in &manifests {
                // What the job spent on these is counted already, from its leaders' progress.
                let costs = (manifest.job == id.0).then(Default::default);
                job.commit(manifest.sub_shuffle, manifest.counts, &manifest.valid_by_period, costs);
            }
            let maps = survey(job);
            let (warnings, committed) = (job.warnings(), job.what_is_committed());
            let (state, error) = verdict(state, error, is_whole, fenced);
            let error = error.map(|error| match error.split_once("\n  ") {
                Some((what, advice)) => format!("{what}\n  {committed}\n  {advice}"),
                None => format!("{error}\n  {committed}\n  Run the same command again to resume."),
            });
            let status = scheduler.status(now, id)?;
            Some((JobStatus { state, error, warnings, waiting_for: None, ..status }, maps))
        });
        if let Some((status, maps)) = status.flatten() {
            self.atlas.keep(&record, maps());
            // A save that is still under way would bring the record back after its removal.
            let _saved = saving.lock().await;
            self.record_ending(status).await;
        }
        self.decide(|scheduler, _| scheduler.jobs.remove(&id));
    }

    /// Adds its time to the input chunk that the `error` of the job `id` names. The search goes
    /// through all inputs, so it is kept off the scheduler's lock and the async threads.
    async fn date_chunk(&self, id: JobId, error: String) -> String {
        let copy = |job: &Job| Some((job.blueprint.clone(), job.failed_attempt.clone()?));
        let failed = self.view(|scheduler| scheduler.jobs.get(&id).and_then(copy));
        let Some((blueprint, attempt)) = failed.flatten() else { return error };
        let date = move || {
            panics::catch(|| blueprint.date_chunk(&attempt.task, error.clone())).unwrap_or(error)
        };
        self.scope.blocking(date).await
    }

    /// The job's manifests, and whether it is fenced and they are published. One that cannot be
    /// published is committed all the same.
    pub(super) async fn fence(
        &self,
        record: &JobRecord,
    ) -> (Vec<ManifestSummary>, gridshift_storage::Result<()>) {
        self.fence_claim(&record.user, &record.submission.dest, record.claim).await
    }

    pub(super) async fn fence_claim(
        &self,
        user: &str,
        location: &Location,
        claim: Option<Claim>,
    ) -> (Vec<ManifestSummary>, gridshift_storage::Result<()>) {
        let Some(claim) = claim else { return (Vec::new(), Ok(())) };
        let dest = match self.destination(location) {
            Ok(dest) if location.is_confined() => dest.closing_within(self.record_budgets.of(user)),
            Ok(dest) => dest,
            Err(error) => return (Vec::new(), Err(error)),
        };
        let doing = || format!("reading the records in {location}");
        let closed = panics::as_error(dest.close(claim), doing).await;
        if closed.is_err() {
            self.yield_if_denied(std::slice::from_ref(location)).await;
        }
        match closed {
            Ok(manifests) => (manifests, Ok(())),
            Err(error) if error.is_transient() => (Vec::new(), Err(error)),
            Err(error) => {
                let manifests = panics::as_error(dest.manifests_of(claim), doing).await;
                (manifests.unwrap_or_default(), Err(error))
            }
        }
    }

    pub(super) async fn record_ending(&self, status: JobStatus) {
        Event::JobEnded {
            job: status.id.to_string(),
            user: status.user.clone(),
            state: format!("{:?}", status.state),
            wall_s: status.wall_s,
            bytes_read: status.bytes_read,
            error: status.error.clone(),
        }
        .emit();
        let (id, recorded) = (status.id, self.insist(|| records::end(&self.folder, &status)).await);
        {
            let mut ended = self.ended.lock();
            ended.push_front(recorded.unwrap_or(status));
            super::history::truncate_fairly(&mut ended, ENDINGS_SHOWN, |job| &job.user);
        }
        self.job_ended.notify_waiters();
        records::forget(&self.folder, id).await;
    }
}

/// How many sub-shuffles a fence has found committed, and a sentence that says so.
pub(super) fn count_committed(
    (manifests, fenced): (Vec<ManifestSummary>, gridshift_storage::Result<()>),
) -> (u64, String) {
    let count = manifests.len() as u64;
    if fenced.is_err() && count == 0 {
        return (0, "DEST could not be reached or read, so what is committed is not known.".into());
    }
    (count, format!("{count} sub-shuffles are committed."))
}

/// How a job ends that was meant to end in `state`, now that DEST has had its say.
pub(super) fn verdict(
    state: JobState,
    error: Option<String>,
    is_whole: bool,
    fenced: gridshift_storage::Result<()>,
) -> (JobState, Option<String>) {
    match (state, fenced) {
        (JobState::Failed, _) => (state, error),
        (_, Err(error)) => (JobState::Failed, Some(error.to_string())),
        // Also if it was cancelled, too late.
        (_, Ok(())) if is_whole => (JobState::Committed, None),
        (JobState::Committed, Ok(())) => {
            (JobState::Failed, Some("a manifest has been removed".into()))
        }
        (_, Ok(())) => (state, Some("the job was cancelled".into())),
    }
}
