//! Binding a grouping by keys, such as the month of each time (journal 130).
//!
//! A *section* is some consecutive groups with all their elements, and is one tile long. The input is
//! sorted by section, so that the planner can cut between sections as it does between years.
//!
//! ```text
//!   stored   J F M A J F M A J F M A        the month of each chunk
//!   sorted   J F J F J F | M A M A M A      two sections, each in the order of time
//! ```

use std::{collections::BTreeSet, ops::Range, slice, sync::Arc};

use gridshift_failure::Flag;
use gridshift_grid::{
    AxisChunks, DateComponent, GroupKeys, IndexMap, InvalidRequest,
    index::{length, product},
};
use gridshift_reduce::Window;

use super::{
    array::Array,
    graph::{
        Axis, AxisLabels, Graph, KeyedGroups, MAX_TILES_PER_AXIS, NodeId, NodeKind, Section, key,
    },
    picks::Picks,
};
use crate::options::{GroupKey, Grouping, KeyLabels};

/// The most groups, over all keys. A task lists the length of each.
const MAX_GROUPS: u64 = 1 << 16;
/// The most sections: one for each hour of the day. More would free little further scratch.
const MAX_SECTIONS: u64 = 24;
/// The factor by which reading may grow, for halos and for chunks that several sections need. With the
/// planner's own 5% that stays below 1.3.
const MAX_READ_AMPLIFICATION: f64 = 1.23;

/// The index in [`Graph::keyed`] of the groups that `grouping` makes of the `grouped` axis of `input`.
/// Without an input they are one section.
pub(super) fn bind(
    graph: &mut Graph,
    input: Option<NodeId>,
    grouped: &Axis,
    grouping: &Grouping,
) -> Result<usize, InvalidRequest> {
    let window = grouping.neighbours();
    let chunks =
        input.and_then(|input| stored_chunks(graph, input, &grouped.dim)).unwrap_or_default();
    let known = key(&(grouped, &grouping.keys, window, &chunks));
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
    let (labels, inner) = (axes[0].len(), product(axes[1..].iter().map(Axis::len)));
    let is_cheap = |per_section: &u64| {
        let sections = || groups.iter().map(|group| (group / inner / per_section) as usize);
        let amplification = |own| read_amplification(own, sections(), window.unwrap_or_default());
        !chunks.is_empty() && chunks.iter().all(|own| amplification(own) <= MAX_READ_AMPLIFICATION)
    };
    let mut lengths: Vec<_> =
        (1..=MAX_SECTIONS).rev().map(|count| labels.div_ceil(count)).collect();
    lengths.dedup();
    let per_section = lengths.into_iter().find(is_cheap).unwrap_or(labels);

    let has_empty_group = (groups.iter().collect::<BTreeSet<_>>().len() as u64) < labels * inner;
    let (sections, positions, groups) =
        (Vec::new(), IndexMap::default(), groups.into_iter().collect());
    let keyed =
        KeyedGroups { axes, window, has_empty_group, per_section, sections, positions, groups };
    Ok(add_with_sections(graph, known, keyed))
}

/// The groups `id` as groups of periods with these `extents`, if no period lies in two of them.
pub(super) fn of_periods(graph: &mut Graph, id: usize, extents: &AxisChunks) -> Option<usize> {
    let (known, whole) = (key(&("periods", id, extents)), &graph.keyed[id]);
    if let Some(&id) = graph.group_ids.get(&known) {
        return Some(id);
    }
    let of_elements: Vec<_> = whole.groups.iter().collect();
    let of_period = |period| {
        let Range { start, end } = extents.range(period);
        let own = &of_elements[start as usize..(end as usize).min(of_elements.len())];
        // An empty period adds nothing to any group.
        own.iter().all(|group| *group == own[0]).then(|| own.first().copied().unwrap_or(0))
    };
    let groups = (0..extents.count()).map(of_period).collect::<Option<_>>()?;
    let (axes, (sections, positions)) = (whole.axes.clone(), Default::default());
    let keyed =
        KeyedGroups { per_section: axes[0].len(), axes, sections, positions, groups, ..*whole };
    Some(add_with_sections(graph, known, keyed))
}

/// The groups `id` within each of some spans of `time`, which have these `extents` and are one section each.
/// With them come the groups that merge those of all spans again.
pub(super) fn within_spans(
    graph: &mut Graph,
    id: usize,
    time: &Axis,
    extents: &AxisChunks,
) -> Option<[usize; 2]> {
    let known = ["within spans", "over spans"].map(|what| key(&(what, id, extents)));
    if let [Some(&within), Some(&over)] = known.each_ref().map(|known| graph.group_ids.get(known)) {
        return Some([within, over]);
    }
    let ([known_within, known_over], times) = (known, graph.times(time)?);
    let year_at = |step| times.component(DateComponent::Year, time.range.start + step).to_string();
    let name = |span| {
        let mut ends =
            vec![year_at(extents.range(span).start), year_at(extents.range(span).end - 1)];
        ends.dedup();
        ends.join("..")
    };
    let names: Vec<_> = (0..extents.count()).map(name).collect();
    let whole = &graph.keyed[id];
    let (axes, count) = (whole.axes.clone(), product(whole.axes.iter().map(Axis::len)));
    let spans = (0..extents.count()).flat_map(|span| extents.range(span).map(move |_| span));
    let groups = whole.groups.iter().zip(spans).map(|(group, span)| span * count + group).collect();
    let range = 0..extents.count() * count;
    let labels = KeyLabels::Integers(range.clone().map(u64::cast_signed).collect());
    let labels = AxisLabels::Keys(graph.add_key_labels(labels));
    let keyed = |axes, per_section, has_empty_group, groups| {
        let (sections, positions) = Default::default();
        KeyedGroups {
            axes,
            window: None,
            has_empty_group,
            per_section,
            sections,
            positions,
            groups,
        }
    };
    let merged = range.clone().map(|group| group % count).collect();
    let within =
        keyed(vec![Axis { dim: KeyedGroups::SPAN_DIM.into(), range, labels }], count, true, groups);
    let over = keyed(axes.clone(), axes[0].len(), false, merged);
    let within = add_with_sections(graph, known_within, within);
    for (section, name) in graph.keyed[within].sections.iter_mut().zip(names) {
        section.label = name;
    }
    Some([within, add_with_sections(graph, known_over, over)])
}

/// Gives `keyed` its sections, and adds it to the graph under the key `known`.
fn add_with_sections(graph: &mut Graph, known: String, mut keyed: KeyedGroups) -> usize {
    let (labels, per_section) = (keyed.axes[0].len(), keyed.per_section);
    let groups: Vec<_> = keyed.groups.iter().collect();
    let of_labels =
        |first| section(graph, &keyed, &groups, &(first..labels.min(first + per_section)));
    let (sections, positions): (_, Vec<_>) =
        (0..labels).step_by(per_section as usize).map(of_labels).unzip();
    (keyed.sections, keyed.positions) = (sections, positions.into_iter().flatten().collect());
    graph.keyed.push(keyed);
    graph.group_ids.insert(known, graph.keyed.len() - 1);
    graph.keyed.len() - 1
}

/// The groups `id` with only the `kept` labels of the first key. With them comes the position of each
/// of their elements among the sorted elements of all groups.
pub(super) fn part(graph: &mut Graph, id: usize, kept: &[Range<u64>]) -> (usize, IndexMap) {
    let known = key(&(id, kept));
    let part = graph.group_ids.get(&known).copied().unwrap_or_else(|| {
        let kept: Vec<_> = kept.iter().cloned().flatten().collect();
        let mut axes = graph.keyed[id].axes.clone();
        let AxisLabels::Keys(all) = axes[0].labels else { unreachable!("a key has labels") };
        let labels = graph.key_labels[all].0.take(kept.iter().copied());
        axes[0].labels = AxisLabels::Keys(graph.add_key_labels(labels));
        axes[0].range = 0..kept.len() as u64;
        let (whole, inner) = (&graph.keyed[id], product(axes[1..].iter().map(Axis::len)));
        // An element of any other label is in a group after the last, which no section has.
        let label = |group: u64| kept.binary_search(&(group / inner)).unwrap_or(kept.len()) as u64;
        let groups =
            whole.groups.iter().map(|group| label(group) * inner + group % inner).collect();
        let per_section = whole.per_section.min(kept.len() as u64);
        let (sections, positions) = Default::default();
        let keyed = KeyedGroups { axes, per_section, sections, positions, groups, ..*whole };
        add_with_sections(graph, known, keyed)
    });
    let mut sorted = vec![0; graph.keyed[id].groups.len() as usize];
    for (place, position) in (0..).zip(graph.keyed[id].positions.iter()) {
        sorted[position as usize] = place;
    }
    (part, graph.keyed[part].positions.iter().map(|position| sorted[position as usize]).collect())
}

/// The node that has the elements of `array` along `dim` in the order of the sections of the groups `id`.
pub(super) fn sort_into_sections(
    graph: &mut Graph,
    array: &Array,
    dim: &str,
    id: usize,
) -> Result<NodeId, InvalidRequest> {
    let KeyedGroups { sections, positions, .. } = &graph.keyed[id];
    if sections.len() == 1 {
        return Ok(array.node);
    }
    Ok(Picks::along(dim, positions.clone()).of_arrays(graph, slice::from_ref(array))?[0].node)
}

/// The chunks along `dim` of each variable that `node` reads, each with the node's first index in them.
/// `None` if it reads an earlier result along `dim`, whose chunks are not chosen yet, and are long.
fn stored_chunks(graph: &Graph, node: NodeId, dim: &str) -> Option<Vec<(AxisChunks, u64)>> {
    let own = &graph.nodes[node];
    let Some(at) = own.axes.iter().position(|axis| axis.dim == dim) else {
        return Some(Vec::new());
    };
    let stored = graph.picked_from(&own.axes[at], None, &|_| false);
    match &own.kind {
        NodeKind::Map { operands, .. } => {
            let each = operands.iter().map(|operand| stored_chunks(graph, operand.node, dim));
            Some(each.collect::<Option<Vec<_>>>()?.concat())
        }
        NodeKind::Concat(concat) if concat.dim != dim => {
            let first = concat.parts[0].operands.iter();
            let each = first.map(|operand| stored_chunks(graph, operand.node, dim));
            Some(each.collect::<Option<Vec<_>>>()?.concat())
        }
        NodeKind::Concat(concat) => {
            let mut lengths = Vec::new();
            for part in &concat.parts {
                let operand = part.operands.first().filter(|first| !first.dropped.contains(dim))?;
                let (chunks, start) = stored_chunks(graph, operand.node, dim)?.pop()?;
                let end = start + part.len;
                let each = chunks.chunks_in(start..end).map(|chunk| chunks.range(chunk));
                lengths.extend(each.map(|held| held.end.min(end) - held.start.max(start)));
            }
            Some(vec![(AxisChunks::from_lengths(lengths), 0)])
        }
        // A climatology that is looked up is small.
        _ if stored.iter().all(|(axis, _)| axis.dim != dim) => Some(Vec::new()),
        NodeKind::Scan { variable, .. } => {
            let grid = &graph.dataset.variables[variable].chunks;
            let view = graph.view(node, node, grid);
            let chunks = view.map_or_else(|| grid[at].clone(), |view| view.chunks(at));
            Some(vec![(chunks, own.axes[at].range.start)])
        }
        _ => None,
    }
}

/// How often each of `chunks` is read on average, if each element is in the given one of `sections`.
fn read_amplification(
    (chunks, start): &(AxisChunks, u64),
    sections: impl ExactSizeIterator<Item = usize>,
    window: Window,
) -> f64 {
    let len = sections.len() as u64;
    let holding =
        |elements: Range<u64>| chunks.chunks_in(start + elements.start..start + elements.end);
    // For each section, the chunk after the last that it has read.
    let (mut next, mut reads) = ([0; MAX_SECTIONS as usize], 0);
    for (at, section) in (0..).zip(sections) {
        let needed = holding(window.around(at, len));
        reads += needed.end - needed.start.max(next[section]);
        next[section] = needed.end;
    }
    reads as f64 / length(&holding(0..len)) as f64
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
