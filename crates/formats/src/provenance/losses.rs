//! Looking for each element of a [`Coverage`] in the sources of a new request.
//!
//! An element is found if its variable's *successor* still has it, whether or not that is read. It is also found
//! if it has *moved*: the request now reads it from another variable of the same name, as from ERA5 in place of ERA5T.

use std::collections::{BTreeMap, BTreeSet};

use gridshift_grid::{Labels, index::length};

use super::{
    absences::{ChunkSurvey, chunk_shape},
    coverage::{Coverage, CoveredAxis, CoveredVariable},
    label_set::{LabelKind, LabelSet, are_unique, digest},
    runs::Runs,
    sources::{Selection, SourceVariable, Sources, length_along},
};
use crate::Result;

/// A recorded coverage beside the sources as they are now.
struct Comparison<'a> {
    coverage: &'a Coverage,
    sources: &'a Sources<'a>,
    /// The sources that the coverage has.
    addresses: BTreeSet<&'a str>,
}

/// Where a variable has the elements of a [`CoveredAxis`].
struct Located<'a> {
    /// The variable's dimension, unless it has them in a scalar.
    dim: Option<&'a str>,
    found: Runs,
    /// Describes the elements that the variable lacks.
    loss: Option<String>,
}

/// Describes the first part of `coverage` that `sources` cannot give again.
///
/// An absent chunk that the update reads may never have held a value: if it is smaller than chunks were, or if no
/// absences were recorded, unless the result `has_read_every_input`. The complete update's counts then decide.
pub(super) async fn first_loss(
    (coverage, has_read_every_input): (&Coverage, bool),
    sources: &Sources<'_>,
    survey: &mut ChunkSurvey<'_>,
) -> Result<Option<String>> {
    let addresses = coverage.variables.iter().map(|old| old.address.as_str()).collect();
    let comparison = Comparison { coverage, sources, addresses };
    for old in &coverage.variables {
        let called = old
            .name
            .as_ref()
            .map_or("an xarray operand".into(), |name| format!("`{name}` of {}", old.address));
        let successor = comparison.successor(old);
        let located = successor.map(|new| comparison.locate_all(old, new)).unwrap_or_default();
        let loss = if successor.is_some() {
            located.iter().find_map(|axis| Some(format!("{called} {}", axis.loss.as_ref()?)))
        } else {
            Some(format!(
                "it was computed from {called}, which the request's sources no longer have"
            ))
        };
        if loss.is_some() {
            let Some(filled) = comparison.moves(old, successor) else { return Ok(loss) };
            for (holder, selection) in filled {
                if survey.first_lost(holder, &selection, &old.absences).await?.is_some() {
                    return Ok(loss);
                }
            }
        }
        let Some(successor) = successor else { continue };
        let along = located.into_iter().filter_map(|axis| Some((axis.dim?.into(), axis.found)));
        let selection: Selection = along.collect();
        // A job that does not fill fails on an absent chunk that it reads.
        let is_read = |(dim, runs): (&String, &Runs)| {
            successor
                .read
                .get(dim)
                .is_none_or(|read| runs.iter().all(|(_, run)| read.contains(&run)))
        };
        let shape = chunk_shape(sources.catalog.dataset(), successor.qualified);
        let is_finer = shape.iter().zip(&old.chunk_shape).any(|(now, before)| now < before);
        let is_left_to_counts = old.chunk_shape.is_empty() && !has_read_every_input
            || is_finer && !successor.may_hide_absences;
        if successor.fills && is_finer {
            survey.look_for_gaps((sources, successor), &selection, &old.absences).await?;
        }
        if (successor.fills && !is_left_to_counts || !selection.iter().all(is_read))
            && let Some(index) =
                survey.first_lost(successor.qualified, &selection, &old.absences).await?
        {
            return Ok(Some(format!("{called} has lost chunks that it had, such as {index:?}")));
        }
    }
    Ok(None)
}

impl CoveredAxis {
    fn count(&self) -> u64 {
        self.labels.first().map_or(length(&self.hull), |labels| labels.count)
    }
}

impl<'a> Comparison<'a> {
    /// The variable of the same source, or else that of a new source in the same place of the request.
    fn successor(&self, old: &CoveredVariable) -> Option<&'a SourceVariable<'a>> {
        let namesakes =
            || self.sources.variables.iter().filter(|new| new.name == old.name.as_deref());
        let replaces = |new: &&SourceVariable| {
            // A literal's address changes with its values, and its place with the literals that a method adds.
            let is_alike = || self.locate_all(old, new).iter().all(|axis| axis.loss.is_none());
            !self.addresses.contains(new.address.as_str())
                && if old.name.is_some() { new.place == old.place } else { is_alike() }
        };
        namesakes().find(|new| new.address == old.address).or_else(|| namesakes().find(replaces))
    }

    fn locate_all(&self, old: &CoveredVariable, new: &SourceVariable<'a>) -> Vec<Located<'a>> {
        let axes = old.axes.iter().filter_map(|&number| self.coverage.axes.get(number));
        axes.map(|axis| self.locate(axis, new)).collect()
    }

    fn locate(&self, axis: &'a CoveredAxis, new: &SourceVariable<'a>) -> Located<'a> {
        let by_labels = axis.labels.iter().filter_map(|set| {
            let (now, dim) = self.sources.axis(new, &set.coordinate)?;
            let found = set.locate(now);
            Some((Located { dim, loss: describe_lost(set, &found, now), found }, now))
        });
        let by_labels: Vec<_> = by_labels.collect();
        let repeated = describe_lost_repeat(&by_labels);
        let all = by_labels.into_iter().map(|(located, _)| located);
        if let Some(fewest) = all.min_by_key(|located| located.found.len()) {
            if repeated.is_some() {
                return Located { dim: fewest.dim, found: Runs::default(), loss: repeated };
            }
            return fewest;
        }
        let (CoveredAxis { hull, digests, labels, .. }, dim) = (axis, axis.dim.as_deref());
        let len = dim.map_or(1, |dim| length_along(new.variable, dim));
        let differs = |(name, recorded): &(&String, &u64)| {
            let now = self.sources.axis(new, name).filter(|(now, _)| now.count() >= hull.end);
            now.is_some_and(|(now, _)| digest(now, hull.clone()) != **recorded)
        };
        // The labels of a variable that the request does not need may not have been read.
        let gone = labels.first().filter(|_| dim.is_some() && !new.read.is_empty());
        let needed = if labels.is_empty() { hull.end } else { axis.count() };
        let loss = if len < needed {
            let dim = dim.unwrap_or_default();
            Some(format!("had at least {needed} elements along `{dim}`, and now has {len}"))
        } else if let Some(LabelSet { coordinate, .. }) = gone {
            Some(format!("no longer has the coordinate `{coordinate}`"))
        } else {
            digests.iter().find(differs).map(|(name, _)| format!("has other labels in `{name}`"))
        };
        let found = Runs::of(if loss.is_none() { needed - axis.count()..needed } else { 0..0 });
        Located { dim, found, loss }
    }

    /// `None` unless each element of `old` that its `successor` lacks is newly read from another variable. Otherwise
    /// those that are read from a variable whose absent chunks are filled, by its name.
    fn moves(
        &self,
        old: &CoveredVariable,
        successor: Option<&SourceVariable<'a>>,
    ) -> Option<Vec<(&'a str, Selection)>> {
        let mut filled = Vec::new();
        let axes: Vec<_> = old.axes.iter().filter_map(|&at| self.coverage.axes.get(at)).collect();
        let mut are_found: Vec<_> =
            axes.iter().map(|axis| vec![false; axis.count() as usize]).collect();
        // Labels that another variable had too do not tell whose elements a new source holds.
        let is_alike = |other: &&CoveredVariable| other.name == old.name && other.axes == old.axes;
        let has_twin = self.coverage.variables.iter().filter(is_alike).count() > 1;
        for new in &self.sources.variables {
            let is_successor = successor.is_some_and(|own| own.qualified == new.qualified);
            let is_namesake = old.name.as_deref().zip(new.name).is_none_or(|(old, new)| old == new);
            if !is_successor && (!is_namesake || new.read.is_empty()) {
                continue;
            }
            let located = self.locate_all(old, new);
            if located.iter().any(|axis| axis.found.len() == 0) {
                continue;
            }
            let precedes = |other: &&CoveredVariable| {
                self.successor(other).is_some_and(|own| own.qualified == new.qualified)
            };
            let before = self.coverage.variables.iter().find(precedes);
            let may_stand_in = (before.is_some() || !has_twin)
                && successor.is_none_or(|own| self.sources.may_stand_in(new, own));
            for (at, Located { dim, found, .. }) in located.iter().enumerate() {
                let mut others = located.iter().enumerate().filter(|(other, _)| *other != at);
                if others.any(|(_, axis)| axis.loss.is_some()) {
                    continue;
                }
                let Some(known) = self.read_before(axes[at], before, new) else { continue };
                let read = dim.and_then(|dim| new.read.get(dim));
                let mut moved = Runs::default();
                for (position, index) in found.pairs() {
                    let index = index..index + 1;
                    let is_newly_read =
                        read.is_none_or(|read| read.contains(&index)) && !known.contains(&index);
                    if is_successor || may_stand_in && is_newly_read {
                        are_found[at][position as usize] = true;
                        moved.push(position, index);
                    }
                }
                if new.fills && !is_successor && moved.len() > 0 {
                    let along = located
                        .iter()
                        .filter_map(|own| Some((own.dim?.to_owned(), own.found.clone())));
                    let mut selection: Selection = along.collect();
                    selection.extend(dim.map(|dim| (dim.to_owned(), moved)));
                    filled.push((new.qualified, selection));
                }
            }
        }
        are_found.iter().any(|axis| !axis.contains(&false)).then_some(filled)
    }

    /// The indices of `new` along `axis` whose labels it had when it was read `before`. `None` if it has no labels.
    fn read_before(
        &self,
        axis: &CoveredAxis,
        before: Option<&CoveredVariable>,
        new: &SourceVariable<'a>,
    ) -> Option<Runs> {
        let coordinate = &axis.labels.first()?.coordinate;
        let (now, _) = self.sources.axis(new, coordinate)?;
        let earlier = before
            .into_iter()
            .flat_map(|old| &old.axes)
            .filter_map(|&at| self.coverage.axes.get(at));
        let sets =
            earlier.flat_map(|axis| &axis.labels).filter(|set| set.coordinate == *coordinate);
        let located: Vec<_> = sets.map(|set| set.locate(now)).collect();
        Some(Runs::union(located.iter().flat_map(Runs::iter).map(|(_, indices)| indices)))
    }
}

/// Describes an element that is lost although each of its `coordinates` still has its label, for another element.
fn describe_lost_repeat(coordinates: &[(Located, &Labels)]) -> Option<String> {
    let (first, first_labels) = coordinates.first()?;
    let distinct = Runs::union(first.found.iter().map(|(_, indices)| indices)).len();
    let is_one_to_one = distinct == first.found.len()
        && coordinates.iter().all(|(own, _)| own.found == first.found);
    if is_one_to_one
        || coordinates.iter().any(|(own, now)| {
            own.loss.is_some()
                || own.dim != first.dim
                || are_unique(now) && distinct == first.found.len()
        })
    {
        return None;
    }
    let mut elements = vec![Vec::new(); first.found.len() as usize];
    for (own, now) in coordinates {
        for (element, index) in elements.iter_mut().zip(own.found.indices()) {
            element.push(now.show(index));
        }
    }
    let mut surplus = BTreeMap::<Vec<String>, i64>::new();
    for index in 0..first_labels.count() {
        *surplus
            .entry(coordinates.iter().map(|(_, now)| now.show(index)).collect())
            .or_default() += 1;
    }
    for element in elements {
        *surplus.entry(element).or_default() -= 1;
    }
    let (lost, _) = surplus.into_iter().find(|(_, count)| *count < 0)?;
    Some(format!("has lost an element ({}) along `{}`", lost.join(", "), first.dim?))
}

/// Describes the labels of `set` that were not `found` in `now`.
pub(super) fn describe_lost(set: &LabelSet, found: &Runs, now: &Labels) -> Option<String> {
    let LabelSet { coordinate, count, ends: [from, to], .. } = set;
    let lost = count.checked_sub(found.len()).filter(|lost| *lost > 0)?;
    let first = (0..).zip(found.pairs()).take_while(|(expected, (at, _))| at == expected).count();
    if set.kind != LabelKind::Dates {
        return Some(format!("no longer has {coordinate} = {}", set.show(first as u64)));
    }
    let date = |nth: Option<usize>| Some(now.show(found.indices().nth(nth?)?));
    let place = match (date(first.checked_sub(1)), date(Some(first))) {
        (Some(before), Some(after)) => format!(", and has none between {before} and {after}"),
        (None, Some(after)) => format!(", such as all before {after}"),
        (Some(before), None) => format!(", such as all after {before}"),
        (None, None) => String::new(),
    };
    Some(format!("has lost {lost} of its {count} steps from {from} to {to}{place}"))
}
