//! All that the processes of one run share: chance, time, and what is broken just now.

use std::{
    collections::BTreeMap,
    pin::pin,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use rand::{
    RngExt, SeedableRng,
    distr::uniform::{SampleRange, SampleUniform},
    rngs::Xoshiro256PlusPlus,
};
use tokio::{sync::Notify, time::Instant};

use crate::{
    Promise, Scenario, Violation, bucket::Bucket, executor::Executor, faults::Traps,
    network::Network, process::Process, source::Data,
};

/// Names a process.
pub(crate) type Pid = u32;

/// The process that nothing harms. It runs the wires, the store and the faults themselves.
pub(crate) const NATURE: Pid = 0;

/// Something that is wrong for a while.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Condition {
    Dead(Pid),
    Paused(Pid),
    Slow(Pid),
    /// Nothing that it sends arrives.
    Mute(Pid),
    /// Nothing arrives at it.
    Deaf(Pid),
    /// It can call others, and they cannot call it.
    Walled(Pid),
    /// Nothing that the first sends arrives at the second.
    Cut(Pid, Pid),
    /// Its calls and links are reset, and lag.
    FlakyNetwork(Pid),
    Garbling(Pid),
    /// Its requests fail, lag, or lose their replies.
    FlakyStore(Pid),
    /// Its requests hang.
    NoStore(Pid),
    /// Every request fails.
    StoreGone,
    /// Every request fails, but for the cluster folder.
    DestGone,
    RottenDisk(Pid),
    FullDisk(Pid),
    FailedDisk(Pid),
}

pub(crate) struct World {
    pub scenario: Scenario,
    /// For each of the scenario's workloads.
    pub data: Vec<Arc<Data>>,
    pub executor: Executor,
    pub network: Network,
    pub bucket: Bucket,
    pub traps: Traps,
    /// Every process that there ever was, but for nature.
    pub processes: Mutex<Vec<Arc<Process>>>,
    began: Instant,
    rng: Mutex<Xoshiro256PlusPlus>,
    /// How many faults uphold each. Those that are over stay, with none.
    conditions: Mutex<BTreeMap<Condition, u32>>,
    mended: Notify,
    stranded: AtomicBool,
    verdict: OnceLock<Option<Violation>>,
}

impl World {
    pub fn new(scenario: Scenario, data: Vec<Arc<Data>>) -> Arc<Self> {
        Arc::new(Self {
            rng: Mutex::new(Xoshiro256PlusPlus::seed_from_u64(!scenario.seed)),
            bucket: Bucket::new(&scenario),
            began: Instant::now(),
            executor: Executor::default(),
            network: Network::default(),
            traps: Traps::default(),
            processes: Mutex::default(),
            conditions: Mutex::default(),
            mended: Notify::new(),
            stranded: AtomicBool::default(),
            verdict: OnceLock::new(),
            scenario,
            data,
        })
    }

    pub fn now(&self) -> Duration {
        self.began.elapsed()
    }

    pub fn draw<T: SampleUniform>(&self, range: impl SampleRange<T>) -> T {
        self.rng.lock().random_range(range)
    }

    pub fn one_in(&self, odds: u32) -> bool {
        self.draw(0..odds) == 0
    }

    /// Lets up to `most_ms` pass, and at least one.
    pub async fn lag(&self, most_ms: u64) {
        tokio::time::sleep(Duration::from_millis(self.draw(1..=most_ms.max(1)))).await;
    }

    pub fn spawn(&self, owner: Pid, task: impl Future<Output = ()> + Send + 'static) {
        self.executor.spawn(owner, Box::pin(task));
    }

    pub fn has(&self, condition: Condition) -> bool {
        self.conditions.lock().get(&condition).is_some_and(|&faults| faults > 0)
    }

    pub fn impose(&self, condition: Condition) {
        *self.conditions.lock().entry(condition).or_default() += 1;
        self.stranded.fetch_or(self.is_stranded(), Relaxed);
    }

    /// Whether there has been a time when nodes ran, and none of them could have finished a job.
    pub fn was_stranded(&self) -> bool {
        self.stranded.load(Relaxed)
    }

    pub fn has_had_a_bad_disk(&self) -> bool {
        use Condition::{FailedDisk, FullDisk, RottenDisk};
        let conditions = self.conditions.lock();
        conditions.keys().any(|it| matches!(it, FailedDisk(_) | FullDisk(_) | RottenDisk(_)))
    }

    fn is_stranded(&self) -> bool {
        use Condition as C;
        let is_crippled = |pid| {
            let cuts = [C::Mute(pid), C::Deaf(pid), C::Walled(pid), C::NoStore(pid)];
            // A disk that has failed stays out of use for longer than its fault lasts.
            let disks = [C::RottenDisk(pid), C::FullDisk(pid), C::FailedDisk(pid)];
            cuts.into_iter().any(|cut| self.has(cut))
                || disks.iter().any(|disk| self.conditions.lock().contains_key(disk))
        };
        let mut running = self.nodes();
        running.retain(|node| !self.has(C::Paused(node.pid)));
        self.has(C::StoreGone)
            || self.has(C::DestGone)
            || !running.is_empty() && running.iter().all(|node| is_crippled(node.pid))
    }

    /// Ends the `conditions` of one fault. Nodes that wake may find that they are stranded.
    pub fn lift(&self, conditions: &[Condition]) {
        for &condition in conditions {
            self.conditions.lock().entry(condition).and_modify(|faults| *faults -= 1);
            if let Condition::Paused(pid) = condition {
                self.executor.rouse(pid);
            }
            self.mended.notify_waiters();
        }
        // Only now, since no time passes between the first node's waking and the last's.
        self.stranded.fetch_or(self.is_stranded(), Relaxed);
    }

    /// Waits until none of `conditions` holds.
    pub async fn outlast(&self, conditions: &[Condition]) {
        loop {
            let mended = pin!(self.mended.notified());
            if !conditions.iter().any(|&condition| self.has(condition)) {
                return;
            }
            mended.await;
        }
    }

    /// The nodes that are alive, oldest first.
    pub fn nodes(&self) -> Vec<Arc<Process>> {
        let is_live = |p: &&Arc<Process>| p.is_node() && !self.has(Condition::Dead(p.pid));
        self.processes.lock().iter().filter(is_live).cloned().collect()
    }

    /// Ends the run with a broken promise.
    pub fn violate(&self, promise: Promise, what: impl Into<String>) {
        let violation = Violation { promise, what: what.into() };
        tracing::error!("{violation}");
        self.verdict.set(Some(violation)).ok();
    }

    /// Ends the run, with all promises kept unless one is broken already.
    pub fn end(&self) -> Option<Violation> {
        self.verdict.get_or_init(|| None).clone()
    }

    pub fn has_ended(&self) -> bool {
        self.verdict.get().is_some()
    }
}
