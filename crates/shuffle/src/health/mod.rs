//! Finding what slows or kills a gang: stragglers and poison inputs.
//!
//! These only gather evidence. The leader's state machine acts on it, and a wrong verdict costs
//! time, never a wrong answer.

mod busy_clock;
mod poison;
mod stragglers;
mod throughput;

pub use self::poison::MIN_FAILURES_FOR_MARKERS;
pub(crate) use self::{
    busy_clock::{BusyClock, BusyGuard, Work},
    poison::{PoisonTracker, SUSPECT_CRASHES, poison_error},
    stragglers::{Delay, Pace, lower_median},
    throughput::{RelativeThroughput, ThroughputEstimate},
};
