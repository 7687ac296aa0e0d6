//! The running attempts and their gangs.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use gridshift_local_cache::ChunkKey;
use gridshift_runtime::{AttemptId, NodeId, Peer, Priority};
use gridshift_shuffle::{Attempt, Progress, Reuse, Task};
use gridshift_storage::{CacheKey, Location, Silence};
use tokio::time::Instant;

use crate::{Job, JobId, Membership};

/// One page of a listing has this many objects. Fewer inputs cost less to list than their metadata to check.
const PAGE_INPUTS: u32 = 1000;

/// Equal for attempts whose leaders are likely to ask a store the same questions (journal 4221).
#[derive(PartialEq)]
pub(crate) struct SharedLookups {
    source: Location,
    /// The [span](crate::JobPlan::input_span) of the inputs. `None` if they are few, and mainly the
    /// source's metadata is worth sharing.
    inputs: Option<[ChunkKey; 2]>,
}

impl SharedLookups {
    /// Those of an attempt of `job` at `task`. `None` if it reads any file, or an earlier stage's output.
    pub fn of(job: &Job, task: &Task) -> Option<Self> {
        let reads_files = task.arrays.iter().any(|array| array.location().as_path().is_some());
        if job.estimate().store.is_none() || reads_files || task.pipeline.is_dependent() {
            return None;
        }
        let (sub_shuffle, source) = (&task.sub_shuffle, task.arrays.first()?.location().clone());
        let has_pages = sub_shuffle.inputs() > PAGE_INPUTS;
        let inputs = if has_pages { Some(job.plan().input_span(sub_shuffle.index)?) } else { None };
        Some(Self { source, inputs })
    }
}

/// An attempt that has been given to nodes. Only [`AttemptTable`] changes it.
pub(crate) struct RunningAttempt {
    pub attempt: Arc<Attempt>,
    /// The size of the attempt in a message.
    pub encoded_bytes: usize,
    pub gang: Vec<NodeId>,
    /// Nodes are added to the gang until it is this wide.
    pub desired_width: u32,
    pub leader: Peer,
    /// How many leaders the attempt had before this one.
    pub epoch: u32,
    /// The best queue position among the jobs that wait for it (priority inheritance).
    pub position: usize,
    /// The job whose position that is.
    pub runs_for: JobId,
    /// The attempt's priority on each node of its gang. Lower goes first.
    pub priority: u32,
    /// Whether the attempt must leave its store to a much shorter job, on all its nodes.
    pub yields_store: bool,
    /// The inputs that it reads or checks, and when it began.
    pub confirms_access: Option<([ChunkKey; 2], Instant)>,
    /// What its leader looks up, if other leaders can share that.
    pub lookups: Option<SharedLookups>,
    pub progress: Progress,
    /// For how long members have had no answer from a store, for those that report a silence.
    pub silences: BTreeMap<NodeId, Duration>,
    /// Whether the object that a silent member last named lies in DEST.
    pub awaits_dest: bool,
}

impl RunningAttempt {
    /// An attempt with no gang yet, and no progress.
    pub fn new(attempt: Arc<Attempt>, leader: Peer, desired_width: u32, position: usize) -> Self {
        let (gang, progress, silences) = Default::default();
        Self {
            encoded_bytes: attempt.encoded_bytes(),
            runs_for: JobId(attempt.job),
            attempt,
            gang,
            desired_width,
            leader,
            epoch: 0,
            position,
            priority: 0,
            confirms_access: None,
            lookups: None,
            yields_store: false,
            progress,
            silences,
            awaits_dest: false,
        }
    }

    /// The job that it belongs to.
    pub fn job(&self) -> JobId {
        JobId(self.attempt.job)
    }

    /// The index of its sub-shuffle in the job's plan.
    pub fn index(&self) -> u64 {
        self.attempt.task.sub_shuffle.index
    }

    /// Whether the attempt only copies from the cache, or confirms a result that is in DEST already.
    pub fn is_copy(&self) -> bool {
        self.attempt.reuse.needs_no_gang()
    }

    /// Whether the attempt only checks access, while its job waits for another job's result.
    pub fn is_check(&self) -> bool {
        self.attempt.reuse == Reuse::CheckAccess
    }

    /// Whether the attempt computes statistics for the cache, in place of its job's own result.
    pub fn is_precomputing(&self) -> bool {
        matches!(self.attempt.reuse, Reuse::Precompute(_))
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
pub(crate) struct AttemptTable {
    running: BTreeMap<AttemptId, RunningAttempt>,
    by_job: BTreeSet<(JobId, AttemptId)>,
    by_node: BTreeMap<NodeId, NodeAttempts>,
    /// The attempts that will write their results to the cache.
    producers: BTreeMap<CacheKey, AttemptId>,
    /// How many times a node has joined a gang.
    placements: u64,
    to_wake: BTreeSet<NodeId>,
    /// What the attempts that have succeeded were allowed to read, until the dispatcher takes it.
    pub confirmed_access: Vec<([ChunkKey; 2], Instant)>,
}

impl AttemptTable {
    pub fn get(&self, id: AttemptId) -> Option<&RunningAttempt> {
        self.running.get(&id)
    }

    pub fn iter(&self) -> impl Iterator<Item = &RunningAttempt> {
        self.running.values()
    }

    /// The job's attempts.
    pub fn of_job(&self, job: JobId) -> impl Iterator<Item = &RunningAttempt> {
        let ids = self.by_job.range((job, AttemptId(0))..=(job, AttemptId(u64::MAX)));
        ids.map(|(_, id)| &self.running[id])
    }

    /// Whether `running` goes before all other gangs on some node. If not, it only waits.
    pub fn has_turn(&self, running: &RunningAttempt) -> bool {
        let yields = |other: &RunningAttempt| other.is_copy() || other.priority >= running.priority;
        running.gang.iter().any(|&node| self.on_node(node).all(yields))
    }

    /// The attempts whose gangs include `node`.
    pub fn on_node(&self, node: NodeId) -> impl Iterator<Item = &RunningAttempt> + Clone {
        self.by_node
            .get(&node)
            .into_iter()
            .flat_map(|placed| &placed.ids)
            .map(|id| &self.running[id])
    }

    /// The nodes that are in some gang.
    pub fn busy_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.by_node.iter().filter(|(_, placed)| !placed.ids.is_empty()).map(|(&node, _)| node)
    }

    /// Lower for a node that joined a gang longer ago. It breaks ties round-robin.
    pub fn last_placement(&self, node: NodeId) -> u64 {
        self.by_node.get(&node).map_or(0, |placed| placed.last_placement)
    }

    /// The attempt that is computing this result for the cache.
    pub fn producer(&self, key: CacheKey) -> Option<AttemptId> {
        self.producers.get(&key).copied()
    }

    /// The live node that looks at the source for the attempts with these `lookups`.
    pub fn lister_of(&self, lookups: &SharedLookups, members: &Membership) -> Option<Peer> {
        let alike = self.iter().filter(|running| running.lookups.as_ref() == Some(lookups));
        let listers =
            alike.map(|running| running.attempt.lister.as_ref().unwrap_or(&running.leader));
        listers.map(|lister| lister.id).find_map(|node| members.peer(node)).cloned()
    }

    /// Whether this result is being written to the cache, or read from it.
    pub fn uses(&self, key: CacheKey) -> bool {
        self.producers.contains_key(&key)
            || self.iter().any(|running| running.attempt.reuse.cached_sources().contains(&key))
    }

    /// The best leader among `candidates`: if possible neither the `coordinator` nor another
    /// attempt's leader, so that one crash costs one role.
    pub fn best_leader(&self, candidates: &[NodeId], coordinator: NodeId) -> Option<NodeId> {
        let led = |node: NodeId| self.iter().filter(|running| running.leader.id == node).count();
        candidates.iter().copied().min_by_key(|&node| (node == coordinator, led(node)))
    }

    /// Adds an attempt whose gang is still empty.
    pub fn insert(&mut self, running: RunningAttempt) {
        let id = running.attempt.id;
        if let Some(key) = running.attempt.reuse.kept_under() {
            self.producers.insert(key, id);
        }
        self.by_job.insert((running.job(), id));
        self.running.insert(id, running);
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

    /// The attempt `id` has succeeded, so the store has let it read its inputs. That does not follow
    /// under a later leader, which may only have found a manifest.
    pub fn confirm_access(&mut self, id: AttemptId) {
        let running = self.get(id).filter(|running| running.epoch == 0);
        self.confirmed_access.extend(running.and_then(|running| running.confirms_access));
    }

    /// Stops an attempt.
    pub fn remove(&mut self, id: AttemptId) -> Option<RunningAttempt> {
        let running = self.running.remove(&id)?;
        self.by_job.remove(&(running.job(), id));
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
            self.remove_member(id, node);
        }
    }

    /// Takes `node` out of the gang of the attempt `id`.
    pub fn remove_member(&mut self, id: AttemptId, node: NodeId) {
        let Some(running) = self.running.get_mut(&id) else { return };
        running.gang.retain(|&member| member != node);
        running.silences.remove(&node);
        self.to_wake.insert(running.leader.id);
        if self.by_node.get_mut(&node).is_some_and(|on_node| on_node.ids.remove(&id)) {
            self.to_wake.insert(node);
        }
    }

    /// Records the `silence` that `node` reports for the attempt `id`, if it is a member. Returns
    /// the one before.
    pub fn set_silence(
        &mut self,
        id: AttemptId,
        node: NodeId,
        silence: Option<&Silence>,
    ) -> Option<Duration> {
        let running = self.running.get_mut(&id)?;
        let Some(silence) = silence.filter(|_| running.gang.contains(&node)) else {
            return running.silences.remove(&node);
        };
        if let Some(object) = &silence.awaited {
            running.awaits_dest =
                object.parse().is_ok_and(|at: Location| at.is_within(&running.attempt.dest));
        }
        running.silences.insert(node, silence.duration)
    }

    /// Makes `leader` the leader of the attempt `id`, if its `epoch` is newer.
    pub fn set_leader(&mut self, id: AttemptId, leader: Peer, epoch: u32) {
        if let Some(running) = self.running.get_mut(&id).filter(|running| epoch > running.epoch) {
            (running.leader, running.epoch) = (leader, epoch);
            self.to_wake.extend(&running.gang);
        }
    }

    pub fn set_progress(&mut self, id: AttemptId, progress: Progress) {
        if let Some(running) = self.running.get_mut(&id) {
            running.progress = progress;
        }
    }

    /// Moves every attempt to the end of the queue, until [`Self::raise_position`] is called for it.
    pub fn reset_positions(&mut self) {
        for running in self.running.values_mut() {
            (running.position, running.yields_store) = (usize::MAX, false);
        }
    }

    /// Has the attempt `id` leave its store to other jobs, until the positions are next reset.
    pub fn yield_store(&mut self, id: AttemptId) {
        self.running.entry(id).and_modify(|running| running.yields_store = true);
    }

    /// Moves the attempt `id` up to the `position` of `job`. Returns it, unless it was that far up.
    pub fn raise_position(
        &mut self,
        id: AttemptId,
        job: JobId,
        position: usize,
    ) -> Option<&RunningAttempt> {
        let running = self.running.get_mut(&id).filter(|running| position < running.position)?;
        (running.position, running.runs_for) = (position, job);
        Some(running)
    }

    /// Ranks the attempts by their positions, and within a job by their sub-shuffles.
    pub fn assign_priorities(&mut self) {
        let mut attempts: Vec<_> = self.running.values_mut().collect();
        attempts.sort_by_key(|running| (running.position, running.index()));
        for (rank, running) in attempts.into_iter().enumerate() {
            if Priority::yields_store(running.priority) != running.yields_store {
                self.to_wake.extend(&running.gang);
            }
            running.priority = Priority::value_at(running.position, rank, running.yields_store);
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
