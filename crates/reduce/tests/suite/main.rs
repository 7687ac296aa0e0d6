//! One suite for all reductions.

#![allow(clippy::unwrap_used, clippy::float_cmp)]

mod bitpack;
mod bounds;
mod composite;
mod coverage;
mod flushing;
mod laws;
mod memory;
mod numpy;
mod proofs;
mod registry;
mod sums;
mod support;
