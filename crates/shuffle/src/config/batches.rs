//! The inputs of a sub-shuffle, dealt into batches.
//!
//! ```text
//!   ▁▁▂▂▃▄▅▆██████████████████▆▄▂▁    inputs in a batch, from first to last
//! ```
//!
//! Large batches make full frames, and a network charges for each frame. But whatever is in flight
//! when cut-offs are made travels without them, and the slowest of the last batches keeps everyone
//! waiting. So batches start small if readers sieve, and always end small.

use gridshift_plan::SubShuffle;
use gridshift_reduce::BatchSet;
use rand::{SeedableRng, rngs::Xoshiro256PlusPlus, seq::SliceRandom};
use serde::{Deserialize, Serialize};

use crate::Attempt;

/// How many inputs each batch has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Batching {
    /// In the first and the last batches.
    pub least: u32,
    /// In those between.
    pub most: u32,
    /// Batches in flight in the whole gang.
    pub batches_in_flight: u32,
    /// Whether the first batches are small.
    pub ramps_up: bool,
}

impl Batching {
    /// Where each batch of so many `inputs` ends.
    fn ends(self, inputs: u32) -> impl Iterator<Item = u32> {
        let next = move |&start: &u32| {
            let before = if self.ramps_up { start } else { u32::MAX };
            let size =
                (before.min(inputs - start) / self.batches_in_flight).clamp(self.least, self.most);
            (start < inputs).then(|| start.saturating_add(size).min(inputs))
        };
        std::iter::successors(next(&0), next)
    }

    pub(crate) fn batches(self, inputs: u32) -> u32 {
        self.ends(inputs).count() as u32
    }
}

/// A partition of the inputs that every node of an attempt derives alike.
pub(crate) struct Batches {
    /// The inputs, in the order of reading.
    order: Vec<u32>,
    /// Where each batch starts in `order`, and where the last one ends.
    bounds: Vec<u32>,
    /// For each input.
    batch_of: Vec<u32>,
}

impl Batches {
    pub fn new(attempt: &Attempt) -> Self {
        let inputs = attempt.task.sub_shuffle.inputs();
        let mut order: Vec<u32> = (0..inputs).collect();
        if attempt.sizing.sieve {
            // Cut-offs rest on the first inputs being a fair sample, whatever the data.
            order.shuffle(&mut Xoshiro256PlusPlus::seed_from_u64(attempt.id.0));
        }
        let bounds: Vec<u32> =
            [0].into_iter().chain(attempt.sizing.batching.ends(inputs)).collect();
        let mut batch_of = vec![0; order.len()];
        for (batch, &[start, end]) in bounds.array_windows().enumerate() {
            for &input in &order[start as usize..end as usize] {
                batch_of[input as usize] = batch as u32;
            }
        }
        Self { order, bounds, batch_of }
    }

    pub fn inputs(&self, batch: u32) -> &[u32] {
        let bounds = self.bounds.array_windows().nth(batch as usize);
        bounds.map_or(&[], |&[start, end]| &self.order[start as usize..end as usize])
    }

    /// The batch that has `input`, if there is such an input.
    pub fn of(&self, input: u32) -> Option<u32> {
        self.batch_of.get(input as usize).copied()
    }

    /// The batches that owe `tile` a block.
    pub fn owing(&self, sub_shuffle: &SubShuffle, tile: u32) -> BatchSet {
        sub_shuffle.inputs_of(tile).map(|input| self.batch_of[input as usize]).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batches_grow_and_shrink_and_leave_nothing_out() {
        let ends = Batching { least: 1, most: 4, batches_in_flight: 2, ramps_up: true }.ends(30);
        assert_eq!(ends.collect::<Vec<_>>(), [1, 2, 3, 4, 6, 9, 13, 17, 21, 25, 27, 28, 29, 30]);
    }
}
