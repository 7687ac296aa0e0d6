//! Takes memory and scratch back from attempts that wait for a store. Like preemption in Slurm, it
//! requeues them, so what they have read is lost.
//!
//! **For a job that reads elsewhere** (journal 760):
//!
//! ```text
//!   slow store    ░░░░ holds the space ░░┤ requeued        ░░░░░░░░ starts again ░░░░░░░░
//!   other store                 ├ waits ─┤████ ████ ████ ██
//! ```
//!
//! The jobs of the slow store then take their turns after all others, for as long as the job that
//! preempted them is open, and is much quicker than they are.
//!
//! **For a much shorter job on the same store** (journal 764), which otherwise could not start. Once it
//! runs, longer jobs only pause their reads, and lose nothing (journal 1441).

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gridshift_events::Event;
use gridshift_runtime::{AttemptId, NodeId};
use gridshift_shuffle::Wait;
use gridshift_storage::StoreId;
use tokio::time::Instant;

use crate::{
    Job, JobId,
    attempts::{AttemptTable, RunningAttempt},
    job::silence::SUSPECT_SILENCE,
    job_table::share_read,
    state::ClusterState,
};

/// How long a job lacks space before it preempts. Meanwhile the holders show how fast they are.
const PATIENCE: Duration = Duration::from_secs(1);
/// No attempt is preempted to avoid a shorter wait than this.
const MIN_AVOIDED_WAIT: Duration = Duration::from_secs(10);
/// Nor to avoid a wait that is shorter than the lost work divided by this.
const LOST_WORK_DIVISOR: u32 = 10;
/// Nor unless the wait is this many times what the waiting job takes for a sub-shuffle. So two slow
/// jobs do not keep preempting each other.
const MIN_SLOWNESS: u32 = 4;
/// A job that has lost this much time since its store last served a whole sub-shuffle keeps its turn
/// and its space, so that it cannot starve.
const MAX_LOST: Duration = Duration::from_mins(10);
/// A job whose preempted requests have waited in vain for this long keeps its space. A slow store
/// then has time to answer before the job's deadline for silence.
const MAX_PREEMPTED_SILENCE: Duration = Duration::from_secs(45);
/// How many shorter jobs on its own store may preempt a job between two of its commits.
const MAX_OVERTAKERS: usize = 3;
/// A job does not preempt on its own store to save less than this share of its work.
const MIN_OVERTAKING_GAIN: f64 = 0.1;
/// Longer jobs pause for a short one for at most this many times what its work would take at their
/// pace. So a job whose reads are slow, or that cannot use the whole store, does not keep it idle.
const MAX_PAUSE_FACTOR: f64 = 2.0;
/// A job that has read nothing is taken to have read this share of a sub-shuffle.
const MIN_SHARE_READ: f64 = 0.01;

/// How long each job holds space, waits for it, and has lost by giving it up.
#[derive(Default)]
pub(super) struct Preemption {
    jobs: BTreeMap<JobId, SpaceUse>,
    observed_at: Option<Instant>,
}

#[derive(Default)]
struct SpaceUse {
    /// The time for which the job has held space.
    held: Duration,
    /// The part of that time since it last committed, or was preempted.
    held_lately: Duration,
    /// How many sub-shuffles it has read in all that time, including those that were lost.
    read: f64,
    /// How many sub-shuffles were read or committed when it was last observed.
    last_read: Option<f64>,
    /// [`Job::computed`] when it was last observed.
    last_computed: u64,
    lacks_space_since: Option<Instant>,
    /// The work and the time that preemption has cost it.
    lost: Duration,
    yielded: Option<Yield>,
    /// Until when longer jobs pause their reads for it. `None` until one has.
    has_store_until: Option<Instant>,
    /// The shorter jobs that have preempted it since its last commit.
    overtakers: BTreeSet<JobId>,
}

/// The last time that a job had to give way.
#[derive(Clone, Copy)]
struct Yield {
    to: JobId,
    at: Instant,
    avoided_wait: Duration,
}

/// Attempts that may be preempted, those that would lose least first.
pub(super) struct Victims {
    pub attempts: Vec<AttemptId>,
    /// `None` if they are behind the preempting job in the queue already, and read the same store.
    avoided_wait: Option<Duration>,
}

impl Victims {
    /// Spares those that are not needed. `gang_without` gives the gang that there is space for if some
    /// attempts are gone. Returns that gang, or `None` if there is none even without them all.
    pub fn keep_fewest(
        &mut self,
        gang_without: impl Fn(&[AttemptId]) -> Option<Vec<NodeId>>,
    ) -> Option<Vec<NodeId>> {
        let counts: Vec<_> = (0..=self.attempts.len()).collect();
        gang_without(&self.attempts)?;
        let count =
            counts.partition_point(|&count| gang_without(&self.attempts[..count]).is_none());
        self.attempts.truncate(count);
        gang_without(&self.attempts)
    }

    /// Spares those that hold nothing on the nodes of `gang`.
    pub fn keep_on(&mut self, gang: &[NodeId], attempts: &AttemptTable) {
        let neighbours = gang.iter().flat_map(|&node| attempts.on_node(node));
        let neighbours: BTreeSet<_> = neighbours.map(|running| running.attempt.id).collect();
        self.attempts.retain(|victim| neighbours.contains(victim));
    }
}

impl Preemption {
    /// Accounts for the time since the last call.
    pub fn observe(&mut self, now: Instant, state: &ClusterState) {
        let elapsed = now - self.observed_at.replace(now).unwrap_or(now);
        self.jobs.retain(|&id, _| state.jobs.active(id).is_some());
        let holding =
            state.attempts.iter().filter(|attempt| !attempt.is_copy() && !is_stuck(attempt));
        let holders: BTreeSet<_> = holding.map(RunningAttempt::job).collect();
        for &id in &holders {
            self.jobs.entry(id).or_default();
        }
        let busy_stores: BTreeSet<_> = holders.iter().map(|&id| store_of(state, id)).collect();
        let mut served_stores = BTreeSet::new();
        for (&id, space_use) in &mut self.jobs {
            let Some(job) = state.jobs.active(id) else { continue };
            let running = || state.attempts.of_job(id).filter(|running| !running.is_copy());
            let read = job.computed() as f64
                + running().map(|running| share_read(job, &running.progress)).sum::<f64>();
            space_use.read += (read - space_use.last_read.replace(read).unwrap_or(read)).max(0.0);
            let is_store_bound = running().any(|running| running.progress.is_store_bound);
            if holders.contains(&id) && (space_use.read > 0.0 || is_store_bound) {
                space_use.held += elapsed;
                space_use.held_lately += elapsed;
            }
            if space_use.yielded.is_some() && !busy_stores.contains(&job.estimate().store) {
                space_use.lost += elapsed;
            }
            if std::mem::replace(&mut space_use.last_computed, job.computed()) < job.computed() {
                served_stores.insert(job.estimate().store);
                space_use.overtakers.clear();
                space_use.held_lately = Duration::ZERO;
            }
        }
        let served =
            self.jobs.iter_mut().filter(|(id, _)| served_stores.contains(&store_of(state, **id)));
        served.for_each(|(_, space_use)| space_use.lost = Duration::ZERO);
    }

    /// The jobs in the order of their turns: that of the queue, but those that give way go last.
    pub fn turns(&self, state: &ClusterState) -> Vec<JobId> {
        let holds = |given: &Yield| {
            state.jobs.active(given.to).is_some()
                && self.pace(given.to) * MIN_SLOWNESS < given.avoided_wait
        };
        let mut order = state.jobs.order().to_vec();
        order.sort_by_cached_key(|&id| self.yielded(id).filter(holds).map(|given| given.at));
        order
    }

    /// The stores whose jobs have had to give way. They limit those jobs, although none may be running.
    pub fn slow_stores(&self, state: &ClusterState) -> impl Iterator<Item = StoreId> {
        let yielded = self.jobs.keys().filter(|&&id| self.yielded(id).is_some());
        yielded.filter_map(|&id| store_of(state, id))
    }

    /// Notes whether the job `id` can do nothing because it `lacks_space`.
    pub fn note_wait(&mut self, now: Instant, id: JobId, lacks_space: bool) {
        if lacks_space {
            self.jobs.entry(id).or_default().lacks_space_since.get_or_insert(now);
        } else if let Some(space_use) = self.jobs.get_mut(&id) {
            space_use.lacks_space_since = None;
        }
    }

    /// The attempts on other stores that the job `id` may preempt, once it has lacked space for a while.
    pub fn stalled(&self, now: Instant, state: &ClusterState, id: JobId) -> Option<Victims> {
        let waited = now - self.jobs.get(&id)?.lacks_space_since?;
        if waited < PATIENCE || !state.jobs.allows_backfill() {
            return None;
        }
        let holders = state.attempts.iter().filter_map(|running| {
            let job = state.jobs.active(running.job())?;
            let (pace, read) = (self.pace(job.id()), share_read(job, &running.progress));
            let (lost_work, left) = (pace.mul_f64(read), pace.mul_f64(1.0 - read));
            (self.is_stalled(state, id, (job, running)) && may_requeue(now, job, running))
                .then_some((lost_work, left, running.attempt.id))
        });
        let mut holders: Vec<_> = holders.collect();
        holders.sort_unstable();
        // A store may have become slow. Then the wait so far says more than the pace does.
        let avoided_wait = holders.iter().map(|&(_, left, _)| left).min()?.max(waited);
        holders.retain(|&(lost_work, ..)| lost_work / LOST_WORK_DIVISOR < avoided_wait);
        let attempts = holders.into_iter().map(|(.., attempt)| attempt).collect();
        (avoided_wait > MIN_AVOIDED_WAIT.max(self.pace(id) * MIN_SLOWNESS))
            .then_some(Victims { attempts, avoided_wait: Some(avoided_wait) })
    }

    /// The attempts on its own store that the job `id` may preempt, from its `position` in the queue.
    pub fn overtaken(
        &self,
        now: Instant,
        state: &ClusterState,
        id: JobId,
        position: usize,
    ) -> Option<Victims> {
        let may_overtake = |job: &Job| {
            self.jobs.get(&job.id()).is_some_and(|SpaceUse { overtakers, .. }| {
                overtakers.len() < MAX_OVERTAKERS || overtakers.contains(&id)
            })
        };
        let holders = state.jobs.overtaken_by(id, position, &state.attempts);
        let holders =
            holders.filter(|&(job, running)| may_overtake(job) && may_requeue(now, job, running));
        let holders = holders.map(|(job, running)| {
            let (bytes, read) = (job.estimate().work_bytes, share_read(job, &running.progress));
            ((bytes * read) as u64, bytes * (1.0 - read), running.attempt.id)
        });
        let mut holders: Vec<_> = holders.collect();
        holders.sort_by_key(|&(lost_bytes, ..)| lost_bytes);
        let job = state.jobs.get(id)?;
        let (bytes, sub_shuffles) = (job.estimate().work_bytes, job.plan().physical.sub_shuffles());
        let read: f64 =
            state.attempts.of_job(id).map(|running| share_read(job, &running.progress)).sum();
        // The store would serve the holders that much, at most, while the job waits.
        let gain_bytes = holders.iter().map(|&(_, left_bytes, _)| left_bytes).sum::<f64>();
        let gain_bytes = gain_bytes.min(bytes * (job.uncommitted() as f64 - read));
        holders.retain(|&(lost_bytes, ..)| {
            lost_bytes / u64::from(LOST_WORK_DIVISOR) < gain_bytes as u64
        });
        let attempts = holders.into_iter().map(|(.., attempt)| attempt).collect();
        (gain_bytes > MIN_OVERTAKING_GAIN * bytes * sub_shuffles as f64)
            .then_some(Victims { attempts, avoided_wait: None })
    }

    /// Has the much longer jobs behind `position` leave their store to the job `id`, even on the nodes
    /// that it does not run on.
    pub fn pause_longer_jobs(
        &mut self,
        now: Instant,
        state: &mut ClusterState,
        id: JobId,
        position: usize,
    ) {
        let Some(job) = state.jobs.get(id) else { return };
        let longer = state.jobs.overtaken_by(id, position, &state.attempts);
        let longer: Vec<_> = longer.filter(|(_, running)| !running.yields_store).collect();
        let work_bytes = job.uncommitted() as f64 * job.estimate().store_bound_bytes;
        let at_its_pace = |other: &Job| {
            self.pace(other.id()).mul_f64(work_bytes / other.estimate().store_bound_bytes.max(1.0))
        };
        let times = longer.iter().map(|&(other, _)| at_its_pace(other));
        let Some(expected) = times.filter(|time| !time.is_zero()).min() else { return };
        let until = &mut self.jobs.entry(id).or_default().has_store_until;
        if now < *until.get_or_insert(now + expected.mul_f64(MAX_PAUSE_FACTOR)) {
            let paused: Vec<_> = longer.iter().map(|(_, running)| running.attempt.id).collect();
            for attempt in paused {
                state.attempts.yield_store(attempt);
            }
        }
    }

    /// Whether `running` waits for a store that the job `id` does not read, and may still give way.
    fn is_stalled(
        &self,
        state: &ClusterState,
        id: JobId,
        (job, running): (&Job, &RunningAttempt),
    ) -> bool {
        // Before it has read all, it gives way only to a job that would not wait for the same DEST.
        let dest_store = |job: &Job| StoreId::of(&job.record().submission.dest);
        let writes_elsewhere = || state.jobs.get(id).map(dest_store) != Some(dest_store(job));
        let waits_for_dest = silence(running) >= SUSPECT_SILENCE
            && (running.progress.done >= 1.0 || running.awaits_dest && writes_elsewhere());
        (waits_for_dest || !state.jobs.competes_with(id, running))
            && job.id() != id
            && self.jobs.get(&job.id()).is_some_and(|space_use| space_use.lost < MAX_LOST)
    }

    /// Requeues the `victims`, and has the jobs of their stores give way to the job `id`.
    pub fn preempt(&mut self, now: Instant, state: &mut ClusterState, id: JobId, victims: Victims) {
        for attempt in victims.attempts {
            let Some(running) = state.attempts.remove(attempt) else { continue };
            let Some(job) = state.jobs.get_mut(running.job()) else { continue };
            let (victim, sub_shuffle) = (job.id(), running.index());
            Event::AttemptPreempted { job: victim.to_string(), sub_shuffle, by: id.to_string() }
                .emit();
            job.requeue(sub_shuffle);
            let space_use = self.jobs.entry(victim).or_default();
            let held = std::mem::take(&mut space_use.held_lately);
            let Some(avoided_wait) = victims.avoided_wait else {
                space_use.overtakers.insert(id);
                continue;
            };
            space_use.lost += held;

            let store = store_of(state, victim).filter(|&store| Some(store) != store_of(state, id));
            let same_store = state.jobs.order().iter().copied();
            let same_store =
                same_store.filter(|&other| store.is_some() && store_of(state, other) == store);
            for job in same_store.chain([victim]) {
                self.jobs.entry(job).or_default().yielded =
                    Some(Yield { to: id, at: now, avoided_wait });
            }
            let preemptor = self.jobs.entry(id).or_default();
            (preemptor.lacks_space_since, preemptor.yielded) = (None, None);
        }
    }

    /// The time that the job `id` has needed for each sub-shuffle. Zero if that is not known.
    fn pace(&self, id: JobId) -> Duration {
        let pace =
            |space_use: &SpaceUse| space_use.held.div_f64(space_use.read.max(MIN_SHARE_READ));
        self.jobs.get(&id).map(pace).unwrap_or_default()
    }

    /// When the job `id` last gave way, unless it has lost enough.
    fn yielded(&self, id: JobId) -> Option<Yield> {
        self.jobs.get(&id).filter(|space_use| space_use.lost < MAX_LOST)?.yielded
    }
}

/// Whether `running` was admitted, and yet lacks space on its nodes. Other attempts may have borrowed
/// it for reads that have not ended.
pub(super) fn is_stuck(running: &RunningAttempt) -> bool {
    matches!(running.progress.waiting_for, Some(Wait::Memory | Wait::Scratch))
}

/// Whether `running` holds shards, and its `job` can start it again without coming near its deadline.
fn may_requeue(now: Instant, job: &Job, running: &RunningAttempt) -> bool {
    let silence = silence(running);
    !running.is_copy()
        && !running.progress.is_committing
        && job.wasted_with(now, silence) < silence + MAX_PREEMPTED_SILENCE
}

fn silence(running: &RunningAttempt) -> Duration {
    running.silences.values().copied().max().unwrap_or_default()
}

fn store_of(state: &ClusterState, id: JobId) -> Option<StoreId> {
    state.jobs.get(id)?.estimate().store
}
