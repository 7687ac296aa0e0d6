//! Binding a grouping by keys, such as the month of each time (journal 130).
//!
//! A *section* is some consecutive groups with all their elements, and is one tile long.

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use gridshift_failure::Flag;
use gridshift_grid::{DateComponent, GroupKeys, Integers, InvalidRequest, Labels, index::product};
use gridshift_reduce::Window;
use serde::{Deserialize, Serialize};

use super::{
    aggregate::MAX_TILES_PER_AXIS,
    graph::{Axis, AxisLabels, Graph, key},
};
use crate::options::{GroupKey, Grouping, KeyLabels};

/// The most groups, over all keys. A task lists the length of each.
const MAX_GROUPS: u64 = 1 << 16;

/// The groups of an aggregate that has keys. They are numbered in C order of their labels.
pub(crate) struct KeyedGroups {
    /// The result's axis for each key.
    pub axes: Vec<Axis>,
    pub window: Option<Window>,
    /// Whether some combination of several keys' labels never occurs.
    pub has_empty_group: bool,
    /// The labels of the first key in a section. The last section may have fewer.
    pub per_section: u64,
    pub sections: Vec<Section>,
}

/// The groups of one tile along the grouped axis.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Section {
    /// What users see, such as `dayofyear=1..16`.
    pub label: String,
    pub keys: Arc<GroupKeys>,
}

impl KeyLabels {
    pub(crate) fn to_labels(&self) -> Labels {
        match self.clone() {
            Self::Integers(values) => Labels::Integers(Integers::Signed(values)),
            Self::Floats(values) => Labels::Floats { values, single_precision: false },
            Self::Text(values) => Labels::Text(values),
        }
    }

    /// The labels at these `indices`.
    pub(crate) fn window(&self, indices: &Range<u64>) -> Self {
        let indices = indices.start as usize..indices.end as usize;
        match self {
            Self::Integers(values) => Self::Integers(values[indices].to_vec()),
            Self::Floats(values) => Self::Floats(values[indices].to_vec()),
            Self::Text(values) => Self::Text(values[indices].to_vec()),
        }
    }
}

/// The index in [`Graph::keyed`] of the groups that `grouping` makes of the `grouped` axis.
pub(super) fn bind(
    graph: &mut Graph,
    grouped: &Axis,
    grouping: &Grouping,
) -> Result<usize, InvalidRequest> {
    let window = grouping.neighbours();
    let known = key(&(grouped, &grouping.keys, window));
    if let Some(&id) = graph.group_ids.get(&known) {
        return Ok(id);
    }
    let (mut axes, mut groups) = (Vec::new(), Vec::new());
    for key in &grouping.keys {
        let (labels, codes) = factorize(graph, grouped, key)?;
        let range = 0..labels.to_labels().count();
        groups.resize(codes.len(), 0);
        groups.iter_mut().zip(codes).for_each(|(group, code)| *group = *group * range.end + code);
        let labels = AxisLabels::Keys(graph.add_key_labels(labels));
        axes.push(Axis { dim: key.name().into(), range, labels });
        if product(axes.iter().map(Axis::len)) > MAX_GROUPS {
            return Err(refusal(key, format!("there would be more than {MAX_GROUPS} groups")));
        }
    }
    let per_section = axes[0].len();
    let occurring = groups.iter().collect::<BTreeSet<_>>().len() as u64;
    let has_empty_group = occurring < product(axes.iter().map(Axis::len));
    let mut keyed =
        KeyedGroups { axes, window, has_empty_group, per_section, sections: Vec::new() };
    keyed.sections.push(section(graph, &keyed, &groups, &(0..per_section)).0);
    graph.keyed.push(keyed);
    graph.group_ids.insert(known, graph.keyed.len() - 1);
    Ok(graph.keyed.len() - 1)
}

/// The section with these `labels` of the first key, and the positions of its elements. `groups` has
/// the group of every element.
fn section(
    graph: &Graph,
    keyed: &KeyedGroups,
    groups: &[u64],
    labels: &Range<u64>,
) -> (Section, Vec<u64>) {
    let inner = product(keyed.axes[1..].iter().map(Axis::len));
    let own = labels.start * inner..labels.end * inner;
    let (window, mut positions) = (keyed.window.unwrap_or_default(), Vec::new());
    for (at, _) in (0..).zip(groups).filter(|(_, group)| own.contains(group)) {
        let around = window.around(at, groups.len() as u64);
        positions.extend(positions.last().map_or(0, |last| last + 1).max(around.start)..around.end);
    }
    let count = own.end - own.start;
    let number = |&at: &u64| groups[at as usize].wrapping_sub(own.start).min(count);
    let mut lengths = vec![0; count as usize];
    for at in &positions {
        lengths[number(at).min(count - 1) as usize] += 1;
    }
    let keys = Arc::new(GroupKeys { groups: positions.iter().map(number).collect(), lengths });

    let shown = graph.labels(&keyed.axes[0]).expect("a key has labels");
    let mut ends = vec![shown.show(labels.start), shown.show(labels.end - 1)];
    ends.dedup();
    (Section { label: format!("{}={}", keyed.axes[0].dim, ends.join("..")), keys }, positions)
}

fn refusal(key: &GroupKey, problem: String) -> InvalidRequest {
    InvalidRequest::option(Flag::By.with(key.name()), problem, "group otherwise")
}

/// The labels of `key` that occur along `axis`, in order, and the index of each element's label.
pub(super) fn factorize(
    graph: &Graph,
    axis: &Axis,
    key: &GroupKey,
) -> Result<(KeyLabels, Vec<u64>), InvalidRequest> {
    let dim = &axis.dim;
    if axis.len() > MAX_TILES_PER_AXIS {
        return Err(refusal(key, format!("`{dim}` has more than {MAX_TILES_PER_AXIS} elements")));
    }
    match key {
        &GroupKey::Date(component) => {
            let undated = || refusal(key, format!("`{dim}` is not a time axis with CF dates"));
            let times = graph.times(axis).ok_or_else(undated)?;
            let each: Vec<_> =
                axis.range.clone().map(|at| times.component(component, at)).collect();
            let labels = Vec::from_iter(each.iter().copied().collect::<BTreeSet<_>>());
            let code = |own: &i64| labels.partition_point(|label| label < own) as u64;
            let (codes, season) = (each.iter().map(code).collect(), |&at: &i64| {
                DateComponent::SEASONS[at as usize].into()
            });
            Ok(match component {
                DateComponent::Season => {
                    (KeyLabels::Text(labels.iter().map(season).collect()), codes)
                }
                _ => (KeyLabels::Integers(labels), codes),
            })
        }
        GroupKey::Given { labels, codes, .. } => {
            let each = codes.iter().flat_map(|&[first, step, len]| {
                (0..len).map(move |at| first.saturating_add(at.saturating_mul(step)))
            });
            let codes: Vec<_> = each.take(axis.len() as usize + 1).collect();
            let used: BTreeSet<_> = codes.iter().copied().collect();
            if codes.len() as u64 != axis.len()
                || !used.into_iter().eq(0..labels.to_labels().count())
            {
                let problem =
                    format!("it needs a code for each element of `{dim}`, and one for each label");
                return Err(refusal(key, problem));
            }
            Ok((labels.clone(), codes))
        }
    }
}
