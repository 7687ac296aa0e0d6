//! Going down the line of jobs, and starting what each may start.
//!
//! ```text
//!   a job's next sub-shuffle ─┬─ has a manifest ───────► confirm it, whatever else is waiting
//!                             ├─ runs for another job ─► follow it, and lend it this job's place
//!                             ├─ is in the cache ──────► copy it, whatever else is waiting
//!                             └─ none of these ────────► a gang, when it is this job's turn
//! ```

use gridshift_events::Event;
use gridshift_runtime::{AttemptId, NodeId};
use gridshift_shuffle::{Attempt, Reuse, Sizing, Task};
use tokio::time::Instant;

use super::{
    admission::{Booking, Held, Offer, choose_gang, least_busy},
    fitting::Fitting,
    scheduler::Scheduler,
    shelf::Keepsake,
    sizings::SizingState,
};
use crate::{Error, JobId, JobState};

/// No gang is sought for a job that stands behind this many that found none. So the length of the
/// queue hardly adds to the cost of a round.
const HELD_JOBS_PASSED: usize = 8;

const COPIES_PER_NODE: usize = 4;
/// Beyond those, for jobs that would otherwise wait for the copies of a job behind them.
const EXTRA_COPIES_PER_NODE: usize = 4;

/// Only a job with no more than this many left, and none running, may take the last of the room.
const SHORT_SUB_SHUFFLES: u64 = 4;

/// What the jobs further up the line have left.
struct Round {
    now: Instant,
    /// How many more jobs may fail to find a gang.
    tries: usize,
    /// How many copies are running.
    copies: usize,
}

impl Scheduler {
    /// Admits what fits, and ranks all that runs.
    pub(super) fn dispatch(&mut self, now: Instant) {
        let copies = self.census.running.values().filter(|running| running.is_copy()).count();
        let mut round = Round { now, tries: HELD_JOBS_PASSED, copies };
        self.census.running.values_mut().for_each(|running| running.place = usize::MAX);

        let mut queue_places = 1..;
        for (place, id) in self.order.clone().into_iter().enumerate() {
            self.claim_attempts(id, place);
            let held = self.admit(&mut round, id, place);
            // Room that comes free goes to the first job that lacks it, not to smaller ones.
            if held == Some(Held::Room) && self.census.of_job(id).next().is_none() {
                round.tries = 0;
            }
            if let Some(job) = self.jobs.get_mut(&id) {
                job.held = held;
                job.queue_place = if job.has_begun() { None } else { queue_places.next() };
            }
        }

        let mut line: Vec<_> = self.census.running.values_mut().collect();
        line.sort_by_key(|running| (running.place, running.index()));
        for (running, rank) in line.into_iter().zip(0..) {
            running.rank = rank;
        }
    }

    /// Moves up to `place` the attempts that `id` waits for, its own and others'. Where another's
    /// has ended, however it did, the sub-shuffle is this job's to start again.
    fn claim_attempts(&mut self, id: JobId, place: usize) {
        let mut awaited: Vec<_> =
            self.census.of_job(id).map(|running| running.attempt.id).collect();
        if let Some(job) = self.jobs.get_mut(&id) {
            job.keep_following(|key| self.census.maker(key).map(|it| awaited.push(it)).is_some());
        }
        for attempt in awaited {
            self.promote(attempt, place);
        }
    }

    /// Also gives it the nodes that have joined, or have come free, if its gang wants more.
    fn promote(&mut self, id: AttemptId, place: usize) {
        let Some(running) = self.census.running.get_mut(&id).filter(|r| place < r.place) else {
            return;
        };
        running.place = place;
        let running = &self.census.running[&id];
        let (sizing, width) = (&running.attempt.sizing, running.gang.len());
        if running.is_copy() || width >= self.census.nodes.len().min(running.appetite as usize) {
            return;
        }
        let offers = self.census.offers(place, self.me).into_iter().filter(|offer| {
            !self.census.nodes[&offer.id].attempts.contains(&id)
                && sizing.space_on(offer.capacity).is_some()
                && offer.has_cores()
                && offer.has_room(Booking::of(sizing, width, offer.capacity), false)
        });
        for recruit in least_busy(offers.collect(), running.appetite as usize - width) {
            self.census.enlist(id, recruit);
        }
    }

    /// Starts sub-shuffles of `id` until none is left, or one is held.
    fn admit(&mut self, round: &mut Round, id: JobId, place: usize) -> Option<Held> {
        loop {
            let job = self.jobs.get_mut(&id).filter(|job| job.ending.is_none())?;
            let index = job.next(|index| self.census.of_job(id).any(|r| r.index() == index))?;
            if job.found.contains(&index) {
                if let Err(held) = self.copy(round, id, index, Reuse::Found, place) {
                    return Some(held);
                }
                continue;
            }
            let keepsake = job.keepsake(index, &self.shelf);
            let key = keepsake.map(|keepsake| keepsake.key);

            if let Some((key, maker)) = key.and_then(|key| Some((key, self.census.maker(key)?))) {
                job.follow(index, key);
                self.promote(maker, place);
            } else if let Some(key) = key.filter(|&key| self.shelf.has(key)) {
                if let Err(held) = self.copy(round, id, index, Reuse::Copy(key), place) {
                    return Some(held);
                }
                self.shelf.touch(key);
            } else if let Err(held) = self.shuffle(round, id, index, keepsake, place) {
                round.tries = round.tries.saturating_sub(usize::from(held != Held::Unfit));
                return Some(held);
            }
        }
    }

    /// Starts one sub-shuffle that needs only a leader.
    fn copy(
        &mut self,
        round: &mut Round,
        id: JobId,
        index: u64,
        reuse: Reuse,
        place: usize,
    ) -> Result<(), Held> {
        let is_below = |per_node: usize| round.copies < per_node * self.census.nodes.len();
        let overtakes = || {
            self.census.of_job(id).next().is_none()
                && self.census.running.values().any(|it| it.is_copy() && it.place > place)
        };
        let may_start = is_below(COPIES_PER_NODE)
            || is_below(COPIES_PER_NODE + EXTRA_COPIES_PER_NODE) && overtakes();
        if !may_start {
            return Err(Held::Turn);
        }
        round.copies += 1;
        let node = self.census.copyist().ok_or(Held::Turn)?;
        let attempt = self.attempt(id, self.jobs[&id].task(index), Sizing::default(), reuse);
        self.census.start(attempt, &[node], 1, place, self.me);
        Ok(())
    }

    /// Starts one sub-shuffle on a gang.
    fn shuffle(
        &mut self,
        round: &mut Round,
        id: JobId,
        index: u64,
        keepsake: Option<Keepsake>,
        place: usize,
    ) -> Result<(), Held> {
        let found = self.find_gang(round, id, index, place);
        self.limit_wait(round.now, id, found.as_ref().is_err_and(|&held| held == Held::Unfit));
        let gang = found?;
        let Some(Fitting { task, appetite, sizing: Some(sizing) }) = self.sizings.forget(id) else {
            unreachable!("a gang is found only for a sub-shuffle that is sized");
        };
        let reuse = keepsake
            .filter(|&it| self.shelf.reserve(it, |key| self.census.uses(key)))
            .map_or(Reuse::Never, |keepsake| Reuse::Keep(keepsake.key));
        let attempt = self.attempt(id, task, sizing, reuse);
        self.census.start(attempt, &gang, appetite, place, self.me);
        Ok(())
    }

    fn find_gang(
        &mut self,
        round: &mut Round,
        id: JobId,
        index: u64,
        place: usize,
    ) -> Result<Vec<NodeId>, Held> {
        // A job that fits no node is sized even out of its turn, so that its deadline is lifted as
        // soon as a node that is large enough has come.
        let (job, is_unfit) = (&self.jobs[&id], self.unfit_since.contains_key(&id));
        if round.tries == 0 && !is_unfit {
            return Err(Held::Turn);
        }
        let mut offers = self.census.offers(place, self.me);
        let favoured = job.least_tried(index, offers.clone());
        let has_turn = round.tries > 0 && favoured.iter().any(Offer::has_cores);
        if !has_turn && !is_unfit || offers.is_empty() {
            return Err(Held::Turn);
        }
        let fitting = match self
            .sizings
            .get(round.now, job.sizing_request(index, offers.clone(), favoured))
        {
            SizingState::Ready(fitting) => fitting,
            _ if is_unfit => return Err(Held::Unfit),
            SizingState::Soon => {
                round.tries = 0;
                return Err(Held::Turn);
            }
            SizingState::Later => return Err(Held::Turn),
        };
        let sizing = fitting.sizing.as_ref().ok_or(Held::Unfit)?;
        if !has_turn {
            return Err(Held::Turn);
        }
        offers.retain(|offer| sizing.space_on(offer.capacity).is_some());
        let is_running = self.census.of_job(id).any(|running| !running.is_copy());
        let leaves_room = is_running || job.uncommitted() > SHORT_SUB_SHUFFLES;
        choose_gang(sizing, fitting.appetite, job.least_tried(index, offers), leaves_room)
    }

    /// A compute thread has sized the next sub-shuffle of the job `id`, or has failed to.
    pub fn on_sized(&mut self, now: Instant, id: JobId, fitting: Result<Fitting, String>) {
        let fitting = fitting.map_err(|why| self.end(id, JobState::Failed, Some(why))).ok();
        let is_open = self.jobs.get(&id).is_some_and(|job| job.ending.is_none());
        self.sizings.finish(id, fitting.filter(|_| is_open));
        self.schedule(now);
    }

    fn attempt(&mut self, id: JobId, task: Task, sizing: Sizing, reuse: Reuse) -> Attempt {
        self.next_attempt = self.next_attempt.wrapping_add(1);
        let record = &self.jobs[&id].record;
        Attempt {
            id: AttemptId(self.next_attempt),
            job: id.0,
            task,
            dest: record.submission.dest.clone(),
            claim: record.claim,
            traced_for: record.submission.trace.then(|| record.user.clone()),
            reuse,
            sizing,
        }
    }

    /// A job may wait for its turn or for room without limit, but not for a larger node.
    fn limit_wait(&mut self, now: Instant, id: JobId, is_unfit: bool) {
        if !is_unfit {
            self.unfit_since.remove(&id);
            return;
        }
        let since = self.unfit_since.entry(id).or_insert_with(|| {
            Event::JobAwaitsLargerNode { job: id.to_string() }.emit();
            now
        });
        let waited = now - *since;
        // A large node that has just come back is no longer awaited, and not yet in the sizing.
        let is_hopeless = waited > self.timeouts.unschedulable_job()
            && self.sizings.is_current(id)
            && self.departures.awaited(&self.census.sizes()).is_empty();
        if is_hopeless || waited > self.timeouts.node_absence() {
            let why = self.census.failed_disks().unwrap_or(Error::NoNodeFits);
            self.end(id, JobState::Failed, Some(why.to_string()));
        }
    }
}
