//! What Gridshift computes: all that is done to values, and no I/O.
//!
//! ```text
//!            reader                                             owner
//!                ┌─ gather ────── every value ──────────┐  ┌─► feedback, back to the readers
//!   input chunks ┼─ quantile ──── values within bounds ─┼──┼─► compact, into one smaller block
//!                └─ aggregate ─── accumulators ─────────┘  └─► finish, into result chunks
//! ```
//!
//! The shuffle sees only the [`Exchange`] trait, and [`Computation::exchange`] chooses one for a
//! request. A *block* is what a reader sends to one tile at one time. A *cell* is one value of the
//! result, and the *rows* of a cell are the input elements that it reduces.
//!
//! | Folder | What it has |
//! |---|---|
//! | `exchange` | The traits, the choice among their implementations, and the composite of several. |
//! | `expr` | Elementwise expressions, and their evaluation. |
//! | `sparse` | Sparse matrices of weights, which a reader applies after an expression. |
//! | `contraction` | Matrix products, and reductions of operands that are not broadcast against each other. |
//! | `program` | What a task computes: its branches, and the operations on the finished tile. |
//! | `gather`, `aggregate`, `quantile` | Rechunking, partial aggregation and order statistics. |
//! | `block` | Their block format, its bit-packing, and the exactly-once check. |
//! | `layout`, `values`, `simd` | Where elements lie, how they are decoded, and vector instructions. |
//!
//! **Invariant.** The bytes that [`BlockReceiver::finish`] writes depend on the tile's values alone:
//! not on how they were batched, filtered, aggregated, compacted or ordered, nor on the processor or
//! the memory given. Sums are exact and selection follows a total order, so nothing is rounded before
//! the end. Blocks that hold an element twice, or lack one, give an error and no result.

// Vector code is compiled for each instruction set by inlining it into a caller that has the set.
#![allow(clippy::inline_always)]

mod aggregate;
mod block;
mod cancellation;
mod contraction;
mod error;
mod exchange;
mod expr;
mod gather;
mod layout;
mod output;
mod program;
mod quantile;
mod registry;
mod simd;
mod sparse;
mod values;

pub use block::{
    check::{BlockVisitor, Blocks},
    sparse_bit_set::{BlockSet, SparseBitSet},
};
pub use cancellation::Cancellation;
pub use contraction::{Factor, FormulaReducer, MatrixProduct, SummedAxis};
pub use error::Error;
pub use exchange::{
    BandAssembler, BandedFinish, BlockCodec, BlockInputs, BlockReceiver, BlockSender, Computation,
    Exchange, ExchangeOptions, Feedback, FeedbackCosts, LinearBytes, MAX_BLOCKS_PER_BATCH,
    PartialCosts, Received, TileCosts, TileCounts, WrittenBlock,
};
pub use expr::{Check, Evaluator, Expr, Registers, Store};
pub use layout::{
    inputs::Chunk,
    strided::{Stride, copy_strided},
};
pub use output::{MinCount, OutputArray, output_arrays};
pub use program::{
    Aggregation, FunctionArgument, FunctionAxis, FunctionCode, Program, SeriesFunction, TileArray,
    TileFunction, TileOp, Window, WindowTable,
};
pub use registry::{
    EXAMPLE_REDUCTION, Finisher, ParameterKind, ParameterSpec, ParameterValue, QuantileMethod,
    REDUCTIONS, Reduction, ReductionSpec, ResultType, StatisticKey,
};
pub use simd::InstructionSet;
pub use sparse::{MatrixPass, RowReduction, SparseKernel, SparseMatrix, WeightedStatistic};
pub use values::{decode::unpack, missing::MissingCounter};
