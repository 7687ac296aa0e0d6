//! Finding what slows or kills a gang: stragglers and poison inputs.
//!
//! These only gather evidence. The leader's state machine acts on it, and a wrong verdict costs
//! time, never a wrong answer.

mod busy_clock;
mod link_clocks;
mod stragglers;
mod suspects;
mod throughput;

pub(crate) use self::{
    busy_clock::{BusyClock, BusyGuard, Work},
    link_clocks::LinkClocks,
    stragglers::{Delay, FAR_SLOWER, Pace, lower_median},
    suspects::Suspects,
    throughput::{RelativeThroughput, ThroughputEstimate},
};
