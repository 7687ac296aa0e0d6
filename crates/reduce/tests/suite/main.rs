//! One suite for all reductions.

#![allow(clippy::unwrap_used, clippy::float_cmp)]

mod bitpack;
mod bounds;
mod branches;
mod case;
mod coverage;
mod laws;
mod memory;
mod numpy;
mod oracle;
mod proofs;
mod registry;
mod run;
mod sums;
