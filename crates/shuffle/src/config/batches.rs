//! Dividing the inputs of a sub-shuffle into batches, and batches into rounds.
//!
//! ```text
//!   ▁▁▂▂▃▄▅▆██████████████████▆▄▂▁    inputs in a batch, from first to last
//! ```
//!
//! A *batch* is what the leader hands to a reader, and a *round* is the part of it that is in memory
//! at one time. Large ones make full frames, and a network charges for each frame. But whatever is
//! in flight when feedback is made travels without it, and the slowest of the last batches keeps
//! everyone waiting. So they start small if there is feedback, and always end small (journal 022).

use std::{cmp::Reverse, collections::BinaryHeap, ops::Range, sync::Arc};

use gridshift_local_cache::CachePlacement;
use gridshift_plan::SubShuffle;
use gridshift_reduce::BlockSet;
use gridshift_runtime::{NodeId, Scope};
use rand::{SeedableRng, rngs::Xoshiro256PlusPlus, seq::SliceRandom};
use serde::{Deserialize, Serialize};

use crate::{Attempt, InputOrder};

/// While batches and rounds grow, those in flight have at most the inputs before them divided by this
/// (journal 117).
const RAMP_DIVISOR: u32 = 2;
/// A long batch has one round that awaits its acknowledgements, and one that is being read.
const ROUNDS_IN_FLIGHT: u32 = 2;

/// How many inputs each batch and each round has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Batching {
    /// The inputs of the first and the last batches.
    pub min_inputs: u32,
    /// The inputs of the batches in between.
    pub max_inputs: u32,
    /// The batches that the whole gang has in flight at one time.
    pub batches_in_flight: u32,
    /// Whether the first batches are small.
    pub ramps_up: bool,
    /// How a batch is divided into rounds.
    pub rounds: Rounds,
}

/// How a batch is read, and when it sends blocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Rounds {
    /// The whole batch is in memory at once, and sends one block to each tile.
    #[default]
    One,
    /// The batch is long. Its rounds go into partial results, which are sent after the last one.
    SendLast {
        /// The inputs of a round.
        inputs: u32,
    },
    /// The batch is long, and every round sends a block to each tile. The last one also carries the
    /// partial result (journal 064).
    SendEach {
        /// The inputs of the first rounds.
        min_inputs: u32,
        /// The inputs that rounds grow to.
        max_inputs: u32,
    },
}

/// The part of a batch that is in memory at one time.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Round {
    /// How many rounds of the whole batch come before this one.
    pub number: u32,
    /// The round's positions among the batch's inputs.
    pub positions: Range<usize>,
}

impl Batching {
    /// Whether batches keep partial results over several rounds.
    pub(crate) fn has_long_batches(self) -> bool {
        self.rounds != Rounds::One
    }

    /// The most inputs that a reader has in memory for one batch.
    pub(crate) fn max_round_inputs(self) -> u32 {
        match self.rounds {
            Rounds::One => self.max_inputs,
            Rounds::SendLast { inputs } | Rounds::SendEach { max_inputs: inputs, .. } => inputs,
        }
    }

    /// The most inputs that go into one block.
    pub(super) fn max_block_inputs(self) -> u32 {
        match self.rounds {
            Rounds::SendEach { max_inputs, .. } => max_inputs,
            _ => self.max_inputs,
        }
    }

    /// The most blocks that one batch sends to one tile.
    pub(crate) fn blocks_per_batch(self) -> u32 {
        match self.rounds {
            Rounds::SendEach { .. } => self.rounds_of(self.max_inputs).count() as u32,
            _ => 1,
        }
    }

    /// The number of batches that so many `inputs` make.
    pub(super) fn batches(self, inputs: u32) -> u32 {
        self.batches_of(inputs).count() as u32
    }

    /// The positions of each batch among so many `inputs`.
    fn batches_of(self, inputs: u32) -> impl Iterator<Item = Range<usize>> {
        divide(inputs, move |start| {
            let before = if self.ramps_up { start / RAMP_DIVISOR } else { u32::MAX };
            (before.min(inputs - start) / self.batches_in_flight)
                .clamp(self.min_inputs, self.max_inputs)
        })
    }

    /// The positions of each round in a batch of so many `inputs`.
    fn rounds_of(self, inputs: u32) -> impl Iterator<Item = Range<usize>> {
        divide(inputs, move |start| match self.rounds {
            Rounds::SendEach { min_inputs, max_inputs } => {
                (start / (ROUNDS_IN_FLIGHT * RAMP_DIVISOR)).clamp(min_inputs, max_inputs)
            }
            _ => self.max_round_inputs(),
        })
    }
}

/// Divides `0..total` into consecutive ranges, whose lengths `len_at` gives from their starts.
fn divide(total: u32, len_at: impl Fn(u32) -> u32) -> impl Iterator<Item = Range<usize>> {
    let mut start = 0;
    std::iter::from_fn(move || {
        let end = (start < total).then(|| start.saturating_add(len_at(start)).min(total))?;
        Some(std::mem::replace(&mut start, end) as usize..end as usize)
    })
}

/// The batches of an attempt, which every member derives alike.
///
/// A tile's blocks are numbered `batch * blocks_per_batch + round`. Unless every round sends blocks,
/// that is just the batch's number.
pub(crate) struct Batches {
    batching: Batching,
    blocks_per_batch: u32,
    /// The most rounds that a batch has.
    pub(super) max_rounds: u32,
    /// The inputs, in the order of reading.
    order: Vec<u32>,
    /// The position in `order` at which each batch starts, and then the end of the last one.
    starts: Vec<u32>,
    /// For each input, the number of the blocks that it goes into.
    block_of_input: Vec<u32>,
    /// For each batch, the node whose local cache is the home of its first input. Empty if batches
    /// are not assigned by that.
    pub homes: Vec<NodeId>,
}

impl Batches {
    pub fn new(attempt: &Attempt) -> Self {
        let (task, batching) = (&attempt.task, attempt.sizing.batching);
        let homes_under = |placement: &CachePlacement| {
            let array = task.array_key();
            let inputs = (0..task.sub_shuffle.inputs()).map(|input| task.sub_shuffle.input(input));
            placement.homes(inputs.map(|input| array.chunk(&input)))
        };
        let home_of_input = attempt.local_cache.as_deref().map(homes_under);
        let mut order: Vec<u32> = (0..task.sub_shuffle.inputs()).collect();
        // Feedback is made from the first inputs, so they must be a random sample. Other exchanges
        // keep neighbours together, because a batch then overlaps few tiles and cells.
        if attempt.sizing.exchange.uses_feedback {
            let InputOrder { seed, grouped_by } = attempt.input_order();
            order = random_order(&task.sub_shuffle, seed);
            let homes = if grouped_by == attempt.local_cache {
                home_of_input.clone()
            } else {
                grouped_by.as_deref().map(homes_under)
            };
            if let Some(homes) = homes {
                order = group_by_home(&order, &homes, batching);
            }
        }
        let (Some(placement), Some(home_of_input)) = (&attempt.local_cache, home_of_input) else {
            return Self::in_order(order, batching);
        };
        let home = |batch: Range<usize>| {
            placement.nodes()[home_of_input[order[batch.start] as usize] as usize].peer.id
        };
        let homes = batching.batches_of(order.len() as u32).map(home).collect();
        Self { homes, ..Self::in_order(order, batching) }
    }

    /// Like [`Self::new`], on a compute thread if that has to hash every input.
    pub async fn compute(scope: &Scope, attempt: &Arc<Attempt>) -> Self {
        if attempt.local_cache.is_none() {
            return Self::new(attempt);
        }
        let attempt = attempt.clone();
        scope.blocking(move || Self::new(&attempt)).await
    }

    fn in_order(order: Vec<u32>, batching: Batching) -> Self {
        let ends = batching.batches_of(order.len() as u32).map(|batch| batch.end as u32);
        let starts: Vec<_> = [0].into_iter().chain(ends).collect();
        let (blocks_per_batch, mut block_of_input) =
            (batching.blocks_per_batch(), vec![0; order.len()]);
        let all = Self {
            batching,
            blocks_per_batch,
            max_rounds: batching.rounds_of(batching.max_inputs).count() as u32,
            order,
            starts,
            block_of_input: Vec::new(),
            homes: Vec::new(),
        };
        for batch in 0..all.starts.len() as u32 - 1 {
            for Round { number, positions } in all.rounds(batch) {
                for &input in &all.inputs(batch)[positions] {
                    block_of_input[input as usize] = all.block_of(batch, number);
                }
            }
        }
        Self { block_of_input, ..all }
    }

    /// The inputs of `batch`, or none if there is no such batch.
    pub fn inputs(&self, batch: u32) -> &[u32] {
        match self.starts.get(batch as usize..) {
            Some(&[start, end, ..]) => &self.order[start as usize..end as usize],
            _ => &[],
        }
    }

    /// The rounds of `batch`, in order.
    pub fn rounds(&self, batch: u32) -> impl Iterator<Item = Round> {
        let rounds = self.batching.rounds_of(self.inputs(batch).len() as u32).zip(0..);
        rounds.map(|(positions, number)| Round { number, positions })
    }

    pub(super) fn count(&self) -> u32 {
        self.starts.len() as u32 - 1
    }

    /// The numbers that the blocks of `batch` can have.
    pub fn blocks_of(&self, batch: u32) -> Range<u32> {
        batch * self.blocks_per_batch..(batch + 1) * self.blocks_per_batch
    }

    /// The number of the blocks that the inputs of this `round` of `batch` go into.
    pub fn block_of(&self, batch: u32, round: u32) -> u32 {
        batch * self.blocks_per_batch + round.min(self.blocks_per_batch - 1)
    }

    /// The batch that sends the blocks with this number.
    pub fn of_block(&self, block: u32) -> u32 {
        block / self.blocks_per_batch
    }

    /// The numbers of all the blocks that `tile` must get.
    pub fn expected_blocks(&self, sub_shuffle: &SubShuffle, tile: u32) -> BlockSet {
        sub_shuffle.inputs_of(tile).map(|input| self.block_of_input[input as usize]).collect()
    }
}

/// The inputs of `sub_shuffle`, with its steps in a random order. A *step* is the consecutive inputs that
/// differ only along kept axes. Each cell still gets a random sample, and the inner chunks of a shard can
/// be fetched together (journal 4111).
fn random_order(sub_shuffle: &SubShuffle, seed: u64) -> Vec<u32> {
    let (inputs, groups) = (sub_shuffle.inputs(), sub_shuffle.tile(0).groups);
    let leading_axes =
        groups.iter().rposition(Option::is_some).map_or(groups.len(), |last| last + 1);
    let step_of = |input| sub_shuffle.input(input).index.into_iter().take(leading_axes);
    let len = (1..inputs).find(|&input| step_of(input).ne(step_of(0))).unwrap_or(1);
    let mut starts: Vec<_> = (0..inputs).step_by(len as usize).collect();
    starts.shuffle(&mut Xoshiro256PlusPlus::seed_from_u64(seed));
    starts.into_iter().flat_map(|start| start..inputs.min(start.saturating_add(len))).collect()
}

/// Rearranges a random `order` so that the inputs of a batch have one home, as far as they last.
/// The homes take turns. A home is a hash of the input, so the first inputs are still a random sample.
fn group_by_home(order: &[u32], home_of_input: &[u32], batching: Batching) -> Vec<u32> {
    let homes = home_of_input.iter().max().map_or(0, |&last| last as usize + 1);
    let mut of_home = vec![Vec::new(); homes];
    for &input in order {
        of_home[home_of_input[input as usize] as usize].push(input);
    }
    // Each home with the number of its inputs that are taken, by the share that this is of them all.
    let mut turns: BinaryHeap<_> = (0..homes).map(|home| Reverse((0, home, 0))).collect();
    let mut grouped = Vec::with_capacity(order.len());
    for batch in batching.batches_of(order.len() as u32) {
        while grouped.len() < batch.end
            && let Some(Reverse((_, home, taken))) = turns.pop()
        {
            let inputs = &of_home[home];
            let end = inputs.len().min(taken + batch.end - grouped.len());
            grouped.extend(&inputs[taken..end]);
            if end < inputs.len() {
                turns.push(Reverse(((end << 24) / inputs.len(), home, end)));
            }
        }
    }
    grouped
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batches_grow_and_shrink_and_leave_nothing_out() {
        let (ramps_up, rounds) = (true, Rounds::One);
        let batching =
            Batching { min_inputs: 1, max_inputs: 4, batches_in_flight: 2, ramps_up, rounds };
        let ends: Vec<_> = batching.batches_of(30).map(|batch| batch.end).collect();
        assert_eq!(ends, [1, 2, 3, 4, 5, 6, 7, 8, 10, 12, 15, 18, 22, 26, 28, 29, 30]);
    }

    #[test]
    fn grouping_keeps_every_input_and_gives_most_batches_one_home() {
        let (ramps_up, rounds) = (true, Rounds::One);
        let batching =
            Batching { min_inputs: 1, max_inputs: 20, batches_in_flight: 8, ramps_up, rounds };
        let order: Vec<u32> = (0..1000).collect();
        let home_of_input: Vec<_> =
            order.iter().map(|input| [0, 1, 1, 3, 4][*input as usize % 5]).collect();
        let mut grouped = group_by_home(&order, &home_of_input, batching);
        let home = |input: &u32| home_of_input[*input as usize];
        let is_mixed = |batch: &Range<usize>| {
            grouped[batch.clone()].iter().any(|input| home(input) != home(&grouped[batch.start]))
        };
        assert!(batching.batches_of(1000).filter(is_mixed).count() < 4);
        grouped.sort_unstable();
        assert_eq!(grouped, order);
    }

    #[test]
    fn each_round_that_sends_blocks_has_a_number_of_its_own() {
        let blocks = |rounds| {
            let batching = Batching {
                min_inputs: 10,
                max_inputs: 10,
                batches_in_flight: 2,
                ramps_up: false,
                rounds,
            };
            let batches = Batches::in_order((0..15).collect(), batching);
            assert!((0..15).all(|input| batches.inputs(input / 10).contains(&input)));
            batches.block_of_input
        };
        let each = blocks(Rounds::SendEach { min_inputs: 1, max_inputs: 3 });
        assert_eq!(each, [0, 1, 2, 3, 4, 5, 6, 7, 8, 8, 9, 10, 11, 12, 13]);
        assert_eq!(blocks(Rounds::SendLast { inputs: 3 }), [&[0; 10][..], &[1; 5]].concat());
    }
}
