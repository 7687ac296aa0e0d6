//! Picking up the jobs that an earlier coordinator did not end.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::{StreamExt, future, stream};
use gridshift_events::{Event, RetryCause};
use gridshift_storage::panics;
use tokio::time::{Instant, timeout};

use super::{Coordinator, closing::count_committed, job::Job};
use crate::{
    Error, JobId, JobState, JobStatus,
    blueprint::Blueprint,
    lease::Lease,
    records::{self, Filed, JobRecord},
    retry_budget::COORDINATORS_LOST,
};

const RECOVERED_AT_ONCE: usize = 16;

impl Coordinator {
    /// The open jobs, oldest first. Those that cannot go on fail.
    pub(super) async fn recover_jobs(self: &Arc<Self>) -> Result<Vec<Job>, Error> {
        let (filed, now) = (records::filed_jobs(&self.folder).await?, Instant::now());
        let jobs = stream::iter(filed).map(|(id, since)| self.recover_or_defer(now, id, since));
        let jobs = jobs.buffered(RECOVERED_AT_ONCE).filter_map(future::ready);
        let mut jobs: Vec<Job> = jobs.collect().await;
        jobs.sort_by_key(|job| job.record.arrival);
        Ok(jobs)
    }

    /// A store that fails says nothing about a record, so its job is tried for as long as it takes.
    /// But after a while that goes on in the background, so that one job cannot hold up all.
    async fn recover_or_defer(
        self: &Arc<Self>,
        now: Instant,
        id: JobId,
        since_saved: Duration,
    ) -> Option<Job> {
        let this = self.clone();
        let mut recovery =
            Box::pin(async move { this.insist(|| this.recover(now, id, since_saved)).await });
        if let Ok(job) = timeout(self.timeouts.job_recovery(), &mut recovery).await {
            return job;
        }
        self.recovering.lock().insert(id);
        self.folder.report(format!("job {id} is not recovered yet, and is still being tried"));
        let this = self.clone();
        self.scope.spawn(async move {
            let job = recovery.await;
            this.ready.cancelled().await;
            this.decide(|scheduler, now| scheduler.on_jobs(now, job));
            this.recovering.lock().remove(&id);
        });
        None
    }

    async fn recover(
        &self,
        now: Instant,
        id: JobId,
        since_saved: Duration,
    ) -> Result<Option<Job>, Error> {
        let filed = match records::open_job(&self.folder, id).await?.transpose() {
            Ok(filed) => filed,
            Err(problem) => self.convert_or_fail(id, problem).await,
        };
        let Some(Filed { mut record, age, blueprint }) = filed else { return Ok(None) };
        self.charge_for_takeover(&mut record).await;
        let blueprint = if record.retries.is_far_overspent() {
            Err(Error::Failed(COORDINATORS_LOST.to_owned()))
        } else if Blueprint::has_this_format(&blueprint) {
            Blueprint::decode(&blueprint)
        } else {
            self.plan_again(&record).await
        };
        let mut job = match blueprint {
            Ok(blueprint) => Job::new(now, age + since_saved, record, blueprint.into()),
            Err(error) => {
                self.abandon(&record, &error).await;
                return Ok(None);
            }
        };
        let saving = job.record.save(&self.folder, &job.blueprint, job.age(Instant::now()));
        let (saved, found) = futures::join!(saving, self.find_manifests(&job));
        job.found = found.unwrap_or_default();
        saved.map(|()| Some(job))
    }

    /// Charges a job that was running under a coordinator which crashed. One that gave up its
    /// lease, as on a clean exit, costs nothing.
    async fn charge_for_takeover(&self, record: &mut JobRecord) {
        // This coordinator's own term is there if it has had to start its recovery again.
        if let Some(term) = record.running_in_term.take().filter(|&term| term != self.term)
            && !Lease::was_given_up(&self.folder, term).await
        {
            let (job, cause) = (record.id.to_string(), RetryCause::CoordinatorLost);
            Event::RetryCharged { job, sub_shuffle: None, cause }.emit();
            record.retries.charge_coordinator_crash();
        }
        // The job is about to be ended, and even that may crash this coordinator.
        record.running_in_term = record.retries.is_exhausted().then_some(self.term);
    }

    /// Only a hint, so a slow DEST is not waited for: leaders would find them too, in their turn.
    async fn find_manifests(&self, job: &Job) -> Option<BTreeSet<u64>> {
        let dest = self.destination(&job.record.submission.dest).ok()?;
        let listing = panics::catch_async(dest.committed_sub_shuffles(job.record.claim?));
        let mut found =
            timeout(self.timeouts.optional_listing(), listing).await.ok()?.ok()?.ok()?;
        found.retain(|&index| index < job.sub_shuffles());
        Some(found)
    }

    async fn abandon(&self, record: &JobRecord, error: &Error) {
        let (committed, in_words) = count_committed(self.fence(record).await);
        let status = JobStatus {
            state: JobState::Failed,
            error: Some(format!("{error}\n  {in_words}")),
            sub_shuffles_committed: committed,
            ..record.blank_status()
        };
        self.record_ending(status).await;
    }

    /// Saves the record of the job `id`, which has changed.
    pub(super) async fn refile(self: Arc<Self>, id: JobId) {
        let Some(Some(saving)) = self.view(|s| s.jobs.get(&id).map(|job| job.saving.clone()))
        else {
            return;
        };
        let _alone = saving.lock().await;
        let copy = |job: &Job| (job.record.clone(), job.blueprint.clone(), job.age(Instant::now()));
        let save = || async {
            let job = self.view(|s| s.jobs.get(&id).filter(|job| job.ending.is_none()).map(copy));
            let Some(Some((record, blueprint, age))) = job else { return Ok(()) };
            record.save(&self.folder, &blueprint, age).await?;
            if record.running_in_term.is_some() {
                self.decide(|scheduler, _| scheduler.on_saved_as_running(id));
            }
            Ok(())
        };
        self.insist(save).await;
    }
}
