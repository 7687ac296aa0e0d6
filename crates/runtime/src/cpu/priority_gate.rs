//! Strict priority between the attempts on a node, for whichever resource limits them: a store, or
//! the cores (journals 022, 035 and 083).
//!
//! ```text
//!   highest priority               ████ reads ██▓▓ last reads ▓▓▒▒ finishes ▒▒ commits
//!   its job's next attempt                      ████ reads ████████
//!   another job, if the limit is:
//!     the store that both read                                  ████ reads ████
//!     the cores                                                               ████ reads ████
//!     some other store             ████ reads ███████████████████████████████████████
//! ```
//!
//! **The store.** No request goes to a store while an attempt of higher priority has input left to
//! read there. The first job in the queue has an attempt on every node that it can use. On the other
//! nodes, the coordinator has much longer jobs [yield the store](Priority::yields_store). So it gets
//! the whole store, and nobody need know how fast that is.
//!
//! **The cores.** While an attempt waits for its slowest owner, later ones must not use the idle
//! cores. They would send to that owner too, and two years would be held at once where one could
//! have been committed and freed. Their frames also slow an owner that is finishing its tiles. An
//! attempt that mostly waits for its store is *store-bound*. It needs little of the cores, so it
//! neither holds others back from them nor is held back.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    sync::Arc,
    time::Duration,
};

use async_trait::async_trait;
use gridshift_storage::{StoreId, StoreTurn};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::watch,
    time::{Instant, timeout_at},
};

use crate::Priority;

/// Once an attempt has no more batches to assign, other jobs leave it the cores for at most the time
/// that its reading took, divided by this. A slower end is waiting for something else (journal 035).
const FINISH_WAIT_DIVISOR: u32 = 3;

/// What an attempt will still need of a node, as its leader says.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadState {
    /// More batches will follow.
    Reading,
    /// No batches are left for the node, but the gang is still fetching its last ones. A read that
    /// hangs does not count, so it cannot keep the store from other jobs.
    Draining,
    /// Nothing is being read, but shards are still to be staged.
    Finishing,
    /// The attempt needs nothing that others should wait for.
    #[default]
    Idle,
}

/// Holds an attempt's reads back while an attempt of higher priority needs the same resource.
#[derive(Default)]
pub struct PriorityGate(watch::Sender<GateState>);

#[derive(Default)]
struct GateState {
    /// The gate's entries, by the numbers of their tickets.
    entries: BTreeMap<u64, GateEntry>,
    tickets_issued: u64,
    /// A store is in this set if the last attempt that read it mostly waited for it.
    limiting_stores: BTreeSet<StoreId>,
}

struct GateEntry {
    priority: Priority,
    /// `None` while the attempt's input comes from no store.
    store: Option<StoreId>,
    state: ReadState,
    reading_since: Instant,
    /// When other jobs stop leaving the attempt the cores for its last reads and its finish.
    deadline: Instant,
}

#[derive(Clone, Copy)]
enum Resource {
    Cores,
    Store,
}

/// One attempt's place at the gate of one node.
pub struct GateTicket {
    gate: watch::Sender<GateState>,
    number: u64,
    /// When the attempt was last let through to its store.
    last_read: Mutex<Option<Instant>>,
}

impl PriorityGate {
    /// Adds an attempt of this `priority`, which is idle at first.
    pub fn enter(&self, priority: Priority) -> Arc<GateTicket> {
        let (now, mut number) = (Instant::now(), 0);
        self.0.send_modify(|gate| {
            gate.tickets_issued += 1;
            number = gate.tickets_issued;
            let state = ReadState::Idle;
            let entry =
                GateEntry { priority, store: None, state, reading_since: now, deadline: now };
            gate.entries.insert(number, entry);
        });
        Arc::new(GateTicket { gate: self.0.clone(), number, last_read: Mutex::default() })
    }

    /// Wakes all waiters to check again, after the value of a priority has changed.
    pub fn recheck(&self) {
        self.0.send_modify(|_| {});
    }
}

impl GateState {
    fn is_store_bound(&self, entry: &GateEntry) -> bool {
        entry.store.is_some_and(|store| self.limiting_stores.contains(&store))
    }

    /// Whether the holder of the ticket `number` must leave `resource` to a job on other nodes.
    fn yields(&self, number: u64, resource: Resource) -> bool {
        let GateEntry { priority, store, .. } = &self.entries[&number];
        matches!(resource, Resource::Store)
            && store.is_some()
            && Priority::yields_store(priority.get())
    }

    /// The attempts that the holder of the ticket `number` must wait for, to use `resource`.
    fn blockers(&self, number: u64, resource: Resource) -> impl Iterator<Item = &GateEntry> {
        let waiter = &self.entries[&number];
        self.entries.values().filter(move |ahead| {
            let is_contended = match resource {
                Resource::Store => ahead.store.is_some() && ahead.store == waiter.store,
                Resource::Cores => !self.is_store_bound(ahead) && !self.is_store_bound(waiter),
            };
            let is_another_job = !ahead.priority.is_same_job(&waiter.priority);
            let is_active = match (ahead.state, resource) {
                (ReadState::Reading, _) => true,
                (ReadState::Draining, Resource::Store) => is_another_job,
                (ReadState::Idle, _) | (ReadState::Finishing, Resource::Store) => false,
                (_, Resource::Cores) => is_another_job && Instant::now() < ahead.deadline,
            };
            is_contended && is_active && ahead.priority.get() < waiter.priority.get()
        })
    }
}

impl GateTicket {
    /// Records what the attempt will still need of the node.
    pub fn set_state(&self, state: ReadState) {
        self.update(|entry| {
            let (before, now) = (std::mem::replace(&mut entry.state, state), Instant::now());
            match (before == ReadState::Reading, state == ReadState::Reading) {
                (false, true) => entry.reading_since = now,
                (true, false) => {
                    entry.deadline = now + (now - entry.reading_since) / FINISH_WAIT_DIVISOR;
                }
                _ => {}
            }
            before != state
        });
    }

    /// Records which `store` the attempt's input comes from: `None` if it is computed or cached.
    pub fn set_store(&self, store: Option<StoreId>) {
        self.update(|entry| std::mem::replace(&mut entry.store, store) != store);
    }

    /// Records whether the attempt has lately spent most of its time waiting for its store. That
    /// is then assumed of all attempts on that store, including those that have yet to read.
    pub fn set_store_bound(&self, is_store_bound: bool) {
        self.gate.send_if_modified(|gate| match gate.entries[&self.number].store {
            Some(store) if is_store_bound => gate.limiting_stores.insert(store),
            Some(store) => gate.limiting_stores.remove(&store),
            None => false,
        });
    }

    /// Whether the attempt is limited by its store, and not by the cores.
    pub fn is_store_bound(&self) -> bool {
        let gate = self.gate.borrow();
        gate.is_store_bound(&gate.entries[&self.number])
    }

    /// Returns once the attempt [is store-bound](Self::is_store_bound).
    pub async fn until_store_bound(&self) {
        let is_store_bound = |gate: &GateState| gate.is_store_bound(&gate.entries[&self.number]);
        self.gate.subscribe().wait_for(is_store_bound).await.ok();
    }

    /// Whether the attempt must wait for another job, at the cores or at its store.
    pub fn is_behind_another_job(&self) -> bool {
        let gate = self.gate.borrow();
        let own = &gate.entries[&self.number].priority;
        let blockers =
            [Resource::Cores, Resource::Store].map(|resource| gate.blockers(self.number, resource));
        gate.yields(self.number, Resource::Store)
            || blockers.into_iter().flatten().any(|ahead| ahead.priority.preempts(own))
    }

    /// Waits until the attempt may begin more work on the cores.
    pub async fn wait_for_cores(&self) {
        self.wait_for(Resource::Cores).await;
    }

    /// Waits until the attempt may read from its store.
    pub async fn wait_for_store(&self) {
        self.wait_for(Resource::Store).await;
        *self.last_read.lock() = Some(Instant::now());
    }

    /// Whether the attempt has begun a read within the last `period`.
    pub fn has_read_within(&self, period: Duration) -> bool {
        self.last_read.lock().is_some_and(|began| began.elapsed() < period)
    }

    async fn wait_for(&self, resource: Resource) {
        let mut gate = self.gate.subscribe();
        loop {
            let now = Instant::now();
            let blocker = {
                let gate = gate.borrow_and_update();
                let ahead = gate.blockers(self.number, resource).next();
                ahead
                    .map(|ahead| ahead.deadline)
                    .or(gate.yields(self.number, resource).then_some(now))
            };
            match blocker {
                Some(deadline) if deadline <= now => drop(gate.changed().await),
                Some(deadline) => drop(timeout_at(deadline, gate.changed()).await),
                None => return,
            }
        }
    }

    /// Applies `change` to the attempt's entry, and wakes the waiters if it returns true.
    fn update(&self, change: impl FnOnce(&mut GateEntry) -> bool) {
        self.gate.send_if_modified(|gate| gate.entries.get_mut(&self.number).is_some_and(change));
    }
}

#[async_trait]
impl StoreTurn for GateTicket {
    fn take(&self) -> bool {
        let gate = self.gate.borrow();
        let may_read = !gate.yields(self.number, Resource::Store)
            && gate.blockers(self.number, Resource::Store).next().is_none();
        if may_read {
            *self.last_read.lock() = Some(Instant::now());
        }
        may_read
    }

    async fn wait(&self) {
        self.wait_for_store().await;
    }
}

impl fmt::Debug for GateTicket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("GateTicket").field(&self.number).finish()
    }
}

impl Drop for GateTicket {
    fn drop(&mut self) {
        self.gate.send_modify(|gate| drop(gate.entries.remove(&self.number)));
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::{FutureExt, poll};
    use tokio::time::sleep;

    use super::*;

    const ARCHIVE: Option<StoreId> = Some(StoreId(1));

    /// An attempt of `job` that is reading, with the job's number as its priority.
    fn reading(gate: &PriorityGate, job: u32, store: Option<StoreId>) -> Arc<GateTicket> {
        let ticket =
            gate.enter(Priority::new(job.into(), Priority::value_at(0, job as usize, false)));
        ticket.set_store(store);
        ticket.set_state(ReadState::Reading);
        ticket
    }

    fn may_use_cores(ticket: &GateTicket) -> bool {
        ticket.wait_for_cores().now_or_never().is_some()
    }

    #[tokio::test(start_paused = true)]
    async fn only_another_job_waits_for_a_finish_and_not_for_long() {
        let (its_job, other_job) = (1, 2);
        for (job, is_sealed, waited_s) in
            [(its_job, false, 0), (other_job, false, 3), (other_job, true, 0)]
        {
            let gate = PriorityGate::default();
            let (first, ticket) = (reading(&gate, 1, None), gate.enter(Priority::new(job, 4)));
            let mut later = pin!(ticket.wait_for_cores());
            sleep(Duration::from_secs(9)).await;
            assert!(poll!(&mut later).is_pending());

            let read = Instant::now();
            first.set_state(ReadState::Finishing);
            if is_sealed {
                first.set_state(ReadState::Idle);
            }
            later.await;
            assert_eq!(read.elapsed().as_secs(), waited_s);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_store_that_is_the_limit_passes_to_the_next_job_with_the_last_read() {
        let gate = PriorityGate::default();
        let [first, second] = [1, 2].map(|job| reading(&gate, job, ARCHIVE));
        first.set_store_bound(true);
        sleep(Duration::from_secs(9)).await;
        assert!(first.take() && !second.take() && second.is_behind_another_job());
        first.set_state(ReadState::Draining);
        assert!(!second.take());
        first.set_state(ReadState::Finishing);
        assert!(second.take() && may_use_cores(&second));
    }

    #[tokio::test]
    async fn an_attempt_that_yields_its_store_reads_on_once_it_no_longer_does() {
        let (gate, priority) =
            (PriorityGate::default(), Priority::new(1, Priority::value_at(1, 1, true)));
        let ticket = gate.enter(priority.clone());
        ticket.set_store(ARCHIVE);
        let mut read = pin!(ticket.wait_for_store());
        assert!(poll!(&mut read).is_pending() && !ticket.take());
        assert!(ticket.is_behind_another_job() && may_use_cores(&ticket));
        priority.set(Priority::value_at(1, 1, false));
        gate.recheck();
        assert!(poll!(&mut read).is_ready() && ticket.take());
    }

    #[tokio::test]
    async fn jobs_with_different_limits_do_not_hold_each_other_back() {
        for other_store in [Some(StoreId(2)), None] {
            for (waiting_job, other_job) in [(1, 2), (2, 1)] {
                let gate = PriorityGate::default();
                let (waiting, other) =
                    (reading(&gate, waiting_job, ARCHIVE), reading(&gate, other_job, other_store));
                assert!(waiting.is_behind_another_job() || other.is_behind_another_job());
                waiting.set_store_bound(true);
                assert!([waiting, other].iter().all(|job| job.take() && may_use_cores(job)));
            }
        }
    }
}
