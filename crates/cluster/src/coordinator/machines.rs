//! The machines under the nodes.
//!
//! Nodes may have more threads between them than their machine has cores. Giving them all work at
//! once would only make gangs wider, frames smaller and every commit later. So they take turns.

use std::collections::BTreeMap;

use gridshift_runtime::AttemptId;

use crate::Nameplate;

/// From this share on, an attempt's batches are small and its readers begin to idle.
const ENDING: f64 = 0.95;

/// A number for each machine that was ever heard of.
#[derive(Default)]
pub(super) struct Machines(BTreeMap<(String, String), usize>);

impl Machines {
    /// Machines that are made from one image may have one name, so their addresses count too.
    pub fn number(&mut self, node: &Nameplate) -> usize {
        let (address, _port) = node.peer.address.rsplit_once(':').unwrap_or_default();
        let next = self.0.len();
        *self.0.entry((node.host.clone(), address.to_owned())).or_insert(next)
    }

    pub fn blank_loads(&self) -> Vec<MachineLoad> {
        vec![MachineLoad::default(); self.0.len()]
    }
}

/// What is asked of one machine, in shares of its cores.
#[derive(Clone, Default)]
pub(super) struct MachineLoad {
    /// What its nodes could use.
    pub threads: f64,
    attempts: BTreeMap<AttemptId, f64>,
}

impl MachineLoad {
    /// Adds the `load` of one member of an attempt that is so far `done`.
    ///
    /// An attempt counts once at most, so that there is always a place for the next one. Near its
    /// end it mostly waits, for the disks and the slowest owner, and counts half. Two that began
    /// together then let in one more and not two, and from then on their lulls do not coincide.
    pub fn add(&mut self, attempt: AttemptId, done: f64, load: f64) {
        let most = if done < ENDING { 1.0 } else { 0.5 };
        let sum = self.attempts.entry(attempt).or_default();
        *sum = (*sum + load).min(most);
    }

    pub fn total(&self) -> f64 {
        self.attempts.values().sum()
    }

    /// The share of the time for which each of its nodes has cores, if all want them.
    pub fn seat(&self) -> f64 {
        self.threads.recip().min(1.0)
    }
}
