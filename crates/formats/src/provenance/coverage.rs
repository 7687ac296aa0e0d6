//! The record of which elements of its sources a result was computed from.

use std::{
    collections::{BTreeMap, HashMap},
    ops::Range,
};

use gridshift_grid::Labels;
use serde::{Deserialize, Serialize};

use super::{
    absences::{Absences, ChunkSurvey, chunk_shape},
    label_set::{LabelSet, digest},
    runs::Runs,
    series::Series,
    sources::{Selection, Sources},
};
use crate::Result;

/// The most that all compressed labels take. A coordinator reads the record, and a user's may have 2 MiB.
const MAX_LABEL_BYTES: usize = 768 << 10;

/// What a plan reads of each variable.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Coverage {
    pub axes: Vec<CoveredAxis>,
    pub variables: Vec<CoveredVariable>,
    /// The numbers of the axes of the [series](super::series) among the request's operands.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub series: Vec<usize>,
}

/// The fields are those of a [`SourceVariable`](super::sources::SourceVariable).
#[derive(Serialize, Deserialize)]
pub(super) struct CoveredVariable {
    pub name: Option<String>,
    pub address: String,
    pub place: usize,
    /// The numbers of its axes in the coverage.
    pub axes: Vec<usize>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub absences: Vec<Absences>,
    /// If absent chunks were filled, the shape of a chunk.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub chunk_shape: Vec<u64>,
}

/// The elements that were read along one dimension.
#[derive(PartialEq, Serialize, Deserialize)]
pub(super) struct CoveredAxis {
    /// `None` for the variable's scalar coordinates.
    pub dim: Option<String>,
    /// From the first index to the last. Without `labels`, all of these count as read.
    pub hull: Range<u64>,
    /// The elements' labels in each coordinate that identifies them.
    pub labels: Vec<LabelSet>,
    /// In place of labels that are too many to record, a hash of those in the hull, by coordinate.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub digests: BTreeMap<String, u64>,
}

impl Coverage {
    pub async fn of(sources: &Sources<'_>, survey: &mut ChunkSurvey<'_>) -> Result<Self> {
        let (mut coverage, mut numbers) = (Self::default(), HashMap::new());
        for variable in &sources.variables {
            if !sources.is_data(variable) {
                continue;
            }
            let (mut axes, mut covered) = (Vec::new(), Selection::new());
            for dim in variable.variable.dims.iter().map(|dim| Some(dim.as_str())).chain([None]) {
                let read = dim.map_or(Runs::of(0..1), |dim| variable.read[dim].clone());
                let coordinates = sources.identifying(variable, dim);
                let names: Vec<_> = coordinates.iter().map(|(name, _)| *name).collect();
                let number = *(numbers.entry((&variable.address, dim, names, read.clone())))
                    .or_insert_with(|| coverage.add_axis(dim, &coordinates, &read));
                let CoveredAxis { hull, labels, .. } = &coverage.axes[number];
                let read = if labels.is_empty() { Runs::of(hull.clone()) } else { read };
                covered.extend(dim.map(|dim| (dim.into(), read)));
                axes.push(number);
            }
            let (mut absences, mut shape) = (Vec::new(), Vec::new());
            if variable.fills {
                absences = survey.absences(variable.qualified, &covered).await?;
                shape = chunk_shape(sources.catalog.dataset(), variable.qualified);
            }
            let (name, address) = (variable.name.map(String::from), variable.address.clone());
            coverage.variables.push(CoveredVariable {
                name,
                address,
                place: variable.place,
                axes,
                absences,
                chunk_shape: shape,
            });
        }
        for Series { dim, dates, read, .. } in Series::all(sources) {
            let number = coverage.add_axis(Some(dim), &[(dim, dates)], read);
            coverage.series.push(number);
        }
        Ok(coverage)
    }

    /// The first and the last date on each axis of dates. The first is minus infinity unless the `next` coverage
    /// begins earlier. They are followed by the last date of that one. `None` if that differs in more than its dates.
    pub fn spans_within(&self, next: &Self) -> Option<Vec<[f64; 3]>> {
        if self.variables.len() != next.variables.len() {
            return None;
        }
        let mut spans = Vec::new();
        for (old, new) in self.variables.iter().zip(&next.variables) {
            if old.name != new.name || old.axes.len() != new.axes.len() {
                return None;
            }
            for (&old, &new) in old.axes.iter().zip(&new.axes) {
                let (old, new) = (self.axes.get(old)?, next.axes.get(new)?);
                let span = |axis: &CoveredAxis| axis.labels.first()?.span();
                match span(old).zip(span(new)) {
                    Some(([first, last], [now, latest])) => {
                        spans.push([
                            if now < first { first } else { f64::NEG_INFINITY },
                            last,
                            latest,
                        ]);
                    }
                    None if old.labels == new.labels
                        && (old.hull == new.hull || !old.labels.is_empty()) => {}
                    _ => return None,
                }
            }
        }
        Some(spans)
    }

    /// Returns the number of the axis on which these `coordinates` identify the elements that are `read`.
    fn add_axis(
        &mut self,
        dim: Option<&str>,
        coordinates: &[(&str, &Labels)],
        read: &Runs,
    ) -> usize {
        let labels = coordinates.iter().map(|(name, all)| LabelSet::new(name, all, read)).collect();
        let mut axis = CoveredAxis {
            dim: dim.map(String::from),
            hull: read.hull(),
            labels,
            digests: BTreeMap::new(),
        };
        if let Some(known) = self.axes.iter().position(|known| *known == axis) {
            return known;
        }
        let sets = self.axes.iter().chain([&axis]).flat_map(|axis| &axis.labels);
        if sets.map(|set| set.packed.len()).sum::<usize>() > MAX_LABEL_BYTES {
            axis.labels.clear();
            let digests =
                coordinates.iter().map(|&(name, all)| (name.into(), digest(all, read.hull())));
            axis.digests = digests.collect();
        }
        self.axes.push(axis);
        self.axes.len() - 1
    }
}
