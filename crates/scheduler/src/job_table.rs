//! The open jobs, and their order in the queue.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gridshift_shuffle::Progress;
use gridshift_storage::StoreId;
use gridshift_timing::Activity;
use tokio::time::Instant;

use crate::{
    CacheSurvey, EndReason, Job, JobId, Membership, Queueing,
    attempts::{AttemptTable, RunningAttempt},
    cached_inputs::{CachedInputs, running_work_share},
    queue::{FairQueue, MAX_AGEING_JOBS_PER_USER, Place, QueuedJob, SubShuffleCost},
    work::WorkMeter,
};

/// What must be done about a job outside the scheduler.
pub(crate) enum JobAction {
    Finalize(JobId),
    CheckOutage(JobId, Duration),
    ProbeNodes(JobId, String),
    SaveRecord(JobId),
    SurveyCaches(CacheSurvey),
}

/// The open jobs. A job is *active* until its end is decided, and then *ending* until that is
/// recorded.
pub struct JobTable {
    /// The term of this coordinator's lease.
    term: u64,
    jobs: BTreeMap<JobId, Job>,
    queue: FairQueue,
    cached_inputs: CachedInputs,
    work: WorkMeter,
    /// The stores that attempts mostly waited for when they were last read.
    limiting_stores: BTreeSet<StoreId>,
    /// The active jobs, first to last.
    order: Vec<JobId>,
    actions: Vec<JobAction>,
}

impl JobTable {
    pub(crate) fn new(term: u64, queueing: Queueing) -> Self {
        let queue = FairQueue::new(term, queueing);
        Self {
            term,
            jobs: BTreeMap::new(),
            queue,
            cached_inputs: CachedInputs::default(),
            work: WorkMeter::default(),
            limiting_stores: BTreeSet::new(),
            order: Vec::new(),
            actions: Vec::new(),
        }
    }

    /// The job `id`, whether it is active or ending.
    pub fn get(&self, id: JobId) -> Option<&Job> {
        self.jobs.get(&id)
    }

    /// The job `id`, unless it is ending.
    pub fn active(&self, id: JobId) -> Option<&Job> {
        self.get(id).filter(|job| !job.is_ending())
    }

    /// All open jobs.
    pub fn iter(&self) -> impl Iterator<Item = &Job> {
        self.jobs.values()
    }

    /// The active jobs, first to last.
    pub fn order(&self) -> &[JobId] {
        &self.order
    }

    /// The place for the first record of a new job of `user`, if that job would age at once. This
    /// saves a second write, and a wrong guess is corrected by one.
    pub fn place_for(&self, user: &str) -> Option<Place> {
        let own = self.iter().filter(|job| !job.is_ending() && job.record().user == user);
        (own.count() < MAX_AGEING_JOBS_PER_USER).then(|| self.queue.next_place())
    }

    pub(crate) fn get_mut(&mut self, id: JobId) -> Option<&mut Job> {
        self.jobs.get_mut(&id)
    }

    /// The job `id`, unless it is ending.
    pub(crate) fn active_mut(&mut self, id: JobId) -> Option<&mut Job> {
        self.get_mut(id).filter(|job| !job.is_ending())
    }

    /// Whether a job may get a gang while an earlier, running job waits for more space.
    pub(crate) fn allows_backfill(&self) -> bool {
        self.queue.queueing() == Queueing::Fair
    }

    pub(crate) fn add(&mut self, job: Job) {
        self.queue.add(job.id(), job.record().place);
        self.jobs.insert(job.id(), job);
    }

    pub(crate) fn remove(&mut self, id: JobId) {
        self.jobs.remove(&id);
    }

    /// Stops the attempts of the job `id` and has it finalized, unless it is ending already.
    pub(crate) fn end(&mut self, id: JobId, reason: EndReason, attempts: &mut AttemptTable) {
        let Some(job) = self.active_mut(id) else { return };
        job.end(reason);
        let mut to_stop = Vec::new();
        for running in attempts.of_job(id) {
            job.requeue(running.index());
            // Other jobs may be waiting for its statistics, and it no longer touches DEST.
            let goes_on = running.is_precomputing() && running.progress.done > 0.0;
            to_stop.extend((!goes_on).then_some(running.attempt.id));
        }
        for attempt in to_stop {
            attempts.remove(attempt);
        }
        self.order.retain(|&job| job != id);
        self.queue.remove(id);
        self.work.on_ended(&self.jobs[&id]);
        self.actions.push(JobAction::Finalize(id));
    }

    /// Ends the jobs whose sub-shuffles are all committed.
    pub(crate) fn end_complete(&mut self, attempts: &mut AttemptTable) {
        let complete = self.iter().filter(|job| job.uncommitted() == 0).map(Job::id);
        for id in complete.collect::<Vec<_>>() {
            self.end(id, EndReason::COMMITTED, attempts);
        }
    }

    /// Sorts the active jobs by the work that each has left, given local caches of this total size.
    pub(crate) fn reorder(&mut self, attempts: &AttemptTable, local_cache_bytes: u64) {
        self.find_limiting_stores(attempts);
        let active = self.jobs.values().filter(|job| !job.is_ending());
        self.cached_inputs.update(active.clone(), local_cache_bytes);
        let queued = active.map(|job| {
            let running = reading_of(job, attempts);
            let read: f64 = running.values().map(|progress| progress.done).sum();
            let work_bytes = work_bytes(job, &self.limiting_stores);
            let store_factor = work_bytes / job.estimate().work_bytes.max(1.0);
            let remaining_bytes = self.work.remaining_bytes(job, read)
                * store_factor
                * self.cached_inputs.work_share(job, &running);
            // A fill comes after every other job, however long it has waited.
            let remaining_bytes = if job.is_fill() { f64::INFINITY } else { remaining_bytes };
            let cost =
                SubShuffleCost { bytes: work_bytes, share: running_work_share(running.values()) };
            let gangs = || attempts.of_job(job.id()).filter(|running| !running.is_copy());
            let served: f64 = gangs().map(|running| share_read(job, &running.progress)).sum();
            let first = gangs().min_by_key(|running| running.position);
            let for_job = first.map_or(job.id(), |running| running.runs_for);
            self.queue.on_progress(job.id(), job.computed() as f64 + served, cost, for_job);
            QueuedJob { id: job.id(), user: &job.record().user, remaining_bytes }
        });
        let queued = queued.collect();
        self.order = self.queue.order(queued);
        for (id, place) in self.queue.take_moved() {
            self.jobs.entry(id).and_modify(|job| job.set_place(place));
            self.save(id);
        }
    }

    /// Has the local caches of the `members` asked which of the jobs' inputs they hold, if that is due.
    pub(crate) fn survey_caches(&mut self, now: Instant, members: &Membership) {
        let jobs = self.order.iter().map(|id| &self.jobs[id]);
        let survey = self.cached_inputs.begin_survey(now, jobs, members);
        self.actions.extend(survey.map(JobAction::SurveyCaches));
    }

    /// Returns whether the answers are news.
    pub(crate) fn on_caches_surveyed(&mut self, now: Instant, are_held: &[bool]) -> bool {
        self.cached_inputs.end_survey(now, are_held)
    }

    fn find_limiting_stores(&mut self, attempts: &AttemptTable) {
        let store = |running: &RunningAttempt| self.jobs.get(&running.job())?.estimate().store;
        for store in attempts.iter().filter(|running| running.progress.done > 0.0).filter_map(store)
        {
            self.limiting_stores.remove(&store);
        }
        let waiting = attempts.iter().filter(|running| running.progress.is_store_bound);
        self.limiting_stores.extend(waiting.filter_map(store));
    }

    /// Whether `job` has at most half the work of `other` left.
    fn is_much_shorter(&self, job: &Job, other: &Job) -> bool {
        let left = |job: &Job| job.uncommitted() as f64 * work_bytes(job, &self.limiting_stores);
        2.0 * left(job) <= left(other)
    }

    /// Counts the sub-shuffle of an attempt that has `ended` as served, which ages the other jobs.
    pub(crate) fn on_served(&mut self, ended: &RunningAttempt) {
        let id = ended.job();
        if let Some(job) = self.jobs.get_mut(&id) {
            self.cached_inputs.on_caches_changed();
            job.on_computed();
            let (bytes, share) = (job.estimate().work_bytes, running_work_share([&ended.progress]));
            self.queue.on_progress(id, job.computed() as f64, SubShuffleCost { bytes, share }, id);
        }
    }

    /// The store that the job `id` is expected to read: `None` if its input is computed or cached.
    pub(crate) fn store_of(&self, id: JobId) -> Option<StoreId> {
        self.get(id)?.estimate().store.filter(|_| !self.cached_inputs.holds_all_of(id))
    }

    /// Whether `running` takes what the job `id` needs. Whoever waits for a store leaves the cores
    /// idle, and so competes only with those who read the same store.
    pub(crate) fn competes_with(&self, id: JobId, running: &RunningAttempt) -> bool {
        let store = self.store_of(id);
        let is_rival = if running.progress.is_store_bound {
            store == self.get(running.job()).and_then(|job| job.estimate().store)
        } else {
            store.is_none_or(|store| !self.limiting_stores.contains(&store))
                || self.store_of(running.job()).is_some()
        };
        is_rival || running.job() == id
    }

    /// Whether `job` may take the space that busy nodes keep for short jobs. It must have no gang
    /// yet, and at most half the work of some job that it competes with, if there is any.
    pub(crate) fn is_short(&self, job: &Job, attempts: &AttemptTable) -> bool {
        let rivals = attempts
            .iter()
            .filter(|running| !running.is_copy() && self.competes_with(job.id(), running));
        let mut rivals = rivals.filter_map(|running| self.get(running.job())).peekable();
        attempts.of_job(job.id()).all(RunningAttempt::is_copy)
            && (rivals.peek().is_none() || rivals.any(|rival| self.is_much_shorter(job, rival)))
    }

    /// The attempts that keep the store busy which the job `id` should have. They belong to much longer
    /// jobs behind its `position` in the queue.
    pub(crate) fn overtaken_by<'a>(
        &'a self,
        id: JobId,
        position: usize,
        attempts: &'a AttemptTable,
    ) -> impl Iterator<Item = (&'a Job, &'a RunningAttempt)> {
        let job = self.get(id).filter(|_| self.allows_backfill());
        let behind = attempts.iter().filter(move |running| {
            running.position > position && running.progress.is_store_bound && running.job() != id
        });
        behind.filter_map(move |running| {
            let (job, other) = (job?, self.active(running.job())?);
            (self.competes_with(id, running) && self.is_much_shorter(job, other))
                .then_some((other, running))
        })
    }

    /// Whether lost nodes count as setbacks of the job `id`.
    pub(crate) fn is_running(&self, id: JobId) -> bool {
        self.get(id).is_some_and(Job::is_running)
    }

    /// Whether an earlier coordinator accepted the job `id`.
    pub(crate) fn is_inherited(&self, id: JobId) -> bool {
        self.get(id).is_some_and(|job| job.record().arrival.0 < self.term)
    }

    /// From now on, lost nodes count as setbacks of the job `id`.
    pub(crate) fn mark_running(&mut self, id: JobId) {
        if self.jobs.get_mut(&id).is_some_and(|job| job.mark_running(self.term)) {
            self.save(id);
        }
    }

    /// Marks each job as running whose gang has the highest priority on some node. A gang that
    /// yields to others on all its nodes only waits, and cannot have caused a crash (journal 045).
    pub(crate) fn mark_running_jobs(&mut self, attempts: &AttemptTable) {
        for running in attempts.iter().filter(|running| !running.is_copy()) {
            if !self.is_running(running.job()) && attempts.has_turn(running) {
                self.mark_running(running.job());
            }
        }
    }

    /// Tells each job's clock what the job is doing from `now` on.
    pub(crate) fn update_clocks(&mut self, now: Instant, attempts: &AttemptTable) {
        for (&id, job) in &mut self.jobs {
            let mut running = attempts.of_job(id).filter(|running| !running.is_check()).peekable();
            let phase = if running.peek().is_some() || job.is_ending() {
                let is_committing =
                    running.all(|running| running.is_copy() || running.progress.is_committing);
                is_committing.then_some(Activity::Committing)
            } else if job.waiting_for().is_some() {
                Some(Activity::Queue)
            } else {
                Some(Activity::Planning)
            };
            job.clock_mut().enter(now, phase);
        }
    }

    /// Has the record of the job `id` saved.
    pub(crate) fn save(&mut self, id: JobId) {
        self.actions.push(JobAction::SaveRecord(id));
    }

    /// Has the stores of the job `id` checked `within` this time, unless it gets further.
    pub(crate) fn check_outage(&mut self, id: JobId, within: Duration) {
        self.actions.push(JobAction::CheckOutage(id, within));
    }

    /// Has the nodes asked for the `object` that a node of the job `id` could not get.
    pub(crate) fn probe_nodes(&mut self, id: JobId, object: &str) {
        self.actions.push(JobAction::ProbeNodes(id, object.to_owned()));
    }

    pub(crate) fn take_actions(&mut self) -> Vec<JobAction> {
        std::mem::take(&mut self.actions)
    }
}

/// The work of one sub-shuffle of `job`, while these stores are `limiting`.
fn work_bytes(job: &Job, limiting: &BTreeSet<StoreId>) -> f64 {
    let estimate = job.estimate();
    let is_store_bound = estimate.store.is_some_and(|store| limiting.contains(&store));
    if is_store_bound { estimate.store_bound_bytes } else { estimate.work_bytes }
}

/// The progress of the sub-shuffles of `job` that are under way, by their indices. One that has
/// precomputed counts as read while it is derived.
pub(crate) fn progress_of(job: &Job, attempts: &AttemptTable) -> BTreeMap<u64, Progress> {
    let progress = attempts.of_job(job.id()).filter(|_| !job.is_ending()).map(|running| {
        let is_read = running.is_copy() && job.has_precomputed(running.index());
        let done = if is_read { 1.0 } else { running.progress.done };
        (running.index(), Progress { done, ..running.progress })
    });
    progress.collect()
}

/// Like [`progress_of`], but what is read counts as done. A copy has nothing to read.
fn reading_of(job: &Job, attempts: &AttemptTable) -> BTreeMap<u64, Progress> {
    let progress = attempts.of_job(job.id()).filter(|running| !running.is_check()).map(|running| {
        let done = if running.is_copy() { 1.0 } else { share_read(job, &running.progress) };
        (running.index(), Progress { done, ..running.progress })
    });
    progress.collect()
}

/// How much of its input an attempt of `job` has read, from 0 to 1. Delivery may come much later.
pub(crate) fn share_read(job: &Job, progress: &Progress) -> f64 {
    let read = progress.costs.bytes_read as f64 / job.plan().mean_input_bytes().max(1.0);
    read.max(progress.done).clamp(0.0, 1.0)
}
