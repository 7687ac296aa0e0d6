//! An input of a stage that is several arrays, one after another, which are read in place (journal 1600).
//!
//! ```text
//!   chunks of the parts   |·:--|----|--:·|      |-|-|-|-|
//!   the input's chunks      |--|----|--|-|-|-|-|
//! ```
//!
//! To a stage it is a stored array like any other. Each of its chunks lies in one part, and is read as
//! a box of a map is. The arrays that are really stored, through all nested parts, are its *leaves*.

use std::ops::Range;

use gridshift_grid::{
    AxisChunks, Region,
    index::{length, product, ravel, total},
};
use gridshift_reduce::Expr;
use serde::{Deserialize, Serialize};

use crate::{InputAxis, Origin, Pipeline, PipelineInput};

/// Arrays that lie one after another along an axis.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Concatenation {
    /// The axis along which the parts follow each other.
    pub axis: usize,
    /// The parts that may be read, in order.
    pub parts: Vec<ConcatenatedPart>,
    /// Set if a stage sees several axes in place of the one that the parts lie along.
    pub split: Option<SplitAxis>,
}

/// Several axes that have the elements of one in C order. Each of their chunks is a stretch of that one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SplitAxis {
    /// The length of each of the several axes.
    pub(crate) shape: Vec<u64>,
    /// The chunks of the several axes, as stretches of the one axis.
    pub(crate) chunks: AxisChunks,
}

impl SplitAxis {
    /// The smallest region of the parts that holds `region`, in which the several axes begin at `axis`.
    pub fn flatten(&self, axis: usize, region: &Region) -> Region {
        let (mut flat, several) = (region.clone(), axis..axis + self.shape.len());
        let each = || region.0[several.clone()].iter().zip(self.shape.iter().copied());
        let start = ravel(each().map(|(indices, len)| (indices.start, len)));
        let end = ravel(each().map(|(indices, len)| (indices.end - 1, len))) + 1;
        flat.0.splice(several, Some(start..end));
        flat
    }
}

/// One stretch of a [`Concatenation`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ConcatenatedPart {
    /// The part's indices along the concatenation's axis.
    pub indices: Range<u64>,
    /// What the part reads. The axes of the concatenation are to these what a stage's are to its inputs.
    pub inputs: Vec<PipelineInput>,
    /// An expression of the inputs. `None` if the part has the stored bits of its one input.
    pub map: Option<Expr>,
}

/// The chunks that make up a region of a [`Concatenation`].
#[derive(Clone)]
pub struct ChunkedRegion {
    /// The region.
    pub region: Region,
    /// The chunks along each axis, counted from the region's start.
    pub(crate) chunks: Vec<AxisChunks>,
}

/// One stored array that a pipeline reads: a variable of a source, or an output of an earlier stage.
pub struct Leaf<'a> {
    /// The leaf's place among [`Pipeline::leaves`].
    pub number: usize,
    /// How the leaf is read.
    pub input: &'a PipelineInput,
    /// If the leaf is in a concatenation, the region of that for which it is read.
    part: Option<Region>,
}

impl Leaf<'_> {
    /// What [`PipelineInput::region`] and its like must be given for the stage's `region`.
    pub fn reading<'a>(&'a self, region: &'a Region) -> &'a Region {
        self.part.as_ref().unwrap_or(region)
    }
}

impl ChunkedRegion {
    /// The chunks that hold any of these `indices` along `axis`. `None` if there are none.
    fn holding(&self, axis: usize, indices: &Range<u64>) -> Option<Self> {
        let Range { start, end } = self.region.0[axis];
        let held = indices.start.clamp(start, end) - start..indices.end.clamp(start, end) - start;
        let numbers = Some(self.chunks[axis].chunks_in(held)).filter(|kept| !kept.is_empty())?;
        let (mut kept, stored) = (self.clone(), self.chunks[axis].stored_range(&numbers));
        kept.region.0[axis] = start + stored.start..start + stored.end;
        kept.chunks[axis] = self.chunks[axis].window(&numbers);
        Some(kept)
    }

    /// How many chunks of `input` are read for these chunks, and how many elements they store. An
    /// input that is repeated along an axis counts once, since readers keep it.
    fn read_of(&self, input: &PipelineInput) -> (u64, u64) {
        if let Some(view) = input.view.as_ref().filter(|_| input.is_held) {
            return view.stored_size(&input.stored_region(&self.region));
        }
        if let Some(size) = input.size_if_kept(&self.region) {
            return size;
        }
        let along = |(number, axis): (usize, &InputAxis)| {
            let Some(at) = axis.along else { return (1, axis.longest_chunk()) };
            let (start, chunks) = (self.region.0[at].start, &self.chunks[at]);
            (0..chunks.count()).map(|chunk| chunks.range(chunk)).fold((0, 0), |sum, indices| {
                let indices = start + indices.start..start + indices.end;
                let read = axis.chunks_in(axis.shifted(&indices));
                (sum.0 + length(&read), total([sum.1, input.stored_length(number, &read)]))
            })
        };
        let (counts, lengths): (Vec<_>, Vec<_>) = input.axes.iter().enumerate().map(along).unzip();
        (product(counts), product(lengths))
    }
}

impl PipelineInput {
    /// The largest input that a reader keeps in memory, where several boxes need the same chunks of it.
    /// A global threshold at a quarter of a degree takes 8 MB. A larger input is read for each box.
    pub const MAX_SHARED_BYTES: u64 = 32 << 20;

    /// How many of the input's chunks the stage's `region` is made from, and how many elements they
    /// store, if readers would keep them.
    pub(crate) fn size_if_kept(&self, region: &Region) -> Option<(u64, u64)> {
        let along = |(number, axis): (usize, &InputAxis)| {
            let chunks = axis.chunks_in(axis.indices(region));
            (length(&chunks), self.stored_length(number, &chunks))
        };
        let (counts, lengths): (Vec<_>, Vec<_>) = self.axes.iter().enumerate().map(along).unzip();
        let (elements, width) = (product(lengths), self.encoding.dtype.bytes() as u64);
        (elements <= Self::MAX_SHARED_BYTES / width).then(|| (product(counts), elements))
    }

    /// The parts that hold the chunks which the stage's `region` is made from, each with those chunks.
    /// There are none unless the input is a concatenation.
    pub fn parts_in(&self, region: &Region) -> Vec<(&ConcatenatedPart, ChunkedRegion)> {
        let parts = self.parts().iter().zip(self.chunks_by_part(region));
        parts.filter_map(|(part, chunks)| Some((part, chunks?))).collect()
    }

    fn parts(&self) -> &[ConcatenatedPart] {
        if let Origin::Concat(concatenation) = &self.origin { &concatenation.parts } else { &[] }
    }

    /// For each part, its chunks that the stage's `region` is made from, if it has any.
    fn chunks_by_part(&self, region: &Region) -> Vec<Option<ChunkedRegion>> {
        let Origin::Concat(Concatenation { axis, parts, split }) = &self.origin else {
            return Vec::new();
        };
        let along = |(at, wanted): (usize, Range<u64>)| match &self.view {
            Some(view) => InputAxis::new(None, 0, &view.0[at].chunks, wanted).into_chunks(),
            None => self.axes[at].holding(wanted).into_chunks(),
        };
        let (ranges, chunks) =
            self.stored_region(region).0.into_iter().enumerate().map(along).unzip();
        let mut all = ChunkedRegion { region: Region(ranges), chunks };
        if let Some(split) = split {
            all.region = split.flatten(*axis, &all.region);
            let stretches =
                split.chunks.window(&split.chunks.chunks_in(all.region.0[*axis].clone()));
            all.chunks.splice(*axis..axis + split.shape.len(), [stretches]);
        }
        parts.iter().map(|part| all.holding(*axis, &part.indices)).collect()
    }

    /// Forgets the chunks and the parts that the stage's `region` is not made from.
    pub(crate) fn keep_only(&mut self, region: &Region) {
        let mut kept = self.chunks_by_part(region).into_iter();
        for axis in &mut self.axes {
            *axis = axis.holding(axis.indices(region));
        }
        let Origin::Concat(Concatenation { axis, parts, .. }) = &mut self.origin else { return };
        parts.retain_mut(|part| {
            let Some(ChunkedRegion { region, .. }) = kept.next().flatten() else { return false };
            part.indices = region.0[*axis].clone();
            part.inputs.iter_mut().for_each(|input| input.keep_only(&region));
            true
        });
    }

    /// The number and the decoded bytes of the stored chunks behind a read of so many `chunks` of the
    /// input, which store so many `elements` and cover the stage's `region`.
    pub(crate) fn stored_read(
        &self,
        region: &Region,
        (chunks, elements): (u64, u64),
    ) -> (u64, u64) {
        let parts = self.parts_in(region);
        if parts.is_empty() {
            return (chunks, elements.saturating_mul(self.encoding.dtype.bytes() as u64));
        }
        let reads = parts.iter().flat_map(|(part, chunks)| {
            part.inputs.iter().map(|input| input.stored_read(&chunks.region, chunks.read_of(input)))
        });
        let (counts, bytes): (Vec<_>, Vec<_>) = reads.unzip();
        // This is exact if each chunk is read equally often.
        let each = parts.iter().map(|(_, of_part)| of_part.chunks.iter().map(AxisChunks::count));
        let times = chunks as f64 / total(each.map(product)) as f64;
        [counts, bytes].map(|once| (total(once) as f64 * times).round() as u64).into()
    }

    /// Whether any of the input's leaves is a variable of the source.
    pub fn is_from_source(&self) -> bool {
        matches!(self.origin, Origin::Source { .. })
            || self.parts().iter().flat_map(|part| &part.inputs).any(Self::is_from_source)
    }

    /// Whether the input is a concatenation with a part whose formula can make a value of one that the source lacks.
    /// Its parts then count their own operands' missing values.
    pub fn parts_may_hide_missing(&self) -> bool {
        self.parts().iter().any(|ConcatenatedPart { inputs, map, .. }| {
            map.as_ref().is_some_and(Expr::may_hide_missing)
                && inputs.iter().any(Self::is_from_source)
                || inputs.iter().any(Self::parts_may_hide_missing)
        })
    }

    /// The most values that are counted for one element of the input.
    pub fn counted_values(&self) -> u64 {
        if !self.parts_may_hide_missing() {
            return self.is_from_source().into();
        }
        let of_part = |part: &ConcatenatedPart| part.inputs.iter().map(Self::counted_values).sum();
        self.parts().iter().map(of_part).max().unwrap_or(0)
    }

    pub(crate) fn add_leaves<'a>(&'a self, leaves: &mut Vec<&'a Self>) {
        leaves.extend(Some(self).filter(|_| self.parts().is_empty()));
        self.parts()
            .iter()
            .flat_map(|part| &part.inputs)
            .for_each(|input| input.add_leaves(leaves));
    }

    /// Adds for each of the input's leaves the region for which it is read, if it is read for `region`.
    fn add_regions(&self, region: Option<&Region>, regions: &mut Vec<Option<Region>>) {
        if self.parts().is_empty() {
            return regions.push(region.cloned());
        }
        let mut read = region.into_iter().flat_map(|region| self.chunks_by_part(region));
        for part in self.parts() {
            let region = read.next().flatten().map(|chunks| chunks.region);
            part.inputs.iter().for_each(|input| input.add_regions(region.as_ref(), regions));
        }
    }

    fn change_leaves(&mut self, change: &impl Fn(&mut Self)) {
        let Origin::Concat(Concatenation { parts, .. }) = &mut self.origin else {
            return change(self);
        };
        for input in parts.iter_mut().flat_map(|part| &mut part.inputs) {
            input.change_leaves(change);
        }
    }
}

impl Pipeline {
    /// The inputs, with each concatenation replaced by its parts' inputs. A task has an array for each.
    pub fn leaves(&self) -> Vec<&PipelineInput> {
        let mut leaves = Vec::new();
        self.inputs().iter().for_each(|input| input.add_leaves(&mut leaves));
        leaves
    }

    /// Those of its [leaves](Self::leaves) that are read for this [source region](Self::source_region).
    pub fn leaves_in(&self, region: &Region) -> Vec<Leaf<'_>> {
        let (mut regions, mut are_nested) = (Vec::new(), Vec::new());
        for input in self.inputs() {
            input.add_regions(Some(region), &mut regions);
            are_nested.resize(regions.len(), !input.parts().is_empty());
        }
        let leaf = |(number, (input, region)): (usize, (_, Option<Region>))| {
            Some(Leaf { number, input, part: are_nested[number].then_some(region?) })
        };
        self.leaves().into_iter().zip(regions).enumerate().filter_map(leaf).collect()
    }

    pub(crate) fn change_leaves(&mut self, change: impl Fn(&mut PipelineInput)) {
        self.inputs_mut().iter_mut().for_each(|input| input.change_leaves(&change));
    }
}
