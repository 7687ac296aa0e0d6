//! Finding one element of a variable among the stored arrays that it is joined from, and the reverse.

use gridshift_grid::{Concatenated, Dataset, Times};
use gridshift_plan::{qualified_name, split_qualified_name};

/// The variable that users see of the stored array `part`, which may be that itself.
pub(crate) fn outermost<'a>(dataset: &'a Dataset, part: &'a String) -> &'a String {
    whole_of(dataset, part).map_or(part, |(name, _)| outermost(dataset, name))
}

/// The first axis of the variable `name` that has dates, and those.
pub(crate) fn time_of<'a>(dataset: &'a Dataset, name: &str) -> Option<(usize, &'a Times)> {
    let (source, variable) = (split_qualified_name(name).0, dataset.variables.get(name)?);
    variable.dims.iter().enumerate().find_map(|(axis, dim)| {
        let times = dataset.times(&qualified_name(source, dim))?;
        (times.count() == variable.shape[axis]).then_some((axis, times))
    })
}

/// The variable of which `part` is a part.
fn whole_of<'a>(dataset: &'a Dataset, part: &String) -> Option<(&'a String, &'a Concatenated)> {
    dataset.concatenations.iter().find(|(_, whole)| whole.parts.contains(part))
}

/// The axis `dim` of the variable `name`, if it has one, and its length.
fn axis_of(dataset: &Dataset, name: &str, dim: &str) -> (Option<usize>, u64) {
    let variable = &dataset.variables[name];
    let axis = variable.dims.iter().position(|own| own == dim);
    (axis, axis.map_or(1, |axis| variable.shape[axis]))
}

/// Where the element of `part` at `index` lies in the outermost variable that has the part.
pub(crate) fn index_in_whole(
    dataset: &Dataset,
    part: &String,
    mut index: Vec<u64>,
) -> Option<Vec<u64>> {
    let Some((name, whole)) = whole_of(dataset, part) else { return Some(index) };
    let earlier = whole.parts.iter().take_while(|other| *other != part);
    let start: u64 = earlier.map(|other| axis_of(dataset, other, &whole.dim).1).sum();
    let place = start + axis_of(dataset, part, &whole.dim).0.map_or(0, |axis| index.remove(axis));
    let (axis, len) = axis_of(dataset, name, &whole.dim);
    let at = match &whole.order {
        Some(order) => (0..len).find(|&at| order.get(at) == place)?,
        None => place,
    };
    index.insert(axis?, at);
    index_in_whole(dataset, name, index)
}

/// The stored array that has the element of the variable `name` at `index`, and its index there.
pub(crate) fn index_in_part<'a>(
    dataset: &'a Dataset,
    name: &'a str,
    mut index: Vec<u64>,
) -> (&'a str, Vec<u64>) {
    let Some(whole) = dataset.concatenations.get(name) else { return (name, index) };
    let at = axis_of(dataset, name, &whole.dim).0.map_or(0, |axis| index.remove(axis));
    let mut place = whole.order.as_ref().map_or(at, |order| order.get(at));
    for part in &whole.parts {
        let (axis, len) = axis_of(dataset, part, &whole.dim);
        if place < len {
            if let Some(axis) = axis {
                index.insert(axis, place);
            }
            return index_in_part(dataset, part, index);
        }
        place -= len;
    }
    unreachable!("the parts hold every element")
}
