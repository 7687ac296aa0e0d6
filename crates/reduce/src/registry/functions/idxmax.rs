//! Reductions that pick one element, as in xarray: `idxmax` and `idxmin` give the label of an extreme
//! value, and `first` and `last` the valid value at an extreme position.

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
    algorithm: Algorithm::PartialAggregate(|args| Box::new(Pick::new(args, Rule::Extreme { sign: 1.0 }))),
};

pub(crate) static IDXMIN: ReductionSpec = ReductionSpec {
    name: "idxmin",
    help: "The label, such as the date, of the least value. Of equal values, the first counts.",
    cell_method: "point (comment: label of the minimum)",
    algorithm: Algorithm::PartialAggregate(|args| Box::new(Pick::new(args, Rule::Extreme { sign: -1.0 }))),
    ..IDXMAX
};

pub(crate) static FIRST: ReductionSpec = ReductionSpec {
    name: "first",
    help: "The first valid value.",
    result: ResultType::InputValue,
    cell_method: "point (comment: first valid value)",
    algorithm: Algorithm::PartialAggregate(|args| Box::new(Pick::new(args, Rule::First))),
    ..IDXMAX
};

pub(crate) static LAST: ReductionSpec = ReductionSpec {
    name: "last",
    help: "The last valid value.",
    cell_method: "point (comment: last valid value)",
    algorithm: Algorithm::PartialAggregate(|args| Box::new(Pick::new(args, Rule::Last))),
    ..FIRST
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
}

/// Which of two elements is picked.
#[derive(Clone, Copy)]
enum Rule {
    /// The greater after multiplying by `sign`, or of equal ones the earlier.
    Extreme { sign: f64 },
    First,
    Last,
}

impl Rule {
    /// Replaces `best` if `other` is better. A NaN never is.
    fn keep_best(self, best: &mut Located, other: Located) {
        let is_better = match self {
            Self::Extreme { .. } => {
                (other.value, other.residue, best.position) > (best.value, best.residue, other.position)
            }
            _ if other.value.is_nan() => false,
            Self::First => other.position < best.position,
            // The position of a cell without values wraps around, and so is before all others.
            Self::Last => other.position.wrapping_add(1) > best.position.wrapping_add(1),
        };
        if is_better {
            *best = other;
        }
    }
}

struct Pick {
    best: Vec<Located>,
    rule: Rule,
    is_wide_integer: bool,
}

impl Pick {
    fn new(args: &AccumulatorArgs, rule: Rule) -> Self {
        Pick { best: vec![Located::NONE; args.cells], rule, is_wide_integer: args.is_wide_integer }
    }
}

impl Accumulator for Pick {
    fn cell_bytes(&self) -> CellBytes {
        CellBytes { usual_encoded: 6, ..CellBytes::words(3) }
    }

    fn update(&mut self, inputs: &[Values]) {
        let (values, rule) = (&inputs[0], self.rule);
        let sign = if let Rule::Extreme { sign } = rule { sign } else { 1.0 };
        for (index, ((cell, value), position)) in values.each().zip(values.positions()).enumerate()
        {
            let residue = values.residues.get(index).map_or(0.0, |residue| sign * residue);
            rule.keep_best(&mut self.best[cell], Located { value: sign * value, residue, position });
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
            self.rule.keep_best(best, Located { value, residue, position });
        }
        Ok(())
    }

    fn finish(&self, cell: usize, _count: u64) -> Scalar {
        let Located { value, residue, position } = self.best[cell];
        match self.rule {
            Rule::Extreme { .. } => Scalar::Position(position),
            _ if self.is_wide_integer => Scalar::Integer(value as i128 + residue as i128),
            _ => Scalar::Float(value),
        }
    }
}
