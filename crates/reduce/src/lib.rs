//! Exact partials and their kernels: all that is done to values, and no I/O.
//!
//! ```text
//!            reader                                  owner
//!
//!                ┌─ pack ──► plain ───┐         ┌─ cutoffs ──► back to the readers
//!   input chunks ┼─ pack ──► sieved ──┼ blocks ┼─ merge ────► one smaller block
//!                └─ fold ──► partial ─┘         └─ finish ───► result chunks
//! ```
//!
//! A *block* is all that one batch of inputs owes one tile. A *cell* is one value of the result,
//! and the *rows* of a cell are the input elements that it reduces. A *slab* is as many consecutive
//! cells as fit in memory at once. A *key* is an integer that sorts as an element's value does.
//!
//! [`Kernel`] is the way in. `block` has the bytes, `pack` and `sieve` write them, and `checked`
//! audits them. `squeeze` shortens a block for as long as it travels or waits, and `abridge`
//! the cut-offs. `select` finishes quantiles, `fold` the other reductions, and `rechunk` a tile that
//! is not reduced.
//!
//! **Invariant.** The bytes that [`Kernel::finish`] writes depend on the tile's values alone:
//! not on how they were batched, sieved, folded, merged or ordered, nor on the processor or the
//! room given. Sums are integers and selection follows a total order, so nothing is rounded before
//! the end. Blocks that hold an element twice, or lack one, give an error and no result.

// Vector code is compiled for each instruction set by inlining it into a caller that has the set.
#![allow(clippy::inline_always)]

mod aggregate;
mod block;
mod error;
mod gather;
mod kernel;
mod layout;
mod output;
mod quantile;
mod registry;
mod simd;
mod values;

pub use aggregate::PartialAggregate;
pub use block::batch_set::BatchSet;
pub use block::bitpack::decompressed_len;
pub use block::check::{BlockVisitor, Blocks};
pub use block::writer::WrittenBlock;
pub use error::Error;
pub use gather::bands::{BandAssembler, element_range};
pub use kernel::{Kernel, TileCounts};
pub use layout::inputs::Chunk;
pub use output::{MinCount, OutputArray, output_arrays};
pub use registry::{
    ParameterKind, ParameterSpec, ParameterValue, QuantileMethod, REDUCTIONS, Reduction,
    ReductionSpec, ResultType,
};
pub use simd::InstructionSet;
