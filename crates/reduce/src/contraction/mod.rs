//! Contractions: reductions of a formula whose operands have different axes (journal 4460).
//!
//! ```text
//!   a [time, cell] ──┐
//!                    ├─► [time, other]        no array has time x other x cell elements
//!   b [other, cell] ─┘
//! ```
//!
//! Both kernels take each operand in its own shape. Their results have the same bits in boxes of any
//! shape, and on any processor.

mod formula;
mod product;

pub use self::{
    formula::FormulaReducer,
    product::{MatrixProduct, SummedAxis},
};

/// The elements of one operand for a box, in C order.
#[derive(Clone, Copy)]
pub struct Factor<'a> {
    /// The stored elements.
    pub elements: &'a [u8],
    /// The size of one element.
    pub width: usize,
    /// The length along each of the box's axes. It is 1 where the operand is repeated.
    pub shape: &'a [u64],
}

/// The strides of an array of this `shape` in C order, with 0 along the axes of length 1.
fn strides(shape: &[u64]) -> Vec<usize> {
    let stride = |at: usize| if shape[at] == 1 { 0 } else { shape[at + 1..].iter().product() };
    (0..shape.len()).map(|at| stride(at) as usize).collect()
}
