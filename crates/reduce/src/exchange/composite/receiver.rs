//! The owner's half of a composite exchange. Each child sees only its own parts of the blocks.

use super::{CompositeExchange, SHARED_PART};
use crate::{
    BlockReceiver, BlockSet, Blocks, Error, Feedback, Received, TileCounts,
    exchange::{ForTile, container::ContainerWriter},
    quantile::{KnownBounds, OrderStatistics},
};

impl CompositeExchange {
    /// What the child with part `index` reads of `block`: its own part, or else the shared values.
    fn part_of<'a>(&self, block: &'a [u8], index: usize) -> Result<Option<&'a [u8]>, Error> {
        let parts = self.format.parse(block)?;
        // Accumulators from a reader already include the shared values of their batch.
        let ignores_shared = index == self.aggregation_part()
            && self.aggregation.as_ref().is_some_and(|aggregation| aggregation.at_readers);
        let shared = if ignores_shared { &[] } else { parts[SHARED_PART] };
        Ok([parts[index], shared].into_iter().find(|part| !part.is_empty()))
    }

    fn parts_of<'a>(&self, blocks: &[&'a [u8]], index: usize) -> Result<Vec<&'a [u8]>, Error> {
        let mut parts = Vec::with_capacity(blocks.len());
        for block in blocks {
            parts.extend(self.part_of(block, index)?);
        }
        Ok(parts)
    }

    /// Calls `work` with what the child with part `index` reads of all `blocks`.
    fn with_parts<T>(
        &self,
        blocks: &mut Blocks,
        index: usize,
        work: impl FnOnce(Blocks) -> Result<T, Error>,
    ) -> Result<T, Error> {
        blocks.with_parts(|block| self.part_of(block, index), work)
    }
}

/// A group of quantiles, the index of its part, and its last bounds.
type QuantileChild<'a> = (&'a OrderStatistics, usize, KnownBounds<'a>);

impl ForTile<&CompositeExchange> {
    /// Pairs each group of quantiles with its share of `feedback`.
    fn quantile_children<'a>(
        &'a self,
        feedback: Option<&'a Feedback>,
    ) -> impl Iterator<Item = QuantileChild<'a>> {
        let KnownBounds { state: mut states, versions } = KnownBounds::of(feedback);
        self.exchange.order_statistics.iter().zip(1..).map(move |(child, index)| {
            // A state that is too short yields empty bounds, which the child rejects.
            let len = child.state_bytes(&self.cells);
            let state = states.as_mut().map(|rest| rest.split_off(..len).unwrap_or_default());
            (child, index, KnownBounds { state, versions })
        })
    }

    /// Merges the aggregation's parts of `blocks`, if they have any, into `container`.
    fn compact_aggregation(
        &self,
        blocks: &[&[u8]],
        work_bytes: u64,
        container: &mut ContainerWriter,
    ) -> Result<(), Error> {
        let Self { exchange, cells } = self;
        let Some(aggregation) = &exchange.aggregation else { return Ok(()) };
        let parts = exchange.parts_of(blocks, exchange.aggregation_part())?;
        if !parts.is_empty() {
            let len = aggregation.compact(cells, &parts, work_bytes, container.rest())?;
            container.close_part(exchange.aggregation_part(), len);
        }
        Ok(())
    }
}

impl BlockReceiver for ForTile<&CompositeExchange> {
    fn compact(
        &self,
        blocks: &[&[u8]],
        feedback: Option<&Feedback>,
        work_bytes: u64,
        out: &mut [u8],
    ) -> Result<usize, Error> {
        let Self { exchange, cells } = self;
        let mut container = exchange.format.writer(out).ok_or(Error::CannotCompact)?;
        for (child, index, known) in self.quantile_children(feedback) {
            let parts = exchange.parts_of(blocks, index)?;
            let len = child.compact(cells, (&parts, known), work_bytes, container.rest())?;
            container.close_part(index, len);
        }
        self.compact_aggregation(blocks, work_bytes, &mut container)?;
        Ok(container.len)
    }

    fn feedback(
        &self,
        mut sample: Received,
        draws: u64,
        out: &mut [u8],
    ) -> Result<(Feedback, Option<usize>), Error> {
        let Self { exchange, cells } = self;
        let children = || exchange.order_statistics.iter();
        let mut state = Vec::with_capacity(children().map(|child| child.state_bytes(cells)).sum());
        let mut message =
            Vec::with_capacity(children().map(|child| child.message_bytes(cells)).sum());
        let (mut pruned, mut has_missed) = (exchange.format.writer(out), false);
        let mut versions = KnownBounds::of(sample.feedback).versions.to_vec();
        for (child, index, previous) in self.quantile_children(sample.feedback) {
            // The child's own feedback exists beside the others' until it is copied.
            let own_bytes = (child.state_bytes(cells) + child.message_bytes(cells)) as u64;
            let work_bytes = sample.work_bytes.saturating_sub(own_bytes);
            let out = pruned.as_mut().map(ContainerWriter::rest).unwrap_or_default();
            let (own, len) = exchange.with_parts(&mut sample.blocks, index, |parts| {
                child.tighten(cells, (parts, previous), work_bytes, draws, out)
            })?;
            has_missed |= own.has_missed;
            state.extend(own.state);
            versions.extend(&own.versions[previous.versions.len()..]);
            message.extend_from_slice(&own.message);
            pruned = pruned.zip(len).map(|(mut container, len)| {
                container.close_part(index, len);
                container
            });
        }
        let pruned_len = pruned.and_then(|mut container| {
            if exchange.aggregation.is_some() {
                let Blocks::Resident(blocks) = sample.blocks else { return None };
                self.compact_aggregation(blocks, sample.work_bytes, &mut container).ok()?;
            }
            Some(container.len)
        });
        Ok((Feedback { state, versions, message: message.into(), has_missed }, pruned_len))
    }

    fn inherit(&self, feedback: &mut Feedback, message: &[u8]) -> Result<(), Error> {
        // A part that is too short is empty, which the child rejects.
        let children = || {
            self.quantile_children(Some(feedback)).scan(message, |rest, (child, _, known)| {
                Some((
                    child,
                    known,
                    rest.split_off(..child.message_bytes(&self.cells)).unwrap_or_default(),
                ))
            })
        };
        if children().all(|(_, known, message)| known.includes(message)) {
            return Ok(());
        }
        let mut state =
            Vec::with_capacity(children().map(|(child, ..)| child.state_bytes(&self.cells)).sum());
        let mut versions = feedback.versions.clone();
        for (child, known, message) in children() {
            let (narrowed, added) = child.inherit(&self.cells, known.state, message)?;
            state.extend(narrowed);
            versions.extend(added);
        }
        (feedback.state, feedback.versions) = (state, versions);
        Ok(())
    }

    fn finish(
        &self,
        tile: Received,
        expected: &BlockSet,
        out: &mut [&mut [u8]],
    ) -> Result<TileCounts, Error> {
        let (Self { exchange, cells }, Received { mut blocks, feedback, work_bytes }) =
            (self, tile);
        exchange.outputs.write(cells, out, |writer| {
            // Every child writes the counts of valid values, and checks the number of elements.
            let (mut elements, mut valid) = (0, Vec::new());
            for (child, index, bounds) in self.quantile_children(feedback) {
                elements = exchange.with_parts(&mut blocks, index, |parts| {
                    child.finish(cells, parts, (expected, bounds), work_bytes, writer)
                })?;
                valid.push(std::mem::take(&mut writer.valid));
            }
            if let Some(aggregation) = &exchange.aggregation {
                elements =
                    exchange.with_parts(&mut blocks, exchange.aggregation_part(), |parts| {
                        aggregation.finish(cells, parts, expected, work_bytes, writer)
                    })?;
                valid.push(std::mem::take(&mut writer.valid));
            }
            // Readers report the first child's count. If another child disagrees, report its
            // count, so that the tile is not committed. The cause may be an input that changed.
            writer.valid =
                valid.iter().copied().find(|&count| count != valid[0]).unwrap_or(valid[0]);
            Ok(elements)
        })
    }
}
