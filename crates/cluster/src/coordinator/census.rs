//! The live nodes, and the attempts that run on them.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use gridshift_runtime::{AttemptId, Capacity, NodeId, Peer};
use gridshift_shuffle::{Attempt, Progress, Reuse, WorkerStatus};
use gridshift_storage::CacheKey;
use gridshift_tuning::Timeouts;
use tokio::time::Instant;

use super::{
    admission::{Booking, Offer},
    departures::is_as_large,
    machines::Machines,
    pace::Pulse,
};
use crate::{Error, JobId, NodeStatus, protocol::Nameplate};

const FAULTS_KEPT: usize = 50;

/// In a cluster of this many nodes, the coordinator has enough to do without being in a gang.
const CROWD: usize = 200;
/// Its whole machine is spared, if that has no more than one node in this many.
const SPARES_ONE_IN: usize = 32;

const SHUN_DOUBLINGS: u32 = 4;

pub(super) struct LiveNode {
    pub nameplate: Nameplate,
    pub standing: WorkerStatus,
    pub pulse: Pulse,
    /// The attempts whose gangs it is in.
    pub attempts: BTreeSet<AttemptId>,
    machine: usize,
    last_chosen: u64,
    /// While it is left out of new gangs as too slow, and how often it has been.
    shunned_until: Option<Instant>,
    times_shunned: u32,
}

pub(super) struct Running {
    pub attempt: Arc<Attempt>,
    pub gang: Vec<NodeId>,
    /// The width that it would like.
    pub appetite: u32,
    pub leader: Peer,
    pub epoch: u32,
    /// The best place in line among the jobs that wait for it.
    pub place: usize,
    pub rank: u32,
    pub progress: Progress,
}

impl Running {
    pub fn job(&self) -> JobId {
        JobId(self.attempt.job)
    }

    pub fn index(&self) -> u64 {
        self.attempt.task.sub_shuffle.index
    }

    /// Of a result in the cache, or of one that is in DEST already.
    pub fn is_copy(&self) -> bool {
        self.attempt.reuse.needs_no_gang()
    }
}

/// Keeps gangs and the nodes' own lists in step, and remembers who must be told of a change.
#[derive(Default)]
pub(super) struct Census {
    pub nodes: BTreeMap<NodeId, LiveNode>,
    pub running: BTreeMap<AttemptId, Running>,
    by_job: BTreeSet<(JobId, AttemptId)>,
    /// The attempts whose results go to the cache.
    makers: BTreeMap<CacheKey, AttemptId>,
    pub to_ring: BTreeSet<NodeId>,
    pub faults: VecDeque<String>,
    machines: Machines,
    choices: u64,
}

impl Census {
    /// Whether the node, or its size, is new.
    pub fn hear(&mut self, now: Instant, nameplate: Nameplate, standing: WorkerStatus) -> bool {
        let pulse = Pulse::after(now, Duration::ZERO);
        if let Some(node) = self.nodes.get_mut(&nameplate.peer.id) {
            node.pulse = pulse;
            let before = std::mem::replace(&mut node.standing, standing);
            return before.capacity != node.standing.capacity;
        }
        let node = LiveNode {
            machine: self.machines.number(&nameplate),
            nameplate,
            standing,
            pulse,
            attempts: BTreeSet::new(),
            last_chosen: 0,
            shunned_until: None,
            times_shunned: 0,
        };
        self.nodes.insert(node.nameplate.peer.id, node).is_none()
    }

    /// The sizes of the live nodes.
    pub fn sizes(&self) -> Vec<Capacity> {
        self.nodes.values().map(|node| node.standing.capacity).collect()
    }

    pub fn silent(&self, now: Instant, silence: Duration) -> Vec<NodeId> {
        let silent = self.nodes.iter().filter(|(_, node)| node.pulse.silent_for(now) > silence);
        silent.map(|(&id, _)| id).collect()
    }

    /// Calls up the resting nodes on the machine of `lost`, and leaves them out until they come.
    pub fn doubt_neighbours(&mut self, now: Instant, lost: NodeId) {
        let machine = self.nodes.get(&lost).map(|node| node.machine);
        for (&id, node) in self.nodes.iter_mut().filter(|(_, it)| Some(it.machine) == machine) {
            if node.pulse.hasten(now) {
                node.pulse.is_doubted = true;
                self.to_ring.insert(id);
            }
        }
    }

    /// Leaves a slow node out of new gangs, for twice as long each time. A quarter of the nodes
    /// may be slow; beyond that, it is their usual speed.
    pub fn shun(&mut self, now: Instant, id: NodeId, timeouts: Timeouts) {
        let shunned = self.nodes.values().filter(|node| node.shunned_until.is_some()).count();
        if shunned < self.nodes.len().div_ceil(4)
            && let Some(node) = self.nodes.get_mut(&id).filter(|node| node.shunned_until.is_none())
        {
            node.shunned_until = Some(
                now + timeouts.straggler_quarantine()
                    * (1 << node.times_shunned.min(SHUN_DOUBLINGS)),
            );
            node.times_shunned += 1;
            self.note_fault(format!("node {id} is far slower than the others"));
        }
    }

    pub fn shuns_all(&self) -> bool {
        self.nodes.values().all(|node| node.shunned_until.is_some())
    }

    /// Takes back the nodes whose time is up at `now`, or all of them.
    pub fn pardon(&mut self, now: Option<Instant>) {
        for node in self.nodes.values_mut() {
            node.shunned_until.take_if(|until| now.is_none_or(|now| *until <= now));
        }
    }

    /// Takes a node out of every gang.
    pub fn remove(&mut self, id: NodeId) -> Option<Nameplate> {
        let node = self.nodes.remove(&id)?;
        for attempt in &node.attempts {
            if let Some(running) = self.running.get_mut(attempt) {
                running.gang.retain(|&member| member != id);
                self.to_ring.insert(running.leader.id);
            }
        }
        Some(node.nameplate)
    }

    pub fn start(
        &mut self,
        attempt: Attempt,
        gang: &[NodeId],
        appetite: u32,
        place: usize,
        coordinator: NodeId,
    ) {
        let Some(leader) = self.leader_for(gang, coordinator) else { return };
        let (id, attempt, progress) = (attempt.id, Arc::new(attempt), Progress::default());
        let running = Running {
            attempt,
            gang: Vec::new(),
            appetite,
            leader,
            epoch: 0,
            place,
            rank: 0,
            progress,
        };
        self.register(running);
        for &node in gang {
            self.enlist(id, node);
        }
    }

    /// Takes in an attempt that has no gang yet.
    pub fn register(&mut self, running: Running) {
        let id = running.attempt.id;
        if let Reuse::Keep(key) = running.attempt.reuse {
            self.makers.insert(key, id);
        }
        self.by_job.insert((running.job(), id));
        self.running.insert(id, running);
    }

    pub fn enlist(&mut self, attempt: AttemptId, id: NodeId) {
        if let (Some(node), Some(running)) =
            (self.nodes.get_mut(&id), self.running.get_mut(&attempt))
            && node.attempts.insert(attempt)
        {
            self.choices += 1;
            node.last_chosen = self.choices;
            running.gang.push(id);
            self.to_ring.extend([id, running.leader.id]);
        }
    }

    pub fn disband(&mut self, attempt: AttemptId) -> Option<Running> {
        let running = self.running.remove(&attempt)?;
        self.by_job.remove(&(running.job(), attempt));
        self.makers.retain(|_, maker| *maker != attempt);
        for id in &running.gang {
            if let Some(node) = self.nodes.get_mut(id) {
                node.attempts.remove(&attempt);
            }
        }
        self.to_ring.extend(&running.gang);
        Some(running)
    }

    pub fn of_job(&self, job: JobId) -> impl Iterator<Item = &Running> {
        let attempts = self.by_job.range((job, AttemptId(0))..=(job, AttemptId(u64::MAX)));
        attempts.map(|(_, attempt)| &self.running[attempt])
    }

    /// The attempt that is computing this result for the cache.
    pub fn maker(&self, key: CacheKey) -> Option<AttemptId> {
        self.makers.get(&key).copied()
    }

    /// Whether this result is being written to the cache, or read from it.
    pub fn uses(&self, key: CacheKey) -> bool {
        self.makers.contains_key(&key)
            || self.running.values().any(|running| running.attempt.reuse == Reuse::Copy(key))
    }

    /// The node with the fewest copies to make.
    pub fn copyist(&self) -> Option<NodeId> {
        let copies =
            |node: &LiveNode| node.attempts.iter().filter(|a| self.running[a].is_copy()).count();
        let best = self.nodes.iter().min_by_key(|(_, node)| (copies(node), node.last_chosen));
        best.map(|(&id, _)| id)
    }

    /// The best leader among `gang`: if possible not the coordinator or another's leader, so that
    /// one loss costs one role.
    pub fn leader_for(&self, gang: &[NodeId], coordinator: NodeId) -> Option<Peer> {
        let leads = |id: NodeId| self.running.values().filter(|r| r.leader.id == id).count();
        let best = gang.iter().min_by_key(|&&id| (id == coordinator, leads(id)))?;
        Some(self.nodes.get(best)?.nameplate.peer.clone())
    }

    /// The nodes that may join a gang. A large cluster spares its coordinator, and if it can afford
    /// to, the whole machine: a busy owner holds up all of its gang. No node is spared that is
    /// larger than all the rest, since a job may fit no other.
    fn candidates(&self, coordinator: NodeId) -> impl Iterator<Item = (&NodeId, &LiveNode)> {
        let spared = self.nodes.get(&coordinator).filter(|_| self.nodes.len() >= CROWD);
        let machine = spared.map(|node| node.machine).filter(|&machine| {
            let on_it = self.nodes.values().filter(|it| it.machine == machine).count();
            SPARES_ONE_IN * on_it <= self.nodes.len()
        });
        let could_spare = move |id: NodeId, node: &LiveNode| {
            spared.is_some() && id == coordinator || Some(node.machine) == machine
        };
        self.nodes.iter().filter(move |&(&id, node)| {
            let stands_in = |(&id, other): (&NodeId, &LiveNode)| {
                !could_spare(id, other)
                    && is_as_large(other.standing.capacity, node.standing.capacity)
            };
            let is_spared = could_spare(id, node) && self.nodes.iter().any(stands_in);
            node.shunned_until.is_none() && !node.pulse.is_doubted && !is_spared
        })
    }

    /// Every candidate, as seen by the job at this `place` in line.
    pub fn offers(&self, place: usize, coordinator: NodeId) -> Vec<Offer> {
        let mut machines = self.machines.blank_loads();
        let offer = |(&id, node): (&NodeId, &LiveNode)| {
            let &LiveNode { machine, last_chosen, standing: WorkerStatus { capacity, .. }, .. } =
                node;
            let cores = f64::from(capacity.threads) / f64::from(node.nameplate.cores.max(1));
            let (mut booked, mut load_ahead) = (Booking::default(), 0.0);
            machines[machine].threads += cores;
            let attempts = node.attempts.iter().map(|attempt| &self.running[attempt]);
            for running in attempts.filter(|running| !running.is_copy()) {
                let booking = Booking::of(&running.attempt.sizing, running.gang.len(), capacity);
                booked += booking;
                if running.place <= place {
                    load_ahead += booking.load;
                    let (attempt, done) = (running.attempt.id, running.progress.done);
                    machines[machine].add(attempt, done, booking.load * cores);
                }
            }
            Offer { id, capacity, booked, load_ahead, machine, cores, seat: 1.0, last_chosen }
        };
        let mut offers: Vec<_> = self.candidates(coordinator).map(offer).collect();
        for offer in &mut offers {
            offer.load_ahead = offer.load_ahead.max(machines[offer.machine].total());
            offer.seat = machines[offer.machine].seat();
        }
        offers
    }

    /// Why a job fits no node, if disks have failed.
    pub fn failed_disks(&self) -> Option<Error> {
        let mut faults = self.nodes.values().filter_map(|it| it.standing.scratch_fault.as_ref());
        let fault = faults.next()?.clone();
        Some(Error::DisksFailed { failed: 1 + faults.count(), nodes: self.nodes.len(), fault })
    }

    pub fn note_fault(&mut self, fault: String) {
        tracing::warn!("{fault}");
        if self.faults.len() == FAULTS_KEPT {
            self.faults.pop_front();
        }
        self.faults.push_back(fault);
    }

    pub fn statuses(&self) -> Vec<NodeStatus> {
        let status = |LiveNode { nameplate, standing, .. }: &LiveNode| NodeStatus {
            id: nameplate.peer.id,
            host: nameplate.host.clone(),
            pid: nameplate.pid,
            address: nameplate.peer.address.to_string(),
            threads: standing.capacity.threads as usize,
            memory_bytes: standing.capacity.memory_bytes,
            memory_used_bytes: standing.memory_used_bytes,
            scratch_bytes: standing.capacity.scratch_bytes,
            scratch_used_bytes: standing.scratch_used_bytes,
        };
        self.nodes.values().map(status).collect()
    }
}
