//! The crate's front: one request's work on one variable.

use std::ops::Range;

use gridshift_grid::{CountRules, Encoding, Field, Method, Op, Tile, fields};

use crate::{
    Chunk, Cover, Error, InstructionSet, Packed, Parcels, PartialAggregate, abridge,
    aggregate::Aggregates,
    algorithm::Algorithm,
    batch::TileInputs,
    cells::Cells,
    decode::ValueDecoder,
    ledger::Ledger,
    output::{ResultWriter, fill},
    pack::{self, Packer},
    parcel::{COVER_WORD_BYTES, Draft, HEADER_BYTES, Kind},
    rechunk,
    select::{Cutoffs, Quantiles, Selection},
    squeeze,
};

/// A merged parcel has room for a cover of this many words, which holds any batches below 524,288.
const MERGED_COVER_WORDS: u64 = 8192;
/// What the audit of a tile's parcels is taken to allocate.
const LEDGER_BYTES: usize = 256 << 10;
/// Folding in less would work, but would take a pass over the parcels for every few cells.
const MODEST_FOLD_BYTES: usize = 2 << 20;

/// Packs, merges and finishes the parcels of one variable for one request.
#[derive(Clone, Debug)]
pub struct Kernel {
    decoder: ValueDecoder,
    fields: Vec<Field>,
    /// The reductions that fold. `None` if there are none and the quantiles do the counting, and
    /// for a rechunk.
    folding: Option<Aggregates>,
    /// The reductions that select. With neither these nor `folding`, the kernel rechunks.
    quantiles: Option<Quantiles>,
    count_rules: CountRules,
}

impl Kernel {
    /// With no ops, a rechunk.
    pub fn new(encoding: &Encoding, reduce: &[Op], method: Method) -> Kernel {
        let is_wide_integer = ValueDecoder::new(encoding, false).is_wide_integer();
        let (mut folds, mut selections) = (Vec::new(), Vec::new());
        for op in reduce {
            let field = folds.len() + selections.len();
            match Algorithm::of(op, method, is_wide_integer) {
                Algorithm::Count => {}
                Algorithm::Fold(reduction) => folds.push((field, op, reduction)),
                Algorithm::Select(levels, method) => selections.push((field, levels, method)),
            }
        }
        let mut quantiles = Quantiles::new(&selections);
        // Selection works in `f64`, so it would round the extremes of 64-bit integers.
        if let Some(quantiles) = quantiles.as_mut().filter(|_| !is_wide_integer) {
            folds.retain(|(field, op, _)| !quantiles.adopt(*field, op));
        }
        let folding = Aggregates(folds.into_iter().map(|(field, _, it)| (field, it)).collect());
        let must_count = !reduce.is_empty() && quantiles.is_none();
        let descending = quantiles.as_ref().is_some_and(|quantiles| quantiles.are_low);
        Kernel {
            decoder: ValueDecoder::new(encoding, descending),
            fields: fields(reduce, encoding),
            folding: (must_count || !folding.0.is_empty()).then_some(folding),
            quantiles,
            count_rules: CountRules::default(),
        }
    }

    /// The same kernel, with answers that obey `count_rules`.
    #[must_use]
    pub fn with_count_rules(self, count_rules: CountRules) -> Kernel {
        Kernel { count_rules, ..self }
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
    pub fn parcel_bound(&self, elements: u64, pieces: u64) -> u64 {
        pack::bound(&self.decoder, self.sides(), elements, pieces)
    }

    /// Writes the parcel that `chunks` owe `tile`. `out` must be as long as
    /// [`parcel_bound`](Self::parcel_bound). Cut-offs that do not fit the tile are ignored.
    pub fn pack(
        &self,
        tile: &Tile,
        batch: u32,
        chunks: &[Chunk],
        cutoffs: Option<&[u8]>,
        out: &mut [u8],
    ) -> Packed {
        let cells = Cells::new(tile);
        let cutoffs = self.sievable().and_then(|_| self.parse_cutoffs(&cells, cutoffs?).ok());
        let packer = Packer { decoder: &self.decoder, batch: TileInputs::new(&cells, chunks) };
        packer.pack(batch, cutoffs, out).expect("the output is as long as parcel_bound")
    }

    /// Writes `parcel` in fewer bytes and returns their number, unless that saves too little.
    pub fn squeeze(&self, parcel: &[u8], out: &mut [u8]) -> Option<usize> {
        squeeze::squeeze(&self.decoder, parcel, out)
    }

    /// Undoes [`squeeze`](Self::squeeze), and returns the [`expanded_len`](crate::expanded_len).
    pub fn expand(&self, squeezed: &[u8], out: &mut [u8]) -> Result<usize, Error> {
        squeeze::expand(&self.decoder, squeezed, out)
            .ok_or(Error::Malformed("its squeezed blocks do not match its header"))
    }

    /// The most memory that a [`PartialAggregate`] of this tile takes. `None` for quantiles and for a rechunk.
    pub fn fold_bytes(&self, tile: &Tile) -> Option<u64> {
        Some(self.foldable()?.memory_bytes(&self.decoder, Cells::new(tile).count) as u64)
    }

    /// The usual length of a [`PartialAggregate`]'s parcel.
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

    /// Writes one partial that stands for all of `parcels`, and returns its length.
    pub fn merge(
        &self,
        tile: &Tile,
        parcels: &[&[u8]],
        room_bytes: u64,
        out: &mut [u8],
    ) -> Result<usize, Error> {
        let (cells, room_bytes) = (Cells::new(tile), net_of_ledger(room_bytes));
        let mut ledger =
            Ledger::new(Parcels::Resident(parcels), &cells, self.decoder.element_bytes(), None);
        let (cover, account) = ledger.totals()?;
        let mut draft = Draft::new(out, cover.words()).ok_or(Error::Unmergeable)?;
        match self.selection(&cells, None, room_bytes) {
            Some(selection) => selection.merge(&mut ledger, &mut draft)?,
            None if self.folding.is_some() => draft.skip_sections(2),
            None => return Err(Error::Unmergeable),
        }
        let mut len = 0;
        if let Some(folding) = &self.folding {
            folding.for_each_slab(&self.decoder, &cells, &mut ledger, room_bytes, |slab| {
                len += slab.encode(&mut draft.rest()[len..]).ok_or(Error::Unmergeable)?;
                Ok(())
            })?;
        }
        draft.close_section(len).ok_or(Error::Unmergeable)?;
        Ok(draft.seal(Kind::Partial, account))
    }

    /// The shares of the tile's elements after which the owner should make new cut-offs. Empty
    /// where they do not apply or pay. `draws` counts the tile's inputs along the reduced axes.
    pub fn cutoff_stages(&self, tile: &Tile, draws: u64) -> Vec<f64> {
        let stages = |all: &Quantiles| all.cutoff_stages(&self.decoder, &Cells::new(tile), draws);
        self.sievable().map_or(Vec::new(), stages)
    }

    /// The length of a tile's cut-offs.
    pub fn cutoff_bytes(&self, tile: &Tile) -> u64 {
        Cutoffs::bytes(Cells::new(tile).count * self.decoder.key_bytes(), self.sides()) as u64
    }

    /// Cut-offs from the parcels so far, which should be a random sample of the tile's inputs.
    /// They are never looser than `previous`. The result is allocated on top of `room_bytes`.
    pub fn cutoffs(
        &self,
        tile: &Tile,
        draws: u64,
        parcels: Parcels,
        previous: Option<&[u8]>,
        room_bytes: u64,
    ) -> Result<Vec<u8>, Error> {
        let cells = Cells::new(tile);
        let previous = previous.map(|bytes| self.parse_cutoffs(&cells, bytes)).transpose()?;
        let selection =
            self.sievable().and(self.selection(&cells, previous, net_of_ledger(room_bytes)));
        let mut ledger = Ledger::new(parcels, &cells, self.decoder.element_bytes(), None);
        selection
            .ok_or(Error::Malformed("this request takes no cut-offs"))?
            .next_cutoffs(draws, &mut ledger)
    }

    /// The length of what [`abridge`](Self::abridge) makes of them.
    pub fn abridged_bytes(&self, tile: &Tile) -> u64 {
        abridge::bytes(Cells::new(tile).count, self.decoder.key_bytes(), self.sides()) as u64
    }

    /// What readers are told of `cutoffs`: a little looser, in about a byte a cell.
    pub fn abridge(&self, tile: &Tile, cutoffs: &[u8]) -> Result<Vec<u8>, Error> {
        let cutoffs = self.parse_cutoffs(&Cells::new(tile), cutoffs)?;
        let is_wide = self.decoder.has_wide_keys();
        Ok(if is_wide {
            abridge::abridge::<i64>(cutoffs)
        } else {
            abridge::abridge::<i32>(cutoffs)
        })
    }

    /// Makes cut-offs to [`pack`](Self::pack) by, in `out`. `None` if `abridged` do not fit `tile`.
    pub fn restore<'a>(&self, tile: &Tile, abridged: &[u8], out: &'a mut [u8]) -> Option<&'a [u8]> {
        self.sievable().filter(|_| abridged.len() as u64 == self.abridged_bytes(tile))?;
        let out = out.get_mut(..self.cutoff_bytes(tile) as usize)?;
        let is_wide = self.decoder.has_wide_keys();
        let restore = if is_wide { abridge::restore::<i64> } else { abridge::restore::<i32> };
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

    /// Writes the tile's result chunks, one for each of [`fields`], and counts the elements
    /// that went into them. `cutoffs` are the last that were made for the tile.
    pub fn finish(
        &self,
        tile: &Tile,
        expected: &Cover,
        parcels: Parcels,
        cutoffs: Option<&[u8]>,
        room_bytes: u64,
        out: &mut [&mut [u8]],
    ) -> Result<Finished, Error> {
        assert_eq!(out.len(), self.fields.len(), "one chunk for each field");
        let (cells, room_bytes) = (Cells::new(tile), net_of_ledger(room_bytes));
        let cutoffs = cutoffs.map(|bytes| self.parse_cutoffs(&cells, bytes)).transpose()?;
        let expected = (expected, cutoffs.map(|cutoffs| cutoffs.lineage).unwrap_or_default());
        let mut ledger = Ledger::new(parcels, &cells, self.decoder.element_bytes(), Some(expected));
        if cells.count < cells.chunk_len {
            for (chunk, field) in out.iter_mut().zip(&self.fields) {
                fill(chunk, field.dtype.bytes(), field.fill);
            }
        }
        if self.folding.is_none() && self.quantiles.is_none() {
            let valid = rechunk::assemble(&self.decoder, &cells, &mut ledger, out[0])?;
            return Ok(Finished { elements: ledger.totals()?.1.elements, valid });
        }
        let mut output = ResultWriter::new(&cells, &self.fields, out);
        if let Some(folding) = &self.folding {
            folding.for_each_slab(&self.decoder, &cells, &mut ledger, room_bytes, |slab| {
                slab.finish(folding, &cells, &mut output)?;
                if self.quantiles.is_none() {
                    slab.counts().for_each(|(cell, count)| output.set_count(cell, count));
                }
                Ok(())
            })?;
        }
        if let Some(selection) = self.selection(&cells, cutoffs, room_bytes) {
            selection.finish(&mut ledger, &mut output)?;
        }
        if self.count_rules != CountRules::default() {
            output.obey(self.count_rules);
        }
        Ok(Finished { elements: ledger.totals()?.1.elements, valid: output.valid })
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

    fn parse_cutoffs<'a>(&self, cells: &Cells, bytes: &'a [u8]) -> Result<Cutoffs<'a>, Error> {
        Cutoffs::parse(bytes, cells.count * self.decoder.key_bytes(), self.sides().max(1))
    }

    fn selection<'a>(
        &'a self,
        cells: &'a Cells,
        cutoffs: Option<Cutoffs<'a>>,
        room_bytes: usize,
    ) -> Option<Selection<'a>> {
        let quantiles = self.quantiles.as_ref()?;
        Some(Selection { quantiles, decoder: &self.decoder, cells, cutoffs, room_bytes })
    }
}

/// What [`Kernel::finish`] counted in a tile's parcels.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Finished {
    /// The elements that the parcels stand for, whether they were sent, folded or filtered out.
    pub elements: u64,
    /// Those that are not missing or NaN.
    pub valid: u64,
}

fn net_of_ledger(room_bytes: u64) -> usize {
    (room_bytes as usize).saturating_sub(LEDGER_BYTES)
}
