//! The order in which attempts get a node's cores and memory.

use std::sync::{
    Arc,
    atomic::{AtomicU32, Ordering::Relaxed},
};

/// A value's high bits are a place in the queue. These low bits rank the attempts at that place, but
/// for the lowest, which is set if the attempt [yields its store](Priority::yields_store).
const RANK_BITS: u32 = 16;

/// An attempt's priority, in which a **lower** value goes first. Clones share the value, and the
/// coordinator may change it while the attempt waits.
///
/// The default is for the node's own work, which goes before every job's.
#[derive(Clone, Default)]
pub struct Priority {
    job: Option<u64>,
    value: Arc<AtomicU32>,
}

impl Priority {
    /// The priority of an attempt of `job`.
    pub fn new(job: u64, value: u32) -> Self {
        Self { job: Some(job), value: Arc::new(value.into()) }
    }

    /// The value for an attempt that has this `rank` among those at this `position` in the queue.
    pub fn value_at(position: usize, rank: usize, yields_store: bool) -> u32 {
        let clamped = |number: usize| number.min((1 << RANK_BITS) - 2) as u32;
        clamped(position) << RANK_BITS | clamped(2 * rank) | u32::from(yields_store)
    }

    /// Whether an attempt with this `value` must leave its store to a job on other nodes.
    pub fn yields_store(value: u32) -> bool {
        value & 1 == 1
    }

    /// Changes the value of this priority and all its clones.
    pub fn set(&self, value: u32) {
        self.value.store(value, Relaxed);
    }

    /// The current value.
    pub fn get(&self) -> u32 {
        self.value.load(Relaxed)
    }

    /// An attempt that has inherited another job's place in the queue counts as that job's.
    pub(crate) fn is_same_job(&self, other: &Self) -> bool {
        self.job == other.job && self.get() >> RANK_BITS == other.get() >> RANK_BITS
    }

    /// Whether this belongs to a different job than `other`, and goes before it.
    pub(crate) fn preempts(&self, other: &Self) -> bool {
        !self.is_same_job(other)
            && (self.job.is_none() || other.job.is_some() && self.get() < other.get())
    }
}
