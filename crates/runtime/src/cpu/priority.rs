//! The order in which attempts get a node's cores and memory.

use std::sync::{
    Arc,
    atomic::{AtomicU32, Ordering::Relaxed},
};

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

    /// Changes the value of this priority and all its clones.
    pub fn set(&self, value: u32) {
        self.value.store(value, Relaxed);
    }

    /// The current value.
    pub fn get(&self) -> u32 {
        self.value.load(Relaxed)
    }

    /// The value, for crates below this one. It follows later changes.
    pub(crate) fn shared_value(&self) -> Arc<AtomicU32> {
        self.value.clone()
    }

    pub(crate) fn is_same_job(&self, other: &Self) -> bool {
        self.job == other.job
    }

    /// Whether this belongs to a different job than `other`, and goes before it.
    pub(crate) fn preempts(&self, other: &Self) -> bool {
        !self.is_same_job(other)
            && (self.job.is_none() || other.job.is_some() && self.get() < other.get())
    }
}
