//! Run lengths: statistics of the stretches of consecutive true values, such as dry spells (journal 137).
//!
//! Values arrive in any order, so each cell keeps a bitmap of the positions that are true. A position
//! has the bit at its remainder in a ring that is longer than any group. So the cell need not know
//! where its group starts, and a false bit always parts the group's end from its start. Each gap in
//! time takes a false bit too (journal 1180).

use std::{ops::Range, sync::Arc};

use crate::{
    Error,
    aggregate::{Accumulator, AccumulatorArgs, CellBytes, Scalar, Values, column},
    registry::{Algorithm, ParameterKind, ParameterSpec, ReductionSpec, ResultType},
};

pub(crate) static LONGEST_RUN: ReductionSpec = ReductionSpec {
    name: "longest_run",
    help: "The length of the longest run of true values. A 0, a missing value or a gap in time ends a run.",
    parameters: &[],
    inputs: 1,
    uses_position: true,
    result: ResultType::Integer,
    cell_method: "maximum (comment: length of a run)",
    algorithm: Algorithm::PartialAggregate(|args| Box::new(Runs::new(args, 0, u64::max))),
};

pub(crate) static COUNT_RUNS: ReductionSpec = ReductionSpec {
    name: "count_runs",
    help: "The number of runs of true values.",
    parameters: &[ParameterSpec {
        name: "min_length",
        help: "the length of the shortest run that counts",
        kind: ParameterKind::Integer,
        default: Some("1"),
        example: "3",
    }],
    cell_method: "sum (comment: runs of at least {min_length})",
    algorithm: Algorithm::PartialAggregate(|args| {
        Box::new(Runs::new(args, args.reduction.get("min_length"), |runs, _| runs + 1))
    }),
    ..LONGEST_RUN
};

pub(crate) static COUNT_IN_RUNS: ReductionSpec = ReductionSpec {
    name: "count_in_runs",
    help: "The number of true values that lie in runs.",
    cell_method: "sum (comment: values in runs of at least {min_length})",
    algorithm: Algorithm::PartialAggregate(|args| {
        Box::new(Runs::new(args, args.reduction.get("min_length"), |values, len| values + len))
    }),
    ..COUNT_RUNS
};

struct Runs {
    /// The words of one cell's ring.
    words: usize,
    /// The ring of each cell, one after the other.
    bits: Vec<u64>,
    /// The positions before which time steps are missing.
    gaps: Arc<[u64]>,
    min_length: u64,
    /// Takes the length of one more run into the result.
    add_run: fn(u64, u64) -> u64,
}

impl Runs {
    fn new(args: &AccumulatorArgs, min_length: u64, add_run: fn(u64, u64) -> u64) -> Self {
        let (longest, gaps) = (args.reduction.longest_group() as usize, args.reduction.gaps());
        let words = (longest + gaps.len().min(longest)) / 64 + 1;
        Runs { words, gaps: Arc::clone(gaps), bits: vec![0; args.cells * words], min_length: min_length.max(1), add_run }
    }
}

impl Accumulator for Runs {
    fn cell_bytes(&self) -> CellBytes {
        CellBytes::words(self.words)
    }

    fn update(&mut self, inputs: &[Values]) {
        let ring = 64 * self.words as u64;
        for ((cell, value), position) in inputs[0].each().zip(inputs[0].positions()) {
            let position = position + self.gaps.partition_point(|&gap| gap <= position) as u64;
            let word = cell * self.words + (position % ring / 64) as usize;
            self.bits[word] |= u64::from(value.abs() > 0.0) << (position % 64);
        }
    }

    fn encode(&self, cells: Range<usize>, page: &mut Vec<u8>) {
        for word in 0..self.words {
            column::put(cells.clone().map(|cell| self.bits[cell * self.words + word]), page);
        }
    }

    fn merge(&mut self, cells: Range<usize>, page: &mut &[u8]) -> Result<(), Error> {
        for word in 0..self.words {
            for (cell, more) in cells.clone().zip(column::take(page, cells.len())?) {
                self.bits[cell * self.words + word] |= more;
            }
        }
        Ok(())
    }

    fn finish(&self, cell: usize, _count: u64) -> Scalar {
        let (ring, len) = (&self.bits[cell * self.words..][..self.words], 64 * self.words);
        let is_true = |bit: usize| ring[bit / 64] >> (bit % 64) & 1 == 1;
        let start = (0..len).find(|&bit| !is_true(bit)).unwrap_or(0);
        let (mut result, mut run) = (0, 0);
        for bit in (start + 1..len).chain(0..=start) {
            if is_true(bit) {
                run += 1;
                continue;
            }
            if run >= self.min_length {
                result = (self.add_run)(result, run);
            }
            run = 0;
        }
        Scalar::Integer(result.into())
    }

    fn finish_without_values(&self) -> Scalar {
        Scalar::Integer(0)
    }
}
