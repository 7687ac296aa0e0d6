//! A priority semaphore for the cores, with preemption. This is where one job goes before another.
//!
//! Blocking work cannot be stopped. So a job that has waited too long for another job's turn takes
//! it over, and the two share a core until that work ends or [pauses](Turns::is_preempted).

use std::{
    collections::BTreeMap,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
};

use gridshift_tuning::tuning;
use parking_lot::Mutex;
use tokio::{sync::oneshot, time::timeout};

/// An attempt's place in line: lower goes first. It may change while the attempt waits.
///
/// The default is for the node's own work, which goes before every job's.
#[derive(Clone, Default)]
pub(crate) struct Rank {
    job: Option<u64>,
    place: Arc<AtomicU32>,
}

impl Rank {
    pub fn new(job: u64, place: u32) -> Self {
        Self { job: Some(job), place: Arc::new(place.into()) }
    }

    pub fn set(&self, place: u32) {
        self.place.store(place, Relaxed);
    }

    pub fn get(&self) -> u32 {
        self.place.load(Relaxed)
    }

    pub fn is_same_job(&self, other: &Self) -> bool {
        self.job == other.job
    }

    /// Whether it belongs to a different job than `other`, and goes before it.
    pub fn preempts(&self, other: &Self) -> bool {
        !self.is_same_job(other)
            && (self.job.is_none() || other.job.is_some() && self.get() < other.get())
    }
}

/// A semaphore that serves the best rank first, and equal ranks in order of arrival.
#[derive(Clone)]
pub(crate) struct Turns(Arc<Mutex<Line>>);

struct Line {
    turns: usize,
    /// By the number of each turn. A preempted turn is no longer here.
    holders: BTreeMap<u64, Rank>,
    turns_granted: u64,
    waiting: Vec<(Rank, oneshot::Sender<Turn>)>,
}

/// The right to keep one core busy, passed on when dropped.
pub(crate) struct Turn {
    /// `None` if it was never delivered.
    turns: Option<Turns>,
    number: u64,
}

impl Turns {
    pub fn new(turns: u32) -> Self {
        let (holders, waiting) = Default::default();
        Self(Arc::new(Mutex::new(Line {
            turns: turns as usize,
            holders,
            turns_granted: 0,
            waiting,
        })))
    }

    pub async fn take(&self, rank: &Rank) -> Turn {
        let (grant, granted) = oneshot::channel();
        let mut granted = pin!(granted);
        {
            let mut line = self.0.lock();
            line.waiting.push((rank.clone(), grant));
            self.grant_free_turns(&mut line);
        }
        loop {
            match timeout(tuning().cpu.preempt_after, &mut granted).await {
                Ok(turn) => return turn.expect("the line outlives those who stand in it"),
                Err(_) => self.preempt_for(rank),
            }
        }
    }

    /// Whether a job that goes before `rank` holds a turn.
    pub fn is_held_ahead_of(&self, rank: &Rank) -> bool {
        self.0.lock().holders.values().any(|holder| holder.preempts(rank))
    }

    /// Whether another job has taken over the turn with this `number`, or waits to. Work that can
    /// pause should then drop its turn, and take a new one.
    pub fn is_preempted(&self, number: u64) -> bool {
        let line = self.0.lock();
        let is_wanted = |holder| line.waiting.iter().any(|(rank, _)| rank.preempts(holder));
        line.holders.get(&number).is_none_or(is_wanted)
    }

    /// Frees the turn of the last in line, if `rank` preempts it.
    fn preempt_for(&self, rank: &Rank) {
        let mut line = self.0.lock();
        let behind = line.holders.iter().filter(|(_, holder)| rank.preempts(holder));
        if let Some((&number, _)) = behind.max_by_key(|(_, holder)| holder.get()) {
            line.holders.remove(&number);
            self.grant_free_turns(&mut line);
        }
    }

    fn grant_free_turns(&self, line: &mut Line) {
        while line.holders.len() < line.turns {
            let places = line.waiting.iter().map(|(rank, _)| rank.get());
            let Some((next, _)) = places.enumerate().min_by_key(|&(_, place)| place) else {
                return;
            };
            let (rank, grant) = line.waiting.remove(next);
            line.turns_granted += 1;
            let number = line.turns_granted;
            match grant.send(Turn { turns: Some(self.clone()), number }) {
                Ok(()) => drop(line.holders.insert(number, rank)),
                // Dropping it as it is would take the lock again.
                Err(mut unclaimed) => unclaimed.turns = None,
            }
        }
    }
}

impl Turn {
    /// For [`Turns::is_preempted`], which a thread may ask without owning the turn.
    pub fn number(&self) -> u64 {
        self.number
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        if let Some(turns) = &self.turns {
            let mut line = turns.0.lock();
            line.holders.remove(&self.number);
            turns.grant_free_turns(&mut line);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::poll;

    use super::*;

    #[tokio::test]
    async fn the_best_rank_that_still_waits_goes_next() {
        let turns = Turns::new(1);
        let ranks: [Rank; 3] = Default::default();
        let held = turns.take(&ranks[0]).await;
        let [mut early, mut gone, mut late] = [0, 1, 2].map(|i| Box::pin(turns.take(&ranks[i])));
        for waiter in [&mut early, &mut gone, &mut late] {
            assert!(poll!(waiter).is_pending());
        }
        ranks[0].set(5);
        drop((gone, held));
        assert!(poll!(&mut early).is_pending());
        drop(late.await);
        early.await;
    }

    #[tokio::test(start_paused = true)]
    async fn only_another_job_that_goes_first_takes_over_a_turn() {
        let (turns, patience) = (Turns::new(1), 10 * tuning().cpu.preempt_after);
        let held = turns.take(&Rank::new(1, 5)).await;
        for rank in [Rank::new(1, 0), Rank::new(2, 9)] {
            assert!(timeout(patience, turns.take(&rank)).await.is_err());
            assert!(!turns.is_preempted(held.number()));
        }

        let _taken = timeout(patience, turns.take(&Rank::new(2, 0))).await.unwrap();
        assert!(turns.is_preempted(held.number()));
        drop(held);
        let extra = timeout(patience, turns.take(&Rank::new(1, 5))).await;
        assert!(extra.is_err(), "a preempted turn is not passed on");
    }
}
