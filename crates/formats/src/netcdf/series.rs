//! Refusing a variable that some of the files lack (journal 1142).

use std::{
    cell::LazyCell,
    collections::{BTreeMap, BTreeSet},
};

use gridshift_grid::Times;

use super::file::{FileCoordinate, NetCdfFile, Unreadable};
use crate::{
    Result, SourceError,
    files::{Step, Steps},
};

/// The dates of one variable along one dimension, in each file that has it.
#[derive(Default)]
struct Series<'a> {
    /// Each file's number, and its dates.
    dates: Vec<(usize, &'a Times)>,
    /// The digests of those coordinates. Variables with the same ones have the same dates.
    digests: BTreeSet<u128>,
}

impl<'a> Series<'a> {
    fn add(&mut self, file: usize, (coordinate, times): (&FileCoordinate, &'a Times)) {
        self.dates.push((file, times));
        self.digests.insert(coordinate.digest);
    }

    fn steps(&self) -> Steps {
        let steps = self.dates.iter().flat_map(|&(file, times)| {
            (0..times.count()).map(move |index| Step { label: times.nanos_since_1970(index), file })
        });
        steps.collect()
    }
}

/// Fails if one of the variables that `is_needed` lacks dates that the others show it should have.
pub(super) fn check_are_whole(
    files: &[NetCdfFile],
    is_needed: impl Fn(&str) -> bool,
) -> Result<()> {
    // By dimension and variable. `None` stands for the dates that no variable of their file has.
    let mut all = BTreeMap::<(&str, Option<&str>), Series>::new();
    for (number, file) in files.iter().enumerate() {
        let is_unread = |variable| matches!(variable, &Err(Unreadable::Unsupported(_)));
        for dim in file.coordinates.keys() {
            let Some(dates) = file.dates_along(dim) else { continue };
            let mut is_unused = !file.variables.values().any(is_unread);
            for (name, variable) in &file.variables {
                if variable.as_ref().is_ok_and(|variable| variable.dims.contains(dim)) {
                    all.entry((dim, Some(name))).or_default().add(number, dates);
                    is_unused = false;
                }
            }
            if is_unused {
                all.entry((dim, None)).or_default().add(number, dates);
            }
        }
    }
    for (&(dim, name), own) in &all {
        let Some(name) = name.filter(|name| is_needed(name)) else { continue };
        let own_steps = LazyCell::new(|| own.steps());
        for (&(other_dim, other_name), other) in &all {
            if other_dim != dim || other.digests.is_subset(&own.digests) {
                continue;
            }
            let missing = match other_name {
                Some(_) => own_steps.missing(&other.steps()),
                None => own_steps.missing_in_other_files(&other.steps()),
            };
            let Some(Step { label, file }) = missing else { continue };
            let (_, times) = files[file].dates_along(dim).expect("the step is of this file");
            let index = (0..times.count()).find(|&at| times.nanos_since_1970(at) == label);
            let (date, address) = (times.label(index.unwrap_or(0)), &files[file].address);
            let held = other_name.unwrap_or("only the date");
            let problem = format!("{name} is missing at {date}, where {address} has {held}");
            return Err(SourceError::file_set(address, problem));
        }
    }
    Ok(())
}
