//! How wide a gang should be (journal 020).
//!
//! A batch is cut into one frame for each owner, and each frame has a fixed cost on the network. So
//! narrow gangs side by side beat one wide gang, and a gang is widened only for idle nodes.
//!
//! ```text
//!   ▲      ┌────┬────┬──┐
//!   nodes  ├────┼────┤  │    three gangs at a time; the last sub-shuffle has all the nodes
//!   │      ├────┼────┤  │
//!   │      └────┴────┴──┘ time ►
//! ```
//!
//! Where a slice of time has many sub-shuffles, such as stripes, they divide one narrow gang's nodes.
//! Each then has one to four, or more if nodes would be idle (journal 4131).

use std::iter::successors;

use gridshift_formats::Source;
use gridshift_runtime::Capacity;
use gridshift_shuffle::{Attempt, Gang, Sizing, Task};
use gridshift_tuning::Tuning;

use crate::attempts::RunningAttempt;

/// Fetching even an empty chunk takes as long as reading this much.
const FETCH_OVERHEAD_BYTES: u64 = 16 << 10;
/// A member with less input than this is of no use.
const MIN_MEMBER_INPUT_BYTES: u64 = 4 << 20;
/// A slice of time with at least this many sub-shuffles gives each a small gang.
const MIN_SIBLINGS: u64 = 4;
/// A small gang has at most this many nodes, unless nodes would be idle.
const MAX_SMALL_GANG: u32 = 4;

/// The nodes that a sub-shuffle can count on, and how many others of its job want them too.
#[derive(Clone, Copy, Debug)]
pub struct GangDemand {
    /// How many nodes can run at one time.
    pub nodes: u64,
    /// The capacity that is assumed of each node.
    pub node: Capacity,
    /// How many sub-shuffles the job has.
    pub sub_shuffles: u64,
    /// How many of the job's sub-shuffles are not committed yet.
    pub uncommitted: u64,
}

impl GangDemand {
    /// For a sub-shuffle whose job and cluster are unknown.
    pub fn alone(node: Capacity) -> Self {
        Self { nodes: 1, node, sub_shuffles: 1, uncommitted: 1 }
    }

    /// How many nodes `task` should have. If that is more than there are, nodes that join the
    /// cluster later are added to its gang.
    pub fn desired_width(self, task: &Task, tuning: &Tuning) -> u32 {
        let sub_shuffle = &task.sub_shuffle;
        let (narrow, wide) = (tuning.narrow_gang_width, tuning.wide_gang_width);
        let (inputs, shards) = (u64::from(sub_shuffle.inputs()), u64::from(sub_shuffle.shards()));
        let (chunk_bytes, bytes) = (chunk_bytes(task), fetched_bytes(task));
        // With fewer than two shards each, some owners would have twice the work of others.
        let efficient = Sizing::max_owners(inputs, chunk_bytes, self.node).min(shards / 2);
        let by_input = bytes.div_ceil(tuning.member_input_bytes);
        // A lone node sends nothing over the network, and needs no others if each input is one tile.
        let is_local =
            sub_shuffle.inputs() == sub_shuffle.tiles() && sub_shuffle.max_pieces_per_tile() == 1;
        let has_siblings = sub_shuffle.siblings >= MIN_SIBLINGS;
        let ample = if has_siblings {
            narrow / sub_shuffle.siblings
        } else {
            efficient.max(narrow).min(wide)
        };
        let usual = if is_local { 1 } else { ample.min(by_input).max(1) };

        let gangs = self.nodes.div_ceil(usual).max(1);
        let from_this_wave = self.sub_shuffles.saturating_sub(sub_shuffle.index / gangs * gangs);
        // Rounding up would put some node in two gangs, and both would go at its pace (journal 110).
        let share = self.nodes / gangs.min(from_this_wave).min(self.uncommitted).max(1);
        let width = if self.nodes <= usual.max(narrow) { share.max(usual) } else { share };
        (width as u32).clamp(1, max_useful_width(task, tuning))
    }

    /// `width`, and for a small gang the greater widths to try if that does not fit so many `nodes`. Each
    /// owner needs memory for every tile that it may get.
    pub fn widths_from(width: u32, task: &Task, nodes: usize, tuning: &Tuning) -> Vec<u32> {
        let is_small = task.sub_shuffle.siblings >= MIN_SIBLINGS;
        let max = if is_small { tuning.narrow_gang_width.min(nodes as u64) as u32 } else { 0 };
        successors(Some(width), |&width| (width < max).then(|| max.min(2 * width))).collect()
    }

    /// Sizes `task` for `gang`, or for a wider one of at most so many `nodes` if that would need several
    /// passes. Returns the gang and its sizing.
    pub fn size_for_one_pass(
        task: &Task,
        source: &dyn Source,
        gang: Gang,
        nodes: usize,
    ) -> (Gang, Sizing) {
        let sizing = Sizing::new(task, source, gang);
        let alone = Gang { width: 1, ..gang };
        // A wide gang's short batches take more room than those of a lone node, which it can use too.
        let fits = gang.width == 1 || sizing.passes(alone).is_some();
        let sizing = if fits { sizing } else { Sizing::new(task, source, alone) };
        let owners = sizing.passes(alone).unwrap_or(0);
        let wider = Gang { width: width_for_owners(owners, nodes), ..gang };
        if wider.width <= gang.width {
            return (gang, sizing);
        }
        let resized = Sizing::new(task, source, wider);
        (wider, if resized.space_on(gang.node).is_some() { resized } else { sizing })
    }
}

/// The width for a sub-shuffle that takes so many `owners` to hold all its tiles at once, among so many
/// `nodes`. More owners are cheaper than more passes. An eighth is added, since some may be lost.
pub(super) fn width_for_owners(owners: u64, nodes: usize) -> u32 {
    (owners + owners / 8).min(nodes as u64) as u32
}

/// The widest gang that `task` can gain from. Each further member takes work from the others, but
/// costs every one of them messages.
fn max_useful_width(task: &Task, tuning: &Tuning) -> u32 {
    let portions = fetched_bytes(task).div_ceil(MIN_MEMBER_INPUT_BYTES);
    // A user's function may take long on a few bytes, so each of its shards is worth a node.
    let shards_of_function =
        task.pipeline.program.function.as_ref().map(|_| task.sub_shuffle.shards());
    let portions = portions.max(shards_of_function.unwrap_or(0).into());
    let parts = task.sub_shuffle.inputs().max(task.sub_shuffle.shards());
    let width = portions.min(portions.isqrt().max(tuning.wide_gang_width)).min(parts.into());
    width.max(1) as u32
}

/// The most readers that `task` may have while it waits for its store. Their cores and links are
/// then mostly idle, so only the size of its input limits them.
pub(super) fn max_readers(task: &Task) -> usize {
    let portions = fetched_bytes(task).div_ceil(MIN_MEMBER_INPUT_BYTES);
    portions.min(task.sub_shuffle.inputs().into()) as usize
}

/// Whether `running` has a small gang, and so much input left that one more reader would shorten it.
/// Without help, the job would wait for the slowest of its many gangs.
pub(super) fn is_worth_helping(running: &RunningAttempt) -> bool {
    let (Attempt { task, tuning, .. }, width) = (&*running.attempt, running.gang.len() as u64);
    let left_bytes = (1.0 - running.progress.done) * fetched_bytes(task) as f64;
    task.sub_shuffle.siblings >= MIN_SIBLINGS
        && !running.is_copy()
        && running.desired_width <= MAX_SMALL_GANG
        && width < tuning.narrow_gang_width
        && left_bytes as u64 / (width + 1) >= tuning.member_input_bytes
}

fn chunk_bytes(task: &Task) -> u64 {
    task.sub_shuffle.largest_input_elements() * task.pipeline.element_bytes()
}

/// The input of `task`, with an allowance for each request.
fn fetched_bytes(task: &Task) -> u64 {
    u64::from(task.sub_shuffle.inputs()) * (chunk_bytes(task) + FETCH_OVERHEAD_BYTES)
}
