//! The work of a job that no manifest records: running attempts, lost ones, and precomputing
//! (journal 1161).
//!
//! Each member's figures only grow, so the largest that was ever reported counts. A report can thus
//! be repeated, to any leader or coordinator, and is never counted twice.

use std::collections::BTreeMap;

use gridshift_storage::Costs;
use serde::{Deserialize, Serialize};

/// What a job has spent beyond the costs in its manifests.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Spending {
    /// What committed sub-shuffles took beyond the costs in their manifests.
    unrecorded: Costs,
    /// The sub-shuffles that have begun and are not committed. The lists here are no maps, since a
    /// flattened JSON record cannot have numbers as keys.
    open: Vec<OpenSubShuffle>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct OpenSubShuffle {
    index: u64,
    ended_attempts: Costs,
    /// The costs of the members of the other attempts, each with its member's random number.
    members: Vec<(u64, Costs)>,
}

impl OpenSubShuffle {
    fn total(&self) -> Costs {
        self.members.iter().map(|&(_, costs)| costs).chain([self.ended_attempts]).sum()
    }
}

impl Spending {
    pub(super) fn total(&self) -> Costs {
        self.open.iter().map(OpenSubShuffle::total).chain([self.unrecorded]).sum()
    }

    /// Takes in what the members of an attempt at sub-shuffle `index` have spent so far. Returns how
    /// many of the bytes that they have read are new.
    pub(super) fn on_report(
        &mut self,
        index: u64,
        reported: impl Iterator<Item = (u64, Costs)>,
    ) -> u64 {
        let mut open = self.take(index);
        let before = open.total();
        let mut members: BTreeMap<u64, Costs> = open.members.drain(..).collect();
        for (member, costs) in reported {
            let known = members.entry(member).or_default();
            *known += costs.beyond(*known);
        }
        open.members = members.into_iter().collect();
        let new_bytes = open.total().beyond(before).bytes_read;
        self.open.push(open);
        new_bytes
    }

    /// The attempt at sub-shuffle `index` has ended without a manifest, and will report no more.
    pub(super) fn on_attempt_ended(&mut self, index: u64) {
        let ended_attempts = self.take(index).total();
        if ended_attempts != Costs::default() {
            self.open.push(OpenSubShuffle { index, ended_attempts, members: Vec::new() });
        }
    }

    /// Sub-shuffle `index` is committed, and its manifest adds the costs `recorded` to the job's.
    pub(super) fn on_commit(&mut self, index: u64, recorded: Costs) {
        let spent = self.take(index).total();
        self.unrecorded += spent.beyond(recorded);
    }

    /// Removes and returns the entry of sub-shuffle `index`, or else an empty one.
    fn take(&mut self, index: u64) -> OpenSubShuffle {
        let found = self.open.extract_if(.., |open| open.index == index).next();
        found.unwrap_or(OpenSubShuffle { index, ..OpenSubShuffle::default() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(bytes_read: u64) -> Costs {
        Costs { bytes_read, ..Costs::default() }
    }

    #[test]
    fn a_member_counts_once_whichever_leaders_report_it() {
        let mut spending = Spending::default();
        assert_eq!(spending.on_report(0, [(1, read(10)), (2, read(20))].into_iter()), 30);
        // Member 1 is lost with its leader. The next leader hears only from member 2.
        assert_eq!(spending.on_report(0, [].into_iter()), 0);
        assert_eq!(spending.on_report(0, [(2, read(50))].into_iter()), 30);
        spending.on_commit(0, read(50));
        assert_eq!(spending.total(), read(10));
    }

    #[test]
    fn a_manifest_of_an_attempt_that_was_given_up_counts_once() {
        let mut spending = Spending::default();
        spending.on_report(0, [(1, read(40))].into_iter());
        spending.on_attempt_ended(0);
        assert_eq!(spending.total(), read(40));
        spending.on_commit(0, read(50));
        assert_eq!(spending.total(), read(0));
    }
}
