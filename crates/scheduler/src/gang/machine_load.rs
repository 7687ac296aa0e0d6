//! The load on a machine whose nodes have more threads between them than it has cores.
//!
//! Such oversubscribed nodes take turns: a machine runs two sub-shuffles at a time, as a node does.
//! If all of them got work at once, gangs would be wider, frames smaller and every commit later,
//! and a thousand nodes on one machine would starve their coordinator (journals 020 and 065).

use std::collections::BTreeMap;

use gridshift_runtime::AttemptId;

/// What is asked of one machine, in shares of its cores.
#[derive(Default)]
pub(super) struct MachineLoad {
    /// The threads of all the machine's nodes. Over 1 if the machine is oversubscribed.
    threads: f64,
    attempts: BTreeMap<AttemptId, f64>,
}

impl MachineLoad {
    /// Adds a node whose threads are this share of the machine's cores.
    pub fn add_node(&mut self, core_share: f64) {
        self.threads += core_share;
    }

    /// Adds the `load` of one member of `attempt`. An attempt counts as one whole machine at most, so
    /// that the next can always start beside it.
    pub fn add_member(&mut self, attempt: AttemptId, load: f64) {
        let sum = self.attempts.entry(attempt).or_default();
        *sum = (*sum + load).min(1.0);
    }

    pub fn total(&self) -> f64 {
        self.attempts.values().sum()
    }

    /// The share of the time for which each of its nodes has cores, if all of them want to run.
    pub fn time_share(&self) -> f64 {
        self.threads.recip().min(1.0)
    }
}
