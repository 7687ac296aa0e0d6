//! Which input chunks a batch reads, and which part of them it needs.

use gridshift_grid::{Input, Region};

use crate::worker::AttemptContext;

/// The inputs of one batch. They are read in *rounds* of as many as fit in memory, and unless the
/// batch is folded one round reads them all.
pub(super) struct BatchInputs {
    /// Their numbers in the sub-shuffle.
    pub numbers: Vec<u32>,
    /// No element outside this region is used.
    pub wanted: Region,
    /// In a repair, a source may fetch only the part of a chunk that holds what is wanted.
    pub is_repair: bool,
    pub inputs_a_round: usize,
}

impl BatchInputs {
    pub fn rounds(&self) -> usize {
        self.numbers.len().div_ceil(self.inputs_a_round)
    }

    pub fn numbers_in(&self, round: usize) -> &[u32] {
        self.numbers.chunks(self.inputs_a_round).nth(round).unwrap_or_default()
    }

    pub fn round(&self, context: &AttemptContext, round: usize) -> Vec<Input> {
        let input = |&number| {
            let input = context.sub_shuffle().input(number);
            if self.is_repair { context.source.narrow(input, &self.wanted) } else { input }
        };
        self.numbers_in(round).iter().map(input).collect()
    }
}
