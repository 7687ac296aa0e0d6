//! Finding elements of a variable among the stored arrays that it is joined from, and the reverse.

use std::collections::{BTreeMap, BTreeSet};

use gridshift_grid::{Concatenated, Dataset, Times};
use gridshift_plan::{Origin, Stage, qualified_name, split_qualified_name};

/// Some indices along each axis of a variable.
pub(crate) type Indices = Vec<BTreeSet<u64>>;

/// The indices that `stage` reads of each variable that users see.
pub(crate) fn indices_read<'a>(
    dataset: &'a Dataset,
    stage: &'a Stage,
) -> BTreeMap<&'a String, Indices> {
    let mut all = BTreeMap::<_, Indices>::new();
    for (input, ranges) in stage.indices_read() {
        let Origin::Source { variable: part } = &input.origin else { continue };
        let own: Indices =
            ranges.into_iter().map(|own| own.into_iter().flatten().collect()).collect();
        if own.iter().any(BTreeSet::is_empty) {
            continue;
        }
        let (name, added) = in_whole(dataset, part, own);
        let known = all.entry(name).or_insert(vec![BTreeSet::new(); added.len()]);
        known.iter_mut().zip(added).for_each(|(known, added)| known.extend(added));
    }
    all
}

/// The first axis of the variable `name` that has dates, and those.
pub(crate) fn time_of<'a>(dataset: &'a Dataset, name: &str) -> Option<(usize, &'a Times)> {
    let (source, variable) = (split_qualified_name(name).0, dataset.variables.get(name)?);
    variable.dims.iter().enumerate().find_map(|(axis, dim)| {
        let times = dataset.times(&qualified_name(source, dim))?;
        (times.count() == variable.shape[axis]).then_some((axis, times))
    })
}

/// The axis `dim` of the variable `name`, if it has one, and its length.
fn axis_of(dataset: &Dataset, name: &str, dim: &str) -> (Option<usize>, u64) {
    let variable = &dataset.variables[name];
    let axis = variable.dims.iter().position(|own| own == dim);
    (axis, axis.map_or(1, |axis| variable.shape[axis]))
}

/// Where the element at `index` along the joined axis lies among those of all parts.
fn place_of(whole: &Concatenated, index: u64) -> u64 {
    whole.order.as_ref().map_or(index, |order| order.get(index))
}

/// The outermost variable that has `part`, and where the `indices` of the part lie in it.
fn in_whole<'a>(
    dataset: &'a Dataset,
    part: &'a String,
    mut indices: Indices,
) -> (&'a String, Indices) {
    let found = dataset.concatenations.iter().find(|(_, whole)| whole.parts.contains(part));
    let Some((name, whole)) = found else { return (part, indices) };
    let earlier = whole.parts.iter().take_while(|other| *other != part);
    let start: u64 = earlier.map(|other| axis_of(dataset, other, &whole.dim).1).sum();
    let own = axis_of(dataset, part, &whole.dim).0.map_or([0].into(), |axis| indices.remove(axis));
    if let (Some(axis), len) = axis_of(dataset, name, &whole.dim) {
        let is_own = |at: &u64| own.contains(&place_of(whole, *at).wrapping_sub(start));
        let moved = match whole.order {
            Some(_) => (0..len).filter(is_own).collect(),
            None => own.iter().map(|at| start + at).collect(),
        };
        indices.insert(axis, moved);
    }
    in_whole(dataset, name, indices)
}

/// The elements of one stored array at all combinations of some indices, each of which has a tag.
pub(crate) struct TaggedPart<'a, T> {
    pub name: &'a str,
    pub axes: Vec<Vec<(u64, T)>>,
    /// The tags of the axes along which the array is one element of the variable.
    pub outer: Vec<T>,
}

impl<T: Copy> TaggedPart<'_, T> {
    /// The same elements, by the stored arrays that have them if this is a joined variable.
    pub fn split<'a>(self, dataset: &'a Dataset) -> Vec<TaggedPart<'a, T>>
    where
        Self: 'a,
    {
        let Some(whole) = dataset.concatenations.get(self.name) else { return vec![self] };
        let (mut others, mut start, mut found) = (self.axes, 0, Vec::new());
        let Some(joined) = axis_of(dataset, self.name, &whole.dim).0 else { return found };
        let along = others.remove(joined);
        for name in &whole.parts {
            let (axis, len) = axis_of(dataset, name, &whole.dim);
            let places =
                along.iter().map(|&(at, tag)| (place_of(whole, at).wrapping_sub(start), tag));
            let own: Vec<_> = places.filter(|&(at, _)| at < len).collect();
            start += len;
            let Some(&(_, tag)) = own.first() else { continue };
            let mut part = TaggedPart { name, axes: others.clone(), outer: self.outer.clone() };
            match axis {
                Some(axis) => part.axes.insert(axis, own),
                None => part.outer.push(tag),
            }
            found.extend(part.split(dataset));
        }
        found
    }
}
