//! The arrays that a request makes of one variable.

use crate::{Dtype, Encoding, Op};

/// One result array of a variable.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Field {
    /// The reduction's name, or empty for a rechunk.
    pub suffix: &'static str,
    /// The type of its elements.
    pub dtype: Dtype,
    /// Values for each cell: the number of quantiles, or 1.
    pub layers: u64,
    /// The bits of its fill value, which for a reduction is never a plausible answer.
    pub fill: u64,
}

impl Field {
    /// The size of one cell, with all its layers.
    pub fn cell_bytes(&self) -> u64 {
        self.layers * self.dtype.bytes() as u64
    }
}

/// The result arrays of a variable. A rechunk has one, of the stored type. A reduction has one for
/// each of its ops in order, except that the count of valid values is always there, and last.
pub fn fields(reduce: &[Op], encoding: &Encoding) -> Vec<Field> {
    if reduce.is_empty() {
        return vec![Field { suffix: "", dtype: encoding.dtype, layers: 1, fill: encoding.fill }];
    }
    let answers = reduce.iter().filter(|op| **op != Op::Count).map(|op| {
        let (dtype, fill) = match (op, encoding.extreme_type) {
            // The least integer is also NumPy's NaT.
            (Op::Min | Op::Max, Dtype::I64) => (Dtype::I64, i64::MIN as u64),
            (Op::Min | Op::Max, Dtype::U64) => (Dtype::U64, u64::MAX),
            _ => (Dtype::F64, f64::NAN.to_bits()),
        };
        let layers = if let Op::Quantile(levels) = op { levels.len() as u64 } else { 1 };
        Field { suffix: op.name(), dtype, layers, fill }
    });
    let count =
        Field { suffix: Op::Count.name(), dtype: Dtype::I64, layers: 1, fill: -1_i64 as u64 };
    answers.chain([count]).collect()
}
