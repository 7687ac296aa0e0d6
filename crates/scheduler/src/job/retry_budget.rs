//! The retry budget: how often a sub-shuffle may be tried before its job fails (journal 045).
//!
//! | What happened | Cost | Charged to |
//! |---|---|---|
//! | A node exits cleanly, whatever its role | nothing | |
//! | A coordinator crashes | 1 | every sub-shuffle of the jobs that were running |
//! | A leader crashes or cannot be reached, or the store denies it | 1 | its sub-shuffle |
//! | A leader or a gang gives up | 4 | its sub-shuffle |
//! | A leader gives up after silence | nothing | ([the deadline](super::silence) counts that) |
//! | Most of a leader's gang goes during a failover | nothing | |
//!
//! A job that has lost many coordinators is [isolated](super::isolation) from the next ones, and is
//! then not charged for them.
//!
//! Giving up is counted apart from the rest. Otherwise an outage that a job has just outlasted would
//! leave it nothing for the next crash (journal 802).
//!
//! The budget is part of the job's record, so it outlives coordinators. A reader that crashes is
//! counted by its leader, against the input that it was reading.

use std::collections::BTreeMap;

use gridshift_events::RetryCause;
use serde::{Deserialize, Serialize};

/// A job fails when one of its sub-shuffles has spent more than this on failures, each of which
/// costs [`AttemptFailure::cost`].
const MAX_SPENT: u32 = 12;
/// So many crashes of coordinators, with no commit in between, are no longer taken for chance.
const REPEATED_CRASHES: u32 = 2;
/// After so many, a job's work is kept off the coordinator's node. Moving it there can cost a read.
const CRASHES_BEFORE_ISOLATION: u32 = MAX_SPENT / 2;

/// The error of a job whose budget ran out with the crash of a coordinator.
pub const COORDINATORS_LOST: &str = "one coordinator after another was lost while this job \
    ran, and it got nowhere\n  Check the nodes' logs and memory limits.";

/// Why a sub-shuffle must be tried again.
#[derive(Clone, Copy, Debug)]
pub(crate) enum AttemptFailure {
    /// The sub-shuffle's leader crashed or fell silent.
    LeaderLost,
    /// The sub-shuffle's gang could not reach its leader, which takes a few seconds to find out.
    Unreachable,
    /// A store denied the sub-shuffle's leader.
    Denied,
    /// The sub-shuffle's leader or gang gave up, usually after trying for half a minute.
    GaveUp,
}

impl AttemptFailure {
    /// This failure, as the log names it.
    pub fn cause(self) -> RetryCause {
        match self {
            Self::LeaderLost => RetryCause::LeaderLost,
            Self::Denied => RetryCause::AccessDenied,
            Self::Unreachable | Self::GaveUp => RetryCause::GaveUp,
        }
    }

    /// What this failure takes from the retry budget. Giving up takes about half a minute, so it
    /// costs more: a job that keeps giving up fails within three minutes.
    fn cost(self) -> u32 {
        match self {
            Self::LeaderLost | Self::Unreachable | Self::Denied => 1,
            Self::GaveUp => 4,
        }
    }
}

/// What a job's sub-shuffles have spent. Each has a budget of its own, so that one fault which
/// strikes many of them at once counts once.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetryBudget {
    /// Spent by every sub-shuffle, on coordinators that crashed since the job last committed.
    shared: u32,
    /// Spent by single uncommitted sub-shuffles, as pairs of an index and a sum.
    #[serde(with = "as_pairs")]
    own: BTreeMap<u64, u32>,
    /// The same for leaders and gangs that gave up, which `own` leaves out.
    #[serde(with = "as_pairs")]
    given_up: BTreeMap<u64, u32>,
}

impl RetryBudget {
    /// Charges sub-shuffle `index` for a `failure`.
    pub(crate) fn charge(&mut self, index: u64, failure: AttemptFailure) {
        let has_given_up = matches!(failure, AttemptFailure::GaveUp);
        let spent = if has_given_up { &mut self.given_up } else { &mut self.own };
        *spent.entry(index).or_default() += failure.cost();
    }

    /// Charges every sub-shuffle for a coordinator that crashed while the job ran.
    pub fn charge_coordinator_crash(&mut self) {
        self.shared += 1;
    }

    /// Sub-shuffle `index` is committed. If it `was_computed` just now, the job is making
    /// progress, and earlier crashes of coordinators are forgotten. Returns whether the budget has changed.
    pub(crate) fn on_commit(&mut self, index: u64, was_computed: bool) -> bool {
        let had_own = self.own.remove(&index).or(self.given_up.remove(&index)).is_some();
        let had_shared = was_computed && std::mem::take(&mut self.shared) > 0;
        had_own || had_shared
    }

    /// What sub-shuffle `index` has spent.
    pub(crate) fn spent(&self, index: u64) -> u32 {
        let of = |spent: &BTreeMap<u64, u32>| spent.get(&index).copied().unwrap_or(0);
        self.shared + of(&self.own) + of(&self.given_up)
    }

    /// Whether several coordinators have crashed since the job last committed.
    pub(crate) fn keeps_losing_coordinators(&self) -> bool {
        self.shared >= REPEATED_CRASHES
    }

    /// Whether so many have that the job must be kept off the coordinator's node.
    pub(crate) fn needs_isolation(&self) -> bool {
        self.shared >= CRASHES_BEFORE_ISOLATION
    }

    /// Takes back the crashes of coordinators since the job was first isolated.
    pub(crate) fn refund_isolated_crashes(&mut self) {
        self.shared = self.shared.min(CRASHES_BEFORE_ISOLATION);
    }

    /// Whether the job must fail.
    pub fn is_exhausted(&self) -> bool {
        let most = |spent: &BTreeMap<u64, u32>| spent.values().max().copied().unwrap_or(0);
        self.shared + most(&self.own) > MAX_SPENT || most(&self.given_up) > MAX_SPENT
    }

    /// Whether coordinators keep crashing even while they end the job, so that decoding its plan
    /// may be what kills them.
    pub fn is_far_overspent(&self) -> bool {
        self.shared > 2 * MAX_SPENT
    }
}

/// JSON has only strings as keys, and serde cannot turn them back into numbers inside a flattened
/// struct, which the job's record is.
mod as_pairs {
    use std::collections::BTreeMap;

    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(map: &BTreeMap<u64, u32>, to: S) -> Result<S::Ok, S::Error> {
        to.collect_seq(map)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<BTreeMap<u64, u32>, D::Error> {
        Vec::deserialize(from).map(BTreeMap::from_iter)
    }
}
