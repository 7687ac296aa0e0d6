//! A reduction that a reader makes of operands with different axes (journal 4460).
//!
//! ```text
//!   inputs, each in its own shape ─► kernel ─► then ─► exchange
//!   └──────── source axes ─────────────┘└─ stage's axes ─┘
//! ```
//!
//! As with sparse weights, the stage shuffles the results as if the source had stored those.

use std::fmt;

use gridshift_grid::{Encoding, Region};
use gridshift_reduce::{Expr, MinCount, Reduction, SummedAxis};
use serde::{Deserialize, Serialize};

use crate::source_axes::SourceAxis;

/// How a reader turns its inputs into the elements that are shuffled.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Contraction {
    /// What is computed of the pipeline's map.
    pub kernel: ContractionKernel,
    /// The source axes that are reduced, in the order of summation.
    pub summed: Vec<SummedAxis>,
    /// How the kernel's results are held.
    pub result: Encoding,
    /// An expression of those for each argument of the exchange. With none, they are shuffled as they are.
    pub then: Vec<Expr>,
    /// For each input, whether it is read along each source axis. Along the others it is not repeated.
    pub(crate) extents: Vec<Vec<bool>>,
    pub(crate) source_axes: Vec<SourceAxis>,
}

/// What a [`Contraction`] computes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ContractionKernel {
    /// The sum of the products of the map's two expressions, for each block of the summed axes.
    MatrixProduct {
        /// The number of the first expression's inputs. The others are the second's.
        left_inputs: usize,
    },
    /// A reduction that has the map's expressions as its arguments.
    Reduce {
        /// The reduction.
        reduction: Reduction,
        /// How many valid values a cell needs to have a result.
        min_count: MinCount,
        /// How the map's values are held, with the type of their extremes.
        encoding: Box<Encoding>,
    },
}

impl Contraction {
    /// The encoding of the elements that are shuffled.
    pub(crate) fn encoding(&self) -> Encoding {
        if self.then.is_empty() {
            return self.result.clone();
        }
        let encoding = Expr::common_result(&self.then, std::slice::from_ref(&self.result));
        encoding.expect("the planner has checked the types")
    }

    /// The part of `region`, which lies on the source axes, for which the input `number` is read.
    pub fn step_of(&self, number: usize, region: &Region) -> Region {
        let along = |(range, &is_read): (&std::ops::Range<u64>, &bool)| {
            range.start..if is_read { range.end } else { range.start + 1 }
        };
        Region(region.0.iter().zip(&self.extents[number]).map(along).collect())
    }
}

impl fmt::Display for Contraction {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.kernel {
            ContractionKernel::MatrixProduct { .. } => f.write_str("matrix product")?,
            ContractionKernel::Reduce { reduction, .. } => write!(f, "{reduction} at the readers")?,
        }
        let dims = self.summed.iter().filter_map(|own| self.source_axes[own.axis].reduced_dim());
        write!(f, " over [{}]", dims.collect::<Vec<_>>().join(", "))?;
        let mut further = self.then.iter().filter(|expr| **expr != Expr::input(0));
        further.try_for_each(|expr| write!(f, ", then {expr}"))
    }
}
