//! The crate's front: one request's work on one variable.

use std::ops::Range;

use gridshift_grid::{Encoding, Tile};

use crate::{
    BatchSet, Blocks, Chunk, Error, InstructionSet, MinCount, OutputArray, PartialAggregate,
    Reduction, WrittenBlock,
    aggregate::{Aggregates, accumulator_of},
    block::bitpack,
    block::check::CheckedBlocks,
    block::writer::{self, Packer},
    block::{BlockBuilder, COVER_WORD_BYTES, HEADER_BYTES, Kind},
    gather,
    layout::cells::Cells,
    layout::inputs::TileInputs,
    output::{ResultWriter, fill},
    output_arrays,
    quantile::quantize,
    quantile::{Bounds, Quantiles, Selection},
    registry::Algorithm,
    values::decode::ValueDecoder,
};

/// A merged block has room for a cover of this many words, which holds any batches below 524,288.
const MERGED_COVER_WORDS: u64 = 8192;
/// What the audit of a tile's blocks is taken to allocate.
const LEDGER_BYTES: usize = 256 << 10;
/// Folding in less would work, but would take a pass over the blocks for every few cells.
const MODEST_FOLD_BYTES: usize = 2 << 20;

/// Packs, merges and finishes the blocks of one variable for one request.
#[derive(Clone, Debug)]
pub struct Kernel {
    decoder: ValueDecoder,
    fields: Vec<OutputArray>,
    /// The reductions that fold. `None` if there are none and the quantiles do the counting, and
    /// for a rechunk.
    folding: Option<Aggregates>,
    /// The reductions that select. With neither these nor `folding`, the kernel rechunks.
    quantiles: Option<Quantiles>,
    min_count: MinCount,
}

impl Kernel {
    /// With no ops, a rechunk.
    pub fn new(encoding: &Encoding, reduce: &[Reduction]) -> Kernel {
        let (mut folds, mut selections) = (Vec::new(), Vec::new());
        for reduction in reduce {
            let field = folds.len() + selections.len();
            match reduction.spec().algorithm {
                Algorithm::Count => {}
                Algorithm::PartialAggregate(_) => folds.push((field, reduction.clone())),
                Algorithm::OrderStatistics(statistics) => {
                    let (levels, method) = statistics(reduction);
                    selections.push((field, levels, method));
                }
            }
        }
        let mut quantiles = Quantiles::new(&selections);
        if let Some(quantiles) = &mut quantiles {
            let decoder = ValueDecoder::new(encoding, false);
            let level =
                |reduction: &Reduction| accumulator_of(reduction, &decoder, 0)?.as_quantile();
            folds.retain(|(field, it)| !level(it).is_some_and(|q| quantiles.adopt(*field, q)));
        }
        let folding = Aggregates(folds);
        let must_count = !reduce.is_empty() && quantiles.is_none();
        let descending = quantiles.as_ref().is_some_and(|quantiles| quantiles.are_low);
        Kernel {
            decoder: ValueDecoder::new(encoding, descending),
            fields: output_arrays(reduce, encoding),
            folding: (must_count || !folding.0.is_empty()).then_some(folding),
            quantiles,
            min_count: MinCount::default(),
        }
    }

    /// The same kernel, whose results are NaN in cells with fewer valid values than `min_count`.
    #[must_use]
    pub fn with_min_count(self, min_count: MinCount) -> Kernel {
        Kernel { min_count, ..self }
    }

    /// The same kernel, which sends more and computes less. It does not take the other's cut-offs.
    #[must_use]
    pub fn for_one_machine(mut self) -> Kernel {
        self.quantiles.iter_mut().for_each(Quantiles::keep_to_one_machine);
        self
    }

    /// The same kernel on a given instruction set, so that each can be tested and timed.
    #[must_use]
    pub fn with_instruction_set(mut self, isa: InstructionSet) -> Kernel {
        self.decoder.isa = isa;
        self
    }

    /// The most bytes that [`pack`](Self::pack) needs, sieved or not.
    pub fn block_bound(&self, elements: u64, pieces: u64) -> u64 {
        writer::bound(&self.decoder, self.sides(), elements, pieces)
    }

    /// Writes the block that `chunks` owe `tile`. `out` must be as long as
    /// [`block_bound`](Self::block_bound). Cut-offs that do not fit the tile are ignored.
    pub fn pack(
        &self,
        tile: &Tile,
        batch: u32,
        chunks: &[Chunk],
        cutoffs: Option<&[u8]>,
        out: &mut [u8],
    ) -> WrittenBlock {
        let cells = Cells::new(tile);
        let cutoffs = self.sievable().and_then(|_| self.parse_cutoffs(&cells, cutoffs?).ok());
        let uses_positions = self.folding.as_ref().is_some_and(Aggregates::use_positions);
        let inputs = if uses_positions { TileInputs::unstacked } else { TileInputs::new };
        let packer = Packer { decoder: &self.decoder, batch: inputs(&cells, chunks) };
        packer.pack(batch, cutoffs, out).expect("the output is as long as block_bound")
    }

    /// Writes `block` in fewer bytes and returns their number, unless that saves too little.
    pub fn squeeze(&self, block: &[u8], out: &mut [u8]) -> Option<usize> {
        bitpack::squeeze(&self.decoder, block, out)
    }

    /// Undoes [`squeeze`](Self::squeeze), and returns the [`decompressed_len`](crate::decompressed_len).
    pub fn expand(&self, squeezed: &[u8], out: &mut [u8]) -> Result<usize, Error> {
        bitpack::expand(&self.decoder, squeezed, out)
            .ok_or(Error::Malformed("its squeezed blocks do not match its header"))
    }

    /// The most memory that a [`PartialAggregate`] of this tile takes. `None` for quantiles and for a rechunk.
    pub fn fold_bytes(&self, tile: &Tile) -> Option<u64> {
        Some(self.foldable()?.memory_bytes(&self.decoder, Cells::new(tile).count) as u64)
    }

    /// The usual length of a [`PartialAggregate`]'s block.
    pub fn folded_bytes_guess(&self, tile: &Tile) -> u64 {
        let record_bytes =
            self.folding.as_ref().map_or(0, |all| all.usual_record_bytes(&self.decoder));
        (HEADER_BYTES + COVER_WORD_BYTES + Cells::new(tile).count * record_bytes) as u64
    }

    /// Empty accumulators. Only for kernels that have [`fold_bytes`](Self::fold_bytes).
    pub fn fold(&self, tile: &Tile) -> PartialAggregate {
        let folding = self.foldable().expect("the request can be folded");
        PartialAggregate::new(folding, self.decoder.clone(), Cells::new(tile))
    }

    /// The most bytes that [`merge`](Self::merge) writes for batches numbered below 524,288.
    /// `None` where a merge cannot shrink the tile, or one cell's values pass 2 MiB.
    pub fn merged_bound(&self, tile: &Tile) -> Option<u64> {
        let cells = Cells::new(tile);
        let record_bytes = self.folding.as_ref().map(|all| all.cell_bytes(&self.decoder).encoded);
        let cell_bytes = match &self.quantiles {
            None => record_bytes?,
            Some(quantiles) => {
                let bytes =
                    quantiles.tail_bytes(&self.decoder, &cells)? + record_bytes.unwrap_or(0);
                Some(bytes)
                    .filter(|&bytes| bytes < cells.max_rows() * self.decoder.element_bytes())?
            }
        };
        let cover_bytes = cells.elements().clamp(1, MERGED_COVER_WORDS) * COVER_WORD_BYTES as u64;
        let padding = 16;
        Some((HEADER_BYTES + cells.count * cell_bytes + padding) as u64 + cover_bytes)
    }

    /// Writes one partial that stands for all of `blocks`, and returns its length.
    pub fn merge(
        &self,
        tile: &Tile,
        blocks: &[&[u8]],
        room_bytes: u64,
        out: &mut [u8],
    ) -> Result<usize, Error> {
        let (cells, room_bytes) = (Cells::new(tile), net_of_ledger(room_bytes));
        let mut checked = CheckedBlocks::new(
            Blocks::Resident(blocks),
            &cells,
            self.decoder.element_bytes(),
            None,
        );
        let (cover, coverage) = checked.totals()?;
        let mut builder = BlockBuilder::new(out, cover.words()).ok_or(Error::Unmergeable)?;
        match self.selection(&cells, None, room_bytes) {
            Some(selection) => selection.merge(&mut checked, &mut builder)?,
            None if self.folding.is_some() => builder.skip_sections(2),
            None => return Err(Error::Unmergeable),
        }
        let mut len = 0;
        if let Some(folding) = &self.folding {
            folding.for_each_slab(&self.decoder, &cells, &mut checked, room_bytes, |slab| {
                len += slab.encode(&mut builder.rest()[len..]).ok_or(Error::Unmergeable)?;
                Ok(())
            })?;
        }
        builder.close_section(len).ok_or(Error::Unmergeable)?;
        Ok(builder.seal(Kind::Partial, coverage))
    }

    /// The shares of the tile's elements after which the owner should make new cut-offs. Empty
    /// where they do not apply or pay. `draws` counts the tile's inputs along the reduced axes.
    pub fn cutoff_stages(&self, tile: &Tile, draws: u64) -> Vec<f64> {
        let stages = |all: &Quantiles| all.cutoff_stages(&self.decoder, &Cells::new(tile), draws);
        self.sievable().map_or(Vec::new(), stages)
    }

    /// The length of a tile's cut-offs.
    pub fn cutoff_bytes(&self, tile: &Tile) -> u64 {
        Bounds::bytes(Cells::new(tile).count * self.decoder.key_bytes(), self.sides()) as u64
    }

    /// Cut-offs from the blocks so far, which should be a random sample of the tile's inputs.
    /// They are never looser than `previous`. The result is allocated on top of `room_bytes`.
    pub fn cutoffs(
        &self,
        tile: &Tile,
        draws: u64,
        blocks: Blocks,
        previous: Option<&[u8]>,
        room_bytes: u64,
    ) -> Result<Vec<u8>, Error> {
        let cells = Cells::new(tile);
        let previous = previous.map(|bytes| self.parse_cutoffs(&cells, bytes)).transpose()?;
        let selection =
            self.sievable().and(self.selection(&cells, previous, net_of_ledger(room_bytes)));
        let mut checked = CheckedBlocks::new(blocks, &cells, self.decoder.element_bytes(), None);
        selection
            .ok_or(Error::Malformed("this request takes no cut-offs"))?
            .next_cutoffs(draws, &mut checked)
    }

    /// The length of what [`abridge`](Self::abridge) makes of them.
    pub fn abridged_bytes(&self, tile: &Tile) -> u64 {
        quantize::bytes(Cells::new(tile).count, self.decoder.key_bytes(), self.sides()) as u64
    }

    /// What readers are told of `cutoffs`: a little looser, in about a byte a cell.
    pub fn abridge(&self, tile: &Tile, cutoffs: &[u8]) -> Result<Vec<u8>, Error> {
        let cutoffs = self.parse_cutoffs(&Cells::new(tile), cutoffs)?;
        let is_wide = self.decoder.has_wide_keys();
        Ok(if is_wide {
            quantize::abridge::<i64>(cutoffs)
        } else {
            quantize::abridge::<i32>(cutoffs)
        })
    }

    /// Makes cut-offs to [`pack`](Self::pack) by, in `out`. `None` if `abridged` do not fit `tile`.
    pub fn restore<'a>(&self, tile: &Tile, abridged: &[u8], out: &'a mut [u8]) -> Option<&'a [u8]> {
        self.sievable().filter(|_| abridged.len() as u64 == self.abridged_bytes(tile))?;
        let out = out.get_mut(..self.cutoff_bytes(tile) as usize)?;
        let is_wide = self.decoder.has_wide_keys();
        let restore = if is_wide { quantize::restore::<i64> } else { quantize::restore::<i32> };
        restore(self.decoder.isa, abridged, self.sides(), out);
        Some(out)
    }

    /// From the least `room_bytes` that merge, cutoffs and finish need, to the most that they use.
    pub fn work_bytes(&self, tile: &Tile, is_streamed: bool) -> Range<u64> {
        let cells = Cells::new(tile);
        let folding = self.folding.as_ref().map_or(0..0, |folding| {
            let all = folding.memory_bytes(&self.decoder, cells.count);
            all.min(MODEST_FOLD_BYTES)..all
        });
        let selecting = self
            .quantiles
            .as_ref()
            .map_or(0..0, |all| all.work_bytes(&self.decoder, &cells, is_streamed));
        let with_ledger = |bytes: usize| (bytes + LEDGER_BYTES) as u64;
        with_ledger(folding.start.max(selecting.start))..with_ledger(folding.end.max(selecting.end))
    }

    /// Writes the tile's result chunks, one for each of [`output_arrays`], and counts the elements
    /// that went into them. `cutoffs` are the last that were made for the tile.
    pub fn finish(
        &self,
        tile: &Tile,
        expected: &BatchSet,
        blocks: Blocks,
        cutoffs: Option<&[u8]>,
        room_bytes: u64,
        out: &mut [&mut [u8]],
    ) -> Result<TileCounts, Error> {
        assert_eq!(out.len(), self.fields.len(), "one chunk for each field");
        let (cells, room_bytes) = (Cells::new(tile), net_of_ledger(room_bytes));
        let cutoffs = cutoffs.map(|bytes| self.parse_cutoffs(&cells, bytes)).transpose()?;
        let expected = (expected, cutoffs.map(|cutoffs| cutoffs.history).unwrap_or_default());
        let mut checked =
            CheckedBlocks::new(blocks, &cells, self.decoder.element_bytes(), Some(expected));
        if cells.count < cells.chunk_len {
            for (chunk, field) in out.iter_mut().zip(&self.fields) {
                fill(chunk, field.dtype.bytes(), field.fill);
            }
        }
        if self.folding.is_none() && self.quantiles.is_none() {
            let valid = gather::assemble(&self.decoder, &cells, &mut checked, out[0])?;
            return Ok(TileCounts { elements: checked.totals()?.1.elements, valid });
        }
        let mut output = ResultWriter::new(&cells, &self.fields, out);
        if let Some(folding) = &self.folding {
            folding.for_each_slab(&self.decoder, &cells, &mut checked, room_bytes, |slab| {
                slab.finish(folding, &cells, &mut output)?;
                if self.quantiles.is_none() {
                    slab.counts().for_each(|(cell, count)| output.set_count(cell, count));
                }
                Ok(())
            })?;
        }
        if let Some(selection) = self.selection(&cells, cutoffs, room_bytes) {
            selection.finish(&mut checked, &mut output)?;
        }
        output.apply_min_count(self.min_count);
        Ok(TileCounts { elements: checked.totals()?.1.elements, valid: output.valid })
    }

    /// The reductions, if readers may fold them: no quantile needs the values themselves.
    fn foldable(&self) -> Option<&Aggregates> {
        self.folding.as_ref().filter(|_| self.quantiles.is_none())
    }

    /// The quantiles, if readers may sieve for them: nothing else needs the values left out.
    fn sievable(&self) -> Option<&Quantiles> {
        self.quantiles.as_ref().filter(|_| self.folding.is_none())
    }

    /// How many cut-offs a cell has.
    fn sides(&self) -> usize {
        self.sievable().map_or(0, Quantiles::sides)
    }

    fn parse_cutoffs<'a>(&self, cells: &Cells, bytes: &'a [u8]) -> Result<Bounds<'a>, Error> {
        Bounds::parse(bytes, cells.count * self.decoder.key_bytes(), self.sides().max(1))
    }

    fn selection<'a>(
        &'a self,
        cells: &'a Cells,
        cutoffs: Option<Bounds<'a>>,
        room_bytes: usize,
    ) -> Option<Selection<'a>> {
        let quantiles = self.quantiles.as_ref()?;
        Some(Selection { quantiles, decoder: &self.decoder, cells, cutoffs, room_bytes })
    }
}

/// What [`Kernel::finish`] counted in a tile's blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TileCounts {
    /// The elements that the blocks stand for, whether they were sent, folded or filtered out.
    pub elements: u64,
    /// Those that are not missing or NaN.
    pub valid: u64,
}

fn net_of_ledger(room_bytes: u64) -> usize {
    (room_bytes as usize).saturating_sub(LEDGER_BYTES)
}
