//! How wide a gang a sub-shuffle would like, and which nodes it is sized for.

use std::{cmp::Reverse, sync::Arc};

use gridshift_formats::Source;
use gridshift_runtime::Capacity;
use gridshift_shuffle::{Gang, Sizing, Task};

use super::admission::{Offer, seats};
use crate::{
    JobId,
    blueprint::Blueprint,
    width::{NARROW, Prospects},
};

/// All that is needed to size a sub-shuffle without the scheduler.
pub(super) struct SizingRequest {
    pub job: JobId,
    pub blueprint: Arc<Blueprint>,
    pub index: u64,
    /// How many sub-shuffles the job has left.
    pub uncommitted: u64,
    /// Whether readers may filter by cut-offs.
    pub cutoffs: bool,
    /// Every node that may join a gang.
    pub offers: Vec<Offer>,
    /// Those of the `offers` that have failed least often as this sub-shuffle's leaders.
    pub favoured: Vec<Offer>,
}

impl SizingRequest {
    /// Sizes the sub-shuffle. This goes through every tile several times, and can take seconds.
    ///
    /// `open` must open the source as the nodes will, since it says how much memory reading takes.
    pub fn run(
        &self,
        open: impl FnOnce(&Task) -> gridshift_formats::Result<Arc<dyn Source>>,
    ) -> gridshift_formats::Result<Fitting> {
        let task = self.blueprint.task(self.blueprint.plan.sub_shuffle(self.index));
        let source = open(&task)?;
        Ok(match Fitting::new(self, task, &*source, &self.favoured) {
            // A node that has failed is better than none.
            Fitting { task, sizing: None, .. } if self.favoured.len() < self.offers.len() => {
                Fitting::new(self, task, &*source, &self.offers)
            }
            fitting => fitting,
        })
    }
}

/// A sub-shuffle that is cut to fit the cluster, and waits for its gang.
pub(super) struct Fitting {
    pub task: Task,
    /// The width that it would like.
    pub appetite: u32,
    /// `None` if no node is large enough.
    pub sizing: Option<Sizing>,
}

impl Fitting {
    /// Cuts the requested sub-shuffle for the smallest of the `offers` that can take it.
    fn new(request: &SizingRequest, task: Task, source: &dyn Source, offers: &[Offer]) -> Self {
        let &SizingRequest { ref blueprint, uncommitted, cutoffs, .. } = request;
        let nodes: Vec<_> = offers.iter().map(|offer| offer.capacity).collect();
        let ranked = |key: fn(&Capacity) -> u64, share: f64| {
            let mut values: Vec<u64> = nodes.iter().map(key).collect();
            values.sort_unstable();
            values
                .get((values.len().saturating_sub(1) as f64 * share) as usize)
                .copied()
                .unwrap_or(0)
        };
        let node_at = |share: f64| Capacity {
            memory_bytes: ranked(|node| node.memory_bytes, share),
            scratch_bytes: ranked(|node| node.scratch_bytes, 0.5),
            threads: ranked(|node| node.threads.into(), 0.5) as u32,
        };
        let prospects = Prospects {
            seats: (seats(offers).round() as u64).max(NARROW.min(nodes.len() as u64)),
            node: node_at(0.0),
            sub_shuffles: blueprint.plan.sub_shuffles(),
            uncommitted,
        };
        let mut appetite = prospects.gang_width(&task);
        if prospects.seats < nodes.len() as u64 {
            // A core with two owners would hold up those with one.
            appetite = appetite.min(prospects.seats as u32);
        }
        let is_on_one_machine = offers.iter().all(|offer| offer.machine == offers[0].machine);
        let fits = |sizing: &Sizing| nodes.iter().any(|&node| sizing.space_on(node).is_some());
        let mut models = [0.0, 0.5].map(node_at).into_iter().chain(largest(&nodes));
        let sizing = models.find_map(|node| {
            let cut = |width: u32| {
                let width = width.min(nodes.len() as u32).max(1);
                let gang = Gang { width, node, cutoffs, is_on_one_machine };
                let sizing = Sizing::new(&task, source, gang);
                Some((sizing.passes(Gang { width: 1, ..gang })?, Some(sizing).filter(fits)?))
            };
            let (owners, sizing) = cut(appetite)?;
            // More owners are cheaper than more passes, and some may be lost.
            let owners = (owners + owners / 8).min(nodes.len() as u64) as u32;
            if owners <= appetite {
                return Some(sizing);
            }
            appetite = owners;
            Some(cut(appetite).map_or(sizing, |(_, wider)| wider))
        });
        Self { task, appetite, sizing }
    }
}

/// The budgets of the `nodes` with the most memory, and then of each that has clearly more scratch.
pub(super) fn largest(nodes: &[Capacity]) -> Vec<Capacity> {
    let mut nodes = nodes.to_vec();
    nodes.sort_by_key(|node| {
        Reverse((node.memory_bytes, node.scratch_bytes, Reverse(node.threads)))
    });
    // Free space differs a little from disk to disk, and each try at a fit takes time.
    nodes.dedup_by(|next, kept| next.scratch_bytes <= kept.scratch_bytes + kept.scratch_bytes / 8);
    nodes
}
