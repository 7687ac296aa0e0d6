//! Gang scheduling: how many nodes a sub-shuffle gets, and which.
//!
//! ```text
//!   width ───────────► sizing ──────────────────────► placement ───────────► growth
//!   how many nodes     batches, frames and space,     the least loaded nodes  nodes that join
//!                      on a compute thread            that have space         while it runs
//!                      (sizing_table waits for it)
//! ```

mod growth;
mod machine_load;
mod placement;
mod sizing;
mod sizing_table;
mod width;

pub(super) use self::{
    growth::{refill, spread},
    placement::{Offer, choose, offers},
    sizing_table::{SizingState, SizingTable},
};
pub(crate) use self::{
    sizing::{SizedSubShuffle, SizingRequest},
    width::GangDemand,
};
