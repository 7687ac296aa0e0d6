//! The order of the jobs: shortest remaining processing time (SRPT) first, with ageing.
//!
//! 1. **SRPT.** The job with the least work left goes first, which minimises the mean wait
//!    (Schrage, "A proof of the optimality of the shortest remaining processing time discipline",
//!    1968).
//! 2. **Ageing, one job at a time.** The jobs take turns, round-robin, at moving up the queue. A turn
//!    ends once its job has been served a sixteenth of what the others were served meanwhile. So no
//!    job starves, and all aged work together gets a bounded share, however long the queue is
//!    (journal 1440). An ageing job passes the long jobs first, and rises more slowly behind a
//!    crowd, so it seldom delays a short job, and hardly ever a burst of them (journal 1982).
//! 3. **A limit for each user.** Only a user's oldest few jobs have a [`Place`], like `MaxJobsAccrue`
//!    in Slurm. Only those age, and among equal jobs the earliest place goes first. So a burst of jobs
//!    from one user enters the competition a few at a time (journal 065). Each job's record holds its
//!    place, so the next coordinator keeps it (journal 832).
//!
//! Time is measured in work that the cluster has served, so the rules are the same at any scale.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{JobId, Queueing};

/// The others are served this many times as much as an ageing job. It begins to move up once they have
/// been served this many sub-shuffles, so that its turn is worth about one.
pub(crate) const OTHERS_PER_AGED: f64 = 16.0;
/// From then on, its work counts half as much each time that others are served this many sub-shuffles.
/// So it stays for a while between the long jobs and the short ones, where it can use the gaps.
const AGEING_HALF_LIFE: f64 = 3.0;
/// That takes as many times as long as there are jobs of half its size or less, up to this many.
const MAX_CROWD: usize = 4;
/// Jobs of one size class count as equal. Otherwise a job with a leap year would wait for every later
/// job without one (journal 1821).
const SIZE_CLASSES_PER_DOUBLING: f64 = 4.0;
/// Only this many of a user's oldest jobs age, and win ties (journal 065).
pub(crate) const MAX_AGEING_JOBS_PER_USER: usize = 3;

/// When a job became one of its user's oldest. Among equal jobs, the lowest place goes first.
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
    /// Infinite for a job that goes after all others, and never ages.
    pub remaining_bytes: f64,
}

struct QueueEntry {
    /// The queue's sequence number when the job was added.
    arrival: u64,
    /// The sequence number when it was added, or its last turn at ageing ended.
    last_turn: u64,
    /// The most sub-shuffles' worth of work that it has had done. Redoing lost work does not count.
    served_sub_shuffles: f64,
    /// Set once the job is among its user's oldest jobs.
    place: Option<Place>,
}

/// What one of a job's sub-shuffles costs the cluster.
#[derive(Clone, Copy)]
pub(crate) struct SubShuffleCost {
    /// Its work, if nothing were cached.
    pub bytes: f64,
    /// The share of that work which the local caches leave.
    pub share: f64,
}

/// One job's turn at ageing, and the work that has been served since it began.
struct AgeingTurn {
    job: JobId,
    own_bytes: f64,
    others_bytes: f64,
    /// The others' sub-shuffles. A cached one counts less, and so does one that is served to a crowd.
    age: f64,
    /// How many of the jobs ahead of it have at most half as much work left.
    much_shorter_jobs: usize,
    /// `others_bytes` when its age first put the job at the head of the queue.
    first_at_bytes: Option<f64>,
}

impl AgeingTurn {
    fn of(job: JobId) -> Self {
        let (own_bytes, others_bytes, age, much_shorter_jobs, first_at_bytes) = Default::default();
        Self { job, own_bytes, others_bytes, age, much_shorter_jobs, first_at_bytes }
    }

    fn on_served(&mut self, job: JobId, sub_shuffles: f64, cost: SubShuffleCost) {
        let served = sub_shuffles * cost.share;
        if job == self.job {
            self.own_bytes += served * cost.bytes;
            return;
        }
        self.others_bytes += served * cost.bytes;
        let until_overdue = (OTHERS_PER_AGED - self.age).clamp(0.0, served);
        let crowd = self.much_shorter_jobs.clamp(1, MAX_CROWD) as f64;
        self.age += until_overdue + (served - until_overdue) / crowd;
    }

    /// The share of the job's remaining work that counts when the queue is sorted.
    fn weight(&self) -> f64 {
        let overdue = (self.age - OTHERS_PER_AGED).max(0.0);
        (-overdue / AGEING_HALF_LIFE).exp2()
    }

    /// Whether the job has had its share. A job that cannot use the head of the queue, because its
    /// store is slow for example, keeps the turn only for as long again as it took to get there.
    fn is_over(&self) -> bool {
        self.own_bytes * OTHERS_PER_AGED > self.others_bytes
            || self.first_at_bytes.is_some_and(|bytes| self.others_bytes > 2.0 * bytes)
    }
}

/// Orders jobs by the rules of this module, or first come, first served.
pub(crate) struct FairQueue {
    queueing: Queueing,
    entries: BTreeMap<JobId, QueueEntry>,
    ageing: Option<AgeingTurn>,
    last_place: Place,
    /// The jobs that have got or lost a place, since [`Self::take_moved`] was last called.
    moved: Vec<(JobId, Option<Place>)>,
}

impl FairQueue {
    pub fn new(term: u64, queueing: Queueing) -> Self {
        let (entries, moved) = Default::default();
        Self { queueing, entries, ageing: None, last_place: Place { term, sequence: 0 }, moved }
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
        let now = self.last_place;
        let place = place.map(|place| if place.term < now.term { place } else { now });
        let (arrival, last_turn) = (now.sequence, now.sequence);
        self.entries
            .insert(job, QueueEntry { arrival, last_turn, served_sub_shuffles: 0.0, place });
    }

    /// The jobs whose records need another place.
    pub fn take_moved(&mut self) -> Vec<(JobId, Option<Place>)> {
        std::mem::take(&mut self.moved)
    }

    pub fn remove(&mut self, job: JobId) {
        self.entries.remove(&job);
    }

    /// `job` has by now done the work of so many `sub_shuffles`, each at this `cost`. The new work counts
    /// as served to the job `for_job`, whose place in the queue it has run in.
    ///
    /// Parts of running sub-shuffles count. Otherwise a job that runs twenty years side by side, or
    /// reduces them as a whole, would keep its turn until all twenty had ended (journal 101).
    pub fn on_progress(
        &mut self,
        job: JobId,
        sub_shuffles: f64,
        cost: SubShuffleCost,
        for_job: JobId,
    ) {
        let Some(entry) = self.entries.get_mut(&job) else { return };
        let served = (sub_shuffles - entry.served_sub_shuffles).max(0.0);
        entry.served_sub_shuffles += served;
        if let Some(turn) = &mut self.ageing {
            turn.on_served(for_job, served, cost);
        }
    }

    /// Sorts `jobs`, which must all have been added, from first to last.
    pub fn order(&mut self, mut jobs: Vec<QueuedJob<'_>>) -> Vec<JobId> {
        jobs.sort_by_cached_key(|job| self.entries[&job.id].arrival);
        if self.queueing == Queueing::Fair {
            self.give_places(&jobs);
            self.pass_turn(&jobs);
            jobs.sort_by_cached_key(|job| self.sort_key(job));
            if let Some(turn) = &mut self.ageing
                && let Some(position) = jobs.iter().position(|job| job.id == turn.job)
            {
                let is_much_shorter =
                    |job: &&QueuedJob| 2.0 * job.remaining_bytes <= jobs[position].remaining_bytes;
                turn.much_shorter_jobs = jobs[..position].iter().filter(is_much_shorter).count();
                if position == 0 && turn.weight() < 1.0 {
                    turn.first_at_bytes.get_or_insert(turn.others_bytes);
                }
            }
        }
        jobs.iter().map(|job| job.id).collect()
    }

    /// Leaves a few `jobs` of each user with a place: those that have one, and then the oldest. They
    /// are given in order of arrival. Submissions that were saved side by side may have too many places.
    fn give_places(&mut self, jobs: &[QueuedJob<'_>]) {
        let (placed, others): (Vec<_>, Vec<_>) =
            jobs.iter().partition(|job| self.entries[&job.id].place.is_some());
        let mut counts: BTreeMap<&str, usize> = BTreeMap::new();
        let placed = placed.into_iter().map(|job| (job, true));
        for (job, has_place) in placed.chain(others.into_iter().map(|job| (job, false))) {
            let count = counts.entry(job.user).or_default();
            *count += 1;
            if has_place != (*count <= MAX_AGEING_JOBS_PER_USER) {
                self.last_place = self.next_place();
                let place = (!has_place).then_some(self.last_place);
                self.entries.entry(job.id).and_modify(|entry| entry.place = place);
                self.moved.push((job.id, place));
            }
        }
    }

    /// If the turn at ageing is over, gives it to the one of `jobs` that has waited longest for it.
    fn pass_turn(&mut self, jobs: &[QueuedJob<'_>]) {
        let now = self.next_place();
        if let Some(turn) = &self.ageing
            && let Some(entry) = self.entries.get_mut(&turn.job)
        {
            if !turn.is_over() {
                return;
            }
            (self.last_place, entry.last_turn) = (now, now.sequence);
        }
        let next = (jobs.iter().filter(|job| job.remaining_bytes.is_finite()))
            .map(|job| (job.id, &self.entries[&job.id]))
            .filter(|(_, entry)| entry.place.is_some())
            .min_by_key(|(_, entry)| entry.last_turn);
        self.ageing = next.map(|(job, _)| AgeingTurn::of(job));
    }

    /// The size class of the work that `job` has left, weighted by its age; and then the tie-breaker.
    fn sort_key(&self, job: &QueuedJob<'_>) -> (i64, Place) {
        let turn = self.ageing.as_ref().filter(|turn| turn.job == job.id);
        let bytes = job.remaining_bytes * turn.map_or(1.0, AgeingTurn::weight);
        (
            (SIZE_CLASSES_PER_DOUBLING * bytes.log2()) as i64,
            self.entries[&job.id].place.unwrap_or(Place::LAST),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const YEAR: SubShuffleCost = SubShuffleCost { bytes: 1e9, share: 1.0 };

    /// Each job is its id, its user and its remaining years. New ones are added in this order.
    fn order(queue: &mut FairQueue, jobs: &[(u64, &str, f64)]) -> Vec<u64> {
        let mut queued = Vec::new();
        for &(id, user, years) in jobs {
            let (id, remaining_bytes) = (JobId(id), years * YEAR.bytes);
            if !queue.entries.contains_key(&id) {
                queue.add(id, None);
            }
            queued.push(QueuedJob { id, user, remaining_bytes });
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
            queue.on_progress(JobId(first), 2.0, YEAR, JobId(first));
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
                queue.on_progress(JobId(id), 2.0, YEAR, JobId(id));
                first == 0
            });
            assert!(matches!(turn, Some(5..20)), "{turn:?}");
        }
    }

    #[test]
    fn a_turn_ends_after_a_sixteenth_of_the_others_work_however_large_its_sub_shuffles_are() {
        for years_each in [0.01, 1.0, 20.0] {
            let mut queue = FairQueue::new(1, Queueing::Fair);
            let jobs = [(0, "aged", 10.0), (1, "served", 100.0), (2, "short", 2.0)];
            order(&mut queue, &jobs[..2]);
            queue.on_progress(JobId(1), 24.0, YEAR, JobId(1));
            let cost = SubShuffleCost { bytes: years_each * YEAR.bytes, ..YEAR };
            queue.on_progress(JobId(0), 1.4 / years_each, cost, JobId(0));
            assert_eq!(order(&mut queue, &jobs), [0, 2, 1]);
            queue.on_progress(JobId(0), 1.6 / years_each, cost, JobId(0));
            assert_eq!(order(&mut queue, &jobs), [2, 0, 1]);
        }
    }

    /// How many sub-shuffles at this `cost` a `crowd` of short jobs gets before a long one passes it.
    fn served_before_a_long_job(crowd: u64, cost: SubShuffleCost) -> u32 {
        let users: Vec<_> = (1..=crowd).map(|id| format!("user{id}")).collect();
        let mut jobs = vec![(0, "long", 30.0)];
        jobs.extend((1..).zip(&users).map(|(id, user)| (id, &**user, 2.0)));
        let mut queue = FairQueue::new(1, Queueing::Fair);
        let passes = |&served: &u32| {
            order(&mut queue, &jobs);
            queue.on_progress(JobId(1), served.into(), cost, JobId(1));
            order(&mut queue, &jobs)[0] == 0
        };
        (0..1000).find(passes).unwrap()
    }

    #[test]
    fn a_long_job_passes_a_crowd_or_cached_work_later_but_passes_them() {
        let cached = SubShuffleCost { share: 0.2, ..YEAR };
        let cases = [(1, YEAR), (4, YEAR), (50, YEAR), (1, cached)];
        let served = cases.map(|(crowd, cost)| served_before_a_long_job(crowd, cost));
        // It must halve its weight 3.9 times, to within a size class: 16 + 3.9 * 3 sub-shuffles.
        let expected = [27.7, 62.8, 62.8, 138.5];
        assert!(
            served
                .iter()
                .zip(expected)
                .all(|(&found, expected)| (f64::from(found) / expected - 1.0).abs() < 0.05),
            "{served:?}"
        );
    }

    #[test]
    fn work_that_an_aged_job_waits_for_uses_up_its_turn() {
        let mut queue = FairQueue::new(1, Queueing::Fair);
        let jobs = [(0, "aged", 10.0), (1, "awaited", 100.0), (2, "short", 2.0)];
        order(&mut queue, &jobs);
        for (years, for_job, first) in [(24.0, 1, 0), (26.0, 0, 2)] {
            queue.on_progress(JobId(1), years, YEAR, JobId(for_job));
            assert_eq!(order(&mut queue, &jobs)[0], first);
        }
    }

    /// Serves `steps` years beside an endless stream of two-year jobs, each to the first job that is not
    /// `stuck`. Returns the years of each long job, and the most that a short one waited for.
    fn serve_beside_short_jobs(long_jobs: u64, stuck: Option<u64>, steps: u32) -> (Vec<f64>, u32) {
        let users: Vec<_> = (0..long_jobs).map(|id| format!("user{}", id % 40)).collect();
        let mut jobs: Vec<_> = (0..).zip(&users).map(|(id, user)| (id, &**user, 45.0)).collect();
        jobs.push((long_jobs, "short", 2.0));
        let (mut queue, mut waited, mut most_waited) = (FairQueue::new(1, Queueing::Fair), 0, 0);
        for _ in 0..steps {
            let first = order(&mut queue, &jobs).into_iter().find(|&id| Some(id) != stuck).unwrap();
            let (job, is_long) = (&mut jobs[first.min(long_jobs) as usize], first < long_jobs);
            job.2 -= 1.0;
            queue.on_progress(
                JobId(first),
                if is_long { 45.0 } else { 2.0 } - job.2,
                YEAR,
                JobId(first),
            );
            waited += u32::from(is_long);
            most_waited = most_waited.max(waited);
            if job.2 == 0.0 {
                queue.remove(JobId(first));
                (*job, waited) = ((first + 1, "short", 2.0), 0);
            }
        }
        (jobs[..users.len()].iter().map(|job| 45.0 - job.2).collect(), most_waited)
    }

    #[test]
    fn any_number_of_long_jobs_get_a_bounded_share_together_and_none_starves() {
        let (years, most_waited) = serve_beside_short_jobs(120, None, 4000);
        assert!(most_waited <= 2, "a short job waited for {most_waited} years");
        assert!(years.iter().all(|&years| years >= 1.0), "{years:?}");
        assert!(years.iter().sum::<f64>() <= 4000.0 / 14.0, "{years:?}");
    }

    #[test]
    fn a_job_that_cannot_use_its_turn_does_not_keep_it() {
        let (years, _) = serve_beside_short_jobs(2, Some(0), 100);
        assert!(years[1] >= 1.0, "{years:?}");
    }
}
