//! Refusing a variable that some of the files lack (journal 1142).

use std::{
    cell::LazyCell,
    collections::{BTreeMap, BTreeSet},
};

use gridshift_grid::Times;

use super::file::{DataFile, FileCoordinate, Unreadable};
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
    /// Whether some file has the dates along a dimension of the variable.
    has_dimension: bool,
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
pub(super) fn check_are_whole(files: &[DataFile], is_needed: impl Fn(&str) -> bool) -> Result<()> {
    // By the coordinate of dates and the variable. `None` stands for the dates of a dimension that no
    // variable of their file has.
    let mut all = BTreeMap::<(&str, Option<&str>), Series>::new();
    for file in files {
        let dates = |name| file.coordinate(name).and_then(|found| Some((&**found, found.times()?)));
        let mut used = BTreeSet::new();
        for (name, variable) in file.readable() {
            for (rank, time) in file.time_axes(variable).into_iter().enumerate() {
                used.insert(time.coordinate);
                let is_joined = rank == 0 || time.dim == Some(time.coordinate);
                let Some(dates) = dates(time.coordinate).filter(|_| is_joined) else { continue };
                let series = all.entry((time.coordinate, Some(name))).or_default();
                series.add(file.number, dates);
                series.has_dimension |= time.dim.is_some();
            }
        }
        let is_unread = |variable| matches!(variable, &Err(Unreadable::Unsupported(_)));
        for (dim, _) in file.dated().filter(|(dim, _)| file.labels_of(dim).is_some()) {
            if !used.contains(dim)
                && !file.variables.values().any(is_unread)
                && let Some(dates) = dates(dim)
            {
                all.entry((dim, None)).or_default().add(file.number, dates);
            }
        }
    }
    for (&(dim, name), own) in &all {
        let Some(name) = name.filter(|name| is_needed(name)) else { continue };
        // With one scalar time a variable has no series: a land mask is stored like that.
        if !own.has_dimension && own.digests.len() == 1 {
            continue;
        }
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
            let times = files[file].coordinate(dim).and_then(|found| found.times());
            let times = times.expect("the step is of this file");
            let index = (0..times.count()).find(|&at| times.nanos_since_1970(at) == label);
            let (date, address) = (times.label(index.unwrap_or(0)), &files[file].address);
            let held = other_name.unwrap_or("only the date");
            let problem = format!("{name} is missing at {date}, where {address} has {held}");
            return Err(SourceError::file_set(address, problem));
        }
    }
    Ok(())
}
