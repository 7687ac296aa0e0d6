//! What readers and owners do with a kernel, in buffers exactly as long as it asks for, and dirty.

use gridshift_reduce::{
    BatchSet, BlockVisitor, Blocks, Chunk, Error, InstructionSet, Kernel, WrittenBlock,
    decompressed_len, output_arrays,
};
use rand::prelude::*;

use crate::case::Case;

#[derive(Debug, PartialEq)]
pub struct Finished {
    /// The bits of each element.
    pub fields: Vec<Vec<u64>>,
    pub valid: u64,
}

pub struct Run<'a> {
    pub case: &'a Case,
    pub kernel: Kernel,
    bytes: Vec<Vec<u8>>,
    pub blocks: Vec<Vec<u8>>,
    pub cover: BatchSet,
    pub cutoffs: Option<Vec<u8>>,
    pub is_streamed: bool,
    /// The most useful if `None`.
    pub room_bytes: Option<u64>,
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
            kernel: Kernel::new(&case.encoding, &case.reductions()),
            bytes: case.inputs.iter().map(|(_, bits)| stored(bits)).collect(),
            blocks: vec![],
            cover: BatchSet::default(),
            cutoffs: None,
            is_streamed: false,
            room_bytes: None,
            sent: WrittenBlock { len: 0, elements: 0, valid: 0 },
        }
    }

    /// Every input as a batch of its own.
    pub fn plain(case: &'a Case) -> Self {
        let mut run = Run::new(case);
        (0..case.inputs.len()).for_each(|input| run.pack(&[input]));
        run
    }

    /// Carries on as another machine would.
    pub fn move_to_random_machine(&mut self, rng: &mut StdRng) {
        let isa = InstructionSet::available().choose(rng).unwrap();
        self.kernel = self.kernel.clone().with_instruction_set(isa);
        self.is_streamed = rng.random();
        // Less than the least that is asked for still works, in many slabs. No room at all means
        // radix passes for one cell at a time, which only few cells can afford.
        let cells: u64 = self.case.tile.chunk_shape.iter().product();
        let tight = rng.random_range(310_000..420_000) + 30 * cells;
        let rooms = [None, Some(tight), Some(if cells < 50 { 0 } else { tight })];
        self.room_bytes = *rooms.choose(rng).unwrap();
    }

    fn chunks(&self, inputs: &[usize]) -> Vec<Chunk<'_>> {
        inputs
            .iter()
            .map(|&input| Chunk { region: &self.case.inputs[input].0, bytes: &self.bytes[input] })
            .collect()
    }

    fn next_batch(&self) -> u32 {
        self.cover.len() as u32 * 37
    }

    pub fn pack(&mut self, inputs: &[usize]) {
        let tile = &self.case.tile;
        let pieces =
            inputs.iter().filter_map(|&input| self.case.inputs[input].0.intersect(&tile.region));
        let mut out = dirty(
            self.kernel
                .block_bound(pieces.map(|piece| piece.elements()).sum(), inputs.len() as u64),
        );
        let mut restored = dirty(self.kernel.cutoff_bytes(tile));
        let cutoffs = self.cutoffs.as_deref().map(|cutoffs| {
            let abridged = self.kernel.abridge(tile, cutoffs).unwrap();
            self.kernel.restore(tile, &abridged, &mut restored).unwrap()
        });
        let packed =
            self.kernel.pack(tile, self.next_batch(), &self.chunks(inputs), cutoffs, &mut out);
        self.receive(packed, out);
    }

    pub fn fold(&mut self, inputs: &[usize]) {
        let mut fold = self.kernel.fold(&self.case.tile);
        inputs.chunks(2).for_each(|inputs| fold.add(&self.chunks(inputs)));
        let mut out = dirty(self.kernel.merged_bound(&self.case.tile).unwrap());
        self.receive(fold.pack(self.next_batch(), &mut out), out);
    }

    fn receive(&mut self, packed: WrittenBlock, mut block: Vec<u8>) {
        assert_eq!(packed.len % 8, 0);
        block.truncate(packed.len);
        self.squeezed_len(&block);
        self.blocks.push(block);
        self.cover.insert(self.next_batch());
        self.sent.len += packed.len;
        self.sent.elements += packed.elements;
        self.sent.valid += packed.valid;
    }

    /// Squeezes `block`, and checks that every kind of processor gets it back.
    pub fn squeezed_len(&self, block: &[u8]) -> usize {
        let mut squeezed = dirty(block.len() as u64);
        let Some(len) = self.kernel.squeeze(block, &mut squeezed) else { return block.len() };
        assert_eq!(
            (decompressed_len(block), decompressed_len(&squeezed)),
            (None, Some(block.len()))
        );
        for isa in InstructionSet::available() {
            let (kernel, mut back) =
                (self.kernel.clone().with_instruction_set(isa), dirty(block.len() as u64));
            assert_eq!(kernel.squeeze(block, &mut back), Some(len));
            assert!(back[..len] == squeezed[..len]);
            assert_eq!(kernel.expand(&squeezed[..len], &mut back), Ok(block.len()));
            assert!(back == block);
        }
        len
    }

    fn room(&self) -> u64 {
        self.room_bytes.unwrap_or(self.kernel.work_bytes(&self.case.tile, self.is_streamed).end)
    }

    /// Merges the last `count` blocks.
    pub fn merge(&mut self, count: usize) -> Result<(), Error> {
        let taken = self.blocks.split_off(self.blocks.len() - count);
        let taken: Vec<&[u8]> = taken.iter().map(Vec::as_slice).collect();
        let mut out = dirty(self.kernel.merged_bound(&self.case.tile).unwrap());
        let len = self.kernel.merge(&self.case.tile, &taken, self.room(), &mut out)?;
        out.truncate(len);
        self.squeezed_len(&out);
        self.blocks.push(out);
        Ok(())
    }

    fn with_blocks<R>(&self, work: impl FnOnce(Blocks) -> R) -> R {
        let blocks: Vec<&[u8]> = self.blocks.iter().map(Vec::as_slice).collect();
        let mut replay = |visit: BlockVisitor| blocks.iter().try_for_each(|block| visit(block));
        work(if self.is_streamed {
            Blocks::Streamed(&mut replay)
        } else {
            Blocks::Resident(&blocks)
        })
    }

    pub fn raise_cutoffs(&mut self, draws: u64) -> Result<(), Error> {
        let (tile, previous) = (&self.case.tile, self.cutoffs.as_deref());
        let cutoffs = self.with_blocks(|blocks| {
            self.kernel.cutoffs(tile, draws, blocks, previous, self.room())
        })?;
        assert_eq!(cutoffs.len() as u64, self.kernel.cutoff_bytes(tile));
        self.cutoffs = Some(cutoffs);
        Ok(())
    }

    pub fn finish(&self) -> Result<Finished, Error> {
        let (tile, fields) = (&self.case.tile, output_arrays(&self.case.ops, &self.case.encoding));
        let len: u64 = tile.chunk_shape.iter().product();
        let mut chunks: Vec<_> =
            fields.iter().map(|field| dirty(len * field.cell_bytes())).collect();
        let mut out: Vec<&mut [u8]> = chunks.iter_mut().map(Vec::as_mut_slice).collect();
        let counted = self.with_blocks(|blocks| {
            self.kernel.finish(
                tile,
                &self.cover,
                blocks,
                self.cutoffs.as_deref(),
                self.room(),
                &mut out,
            )
        })?;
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

/// All inputs of a case in random batches, packed, folded and merged at random.
pub fn at_random<'a>(case: &'a Case, rng: &mut StdRng) -> Run<'a> {
    let mut run = Run::new(case);
    if rng.random() {
        run.kernel = run.kernel.for_one_machine();
    }
    let mut inputs: Vec<usize> = (0..case.inputs.len()).collect();
    inputs.shuffle(rng);
    let takes_cutoffs = Run::new(case).raise_cutoffs(1).is_ok();
    for batch in inputs.chunks(rng.random_range(1..=8) * inputs.len().div_ceil(40)) {
        run.move_to_random_machine(rng);
        if run.kernel.fold_bytes(&case.tile).is_some() && rng.random() {
            run.fold(batch);
        } else {
            run.pack(batch);
        }
        run.blocks.shuffle(rng);
        if run.kernel.merged_bound(&case.tile).is_some() && rng.random_ratio(1, 4) {
            run.merge(rng.random_range(1..=run.blocks.len())).unwrap();
        }
        if takes_cutoffs && rng.random_ratio(1, 3) {
            // The elements of a random case are independent, so each is a draw of its own.
            run.raise_cutoffs(u64::MAX).unwrap();
        }
    }
    run.move_to_random_machine(rng);
    run
}
