//! Chooses the boxes of a contraction, and which factors to rechunk for them. Neither changes a result.
//!
//! A factor is read again for each box along an axis that it lacks. So boxes start as small as the stored
//! chunks allow, and double along the axis that saves most reading, until they fill a reader.

use gridshift_grid::{
    InvalidRequest, Region,
    index::{product, total},
};

use crate::{
    bound::graph::{Axis, check_count},
    physical::boxes::{self, Edges},
    pipeline::PipelineInput,
    source_axes::SourceAxis,
};

/// A box grows until it has this many elements of one factor: 1,024 rows of a block.
const WANTED_FACTOR_ELEMENTS: u64 = 1 << 23;
/// The most elements of one factor in a box that is made of stored chunks, unless one chunk has more.
const MAX_FACTOR_ELEMENTS: u64 = 1 << 25;
/// A box grows until it has this many results.
const WANTED_RESULTS: u64 = 1 << 20;
/// The most results of a box that is made of stored chunks, unless one chunk has more elements.
const MAX_RESULTS: u64 = 1 << 22;
/// Boxes stop growing at this share of all the work, so that many readers take part.
const WANTED_BOXES: u64 = 64;
/// A box may always have this many elements of a formula, and does not grow past the second number.
const BOX_WORK: [u64; 2] = [1 << 22, 1 << 28];
/// The terms of a matrix product that take as long as one element of a formula.
const TERMS_PER_ELEMENT: u64 = 32;
/// Rechunking an element costs as much as reading this many.
const RECHUNK_COST: u64 = 4;

/// The arrays from which one factor is computed.
pub(super) struct FactorInputs {
    pub inputs: Vec<PipelineInput>,
    /// Whether the factor has each source axis.
    pub extent: Vec<bool>,
}

/// A contraction whose boxes are to be chosen.
pub(super) struct Problem<'a> {
    pub axes: &'a [Axis],
    pub source_axes: &'a [SourceAxis],
    pub factors: &'a [FactorInputs],
    pub is_product: bool,
}

/// The boxes of a contraction.
pub(super) struct BoxShape {
    /// The boxes along each source axis.
    pub edges: Vec<Edges>,
    /// Whether each factor is rechunked.
    pub rechunks: Vec<bool>,
}

impl Problem<'_> {
    /// The cheapest of rechunking no factor, one, or all that are large.
    pub fn solve(&self) -> Result<BoxShape, InvalidRequest> {
        let large: Vec<_> =
            self.factors.iter().map(|own| self.large(own).next().is_some()).collect();
        let only = |number: usize| (0..large.len()).map(|other| other == number).collect();
        let singles = (0..large.len()).filter(|&number| large[number]).map(only);
        let mut best: Option<(u64, BoxShape)> = None;
        for rechunks in [vec![false; large.len()]].into_iter().chain(singles).chain([large.clone()])
        {
            let Some(edges) = self.boxes(&rechunks)? else { continue };
            let shape = BoxShape { edges, rechunks };
            let cost = self.cost(&shape);
            if best.as_ref().is_none_or(|(least, _)| cost < *least) {
                best = Some((cost, shape));
            }
        }
        let too_large =
            || InvalidRequest::Plan("one result has too many terms for a reader".into());
        best.map(|(_, shape)| shape).ok_or_else(too_large)
    }

    /// The inputs of `factor` that readers do not keep in memory.
    fn large<'b>(&self, factor: &'b FactorInputs) -> impl Iterator<Item = &'b PipelineInput> {
        let selection = Region(self.axes.iter().map(|axis| axis.range.clone()).collect());
        factor.inputs.iter().filter(move |input| input.size_if_kept(&selection).is_none())
    }

    /// The boxes if these factors are rechunked. `None` if the others' chunks make them too large.
    fn boxes(&self, rechunks: &[bool]) -> Result<Option<Vec<Edges>>, InvalidRequest> {
        let direct = self.factors.iter().zip(rechunks).filter(|(_, is_rechunked)| !**is_rechunked);
        let direct: Vec<_> = direct.flat_map(|(factor, _)| self.large(factor)).collect();
        let (mut guides, mut lengths) = (Vec::new(), Vec::new());
        for (at, axis) in self.axes.iter().enumerate() {
            let grids = boxes::chunk_edges(at, axis, &direct)?.into_iter();
            let guide = grids.max_by_key(|edges| boxes::longest(edges));
            let chunk = guide.as_deref().map_or(1, boxes::longest);
            lengths.push(axis.len().min(chunk.next_multiple_of(self.block_length(at))));
            guides.push(guide.filter(|_| self.block_length(at) == 1));
        }
        let chunk = direct.iter().map(|input| input.largest_chunk_elements()).max().unwrap_or(0);
        if !self.fits(&lengths, MAX_FACTOR_ELEMENTS.max(chunk), MAX_RESULTS.max(chunk)) {
            return Ok(None);
        }
        self.grow(&mut lengths);
        let edges = |((axis, guide), len): ((&Axis, Option<Edges>), u64)| {
            if len == axis.len() {
                return Ok(vec![axis.range.start, axis.range.end]);
            }
            check_count(&axis.dim, "input chunks", axis.len().div_ceil(len))?;
            let regular =
                || axis.range.clone().step_by(len as usize).chain([axis.range.end]).collect();
            Ok(guide.and_then(|guide| boxes::shorter(&[guide], len)).unwrap_or_else(regular))
        };
        self.axes.iter().zip(guides).zip(lengths).map(edges).collect::<Result<_, _>>().map(Some)
    }

    /// How many indices of the source axis `at` lie behind one result.
    fn block_length(&self, at: usize) -> u64 {
        match &self.source_axes[at] {
            SourceAxis::Stage(_) => 1,
            SourceAxis::Whole(..) => self.axes[at].len(),
            SourceAxis::Blocks { block_length, .. } => *block_length,
        }
    }

    /// Whether a box with these `lengths` has at most so many `elements` of each factor, and `results`.
    fn fits(&self, lengths: &[u64], elements: u64, results: u64) -> bool {
        let made = lengths.iter().enumerate().map(|(at, len)| len.div_ceil(self.block_length(at)));
        product(made) <= results
            && self.factors.iter().all(|factor| factor.along(true, lengths) <= elements)
    }

    /// Doubles `lengths` as long as the box stays within what is wanted.
    fn grow(&self, lengths: &mut Vec<u64>) {
        let whole: Vec<_> = self.axes.iter().map(Axis::len).collect();
        let speed = if self.is_product { TERMS_PER_ELEMENT } else { 1 };
        let work = |lengths: &[u64]| product(lengths.iter().copied()) / speed;
        let max_work = (work(&whole) / WANTED_BOXES).clamp(BOX_WORK[0], BOX_WORK[1]);
        // A factor that is larger already does not keep the others from growing.
        let elements = self.factors.iter().map(|factor| factor.along(true, lengths));
        let max_elements = elements.fold(WANTED_FACTOR_ELEMENTS, u64::max);
        let read = |lengths: &Vec<u64>| {
            let counts: Vec<_> =
                whole.iter().zip(lengths).map(|(all, len)| all.div_ceil(*len)).collect();
            let each = self.factors.iter();
            total(each.map(|own| product([own.along(true, &whole), own.along(false, &counts)])))
        };
        loop {
            // Of equally good axes, the last gives the longest rows.
            let doubled = (0..whole.len()).rev().filter(|&at| lengths[at] < whole[at]).map(|at| {
                let mut longer = lengths.clone();
                longer[at] = whole[at].min(2 * lengths[at]);
                longer
            });
            let allowed = doubled.filter(|longer| {
                work(longer) <= max_work && self.fits(longer, max_elements, WANTED_RESULTS)
            });
            let Some(longer) = allowed.min_by_key(read) else { return };
            *lengths = longer;
        }
    }

    /// The elements that are read for all boxes of `shape`, with the cost of rechunking.
    fn cost(&self, shape: &BoxShape) -> u64 {
        let counts: Vec<_> = shape.edges.iter().map(|edges| edges.len() as u64 - 1).collect();
        let whole: Vec<_> = self.axes.iter().map(Axis::len).collect();
        let of_factor = |(factor, &is_rechunked): (&FactorInputs, &bool)| {
            let repeats = factor.along(false, &counts);
            if is_rechunked {
                return product([factor.along(true, &whole), total([RECHUNK_COST, repeats])]);
            }
            let large: Vec<_> = self.large(factor).collect();
            product([boxes::elements_read(&large, &shape.edges), repeats])
        };
        total(self.factors.iter().zip(&shape.rechunks).map(of_factor))
    }
}

impl FactorInputs {
    /// The product of `numbers` over the source axes that the factor `has`, or else lacks.
    fn along(&self, has: bool, numbers: &[u64]) -> u64 {
        product(
            numbers.iter().zip(&self.extent).filter(|(_, own)| **own == has).map(|(len, _)| *len),
        )
    }
}
