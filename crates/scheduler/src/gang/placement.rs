//! Admission control: chooses the nodes of a gang.
//!
//! Nodes enforce their budgets themselves. Admission only avoids promising the same space twice,
//! so that a sub-shuffle waits at the coordinator, where it holds nothing.

use std::collections::BTreeMap;

use gridshift_runtime::{AttemptId, Capacity, NodeId};
use gridshift_shuffle::Sizing;

use super::machine_load::MachineLoad;
use crate::{JobId, job::PendingReason, membership::EligibleNode, state::ClusterState};

/// A node takes another sub-shuffle while its load is below this. Just under 2 lets one finish
/// while the next reads; a third would only hold space.
const MAX_NODE_LOAD: f64 = 1.999;
/// The share of its load that an attempt has once it only writes a large result. The next but one is then
/// ready to read when the next has read, also if writing takes longer than reading (journal 4241).
const WRITING_LOAD_SHARE: f64 = 0.5;
/// A gang starts once this share of its nodes is free.
const MIN_GANG_SHARE: f64 = 0.75;
/// A busy node's space divided by this is kept for short jobs.
const SHORT_JOB_SPACE_DIVISOR: u64 = 3;

/// What attempts take on one node.
#[derive(Clone, Copy, Debug, Default)]
struct ResourceDemand {
    /// The memory that a member must reserve before it can start.
    min_memory_bytes: u64,
    /// The space for the attempt's tiles, in scratch or in memory.
    tile_bytes: u64,
    /// The most of that space that is taken in memory, if scratch is short. For the rest, the
    /// inputs are read in several passes.
    max_in_memory_bytes: u64,
    /// The share of the node's cores that the attempts can keep busy.
    load: f64,
}

impl ResourceDemand {
    /// The demand of one member in a gang of `width` nodes.
    fn of(sizing: &Sizing, width: usize, node: Capacity) -> Self {
        let gang_threads = width.max(1) as f64 * f64::from(node.cpu_permits());
        let share_bytes = sizing.total_bytes.div_ceil(width.max(1) as u64);
        let tile_bytes = (share_bytes + sizing.shard_bytes).min(sizing.total_bytes);
        let space = sizing.space_on(node);
        Self {
            max_in_memory_bytes: space
                .map_or(tile_bytes, |space| space.memory_bytes.min(tile_bytes)),
            min_memory_bytes: sizing.min_reservation_bytes(),
            tile_bytes,
            load: (f64::from(sizing.batches) / gang_threads).min(1.0),
        }
    }
}

impl std::ops::AddAssign for ResourceDemand {
    fn add_assign(&mut self, other: Self) {
        self.min_memory_bytes += other.min_memory_bytes;
        self.tile_bytes += other.tile_bytes;
        self.max_in_memory_bytes += other.max_in_memory_bytes;
        self.load += other.load;
    }
}

/// A resource offer: one node and what is free on it, as one job sees it.
#[derive(Clone)]
pub(crate) struct Offer {
    pub id: NodeId,
    pub capacity: Capacity,
    /// Equal for the nodes of one machine.
    pub machine: usize,
    /// The node's threads, as a share of its machine's cores.
    core_share: f64,
    /// Below 1 if the node takes turns at the machine's cores with its other nodes.
    time_share: f64,
    /// The demand of the attempts on the node, but for those that are committing.
    allocated: ResourceDemand,
    /// The minimum memory of the attempts that are committing. They hold no shards.
    committing_bytes: u64,
    /// The load of this job and of those ahead of it in the queue, on the node or on its machine,
    /// whichever is higher. The other jobs yield to this one, or need another resource.
    pub(super) load_ahead: f64,
    /// Whether any attempt that makes up that load has input left to read.
    is_read_ahead: bool,
    last_placement: u64,
}

impl Offer {
    pub fn has_free_cores(&self) -> bool {
        self.load_ahead < MAX_NODE_LOAD
    }

    /// Whether the node would otherwise read for a job further back, or not at all. One that shares
    /// its cores with other nodes is no gain.
    pub fn is_spare(&self) -> bool {
        !self.is_read_ahead && self.time_share >= 1.0
    }

    /// Whether the node can be added to a running gang of `width` nodes.
    pub fn can_join(&self, sizing: &Sizing, width: usize) -> bool {
        sizing.space_on(self.capacity).is_some()
            && self.has_free_cores()
            && self.has_space(sizing, width, false)
    }

    /// A job that `is_long` may not take the last of a busy node's space, which is kept for short
    /// jobs.
    pub fn has_space(&self, sizing: &Sizing, width: usize, is_long: bool) -> bool {
        let parts = SHORT_JOB_SPACE_DIVISOR;
        let usable = |bytes: u64| if is_long { bytes / parts * (parts - 1) } else { bytes };
        let mut total = self.allocated;
        total += ResourceDemand::of(sizing, width, self.capacity);
        let scratch_bytes = usable(self.capacity.scratch_bytes);
        // Memory holds what scratch cannot, and all of it unless scratch has room for a whole shard.
        let on_scratch_bytes = if scratch_bytes < sizing.shard_bytes { 0 } else { scratch_bytes };
        let in_memory_bytes =
            total.tile_bytes.saturating_sub(on_scratch_bytes).min(total.max_in_memory_bytes);
        // A committing attempt goes on if its leader fails. If its minimum then left no memory for a
        // shard, both attempts would wait for ever (journal 113).
        let kept_bytes = if total.tile_bytes <= scratch_bytes { 0 } else { self.committing_bytes };
        let needed_bytes = total.min_memory_bytes + in_memory_bytes + kept_bytes;
        self.allocated.min_memory_bytes + kept_bytes == 0
            || needed_bytes <= usable(self.capacity.usable_bytes())
    }
}

/// The offers of all eligible nodes to `job`, which has this `position` in the queue.
pub(crate) fn offers(state: &ClusterState, job: JobId, position: usize) -> Vec<Offer> {
    offers_without(state, job, position, &[])
}

/// The offers as they would be if some attempts were `gone`.
pub(crate) fn offers_without(
    state: &ClusterState,
    job: JobId,
    position: usize,
    gone: &[AttemptId],
) -> Vec<Offer> {
    let mut machines: BTreeMap<usize, MachineLoad> = BTreeMap::new();
    let offer = |EligibleNode { id, capacity, machine, core_share }| {
        let machine_load = machines.entry(machine).or_default();
        machine_load.add_node(core_share);
        let (mut allocated, mut load_ahead) = (ResourceDemand::default(), 0.0);
        let (mut is_read_ahead, mut committing_bytes) = (false, 0);
        for running in state.attempts.on_node(id) {
            if running.is_copy() || gone.contains(&running.attempt.id) {
                continue;
            }
            let mut demand =
                ResourceDemand::of(&running.attempt.sizing, running.gang.len(), capacity);
            if running.progress.is_committing {
                committing_bytes += demand.min_memory_bytes;
                continue;
            }
            if running.progress.done >= 1.0 && running.attempt.task.writes_much() {
                demand.load *= WRITING_LOAD_SHARE;
            }
            allocated += demand;
            // The job's own attempts may not have been raised to its position yet.
            let is_ahead = running.position <= position || running.job() == job;
            if is_ahead && state.jobs.competes_with(job, running) {
                is_read_ahead |= running.progress.done < 1.0;
                load_ahead += demand.load;
                machine_load.add_member(running.attempt.id, demand.load * core_share);
            }
        }
        let last_placement = state.attempts.last_placement(id);
        Offer {
            id,
            capacity,
            machine,
            core_share,
            time_share: 1.0,
            allocated,
            committing_bytes,
            load_ahead,
            is_read_ahead,
            last_placement,
        }
    };
    let mut offers: Vec<_> = state.members.eligible(state.coordinator).map(offer).collect();
    for offer in &mut offers {
        offer.load_ahead = offer.load_ahead.max(machines[&offer.machine].total());
        offer.time_share = machines[&offer.machine].time_share();
    }
    state.jobs.get(job).inspect(|job| job.skip_avoided(&mut offers, |offer| offer.id));
    offers
}

/// How many of the nodes on offer can run at one time. Fewer than all, if they share cores.
pub(super) fn effective_nodes(offers: &[Offer]) -> f64 {
    offers.iter().map(|offer| offer.time_share).sum()
}

/// Chooses a gang from `offers`, which are all large enough for `sizing`. It waits until most of
/// the nodes that it could have are free.
pub(crate) fn choose(
    sizing: &Sizing,
    desired_width: u32,
    mut offers: Vec<Offer>,
    is_long_on: impl Fn(&Offer) -> bool,
) -> Result<Vec<NodeId>, PendingReason> {
    let width = offers.len().min(desired_width as usize);
    let min_share = MIN_GANG_SHARE;
    let min_width = ((width as f64 * min_share).ceil() as usize).max(1);
    // A little lower, to allow for rounding in the sums.
    let min_effective = effective_nodes(&offers).min(width as f64) * (min_share - 0.001);
    offers.retain(Offer::has_free_cores);
    if offers.len() < min_width || effective_nodes(&offers) < min_effective {
        return Err(PendingReason::Priority);
    }
    offers.retain(|offer| offer.has_space(sizing, width, is_long_on(offer)));
    if offers.len() < min_width {
        return Err(PendingReason::Resources);
    }
    Ok(least_loaded(offers, width))
}

/// The `count` least loaded nodes among `offers`. Equal nodes are taken round-robin, and spread
/// over machines: each one that is taken adds to the load of the others on its machine.
pub(crate) fn least_loaded(mut offers: Vec<Offer>, count: usize) -> Vec<NodeId> {
    let key = |offer: &Offer| (offer.load_ahead, offer.allocated.load, offer.last_placement);
    offers.sort_by(|a, b| key(a).partial_cmp(&key(b)).unwrap_or(std::cmp::Ordering::Equal));
    let mut taken: BTreeMap<usize, f64> = BTreeMap::new();
    for offer in &mut offers {
        let core_share = taken.entry(offer.machine).or_default();
        offer.load_ahead += *core_share;
        *core_share += offer.core_share;
    }
    offers.sort_by(|a, b| a.load_ahead.total_cmp(&b.load_ahead));
    offers.iter().take(count).map(|offer| offer.id).collect()
}
