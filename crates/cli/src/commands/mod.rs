//! The subcommands, except `up` and `down`, which are in [`crate::launch`].

pub mod access;
pub mod compute;
pub mod doctor;
pub mod drain;
pub mod edit;
pub mod imports;
pub mod inspect;
pub mod job;
mod listing;
pub mod node;
pub mod precompute;
pub mod reductions;
pub mod results;
pub mod schema;
pub mod seams;
pub mod serve;
pub mod snapshot;
pub mod status;
pub mod store_options;
pub mod synth;
pub mod units;
