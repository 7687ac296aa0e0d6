//! The attributes of an array, by reference: how it comes from the source's variables, as far as they
//! depend on that. The writer applies the CF conventions to the source's attributes along this path.

use gridshift_reduce::Reduction;
use serde::{Deserialize, Serialize};

/// Where an array's attributes come from. Its numbers are indices of earlier derivations.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Derivation {
    /// The array holds the stored values of this variable of the source.
    Variable(String),
    /// The array is an expression of others.
    Map {
        /// The derivations of the operands.
        operands: Vec<usize>,
        /// The attributes that the plan gives the derivation, as a JSON object. A `_FillValue` of null
        /// says that no value is missing.
        attributes: String,
        /// The derivation whose units and names the array has, if any.
        quantity_of: Option<usize>,
    },
    /// The array is a function of each series of another. It keeps that one's attributes, units
    /// included, as in xarray.
    Series(usize),
    /// The array has the decoded values of others, one after another. It has the attributes of the first.
    Concat(Vec<usize>),
    /// The array is what a user's function returns.
    Function {
        /// The derivations of the arguments.
        operands: Vec<usize>,
        /// The array's attributes, as a JSON object. If `None`, it keeps the first argument's.
        attributes: Option<String>,
    },
    /// The array is another one with other attributes.
    Edited {
        /// The derivation of the other array.
        input: usize,
        /// The attributes that are added, as a JSON object. If `None`, all are removed that decoding
        /// does not need.
        added: Option<String>,
    },
    /// The array is a reduction of another.
    Reduce {
        /// The derivation of the reduced array.
        input: usize,
        /// The name of the reduced array.
        name: String,
        /// The reduction.
        reduction: Reduction,
        /// The reduced dimensions.
        dims: Vec<String>,
        /// Where the labels of the first reduced dimension come from.
        labels: LabelOrigin,
        /// Whether the reduced array is boolean.
        reduces_booleans: bool,
        /// Whether a cell may have no result: by `min_count`, in a period without time steps, or as the
        /// label of an extreme where all values are missing.
        may_leave_cells_empty: bool,
    },
}

impl Derivation {
    /// The index among `all` of the derivation that gives the values of the one at `index`.
    pub fn unedited(all: &[Self], mut index: usize) -> usize {
        while let Self::Edited { input, .. } = all[index] {
            index = input;
        }
        index
    }
}

/// What gives the labels of an axis their attributes, such as the units in which dates are counted.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum LabelOrigin {
    /// The coordinate that has this [qualified name](crate::qualified_name) in the catalog.
    Source(String),
    /// The labels are periods of other labels.
    Periods {
        /// The origin of the labels that were grouped.
        grouped: Box<LabelOrigin>,
        /// The CF units of the periods.
        units: String,
    },
    /// The labels are the means of blocks of other labels.
    Means(Box<LabelOrigin>),
    /// The plan, which has these attributes as a JSON object.
    Given(String),
}

impl LabelOrigin {
    /// For labels that are numbers without attributes.
    pub(crate) fn plain() -> Self {
        Self::Given("{}".into())
    }
}
