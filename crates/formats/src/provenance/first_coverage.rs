//! The coverage that Gridshift 0.7.0 recorded. It has counts in place of most labels, and no absences.

use std::collections::{BTreeMap, BTreeSet};

use gridshift_grid::Labels;
use gridshift_plan::split_qualified_name;
use serde::Deserialize;

use super::{
    absences::ChunkSurvey,
    runs::Runs,
    sources::{SourceVariable, Sources, length_along},
};
use crate::Result;

#[derive(Deserialize)]
pub(super) struct FirstCoverage {
    axes: Vec<Axis>,
    /// The numbers of each variable's axes, by its qualified name.
    variables: BTreeMap<String, Vec<usize>>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Axis {
    dim: String,
    count: u64,
    spans: Vec<Span>,
    /// Up to 128 labels that are no dates: floats in single precision, and the first 64 characters of text.
    labels: Vec<String>,
}

/// Consecutive time steps.
#[derive(Deserialize)]
struct Span {
    /// The first and the last, in seconds since 1970.
    seconds: [i64; 2],
    dates: [String; 2],
    steps: usize,
}

/// The times of `variable` along `dim`, to the nearest second.
fn seconds(sources: &Sources, variable: &SourceVariable, dim: &str) -> Vec<i64> {
    let Some(Labels::Times(times)) = sources.labels(variable, dim) else { return Vec::new() };
    (0..times.count()).map(|at| (times.nanos_since_1970(at) as f64 / 1e9).round() as i64).collect()
}

impl Axis {
    fn has(&self, time: i64) -> bool {
        self.spans
            .iter()
            .any(|Span { seconds: [first, last], .. }| (*first..=*last).contains(&time))
    }

    fn lost_labels(&self, sources: &Sources, variable: &SourceVariable) -> Option<String> {
        let (Self { dim, count, .. }, mut lost) = (self, BTreeSet::from_iter(&self.labels));
        let Some(now) = sources.labels(variable, dim).filter(|_| !lost.is_empty()) else {
            let len = length_along(variable.variable, dim);
            return (len < *count)
                .then(|| format!("has only {len} of its {count} elements along `{dim}`"));
        };
        for index in 0..now.count() {
            lost.remove(&match now {
                Labels::Floats { values, .. } => (values[index as usize] as f32 + 0.0).to_string(),
                _ => format!("{:.64}", now.show(index)),
            });
        }
        lost.first().map(|label| format!("no longer has {dim} = {label}"))
    }
}

impl FirstCoverage {
    /// Describes the first part that `sources` lack.
    pub fn first_loss(&self, sources: &Sources<'_>) -> Option<String> {
        for name in self.variables.keys() {
            let own_name = Some(split_qualified_name(name).1);
            let namesakes: Vec<_> =
                sources.variables.iter().filter(|new| new.name == own_name).collect();
            let same = namesakes.iter().find(|new| new.qualified == name);
            for axis in self.axes_of(name) {
                let loss = if axis.spans.is_empty() {
                    let holders = same.map_or(&namesakes[..], std::slice::from_ref);
                    let losses = holders.iter().map(|new| axis.lost_labels(sources, new));
                    losses.min().unwrap_or(Some("is no longer among the request's sources".into()))
                } else {
                    self.lost_steps(sources, (name, axis), &namesakes)
                };
                if let Some(loss) = loss {
                    return Some(format!("`{name}` {loss}"));
                }
            }
        }
        None
    }

    /// Describes an absent chunk among the steps that were read, if the counts of valid values could not show
    /// that it is lost.
    pub async fn first_hidden_absence(
        &self,
        sources: &Sources<'_>,
        survey: &mut ChunkSurvey<'_>,
    ) -> Result<Option<String>> {
        for variable in sources.variables.iter().filter(|variable| variable.fills) {
            let is_namesake = |name: &&String| Some(split_qualified_name(name).1) == variable.name;
            let same = self.variables.get_key_value(variable.qualified).map(|(name, _)| name);
            let Some(name) = same.or_else(|| self.variables.keys().find(is_namesake)) else {
                continue;
            };
            let mut selection = variable.read.clone();
            for axis in self.axes_of(name).into_iter().filter(|axis| !axis.spans.is_empty()) {
                let steps = (0..).zip(seconds(sources, variable, &axis.dim));
                let steps = steps.filter(|(_, time)| axis.has(*time));
                selection.insert(axis.dim.clone(), Runs::union(steps.map(|(at, _)| at..at + 1)));
            }
            if !variable.may_hide_absences {
                survey.look_for_gaps((sources, variable), &selection, &[]).await?;
            } else if let Some(index) =
                survey.first_lost(variable.qualified, &selection, &[]).await?
            {
                return Ok(Some(format!(
                    "`{name}` lacks chunks such as {index:?}, and Gridshift 0.7.0 did not record whether it had them"
                )));
            }
        }
        Ok(None)
    }

    /// The last date of each axis that has dates.
    pub fn ends(&self) -> Vec<f64> {
        self.axes.iter().filter_map(|axis| Some(axis.spans.last()?.seconds[1] as f64)).collect()
    }

    fn axes_of(&self, variable: &str) -> Vec<&Axis> {
        let numbers = self.variables.get(variable).into_iter().flatten();
        numbers.filter_map(|&number| self.axes.get(number)).collect()
    }

    /// Describes the steps on the `axis` of the variable `name` that none of the `holders` has. Those that
    /// another variable had before do not count, since `a - b` needs them in both.
    fn lost_steps(
        &self,
        sources: &Sources,
        (name, axis): (&str, &Axis),
        holders: &[&SourceVariable],
    ) -> Option<String> {
        let mut present = BTreeSet::new();
        for holder in holders {
            let mut before = self.axes_of(holder.qualified);
            before.retain(|own| holder.qualified != name && own.dim == axis.dim);
            let all = seconds(sources, holder, &axis.dim).into_iter();
            present.extend(all.filter(|&time| !before.iter().any(|own| own.has(time))));
        }
        axis.spans.iter().find_map(|Span { seconds: [first, last], dates: [from, to], steps }| {
            let is_whole = present.contains(first)
                && present.contains(last)
                && present.range(first..).take_while(|time| *time <= last).count() >= *steps;
            (!is_whole).then(|| format!("has lost some of its {steps} steps from {from} to {to}"))
        })
    }
}
