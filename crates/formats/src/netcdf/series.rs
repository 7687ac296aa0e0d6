//! Refusing a variable that some of the files lack (journal 1142).

use std::collections::{BTreeMap, BTreeSet};

use gridshift_grid::Times;

use super::file::NetCdfFile;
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

impl Series<'_> {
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
    let mut all = BTreeMap::<(&str, &str), Series>::new();
    for (number, file) in files.iter().enumerate() {
        for (name, variable) in &file.variables {
            for dim in variable.iter().flat_map(|variable| &variable.dims) {
                if let Some((coordinate, times)) = file.dates_along(dim) {
                    let series = all.entry((dim, name)).or_default();
                    series.dates.push((number, times));
                    series.digests.insert(coordinate.digest);
                }
            }
        }
    }
    for (&(dim, name), own) in all.iter().filter(|((_, name), _)| is_needed(name)) {
        let own_steps = std::cell::LazyCell::new(|| own.steps());
        for (&(other_dim, other_name), other) in &all {
            if other_dim == dim
                && !other.digests.is_subset(&own.digests)
                && let Some(Step { label, file }) = own_steps.missing(&other.steps())
            {
                let (_, times) = files[file].dates_along(dim).expect("the step is of this file");
                let index = (0..times.count()).find(|&at| times.nanos_since_1970(at) == label);
                let (date, address) = (times.label(index.unwrap_or(0)), &files[file].address);
                let problem =
                    format!("{name} is missing at {date}, where {address} has {other_name}");
                return Err(SourceError::file_set(address, problem));
            }
        }
    }
    Ok(())
}
