//! The order of the jobs: shortest remaining processing time (SRPT) first, with ageing.
//!
//! 1. **SRPT.** The job with the least work left goes first, which minimises the mean wait
//!    (Schrage, "A proof of the optimality of the shortest remaining processing time discipline",
//!    1968).
//! 2. **Ageing.** A job that has been passed over for long moves up, so that none starves.
//! 3. **A limit for each user.** Only a user's oldest few jobs age, like `MaxJobsAccrue` in Slurm.
//!    Among equal jobs, the one that began to age first goes first. So a burst of jobs from one
//!    user enters the competition a few at a time (journal 065). Each job's record holds its
//!    [`Place`] in that order, so the next coordinator keeps it (journal 832).
//!
//! Time is measured in bytes that the cluster has served, so the rules are the same at any scale.
//! `bench/sharing/queue_model.py` compares them with others.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{JobId, Queueing};

/// A job begins to move up the queue once others have been served this many times the work of one
/// of its sub-shuffles.
const AGEING_DELAY_SUB_SHUFFLES: f64 = 16.0;
/// How fast an ageing job moves up, in bytes of its remaining work for each byte that others are
/// served.
const AGEING_RATE: f64 = 4.0;
/// Only this many of a user's oldest jobs age, and win ties (journal 065).
pub(crate) const MAX_AGEING_JOBS_PER_USER: usize = 3;

/// When a job began to age. Among equal jobs, the one with the lowest place goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    /// The lease term.
    term: u64,
    /// The queue's sequence number in that term.
    sequence: u64,
}

impl Place {
    const LAST: Self = Self { term: u64::MAX, sequence: u64::MAX };
}

/// The facts about a job that decide its place in the queue.
pub(crate) struct QueuedJob<'a> {
    pub id: JobId,
    pub user: &'a str,
    pub remaining_bytes: f64,
    /// The mean work of one of the job's sub-shuffles.
    pub sub_shuffle_bytes: f64,
}

struct QueueEntry {
    /// The queue's sequence number when the job was added.
    arrival: u64,
    /// How many sub-shuffles' worth of work the job has been served.
    served_sub_shuffles: u64,
    /// Set once the job is among its user's oldest jobs.
    ageing: Option<Ageing>,
}

#[derive(Clone, Copy)]
struct Ageing {
    place: Place,
    /// [`FairQueue::served_bytes`] when the job began to age, or was last served.
    since_bytes: f64,
}

/// Orders jobs by the rules of this module, or first come, first served.
pub(crate) struct FairQueue {
    queueing: Queueing,
    entries: BTreeMap<JobId, QueueEntry>,
    /// All the work that the cluster has done. A job's age is measured in this, and not in time.
    served_bytes: f64,
    last_place: Place,
    /// The jobs that have got or lost a place, since [`Self::take_moved`] was last called.
    moved: Vec<(JobId, Option<Place>)>,
}

impl FairQueue {
    pub fn new(term: u64, queueing: Queueing) -> Self {
        let (entries, moved) = Default::default();
        Self {
            queueing,
            entries,
            served_bytes: 0.0,
            last_place: Place { term, sequence: 0 },
            moved,
        }
    }

    pub fn queueing(&self) -> Queueing {
        self.queueing
    }

    /// A place behind all that have been given so far.
    pub fn next_place(&self) -> Place {
        Place { sequence: self.last_place.sequence + 1, ..self.last_place }
    }

    /// Adds `job`, whose record holds this `place`. A new job's place dates from before it was
    /// saved, so it counts only under a later coordinator.
    pub fn add(&mut self, job: JobId, place: Option<Place>) {
        self.last_place = self.next_place();
        let Self { last_place: now, served_bytes: since_bytes, .. } = *self;
        let place = place.map(|place| if place.term < now.term { place } else { now });
        let ageing = place.map(|place| Ageing { place, since_bytes });
        self.entries
            .insert(job, QueueEntry { arrival: now.sequence, served_sub_shuffles: 0, ageing });
    }

    /// The jobs whose records need another place.
    pub fn take_moved(&mut self) -> Vec<(JobId, Option<Place>)> {
        std::mem::take(&mut self.moved)
    }

    pub fn remove(&mut self, job: JobId) {
        self.entries.remove(&job);
    }

    /// `job` has by now done the work of so many `sub_shuffles`, each of `bytes`. Each whole one resets
    /// the job's age, and ages all others.
    ///
    /// Parts of running sub-shuffles add up. Otherwise a long job that runs twenty years side by side
    /// would keep its turn until all twenty had ended (journal 101).
    pub fn on_progress(&mut self, job: JobId, sub_shuffles: f64, bytes: f64) {
        let Some(entry) = self.entries.get_mut(&job) else { return };
        let served = (sub_shuffles as u64).saturating_sub(entry.served_sub_shuffles);
        entry.served_sub_shuffles += served;
        self.served_bytes += served as f64 * bytes;
        if let Some(ageing) = entry.ageing.as_mut().filter(|_| served > 0) {
            ageing.since_bytes = self.served_bytes;
        }
    }

    /// Sorts `jobs`, which must all have been added, from first to last.
    pub fn order(&mut self, mut jobs: Vec<QueuedJob<'_>>) -> Vec<JobId> {
        jobs.sort_by_cached_key(|job| self.entries[&job.id].arrival);
        if self.queueing == Queueing::Fair {
            self.start_ageing(&jobs);
            jobs.sort_by_cached_key(|job| self.sort_key(job));
        }
        jobs.iter().map(|job| job.id).collect()
    }

    /// Lets a few `jobs` of each user age: those that have a place, and then the oldest. They are
    /// given in order of arrival. Submissions that were saved side by side may have too many places.
    fn start_ageing(&mut self, jobs: &[QueuedJob<'_>]) {
        let (placed, others): (Vec<_>, Vec<_>) =
            jobs.iter().partition(|job| self.entries[&job.id].ageing.is_some());
        let mut counts: BTreeMap<&str, usize> = BTreeMap::new();
        let placed = placed.into_iter().map(|job| (job, true));
        for (job, has_place) in placed.chain(others.into_iter().map(|job| (job, false))) {
            let count = counts.entry(job.user).or_default();
            *count += 1;
            if has_place != (*count <= MAX_AGEING_JOBS_PER_USER) {
                self.last_place = self.next_place();
                let place = (!has_place).then_some(self.last_place);
                let ageing = place.map(|place| Ageing { place, since_bytes: self.served_bytes });
                self.entries.entry(job.id).and_modify(|entry| entry.ageing = ageing);
                self.moved.push((job.id, place));
            }
        }
    }

    /// The work that `job` has left, less the credit for its age; and then the tie-breaker.
    fn sort_key(&self, job: &QueuedJob<'_>) -> (i64, Place) {
        let Some(Ageing { place, since_bytes }) = self.entries[&job.id].ageing else {
            return (job.remaining_bytes as i64, Place::LAST);
        };
        let delay_bytes = AGEING_DELAY_SUB_SHUFFLES * job.sub_shuffle_bytes;
        let overdue_bytes = (self.served_bytes - since_bytes - delay_bytes).max(0.0);
        ((job.remaining_bytes - AGEING_RATE * overdue_bytes) as i64, place)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const YEAR: f64 = 1e9;

    /// Each job is its id, its user and its remaining years. New ones are added in this order.
    fn order(queue: &mut FairQueue, jobs: &[(u64, &str, f64)]) -> Vec<u64> {
        let mut queued = Vec::new();
        for &(id, user, years) in jobs {
            let (id, remaining_bytes) = (JobId(id), years * YEAR);
            if !queue.entries.contains_key(&id) {
                queue.add(id, None);
            }
            queued.push(QueuedJob { id, user, remaining_bytes, sub_shuffle_bytes: YEAR });
        }
        queue.order(queued).into_iter().map(|id| id.0).collect()
    }

    #[test]
    fn a_flood_from_one_user_does_not_bury_another_and_a_long_job_goes_last() {
        let mut jobs = vec![(0, "c", 45.0)];
        jobs.extend((1..7).map(|id| (id, "a", 2.0)));
        jobs.push((7, "b", 2.0));
        assert_eq!(order(&mut FairQueue::new(1, Queueing::Fair), &jobs), [1, 2, 3, 7, 4, 5, 6, 0]);
    }

    #[test]
    fn a_newcomer_waits_for_three_jobs_of_a_flood_however_old_the_flood_is() {
        let mut queue = FairQueue::new(1, Queueing::Fair);
        let mut jobs: Vec<_> = (0..200).map(|id| (id, "flood", 2.0)).collect();
        let mut serve_first = |jobs: &mut Vec<(u64, &str, f64)>| {
            let first = order(&mut queue, jobs)[0];
            queue.on_progress(JobId(first), 2.0, YEAR);
            jobs.retain(|job| job.0 != first);
            first
        };
        assert!((0..50).all(|id| serve_first(&mut jobs) == id));
        jobs.push((999, "newcomer", 2.0));
        assert_eq!([(); 4].map(|()| serve_first(&mut jobs)), [50, 51, 52, 999]);
    }

    #[test]
    fn a_short_job_passes_its_own_users_long_ones() {
        let mut jobs: Vec<_> = (0..5).map(|id| (id, "a", 45.0)).collect();
        jobs.push((5, "a", 2.0));
        assert_eq!(order(&mut FairQueue::new(1, Queueing::Fair), &jobs), [5, 0, 1, 2, 3, 4]);
    }

    #[test]
    fn a_long_job_gets_a_turn_in_an_endless_stream_of_short_ones() {
        for user in ["long", "other"] {
            let mut queue = FairQueue::new(1, Queueing::Fair);
            let turn = (1..100).find(|&id| {
                let first = order(&mut queue, &[(0, "long", 45.0), (id, user, 2.0)])[0];
                queue.on_progress(JobId(id), 2.0, YEAR);
                first == 0
            });
            assert!(matches!(turn, Some(5..20)), "{turn:?}");
        }
    }

    #[test]
    fn the_turn_of_an_aged_job_ends_after_one_sub_shuffle_s_work_however_that_is_spread() {
        let mut queue = FairQueue::new(1, Queueing::Fair);
        let jobs = [(0, "aged", 20.0), (1, "served", 100.0), (2, "short", 2.0)];
        order(&mut queue, &jobs[..2]);
        queue.on_progress(JobId(1), 30.0, YEAR);
        queue.on_progress(JobId(0), 20.0 * 0.04, YEAR);
        assert_eq!(order(&mut queue, &jobs), [0, 2, 1]);
        queue.on_progress(JobId(0), 20.0 * 0.06, YEAR);
        assert_eq!(order(&mut queue, &jobs), [2, 0, 1]);
    }
}
