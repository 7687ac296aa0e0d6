//! One suite for all reductions.

#![allow(clippy::unwrap_used, clippy::float_cmp)]

mod audit;
mod case;
mod cutoffs;
mod laws;
mod memory;
mod numpy;
mod oracle;
mod proofs;
mod run;
mod squeeze;
mod sums;
