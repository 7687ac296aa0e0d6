//! The leader of an attempt, which assigns its work and commits its result.
//!
//! ```text
//!   reports ─► LeaderDriver ─ events ─► state::Leader       decides, and does no I/O
//!                   │       ◄─ actions ─┘
//!                   └► open the slot ► shuffle, or restore ─────► seal ► commit ► publish
//!                                      └ the inputs and the source's metadata must not change
//! ```

mod driver;
mod inputs;
mod outcome;
mod partly_filled;
mod recheck;
mod recount;
mod second_look;
mod shared_look;
mod source_check;
mod state;
mod undecodable;
mod update;

pub use self::inputs::Inputs;
pub(crate) use self::{driver::LeaderDriver, shared_look::SharedLook};
pub use self::{
    outcome::{LeaderStatus, Outcome, Progress},
    recheck::{Question, Recheck},
    recount::Recount,
    source_check::SourceCheck,
};
