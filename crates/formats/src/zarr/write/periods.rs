//! The time coordinate of a reduction by periods, and its bounds (CF conventions, section 7.1).
//!
//! A period is bounded by its start and the start of the next. The first and the last are no exception,
//! even if the selection covers only a part of them: the count says how many values there were.

use gridshift_grid::PeriodLabels;

use super::{
    coordinates::{failed, integers},
    hierarchy::Hierarchy,
};
use crate::{Attributes, Result, cf::attributes};

/// Adds to `group` the coordinate `dim` for the `periods`, and its bounds, whose name
/// is returned. `source` has the attributes of the source's coordinate.
///
/// The group's other arrays must be there already, so that the bounds can avoid their names.
pub(crate) fn add(
    hierarchy: &mut Hierarchy,
    group: &str,
    dim: &str,
    source: &Attributes,
    periods: &PeriodLabels,
) -> Result<String> {
    let name = unused(format!("{dim}_bounds"), |name| {
        hierarchy.has_array(group, name) || hierarchy.lengths_along(group, name).next().is_some()
    });
    let side = unused("bounds".into(), |side| {
        hierarchy.has_array(group, side)
            || hierarchy.lengths_along(group, side).any(|length| length != 2)
    });
    let count = periods.labels.len() as u64;

    let mut of_labels = attributes::derived(source);
    of_labels.remove("climatology");
    of_labels.insert("units".into(), periods.units().into());
    of_labels.insert("bounds".into(), name.as_str().into());
    let mut of_bounds = of_labels.clone();
    of_bounds.retain(|key, _| key == "units" || key == "calendar");

    let labels = integers(&[dim.into()], &[count], &periods.labels, of_labels);
    hierarchy.add_coordinate(group, dim, labels.map_err(failed(dim))?)?;
    let pairs: Vec<_> = periods.edges.windows(2).flatten().copied().collect();
    let bounds = integers(&[dim.into(), side], &[count, 2], &pairs, of_bounds);
    hierarchy.add_coordinate(group, &name, bounds.map_err(failed(&name))?)?;
    Ok(name)
}

/// `name`, followed by as few underscores as make it free.
fn unused(mut name: String, is_taken: impl Fn(&str) -> bool) -> String {
    while is_taken(&name) {
        name.push('_');
    }
    name
}
