//! The running attempts and their gangs.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use gridshift_runtime::{AttemptId, NodeId, Peer};
use gridshift_shuffle::{Attempt, CacheHits, Consumer, Progress, Reuse};
use gridshift_storage::{CacheKey, Costs};

use crate::JobId;

/// An attempt that has been given to nodes. Only [`AttemptTable`] changes it.
pub(super) struct RunningAttempt {
    pub attempt: Arc<Attempt>,
    pub gang: Vec<NodeId>,
    /// Nodes are added to the gang until it is this wide.
    pub desired_width: u32,
    pub leader: Peer,
    /// How many leaders it had before this one.
    pub epoch: u32,
    /// The best queue position among the jobs that wait for it (priority inheritance).
    pub position: usize,
    /// Its priority on each node of its gang. Lower goes first.
    pub priority: u32,
    pub progress: Progress,
    /// Whether an earlier coordinator started it, and its leader has yet to report its progress.
    pub is_adopted: bool,
}

impl RunningAttempt {
    /// An attempt with no gang yet, and no progress.
    pub fn new(attempt: Arc<Attempt>, leader: Peer, desired_width: u32, position: usize) -> Self {
        let (gang, progress) = (Vec::new(), Progress::default());
        Self {
            attempt,
            gang,
            desired_width,
            leader,
            epoch: 0,
            position,
            priority: 0,
            progress,
            is_adopted: false,
        }
    }

    /// The job that it belongs to, or whose gang it took over if it [is shared](Self::is_shared).
    pub fn job(&self) -> JobId {
        JobId(self.attempt.job)
    }

    /// The index of its sub-shuffle in the job's plan.
    pub fn index(&self) -> u64 {
        self.attempt.task.sub_shuffle.index
    }

    /// Whether it only copies from the cache, or confirms one that is in DEST already.
    pub fn is_copy(&self) -> bool {
        self.attempt.reuse.needs_no_gang()
    }

    /// Whether it is a shared scan, which belongs to no one job.
    pub fn is_shared(&self) -> bool {
        !self.attempt.consumers.is_empty()
    }

    /// The key under which its result will be cached.
    pub fn cache_key(&self) -> Option<CacheKey> {
        if let Reuse::Keep(key) = self.attempt.reuse { Some(key) } else { None }
    }

    /// Its progress as `job` sees it.
    pub fn progress_for(&self, job: JobId) -> Progress {
        self.share_of(self.progress, job)
    }

    /// The part of its `progress` that `job` is charged for. A shared scan's costs are divided among
    /// all its consumers, so that no byte is counted twice. What it writes is charged to none of them.
    pub fn share_of(&self, progress: Progress, job: JobId) -> Progress {
        let (consumers, all) = (&self.attempt.consumers, progress.costs);
        let Some(at) = consumers.iter().position(|it| it.job == job.0) else {
            return progress;
        };
        // The differences of rounded running sums add up to the total exactly.
        let share = |total: u64, weight: fn(&Consumer) -> u64| {
            let sum = |count| consumers[..count].iter().map(weight).map(u128::from).sum::<u128>();
            let up_to = |count| u128::from(total) * sum(count) / sum(consumers.len()).max(1);
            (up_to(at + 1) - up_to(at)) as u64
        };
        let costs = Costs {
            input_chunks: share(all.input_chunks, |it| it.inputs),
            bytes_read: share(all.bytes_read, |it| it.inputs),
            bytes_sent: share(all.bytes_sent, |it| it.elements),
            bytes_spilled: share(all.bytes_spilled, |it| it.elements),
            bytes_written: 0,
        };
        let cache_hits = CacheHits {
            chunks: share(progress.cache_hits.chunks, |it| it.inputs),
            bytes: share(progress.cache_hits.bytes, |it| it.inputs),
        };
        Progress { costs, cache_hits, ..progress }
    }
}

#[derive(Default)]
struct NodeAttempts {
    ids: BTreeSet<AttemptId>,
    /// The value of [`AttemptTable::placements`] when the node last joined a gang.
    last_placement: u64,
}

/// The running attempts, indexed by job, by node and by cache key. It also collects the nodes whose
/// assignments have changed, which must be woken.
#[derive(Default)]
pub(super) struct AttemptTable {
    running: BTreeMap<AttemptId, RunningAttempt>,
    /// All attempts but the shared scans.
    by_job: BTreeSet<(JobId, AttemptId)>,
    /// The shared scan that computes each job's sub-shuffle with this index.
    by_consumer: BTreeMap<(JobId, u64), AttemptId>,
    by_node: BTreeMap<NodeId, NodeAttempts>,
    /// The attempts that will write their results to the cache.
    producers: BTreeMap<CacheKey, AttemptId>,
    /// How many times a node has joined a gang.
    placements: u64,
    to_wake: BTreeSet<NodeId>,
}

impl AttemptTable {
    pub fn get(&self, id: AttemptId) -> Option<&RunningAttempt> {
        self.running.get(&id)
    }

    pub fn iter(&self) -> impl Iterator<Item = &RunningAttempt> {
        self.running.values()
    }

    /// The job's own attempts.
    pub fn of_job(&self, job: JobId) -> impl Iterator<Item = &RunningAttempt> {
        let ids = self.by_job.range((job, AttemptId(0))..=(job, AttemptId(u64::MAX)));
        ids.map(|(_, id)| &self.running[id])
    }

    /// The job's own attempts and its shared scans, each with the index of the job's sub-shuffle.
    pub fn serving(&self, job: JobId) -> impl Iterator<Item = (u64, &RunningAttempt)> {
        let shared = self.by_consumer.range((job, 0)..=(job, u64::MAX));
        let shared = shared.map(|(&(_, index), id)| (index, &self.running[id]));
        self.of_job(job).map(|running| (running.index(), running)).chain(shared)
    }

    /// The attempt that works on sub-shuffle `index` of `job`: its own, or a shared scan.
    pub fn server_of(&self, job: JobId, index: u64) -> Option<&RunningAttempt> {
        self.serving(job).find(|&(served, _)| served == index).map(|(_, running)| running)
    }

    /// The jobs that `running` works for, each with the index of its sub-shuffle: its own job, or
    /// the consumers that a shared scan has left.
    pub fn served_by(&self, running: &RunningAttempt) -> impl Iterator<Item = (JobId, u64)> {
        let own = (!running.is_shared()).then(|| (running.job(), running.index()));
        let listed = running.attempt.consumers.iter().map(|it| (JobId(it.job), it.index));
        let left = listed.filter(|it| self.by_consumer.get(it) == Some(&running.attempt.id));
        own.into_iter().chain(left)
    }

    /// Whether `running` goes before all other gangs on some node. If not, it only waits.
    pub fn has_turn(&self, running: &RunningAttempt) -> bool {
        let yields = |other: &RunningAttempt| other.is_copy() || other.priority >= running.priority;
        running.gang.iter().any(|&node| self.on_node(node).all(yields))
    }

    /// The attempts whose gangs include `node`.
    pub fn on_node(&self, node: NodeId) -> impl Iterator<Item = &RunningAttempt> + Clone {
        self.by_node.get(&node).into_iter().flat_map(|it| &it.ids).map(|id| &self.running[id])
    }

    /// The nodes that are in some gang.
    pub fn busy_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.by_node.iter().filter(|(_, it)| !it.ids.is_empty()).map(|(&node, _)| node)
    }

    /// Lower for a node that joined a gang longer ago. It breaks ties round-robin.
    pub fn last_placement(&self, node: NodeId) -> u64 {
        self.by_node.get(&node).map_or(0, |it| it.last_placement)
    }

    /// The attempt that is computing this result for the cache.
    pub fn producer(&self, key: CacheKey) -> Option<AttemptId> {
        self.producers.get(&key).copied()
    }

    /// Whether this result is being written to the cache, or read from it.
    pub fn uses(&self, key: CacheKey) -> bool {
        self.producers.contains_key(&key)
            || self.iter().any(|running| running.attempt.reuse.cached_sources().contains(&key))
    }

    /// The best leader among `candidates`: if possible neither the `coordinator` nor another
    /// attempt's leader, so that one crash costs one role.
    pub fn best_leader(&self, candidates: &[NodeId], coordinator: NodeId) -> Option<NodeId> {
        let led = |node: NodeId| self.iter().filter(|it| it.leader.id == node).count();
        candidates.iter().copied().min_by_key(|&node| (node == coordinator, led(node)))
    }

    /// Adds an attempt whose gang is still empty.
    pub fn insert(&mut self, running: RunningAttempt) {
        let id = running.attempt.id;
        if let Reuse::Keep(key) = running.attempt.reuse {
            self.producers.insert(key, id);
        }
        if !running.is_shared() {
            self.by_job.insert((running.job(), id));
        }
        self.running.insert(id, running);
    }

    /// Has the shared scan `id` compute sub-shuffle `index` of `job`, which is among its consumers.
    pub fn add_consumer(&mut self, id: AttemptId, job: JobId, index: u64) {
        self.by_consumer.insert((job, index), id);
    }

    /// Stops the work on sub-shuffle `index` of `job`. A shared scan goes on for its other consumers.
    /// Returns the attempt, if that has ended it.
    pub fn withdraw(&mut self, job: JobId, index: u64) -> Option<RunningAttempt> {
        let running = self.server_of(job, index)?;
        let (id, has_others) = (running.attempt.id, self.served_by(running).count() > 1);
        self.by_consumer.remove(&(job, index));
        if has_others { None } else { self.remove(id) }
    }

    /// Adds a live `node` to the gang of the attempt `id`, unless it is in it.
    pub fn add_member(&mut self, id: AttemptId, node: NodeId) {
        let Some(running) = self.running.get_mut(&id) else { return };
        let on_node = self.by_node.entry(node).or_default();
        if on_node.ids.insert(id) {
            self.placements += 1;
            on_node.last_placement = self.placements;
            running.gang.push(node);
            self.to_wake.extend([node, running.leader.id]);
        }
    }

    /// Stops an attempt.
    pub fn remove(&mut self, id: AttemptId) -> Option<RunningAttempt> {
        let running = self.running.remove(&id)?;
        self.by_job.remove(&(running.job(), id));
        self.by_consumer.retain(|_, scan| *scan != id);
        self.producers.retain(|_, producer| *producer != id);
        for node in &running.gang {
            if let Some(on_node) = self.by_node.get_mut(node) {
                on_node.ids.remove(&id);
            }
        }
        self.to_wake.extend(&running.gang);
        Some(running)
    }

    /// Takes a lost `node` out of every gang.
    pub fn remove_node(&mut self, node: NodeId) {
        for id in self.by_node.remove(&node).unwrap_or_default().ids {
            if let Some(running) = self.running.get_mut(&id) {
                running.gang.retain(|&member| member != node);
                self.to_wake.insert(running.leader.id);
            }
        }
    }

    /// Makes `leader` the leader of the attempt `id`, if its `epoch` is newer.
    pub fn set_leader(&mut self, id: AttemptId, leader: Peer, epoch: u32) {
        if let Some(running) = self.running.get_mut(&id).filter(|it| epoch > it.epoch) {
            (running.leader, running.epoch) = (leader, epoch);
            self.to_wake.extend(&running.gang);
        }
    }

    pub fn set_progress(&mut self, id: AttemptId, progress: Progress) {
        if let Some(running) = self.running.get_mut(&id) {
            (running.progress, running.is_adopted) = (progress, false);
        }
    }

    /// Moves every attempt to the end of the queue, until [`Self::raise_position`] is called for it.
    pub fn reset_positions(&mut self) {
        self.running.values_mut().for_each(|running| running.position = usize::MAX);
    }

    /// Moves the attempt `id` up to `position`. Returns it, unless it was that far up already.
    pub fn raise_position(&mut self, id: AttemptId, position: usize) -> Option<&RunningAttempt> {
        let running = self.running.get_mut(&id).filter(|it| position < it.position)?;
        running.position = position;
        Some(running)
    }

    /// Ranks the attempts by their positions, and within a job by their sub-shuffles.
    pub fn assign_priorities(&mut self) {
        let mut attempts: Vec<_> = self.running.values_mut().collect();
        attempts.sort_by_key(|running| (running.position, running.index()));
        for (running, priority) in attempts.into_iter().zip(0..) {
            running.priority = priority;
        }
    }

    /// Asks `nodes` to send a heartbeat at once.
    pub fn wake(&mut self, nodes: impl IntoIterator<Item = NodeId>) {
        self.to_wake.extend(nodes);
    }

    /// `node` need not be woken, since it is being sent its assignments now.
    pub fn cancel_wake(&mut self, node: NodeId) {
        self.to_wake.remove(&node);
    }

    pub fn take_wakeups(&mut self) -> BTreeSet<NodeId> {
        std::mem::take(&mut self.to_wake)
    }
}
