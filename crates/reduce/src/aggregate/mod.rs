//! Partial aggregation: reductions that keep a small, mergeable state for each cell.
//!
//! ```text
//!   reader   input chunks ► presum ► PartialAggregate ► pages of columns ─┐
//!   owner    result chunks ◄ finish ◄ Accumulators ◄ merge ◄──────────────┘
//! ```
//!
//! A reader with little memory keeps its state packed, and flushes what does not fit. Where partial
//! aggregates would save too little, it sends the values, and the owner adds those to the same
//! accumulators. No state is ever rounded, so the result is the same.

// `&` and `|` on booleans keep the inner loops free of branches, so that they are vectorised.
#![allow(clippy::needless_bitwise_bool)]

mod accumulator;
mod add;
pub(crate) mod column;
mod direct;
mod exchange;
mod page;
mod presum;
mod sender;
mod state;
mod superaccumulator;

use gridshift_grid::Tile;

use self::{accumulator::BAD_STATE, column::PAGE_CELLS, state::DecodeBuffer};
pub(crate) use self::{
    accumulator::{Accumulator, AccumulatorArgs, CellBytes, Scalar, Values},
    direct::DirectAggregation,
    exchange::PartialAggregation,
    sender::PartialAggregate,
    state::Accumulators,
    superaccumulator::{ExactSum, NarrowSum, Superaccumulators},
};
use crate::{
    Error, Reduction, block::check::CheckedBlocks, layout::cells::Cells,
    values::decode::ValueDecoder,
};

/// What the structures of one accumulator take, apart from its cells.
const ACCUMULATOR_OVERHEAD_BYTES: usize = 1024;

/// Zeros that have been written. Fresh pages that are read before they are written, as sums are,
/// fault twice: the second time to copy the kernel's page of zeros, which stops all threads.
fn zeros<T: Clone + Default>(len: usize) -> Vec<T> {
    let mut zeros = Vec::with_capacity(len);
    zeros.resize(len, std::hint::black_box(T::default()));
    zeros
}

/// The reductions of a request that have accumulators.
#[derive(Clone, Debug, Default)]
pub(crate) struct Aggregates {
    /// Each with the index of its output array. There may be none: valid values are always counted.
    pub each: Vec<(usize, Reduction)>,
    /// Their [groups](Reduction::for_each_group), if they have any. Each is a layer of cells.
    pub groups: Option<u64>,
}

impl Aggregates {
    /// A new accumulator of each reduction that no earlier one serves.
    fn accumulators(&self, decoder: &ValueDecoder, cells: usize) -> Vec<Box<dyn Accumulator>> {
        let mut each = Vec::<Box<dyn Accumulator>>::new();
        for (_, reduction) in &self.each {
            if !each.iter().any(|earlier| earlier.also_serves(reduction)) {
                each.push(
                    reduction
                        .accumulator(decoder, cells)
                        .expect("only partial aggregates are listed"),
                );
            }
        }
        each
    }

    /// The number of variables that each input chunk must hold.
    fn inputs(&self) -> usize {
        let variables = self.each.iter().map(|(_, reduction)| reduction.spec().inputs);
        variables.max().unwrap_or(1) + usize::from(self.groups.is_some())
    }

    /// The cells of `tile`, in a layer for each group.
    fn cells(&self, tile: &Tile) -> Cells {
        Cells::new(tile).in_layers(self.groups.unwrap_or(1) as usize)
    }

    /// Whether a reduction needs each value's position along the reduced axis.
    pub fn use_positions(&self) -> bool {
        self.each.iter().any(|(_, reduction)| reduction.spec().uses_position)
    }

    /// The size of one cell, with its count and all its accumulators.
    pub fn cell_bytes(&self, decoder: &ValueDecoder) -> CellBytes {
        Accumulators::cell_bytes(&self.accumulators(decoder, 0))
    }

    /// The most memory that the accumulators of so many `cells` take.
    pub fn memory_bytes(&self, decoder: &ValueDecoder, cells: usize) -> usize {
        let cell_bytes = self.cell_bytes(decoder);
        let page_bytes = cells.min(PAGE_CELLS) * cell_bytes.encoded;
        // One input is decoded on the stack.
        let decode_bytes =
            if self.inputs() > 1 { self.inputs() * size_of::<DecodeBuffer>() } else { 0 };
        (self.each.len() + 1) * ACCUMULATOR_OVERHEAD_BYTES
            + decode_bytes
            + page_bytes
            + cells * cell_bytes.memory
    }

    /// Aggregates all blocks, for as many cells at a time as `room_bytes` hold, and shows the
    /// accumulators of each such slab of cells to `visit`.
    pub fn for_each_slab(
        &self,
        decoder: &ValueDecoder,
        cells: &Cells,
        checked: &mut CheckedBlocks,
        room_bytes: usize,
        mut visit: impl FnMut(&Accumulators) -> Result<(), Error>,
    ) -> Result<(), Error> {
        // A slab is whole pages, and has at least one.
        let spare_bytes = room_bytes.saturating_sub(self.memory_bytes(decoder, PAGE_CELLS));
        let pages = 1 + spare_bytes / (PAGE_CELLS * self.cell_bytes(decoder).memory);
        let fits = self.memory_bytes(decoder, cells.count) <= room_bytes;
        for range in cells.slabs(if fits { cells.count.max(1) } else { pages * PAGE_CELLS }) {
            let mut slab = Accumulators::new(self, decoder, cells, range);
            checked.pass(|blocks| {
                blocks.iter().try_for_each(|block| slab.add_block(decoder, cells, block))
            })?;
            visit(&slab)?;
        }
        Ok(())
    }
}
