//! The running totals of a job's committed sub-shuffles.

use std::collections::{BTreeMap, BTreeSet};

use gridshift_plan::PhysicalPlan;
use gridshift_storage::{Costs, Counts};

/// The most sub-shuffles or periods that one message names.
const MAX_LABELS: usize = 6;
/// A period gets a warning if its share of valid values is below this times the median share.
const SPARSE_PERIOD_RATIO: f64 = 0.95;

/// Which sub-shuffles are committed, how many elements they hold, and what they have cost.
#[derive(Clone, Default)]
pub struct CommitTally {
    committed: BTreeSet<u64>,
    /// How many of the committed sub-shuffles another job had computed.
    reused: u64,
    /// The elements of each variable and period.
    periods: BTreeMap<(usize, String), Counts>,
    counts: Counts,
    /// Includes the attempts that failed.
    costs: Costs,
}

impl CommitTally {
    pub(super) fn len(&self) -> u64 {
        self.committed.len() as u64
    }

    pub(super) fn contains(&self, index: u64) -> bool {
        self.committed.contains(&index)
    }

    pub(super) fn reused(&self) -> u64 {
        self.reused
    }

    pub(super) fn counts(&self) -> Counts {
        self.counts
    }

    pub(super) fn costs(&self) -> Costs {
        self.costs
    }

    /// Adds sub-shuffle `index`, unless it is known, and returns whether it was added. It has no `costs`
    /// if it was reused.
    pub fn add(
        &mut self,
        plan: &PhysicalPlan,
        index: u64,
        counts: Counts,
        valid_by_period: &[u64],
        costs: Option<Costs>,
    ) -> bool {
        // Whoever owns DEST can put a manifest there for a sub-shuffle that does not exist.
        if index >= plan.sub_shuffles() || !self.committed.insert(index) {
            return false;
        }
        let sub_shuffle = plan.sub_shuffle(index);
        let periods = plan.periods(&sub_shuffle).into_iter().zip(valid_by_period);
        for ((period, planned), &valid) in periods {
            *self.periods.entry((sub_shuffle.stage, period)).or_default() +=
                Counts { planned, valid, ..Counts::default() };
        }
        self.counts += counts;
        self.costs += costs.unwrap_or_default();
        self.reused += u64::from(costs.is_none());
        true
    }

    /// Warns of the periods in which far fewer values are valid than in the others.
    pub fn warnings(&self, plan: &PhysicalPlan) -> Vec<String> {
        let mut warnings: Vec<_> = plan.warnings().iter().cloned().collect();
        for (index, variable) in plan.stages().iter().enumerate() {
            let periods =
                self.periods.iter().filter(|((of, _), counts)| *of == index && counts.planned > 0);
            let share = |counts: &Counts| counts.valid as f64 / counts.planned as f64;
            let mut shares: Vec<_> = periods.map(|((_, period), c)| (share(c), period)).collect();
            shares.sort_by(|a, b| a.0.total_cmp(&b.0));
            let Some(&(median, _)) = shares.get(shares.len() / 2) else { continue };
            let sparse = shares.iter().filter(|(share, _)| *share < median * SPARSE_PERIOD_RATIO);
            warnings.extend(sparse.take(MAX_LABELS).map(|(share, period)| {
                let (name, share, usual) = (&variable.name, share * 100.0, median * 100.0);
                format!(
                    "only {share:.1}% of {name} is valid in {period}, \
                     against {usual:.1}% in other periods"
                )
            }));
        }
        warnings
    }

    /// A sentence that says which sub-shuffles are committed, and which are not.
    pub(super) fn describe(&self, plan: &PhysicalPlan, may_be_more: bool) -> String {
        if self.committed.is_empty() {
            let unsure = "No commit was reported. `gridshift verify` says what is committed.";
            return if may_be_more { unsure } else { "Nothing is committed." }.into();
        }
        let list = |indices: &mut dyn Iterator<Item = u64>, count: u64| {
            let labels = indices.take(MAX_LABELS).map(|index| plan.sub_shuffle(index).label);
            let labels = labels.collect::<Vec<_>>().join(", ");
            match count.saturating_sub(MAX_LABELS as u64) {
                0 if count == 1 => format!("{labels} is"),
                0 => format!("{labels} are"),
                more => format!("{labels} and {more} more are"),
            }
        };
        let committed = list(&mut self.committed.iter().copied(), self.len());
        let mut missing = (0..plan.sub_shuffles()).filter(|&index| !self.contains(index));
        match plan.sub_shuffles() - self.len() {
            0 => format!("{committed} committed."),
            count if may_be_more => {
                format!("{committed} committed; {} not known to be.", list(&mut missing, count))
            }
            count => format!("{committed} committed; {} not.", list(&mut missing, count)),
        }
    }
}
