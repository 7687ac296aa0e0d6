//! `idxmax` and `idxmin`: the label at which a cell has its extreme value, as in xarray.

use std::ops::Range;

use crate::{
    Error,
    aggregate::{Accumulator, AccumulatorArgs, CellBytes, Scalar, Values, column},
    registry::{Algorithm, ReductionSpec, ResultType},
};

pub(crate) static IDXMAX: ReductionSpec = ReductionSpec {
    name: "idxmax",
    help: "The label, such as the date, of the greatest value. Of equal values, the first counts.",
    parameters: &[],
    inputs: 1,
    uses_position: true,
    result: ResultType::Coordinate,
    cell_method: "point (comment: label of the maximum)",
    algorithm: Algorithm::PartialAggregate(|args| Box::new(ArgExtreme::new(args, 1.0))),
};

pub(crate) static IDXMIN: ReductionSpec = ReductionSpec {
    name: "idxmin",
    help: "The label, such as the date, of the least value. Of equal values, the first counts.",
    cell_method: "point (comment: label of the minimum)",
    algorithm: Algorithm::PartialAggregate(|args| Box::new(ArgExtreme::new(args, -1.0))),
    ..IDXMAX
};

/// A value and where it lies.
#[derive(Clone, Copy)]
struct Located {
    value: f64,
    /// Tells 64-bit integers apart that round to the same `value`.
    residue: f64,
    position: u64,
}

impl Located {
    /// The state of a cell without values. Every value beats it, -inf by its earlier position.
    const NONE: Self = Located { value: f64::NEG_INFINITY, residue: 0.0, position: u64::MAX };

    /// Keeps the greater of the two, or of equal ones the earlier. A NaN is neither, so it loses.
    fn keep_best(&mut self, other: Self) {
        if (other.value, other.residue, self.position) > (self.value, self.residue, other.position)
        {
            *self = other;
        }
    }
}

struct ArgExtreme {
    best: Vec<Located>,
    /// -1 for a minimum, which is the maximum of the negated values.
    sign: f64,
}

impl ArgExtreme {
    fn new(args: &AccumulatorArgs, sign: f64) -> Self {
        ArgExtreme { best: vec![Located::NONE; args.cells], sign }
    }
}

impl Accumulator for ArgExtreme {
    fn cell_bytes(&self) -> CellBytes {
        CellBytes { usual_encoded: 6, ..CellBytes::words(3) }
    }

    fn update(&mut self, inputs: &[Values]) {
        let values = &inputs[0];
        for (index, ((cell, value), position)) in values.each().zip(values.positions()).enumerate()
        {
            let residue = values.residues.get(index).map_or(0.0, |residue| self.sign * residue);
            self.best[cell].keep_best(Located { value: self.sign * value, residue, position });
        }
    }

    fn encode(&self, cells: Range<usize>, page: &mut Vec<u8>) {
        let best = self.best[cells].iter();
        column::put(best.clone().map(|cell| cell.value.to_bits()), page);
        column::put(best.clone().map(|cell| cell.residue.to_bits()), page);
        column::put(best.map(|cell| cell.position), page);
    }

    fn merge(&mut self, cells: Range<usize>, page: &mut &[u8]) -> Result<(), Error> {
        let values = column::take(page, cells.len())?.map(f64::from_bits);
        let residues = column::take(page, cells.len())?.map(f64::from_bits);
        let positions = column::take(page, cells.len())?;
        for (index, best) in self.best[cells].iter_mut().enumerate() {
            let (value, residue, position) = (values[index], residues[index], positions[index]);
            best.keep_best(Located { value, residue, position });
        }
        Ok(())
    }

    fn finish(&self, cell: usize, _count: u64) -> Scalar {
        Scalar::Position(self.best[cell].position)
    }
}
