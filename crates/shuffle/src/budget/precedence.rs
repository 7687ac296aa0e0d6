//! Which attempt on a node may read.
//!
//! ```text
//!   first in line        ████ reads ████▒▒ finishes ▒▒ commits
//!   its job's next                      ████ reads ████████
//!   any other job's                                   ████ reads ████
//! ```
//!
//! While one waits for its slowest owner, later ones must not fill the gap. They would send to that
//! owner too, and two years would be held at once where one could have been committed and freed.
//! Their frames also starve an owner that finishes its tiles. That costs the same job nothing, so
//! only other jobs wait for the finish.

use std::collections::BTreeMap;

use gridshift_tuning::tuning;
use tokio::{
    sync::watch,
    time::{Instant, timeout_at},
};

use super::Rank;
use crate::AttemptId;

/// The attempts that others give way to.
#[derive(Default)]
pub(crate) struct Precedence(watch::Sender<BTreeMap<AttemptId, Right>>);

struct Right {
    rank: Rank,
    stage: Stage,
}

#[derive(Clone, Copy)]
enum Stage {
    Reading { since: Instant },
    Finishing { until: Instant },
}

impl Precedence {
    /// The leader of `attempt` has more batches for this node.
    pub fn reads(&self, attempt: AttemptId, rank: &Rank) {
        self.0.send_if_modified(|rights| {
            let is_new = !rights.get(&attempt).is_some_and(Right::is_reading);
            if is_new {
                let stage = Stage::Reading { since: Instant::now() };
                rights.insert(attempt, Right { rank: rank.clone(), stage });
            }
            is_new
        });
    }

    /// It has no more, but its shards are not all staged.
    pub fn finishes(&self, attempt: AttemptId) {
        self.0.send_if_modified(|rights| {
            let Some(Right { stage, .. }) = rights.get_mut(&attempt) else { return false };
            let Stage::Reading { since } = *stage else { return false };
            *stage = Stage::Finishing {
                until: Instant::now() + since.elapsed() / tuning().cpu.finish_wait_divisor,
            };
            true
        });
    }

    /// Nobody need wait for `attempt`.
    pub fn waive(&self, attempt: AttemptId) {
        self.0.send_if_modified(|rights| rights.remove(&attempt).is_some());
    }

    /// Some rank has changed.
    pub fn reconsider(&self) {
        self.0.send_modify(|_| {});
    }

    /// Whether an attempt of this `rank` must give way to another job's.
    pub fn is_behind_another_job(&self, rank: &Rank) -> bool {
        self.0.borrow().values().any(|it| it.rank.preempts(rank) && it.before(rank).is_some())
    }

    /// Waits until an attempt of this `rank` may read.
    pub async fn give_way(&self, rank: &Rank) {
        let mut rights = self.0.subscribe();
        loop {
            let awaited = rights.borrow_and_update().values().find_map(|it| it.before(rank));
            match awaited {
                Some(Stage::Reading { .. }) => drop(rights.changed().await),
                Some(Stage::Finishing { until }) => drop(timeout_at(until, rights.changed()).await),
                None => return,
            }
        }
    }
}

impl Right {
    fn is_reading(&self) -> bool {
        matches!(self.stage, Stage::Reading { .. })
    }

    /// Its stage, if an attempt of this `rank` must wait for that.
    fn before(&self, rank: &Rank) -> Option<Stage> {
        let holds = match self.stage {
            Stage::Reading { .. } => true,
            Stage::Finishing { until } => !self.rank.is_same_job(rank) && Instant::now() < until,
        };
        (holds && self.rank.get() < rank.get()).then_some(self.stage)
    }
}

#[cfg(test)]
mod tests {
    use std::{pin::pin, time::Duration};

    use futures::poll;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_another_job_waits_for_a_finish_and_not_for_long() {
        let (first, its_job, other_job) = (AttemptId(7), 1, 2);
        let reading = Duration::from_secs(9);
        for (job, is_sealed, waited_s) in
            [(its_job, false, 0), (other_job, false, 3), (other_job, true, 0)]
        {
            let precedence = Precedence::default();
            precedence.reads(first, &Rank::new(its_job, 0));
            let rank = Rank::new(job, 1);
            let mut later = pin!(precedence.give_way(&rank));
            sleep(reading).await;
            assert!(poll!(&mut later).is_pending());

            let read = Instant::now();
            precedence.finishes(first);
            if is_sealed {
                precedence.waive(first);
            }
            later.await;
            assert_eq!(read.elapsed().as_secs(), waited_s);
        }
    }
}
