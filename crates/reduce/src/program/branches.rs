//! Several aggregations of one read, each over its own grouping: a yearly mean beside a monthly
//! maximum. A block has a part for each, which is the block that the aggregation would send alone.
//!
//! Either all send partial aggregates, or all send values. None gets feedback.

use std::sync::Arc;

use gridshift_grid::{Encoding, Tile};

use super::Aggregation;
use crate::{
    BlockCodec, BlockInputs, BlockReceiver, BlockSender, BlockSet, Chunk, Error, Exchange,
    ExchangeOptions, Feedback, PartialCosts, Received, TileCosts, TileCounts, WrittenBlock,
    block::{bitpack::BitPacking, writer::OUTPUT_FITS},
    exchange::container::ContainerFormat,
    values::decode::ValueDecoder,
};

#[derive(Debug)]
pub(super) struct Branches {
    each: Vec<Branch>,
    format: ContainerFormat,
}

#[derive(Debug)]
struct Branch {
    exchange: Arc<dyn Exchange>,
    grouping: usize,
    /// The number of arrays that the branch writes.
    arrays: usize,
}

impl Branches {
    pub fn new(branches: &[Aggregation], encoding: &Encoding, options: ExchangeOptions) -> Self {
        let mut reductions = branches.iter().flat_map(|branch| &branch.reductions);
        let needs_values = reductions.any(|reduction| reduction.spec().is_order_statistic());
        let aggregates_at_readers = options.aggregates_at_readers && !needs_values;
        let options = ExchangeOptions { aggregates_at_readers, uses_feedback: false, ..options };
        let branch = |aggregation: &Aggregation| Branch {
            exchange: aggregation.exchange(encoding, options),
            grouping: aggregation.grouping,
            arrays: aggregation.arrays(encoding).len(),
        };
        let codec = BitPacking(ValueDecoder::new(encoding, false));
        let format = ContainerFormat { parts: branches.len(), codec };
        Self { each: branches.iter().map(branch).collect(), format }
    }
}

impl Exchange for Branches {
    fn name(&self) -> String {
        self.each.iter().map(|branch| branch.exchange.name()).collect::<Vec<_>>().join(" + ")
    }

    fn costs(&self, tile: &Tile) -> TileCosts {
        let costs = |branch: &Branch| branch.exchange.costs(tile.grouping(branch.grouping));
        let each: Vec<_> = self.each.iter().map(costs).collect();
        let table_bytes = self.format.table_bytes() as u64;
        let values = each.iter().filter_map(|costs| costs.values).reduce(|a, b| a + b);
        let partial = each.iter().filter_map(|costs| costs.partial).reduce(|a, b| a + b);
        TileCosts {
            values: values.map(|sum| sum.plus(table_bytes)),
            partial: partial
                .map(|sum| PartialCosts { block_bytes: sum.block_bytes + table_bytes, ..sum }),
            ..TileCosts::at_owner(&each, table_bytes)
        }
    }

    fn codec(&self) -> &dyn BlockCodec {
        &self.format
    }

    fn sender(self: Arc<Self>, tile: &Tile) -> Box<dyn BlockSender> {
        let sender =
            |branch: &Branch| branch.exchange.clone().sender(tile.grouping(branch.grouping));
        Box::new(Senders { each: self.each.iter().map(sender).collect(), branches: self })
    }

    fn receiver(&self, tile: &Tile) -> Box<dyn BlockReceiver + '_> {
        let each = self.each.iter();
        let each = each.map(|branch| branch.exchange.receiver(tile.grouping(branch.grouping)));
        Box::new(Receivers { each: each.collect(), branches: self })
    }
}

struct Senders {
    branches: Arc<Branches>,
    each: Vec<Box<dyn BlockSender>>,
}

impl BlockSender for Senders {
    fn add(&mut self, chunks: &[Chunk]) {
        self.each.iter_mut().for_each(|sender| sender.add(chunks));
    }

    fn write(&mut self, round: &BlockInputs, scratch: &mut [u8], out: &mut [u8]) -> WrittenBlock {
        let mut container = self.branches.format.writer(out).expect(OUTPUT_FITS);
        let mut counted = WrittenBlock { len: 0, elements: 0, valid: 0 };
        for (index, sender) in self.each.iter_mut().enumerate() {
            counted = sender.write(round, scratch, container.rest());
            container.close_part(index, counted.len);
        }
        WrittenBlock { len: container.len, ..counted }
    }
}

struct Receivers<'a> {
    branches: &'a Branches,
    each: Vec<Box<dyn BlockReceiver + 'a>>,
}

impl BlockReceiver for Receivers<'_> {
    fn compact(
        &self,
        blocks: &[&[u8]],
        _: Option<&Feedback>,
        work_bytes: u64,
        out: &mut [u8],
    ) -> Result<usize, Error> {
        let format = &self.branches.format;
        let mut container = format.writer(out).ok_or(Error::CannotCompact)?;
        for (index, receiver) in self.each.iter().enumerate() {
            let parts = blocks.iter().map(|block| Ok(format.parse(block)?[index]));
            let parts = parts.collect::<Result<Vec<_>, Error>>()?;
            let len = receiver.compact(&parts, None, work_bytes, container.rest())?;
            container.close_part(index, len);
        }
        Ok(container.len)
    }

    fn finish(
        &self,
        Received { mut blocks, work_bytes, .. }: Received,
        expected: &BlockSet,
        mut out: &mut [&mut [u8]],
    ) -> Result<TileCounts, Error> {
        let (Branches { each, format }, mut counts) = (self.branches, Vec::new());
        for (index, (receiver, branch)) in self.each.iter().zip(each).enumerate() {
            let own = out.split_off_mut(..branch.arrays).expect("each array has a chunk");
            counts.push(blocks.with_parts(
                |block| Ok(Some(format.parse(block)?[index])),
                |blocks| {
                    receiver.finish(Received { blocks, feedback: None, work_bytes }, expected, own)
                },
            )?);
        }
        if counts.iter().any(|own| *own != counts[0]) {
            return Err(Error::Malformed("its parts disagree about the valid values"));
        }
        Ok(counts[0])
    }
}
