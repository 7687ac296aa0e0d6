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

    /// A step of `other` that this variable should have too: one in a file without this variable, if
    /// some file has both, or one in a gap.
    pub fn missing(&self, other: &Self) -> Option<Step> {
        if self.steps == other.steps {
            return None;
        }
        let share_a_file = !self.files.is_disjoint(&other.files);
        let in_other_file = share_a_file.then(|| self.missing_in_other_files(other)).flatten();
        in_other_file.or_else(|| self.missing_in_a_gap(other))
    }

    /// A step of `other` that this variable lacks, in a file without this variable.
    pub fn missing_in_other_files(&self, other: &Self) -> Option<Step> {
        let is_absent = |step: &&Step| {
            !self.files.contains(&step.file)
                && self.steps.binary_search_by_key(&step.label, |own| own.label).is_err()
        };
        other.steps.iter().find(is_absent).copied()
    }

    /// A step of `other` in a gap of this variable: between two of its steps, and at least its
    /// shortest interval from both.
    pub fn missing_in_a_gap(&self, other: &Self) -> Option<Step> {
        let intervals = self.steps.windows(2).map(|pair| (pair[0].label, pair[1].label));
        let shortest = intervals.clone().map(|(start, end)| end - start).min()?;
        intervals.filter(|(start, end)| end - start >= 2 * shortest).find_map(|(start, end)| {
            let first = other.steps.partition_point(|step| step.label < start + shortest);
            other.steps.get(first).filter(|step| step.label <= end - shortest).copied()
        })
    }
}
