//! Exact sums that are stored, and merged by a later stage (journal 1561). No request can name these.
//!
//! A sum is stored as a *floating-point expansion*: a few `float64` terms that add up to it exactly.

use std::ops::Range;

use gridshift_grid::{Dtype, Encoding};

use super::{
    Algorithm, ParameterKind, ParameterSpec, Reduction, ReductionSpec, functions::sum::SUM,
};
use crate::{
    Error, OutputArray,
    aggregate::{Accumulator, AccumulatorArgs, CellBytes, Scalar, Superaccumulators, Values},
    values::decode::ValueDecoder,
};

/// Sums of up to 2 to this power values get the same number of terms.
const MIN_HEADROOM_BITS: u32 = 40;

const TERMS: ParameterSpec = ParameterSpec {
    name: "terms",
    help: "The number of terms of each partial sum.",
    kind: ParameterKind::Integer,
    default: None,
    example: "6",
};

pub(super) static PARTIAL_SUM: ReductionSpec = ReductionSpec {
    name: "partial_sum",
    help: "The exact sum, with a layer for each term.",
    parameters: &[TERMS],
    algorithm: Algorithm::PartialAggregate(|args| {
        Box::new(ExactTotals::<1>::new(args, Statistic::Terms))
    }),
    ..SUM
};

pub(super) static MERGED_SUMS: ReductionSpec = ReductionSpec {
    name: "merged_sums",
    help: "A statistic of all values, from the terms of partial sums and the count beside each term.",
    parameters: &[
        TERMS,
        keyword("statistic", &["sum", "mean", "count"]),
        keyword("input_type", &["float64", "float32", "int64"]),
    ],
    inputs: 2,
    algorithm: Algorithm::PartialAggregate(|args| {
        let statistic = match args.reduction.get::<String>("statistic").as_str() {
            "mean" => Statistic::Mean,
            "count" => Statistic::Count,
            _ => Statistic::Sum,
        };
        Box::new(ExactTotals::<2>::new(args, statistic))
    }),
    ..SUM
};

const fn keyword(name: &'static str, choices: &'static [&'static str]) -> ParameterSpec {
    let (help, kind) = ("As in the reduction that was split.", ParameterKind::Keyword(choices));
    ParameterSpec { name, help, kind, default: Some(choices[0]), example: choices[0] }
}

impl Reduction {
    /// The exact sum of up to `count` values with this `encoding`, in layers.
    pub fn partial_sum(encoding: &Encoding, count: u64) -> Self {
        let range = ValueDecoder::new(encoding, false).range();
        let headroom = (count.max(1).ilog2() + 1).max(MIN_HEADROOM_BITS);
        // Up to three terms near the end of the range of floats each give up a bit.
        let flags = if range.highest_bit > f64::MAX_EXP / 2 { 3 } else { 0 };
        let bits = range.highest_bit.abs_diff(range.lowest_bit) + headroom + flags;
        Self::of(&format!("{}:{}", PARTIAL_SUM.name, bits.div_ceil(f64::MANTISSA_DIGITS)))
    }

    /// The reduction of such `partial` sums and their counts that gives what this one does of the values
    /// themselves, which have this `encoding`. `None` if there is none.
    pub fn merging(&self, partial: &Self, encoding: &Encoding) -> Option<Self> {
        let input_type = if encoding.decoded.is_float() { encoding.decoded } else { Dtype::I64 };
        let merging = Self::of(&format!("{}:{}", MERGED_SUMS.name, partial.layers()));
        let merging =
            merging.with("statistic", self.name()).ok()?.with("input_type", input_type).ok()?;
        (merging.merged_array()? == OutputArray::of(self, encoding)).then_some(merging)
    }

    /// If it merges partial sums, the array of the reduction that it stands for.
    pub(crate) fn merged_array(&self) -> Option<OutputArray> {
        (self.name() == MERGED_SUMS.name).then(|| {
            let dtype = match self.get::<String>("input_type").as_str() {
                "float32" => Dtype::F32,
                "int64" => Dtype::I64,
                _ => Dtype::F64,
            };
            OutputArray::of(&Self::of(&self.get::<String>("statistic")), &Encoding::plain(dtype))
        })
    }
}

#[derive(Clone, Copy)]
enum Statistic {
    Terms,
    Sum,
    Mean,
    Count,
}

/// The exact sum of each of `N` inputs.
struct ExactTotals<const N: usize> {
    sums: [Superaccumulators; N],
    terms: u64,
    statistic: Statistic,
}

impl<const N: usize> ExactTotals<N> {
    fn new(args: &AccumulatorArgs, statistic: Statistic) -> Self {
        let sums = [(); N].map(|()| Superaccumulators::new(args.range, args.cells));
        Self { sums, terms: args.reduction.get("terms"), statistic }
    }
}

impl<const N: usize> Accumulator for ExactTotals<N> {
    fn cell_bytes(&self) -> CellBytes {
        let each = self.sums.iter().map(Superaccumulators::cell_bytes);
        each.reduce(|total, bytes| total + bytes).expect("there is an input")
    }

    fn update(&mut self, inputs: &[Values]) {
        let add = if N == 1 { Superaccumulators::add } else { Superaccumulators::add_stored };
        self.sums.iter_mut().zip(inputs).for_each(|(sums, values)| add(sums, values));
    }

    fn encode(&self, cells: Range<usize>, page: &mut Vec<u8>) {
        self.sums.iter().for_each(|sums| sums.encode(cells.clone(), page));
    }

    fn merge(&mut self, cells: Range<usize>, page: &mut &[u8]) -> Result<(), Error> {
        self.sums.iter_mut().try_for_each(|sums| sums.merge(cells.clone(), page))
    }

    fn finish(&self, cell: usize, _count: u64) -> Scalar {
        let count = || self.sums[N - 1].total_divided_by(cell, self.terms) as u64;
        match self.statistic {
            Statistic::Terms => Scalar::NONE,
            Statistic::Sum => Scalar::Float(self.sums[0].total_divided_by(cell, 1)),
            Statistic::Mean if count() == 0 => Scalar::NONE,
            Statistic::Mean => Scalar::Float(self.sums[0].total_divided_by(cell, count())),
            Statistic::Count => Scalar::Integer(count().into()),
        }
    }

    fn finish_layers(&self, cell: usize, set: &mut dyn FnMut(usize, f64)) {
        let terms = self.sums[0].total(cell).into_terms().take(self.terms as usize);
        terms.enumerate().for_each(|(layer, term)| set(layer, term));
    }

    fn is_additive(&self) -> bool {
        N == 1
    }
}
