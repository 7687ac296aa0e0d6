//! Choosing the exchange for a request's reductions.

use std::sync::Arc;

use gridshift_grid::Encoding;
use serde::{Deserialize, Serialize};

use super::{Exchange, composite::CompositeExchange, outputs::Outputs};
use crate::{
    InstructionSet, MinCount, Reduction,
    aggregate::{Aggregates, PartialAggregation},
    gather::Gather,
    output_arrays,
    quantile::{OrderStatistics, Quantiles, Statistic},
    registry::Algorithm,
    values::decode::ValueDecoder,
};

/// The physical choices that select among the exchanges of one [`Computation`]. They change what
/// is sent, and never the result. All readers and owners of an attempt must use the same ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExchangeOptions {
    /// Whether readers may keep partial results for all tiles in memory.
    pub aggregates_at_readers: bool,
    /// The memory for those partial results, in millionths of their expected size in a block. They
    /// are then kept packed, and what does not fit is flushed. `None` reserves enough for any values.
    pub partial_memory_ppm: Option<u32>,
    /// Whether owners may send feedback to readers.
    pub uses_feedback: bool,
    /// Whether blocks stay in the memory of one node, so that processor time counts for more than bytes.
    pub has_cheap_bytes: bool,
    /// The number of readers, each of which is sent all feedback.
    pub readers: u32,
}

/// What is computed from one variable: everything that decides the result.
#[derive(Clone, Copy, Debug)]
pub struct Computation<'a> {
    /// How stored bits become values.
    pub encoding: &'a Encoding,
    /// The reductions. With none, the variable is rechunked.
    pub reductions: &'a [Reduction],
    /// How many valid values a cell needs to have a result.
    pub min_count: MinCount,
    /// The vector instructions to use. Tests and benchmarks choose other than the best.
    pub instruction_set: InstructionSet,
}

impl<'a> Computation<'a> {
    /// A computation with the default minimum count, on the best instruction set.
    pub fn new(encoding: &'a Encoding, reductions: &'a [Reduction]) -> Self {
        Self {
            encoding,
            reductions,
            min_count: MinCount::default(),
            instruction_set: InstructionSet::best(),
        }
    }

    /// The exchange that sends least within `options`. Its costs show which of them it uses.
    pub fn exchange(&self, options: ExchangeOptions) -> Arc<dyn Exchange> {
        let outputs = Outputs {
            arrays: output_arrays(self.reductions, self.encoding),
            min_count: self.min_count,
            date_ranges: (self.reductions.iter())
                .filter(|reduction| reduction.spec().result.keeps_units())
                .filter_map(|reduction| Some((reduction.name(), self.encoding.date_range?)))
                .collect(),
        };
        if self.reductions.is_empty() {
            return Arc::new(Gather::new(self.decoder(false), outputs));
        }
        let (mut groups, aggregates) = self.split(options);
        let has_aggregates = !aggregates.each.is_empty();
        let aggregation = |at_readers| {
            let (decoder, memory_ppm) = (self.decoder(false), options.partial_memory_ppm);
            PartialAggregation::new(aggregates, decoder, outputs.clone(), at_readers, memory_ppm)
        };
        if groups.is_empty() {
            return Arc::new(aggregation(options.aggregates_at_readers));
        }
        if has_aggregates && options.uses_feedback && !options.aggregates_at_readers {
            // The owners aggregate, so they need every value, and nothing can be filtered out.
            return self.exchange(ExchangeOptions { uses_feedback: false, ..options });
        }
        let order_statistics = |quantiles: Quantiles| {
            let decoder = self.decoder(quantiles.are_low);
            OrderStatistics::new(quantiles, decoder, outputs.clone(), options)
        };
        if groups.len() == 1 && !has_aggregates {
            return Arc::new(order_statistics(groups.remove(0)));
        }
        // Without feedback every value is sent anyway, so partial aggregates would only add to that.
        let aggregation = has_aggregates.then(|| aggregation(options.uses_feedback));
        let groups = groups.into_iter().map(order_statistics).collect();
        Arc::new(CompositeExchange::new(groups, aggregation, outputs, options))
    }

    /// Splits the reductions into groups of quantiles that share bounds, and those that have
    /// accumulators.
    fn split(&self, options: ExchangeOptions) -> (Vec<Quantiles>, Aggregates) {
        let (mut accumulated, mut statistics) = (Vec::new(), Vec::new());
        let algorithms =
            self.reductions.iter().map(|reduction| (reduction, &reduction.spec().algorithm));
        let with_arrays =
            algorithms.filter(|(_, algorithm)| !matches!(algorithm, Algorithm::Count));
        for (array, (reduction, algorithm)) in with_arrays.enumerate() {
            if let Algorithm::OrderStatistics(levels_and_estimator) = algorithm {
                let (levels, estimator) = levels_and_estimator(reduction);
                statistics.extend(Statistic::each(array, levels, estimator));
            } else {
                accumulated.push((array, reduction.clone()));
            }
        }
        let mut groups = Quantiles::groups(statistics, options);
        // An extreme can be selected with the quantiles next to it, but that costs them their upper
        // bound. So if readers aggregate anyway, it is better left to an accumulator.
        if !(options.aggregates_at_readers && options.uses_feedback) {
            let decoder = self.decoder(false);
            accumulated.retain(|(array, reduction)| {
                match reduction
                    .accumulator(&decoder, 0)
                    .and_then(|accumulator| accumulator.as_quantile())
                {
                    Some(0.0) => !groups.first_mut().is_some_and(|low| low.add_minimum(*array)),
                    Some(1.0) => !groups.last_mut().is_some_and(|high| high.add_maximum(*array)),
                    _ => true,
                }
            });
        }
        (groups, Aggregates { each: accumulated, groups: self.reductions[0].groups() })
    }

    /// With `descending`, greater keys stand for smaller values.
    fn decoder(&self, descending: bool) -> ValueDecoder {
        let mut decoder = ValueDecoder::new(self.encoding, descending);
        decoder.isa = self.instruction_set;
        decoder
    }
}
