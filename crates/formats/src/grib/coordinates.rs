//! The coordinates that cfgrib gives a variable, and those that the variables of a request share.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use super::{
    grid::Grid,
    variable::{Identity, Variable},
};

/// The latitudes and the longitudes of each grid that has been met.
pub(super) type Geography = BTreeMap<Grid, [Arc<[f64]>; 2]>;

/// A coordinate with all its values.
#[derive(Clone, PartialEq)]
pub(super) struct Coordinate {
    /// The name and the length of each axis.
    pub axes: Vec<(String, u64)>,
    pub values: Arc<[f64]>,
}

/// The coordinates of `variable`. Those of its dimensions come in the order of its axes.
pub(super) fn coordinates_of(
    identity: &Identity,
    variable: &Variable,
    geography: &mut Geography,
) -> Result<Vec<(String, Coordinate)>, String> {
    let along = |name: &str, values: &[f64]| {
        let axis = (values.len() > 1).then(|| (name.into(), values.len() as u64));
        (name.to_owned(), Coordinate { axes: axis.into_iter().collect(), values: values.into() })
    };
    let [numbers, times, steps, levels] = &variable.axes;
    let (time, step) = (along("time", times), along("step", steps));
    let valid_time = Coordinate {
        axes: [&time.1.axes[..], &step.1.axes].concat(),
        values: times
            .iter()
            .flat_map(|time| steps.iter().map(move |step| time + step * 3600.0))
            .collect(),
    };
    let dates = if variable.is_by_valid_time {
        vec![along("valid_time", times)]
    } else {
        vec![time, step, ("valid_time".into(), valid_time)]
    };
    if !geography.contains_key(&variable.grid) {
        let (latitudes, longitudes) = variable.grid.coordinates()?;
        geography.insert(variable.grid.clone(), [latitudes.into(), longitudes.into()]);
    }
    let ([latitudes, longitudes], axes) = (geography[&variable.grid].clone(), variable.grid.axes());
    let others = [
        along(&identity.level_type, levels),
        ("latitude".into(), Coordinate { axes: axes[..1].into(), values: latitudes }),
        (
            "longitude".into(),
            Coordinate { axes: axes[axes.len() - 1..].into(), values: longitudes },
        ),
    ];
    let number = (!numbers.is_empty()).then(|| along("number", numbers));
    Ok(number.into_iter().chain(dates).chain(others).collect())
}

/// The dataset's coordinates, each with the variable that gave it. One that labels no dimension is
/// `None` once variables disagree about it, as the heights of `t2m` and `u10` do.
pub(super) type Shared = BTreeMap<String, (String, Option<Coordinate>)>;

/// Whether the `coordinate` called `name` labels a dimension.
fn is_index(name: &str, coordinate: &Coordinate) -> bool {
    matches!(&coordinate.axes[..], [(dim, _)] if dim == name)
}

/// The dimensions that any of `coordinates` labels.
pub(super) fn dimensions<'a>(
    coordinates: impl Iterator<Item = (&'a String, &'a Coordinate)>,
) -> BTreeSet<String> {
    coordinates.filter(|(name, own)| is_index(name, own)).map(|(name, _)| name.clone()).collect()
}

/// Adds the coordinates of `variable`. Fails if it labels a dimension otherwise than another does.
pub(super) fn share(
    shared: &mut Shared,
    variable: &str,
    own: &[(String, Coordinate)],
) -> Result<(), String> {
    for (name, ours) in own.iter().filter(|(name, ours)| is_index(name, ours)) {
        if let Some((other, Some(theirs))) = shared.get(name)
            && is_index(name, theirs)
            && theirs != ours
        {
            return Err(format!("its coordinate {name} differs from that of {other}"));
        }
    }
    for (name, ours) in own {
        let new = || (variable.to_owned(), Some(ours.clone()));
        let known = shared.entry(name.clone()).or_insert_with(new);
        if is_index(name, ours) {
            *known = new();
        } else {
            known.1.take_if(|theirs| theirs != ours && !is_index(name, theirs));
        }
    }
    Ok(())
}
