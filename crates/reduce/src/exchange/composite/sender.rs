//! The reader's half of a composite exchange.

use std::sync::Arc;

use super::{CompositeExchange, SHARED_PART};
use crate::exchange::container::ContainerWriter;
use crate::{
    BlockInputs, BlockSender, WrittenBlock, aggregate::PartialAggregate,
    block::writer::OUTPUT_FITS, layout::cells::Cells,
};

pub(super) struct CompositeSender {
    exchange: Arc<CompositeExchange>,
    cells: Cells,
    /// The accumulators, if readers aggregate.
    partial: Option<PartialAggregate>,
}

impl CompositeSender {
    pub fn new(exchange: Arc<CompositeExchange>, cells: Cells) -> Self {
        let aggregation =
            exchange.aggregation.as_ref().filter(|aggregation| aggregation.at_readers);
        let partial = aggregation.map(|aggregation| aggregation.partial(cells.clone()));
        Self { exchange, cells, partial }
    }

    /// Writes a filtered part for each group of quantiles. `None` if there is no usable feedback,
    /// or if the parts together are longer than the values, as when most of those are missing.
    fn write_filtered(
        &self,
        round: &BlockInputs,
        scratch: &mut [u8],
        container: &mut ContainerWriter,
    ) -> Option<WrittenBlock> {
        let (cells, mut message) = (&self.cells, round.feedback?);
        let (first, others) = self.exchange.order_statistics.split_first()?;
        let own = message.split_off(..first.message_bytes(cells))?;
        let written = first.write_filtered(cells, round, own, scratch, container.rest())?;
        container.close_part(1, written.len);
        let max_len = written.elements as usize * first.decoder.element_bytes();
        for (index, child) in (2..).zip(others) {
            let own = message.split_off(..child.message_bytes(cells))?;
            let (bounds, part) = scratch.split_at_mut_checked(child.state_bytes(cells))?;
            let len = child.write_filtered(cells, round, own, bounds, part)?.len;
            if container.len + len > max_len {
                return None;
            }
            container.copy_part(index, &part[..len])?;
        }
        Some(written)
    }
}

impl BlockSender for CompositeSender {
    fn write(&mut self, round: &BlockInputs, scratch: &mut [u8], out: &mut [u8]) -> WrittenBlock {
        let CompositeExchange { format, order_statistics, aggregation, .. } = &*self.exchange;
        let mut container = format.writer(out).expect(OUTPUT_FITS);
        let filtered = self.write_filtered(round, scratch, &mut container);
        let written = if let Some(written) = filtered {
            written
        } else {
            container = format.writer(out).expect(OUTPUT_FITS);
            let written = match aggregation.as_ref().filter(|aggregation| !aggregation.at_readers) {
                Some(aggregation) => aggregation.write_plain(&self.cells, round, container.rest()),
                None => order_statistics[0].write_plain(&self.cells, round, container.rest()),
            };
            container.close_part(SHARED_PART, written.len);
            written
        };
        if let Some(partial) = &mut self.partial
            && let Some(part) = partial.write_if_due(round, container.rest())
        {
            container.close_part(self.exchange.aggregation_part(), part.len);
        }
        WrittenBlock { len: container.len, ..written }
    }
}
