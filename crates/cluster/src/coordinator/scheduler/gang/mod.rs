//! Gang scheduling: how many nodes a sub-shuffle gets, and which.
//!
//! ```text
//!   width ───────────► sizing ──────────────────────► placement
//!   how many nodes     batches, frames and space,     the least loaded nodes that have space
//!                      on a compute thread
//!                      (sizing_table waits for it)
//! ```

mod machine_load;
mod placement;
mod sizing;
mod sizing_table;
mod width;

pub(super) use self::{
    placement::{Offer, choose, least_loaded, offers},
    sizing_table::{SizingState, SizingTable},
};
pub(crate) use self::{
    sizing::{SizedSubShuffle, SizingRequest},
    width::GangDemand,
};
