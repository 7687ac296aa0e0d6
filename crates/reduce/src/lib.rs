//! Exact partials and their kernels: all that is done to values, and no I/O.
//!
//! ```text
//!            reader                                  owner
//!
//!                ┌─ pack ──► plain ───┐         ┌─ cutoffs ──► back to the readers
//!   input chunks ┼─ pack ──► sieved ──┼ parcels ┼─ merge ────► one smaller parcel
//!                └─ fold ──► partial ─┘         └─ finish ───► result chunks
//! ```
//!
//! A *parcel* is all that one batch of inputs owes one tile. A *cell* is one value of the result,
//! and the *rows* of a cell are the input elements that it reduces. A *slab* is as many consecutive
//! cells as fit in memory at once. A *key* is an integer that sorts as an element's value does.
//!
//! [`Kernel`] is the way in. `parcel` has the bytes, `pack` and `sieve` write them, and `ledger`
//! audits them. `squeeze` shortens a parcel for as long as it travels or waits, and `abridge`
//! the cut-offs. `select` finishes quantiles, `fold` the other reductions, and `rechunk` a tile that
//! is not reduced.
//!
//! **Invariant.** The bytes that [`Kernel::finish`] writes depend on the tile's values alone:
//! not on how they were batched, sieved, folded, merged or ordered, nor on the processor or the
//! room given. Sums are integers and selection follows a total order, so nothing is rounded before
//! the end. Parcels that hold an element twice, or lack one, give an error and no result.

// Vector code is compiled for each instruction set by inlining it into a caller that has the set.
#![allow(clippy::inline_always)]

mod abridge;
mod account;
mod aggregate;
mod algorithm;
mod batch;
mod cells;
mod cover;
mod decode;
mod error;
mod kernel;
mod key;
mod ledger;
mod output;
mod pack;
mod parcel;
mod rechunk;
mod select;
mod sieve;
mod simd;
mod squeeze;
mod strided;

pub use aggregate::PartialAggregate;
pub use batch::Chunk;
pub use cover::Cover;
pub use error::Error;
pub use kernel::{Finished, Kernel};
pub use ledger::{Parcels, Visit};
pub use pack::Packed;
pub use simd::InstructionSet;
pub use squeeze::expanded_len;
