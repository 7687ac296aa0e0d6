//! A composite exchange: one read of the input feeds several *child* exchanges. Those are groups of
//! quantiles, each with its own bounds, and partial aggregates (journal 064).
//!
//! ```text
//!                 part 0         part 1      part 2      last part
//!   first round   every value                                            no bounds yet
//!   later round                  near p10    near p90
//!   last round                   near p10    near p90    accumulators    of all the batch's rounds
//! ```
//!
//! A block is a container with a part for each child, in that child's own format. Unfiltered
//! values are the same for all children, so they are sent once, as part 0. Each child checks by
//! itself that it has seen every element exactly once.

mod receiver;
mod sender;

use std::sync::Arc;

use gridshift_grid::Tile;

use self::sender::CompositeSender;
use super::{ForTile, container::ContainerFormat, outputs::Outputs};
use crate::{
    BlockCodec, BlockReceiver, BlockSender, Exchange, ExchangeOptions, FeedbackCosts, LinearBytes,
    MAX_BLOCKS_PER_BATCH, PartialCosts, TileCosts,
    aggregate::PartialAggregation,
    block::{NUMBER_WORD_BYTES, bitpack::BitPacking},
    layout::cells::Cells,
    quantile::{OrderStatistics, schedule},
};

/// The index of the part that holds unfiltered values. Child `n` has part `n + 1`.
const SHARED_PART: usize = 0;
/// The most words in the set of the numbers of one batch's blocks.
const MAX_NUMBER_WORDS: u64 = MAX_BLOCKS_PER_BATCH as u64 / 64 + 1;

#[derive(Debug)]
pub(super) struct CompositeExchange {
    /// A child exchange for each group of quantiles that share bounds. There is at least one.
    order_statistics: Vec<OrderStatistics>,
    /// The last child, if the request has reductions with accumulators.
    aggregation: Option<PartialAggregation>,
    format: ContainerFormat,
    outputs: Outputs,
    options: ExchangeOptions,
}

impl CompositeExchange {
    pub fn new(
        order_statistics: Vec<OrderStatistics>,
        aggregation: Option<PartialAggregation>,
        outputs: Outputs,
        options: ExchangeOptions,
    ) -> Self {
        let parts = 1 + order_statistics.len() + usize::from(aggregation.is_some());
        let format =
            ContainerFormat { parts, codec: BitPacking(order_statistics[0].decoder.clone()) };
        Self { order_statistics, aggregation, format, outputs, options }
    }

    /// The index of the aggregation's part.
    fn aggregation_part(&self) -> usize {
        1 + self.order_statistics.len()
    }

    /// The sum of the children's feedback costs, given the largest block of `values` of any of them.
    fn feedback_costs(&self, each: &[TileCosts], values: LinearBytes) -> Option<FeedbackCosts> {
        let sum = each.iter().filter_map(|costs| costs.feedback).reduce(|a, b| FeedbackCosts {
            state_bytes: a.state_bytes + b.state_bytes,
            message_bytes: a.message_bytes + b.message_bytes,
            scratch: LinearBytes::fixed(a.scratch.fixed_bytes.max(b.scratch.fixed_bytes)),
            expected_share_sent: (a.expected_share_sent + b.expected_share_sent).min(1.0),
            min_pruned_bytes: a.min_pruned_bytes + b.min_pruned_bytes,
            margin_bytes: a.margin_bytes + b.margin_bytes,
        })?;
        // Every child but the first is filtered into scratch space, since it may not fit the block.
        let scratch = match self.order_statistics.len() {
            1 => sum.scratch,
            _ => values.plus(sum.scratch.fixed_bytes),
        };
        Some(FeedbackCosts { scratch, ..sum })
    }
}

impl Exchange for CompositeExchange {
    fn name(&self) -> String {
        let names = self.order_statistics.iter().map(Exchange::name);
        names.chain(self.aggregation.iter().map(Exchange::name)).collect::<Vec<_>>().join(" + ")
    }

    fn costs(&self, tile: &Tile) -> TileCosts {
        let (cells, table_bytes) = (Cells::new(tile), self.format.table_bytes() as u64);
        let aggregation = self
            .aggregation
            .iter()
            .map(|aggregation| aggregation.costs_of(&cells, MAX_NUMBER_WORDS));
        let each: Vec<_> = self
            .order_statistics
            .iter()
            .map(|statistics| statistics.costs_of(&cells))
            .chain(aggregation)
            .collect();
        // Filtered parts are sent only if together they are no longer than the unfiltered one.
        let values = each.iter().filter_map(|costs| costs.values);
        let values = values.max_by_key(|costs| costs.per_64_elements_bytes).unwrap_or_default();
        // The sender also keeps the numbers of its blocks, in a tree whose nodes may be half empty.
        let numbers_bytes = 2 * MAX_NUMBER_WORDS * NUMBER_WORD_BYTES as u64;
        let partial = each.iter().find_map(|costs| costs.partial);
        TileCosts {
            values: Some(values.plus(table_bytes)),
            partial: partial.map(|partial| PartialCosts {
                memory_bytes: partial.memory_bytes + numbers_bytes,
                ..partial
            }),
            feedback: self.feedback_costs(&each, values),
            ..TileCosts::at_owner(&each, table_bytes)
        }
    }

    fn feedback_schedule(&self, tile: &Tile, draws: u64) -> Vec<f64> {
        schedule::sample_shares(&self.order_statistics, &Cells::new(tile), draws, self.options)
    }

    fn codec(&self) -> &dyn BlockCodec {
        &self.format
    }

    fn sender(self: Arc<Self>, tile: &Tile) -> Box<dyn BlockSender> {
        Box::new(CompositeSender::new(self, Cells::new(tile)))
    }

    fn receiver(&self, tile: &Tile) -> Box<dyn BlockReceiver + '_> {
        ForTile::boxed(self, tile)
    }
}
