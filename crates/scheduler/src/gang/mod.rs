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

pub(crate) use self::{
    growth::{refill, spread},
    placement::{Offer, choose, offers, offers_without},
    sizing_table::{MAX_PREPARATION_WAIT, SizingState, SizingTable},
};
pub use self::{
    sizing::{SizedSubShuffle, SizingRequest},
    width::GangDemand,
};
