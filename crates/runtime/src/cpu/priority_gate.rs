//! Strict priority between the attempts on a node: which of them may read (journal 022 and 035).
//!
//! ```text
//!   highest priority       ████ reads ████▒▒ finishes ▒▒ commits
//!   its job's next attempt                ████ reads ████████
//!   any other job's                                     ████ reads ████
//! ```
//!
//! While an attempt waits for its slowest owner, later ones must not use the idle cores. They would
//! send to that owner too, and two years would be held at once where one could have been committed
//! and freed. Their frames also slow an owner that is finishing its tiles. That costs the same job
//! nothing, so only other jobs wait for the finish.

use std::collections::BTreeMap;

use tokio::{
    sync::watch,
    time::{Instant, timeout_at},
};

use crate::{AttemptId, Priority};

/// Other jobs wait for an attempt to finish its tiles for at most the time that its reading took,
/// divided by this. A slower finish is waiting for something else (journal 035).
const FINISH_WAIT_DIVISOR: u32 = 3;

/// Holds an attempt's reads back while an attempt of higher priority still needs the node.
#[derive(Default)]
pub struct PriorityGate(watch::Sender<BTreeMap<AttemptId, GateEntry>>);

/// An attempt that those of lower priority wait for.
struct GateEntry {
    priority: Priority,
    phase: GatePhase,
}

#[derive(Clone, Copy)]
enum GatePhase {
    Reading { since: Instant },
    Finishing { until: Instant },
}

impl PriorityGate {
    /// Records that the leader of `attempt` has more batches for this node.
    pub fn set_reading(&self, attempt: AttemptId, priority: &Priority) {
        self.0.send_if_modified(|entries| {
            let is_new = !entries.get(&attempt).is_some_and(GateEntry::is_reading);
            if is_new {
                let phase = GatePhase::Reading { since: Instant::now() };
                entries.insert(attempt, GateEntry { priority: priority.clone(), phase });
            }
            is_new
        });
    }

    /// Records that `attempt` has no more batches for this node, but has shards left to stage.
    pub fn set_finishing(&self, attempt: AttemptId) {
        self.0.send_if_modified(|entries| {
            let Some(GateEntry { phase, .. }) = entries.get_mut(&attempt) else { return false };
            let GatePhase::Reading { since } = *phase else { return false };
            let max_wait = since.elapsed() / FINISH_WAIT_DIVISOR;
            *phase = GatePhase::Finishing { until: Instant::now() + max_wait };
            true
        });
    }

    /// Records that nobody need wait for `attempt`.
    pub fn remove(&self, attempt: AttemptId) {
        self.0.send_if_modified(|entries| entries.remove(&attempt).is_some());
    }

    /// Wakes all waiters to check again, after the value of a priority has changed.
    pub fn recheck(&self) {
        self.0.send_modify(|_| {});
    }

    /// Whether an attempt of this `priority` must wait for an attempt of another job.
    pub fn is_behind_another_job(&self, priority: &Priority) -> bool {
        let blocks = |it: &GateEntry| it.priority.preempts(priority) && it.blocks(priority);
        self.0.borrow().values().any(blocks)
    }

    /// Waits until an attempt of this `priority` may read.
    pub async fn wait(&self, priority: &Priority) {
        let mut entries = self.0.subscribe();
        loop {
            let blocker = entries
                .borrow_and_update()
                .values()
                .find(|it| it.blocks(priority))
                .map(|it| it.phase);
            match blocker {
                Some(GatePhase::Reading { .. }) => drop(entries.changed().await),
                Some(GatePhase::Finishing { until }) => {
                    timeout_at(until, entries.changed()).await.ok();
                }
                None => return,
            }
        }
    }
}

impl GateEntry {
    fn is_reading(&self) -> bool {
        matches!(self.phase, GatePhase::Reading { .. })
    }

    /// Whether an attempt of this `priority` must wait for this entry's attempt.
    fn blocks(&self, priority: &Priority) -> bool {
        let is_active = match self.phase {
            GatePhase::Reading { .. } => true,
            GatePhase::Finishing { until } => {
                !self.priority.is_same_job(priority) && Instant::now() < until
            }
        };
        is_active && self.priority.get() < priority.get()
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
            let gate = PriorityGate::default();
            gate.set_reading(first, &Priority::new(its_job, 0));
            let priority = Priority::new(job, 1);
            let mut later = pin!(gate.wait(&priority));
            sleep(reading).await;
            assert!(poll!(&mut later).is_pending());

            let read = Instant::now();
            gate.set_finishing(first);
            if is_sealed {
                gate.remove(first);
            }
            later.await;
            assert_eq!(read.elapsed().as_secs(), waited_s);
        }
    }
}
