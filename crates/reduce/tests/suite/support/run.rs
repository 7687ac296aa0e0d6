//! What readers and owners do with an exchange, in dirty buffers exactly as long as its costs say.

use std::sync::Arc;

use gridshift_reduce::{
    BlockInputs, BlockSet, BlockVisitor, Blocks, Chunk, Computation, Error, Exchange,
    ExchangeOptions, Feedback, InstructionSet, MinCount, Received, TileCosts, TileCounts,
    WindowTable, WrittenBlock, output_arrays,
};
use rand::prelude::*;

use crate::support::case::Case;

#[derive(Debug, PartialEq)]
pub struct Finished {
    /// The bits of each element.
    pub fields: Vec<Vec<u64>>,
    pub valid: u64,
}

pub struct Run<'a> {
    pub case: &'a Case,
    pub options: ExchangeOptions,
    pub isa: InstructionSet,
    pub min_count: MinCount,
    bytes: Vec<Vec<u8>>,
    pub blocks: Vec<Vec<u8>>,
    pub numbers: BlockSet,
    pub feedback: Option<Feedback>,
    pub is_streamed: bool,
    /// The receiver's memory. If `None`, it gets the most that it can use.
    pub work_bytes: Option<u64>,
    /// The space for a pruned block, as a multiple of the blocks that it would replace.
    pub pruning_room: f64,
    /// Summed over all that the readers sent.
    pub sent: WrittenBlock,
}

fn dirty(len: u64) -> Vec<u8> {
    vec![0xa5; len as usize]
}

impl<'a> Run<'a> {
    pub fn new(case: &'a Case) -> Self {
        let width = case.encoding.dtype.bytes();
        let stored = |bits: &[u64]| {
            bits.iter().flat_map(|bits| bits.to_le_bytes().into_iter().take(width)).collect()
        };
        Run {
            case,
            options: ExchangeOptions { uses_feedback: true, ..ExchangeOptions::default() },
            isa: InstructionSet::available().last().unwrap(),
            min_count: MinCount::default(),
            bytes: case.inputs.iter().map(|(_, bits)| stored(bits)).collect(),
            blocks: vec![],
            numbers: BlockSet::default(),
            feedback: None,
            is_streamed: false,
            work_bytes: None,
            pruning_room: 1.0,
            sent: WrittenBlock { len: 0, elements: 0, valid: 0 },
        }
    }

    /// Every input as a batch of its own.
    pub fn plain(case: &'a Case) -> Self {
        let mut run = Run::new(case);
        (0..case.inputs.len()).for_each(|input| run.send(&[input]));
        run
    }

    /// Carries on as another machine would.
    pub fn move_to_random_machine(&mut self, rng: &mut StdRng) {
        self.isa = InstructionSet::available().choose(rng).unwrap();
        self.is_streamed = rng.random();
        self.pruning_room = *[0.0, 0.5, 1.0, 8.0].choose(rng).unwrap();
        // Less memory than the costs ask for still works, in many slabs. No memory at all means
        // radix passes for one cell at a time, which only few cells can afford.
        let cells: u64 = self.case.tile.chunk_shape.iter().product();
        let tight = rng.random_range(310_000..420_000) + 30 * cells;
        let choices = [None, Some(tight), Some(if cells < 50 { 0 } else { tight })];
        self.work_bytes = *choices.choose(rng).unwrap();
    }

    fn chunks(&self, inputs: &[usize]) -> Vec<Chunk<'_>> {
        inputs
            .iter()
            .map(|&input| Chunk { region: &self.case.inputs[input].0, bytes: &self.bytes[input] })
            .collect()
    }

    pub fn exchange(&self) -> Arc<dyn Exchange> {
        self.exchange_on(self.isa)
    }

    fn exchange_on(&self, instruction_set: InstructionSet) -> Arc<dyn Exchange> {
        let reductions = self.case.reductions();
        let computation = Computation::new(&self.case.encoding, &reductions);
        Computation { instruction_set, min_count: self.min_count, ..computation }
            .exchange(self.options)
    }

    pub fn costs(&self) -> TileCosts {
        self.exchange().costs(&self.case.tile)
    }

    pub fn can_compact(&self) -> bool {
        self.costs().compacted_bytes.is_some()
    }

    /// Sends `inputs` as one batch. If it keeps a partial result, it has rounds of two inputs.
    pub fn send(&mut self, inputs: &[usize]) {
        let len = if self.costs().partial.is_some() { 2 } else { inputs.len() };
        self.send_rounds(&inputs.chunks(len).collect::<Vec<_>>(), |_| ());
    }

    /// Sends one batch, and calls `after_block` whenever it has written a block.
    pub fn send_rounds(&mut self, rounds: &[&[usize]], mut after_block: impl FnMut(&mut Self)) {
        let (tile, costs) = (&self.case.tile, self.costs());
        let mut sender = self.exchange().sender(tile);
        let mut written_rounds = rounds;
        let may_flush = costs.partial.is_some_and(|partial| partial.may_flush);
        if costs.values.is_none() && !may_flush {
            for round in rounds {
                sender.add(&self.chunks(round));
            }
            written_rounds = &[&[]];
        }
        // Numbers are consecutive within a batch, and sparse between batches.
        let first = self.numbers.iter().last().map_or(0, |last| last + 37);
        for (number, round) in (first..).zip(written_rounds) {
            let pieces =
                round.iter().filter_map(|&at| self.case.inputs[at].0.intersect(&tile.region));
            let (elements, pieces) =
                (pieces.map(|piece| piece.elements()).sum(), round.len() as u64);
            let is_last = (number - first) as usize + 1 == written_rounds.len();
            let partial_bytes = costs
                .partial
                .filter(|_| is_last || may_flush)
                .map_or(0, |partial| partial.block_bytes);
            let mut out =
                dirty(costs.values.unwrap_or_default().bytes(elements, pieces) + partial_bytes);
            let mut scratch = dirty(
                costs.feedback.map_or(0, |feedback| feedback.scratch.bytes(elements, pieces)),
            );
            let feedback = self.feedback.as_ref().map(|feedback| &feedback.message[..]);
            let inputs = BlockInputs { number, chunks: &self.chunks(round), feedback, is_last };
            let written = sender.write(&inputs, &mut scratch, &mut out);
            self.receive(number, written, out);
            after_block(self);
        }
    }

    /// Sends `inputs` as a partial aggregate, for a case that has no quantiles.
    pub fn send_partial(&mut self, inputs: &[usize]) {
        self.options.aggregates_at_readers = true;
        self.send(inputs);
        self.options.aggregates_at_readers = false;
    }

    fn receive(&mut self, number: u32, written: WrittenBlock, mut block: Vec<u8>) {
        assert_eq!(written.len % 8, 0);
        block.truncate(written.len);
        self.compressed_len(&block);
        self.blocks.push(block);
        self.numbers.insert(number);
        self.sent.len += written.len;
        self.sent.elements += written.elements;
        self.sent.valid += written.valid;
    }

    /// Compresses `block`, and checks that every kind of processor gets it back.
    pub fn compressed_len(&self, block: &[u8]) -> usize {
        let (exchange, mut compressed) = (self.exchange(), dirty(block.len() as u64));
        let Some(len) = exchange.codec().compress(block, &mut compressed) else {
            return block.len();
        };
        let lens = [block, &compressed].map(|bytes| exchange.codec().decompressed_len(bytes));
        assert_eq!(lens, [None, Some(block.len())]);
        for isa in InstructionSet::available() {
            let (exchange, mut back) = (self.exchange_on(isa), dirty(block.len() as u64));
            assert_eq!(exchange.codec().compress(block, &mut back), Some(len));
            assert!(back[..len] == compressed[..len]);
            assert_eq!(exchange.codec().decompress(&compressed[..len], &mut back), Ok(block.len()));
            assert!(back == block);
        }
        len
    }

    /// From the least memory that the receiver needs to the most that it can use.
    pub fn work_range(&self) -> std::ops::Range<u64> {
        let costs = self.costs();
        if self.is_streamed { costs.streamed_work_bytes } else { costs.resident_work_bytes }
    }

    fn memory(&self) -> u64 {
        self.work_bytes.unwrap_or_else(|| self.work_range().end)
    }

    /// Compacts the last `count` blocks.
    pub fn compact(&mut self, count: usize) -> Result<(), Error> {
        let taken = self.blocks.split_off(self.blocks.len() - count);
        let taken: Vec<&[u8]> = taken.iter().map(Vec::as_slice).collect();
        let mut out = dirty(self.costs().compacted_bytes.unwrap());
        let len = self.exchange().receiver(&self.case.tile).compact(
            &taken,
            self.feedback.as_ref(),
            self.memory(),
            &mut out,
        )?;
        out.truncate(len);
        self.compressed_len(&out);
        self.blocks.push(out);
        Ok(())
    }

    fn with_received<R>(&self, work: impl FnOnce(Received) -> R) -> R {
        let all: Vec<&[u8]> = self.blocks.iter().map(Vec::as_slice).collect();
        let mut replay = |visit: BlockVisitor| all.iter().try_for_each(|block| visit(block));
        let blocks =
            if self.is_streamed { Blocks::Streamed(&mut replay) } else { Blocks::Resident(&all) };
        work(Received { blocks, feedback: self.feedback.as_ref(), work_bytes: self.memory() })
    }

    pub fn update_feedback(&mut self, draws: u64) -> Result<(), Error> {
        let exchange = self.exchange();
        let held_bytes = self.blocks.iter().map(Vec::len).sum::<usize>() as f64;
        let mut out = dirty((held_bytes * self.pruning_room) as u64);
        let (feedback, pruned_len) = self.with_received(|sample| {
            exchange.receiver(&self.case.tile).feedback(sample, draws, &mut out)
        })?;
        if let Some(len) = pruned_len {
            out.truncate(len);
            self.compressed_len(&out);
            self.blocks = vec![out];
        }
        let lens = (feedback.state.len() as u64, feedback.message.len() as u64);
        assert!(
            self.costs()
                .feedback
                .is_none_or(|feedback| (feedback.state_bytes, feedback.message_bytes) == lens)
        );
        self.feedback = Some(feedback);
        Ok(())
    }

    pub fn finish(&self) -> Result<Finished, Error> {
        self.results_of(|exchange, out| {
            self.with_received(|received| {
                exchange.receiver(&self.case.tile).finish(received, &self.numbers, out)
            })
        })
    }

    /// Finishes the case from the windows of `table` and without blocks, which its exchange must offer.
    pub fn finish_windows(&self, table: &WindowTable) -> Result<Finished, Error> {
        self.results_of(|exchange, out| {
            exchange.reduce_windows(&self.case.tile, table, u64::MAX, out).unwrap()
        })
    }

    fn results_of(
        &self,
        write: impl FnOnce(&dyn Exchange, &mut [&mut [u8]]) -> Result<TileCounts, Error>,
    ) -> Result<Finished, Error> {
        let (tile, fields) = (&self.case.tile, output_arrays(&self.case.ops, &self.case.encoding));
        let len: u64 = tile.chunk_shape.iter().product();
        let mut chunks: Vec<_> =
            fields.iter().map(|field| dirty(len * field.cell_bytes())).collect();
        let mut out: Vec<&mut [u8]> = chunks.iter_mut().map(Vec::as_mut_slice).collect();
        let counted = write(&*self.exchange(), &mut out)?;
        let bits = |element: &[u8]| {
            element.iter().rev().fold(0, |bits, &byte| bits << 8 | u64::from(byte))
        };
        let fields = chunks
            .iter()
            .zip(&fields)
            .map(|(chunk, field)| chunk.chunks(field.dtype.bytes()).map(bits).collect());
        assert_eq!(counted.elements, tile.region.elements());
        Ok(Finished { fields: fields.collect(), valid: counted.valid })
    }
}

/// Sends all inputs of a case in random batches, with random options, feedback and compactions.
pub fn at_random<'a>(case: &'a Case, rng: &mut StdRng) -> Run<'a> {
    let mut run = Run::new(case);
    run.options = ExchangeOptions {
        aggregates_at_readers: rng.random(),
        partial_memory_ppm: *[None, Some(rng.random_range(0..2_000_000)), Some(u32::MAX)]
            .choose(rng)
            .unwrap(),
        uses_feedback: rng.random_ratio(3, 4),
        has_cheap_bytes: rng.random(),
        readers: case.inputs.len() as u32,
    };
    let has_quantiles = run.exchange().name().contains("order statistics");
    let mut inputs: Vec<usize> = (0..case.inputs.len()).collect();
    inputs.shuffle(rng);
    for batch in inputs.chunks(rng.random_range(1..=8) * inputs.len().div_ceil(40)) {
        run.move_to_random_machine(rng);
        if !has_quantiles {
            // An owner that only aggregates takes values and partial aggregates alike.
            run.options.aggregates_at_readers = rng.random();
        }
        run.send(batch);
        run.blocks.shuffle(rng);
        if run.can_compact() && rng.random_ratio(1, 4) {
            run.compact(rng.random_range(1..=run.blocks.len())).unwrap();
        }
        if run.costs().feedback.is_some() && rng.random_ratio(1, 3) {
            // The elements of a random case are independent, so each is a draw of its own.
            run.update_feedback(u64::MAX).unwrap();
        }
    }
    run.move_to_random_machine(rng);
    run
}
