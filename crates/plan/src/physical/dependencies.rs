//! Finds the stages that may read the same chunks on the way to one result (journal 093).
//!
//! A leader checks that its own inputs did not change while they were read. But two stages read at
//! different times, so a chunk that both read could be in two versions in one cell of the result.
//! Each dependent stage therefore checks the earlier stages' inputs once more.

use std::collections::BTreeSet;

use gridshift_grid::{InvalidRequest, index::total};

use super::stage::Stage;
use crate::{
    logical::literal::{Literal, split_qualified_name},
    pipeline::Origin,
};

/// The most sub-shuffles whose inputs one later sub-shuffle rechecks.
const MAX_RECHECKED_SUB_SHUFFLES: u64 = 512;

/// For each of `stages`, those that it depends on, directly or not, and that may read chunks which
/// it or another of them reads too.
pub(super) fn rechecked_stages(stages: &[Stage]) -> Result<Vec<BTreeSet<usize>>, InvalidRequest> {
    let is_too_many = |earlier: &BTreeSet<usize>| {
        total(earlier.iter().map(|&earlier| stages[earlier].sub_shuffles()))
            > MAX_RECHECKED_SUB_SHUFFLES
    };
    let rechecked = |(index, stage): (usize, &Stage)| {
        let mut earlier = sharing_stages(stages, index, may_be_the_same);
        if is_too_many(&earlier) {
            // The job's final check still fails it if any of the others' inputs have changed.
            earlier = sharing_stages(stages, index, |one, other| one == other);
        }
        if is_too_many(&earlier) {
            return Err(InvalidRequest::Plan(format!(
                "`{}` depends on {} stages that read the same variables, which is too many; \
                 write some of its operands first",
                stage.name,
                earlier.len()
            )));
        }
        Ok(earlier)
    };
    stages.iter().enumerate().map(rechecked).collect()
}

/// The stages that the stage `index` depends on, and that read the `same` variable as it or another
/// of them.
fn sharing_stages(stages: &[Stage], index: usize, same: fn(&str, &str) -> bool) -> BTreeSet<usize> {
    let involved = with_ancestors(stages, index);
    let share = |one: usize, other: usize| {
        let is_read = |name: &String| stages[other].variables().any(|other| same(name, other));
        one != other && stages[one].variables().any(is_read)
    };
    let is_shared = |&one: &usize| one != index && involved.iter().any(|&other| share(one, other));
    involved.iter().copied().filter(is_shared).collect()
}

/// Whether two [qualified names](crate::logical::qualified_name) may stand for the same chunks. Those
/// of two sources may: globs overlap, and links and references lead anywhere.
fn may_be_the_same(one: &str, other: &str) -> bool {
    let sources = [one, other].map(|name| split_qualified_name(name).0);
    one == other
        || sources[0] != sources[1] && !sources.into_iter().flatten().any(Literal::is_source)
}

/// The stage `index`, and all that it depends on.
fn with_ancestors(stages: &[Stage], index: usize) -> BTreeSet<usize> {
    let (mut found, mut open) = (BTreeSet::from([index]), vec![index]);
    while let Some(later) = open.pop() {
        for input in stages[later].pipeline.leaves() {
            if let Origin::Stage { stage, .. } = input.origin
                && found.insert(stage)
            {
                open.push(stage);
            }
        }
    }
    found
}
