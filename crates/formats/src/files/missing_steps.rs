//! Finding the steps that a variable lacks although the files of its source have them (journal 1142).
//!
//! Each variable is joined from the files that have it. A file without it would shorten it, where
//! xarray has NaN. Variables in files of their own may still have their own period and frequency.

use std::collections::BTreeSet;

/// One label of a variable along one dimension, such as a date, and a file that has it there.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Step {
    pub label: i128,
    pub file: usize,
}

/// The steps of one variable along one dimension.
pub(crate) struct Steps {
    /// In ascending order, with each label once.
    steps: Vec<Step>,
    files: BTreeSet<usize>,
}

impl FromIterator<Step> for Steps {
    fn from_iter<I: IntoIterator<Item = Step>>(steps: I) -> Self {
        let mut steps = Vec::from_iter(steps);
        let files = steps.iter().map(|step| step.file).collect();
        steps.sort_unstable();
        steps.dedup_by_key(|step| step.label);
        Self { steps, files }
    }
}

impl Steps {
    pub fn len(&self) -> usize {
        self.steps.len()
    }

    /// A step of `other` that this variable lacks, by either of the two rules below.
    pub fn missing(&self, other: &Self) -> Option<Step> {
        self.missing_from_a_file(other).or_else(|| self.missing_in_a_gap(other))
    }

    /// A step in a file that has only `other`, if some file has both variables.
    fn missing_from_a_file(&self, other: &Self) -> Option<Step> {
        if self.files.is_disjoint(&other.files) {
            return None;
        }
        let mut elsewhere = other.steps.iter().filter(|step| !self.files.contains(&step.file));
        elsewhere.find(|step| self.position(step).is_none()).copied()
    }

    /// A step of `other` in a gap of this variable, if the two have the same frequency elsewhere.
    pub fn missing_in_a_gap(&self, other: &Self) -> Option<Step> {
        // For each two successive steps that `other` has too: their distance, and its steps between.
        let intervals = self.steps.windows(2).filter_map(|pair| {
            let (first, last) = (other.position(&pair[0])?, other.position(&pair[1])?);
            Some((pair[1].label - pair[0].label, &other.steps[first + 1..last]))
        });
        let shared = intervals.clone().filter(|(_, between)| between.is_empty());
        let shortest = shared.map(|(distance, _)| distance).min()?;
        let mut longer = intervals.filter(|(distance, _)| *distance > shortest);
        longer.find_map(|(_, between)| between.first().copied())
    }

    fn position(&self, step: &Step) -> Option<usize> {
        self.steps.binary_search_by_key(&step.label, |own| own.label).ok()
    }
}
